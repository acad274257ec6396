//! The order in which distinct sites are drawn: from coarse to fine, in blocks of sites that lie together.
//!
//! When a site's turn comes, those before it are spread about evenly at its own scale. So its neighbours surround it,
//! even beside a survey line or a cluster, whose crowd of sites comes later. See `journal/decisions/draws.md`.

use geometry::{Half, Sites};
use itertools::{Itertools, iproduct};

use super::tree::{Search, Tree};

/// The first block takes the coarsest levels, up to this many sites. It has no neighbours to miss, so it is exact.
const EXACT_SITES: usize = 2_000;
/// Any other block comes from a box with at most this many sites of its level and the coarser ones.
const IN_A_BOX: usize = 192;
/// Landmarks are sought round so many members of a block,
const CENTRES: usize = 8;
/// and are this many for each of those, at each scale.
const LANDMARKS: usize = 16;

/// Sites are numbered as in the [`Tree`].
pub(super) struct Blocks {
    search: Search,
    /// The members of each block, by the [level](Tree::levels) at which it is drawn.
    pub levels: Vec<Vec<Vec<u32>>>,
    /// The first turn of each level.
    starts: Vec<u32>,
}

impl Blocks {
    pub fn new(sites: &Sites) -> Self {
        let tree = Tree::new(sites);
        let of_site = tree.levels();
        let (mut turns, mut turn) = (vec![u32::MAX; sites.len()], 0);
        let (mut levels, mut starts, mut exact) = (Vec::new(), Vec::new(), Vec::new());
        for level in 0..=of_site.iter().copied().max().unwrap_or(0) {
            let mut before = vec![0; sites.len() + 1];
            (0..sites.len())
                .for_each(|site| before[site + 1] = before[site] + usize::from(of_site[site] <= level));
            let coarse = |part: Half| before[part.range().end] - before[part.range().start];
            let is_exact = coarse(tree.whole()) <= EXACT_SITES;
            let mut blocks = Vec::new();
            starts.push(turn);
            for part in if is_exact { vec![tree.whole()] } else { boxes(tree.whole(), coarse) } {
                // A box's last few sites would make many small blocks. Drawn early, they at most double its crowd.
                let is_last = !is_exact && part.count() <= 2 * coarse(part);
                let is_due = |&site: &usize| turns[site] == u32::MAX && (is_last || of_site[site] <= level);
                let members = Vec::from_iter(part.range().filter(is_due).map(|site| site as u32));
                members.iter().for_each(|&site| turns[site as usize] = turn);
                turn += 1;
                if is_exact {
                    exact.extend(members);
                } else if !members.is_empty() {
                    blocks.push(members);
                }
            }
            levels.push(blocks);
        }
        levels[0].extend((!exact.is_empty()).then_some(exact));
        Self { search: tree.with_turns(turns), levels, starts }
    }

    /// Where a site is in the list that was given.
    pub fn row(&self, site: u32) -> u32 {
        self.search.tree.rows[site as usize]
    }

    /// The sites that are drawn before a block: each member's nearest, then each member's second nearest, and so on. So a
    /// lone member has its share, even if the others are in a crowd.
    pub fn nearest(&self, members: &[u32]) -> impl Iterator<Item = u32> {
        let turn = self.search.turn(members[0]);
        let mut searches = Vec::from_iter(members.iter().map(|&member| self.search.before(turn, member)));
        (0..members.len()).cycle().map_while(move |nth| searches[nth].next()).unique()
    }

    /// A few sites round a block of this `level` at every second coarser level, sorted. They tie it to what lies beyond
    /// its nearest sites: a survey line to the new sites beside it, say.
    pub fn landmarks(&self, level: usize, members: &[u32]) -> Vec<u32> {
        let centres = self.search.tree.spread(members, CENTRES);
        let turns = self.starts[..=level].iter().rev().step_by(2);
        let near = |(&turn, centre)| self.search.before(turn, centre).take(LANDMARKS);
        iproduct!(turns, centres).flat_map(near).sorted_unstable().dedup().collect()
    }
}

/// The largest boxes that will do for a level. `coarse` counts a box's sites up to that level.
fn boxes(whole: Half, coarse: impl Fn(Half) -> usize) -> Vec<Half> {
    let (mut open, mut boxes) = (vec![whole], Vec::new());
    while let Some(part) = open.pop() {
        if coarse(part) > IN_A_BOX { open.extend(part.halves()) } else { boxes.push(part) }
    }
    boxes
}
