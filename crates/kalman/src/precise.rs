//! The check's product and the filter in double-double, for a panel with next to no noise (Lemma 53a).

use covariance::{Pattern, Precise};
use graph::Failure;
use itertools::{Itertools, iproduct};
use tile::rows::Rows;
use tile::{PANEL, Twofold, TwofoldColumn};

use crate::filter::Update;
use crate::matrix::{MOST_BLOCKS, Matrix, Step};

/// A step adds less than this to the error of a correlation in time.
const STEP_ERROR: f64 = 2e-27;
/// A correlation over more ranges than this counts as zero.
const LONGEST_LAG: f64 = 100.0;
/// A pivot fails if it is below this share of all the variance.
const LEAST_PIVOT: f64 = 1e-22;

/// What an attempt does in double-double.
#[derive(Clone, Copy, PartialEq)]
pub enum Extended {
    Nothing,
    /// The probes then see what rounding has really done to the factor, so its worst case is not charged.
    Product,
    /// That leaves them next to nothing to see.
    ProductAndFilter,
}

/// A [`Matrix`] whose numbers have all been made again in double-double.
pub struct PreciseMatrix<'a> {
    matrix: &'a Matrix,
    /// For each station, its covariances with the state at the same time.
    priors: Wide,
    /// For each step, the correlation of each block with the step before.
    kept: Vec<[Twofold; MOST_BLOCKS]>,
}

impl<'a> PreciseMatrix<'a> {
    /// A bound on the error of any entry.
    pub fn entry_error(matrix: &Matrix) -> f64 {
        let in_space = 2.0 * Precise::FULL_ACCURACY + matrix.correlation.placement_error(&matrix.sites);
        matrix.model.total_variance() * (in_space + STEP_ERROR * matrix.steps.len() as f64)
    }

    pub fn new(matrix: &'a Matrix) -> Self {
        let kept = |nth: usize, block: usize| {
            let link = matrix.steps[nth].links[block];
            match matrix.ranges.get(block) {
                Some(&Some(range)) if link.kept > 0.0 => {
                    let [later, earlier] = [nth, nth - 1].map(|it| matrix.steps[it].moment.time);
                    correlation(Twofold::sum_of(later, -earlier) / matrix.model.values()[range])
                }
                _ => link.kept.into(),
            }
        };
        let kept = (0..matrix.steps.len()).map(|nth| std::array::from_fn(|block| kept(nth, block))).collect();
        Self { matrix, priors: priors(matrix), kept }
    }

    /// Each entry of the product is rounded once.
    pub fn times(&self, x: &Rows) -> Rows {
        let (matrix, mut product) = (self.matrix, Rows::zeros(x.count(), x.width()));
        for first in (0..x.width()).step_by(PANEL) {
            let given = |row: usize, lane: usize| x[row].get(first + lane).copied().unwrap_or(0.0);
            let of_noise =
                |row| TwofoldColumn::from_fn(|lane| Twofold::product_of(matrix.noise[row], given(row, lane)));
            let mut sums = (0..x.count()).map(of_noise).collect_vec();
            let take_in = |nth: usize, running: &mut [TwofoldColumn]| {
                let rows = &matrix.steps[nth].rows;
                for (block, (row, station)) in
                    iproduct!(0..matrix.blocks(), rows.clone().zip(matrix.stations_at(rows)))
                {
                    let sum = &mut running[matrix.block(block).start + station];
                    *sum = TwofoldColumn::from_fn(|lane| sum.get(lane) + given(row, lane));
                }
            };
            let mut hand_out = |nth: usize, running: &[TwofoldColumn]| {
                geometry::checkpoint();
                let rows = &matrix.steps[nth].rows;
                for (row, station) in rows.clone().zip(matrix.stations_at(rows)) {
                    sums[row].add_combination(running, |entry| self.priors.get(station, entry));
                }
            };
            let [mut past, mut future] = [0, 1].map(|_| vec![TwofoldColumn::default(); matrix.state()]);
            for nth in 0..matrix.steps.len() {
                self.decay(nth, &mut past);
                take_in(nth, &mut past);
                hand_out(nth, &past);
            }
            for nth in (0..matrix.steps.len()).rev() {
                hand_out(nth, &future);
                take_in(nth, &mut future);
                self.decay(nth, &mut future);
            }
            for (row, sum) in sums.iter().enumerate() {
                product[row][first..].iter_mut().zip(sum.hi).for_each(|(entry, sum)| *entry = sum);
            }
        }
        product
    }

    /// Takes states to the `nth` step from the one before, or back.
    fn decay(&self, nth: usize, states: &mut [TwofoldColumn]) {
        for (block, &kept) in states.chunks_mut(self.matrix.stations()).zip(&self.kept[nth]) {
            change(block, |_, _, entry| entry * kept);
        }
    }

    /// Those of [`Filter::new`](crate::filter::Filter::new). They are rounded only once the state has been updated.
    pub fn updates(&self) -> Result<Vec<Update>, Failure> {
        let (matrix, order) = (self.matrix, self.matrix.state());
        let mut state = Wide::from_fn(order, order, |_, _| Twofold::ZERO);
        let update = |(nth, step): (usize, &Step)| {
            self.advance(nth, &mut state);
            let (stations, count) = (matrix.stations_at(&step.rows).collect_vec(), step.rows.len());
            let entries = |row: usize| (stations[row]..order).step_by(matrix.stations());
            let seen = |row, column| entries(row).map(|entry| state.get(entry, column)).sum::<Twofold>();
            // Elimination turns these three parts into the gain, the transposed factor and the whitener.
            let mut all =
                Wide::from_fn(count, order + 2 * count, |row, column| match column.checked_sub(order) {
                    None => seen(row, column),
                    Some(other) if other < count => {
                        let noise = f64::from(row == other) * matrix.noise[step.rows.start + row];
                        entries(other).map(|entry| seen(row, entry)).sum::<Twofold>() + noise
                    }
                    Some(other) => f64::from(other == count + row).into(),
                });
            all.eliminate(order, LEAST_PIVOT * matrix.model.total_variance())
                .map_err(|row| Failure::Pivot { site: step.rows.start + row })?;
            for row in 0..order {
                geometry::checkpoint();
                let weights = all.negated_column(row, count);
                for (panel, gain) in state.0.iter_mut().zip(&all.0) {
                    panel[row].add_combination(gain, |k| weights[k]);
                }
            }
            let rounded = |first: usize, width| Rows::from_fn(count, width, |r, c| all.get(r, first + c).hi);
            Ok(Update { whitener: rounded(order + count, count), gain: rounded(0, order) })
        };
        matrix.steps.iter().enumerate().map(update).collect()
    }

    /// Takes the covariance of the `state` to the `nth` step.
    fn advance(&self, nth: usize, state: &mut Wide) {
        let (stations, kept) = (self.matrix.stations(), self.kept[nth]);
        let (both, fresh) = (kept.map(|a| kept.map(|b| a * b)), kept.map(|it| -(it * it) + 1.0));
        for (first, panel) in (0..).step_by(PANEL).zip(&mut state.0) {
            change(panel, |row, lane, entry| match [row, first + lane].map(|it| it / stations) {
                [_, other] if other >= self.matrix.blocks() => Twofold::ZERO,
                [own, other] if own != other => entry * both[own][other],
                [own, _] => {
                    entry * both[own][own] + self.priors.get(row % stations, first + lane) * fresh[own]
                }
            });
        }
    }
}

fn priors(matrix: &Matrix) -> Wide {
    let (count, stations, sites) = (matrix.stations(), &matrix.panel.stations, &matrix.sites);
    let in_space = matrix.correlation.precise().expect("its family has entries in double-double");
    let (mut priors, mut field) =
        (Wide::from_fn(count, matrix.state(), |_, _| Twofold::ZERO), vec![TwofoldColumn::default(); count]);
    let between = matrix.model.exact_coregionalization();
    for some in (0..count).step_by(PANEL).map(|first| first..count.min(first + PANEL)) {
        in_space.full_panel((sites, some.clone()), (sites, 0..count), &mut field);
        for term in &matrix.terms {
            let (variance, first) = (matrix.variance(term), matrix.block(matrix.block_of(term)).start);
            for (row, column) in iproduct!(some.clone(), 0..count) {
                let [a, b] = [&stations[row], &stations[column]];
                let pattern = match term.pattern {
                    Pattern::Field => field[column].get(row - some.start),
                    other => f64::from(other.label(a) == other.label(b)).into(),
                };
                let part = pattern * between[usize::from(a.pollutant)][usize::from(b.pollutant)] * variance;
                priors.set(row, first + column, priors.get(row, first + column) + part);
            }
        }
    }
    priors
}

/// `exp(-lag)`.
fn correlation(lag: Twofold) -> Twofold {
    if lag.hi > LONGEST_LAG {
        return Twofold::ZERO;
    }
    (-lag).exp()
}

/// Replaces each entry of a panel, given its row and its lane.
fn change(panel: &mut [TwofoldColumn], changed: impl Fn(usize, usize, Twofold) -> Twofold) {
    tile::vectorized(
        #[inline(always)]
        || {
            for (row, lanes) in panel.iter_mut().enumerate() {
                *lanes = TwofoldColumn::from_fn(|lane| changed(row, lane, lanes.get(lane)));
            }
        },
    );
}

/// A matrix in double-double, by panels of its columns.
struct Wide(Vec<Vec<TwofoldColumn>>);

impl Wide {
    fn from_fn(rows: usize, width: usize, entry: impl Fn(usize, usize) -> Twofold) -> Self {
        let mut all = Self(vec![vec![TwofoldColumn::default(); rows]; width.div_ceil(PANEL)]);
        iproduct!(0..rows, 0..width).for_each(|(row, column)| all.set(row, column, entry(row, column)));
        all
    }

    #[inline(always)]
    fn get(&self, row: usize, column: usize) -> Twofold {
        self.0[column / PANEL][row].get(column % PANEL)
    }

    fn set(&mut self, row: usize, column: usize, value: Twofold) {
        self.0[column / PANEL][row].set(column % PANEL, value);
    }

    fn negated_column(&self, column: usize, rows: usize) -> Vec<Twofold> {
        (0..rows).map(|row| -self.get(row, column)).collect()
    }

    /// Multiplies it by the inverse Cholesky factor of the square that begins at column `first`. Fails with the first row whose
    /// pivot is not above the `least`.
    fn eliminate(&mut self, first: usize, least: f64) -> Result<(), usize> {
        for row in 0..self.0[0].len() {
            geometry::checkpoint();
            let weights = self.negated_column(first + row, row);
            for panel in &mut self.0 {
                let (earlier, later) = panel.split_at_mut(row);
                later[0].add_combination(earlier, |k| weights[k]);
            }
            let pivot = Some(self.get(row, first + row)).filter(|pivot| pivot.hi > least).ok_or(row)?;
            let factor = Twofold::from(1.0) / pivot.sqrt();
            self.0.iter_mut().for_each(|panel| change(&mut panel[row..=row], |_, _, entry| entry * factor));
        }
        Ok(())
    }
}
