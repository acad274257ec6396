//! A long list of which only the pages that are read need be in memory.

use std::fmt;
use std::ops::{Deref, Index, Range};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tile::{Intact, Sealed};

/// The sites in a *chunk*, which is a page of the lists that go along them.
pub const CHUNK: usize = 4_096;

/// A list that is either all in memory, or is read a page at a time as it is used.
///
/// Indexing reads one page, and so does taking a range that lies within one. **Using it as a slice reads all of it.**
/// Whatever is in memory is [sealed](Sealed).
#[derive(Clone)]
pub struct Paged<T>(Storage<T>);

#[derive(Clone)]
enum Storage<T> {
    Whole(Sealed<Vec<T>>),
    Pages(Arc<Pages<T>>),
}

struct Pages<T> {
    len: usize,
    /// A page has `2^shift` items.
    shift: u32,
    pages: Box<[OnceLock<Sealed<Vec<T>>>]>,
    read: Box<dyn Fn(Range<usize>) -> Vec<T> + Send + Sync>,
    whole: OnceLock<Sealed<Vec<T>>>,
}

impl<T: Serialize> Paged<T> {
    /// A list of `len` items, with a power of two of them on each `page`. `read` gives the items of one page.
    pub fn lazy(
        len: usize,
        page: usize,
        read: impl Fn(Range<usize>) -> Vec<T> + Send + Sync + 'static,
    ) -> Self {
        assert!(page.is_power_of_two());
        let pages = (0..len.div_ceil(page)).map(|_| OnceLock::new()).collect();
        let pages = Pages { len, shift: page.ilog2(), pages, read: Box::new(read), whole: OnceLock::new() };
        Self(Storage::Pages(Arc::new(pages)))
    }

    /// The number of items. It reads none.
    #[inline]
    pub fn len(&self) -> usize {
        match &self.0 {
            Storage::Whole(all) => all.len(),
            Storage::Pages(pages) => pages.len,
        }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// One item, unless the index is beyond the last.
    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        (index < self.len()).then(|| &self[index])
    }

    /// Whether an item is in memory.
    pub fn holds(&self, index: usize) -> bool {
        match &self.0 {
            Storage::Whole(_) => true,
            Storage::Pages(it) => it.pages[index >> it.shift].get().is_some(),
        }
    }

    /// The memory that it takes now, without any that the items point to.
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            Storage::Whole(all) => size_of_val(all.as_slice()),
            Storage::Pages(it) => size_of_val(&*it.pages) + self.held().map(size_of_val).sum::<usize>(),
        }
    }

    /// The runs of items that are in memory.
    pub fn held(&self) -> impl Iterator<Item = &[T]> {
        let (whole, pages) = match &self.0 {
            Storage::Whole(all) => (Some(all), &[][..]),
            Storage::Pages(it) => (it.whole.get(), &*it.pages),
        };
        whole.into_iter().chain(pages.iter().filter_map(OnceLock::get)).map(|run| run.as_slice())
    }
}

impl<T: Serialize + Clone + Send + Sync + 'static> Paged<T> {
    /// A function of each run of so many items, which is a power of two. If this list is read by pages, so is that one.
    pub fn map_runs<U: Serialize>(
        &self,
        run: usize,
        of: impl Fn(&[T]) -> U + Send + Sync + 'static,
    ) -> Paged<U> {
        match &self.0 {
            Storage::Whole(all) => all.chunks(run).map(of).collect(),
            Storage::Pages(it) => {
                let all = self.clone();
                Paged::lazy(it.len / run, (1 << it.shift) / run, move |runs| {
                    all[runs.start * run..runs.end * run].chunks(run).map(&of).collect()
                })
            }
        }
    }
}

impl<T: Serialize> Pages<T> {
    fn read(&self, page: usize) -> Vec<T> {
        (self.read)(page << self.shift..self.len.min((page + 1) << self.shift))
    }

    /// The items from `first` to the end of its page.
    #[inline]
    fn from(&self, first: usize) -> &[T] {
        let page = first >> self.shift;
        &self.pages[page].get_or_init(|| self.read(page).into())[first - (page << self.shift)..]
    }

    #[cold]
    fn whole(&self) -> &[T] {
        self.whole
            .get_or_init(|| (0..self.pages.len()).flat_map(|page| self.read(page)).collect::<Vec<_>>().into())
    }
}

impl<T: Serialize> Index<usize> for Paged<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: usize) -> &T {
        match &self.0 {
            Storage::Whole(all) => &all[index],
            Storage::Pages(pages) => &pages.from(index)[0],
        }
    }
}

impl<T: Serialize> Index<Range<usize>> for Paged<T> {
    type Output = [T];

    #[inline(always)]
    fn index(&self, range: Range<usize>) -> &[T] {
        match &self.0 {
            Storage::Whole(all) => &all[range],
            Storage::Pages(_) if range.is_empty() => &[],
            Storage::Pages(it) => {
                it.from(range.start).get(..range.len()).unwrap_or_else(|| &it.whole()[range])
            }
        }
    }
}

impl<T: Serialize> Deref for Paged<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match &self.0 {
            Storage::Whole(all) => all,
            Storage::Pages(pages) => pages.whole(),
        }
    }
}

impl<T: Serialize> Intact for Paged<T> {
    fn is_intact(&self) -> bool {
        match &self.0 {
            Storage::Whole(all) => all.is_intact(),
            Storage::Pages(it) => it.pages.is_intact() && it.whole.is_intact(),
        }
    }
}

impl<T: Serialize> From<Vec<T>> for Paged<T> {
    fn from(all: Vec<T>) -> Self {
        Self(Storage::Whole(all.into()))
    }
}

impl<T: Serialize> Default for Paged<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T: Serialize> FromIterator<T> for Paged<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Vec::from_iter(items).into()
    }
}

impl<T: Serialize + PartialEq> PartialEq for Paged<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: Serialize + fmt::Debug> fmt::Debug for Paged<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.held()).finish()
    }
}

impl<T: Serialize> Serialize for Paged<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de, T: Serialize + Deserialize<'de>> Deserialize<'de> for Paged<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_range_across_pages_reads_them_all() {
        let list = Paged::lazy(10, 4, Vec::from_iter);
        assert_eq!((list[9], &list[4..8], list.get(10)), (9, &[4, 5, 6, 7][..], None));
        assert_eq!(list.held().count(), 2);
        assert_eq!(list[3..5], [3, 4]);
        assert!(list.held().any(|run| run.len() == 10));
    }
}
