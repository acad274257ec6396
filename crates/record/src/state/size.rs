//! Keeping the record small enough for its voters' memory, whatever the number of analysts.

use super::{Command, Order, State};
use crate::Error;
use crate::record::{FitState, Member, Upload};

/// Encoded, the record may take this fraction of the smallest voter's memory for work. A voter has it about four times over:
/// as it is used, in the last snapshot, in the next, and on its way to the disk.
const FRACTION: u64 = 8;
/// No limit is lower, since the fixed allowance has room for this.
const LEAST_LIMIT: u64 = 4 << 20;
/// The last quarter is kept for analysts who have less than this fraction of the limit.
const MODEST: u64 = 128;
/// About what a fit or a file takes, beside a search's options and result.
const ENTRY_BYTES: u64 = 256;

impl State {
    /// What it takes when it is encoded. This goes through all of it.
    pub fn encoded_bytes(&self) -> u64 {
        crate::stored::length(self) as u64
    }

    /// Refuses a new fit or dataset that a record of so many [`bytes`](Self::encoded_bytes) has no room for, once the open
    /// fits have their results.
    /// Evaluations go to the disk, so fits that are open go on.
    pub fn check_room_for(&self, command: &Command, bytes: u64) -> Result<(), Error> {
        use Order::*;
        let voters = self.voters.iter().filter_map(|voter| self.member_at(voter));
        let limit = |voter: &Member| (voter.profile.memory / FRACTION).max(LEAST_LIMIT);
        let most_bytes = voters.map(limit).min().unwrap_or(u64::MAX);
        let (caller, order) = match command {
            Command::Client { caller, order, .. } => (Some(caller.clone()), order),
            Command::Bearer { token, order, .. } => (self.tokens.authenticate(token), order),
            _ => return Ok(()),
        };
        let adds = matches!(
            order,
            CreateFit { .. }
                | CreateSearch { .. }
                | LendFit { .. }
                | RecordDataset(Upload { result_of: None, .. })
                | OpenUpload(_)
        );
        if !adds {
            return Ok(());
        }
        let of_fits = |are_open: bool| -> u64 {
            let fits = self.fits.values().filter(|it| (it.state == FitState::Open) == are_open);
            fits.map(|it| it.record_bytes).sum()
        };
        // Some fits may have ended since the record was measured.
        let bytes = bytes.max(of_fits(false)) + of_fits(true);
        let is_modest = || caller.is_none_or(|caller| self.bytes_of(&caller.owner) < most_bytes / MODEST);
        if bytes <= most_bytes / 4 * 3 || bytes <= most_bytes && is_modest() {
            Ok(())
        } else {
            Err(Error::RecordFull { most_bytes })
        }
    }

    fn bytes_of(&self, owner: &str) -> u64 {
        let fits = self.fits.values().filter(|it| it.owner == owner).map(|it| ENTRY_BYTES + it.record_bytes);
        let datasets = self.datasets_from(1).filter(|(_, it)| it.owner == owner);
        let files =
            datasets.filter_map(|(_, it)| self.files.get(&it.hash)).map(|it| 1 + it.parts.len() as u64);
        fits.sum::<u64>() + ENTRY_BYTES * files.sum::<u64>()
    }
}
