//! Moving settled evaluations out of the record, onto pages that the voters keep on disk.
//!
//! A page holds consecutive evaluations of one fit, or some [keys](super::keys) of one owner, and never changes. The record keeps only its name.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Place, Reply, State};
use crate::record::*;
use crate::stored::{decode_page, encode_page};

/// A page is closed once it is this long. Reading one evaluation reads its whole page.
const PAGE_BYTES: usize = 64 << 10;
/// Pages behind one reply to a listing.
const PAGES_LISTED: usize = 16;

/// Names a page alike on every voter, unless two releases with different encodings have each made it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageId {
    /// Never reused.
    pub number: u64,
    pub checksum: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub id: PageId,
    pub bytes: Bytes,
}

impl Page {
    pub fn is_intact(&self) -> bool {
        self.id.checksum == XxHash3_64::oneshot(&self.bytes)
    }
}

/// The pages that a record needs.
#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// In order.
    pub pages: Vec<PageId>,
    made: u64,
}

impl Manifest {
    /// Whether neither this record nor any later one needs the page. The checksum is ignored, because the leader may
    /// be sending a snapshot that names the same page as another release encoded it.
    pub fn has_dropped(&self, page: &PageId) -> bool {
        page.number < self.made && self.pages.binary_search_by_key(&page.number, |kept| kept.number).is_err()
    }
}

/// A reply that has yet to be read from disk.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Reference {
    pub pages: Vec<PageId>,
    seq: u64,
    /// For a listing, the fit's number of evaluations.
    listed_to: Option<u64>,
}

impl Reference {
    /// The reply, given the pages that it names.
    pub fn resolve(&self, pages: &[Page]) -> Option<Reply> {
        let decoded = pages.iter().map(|page| decode_page(&page.bytes).ok());
        let decoded: Vec<_> = decoded.collect::<Option<_>>()?;
        let mut wanted = decoded.into_iter().flatten().filter(|evaluation| evaluation.seq >= self.seq);
        let Some(end) = self.listed_to else { return wanted.next().map(Reply::Evaluation) };
        let listed = Vec::from_iter(wanted);
        let more = listed.last()?.seq + 1 < end;
        Some(Reply::Evaluations((listed, more)))
    }
}

impl State {
    /// Puts every evaluation whose outcome shows on a page.
    pub(super) fn shelve(&mut self) {
        for fit in std::mem::take(&mut self.unshelved) {
            while self.series(fit).shelved < self.series(fit).settled {
                self.shelve_page(fit);
            }
        }
        self.unshelved_bytes = 0;
    }

    pub fn has_many_keys(&self) -> bool {
        self.keys.are_many()
    }

    pub(super) fn shelve_keys(&mut self) {
        let mut keys = std::mem::take(&mut self.keys);
        keys.shelve(|bytes| self.make_page(bytes));
        self.keys = keys;
    }

    fn make_page(&mut self, bytes: Bytes) -> PageId {
        let id = PageId { number: self.pages_made, checksum: XxHash3_64::oneshot(&bytes) };
        self.pages_made += 1;
        self.new_pages.push(Page { id, bytes });
        id
    }

    fn shelve_page(&mut self, fit: FitId) {
        let (first, settled) = (self.series(fit).shelved, self.series(fit).settled);
        let evaluations = self.list_up_to(PAGE_BYTES, fit, first..settled);
        let id = self.make_page(encode_page(&evaluations));
        let series = self.series_mut(fit);
        series.pages.push((first, id));
        series.shelved += evaluations.len() as u64;
        series.steps.drain(..evaluations.len());
        series.steps.shrink_to_fit();
    }

    /// Where to read an evaluation, or a listing that begins with it, unless it is still in the record.
    pub(super) fn reference(&self, (fit, seq): Place, is_listing: bool) -> Option<Reply> {
        let series = Some(self.series(fit)).filter(|series| seq < series.shelved)?;
        let first = series.pages.partition_point(|&(first, _)| first <= seq) - 1;
        let pages = series.pages[first..].iter().take(if is_listing { PAGES_LISTED } else { 1 });
        let listed_to = is_listing.then(|| series.submitted());
        Some(Reply::Shelved(Reference { pages: pages.map(|&(_, id)| id).collect(), seq, listed_to }))
    }

    /// Roughly what shelving would take out of the record.
    pub fn unshelved_bytes(&self) -> usize {
        self.unshelved_bytes
    }

    /// The pages made since this was last called. They must reach the disk no later than a snapshot does.
    pub fn take_pages(&mut self) -> Vec<Page> {
        std::mem::take(&mut self.new_pages)
    }

    pub fn manifest(&self) -> Manifest {
        let mut pages =
            Vec::from_iter(self.fits.values().flat_map(|series| &series.pages).map(|&(_, id)| id));
        pages.extend(self.keys.pages());
        pages.sort_unstable();
        Manifest { pages, made: self.pages_made }
    }
}
