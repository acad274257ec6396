//! What some pairs add to the product on one region, and to its error.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tile::Doubles;

use super::add;

/// Bounds on `E`, the true matrix less the operator. Those of all contributions to a region add up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Errors {
    /// At least the sum of the norms of the blocks of `E` that any one site of the region is in. If this is `d`, then
    /// `|x'Ey|^2 <= sum(d x^2) sum(d y^2)`, and the largest `d` bounds the eigenvalues of `E`.
    pub norms: f64,
    /// Over all regions, this adds up to at least the square of the Frobenius norm of `E`.
    pub squares: f64,
    /// Let no generated entry be off by more than `e`. Over all regions, `e^2` times this is at least the squared
    /// Frobenius norm of what that does to the interpolated blocks.
    pub magnified: f64,
    /// For each vector. If these add up to `a` and `b` over all regions, such entries move the bilinear form of two
    /// vectors by at most `e sqrt(a b)`.
    pub weights: Vec<f64>,
}

impl Errors {
    /// Adds those of other pairs.
    pub fn add(&mut self, other: &Self) {
        self.norms += other.norms;
        self.squares += other.squares;
        self.magnified += other.magnified;
        self.weights.resize(self.weights.len().max(other.weights.len()), 0.0);
        add(&mut self.weights, &other.weights);
    }
}

/// All about a contribution but its numbers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    /// The region that it is for.
    pub region: usize,
    /// The rows that it has, in order. A region has one for each site, and then one for each coefficient of a
    /// polynomial over its whole frame.
    pub(super) rows: Vec<Range<usize>>,
    pub(super) errors: Errors,
    /// How many entries in the region's rows of the matrix it stands for.
    pub(super) entries: u64,
}

impl Outline {
    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.rows.iter().map(Range::len).sum()
    }
}

/// A part of the product on one region.
pub struct Contribution {
    /// Its rows and errors.
    pub outline: Outline,
    /// For each row, a number for each vector.
    pub numbers: Doubles,
}

impl Contribution {
    /// Zeros on these rows, which may overlap.
    pub(super) fn zeros(region: usize, mut wanted: Vec<Range<usize>>, width: usize) -> Self {
        wanted.sort_unstable_by_key(|rows| rows.start);
        let mut rows: Vec<Range<usize>> = Vec::new();
        for more in wanted {
            match rows.last_mut() {
                Some(last) if more.start <= last.end => last.end = last.end.max(more.end),
                _ => rows.push(more),
            }
        }
        let outline = Outline { region, rows, errors: Errors::default(), entries: 0 };
        Self { numbers: Doubles::zeros(outline.rows() * width), outline }
    }

    /// The sum of some contributions to one region, for this many vectors.
    pub fn sum(region: usize, parts: &[(&Outline, &[f64])], width: usize) -> Self {
        let mut sum = Self::zeros(region, parts.iter().flat_map(|part| part.0.rows.clone()).collect(), width);
        parts.iter().for_each(|&part| sum.add(part, width));
        sum
    }

    /// Adds one whose rows are among these.
    pub(super) fn add(&mut self, (outline, mut numbers): (&Outline, &[f64]), width: usize) {
        for rows in &outline.rows {
            add(self.rows_mut(rows.clone(), width), numbers);
            numbers = &numbers[rows.len() * width..];
        }
        self.outline.errors.add(&outline.errors);
        self.outline.entries += outline.entries;
    }

    /// The numbers of some of its rows.
    pub(super) fn rows_mut(&mut self, rows: Range<usize>, width: usize) -> &mut [f64] {
        let before = self.outline.rows.iter().take_while(|own| own.start < rows.start);
        let first: usize = before.map(|own| own.end.min(rows.start) - own.start).sum();
        &mut self.numbers[first * width..][..rows.len() * width]
    }
}
