//! The order of a column's categories. Arrow's writer keeps it, as the dictionary of each group of rows.

use std::sync::Arc;

use itertools::Itertools;
use parquet::column::page::{Page, PageReader};
use parquet::file::serialized_reader::SerializedPageReader;

use super::{Pages, Parquet, guarded, unreadable, written_schema};
use crate::Result;
use crate::cells::labels::tidied;

impl Parquet {
    /// The different lists of categories that the column of text at this `place` has.
    pub fn categories(&self, place: usize) -> Result<Vec<Vec<String>>> {
        let (about, schema) = (self.about.metadata(), self.about.parquet_schema());
        // Other writers may list the labels as they meet them, and so does this one for plain text.
        let is_kept = about.file_metadata().created_by().is_some_and(|it| it.starts_with("parquet-cpp"));
        let written = written_schema(&self.about);
        let is_kept =
            is_kept && written.and_then(|it| it.fields().get(self.plain[place])?.dict_is_ordered()).is_some();
        let leaf = (0..schema.num_columns()).find(|&it| schema.get_column_root_idx(it) == self.plain[place]);
        let Some(leaf) = leaf.filter(|_| is_kept) else { return Ok(Vec::new()) };
        let lists = about.row_groups().iter().filter(|group| group.num_rows() > 0).map(|group| {
            let chunk = group.column(leaf);
            let chunks = vec![(chunk.byte_range().0, chunk.uncompressed_size())];
            let file = Arc::new(Pages { file: self.file.clone(), chunks });
            let pages = SerializedPageReader::new(file, chunk, group.num_rows() as usize, None);
            Ok(match pages.and_then(|mut it| it.get_next_page()).map_err(unreadable)? {
                Some(Page::DictionaryPage { buf, .. }) => labels(&buf).collect(),
                _ => Vec::new(),
            })
        });
        guarded(unreadable, || lists.process_results(|lists| lists.unique().collect()))
    }
}

/// Each follows its length.
fn labels(mut page: &[u8]) -> impl Iterator<Item = String> {
    std::iter::from_fn(move || {
        let (length, rest) = page.split_first_chunk()?;
        let (label, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        page = rest;
        Some(tidied(&String::from_utf8_lossy(label)))
    })
    .unique()
}
