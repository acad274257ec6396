//! Where the record has files copied to, and what it says the cluster can lose.

use itertools::Itertools;
use proptest::prelude::*;
use transport::Peer;

use super::*;

/// Incarnation `id` of the machine `id % 1000`, which has a new disk each time.
pub(super) fn member(id: MemberId, zone: Option<u64>) -> Member {
    let zone = zone.map(|zone| zone.to_string());
    let profile = Profile {
        url: "".into(),
        threads: 1,
        memory: 1,
        small_lane: 0,
        arithmetic: "".into(),
        bf16: true,
        zone,
        build: String::new(),
    };
    Member { peer: Peer { id, address: address(id) }, disk: id, profile, leaving: false }
}

fn address(id: MemberId) -> SocketAddr {
    ([10, 0, 0, (id % 1000) as u8], 7400).into()
}

impl State {
    /// A record of an earlier release, until [`Self::copy_all`] is called.
    pub(super) fn of(members: impl IntoIterator<Item = Member>) -> Self {
        let mut state = Self::default();
        members.into_iter().for_each(|member| state.obey_leader(Command::Join(member)));
        state.set_voters((0..3).map(address).collect());
        state
    }

    pub(super) fn obey_leader(&mut self, command: Command) {
        self.apply(self.index + 1, 0, None, command).unwrap();
    }

    fn new_hash(&self) -> Digest {
        std::array::from_fn(|byte| twox_hash::XxHash3_64::oneshot_with_seed(self.index, &[byte as u8]) as u8)
    }

    fn upload_to(&mut self, holders: Vec<DiskId>) -> Outcome {
        let order = Order::RecordDataset(Upload { hash: self.new_hash(), holders, ..Upload::default() });
        let (caller, key) =
            (Caller { owner: "ann".into(), role: Role::Operator }, Key::Drawn(self.index.into()));
        self.apply(self.index + 1, 0, None, Command::Client { caller, key, order, lookup: Lookup::default() })
    }

    fn upload_files(&mut self, files: usize) {
        for _ in 0..files {
            let targets = self.upload_targets(self.new_hash());
            self.upload_to(targets.iter().take(COPIES).map(|member| member.disk).collect()).unwrap();
        }
    }

    /// Orders the missing copies as the leader does, and has them made. Returns how many were missing.
    pub(super) fn copy_all(&mut self) -> usize {
        let copies = Vec::from_iter(self.missing_copies().map(|copy| (copy.hash, copy.member)));
        self.obey_leader(Command::Copy(copies.clone()));
        for (member, enrolled) in self.members.clone() {
            for hash in enrolled.fetches {
                self.obey_leader(Command::Holds { member, hash, era: self.files[&hash].era });
            }
        }
        copies.len()
    }

    pub(super) fn teams(&self) -> BTreeSet<Vec<MemberId>> {
        let held = self.files.values().filter(|file| file.needs_copies());
        held.map(|file| self.sources(file).map(|member| member.peer.id).collect()).collect()
    }

    pub(super) fn can_lose(&self) -> Tolerance {
        self.tolerance(std::slice::from_ref(&self.voters), &self.voters, |_| true)
    }

    /// By brute force, to hold [`Self::tolerance`] against.
    fn outlives(&self, lost: &[&Member]) -> bool {
        let voters = self.members().filter(|it| self.voters.contains(&it.peer.address) && !lost.contains(it));
        voters.count() > self.voters.len() / 2
            && self.files.values().all(|file| self.sources(file).any(|holder| !lost.contains(&holder)))
    }
}

#[test]
fn the_files_of_an_earlier_release_are_moved_apart_once() {
    let mut state = State::of((0..20).map(|id| member(id, None)));
    state.set_voters([0, 4, 8, 12, 16].map(address).into());
    (0..18).for_each(|first| _ = state.upload_to(vec![first, first + 1, first + 2]).unwrap());
    assert_eq!(state.can_lose().neighbours, 2);
    assert!(state.missing_copies().all(|copy| !copy.is_urgent));
    assert_eq!([state.copy_all(), state.copy_all()], [2 * 18, 0]);
    assert_eq!(state.can_lose().neighbours, 8);
}

#[test]
fn files_reach_a_zone_that_joins_later() {
    let mut state = State::of((0..6).map(|id| member(id, Some(0))));
    state.copy_all();
    state.upload_files(30);
    (6..10).for_each(|id| state.obey_leader(Command::Join(member(id, Some(id / 2)))));
    state.set_voters([0, 6, 8].map(address).into());
    assert_eq!(state.can_lose().vital_zones, ["0".to_owned()].into());
    assert!(state.missing_copies().all(|copy| copy.is_urgent));
    state.copy_all();
    assert_eq!(state.can_lose().zones, 1);
}

#[test]
fn files_stay_on_few_teams_while_every_machine_is_replaced_twice() {
    const NODES: u64 = 60;
    let mut state = State::of((0..NODES).map(|id| member(id, None)));
    state.copy_all();
    state.upload_files(600);
    assert_eq!((state.copy_all(), state.teams().len()), (0, NODES as usize / COPIES));
    for turn in 0..2 * NODES {
        let old = turn / NODES * 1000 + turn * 37 % NODES;
        for change in [Command::Evict(vec![old]), Command::Join(member(old + 1000, None))] {
            state.obey_leader(change);
            state.copy_all();
            state.upload_files(3);
        }
    }
    // At random there would be about as many teams as files, which is 1,320.
    let loads = Vec::from_iter(state.members().map(|member| state.held_by(member.disk).len()));
    let (copies, most) = (loads.iter().sum::<usize>(), *loads.iter().max().unwrap());
    println!("{} teams, {copies} copies, at most {most} on a node", state.teams().len());
    assert!(state.teams().len() <= 2 * NODES as usize);
    assert!(copies < 4 * state.files.len() && most < 4 * copies / NODES as usize);
}

#[test]
fn among_three_zones_an_upload_is_recorded_only_if_two_have_it() {
    let mut state = State::of((0..6).map(|id| member(id, Some(id / 2))));
    state.upload_to(vec![0, 1]).expect("an old log replays as it did");
    state.copy_all();
    assert_eq!(state.upload_to(vec![0, 1]), Err(Error::TooFewCopies));
    state.upload_to(vec![0, 2]).unwrap();
    state.obey_leader(Command::Evict(vec![4, 5]));
    state.upload_to(vec![0, 1]).unwrap();
}

#[test]
fn a_member_does_not_leave_a_file_behind_in_one_zone() {
    let mut state = State::of((0..5).map(|id| member(id, Some(id / 3))));
    state.upload_to(vec![0, 2, 3]).unwrap();
    assert_eq!(state.copy_all(), 0);
    state.obey_leader(Command::Leave(3));
    let hash = state.dataset(1).hash;
    [0, 2].into_iter().for_each(|member| state.obey_leader(Command::Holds { member, hash, era: 0 }));
    assert_eq!(state.hindrance(3), Some(Hindrance::Copies(1)));
    state.copy_all();
    assert_eq!(state.hindrance(3), None);
}

#[test]
fn a_copy_that_stalls_is_made_elsewhere_in_its_zone() {
    let mut state = State::of((0..9).map(|id| member(id, Some(id / 3))));
    state.copy_all();
    state.upload_to(vec![1, 4]).unwrap();
    let (copy, looked_at) = (state.missing_copies().exactly_one().ok().unwrap(), state.copies_disturbed());
    state.obey_leader(Command::Copy(vec![(copy.hash, copy.member)]));
    assert_eq!((copy.member, state.missing_copies().count()), (7, 0));
    state.obey_leader(Command::Lacks { member: 7, hash: copy.hash });
    assert!(state.copies_disturbed() > looked_at);
    assert_eq!(Vec::from_iter(state.missing_copies().map(|copy| copy.member / 3)), [2]);
}

proptest! {
    #[test]
    fn the_cluster_outlives_what_it_says_that_it_can_lose_and_no_more(
        zones in prop::collection::vec(0..6u64, 10),
        voters in prop::collection::btree_set(0..10u64, 2..=5),
        teams in prop::collection::vec(prop::collection::btree_set(0..10u64, 2..=4), 0..4),
    ) {
        let mut state = State::of((0..).zip(zones).map(|(id, zone)| member(id, Some(zone))));
        state.set_voters(voters.into_iter().map(address).collect());
        teams.into_iter().for_each(|team| _ = state.upload_to(Vec::from_iter(team)).unwrap());
        let (said, members) = (state.can_lose(), Vec::from_iter(state.members()));
        let zones = members.iter().map(|member| member.zone()).unique();
        let without = |zones: &[Zone]| {
            state.outlives(&Vec::from_iter(state.members().filter(|member| zones.contains(&member.zone()))))
        };
        let most = |is_safe: &dyn Fn(usize) -> bool| (1..).take_while(|&count| is_safe(count)).count();
        prop_assert_eq!(said.nodes, most(&|count| state.members().combinations(count).all(|it| state.outlives(&it))));
        prop_assert_eq!(said.neighbours, most(&|count| members.windows(count).all(|it| state.outlives(it))));
        prop_assert_eq!(said.zones, most(&|count| zones.clone().combinations(count).all(|it| without(&it))));
        let vital = zones.clone().filter(|&zone| !without(&[zone])).map(|zone| zone.to_string());
        prop_assert_eq!(said.vital_zones, BTreeSet::from_iter(vital));
    }
}

impl State {
    /// One round of repairs, in which only the members `with_room` can take a file. Returns whether anything happened.
    fn repair_once(&mut self, with_room: &[MemberId]) -> bool {
        let copies = Vec::from_iter(self.missing_copies().map(|copy| (copy.hash, copy.member)));
        self.obey_leader(Command::Copy(copies));
        let before = self.index;
        for (member, enrolled) in self.members.clone() {
            for hash in enrolled.fetches {
                if with_room.contains(&member) {
                    self.obey_leader(Command::Holds { member, hash, era: self.files[&hash].era });
                } else if !self.files[&hash].stalled.contains(&member) {
                    self.obey_leader(Command::Lacks { member, hash });
                }
            }
        }
        self.index > before
    }

    /// Members 0, 1 and 2 hold all the files.
    fn with_three_holders(members: u64, files: usize) -> Self {
        let mut state = Self::of((0..members).map(|id| member(id, None)));
        state.copy_all();
        state.obey_leader(Command::AdoptFormat19);
        (0..files).for_each(|_| _ = state.upload_to(vec![0, 1, 2]).unwrap());
        state
    }

    fn settle(&mut self, with_room: &[MemberId]) {
        assert!((0..1000).any(|_| !self.repair_once(with_room)), "the repairs never end");
    }

    fn fewest_copies(&self) -> Option<usize> {
        self.files.values().map(|file| self.sound_sources(file).count()).min()
    }
}

#[test]
fn a_successor_is_ready_just_when_it_has_the_copies_however_many_disks_are_full() {
    let (mut state, mut with_room) = (State::with_three_holders(80, 5), [0, 1, 2]);
    state.settle(&with_room);
    for (nth, successor) in (100..103).enumerate() {
        state.obey_leader(Command::Evict(vec![std::mem::replace(&mut with_room[nth], successor)]));
        state.obey_leader(Command::Join(member(successor, None)));
        while state.files_being_copied(|_| true, Some(successor)) > 0 {
            assert!(state.repair_once(&with_room));
        }
        assert_eq!(state.fewest_copies(), Some(3));
    }
}

#[test]
fn a_member_that_was_passed_over_is_asked_once_it_has_room() {
    let mut state = State::with_three_holders(40, 1);
    state.obey_leader(Command::Evict(vec![2]));
    state.settle(&[0, 1]);
    (0..50).for_each(|_| _ = state.upload_to(vec![0, 1]).unwrap());
    state.settle(&[0, 1]);
    let stalls: usize = state.files.values().map(|file| file.stalled.len()).sum();
    assert!(stalls <= 38 + 2 * 50, "{stalls} stalls, so full members were asked for file after file");
    assert_eq!(state.files_being_copied(|_| true, Some(30)), 0);

    let weight = state.weight_of_stalls();
    state.repair_once(&[0, 1, 30]);
    assert_ne!(state.weight_of_stalls(), weight);
    state.settle(&[0, 1, 30]);
    assert_eq!(state.fewest_copies(), Some(3));
}

#[test]
fn a_last_copy_is_offered_to_every_member_and_a_lost_file_to_few() {
    let mut state = State::with_three_holders(60, 3);
    state.obey_leader(Command::Evict(vec![1, 2]));
    let mut lost = state.clone();
    state.settle(&[0]);
    assert!((3..60).all(|full| state.files_being_copied(|_| true, Some(full)) == 3));
    assert_eq!(state.files_being_copied(|_| true, Some(0)), 0);

    lost.obey_leader(Command::Evict(vec![0]));
    lost.settle(&[]);
    assert!(lost.files.values().all(|file| file.stalled.len() < 20));
    assert_eq!(lost.files_being_copied(|_| true, Some(3)), 0);
}
