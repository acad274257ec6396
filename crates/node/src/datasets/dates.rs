//! The *date* of a copy: where the ledger's log stood when the copy was last saved.
//!
//! After a recovery, a file that the record does not want was either deleted, or uploaded in the part of the log that is
//! lost. Only its date tells which. That is an extended attribute, so it is synced and erased with the file. A copy that has
//! none, as on a file system without such attributes, is [set aside](super::superseded).

use std::fs::File;
use std::io;
use std::time::Duration;

use ledger::{Ledger, Position};
use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use tokio::time::timeout;

const ATTRIBUTE: &str = "user.cholla.saved";
const PATIENCE: Duration = Duration::from_secs(2);

/// The date for a copy that has been asked for, unless no leader answers.
pub(super) async fn now(ledger: &Ledger) -> Option<Position> {
    timeout(PATIENCE, Box::pin(ledger.position())).await.ok()?.ok()
}

pub(super) fn read(file: &File) -> Option<Position> {
    let mut bytes = [0; 64];
    let length = fgetxattr(file, ATTRIBUTE, &mut bytes).ok()?;
    postcard::from_bytes(&bytes[..length]).ok()
}

/// Fails only if the file is left with a date that may be too early.
pub(super) fn advance(file: &File, date: Option<Position>) -> io::Result<()> {
    let before = read(file);
    let write = |date| {
        let bytes = postcard::to_stdvec(&date).expect("it is plain data");
        before >= Some(date) || fsetxattr(file, ATTRIBUTE, &bytes, XattrFlags::empty()).is_ok()
    };
    if date.is_some_and(write) || before.is_none() { Ok(()) } else { Ok(fremovexattr(file, ATTRIBUTE)?) }
}
