//! What one run still has on its way to each peer. On a slow link that tells a late answer from a lost one.

use std::sync::Arc;

use transport::Receipt;

/// A link is backed up once it has had one [kind](Load) of the run's parcels on its way for this many ticks. A run that is stuck keeps
/// asking again, so notes get long enough for slow acknowledgements.
const BACKED_UP: [u32; 3] = [24, 24, 8];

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

/// For each peer, how many ticks in a row each kind has been on its way there.
pub(crate) struct Backlogs(pub Vec<[u32; 3]>);

impl Backlogs {
    /// Lets time pass, and returns whether any link is backed up.
    pub fn tick(&mut self, links: &[Arc<Link>]) -> bool {
        for (ticks, link) in self.0.iter_mut().zip(links) {
            for (ticks, receipt) in ticks.iter_mut().zip(&link.receipts) {
                *ticks = if receipt.is_awaited() { *ticks + 1 } else { 0 };
            }
        }
        self.0.iter().any(|ticks| ticks.iter().zip(BACKED_UP).any(|(&ticks, most)| ticks >= most))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn questions_that_take_three_seconds_are_no_backlog_and_tiles_are() {
        let is_backed_up = |load, ticks| {
            let (links, mut backlogs) = ([Arc::new(Link::default())], Backlogs(vec![[0; 3]]));
            let _on_its_way = links[0].receipt(load);
            (0..ticks).any(|_| backlogs.tick(&links))
        };
        assert!(!is_backed_up(Load::Repeats, 12) && is_backed_up(Load::Bulk, 12));
        assert!(is_backed_up(Load::Repeats, 28) && is_backed_up(Load::Notes, 28));
    }
}
