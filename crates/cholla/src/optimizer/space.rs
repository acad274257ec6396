//! The coordinates that the optimizer moves in, chosen to make the likelihood nearly quadratic.
//!
//! They are the logarithms of the range, of the smoothness and of the *noise*: the nugget over the field's
//! spectral density at the scale of the sites' spacing. The data pin that ratio down almost regardless of
//! the other two, whereas the nugget over the variance bends along a narrow ridge with them.
//!
//! `libm` gives the same bits on every machine, which the platform's functions do not.

use libm::{exp, log, pow};

use super::scales::Scales;
use crate::api::{Error, Optimize, Parameters, SomeParameters, invalid};

/// In diameters. Values that were not centred have their maximum far out, or at no finite range.
const LONGEST_RANGE: f64 = 1e6;
const SMOOTHNESS: (f64, f64) = (0.05, 10.0);
/// The likelihood is about this much more sensitive to the smoothness than to the rest.
const SMOOTHNESS_WEIGHT: f64 = 2.0;
/// Added under the noise's logarithm, so that no noise is a few steps away and not at infinity.
const NOISE_OFFSET: f64 = 0.1;
const MOST_LOG_NOISE: f64 = 20.0;
/// The least nugget over variance that is tried, which keeps the matrix positive definite.
const LEAST_RATIO: f64 = 1e-8;

#[derive(Clone, Debug)]
pub struct Space {
    pub fixed: SomeParameters,
    axes: Vec<Axis>,
    spacing: f64,
    first_variance: f64,
}

#[derive(Clone, Copy, Debug)]
struct Axis {
    quantity: Quantity,
    start: f64,
    lower: f64,
    upper: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Quantity {
    Range,
    Smoothness,
    Noise,
}

/// Whether the whole matrix may be rescaled, so that the best variance has a closed form.
pub fn profiles(fixed: &SomeParameters) -> bool {
    fixed.variance.is_none() && fixed.nugget.is_none_or(|nugget| nugget == 0.0)
}

impl Space {
    pub fn new(scales: &Scales, options: &Optimize) -> Result<Self, Error> {
        let (fixed, start) = (options.fixed, options.start);
        if scales.mean_square == 0.0 {
            let why =
                if options.mean.is_some() { "the mean explains every value" } else { "every value is zero" };
            return Err(invalid(format!("{why}, so there is nothing to fit")));
        }
        if scales.diameter == 0.0 && fixed.range.is_none() {
            return Err(invalid(
                "all rows are at one site, which shows no range; fix the range, or add sites",
            ));
        }
        let nugget = fixed.nugget.or(start.nugget);
        let first = Parameters {
            variance: fixed.variance.or(start.variance).unwrap_or(scales.mean_square),
            range: fixed.range.or(start.range).unwrap_or(scales.diameter / 15.0),
            smoothness: fixed.smoothness.or(start.smoothness).unwrap_or(0.7),
            nugget: nugget.unwrap_or(0.0),
        };
        covariance::Model::from(first).validate().map_err(invalid)?;

        let mut space =
            Self { fixed, axes: Vec::new(), spacing: scales.spacing, first_variance: first.variance };
        if fixed.range.is_none() {
            let ends = [first.range, scales.spacing / 10.0, scales.diameter * LONGEST_RANGE];
            space.add(Quantity::Range, ends.map(log));
        }
        if fixed.smoothness.is_none() {
            let ends = [first.smoothness, SMOOTHNESS.0, SMOOTHNESS.1];
            space.add(Quantity::Smoothness, ends.map(|end| SMOOTHNESS_WEIGHT * log(end)));
        }
        if fixed.nugget.is_none() || (fixed.variance.is_none() && !space.profiles()) {
            let density = space.density(first.range, first.smoothness);
            let noise = nugget.map_or(0.5, |nugget| nugget / first.variance / density);
            let offset = space.noise_offset();
            space.add(Quantity::Noise, [log(noise + offset), log(offset), MOST_LOG_NOISE]);
        }
        Ok(space)
    }

    /// The bounds stretch to hold a start that the user chose.
    fn add(&mut self, quantity: Quantity, [start, lower, upper]: [f64; 3]) {
        self.axes.push(Axis { quantity, start, lower: lower.min(start), upper: upper.max(start) });
    }

    pub fn profiles(&self) -> bool {
        profiles(&self.fixed)
    }

    pub fn first_variance(&self) -> f64 {
        self.first_variance
    }

    /// The start, the lower bounds and the upper bounds.
    pub fn limits(&self) -> (Vec<f64>, Vec<f64>, Vec<f64>) {
        self.axes.iter().map(|axis| (axis.start, axis.lower, axis.upper)).collect()
    }

    /// The parameters at `x`. `variance` counts only if it is profiled.
    pub fn parameters(&self, x: &[f64], variance: f64) -> Parameters {
        let at = |quantity| self.axes.iter().position(|axis| axis.quantity == quantity).map_or(0.0, |i| x[i]);
        let range = self.fixed.range.unwrap_or_else(|| exp(at(Quantity::Range)));
        let smoothness = (self.fixed.smoothness)
            .unwrap_or_else(|| exp(at(Quantity::Smoothness) / SMOOTHNESS_WEIGHT).min(SMOOTHNESS.1));
        let noise = (exp(at(Quantity::Noise)) - self.noise_offset()).max(0.0);
        let ratio = LEAST_RATIO + noise * self.density(range, smoothness);
        let variance = match (self.fixed.variance, self.fixed.nugget) {
            (Some(variance), _) => variance,
            (None, Some(nugget)) if nugget > 0.0 => nugget / ratio,
            (None, _) => variance,
        };
        Parameters { variance, range, smoothness, nugget: self.fixed.nugget.unwrap_or(variance * ratio) }
    }

    /// The variance at `x` that leaves neighbouring sites about as far apart in value as they are under `like`.
    /// The best variance swings along the ridge, and one far below it makes an evaluation dear.
    pub fn variance_like(&self, x: &[f64], like: Parameters) -> f64 {
        let roughness = |at: Parameters| {
            at.nugget + at.variance * self.density(at.range.max(2.0 * self.spacing), at.smoothness)
        };
        roughness(like) / roughness(self.parameters(x, 1.0))
    }

    /// Under a fixed nugget the noise sets the variance, and no noise is nowhere worth reaching.
    fn noise_offset(&self) -> f64 {
        if self.fixed.nugget.is_some() { 1e-9 } else { NOISE_OFFSET }
    }

    /// The Matérn spectral density in the plane, up to a constant, at the frequency of two spacings.
    fn density(&self, range: f64, smoothness: f64) -> f64 {
        let frequency = range / (2.0 * self.spacing);
        let square = frequency * frequency;
        smoothness * square * pow(1.0 + square, -(smoothness + 1.0))
    }

    /// The axes on which `x` is more than `margin` from both bounds, and which of the variance, range,
    /// smoothness and nugget are then left to vary.
    pub fn interior(&self, x: &[f64], margin: f64) -> (Vec<usize>, [bool; 4]) {
        let is_inside =
            |&i: &usize| (self.axes[i].lower + margin..self.axes[i].upper - margin).contains(&x[i]);
        let axes: Vec<_> = (0..x.len()).filter(is_inside).collect();
        let has = |quantity| axes.iter().any(|&i| self.axes[i].quantity == quantity);
        let variance = self.profiles() || (self.fixed.variance.is_none() && has(Quantity::Noise));
        let nugget = self.fixed.nugget.is_none() && has(Quantity::Noise);
        let varying = [variance, has(Quantity::Range), has(Quantity::Smoothness), nugget];
        (axes, varying)
    }

    /// How many parameters are not fixed.
    pub fn free(&self) -> usize {
        self.axes.len() + usize::from(self.profiles())
    }

    /// A warning for each bound that `x` is on.
    pub fn bounds_met(&self, x: &[f64]) -> Vec<String> {
        let warning = |(axis, &x): (&Axis, &f64)| {
            let (low, high) = (x - axis.lower < 0.01, axis.upper - x < 0.01);
            Some(match axis.quantity {
                _ if !low && !high => return None,
                Quantity::Range if low => "the range is at its lower bound: the sites look uncorrelated",
                Quantity::Range => "the range is at its upper bound: the data may have a trend or an offset",
                Quantity::Smoothness if low => "the smoothness is at its lower bound",
                Quantity::Smoothness => "the smoothness is at its upper bound",
                Quantity::Noise if low => {
                    "the nugget is at its lower bound: the data show no measurement error, or repeat rows"
                }
                Quantity::Noise => "the nugget is at its upper bound: the data look like pure noise",
            })
        };
        self.axes.iter().zip(x).filter_map(warning).map(String::from).collect()
    }
}
