//! What follows an attempt that lacked memory, and what replaces an attempt that the cluster cannot afford.
//!
//! A run knows only what it lacked, and says so by [`Verdict::Short`]. The node that reports it asks the ledger what the
//! cluster has, and [`Verdict::settle`] decides. That is a pure function.

use check::Probes;
use method::Budget;
use problem::request::Product;
use serde::{Deserialize, Serialize};

use super::attempt::{Attempt, Digits};
use super::verdict::{Refusal, Verdict};
use crate::report::Reason;

/// An attempt that needs more than this many times the usual memory does without a second pass.
const MOST_FACTOR_TO_DEFLATE: f64 = 4.0;
/// One that outgrew this many times the usual memory is followed by a frugal one, however much more the cluster has.
const MOST_FACTOR_TO_SPEND: f64 = 2.0;
/// An attempt that outgrew this many times the usual memory is refused.
const MOST_FACTOR: f64 = 30.0;
/// An attempt that others squeezed out asks for only a little more: enough that its retries come to an end.
const SQUEEZED_GROWTH: f64 = 1.1;
/// Where the cluster has less than a retry would ask for, the growth is cut by steps of this factor.
const GROWTH_STEP: f64 = 1.03;
/// How often an evaluation starts over with the same demand, because it ran out of memory after losing a node.
const MOST_RESTARTS: u8 = 2;
/// So often an attempt that others squeezed out is tried again, even if the cluster has no more to give it.
const MOST_SQUEEZES: usize = 8;
/// An evaluation that loses a node from one gang after another stops waiting for a whole one after this many shortages.
const MOST_SHORTAGES: usize = 16;

/// How an attempt ran out of memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shortage {
    pub(crate) lack: Lack,
    /// Whether its check multiplied by every entry, which keeps several times the far field's copies of the vectors.
    pub(crate) by_every_entry: bool,
    /// Whether an earlier evaluation's advice had given it more probes than usual.
    pub(crate) is_from_tuning: bool,
    /// Whether it [could be frugal](Attempt::could_be_frugal).
    pub(crate) could_be_frugal: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Lack {
    /// It took more than it had asked for.
    Outgrown,
    /// Other work took what it had asked for.
    Squeezed,
    /// Its second pass did not fit. With this budget and these probes it would need none.
    SecondPass { budget: f64, probes: Probes },
    /// A node's receive budget is too small for its tiles, as the refusal says.
    ReceiveBudget(Refusal),
}

/// What the cluster can give to an evaluation's next attempt.
pub trait Cluster {
    /// Whether some gang of these `members` could hold the `attempt`, if they had nothing else to do.
    fn holds(&self, attempt: &Attempt, members: Members) -> bool;
    /// Whether the `attempt` is within its owner's quota of seconds.
    fn allows(&self, attempt: &Attempt) -> bool;
    /// Whether the gang that ran the last attempt lost a node on the way.
    fn lost_a_node(&self) -> bool;
}

/// Some of a cluster's members.
#[derive(Clone, Copy, Debug)]
pub enum Members {
    /// Those that are up.
    Present,
    /// Also those that have lately gone. Admission waits for them if it must.
    All,
    /// The largest of all, and only as many as the last gang had at its end.
    AsManyAsRan,
}

/// A cluster that has room for anything, for the simulator.
#[cfg(feature = "testing")]
#[derive(Clone, Copy, Default)]
pub struct Unconstrained {
    /// See [`Cluster::lost_a_node`].
    pub lost_a_node: bool,
}

#[cfg(feature = "testing")]
impl Cluster for Unconstrained {
    fn holds(&self, _: &Attempt, _: Members) -> bool {
        true
    }

    fn allows(&self, _: &Attempt) -> bool {
        true
    }

    fn lost_a_node(&self) -> bool {
        self.lost_a_node
    }
}

impl Verdict {
    /// Whether it must be [settled](Self::settle). `admitted` is the attempt that was judged, as admission had it.
    pub fn is_unsettled(&self, admitted: &Attempt) -> bool {
        match self {
            Self::Short(..) => true,
            Self::Again(next) => next.asks_for_more_than(admitted) || next.substitute().is_some(),
            Self::Answer(_) | Self::Refused(_) => false,
        }
    }

    /// The verdict on the `admitted` attempt in this `cluster`. It is never [`Short`](Self::Short).
    pub fn settle(self, admitted: &Attempt, cluster: &impl Cluster) -> Self {
        let (wanted, by_every_entry) = match self {
            Self::Answer(_) | Self::Refused(_) => return self,
            Self::Again(next) => (next, false),
            Self::Short(ran, shortage) => match remedy(&ran, &shortage, admitted, cluster) {
                Ok(next) => (next, shortage.by_every_entry),
                // A further round may have a substitute.
                Err(why) => match ran
                    .keeping_all_rows()
                    .or_else(|| ran.with_leaner_hold_out())
                    .or_else(|| ran.forgoing_hold_out())
                {
                    Some(next) => (next, false),
                    None => return Self::Refused(why),
                },
            },
        };
        let Some(next) = cut_to_fit(wanted, admitted, cluster) else {
            return Self::Refused(Refusal::OutOfMemoryAfterLosses);
        };
        let fits = |it: &Attempt| cluster.holds(it, Members::All) && cluster.allows(it);
        if fits(&next) {
            return Self::Again(next);
        } else if let Some(leaner) = next.with_leaner_hold_out().filter(fits) {
            return Self::Again(leaner);
        }
        let may_take_far_field =
            by_every_entry && next.request.product.is_none() && next.asks_for_more_than(admitted);
        let far_field = |it: &mut Attempt| {
            (it.request.product, it.memory.factor) = (Some(Product::FarField), admitted.memory.factor)
        };
        // If there is no cheaper way, admission refuses it, and says how much it needs.
        Self::Again(match next.substitute() {
            Some(substitute) => substitute,
            None if may_take_far_field => next.with(far_field),
            None => next,
        })
    }
}

/// The attempt that would get round the `shortage` of the one that `ran`, whatever memory it takes.
fn remedy(
    ran: &Attempt,
    shortage: &Shortage,
    admitted: &Attempt,
    cluster: &impl Cluster,
) -> Result<Attempt, Refusal> {
    let has_second_pass = ran.is_of_second_order() && ran.memory.deflates;
    let (reason, growth) = match shortage.lack {
        Lack::Squeezed => (Reason::Squeezed, SQUEEZED_GROWTH),
        Lack::ReceiveBudget(_) if !has_second_pass => (Reason::ReceiveBudget, 1.0),
        _ => (Reason::Memory, 2.0),
    };
    let mut next = ran.clone().after(reason);
    let memory = &mut next.memory;
    match &shortage.lack {
        // A node that works alone receives nothing.
        Lack::ReceiveBudget(refusal) if !has_second_pass => match memory.keeps_to_one_node {
            true => return Err(refusal.clone()),
            false => {
                (memory.keeps_to_one_node, memory.deflates) = (true, memory.factor <= MOST_FACTOR_TO_DEFLATE)
            }
        },
        // The likely cause is the heir's double share, and a new gang has no heir. The very same attempt follows, so
        // that the loss changes no bit of the answer.
        _ if cluster.lost_a_node() && memory.restarts < MOST_RESTARTS => {
            let mut same = admitted.clone();
            (same.progress.retries, same.progress.spent) = (next.progress.retries, next.progress.spent);
            (same.size.stations, same.memory.restarts) = (ran.size.stations, ran.memory.restarts + 1);
            return Ok(same);
        }
        _ if shortage.is_from_tuning => return Ok(next.untuned_for_memory()),
        // The widest tiles are those of a second pass.
        Lack::ReceiveBudget(_) => memory.deflates = false,
        // Better regressions take far less memory than that pass. Their budget stems from the last probes, so they need new ones.
        &Lack::SecondPass { budget, probes } => {
            memory.deflates = false;
            (next.accuracy.budget, next.accuracy.probes) = (Budget::Given(budget), probes);
            next.accuracy.nth += 1;
        }
        Lack::Outgrown | Lack::Squeezed if memory.factor > MOST_FACTOR => return Err(Refusal::OutOfMemory),
        Lack::Outgrown | Lack::Squeezed => {
            memory.factor *= growth;
            memory.deflates &= memory.factor <= MOST_FACTOR_TO_DEFLATE;
            // It changes the answer's last digits, so neither other work nor a lost node may bring it on.
            if matches!(shortage.lack, Lack::Outgrown) && shortage.could_be_frugal && !cluster.lost_a_node() {
                next.memory.is_frugal =
                    ran.memory.factor >= MOST_FACTOR_TO_SPEND || !cluster.holds(&next, Members::All);
            }
        }
    }
    Ok(next)
}

/// The `wanted` attempt with as much of its further memory as the cluster has, so that nothing is refused as too large until it
/// has had the whole cluster. Nothing if it cannot have more, and every gang that it had lost a node.
fn cut_to_fit(wanted: Attempt, admitted: &Attempt, cluster: &impl Cluster) -> Option<Attempt> {
    if !wanted.asks_for_more_than(admitted) {
        return Some(wanted);
    }
    let (had, wants) = (admitted.memory.factor, wanted.memory.factor);
    let with = |factor| wanted.clone().with(|it| it.memory.factor = factor);
    let is_blameless = wanted.retries().last().is_some_and(|retry| retry.reason == Reason::Squeezed)
        && wanted.retries_for(&[Reason::Squeezed]) <= MOST_SQUEEZES;
    let steps = std::iter::successors(Some(wants), |factor| {
        Some(factor / GROWTH_STEP).filter(|&it| it >= GROWTH_STEP * had)
    });
    let needs_less = wanted.memory.is_frugal && !admitted.memory.is_frugal;
    let factors = steps.chain((is_blameless || needs_less).then_some(had));
    let most_on = |members| factors.clone().map(with).find(|it| cluster.holds(it, members));
    if let Some(next) = most_on(Members::Present).or_else(|| most_on(Members::All)) {
        return Some(next);
    }
    // A gang that lacked a member has not shown that the cluster is too small. So the evaluation asks for all that a
    // wider gang could give it, however little more that is, and admission has it wait for the members that are away.
    let (mut fitting, mut excessive) = (had, wants);
    while excessive > fitting * (1.0 + 1e-6) {
        let middle = fitting.midpoint(excessive);
        *(if cluster.holds(&with(middle), Members::All) { &mut fitting } else { &mut excessive }) = middle;
    }
    let utmost = with(fitting);
    let is_worth_a_try = wanted.retries_for(&[Reason::Memory, Reason::Squeezed]) < MOST_SHORTAGES
        && cluster.holds(&utmost, Members::All)
        && (cluster.lost_a_node() || !cluster.holds(&utmost, Members::AsManyAsRan));
    if is_worth_a_try { Some(utmost) } else { (!cluster.lost_a_node()).then_some(wanted) }
}

impl Attempt {
    /// The verdict if its preparation took more memory than a node had for it.
    pub fn outgrown(self) -> Verdict {
        let lack = Lack::Outgrown;
        Verdict::Short(
            self,
            Shortage { lack, by_every_entry: false, is_from_tuning: false, could_be_frugal: false },
        )
    }

    /// What can run in its place, if it is only an improvement: the attempt with fewer digits that has passed its check, or
    /// the one that wanted its hold-out.
    pub(super) fn substitute(&self) -> Option<Self> {
        let Digits::More { method, budget, nth, memory_factor } = self.accuracy.digits else {
            return std::iter::successors(self.forgoing_hold_out(), Self::forgoing_hold_out).last();
        };
        let mut earlier = self.clone().by(method, budget);
        (earlier.accuracy.nth, earlier.accuracy.digits, earlier.memory.factor) =
            (nth, Digits::Forgone, memory_factor);
        Some(earlier)
    }

    fn asks_for_more_than(&self, before: &Self) -> bool {
        self.method == before.method && self.memory.factor > before.memory.factor
    }
}

#[cfg(test)]
mod tests {
    use covariance::simulate::Case;
    use problem::request::{Method, Mode, Places, Request};

    use super::*;

    /// The greatest factor of memory that fits on each kind of [`Members`], and whether the gang lost a node.
    struct Room([f64; 3], bool);

    const AMPLE: Room = Room([f64::INFINITY; 3], false);

    impl Cluster for Room {
        fn holds(&self, attempt: &Attempt, members: Members) -> bool {
            attempt.memory.factor <= self.0[members as usize]
        }

        fn allows(&self, _: &Attempt) -> bool {
            true
        }

        fn lost_a_node(&self) -> bool {
            self.1
        }
    }

    /// What each of so many shortages in a row leads to. It ends at a refusal, or at an attempt that admission would refuse.
    fn course(lack: &Lack, by_every_entry: bool, room: &Room, shortages: usize) -> String {
        course_on(lack, [by_every_entry, false], room, shortages)
    }

    /// The same if its sites may be `many_on_a_surface`.
    fn course_on(
        lack: &Lack,
        [by_every_entry, many_on_a_surface]: [bool; 2],
        room: &Room,
        shortages: usize,
    ) -> String {
        let (mut attempt, mut steps) =
            (Attempt::first(Request::at(Case::Medium.model()), 100_000), Vec::new());
        while steps.len() < shortages && room.holds(&attempt, Members::All) {
            let could_be_frugal = many_on_a_surface && !attempt.memory.is_frugal;
            let shortage =
                Shortage { lack: lack.clone(), by_every_entry, is_from_tuning: false, could_be_frugal };
            attempt = match Verdict::Short(attempt.clone(), shortage).settle(&attempt, room) {
                Verdict::Again(next) => next,
                Verdict::Refused(why) => return format!("{}, {}", steps.join(", "), why.code()),
                other => panic!("{other:?}"),
            };
            assert_eq!(attempt.retries().len(), steps.len() + 1);
            let marks = [
                (!attempt.memory.deflates, " one pass"),
                (attempt.memory.keeps_to_one_node, " alone"),
                (attempt.is_confined(100_000), " confined"),
                (attempt.accuracy.nth > 0, " new probes"),
                (attempt.request.product == Some(Product::FarField), " far field"),
            ];
            let marks = String::from_iter(marks.iter().filter(|it| it.0).map(|it| it.1));
            steps.push(format!("{:.2}{marks}", attempt.memory.factor));
        }
        steps.join(", ")
    }

    /// The first attempt at the hold-out of a wild value, which leave-one-out has not found unusual.
    fn at_a_screenings_hold_out() -> Attempt {
        let rows =
            (0..50).map(|row| format!("{row},0,{}\n", if row == 7 { 1e3 } else { f64::from(row).sin() }));
        let rows = geometry::Dataset::from_csv(
            String::from_iter(["x,y,value\n".into()].into_iter().chain(rows)).as_bytes(),
        )
        .unwrap();
        let request =
            Request { places: Places::LeftOut, screen: Some(4.0), ..Request::at(Case::Medium.model()) };
        let mut left_out = queries::Prediction {
            mean: rows.values().to_vec(),
            variance: vec![1.0; 50],
            ..Default::default()
        };
        let next = Attempt::first(request, 50).screened((&mut left_out, 50.0), &rows, None).unwrap();
        next.expect("it goes on").or_its_hold_out(50)
    }

    #[test]
    fn a_screening_never_goes_without_a_hold_out_for_lack_of_memory() {
        let mut attempt = at_a_screenings_hold_out();
        assert!(attempt.hold_out().is_some());
        // Admission refuses one that the cluster cannot hold.
        let settled = Verdict::Again(attempt.clone()).settle(&attempt, &Room([0.5; 3], false));
        assert!(matches!(settled, Verdict::Again(next) if next.hold_out().is_some()));
        let mut precisions = Vec::new();
        while let Verdict::Again(next) = attempt.clone().outgrown().settle(&attempt, &AMPLE) {
            assert!(next.hold_out().is_some() && precisions.len() < 20);
            precisions.push(next.request.precision);
            attempt = next;
        }
        precisions.dedup();
        assert_eq!(precisions, [Mode::Double, Mode::Mixed]);
    }

    #[test]
    fn what_follows_each_shortage() {
        let second_pass = Lack::SecondPass { budget: 1e-9, probes: Probes::USUAL };
        let receive_budget = Lack::ReceiveBudget(Refusal::ReceiveBudget { tile: 1, needed: 2, budget: 1 });
        let table = [
            (
                Lack::Outgrown,
                AMPLE,
                9,
                "2.00, 4.00, 8.00 one pass, 16.00 one pass, 32.00 one pass, too_large",
            ),
            (Lack::Squeezed, AMPLE, 2, "1.10, 1.21"),
            (second_pass, AMPLE, 1, "1.00 one pass new probes"),
            (receive_budget, AMPLE, 9, "1.00 one pass, 1.00 alone, 1.00 one pass alone, too_large"),
            // After a loss it starts over twice, before it asks for more.
            (Lack::Outgrown, Room(AMPLE.0, true), 4, "1.00, 1.00, 2.00, 4.00"),
            // It gets all that the cluster has before it asks for too much.
            (Lack::Outgrown, Room([1.5; 3], false), 9, "1.49, 2.98"),
            // It waits for absent members only once those that are present have not been enough.
            (Lack::Outgrown, Room([1.5, 2.5, 1.5], false), 3, "1.49, 2.49, 2.50 one pass"),
            (Lack::Outgrown, Room([1.0, 1.01, 1.0], false), 1, "1.01"),
            (Lack::Squeezed, Room([1.0; 3], false), 99, &("1.00, ".repeat(MOST_SQUEEZES) + "1.10")),
            // A gang that lost a node has not shown that the cluster is too small.
            (
                Lack::Outgrown,
                Room([1.0; 3], true),
                99,
                &("1.00, ".repeat(MOST_SHORTAGES - 1) + "unavailable"),
            ),
        ];
        for (lack, room, shortages, expected) in table {
            assert_eq!(course(&lack, false, &room, shortages), expected, "{lack:?}");
        }
    }

    #[test]
    fn a_search_is_confined_before_it_is_refused_but_never_for_a_loss_or_for_other_work() {
        let table = [
            (Lack::Outgrown, Room([1.0; 3], false), 9, "1.00 confined, 2.00 confined"),
            (Lack::Outgrown, Room([1.5; 3], false), 1, "1.49 confined"),
            (Lack::Outgrown, AMPLE, 2, "2.00, 4.00 confined"),
            (Lack::Outgrown, Room([1.0; 3], true), 4, "1.00, 1.00, 1.00, 1.00"),
            (Lack::Squeezed, Room([1.0; 3], false), 2, "1.00, 1.00"),
        ];
        for (lack, room, shortages, expected) in table {
            assert_eq!(course_on(&lack, [false, true], &room, shortages), expected, "{lack:?}");
        }
    }

    #[test]
    fn the_far_field_replaces_a_product_by_every_entry_that_cannot_have_more() {
        assert_eq!(
            course(&Lack::Outgrown, true, &Room([1.0; 3], false), 9),
            "1.00 far field, 2.00 far field"
        );
    }

    #[test]
    fn more_digits_are_forgone_only_if_they_do_not_fit() {
        let passed = Attempt::first(Request::at(Case::Medium.model()), 100_000);
        let digits =
            Digits::More { method: passed.method, budget: Budget::Predicted, nth: 0, memory_factor: 0.25 };
        let next = Verdict::Again(
            passed.clone().by(Method::Cholesky, Budget::AllDouble).with(|it| it.accuracy.digits = digits),
        );
        let method_in = |room| match next.clone().settle(&passed, &room) {
            Verdict::Again(it) => it.method,
            other => panic!("{other:?}"),
        };
        assert!(next.is_unsettled(&passed));
        assert_eq!([AMPLE, Room([0.5; 3], false)].map(method_in), [Method::Cholesky, Method::Multiscale]);
    }
}
