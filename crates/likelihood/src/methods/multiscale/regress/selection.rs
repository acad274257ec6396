//! Choosing the earlier variables that matter to a block.
//!
//! No rule of distance finds them: on uneven sites the best that we tried was a thousand times less accurate.
//! So the predictors grow from the block outwards. Each round takes in the *candidates* that covary most with
//! what is still unexplained, until all of them together would explain less than the budget.

use geometry::SIBLINGS;
use rustc_hash::FxHashSet;
use tile::{Pivot, QUAD, QUADS_IN_PANEL, Quad, QuadId};

use super::nearby::Member;
use super::regression::{Regressor, TARGETS};
use super::workspace::MOST_PREDICTORS;

/// The smooth quads of neighbours that are taken in unasked.
const NEAREST: usize = 24;
/// Likewise of their details. More take as long, and on uneven sites leave a wider and less certain bound.
const NEAREST_DETAILS: usize = 16;
/// The most quads that a round takes in. More would be chosen less well, and fewer take more rounds.
const ROUND: usize = 12;
/// The quads of a usual regression. The gains in sight are less of the whole in one that is larger.
const USUAL: f64 = 112.0;

// These are in budgets.

/// What a round aims to leave.
const AIM: f64 = 0.5;
/// A candidate that would gain less is dropped.
const NEGLIGIBLE: f64 = 0.01;
/// What lies behind a predictor that gained less is not looked at.
const WORTH_FOLLOWING: f64 = 0.15;

struct Candidate {
    member: Member,
    /// Its covariances with the members so far.
    row: Vec<QuadId>,
    variances: [f64; QUAD],
    /// What it would take off `|F|^2` if it were independent of the members and of the other candidates.
    gain: f64,
}

struct Selection<'r, 'a> {
    regressor: &'r mut Regressor<'a>,
    neighbours: &'a [Box<[u32]>],
    /// The block's first cell. Details of cells before it, and all smooth variables, are earlier than its own.
    first: u32,
    candidates: Vec<Candidate>,
    /// The cells whose smooth variables have been candidates.
    met: FxHashSet<u32>,
}

/// Takes a block's predictors into its factor. Returns a guess at what they leave of `|F|^2`.
pub(super) fn select(regressor: &mut Regressor, block: usize, budget: f64) -> Result<f64, Pivot> {
    let (cells, first) = (regressor.nearby.cells(), (block * SIBLINGS) as u32);
    let (neighbours, candidates, met) = (&cells.neighbours[..], Vec::new(), FxHashSet::default());
    let mut selection = Selection { regressor, neighbours, first, candidates, met };
    selection.admit_nearest();
    // What every block misses of a long-range field adds up in a few directions, which the check must fear.
    cells.landmarks[block].iter().for_each(|&cell| selection.meet(cell));
    selection.grow(budget)
}

impl Selection<'_, '_> {
    /// The block's own smooth variables, those of its neighbours, and then the details of those.
    fn admit_nearest(&mut self) {
        (self.first..).take(SIBLINGS).for_each(|cell| self.meet(cell));
        self.admit(SIBLINGS, 0.0);
        self.admit(whole_panels(self.candidates.len().min(NEAREST)), 0.0);
        self.candidates.sort_by_key(|candidate| candidate.member.quad == 0);
        let details = self.candidates.partition_point(|candidate| candidate.member.quad > 0);
        self.admit(whole_panels(details.min(NEAREST_DETAILS)), 0.0);
    }

    fn grow(&mut self, budget: f64) -> Result<f64, Pivot> {
        // Gains are guesses. Each round shows how far to trust them.
        let (mut logdet, mut expected, mut trust) = (0.0, 0.0, 2.0);
        loop {
            let before = std::mem::replace(&mut logdet, self.regressor.factor()?);
            if expected > 0.0 {
                trust = (2.0 * (before - logdet) / expected).clamp(0.3, 30.0);
            }
            let unexplained = trust * self.weigh_candidates();
            let budget = budget * USUAL / self.regressor.members.len() as f64;
            let wanted = self.candidates.iter().scan(unexplained, |left, candidate| {
                let is_wanted = *left > AIM * budget;
                *left -= trust * candidate.gain;
                is_wanted.then_some(())
            });
            let wanted = wanted.take(ROUND).count().next_multiple_of(QUADS_IN_PANEL);
            let room = TARGETS + MOST_PREDICTORS - self.regressor.members.len();
            let count = whole_panels(wanted.min(room).min(self.candidates.len()));
            if unexplained <= budget || count == 0 {
                return Ok(unexplained);
            }
            expected = self.candidates[..count].iter().map(|candidate| candidate.gain).sum();
            let kept =
                self.candidates.partition_point(|candidate| trust * candidate.gain > NEGLIGIBLE * budget);
            self.candidates.truncate(kept.max(count));
            self.admit(count, WORTH_FOLLOWING * budget / trust);
        }
    }

    /// Makes predictors of the first candidates, and candidates of what lies behind those that gain at `least` this.
    fn admit(&mut self, count: usize, least: f64) {
        for Candidate { member, row, gain, .. } in self.candidates.drain(..count).collect::<Vec<_>>() {
            self.regressor.push(member, row);
            if member.quad == 0 && gain >= least {
                self.neighbours[member.cell as usize].iter().for_each(|&cell| self.meet(cell));
                if member.cell < self.first {
                    (1..QUADS_IN_PANEL as u8).for_each(|quad| self.propose(member.cell, quad));
                }
            }
        }
    }

    fn meet(&mut self, cell: u32) {
        if self.met.insert(cell) {
            self.propose(cell, 0);
        }
    }

    fn propose(&mut self, cell: u32, quad: u8) {
        let nearby = &mut self.regressor.nearby;
        let member = nearby.member(cell, quad);
        let own = nearby.between(member, member);
        let own = nearby.quads.get(own);
        let variances = std::array::from_fn(|v| own[v][v].abs().max(f64::MIN_POSITIVE));
        self.candidates.push(Candidate { member, row: Vec::new(), variances, gain: 0.0 });
    }

    /// Sorts the candidates, the best first, and returns the sum of their gains.
    fn weigh_candidates(&mut self) -> f64 {
        let Regressor { nearby, bordered, members, .. } = &mut *self.regressor;
        // Four sums of the standardized residuals, with scrambled signs, stand for them all.
        let mut weights = vec![Quad::default(); members.len()];
        for (target, four) in weights[..TARGETS].as_flattened_mut().iter_mut().enumerate() {
            let signs = (target as u64 + 1).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
            *four = std::array::from_fn(|sum| (signs >> sum & 1) as f64 - 0.5);
        }
        bordered.express_four(&mut weights);
        let mut rest = &mut self.candidates[..];
        while let Some(Candidate { member, row, variances, gain }) = rest.split_off_first_mut() {
            nearby.extend(*member, row, members);
            let squares =
                nearby.quads.squared_product(row, &weights, rest.first().map_or(&[], |next| &next.row));
            *gain =
                2.0 * squares.iter().zip(variances).map(|(square, variance)| square / *variance).sum::<f64>();
        }
        self.candidates.sort_by(|a, b| b.gain.total_cmp(&a.gain));
        self.candidates.iter().map(|candidate| candidate.gain).sum()
    }
}

fn whole_panels(quads: usize) -> usize {
    quads - quads % QUADS_IN_PANEL
}
