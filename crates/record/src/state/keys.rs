//! Idempotency keys: what each recent order came to.
//!
//! Only each owner's latest keys are in the record. The others are on [pages](super::shelf), and the record has a Bloom
//! filter of each. Applying a command cannot read a disk. So an order whose key may be on a page takes no effect, and names
//! the pages. The leader reads those, and proposes the order again with what it has found.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::{XxHash3_64, XxHash3_128};

use super::{Command, Key, Order, Page, PageId, Place};
use crate::compact::encode;
use crate::record::{DatasetId, FitId, Upload, UploadId};
use crate::stored;
use crate::{Error, Kind, Refusal};

/// Clients' keys kept for each owner, so that one owner's flood cannot push out another's.
const GIVEN_KEPT: usize = 100_000;
/// A node's own keys only have to outlive its retries.
const DRAWN_KEPT: usize = 10_000;
/// Keys are forgotten this many at a time.
const GENERATION: usize = 5_000;
/// An owner's keys of one kind go to a page once there are this many.
const SHELVED_FROM: usize = 1_000;
/// A filter has this many bytes for each key, and sets this many bits. One key in 2,000 then passes it by chance.
const FILTER_BYTES: usize = 2;
const FILTER_PROBES: u64 = 11;

/// What an order made or changed.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    Token(u64),
    Dataset(DatasetId),
    Fit(FitId),
    Evaluation(Place),
    Nothing,
    /// It was a [`Deletion`] of what was at work.
    AtWork,
    /// It was a [`Deletion`] of what did not exist.
    Missing(Kind),
    Upload(UploadId),
    /// It was refused, and so is whatever else comes under its key.
    Refused(Refusal),
}

/// An order to delete a fit or a dataset, under a client's key. If it is refused, it stays refused under that key: a
/// try that the client has given up may lie in a paused node, and must not erase what the client was told is still there.
/// From format 19, a [`Refusal`] of any other order lasts too.
pub struct Deletion {
    owner: String,
    key: Key,
    gist: u64,
}

impl Deletion {
    pub fn of(command: &Command) -> Option<Self> {
        let (Command::Client { caller, key, order, .. } | Command::Bearer { caller, key, order, .. }) =
            command
        else {
            return None;
        };
        matches!((key, order), (Key::Given(_), Order::DeleteFit(_) | Order::DeleteDataset(_))).then(|| Self {
            owner: caller.owner.clone(),
            key: key.clone(),
            gist: gist(order),
        })
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Keys {
    given: BTreeMap<String, Generations>,
    drawn: BTreeMap<String, Generations>,
    /// The keys before those, newest first.
    #[serde(default)]
    given_shelves: BTreeMap<String, VecDeque<Shelf>>,
    #[serde(default)]
    drawn_shelves: BTreeMap<String, VecDeque<Shelf>>,
}

/// A generation that is on a page.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Shelf {
    page: PageId,
    filter: Bytes,
}

impl Shelf {
    fn new(page: PageId, generation: &Generation) -> Self {
        let mut filter = vec![0; FILTER_BYTES * generation.0.len()];
        for (digest, _) in &generation.0 {
            probes(digest, filter.len()).for_each(|(byte, bit)| filter[byte] |= bit);
        }
        Self { page, filter: filter.into() }
    }

    fn may_have(&self, digest: &[u8; 16]) -> bool {
        probes(digest, self.filter.len()).all(|(byte, bit)| self.filter[byte] & bit != 0)
    }
}

/// The bits that stand for a key, in a filter of so many `bytes`.
fn probes(digest: &[u8; 16], bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let hashes = (0..FILTER_PROBES).map(|seed| XxHash3_64::oneshot_with_seed(seed, digest));
    hashes.map(move |hash| (((hash >> 3) % bytes as u64) as usize, 1 << (hash & 7)))
}

/// The pages that may have a key, newest first.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct KeyPages {
    pub pages: Vec<PageId>,
    digest: [u8; 16],
}

/// What the leader has read on those.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Lookup {
    /// The pages' numbers.
    searched: Vec<u64>,
    found: Option<(u64, Subject)>,
}

impl KeyPages {
    /// Given the pages that it names.
    pub fn search(&self, pages: &[Page]) -> Option<Lookup> {
        let mut found = None;
        for page in pages {
            found = found.or(stored::decode::<Generation>(&page.bytes).ok()?.get(&self.digest).copied());
        }
        Some(Lookup { searched: self.pages.iter().map(|page| page.number).collect(), found })
    }
}

/// Newest first. Only the newest changes, so a snapshot shares the rest.
type Generations = VecDeque<Arc<Generation>>;

/// Gists and subjects, in the order of their keys' digests. A tree would take twice the memory.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Generation(Vec<([u8; 16], (u64, Subject))>);

impl Generation {
    fn place(&self, digest: &[u8; 16]) -> Result<usize, usize> {
        self.0.binary_search_by(|(kept, _)| kept.cmp(digest))
    }

    fn get(&self, digest: &[u8; 16]) -> Option<&(u64, Subject)> {
        Some(&self.0[self.place(digest).ok()?].1)
    }

    fn insert(&mut self, digest: [u8; 16], value: (u64, Subject)) {
        match self.place(&digest) {
            Ok(place) => self.0[place].1 = value,
            Err(place) => self.0.insert(place, (digest, value)),
        }
        if self.0.len() == GENERATION {
            self.0.shrink_to_fit();
        }
    }
}

impl Keys {
    /// The pages that must be searched before the key is [recalled](Self::recall), unless the `lookup` has covered them.
    pub fn unsearched(&self, owner: &str, key: &Key, lookup: &Lookup) -> Option<KeyPages> {
        let (owners, digest) = (
            if matches!(key, Key::Given(_)) { &self.given_shelves } else { &self.drawn_shelves },
            digest(key),
        );
        let shelves = owners.get(owner).filter(|_| self.find(owner, key).is_none())?;
        let pages = Vec::from_iter(shelves.iter().filter(|it| it.may_have(&digest)).map(|it| it.page));
        pages.iter().any(|page| !lookup.searched.contains(&page.number)).then_some(KeyPages { pages, digest })
    }

    pub fn recall(
        &self,
        owner: &str,
        key: &Key,
        lookup: &Lookup,
        gist: u64,
    ) -> Result<Option<Subject>, Error> {
        match self.find(owner, key).or(lookup.found.as_ref()) {
            Some(&(_, Subject::Refused(refusal))) => Err(Error::WasRefused(refusal)),
            Some(&(first, _)) if first != gist => Err(Error::KeyReused),
            known => Ok(known.map(|&(_, subject)| subject)),
        }
    }

    /// What the first order with this key was about, unless that order only cancelled it.
    pub fn subject(&self, owner: &str, key: &Key, lookup: &Lookup) -> Subject {
        match self.find(owner, key).or(lookup.found.as_ref()) {
            Some(&(first, Subject::Fit(fit))) if first == gist(&Order::CancelFit(fit)) => Subject::Nothing,
            Some(&(first, Subject::Evaluation(place))) if first == gist(&Order::CancelEvaluation(place)) => {
                Subject::Nothing
            }
            Some((_, Subject::AtWork | Subject::Missing(_))) => Subject::Nothing,
            known => known.map_or(Subject::Nothing, |&(_, subject)| subject),
        }
    }

    fn find(&self, owner: &str, key: &Key) -> Option<&(u64, Subject)> {
        let (owners, digest) =
            (if matches!(key, Key::Given(_)) { &self.given } else { &self.drawn }, digest(key));
        owners.get(owner).into_iter().flatten().find_map(|generation| generation.get(&digest))
    }

    pub fn remember(&mut self, owner: &str, key: &Key, gist: u64, subject: Subject) {
        let (owners, kept) = match key {
            Key::Given(_) => (&mut self.given, GIVEN_KEPT),
            Key::Drawn(_) => (&mut self.drawn, DRAWN_KEPT),
        };
        let generations = owners.entry(owner.to_owned()).or_default();
        if generations.front().is_none_or(|newest| newest.0.len() >= GENERATION) {
            generations.truncate(kept / GENERATION);
            generations.push_front(Arc::default());
        }
        Arc::make_mut(&mut generations[0]).insert(digest(key), (gist, subject));
    }

    pub fn remember_refusal(&mut self, Deletion { owner, key, gist }: Deletion, error: &Error) {
        let subject = match error {
            Error::FitAtWork | Error::DatasetInUse { .. } => Subject::AtWork,
            Error::NotFound(kind) => Subject::Missing(*kind),
            _ => return,
        };
        self.remember(&owner, &key, gist, subject);
    }

    /// Whether [`shelve`](Self::shelve) would move any.
    pub fn are_many(&self) -> bool {
        self.given.values().chain(self.drawn.values()).any(are_many)
    }

    /// Moves keys to the pages that `put` makes, and forgets the oldest pages that are no longer needed.
    pub fn shelve(&mut self, mut put: impl FnMut(Bytes) -> PageId) {
        let given = (&mut self.given, &mut self.given_shelves, GIVEN_KEPT);
        for (owners, shelves, kept) in [given, (&mut self.drawn, &mut self.drawn_shelves, DRAWN_KEPT)] {
            for (owner, generations) in owners.extract_if(.., |_, generations| are_many(generations)) {
                let (shelves, mut newer) = (shelves.entry(owner).or_default(), 0);
                for generation in generations.iter().rev() {
                    shelves.push_front(Shelf::new(put(stored::encode(generation)), generation));
                }
                shelves.retain(|shelf| {
                    let is_needed = newer < kept;
                    newer += shelf.filter.len() / FILTER_BYTES;
                    is_needed
                });
            }
        }
    }

    pub fn pages(&self) -> impl Iterator<Item = PageId> {
        self.given_shelves.values().chain(self.drawn_shelves.values()).flatten().map(|shelf| shelf.page)
    }
}

fn are_many(generations: &Generations) -> bool {
    generations.iter().map(|generation| generation.0.len()).sum::<usize>() >= SHELVED_FROM
}

/// An owner who contrives a collision confuses only their own requests.
fn digest(key: &Key) -> [u8; 16] {
    XxHash3_128::oneshot(&encode(key)).to_le_bytes()
}

/// Hashes what the client chose, and not what the node added, which may differ from one try to the next.
///
/// Gists are stored, so an order must keep its gist from release to release. An order that gains a field needs an arm
/// of its own here, which hashes the same bytes as before while that field has its default.
pub fn gist(order: &Order) -> u64 {
    XxHash3_64::oneshot(&match order {
        Order::IssueToken { grantee, .. } => encode(&("token", grantee)),
        Order::RecordDataset(Upload { hash, loan: Some(loan), .. }) => encode(&("lent dataset", hash, loan)),
        Order::RecordDataset(upload) => encode(&("dataset", upload.hash)),
        Order::OpenUpload(new) => encode(&("upload", new.parts, new.loan)),
        Order::FinishUpload(id, _) => encode(&("finish", id)),
        Order::RecordPart(file, part) => encode(&("part", file.hash, part.upload, part.number)),
        Order::Submit { fit, submission, .. } => {
            encode(&("submit", fit, &submission.request, submission.nodes))
        }
        Order::CreateSearch { dataset, spec, .. } => {
            return gist(&Order::CreateFit { dataset: *dataset, spec: Some(spec.clone()) });
        }
        whole => encode(&("order", whole)),
    })
}
