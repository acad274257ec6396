//! `V`, the inverse factor of `H`: a regression of each block's gaps on those of its halo (Lemma 56).
//!
//! The entries of `H` come from the inverse of the window's own matrix. That makes every form too small, by an *excess* which
//! is of second order in what the window leaves out. The probes of the complete panel measure it.

use std::sync::Arc;

use check::{ModeSums, Sums};
use graph::Failure;
use itertools::Itertools;
use tile::rows::{Rows, add, dot};
use tile::{Cast, Dense, PANEL, Strided};

use crate::ROUNDOFF;
use crate::columns::{Block, Columns, places_in};
use crate::complete::{compare, made_twice};
use crate::entries::{Accuracy, variables};
use crate::ground::{Ground, Stream};
use crate::knots::Knots;
use crate::local::{Local, gaps_last, in_time};
use crate::regression::{Combination, Regression, Traced, roundings};
use crate::windows::{Window, gaps_in};

/// The random vectors that test a window's inverses, and its entries of `H`.
const WITNESSES: usize = 16;
/// A norm is at most this many times the root mean square of so many images, but for a chance of 2e-18 (Lemma 1).
const WITNESS_MARGIN: f64 = 21.0;
/// So many rows of the knots' inverses stay in the cache while they are combined for each mode.
const BAND: usize = 24;
/// The modes that they are combined for in one pass.
const MODES_AT_ONCE: usize = 32;
/// A bound on the entries' errors is not worth sharpening below this share of the knots' own tolerance.
const NEGLIGIBLE: f64 = 0.1;

/// The probes of the complete panel, `x = Ug`, as one region is sent them.
pub struct Probes<'a> {
    /// The variables of all its windows, and `Sigma x` there in each mode.
    pub products: (&'a [u32], Vec<Rows>),
    /// The gaps of all its halos and blocks, and `x` there.
    pub at_gaps: (&'a [u32], Rows),
}

/// One region's columns and sums. The columns have the same bits without the probes.
pub fn factor(
    ground: &Ground,
    windows: &[Window],
    probes: Option<&Probes>,
) -> Result<(Columns, Sums), Failure> {
    let (mut blocks, mut sums, mut found) = (Vec::new(), Sums::default(), ModeSums::default());
    let (mut makers, knots) =
        (ground.correlations.each_ref().map(|it| it.maker()), ground.knots.gaps.count());
    let in_time = in_time(ground);
    for window in windows {
        let (both, gaps) = (made_twice(&mut makers, &window.pieces), gaps_in(ground, window));
        graph::note_scratch(
            size_of::<f64>() * (2 * gaps.len().pow(2) + (4 + knots) * both[0].entries().len()),
        );
        let (all, accuracy) =
            (variables(&ground.cells, &window.pieces), ground.correlations[0].accuracy(&window.pieces));
        let (places, inner) = gaps_last(ground, &all, &gaps);
        let both = both.map(|it| Rows::from_fn(all.len(), all.len(), |r, c| it[places[r]][places[c]]));
        let local = Local::new(ground, (places.iter().map(|&it| all[it]).collect(), inner), &both[0], &gaps);
        let draw = ground.draw(Stream::Witness, window.block);
        let Among { entries, error, share, mut of_probes } =
            local.among((&in_time, &accuracy.select(&places)), probes, draw)?;
        compare(&both)?;
        let own = ground.grid.gaps_of(ground.cells[window.block].stations.clone()).len();
        let regression = Regression::new(entries.transposed_tile(0..gaps.len()), own)?;
        let itself = Combination { weights: &[1.0], noise: 0.0, field: 1.0 };
        let traced = Traced::new(std::slice::from_ref(&regression), &entries, &[itself]);
        let [squares, trace] = traced.forms[0];
        sums.log_pivots += traced.share;
        found.witnesses += traced.witness + error * (squares * squared_norm(&regression.columns)).sqrt();
        found.rounding +=
            traced.rounding + roundings(gaps.len()) * largest_row(&entries) * squares + share * trace;
        if let Some((Probes { at_gaps: (all, exact), .. }, of_probes)) = probes.zip(of_probes.as_mut()) {
            add(of_probes.entries_mut(), -1.0, exact.select(places_in(all, &gaps)).entries());
            let images = regression.columns.transposed_times(of_probes).transposed_tile(0..own);
            found.excess.add(&check::Moments::of(&Dense::zeros(exact.width(), own), images, 0, 0));
        }
        let order = both[0].width();
        tracing::debug!(
            order,
            gaps = gaps.len(),
            own,
            stations = ground.cells.size(window.block),
            inner = local.inner,
            "gap window"
        );
        sums.flops.f64 += (knots * order.pow(3) + gaps.len().pow(2) * (gaps.len() / 3 + 2 * own)) as u64;
        graph::note_scratch(size_of::<f32>() * regression.columns.entries().len());
        blocks.push(Block { rows: gaps, layers: vec![regression.in_single()] });
    }
    let columns = Columns::new(blocks, Arc::new(Knots::single().into()));
    let sums = Sums { modes: Some(found.into()), checksum: columns.checksum, ..sums };
    Ok((columns, sums))
}

/// The solutions for some `columns`, by the Cholesky factor of a matrix.
pub fn solved(factor: &Cast, columns: &Rows) -> Rows {
    let mut rows = columns.transposed_tile(0..factor.rows());
    rows.solve_transposed(factor);
    rows.solve(factor);
    Rows::of_dense(&rows).transposed()
}

/// The largest sum of absolute values in a row, which bounds the norm of a symmetric matrix.
fn largest_row(matrix: &Rows) -> f64 {
    (0..matrix.count()).map(|row| size(&matrix[row])).fold(0.0, f64::max)
}

/// Bounds the square of the spectral norm of any matrix.
fn squared_norm(matrix: &Rows) -> f64 {
    largest_row(matrix) * largest_row(&matrix.transposed())
}

/// The sum of the absolute values.
fn size(entries: &[f64]) -> f64 {
    let (runs, rest) = entries.as_chunks::<PANEL>();
    let sums = runs.iter().fold([0.0; PANEL], |sums, run| std::array::from_fn(|it| sums[it] + run[it].abs()));
    sums.iter().chain(rest).map(|it| it.abs()).sum()
}

/// Bounds the Frobenius norm of a matrix by its `images` of the witnesses.
fn witnessed(images: &Rows) -> f64 {
    WITNESS_MARGIN * (images.inner(images) / WITNESSES as f64).sqrt()
}

/// A window's own version of `H`.
struct Among {
    entries: Rows,
    /// A bound on the Frobenius norm of their error, if the correlations are exact.
    error: f64,
    /// What the errors of those and the interpolation can do to it, as a share of itself.
    share: f64,
    /// What the window makes of each probe at its gaps, from that probe's product.
    of_probes: Option<Rows>,
}

impl Local<'_> {
    fn among(
        &self,
        (in_time, accuracy): (&[Rows], &Accuracy),
        probes: Option<&Probes>,
        mut draw: impl FnMut() -> f64,
    ) -> Result<Among, Failure> {
        let (Ground { modes, cells, .. }, knots) = (self.ground, &self.ground.knots.gaps);
        let (order, count) = (self.variables.len(), self.gaps.len());
        let witnesses = Rows::from_fn(order, WITNESSES, |row, _| if row < self.inner { 0.0 } else { draw() });
        let (mut entries, mut inverses, mut solutions) = (Rows::zeros(count, count), Vec::new(), Vec::new());
        let (mut shares, mut at_most) = (vec![0.0; knots.count()], f64::INFINITY);
        for (&value, share) in knots.values.iter().zip(&mut shares).rev() {
            let factor = self.factor(value, order)?;
            [*share, at_most] = match at_most < NEGLIGIBLE * self.ground.aims.gaps_knots {
                true => [at_most; 2],
                false => self.shares(&factor.whole().inverse_transposed(), value, accuracy),
            };
            let solved = solved(factor.whole(), &witnesses);
            let mut residuals = self.correlations.times(&solved);
            itertools::izip!(residuals.entries_mut(), solved.entries(), witnesses.entries())
                .for_each(|(it, own, given)| *it = value * *it + own - given);
            solutions.insert(0, (solved.select(self.inner..order), witnessed(&residuals)));
            inverses.insert(0, self.inverse(factor.whole()));
        }
        self.add_inverses(&inverses, in_time, &mut entries);
        entries.mirror();

        let at_gaps = Rows::from_fn(count, WITNESSES, |_, _| draw());
        let (images, mut differences) = (self.images(&inverses, &at_gaps, probes)?, entries.times(&at_gaps));
        (0..count).for_each(|gap| add(&mut differences[gap], -1.0, &images[gap]));
        let (mut error, witnesses) = (witnessed(&differences), witnesses.select(self.inner..order).negated());
        for (inverse, (mut differences, residual), in_time) in itertools::izip!(&inverses, solutions, in_time)
        {
            differences.add_product(inverse.view(), &witnesses);
            let largest = largest_row(inverse);
            let own = witnessed(&differences) + (2.0 * largest).sqrt() * residual;
            error += in_time.inner(in_time).sqrt() * if own < largest { own } else { f64::INFINITY };
        }
        let of_probes =
            probes.map(|_| Rows::from_fn(count, images.width() - WITNESSES, |r, c| images[r][WITNESSES + c]));
        let share = 2.0 * (knots.share(&modes.values, &shares) + cells.skew + ROUNDOFF) + knots.error;
        Ok(Among { entries, error, share: share / (1.0 - share).max(0.0), of_probes })
    }

    /// At the gaps, the window's solutions for some `witnesses` there, and then for the probes' products.
    fn images(&self, inverses: &[Rows], witnesses: &Rows, probes: Option<&Probes>) -> Result<Rows, Failure> {
        let (Ground { modes, knots, .. }, stations) = (self.ground, self.variables.len() - self.inner);
        let places =
            probes.map(|it| places_in(it.products.0, &self.variables).collect_vec()).unwrap_or_default();
        let width = WITNESSES + probes.map_or(0, |it| it.at_gaps.1.width());
        let mut images = Rows::zeros(self.gaps.len(), width);
        let in_mode = |mode: usize| {
            let mut given = Rows::zeros(stations, width);
            for (gap, &[place, time]) in self.gaps.iter().enumerate() {
                add(&mut given[place - self.inner], modes.vectors[time][mode], &witnesses[gap]);
            }
            if let Some(Probes { products: (_, all), .. }) = probes {
                let left = self.eliminated(modes.values[mode], &all[mode].select(places.iter().copied()))?;
                (0..stations).for_each(|row| given[row][WITNESSES..].copy_from_slice(&left[row]));
            }
            Ok::<_, Failure>((mode, given))
        };
        for some in &(0..modes.values.len()).chunks(MODES_AT_ONCE) {
            let given: Vec<_> = some.map(in_mode).try_collect()?;
            for band in (0..stations).step_by(BAND).map(|first| first..stations.min(first + BAND)) {
                let (mut rows, first) = (Rows::zeros(band.len(), stations), self.inner + band.start);
                let of_knots = inverses.iter().map(|it| it.part(band.clone())).collect_vec();
                let [from, to] =
                    [first, first + band.len()].map(|end| self.gaps.partition_point(|it| it[0] < end));
                for &(mode, ref given) in &given {
                    knots.gaps.combine(mode, &of_knots, rows.entries_mut());
                    let solved = rows.times(given);
                    for (gap, &[place, time]) in (from..).zip(&self.gaps[from..to]) {
                        add(&mut images[gap], modes.vectors[time][mode], &solved[place - first]);
                    }
                }
            }
        }
        Ok(images)
    }

    /// What is left of some right-hand `sides` at the inner variables, once the others are eliminated in a mode with this `value`.
    fn eliminated(&self, value: f64, sides: &Rows) -> Result<Rows, Failure> {
        let (order, mut left) = (sides.count(), sides.select(self.inner..sides.count()));
        if self.inner > 0 {
            let mut outer = solved(self.factor(value, self.inner)?.whole(), sides);
            tile::rows::scale(outer.entries_mut(), -value);
            left.add_product(Strided::by_rows(self.correlations.part(self.inner..order), order), &outer);
        }
        Ok(left)
    }

    /// Bounds what the errors of the correlations do to the inverse `root root'`, as a share of it: among the inner variables,
    /// and among all. The second holds for every smaller `value` too.
    fn shares(&self, root: &Dense, value: f64, Accuracy { masses, errors }: &Accuracy) -> [f64; 2] {
        let [mut plain, mut erring] = [0, 1].map(|_| vec![0.0; masses.len()]);
        for (nth, (panel, masses, errors)) in
            itertools::izip!(root.panels(), masses.chunks(PANEL), errors.chunks(PANEL)).enumerate()
        {
            let [masses, errors] =
                [masses, errors].map(|some| std::array::from_fn(|it| some.get(it).map_or(0.0, |&it| it)));
            for (column, lanes) in panel.iter().enumerate().skip(nth * PANEL) {
                let [a, b] = weighed(lanes, &masses, &errors);
                plain[column] += a;
                erring[column] += b;
            }
        }
        let from = |first: usize| {
            let [plain, erring] = [&plain[first..], &erring[first..]];
            2.0 * value * (dot(plain, plain) * dot(erring, erring)).sqrt()
        };
        let of_all = from(0) / (1.0 - 2.0 * from(0)).max(0.0);
        [from(self.inner) + from(0) * of_all, of_all]
    }
}

/// The sums of some weights' sizes times their masses, and of those times their errors.
#[inline(always)]
fn weighed(weights: &[f64; PANEL], masses: &[f64; PANEL], errors: &[f64; PANEL]) -> [f64; 2] {
    let plain: [f64; PANEL] = std::array::from_fn(|it| weights[it].abs() * masses[it]);
    let erring = std::array::from_fn(|it| plain[it] * errors[it]);
    [plain, erring].map(|all| (0..4).map(|it| (all[it] + all[it + 4]) + (all[it + 8] + all[it + 12])).sum())
}
