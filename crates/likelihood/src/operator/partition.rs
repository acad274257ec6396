//! Cutting a row of equal units of work into a stretch for each node, in proportion to the nodes' speeds.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

/// A wider gang gets equal stretches. Each of its nodes has too few units for finer shares to matter.
const MOST_WEIGHED: usize = 128;

/// Which node has which units. No bit of a result depends on it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Partition {
    units: usize,
    nodes: usize,
    /// Where each node's stretch ends, unless all are equal.
    ends: Option<[u16; MOST_WEIGHED]>,
}

impl Partition {
    pub fn even(units: usize, nodes: usize) -> Self {
        Self { units, nodes, ends: None }
    }

    /// The same units, so that the last node to finish does so as early as it can. There is one share for each node, or
    /// none if all are alike.
    pub fn weighed(self, shares: &[u16]) -> Self {
        if shares.len() != self.nodes || self.nodes > MOST_WEIGHED || self.units > u16::MAX.into() {
            return self;
        }
        // Each unit goes to the node that would then finish first.
        let end_with = |count: u16, node: usize| {
            Reverse(((u64::from(count) << 32) / u64::from(shares[node].max(1)), node))
        };
        let mut next: BinaryHeap<_> = (0..self.nodes).map(|node| end_with(1, node)).collect();
        let mut ends = [0_u16; MOST_WEIGHED];
        for _ in 0..self.units {
            let Some(Reverse((_, node))) = next.pop() else { break };
            ends[node] += 1;
            next.push(end_with(ends[node].saturating_add(1), node));
        }
        (1..MOST_WEIGHED).for_each(|node| ends[node] += ends[node - 1]);
        Self { ends: Some(ends), ..self }
    }

    /// The node that has a unit.
    pub fn node_of(&self, unit: usize) -> usize {
        match &self.ends {
            Some(ends) => ends.partition_point(|&end| usize::from(end) <= unit),
            None => unit * self.nodes / self.units,
        }
    }

    /// The units of a node.
    pub fn stretch(&self, node: usize) -> Range<usize> {
        let start = |node: usize| match &self.ends {
            Some(ends) => node.checked_sub(1).map_or(0, |before| ends[before].into()),
            None => (node * self.units).div_ceil(self.nodes),
        };
        start(node)..start(node + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_gets_units_in_proportion_to_its_share() {
        let weighed = Partition::even(20, 4).weighed(&[100, 300, 5, 100]);
        assert!((0..4).map(|node| weighed.stretch(node)).eq([0..4, 4..16, 16..16, 16..20]));
        for partition in [weighed, Partition::even(20, 4), Partition::even(3, 4)] {
            assert!(
                (0..partition.units).all(|unit| partition.stretch(partition.node_of(unit)).contains(&unit))
            );
        }
    }
}
