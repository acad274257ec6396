//! Which rows share a random effect. They make one *level*.
//!
//! Rows share a level if they agree in the column of [effects](super::Marks::effects), or without one if they are at one
//! site. Replicates are independent, so no level spans two of them.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::MarkedSites;
use super::repeats::bits;
use crate::PARTS;

/// Equal things have one number. They are numbered from 0, in the order in which they first appear.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Numbering {
    /// The number of each row's thing.
    pub of_row: Vec<u32>,
    /// How many different things there are.
    pub count: usize,
}

#[derive(PartialEq, Eq, Hash)]
pub(super) enum Group {
    Label(u32),
    Site([u64; PARTS]),
}

impl Numbering {
    /// Numbers one thing for each row.
    pub fn of<T: Eq + std::hash::Hash>(things: impl IntoIterator<Item = T>) -> Self {
        let mut numbers = HashMap::new();
        let number = |thing| {
            let next = numbers.len() as u32;
            *numbers.entry(thing).or_insert(next)
        };
        let of_row = things.into_iter().map(number).collect();
        Self { of_row, count: numbers.len() }
    }
}

impl MarkedSites {
    /// The level of each row.
    pub fn levels(&self) -> Numbering {
        Numbering::of(self.rows().map(|row| self.level(row)))
    }

    /// The level of each of some `new` sites. One that the data lacks is numbered after [the data's](Self::levels).
    pub(crate) fn levels_of(&self, new: &Self) -> Vec<u32> {
        let both = [self, new].into_iter().flat_map(|it| it.rows().map(|row| it.level(row)));
        Numbering::of(both).of_row.split_off(self.sites.len())
    }

    /// The site of each row, whatever its time and its replicate.
    pub fn site_numbers(&self) -> Numbering {
        Numbering::of(self.rows().map(|row| self.site(row)))
    }

    /// The *series* of each row: the rows of one site and replicate make one.
    pub fn series(&self) -> Numbering {
        Numbering::of(self.rows().map(|row| (self.site(row), self.replicate(row))))
    }

    /// How many series the rows make, if they are a *panel*: if at least a fifth of their places in space and time
    /// return to a site.
    pub fn series_in_panel(&self) -> Option<usize> {
        let (times, series) = (self.times()?, self.series());
        let visits = Numbering::of(series.of_row.iter().zip(times.iter().copied().map(bits)));
        (5 * series.count <= 4 * visits.count).then_some(series.count)
    }

    pub(super) fn rows(&self) -> std::ops::Range<usize> {
        0..self.sites.len()
    }

    pub(super) fn site(&self, row: usize) -> [u64; PARTS] {
        let mut coordinates = self.sites.coordinates(row).map(bits);
        std::array::from_fn(|_| coordinates.next().unwrap_or(0))
    }

    /// The number of a row's replicate.
    pub fn replicate(&self, row: usize) -> u32 {
        self.replicates.as_ref().map_or(0, |all| all[row])
    }

    /// The place of each replicate in the rising order of their labels.
    pub fn replicate_ranks(&self) -> Vec<u32> {
        let labels = self.schema.labels.in_order();
        let (mut order, mut ranks) = (Vec::from_iter(0..labels.len()), vec![0; labels.len()]);
        order.sort_by(|&a, &b| super::compare_kinds(labels[a], labels[b]));
        order.into_iter().zip(0..).for_each(|(replicate, rank)| ranks[replicate] = rank);
        ranks
    }

    /// Whether [those ranks](Self::replicate_ranks) are the order in time.
    pub fn has_ordered_replicates(&self) -> bool {
        !self.schema.marks.unordered_replicates
    }

    /// New sites may lack the labels that the data has. Each site is then a level of its own.
    pub(super) fn group(&self, row: usize) -> Group {
        self.groups.as_ref().map_or_else(|| Group::Site(self.site(row)), |all| Group::Label(all[row]))
    }

    fn level(&self, row: usize) -> (Group, u32) {
        (self.group(row), self.replicate(row))
    }
}
