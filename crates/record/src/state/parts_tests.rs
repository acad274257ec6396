//! Datasets in parts: what keeps a part, what it costs, and where it goes.

use itertools::Itertools;
use proptest::prelude::*;

use super::spread_tests::member;
use super::*;
use crate::placement::{STRIPES, team_size};
use crate::quota::Resource;

const MIB: u64 = 1 << 20;

fn analyst(name: &str) -> Caller {
    Caller { owner: name.into(), role: Role::Analyst }
}

fn cluster(nodes: u64, zones: Option<u64>, quota: u64) -> State {
    let mut state = State::of((0..nodes).map(|id| member(id, zones.map(|zones| id % zones))));
    state.copy_all();
    state.obey_leader(Command::OpenAccounts([(Resource::Storage, quota)].into()));
    state
}

impl State {
    fn on_behalf_of(&mut self, name: &str, order: Order) -> Outcome {
        let (caller, key) = (analyst(name), Key::Drawn(self.index.into()));
        self.apply(self.index + 1, 0, None, Command::Client { caller, key, order, lookup: Lookup::default() })
    }

    fn open_parts(&mut self, name: &str, parts: usize) -> UploadId {
        let new = NewUpload { parts, most_rows: usize::MAX, loan: None };
        let Ok(Reply::Upload(progress)) = self.on_behalf_of(name, Order::OpenUpload(new)) else { panic!() };
        progress.id
    }

    /// The file has 1 MiB, and ten rows at sites of its own.
    fn send_part(&mut self, name: &str, (upload, number): (UploadId, usize), content: u8) -> Outcome {
        let query = Query::PartTargets(analyst(name), upload, number);
        let Reply::Targets(targets, _) = self.answer(&query, ([0; 4], 0).into())? else { panic!() };
        let (hash, holders) = ([content; 32], targets.iter().take(COPIES).map(|it| it.disk).collect());
        let file =
            Upload { hash, n: 10, size: MIB, holders, era: self.expect_upload(hash), ..Upload::default() };
        let sketch = (0..10).map(|row| 10 * u64::from(content) + row).collect();
        let sent = self.on_behalf_of(
            name,
            Order::RecordPart(file, Part { upload, number, header: Some([0; 32]), sketch }),
        );
        self.drop_upload(hash);
        sent
    }

    fn upload_parts(&mut self, name: &str, contents: &[u8]) -> Result<Dataset, Error> {
        let id = self.open_parts(name, contents.len());
        for (number, &content) in contents.iter().enumerate() {
            self.send_part(name, (id, number), content)?;
        }
        let Reply::Dataset(dataset) = self.on_behalf_of(name, Order::FinishUpload(id, None))? else {
            panic!()
        };
        Ok(dataset)
    }

    fn storage_of(&self, name: &str) -> u64 {
        self.show_quotas(&analyst(name)).accounts[name].used.get(&Resource::Storage).copied().unwrap_or(0)
    }
}

#[test]
fn a_dataset_is_sent_again_under_a_full_quota_and_counts_the_sites_that_its_parts_share() {
    let mut state = cluster(5, None, 3 * MIB);
    let first = state.upload_parts("ann", &[1, 2, 1]).unwrap();
    assert_eq!((first.n, first.repeats, first.size, first.sound_copies()), (30, 10, 3 * MIB, COPIES));
    assert_eq!(state.surplus(&[([1; 32], 1)]), [[1; 32]]);
    assert_eq!(state.upload_parts("ann", &[1, 2, 1]).unwrap().id, first.id);
    assert!(matches!(state.upload_parts("ann", &[2, 1]), Err(Error::OverQuota { .. })));
    assert!(matches!(state.upload_parts("ann", &[3, 1]), Err(Error::OverQuota { .. })));
    // The refused upload still has both parts, which were free only while the dataset had them.
    state.on_behalf_of("ann", Order::DeleteDataset(first.id)).unwrap();
    assert_eq!(state.storage_of("ann"), 2 * MIB);
    assert_eq!(state.surplus(&[([2; 32], MIB), ([1; 32], 1)]), [[1; 32]]);
}

#[test]
fn an_outline_has_the_copies_of_its_weakest_part() {
    let mut state = cluster(5, None, u64::MAX);
    let dataset = state.upload_parts("ann", &[1, 2, 3]).unwrap();
    state.order_repair(dataset.parts[1].sources[0].id, [2; 32]);
    let listed =
        |name| match state.answer(&Query::Outlines { caller: analyst(name), from: 1 }, ([0; 4], 0).into()) {
            Ok(Reply::Datasets(page)) => {
                Vec::from_iter(page.iter().map(|it| (it.id, it.n, it.parts.len(), it.sound_copies())))
            }
            other => panic!("{other:?}"),
        };
    assert_eq!((listed("ann"), listed("bob")), (vec![(dataset.id, 30, 1, COPIES - 1)], vec![]));
}

#[test]
fn the_end_of_a_loan_charges_the_parts_that_its_datasets_had_kept_free() {
    let mut state = cluster(5, None, u64::MAX);
    for contents in [[1, 2], [3, 4]] {
        let id = state.upload_parts("ann", &contents).unwrap().id;
        state.note_loan(id, true, Some(7));
    }
    let upload = state.open_parts("ann", 3);
    [1, 3]
        .into_iter()
        .enumerate()
        .for_each(|(nth, it)| drop(state.send_part("ann", (upload, nth), it).unwrap()));
    assert_eq!(state.storage_of("ann"), 4 * MIB);
    state.on_behalf_of("ann", Order::EndLoan(7)).unwrap();
    assert_eq!((state.storage_of("ann"), state.recharges), (2 * MIB, None));
}

#[test]
fn a_fit_keeps_no_part_of_its_deleted_dataset_in_the_record() {
    let mut state = cluster(5, None, u64::MAX);
    let parts_after_forgetting = |state: &mut State| {
        state.obey_leader(Command::Forget { remains: state.remains() });
        Vec::from_iter((1..=4).filter(|&content| state.files.contains_key(&[content; 32])))
    };
    let fit_and_delete = |state: &mut State, dataset| {
        state.on_behalf_of("ann", Order::CreateFit { dataset, spec: None }).unwrap();
        state.on_behalf_of("ann", Order::DeleteDataset(dataset)).unwrap();
    };
    state.upload_parts("bob", &[3, 4]).unwrap();
    let first = state.upload_parts("ann", &[1, 2, 3]).unwrap().id;
    fit_and_delete(&mut state, first);
    assert_eq!(parts_after_forgetting(&mut state), [1, 2, 3, 4], "an earlier log is replayed as it was");
    state.obey_leader(Command::AdoptFormat20);
    assert_eq!(parts_after_forgetting(&mut state), [3, 4]);
    assert_eq!(state.show_fit(1).n, 30);
    state.on_behalf_of("ann", Order::DeleteDataset(first)).unwrap();

    let second = state.upload_parts("ann", &[1, 2, 3]).unwrap().id;
    assert_eq!(parts_after_forgetting(&mut state), [1, 2, 3, 4]);
    state.obey_leader(Command::TakeHold(7));
    fit_and_delete(&mut state, second);
    assert_eq!(parts_after_forgetting(&mut state), [1, 2, 3, 4]);
    assert_eq!(state.show_held(7, second).unwrap().parts.len(), 3);
    state.obey_leader(Command::ReleaseHold(7));
    assert_eq!(parts_after_forgetting(&mut state), [3, 4]);
}

#[test]
fn a_part_that_has_lost_its_disks_is_missing_again() {
    let mut state = cluster(9, None, u64::MAX);
    let id = state.open_parts("ann", 2);
    state.send_part("ann", (id, 0), 1).unwrap();
    assert_eq!(state.on_behalf_of("ann", Order::FinishUpload(id, None)), Err(Error::PartMissing { part: 2 }));
    let holders = Vec::from_iter(state.files[&[1; 32]].holders.iter().copied());
    state.obey_leader(Command::Evict(holders));
    state.send_part("ann", (id, 1), 2).unwrap();
    assert!(state.show_upload(id, absences::RESTART - 1).unwrap().missing.is_empty());
    assert_eq!(state.show_upload(id, absences::RESTART).unwrap().missing, [0]);
    assert_eq!(state.on_behalf_of("ann", Order::FinishUpload(id, None)), Err(Error::TooFewCopies));
    assert_eq!(state.send_part("ann", (id, 0), 3), Err(Error::PartDiffers));
    state.send_part("ann", (id, 0), 1).unwrap();
    state.on_behalf_of("ann", Order::FinishUpload(id, None)).unwrap();
}

#[test]
fn a_large_dataset_is_no_likelier_to_be_lost_than_one_file_however_often_it_is_repaired() {
    const NODES: u64 = 24;
    for (parts, zones) in [(16, None), (200, None), (200, Some(3))] {
        let mut state = cluster(NODES, zones, u64::MAX);
        state.upload_parts("ann", &Vec::from_iter(0..parts)).unwrap();
        for lost in 0..NODES {
            while state.copy_all() > 0 {}
            let teams = state.teams();
            assert!(teams.iter().all(|team| team.len() >= team_size(parts.into())));
            // A part may have spare copies, so only the least teams count.
            let within = |a: &Vec<_>, b: &Vec<_>| a != b && a.iter().all(|it| b.contains(it));
            let least = Vec::from_iter(teams.iter().filter(|team| !teams.iter().any(|it| within(it, team))));
            assert!(least.len() <= STRIPES, "{teams:?}");
            let chance = |size: usize| {
                (0..size as u64).map(|nth| (8 - nth) as f64 / (NODES - nth) as f64).product::<f64>()
            };
            assert!(least.iter().map(|team| chance(team.len())).sum::<f64>() <= chance(COPIES), "{teams:?}");
            state.obey_leader(Command::Join(member(1000 + lost, zones.map(|zones| lost % zones))));
        }
    }
}

#[derive(Clone, Debug)]
enum Step {
    Open(usize),
    Send(usize, usize, u8),
    Finish(usize),
    Cancel(usize),
    Delete(DatasetId),
    Hold,
    Release,
    Forget,
}

fn step() -> impl Strategy<Value = (bool, Step)> {
    let step = prop_oneof![
        2 => (1..4usize).prop_map(Step::Open),
        12 => (0..3usize, 0..3usize, 0..4u8).prop_map(|(upload, part, content)| Step::Send(upload, part, content)),
        4 => (0..3usize).prop_map(Step::Finish),
        1 => (0..3usize).prop_map(Step::Cancel),
        3 => (1..5u64).prop_map(Step::Delete),
        1 => Just(Step::Hold),
        1 => Just(Step::Release),
        1 => Just(Step::Forget),
    ];
    (prop::bool::weighted(0.8), step)
}

proptest! {
    #[test]
    fn exactly_the_parts_that_something_needs_are_kept(steps in prop::collection::vec(step(), 1..120)) {
        let (mut state, all) = (cluster(4, None, 9 * MIB), Vec::from_iter((0..4).map(|content| [content; 32])));
        for (is_ann, step) in steps {
            let name = if is_ann { "ann" } else { "bob" };
            let own = state.show_uploads(&analyst(name), 0);
            let upload = |nth: usize| own.get(nth % own.len().max(1)).map_or(0, |it| it.id);
            match step {
                Step::Open(parts) => _ = state.open_parts(name, parts),
                Step::Send(nth, part, content) => _ = state.send_part(name, (upload(nth), part), content),
                Step::Finish(nth) => _ = state.on_behalf_of(name, Order::FinishUpload(upload(nth), None)),
                Step::Cancel(nth) => _ = state.on_behalf_of(name, Order::CancelUpload(upload(nth))),
                Step::Delete(id) => _ = state.on_behalf_of(name, Order::DeleteDataset(id)),
                Step::Hold => state.obey_leader(Command::TakeHold(1)),
                Step::Release => state.obey_leader(Command::ReleaseHold(1)),
                Step::Forget => state.obey_leader(Command::Forget { remains: state.remains() }),
            }
            let living = state.datasets_from(1).filter(|it| !it.1.deleted).map(|(id, _)| state.show_dataset(id)).collect_vec();
            prop_assert!(living.iter().all(|dataset| dataset.sound_copies() >= COPIES));
            let spared = state.spared_datasets().map(|id| state.show_held(1, id).unwrap()).collect_vec();
            prop_assert!(spared.iter().all(|dataset| dataset.sound_copies() >= COPIES));
            let of_datasets = living.iter().chain(&spared).flat_map(Dataset::files).map(|file| file.hash);
            let needed = BTreeSet::from_iter(of_datasets.chain(state.unfinished.values().flat_map(|it| it.parts.clone()).flatten()));
            let unneeded = all.iter().copied().filter(|hash| !needed.contains(hash)).collect_vec();
            prop_assert_eq!(state.condemned(&all, true), unneeded);

            let mut restored = state.clone();
            restored.move_onto(7);
            let kept = BTreeSet::from_iter(living.iter().flat_map(Dataset::files).map(|file| file.hash));
            prop_assert!(restored.files_in_use().keys().eq(&kept) && restored.held_by(7).iter().eq(&kept));
            let stored = living.iter().filter(|it| it.owner == name).map(|it| it.size).sum::<u64>();
            prop_assert_eq!(restored.storage_of(name), stored);
        }
    }
}

#[test]
fn the_leader_looks_at_every_file_only_after_a_part_that_leaves_a_copy_missing() {
    let mut state = cluster(5, None, 100 * MIB);
    let (upload, before) = (state.open_parts("ann", 4), state.copies_disturbed());
    for number in [2, 0, 1] {
        state.send_part("ann", (upload, number), number as u8).unwrap();
    }
    assert_eq!((state.missing_copies().count(), state.copies_disturbed()), (0, before));

    let holders = state.files[&[0; 32]].holders.iter().copied().take(2).collect();
    let file = Upload { hash: [3; 32], holders, era: state.expect_upload([3; 32]), ..Upload::default() };
    let part = Part { upload, number: 3, header: Some([0; 32]), sketch: Vec::new() };
    state.on_behalf_of("ann", Order::RecordPart(file, part)).unwrap();
    assert!(state.missing_copies().count() == 1 && state.copies_disturbed() > before);
}
