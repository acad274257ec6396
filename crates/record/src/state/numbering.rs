//! Ids that never repeat, even after the record has gone back in time.
//!
//! Datasets, fits and tokens are counted, and uploads are numbered by the log's index. A history that goes back forgets the
//! latest ids, which clients may still hold. So the counts skip ahead to a clock that runs faster than any of them.

use serde::{Deserialize, Serialize};

use super::State;

/// The ids of the items of a list.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Numbering {
    /// Each skip: the position of the first item after it, and that item's id. Both ascend.
    skips: Vec<(u64, u64)>,
}

impl Numbering {
    /// The id of the item that is, or will be, at this position.
    pub fn id(&self, position: usize) -> u64 {
        let position = position as u64;
        let (first, id) = self.skips.iter().rfind(|skip| skip.0 <= position).unwrap_or(&(0, 1));
        id + (position - first)
    }

    /// Where the item with this id is, or will be. A skipped id has no place.
    pub fn position(&self, id: u64) -> Option<usize> {
        let (first, first_id) = self.skips.iter().rfind(|skip| skip.1 <= id).unwrap_or(&(0, 1));
        let position = usize::try_from(first + id.checked_sub(*first_id)?).ok()?;
        let next = self.skips.iter().find(|skip| skip.1 > id);
        next.is_none_or(|next| (position as u64) < next.0).then_some(position)
    }

    pub fn find<'a, T>(&self, list: &'a [T], id: u64) -> Option<&'a T> {
        list.get(self.position(id)?)
    }

    /// For a list of this length.
    pub fn skip(&mut self, length: usize, to: u64) {
        let id = beyond(self.id(length), to);
        self.skips.pop_if(|unused| unused.0 == length as u64);
        self.skips.push((length as u64, id));
    }

    /// The ids from before these last skips then have no place.
    pub fn keep_last(&mut self, skips: usize) {
        self.skips.drain(..self.skips.len().saturating_sub(skips));
    }
}

/// A clock that is behind the ids still decides how far to skip, so that no two skips are alike.
fn beyond(next: u64, to: u64) -> u64 {
    if to > next { to } else { next + to % (1 << 32) }
}

impl State {
    /// Whether any leader has [skipped the ids](super::Command::SkipIds). No earlier release than format 22 can follow the log then.
    pub fn has_skipped_ids(&self) -> bool {
        self.marks != Default::default()
    }

    /// Goes on numbering from this reading of the `clock`, which is beyond any id that a lost history can have reached.
    pub(super) fn skip_ids(&mut self, clock: u64) {
        self.last_fit = beyond(self.last_fit + 1, clock) - 1;
        self.number_datasets_after(beyond(self.last_dataset() + 1, clock) - 1);
        self.tokens.skip_ids(clock);
        self.uploads_skipped = beyond(self.next_upload(), clock) - self.index;
        self.marks.skip(clock);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_ids_name_nothing() {
        let mut numbering = Numbering::default();
        numbering.skip(2, 100);
        numbering.skip(2, 200);
        numbering.skip(4, 50);
        let ids = Vec::from_iter((0..5).map(|position| numbering.id(position)));
        assert_eq!(ids, [1, 2, 200, 201, 252]);
        assert_eq!(numbering.skips.len(), 2);
        assert!((0..5).all(|position| numbering.position(ids[position]) == Some(position)));
        assert!([0, 3, 99, 100, 101, 202].iter().all(|&id| numbering.position(id).is_none()));
    }
}
