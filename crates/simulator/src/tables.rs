//! The load on nodes that keep real files: clients that upload a few tables again and again, and delete them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use ledger::{DatasetId, Ledger};
use node::simulated::Files;
use rand::seq::IteratorRandom;
use rand::{random, random_range};
use tokio::time::sleep;

use crate::history::operator;

/// So few that uploads and deletions of the same file keep meeting.
const TABLES: Table = 6;

pub type Table = u32;

pub struct Tables {
    /// The datasets that were acknowledged, and that nobody has begun to delete.
    pub kept: BTreeMap<DatasetId, Table>,
    /// Whether the clients have stopped.
    pub is_idle: bool,
    /// How many uploads have begun.
    begun: u64,
}

pub fn tables() -> MutexGuard<'static, Tables> {
    static STATE: Mutex<Tables> = Mutex::new(Tables { kept: BTreeMap::new(), is_idle: false, begun: 0 });
    STATE.try_lock().expect("the tables are not held while time passes")
}

pub fn text(table: Table) -> Vec<u8> {
    format!("x,y,value\n0,0,{table}\n").into()
}

/// Whether a `folder` has a sound copy of the table.
pub fn is_in(folder: &Path, table: Table) -> bool {
    fs::read(folder.join(blake3::hash(&text(table)).to_hex().as_str())).is_ok_and(|it| it == text(table))
}

/// Each upload is by an owner of its own, and so makes a new dataset. False if it was not acknowledged.
pub async fn upload(files: &Files, table: Table) -> bool {
    let owner = {
        let mut tables = tables();
        tables.begun += 1;
        operator(&tables.begun.to_string())
    };
    let uploaded = files.upload(&owner, text(table)).await;
    uploaded
        .inspect(|&id| assert!(tables().kept.insert(id, table).is_none(), "the id {id} came twice"))
        .is_ok()
}

/// Never returns. Counts the writes that this node has acknowledged.
pub async fn keep_busy(ledger: &Ledger, files: &Files, writes: &AtomicU64) {
    loop {
        sleep(Duration::from_millis(random_range(0..1000))).await;
        let (is_idle, count) = {
            let tables = tables();
            (tables.is_idle, tables.kept.len())
        };
        let has_written = if is_idle {
            ledger.end_loan(&operator("nobody"), random()).await.is_ok()
        } else if count > random_range(0..TABLES) as usize {
            let id = tables().kept.keys().copied().choose(&mut rand::rng()).expect("there is one");
            tables().kept.remove(&id);
            ledger.delete_dataset(&operator("auditor"), None, id).await.is_ok()
        } else {
            upload(files, random_range(0..TABLES)).await
        };
        writes.fetch_add(has_written.into(), Relaxed);
    }
}
