//! Kept [predictors](super) in *pieces*, so that no node has to hold or send those of a whole dataset.
//!
//! Each place of a gang makes one piece, of the blocks that it has regressed, and leaves it in its node's [`Depot`]. The answer
//! has only the pieces' labels. A later gang may be cut otherwise, and each of its nodes fetches the pieces that cover its blocks.

use std::fmt;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::OfBlock;

/// The predictors of a run of blocks in each of the first few levels, or in all.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece(Vec<Run>);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    first: usize,
    lists: Vec<OfBlock>,
}

impl Piece {
    /// Of these `blocks` in each level. `list` takes a level and a block.
    pub fn new(
        blocks: impl Iterator<Item = Range<usize>>,
        mut list: impl FnMut(usize, usize) -> OfBlock,
    ) -> Self {
        let run = |(level, blocks): (usize, Range<usize>)| Run {
            first: blocks.start,
            lists: blocks.map(|block| list(level, block)).collect(),
        };
        Self(blocks.enumerate().map(run).collect())
    }

    /// A hash of all its bits, which names it.
    pub fn checksum(&self) -> u64 {
        let of_run = |run: &Run| (run.first, Vec::from_iter(run.lists.iter().map(OfBlock::checksum)));
        tile::checksum_of(&Vec::from_iter(self.0.iter().map(of_run)))
    }

    /// What says that this `holder` has it.
    pub fn label(&self, holder: SocketAddr) -> Label {
        let blocks = self.0.iter().map(|run| run.first..run.first + run.lists.len()).collect();
        Label { checksum: self.checksum(), blocks, holders: vec![holder] }
    }
}

/// Which blocks a piece has, and where it is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    /// See [`Piece::checksum`].
    pub checksum: u64,
    /// For each level.
    blocks: Vec<Range<usize>>,
    /// The nodes that have it, from the one that made it on.
    pub holders: Vec<SocketAddr>,
}

impl Label {
    /// The same piece, on other nodes.
    pub fn with_holders(&self, holders: Vec<SocketAddr>) -> Self {
        Self { holders, ..self.clone() }
    }

    /// How many blocks it has.
    pub fn count(&self) -> usize {
        self.blocks.iter().map(Range::len).sum()
    }
}

/// A piece that a node has left in its depot.
#[derive(Debug, Serialize, Deserialize)]
pub struct Left {
    /// Its only holder is that node.
    pub label: Label,
    /// How many of its blocks searched for their predictors.
    pub searched: usize,
}

/// Where one node leaves the pieces of a run, and gets those of an earlier one.
pub trait Depot: fmt::Debug + Send + Sync {
    /// Holds a piece until the run has ended, in case the answer is to keep it.
    fn leave(&self, piece: Piece) -> Label;

    /// This may wait for other nodes. Returns `None` if no holder has the piece.
    fn fetch(&self, label: &Label) -> Option<Piece>;
}

/// The labels of all the pieces, and those pieces that one run has fetched.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Label>", into = "Vec<Label>")]
pub struct Pieces {
    labels: Vec<Label>,
    /// For each level, the pieces that have any of its blocks, in the order of those.
    by_level: Vec<Vec<usize>>,
    /// By piece. `None` is for one that is lost.
    fetched: Vec<OnceLock<Option<Arc<Piece>>>>,
}

impl From<Vec<Label>> for Pieces {
    fn from(mut labels: Vec<Label>) -> Self {
        labels.retain(|label| label.count() > 0);
        let of_level = |level: usize| {
            let mut some =
                Vec::from_iter((0..labels.len()).filter(|&it| !labels[it].blocks[level].is_empty()));
            some.sort_by_key(|&it| labels[it].blocks[level].start);
            some
        };
        let by_level = (0..labels.first().map_or(0, |label| label.blocks.len())).map(of_level).collect();
        Self { by_level, fetched: vec![OnceLock::new(); labels.len()], labels }
    }
}

impl From<Pieces> for Vec<Label> {
    fn from(pieces: Pieces) -> Self {
        pieces.labels
    }
}

impl Pieces {
    /// One for each piece that has a block.
    pub fn labels(&self) -> &[Label] {
        &self.labels
    }

    /// They have the blocks of this many levels, from the finest.
    pub(crate) fn levels(&self) -> usize {
        self.by_level.len()
    }

    /// The pieces that have any of some `blocks` of a level.
    fn with(&self, level: usize, blocks: Range<usize>) -> impl Iterator<Item = usize> {
        let all = self.by_level.get(level).filter(|_| !blocks.is_empty()).map_or(&[][..], Vec::as_slice);
        let first = all.partition_point(|&it| self.labels[it].blocks[level].end <= blocks.start);
        all[first..].iter().copied().take_while(move |&it| self.labels[it].blocks[level].start < blocks.end)
    }

    /// Fetches those pieces. Returns false if one is lost.
    pub(crate) fn fetch(&self, depot: &dyn Depot, level: usize, blocks: Range<usize>) -> bool {
        self.with(level, blocks).all(|nth| {
            let label = &self.labels[nth];
            let sound = || depot.fetch(label).filter(|piece| piece.checksum() == label.checksum);
            self.fetched[nth].get_or_init(|| sound().map(Arc::new)).is_some()
        })
    }

    /// Whether they have all been fetched.
    pub(crate) fn are_at_hand(&self, level: usize, blocks: Range<usize>) -> bool {
        self.with(level, blocks).all(|nth| matches!(self.fetched[nth].get(), Some(Some(_))))
    }

    /// A block's predictors, if any piece has that block.
    ///
    /// # Panics
    ///
    /// If that piece is not at hand. The block would otherwise choose other predictors than it did on another node.
    pub(crate) fn get(&self, level: usize, block: usize) -> Option<&OfBlock> {
        let piece = self.fetched[self.with(level, block..block + 1).next()?].get().and_then(Option::as_ref);
        let run = &piece.expect("a piece is fetched before it is read").0[level];
        run.lists.get(block - run.first)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    /// Three places have four blocks each of level 0, and the last and the first share level 1.
    fn piece(place: usize) -> Piece {
        let blocks = [4 * place..4 * place + 4, [2..3, 0..0, 0..2][place].clone()];
        Piece::new(blocks.into_iter(), list)
    }

    fn list(level: usize, block: usize) -> OfBlock {
        OfBlock::new([((100 * level + block) as u32, 1.0)].into_iter())
    }

    /// Gives the piece of the `wrong` place for any label, if there is one. Notes the places that were asked for.
    #[derive(Debug, Default)]
    struct Shelf {
        wrong: Option<usize>,
        asked: Mutex<Vec<usize>>,
    }

    impl Depot for Shelf {
        fn leave(&self, piece: Piece) -> Label {
            piece.label(([127, 0, 0, 1], 1).into())
        }

        fn fetch(&self, label: &Label) -> Option<Piece> {
            let place = label.blocks[0].start / 4;
            self.asked.lock().unwrap().push(place);
            Some(piece(self.wrong.unwrap_or(place)))
        }
    }

    fn pieces(shelf: &Shelf) -> Pieces {
        Vec::from_iter((0..3).map(|place| shelf.leave(piece(place)))).into()
    }

    #[test]
    fn a_node_fetches_just_the_pieces_that_cover_its_blocks() {
        let shelf = Shelf::default();
        let pieces = pieces(&shelf);
        assert!(
            pieces.fetch(&shelf, 0, 5..5) && pieces.fetch(&shelf, 0, 4..8) && pieces.fetch(&shelf, 1, 0..2)
        );
        assert!(pieces.are_at_hand(0, 4..12) && !pieces.are_at_hand(0, 3..5) && !pieces.are_at_hand(1, 0..3));
        assert!(pieces.fetch(&shelf, 0, 3..9));
        assert_eq!(*shelf.asked.lock().unwrap(), [1, 2, 0]);
        for (level, block) in (0..12).map(|block| (0, block)).chain((0..3).map(|block| (1, block))) {
            assert_eq!(pieces.get(level, block), Some(&list(level, block)));
        }
    }

    #[test]
    fn a_piece_that_is_not_the_labelled_one_counts_as_lost() {
        let shelf = Shelf { wrong: Some(1), ..Shelf::default() };
        let pieces = pieces(&shelf);
        assert!(
            pieces.fetch(&shelf, 0, 4..8) && !pieces.fetch(&shelf, 0, 4..9) && !pieces.are_at_hand(0, 8..9)
        );
    }
}
