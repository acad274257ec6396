//! A guess at the size of the log-likelihood, which the tolerance is relative to.

use covariance::{Covariance, Pattern};
use geometry::Sites;
use itertools::Itertools;
use problem::setup::Setup;
use tile::rows::Rows;
use tile::{Dense, Original};

use crate::grid::Grid;
use crate::modes::lag;

/// The pilot takes so many cells, and in each so many times of so many stations.
const PILOT: [usize; 3] = [12, 24, 40];

/// Guesses the log-likelihood of a row, from a few stations at a time given their neighbours along the curve.
pub fn pilot(setup: &Setup, grid: &Grid, (correlation, sites): (&Covariance, &Sites)) -> Option<f64> {
    let model = setup.covariance.model();
    let ([cells, times, stations], terms) = (PILOT, model.terms());
    let (times, stations) = (times.min(grid.times()), stations.min(grid.stations()));
    let (mut deviance, mut count) = (0.0, 0.0);
    for nth in 0..cells {
        let start = |spare: usize| (2 * nth + 1) * spare / (2 * cells);
        let (first, begin) = (start(grid.stations() - stations), start(grid.times() - times));
        let (own, moments) = (first..first + stations, &grid.moments[begin..begin + times]);
        let in_space = Rows::of_dense(&correlation.tile(sites, own.clone(), own));
        let [field, at_station] = [true, false].map(|is_field| {
            Rows::from_fn(times, times, |r, c| {
                let some = terms.iter().filter(|term| (term.pattern == Pattern::Field) == is_field);
                some.filter_map(|it| {
                    Some(model.values()[it.variance] * libm::exp(-lag(model, it, moments[r], moments[c])?))
                })
                .sum()
            })
        });
        let of_station = |it| {
            grid.rows_of(first + it)
                .skip(begin)
                .zip(0..times)
                .filter_map(move |(row, time)| Some((it, time, row?)))
        };
        let rows = (0..stations).flat_map(of_station).collect_vec();
        if rows.is_empty() {
            continue;
        }
        let mut factor = Dense::from_fn(rows.len(), rows.len(), |r, c| {
            let ((a, t, _), (b, u, _)) = (rows[r], rows[c]);
            field[t][u] * in_space[a][b] + f64::from(a == b) * at_station[t][u]
        });
        (0..rows.len()).for_each(|r| factor.set(r, r, factor.get(r, r) + model.nugget()));
        factor.cholesky().ok()?;
        let factor = Original::verbatim(factor);
        let mut whitened = Dense::from_fn(1, rows.len(), |_, c| setup.value_in_row(0, rows[c].2));
        whitened.solve_transposed(factor.whole());
        let later = rows.len() / 3..rows.len();
        let jacobian = setup.jacobian(rows[later.clone()].iter().map(|it| &it.2));
        deviance += jacobian.map_or(0.0, |it| 2.0 * it.logs.hi);
        count += later.len() as f64;
        later
            .for_each(|r| deviance += 2.0 * libm::log(factor.whole().get(r, r)) + whitened.get(0, r).powi(2));
    }
    Some(-(deviance / f64::max(count, 1.0) + libm::log(std::f64::consts::TAU) + setup.log_scale()) / 2.0)
}
