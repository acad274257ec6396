//! What admission is told of an attempt: its memory, its work and the widths of gang that suit it.

use std::sync::Arc;

use api::NewEvaluation;
use bytes::Bytes;
use futures_util::FutureExt;
use geometry::{Census, Columns};
use ledger::{Demand, FitId, Ledger, Submission};
use likelihood::{Attempt, Forecast, MAX_NEW_SITES, Machine, Members};

use super::memory::sizes;
use super::records::{self, Asked, Earlier, attempt, decode, encode, taught};
use super::requests::{census, first_attempt};

/// Listed new sites with more numbers than this are stored as a file. The attempt then keeps only one of their
/// columns, which tells how many they are.
const MOST_LISTED_NUMBERS: usize = 3 * MAX_NEW_SITES;
/// What the ledger keeps of a request, and so what every answer about it carries.
const LONGEST_ASKED: usize = 16 << 10;
/// A gang is widened beyond this parallel efficiency only with nodes that nobody else can use better.
const LEAST_EFFICIENCY: f64 = 0.5;

/// Checks a request on such a dataset, and prices its first attempt. `predict_at` is the dataset that it names as such.
/// Also returns the listed new sites, if the caller must store them. It must then be [fitted](for_its_fit) to its fit.
pub fn submission(
    request: NewEvaluation,
    census @ Census { rows: n, .. }: Census,
    predict_at: Option<&ledger::Dataset>,
    earlier: Option<&Earlier>,
    machine: Machine,
) -> Result<(Submission, Option<Arc<Columns>>), api::Error> {
    let (asked, predict) = Asked::of(request)?;
    let (first, result_bytes) = first_attempt(&asked.request, predict, census, predict_at)?;
    let (nodes, apart) = (asked.request.nodes, first.request().predict.clone().filter(|it| is_too_long(it)));
    let needs_format_23 =
        records::needs_format_23(&asked, (&first.request().model, &first.request().marks), census);
    let (attempt, demand) = price(taught(first, earlier), n, machine);
    let (request, sites) = (encode(&asked), predict_at.map(|sites| ledger::NewSites::Dataset(sites.id)));
    if request.len() > LONGEST_ASKED {
        let message =
            format!("beside its new sites, a request may have {LONGEST_ASKED} bytes; use shorter names");
        return Err(api::invalid(message));
    }
    Ok((
        Submission { request, attempt, demand, nodes, seq: None, sites, result_bytes, needs_format_23 },
        apart,
    ))
}

/// This build's [`submission`] of a request whose attempt another build stored. `sites` is the dataset of its new sites.
pub fn afresh(
    run: &ledger::Run,
    sites: Option<&ledger::Dataset>,
    machine: Machine,
) -> Result<Submission, api::Error> {
    let request = records::request_of(run)?;
    let predict_at = sites.filter(|_| request.predict_at.is_some());
    Ok(submission(request, census(&run.dataset), predict_at, None, machine)?.0)
}

/// The first attempt at a stored `request` without any [extras](Attempt::has_extras). Nothing for a prediction at new sites, which has none.
pub fn plain_attempt(request: &[u8], census: Census) -> Option<Attempt> {
    let asked = decode::<Asked>(request)
        .ok()
        .filter(|it| it.new_sites.is_none() && it.request.predict_at.is_none())?;
    Some(first_attempt(&asked.request, None, census, None).ok()?.0)
}

/// What a [`submission`] is made to.
#[derive(Clone, Copy)]
pub struct Destination {
    pub fit: FitId,
    pub census: Census,
    /// Whether the cluster optimizes the fit.
    pub is_search: bool,
}

/// The last step in pricing any [`submission`], whether a client, a search or an upgrade has made it.
///
/// Nothing is refused for rows that may merge until its stations have been counted. So a submission that would be refused,
/// for memory or for its quota of `most_seconds`, begins with that. Nor is anything refused on the guess that it is a solid in time.
pub async fn for_its_fit(
    (ledger, machine): (&Ledger, Machine),
    Destination { fit, census, is_search }: Destination,
    most_seconds: impl Future<Output = Result<Option<u64>, ledger::Error>>,
    mut submission: Submission,
) -> Result<Submission, ledger::Error> {
    let (rows, most_seconds) = (census.rows, most_seconds.shared());
    // What its fit has learnt may lead it to a method that is beyond its quota.
    if attempt(&submission.attempt).is_some_and(|it| it.takes_a_detour())
        && is_too_dear(&submission.demand, most_seconds.clone().await?)
        && let Some(plain) = plain_attempt(&submission.request, census)
    {
        (submission.attempt, submission.demand) = price(plain, rows, machine);
    }
    let cheaper = attempt(&submission.attempt).map_or_else(Vec::new, |first| first.cheaper_starts(rows));
    if !cheaper.is_empty() {
        let most = most_seconds.await?;
        for start in cheaper {
            if !is_too_dear(&submission.demand, most)
                && ledger.refusal(fit, submission.demand).await?.is_none()
            {
                break;
            }
            (submission.attempt, submission.demand) = price(start, rows, machine);
        }
    }
    // What the usual attempts would be refused for is refused now, since they follow unless variances are found.
    let is_map_only = decode::<Asked>(&submission.request).is_ok_and(|it| it.request.map_only);
    if is_map_only
        && submission.nodes.is_none()
        && let Some(seeking) = attempt(&submission.attempt).and_then(|it| it.seeking_variances(rows))
        && !is_far_quicker_on_its_share((ledger, machine), &submission, rows).await?
    {
        let (seeking, demand) = price(seeking, rows, machine);
        let refusals = tokio::try_join!(ledger.refusal(fit, submission.demand), ledger.refusal(fit, demand))?;
        if let (None, None) = refusals {
            (submission.attempt, submission.demand) =
                (seeking, Demand { work: submission.demand.work, ..demand });
        }
    }
    if is_search {
        submission.attempt = for_a_search(&submission.attempt);
    }
    Ok(submission)
}

/// Whether a map's usual attempt, on its share of the cluster, would end sooner than one from kept variances does on one node.
async fn is_far_quicker_on_its_share(
    (ledger, machine): (&Ledger, Machine),
    usual: &Submission,
    rows: usize,
) -> Result<bool, ledger::Error> {
    /// The usual attempt is up to this many times the work.
    const DEARER: f64 = 8.0;
    let overview = ledger.overview().await?;
    let share = overview.members / (1 + overview.running_fits);
    Ok(attempt(&usual.attempt).is_some_and(|attempt| {
        let forecast = Forecast::new(rows, &attempt, machine);
        forecast.seconds(1) > DEARER * forecast.seconds(share.min(usual.demand.useful_nodes).max(1))
    }))
}

/// An attempt whose stations have just been counted is new work, but admission takes it for work that it has accepted,
/// which may have the spare. So it is asked beforehand.
pub async fn refusal_for_the_spare(
    (ledger, machine): (&Ledger, Machine),
    run: &ledger::Run,
    counted: &Attempt,
) -> Option<api::Error> {
    let demand = demand_of(counted, run.dataset.n, machine);
    let failure = ledger.refusal(run.fit, demand).await.ok()??;
    matches!(failure, ledger::Failure::TooLargeForALoss { .. }).then(|| (&failure).into())
}

/// A submission's `attempt` for a search, which [may borrow](Attempt::borrowing_gradient) its gradient.
fn for_a_search(record: &[u8]) -> Bytes {
    records::enclose(attempt(record).expect("this build has just stored it").borrowing_gradient())
}

/// What admission is told of an attempt on `n` sites.
pub fn demand(attempt: &Attempt, n: usize, forecast: &Forecast) -> Demand {
    let likelihood::Demand { bytes, bytes_per_node, spared_alone, useful_nodes, takes_shares } =
        forecast.demand();
    let alone = forecast.seconds(1);
    let mut widths = std::iter::successors(Some(useful_nodes), |&nodes| (nodes > 1).then(|| nodes * 7 / 8));
    let efficient_nodes =
        widths.find(|&nodes| forecast.seconds(nodes) * nodes as f64 * LEAST_EFFICIENCY <= alone);
    let work = (alone * 1e3) as u64 + sizes::milliseconds_for_mean(n, attempt.request());
    let [spread, on_each] = sizes::inputs(n, attempt);
    let [in_pieces, whole] = attempt.bytes_of_predictors(n);
    let (bytes, bytes_per_node) = (bytes + spread + in_pieces, bytes_per_node + on_each + whole);
    Demand {
        bytes,
        bytes_per_node,
        spared_alone,
        useful_nodes,
        efficient_nodes,
        work,
        takes_shares,
        is_raised: attempt.has_extras(),
        awaits: attempt.awaits(),
    }
}

pub fn price(mut attempt: Attempt, n: usize, machine: Machine) -> (Bytes, Demand) {
    let demand = demand_of(&attempt, n, machine);
    if let Some(columns) = attempt.request().predict.as_ref().filter(|columns| is_too_long(columns)) {
        let first = columns.0.iter().take(1).map(|(name, column)| (name.clone(), column.clone())).collect();
        attempt = attempt.with_new_sites(Arc::new(Columns(first)));
    }
    (records::enclose(attempt), demand)
}

pub fn demand_of(attempt: &Attempt, n: usize, machine: Machine) -> Demand {
    demand(attempt, n, &Forecast::new(n, attempt, machine))
}

fn is_too_long(columns: &Columns) -> bool {
    columns.0.values().map(Vec::len).sum::<usize>() > MOST_LISTED_NUMBERS
}

pub fn is_too_dear(demand: &Demand, most_seconds: Option<u64>) -> bool {
    most_seconds.is_some_and(|most| demand.work.div_ceil(1000) > most)
}

/// What the cluster can give to the next attempt of a run on so many `rows`.
pub struct Capacity<'a> {
    rows: usize,
    machine: Machine,
    /// Of the members that are present, and of all.
    memories: &'a [Vec<u64>; 2],
    survivors: usize,
    lost_a_node: bool,
    most_seconds: Option<u64>,
    /// Whether its members run different builds. A gang may then have only half of them.
    is_upgrading: bool,
}

impl<'a> Capacity<'a> {
    /// For an evaluation that has yet to be submitted.
    pub fn at_first(
        rows: usize,
        machine: Machine,
        memories: &'a [Vec<u64>; 2],
        most_seconds: Option<u64>,
    ) -> Self {
        Self { rows, machine, memories, survivors: 0, lost_a_node: false, most_seconds, is_upgrading: false }
    }

    /// The same, for an attempt that may get a gradient which nobody asked for.
    pub fn with(self, overview: &ledger::Overview) -> Self {
        Self { is_upgrading: overview.build.is_none(), ..self }
    }

    /// Whether a gradient that nobody asked for has room, even if a member is lost or the next is upgraded.
    fn can_spare(&self, demand: &Demand) -> bool {
        let mut smallest = self.memories[1].clone();
        smallest.sort_unstable();
        let half = &smallest[..smallest.len().div_ceil(2)];
        ledger::accepts(&smallest, demand) && (!self.is_upgrading || ledger::could_hold(half, demand))
    }

    pub fn after(run: &ledger::Run, machine: Machine, memories: &'a [Vec<u64>; 2]) -> Self {
        let (survivors, lost_a_node) = (run.survivors().len(), !run.handovers.is_empty());
        Self {
            rows: run.dataset.n,
            machine,
            memories,
            survivors,
            lost_a_node,
            most_seconds: run.most_seconds,
            is_upgrading: false,
        }
    }
}

impl likelihood::Cluster for Capacity<'_> {
    fn holds(&self, attempt: &Attempt, members: Members) -> bool {
        let ([present, all], demand) = (self.memories, demand_of(attempt, self.rows, self.machine));
        match members {
            Members::Present => ledger::could_hold(present, &demand),
            Members::All => ledger::could_hold(all, &demand),
            Members::AsManyAsRan => {
                let mut largest = all.clone();
                largest.sort_unstable_by(|a, b| b.cmp(a));
                ledger::could_hold(&largest[..self.survivors.min(all.len())], &demand)
            }
        }
    }

    /// A row of attempts shares one quota. And a gradient that nobody asked for may not have the spare node, since a loss would
    /// then change the answer's bits.
    fn allows(&self, attempt: &Attempt) -> bool {
        let each = demand_of(attempt, self.rows, self.machine);
        let in_all = Demand { work: each.work.saturating_mul(attempt.attempts_in_its_row() as u64), ..each };
        let is_unasked = attempt.needed_gradient().is_some() && !attempt.request().gradient.is_empty();
        !is_too_dear(&in_all, self.most_seconds) && (!is_unasked || self.can_spare(&each))
    }

    fn lost_a_node(&self) -> bool {
        self.lost_a_node
    }
}

#[cfg(test)]
mod tests {
    use covariance::simulate::Case;

    use likelihood::{Request, Verdict};

    use super::*;
    use crate::{Budget, USUAL_NETWORK_RATE, parse_size};

    /// A node takes seven eighths of its machine's memory, and a machine of 4 GiB reports about 3.8.
    #[test]
    fn twelve_fits_of_800_000_sites_start_together_on_512_small_machines_and_one_on_42() {
        let (sites, network) = (800_000, parse_size(USUAL_NETWORK_RATE).unwrap() as f64);
        let memory = Budget::new((3_800 << 20) / 8 * 7, None).unwrap().for_runs(1);
        let mean = covariance::Mean { intercept: true, covariates: Vec::new() };
        let request = Request { gradient: vec![0, 1, 2, 3], mean, ..Request::at(Case::Medium.model()) };
        let machine = Machine { threads: 1, flops: Machine::USUAL_FLOPS, network };
        let (_, demand) = price(Attempt::first(request, sites), sites, machine);

        let widths = ledger::rehearse(512, 1, memory, &[demand; 12]);
        assert!(widths.iter().all(|&width| width >= 42) && widths.iter().sum::<usize>() <= 512, "{widths:?}");
        assert_eq!(ledger::rehearse(42, 1, memory, &[demand]), [42]);
        assert!(ledger::accepts(&[memory; 28], &demand) && ledger::accepts(&[memory; 27], &demand));
    }

    #[test]
    fn what_outgrows_the_survivors_waits_for_the_missing_member_however_little_that_adds() {
        let machine = Machine { threads: 1, flops: Machine::USUAL_FLOPS, network: 1e9 };
        for members in [11, 40, 300] {
            let rows = 180_000 * members;
            let memories @ [present, all] = &[vec![8 << 30; members - 1], vec![8 << 30; members]];
            let fits = |it: &Attempt, memories| ledger::could_hold(memories, &demand_of(it, rows, machine));
            let after_shortage = |before: Attempt, (survivors, lost_a_node)| {
                let capacity =
                    Capacity { survivors, lost_a_node, ..Capacity::at_first(rows, machine, memories, None) };
                match before.clone().outgrown().settle(&before, &capacity) {
                    Verdict::Again(next) => next,
                    other => panic!("{other:?}"),
                }
            };
            let mut attempt = Attempt::first(Request::at(Case::Medium.model()), rows);
            while fits(&attempt, present) {
                attempt = after_shortage(attempt, (members - 1, false));
            }
            assert!(fits(&attempt, all), "it waits for all {members}");
            // The first two start over as they are, and the third would ask for more.
            for _ in 0..3 {
                attempt = after_shortage(attempt, (members - 1, true));
                assert!(fits(&attempt, all), "and again if that gang loses one");
            }
            assert!(!fits(&after_shortage(attempt, (members, false)), all));
        }
    }
}
