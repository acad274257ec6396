//! Runs that lose many members.

use super::*;

impl State {
    /// Has the leader name heirs. Returns the places that the run has lost.
    pub(super) fn repair(&mut self, run: RunId) -> Vec<usize> {
        self.repair_among(run, self.nodes())
    }

    fn repair_among(&mut self, run: RunId, mut nodes: Vec<crate::admission::Node>) -> Vec<usize> {
        self.take(Command::Admit(appoint_heirs(self.damaged_runs(), &mut nodes))).unwrap();
        self.show_run(run).handovers.iter().map(|it| it.from).collect()
    }

    fn first_heir(&self, run: RunId) -> MemberId {
        let Run { gang, handovers, .. } = self.show_run(run);
        gang[handovers.last().map_or(0, |it| it.heirs[0])].id
    }
}

#[test]
fn a_run_goes_on_until_its_last_member_is_lost_and_is_then_queued_again() {
    let mut state = State::sample(7);
    let run = state.launch(&[1, 2, 3, 4, 5]);
    state.take(Command::Evict(vec![2, 3])).unwrap();
    assert_eq!(state.repair(run), [1, 2]);
    let firsts = Vec::from_iter(state.show_run(run).handovers.iter().map(|it| it.heirs[0]));
    assert_eq!(firsts, [0, 3], "each has an heir of its own");
    state.take(Command::Exclude { run, member: 1 }).unwrap();
    state.take(Command::Lose(4)).unwrap();
    assert_eq!((state.repair(run), state.shown(0).1), (vec![1, 2, 0, 3], 3));
    assert_eq!(state.succeed(4, run), Err(Error::Superseded));
    state.take(Command::Evict(vec![1, 4, 5])).unwrap();
    assert!(state.takes_part(6, run), "it joined the last member");
    state.take(Command::Evict(vec![6])).unwrap();
    assert_eq!((state.run_of((1, 0)), state.shown(0).1), (None, 6));
    let run = state.place(0, &[7]);
    state.succeed(7, run).unwrap();
}

#[test]
fn an_idle_node_that_has_the_data_inherits_first_and_a_silent_one_never() {
    let mut state = State::sample(5);
    let run = state.launch(&[1, 2, 3]);
    state.take(Command::Lose(1)).unwrap();
    let mut nodes = state.nodes();
    (nodes[0].answering, nodes[1].answering, nodes[4].datasets) = (false, false, vec![1]);
    let decisions = appoint_heirs(state.damaged_runs(), &mut nodes);
    (0..2).for_each(|_| drop(state.take(Command::Admit(decisions.clone()))));
    let shown = state.assignments(5).unwrap().runs.remove(0);
    assert_eq!((shown.width, &shown.handovers[..]), (3, &[ptg::Handover { from: 0, heirs: vec![3, 2] }][..]));
    state.succeed(5, run).unwrap();
}

#[test]
fn a_new_leader_reads_a_fits_gang_off_its_run_with_a_joiner_in_the_lost_place() {
    let mut state = State::sample(5);
    let run = state.launch(&[3, 1, 2]);
    state.take(Command::Evict(vec![1])).unwrap();
    let mut nodes = state.nodes();
    nodes[3].datasets = vec![1];
    state.repair_among(run, nodes);
    let mut queues = state.queues(0);
    crate::admission::History::default().complete(&mut queues, |_| true, std::time::Instant::now());
    assert_eq!(queues[0].last_gang, [3, 5, 2]);
}

#[test]
fn a_less_busy_node_inherits_all_from_a_gang_whose_members_have_other_runs() {
    let mut state = State::sample(4);
    let [run, _] = [&[1, 2, 3][..], &[2, 3, 4]].map(|gang| state.launch(gang));
    state.take(Command::Evict(vec![1])).unwrap();
    let mut nodes = state.nodes();
    nodes[2].datasets = vec![1];
    state.repair_among(run, nodes);
    assert_eq!((state.first_heir(run), &state.show_run(run).handovers[0].heirs[..]), (4, &[3][..]));
}

#[test]
fn a_busy_node_joins_a_run_that_has_one_member_left() {
    let mut state = State::sample(3);
    let [run, _] = [&[1, 2][..], &[3]].map(|gang| state.launch(gang));
    state.take(Command::Evict(vec![1])).unwrap();
    state.repair(run);
    state.take(Command::Evict(vec![2])).unwrap();
    assert_eq!(state.repair(run), [0, 1]);
    state.succeed(3, run).unwrap();
}

#[test]
fn a_run_whose_members_lack_room_waits_a_while_for_a_new_node() {
    for (seconds, newcomer, heirs) in [(0, None, vec![]), (0, Some(11), vec![3]), (60, None, vec![1, 2])] {
        let mut state = State::sample(3);
        state.send(1).unwrap();
        let mut task = state.active.get_mut(&1).unwrap().waiting.last_entry().unwrap();
        task.get_mut().demand.bytes = 2_400;
        let run = state.place(0, &[1, 2, 3]);
        state.take(Command::Evict(vec![1])).unwrap();
        let (mut history, began) = (crate::admission::History::default(), std::time::Instant::now());
        history.time_vacancies(&mut state.damaged_runs(), began);
        if let Some(id) = newcomer {
            state.take(Command::Join(member(id))).unwrap();
        }
        let mut damaged = state.damaged_runs();
        history.time_vacancies(&mut damaged, began + std::time::Duration::from_secs(seconds));
        state.take(Command::Admit(appoint_heirs(damaged, &mut state.nodes()))).unwrap();
        let named = state.show_run(run).handovers.first().map(|it| it.heirs.clone());
        assert_eq!(named.unwrap_or_default(), heirs);
    }
}

/// Whether the leader would name heirs for the vacant places as soon as it saw them.
fn names_heirs_at_once(state: &State, mut nodes: Vec<crate::admission::Node>) -> bool {
    let mut damaged = state.damaged_runs();
    crate::admission::History::default().time_vacancies(&mut damaged, std::time::Instant::now());
    !appoint_heirs(damaged, &mut nodes).is_empty()
}

#[test]
fn so_does_one_whose_members_have_room_for_the_work_but_not_for_its_spares() {
    for (bytes, has_room) in [(600, true), (1_500, false)] {
        let mut state = State::sample(3);
        state.send(1).unwrap();
        state.active.get_mut(&1).unwrap().waiting.last_entry().unwrap().get_mut().demand.bytes = bytes;
        state.place(0, &[1, 2, 3]);
        state.take(Command::Evict(vec![1])).unwrap();
        assert_eq!(names_heirs_at_once(&state, state.nodes()), has_room);
    }
}

#[test]
fn so_does_one_that_a_second_loss_has_left_with_one_member() {
    let mut state = State::sample(3);
    let run = state.launch(&[1, 2, 3]);
    state.take(Command::Evict(vec![1])).unwrap();
    state.repair(run);
    state.take(Command::Evict(vec![2])).unwrap();
    assert!(!names_heirs_at_once(&state, state.nodes()));
    state.take(Command::Join(member(11))).unwrap();
    assert!(names_heirs_at_once(&state, state.nodes()));
}

#[test]
fn an_evaluation_that_has_lost_every_node_shuns_only_the_last() {
    let mut state = State::sample(3);
    state.launch(&[1, 2, 3]);
    [11, 12, 13].into_iter().for_each(|id| drop(state.take(Command::Join(member(id)))));
    assert_eq!(state.queues(state.now)[0].lost_before, [(0, 13)]);
}

#[test]
fn heirs_that_have_gone_since_they_were_named_get_nothing() {
    let mut state = State::sample(3);
    let run = state.launch(&[1, 2, 3]);
    state.take(Command::Evict(vec![1])).unwrap();
    let stale = state.nodes();
    let decisions = appoint_heirs(state.damaged_runs(), &mut stale.clone());
    state.take(Command::Evict(vec![2])).unwrap();
    state.take(Command::Admit(decisions)).unwrap();
    assert!(state.show_run(run).handovers.is_empty());
    assert_eq!(state.repair_among(run, stale), [0, 1]);
}

#[test]
fn a_task_that_kills_each_of_its_owners_is_refused_after_sixteen_at_most() {
    for width in 1..=9 {
        let mut state = State::sample(9);
        state.send(1).unwrap();
        let mut deaths = 0;
        while !state.shown(0).0.is_final() {
            let gang = Vec::from_iter(state.members.keys().copied().take(width));
            let run = state.run_of((1, 0)).unwrap_or_else(|| state.place(0, &gang));
            state.repair(run);
            state.take(Command::Join(member(state.first_heir(run) + 10))).unwrap();
            deaths += 1;
            let mut refusals =
                admit(state.nodes(), &state.absent(state.now), state.queues(state.now), &Cuts::new());
            refusals.retain(|decision| matches!(decision, Decision::Refuse { .. }));
            state.take(Command::Admit(refusals)).unwrap();
            assert!(deaths <= 16, "on {width} nodes");
        }
        assert!(deaths >= 8 && state.shown(0).0 == EvaluationState::Failed(Failure::KeptDying));
    }
}

#[test]
fn a_run_is_blamed_only_for_the_deaths_since_it_last_came_further() {
    let mut state = State::sample(3);
    state.send(1).unwrap();
    let run = state.place(0, &[1, 2, 3]);
    let outlives = |rank: &u64| {
        state.take(Command::Headway { run, rank: *rank.min(&40) }).unwrap();
        state.repair(run);
        state.take(Command::Join(member(state.first_heir(run) + 10))).unwrap();
        state.run_of((1, 0)) == Some(run)
    };
    let deaths = (1..100).take_while(outlives).count();
    assert!((40..48).contains(&deaths), "it started over after {deaths} deaths");
}

#[test]
fn cuts_restart_a_run_that_cannot_be_repaired_only_so_often() {
    let mut state = State::sample(3);
    state.send(1).unwrap();
    for _ in 0..9 {
        let run = state.place(0, &[1]);
        assert_eq!(state.run_of((1, 0)), Some(run));
        state.take(Command::Exclude { run, member: 1 }).unwrap();
    }
    assert_eq!(state.shown(0), (EvaluationState::Failed(Failure::CutOff), 0));
}

#[test]
fn a_silent_member_is_awaited_if_an_heir_would_lack_room_or_half_the_gang_has_gone() {
    let mut state = State::sample(4);
    let [roomy, lone] = [&[1, 2, 3, 4][..], &[1]].map(|gang| state.launch(gang));
    state.send_for(1, 3);
    state.place(2, &[1, 2, 3, 4]);
    assert_eq!(state.runs_that_need_not_await(1, false), [roomy]);
    assert_eq!(state.runs_that_need_not_await(1, true), [roomy, lone]);
    [2, 3].into_iter().for_each(|member| drop(state.take(Command::Exclude { run: roomy, member })));
    assert_eq!(state.runs_that_need_not_await(1, false), [0; 0]);
}
