//! Cutting a row of units of work into a stretch for each node, in proportion to the nodes' speeds.

use std::ops::Range;

/// As many nodes as the largest cluster has. A wider gang would get equal stretches.
const MOST_WEIGHED: usize = 1_024;
/// Times are whole numbers, so that all nodes agree on them. This many of their bits are a fraction.
const TIME_BITS: u32 = 16;

/// Which node has which units. No bit of a result depends on it.
#[derive(Clone, Copy, Debug)]
pub struct Partition {
    units: usize,
    nodes: usize,
    /// Where each node's stretch ends, unless all are equal.
    ends: Option<[u32; MOST_WEIGHED]>,
}

impl Partition {
    /// With about as many units for every node.
    pub fn even(units: usize, nodes: usize) -> Self {
        Self { units, nodes, ends: None }
    }

    /// The same units, so that the last node to finish does so as early as it can. There is a share for each node, and a
    /// cost for each unit.
    pub fn weighed(self, shares: &[u16], costs: &[u16]) -> Self {
        if self.nodes > MOST_WEIGHED {
            return self;
        }
        // Each node in turn takes all that it can finish in this time.
        let ends_within = |time: u64| {
            let (mut ends, mut next) = ([self.units as u32; MOST_WEIGHED], 0);
            for (end, &share) in ends.iter_mut().zip(shares) {
                let mut room = (time * u64::from(share.max(1))) >> TIME_BITS;
                while let Some(left) = costs.get(next).and_then(|&cost| room.checked_sub(cost.into())) {
                    (room, next) = (left, next + 1);
                }
                *end = next as u32;
            }
            (next == self.units).then_some(ends)
        };
        let (mut too_short, mut enough) = (0, u64::from(u32::MAX) << TIME_BITS);
        while enough - too_short > 1 {
            let time = too_short.midpoint(enough);
            *(if ends_within(time).is_some() { &mut enough } else { &mut too_short }) = time;
        }
        Self { ends: ends_within(enough), ..self }
    }

    /// The node that has a unit.
    #[inline]
    pub fn node_of(&self, unit: usize) -> usize {
        match &self.ends {
            Some(ends) => ends[..self.nodes].partition_point(|&end| end as usize <= unit),
            None => unit * self.nodes / self.units,
        }
    }

    /// The units of a node.
    pub fn stretch(&self, node: usize) -> Range<usize> {
        let start = |node: usize| match &self.ends {
            Some(ends) => node.checked_sub(1).map_or(0, |before| ends[before] as usize),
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
        let weighed = Partition::even(20, 4).weighed(&[100, 300, 5, 100], &[7; 20]);
        let costly = Partition::even(5, 2).weighed(&[1, 1], &[9, 3, 2, 2, 2]);
        assert_eq!(costly.stretch(1), 1..5);
        assert!((0..4).map(|node| weighed.stretch(node)).eq([0..4, 4..16, 16..16, 16..20]));
        for partition in [weighed, costly, Partition::even(20, 4), Partition::even(3, 4)] {
            assert!(
                (0..partition.units).all(|unit| partition.stretch(partition.node_of(unit)).contains(&unit))
            );
        }
    }
}
