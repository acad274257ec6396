//! What one run still has on its way to each peer. On a slow link that tells a late answer from a lost one.

use std::sync::Arc;

use transport::Receipt;

/// A link is backed up once it has had something of the run's on its way for this many ticks.
const BACKED_UP: u32 = 8;

/// The kinds of parcel, each with a receipt of its own.
#[derive(Clone, Copy)]
pub(crate) enum Load {
    Notes,
    /// Notes that ask again.
    Repeats,
    /// Tiles, and notes that are as long.
    Bulk,
}

#[derive(Default)]
pub(crate) struct Link {
    receipts: [Receipt; 3],
}

impl Link {
    pub fn receipt(&self, load: Load) -> Receipt {
        self.receipts[load as usize].clone()
    }

    pub fn carries(&self, load: Load) -> bool {
        self.receipts[load as usize].is_awaited()
    }
}

/// For each peer, how many ticks in a row something has been on its way there.
pub(crate) struct Backlogs(pub Vec<u32>);

impl Backlogs {
    /// Lets time pass, and returns whether any link is backed up.
    pub fn tick(&mut self, links: &[Arc<Link>]) -> bool {
        for (ticks, link) in self.0.iter_mut().zip(links) {
            *ticks = if link.receipts.iter().any(Receipt::is_awaited) { *ticks + 1 } else { 0 };
        }
        self.0.iter().any(|&ticks| ticks >= BACKED_UP)
    }
}
