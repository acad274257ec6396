mod repairs;

use proptest::prelude::*;
use transport::Peer;

use super::*;
use crate::admission::{Cuts, admit, appoint_heirs};
use crate::quota::DEFAULT_QUOTAS;
use crate::wire::{decode, encode};
use crate::{Kind, Resource};

const DEMAND: Demand = Demand {
    bytes: 100,
    bytes_per_node: 0,
    useful_nodes: 3,
    efficient_nodes: None,
    work: 9_000,
    takes_shares: false,
    is_raised: false,
    awaits: None,
    spared_alone: 0,
};
const HASH: Digest = [1; 32];

fn analyst(owner: &str) -> Caller {
    Caller { owner: owner.into(), role: Role::Analyst }
}

/// Incarnation `id` of the node numbered by its last digit.
fn member(id: MemberId) -> Member {
    let profile = Profile {
        url: String::new(),
        threads: 1,
        memory: 1000,
        small_lane: 0,
        arithmetic: "a".into(),
        bf16: true,
        zone: None,
        build: String::new(),
    };
    let peer = Peer { id, address: ([127, 0, 0, 1], id as u16 % 10).into() };
    Member { peer, disk: id % 10, profile, leaving: false }
}

impl State {
    /// Nodes 1 to `nodes`, and Ann's fits 1 and 2 on a dataset that nodes 1 and 2 hold.
    fn sample(nodes: u64) -> Self {
        let mut state = Self::of_an_old_log(nodes);
        state.take(Command::RepairAnyLosses).unwrap();
        state
    }

    /// The same, under the rule that a second loss ends an evaluation.
    fn of_an_old_log(nodes: u64) -> Self {
        let mut state = Self::default();
        state.set_voters((1..=3).map(|id| member(id).peer.address).collect());
        (1..=nodes).for_each(|id| drop(state.take(Command::Join(member(id)))));
        state
            .order(Order::RecordDataset(Upload {
                hash: HASH,
                n: 5,
                size: 9,
                holders: vec![1, 2],
                era: 0,
                ..Upload::default()
            }))
            .unwrap();
        (1..=2).for_each(|member| drop(state.take(Command::Holds { member, hash: HASH, era: 0 })));
        state.order(Order::CreateFit { dataset: 1, spec: None }).unwrap();
        state.take(Command::OpenAccounts(DEFAULT_QUOTAS.into())).unwrap();
        state.order(Order::CreateFit { dataset: 1, spec: None }).unwrap();
        state
    }

    fn take(&mut self, command: Command) -> Outcome {
        let outcome = self.apply(self.index + 1, self.now + 1, None, command);
        self.take_changes();
        outcome
    }

    fn order(&mut self, order: Order) -> Outcome {
        self.take(Command::Client {
            caller: analyst("ann"),
            key: Key::Drawn(self.index.into()),
            order,
            lookup: Lookup::default(),
        })
    }

    fn send(&mut self, fit: FitId) -> Outcome {
        let submission = Submission {
            request: "r".into(),
            attempt: "a".into(),
            demand: DEMAND,
            nodes: None,
            seq: None,
            ..Submission::default()
        };
        self.order(Order::Submit { fit, submission, queue_limit: 80, queue_bytes: Some(1 << 20) })
    }

    fn place(&mut self, seq: u64, gang: &[MemberId]) -> RunId {
        let attempts = self.step((1, seq)).attempts;
        self.take(Command::Admit(vec![Decision::Start {
            shares: Vec::new(),
            place: (1, seq),
            attempts,
            gang: gang.into(),
            memory: 1,
        }]))
        .unwrap();
        self.last_run
    }

    fn launch(&mut self, gang: &[MemberId]) -> RunId {
        self.send(1).unwrap();
        self.place(self.show_fit(1).submitted - 1, gang)
    }

    fn succeed(&mut self, member: MemberId, run: RunId) -> Outcome {
        self.take(Command::Report { member, run, verdict: Verdict::Answer("x".into()) })
    }

    fn shown(&self, seq: u64) -> (EvaluationState, u32) {
        let evaluation = self.show_evaluation((1, seq));
        (evaluation.state, evaluation.nodes_lost)
    }
}

/// Records the dataset `HASH`, whose two copies were made in this era.
fn upload_in(era: u64) -> Order {
    Order::RecordDataset(Upload { hash: HASH, n: 5, size: 9, holders: vec![1, 2], era, ..Upload::default() })
}

#[test]
fn outcomes_show_in_the_order_submitted() {
    let mut state = State::sample(3);
    let runs = [state.launch(&[1]), state.launch(&[2]), state.launch(&[3])];
    state.succeed(2, runs[1]).unwrap();
    state.order(Order::CancelEvaluation((1, 2))).unwrap();
    assert!((0..3).all(|seq| state.shown(seq).0 == EvaluationState::Running));
    state.succeed(1, runs[0]).unwrap();
    assert_eq!(state.show_fit(1).settled, 3);
    assert_eq!(state.shown(2).0, EvaluationState::Failed(Failure::Cancelled));
}

#[test]
fn a_dataset_is_deleted_only_when_no_fit_is_at_work_on_it() {
    let mut state = State::sample(3);
    let run = state.launch(&[1]);
    assert_eq!(state.order(Order::DeleteDataset(1)), Err(Error::DatasetInUse { fit: 1 }));
    state.succeed(1, run).unwrap();
    state.order(Order::CreateFit { dataset: 1, spec: Some("search".into()) }).unwrap();
    assert_eq!(state.order(Order::DeleteDataset(1)), Err(Error::DatasetInUse { fit: 3 }));
    state.order(Order::CancelFit(3)).unwrap();
    state.order(Order::DeleteDataset(1)).unwrap();
    assert_eq!(state.send(1), Err(Error::DatasetDeleted));
    assert_eq!(state.shown(0).0, EvaluationState::Saved("x".into()));
}

#[test]
fn a_deletion_wakes_no_member_of_a_large_cluster_and_each_hears_only_what_it_has_missed() {
    let mut state = State::sample(9);
    state.take(Command::AdoptFormat26).unwrap();
    let (joined, mut known) = (state.index, Assignments::default());
    let condemn = |state: &mut State, files: std::ops::Range<u8>| {
        for file in files {
            state.index += 1;
            state.condemn([file; 32]);
        }
        assert_eq!(state.take_changes(), []);
    };
    let mut hear = |state: &State, has| {
        let Reply::Heard { assignments: None, sweeps: Some(sweeps), .. } = state.news_for(9, Some(has))
        else {
            panic!()
        };
        let Sweeps { version, condemnations, latest_condemned } = sweeps;
        let mut now = Assignments { condemnations, latest_condemned, ..Assignments::default() };
        let named = now.latest_condemned.len();
        now.follow_on(&known);
        known = now;
        (version, named)
    };
    condemn(&mut state, 10..40);
    let (version, named) = hear(&state, joined);
    assert_eq!((version, named), (state.index, 30));
    assert_eq!(
        state.news_for(9, Some(version)),
        Reply::Heard { members: 9, assignments: None, sweeps: None }
    );
    condemn(&mut state, 40..42);
    assert_eq!(hear(&state, version).1, 2);
    assert!(
        known.latest_condemned.into_iter().eq((10..42).rev().map(|file| Condemned::new(&[file; 32], None)))
    );
}

#[test]
fn a_member_of_a_large_cluster_hears_that_it_need_not_fetch_a_deleted_file() {
    let mut state = State::sample(9);
    state.take(Command::AdoptFormat26).unwrap();
    state.take(Command::Unsound { member: 1, hash: HASH }).unwrap();
    assert_eq!(state.assignments(1).unwrap().owed_copies, 1);
    let has = state.assignments_version(1);
    state.order(Order::DeleteDataset(1)).unwrap();
    assert!(
        matches!(state.news_for(1, has), Reply::Heard { assignments: Some((_, now)), .. } if now.owed_copies == 0)
    );
}

#[test]
fn what_nodes_ask_about_all_members_is_as_long_among_many_as_among_few() {
    let lengths = [10, 120].map(|members: u64| {
        let mut state = State::sample(9);
        for id in 10..=members {
            let peer = Peer { id, address: ([127, 0, 0, 2], id as u16).into() };
            state.take(Command::Join(Member { peer, disk: id, ..member(id) })).unwrap();
        }
        assert_eq!(Vec::from(crate::Sizes::from(state.memories(1)[1].clone())), vec![1000; members as usize]);
        let queries = [Query::Overview, Query::Totals(analyst("ann")), Query::Sizes(1), Query::Keepers(HASH)];
        queries.map(|query| encode(&state.answer(&query, member(1).peer.address).unwrap()).len())
    });
    // A larger number takes more bytes.
    assert!(lengths[0].iter().zip(lengths[1]).all(|(few, many)| many <= few + 4), "{lengths:?}");
}

#[test]
fn no_repair_or_late_copy_brings_a_deleted_file_back() {
    let mut state = State::sample(3);
    assert_eq!(state.assignments(3).unwrap().fetches.len(), 1);
    state.order(Order::DeleteDataset(1)).unwrap();
    state.take(Command::Holds { member: 3, hash: HASH, era: 0 }).unwrap();
    state.take(Command::Evict(vec![2])).unwrap();
    [13, 4].into_iter().for_each(|id| drop(state.take(Command::Join(member(id)))));
    assert!([1, 13, 4].iter().all(|&id| state.assignments(id).unwrap().fetches.is_empty()));
    assert_eq!(state.condemned(&[HASH, [9; 32]], false), [HASH]);
    assert_eq!(state.condemned(&[HASH, [9; 32]], true), [HASH, [9; 32]]);
}

#[test]
fn copies_made_before_a_deletion_are_not_recorded_after_it() {
    let mut state = State::sample(3);
    let early = state.expect_upload(HASH);
    state.order(Order::DeleteDataset(1)).unwrap();
    let late = state.expect_upload(HASH);
    assert!(state.condemned(&[HASH], true).is_empty());
    assert_eq!(state.order(upload_in(early)), Err(Error::TooFewCopies));
    assert!(matches!(state.order(upload_in(late)), Ok(Reply::Dataset(Dataset { id: 2, .. }))));
    // A repeat of the first deletion must not touch the new dataset.
    state.order(Order::DeleteDataset(1)).unwrap();
    assert!(state.condemned(&[HASH], true).is_empty());
}

#[test]
fn a_repair_from_before_a_deletion_is_no_copy_after_it() {
    let mut state = State::sample(3);
    let early = state.assignments(3).unwrap().fetches[0].era;
    state.order(Order::DeleteDataset(1)).unwrap();
    let era = state.expect_upload(HASH);
    state
        .order(Order::RecordDataset(Upload {
            hash: HASH,
            n: 5,
            size: 9,
            holders: vec![1, 2],
            era,
            ..Upload::default()
        }))
        .unwrap();
    state.take(Command::Holds { member: 3, hash: HASH, era: early }).unwrap();
    assert_eq!(state.show_dataset(2).sources.len(), 2);
    let era = state.assignments(3).unwrap().fetches[0].era;
    state.take(Command::Holds { member: 3, hash: HASH, era }).unwrap();
    assert_eq!(state.show_dataset(2).sources.len(), 3);
}

#[test]
fn a_disk_that_comes_back_during_an_upload_looks_for_its_copy() {
    let mut state = State::sample(3);
    let upload = Upload { hash: [2; 32], n: 5, size: 9, holders: vec![1, 2, 3], era: 0, ..Upload::default() };
    state.take(Command::Join(member(11))).unwrap();
    state.order(Order::RecordDataset(upload)).unwrap();
    assert!(state.assignments(11).unwrap().fetches.iter().any(|dataset| dataset.id == 2));
}

#[test]
fn an_upload_repeated_after_its_deletion_is_refused_and_erased() {
    let mut state = State::sample(3);
    let upload = |state: &mut State, key: &str| {
        let era = state.expect_upload(HASH);
        let order = Order::RecordDataset(Upload {
            hash: HASH,
            n: 5,
            size: 9,
            holders: vec![1, 2],
            era,
            ..Upload::default()
        });
        state.take(Command::Client {
            caller: analyst("ann"),
            key: Key::Given(key.into()),
            order,
            lookup: Lookup::default(),
        })
    };
    assert_eq!(upload(&mut state, "old").unwrap(), upload(&mut state, "old").unwrap());
    state.order(Order::DeleteDataset(1)).unwrap();
    assert_eq!(upload(&mut state, "old"), Err(Error::UploadDeleted));
    assert_eq!(state.condemned(&[HASH], false), [HASH]);
    assert!(matches!(upload(&mut state, "new"), Ok(Reply::Dataset(Dataset { id: 2, .. }))));
    assert_eq!(upload(&mut state, "old"), Err(Error::UploadDeleted));
    assert!(state.condemned(&[HASH], true).is_empty());
}

#[test]
fn only_a_present_member_of_the_current_run_is_believed() {
    let mut state = State::sample(4);
    let first = state.launch(&[1, 2, 3]);
    state.take(Command::Exclude { run: first, member: 2 }).unwrap();
    assert_eq!(state.succeed(2, first), Err(Error::Superseded));
    assert_eq!(state.succeed(4, first), Err(Error::Superseded));
    let verdict = Verdict::Again { attempt: "b".into(), demand: DEMAND };
    state.take(Command::Report { member: 1, run: first, verdict }).unwrap();
    let second = state.place(0, &[1, 3]);
    assert_eq!(state.succeed(1, first), Err(Error::Superseded));
    assert_eq!((state.show_run(second).attempt, state.step((1, 0)).attempts), ("b".into(), 2));
}

#[test]
fn in_an_old_log_one_node_that_drops_out_twice_is_one_loss_and_another_is_a_refusal() {
    let mut state = State::of_an_old_log(3);
    state.launch(&[1]);
    state.take(Command::Join(member(11))).unwrap();
    let run = state.place(0, &[2, 11, 3]);
    state.take(Command::Evict(vec![11])).unwrap();
    assert_eq!((state.repair(run), state.shown(0)), (vec![1], (EvaluationState::Running, 1)));
    state.take(Command::Evict(vec![3])).unwrap();
    assert_eq!(state.shown(0), (EvaluationState::Failed(Failure::NodesLost), 2));
}

#[test]
fn in_an_old_log_cuts_are_not_losses_and_restart_an_evaluation_only_so_often() {
    let mut state = State::of_an_old_log(4);
    let mut run = state.launch(&[1, 2, 3, 4]);
    for _ in 0..8 {
        state.take(Command::Exclude { run, member: 1 }).unwrap();
        assert_eq!(state.repair(run), [0]);
        state.take(Command::Exclude { run, member: 2 }).unwrap();
        assert_eq!((state.run_of((1, 0)), state.shown(0).1), (None, 0));
        run = state.place(0, &[1, 2, 3, 4]);
    }
    [1, 2].into_iter().for_each(|member| drop(state.take(Command::Exclude { run, member })));
    assert_eq!(state.shown(0), (EvaluationState::Failed(Failure::CutOff), 0));
}

#[test]
fn in_an_old_log_one_loss_after_a_cut_is_survived_and_two_are_refused() {
    let mut state = State::of_an_old_log(4);
    let run = state.launch(&[1, 2, 3, 4]);
    state.take(Command::Exclude { run, member: 1 }).unwrap();
    state.take(Command::Evict(vec![2])).unwrap();
    assert_eq!((state.run_of((1, 0)), state.shown(0).1), (None, 1));
    state.place(0, &[3, 4]);
    state.take(Command::Evict(vec![3])).unwrap();
    assert_eq!(state.shown(0), (EvaluationState::Failed(Failure::NodesLost), 2));
}

#[test]
fn a_gang_of_mixed_arithmetic_starts_again() {
    let mut state = State::sample(2);
    let mut odd = member(3);
    odd.profile.arithmetic = "b".into();
    state.take(Command::Join(odd)).unwrap();
    state.launch(&[1, 2, 3]);
    state.take(Command::Evict(vec![2])).unwrap();
    assert_eq!((state.run_of((1, 0)), state.shown(0).1), (None, 1));
}

#[test]
fn neither_an_outage_nor_a_clean_leave_is_a_loss() {
    let mut state = State::sample(3);
    state.launch(&[1, 2, 3]);
    state.take(Command::Pardon).unwrap();
    (11..=13).for_each(|id| drop(state.take(Command::Join(member(id)))));
    state.place(0, &[11, 12]);
    state.take(Command::Depart(11)).unwrap();
    assert_eq!((state.run_of((1, 0)), state.shown(0)), (None, (EvaluationState::Running, 0)));
}

fn retire(state: &mut State, id: MemberId) -> Option<Hindrance> {
    let Ok(Reply::Hindrance(hindrance)) = state.take(Command::Retire(id)) else { panic!() };
    hindrance
}

fn confirm_copies(state: &mut State, members: &[MemberId]) {
    members.iter().for_each(|&member| drop(state.take(Command::Holds { member, hash: HASH, era: 0 })));
}

#[test]
fn a_member_retires_only_when_nothing_depends_on_it() {
    let mut state = State::sample(3);
    confirm_copies(&mut state, &[3]);
    (1..=2).for_each(|id| drop(state.take(Command::Leave(id))));
    assert_eq!(retire(&mut state, 1), Some(Hindrance::TooFewStay(1)));
    state.take(Command::Join(member(4))).unwrap();
    assert_eq!(retire(&mut state, 1), Some(Hindrance::Vote));
    state.set_voters([3, 4].map(|id| member(id).peer.address).into());
    confirm_copies(&mut state, &[4]);
    assert_eq!(retire(&mut state, 1), Some(Hindrance::Copies(1)), "the old copy has to be checked again");
    state.take(Command::Evict(vec![2])).unwrap();
    confirm_copies(&mut state, &[3]);
    assert_eq!(retire(&mut state, 2), Some(Hindrance::OutOfTouch));
    assert_eq!((retire(&mut state, 1), state.census()), (None, (2, 1)));
}

#[test]
fn an_upload_does_not_count_on_a_disk_that_has_left_meanwhile() {
    let mut state = State::sample(4);
    state.take(Command::Arrive { id: 7, member: 1, caller: analyst("ann"), bytes: 100, key: None }).unwrap();
    state.take(Command::BeginCopies { id: 7, hash: [2; 32] }).unwrap();
    state.take(Command::Leave(4)).unwrap();
    assert_eq!(retire(&mut state, 4), None);
    let upload = Upload { holders: vec![1, 4], arrival: Some(7), ..file(2) };
    assert_eq!(state.order(Order::RecordDataset(upload)), Err(Error::TooFewCopies));
}

#[test]
fn an_outage_shows_in_the_report_and_refuses_nothing() {
    let mut state = State::sample(3);
    state.launch(&[1, 2, 3]);
    state.take(Command::PardonOpenly).unwrap();
    (11..=13).for_each(|id| drop(state.take(Command::Join(member(id)))));
    assert_eq!((state.shown(0).1, state.step((1, 0)).pardoned_restarts), (1, 1));
    state.place(0, &[11, 12]);
    state.take(Command::Evict(vec![11])).unwrap();
    assert_eq!(state.shown(0), (EvaluationState::Running, 1));
}

const MINUTE: Stamp = 60_000;

impl State {
    /// Submits what needs so many of the sample's nodes.
    fn send_for(&mut self, fit: FitId, nodes: u64) {
        self.send(fit).unwrap();
        self.active.get_mut(&fit).unwrap().waiting.last_entry().unwrap().get_mut().demand = needing(nodes);
    }

    /// What admission has made of the fit's last evaluation, so many minutes from now.
    fn fate(&mut self, fit: FitId, minutes: u64) -> &'static str {
        self.now += minutes * MINUTE;
        let decisions = admit(self.nodes(), &self.absent(self.now), self.queues(self.now), &Cuts::new());
        self.take(Command::Admit(decisions)).unwrap();
        let place = (fit, self.show_fit(fit).submitted - 1);
        match self.show_evaluation(place).state {
            EvaluationState::Failed(failure) if failure.code() == "too_large" => "too large",
            EvaluationState::Failed(failure) if failure.code() == "unavailable" => "unavailable",
            other if other.is_final() => panic!("{other:?}"),
            _ if self.run_of(place).is_some() => "running",
            _ => "queued",
        }
    }

    /// Has the run of fit 1 start again, and ask for so many nodes.
    fn outgrow(&mut self, nodes: u64) {
        let (run, demand) = (self.last_run, needing(nodes));
        let (member, verdict) = (self.runs[&run].gang[0].id, Verdict::Again { attempt: "b".into(), demand });
        self.take(Command::Report { member, run, verdict }).unwrap();
    }
}

fn needing(nodes: u64) -> Demand {
    Demand { bytes: 780 * nodes, ..DEMAND }
}

#[test]
fn a_fit_goes_on_however_long_a_member_stays_away_and_later_fits_keep_a_new_spare() {
    for going in [Command::Evict(vec![4]), Command::Leave(4)] {
        let mut state = State::sample(4);
        state.take(going).unwrap();
        state.order(Order::CreateFit { dataset: 1, spec: None }).unwrap();
        state.now += 60 * MINUTE;
        state.order(Order::CreateFit { dataset: 1, spec: None }).unwrap();
        for (fit, nodes, fate) in
            [(1, 4, "too large"), (4, 3, "too large"), (1, 3, "running"), (3, 3, "queued")]
        {
            state.send_for(fit, nodes);
            assert_eq!(state.fate(fit, 0), fate, "fit {fit}");
        }
        assert_eq!(state.memories(3).map(|memories| memories.len()), [3, 4]);
        assert_eq!(state.memories(4).map(|memories| memories.len()), [3, 3]);
    }
}

#[test]
fn work_that_needs_an_absent_member_waits_for_it_and_is_never_refused_for_good() {
    let waiting = || {
        let mut state = State::sample(4);
        state.send_for(1, 3);
        assert_eq!(state.fate(1, 0), "running");
        state.outgrow(4);
        state.take(Command::Evict(vec![4])).unwrap();
        assert_eq!(state.fate(1, 9), "queued");
        state
    };
    assert_eq!(waiting().fate(1, 2), "unavailable");
    // It comes back, or another takes its place.
    for id in [14, 5] {
        let mut state = waiting();
        state.take(Command::Join(member(id))).unwrap();
        assert_eq!((state.fate(1, 2), state.places()), ("running", 4));
        state.outgrow(5);
        assert_eq!(state.fate(1, 0), "too large");
    }
}

#[test]
fn a_member_that_rejoins_only_to_leave_is_still_awaited() {
    let mut state = State::sample(4);
    state.take(Command::Leave(4)).unwrap();
    state.take(Command::Evict(vec![4])).unwrap();
    state.take(Command::Join(Member { leaving: true, ..member(14) })).unwrap();
    state.take(Command::Leave(14)).unwrap();
    state.send_for(1, 3);
    assert_eq!((state.fate(1, 0), state.places()), ("running", 4));
}

#[test]
fn members_that_were_stopped_with_the_whole_cluster_are_awaited_when_it_starts_again() {
    let mut state = State::sample(5);
    state.take(Command::Evict(vec![5])).unwrap();
    state.now += 60 * MINUTE;
    state.send_for(1, 3);
    (1..=4).for_each(|id| drop(state.take(Command::Leave(id))));
    state.apply(state.index + 1, state.now + 1000 * MINUTE, None, Command::PardonOpenly).unwrap();
    (11..=12).for_each(|id| drop(state.take(Command::Join(member(id)))));
    state.order(Order::CreateFit { dataset: 1, spec: None }).unwrap();
    assert_eq!(state.fate(1, 9), "queued");
    assert_eq!(state.memories(3).map(|memories| memories.len()), [2, 4]);
    assert_eq!(state.fate(1, 2), "unavailable");
}

#[test]
fn small_nodes_that_join_take_nothing_from_a_fit_that_is_under_way() {
    let mut state = State::sample(2);
    let small = member(3);
    state.take(Command::Join(Member { profile: Profile { memory: 100, ..small.profile }, ..small })).unwrap();
    state.order(Order::CreateFit { dataset: 1, spec: None }).unwrap();
    for (fit, fate) in [(3, "too large"), (1, "running")] {
        state.send_for(fit, 2);
        assert_eq!(state.fate(fit, 0), fate);
    }
}

#[test]
fn members_that_are_away_never_count_against_what_the_others_would_accept() {
    let mut state = State::sample(3);
    state.part_from_original(&[member(9).peer.address]);
    assert!(state.missing().is_empty());
    let large = member(9);
    state
        .take(Command::Join(Member { profile: Profile { memory: 9000, ..large.profile }, ..large }))
        .unwrap();
    state.set_voters((1..=2).map(|id| member(id).peer.address).collect());
    state.order(Order::CreateFit { dataset: 1, spec: None }).unwrap();
    state.send_for(1, 5);
    assert_eq!(state.fate(1, 0), "running");
    assert_eq!(state.series(3).first_memories, [9000, 0]);
}

#[test]
fn a_cluster_that_has_grown_is_saved_twice_only_when_its_files_are() {
    let mut state = State::sample(3);
    let is_saved_twice = |state: &State| {
        let status = state.answer(&Query::Status(analyst("ann")), member(1).peer.address);
        matches!(status, Ok(Reply::Status(status)) if status.replicated)
    };
    state.move_onto(1);
    state.take(Command::Join(member(4))).unwrap();
    assert!(!is_saved_twice(&state));
    state.take(Command::Holds { member: 4, hash: HASH, era: 0 }).unwrap();
    assert!(is_saved_twice(&state));
    state.set_voters([member(1).peer.address].into());
    assert!(!is_saved_twice(&state));
}

#[test]
fn a_fit_of_an_earlier_release_keeps_no_spare() {
    let mut state = State::sample(3);
    state.take(Command::KeepSpare).unwrap();
    state.order(Order::CreateFit { dataset: 1, spec: None }).unwrap();
    state.take(Command::KeepSpare).unwrap();
    for (fit, fate) in [(3, "too large"), (2, "running")] {
        state.send_for(fit, 3);
        assert_eq!(state.fate(fit, 0), fate);
    }
}

#[test]
fn the_key_of_an_upload_on_loan_does_not_pass_for_one_that_is_kept() {
    let mut state = State::sample(3);
    let mut upload = |loan| {
        let upload = Upload { hash: [2; 32], n: 5, size: 9, holders: vec![1, 2], loan, ..Upload::default() };
        let (key, order) = (Key::Given("key".into()), Order::RecordDataset(upload));
        state.take(Command::Client { caller: analyst("ann"), key, order, lookup: Lookup::default() })
    };
    assert_eq!(upload(Some(1)).unwrap(), upload(Some(1)).unwrap());
    assert_eq!([upload(None), upload(Some(2))], [Err(Error::KeyReused), Err(Error::KeyReused)]);
}

#[test]
fn a_restored_record_awaits_its_members_however_old_it_is() {
    let mut state = State::sample(4);
    state.send_for(1, 3);
    state.restart_with(&[member(1).peer.address]);
    state.now += 1000 * MINUTE;
    state.take(Command::Join(member(5))).unwrap();
    assert_eq!(state.fate(1, 9), "queued");
    (6..=7).for_each(|id| drop(state.take(Command::Join(member(id)))));
    assert_eq!(state.fate(1, 0), "running");
}

#[test]
fn an_evaluation_whose_nodes_keep_dying_is_refused_in_the_end() {
    for (dying, is_outage) in [(3..=3, false), (1..=3, true)] {
        let mut state = State::sample(3);
        // Members of one kind would go on without the lost one.
        state.members.get_mut(&1).unwrap().member.profile.arithmetic = "b".into();
        state.send_for(1, 2);
        state.fate(1, 0);
        state.outgrow(3);
        let restarts = (1..100).take_while(|life| {
            let is_running = state.fate(1, 0) == "running";
            is_outage.then(|| state.take(Command::PardonOpenly));
            dying.clone().for_each(|id| drop(state.take(Command::Join(member(10 * life + id)))));
            is_running
        });
        assert_eq!(restarts.count(), 8);
        assert_eq!(state.shown(0).0, EvaluationState::Failed(Failure::KeptDying));
    }
}

#[test]
fn nothing_is_acknowledged_on_one_disk_once_there_were_two_nodes() {
    let mut state = State::sample(3);
    let lone = Upload { hash: [2; 32], n: 5, size: 9, holders: vec![1, 1], era: 0, ..Upload::default() };
    assert_eq!(state.order(Order::RecordDataset(lone)), Err(Error::TooFewCopies));
    state.restart_with(&[member(1).peer.address]);
    assert_eq!(state.send(1), Err(Error::Unavailable));
}

#[test]
fn a_lost_copy_is_made_again_and_a_returning_disk_is_a_source() {
    let mut state = State::sample(4);
    let fetching = |state: &State| {
        Vec::from_iter(state.members.values().filter(|e| !e.fetches.is_empty()).map(|e| e.member.peer.id))
    };
    assert_eq!(fetching(&state).len(), 1);
    state.take(Command::Evict(vec![1, 2])).unwrap();
    assert_eq!((fetching(&state), state.show_dataset(1).sources), (vec![3, 4], vec![]));
    state.take(Command::Join(member(11))).unwrap();
    assert_eq!(state.assignments(3).unwrap().fetches[0].sources, [member(11).peer]);
    assert_eq!(fetching(&state), [3, 4, 11]);
}

#[test]
fn a_fetch_that_stalls_counts_as_no_copy() {
    let mut state = State::sample(5);
    let asked = |state: &State| state.files[&HASH].fetching.clone();
    let stuck = *asked(&state).first().unwrap();
    for _ in 0..2 {
        state.take(Command::Lacks { member: stuck, hash: HASH }).unwrap();
        assert_eq!(asked(&state).len(), 2);
    }
    // A holder that comes back without its file, and cannot make it again.
    state.take(Command::Join(member(11))).unwrap();
    state.take(Command::Lacks { member: 11, hash: HASH }).unwrap();
    assert_eq!(Vec::from_iter(asked(&state)), [3, 4, 5, 11]);
}

#[test]
fn an_analyst_neither_sees_nor_crowds_out_another() {
    let mut state = State::sample(3);
    (0..20).for_each(|_| drop(state.send(1).unwrap()));
    assert!(matches!(state.send(2), Err(Error::QueueShareFull { evaluations: 20, .. })));
    let order = |order| Command::Client {
        caller: analyst("bob"),
        key: Key::Drawn(0),
        order,
        lookup: Lookup::default(),
    };
    assert_eq!(state.take(order(Order::CancelFit(1))), Err(Error::NotFound(Kind::Fit)));
    assert_eq!(
        state.take(order(Order::CreateFit { dataset: 1, spec: None })),
        Err(Error::NotFound(Kind::Dataset))
    );
    assert_eq!(
        state.take(order(Order::IssueToken {
            hash: HASH,
            grantee: analyst("bob"),
            forbid_inheritance: true
        })),
        Err(Error::Forbidden)
    );
}

fn limit(state: &mut State, resource: Resource, quota: u64) {
    let order = Order::SetQuotas { owner: Some("ann".into()), changes: [(resource, quota)].into() };
    let caller = Caller { owner: "operator".into(), role: Role::Operator };
    state
        .take(Command::Client {
            caller,
            key: Key::Drawn(state.index.into()),
            order,
            lookup: Lookup::default(),
        })
        .unwrap();
}

#[test]
fn what_was_made_before_the_accounts_counts_and_deleting_everything_leaves_nothing_charged() {
    let mut state = State::sample(3);
    let used = |state: &State| state.show_quotas(&analyst("ann")).accounts["ann"].used.clone();
    assert_eq!(used(&state), [(Resource::Storage, 9), (Resource::Datasets, 1), (Resource::Fits, 2)].into());
    limit(&mut state, Resource::Storage, 200);
    let run = state.launch(&[1]);
    state.succeed(1, run).unwrap();
    assert!(matches!(state.send(1), Err(Error::OverQuota { resource: Resource::Storage, .. })));
    for order in [Order::DeleteFit(1), Order::DeleteFit(2), Order::DeleteDataset(1), Order::DeleteDataset(1)]
    {
        state.order(order).unwrap();
    }
    assert!(used(&state).values().all(|&amount| amount == 0));
}

#[test]
fn the_copies_of_an_upload_that_is_over_quota_are_erased() {
    let mut state = State::sample(3);
    limit(&mut state, Resource::Datasets, 1);
    let upload = |hash| {
        Order::RecordDataset(Upload { hash, n: 5, size: 9, holders: vec![1, 2], era: 0, ..Upload::default() })
    };
    state.take(Command::ExpectUpload([2; 32])).unwrap();
    assert!(matches!(state.order(upload([2; 32])), Err(Error::OverQuota { .. })));
    for or_unknown in [false, true] {
        assert_eq!(state.condemned(&[HASH, [2; 32]], or_unknown), [[2; 32]]);
    }
    state.order(upload(HASH)).unwrap();
}

#[test]
fn a_sick_driver_hands_over_to_a_sound_member_if_there_is_one() {
    let mut state = State::sample(3);
    state.order(Order::CreateFit { dataset: 1, spec: Some("s".into()) }).unwrap();
    let driver = |state: &State| state.show_fit(3).driver.unwrap().id;
    assert_eq!((driver(&state), state.handovers(&[1, 2, 3].into()).count()), (1, 0));
    let handover = state.handovers(&[1, 2].into()).next().unwrap();
    for _ in 0..2 {
        state.take(handover.clone()).unwrap();
        assert_eq!((driver(&state), state.assignments(1).unwrap().drives.len()), (3, 0));
    }
}

#[test]
fn optimizers_beyond_the_quota_wait_for_their_turn() {
    let mut state = State::sample(3);
    limit(&mut state, Resource::Optimizers, 1);
    (0..3).for_each(|_| drop(state.order(Order::CreateFit { dataset: 1, spec: Some("s".into()) }).unwrap()));
    let driven = |state: &State| Vec::from_iter((3..=5).filter(|&fit| state.show_fit(fit).driver.is_some()));
    assert_eq!(driven(&state), [3]);
    state.order(Order::CancelFit(3)).unwrap();
    assert_eq!(driven(&state), [4]);
    limit(&mut state, Resource::Optimizers, 2);
    assert_eq!(driven(&state), [4, 5]);
}

#[test]
fn a_low_quota_of_optimizers_holds_back_an_operators_fits_only_in_an_older_log() {
    for (operators_optimizers, role, expected) in
        [(2, Role::Operator, 2), (2, Role::Analyst, 1), (0, Role::Operator, 1)]
    {
        let mut state = State::sample(3);
        limit(&mut state, Resource::Optimizers, 1);
        for _ in 0..3 {
            let (spec, caller) = ("s".into(), Caller { owner: "ann".into(), role });
            let order = Order::CreateSearch {
                dataset: 1,
                spec,
                bytes: 1,
                most_bytes: 100,
                operators_optimizers,
                needs_format_23: false,
            };
            let key = Key::Drawn(state.index.into());
            state.take(Command::Client { caller, key, order, lookup: Lookup::default() }).unwrap();
        }
        assert_eq!((3..=5).filter(|&fit| state.show_fit(fit).driver.is_some()).count(), expected);
    }
}

#[test]
fn a_member_is_told_of_few_fetches_and_the_scarcest_first_and_none_holds_up_the_others() {
    let mut state = State::sample(3);
    let hashes = Vec::from_iter((100..200).map(|byte| [byte; 32]));
    for &hash in &hashes {
        let upload = Upload { hash, n: 5, size: 9, holders: vec![1, 2], ..Upload::default() };
        state.order(Order::RecordDataset(upload)).unwrap();
        state.take(Command::Holds { member: 1, hash, era: 0 }).unwrap();
    }
    let (ample, scarce) = hashes.split_at(95);
    ample.iter().for_each(|&hash| drop(state.take(Command::Holds { member: 2, hash, era: 0 })));
    let told = |state: &State| Vec::from_iter(state.assignments(3).unwrap().fetches.iter().map(|it| it.hash));
    let first = told(&state);
    assert_eq!((first.len(), state.assignments(3).unwrap().owed_copies), (32, 101));
    assert!(first[..5].iter().all(|hash| scarce.contains(hash)));
    let later = state.later_fetches(3, 9);
    assert!(later.len() == 101 - 32 && later.iter().all(|file| !first.contains(&file.hash)));
    assert_eq!(state.later_fetches(3, 8), []);
    first.iter().for_each(|&hash| state.discount_copy(3, hash));
    assert_eq!(told(&state).len(), 96);
}

/// One of everything that can happen, aimed at things that may or may not exist.
fn disturb(state: &mut State, (what, a, b): (u8, u64, u64)) -> Outcome {
    let (id, run) = (a % 5 + 1 + b % 3 * 10, state.last_run.saturating_sub(b % 4));
    let some_member = state.members.keys().nth(a as usize % 5).copied().unwrap_or(id);
    match what {
        0..=2 => state.send(a % 4),
        3..=5 => state.take(Command::Admit(admit(
            state.nodes(),
            &state.absent(state.now),
            state.queues(state.now),
            &Cuts::new(),
        ))),
        6..=8 => state.succeed(some_member, run),
        9..=10 => state.take(Command::Join(member(id))),
        11 => state.take(Command::Evict(vec![some_member])),
        12 => state.take(Command::Exclude { run, member: some_member }),
        13 => state.take(if b % 2 == 0 { Command::Leave(some_member) } else { Command::Depart(some_member) }),
        14 => state.order(Order::CancelEvaluation((a % 4, b % 8))),
        15 if b % 4 == 0 => state.take(Command::Unsound { member: some_member, hash: HASH }),
        15 if b % 2 == 0 => state.take(Command::Lacks { member: some_member, hash: HASH }),
        15 => state.take(Command::Holds { member: some_member, hash: HASH, era: 0 }),
        16 => state.order(Order::CreateFit { dataset: b % 3, spec: Some("s".into()) }),
        17 => state.take(Command::Finish { member: some_member, fit: b % 6, result: "r".into() }),
        18 if b < 10 => state.order(Order::CancelFit(a % 5)),
        18 => state.take(Command::Pardon),
        22 => state.take(Command::Lose(some_member)),
        23..=24 => state.take(Command::Admit(appoint_heirs(state.damaged_runs(), &mut state.nodes()))),
        20 => state.take(Command::Shelve),
        21 => state.order(Order::DeleteFit(3 + a % 3)),
        _ => {
            let verdict = Verdict::Again { attempt: "b".into(), demand: DEMAND };
            state.take(Command::Report { member: some_member, run, verdict })
        }
    }
}

/// As a client would list them, given every page that was made.
fn all_shown(state: &State, pages: &[Page], fit: FitId) -> Vec<Evaluation> {
    let mut all = Vec::new();
    loop {
        let query = Query::Evaluations { caller: analyst("ann"), from: (fit, all.len() as u64) };
        let mut reply = state.answer(&query, member(1).peer.address).unwrap();
        if let Reply::Shelved(reference) = &reply {
            let named = Vec::from_iter(reference.pages.iter().map(|id| pages[id.number as usize].clone()));
            reply = reference.resolve(&named).unwrap();
        }
        let Reply::Evaluations((listed, more)) = reply else { panic!("{reply:?}") };
        all.extend(listed);
        if !more {
            return all;
        }
    }
}

#[test]
fn a_long_history_leaves_the_record_and_reads_back_the_same() {
    let mut state = State::sample(3);
    for _ in 0..300 {
        let run = state.launch(&[1]);
        let verdict = Verdict::Answer(vec![run as u8; 10_000].into());
        state.take(Command::Report { member: 1, run, verdict }).unwrap();
    }
    state.send(1).unwrap();
    let before = all_shown(&state, &[], 1);
    state.take(Command::Shelve).unwrap();
    let pages = state.take_pages();
    assert!(encode(&state).len() < 20_000);
    assert_eq!(all_shown(&state, &pages, 1), before);
    let Ok(Reply::Shelved(reference)) = state.order(Order::CancelEvaluation((1, 20))) else { panic!() };
    let page = &pages[reference.pages[0].number as usize..][..1];
    assert_eq!(reference.resolve(page), Some(Reply::Evaluation(before[20].clone())));

    assert_eq!(state.order(Order::DeleteFit(1)), Err(Error::FitAtWork));
    state.order(Order::CancelFit(1)).unwrap();
    assert!(!pages.iter().any(|page| state.manifest().has_dropped(&page.id)));
    state.order(Order::DeleteFit(1)).unwrap();
    assert!(pages.iter().all(|page| state.manifest().has_dropped(&page.id)));
}

#[test]
fn no_repeated_request_brings_a_deleted_fit_back() {
    let mut state = State::sample(3);
    let mut keyed = |owner, key: &str, order| {
        state.take(Command::Client {
            caller: analyst(owner),
            key: Key::Given(key.into()),
            order,
            lookup: Lookup::default(),
        })
    };
    let create = || Order::CreateFit { dataset: 1, spec: None };
    keyed("ann", "create", create()).unwrap();
    assert_eq!(keyed("bob", "delete", Order::DeleteFit(3)), Err(Error::NotFound(Kind::Fit)));
    (0..2).for_each(|_| assert_eq!(keyed("ann", "delete", Order::DeleteFit(3)), Ok(Reply::Done)));
    assert_eq!(keyed("ann", "create", create()), Err(Error::NotFound(Kind::Fit)));
    assert!(matches!(keyed("ann", "another", create()), Ok(Reply::Fit(Fit { id: 4, .. }))));
}

#[test]
fn keys_on_pages_are_remembered_and_take_little_memory() {
    let (mut state, mut pages) = (State { quotas: None, ..State::sample(3) }, BTreeMap::new());
    let mut send = |state: &mut State, key: u64, dataset| {
        let mut lookup = Lookup::default();
        loop {
            let (key, order) = (Key::Given(key.to_string()), Order::CreateFit { dataset, spec: None });
            let outcome = state.take(Command::Client { caller: analyst("ann"), key, order, lookup });
            // Keys may move between a lookup and its order.
            if state.has_many_keys() {
                state.take(Command::ShelveKeys).unwrap();
                pages.extend(state.take_pages().into_iter().map(|page| (page.id, page)));
            }
            let Ok(Reply::KeyPages(wanted)) = outcome else { return outcome };
            lookup = wanted.search(&Vec::from_iter(wanted.pages.iter().map(|id| pages[id].clone()))).unwrap();
        }
    };
    for key in 0..103_000 {
        assert!(matches!(send(&mut state, key, 1), Ok(Reply::Fit(fit)) if fit.id == key + 3));
    }
    for key in (3_000..103_000).step_by(499) {
        assert!(matches!(send(&mut state, key, 1), Ok(Reply::Fit(fit)) if fit.id == key + 3));
        assert_eq!(send(&mut state, key, 2), Err(Error::KeyReused));
    }
    assert_eq!(state.manifest().pages.len(), 100);
    assert!(crate::stored::encode(&state.keys).len() < 220_000);
}

#[test]
fn the_last_hundred_thousand_keys_are_always_remembered() {
    let (mut keys, key) = (keys::Keys::default(), |i: u64| Key::Given(i.to_string()));
    for i in 0..111_000 {
        keys.remember("ann", &key(i), 0, keys::Subject::Fit(i));
        let oldest = i.saturating_sub(99_999);
        assert_eq!(
            keys.recall("ann", &key(oldest), &Lookup::default(), 0),
            Ok(Some(keys::Subject::Fit(oldest)))
        );
    }
    assert_eq!(keys.recall("ann", &key(0), &Lookup::default(), 0), Ok(None));
}

#[test]
fn an_upload_is_abandoned_only_if_it_was_neither_recorded_nor_begun_again() {
    let mut state = State::sample(3);
    state.order(Order::DeleteDataset(1)).unwrap();
    let announce = |state: &mut State| {
        state.take(Command::ExpectUpload(HASH)).unwrap();
        Command::AbandonUpload { hash: HASH, since: state.index }
    };
    let (first, second) = (announce(&mut state), announce(&mut state));
    state.take(first).unwrap();
    assert!(state.condemned(&[HASH], true).is_empty());
    state.take(second).unwrap();
    assert_eq!(state.condemned(&[HASH], false), [HASH]);
    let third = announce(&mut state);
    assert_eq!(state.order(upload_in(1)), Err(Error::TooFewCopies));
    state.order(upload_in(2)).unwrap();
    state.take(third).unwrap();
    assert!(state.condemned(&[HASH], true).is_empty());
}

fn storage(state: &State) -> u64 {
    state.show_quotas(&analyst("ann")).accounts["ann"].used[&Resource::Storage]
}

fn file(hash: u8) -> Upload {
    Upload { hash: [hash; 32], n: 5, size: 100, holders: vec![1, 2], ..Upload::default() }
}

#[test]
fn uploads_under_way_share_the_quota_and_leave_nothing_when_they_fail() {
    let mut state = State::sample(3);
    limit(&mut state, Resource::Storage, 250);
    let mut arrive =
        |id, bytes| state.take(Command::Arrive { id, member: id, caller: analyst("ann"), bytes, key: None });
    assert!(arrive(1, 100).is_ok() && arrive(2, 100).is_ok());
    assert!(matches!(arrive(3, 100), Err(Error::OverQuota { .. })));
    (1..=2).for_each(|id| drop(state.take(Command::BeginCopies { id, hash: [2; 32] })));
    state.take(Command::EndArrival(1)).unwrap();
    assert!(state.condemned(&[[2; 32]], true).is_empty(), "the other upload of that file goes on");
    state.take(Command::Evict(vec![2])).unwrap();
    assert_eq!((state.condemned(&[[2; 32]], false).len(), storage(&state)), (1, 9));
}

#[test]
fn tries_of_an_upload_make_way_for_each_other() {
    let mut state = State::sample(3);
    limit(&mut state, Resource::Storage, 150);
    let arrive = |state: &mut State, id, owner, key: &str| {
        state.take(Command::Arrive {
            id,
            member: 1,
            caller: analyst(owner),
            bytes: 100,
            key: Some(key.into()),
        })
    };
    arrive(&mut state, 1, "ann", "a").unwrap();
    arrive(&mut state, 2, "bob", "a").unwrap();
    assert!(matches!(arrive(&mut state, 3, "ann", "b"), Err(Error::OverQuota { .. })));
    assert!(!state.is_replaced(1), "not by another owner, nor by another request");
    assert_eq!(arrive(&mut state, 4, "ann", "a"), Err(Error::UploadReplaced), "until the first has ended");
    assert_eq!(arrive(&mut state, 1, "ann", "a"), Err(Error::UploadReplaced));
    assert_eq!((storage(&state), state.is_replaced(1)), (109, true));
    state.take(Command::EndArrival(1)).unwrap();
    (0..2).for_each(|_| assert!(arrive(&mut state, 4, "ann", "a").is_ok()));
    assert_eq!((storage(&state), state.is_replaced(4)), (109, false));
    assert_eq!(arrive(&mut state, 5, "ann", "a"), Err(Error::UploadReplaced), "the second keeps its place");
    assert!(!state.is_replaced(4));
}

#[test]
fn a_result_stays_only_if_its_evaluation_is_saved() {
    let mut state = State::sample(3);
    let (cancelled, saved) = (state.launch(&[1]), state.launch(&[1]));
    let result = |hash, run| Order::RecordDataset(Upload { result_of: Some(run), ..file(hash) });
    state.order(result(2, cancelled)).unwrap();
    state.order(result(3, saved)).unwrap();
    state.order(Order::CancelEvaluation((1, 0))).unwrap();
    state.succeed(1, saved).unwrap();
    assert_eq!(state.order(result(4, cancelled)), Err(Error::Superseded));
    assert_eq!(Vec::from_iter(state.files_in_use().into_values().map(|it| it.0)), [1, 3]);
}

#[test]
fn new_sites_last_until_their_evaluations_have_ended() {
    let mut state = State::sample(3);
    state.order(Order::RecordDataset(file(2))).unwrap();
    for sites in [NewSites::Dataset(2), NewSites::File(file(3).into()), NewSites::File(file(3).into())] {
        let submission = Submission { sites: Some(sites), ..Submission::default() };
        state
            .order(Order::Submit { fit: 1, submission, queue_limit: 80, queue_bytes: Some(1 << 20) })
            .unwrap();
    }
    assert_eq!(state.order(Order::DeleteDataset(2)), Err(Error::DatasetInUse { fit: 1 }));
    state.order(Order::CancelEvaluation((1, 1))).unwrap();
    assert_eq!(state.files_in_use().len(), 3);
    state.order(Order::CancelFit(1)).unwrap();
    assert_eq!(Vec::from_iter(state.files_in_use().into_values().map(|it| it.0)), [1, 2]);
}

#[test]
fn a_backup_keeps_the_files_of_its_moment_and_no_others() {
    let mut state = State::sample(3);
    state.take(Command::TakeHold(7)).unwrap();
    state.order(Order::RecordDataset(file(2))).unwrap();
    state.take(Command::RenewHold(7)).unwrap();
    state.order(Order::RecordDataset(file(3))).unwrap();
    (1..=3).for_each(|id| drop(state.order(Order::DeleteDataset(id))));
    let all = [HASH, [2; 32], [3; 32]];
    for or_unknown in [false, true] {
        assert_eq!(state.condemned(&all, or_unknown), [[3; 32]]);
    }
    assert_eq!(state.show_held(7, 2).unwrap().sources.len(), 2);
    state.take(Command::ReleaseHold(7)).unwrap();
    assert_eq!(state.condemned(&all, false), all);
}

#[test]
fn a_later_attempt_is_held_to_the_quota_of_seconds_too() {
    let mut state = State::sample(3);
    limit(&mut state, Resource::Seconds, 9);
    let run = state.launch(&[1]);
    let verdict = Verdict::Again { attempt: "b".into(), demand: Demand { work: 9001, ..DEMAND } };
    state.take(Command::Report { member: 1, run, verdict }).unwrap();
    assert_eq!(
        state.show_evaluation((1, 0)).state,
        EvaluationState::Failed(Failure::TooDear { seconds: 10, most: 9 })
    );
}

#[test]
fn answers_do_not_pile_up_behind_a_slow_evaluation() {
    let mut state = State::sample(3);
    let slow = state.launch(&[1]);
    (0..3).for_each(|_| drop(state.send(1)));
    let (run, verdict) = (state.place(1, &[2]), Verdict::Answer(vec![0; 3 << 20].into()));
    state.take(Command::Report { member: 2, run, verdict }).unwrap();
    assert!(state.queues(0)[0].jobs.is_empty() && matches!(state.send(1), Err(Error::QueueShareFull { .. })));
    state.succeed(1, slow).unwrap();
    assert!(state.queues(0)[0].jobs.len() == 2 && state.send(1).is_ok());
}

#[test]
fn an_awaited_result_counts_once_before_and_after_the_record_is_measured() {
    let mut state = State::sample(3);
    let bytes = (member(1).profile.memory / 16).max(2 << 20);
    let order = Order::CreateSearch {
        needs_format_23: false,
        dataset: 1,
        spec: "s".into(),
        bytes,
        most_bytes: u64::MAX,
        operators_optimizers: 0,
    };
    let (caller, key, lookup) = (analyst("ann"), Key::Drawn(0), Lookup::default());
    let command = Command::Client { caller, key, order: order.clone(), lookup };
    for has_room in [true, false] {
        let before = state.measure();
        state.order(order.clone()).unwrap();
        for size in [before, state.measure()] {
            assert_eq!(state.check_room_for(&command, size).is_ok(), has_room);
        }
    }
}

#[test]
fn an_analysts_fits_have_a_limit_in_bytes() {
    let mut state = State::sample(3);
    let create = || Order::CreateSearch {
        needs_format_23: false,
        dataset: 1,
        spec: "s".into(),
        bytes: 60,
        most_bytes: 100,
        operators_optimizers: 0,
    };
    state.order(create()).unwrap();
    assert_eq!(state.order(create()), Err(Error::FitsTooLarge { most_bytes: 100 }));
    state.order(Order::CancelFit(3)).and_then(|_| state.order(Order::DeleteFit(3))).unwrap();
    state.order(create()).unwrap();
}

proptest! {
    #[test]
    fn the_record_keeps_its_promises_through_anything(
        steps in prop::collection::vec((0..25u8, 0..60u64, 0..60u64), 0..150),
    ) {
        let (mut state, mut pages) = (State::sample(4), Vec::new());
        for step in steps {
            let mut before: State = crate::stored::decode(&crate::stored::encode(&state)).unwrap();
            drop(disturb(&mut state, step));
            let made = state.take_pages();
            pages.extend(made.clone());
            for fit in 1..=2 {
                let (earlier, now) = (all_shown(&before, &pages, fit), all_shown(&state, &pages, fit));
                prop_assert!(now.is_sorted_by_key(|evaluation| !evaluation.state.is_final()));
                prop_assert!(earlier.iter().zip(&now).all(|(old, new)| !old.state.is_final() || old == new));
                // An evaluation that is not queued or running must have its outcome, or it would hang.
                let first_open = now.iter().find(|evaluation| !evaluation.state.is_final());
                prop_assert_eq!(first_open.is_some(), state.active.contains_key(&fit));
            }
            for &id in state.members.keys() {
                let told = before.assignments_version(id) != state.assignments_version(id);
                prop_assert!(told || before.assignments(id) == state.assignments(id));
            }
            let mut repaired = state.clone();
            repaired.take(Command::Admit(appoint_heirs(state.damaged_runs(), &mut state.nodes()))).unwrap();
            for &run in repaired.runs.keys() {
                let shown = repaired.show_run(run);
                prop_assert!(shown.survivors().iter().eq(repaired.members_of(run).map(|member| &member.peer)));
                let ownership = ptg::Ownership::new(shown.width, &shown.handovers[..]);
                prop_assert!(ownership.members().map(|place| shown.gang[place]).eq(shown.survivors()));
            }
            drop(disturb(&mut before, step));
            prop_assert_eq!(before.take_pages(), made);
            prop_assert_eq!(&before, &state, "a snapshot must go on as the original does");
        }
    }
}

proptest! {
    /// A command that made the record panic would do so on every voter, and again at every restart.
    #[test]
    fn nothing_that_decodes_can_poison_the_record(
        messages in prop::collection::vec((0..26u8, 0..13u8, prop::collection::vec(0..4u8, 120)), 200),
    ) {
        let mut state = State::sample(3);
        state.launch(&[1, 2]);
        for (tag, second, rest) in messages {
            let bytes = [&[tag][..], &rest].concat();
            drop(decode(&bytes).map(|command| state.take(command)));
            drop(decode(&[&[second][..], &rest].concat()).map(|order| state.order(order)));
            drop(decode(&bytes).map(|query| state.answer(&query, member(1).peer.address)));
            state.members.keys().for_each(|&id| drop(state.assignments(id)));
            state.take(Command::Admit(admit(state.nodes(), &state.absent(state.now), state.queues(0), &Cuts::new()))).unwrap();
        }
    }
}

/// Uploads and deletes so many files, each a new one. Returns the last one's hash.
fn churn(state: &mut State, files: u64) -> Digest {
    let mut hash = [0; 32];
    for _ in 0..files {
        hash[..8].copy_from_slice(&state.index.to_le_bytes());
        let era = state.expect_upload(hash);
        let upload = Upload { hash, n: 5, size: 9, holders: vec![1, 2], era, ..Upload::default() };
        let Ok(Reply::Dataset(dataset)) = state.order(Order::RecordDataset(upload)) else { panic!() };
        state.order(Order::DeleteDataset(dataset.id)).unwrap();
    }
    hash
}

fn forget(state: &mut State, leader: &mut crate::forgetting::Forgetting) {
    for _ in 0..2 {
        leader.end_round(state).into_iter().for_each(|command| drop(state.take(command).unwrap()));
    }
}

#[test]
fn deleted_datasets_are_forgotten_but_for_what_a_fit_needs() {
    let (mut state, leader) = (State::sample(4), &mut Default::default());
    forget(&mut state, leader);
    state.order(Order::DeleteDataset(1)).unwrap();
    let seen_by_all = churn(&mut state, 5_000);
    forget(&mut state, leader);
    assert_eq!((state.datasets_from(1).count(), state.files.len()), (1, 1));
    assert_eq!(state.send(1), Err(Error::DatasetDeleted));
    assert_eq!(state.order(Order::DeleteDataset(2)), Err(Error::NotFound(Kind::Dataset)));

    let astray = churn(&mut state, 1_000);
    state.take(Command::Evict(vec![4])).unwrap();
    forget(&mut state, leader);
    assert_eq!(state.files.len(), 1);
    assert_eq!(state.condemned(&[seen_by_all, astray, HASH], true), [seen_by_all, astray, HASH]);
    assert_eq!(
        crate::stored::decode::<State>(&crate::stored::encode(&state)).unwrap().history,
        state.history
    );

    let upload = |era| {
        let holders = vec![1, 2];
        Order::RecordDataset(Upload { hash: astray, n: 5, size: 9, holders, era, ..Upload::default() })
    };
    let before_its_deletion = state.history.first_era - 1;
    assert_eq!(state.order(upload(before_its_deletion)), Err(Error::TooFewCopies));
    let era = state.expect_upload(astray);
    assert_eq!(state.order(upload(before_its_deletion)), Err(Error::TooFewCopies));
    assert!(matches!(state.order(upload(era)), Ok(Reply::Dataset(Dataset { id: 6_002, .. }))));
    assert!(state.condemned(&[astray], true).is_empty());
    let listed = state.answer(&Query::Datasets { caller: analyst("ann"), from: 1 }, member(1).peer.address);
    assert!(matches!(listed, Ok(Reply::Datasets(all)) if all.len() == 1 && all[0].id == 6_002));
}

#[test]
fn a_file_that_is_uploaded_again_while_it_is_being_forgotten_stays() {
    let mut state = State::sample(3);
    let hash = churn(&mut state, 1);
    let (remains, era) = (state.remains(), state.expect_upload(hash));
    state.take(Command::Forget { remains }).unwrap();
    assert!(state.condemned(&[hash], true).is_empty());
    let upload = Upload { hash, n: 5, size: 9, holders: vec![1, 2], era, ..Upload::default() };
    assert!(matches!(state.order(Order::RecordDataset(upload)), Ok(Reply::Dataset(Dataset { id: 3, .. }))));
}

#[test]
fn forgetting_and_skipping_ids_in_any_order_spare_every_live_dataset() {
    let (mut state, leader) = (State::sample(3), &mut Default::default());
    let mut live = vec![(1, HASH)];
    // The clock of the third restore is behind the ids.
    for (round, clock) in [1 << 50, 1 << 51, 5, 1 << 52].into_iter().enumerate() {
        churn(&mut state, 1_000);
        if round % 2 == 0 {
            forget(&mut state, leader);
        }
        let lost = state.last_dataset() + 1;
        state.skip_ids(clock);
        state = crate::stored::decode(&crate::stored::encode(&state)).unwrap();
        // A file that was deleted before the restore comes again after it.
        let hash = churn(&mut state, 1);
        state.take(Command::Evict(vec![3])).unwrap();
        forget(&mut state, leader);
        let era = state.expect_upload(hash);
        let upload = Upload { hash, n: 5, size: 9, holders: vec![1, 2], era, ..Upload::default() };
        let Ok(Reply::Dataset(dataset)) = state.order(Order::RecordDataset(upload)) else { panic!() };
        assert!(dataset.id > lost && state.recorded(lost).is_none());
        live.push((dataset.id, hash));
        forget(&mut state, leader);
        let in_use = BTreeMap::from_iter(state.files_in_use().into_iter().map(|(hash, it)| (hash, it.0)));
        assert_eq!(in_use, live.iter().map(|&(id, hash)| (hash, id)).collect());
        assert!(state.condemned(&Vec::from_iter(live.iter().map(|it| it.1)), true).is_empty());
        assert!(
            state
                .datasets_from(1)
                .map(|(id, it)| (id, it.hash))
                .filter(|it| live.contains(it))
                .eq(live.clone())
        );
    }
}

/// Copies of calls that arrive late.
mod late {
    use super::*;

    impl State {
        /// Call `number` of a sender that still waits for `oldest_open`.
        fn call(&mut self, [sender, number, oldest_open]: [u64; 3], command: &Command) -> Outcome {
            let ticket = Ticket { sender, number, oldest_open };
            self.apply(self.index + 1, self.now + 1, Some(ticket), command.clone())
        }

        fn reopened(&self) -> Self {
            crate::stored::decode(&crate::stored::encode(self)).unwrap()
        }
    }

    fn by_ann(key: Key, order: Order) -> Command {
        Command::Client { caller: analyst("ann"), key, order, lookup: Lookup::default() }
    }

    #[test]
    fn a_refusal_stands_for_every_copy_of_its_call() {
        let mut state = State::sample(3);
        let (run, delete) = (state.launch(&[1]), by_ann(Key::Drawn(u128::MAX), Order::DeleteFit(1)));
        assert_eq!(state.call([70, 0, 0], &delete), Err(Error::FitAtWork));
        state.succeed(1, run).unwrap();
        let mut state = state.reopened();
        assert_eq!(state.call([70, 0, 0], &delete), Err(Error::FitAtWork));
        state.call([70, 1, 1], &Command::TakeHold(1)).unwrap();
        assert_eq!(state.call([70, 0, 0], &delete), Err(Error::Unavailable));
        assert_eq!(state.fit_count(), 2);
    }

    #[test]
    fn a_charge_does_not_outlive_its_upload() {
        let arrive = Command::Arrive { id: 5, member: 1, caller: analyst("ann"), bytes: 99, key: None };
        // Either it was answered, while an older call stays open, or it was given up before any copy had arrived.
        for was_answered in [true, false] {
            let mut state = State::sample(3);
            let before = state.quotas.clone();
            if was_answered {
                state.call([70, 1, 0], &arrive).unwrap();
            }
            state.call([70, 2, if was_answered { 0 } else { 2 }], &Command::EndArrival(5)).unwrap();
            drop(state.call([70, 1, 0], &arrive));
            assert_eq!((state.arrivals.len(), &state.quotas), (0, &before));
        }
    }

    #[test]
    fn a_damaged_copy_is_not_vouched_for_by_old_news() {
        let (mut state, holds) = (State::sample(3), Command::Holds { member: 1, hash: HASH, era: 0 });
        state.call([70, 1, 0], &holds).unwrap();
        state.call([70, 2, 0], &Command::Unsound { member: 1, hash: HASH }).unwrap();
        state.call([70, 1, 0], &holds).unwrap();
        assert!(state.files[&HASH].unsound.contains(&1));
    }

    #[test]
    fn an_incarnation_does_not_come_back_to_replace_its_successor() {
        let mut state = State::sample(3);
        for id in [14, 24, 14] {
            state.apply(state.index + 1, 0, Some(Ticket::to_join(id)), Command::Join(member(id))).unwrap();
        }
        assert!(state.member(24).is_some() && state.member(14).is_none());
    }

    #[test]
    fn a_refused_deletion_stays_refused_under_its_key_but_not_in_an_old_log() {
        for order in [Order::DeleteFit(1), Order::DeleteDataset(1)] {
            let mut state = State::sample(3);
            let run = state.launch(&[1]);
            let [first, second] = ["a", "b"].map(|key| by_ann(Key::Given(key.into()), order.clone()));
            state.call([70, 0, 0], &first).unwrap_err();
            state.take(second.clone()).unwrap_err();
            state.succeed(1, run).unwrap();
            let mut state = state.reopened();
            assert_eq!(state.call([71, 0, 0], &first), Err(Error::WasAtWork));
            state.take(second).unwrap();
        }
        let (mut state, early) = (State::sample(3), by_ann(Key::Given("a".into()), Order::DeleteFit(3)));
        assert_eq!(state.call([70, 0, 0], &early), Err(Error::NotFound(Kind::Fit)));
        state.order(Order::CreateFit { dataset: 1, spec: None }).unwrap();
        assert_eq!(state.call([71, 0, 0], &early), Err(Error::NotFound(Kind::Fit)));
    }

    #[test]
    fn other_refusals_leave_the_key_unused_and_an_outage_the_ticket_too() {
        let mut state = State::sample(3);
        let submission = Submission { demand: DEMAND, ..Submission::default() };
        let order = Order::Submit { fit: 1, submission, queue_limit: 1, queue_bytes: None };
        let (run, submit) = (state.launch(&[1]), by_ann(Key::Given("a".into()), order));
        assert!(state.call([70, 0, 0], &submit).unwrap_err().retryable());
        state.succeed(1, run).unwrap();
        let voters = state.voters.clone();
        state.set_voters(BTreeSet::from([member(1).peer.address]));
        assert_eq!(state.call([70, 1, 1], &submit), Err(Error::Unavailable));
        state.set_voters(voters);
        state.call([70, 1, 1], &submit).unwrap();
    }

    #[test]
    fn what_is_kept_of_calls_is_bounded() {
        let size = |senders: usize, calls: usize, is_first_open: bool| {
            let mut tickets = tickets::Tickets::default();
            for sender in 0..senders as u64 {
                for number in 0..calls as u64 {
                    let ticket =
                        Ticket { sender, number, oldest_open: if is_first_open { 0 } else { number } };
                    tickets.remember(ticket, sender, &Ok(Reply::Done));
                }
            }
            crate::compact::encode(&tickets).len()
        };
        assert!(size(1, 50_000, false) < 20);
        assert!(size(1, 3 * tickets::OUTCOMES_KEPT, true) < 6 * tickets::OUTCOMES_KEPT);
        assert!(size(2 * tickets::SENDERS_KEPT, 1, false) < 10 * tickets::SENDERS_KEPT);
    }
}
