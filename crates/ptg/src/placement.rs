//! Which node owns which tile: its home at first, and then whoever a list of handovers leads to.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// A node's index in its gang. Those that the graph is laid out for come first, and then any that joined as heirs.
pub type Node = usize;

/// A graph should cut a node's work into at least this many strands, if it can. Heirs are chosen as if it had.
pub const USUAL_STRANDS: usize = 9;

/// Where a tile lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Home {
    /// Its owner, while that node lasts.
    pub node: Node,
    /// If the owner is lost its strands are dealt round its [heirs](Handover); tiles of a strand stay together.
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

/// One edit of a run's [`Ownership`]: a node takes no further part, and others make all its tiles again. The cause
/// makes no difference. The node may be dead, slow, cut off or about to leave.
///
/// Ledgers store this type, so its fields must keep their names and their meaning.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The node that goes. It never comes back under this number.
    pub from: Node,
    /// Strand `s` goes to heir `s`, modulo their number. Each is a member, or joins under the next free number.
    pub heirs: Vec<Node>,
}

/// Whether a gang that began with so many `nodes` keeps spares of its tiles after these `losses`.
pub fn calls_for_spares(losses: usize, nodes: usize) -> bool {
    losses >= (nodes / 2).max(1)
}

/// Who owns what, as one node knows it. All nodes apply the same handovers in the same order, each in its own time.
#[derive(Clone, Debug)]
pub struct Ownership {
    /// By node. A member has none.
    heirs: Vec<Vec<Node>>,
    version: usize,
}

impl Ownership {
    /// Of a gang that began with so many `nodes`, after these `handovers`.
    pub fn new<'a>(nodes: usize, handovers: impl IntoIterator<Item = &'a Handover>) -> Self {
        let mut ownership = Self { heirs: vec![Vec::new(); nodes], version: 0 };
        handovers.into_iter().for_each(|handover| ownership.apply(handover));
        ownership
    }

    /// # Panics
    /// If the handover is not from a member, or leaves a tile without an owner.
    pub fn apply(&mut self, Handover { from, heirs }: &Handover) {
        let nodes = heirs.iter().fold(self.heirs.len(), |nodes, heir| nodes.max(heir + 1));
        self.heirs.resize(nodes, Vec::new());
        assert!(self.is_member(*from) && !heirs.is_empty(), "node {from} cannot hand over");
        self.heirs[*from].clone_from(heirs);
        assert!(heirs.iter().all(|&heir| self.is_member(heir)), "one of {heirs:?} has gone");
        self.version += 1;
    }

    /// How many handovers have been applied.
    pub fn version(&self) -> usize {
        self.version
    }

    /// All the nodes that have owned the tiles with this home, in turn.
    pub fn owners(&self, home: Home) -> impl Iterator<Item = Node> {
        std::iter::successors(Some(home.node), move |&node| {
            let heirs = &self.heirs[node];
            home.strand.checked_rem(heirs.len()).map(|nth| heirs[nth])
        })
    }

    /// The last of them.
    pub fn owner(&self, home: Home) -> Node {
        self.owners(home).last().unwrap_or(home.node)
    }

    /// The member that has all of a node's tiles, if those have never been divided.
    pub(crate) fn sole_owner(&self, node: Node) -> Option<Node> {
        match self.heirs[node][..] {
            [] => Some(node),
            [heir] => self.sole_owner(heir),
            _ => None,
        }
    }

    /// The node, and all from which it may have inherited tiles, directly or through others.
    pub(crate) fn with_predecessors(&self, node: Node) -> BTreeSet<Node> {
        let (mut found, mut unvisited) = (BTreeSet::from([node]), vec![node]);
        while let Some(heir) = unvisited.pop() {
            let direct = (0..self.heirs.len()).filter(|&other| self.heirs[other].contains(&heir));
            unvisited.extend(direct.filter(|&other| found.insert(other)));
        }
        found
    }

    /// Whether the node takes part.
    pub fn is_member(&self, node: Node) -> bool {
        self.heirs.get(node).is_some_and(Vec::is_empty)
    }

    /// The next member after this one, round the gang.
    pub(crate) fn after(&self, member: Node) -> Node {
        (member + 1..self.heirs.len()).chain(0..member).find(|&node| self.is_member(node)).unwrap_or(member)
    }

    /// The nodes that take part.
    pub fn members(&self) -> impl Iterator<Item = Node> {
        (0..self.heirs.len()).filter(|&node| self.is_member(node))
    }
}
