//! Keeping the record small enough for its voters' memory, whatever the number of analysts.

use super::{Command, Order, State};
use crate::Error;
use crate::record::{FitId, FitState, Member, Upload};

/// Encoded, the record may take this fraction of the smallest voter's memory for work. A voter has it about four times over:
/// as it is used, in the last snapshot, in the next, and on its way to the disk.
const FRACTION: u64 = 8;
/// No limit is lower, since the fixed allowance has room for this.
const LEAST_LIMIT: u64 = 4 << 20;
/// The last quarter is kept for analysts who have less than this fraction of the limit.
const MODEST: u64 = 128;
/// About what a fit or a file takes, beside a search's options and result.
const ENTRY_BYTES: u64 = 256;
/// A file counts for this much more. It has several small sets, which take about a kilobyte in memory and next to nothing encoded.
const FILE_BYTES: u64 = 384;

/// A recent measure of the record.
#[derive(Debug, Clone, Copy, Default)]
pub struct Size {
    /// What it takes when it is encoded, once the open fits have their results, and what its files count for beyond that.
    pub bytes: u64,
    /// Later fits are not counted.
    last_fit: FitId,
}

impl State {
    /// This goes through the whole record, which is too slow to do for each request.
    pub fn measure(&self) -> Size {
        let open = self.fits.values().filter(|it| it.state == FitState::Open);
        let bytes = crate::stored::length(self) as u64 + open.map(|it| it.record_bytes).sum::<u64>();
        Size { bytes: bytes + FILE_BYTES * self.files.len() as u64, last_fit: self.last_fit }
    }

    /// Refuses a new fit, dataset or part that the record has no room for.
    /// Evaluations go to the disk, so fits that are open go on.
    pub fn check_room_for(&self, command: &Command, size: Size) -> Result<(), Error> {
        use Order::*;
        let voters = self.voters.iter().filter_map(|voter| self.member_at(voter));
        let limit = |voter: &Member| (voter.profile.memory / FRACTION).max(LEAST_LIMIT);
        let most_bytes = voters.map(limit).min().unwrap_or(u64::MAX);
        let (caller, order) = match command {
            Command::Client { caller, order, .. } => (Some(caller.clone()), order),
            Command::Bearer { token, order, .. } => (self.tokens.authenticate(token), order),
            _ => return Ok(()),
        };
        let coming_files = match order {
            CreateFit { .. }
            | CreateSearch { .. }
            | LendFit { .. }
            | RecordDataset(Upload { result_of: None, .. }) => 0,
            OpenUpload(new) => new.parts as u64,
            // A part that comes again restores its copies.
            RecordPart(part, _) if self.files.get(&part.hash).is_none_or(|file| !file.is_wanted()) => 0,
            _ => return Ok(()),
        };
        let newer = self.fits.range(size.last_fit + 1..).map(|(_, it)| it.record_bytes);
        let bytes = size.bytes + newer.sum::<u64>() + coming_files * (ENTRY_BYTES + FILE_BYTES);
        let is_modest = || caller.is_none_or(|caller| self.has_at_most(&caller.owner, most_bytes / MODEST));
        if bytes <= most_bytes / 4 * 3 || bytes <= most_bytes && is_modest() {
            Ok(())
        } else {
            Err(Error::RecordFull { most_bytes })
        }
    }

    fn has_at_most(&self, owner: &str, bytes: u64) -> bool {
        let fits = self.fits.values().filter(|it| it.owner == owner).map(|it| ENTRY_BYTES + it.record_bytes);
        let datasets = self.datasets_from(1).filter(|(_, it)| it.owner == owner);
        let datasets = datasets.filter(|(_, it)| !it.deleted).map(|(_, it)| {
            let files = self.with_parts(it.hash).count() as u64;
            files * (ENTRY_BYTES + FILE_BYTES) + crate::stored::length(&it.doubts) as u64
        });
        let uploads = self.unfinished.values().filter(|it| it.owner == owner);
        let uploads = uploads.map(|it| it.parts.iter().flatten().count() as u64 * (ENTRY_BYTES + FILE_BYTES));
        fits.chain(datasets).chain(uploads).try_fold(bytes, u64::checked_sub).is_some()
    }
}
