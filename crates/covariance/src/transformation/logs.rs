//! The logarithms of the values at one shift, row by row, with bounds on their rounding (Lemma 31 of `docs/method.md`).

use std::ops::AddAssign;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tile::{CompensatedSum, Intact, Sealed, Twofold};

use super::{Basis, NoLogarithm, Untransformed};

/// All that is done in doubled precision adds fewer roundoffs than this to the error of a row.
const DOUBLED: f64 = 1.0 / 1024.0;
/// Ratios of numbers between this and its reciprocal keep all their digits in double-double.
const LEAST_ORDINARY: f64 = 1e-101;

/// The data of a model of logarithms.
#[derive(Debug)]
pub struct Logs<B> {
    given: Arc<Untransformed<B>>,
    constants: Sealed<Constants>,
}

#[derive(Debug, Serialize)]
struct Constants {
    shift: f64,
    /// The least value plus the shift.
    gap: f64,
    /// A typical value plus the shift. Logarithms are taken of ratios to it, so that their rounding is in proportion to
    /// their spread and not to their size.
    reference: f64,
    log_reference: Twofold,
    /// For each [`Vector`], the combination of the mean's basis that is subtracted from it.
    fits: [Vec<f64>; 2],
}

/// A function of the values that an evaluation solves for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vector {
    /// The logarithms.
    Log,
    /// Their derivatives by the shift, times the [gap](Logs::gap). So none is above 1.
    Slope,
}

/// Sums over some rows, for the Jacobian's term of the log-likelihood and for its derivatives.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Jacobian {
    /// Of the logarithms. The log-likelihood has this subtracted.
    pub logs: Twofold,
    /// The error of that is at most this many roundoffs.
    pub roundoffs: f64,
    /// Of the [slopes](Vector::Slope).
    pub slopes: Twofold,
    /// Of their squares.
    pub squares: Twofold,
}

impl Jacobian {
    /// As if each row came this many times.
    pub fn times(self, weight: f64) -> Self {
        let [logs, slopes, squares] = [self.logs, self.slopes, self.squares].map(|sum| sum * weight);
        Self { logs, roundoffs: self.roundoffs * weight, slopes, squares }
    }
}

impl AddAssign for Jacobian {
    fn add_assign(&mut self, other: Self) {
        self.logs += other.logs;
        self.roundoffs += other.roundoffs;
        self.slopes += other.slopes;
        self.squares += other.squares;
    }
}

impl Constants {
    /// A vector's function at one value, and a bound on its error in roundoffs.
    fn at(&self, vector: Vector, value: f64) -> (Twofold, f64) {
        let sum = Twofold::sum_of(value, self.shift);
        if vector == Vector::Slope {
            let slope = self.gap / sum.hi;
            return (slope.into(), 3.0 * slope + DOUBLED);
        }
        let (rest, taken) = match sum.hi > LEAST_ORDINARY {
            true => (sum / self.reference, self.log_reference),
            false => (sum, Twofold::ZERO),
        };
        let log = libm::log(rest.hi);
        (taken + Twofold::sum_of(log, rest.lo / rest.hi), 2.0 * log.abs() + DOUBLED)
    }
}

impl<B: Basis> Logs<B> {
    /// Fails if some value has no logarithm at this shift. It reads no row.
    pub fn new(given: Arc<Untransformed<B>>, shift: f64) -> Result<Self, NoLogarithm> {
        let reference = (given.median() + shift).clamp(LEAST_ORDINARY, LEAST_ORDINARY.recip());
        let (gap, log_reference) = (given.gap(shift)?, Twofold::from(reference).ln());
        let mut constants = Constants { shift, gap, reference, log_reference, fits: Default::default() };
        constants.fits =
            [Vector::Log, Vector::Slope].map(|vector| given.fit(|value| constants.at(vector, value).0.hi));
        Ok(Self { given, constants: constants.into() })
    }

    /// What it was made from.
    pub fn given(&self) -> &Arc<Untransformed<B>> {
        &self.given
    }

    /// Its shift.
    pub fn shift(&self) -> f64 {
        self.constants.shift
    }

    /// The least value plus the shift.
    pub fn gap(&self) -> f64 {
        self.constants.gap
    }

    /// The combination of the mean's basis that is subtracted from a vector.
    pub(crate) fn fit(&self, vector: Vector) -> &[f64] {
        &self.constants.fits[vector as usize]
    }

    /// A vector's entry in a [row](Untransformed::row), less its fit; and a bound on the error of that, in roundoffs.
    pub fn residual(&self, vector: Vector, mut row: impl Iterator<Item = f64> + Clone) -> (f64, f64) {
        let (whole, roundoffs) = self.constants.at(vector, row.next().expect("a row begins with its value"));
        let terms = row.zip(self.fit(vector)).map(|(entry, coefficient)| (entry, -coefficient));
        // The basis was rounded, but for the intercept's vector, which is a constant.
        let rounded = terms.clone().skip(self.given.design().has_intercept().into());
        let of_basis: f64 = rounded.map(|(entry, coefficient)| (entry * coefficient).abs()).sum();
        let residual = CompensatedSum::of_products(terms.chain([(whole.hi, 1.0), (whole.lo, 1.0)])).value();
        (residual, residual.abs() + roundoffs + of_basis)
    }

    /// The sums over some rows.
    pub fn jacobian(&self, rows: impl Iterator<Item = usize>) -> Jacobian {
        let mut sums = Jacobian::default();
        for value in rows.map(|row| self.given.values[row]) {
            let (logs, roundoffs) = self.constants.at(Vector::Log, value);
            let slopes = self.constants.at(Vector::Slope, value).0;
            sums += Jacobian { logs, roundoffs, slopes, squares: Twofold::product_of(slopes.hi, slopes.hi) };
        }
        sums
    }
}

impl<B: Basis> Intact for Logs<B> {
    fn is_intact(&self) -> bool {
        self.given.is_intact() && self.constants.is_intact()
    }
}

#[cfg(test)]
mod tests {
    use geometry::Dataset;

    use super::*;
    use crate::{Design, Mean};

    #[test]
    fn each_logarithm_is_within_its_bound() {
        let values = [0.0, 1e-300, 1e-120, 3e-9, 0.1, 374.9, 375.0, 375.000_1, 7e4, 1e100];
        let rows = values.iter().zip(0..).map(|(value, x)| format!("{x},0,{value:e}\n"));
        let csv = String::from("x,y,value\n") + &String::from_iter(rows);
        let dataset = Dataset::from_csv(csv.as_bytes()).unwrap();
        let design = Design::new(&dataset, &Mean::default()).unwrap();
        let given = Arc::new(Untransformed::new(&values, design.into()));
        for (shift, value) in itertools::iproduct!([1e-290, 1e-7, 0.3, 1e9, 1e100], values) {
            let (log, roundoffs) = Logs::new(given.clone(), shift).unwrap().constants.at(Vector::Log, value);
            let error = (log - Twofold::sum_of(value, shift).ln()).hi.abs();
            assert!(error <= roundoffs * f64::EPSILON / 2.0, "{value} + {shift}: {error}");
        }
        let refusal = Logs::new(given, 0.0).unwrap_err();
        assert_eq!(refusal, NoLogarithm { row: 1, least: 0.0, shift: 0.0 });
    }
}
