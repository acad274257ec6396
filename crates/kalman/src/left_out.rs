//! Predictions of a row from all the others, and of a site's rows from the other sites (Lemmas 32 and 52).

use check::{Checked, Kriged};
use covariance::SmallFactor;
use graph::Failure;
use problem::setup::Setup;
use queries::Prediction;
use tile::rows::{Rows, dot};

use crate::filter::Filter;
use crate::inverse::Inverse;
use crate::solved::Solved;

/// A site alone determines a coefficient, if the others have less than this share of the information on it.
const ALONE: f64 = 1e-9;
/// A site is left to a hold-out, if what the others say of it or of a coefficient may be off by this share.
const MOST_ERROR: f64 = 0.01;
/// The filter takes on so many more of a site's rows at a time.
const GROWTH: usize = 32;

pub struct LeftOut<'a> {
    pub solved: &'a Solved,
    pub setup: &'a Setup,
    pub checked: &'a Checked,
    /// In the order of the file, on the scale where the model is Gaussian.
    pub values: Vec<f64>,
}

impl LeftOut<'_> {
    /// A row that cannot be predicted keeps this: its own value, and an infinite variance.
    fn undetermined(&self) -> Prediction {
        let variance = vec![f64::INFINITY; self.values.len()];
        Prediction { mean: self.values.clone(), variance, ..Prediction::default() }
    }

    /// Whether a coefficient can be why a row has no prediction. It cannot, if rounding hides even the precision of a row that
    /// says nothing of the mean.
    fn blame_the_mean(&self) -> Result<(), Failure> {
        let zeros = vec![0.0; self.solved.solutions.width()];
        let plain =
            self.checked.predict(&Kriged { vectors: zeros.clone(), explained: 1.0, slip: 0.0 }, &zeros, 1.0);
        if plain.excess <= 1.0 { Ok(()) } else { Err(Failure::Unpredictable) }
    }

    pub fn rows(&self) -> Result<Prediction, Failure> {
        let (filter, unit, mut all) = (&self.solved.filter, self.setup.unit(), self.undetermined());
        let (mut inverse, trend) = (Inverse::new(filter), vec![0.0; self.solved.solutions.width()]);
        while let Some(found) = inverse.retreat() {
            for (nth, place) in filter.matrix.steps[inverse.step].rows.clone().enumerate() {
                // Lemma 20 for a multiple of the row's unit vector, whose whitened length is 1.
                let length = found.own[nth][nth].sqrt();
                let vectors = self.solved.solutions[place].iter().map(|entry| entry / length).collect();
                let one = self.checked.predict(&Kriged { vectors, explained: 1.0, slip: 0.0 }, &trend, 1.0);
                let [least, likely, most] =
                    [-1.0, 0.0, 1.0].map(|side| 1.0 - one.variance + side * one.variance_error);
                if least > 100.0 * one.variance_error {
                    let (row, unit) = (filter.matrix.panel.rows[place] as usize, unit / length);
                    let (error, widening) = (unit * one.mean / likely, 1.0 / least - 1.0 / most);
                    (all.mean[row], all.variance[row]) = (self.values[row] - error, unit * unit / least);
                    let rounding = 2.0 * f64::EPSILON * (1.0 + self.values[row].abs() + error.abs());
                    let of_mean = unit * (one.mean_error / least + one.mean.abs() * widening) + rounding;
                    all.mean_error_bound = all.mean_error_bound.max(of_mean);
                    all.variance_error_bound = all.variance_error_bound.max(unit * unit * widening);
                } else {
                    self.blame_the_mean()?;
                }
            }
        }
        Ok(all)
    }

    /// The mean's coefficients are estimated afresh for each site.
    pub fn sites(&self) -> Result<Prediction, Failure> {
        let (filter, unit, mut all) = (&self.solved.filter, self.setup.unit(), self.undetermined());
        let terms = self.checked.basis.len();
        let solutions = self.solved.along(self.checked.basis.iter().chain([&self.checked.residual]));
        let blocks = SiteBlocks::new(filter);
        for places in filter.matrix.panel.by_site() {
            let block = blocks.of(&places);
            let whitener = block.transposed().inverse_factor().map_err(|_| Failure::Unpredictable)?;
            let own = solutions.select(places.iter().copied());
            // The errors of kriging the mean's terms, and the residual, from the other sites.
            let errors = whitener.transposed_times(&whitener.times(&own));
            let taken = own.transposed_times(&errors);
            let left = SmallFactor::new(terms, terms, |r, c| f64::from(r == c) - taken[r][c]);
            let Some(left) = left.filter(|it| (0..terms).all(|nth| it.row(nth)[nth].powi(2) > ALONE)) else {
                self.blame_the_mean()?;
                continue;
            };
            // The errors of the site's block grow by its condition, and again as its part is taken from the whole.
            let columns = whitener.transposed();
            let condition: f64 =
                (0..places.len()).map(|nth| block[nth][nth] * dot(&columns[nth], &columns[nth])).sum();
            let unit_vector =
                |term: usize| left.forward((0..terms).map(|it| f64::from(it == term)).collect());
            let growth: f64 = (0..terms).map(unit_vector).map(|it| tile::dot(&it, &it)).sum();
            if (self.checked.factors_inverse_error() + f64::EPSILON * condition) * growth.max(1.0)
                > MOST_ERROR
            {
                all.cancelled.push(filter.matrix.panel.rows[places[0]]);
                continue;
            }
            let moved = left.forward((0..terms).map(|term| taken[term][terms]).collect());
            for (nth, &place) in places.iter().enumerate() {
                let (row, doubt) =
                    (filter.matrix.panel.rows[place] as usize, left.forward(errors[nth][..terms].to_vec()));
                all.mean[row] -= unit * (errors[nth][terms] + tile::dot(&doubt, &moved));
                all.variance[row] =
                    unit * unit * (dot(&columns[nth], &columns[nth]) + tile::dot(&doubt, &doubt));
            }
        }
        Ok(Prediction { is_unbounded: true, ..all })
    }
}

/// What gives the block of `U U'` among the rows of one site.
struct SiteBlocks<'a> {
    filter: &'a Filter,
    /// For each step.
    found: Vec<crate::inverse::Found>,
}

impl<'a> SiteBlocks<'a> {
    fn new(filter: &'a Filter) -> Self {
        let mut inverse = Inverse::new(filter);
        let mut found = Vec::from_iter(std::iter::from_fn(|| inverse.retreat()));
        found.reverse();
        Self { filter, found }
    }

    /// The lower half of the block of these rows, which are in order. The filter runs on a unit vector for each.
    fn of(&self, places: &[usize]) -> Rows {
        let (matrix, mut block) = (&*self.filter.matrix, Rows::zeros(places.len(), places.len()));
        let (mut means, mut begun) = (Rows::zeros(matrix.state(), 1), 0);
        let first = matrix.steps.partition_point(|step| step.rows.end <= places[0]);
        for (nth, step) in matrix.steps.iter().enumerate().skip(first) {
            let own = begun..places.partition_point(|&place| place < step.rows.end);
            if own.end > means.width() {
                let width = own.end.next_multiple_of(GROWTH);
                means = Rows::from_fn(matrix.state(), width, |r, c| means[r].get(c).copied().unwrap_or(0.0));
            }
            matrix.decay(&step.links, &mut means);
            let (found, within) = (&self.found[nth], |it: usize| places[it] - step.rows.start);
            let earlier = found.readers.select(own.clone().map(within)).times(&means);
            let mut values = Rows::zeros(step.rows.len(), means.width());
            for row in own.clone() {
                block[row][..begun].copy_from_slice(&earlier[row - begun][..begun]);
                own.clone().for_each(|other| block[row][other] = found.own[within(row)][within(other)]);
                values[within(row)][row] = 1.0;
            }
            begun = own.end;
            if begun == places.len() {
                break;
            }
            self.filter.advance(nth, values.entries(), &mut means);
        }
        block
    }
}
