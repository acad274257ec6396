//! Dividing the nodes: first between analysts, and then each analyst's share between their fits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use crate::record::{Demand, OwnerId};

/// Work of at most this many milliseconds is *light*: the rounds of the ledger take about as long, so it keeps no node busy.
const LIGHT: u64 = 50;
/// Even the smallest evaluation costs the nodes about this many.
const LEAST_WORK: u64 = 5;
/// So many fits or analysts whose work is light count as one node.
pub const LIGHT_TO_A_NODE: usize = 4;

/// What an evaluation, a fit or an analyst could use.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Want {
    /// Nodes that would work for at least half of the time.
    pub efficient: usize,
    /// Nodes that would make it faster at all.
    pub useful: usize,
    /// Milliseconds that its largest evaluation would take on one node.
    pub work: u64,
    /// Those that all its evaluations would take, if that is known.
    pub backlog: Option<u64>,
}

impl Want {
    /// A fit of which nothing is known.
    pub const ONE_NODE: Self = Self { efficient: 1, useful: 1, work: 0, backlog: None };

    /// For one evaluation, whose width may be `forced`.
    pub fn of(demand: &Demand, forced: Option<usize>) -> Self {
        let useful = forced.unwrap_or(demand.useful_nodes).clamp(1, u16::MAX.into());
        let efficient = forced.or(demand.efficient_nodes).map_or(useful, |nodes| nodes.clamp(1, useful));
        // Only an earlier release leaves out the efficient width, and its work may be unknown.
        let is_known = demand.efficient_nodes.is_some() && forced.is_none_or(|nodes| nodes <= 1);
        Self {
            efficient,
            useful,
            work: demand.work,
            backlog: is_known.then_some(demand.work.max(LEAST_WORK)),
        }
    }

    /// The same on no more than so many `nodes`.
    pub(super) fn at_most(self, nodes: usize) -> Self {
        Self { efficient: self.efficient.min(nodes), useful: self.useful.min(nodes), ..self }
    }

    pub fn is_light(&self) -> bool {
        self.backlog.is_some_and(|backlog| backlog <= LIGHT)
    }

    pub fn total(wants: impl IntoIterator<Item = Self>) -> Self {
        wants.into_iter().fold(Self { backlog: Some(0), ..Self::default() }, |sum, want| Self {
            efficient: sum.efficient + want.efficient,
            useful: sum.useful + want.useful,
            work: sum.work.max(want.work),
            backlog: sum.backlog.zip(want.backlog).map(|(sum, more)| sum.saturating_add(more)),
        })
    }
}

/// The nodes that a fit may count on, and those that all fits of its owner may.
#[derive(Debug, Clone, Copy, Default)]
pub struct Share {
    pub of_fit: usize,
    pub of_owner: usize,
}

/// A fit that is to have a share.
pub struct Claimant {
    pub owner: OwnerId,
    pub want: Want,
    /// The nodes that its evaluation needs for its memory. It will take them whatever its share is, so they come out of
    /// those of its owner's other fits.
    pub least: usize,
}

/// A share for each fit. No share is less than one node.
pub fn shares(fits: &[Claimant], nodes: usize) -> Vec<Share> {
    let mut by_owner = BTreeMap::<OwnerId, Vec<usize>>::new();
    fits.iter().enumerate().for_each(|(nth, fit)| by_owner.entry(fit.owner).or_default().push(nth));
    let totals =
        Vec::from_iter(by_owner.values().map(|own| Want::total(own.iter().map(|&fit| fits[fit].want))));
    let mut shares = vec![Share::default(); fits.len()];
    for (own, of_owner) in by_owner.values().zip(divide(&totals, &vec![1; totals.len()], nodes)) {
        let (wants, least): (Vec<_>, Vec<_>) =
            own.iter().map(|&fit| (fits[fit].want, fits[fit].least)).unzip();
        for (&fit, of_fit) in own.iter().zip(divide(&wants, &least, of_owner)) {
            shares[fit] = Share { of_fit, of_owner };
        }
    }
    shares
}

/// Max-min fairness in whole nodes, among the nodes that each can use efficiently. The nodes that do not divide evenly
/// go one each to the quickest evaluations, where a node ends the most of them. Nodes that nobody can use efficiently go
/// to whoever has the most work for each node, and can still gain from one more. Light work has a node too, but
/// is charged only a part of it.
fn divide(wants: &[Want], least: &[usize], nodes: usize) -> Vec<usize> {
    let light = wants.iter().filter(|want| want.is_light()).count();
    let nodes_for_heavy = nodes.saturating_sub(light / LIGHT_TO_A_NODE);
    let nodes = nodes_for_heavy + light;
    let efficient = |i: usize| if wants[i].is_light() { 1 } else { wants[i].efficient };
    let at = |level: usize| (0..wants.len()).map(move |i| efficient(i).min(level).max(least[i]));
    let level = Vec::from_iter(1..=nodes).partition_point(|&level| at(level).sum::<usize>() <= nodes);
    let mut shares = Vec::from_iter(at(level));
    let mut quickest =
        Vec::from_iter((0..wants.len()).filter(|&i| shares[i] == level && level < efficient(i)));
    quickest.sort_by_key(|&i| wants[i].work);
    quickest.truncate(nodes.saturating_sub(shares.iter().sum()));
    quickest.into_iter().for_each(|i| shares[i] += 1);
    let bid = |i: usize, share: usize| {
        (share < wants[i].useful).then_some((wants[i].work / share as u64, Reverse(share), Reverse(i)))
    };
    let mut bids: BinaryHeap<_> = shares.iter().enumerate().filter_map(|(i, &share)| bid(i, share)).collect();
    for _ in shares.iter().sum()..nodes {
        let Some((.., Reverse(i))) = bids.pop() else { break };
        shares[i] += 1;
        bids.extend(bid(i, shares[i]));
    }
    shares
}
