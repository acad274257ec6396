use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use proptest::prelude::*;
use transport::Peer;

use super::admitting::speed_of_leader;
use super::complaints::Complaints;
use super::detector::Detector;
use super::voters::Standing::{self, *};
use super::voters::{avoiding, choose};
use crate::pace::longest_backoff;
use crate::{Member, Profile};

const TIMEOUT: Duration = Duration::from_secs(4);

fn peer(id: u64) -> Peer {
    Peer { id, address: ([127, 0, 0, 1], id as u16).into() }
}

fn clock() -> impl Fn(u64) -> Instant {
    let zero = Instant::now();
    move |seconds| zero + Duration::from_secs(seconds)
}

#[test]
fn silence_counts_from_when_the_leader_took_office() {
    let at = clock();
    let mut detector = Detector::new(TIMEOUT, at(100));
    detector.hear(1, true, at(102));
    assert_eq!(detector.overdue(&[1, 2], at(104)), []);
    assert_eq!(detector.overdue(&[1, 2], at(105)), [2]);
}

#[test]
fn a_leader_that_hears_almost_no_one_doubts_itself_for_longer() {
    let at = clock();
    let (mut detector, members) = (Detector::new(TIMEOUT, at(0)), Vec::from_iter(0..100));
    assert_eq!(detector.overdue(&members, at(10)), []);
    assert_eq!(detector.overdue(&members, at(13)), members);
}

#[test]
fn the_last_of_a_crowd_have_time_to_come_back() {
    let at = clock();
    let (mut detector, members) = (Detector::new(TIMEOUT, at(0)), Vec::from_iter(0..100));
    assert_eq!(detector.overdue(&members, at(5)), []);
    (0..90).for_each(|member| detector.hear(member, true, at(6)));
    assert_eq!(detector.overdue(&members, at(6)), []);
    (0..99).for_each(|member| detector.hear(member, true, at(9)));
    assert_eq!(detector.overdue(&members, at(9)), [99]);
}

#[test]
fn a_larger_crowd_has_as_long_to_come_back_as_its_members_pause() {
    let (at, members) = (clock(), Vec::from_iter(0..1000));
    let mut detector = Detector::new(TIMEOUT, at(0));
    // One pause, and a call to a silent voter.
    let last = longest_backoff(TIMEOUT, members.len()).as_secs() + 2;
    for second in 0..=last {
        let back = if second < 3 { 0 } else { 900 };
        (0..back).for_each(|member| detector.hear(member, true, at(second)));
        assert_eq!(detector.overdue(&members, at(second)), []);
    }
    (0..999).for_each(|member| detector.hear(member, true, at(2 * last)));
    assert_eq!(detector.overdue(&members, at(2 * last)), [999]);
}

#[test]
fn a_member_that_has_not_called_a_new_leader_is_late_sooner_than_one_that_has() {
    let at = clock();
    let mut detector = Detector::new(TIMEOUT, at(0));
    detector.hear(1, true, at(0));
    assert_eq!([1, 2].map(|member| detector.is_late(member, at(1))), [false, true]);
}

#[test]
fn a_leader_counts_as_slow_only_where_leading_takes_much_of_its_cores() {
    let speeds = [(28, 1), (499, 8), (499, 1)].map(|(members, threads)| speed_of_leader(members, threads));
    assert!(speeds[..2] == [1.0; 2] && speeds[2] < 0.5, "{speeds:?}");
}

#[test]
fn the_last_leader_gets_no_new_grace_while_a_crowd_finds_the_next() {
    let at = clock();
    let (mut detector, members) = (Detector::new(TIMEOUT, at(3)), Vec::from_iter(0..100));
    detector.miss(7, at(0));
    assert_eq!(detector.overdue(&members, at(4)), []);
    assert_eq!(detector.overdue(&members, at(6)), [7]);
    detector.hear(7, true, at(6));
    detector.miss(7, at(0));
    assert_eq!(detector.overdue(&members, at(7)), []);
}

#[test]
fn one_long_silence_is_no_stutter_and_two_are_forgiven_in_time() {
    let at = clock();
    let mut detector = Detector::new(TIMEOUT, at(0));
    (2..=3).for_each(|second| detector.note_silence(1, at(second)));
    detector.hear(1, true, at(3));
    assert!(detector.is_answering(1, at(4)) && !detector.stutters(1, at(4)));
    detector.note_silence(1, at(4));
    assert!(!detector.is_answering(1, at(4)) && detector.stutters(1, at(4)));
    assert!(!detector.stutters(1, at(30)));
}

#[test]
fn silence_moves_no_work_while_many_are_late_that_are_not_known_to_be_dead() {
    let at = clock();
    let (mut detector, members) = (Detector::new(TIMEOUT, at(0)), Vec::from_iter(0..12));
    (0..6).for_each(|member| detector.hear(member, true, at(2)));
    assert!(detector.are_many_late(&members, at(2)));
    (6..8).for_each(|member| detector.note_refusal(member));
    assert!(!detector.are_many_late(&members, at(2)));
}

/// Who is blamed when these complaints are repeated once a second for `seconds`.
fn blamed(pairs: &[(u64, u64)], seconds: u64, silent: u64) -> Option<u64> {
    let (at, mut complaints) = (clock(), Complaints::new(TIMEOUT));
    for second in 0..=seconds {
        pairs.iter().for_each(|&(from, about)| complaints.hear(1, peer(from), peer(about), at(second)));
    }
    let culprits = complaints.culprits(at(seconds), |_, _| true, |peer| peer.id != silent, |_, _| false);
    culprits.first().map(|(_, peer)| peer.id)
}

#[test]
fn the_one_member_that_explains_the_complaints_is_blamed() {
    assert_eq!(blamed(&[(1, 3), (2, 3)], 2, 0), Some(3));
    assert_eq!(blamed(&[(1, 2), (1, 3)], 2, 0), Some(1));
    assert_eq!(blamed(&[(1, 2), (2, 1)], 2, 1), Some(1));
    assert_eq!(blamed(&[(2, 1)], 2, 0), Some(1));
    assert_eq!(blamed(&[(1, 3), (2, 3)], 1, 0), None);
}

/// The voters chosen when the first `voters` of these nodes vote now, and node 0 leads.
fn chosen(voters: u64, standings: &[Standing]) -> Vec<u16> {
    let present: BTreeSet<_> = (0..voters).map(|id| peer(id).address).collect();
    let nodes: BTreeMap<_, _> = (0..).map(|id| peer(id).address).zip(standings.iter().copied()).collect();
    choose(&present, &nodes, &[], peer(0).address).iter().map(SocketAddr::port).collect()
}

#[test]
fn voters_are_replaced_when_they_can_be_and_never_fall_to_one() {
    assert_eq!(chosen(1, &[Sound; 2]), [0, 1]);
    assert_eq!(chosen(3, &[Sound; 4]), [0, 1, 2]);
    assert_eq!(chosen(3, &[Sound; 5]), [0, 1, 2, 3, 4]);
    assert_eq!(chosen(5, &[Sound, Sound, Sound, Sound, Lost]), [0, 1, 2]);
    assert_eq!(chosen(3, &[Sound, Lost, Doubtful, Doubtful, Sound]), [0, 2, 4]);
    assert_eq!(chosen(3, &[Sound, Lost, Sound]), [0, 1, 2]);
    assert_eq!(chosen(3, &[Sound, Lost, Leaving, Sound]), [0, 3]);
    assert_eq!(chosen(3, &[Leaving, Sound, Sound]), [1, 2]);
    assert_eq!(chosen(2, &[Sound, Leaving]), [0, 1]);
}

fn in_zone((id, zone): (u64, impl ToString)) -> Member {
    let profile = Profile { zone: Some(zone.to_string()), ..Profile::default() };
    Member { peer: peer(id), disk: id, profile, leaving: false }
}

#[test]
fn full_disks_lose_their_votes_unless_a_zone_would_then_have_half() {
    let seats = |zones: &str, full: &[u64]| {
        let members = Vec::from_iter((0..).zip(zones.chars()).map(in_zone));
        let nodes = BTreeMap::from_iter(members.iter().map(|member| (member.peer.address, Sound)));
        let all = Vec::from_iter(&members);
        let present = choose(&[peer(0).address].into(), &nodes, &all, peer(0).address);
        let zone = |node: &SocketAddr| members[usize::from(node.port())].zone();
        let full = full.iter().map(|&id| peer(id).address).collect();
        let voters = avoiding(full, &present, &nodes, zone, |it| choose(&present, it, &all, peer(0).address));
        Vec::from_iter(voters.iter().map(SocketAddr::port))
    };
    assert_eq!(seats("aaabc", &[3, 4]), [0, 3, 4]);
    assert_eq!(seats("aaabc", &[4]), [0, 3, 4]);
    let voters = seats("aaabbbc", &[3, 6]);
    assert!(voters.len() == 5 && voters.contains(&6) && !voters.contains(&3), "{voters:?}");
    assert_eq!(seats("abcdefg", &[3, 6]), [0, 1, 2, 4, 5]);
}

#[test]
fn a_member_whose_heartbeat_is_held_for_longer_is_missed_later() {
    let at = clock();
    let mut detector = Detector::new(TIMEOUT, at(0));
    [1, 2].into_iter().for_each(|member| detector.hear(member, true, at(0)));
    detector.note_hold(2, Duration::from_secs(2));
    assert_eq!([1, 2].map(|member| detector.is_late(member, at(2))), [true, false]);
    assert_eq!([1, 2].map(|member| detector.is_answering(member, at(2))), [false, true]);
    assert_eq!([5, 6, 7].map(|second| detector.overdue(&[1, 2], at(second))), [vec![1], vec![1], vec![1, 2]]);
}

#[test]
fn sound_voters_in_five_named_zones_stay_however_near_their_addresses_are() {
    let members = Vec::from_iter((0..200).map(|id| in_zone((id, id % 16))));
    let mut nodes = BTreeMap::from_iter(members.iter().map(|member| (member.peer.address, Sound)));
    let present = BTreeSet::from_iter((0..5).map(|id| peer(id).address));
    let choose = |nodes: &_| choose(&present, nodes, &Vec::from_iter(&members), peer(0).address);
    assert_eq!(choose(&nodes), present);
    nodes.insert(peer(3).address, Lost);
    let voters = choose(&nodes);
    assert_eq!((voters.len(), Vec::from_iter(&present - &voters)), (5, vec![peer(3).address]));
}

#[test]
fn half_a_crowd_is_evicted_as_soon_as_one_member_would_be_unless_some_of_it_come_back() {
    let first_eviction = |has_stragglers: bool| {
        let (at, members) = (clock(), Vec::from_iter(0..200));
        let mut detector = Detector::new(TIMEOUT, at(0));
        (1..40).find(|&second| {
            let straggler = (has_stragglers && second > 22).then_some(100 + second);
            let heard = (0..if second <= 20 { 200 } else { 100 }).chain(straggler);
            heard.for_each(|member| detector.hear(member, true, at(second)));
            !detector.overdue(&members, at(second)).is_empty()
        })
    };
    assert_eq!([false, true].map(first_eviction), [Some(25), Some(33)]);
}

/// The second at which member 0 of a thousand is evicted, if it is heard only as `at_first` has it.
fn eviction_among_a_thousand(at_first: impl Fn(&mut Detector, Instant)) -> Option<u64> {
    let (at, members) = (clock(), Vec::from_iter(0..1_000));
    let mut detector = Detector::new(TIMEOUT, at(0));
    detector.hear(0, true, at(0));
    at_first(&mut detector, at(0));
    (1..40).find(|&second| {
        (1..1_000).for_each(|member| detector.hear(member, true, at(second)));
        !detector.overdue(&members, at(second)).is_empty()
    })
}

#[test]
fn a_late_copy_of_a_heartbeat_does_not_get_a_member_evicted_while_its_next_is_held() {
    let evicted = |is_answered: bool| {
        eviction_among_a_thousand(|detector, now| {
            let hold = Duration::from_secs(5);
            detector.note_hold(0, hold);
            if is_answered {
                detector.note_answer(0, now + hold);
            }
            detector.hear(0, true, now);
            detector.note_hold(0, Duration::ZERO);
            detector.note_answer(0, now);
        })
    };
    assert_eq!([false, true].map(evicted), [Some(13), Some(6)]);
}

#[test]
fn after_a_short_hold_a_member_of_a_crowd_has_time_for_a_usual_one_and_a_joiner_for_its_search() {
    assert_eq!(eviction_among_a_thousand(|detector, _| detector.note_idleness(0, true)), Some(7));
    assert_eq!(eviction_among_a_thousand(|detector, _| detector.note_version(0, None, Some(1))), Some(11));
}

proptest! {
    #[test]
    fn among_three_zones_none_has_half_the_voters_and_the_choice_is_final(
        zones in prop::collection::vec(prop_oneof![3 => Just(0), 2 => 0..5u8], 2..25),
        present in prop::collection::btree_set(0..25u64, 0..5),
    ) {
        let members = Vec::from_iter((0..).zip(&zones).map(in_zone));
        let nodes = BTreeMap::from_iter(members.iter().map(|member| (member.peer.address, Sound)));
        let present = present.into_iter().chain([0]).map(|id| peer(id % zones.len() as u64).address).collect();
        let choose = |present: &_| choose(present, &nodes, &Vec::from_iter(&members), peer(0).address);
        let voters = choose(&present);
        prop_assert!(voters.contains(&peer(0).address) && choose(&voters) == voters);

        let seats = |zone| voters.iter().filter(|voter| zones[usize::from(voter.port())] == zone).count();
        let sizes = (0..5).map(|zone| zones.iter().filter(|&&it| it == zone).count()).filter(|&size| size > 0);
        let has_three_zones = sizes.clone().count() >= 3;
        prop_assert!(!has_three_zones || (0..5).all(|zone| 2 * seats(zone) < voters.len()));
        let room: usize = sizes.map(|size| if has_three_zones { size.min(2) } else { size }).sum();
        prop_assert_eq!(voters.len(), if room >= 5 { 5 } else { room.min(3) });
    }
}
