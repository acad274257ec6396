//! What can befall the machines' disks, and what must be found on them.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ledger::Dataset;
use rand::random_range;

use super::{Node, World, any, tell};
use crate::disk::Fault;
use crate::history::operator;
use crate::tables::{self, Table, tables};

const DATASETS: &str = "datasets";
const SET_ASIDE: &str = "datasets.superseded";

/// The files of a data folder, by their paths within it.
pub struct OldFolder(Vec<(PathBuf, Vec<u8>)>);

/// What an operator removes of a data folder, before copying another over it.
#[derive(Debug, Clone, Copy)]
pub enum Clearing {
    Nothing,
    Datasets,
    All,
}

/// Faults.
impl World {
    pub fn slow_down_syncs(&mut self, node: Node, millis: u64) {
        tell(format_args!("slow the syncs of {node} to {millis} ms"));
        self.machines[node].sync_delay = Duration::from_millis(millis);
    }

    /// The `fault` comes after up to `most` more calls. A [halt](Fault::Halt) kills the node, or cuts its power.
    pub fn plant(&mut self, node: Node, fault: Fault, most: u32) {
        // A node that cannot read its folder at the start is tried on real disks.
        if self.machines[node].ledger().is_some() {
            let calls = random_range(1..=most);
            tell(format_args!("{fault:?} on {node} after {calls} calls"));
            self.machines[node].disk.fault = Some((fault, calls));
        }
    }

    /// The same, but it counts and befalls only calls on the files of datasets.
    pub fn plant_among_the_datasets(&mut self, node: Node, fault: Fault, most: u32) {
        self.plant(node, fault, most);
        self.machines[node].disk.spares_the_ledger = true;
    }

    pub fn mend_the_disks(&mut self) {
        for machine in &mut self.machines {
            machine.disk.mend();
            machine.sync_delay = Duration::ZERO;
        }
    }

    /// All at one moment, even if the node is running.
    pub fn copy_folder(&mut self, node: Node) -> OldFolder {
        tell(format_args!("copy the folder of {node}"));
        let dir = &self.machines[node].dir;
        let files_in = |part| {
            let entries = fs::read_dir(dir.join(part)).into_iter().flatten().flatten();
            entries
                .filter_map(move |it| Some((Path::new(part).join(it.file_name()), fs::read(it.path()).ok()?)))
        };
        OldFolder(["", DATASETS].into_iter().flat_map(files_in).collect())
    }

    /// For a node that is stopped. Files that are still there are written in place.
    pub fn put_back(&mut self, node: Node, old: &OldFolder, clearing: Clearing) {
        tell(format_args!("give {node} a copied folder, clearing {clearing:?}"));
        let machine = &mut self.machines[node];
        machine.disk.take_all_for_synced();
        match clearing {
            Clearing::Nothing => {}
            Clearing::Datasets => drop(fs::remove_dir_all(machine.dir.join(DATASETS))),
            Clearing::All => fs::remove_dir_all(&machine.dir).unwrap(),
        }
        fs::create_dir_all(machine.dir.join(DATASETS)).unwrap();
        old.0.iter().for_each(|(path, bytes)| fs::write(machine.dir.join(path), bytes).unwrap());
    }

    /// Of machines that are running or not.
    pub fn cut_the_power(&mut self, nodes: &[Node]) {
        self.kill(nodes);
        tell(format_args!("cut the power of {nodes:?}"));
        nodes.iter().for_each(|&node| self.machines[node].disk.lose_power());
    }
}

/// Tables, and what the disks must have.
impl World {
    /// No fault here damages what has been synced.
    pub(super) fn expect_sound_ledgers(&self) {
        for machine in &self.machines {
            assert!(
                !machine.dir.join("ledger.damaged").exists(),
                "the ledger of {} was damaged",
                machine.number
            );
        }
    }

    /// Returns within moments of the acknowledgement.
    pub fn upload(&mut self, table: Table) {
        tell(format_args!("upload table {table}"));
        self.until("a table was uploaded", |world| {
            let node = any(&world.running());
            let files = world.machines[node].files().cloned();
            files.is_some_and(|files| world.ask(node, async move |_| tables::upload(&files, table).await))
        });
    }

    /// The node has a copy in memory, and now gets round to saving it.
    pub fn keep_a_spare_copy(&mut self, node: Node, table: Table) {
        tell(format_args!("have {node} save a copy of table {table}"));
        let files = self.machines[node].files().expect("it is running").clone();
        drop(self.machines[node].spawn(async move { files.keep_a_spare_copy(tables::text(table)).await }));
    }

    /// Returns once that is acknowledged, and does not wait for the files to go.
    pub fn delete_a_table(&mut self, table: Table) {
        tell(format_args!("delete table {table}"));
        let (id, _) = tables().kept.extract_if(.., |_, kept| *kept == table).next().expect("it was uploaded");
        self.until("a table was deleted", |world| {
            world
                .ask(any(&world.running()), async move |it| {
                    it.delete_dataset(&operator("auditor"), None, id).await
                })
                .is_ok()
        });
    }

    fn copies(&self, table: Table, folder: &str) -> usize {
        self.machines.iter().filter(|machine| tables::is_in(&machine.dir.join(folder), table)).count()
    }

    /// Every dataset that was acknowledged must be on two disks.
    pub fn expect_copies(&self) {
        for (id, &table) in &tables().kept {
            let copies = self.copies(table, DATASETS);
            assert!(copies >= 2, "dataset {id}, which is table {table}, has {copies} copies");
        }
    }

    pub fn expect_set_aside(&self, table: Table) {
        assert!(self.copies(table, SET_ASIDE) > 0, "the last copy of table {table} was erased");
    }

    /// Stops the clients, deletes every dataset, mends the disks, and waits until no node has a file of one.
    pub fn delete_all_tables(&mut self) {
        tell("delete all tables");
        tables().is_idle = true;
        let kept = std::mem::take(&mut tables().kept);
        self.until("the datasets were listed", |world| {
            let listed =
                world.ask(any(&world.members), async |it| it.datasets(&operator("auditor"), 1).await);
            let has_all = |listed: Vec<Dataset>| kept.keys().all(|&id| listed.iter().any(|it| it.id == id));
            listed.map(|listed| assert!(has_all(listed), "one of {kept:?} was lost")).is_ok()
        });
        self.until("the deleted tables were gone", |world| {
            let are_deleted = world.ask(any(&world.members), async |ledger| {
                let left = ledger.datasets(&operator("auditor"), 1).await;
                for dataset in left.iter().flatten() {
                    drop(ledger.delete_dataset(&operator("auditor"), None, dataset.id).await);
                }
                left.is_ok_and(|left| left.is_empty())
            });
            world.pass(500);
            world.mend_the_disks();
            are_deleted && world.files_in(DATASETS).is_empty()
        });
    }

    pub fn expect_nothing_set_aside(&self) {
        assert_eq!(self.files_in(SET_ASIDE), [], "deleted tables were set aside");
    }

    /// Each with its node.
    fn files_in(&self, folder: &str) -> Vec<(Node, blake3::Hash)> {
        let of = |node: Node| {
            let entries = fs::read_dir(self.machines[node].dir.join(folder)).into_iter().flatten().flatten();
            entries.filter_map(move |it| {
                Some((node, blake3::Hash::from_hex(it.file_name().as_encoded_bytes()).ok()?))
            })
        };
        self.members.iter().copied().flat_map(of).collect()
    }
}
