//! The matrix, the data and the random probes of one attempt, whatever the method.

use std::f64::consts::LN_2;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use covariance::{Covariance, Design, Model, Precise, Sampler, Sampling};
use geometry::Sites;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use tile::{Cast, Dense, PANEL};

use crate::check::{DerivativeSums, Grams, Probes, Term};
use crate::landmarks::Landmarks;
use crate::problem::{Ordered, Problem};
use crate::request::{Method, Request};

/// The entries of a derivative may be approximated this many times as roughly as those of the covariance.
pub(crate) const DERIVATIVE_SLACK: f64 = 100.0;
/// With so many probes a standard error is good to about 2.5%.
const FEWEST_FORM_PROBES: usize = 40;

pub(crate) struct Setup {
    /// Scaled, see `exponent`.
    pub covariance: Arc<Covariance>,
    /// The least variance of a measurement error, with the known noise. No eigenvalue of the matrix is below it.
    pub least_noise: f64,
    pub design: Arc<Design>,
    /// Whether another attempt has failed before this one.
    pub is_retry: bool,
    precise: OnceLock<Option<Arc<Precise>>>,
    /// The parameters that the gradient is by, as places in the model.
    pub gradient: Vec<usize>,
    /// By every parameter, each with tables that fill as they are used. None unless there is a gradient.
    by_parameter: Vec<Arc<Covariance>>,
    generated: Vec<usize>,
    landmarks: Arc<Landmarks>,
    /// The matrix is divided by `4^exponent` and the values by `2^exponent`. That is exact, and puts the
    /// diagonal near 1, where every format has range to spare.
    exponent: i32,
    pub probes: Probes,
    /// In a second pass, the first one's vectors, whose images follow the probes. Otherwise zero.
    pub deflated: usize,
    seed: [u8; 32],
    method: Method,
}

impl Setup {
    /// For the `nth` attempt. Each gets new probes.
    pub fn new(model: Model, design: Arc<Design>, sites: &Sites, method: Method, nth: u32) -> Self {
        let noise = sites.noise().unwrap_or_default();
        let diagonal = model.sill() + model.nugget() + noise.iter().copied().fold(0.0, f64::max);
        let exponent = (diagonal.log2() / 2.0).round().clamp(-511.0, 511.0) as i32;
        let scale = 2_f64.powi(-exponent);
        let covariance = Arc::new(Covariance::scaled(&model, scale * scale));
        let least = noise.iter().copied().reduce(f64::min).unwrap_or(0.0);
        let seed = model.seed().map(|word| word.wrapping_add(nth.into()).to_le_bytes());
        let seed = seed.as_flattened().try_into().expect("four words");
        let (gradient, by_parameter, generated, landmarks) = Default::default();
        Self {
            least_noise: covariance.model().nugget() + least * scale * scale,
            covariance,
            design,
            gradient,
            by_parameter,
            generated,
            landmarks,
            is_retry: nth > 0,
            precise: OnceLock::new(),
            exponent,
            probes: Probes::FEWEST,
            deflated: 0,
            seed,
            method,
        }
    }

    /// For the check's second pass, which has fresh probes and takes no gradient.
    pub fn second_pass(&self) -> Self {
        let (gradient, by_parameter, generated, landmarks) = Default::default();
        Self {
            covariance: self.covariance.clone(),
            design: self.design.clone(),
            precise: self.precise.clone(),
            gradient,
            by_parameter,
            generated,
            landmarks,
            probes: self.probes.at_least_many(),
            deflated: self.vectors(),
            seed: self.seed.map(|byte| byte ^ 0x55),
            ..*self
        }
    }

    /// The same covariance in double-double, if its family has that.
    pub fn precise(&self) -> Option<&Arc<Precise>> {
        self.precise.get_or_init(|| Precise::new(self.covariance.model()).map(Arc::new)).as_ref()
    }

    /// Draws entries to compare with those, independently of the probes.
    pub fn sampler(&self, quantum: f64, combination: &[f64]) -> Option<Sampler> {
        let sampling = Sampling { quantum, combination: combination.to_vec() };
        Some(Sampler { precise: self.precise()?.clone(), sampling, seed: self.seed.map(|byte| !byte) })
    }

    /// The matrix was divided by two to this power.
    pub fn doublings(&self) -> i32 {
        2 * self.exponent
    }

    /// Asks for the gradient too, if the request does.
    pub fn with_gradient(self, problem: &Problem, request: &Request) -> Self {
        let Some(&last) = request.gradient.iter().max() else { return self };
        let by_parameter =
            (0..=last).map(|index| Arc::new(self.covariance.relative_derivative(index))).collect();
        Self {
            gradient: request.gradient.clone(),
            generated: request.generated().collect(),
            by_parameter,
            landmarks: Landmarks::of(problem),
            ..self
        }
    }

    /// The gradient's sums that take only `X` and `Y = Sigma X`, over the sites from `first` on.
    pub fn measure_drawn(&self, order: &Ordered, first: usize, x: &Cast, y: &Cast) -> DerivativeSums {
        let rows = order.rows.get(first..).unwrap_or_default();
        DerivativeSums::of_drawn(first, rows.len(), x, y, |c| self.landmarks.contains(rows[c]))
    }

    /// How many of the vectors the generated derivatives are multiplied by. More probes would cost more than the
    /// information gains from them.
    pub fn vectors_in_forms(&self) -> usize {
        (self.data_vectors() + FEWEST_FORM_PROBES).next_multiple_of(PANEL).min(self.vectors())
    }

    /// The [relative derivative](Covariance::relative_derivative) of the matrix by one of those.
    pub fn derivative(&self, index: usize) -> &Covariance {
        &self.by_parameter[index]
    }

    /// Whether the derivative by this parameter is among the [generated ones](Self::derivatives).
    pub fn is_generated(&self, index: usize) -> bool {
        self.generated.contains(&index)
    }

    /// The derivatives whose entries must be [generated](Request::generated).
    pub fn derivatives(&self) -> impl Iterator<Item = (Term, &Arc<Covariance>)> {
        self.generated.iter().map(|&index| (Term::By(index), &self.by_parameter[index]))
    }

    /// What a scaled value of 1 is in the data's units.
    pub fn unit(&self) -> f64 {
        2_f64.powi(self.exponent)
    }

    /// The logarithm of what the matrix was divided by.
    pub fn log_scale(&self) -> f64 {
        f64::from(self.doublings()) * LN_2
    }

    /// The values, and one more for each term of the mean.
    pub fn data_vectors(&self) -> usize {
        self.design.vectors().len()
    }

    /// The data's vectors and the probes, and any that are deflated.
    pub fn vectors(&self) -> usize {
        self.data_vectors() + self.probes.count + self.deflated
    }

    /// How many panels all the vectors take.
    pub fn panels(&self) -> usize {
        self.vectors().div_ceil(PANEL)
    }

    /// All the vectors on this many cells, a vector to a row. So a square is a panel of vectors on one cell.
    pub fn zeros(&self, cells: usize) -> Dense {
        Dense::zeros(self.vectors(), cells * PANEL)
    }

    /// An entry of one of the data's vectors. The first is scaled to go with the matrix. Padding has zeros.
    pub fn value(&self, order: &Ordered, vector: usize, site: usize) -> f64 {
        order.rows.get(site).map_or(0.0, |&row| self.value_in_row(vector, row))
    }

    /// The same, by the row of the dataset.
    pub fn value_in_row(&self, vector: usize, row: u32) -> f64 {
        let entry = self.design.vectors()[vector][row as usize];
        if vector == 0 { entry / self.unit() } else { entry }
    }

    /// Those of the check's sums that take only the data and `X`, over some sites.
    pub fn measure(&self, order: &Ordered, sites: Range<usize>, x: &Cast) -> Grams {
        Grams::of_solution(self.data_vectors(), x, |vector, c| self.value(order, vector, sites.start + c))
    }

    /// Draws one stream of the probes' entries: the same on every node, and new for every point and attempt.
    pub fn draw(&self, stream: u64) -> impl FnMut() -> f64 + use<> {
        let mut rng = ChaCha8Rng::from_seed(self.seed);
        rng.set_stream(stream << 1 | self.method as u64);
        move || rng.sample(StandardNormal)
    }
}
