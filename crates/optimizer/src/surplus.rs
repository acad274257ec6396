//! The part of the Jacobian that a search for the shift must leave out. See `journal/bugs/surplus-jacobian.md`.
//!
//! An evaluation charges every row `log(value + shift)`. A row wins that back through a smaller variance, but only if the
//! likelihood is a density of it. That is not so for a row that is set aside by a huge known noise, and the restricted likelihood
//! is a density of fewer contrasts than there are rows. The charge for those would drag the shift down.

use std::collections::BTreeMap;

use covariance::SmallFactor;
use libm::log;

use super::value::Value;

/// Values share a bin if their heights above the least agree in this many leading bits.
const HEIGHT_BITS: u32 = 8;

/// A histogram of some rows' heights above the least value. Each bin has its count of rows, and the sum of their heights.
#[derive(Debug, Default)]
pub struct Heights(BTreeMap<u64, [f64; 2]>);

impl Heights {
    pub fn add(&mut self, height: f64) {
        let bin = self.0.entry(height.to_bits() >> (f64::MANTISSA_DIGITS - HEIGHT_BITS)).or_default();
        *bin = [bin[0] + 1.0, bin[1] + height];
    }

    /// The sum over the rows of a function of their heights.
    fn sum(&self, function: impl Fn(f64) -> f64) -> f64 {
        self.0.values().map(|[rows, total]| rows * function(total / rows)).sum()
    }

    /// The count of the rows, the sum of their logarithms' derivatives by the shift, and the sum of the squares of those.
    fn slopes(&self, gap: f64) -> [f64; 3] {
        [0, 1, 2].map(|power| self.sum(|height| libm::pow(height + gap, -f64::from(power))))
    }
}

/// What a search adds to the log-likelihood of an evaluation.
#[derive(Debug)]
pub struct Surplus {
    pub sound: Heights,
    pub aside: Heights,
    /// The least value of all the rows.
    pub least: f64,
    /// The mean's terms under REML, and otherwise 0.
    pub removed: f64,
}

impl Surplus {
    /// Its size at a shift.
    pub fn at(&self, shift: f64) -> f64 {
        let gap = self.least + shift;
        let charge = |height: f64| log(height + gap);
        self.aside.sum(charge) + self.removed_share() * self.sound.sum(charge)
    }

    fn removed_share(&self) -> f64 {
        self.removed / self.sound.sum(|_| 1.0)
    }

    /// Adds it to an evaluation's log-likelihood, gradient and information.
    pub fn added_to(&self, mut value: Value) -> Value {
        let shift = value.model.shift().expect("it is a model of logarithms");
        let (gap, size, gradient) = (self.least + shift, self.at(shift), &mut value.gradient);
        // This covers the rounding of taking it off again, too.
        value.error += 2.0 * f64::EPSILON * (value.loglik.abs() + size.abs());
        value.loglik += size;
        let index = value.model.index("shift");
        let Some(at) = gradient.parameters.iter().position(|&it| index == Ok(it)) else { return value };
        let (sound, aside, share) = (self.sound.slopes(gap), self.aside.slopes(gap), self.removed_share());
        gradient.of_logdet[at] -= 2.0 * (aside[1] + share * sound[1]);

        // The Jacobian's part of the information is the scatter of the slopes about their mean (Lemma 31).
        let scatter = |[rows, slopes, squares]: [f64; 3]| squares - slopes * slopes / rows;
        let excess = scatter([0, 1, 2].map(|nth| sound[nth] + aside[nth])) - (1.0 - share) * scatter(sound);
        let count = gradient.parameters.len();
        let lessened =
            |r: usize, c: usize| gradient.information[r][c] - excess * f64::from(r == at && c == at);
        // The information from a sample of the rows may lack what is taken off here.
        if SmallFactor::new(count, count, lessened).is_some() {
            gradient.information[at][at] -= excess;
        }
        value
    }
}
