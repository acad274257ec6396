//! Adding up the terms of Vecchia's approximation on one node's threads.
//!
//! The terms of each *part* are added in their order, and then the parts in theirs. So the threads leave no trace in the
//! rounding, and nor does it matter which node has added up a part.

use covariance::Model;
use itertools::{Itertools, iproduct};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::sums::Sums;
use super::terms::{Prepared, Rows, Term, are_proportional};

/// The sums grow with the square of the vectors. About this many numbers of them are held at once.
pub const NUMBERS_AT_ONCE: usize = 1 << 19;
/// But only those of so many terms.
const TERMS_AT_ONCE: usize = 1_024;

/// What is wanted beside the value.
#[derive(Clone, Serialize, Deserialize)]
pub struct Wanted {
    /// Those that the gradient is by.
    pub parameters: Vec<usize>,
    pub information: bool,
}

/// The sums of each part in turn. Nothing if a block is singular, if the shift is out of range, or if the work was stopped.
pub type Parts = Option<Vec<Sums>>;

/// Some terms that are to be added up.
#[derive(Clone, Copy)]
pub struct Addends<'a> {
    pub rows: &'a Rows,
    pub terms: &'a [Term],
    /// How many of those make a part.
    pub part: usize,
    pub wanted: &'a Wanted,
}

impl Addends<'_> {
    /// How many numbers the sums have, if they have the indicators of so many levels.
    pub fn numbers(&self, levels: usize) -> usize {
        (levels + self.rows.vectors.len() + 1).pow(2) * (1 + self.wanted.parameters.len())
    }

    /// For each model.
    pub fn parts(&self, models: &[Model], stop: &CancellationToken) -> Vec<Parts> {
        let groups = models.chunk_by(are_proportional).collect_vec();
        let most_sites = self.terms.iter().map(|term| term.sites.len()).max().unwrap_or(0);
        let most_met = most_sites.min(self.rows.levels.count) + self.rows.knots.len();
        let side_by_side = |groups: &[&[Model]]| {
            let numbers = self.numbers(most_met) * groups.iter().map(|group| group.len()).sum::<usize>();
            self.of_groups(groups, (NUMBERS_AT_ONCE / numbers).clamp(1, TERMS_AT_ONCE), stop)
        };
        // Each group has a table of its own, and about one more for each parameter but two. A thread has memory for one.
        let tables = self.wanted.parameters.len().saturating_sub(1).max(1);
        groups.chunks(rayon::current_num_threads().div_ceil(tables)).flat_map(side_by_side).collect()
    }

    fn of_groups(&self, groups: &[&[Model]], terms_at_once: usize, stop: &CancellationToken) -> Vec<Parts> {
        let prepare = |model| Prepared::new(model, &self.wanted.parameters, self.rows);
        let prepared = groups.iter().map(|group| group.iter().map(prepare).collect_vec()).collect_vec();
        let begin = |model: &Option<Prepared>| model.as_ref().map(|_| Vec::new());
        let mut totals = prepared.iter().map(|group| group.iter().map(begin).collect_vec()).collect_vec();
        // The models of a group have one shift, so all of them are prepared or none.
        let prepared =
            prepared.into_iter().map(|group| group.into_iter().flatten().collect_vec()).collect_vec();
        for (first, terms) in (0..).step_by(terms_at_once).zip(self.terms.chunks(terms_at_once)) {
            let live = totals.iter().positions(|group| group.iter().any(Option::is_some));
            let tasks = iproduct!(live, terms.iter().zip(first..)).collect_vec();
            let of_term = |&(group, (term, _)): &(usize, (&Term, usize))| match stop.is_cancelled() {
                true => Vec::new(),
                false => term.sums(self.rows, &prepared[group], self.wanted.information),
            };
            let each: Vec<_> = tasks.par_iter().inspect(|_| tile::watch::glance()).map(of_term).collect();
            for ((group, (term, nth)), mut sums) in
                tasks.into_iter().zip(each.into_iter().map(Vec::into_iter))
            {
                for (total, model) in totals[group].iter_mut().zip(&prepared[group]) {
                    let (Some(parts), Some(sums)) = (total.as_mut(), sums.next().flatten()) else {
                        *total = None;
                        continue;
                    };
                    parts.resize_with(nth / self.part + 1, || model.zeros(self.rows));
                    parts[nth / self.part].add(term.weights, &sums);
                }
            }
        }
        totals.into_iter().flatten().collect()
    }
}
