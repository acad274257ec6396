//! Other nodes' help with the warm start. See `journal/decisions/quick-start.md`.
//!
//! An [`Errand`] has all that its helper needs, so a helper reads no dataset and keeps nothing. Nobody waits for one either:
//! a driver that has nothing else to do takes up the errands that are still out, and the first answer counts. So a helper
//! that is lost, slow or busy costs at most the time that it would have saved. A driver's [`Chore`] comes before any errand.

use std::sync::{Arc, OnceLock};

use covariance::Model;
use itertools::{Itertools, iproduct};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::terms::{Rows, Term, are_proportional};
use super::totals::{Addends, Parts, Wanted};

/// Errands are not worth their messages unless each of the driver's threads would take this many operations, about 5 ms.
const LEAST_WORK: usize = 200_000_000;
/// Each makes its own tables. So a node gets more than one only if they take so many, and then at most so many.
const ERRANDS: (usize, usize) = (2_000_000_000, 4);
/// What a term costs with its gradient, in factors of its matrix.
const WITH_GRADIENT: usize = 4;

/// The nodes that may help.
pub trait Crew: Send + Sync {
    /// How many they are at present.
    fn size(&self) -> usize;

    /// A way to the least busy of them, unless all have enough to do.
    fn helper(&self) -> Option<Helper>;
}

/// Sends an errand, and returns at once. Any answer is given to the [`Receipt`].
pub type Helper = Box<dyn FnOnce(Errand, Receipt)>;

/// Does a little of what only the driver can do, and will have to. Returns whether there was any left.
pub type Chore = Arc<dyn Fn() -> bool + Send + Sync>;

/// Some parts of the terms, with the rows that they read, to be added up for some models.
#[derive(Serialize, Deserialize)]
pub struct Errand {
    rows: Arc<Rows>,
    terms: Arc<[Term]>,
    part: usize,
    wanted: Wanted,
    models: Vec<Model>,
}

/// What an errand comes to, for each of its models.
#[derive(Serialize, Deserialize)]
pub struct Subtotals(Vec<Parts>);

/// Takes the answer to one errand.
#[derive(Clone)]
pub struct Receipt {
    answer: Arc<OnceLock<Subtotals>>,
    /// Cancelled once no answer is wanted any more.
    settled: CancellationToken,
}

impl Errand {
    /// How many its gradients are by.
    pub fn parameters(&self) -> usize {
        self.wanted.parameters.len()
    }

    /// Whether all its indices lead somewhere.
    fn is_whole(&self) -> bool {
        let is_parameter = |&index: &usize| self.models.iter().all(|model| index < model.values().len());
        self.part > 0 && self.wanted.parameters.iter().all(is_parameter) && self.rows.serve(&self.terms)
    }

    /// Adds it up on so many threads.
    pub fn run(&self, threads: usize, stop: &CancellationToken) -> Option<Subtotals> {
        if !self.is_whole() {
            return None;
        }
        let addends = Addends { rows: &self.rows, terms: &self.terms, part: self.part, wanted: &self.wanted };
        let totals = super::on_threads(threads, || addends.parts(&self.models, stop));
        (!stop.is_cancelled()).then_some(Subtotals(totals))
    }
}

impl Receipt {
    /// Only the first answer counts.
    pub fn deliver(&self, answer: Subtotals) {
        _ = self.answer.set(answer);
        self.settled.cancel();
    }
}

/// The same as [`Addends::parts`], with the help of a crew where that pays.
pub fn parts(
    addends: Addends,
    models: &[Model],
    (crew, chore): (&dyn Crew, &Chore),
    stop: &CancellationToken,
) -> Vec<Parts> {
    let Addends { rows, terms, part, wanted } = addends;
    let factors = models.len() * if wanted.parameters.is_empty() { 1 } else { WITH_GRADIENT };
    let operations = factors * terms.iter().map(|term| term.sites.len().pow(3) / 3).sum::<usize>();
    let (work, nodes) = (operations / rayon::current_num_threads(), crew.size() + 1);
    if nodes == 1 || terms.len() <= part || work < LEAST_WORK {
        return addends.parts(models, stop);
    }
    let errands = (nodes * (work / nodes / ERRANDS.0).clamp(1, ERRANDS.1)).min(2 * work / LEAST_WORK);
    let runs = terms.chunks(part * terms.len().div_ceil(part).div_ceil(errands)).collect_vec();
    // Each slice of the models takes another copy of the rows.
    let groups = models.chunk_by(are_proportional).collect_vec();
    let slices = groups.chunks(groups.len().div_ceil(errands / runs.len())).map(<[_]>::concat).collect_vec();
    let receipt = |task| (task, Receipt { answer: Arc::default(), settled: stop.child_token() });
    let tasks = iproduct!(0..runs.len(), &slices).map(receipt).collect_vec();

    let do_here = |((run, models), receipt): &((usize, &Vec<Model>), Receipt)| {
        if !receipt.settled.is_cancelled() {
            receipt
                .deliver(Subtotals(Addends { terms: runs[*run], ..addends }.parts(models, &receipt.settled)));
        }
    };
    let is_out = || tasks.iter().any(|(_, receipt)| !receipt.settled.is_cancelled());
    let (mut unsent, mut latest) = (&tasks[..], None);
    // The driver keeps one errand for itself, once it has no chore.
    let mut has_chore = chore();
    while (has_chore && is_out() || !unsent.is_empty()) && !stop.is_cancelled() {
        while unsent.len() > usize::from(!has_chore)
            && let Some(send) = crew.helper()
        {
            let ((run, models), receipt) = unsent.split_off_first().expect("there is one");
            latest.take_if(|(of, _)| of != run);
            let (_, (rows, terms)) = latest.get_or_insert_with(|| (*run, rows.excerpt(runs[*run]))).clone();
            send(
                Errand { rows, terms, part, wanted: wanted.clone(), models: models.to_vec() },
                receipt.clone(),
            );
        }
        match has_chore {
            true => has_chore = chore(),
            false => unsent.split_off_last().into_iter().for_each(do_here),
        }
    }
    tasks.iter().for_each(do_here);

    let of_model = |(slice, nth): (usize, usize)| {
        let answers = tasks.iter().skip(slice).step_by(slices.len()).map(|(_, receipt)| receipt.answer.get());
        answers
            .map(|answer| answer?.0.get(nth)?.clone())
            .collect::<Option<Vec<_>>>()
            .map(|runs| runs.concat())
    };
    let places =
        slices.iter().enumerate().flat_map(|(slice, models)| (0..models.len()).map(move |nth| (slice, nth)));
    places.map(of_model).collect()
}

/// A crew of nobody.
impl Crew for () {
    fn size(&self) -> usize {
        0
    }

    fn helper(&self) -> Option<Helper> {
        None
    }
}
