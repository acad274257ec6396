//! A sheet's words: a few *sections* that have a seal, and then its *bulk*.
//!
//! The bulk is too long to be hashed at every use, and has checksums of its own. The *digest* covers everything. A sheet also has
//! the digest of the one before it, so sheets from CPUs that round differently are never combined.

use bytemuck::Pod;
use problem::precedents::Sheet;

// The places of the first words.
const SEAL: usize = 0;
const DIGEST: usize = 1;
const NAME: usize = 2;
const DIGEST_BEFORE: usize = 3;
const START_OF_BULK: usize = 4;
const HEAD: usize = 5;

/// Appends some bytes, and zeros up to a whole word.
pub(super) fn append(words: &mut Vec<u64>, bytes: &[u8]) {
    let start = words.len();
    words.resize(start + bytes.len().div_ceil(size_of::<u64>()), 0);
    bytemuck::cast_slice_mut(&mut words[start..])[..bytes.len()].copy_from_slice(bytes);
}

pub(super) fn write(name: u64, before: Option<&Sheet>, sections: &[&[u8]], bulk: &[&[u64]]) -> Sheet {
    let start = HEAD + sections.iter().map(|it| 1 + it.len().div_ceil(size_of::<u64>())).sum::<usize>();
    let all = start + bulk.iter().map(|it| it.len()).sum::<usize>();
    graph::note_scratch(all * size_of::<u64>());
    let mut words = Vec::with_capacity(all);
    words.extend([0, 0, name, before.map_or(0, |it| it.words[DIGEST]), start as u64]);
    for section in sections {
        words.push(section.len() as u64);
        append(&mut words, section);
    }
    bulk.iter().for_each(|it| words.extend_from_slice(it));
    words[DIGEST] = tile::checksum(&words[NAME..]);
    words[SEAL] = tile::checksum(&words[DIGEST..start]);
    Sheet { name, words: words.into() }
}

/// Whether a sheet has this `name`, was made after the one `before`, and has kept its seal.
pub(crate) fn follows(Sheet { words, .. }: &Sheet, name: u64, before: Option<&Sheet>) -> bool {
    let sealed = words.get(START_OF_BULK).and_then(|&start| words.get(DIGEST..(start as usize).max(HEAD)));
    sealed.is_some_and(|sealed| tile::checksum(sealed) == words[SEAL])
        && [words[NAME], words[DIGEST_BEFORE]] == [name, before.map_or(0, |it| it.words[DIGEST])]
}

/// Whether all of it is as it was written.
pub(crate) fn is_whole(Sheet { words, .. }: &Sheet) -> bool {
    words.get(NAME..).is_some_and(|rest| tile::checksum(rest) == words[DIGEST])
}

/// Reads a sheet that has kept its seal, from its first section on.
pub(super) struct Reader<'a>(&'a [u64]);

impl<'a> Reader<'a> {
    pub fn new(sheet: &'a Sheet) -> Self {
        Self(&sheet.words[HEAD..])
    }

    pub fn section<T: Pod>(&mut self) -> &'a [T] {
        let bytes = self.0[0] as usize;
        let (own, rest) = self.0[1..].split_at(bytes.div_ceil(size_of::<u64>()));
        self.0 = rest;
        bytemuck::cast_slice(&bytemuck::cast_slice::<_, u8>(own)[..bytes])
    }

    /// After the last section.
    pub fn bulk(self) -> &'a [u64] {
        self.0
    }
}
