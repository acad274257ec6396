//! Predictions and draws at new sites (Lemmas 20 and 51).

use std::sync::Arc;

use check::{Checked, Kriged};
use covariance::simulate::{Located, PanelDraws, Room};
use geometry::{Panel, Sites};
use graph::{Failure, WORKSPACE_BYTES, note_scratch};
use problem::Targets;
use problem::request::Draws;
use problem::setup::Setup;
use queries::{Loose, Prediction};
use tile::rows::{Rows, scale};
use tile::{Intact, Sealed};

use crate::entries::EntryErrors;
use crate::kriging::Kriging;
use crate::precise::Extended;
use crate::roots;
use crate::solved::Solved;

/// So many targets, evenly spread, are also worked out from their covariances with every row.
pub const WITNESSES: usize = 32;
/// The bounds take this many times the largest discrepancy at those.
const MARGIN: f64 = 8.0;
/// The passes by roots may take this many flops: a few minutes.
const MOST_FOR_ROOTS: f64 = 1e12;
const ROOM: Room = Room { bytes: WORKSPACE_BYTES as usize, before_taking: note_scratch };

/// New sites, with what a map needs of them.
pub struct NewSites {
    pub targets: Arc<Targets>,
    pub panel: Arc<Sealed<Panel>>,
    /// Of its stations.
    pub sites: Sites,
    pub draws: Draws,
}

impl Intact for NewSites {
    fn is_intact(&self) -> bool {
        self.targets.is_intact() && self.panel.is_intact() && self.sites.is_intact()
    }
}

pub struct Map<'a> {
    pub solved: &'a Solved,
    pub setup: &'a Setup,
    pub checked: &'a Checked,
    pub new: &'a NewSites,
    /// Whether a further attempt could do more in double-double.
    pub has_more_digits: bool,
}

/// How a map finds what the data explain of each target's variance.
#[derive(Clone, Copy)]
enum Route {
    /// By two passes for all targets. Their rounding grows as the reciprocal of the noise.
    Passes,
    /// By the same passes on [square roots](roots). Their rounding grows only as the square root of that.
    Roots,
}

impl Map<'_> {
    /// In the data's units, on the scale where the model is Gaussian.
    pub fn prediction(&self) -> Result<Prediction, Failure> {
        let kriging = Kriging::new(&self.solved.filter, &self.new.panel, &self.new.sites);
        let mut prediction = self.best_estimates(&kriging)?;
        if self.new.draws.count > 0 {
            prediction.draws = self.draws(&kriging, &prediction.mean)?;
        }
        Ok(prediction)
    }

    /// Where rounding leaves its variances loose, a map takes more digits, and then the slower route.
    fn best_estimates(&self, kriging: &Kriging) -> Result<Prediction, Failure> {
        let quick = self.estimates(kriging, Route::Passes);
        let is_affordable = roots::flops(&self.solved.filter.matrix) <= MOST_FOR_ROOTS;
        if !is_affordable || quick.as_ref().is_ok_and(|it| it.warnings.is_empty()) {
            quick
        } else if self.has_more_digits {
            Err(Failure::Unpredictable)
        } else {
            self.estimates(kriging, Route::Roots).or(quick)
        }
    }

    fn estimates(&self, kriging: &Kriging, route: Route) -> Result<Prediction, Failure> {
        let Self { solved, setup, checked, new, .. } = *self;
        let (count, unit, sill) =
            (new.panel.rows.len(), setup.unit(), solved.filter.matrix.model.total_variance());
        let witnesses = Vec::from_iter((0..count).step_by(count.div_ceil(WITNESSES)));
        let explained = match route {
            Route::Passes => kriging.explained(),
            Route::Roots => roots::explained(kriging),
        };
        let covariances = kriging.covariances(&witnesses);
        let direct = covariances.transposed_times(&solved.solutions);
        let whitened = solved.filter.whiten(covariances);

        // Each target is judged in the unit of its pollutant.
        let pollutant =
            |target: usize| usize::from(new.panel.stations[new.panel.station_of[target] as usize].pollutant);
        let between = solved.filter.matrix.model.coregionalization();
        let own_unit = |target: usize| solved.filter.matrix.units[pollutant(target)];
        let (mut mean, mut variance) = (vec![0.0; count], vec![0.0; count]);
        let mut variance_errors = vec![0.0; count];
        let (mut bounds, mut discrepancies, mut excess) = ([0.0_f64; 2], [0.0_f64; 2], 0.0_f64);
        // Unless the check has charged the errors of entries in double one by one, it has not charged those of a target (Lemmas 53 and 53a).
        let EntryErrors { each, share, .. } = EntryErrors::of(&solved.filter.matrix);
        let is_charged = share.is_none() && solved.extended == Extended::Nothing;
        let slip = if is_charged { 0.0 } else { each * checked.whitened_length_of_errors() };
        let mut site = Kriged { vectors: Vec::new(), explained: 0.0, slip };
        kriging.products(&solved.solutions, |target, products| {
            let row = new.panel.rows[target] as usize;
            let (mut trend, own) = (new.targets.trend(setup, row), own_unit(target));
            scale(&mut trend, own.recip());
            let sill = sill * between[pollutant(target)][pollutant(target)] / (own * own);
            let mut predict = |products: &[f64], explained: f64| {
                products.clone_into(&mut site.vectors);
                scale(&mut site.vectors, own.recip());
                site.explained = explained / (own * own);
                checked.predict(&site, &trend, sill)
            };
            let one = predict(products, explained[target]);
            if let Ok(nth) = witnesses.binary_search(&target) {
                let again = predict(&direct[nth], whitened.between(nth, &whitened, nth));
                discrepancies[0] = discrepancies[0].max((again.mean - one.mean).abs());
                discrepancies[1] = discrepancies[1].max((again.variance - one.variance).abs());
            }
            (mean[row], variance[row]) = (one.mean * unit * own, one.variance + one.variance_error);
            variance_errors[row] = one.variance_error;
            bounds = [bounds[0].max(one.mean_error), bounds[1].max(one.variance_error)];
            let is_number = (mean[row] + one.mean_error + variance[row] * unit * unit).is_finite();
            excess = excess.max(if is_number { one.excess } else { f64::INFINITY });
        });
        let [of_mean, of_variance] = discrepancies.map(|it| MARGIN * it);
        let (largest, terms) =
            (variance.iter().fold(1.0, |most, it| it.max(most)), checked.basis.len() as f64);
        let of_mean = of_mean + 2.0 * slip * checked.residual.quadratic.hi.abs().sqrt();
        let of_variance = of_variance + 4.0 * slip * (terms * largest).sqrt();
        if excess > 1.0 || of_variance > check::VARIANCE_TOLERANCE * largest {
            return Err(Failure::Unpredictable);
        }
        // With its bound added, no variance is too small.
        let mut loose = Loose::new(sill);
        for (target, &row) in new.panel.rows.iter().enumerate() {
            loose.add(
                variance[row as usize] + of_variance,
                2.0 * (variance_errors[row as usize] + of_variance),
            );
            variance[row as usize] =
                (variance[row as usize] + of_variance) * unit * unit * own_unit(target).powi(2);
        }
        let unit = unit * (0..count).map(own_unit).fold(0.0, f64::max);
        Ok(Prediction {
            mean,
            variance,
            mean_error_bound: (bounds[0] + of_mean) * unit,
            variance_error_bound: 2.0 * (bounds[1] + of_variance) * unit * unit,
            warnings: Vec::from_iter(loose.warning(false)),
            ..Prediction::default()
        })
    }

    /// Simulates the data and the targets together, and adds the errors of kriging those to the `means`.
    fn draws(&self, kriging: &Kriging, means: &[f64]) -> Result<Vec<f64>, Failure> {
        let Self { solved, setup, checked, new, .. } = *self;
        let (matrix, Draws { count, seed }) = (&*solved.filter.matrix, new.draws);
        let simulation = PanelDraws {
            model: matrix.model,
            new: Located { panel: &new.panel, sites: &new.sites },
            data: Some(Located { panel: &matrix.panel, sites: &matrix.sites }),
            noise: &matrix.noise,
            seed,
        };
        let of_mean = (!checked.basis.is_empty()).then(|| solved.along(&checked.basis));
        let mut all = vec![0.0; means.len() * count];
        for some in simulation.batches(count) {
            let mut data = Rows::zeros(matrix.rows(), some.len());
            let at_target = |row: usize, field: &[f64]| {
                all[row * count..][some.clone()].iter_mut().zip(field).for_each(|(sum, field)| *sum += field);
            };
            simulation
                .draw(some.clone(), ROOM, at_target, data.entries_mut())
                .map_err(|_| Failure::TooSmooth)?;
            let coefficients = of_mean.as_ref().map(|basis| basis.transposed_times(&data));
            let mut x = solved.filter.back(solved.filter.whiten(data));
            if let Some((basis, coefficients)) = of_mean.as_ref().zip(coefficients.clone()) {
                x.add_product(basis.view(), &coefficients.negated());
            }
            let coefficients = coefficients.map(|it| it.transposed());
            kriging.products(&x, |target, kriged| {
                let row = new.panel.rows[target] as usize;
                let trend = new.targets.trend(setup, row);
                let terms =
                    Vec::from_iter(checked.basis.iter().map(|along| tile::dot(&along.weights, &trend)));
                for (nth, (draw, kriged)) in
                    all[row * count..][some.clone()].iter_mut().zip(kriged).enumerate()
                {
                    let fitted = coefficients.as_ref().map_or(0.0, |all| tile::dot(&terms, &all[nth]));
                    *draw = means[row] + setup.unit() * (*draw - kriged - fitted);
                }
            });
        }
        Ok(all)
    }
}
