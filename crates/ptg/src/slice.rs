//! The parts of a tile that one reader wants.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Some of the numbered parts of a tile. The graph decides what a part is: a column, say.
///
/// The reader chooses the slice and sends it with its order. The owner cuts the parts out as it sends them, so
/// neither keeps more than it would have anyway.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Runs", into = "Runs")]
pub struct Slice(Arc<Runs>);

/// For each run of parts, how many were left out before it, and its length. Small numbers travel in one byte.
type Runs = Vec<[u32; 2]>;

impl Slice {
    /// Joins runs that touch.
    ///
    /// # Panics
    /// If the runs overlap, or are out of order.
    pub fn new(runs: impl IntoIterator<Item = Range<usize>>) -> Self {
        let (mut joined, mut end) = (Runs::new(), 0);
        for run in runs.into_iter().filter(|run| !run.is_empty()) {
            let gap = run.start.checked_sub(end).expect("the runs of a slice are in order");
            match joined.last_mut() {
                Some([_, length]) if gap == 0 => *length += run.len() as u32,
                _ => joined.push([gap as u32, run.len() as u32]),
            }
            end = run.end;
        }
        Self(Arc::new(joined))
    }

    /// The runs of parts, in order.
    pub fn runs(&self) -> impl Iterator<Item = Range<usize>> + Clone {
        self.0.iter().scan(0, |end, &[gap, length]| {
            let start = *end + gap as usize;
            *end = start + length as usize;
            Some(start..*end)
        })
    }

    /// How many parts it has.
    pub fn len(&self) -> usize {
        self.runs().map(|run| run.len()).sum()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl TryFrom<Runs> for Slice {
    type Error = &'static str;

    fn try_from(runs: Runs) -> Result<Self, Self::Error> {
        let end = runs.as_flattened().iter().try_fold(0_u32, |end, &more| end.checked_add(more));
        end.map(|_| Self(Arc::new(runs))).ok_or("a slice goes beyond any tile")
    }
}

impl From<Slice> for Runs {
    fn from(slice: Slice) -> Self {
        Arc::unwrap_or_clone(slice.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_that_touch_are_joined_and_empty_ones_are_dropped() {
        let slice = Slice::new([2..4, 4..5, 7..7, 9..12]);
        assert!(slice.runs().eq([2..5, 9..12]));
        assert_eq!(slice.len(), 6);
        assert!(Slice::try_from(vec![[u32::MAX, 1]]).is_err());
    }
}
