//! `V`, the inverse factor of `H`: a regression of each block's gaps on those of its halo (Lemma 56).
//!
//! The entries of `H` come from the inverse of the window's own matrix. That makes every form too small, by an *excess* which
//! is of second order in what the window leaves out. The probes of the complete panel measure it.

use check::{ModeSums, Sums};
use graph::Failure;
use itertools::Itertools;
use tile::rows::{Rows, add, dot};
use tile::{Aligned, BLANK, Dense, Original, PANEL};

use crate::ROUNDOFF;
use crate::columns::{Block, Columns, Regression, places_in};
use crate::complete::{compare, made_twice};
use crate::entries::{Accuracy, of_mode, variables};
use crate::ground::{Ground, Stream};
use crate::windows::Window;

/// The random vectors that hold a window's entries of `H` against solves with a small residual.
const WITNESSES: usize = 16;
/// A norm is at most this many times the root mean square of so many images, but for a chance of 2e-18 (Lemma 1).
const WITNESS_MARGIN: f64 = 21.0;
/// The modes whose inverses are added to those entries in one pass over them.
const MODES_AT_ONCE: usize = 4;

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
    let mut makers = ground.correlations.each_ref().map(|it| it.maker());
    for window in windows {
        let (both, gaps) = (made_twice(&mut makers, &window.pieces), gaps_in(ground, window));
        graph::note_scratch(
            size_of::<f64>() * (2 * gaps.len().pow(2) + (3 + MODES_AT_ONCE) * both[0].entries().len()),
        );
        let local = Local::new(ground, window, &both[0], &gaps);
        let Among { entries, error, share, mut of_probes } = local.among(probes)?;
        compare(&both)?;
        let own = ground.grid.gaps_of(ground.cells[window.block].stations.clone()).len();
        let mut factor = entries.transposed_tile(0..gaps.len());
        factor.cholesky().map_err(|_| Failure::Crowded)?;
        let (regression, pivots) = Regression::new(Original::verbatim(factor).whole(), own);
        let (trace, rounding) = regression.trace(&entries);
        let (part, of_logarithms) = regression.share(trace);
        let squares = regression.0.inner(&regression.0);
        sums.log_pivots += part;
        found.witnesses += (part - pivots).hi.abs() + error * squares;
        found.rounding += rounding
            + regression.roundings() * largest_row(&entries) * squares
            + share * trace.hi
            + of_logarithms;
        if let Some((Probes { at_gaps: (all, exact), .. }, of_probes)) = probes.zip(of_probes.as_mut()) {
            add(of_probes.entries_mut(), -1.0, exact.select(places_in(all, &gaps)).entries());
            let images = regression.0.transposed_times(of_probes).transposed_tile(0..own);
            found.excess.add(&check::Moments::of(&Dense::zeros(exact.width(), own), images, 0, 0));
        }
        let (order, times) = (both[0].width(), ground.grid.times());
        tracing::debug!(
            order,
            gaps = gaps.len(),
            own,
            stations = ground.cells.size(window.block),
            inner = local.inner,
            "gap window"
        );
        sums.flops.f64 += (times * order.pow(3) + gaps.len().pow(2) * (gaps.len() / 3 + 3 * own)) as u64;
        blocks.push(Block { rows: gaps, layers: vec![regression.in_single()] });
    }
    let columns = Columns::new(blocks);
    let sums = Sums { modes: Some(found.into()), checksum: columns.checksum, ..sums };
    Ok((columns, sums))
}

/// The largest sum of absolute values in a row, which bounds the norm of a symmetric matrix.
fn largest_row(matrix: &Rows) -> f64 {
    (0..matrix.count()).map(|row| matrix[row].iter().map(|it| it.abs()).sum()).fold(0.0, f64::max)
}

/// A window's own version of `H`.
struct Among {
    entries: Rows,
    /// A bound on the norm of their error, if the correlations are exact.
    error: f64,
    /// What the errors of those can do to it, as a share of itself.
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

    fn among(&self, probes: Option<&Probes>) -> Result<Among, Failure> {
        let (Ground { modes, cells, .. }, order, count) =
            (self.ground, self.variables.len(), self.gaps.len());
        let accuracy = self.ground.correlations[0].accuracy(&self.window.pieces);
        let mut draw = self.ground.draw(Stream::Witness, self.window.block);
        let witnesses = Rows::from_fn(count, WITNESSES, |_, _| draw());
        let places =
            probes.map(|it| places_in(it.products.0, &self.variables).collect_vec()).unwrap_or_default();
        let width = WITNESSES + probes.map_or(0, |it| it.at_gaps.1.width());
        let (mut entries, mut images) = (Rows::zeros(count, count), Rows::zeros(count, width));
        let (mut residuals, mut share) = (0.0, 0.0_f64);
        for some in &modes.values.iter().enumerate().chunks(MODES_AT_ONCE) {
            let mut inverses = Vec::new();
            for (mode, &value) in some {
                geometry::checkpoint();
                let weights = self.weights(mode);
                let mut factor = of_mode(self.correlations, value);
                factor.cholesky().map_err(|_| Failure::Crowded)?;
                let factor = Original::verbatim(factor);

                let mut given = Rows::zeros(order, width);
                for (gap, (&[place, _], &weight)) in self.gaps.iter().zip(&weights).enumerate() {
                    add(&mut given[place], weight, &witnesses[gap]);
                }
                for (products, (row, &place)) in itertools::iproduct!(probes, places.iter().enumerate()) {
                    given[row][WITNESSES..].copy_from_slice(&products.products.1[mode][place]);
                }
                let mut solved = given.transposed_tile(0..order);
                solved.solve_transposed(factor.whole());
                solved.solve(factor.whole());
                let solved = Rows::of_dense(&solved).transposed();
                for (gap, (&[place, _], &weight)) in self.gaps.iter().zip(&weights).enumerate() {
                    add(&mut images[gap], weight, &solved[place]);
                }
                let mut residual = Rows::from_fn(order, WITNESSES, |r, c| solved[r][c] - given[r][c]);
                residual.add_product(
                    self.correlations.view(),
                    &Rows::from_fn(order, WITNESSES, |r, c| value * solved[r][c]),
                );
                residuals += residual.inner(&residual);

                let root = factor.whole().inverse_transposed();
                share = share.max(self.share(&root, value, &accuracy));
                inverses.push((self.inverse(&root), weights));
            }
            self.add_modes(&inverses, &mut entries);
        }
        entries.mirror();

        let mut differences = entries.times(&witnesses);
        (0..count).for_each(|gap| add(&mut differences[gap], -1.0, &images[gap]));
        let (largest, margin) = (largest_row(&entries), WITNESS_MARGIN / (WITNESSES as f64).sqrt());
        let error = margin * (differences.inner(&differences).sqrt() + (2.0 * largest * residuals).sqrt());
        let of_probes =
            probes.map(|_| Rows::from_fn(count, width - WITNESSES, |r, c| images[r][WITNESSES + c]));
        let error = if error < largest { error } else { f64::INFINITY };
        Ok(Among { entries, error, share: 2.0 * (share + cells.skew + ROUNDOFF), of_probes })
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

    /// The lower half of `root root'`, among the inner variables.
    pub fn inverse(&self, root: &Dense) -> Rows {
        let panels = self.inner / PANEL..self.variables.len().div_ceil(PANEL);
        let mut inverse = Rows::zeros(PANEL * panels.len(), PANEL * panels.len());
        for (p, q) in panels.clone().flat_map(|p| (panels.start..=p).map(move |q| (p, q))) {
            let Aligned(square) = &mut Aligned(BLANK);
            tile::add_products_transposed(
                square,
                &root.squares(q)[p..panels.end],
                &root.squares(p)[p..panels.end],
            );
            for (row, entries) in (p * PANEL - self.inner..).zip(&*square) {
                inverse[row][q * PANEL - self.inner..][..PANEL].copy_from_slice(entries);
            }
        }
        inverse
    }

    /// Adds to the lower half of `H`, from some modes' inverses and their weights at each gap.
    pub fn add_modes(&self, modes: &[(Rows, Vec<f64>)], entries: &mut Rows) {
        let places = self.gaps.iter().map(|gap| gap[0] - self.inner).collect_vec();
        let (mut end, mut spread) = (0, Vec::new());
        tile::vectorized(
            #[inline(always)]
            || {
                for of_station in places.chunk_by(|a, b| a == b) {
                    end += of_station.len();
                    for (inverse, weights) in modes {
                        let row = &inverse[of_station[0]];
                        spread.clear();
                        spread.extend(
                            places[..end].iter().zip(weights).map(|(&place, weight)| weight * row[place]),
                        );
                        (end - of_station.len()..end)
                            .for_each(|gap| add(&mut entries[gap], weights[gap], &spread));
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
