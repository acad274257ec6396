//! The check of a panel that is taken apart into *modes* in time (Lemmas 54 to 58).
//!
//! It has two factors. `U` is for the complete panel, whose inverse is `P`, and has the defect `F`. `V` is for the block of
//! `P` among the gaps, and has the defect `G`. The quadratic form owes nothing to either.

use serde::{Deserialize, Serialize};
use tile::{Twofold, dot};

use super::moments::SecondOrder;
use super::{Direction, LogDeterminant, Moments, Probes, ROUNDOFF, Setting, Sums, Terms};

/// What such a method measures beside the [grams](Sums::grams). The sums' pivots include both computed traces.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ModeSums {
    /// Of `F`.
    pub complete: Moments,
    /// Of `G`. Empty if there are no gaps.
    pub gaps: Moments,
    /// The mean square of these images is what the windows leave out of the trace of `G`: the *excess* of Lemma 56.
    pub excess: Moments,
    /// The most by which rounding has moved the two traces (Lemmas 55 and 56).
    pub rounding: f64,
    /// By how much they differ from what the regressions' own pivots imply.
    pub witnesses: f64,
    /// A bound on the Frobenius norm of the error of the matrix that the probes saw, in modes: `epsilon` of Lemma 57.
    pub operator: f64,
    /// One task has all of these.
    pub forms: Option<FormBounds>,
}

/// The bounds of Lemma 58. A list has a number for each of the data's vectors.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FormBounds {
    /// The matrix of the modes is within this share of the true one (Lemma 54).
    pub share: f64,
    /// On the length of the error of the vector itself, in modes.
    pub vectors: Vec<f64>,
    /// The fine operator moves the form of two vectors by at most the product of their two numbers.
    pub operator: Vec<f64>,
    /// On what it adds to the length of the residual.
    pub residuals: Vec<f64>,
    /// For each pair of vectors, how far a second operator differs in their form (H3).
    pub witness: Vec<f64>,
}

/// Bounds on the spectral norm and the Frobenius norm of a defect.
#[derive(Clone, Copy, Default)]
pub(super) struct Norms {
    pub largest: f64,
    pub size: f64,
}

impl ModeSums {
    /// Adds another task's sums.
    pub fn add(&mut self, other: &Self) {
        self.complete.add(&other.complete);
        self.gaps.add(&other.gaps);
        self.excess.add(&other.excess);
        self.rounding += other.rounding;
        self.witnesses += other.witnesses;
        self.operator = self.operator.max(other.operator);
        self.forms = self.forms.take().or_else(|| other.forms.clone());
    }

    /// Estimates of `|F|^2`, of the excess and of `|G|^2`.
    pub fn defects(&self) -> [f64; 3] {
        [&self.complete, &self.excess, &self.gaps]
            .map(|it| probed(it).map_or(0.0, |found| found.squared_norm))
    }

    /// Lemma 57. Also gives the larger of the two defects' spectral norms, and the sum of their Frobenius norms.
    pub(super) fn logdet(&self, sums: &Sums, setting: &Setting) -> (LogDeterminant, Norms) {
        let (rows, share) = (setting.sites as f64, self.forms.as_ref().map_or(f64::INFINITY, |it| it.share));
        let value: Twofold = sums.log_pivots + setting.log_scale() * rows;
        let terms = Terms {
            witnesses: self.witnesses,
            traces: self.rounding,
            // At most a third of the complete panel is gaps.
            sums: 2.5 * rows * share / (1.0 - share).max(0.0) + 4.0 * ROUNDOFF * value.hi.abs(),
            ..Terms::default()
        };
        let mut logdet = LogDeterminant { value, terms };
        let apart = if self.operator < 0.25 { 2.0 * self.operator } else { f64::INFINITY };
        let seen = probed(&self.complete).expect("the complete panel is always probed");
        let f = logdet.add_remainder(&seen, apart);
        let Some((excess, gaps)) = probed(&self.excess).zip(probed(&self.gaps)) else { return (logdet, f) };

        // The images of `G` take `I - F` for the inverse of `I + F`.
        let left = (1.0 - f.largest).max(0.0);
        let square = seen.largest.powi(2) + 2.0 * apart * f.largest;
        let g = logdet.add_remainder(&gaps, (1.0 + gaps.largest) / left * (square / left + apart));
        let (most, blur) = (excess.squared_norm + 2.0 * excess.error, apart * (1.0 + g.largest).sqrt());
        let most = if most < 0.3 && excess.largest < 0.5 && blur < 0.1 { most } else { f64::INFINITY };
        logdet.value += excess.squared_norm;
        logdet.terms.probes +=
            2.0 * excess.error + (f.size * excess.largest.powi(2)).min(f.largest * most) / left;
        logdet.terms.rough_operator += 2.5 * blur * (2.0 * most.sqrt() + 2.5 * blur) / left;
        (logdet, Norms { largest: f.largest.max(g.largest), size: f.size + g.size })
    }
}

/// Lemma 8, unless there are no images.
fn probed(moments: &Moments) -> Option<SecondOrder> {
    let probes = Probes::with_count(Some(moments.vectors()).filter(|&count| count > 0)?);
    let product = |a, b| moments.squares[a * probes.count + b];
    Some(SecondOrder::new(probes, product, moments.damage(probes, 0), 0.0))
}

impl LogDeterminant {
    /// Adds `H` of Lemma 6, for a defect that is within `apart` of the one that the probes have `seen`.
    fn add_remainder(&mut self, seen: &SecondOrder, apart: f64) -> Norms {
        let (largest, size) = (seen.largest + apart, (seen.squared_norm + 2.0 * seen.error).sqrt() + apart);
        self.value += -seen.squared_norm / 2.0;
        self.terms.probes += seen.error;
        self.terms.rough_operator += apart * size / (1.0 - largest).max(0.0);
        Norms { largest, size }
    }
}

impl FormBounds {
    /// Bounds the error in the form of two directions (Lemma 58).
    pub(super) fn error(&self, a: &Direction, b: &Direction) -> Terms {
        let [left, right] = [a, b].map(|it| Vec::from_iter(it.weights.iter().map(|weight| weight.abs())));
        let both = |list: &[f64]| [dot(&left, list), dot(&right, list)];
        let ([moved_a, moved_b], [of_a, of_b]) = (both(&self.residuals), both(&self.operator));
        let [residual_a, residual_b] = [a.residual + moved_a, b.residual + moved_b];
        let [length_a, length_b] =
            [a.reach.whitened + residual_a + of_a, b.reach.whitened + residual_b + of_b];
        let (rows, [slack_a, slack_b]) = (self.witness.chunks(left.len()).map(both), both(&self.vectors));
        let witness: f64 = itertools::izip!(rows, &left, &right).map(|([l, r], a, b)| a * r + b * l).sum();
        Terms {
            residual: residual_a * residual_b,
            fine_operator: of_a * of_b + witness / 2.0,
            sums: 2.0
                * (slack_a * length_b
                    + slack_b * length_a
                    + slack_a * slack_b
                    + self.share * length_a * length_b),
            ..Terms::default()
        }
    }
}
