//! Which nodes hold the replicas of one thing, so that no likely loss takes too many of them. Pure.
//!
//! Voters and the copies of a file are both chosen here. The nodes that hold one thing are its *team*.
//! In order of importance, a team:
//!
//! 1. is divided as evenly between the zones as their sizes allow;
//! 2. lies far apart in address, since neighbours often share a rack that nobody has named;
//! 3. keeps the nodes that have a replica already.
//!
//! Distance is counted in nodes, round a ring of all addresses in order. Nothing but the incumbents says which thing is
//! being placed, so things that share a team go on sharing one when it is repaired. See `journal/decisions/zones.md`.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use itertools::Itertools;

use crate::record::{COPIES, Member, Zone};

/// From this many zones on, the voters can be placed so that the cluster outlives any one zone.
pub const ZONES_TO_SPARE_ONE: usize = 3;
/// A team is left alone while its distances fall short of a fresh team's by at most one part in this many. Or every node
/// that came or went would move replicas. With 6, no third of the ring holds three of five voters.
const SLACK: usize = 6;

/// The parts of a dataset are on at most this many teams.
pub const STRIPES: usize = 4;
/// This many consecutive parts are on one team.
const RUN_OF_PARTS: usize = 16;

/// Which of its dataset's teams has the part with this place.
pub fn stripe(part: usize) -> usize {
    part / RUN_OF_PARTS % STRIPES
}

/// The copies of each part, in a dataset of so many. Several teams are several chances of loss, and one more copy makes up
/// for that: if `f` of `n` nodes are lost, it cuts each team's chance by `(f - 3) / (n - 3)`.
pub fn team_size(parts: usize) -> usize {
    if parts > RUN_OF_PARTS { COPIES + 1 } else { COPIES }
}

/// In how many zones something must be saved before it is acknowledged, if these are the zones of the living nodes.
pub fn zones_required<'a>(alive: impl IntoIterator<Item = Zone<'a>>) -> usize {
    if alive.into_iter().dedup().unique().nth(ZONES_TO_SPARE_ONE - 1).is_some() { 2 } else { 1 }
}

/// A node of the ring.
#[derive(Debug, Clone, Copy)]
pub struct Candidate<'a> {
    /// Gives its place in the ring.
    pub address: SocketAddr,
    /// With which others it may be lost.
    pub zone: Zone<'a>,
    /// A node that cannot join a team just now still counts in the distances between others.
    pub is_eligible: bool,
}

impl<'a> From<&'a Member> for Candidate<'a> {
    fn from(member: &'a Member) -> Self {
        Self { address: member.peer.address, zone: member.zone(), is_eligible: true }
    }
}

/// Nodes in the order of their addresses, from which teams of one size are chosen.
pub struct Ring {
    addresses: Vec<SocketAddr>,
    /// The number of each node's zone, or `None` if the node is not eligible.
    zones: Vec<Option<usize>>,
    /// How many eligible nodes each zone has.
    sizes: Vec<usize>,
    division: Division,
    /// The [`spans`](Self::spans) of a team that is chosen afresh, against which others are held.
    standard: Vec<usize>,
}

/// The most even way to divide `size` replicas between the zones: no zone has over `most`, and `fullest` have that many.
#[derive(Clone, Copy)]
struct Division {
    size: usize,
    most: usize,
    fullest: usize,
}

impl Division {
    fn new(size: usize, sizes: &[usize]) -> Self {
        let room = |each: usize| sizes.iter().map(|&nodes| nodes.min(each)).sum::<usize>();
        let size = size.min(sizes.iter().sum());
        let most = (1..size).find(|&each| room(each) >= size).unwrap_or(size.max(1));
        Self { size, most, fullest: size - room(most - 1) }
    }
}

impl Ring {
    /// For teams of `size`, or of all the eligible nodes if those are fewer.
    pub fn new<'a>(nodes: impl IntoIterator<Item = Candidate<'a>>, size: usize) -> Self {
        let (mut numbers, mut sizes) = (BTreeMap::new(), Vec::new());
        let (mut addresses, mut zones) = (Vec::new(), Vec::new());
        for node in nodes.into_iter().sorted_unstable_by_key(|node| node.address) {
            let number = *numbers.entry(node.zone).or_insert(sizes.len());
            sizes.resize(numbers.len(), 0);
            sizes[number] += usize::from(node.is_eligible);
            addresses.push(node.address);
            zones.push(node.is_eligible.then_some(number));
        }
        let division = Division::new(size, &sizes);
        let mut ring = Self { addresses, zones, sizes, division, standard: Vec::new() };
        ring.standard = ring.spans(&ring.complete(Vec::new(), division));
        ring
    }

    /// A team that is well spread. It has `fixed`, and as many of the `incumbents` as it can, the earlier by preference.
    /// Those come first, in that order. Any of them that is not eligible is passed over.
    pub fn place(&self, fixed: Option<SocketAddr>, incumbents: &[SocketAddr]) -> Vec<SocketAddr> {
        let fixed = Vec::from_iter(self.places(fixed.as_slice()).take(self.division.size));
        let incumbents = Vec::from_iter(self.places(incumbents).filter(|it| !fixed.contains(it)));
        let kept = (1..=incumbents.len().min(self.division.size - fixed.len()))
            .rev()
            .flat_map(|count| incumbents.iter().copied().combinations(count))
            .map(|some| [&fixed[..], &some].concat())
            .filter(|kept| (0..kept.len()).all(|nth| self.has_room(&kept[..nth], kept[nth], self.division)));
        let afresh = || self.complete(fixed.clone(), self.division);
        // A node that must stay may be so badly placed that no team with it meets the standard.
        let within_reach = if fixed.is_empty() { self.standard.clone() } else { self.spans(&afresh()) };
        let is_far_apart = |team: &Vec<usize>| {
            let aims = self.standard.iter().zip(&within_reach).map(|(a, b)| a.min(b));
            self.spans(team).into_iter().zip(aims).all(|(span, aim)| span >= aim - aim / SLACK)
        };
        let team = kept.map(|kept| self.complete(kept, self.division)).find(is_far_apart);
        team.unwrap_or_else(afresh).into_iter().map(|place| self.addresses[place]).collect()
    }

    /// The same, but the `incumbents` stay however near each other they lie, as far as the zones allow.
    pub fn refill(&self, fixed: SocketAddr, incumbents: &[SocketAddr]) -> Vec<SocketAddr> {
        let mut team = Vec::new();
        for place in self.places(&[&[fixed], incumbents].concat()) {
            if team.len() < self.division.size && self.has_room(&team, place, self.division) {
                team.push(place);
            }
        }
        self.complete(team, self.division).into_iter().map(|place| self.addresses[place]).collect()
    }

    /// A `team` and then its substitutes, `count` in all. Each is chosen to be far from all that come before it.
    pub fn with_substitutes(&self, team: &[SocketAddr], count: usize) -> Vec<SocketAddr> {
        let mut line = Vec::from_iter(self.places(team));
        for size in line.len() + 1..=count {
            line = self.complete(line, Division::new(size, &self.sizes));
        }
        line.into_iter().map(|place| self.addresses[place]).collect()
    }

    /// The places in the ring of those of these nodes that are eligible, each once.
    fn places(&self, nodes: &[SocketAddr]) -> impl Iterator<Item = usize> {
        let places = nodes.iter().filter_map(|node| self.addresses.binary_search(node).ok());
        places.filter(|&place| self.zones[place].is_some()).unique()
    }

    /// Whether a team can take one more node, and still end up divided so.
    fn has_room(&self, team: &[usize], place: usize, Division { most, fullest, .. }: Division) -> bool {
        let beside = |place: usize| team.iter().filter(|&&it| self.zones[it] == self.zones[place]).count();
        let full = || team.iter().filter(|&&it| beside(it) == most).count() / most;
        let would_have = beside(place) + 1;
        self.zones[place].is_some()
            && !team.contains(&place)
            && (would_have < most || (would_have == most && full() < fullest))
    }

    /// Fills a team up. Each new node is the nearest to the ideal place that the zones allow.
    fn complete(&self, mut team: Vec<usize>, division: Division) -> Vec<usize> {
        let nodes = self.addresses.len();
        while team.len() < division.size {
            let ideal = self.ideal_place(&team, division.size - team.len());
            let mut outwards =
                (0..=nodes / 2).flat_map(|by| [(ideal + by) % nodes, (ideal + nodes - by) % nodes]);
            let Some(place) = outwards.find(|&place| self.has_room(&team, place, division)) else { break };
            team.push(place);
        }
        team
    }

    /// Where the next of the `missing` nodes belongs, if all of them are to cut the team's gaps into even pieces.
    fn ideal_place(&self, team: &[usize], missing: usize) -> usize {
        let team = Vec::from_iter(team.iter().copied().sorted_unstable());
        let lengths = Vec::from_iter((0..team.len()).map(|from| self.distance(&team, from, 1)));
        let (mut pieces, mut last_cut) = (vec![1; team.len()], None);
        for _ in 0..missing {
            // The gap whose pieces are longest after one more cut.
            last_cut = (0..team.len())
                .max_by(|&a, &b| (lengths[a] * (pieces[b] + 1)).cmp(&(lengths[b] * (pieces[a] + 1))));
            last_cut.into_iter().for_each(|gap| pieces[gap] += 1);
        }
        // Rounding to the nearest makes the longer and the shorter pieces alternate.
        last_cut.map_or(0, |gap| team[gap] + (2 * lengths[gap] + pieces[gap]) / (2 * pieces[gap]))
    }

    /// The longest run of neighbours that never holds more than one of the team, then more than two, and so on.
    fn spans(&self, team: &[usize]) -> Vec<usize> {
        let team = Vec::from_iter(team.iter().copied().sorted_unstable());
        let least = |steps| (0..team.len()).map(|from| self.distance(&team, from, steps)).min();
        (1..team.len()).filter_map(least).collect()
    }

    /// From one node of a sorted team to the one that is so many `steps` further round.
    fn distance(&self, team: &[usize], from: usize, steps: usize) -> usize {
        let to = from + steps;
        team[to % team.len()] + to / team.len() * self.addresses.len() - team[from]
    }
}
