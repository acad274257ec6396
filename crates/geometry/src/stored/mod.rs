//! The *stored form* of a large dataset: a small *head*, and a long *body* of which a reader fetches only what it uses.
//!
//! The sites are in the order of a [`Hierarchy`](crate::Hierarchy), so that a *chunk* of consecutive ones is compact. The body
//! has a record for each chunk, with a page of every list that goes along the sites. The head has everything else, and
//! the hash of each record. Values are read back in the order in which they were written.
//!
//! The format is private to one build: it is made again from the uploaded file whenever it is missing.

mod paged;

use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, OnceLock};

pub use paged::Paged;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tile::Intact;
use twox_hash::XxHash3_128;

/// The sites in a chunk.
pub const CHUNK: usize = 4_096;

/// With fewer sites, reading and ordering them all takes a node a fraction of a second and a few megabytes.
pub const FEWEST_STORED: usize = 80_000;
/// Records are encoded side by side, until they have about this many bytes.
const BATCH_BYTES: usize = 4 << 20;

/// Where the body is.
pub trait Body: Send + Sync {
    /// Some of its bytes, from a copy for which `is_sound` holds. It blocks, and gives nothing if no copy can be reached.
    fn read(&self, bytes: Range<u64>, is_sound: &dyn Fn(&[u8]) -> bool) -> Option<Vec<u8>>;
}

/// A page was wanted, and the [`Body`] could not give it.
#[derive(Debug, thiserror::Error)]
#[error("a part of the ordered dataset could not be fetched")]
pub struct Unreadable;

/// Runs `work`, which may read pages. They are read deep within code that cannot fail, so a failure unwinds to here.
pub fn reading<T>(work: impl FnOnce() -> T) -> Result<T, Unreadable> {
    catch_unwind(AssertUnwindSafe(work))
        .map_err(|cause| if cause.is::<Unreadable>() { Unreadable } else { resume_unwind(cause) })
}

/// Where a record lies in the body.
#[derive(Serialize, Deserialize)]
struct Record {
    bytes: Range<u64>,
    hash: u128,
}

/// Encodes one page of a list, by its number.
type Encoder<'a> = Box<dyn Fn(usize) -> Vec<u8> + Sync + 'a>;

/// Collects what is to be stored.
pub struct Writer<'a> {
    values: Vec<u8>,
    /// The lists in each *volume*, which is a run of records. The first volume is that of the chunks.
    volumes: Vec<(usize, Vec<Encoder<'a>>)>,
}

impl<'a> Writer<'a> {
    /// For this many sites, with any padding.
    pub fn new(sites: usize) -> Self {
        Self { values: Vec::new(), volumes: vec![(sites.div_ceil(CHUNK), Vec::new())] }
    }

    /// Puts a value in the head, which every reader gets whole.
    pub fn value(&mut self, value: &impl Serialize) {
        self.values = postcard::to_extend(value, std::mem::take(&mut self.values)).expect("it is plain data");
    }

    /// Puts a list in the chunks. Each item belongs to this many consecutive `sites`, which must be a power of two.
    pub fn along_sites<T: Serialize>(
        &mut self,
        len: usize,
        sites: usize,
        item: impl Fn(usize) -> T + Sync + 'a,
    ) {
        self.add_list(0, len, CHUNK / sites, item);
    }

    /// Puts a list in records of its own, with a power of two of its items on each `page`.
    pub fn apart<T: Serialize>(&mut self, len: usize, page: usize, item: impl Fn(usize) -> T + Sync + 'a) {
        self.volumes.push((len.div_ceil(page), Vec::new()));
        self.add_list(self.volumes.len() - 1, len, page, item);
    }

    /// Gives `append` the body, record by record, and returns the head.
    pub fn finish(self, append: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<Vec<u8>> {
        let (mut end, mut volumes) = (0, Vec::new());
        for (count, lists) in &self.volumes {
            let encode = |nth| {
                crate::checkpoint();
                let mut pages: Vec<_> = lists.iter().map(|encode| encode(nth)).collect();
                pages.insert(0, encoded(&Vec::from_iter(pages.iter().map(Vec::len))));
                let record = pages.concat();
                (XxHash3_128::oneshot(&record), record)
            };
            let (mut records, mut batch) = (Vec::new(), 1);
            while records.len() < *count {
                for (hash, record) in crate::in_parallel((records.len()..*count).take(batch), encode) {
                    append(&record)?;
                    let bytes = end..end + record.len() as u64;
                    (end, batch) = (bytes.end, BATCH_BYTES.div_ceil(record.len()));
                    records.push(Record { bytes, hash });
                }
            }
            volumes.push(records);
        }
        Ok([encoded(&volumes), self.values].concat())
    }

    fn add_list<T: Serialize>(
        &mut self,
        volume: usize,
        len: usize,
        page: usize,
        item: impl Fn(usize) -> T + Sync + 'a,
    ) {
        self.value(&[volume, self.volumes[volume].1.len(), len, page]);
        let encode = move |nth| encoded(&Vec::from_iter((nth * page..len).take(page).map(&item)));
        self.volumes[volume].1.push(Box::new(encode));
    }
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

/// A body, and the records of it that have been fetched.
pub struct Fetched {
    body: Arc<dyn Body>,
    volumes: Vec<Vec<(Record, OnceLock<Vec<u8>>)>>,
}

impl Fetched {
    /// How many sites are in the chunks that have been fetched.
    pub fn sites(&self) -> usize {
        CHUNK * self.volumes[0].iter().filter(|(_, bytes)| bytes.get().is_some()).count()
    }

    /// The memory that the records take.
    pub fn heap_bytes(&self) -> usize {
        let records = self.volumes.iter().flatten();
        records.map(|record| size_of_val(record) + record.1.get().map_or(0, Vec::len)).sum()
    }

    fn page<T: DeserializeOwned>(&self, volume: usize, nth: usize, list: usize) -> Option<Vec<T>> {
        let (Record { bytes, hash }, kept) = &self.volumes[volume][nth];
        let fetch = || self.body.read(bytes.clone(), &|record| XxHash3_128::oneshot(record) == *hash);
        let record = kept.get_or_init(|| fetch().unwrap_or_else(|| resume_unwind(Box::new(Unreadable))));
        let (lengths, pages) = postcard::take_from_bytes::<Vec<usize>>(record).ok()?;
        postcard::from_bytes(pages.get(lengths.get(..list)?.iter().sum()..)?).ok()
    }
}

impl Intact for Fetched {
    fn is_intact(&self) -> bool {
        let mut records = self.volumes.iter().flatten();
        records
            .all(|(record, kept)| kept.get().is_none_or(|bytes| XxHash3_128::oneshot(bytes) == record.hash))
    }
}

/// Reads back what a [`Writer`] was given. Each call gives nothing if the head has something else in that place.
pub struct Reader<'a> {
    values: &'a [u8],
    fetched: Arc<Fetched>,
}

impl<'a> Reader<'a> {
    /// The caller has checked the head against its hash.
    pub fn new(head: &'a [u8], body: Arc<dyn Body>) -> Option<Self> {
        let (volumes, values) = postcard::take_from_bytes::<Vec<Vec<Record>>>(head).ok()?;
        let unread = |records: Vec<_>| records.into_iter().map(|record| (record, OnceLock::new())).collect();
        Some(Self {
            values,
            fetched: Arc::new(Fetched { body, volumes: volumes.into_iter().map(unread).collect() }),
        })
    }

    /// The next [value](Writer::value).
    pub fn value<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.values).ok()?;
        self.values = rest;
        Some(value)
    }

    /// The next list, whether it went [along the sites](Writer::along_sites) or [apart](Writer::apart).
    pub fn list<T: Serialize + DeserializeOwned>(&mut self) -> Option<Paged<T>> {
        let ([volume, list, len, page], fetched) = (self.value::<[usize; 4]>()?, self.fetched.clone());
        Some(Paged::lazy(len, page, move |items| {
            fetched
                .page(volume, items.start / page, list)
                .unwrap_or_else(|| resume_unwind(Box::new(Unreadable)))
        }))
    }

    /// Ends the reading, and returns the records that all the lists share. It is `None` if some of the head was left
    /// unread.
    pub fn finish(self) -> Option<Arc<Fetched>> {
        self.values.is_empty().then_some(self.fetched)
    }
}

impl Body for Vec<u8> {
    fn read(&self, bytes: Range<u64>, is_sound: &dyn Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
        self.get(bytes.start as usize..bytes.end as usize).filter(|bytes| is_sound(bytes)).map(<[u8]>::to_vec)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_record_is_unreadable_and_the_others_are_fetched_one_by_one() {
        let (mut writer, mut body) = (Writer::new(3 * CHUNK), Vec::new());
        writer.along_sites(3 * CHUNK - 5, 1, |site| site as f64);
        writer.value(&"between");
        writer.along_sites(3 * CHUNK / 16, 16, |cell| vec![cell; cell % 3]);
        let head = writer.finish(&mut |record| io::Write::write_all(&mut body, record)).unwrap();
        body[100] ^= 1;

        let mut reader = Reader::new(&head, Arc::new(body)).unwrap();
        let (sites, value, cells) =
            (reader.list::<f64>().unwrap(), reader.value::<String>(), reader.list::<Vec<usize>>().unwrap());
        assert_eq!(
            (sites[9_000], value.unwrap(), &cells[515][..]),
            (9_000.0, "between".into(), &[515; 2][..])
        );
        assert_eq!(reader.finish().unwrap().sites(), CHUNK);
        assert!(reading(|| sites[0]).is_err());
    }
}
