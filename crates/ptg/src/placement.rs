//! Which node owns which tile, before and after a loss.

/// A node's index in its gang.
pub type Node = usize;

/// Where a tile lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Home {
    /// Its owner, while that node lasts.
    pub node: Node,
    /// If the owner is lost its strands are dealt round the survivors; tiles of a strand stay together.
    pub strand: usize,
}

/// A two-dimensional block-cyclic distribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    /// Tile rows are dealt over this many rows of nodes.
    pub rows: usize,
    /// Tile columns are dealt over this many columns of nodes.
    pub cols: usize,
}

impl Grid {
    /// How many nodes it uses.
    pub fn nodes(self) -> usize {
        self.rows * self.cols
    }

    /// How many other nodes share a row or a column with a node.
    pub fn readers(self) -> usize {
        self.rows + self.cols - 2
    }

    /// The home of the tile in row `i` and column `j`. A node's part of a tile row is one strand.
    pub fn home(self, i: usize, j: usize) -> Home {
        Home { node: i % self.rows * self.cols + j % self.cols, strand: i / self.rows }
    }

    /// A node's row and column, unless the grid leaves it out.
    pub fn position(self, node: Node) -> Option<(usize, usize)> {
        (node < self.nodes()).then(|| (node / self.cols, node % self.cols))
    }
}

/// The gang as one node knows it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Placement {
    pub nodes: usize,
    pub lost: Option<Node>,
}

impl Placement {
    pub fn owner(self, home: Home) -> Node {
        if self.lost == Some(home.node) {
            (home.node + 1 + home.strand % (self.nodes - 1)) % self.nodes
        } else {
            home.node
        }
    }

    pub fn is_member(self, node: Node) -> bool {
        node < self.nodes && self.lost != Some(node)
    }
}
