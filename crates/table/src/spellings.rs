//! The first doubtful label in each column of an upload, found in little memory.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use crate::cells::gaps::Gaps;
use crate::cells::labels::skeleton;
use crate::{Interface, Options};

/// A column with more different words, such as times or names of samples, is compared no further. The second number is
/// for all columns together.
const MOST_WORDS: [usize; 2] = [10_000, 28_000];

/// Keeps hashes in place of the words.
pub struct Spellings {
    hasher: RandomState,
    gaps: Gaps,
    seen: HashSet<u64>,
    /// The first row of each [`skeleton`].
    rows: HashMap<u64, usize>,
    /// For each column, its count of words, and what is wrong with the first doubtful one.
    columns: Vec<(usize, Option<String>)>,
}

impl Default for Spellings {
    fn default() -> Self {
        let (hasher, seen, rows, columns) = Default::default();
        Self { hasher, gaps: Gaps::new(&Options::default()), seen, rows, columns }
    }
}

impl Spellings {
    pub fn add(&mut self, row: usize, column: usize, word: &str) {
        if self.columns.len() <= column {
            self.columns.resize(column + 1, (0, None));
        }
        let (words, doubt) = &mut self.columns[column];
        let is_open = doubt.is_none() && *words < MOST_WORDS[0] && self.seen.len() < MOST_WORDS[1];
        if !is_open || !self.seen.insert(self.hasher.hash_one((column, word))) {
            return;
        }
        *words += 1;
        let first = *self.rows.entry(self.hasher.hash_one((column, skeleton(word)))).or_insert(row);
        let cell = || format!("row {row}: {}", Interface::Http.cell(word));
        if first < row {
            *doubt = Some(format!("{} and the cell in row {first} may be one label or two", cell()));
        } else if !word.is_empty() && (self.gaps.among_labels(word) || self.gaps.is_doubtful_label(word)) {
            *doubt = Some(format!("{} may be a gap or a label", cell()));
        }
    }

    /// Each column that has a doubtful label, with the doubt.
    pub fn doubts(&self) -> impl Iterator<Item = (usize, &str)> {
        self.columns.iter().enumerate().filter_map(|(column, (_, doubt))| Some((column, doubt.as_deref()?)))
    }
}
