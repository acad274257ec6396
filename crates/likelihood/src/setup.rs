//! The matrix, the data and the random probes of one attempt, whatever the method.

use std::f64::consts::LN_2;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use covariance::{Covariance, Design, Model, Precise};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use tile::{Cast, Dense, PANEL};

use crate::check::{Grams, Probes};
use crate::problem::Ordered;
use crate::request::Method;

pub(crate) struct Setup {
    /// Scaled, see `exponent`.
    pub covariance: Arc<Covariance>,
    pub design: Arc<Design>,
    precise: OnceLock<Option<Arc<Precise>>>,
    /// The matrix is divided by `4^exponent` and the values by `2^exponent`. That is exact, and puts the
    /// diagonal near 1, where every format has range to spare.
    exponent: i32,
    pub probes: Probes,
    seed: [u8; 32],
    method: Method,
}

impl Setup {
    /// For the `nth` attempt. Each gets new probes.
    pub fn new(model: Model, design: Arc<Design>, method: Method, nth: u32) -> Self {
        let exponent = ((model.variance() + model.nugget()).log2() / 2.0).round().clamp(-511.0, 511.0) as i32;
        let scale = 2_f64.powi(-exponent);
        let covariance = Arc::new(Covariance::new(&model.scaled(scale * scale)));
        let seed = model.seed().map(|word| word.wrapping_add(nth.into()).to_le_bytes());
        let seed = seed.as_flattened().try_into().expect("four words");
        Self { covariance, design, precise: OnceLock::new(), exponent, probes: Probes::FEWEST, seed, method }
    }

    /// The same covariance in double-double, if its family has that.
    pub fn precise(&self) -> Option<&Arc<Precise>> {
        self.precise.get_or_init(|| Precise::new(self.covariance.model()).map(Arc::new)).as_ref()
    }

    /// The matrix was divided by two to this power.
    pub fn doublings(&self) -> i32 {
        2 * self.exponent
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

    /// The data's vectors and the probes.
    pub fn vectors(&self) -> usize {
        self.data_vectors() + self.probes.count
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
        let entry = order.rows.get(site).map_or(0.0, |&row| self.design.vectors()[vector][row as usize]);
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
