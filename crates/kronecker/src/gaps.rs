//! `V`, the inverse factor of `H`: a regression of each block's gaps on those of its halo (Lemma 56).
//!
//! The entries of `H` come from the inverse of the window's own matrix. That makes every form too small, by an *excess* which
//! is of second order in what the window leaves out. The probes of the complete panel measure it.

use std::sync::Arc;

use check::{ModeSums, Sums};
use graph::Failure;
use itertools::Itertools;
use tile::rows::{Rows, add, dot};
use tile::{Aligned, BLANK, Cast, Dense, Original, PANEL, Strided};

use crate::ROUNDOFF;
use crate::columns::{Block, Columns, places_in};
use crate::complete::{compare, made_twice};
use crate::entries::{Accuracy, of_mode, variables};
use crate::ground::{Ground, Stream};
use crate::knots::Knots;
use crate::regression::{Combination, Regression, Traced, roundings};
use crate::windows::Window;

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

/// The gaps of a window's halo, and then those of its block.
pub fn gaps_in(ground: &Ground, window: &Window) -> Vec<u32> {
    let inner = window.pieces[window.outer..].iter().map(|piece| ground.cells[piece.cell].stations.clone());
    inner.flat_map(|stations| ground.grid.gaps_of(stations)).map(|gap| gap as u32).collect()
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
        blocks.push(Block { rows: gaps, layers: vec![regression.in_single()] });
    }
    let columns = Columns::new(blocks, Arc::new(Knots::single().into()));
    let sums = Sums { modes: Some(found.into()), checksum: columns.checksum, ..sums };
    Ok((columns, sums))
}

/// The places of a window's `variables`, with the stations of some `gaps` last; and how many others there are.
fn gaps_last(ground: &Ground, variables: &[u32], gaps: &[u32]) -> (Vec<usize>, usize) {
    let last = located(ground, variables, gaps).into_iter().map(|gap| gap[0]).dedup().collect_vec();
    let others = (0..variables.len()).filter(|place| last.binary_search(place).is_err());
    (others.chain(last.iter().copied()).collect(), variables.len() - last.len())
}

/// For each gap, the place of its station among some `variables`, and its time. They are in the same order.
fn located(ground: &Ground, variables: &[u32], gaps: &[u32]) -> Vec<[usize; 2]> {
    let mut place = 0;
    let of_gap = |&gap: &u32| {
        let [station, time] = ground.grid.gap(gap as usize);
        place +=
            variables[place..].iter().position(|&it| it as usize == station).expect("it is in the window");
        [place, time]
    };
    gaps.iter().map(of_gap).collect()
}

/// The solutions for some `columns`, by the Cholesky factor of a matrix.
pub fn solved(factor: &Cast, columns: &Rows) -> Rows {
    let mut rows = columns.transposed_tile(0..factor.rows());
    rows.solve_transposed(factor);
    rows.solve(factor);
    Rows::of_dense(&rows).transposed()
}

/// For each knot, the matrix among the times that its inverse is multiplied by in `P`.
fn in_time(Ground { modes, knots, .. }: &Ground) -> Vec<Rows> {
    let (times, knots) = (modes.values.len(), &knots.gaps);
    let weighted = |knot| {
        Rows::from_fn(times, times, |mode, time| knots.weights[mode][knot] * modes.vectors[time][mode])
    };
    (0..knots.count()).map(|knot| modes.vectors.times(&weighted(knot))).collect()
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

/// A window's variables, of which the last are *inner*. Those include the stations of its gaps.
pub struct Local<'a> {
    ground: &'a Ground,
    pub correlations: &'a Rows,
    pub variables: Vec<u32>,
    /// The first that is inner.
    pub inner: usize,
    /// For each gap, the place of its station in the window, and its time.
    pub gaps: Vec<[usize; 2]>,
}

impl<'a> Local<'a> {
    pub fn new(
        ground: &'a Ground,
        (variables, inner): (Vec<u32>, usize),
        correlations: &'a Rows,
        gaps: &[u32],
    ) -> Self {
        Self { gaps: located(ground, &variables, gaps), ground, correlations, variables, inner }
    }

    /// The Cholesky factor for its first `count` variables, in a mode with this `value`.
    pub fn factor(&self, value: f64, count: usize) -> Result<Original, Failure> {
        geometry::checkpoint();
        let mut factor = of_mode(self.correlations, count, value);
        factor.cholesky().map_err(|_| Failure::Crowded)?;
        Ok(Original::verbatim(factor))
    }

    /// Of one mode, at each gap.
    pub fn weights(&self, mode: usize) -> Vec<f64> {
        self.gaps.iter().map(|&[_, time]| self.ground.modes.vectors[time][mode]).collect()
    }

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

    /// The block of a matrix's inverse among the inner variables, from its Cholesky `factor`.
    pub fn inverse(&self, factor: &Cast) -> Rows {
        let (skipped, count) = (self.inner / PANEL, self.variables.len() - self.inner);
        let (order, spare) = (self.variables.len() - skipped * PANEL, self.inner % PANEL);
        let last = Dense::from_panels(order, order, |nth, panel| {
            panel.copy_from_slice(&factor.squares(skipped + nth)[skipped..].as_flattened()[..panel.len()]);
        });
        let (root, panels) = (Original::verbatim(last).whole().inverse_transposed(), order.div_ceil(PANEL));
        let lanes = |panel: usize| spare.saturating_sub(panel * PANEL)..PANEL.min(order - panel * PANEL);
        let mut inverse = Rows::zeros(count, count);
        for (p, q) in (0..panels).flat_map(|p| (0..=p).map(move |q| (p, q))) {
            let Aligned(square) = &mut Aligned(BLANK);
            tile::add_products_transposed(square, &root.squares(q)[p..panels], &root.squares(p)[p..panels]);
            for lane in lanes(p) {
                let row = &mut inverse[p * PANEL + lane - spare][q * PANEL + lanes(q).start - spare..];
                row[..lanes(q).len()].copy_from_slice(&square[lane][lanes(q)]);
            }
        }
        inverse.mirror();
        inverse
    }

    /// Adds to the lower half of `H` the products of some such `inverses`, each with its matrix `in_time`.
    pub fn add_inverses(&self, inverses: &[Rows], in_time: &[Rows], entries: &mut Rows) {
        let places = self.gaps.iter().map(|gap| gap[0] - self.inner).collect_vec();
        let with_gaps =
            |it: &Rows| Rows::from_fn(it.count(), places.len(), |time, gap| it[time][self.gaps[gap][1]]);
        let (in_time, mut end, mut spread) = (in_time.iter().map(with_gaps).collect_vec(), 0, Vec::new());
        tile::vectorized(
            #[inline(always)]
            || {
                for of_station in places.chunk_by(|a, b| a == b) {
                    end += of_station.len();
                    for (inverse, in_time) in inverses.iter().zip(&in_time) {
                        let row = &inverse[of_station[0]];
                        spread.clear();
                        spread.extend(places[..end].iter().map(|&place| row[place]));
                        for gap in end - of_station.len()..end {
                            for (entry, a, b) in
                                itertools::izip!(&mut entries[gap], &spread, &in_time[self.gaps[gap][1]])
                            {
                                *entry += a * b;
                            }
                        }
                    }
                }
            },
        );
    }
}

/// The sums of some weights' sizes times their masses, and of those times their errors.
#[inline(always)]
fn weighed(weights: &[f64; PANEL], masses: &[f64; PANEL], errors: &[f64; PANEL]) -> [f64; 2] {
    let plain: [f64; PANEL] = std::array::from_fn(|it| weights[it].abs() * masses[it]);
    let erring = std::array::from_fn(|it| plain[it] * errors[it]);
    [plain, erring].map(|all| (0..4).map(|it| (all[it] + all[it + 4]) + (all[it + 8] + all[it + 12])).sum())
}
