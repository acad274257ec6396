//! The gradient at a point that is too ill-conditioned for one, from the values round it. Double-double vouches for those far
//! beyond where double gives any gradient. See `journal/bug-endless-range.md`.

use api::Error;
use covariance::{Model, SmallFactor};
use itertools::{Itertools, izip};
use likelihood::Gradient;
use tile::dot;

use super::scoring::Climb;
use super::space::Space;
use super::value::Value;

/// Up to so many sites, a value in double-double takes under a second.
pub const MOST_SITES: usize = 2_000;
/// To either side, along each axis.
const STEP: f64 = 1e-3;
/// As a [rounding](Gradient::roundings), this keeps any standard error from being read off the information.
const UNRESOLVED: f64 = 1e150;

/// The evaluations that stand in for one that a climb was refused.
#[derive(Clone, Debug)]
pub struct Differences {
    space: Space,
    /// Fisher's information at the climb's best point. It changes little in the space's coordinates, and only shapes the steps.
    curvature: Vec<Vec<f64>>,
    model: Model,
    /// At the model, and then below and above it along each axis.
    outcomes: Vec<Result<Value, Error>>,
}

impl Differences {
    /// Nothing unless the `climb` has a point already.
    pub fn new(climb: &Climb, model: Model) -> Option<Self> {
        let curvature = climb.best()?.local.curvature.clone();
        Some(Self { space: climb.space.clone(), curvature, model, outcomes: Vec::new() })
    }

    /// How many evaluations it takes.
    pub fn count(&self) -> usize {
        1 + 2 * self.curvature.len()
    }

    /// The model comes first, since its value may be refused too.
    pub fn wanted(&self) -> Vec<Model> {
        if self.outcomes.is_empty() {
            return vec![self.model];
        }
        let x = self.space.coordinates(&self.model);
        let beside = |(axis, (down, up)): (usize, (f64, f64))| {
            [down, up].map(|by| {
                let mut x = x.clone();
                x[axis] += by;
                self.space.model(&x)
            })
        };
        self.space.room(&x, STEP).into_iter().enumerate().flat_map(beside).collect()
    }

    /// Takes the outcome of the next of those. After the last, it returns that of the whole.
    pub fn tell(&mut self, outcome: Result<Value, Error>) -> Option<Result<Value, Error>> {
        self.outcomes.push(outcome);
        (self.outcomes[0].is_err() || self.outcomes.len() == self.count()).then(|| {
            let values: Vec<Value> = self.outcomes.iter().cloned().try_collect()?;
            let gradient = self.gradient(&values[1..]);
            let gradient = gradient
                .ok_or_else(|| Error::new(api::Code::Inaccurate, "the gradient is lost in rounding"))?;
            Ok(Value { gradient, ..values[0].clone() })
        })
    }

    fn gradient(&self, beside: &[Value]) -> Option<Gradient> {
        let x = self.space.coordinates(&self.model);
        let steps = self.unit_steps(&x)?;
        let derivatives = |of: fn(&Value) -> f64| {
            let slope =
                |(pair, (down, up)): (&[Value], (f64, f64))| (of(&pair[1]) - of(&pair[0])) / (up - down);
            let slopes = izip!(beside.chunks(2), self.space.room(&x, STEP)).map(slope).collect_vec();
            steps.iter().map(|step| dot(step, &slopes)).collect()
        };
        let form = |a: &[f64], b: &[f64]| izip!(a, &self.curvature).map(|(a, row)| a * dot(row, b)).sum();
        Some(Gradient {
            parameters: self.space.parameters(),
            of_logdet: derivatives(|value| -2.0 * value.loglik - value.quadratic),
            of_quadratic: derivatives(|value| value.quadratic),
            information: steps.iter().map(|a| steps.iter().map(|b| form(a, b)).collect()).collect(),
            roundings: vec![UNRESOLVED; x.len()],
            ..Gradient::default()
        })
    }

    /// For each free parameter, the step from `x` that changes it alone, by one.
    fn unit_steps(&self, x: &[f64]) -> Option<Vec<Vec<f64>>> {
        let jacobian = self.space.jacobian(x);
        let column = |parameter: usize| jacobian.iter().map(|row| row[parameter]).collect_vec();
        let columns = self.space.parameters().into_iter().map(column).collect_vec();
        let factor = SmallFactor::new(x.len(), x.len(), |a, b| dot(&columns[a], &columns[b]))?;
        let step = |nth: usize| {
            let weights =
                factor.backward(factor.forward((0..x.len()).map(|it| f64::from(it == nth)).collect()));
            (0..x.len()).map(|axis| dot(&weights, columns.iter().map(|column| &column[axis]))).collect()
        };
        Some((0..x.len()).map(step).collect())
    }
}
