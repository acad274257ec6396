//! `V`, the inverse factor of `H`: a regression of each block's gaps on those of its halo (Lemma 56).
//!
//! The entries of `H` come from the inverse of the window's own matrix. That makes every form too small, by an *excess* which
//! is of second order in what the window leaves out. The probes of the complete panel measure it.

use std::sync::Arc;

use check::{ModeSums, Sums};
use graph::Failure;
use itertools::Itertools;
use tile::rows::{Rows, add, dot};
use tile::{Aligned, BLANK, Dense, Original, PANEL};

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
const BAND: usize = 48;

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
        let local = Local::new(ground, window, &both[0], &gaps);
        let Among { entries, error, share, mut of_probes } = local.among(&in_time, probes)?;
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

pub struct Local<'a> {
    ground: &'a Ground,
    pub window: &'a Window,
    pub correlations: &'a Rows,
    pub variables: Vec<u32>,
    /// The first variable of the panel in which the halo begins.
    pub inner: usize,
    /// For each gap, the place of its station in the window, and its time.
    pub gaps: Vec<[usize; 2]>,
    /// Those places, each once.
    pub stations: Vec<usize>,
}

impl<'a> Local<'a> {
    pub fn new(ground: &'a Ground, window: &'a Window, correlations: &'a Rows, gaps: &[u32]) -> Self {
        let (all, mut place) = (variables(&ground.cells, &window.pieces), 0);
        let located = |&gap: &u32| {
            let [station, time] = ground.grid.gap(gap as usize);
            place += all[place..].iter().position(|&it| it as usize == station).expect("it is in the window");
            [place, time]
        };
        let gaps = gaps.iter().map(located).collect_vec();
        Self {
            stations: gaps.iter().map(|gap| gap[0]).dedup().collect(),
            ground,
            window,
            correlations,
            variables: all,
            inner: variables(&ground.cells, &window.pieces[..window.outer]).len() / PANEL * PANEL,
            gaps,
        }
    }

    /// Of one mode, at each gap.
    pub fn weights(&self, mode: usize) -> Vec<f64> {
        self.gaps.iter().map(|&[_, time]| self.ground.modes.vectors[time][mode]).collect()
    }

    fn among(&self, in_time: &[Rows], probes: Option<&Probes>) -> Result<Among, Failure> {
        let (Ground { modes, cells, .. }, knots, count) =
            (self.ground, &self.ground.knots.gaps, self.gaps.len());
        let accuracy = self.ground.correlations[0].accuracy(&self.window.pieces);
        let (mut entries, mut inverses, mut shares) = (Rows::zeros(count, count), Vec::new(), Vec::new());
        for (&value, in_time) in knots.values.iter().zip(in_time) {
            geometry::checkpoint();
            let mut factor = of_mode(self.correlations, value);
            factor.cholesky().map_err(|_| Failure::Crowded)?;
            let root = Original::verbatim(factor).whole().inverse_transposed();
            shares.push(self.share(&root, value, &accuracy));
            let inverse = self.inverse(&root, &self.stations);
            self.add_inverse(&inverse, in_time, &mut entries);
            inverses.push(inverse);
        }
        entries.mirror();

        let mut draw = self.ground.draw(Stream::Witness, self.window.block);
        let witnesses = Rows::from_fn(count, WITNESSES, |_, _| draw());
        let (images, mut differences) =
            (self.images(&inverses, &witnesses, probes), entries.times(&witnesses));
        (0..count).for_each(|gap| add(&mut differences[gap], -1.0, &images[gap]));
        let mut error = witnessed(&differences);
        let witnesses = Rows::from_fn(self.stations.len(), WITNESSES, |_, _| draw());
        for (inverse, &value, in_time) in itertools::izip!(&inverses, &knots.values, in_time) {
            error += in_time.inner(in_time).sqrt() * self.error_of(inverse, value, &witnesses);
        }
        let of_probes =
            probes.map(|_| Rows::from_fn(count, images.width() - WITNESSES, |r, c| images[r][WITNESSES + c]));
        let share = 2.0 * (knots.share(&modes.values, &shares) + cells.skew + ROUNDOFF) + knots.error;
        Ok(Among { entries, error, share: share / (1.0 - share).max(0.0), of_probes })
    }

    /// At the gaps, the window's solutions for some `witnesses` there, and then for the probes' products.
    fn images(&self, inverses: &[Rows], witnesses: &Rows, probes: Option<&Probes>) -> Rows {
        let (Ground { modes, knots, .. }, order) = (self.ground, self.variables.len());
        let places =
            probes.map(|it| places_in(it.products.0, &self.variables).collect_vec()).unwrap_or_default();
        let width = WITNESSES + probes.map_or(0, |it| it.at_gaps.1.width());
        let in_mode = |mode: usize| {
            let mut given = Rows::zeros(order, width);
            for (gap, &[place, time]) in self.gaps.iter().enumerate() {
                add(&mut given[place], modes.vectors[time][mode], &witnesses[gap]);
            }
            for (probes, (row, &place)) in itertools::iproduct!(probes, places.iter().enumerate()) {
                given[row][WITNESSES..].copy_from_slice(&probes.products.1[mode][place]);
            }
            given
        };
        let given = (0..modes.values.len()).map(in_mode).collect_vec();
        let (mut images, mut first) = (Rows::zeros(self.gaps.len(), width), 0);
        for (nth, band) in self.gaps.chunk_by(|a, b| a[0] == b[0]).collect_vec().chunks(BAND).enumerate() {
            let mut rows = Rows::zeros(band.len(), order);
            let of_knots =
                inverses.iter().map(|it| it.part(nth * BAND..nth * BAND + band.len())).collect_vec();
            let gaps =
                band.iter().enumerate().flat_map(|(row, own)| own.iter().map(move |gap| (row, gap[1])));
            for (mode, given) in given.iter().enumerate() {
                let mut solved = Rows::zeros(band.len(), width);
                knots.gaps.combine(mode, &of_knots, rows.entries_mut());
                tile::add_matrix_product(solved.entries_mut(), rows.view(), given.entries(), width);
                for ((row, time), gap) in gaps.clone().zip(first..) {
                    add(&mut images[gap], modes.vectors[time][mode], &solved[row]);
                }
            }
            first += gaps.count();
        }
        images
    }

    /// Bounds the Frobenius norm of the error of a knot's inverse among the stations that have gaps.
    fn error_of(&self, inverse: &Rows, value: f64, witnesses: &Rows) -> f64 {
        let solved = inverse.transposed_times(witnesses);
        let mut residuals = self.correlations.times(&solved);
        residuals
            .entries_mut()
            .iter_mut()
            .zip(solved.entries())
            .for_each(|(it, own)| *it = value * *it + own);
        self.stations
            .iter()
            .enumerate()
            .for_each(|(nth, &place)| add(&mut residuals[place], -1.0, &witnesses[nth]));
        let largest =
            (0..inverse.count()).map(|row| size(&inverse[row][self.stations[0]..])).fold(0.0, f64::max);
        Some((2.0 * largest).sqrt() * witnessed(&residuals))
            .filter(|&it| it < largest)
            .unwrap_or(f64::INFINITY)
    }

    /// Bounds what the errors of the correlations do to one mode's inverse among the inner variables, as a share of it.
    /// The inverse is `root root'`.
    fn share(&self, root: &Dense, value: f64, Accuracy { masses, errors }: &Accuracy) -> f64 {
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
        from(self.inner) + from(0).powi(2) / (1.0 - 2.0 * from(0)).max(0.0)
    }

    /// The rows of `root root'` at some rising `places`, which are inner. Their block is exactly symmetric.
    pub fn inverse(&self, root: &Dense, places: &[usize]) -> Rows {
        let (order, panels) = (self.variables.len(), self.variables.len().div_ceil(PANEL));
        let mut inverse = Rows::zeros(places.len(), order);
        let firsts = (0..=panels).map(|panel| places.partition_point(|&it| it < panel * PANEL)).collect_vec();
        for (p, q) in (self.inner / PANEL..panels).flat_map(|p| (0..=p).map(move |q| (p, q))) {
            let Aligned(square) = &mut Aligned(BLANK);
            tile::add_products_transposed(square, &root.squares(q)[p..panels], &root.squares(p)[p..panels]);
            for row in firsts[p]..firsts[p + 1] {
                let entries = &square[places[row] % PANEL];
                inverse[row][q * PANEL..].iter_mut().zip(entries).for_each(|(to, &entry)| *to = entry);
            }
            for row in (firsts[q]..firsts[q + 1]).filter(|_| q < p) {
                let lane = places[row] % PANEL;
                inverse[row][p * PANEL..]
                    .iter_mut()
                    .zip(&*square)
                    .for_each(|(to, entries)| *to = entries[lane]);
            }
        }
        inverse
    }

    /// Adds to the lower half of `H` the product of a matrix `in_time`, and an `inverse` at the stations that have gaps.
    pub fn add_inverse(&self, inverse: &Rows, in_time: &Rows, entries: &mut Rows) {
        let with_gaps =
            Rows::from_fn(in_time.count(), self.gaps.len(), |time, gap| in_time[time][self.gaps[gap][1]]);
        let (mut end, mut spread) = (0, Vec::new());
        tile::vectorized(
            #[inline(always)]
            || {
                for (row, own) in self.gaps.chunk_by(|a, b| a[0] == b[0]).enumerate() {
                    let (first, row) = (end, &inverse[row]);
                    end += own.len();
                    spread.clear();
                    spread.extend(self.gaps[..end].iter().map(|gap| row[gap[0]]));
                    for (gap, &[_, time]) in (first..).zip(own) {
                        for (entry, a, b) in itertools::izip!(&mut entries[gap], &spread, &with_gaps[time]) {
                            *entry += a * b;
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
