//! Standard errors of the covariance parameters.
//!
//! The information is inverted in the search's coordinates, and carried over to the parameters by the delta method.
//! Parameters on a bound are taken as known.

use api::{Error, Estimates};
use covariance::{Model, SmallFactor};
use tile::dot;

use super::space::{Point, Space, moved};

/// The steps of the differences that give the observed information: in standard errors, and at most in coordinates.
const STEP: (f64, f64) = (0.25, 0.1);
/// A straight step leaves a ridge that bends, and then shows the curvature across it. So a step of the observed information
/// is at most this many standard errors over the square of their length in coordinates.
const ON_A_RIDGE: f64 = 0.01;
/// But it stays this many times the bound on the gradient's error.
const ABOVE_ERROR: f64 = 5.0;
/// The expected information is estimated again until a standard error's scatter is about this, but at most so often.
const REPEATS: (f64, usize) = (likelihood::Gradient::MOST_SCATTER, 48);
/// Those estimates are this share of a short step apart, which gives each its own probes.
const APART: f64 = 1e-6;

/// Directions from a peak that are independent under Fisher's information, each one standard error long.
#[derive(Clone, Debug)]
pub struct Directions {
    /// The axes that are not on a bound.
    inside: Vec<usize>,
    steps: Vec<Vec<f64>>,
}

/// How a peak lies to isotropy, in the plane of `log(ratio) * (cos 2 angle, sin 2 angle)`.
#[derive(Clone, Copy, Debug)]
pub struct Isotropy {
    /// The largest standard error along any direction of that plane.
    pub error: f64,
}

impl Isotropy {
    /// Nothing unless the ratio and the angle are both free. Without `directions`, isotropy cannot be excluded.
    pub fn of(space: &Space, directions: Option<&Directions>) -> Option<Self> {
        let [a, b] = space.polar?;
        let Some(Directions { steps, .. }) = directions else {
            return Some(Self { error: f64::INFINITY });
        };
        let covariance = |a: usize, b: usize| steps.iter().map(|step| step[a] * step[b]).sum::<f64>();
        let [aa, ab, bb] = [covariance(a, a), covariance(a, b), covariance(b, b)];
        Some(Self { error: ((aa + bb) / 2.0 + libm::hypot((aa - bb) / 2.0, ab)).sqrt() })
    }
}

impl Directions {
    /// `limit` is where the search would have ended. Nothing if the likelihood is flat in some direction.
    pub fn new(space: &Space, peak: &Point, limit: &[f64]) -> Option<Self> {
        let is_inside = |&axis: &usize| space.bound(limit, axis).or(space.bound(&peak.x, axis)).is_none();
        // A drift that has no variance has no range either.
        let has_drift =
            || [limit, &peak.x].iter().all(|x| space.model(x).value("drift_variance") != Some(0.0));
        let is_shown = |&axis: &usize| space.axis("drift_range") != Some(axis) || has_drift();
        let inside = (0..limit.len()).filter(is_inside).filter(is_shown).collect();
        Self::along(inside, limit.len(), |a, b| peak.local.curvature[a][b])
    }

    /// For the `information` between any two of so many `axes`.
    fn along(inside: Vec<usize>, axes: usize, information: impl Fn(usize, usize) -> f64) -> Option<Self> {
        let factor = SmallFactor::new(inside.len(), inside.len(), |r, c| information(inside[r], inside[c]))?;
        let step = |nth: usize| {
            let mut step = vec![0.0; axes];
            let column = factor.backward((0..inside.len()).map(|row| f64::from(row == nth)).collect());
            inside.iter().zip(column).for_each(|(&axis, entry)| step[axis] = entry);
            step
        };
        let steps = (0..inside.len()).map(step).collect();
        Some(Self { inside, steps })
    }

    /// Models that are all but the peak, if one estimate of the expected information there is too uncertain.
    pub fn repeats(&self, space: &Space, peak: &Point) -> Vec<Model> {
        let Some(step) = self.steps.first() else { return Vec::new() };
        let count = ((peak.value.gradient.scatter / REPEATS.0).powi(2) as usize).min(REPEATS.1);
        let apart = APART * share(space, peak, step);
        (1..=count).map(|nth| space.model(&moved(&peak.x, step, nth as f64 * apart))).collect()
    }

    /// The same for the mean of the information at the peak and at its repeats. One that was refused is left out.
    pub fn averaged(self, peak: &Point, repeats: &[Result<Point, Error>]) -> Option<Self> {
        let all: Vec<_> = repeats.iter().flatten().chain([peak]).collect();
        let entry = |a: usize, b: usize| all.iter().map(|it| it.local.curvature[a][b]).sum::<f64>();
        Self::along(self.inside, peak.x.len(), |a, b| entry(a, b) / all.len() as f64)
    }

    /// A short step each way along every direction, whose gradients give the observed information.
    pub fn stencil(&self, space: &Space, peak: &Point) -> Vec<Model> {
        let ends = |step: &Vec<f64>| {
            let share = fine_share(space, peak, step);
            [share, -share].map(|share| space.model(&moved(&peak.x, step, share)))
        };
        self.steps.iter().flat_map(ends).collect()
    }

    /// The same for the observed information, given the outcomes on the stencil. Nothing unless they show a peak.
    pub fn observed(self, space: &Space, peak: &Point, stencil: &[Result<Point, Error>]) -> Option<Self> {
        let stencil: Vec<_> = stencil.iter().map(|point| point.as_ref().ok()).collect::<Option<_>>()?;
        let bend = |a: usize, b: usize| {
            let slope = |end: usize| dot(&stencil[2 * a + end].local.gradient, &self.steps[b]);
            (slope(1) - slope(0)) / (2.0 * fine_share(space, peak, &self.steps[a]))
        };
        let count = self.steps.len();
        let factor = SmallFactor::new(count, count, |a, b| (bend(a, b) + bend(b, a)) / 2.0)?;
        let along = |axis: usize| factor.forward(self.steps.iter().map(|step| step[axis]).collect());
        let by_axis: Vec<_> = (0..peak.x.len()).map(along).collect();
        Some(Self {
            steps: (0..count).map(|nth| by_axis.iter().map(|row| row[nth]).collect()).collect(),
            ..self
        })
    }

    /// One model beside the peak along each direction.
    pub fn ends(&self, space: &Space, peak: &Point) -> Vec<Model> {
        self.steps.iter().map(|step| space.model(&moved(&peak.x, step, share(space, peak, step)))).collect()
    }

    /// The observed information between the directions, roughly: from the gradients at those [`ends`](Self::ends).
    pub fn bends(&self, space: &Space, peak: &Point, ends: &[Point]) -> Vec<Vec<f64>> {
        let along = |(step, end): (&Vec<f64>, &Point)| {
            let change = moved(&peak.local.gradient, &end.local.gradient, -1.0);
            self.steps.iter().map(|other| dot(&change, other) / share(space, peak, step)).collect()
        };
        let rows: Vec<Vec<f64>> = self.steps.iter().zip(ends).map(along).collect();
        let all = || 0..rows.len();
        all().map(|a| all().map(|b| (rows[a][b] + rows[b][a]) / 2.0).collect()).collect()
    }

    /// The standard error of one coordinate.
    pub fn error(&self, axis: usize) -> f64 {
        self.steps.iter().map(|step| step[axis] * step[axis]).sum::<f64>().sqrt()
    }

    /// The greatest squared length of a direction, in coordinates.
    pub fn longest_square(&self) -> f64 {
        self.steps.iter().map(|step| dot(step, step)).fold(0.0, f64::max)
    }

    /// Those that the directions move along.
    pub fn into_axes(self) -> Vec<usize> {
        self.inside
    }

    /// Whether the information along them is more than rounding.
    pub fn are_resolved(&self, space: &Space, peak: &Point) -> bool {
        let jacobian = space.jacobian(&peak.x);
        let in_parameters = |step: &Vec<f64>| {
            let parameters = 0..peak.value.model.values().len();
            parameters.map(|parameter| dot(step, jacobian.iter().map(|row| &row[parameter]))).collect()
        };
        peak.value.gradient.resolves(&Vec::from_iter(self.steps.iter().map(in_parameters)))
    }

    /// The parameters that are free and not on a bound, with their covariance, unless that overflows.
    pub fn estimates(&self, space: &Space, peak: &Point) -> Option<Estimates> {
        let (jacobian, model, free) =
            (space.jacobian(&peak.x), space.reported(&peak.value.model), space.parameters());
        // If either of the two polar axes is on its bound, so is the ratio, and the other one turns the angle.
        let parameter = |&axis: &usize| match space.polar {
            Some([ratio, angle]) if axis == ratio && !self.inside.contains(&angle) => free[angle],
            _ => free[axis],
        };
        let shown: Vec<_> = self.inside.iter().map(parameter).collect();
        let errors = |&parameter: &usize| -> Vec<f64> {
            self.steps.iter().map(|step| dot(step, jacobian.iter().map(|row| &row[parameter]))).collect()
        };
        let errors: Vec<_> = shown.iter().map(errors).collect();
        let estimates = Estimates::new(
            shown.iter().filter_map(|&parameter| model.names().nth(parameter)).map(Into::into).collect(),
            shown.iter().map(|&parameter| model.values()[parameter]).collect(),
            errors.iter().map(|a| errors.iter().map(|b| dot(a, b)).collect()).collect(),
        );
        estimates.covariance.iter().flatten().all(|entry| entry.is_finite()).then_some(estimates)
    }
}

/// The share of a direction that the stencil goes.
fn fine_share(space: &Space, peak: &Point, step: &[f64]) -> f64 {
    let least = ABOVE_ERROR * peak.value.gradient.error_bound.unwrap_or(f64::INFINITY);
    share(space, peak, step).min(least.max(ON_A_RIDGE / dot(step, step)))
}

/// A share of a direction that is short, and within the bounds both ways.
fn share(space: &Space, peak: &Point, step: &[f64]) -> f64 {
    let limits = space.room(&peak.x, STEP.1).into_iter().zip(step).filter(|pair| *pair.1 != 0.0);
    limits.map(|((down, up), along)| up.min(-down) / along.abs()).fold(STEP.0, f64::min)
}
