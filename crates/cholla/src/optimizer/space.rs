//! The coordinates that the optimizer moves in, chosen to make the likelihood nearly quadratic.
//!
//! They are the logarithm of the range, each shape parameter on its own scale, and the logarithm of the *noise*: the
//! nugget over the field's spectral density at the scale of the sites' spacing. The data pin that ratio down almost
//! regardless of the others, whereas the nugget over the variance bends along a narrow ridge with them.
//!
//! `libm` gives the same bits on every machine, which the platform's functions do not.

use covariance::{Model, Role, Search, Transform};
use libm::{exp, log, pow};

use super::scales::Scales;
use crate::api::{Error, Optimize, Parameters, invalid, model_named};

/// In diameters. Values that were not centred have their maximum far out, or at no finite range.
const LONGEST_RANGE: f64 = 1e6;
/// The likelihood is about this much more sensitive to the logarithm of a shape than to the rest.
const LOG_SHAPE_WEIGHT: f64 = 2.0;
/// The length of the axis of a shape that is searched on its own scale.
const PLAIN_SHAPE_LENGTH: f64 = 4.0;
/// Added under the noise's logarithm, so that no noise is a few steps away and not at infinity.
const NOISE_OFFSET: f64 = 0.1;
const MOST_LOG_NOISE: f64 = 20.0;
/// The least nugget over variance that is tried, which keeps the matrix positive definite.
const LEAST_RATIO: f64 = 1e-8;

#[derive(Clone, Debug)]
pub struct Space {
    /// The start, which also holds the values that are fixed.
    first: Model,
    fixed: Parameters,
    axes: Vec<Axis>,
    spacing: f64,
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
    /// With the interval that is searched, stretched to hold the start.
    Shape(&'static str, Search),
    Noise,
}

/// Whether the whole matrix may be rescaled, so that the best variance has a closed form.
pub fn profiles(fixed: &Parameters) -> bool {
    fixed.get("variance").is_none() && fixed.get("nugget").is_none_or(|nugget| nugget == 0.0)
}

/// What a transformed shape is multiplied by, to give its coordinate.
fn weight(search: Search) -> f64 {
    match search.transform {
        Transform::Log => LOG_SHAPE_WEIGHT,
        Transform::Identity => PLAIN_SHAPE_LENGTH / (search.most - search.least),
    }
}

impl Space {
    pub fn new(scales: &Scales, options: &Optimize) -> Result<Self, Error> {
        let (fixed, start) = (&options.fixed, &options.start);
        let is_free = |name| fixed.get(name).is_none();
        if scales.mean_square == 0.0 {
            let why =
                if options.mean.is_some() { "the mean explains every value" } else { "every value is zero" };
            return Err(invalid(format!("{why}, so there is nothing to fit")));
        }
        if scales.diameter == 0.0 && is_free("range") {
            return Err(invalid(
                "all rows are at one site, which shows no range; fix the range, or add sites",
            ));
        }
        let guess = model_named(options.covariance.as_deref())?;
        let guess = guess.with("variance", scales.mean_square).with("range", scales.diameter / 15.0);
        let first = guess.with_some(start.iter().chain(fixed.iter())).map_err(invalid)?;
        first.validate().map_err(invalid)?;

        let mut space = Self { first, fixed: fixed.clone(), axes: Vec::new(), spacing: scales.spacing };
        if is_free("range") {
            let ends = [first.range(), scales.spacing / 10.0, scales.diameter * LONGEST_RANGE];
            space.add(Quantity::Range, ends.map(log));
        }
        for (parameter, &value) in first.parameters().zip(first.values()) {
            if let (Role::Shape(search), true) = (parameter.role, is_free(parameter.name)) {
                let search =
                    Search { least: search.least.min(value), most: search.most.max(value), ..search };
                let coordinate = |end| weight(search) * search.transform.forward(end);
                let ends = [value, search.least, search.most].map(coordinate);
                space.add(Quantity::Shape(parameter.name, search), ends);
            }
        }
        if is_free("nugget") || (is_free("variance") && !space.profiles()) {
            let nugget = fixed.get("nugget").or(start.get("nugget"));
            let noise = nugget.map_or(0.5, |nugget| nugget / first.variance() / space.density(&first));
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
        self.first.variance()
    }

    /// The start, the lower bounds and the upper bounds.
    pub fn limits(&self) -> (Vec<f64>, Vec<f64>, Vec<f64>) {
        self.axes.iter().map(|axis| (axis.start, axis.lower, axis.upper)).collect()
    }

    /// The model at `x`. `variance` counts only if it is profiled.
    pub fn model(&self, x: &[f64], variance: f64) -> Model {
        let (mut model, mut log_noise) = (self.first, 0.0);
        for (axis, &x) in self.axes.iter().zip(x) {
            match axis.quantity {
                Quantity::Range => model = model.with("range", exp(x)),
                Quantity::Shape(name, search) => {
                    let value = search.transform.inverse(x / weight(search));
                    model = model.with(name, value.clamp(search.least, search.most));
                }
                Quantity::Noise => log_noise = x,
            }
        }
        let ratio = LEAST_RATIO + (exp(log_noise) - self.noise_offset()).max(0.0) * self.density(&model);
        let nugget = self.fixed.get("nugget");
        let variance = match (self.fixed.get("variance"), nugget) {
            (Some(variance), _) => variance,
            (None, Some(nugget)) if nugget > 0.0 => nugget / ratio,
            (None, _) => variance,
        };
        model.with("variance", variance).with("nugget", nugget.unwrap_or(variance * ratio))
    }

    /// The variance at `x` that leaves neighbouring sites about as far apart in value as they are under `like`.
    /// The best variance swings along the ridge, and one far below it makes an evaluation dear.
    pub fn variance_like(&self, x: &[f64], like: Model) -> f64 {
        let roughness = |at: Model| {
            at.nugget() + at.variance() * self.density(&at.with("range", at.range().max(2.0 * self.spacing)))
        };
        roughness(like) / roughness(self.model(x, 1.0))
    }

    /// Under a fixed nugget the noise sets the variance, and no noise is nowhere worth reaching.
    fn noise_offset(&self) -> f64 {
        if self.fixed.get("nugget").is_some() { 1e-9 } else { NOISE_OFFSET }
    }

    /// The spectral density in the plane of the Matérn that is most like the model, up to a constant, at the
    /// frequency of two spacings.
    fn density(&self, model: &Model) -> f64 {
        let smoothness = model.family().smoothness(model.shape());
        let frequency = model.range() / (2.0 * self.spacing);
        let square = frequency * frequency;
        smoothness * square * pow(1.0 + square, -(smoothness + 1.0))
    }

    /// The axes on which `x` is more than `margin` from both bounds, and which of the model's parameters
    /// are then left to vary.
    pub fn interior(&self, x: &[f64], margin: f64) -> (Vec<usize>, Vec<bool>) {
        let is_inside =
            |&i: &usize| (self.axes[i].lower + margin..self.axes[i].upper - margin).contains(&x[i]);
        let axes: Vec<_> = (0..x.len()).filter(is_inside).collect();
        let has = |quantity| axes.iter().any(|&i| self.axes[i].quantity == quantity);
        let by_noise = |name| self.fixed.get(name).is_none() && has(Quantity::Noise);
        let is_axis_of =
            |name, i: usize| matches!(self.axes[i].quantity, Quantity::Shape(its, _) if its == name);
        let varying = self.first.parameters().map(|parameter| match parameter.role {
            Role::Variance => self.profiles() || by_noise(parameter.name),
            Role::Range => has(Quantity::Range),
            Role::Shape(_) => axes.iter().any(|&i| is_axis_of(parameter.name, i)),
            Role::Nugget => by_noise(parameter.name),
        });
        let varying = varying.collect();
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
            let warning = match axis.quantity {
                _ if !low && !high => return None,
                Quantity::Range if low => "the range is at its lower bound: the sites look uncorrelated",
                Quantity::Range => "the range is at its upper bound: the data may have a trend or an offset",
                Quantity::Shape(name, _) if low => &format!("the {name} is at its lower bound"),
                Quantity::Shape(name, _) => &format!("the {name} is at its upper bound"),
                Quantity::Noise if low => {
                    "the nugget is at its lower bound: the data show no measurement error, or repeat rows"
                }
                Quantity::Noise => "the nugget is at its upper bound: the data look like pure noise",
            };
            Some(warning.to_string())
        };
        self.axes.iter().zip(x).filter_map(warning).collect()
    }
}
