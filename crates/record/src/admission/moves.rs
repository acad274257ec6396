//! Keeping a fit's gang as it is, unless a change pays for the move.
//!
//! A member keeps its sites, and what it has worked out from them, from one point to the next. A gang of another width
//! gives every member other sites, which costs about as much as a further point. So a fit that is near its fair share
//! keeps the members that it has. See `journal/decisions/steady-gangs.md`.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use super::division::Share;
use super::{Node, Queue, count_to_divide};
use crate::record::{FitId, MemberId};

/// In a narrower gang each node counts for much, and a move costs little. Such a gang simply follows its fair share.
pub const WIDE: usize = 12;
/// A gang is near its fair share if it is within this factor of it.
const NEAR: f64 = 1.25;
/// A gang that lacks more than this fraction of its fair share gets nodes from one that has too many.
const SHORT: f64 = 0.1;
/// A gang that is wider by one per cent is faster by about this many.
const GAIN_OF_WIDTH: f64 = 0.5;

/// Whether a fit should now make a move that costs one point, and saves this fraction of each later one. Nobody knows how long
/// the fit or the gain will last. So it has a chance to move once in as many points as the move takes to pay off. Different fits
/// have theirs at different points.
pub fn pays(gain: f64, queue: &Queue) -> bool {
    gain > 0.0 && queue.submitted.wrapping_add(queue.fit).is_multiple_of((gain.recip() as u64).max(1))
}

/// Bends the fair `shares` to the gangs that the fits have. Returns the members of its last gang that each fit keeps.
pub fn settle(shares: &mut [Share], queues: &[Queue], nodes: &[Node]) -> Vec<Vec<MemberId>> {
    let survivors = survivors(queues, nodes);
    let fair = Vec::from_iter(shares.iter().map(|share| share.of_fit));
    let is_steady = |&i: &usize| {
        let (queue, ratio) = (&queues[i], survivors[i].len() as f64 / fair[i] as f64);
        let goes_point_by_point = queue.submitted > 0 && queue.unfinished <= 1;
        let is_too_wide = queue.is_measured && survivors[i].len() > queue.want.useful;
        // Otherwise its members get other sites anyway.
        let is_nearly_whole = NEAR * survivors[i].len() as f64 >= queue.last_gang.len() as f64;
        goes_point_by_point
            && is_nearly_whole
            && !is_too_wide
            && queue.last_gang.len() >= WIDE
            && ratio.max(ratio.recip()) <= NEAR
    };
    let mut steady = Vec::from_iter((0..queues.len()).filter(is_steady));
    steady.iter().for_each(|&i| shares[i].of_fit = survivors[i].len());
    let all = fair.iter().sum::<usize>().max(count_to_divide(nodes));
    let mut taken: usize = shares.iter().map(|share| share.of_fit).sum();

    // If the other fits lack nodes, as few gangs as possible give some up.
    steady.sort_by_key(|&i| Reverse(survivors[i].len().saturating_sub(fair[i])));
    for &i in &steady {
        if taken > all && shares[i].of_fit > fair[i] {
            taken -= shares[i].of_fit - fair[i];
            shares[i].of_fit = fair[i];
        }
    }
    // Two gangs can both be near their shares and yet far apart. The widest then gives up its excess, when that pays for the
    // shortest. Lesser differences stay, since the one would lose about as much as the other gains.
    let lack = |&i: &usize| {
        let lacking = fair[i].saturating_sub(shares[i].of_fit + all.saturating_sub(taken));
        lacking as f64 / fair[i] as f64
    };
    let most_lacking = steady.iter().map(lack).fold(0.0, f64::max);
    if let Some(&i) = steady.first().filter(|&&i| shares[i].of_fit > fair[i] && !queues[i].jobs.is_empty())
        && most_lacking > SHORT
        && pays(GAIN_OF_WIDTH * most_lacking, &queues[i])
    {
        taken -= shares[i].of_fit - fair[i];
        shares[i].of_fit = fair[i];
    }
    // Spare nodes take the places of lost members, which moves nobody else. They widen a gang only if that pays.
    for &i in steady.iter().filter(|&&i| !queues[i].jobs.is_empty()) {
        let (queue, width) = (&queues[i], shares[i].of_fit);
        if width < survivors[i].len() {
            continue;
        }
        let most = width + all.saturating_sub(taken);
        let mended = queue.last_gang.len().min(most).min((NEAR * fair[i] as f64) as usize);
        let widened = fair[i].min(most).max(mended);
        let gain = GAIN_OF_WIDTH * (widened - mended) as f64 / mended as f64;
        shares[i].of_fit = if pays(gain, queue) { widened } else { mended };
        taken += shares[i].of_fit - width;
    }
    survivors.iter().zip(shares).map(|(members, share)| evenly(members, share.of_fit)).collect()
}

/// For each fit, the members of its last gang that are still sound, and that no other fit has moved to since.
fn survivors(queues: &[Queue], nodes: &[Node]) -> Vec<Vec<MemberId>> {
    let heavy = queues.iter().filter(|queue| !queue.want.is_light() && !queue.last_gang.is_empty());
    let heavy = BTreeSet::from_iter(heavy.map(|queue| queue.fit));
    let tenant = |node: &Node| node.last_tenant.map(|(fit, _)| fit).filter(|fit| heavy.contains(fit));
    let sound = nodes.iter().filter(|node| node.is_sound());
    let tenants: HashMap<MemberId, Option<FitId>> = sound.map(|node| (node.peer.id, tenant(node))).collect();
    let of_fit = |queue: &Queue| {
        let may_share = queue.last_gang.len() < WIDE || queue.submitted == 0;
        let stays = |id: &MemberId| {
            tenants.get(id).is_some_and(|tenant| may_share || tenant.is_none_or(|fit| fit == queue.fit))
        };
        queue.last_gang.iter().copied().filter(stays).collect()
    };
    queues.iter().map(of_fit).collect()
}

/// Puts the `chosen` members in order. Those of the `last` gang keep theirs, and newcomers take the places of those who have
/// left. Any more are spread evenly, so that each old member's sites move as little as they can.
pub fn in_places(last: &[MemberId], chosen: &[MemberId]) -> Vec<MemberId> {
    let (old, staying) = (BTreeSet::from_iter(last), BTreeSet::from_iter(chosen));
    let newcomers = Vec::from_iter(staying.difference(&old).map(|&&id| id));
    let gone = Vec::from_iter(last.iter().copied().filter(|id| !staying.contains(id)));
    let heirs: HashMap<_, _> = evenly(&gone, newcomers.len()).into_iter().zip(&newcomers).collect();
    let successor = |id| if staying.contains(id) { Some(*id) } else { heirs.get(id).map(|&&heir| heir) };
    let mut gang = Vec::from_iter(last.iter().filter_map(successor));
    let rest = &newcomers[heirs.len()..];
    for (nth, &id) in rest.iter().enumerate() {
        gang.insert(((2 * nth + 1) * chosen.len() / (2 * rest.len())).min(gang.len()), id);
    }
    gang
}

/// Up to `count` of the members, evenly spaced. One that is left out then has neighbours who hold its sites too.
fn evenly(members: &[MemberId], count: usize) -> Vec<MemberId> {
    let count = count.min(members.len());
    (0..count).map(|nth| members[nth * members.len() / count]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_keep_their_places() {
        assert_eq!(in_places(&[], &[3, 1, 2]), [1, 2, 3]);
        assert_eq!(in_places(&[5, 3, 8, 4], &[3, 4, 5, 9]), [5, 3, 9, 4]);
        assert_eq!(in_places(&[5, 3, 8, 4], &[3, 4, 5]), [5, 3, 4]);
        assert_eq!(in_places(&[5, 3, 8, 4], &[1, 2, 3, 4, 5, 8]), [5, 1, 3, 8, 2, 4]);
    }
}
