//! An unchecked likelihood of a few stations at a few times, on which a fit finds its start.

use std::sync::Arc;

use covariance::{Design, Extension, Model, Role};
use geometry::{MarkedSites, Panel};
use queries::{Gradient, Rough, ShiftSums};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use tile::Sealed;
use tile::rows::Rows;

use crate::filter::Filter;
use crate::gradient::{Derivatives, Fitted};
use crate::matrix::Matrix;

/// Some rows of a dataset.
pub struct Sample {
    rows: Vec<u32>,
    marked: MarkedSites,
    panel: Arc<Sealed<Panel>>,
}

/// The rows in an order that does not depend on the file's. A panel numbers its stations as they first appear, and both the
/// sample's runs and its random probes go by those numbers.
fn by_site_and_time(marked: &MarkedSites) -> Vec<u32> {
    let panel = Panel::of(marked);
    let mut sites = panel.by_site();
    let point = |places: &Vec<usize>| marked.sites().point(panel.rows[places[0]] as usize);
    sites.sort_by(|a, b| point(a).partial_cmp(&point(b)).expect("coordinates are finite"));
    sites.into_iter().flatten().map(|place| panel.rows[place]).collect()
}

impl Sample {
    /// About so many `rows` of so many `stations`. Those are pairs of neighbours from all over the map, so that they show
    /// short distances and long ones. The rows are in a few runs from all over the period.
    pub fn new(model: &Model, marked: &MarkedSites, stations: usize, rows: usize) -> Self {
        const RUNS: usize = 3;
        let sorted = by_site_and_time(marked);
        let marked = &marked.select(&sorted);
        let whole = Panel::of(marked);
        let along_curve = geometry::curve_order(marked.stations_of(&whole).sites());
        let (pairs, mut is_taken) =
            (stations.div_ceil(2), vec![whole.stations.len() <= stations; whole.stations.len()]);
        // Each of two pollutants gets half of the pairs, however rare it is.
        let pollutants = 1 + usize::from(model.has(Extension::Bivariate));
        let mut measures = vec![vec![false; whole.stations.len()]; pollutants];
        for (&row, &station) in whole.rows.iter().zip(&whole.station_of) {
            measures[if pollutants > 1 { marked.kind(row as usize, 2) } else { 0 }][station as usize] = true;
        }
        for measures in &measures {
            let some = Vec::from_iter(along_curve.iter().map(|&it| it as usize).filter(|&it| measures[it]));
            let pairs = pairs.div_ceil(pollutants);
            for first in (0..pairs).map(|pair| pair * some.len() / pairs) {
                some[first..].iter().take(2).for_each(|&station| is_taken[station] = true);
            }
        }
        let kept = whole.rows.iter().zip(&whole.station_of).filter(|it| is_taken[*it.1 as usize]);
        let kept = Vec::from_iter(kept.map(|it| *it.0));
        let runs = kept.chunks(kept.len().div_ceil(RUNS)).flat_map(|part| part.iter().take(rows / RUNS));
        let rows = Vec::from_iter(runs.copied());
        let marked = marked.select(&rows);
        let rows = rows.into_iter().map(|row| sorted[row as usize]).collect();
        Self { panel: Arc::new(model.stations_in(Panel::of(&marked), &marked).into()), marked, rows }
    }

    /// How many it has.
    pub fn rows(&self) -> usize {
        self.rows.len()
    }

    /// With the gradient by these `parameters`. The `design` is of all the rows, at the model's shift, and with the slopes if
    /// that is among the parameters. Nothing if the matrix is singular.
    pub fn likelihood(&self, model: &Model, design: &Design, parameters: &[usize]) -> Option<Rough> {
        let factor = (model.total_variance() + model.nugget()).recip();
        self.marked.place(&model.metric()).ok()?;
        let matrix = Arc::new(Matrix::new(model.scaled(factor), factor, &self.marked, self.panel.clone()));
        let (filter, unit) = (Filter::new(matrix.clone()).ok()?, factor.sqrt().recip());
        let has_slopes = parameters.iter().any(|&index| model.role(index) == Role::Shift);
        let (count, vectors) = (self.rows.len() as f64, design.vectors());
        let value = |place: usize, column| {
            let row = self.rows[self.panel.rows[place] as usize] as usize;
            if column == 0 { vectors[0][row] / unit } else { vectors[vectors.len() - 1][row] }
        };
        let whitened = filter.whiten(Rows::from_fn(self.rows.len(), 1 + usize::from(has_slopes), value));
        let product = |a, b| whitened.between(a, &whitened, b);
        let jacobian = design.logs().map(|logs| logs.jacobian(self.rows.iter().map(|&row| row as usize)));
        let shift = design.logs().zip(jacobian).filter(|_| has_slopes).map(|(logs, jacobian)| ShiftSums {
            gap: logs.gap(),
            jacobian,
            rows: count,
            observations: count,
            products: [product(0, 0), product(1, 0) / unit, product(1, 1) * factor],
            forms: Vec::new(),
            effects: Vec::new(),
        });
        let logdet = filter.logdet().hi + count * libm::log(std::f64::consts::TAU / factor);
        let loglik = -(logdet + product(0, 0)) / 2.0 - jacobian.map_or(0.0, |it| it.logs.hi);
        let (weight, quadratic) = (vectors[0].len() as f64 / count, product(0, 0));

        if parameters.is_empty() {
            return Rough { loglik, quadratic, gradient: Gradient::default() }.times(weight);
        }
        let fitted =
            Fitted { solutions: filter.back(whitened), removed: None, shift: shift.map(|it| (it, unit)) };
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let draw = || random.sample(StandardNormal);
        let gradient = Derivatives::new(&filter, parameters, fitted, (draw, true)).unscaled(&matrix, unit);
        Rough { loglik, quadratic, gradient }.times(weight)
    }
}
