//! How long each node's part of the work took, from which the next evaluation's shares are set.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::order::Stage;

/// A node's load is the norm of this order of its times in the phases, so the phase in which it is furthest behind counts most.
const ORDER: i32 = 4;

/// By node, the seconds that its tiles took, wherever they were made.
///
/// The gang waits for its last member twice: before the product with the matrix, and at the end. Time to spare in one of those
/// *phases* does not make up for the other, so they are counted apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Loads(BTreeMap<usize, [f64; 2]>);

impl Loads {
    /// Counts a task on a tile of this `node` and this `rank`.
    pub(super) fn note(&mut self, node: usize, rank: u64, seconds: f64) {
        self.0.entry(node).or_default()[usize::from(rank >= Stage::Packages.start())] += seconds;
    }

    pub(super) fn add(&mut self, other: &Self) {
        for (&node, [before, after]) in &other.0 {
            let own = self.0.entry(node).or_default();
            *own = [own[0] + before, own[1] + after];
        }
    }

    /// One number for each node in turn. They add up to the seconds of all tasks.
    pub fn by_node(&self, nodes: usize) -> Vec<f64> {
        let totals = [0, 1].map(|phase| self.0.values().map(|seconds| seconds[phase]).sum::<f64>());
        let norm = |seconds: &[f64; 2]| {
            let phases = seconds.iter().zip(totals).filter(|&(_, total)| total > 0.0);
            let terms = phases.map(|(own, total)| total * (own / total).powi(ORDER));
            terms.sum::<f64>().powf(1.0 / f64::from(ORDER))
        };
        let scale = (totals[0] + totals[1]) / self.0.values().map(norm).sum::<f64>();
        (0..nodes).map(|node| self.0.get(&node).map_or(0.0, |seconds| scale * norm(seconds))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_behind_in_one_phase_has_the_greater_load() {
        let mut loads = Loads::default();
        for (node, [before, after]) in [[2.0, 1.0], [1.0, 2.0], [3.0, 0.0]].into_iter().enumerate() {
            loads.note(node, Stage::Regress.start(), before);
            loads.note(node, Stage::Product.start(), after);
        }
        let [even, late, early, absent] = loads.by_node(4)[..] else { panic!() };
        assert!(late > 1.2 * even && early > 1.2 * even && absent == 0.0);
        assert!((even + late + early - 9.0).abs() < 1e-9);
    }
}
