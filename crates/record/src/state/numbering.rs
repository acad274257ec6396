//! Ids that never repeat, even after the record has gone back in time.
//!
//! Datasets, fits and tokens are numbered from 1, and uploads by the log's index. A restore or a recovery forgets the
//! latest, whose ids clients may still hold. So it skips ahead, beyond any id that the lost history can have reached.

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
        self.skips.push((length as u64, beyond(self.id(length), to)));
    }
}

/// A clock that is behind the ids still decides how far to skip, so that no two skips are alike.
fn beyond(next: u64, to: u64) -> u64 {
    if to > next { to } else { next + (1 << 32) + to % (1 << 40) }
}

impl State {
    /// Goes on numbering from the time in microseconds. No cluster gives out ids as fast as that clock runs, so two
    /// restores of one backup do not meet either.
    pub fn skip_ids(&mut self, microseconds: u64) {
        self.last_fit = beyond(self.last_fit + 1, microseconds) - 1;
        self.number_datasets_after(beyond(self.last_dataset() + 1, microseconds) - 1);
        self.tokens.skip_ids(microseconds);
        self.uploads_skipped = beyond(self.next_upload(), microseconds) - self.index;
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
        assert_eq!(ids, [1, 2, 200, 201, 252 + (1 << 32)]);
        assert!((0..5).all(|position| numbering.position(ids[position]) == Some(position)));
        assert!([0, 3, 99, 100, 101, 202].iter().all(|&id| numbering.position(id).is_none()));
    }
}
