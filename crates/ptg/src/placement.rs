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

/// A two-dimensional block-cyclic layout: a pattern of nodes that is repeated over the tiles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    /// Rows of the pattern.
    pub rows: usize,
    /// Columns of the pattern.
    pub cols: usize,
    symmetric: bool,
}

impl Grid {
    /// A node for each cell.
    pub fn plain(rows: usize, cols: usize) -> Self {
        Self { rows, cols, symmetric: false }
    }

    /// A square pattern of `2 * half` cells a side, in which a cell and its mirror image share a node, and
    /// diagonal cells share one in pairs. Row `i` and column `i` then fall on the same nodes.
    pub fn symmetric(half: usize) -> Self {
        Self { rows: 2 * half, cols: 2 * half, symmetric: true }
    }

    /// How many nodes it uses.
    pub fn nodes(self) -> usize {
        self.rows * self.cols / if self.symmetric { 2 } else { 1 }
    }

    /// How many other nodes have a tile in row `i` or column `i`, besides one that has a tile in the row.
    pub fn readers(self) -> usize {
        if self.symmetric { self.rows - 1 } else { self.rows + self.cols - 2 }
    }

    /// The home of the tile in row `i` and column `j`. A node's part of a tile row is one strand.
    pub fn home(self, i: usize, j: usize) -> Home {
        let (r, c) = (i % self.rows, j % self.cols);
        let below = |row: usize| row * (row - 1) / 2;
        let node = match self.symmetric {
            false => r * self.cols + c,
            true if r == c => below(self.rows) + r / 2,
            true => below(r.max(c)) + r.min(c),
        };
        Home { node, strand: i / self.rows }
    }

    /// The rows and columns of a node's cells.
    pub fn cells(self, node: Node) -> impl Iterator<Item = (usize, usize)> + Send {
        let all = (0..self.rows * self.cols).map(move |cell| (cell / self.cols, cell % self.cols));
        all.filter(move |&(r, c)| self.home(r, c).node == node)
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
