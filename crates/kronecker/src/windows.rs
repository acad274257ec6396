//! Choosing each block's *window*: the stations and the moments that stand for all the others in its regression.
//!
//! A window begins coarse. It is solved for a few modes and a few random sums of the block's stations. A cell is split if its
//! highest moments matter in those solutions, and loses the moments that do not. The check trusts none of this.

use std::ops::Range;

use geometry::Sites;
use graph::Failure;
use itertools::Itertools;
use tile::rows::{Rows, dot};
use tile::{Cast, Dense, Original, PANEL};

use crate::aims::TRACE_PROBES;
use crate::cells::{Cells, RANKS};
use crate::entries::{Maker, Piece, of_mode, variables};
use crate::ground::{Ground, Stream};
use crate::trial::Trial;

/// The most stations in a block of the complete panel, and in one of the gaps unless its halo is wide.
const BLOCKS: [usize; 2] = [224, 256];
/// Two blocks try a window together if theirs have this many times their stations.
const WIDE: usize = 7;
/// At first a cell is split if it is within this share of its diagonal from the block.
const NEAR: f64 = 0.3;
const SHARES: Shares = Shares { complete: 0.025, excess: 0.012, halo: 0.075 };
/// Moments are dropped if they are worth less than this share of what would split their cell.
const WORTH_KEEPING: f64 = 0.1;
/// The budget of a map's window, in which one target stands for the block's gaps. Rows that are left out need the
/// second, since their means depend on the window too.
const FOR_A_TARGET: [f64; 2] = [1e-4, 1e-5];
/// One mode stands for all whose values are within this factor.
const ALIKE: f64 = 8.0;
const MOST_SPLITS: usize = 16;
const MOST_TRIALS: usize = 4;
/// Gaps that screen each other off so little are worth about this many times as much together as apart.
const TOGETHER: f64 = 10.0;
/// A window may have this many variables, and a halo with its block this many gaps.
const MOST_VARIABLES: usize = 4_000;
pub const MOST_GAPS: usize = 9_000;

/// Of a block's [budget](Search::budget).
struct Shares {
    /// A cell is split if its highest moments are worth more to the complete panel.
    complete: f64,
    /// The same for the gaps.
    excess: f64,
    /// What all the gaps outside the halo may be worth.
    halo: f64,
}

/// The pieces end with the stations of a halo, and then with those of the block.
pub struct Window {
    /// The cell that the block is.
    pub block: usize,
    pub pieces: Vec<Piece>,
    /// How many of the pieces come before the halo. The block's gaps are regressed on those of the halo.
    pub outer: usize,
}

/// The gaps of a window's halo, and then those of its block.
pub fn gaps_in(ground: &Ground, window: &Window) -> Vec<u32> {
    let inner = window.pieces[window.outer..].iter().map(|piece| ground.cells[piece.cell].stations.clone());
    inner.flat_map(|stations| ground.grid.gaps_of(stations)).map(|gap| gap as u32).collect()
}

/// Those of the complete panel, for the blocks of a region. They have only earlier stations.
pub fn of_complete(ground: &Ground, maker: &mut Maker, region: usize) -> Result<Vec<Window>, Failure> {
    let blocks = ground.cells.within(region, BLOCKS[0] / if ground.aims.is_checked { 1 } else { 2 });
    blocks
        .into_iter()
        .map(|block| Search { ground, block, purpose: Purpose::Complete }.window(maker))
        .collect()
}

/// Those for the gaps in a cell. They have stations all round.
pub fn of_gaps(ground: &Ground, maker: &mut Maker, cell: usize) -> Result<Vec<Window>, Failure> {
    if ground.aims.is_checked && largest_outage(ground) > MOST_GAPS {
        return Err(Failure::Crowded);
    }
    let windows = untried(ground, maker, cell)?;
    let tried = |window: Window| {
        let search = Search { ground, block: window.block, purpose: Purpose::Gaps };
        if search.needs_trials(&window) { search.tried_window(maker, MOST_TRIALS) } else { Ok(window) }
    };
    windows.into_iter().map(tried).collect()
}

/// The most gaps in the leaves that have an outage at one time. The last of their blocks would have them all in its halo.
fn largest_outage(Ground { grid, cells, .. }: &Ground) -> usize {
    let mut gaps = vec![0; grid.times()];
    for stations in cells.within(cells.root(), 0).into_iter().map(|leaf| &cells[leaf].stations) {
        grid.outages(stations.clone()).for_each(|time| gaps[time] += grid.gaps_of(stations.clone()).len());
    }
    gaps.into_iter().max().unwrap_or(0)
}

fn untried(ground: &Ground, maker: &mut Maker, cell: usize) -> Result<Vec<Window>, Failure> {
    let (cells, whole) = (&*ground.cells, Search { ground, block: cell, purpose: Purpose::Gaps });
    let gaps = whole.gaps(cell);
    let is_large = cells.size(cell) > BLOCKS[1] || gaps > MOST_GAPS / 8 / whole.room().1.min(3);
    let halves = match cells[cell].halves {
        _ if gaps == 0 => return Ok(Vec::new()),
        Some(halves) if is_large => halves,
        _ => return Ok(vec![whole.window(maker)?]),
    };
    let mut apart = untried(ground, maker, halves[0])?;
    apart.extend(untried(ground, maker, halves[1])?);
    // Two blocks whose windows are far wider than they are do better to share one.
    let order = |window: &Window| window.pieces.iter().map(|it| it.variables(cells).len()).sum::<usize>();
    if let [first, second] = &apart[..]
        && order(first) + order(second) > WIDE * cells.size(cell)
        && let Ok(shared) = whole.window(maker)
        && order(&shared).pow(3) < order(first).pow(3) + order(second).pow(3)
    {
        return Ok(vec![shared]);
    }
    Ok(apart)
}

/// That for the targets near a block. Its halo is all round too.
pub fn of_map(
    ground: &Ground,
    maker: &mut Maker,
    block: usize,
    some: Option<Sites>,
) -> Result<Window, Failure> {
    Search { ground, block, purpose: Purpose::Map(some.map(Box::new)) }.window(maker)
}

struct Search<'a> {
    ground: &'a Ground,
    block: usize,
    purpose: Purpose,
}

#[derive(PartialEq)]
enum Purpose {
    Complete,
    Gaps,
    /// With the sites of a few targets, unless rows are left out.
    Map(Option<Box<Sites>>),
}

/// The solutions in a window. A column is one random sum in one mode, scaled so that the squares add up to losses.
struct Sketch {
    /// What each variable is worth to the trace of the defect.
    worth: Vec<f64>,
    /// The part of that which is noise. A moment would have next to none if it had all the stations of a large cell.
    noise: Vec<f64>,
    /// The squares of a station's row, times its gaps, are what it is worth in the halo.
    pull: Rows,
}

impl Search<'_> {
    fn gaps(&self, cell: usize) -> usize {
        self.ground.grid.gaps_of(self.ground.cells[cell].stations.clone()).len()
    }

    fn is_all_round(&self) -> bool {
        self.purpose != Purpose::Complete
    }

    /// The variables at which its window stops splitting, and the share of the limits that its halo may take. The bounds of a
    /// map's variances show what that costs. A checked factor's window is refused instead.
    fn room(&self) -> (usize, usize) {
        match (self.is_for_map(), self.ground.aims.is_checked) {
            (true, _) => (3 * MOST_VARIABLES / 8, 2),
            (_, false) if self.ground.aims.trace_probes < TRACE_PROBES => (MOST_VARIABLES / 10, 8),
            (_, false) => (MOST_VARIABLES / 5, 4),
            _ => (usize::MAX, 1),
        }
    }

    fn is_for_map(&self) -> bool {
        matches!(self.purpose, Purpose::Map(_))
    }

    /// That of its cells' highest moments. A higher one saves splits, but makes the first trial dearer.
    fn degree(&self) -> usize {
        1 + usize::from(self.ground.aims.is_checked) + usize::from(!self.is_all_round())
    }

    fn may_join_halo(&self, cell: usize) -> bool {
        self.is_for_map() || self.is_earlier(cell)
    }

    fn is_earlier(&self, cell: usize) -> bool {
        self.ground.cells[cell].stations.start < self.ground.cells[self.block].stations.start
    }

    /// This block's share of what a defect's square may come to.
    fn budget(&self) -> f64 {
        if let Purpose::Map(sites) = &self.purpose {
            return FOR_A_TARGET[usize::from(sites.is_none())];
        }
        let Ground { grid, cells, aims, .. } = self.ground;
        aims.defect * cells.size(self.block) as f64 / grid.stations() as f64
    }

    fn window(&self, maker: &mut Maker) -> Result<Window, Failure> {
        self.tried_window(maker, 0)
    }

    /// After up to so many [`Trial`]s.
    fn tried_window(&self, maker: &mut Maker, trials: usize) -> Result<Window, Failure> {
        let (mut outer, mut halo) = (Vec::new(), Vec::new());
        self.cover(self.ground.cells.root(), &mut outer);
        let mut window = self.widened(maker, (&mut outer, &mut halo), None)?;
        for _ in 0..trials {
            let trial =
                Trial::new(self.ground, maker, (self.block, &window.pieces), gaps_in(self.ground, &window))?;
            let before = halo.len();
            window = self.widened(maker, (&mut outer, &mut halo), Some(&trial))?;
            if halo.len() == before {
                break;
            }
        }
        Ok(window)
    }

    /// Whether the block's own stations may be no guide to what its regression needs.
    fn needs_trials(&self, window: &Window) -> bool {
        let has_outage =
            window.pieces[window.outer..].iter().any(|it| self.outages(it.cell).next().is_some());
        self.ground.aims.is_a_retry || self.ground.aims.is_checked && has_outage
    }

    /// The times of those in a cell's leaves.
    fn outages(&self, cell: usize) -> impl Iterator<Item = usize> {
        let stations = &self.ground.cells[cell].stations;
        self.ground.outages.iter().filter(|it| stations.contains(&it[0])).map(|it| it[1])
    }

    /// Splits the `outer` pieces, and moves some to the `halo`, until they suit the block and any `trial`.
    fn widened(
        &self,
        maker: &mut Maker,
        (outer, halo): (&mut Vec<Piece>, &mut Vec<Piece>),
        trial: Option<&Trial>,
    ) -> Result<Window, Failure> {
        let cells = &*self.ground.cells;
        let (own, budget) = (leaves(cells, self.block), self.budget());
        let share = if self.is_all_round() { SHARES.excess } else { SHARES.complete };
        let (to_split, to_keep) = (share * budget, WORTH_KEEPING * share * budget);
        outer.iter_mut().flat_map(|it| &mut it.moments).for_each(|moments| *moments = RANKS[self.degree()]);
        for round in 1.. {
            let sketch = self.sketch(maker, &[&outer[..], halo, &own].concat(), trial)?;
            let may_grow = round < MOST_SPLITS && sketch.worth.len() <= self.room().0;
            let places = places(cells, outer);
            let beyond =
                |places: &Range<usize>, rank| sketch.worth[places.clone()][rank..].iter().sum::<f64>();
            let splits = |(piece, places): (&Piece, &Range<usize>)| {
                let noise: f64 = sketch.noise[places.clone()].iter().sum();
                piece.moments.is_some()
                    && (beyond(places, RANKS[self.degree() - 1]) > to_split || noise > to_keep)
            };
            if may_grow && outer.iter().zip(&places).any(splits) {
                let split = |it @ (&piece, _): (&Piece, _)| match cells[piece.cell].halves {
                    _ if !splits(it) => vec![piece],
                    Some(halves) => halves.map(|cell| Piece { cell, ..piece }).into(),
                    None => leaves(cells, piece.cell),
                };
                *outer = outer.iter().zip(&places).flat_map(split).collect();
                self.refuse_crowds(outer, halo)?;
                continue;
            }
            let kept = |(&piece, places): (&Piece, &Range<usize>)| {
                let enough = [0].into_iter().chain(RANKS).find(|&rank| beyond(places, rank) <= to_keep);
                (
                    Piece { moments: piece.moments.map(|all| enough.unwrap_or(all)), ..piece },
                    sketch.pull.select(places.clone()),
                )
            };
            let mut pulled = outer.iter().zip(&places).map(kept).collect_vec();
            if self.is_all_round() {
                self.take_halo(&mut pulled, halo, SHARES.halo * budget);
            }
            *outer = pulled.into_iter().map(|it| it.0).collect();
            break;
        }
        let outer = outer.iter().copied().filter(|piece| piece.moments != Some(0)).collect_vec();
        let inner = [&halo[..], &own].concat();
        self.refuse_crowds(&outer, &inner)?;
        Ok(Window { block: self.block, outer: outer.len(), pieces: [outer, inner].concat() })
    }

    fn refuse_crowds(&self, outer: &[Piece], inner: &[Piece]) -> Result<(), Failure> {
        let variables: usize =
            outer.iter().chain(inner).map(|it| it.variables(&self.ground.cells).len()).sum();
        let gaps: usize = inner.iter().filter(|_| self.is_all_round()).map(|it| self.gaps(it.cell)).sum();
        if (variables > MOST_VARIABLES || gaps > MOST_GAPS) && !self.is_for_map() {
            Err(Failure::Crowded)
        } else {
            Ok(())
        }
    }

    /// Adds the largest cells within one that are not near the block.
    fn cover(&self, cell: usize, pieces: &mut Vec<Piece>) {
        let (block, its) = (&self.ground.cells[self.block], &self.ground.cells[cell]);
        let holds_block = its.stations.contains(&block.stations.start);
        if cell == self.block || !(holds_block || self.is_all_round() || self.is_earlier(cell)) {
            return;
        }
        let is_near = its.bounds.squared_gap(&block.bounds).sqrt() < NEAR * its.bounds.diagonal();
        match its.halves {
            Some(halves) if is_near || holds_block => {
                halves.into_iter().for_each(|half| self.cover(half, pieces))
            }
            _ => pieces.push(Piece { cell, moments: (!is_near).then_some(RANKS[self.degree()]) }),
        }
    }

    fn sketch(&self, maker: &mut Maker, pieces: &[Piece], trial: Option<&Trial>) -> Result<Sketch, Failure> {
        let correlations = &maker.among(pieces);
        let with_sites = |sites: &Sites| {
            let entries = self.ground.correlations[0].with_sites(pieces, (sites, 0..sites.len()));
            Dense::from_panels(sites.len(), entries.len(), |_, panel| panel.copy_from_slice(&entries))
        };
        let targets =
            if let Purpose::Map(sites) = &self.purpose { sites.as_deref().map(with_sites) } else { None };
        let (order, own) = (correlations.width(), self.ground.cells.size(self.block));
        let mut draw = self.ground.draw(Stream::Sketch, self.block);
        let signs = Dense::from_fn(PANEL, order, |_, c| if c + own < order { 0.0 } else { draw().signum() });
        let typical = typical(&self.ground.modes.values, self.ground.grid.stations());
        let mut sketch = Sketch {
            worth: vec![0.0; order],
            noise: vec![0.0; order],
            pull: Rows::zeros(order, PANEL * typical.len() * (1 + targets.iter().len() + trial.iter().len())),
        };
        // The trace of the inverse over the block, in all modes.
        let (mut trace, mut of_block, mut of_targets) = (0.0, Vec::new(), Vec::new());
        // Its diagonal, if rows are left out.
        let mut precisions = vec![0.0; if self.purpose == Purpose::Map(None) { own } else { 0 }];
        let (all, mut of_trial) = (variables(&self.ground.cells, pieces), Vec::new());
        for (value, alike) in typical {
            let modes = alike.len() as f64;
            let (mut factor, mut solved, weight) =
                (of_mode(correlations, order, value), signs.clone(), modes / PANEL as f64);
            factor.cholesky().map_err(|_| Failure::Crowded)?;
            let factor = Original::verbatim(factor);
            if self.is_all_round() {
                solved.solve_transposed(factor.whole());
                trace += weight * solved.strip_squares().iter().sum::<f64>();
            }
            if !precisions.is_empty() {
                tile::rows::add(&mut precisions, modes, &last_of_inverse(factor.whole(), own));
            }
            solved.solve(factor.whole());
            of_block.push((value, solved, weight));
            if let Some(mut solved) = trial.map(|it| it.in_modes(alike, &all)) {
                solved.solve_transposed(factor.whole());
                solved.solve(factor.whole());
                of_trial.push((value, solved));
            }
            // The worst few targets count.
            let weight = modes / (4 * self.ground.grid.times()) as f64;
            of_targets.extend(
                targets
                    .clone()
                    .map(|it| (value, standardized(it, factor.whole(), value), [weight, 2.0 * weight])),
            );
        }
        // Each row's error counts against its own precision, and a lone station's is far below that of one in a town.
        let trace = precisions.into_iter().reduce(f64::min).map_or(trace, |least| least * own as f64);
        let gaps = if self.is_for_map() { 1.0 } else { self.gaps(self.block) as f64 };
        let factors = if self.is_all_round() {
            [gaps / trace, 2.0 * gaps * own as f64 / (trace * trace)]
        } else {
            [1.0; 2]
        };
        let of_block = of_block
            .into_iter()
            .map(|(value, solved, weight)| (value, solved, factors.map(|it| it * weight)));
        let pull = TOGETHER * 2.0 * (own * self.ground.grid.times()) as f64 / trace;
        let of_trial = of_trial
            .into_iter()
            .map(|(value, solved)| (value, solved, [1.0, pull].map(|it| it / PANEL as f64)));
        let cells = &*self.ground.cells;
        let strides = pieces
            .iter()
            .flat_map(|it| it.variables(cells).map(|_| cells[it.cell].stride as f64))
            .collect_vec();
        for (nth, (value, solved, [worth, pull])) in of_block.chain(of_targets).chain(of_trial).enumerate() {
            for (variable, row) in solved.panels().flatten().enumerate() {
                sketch.noise[variable] += worth * dot(row, row) * (1.0 - 1.0 / strides[variable]);
                sketch.worth[variable] +=
                    worth * dot(row, row) * (1.0 + value * correlations[variable][variable]);
                tile::rows::add(
                    &mut sketch.pull[variable][nth * PANEL..],
                    (pull / strides[variable]).sqrt(),
                    row,
                );
            }
        }
        Ok(sketch)
    }

    /// Takes out the earlier leaves whose gaps pull hardest, until the rest are within the `budget`.
    fn take_halo(&self, pieces: &mut Vec<(Piece, Rows)>, halo: &mut Vec<Piece>, budget: f64) {
        let cells = &*self.ground.cells;
        // Within an outage no row screens one gap from another, so all of it goes into the halo.
        let own = self
            .ground
            .grid
            .gaps_of(cells[self.block].stations.clone())
            .counts_by(|it| self.ground.grid.gap(it)[1]);
        let usual = 2 * self.gaps(self.block) / self.ground.grid.times() + PANEL / 2;
        let times = self
            .outages(self.block)
            .chain(own.into_iter().filter(|it| it.1 > usual).map(|it| it.0))
            .collect_vec();
        let of_gap = |(piece, pull): &(Piece, Rows)| {
            if self.may_join_halo(piece.cell) && self.outages(piece.cell).any(|it| times.contains(&it)) {
                return f64::INFINITY;
            }
            let counts = self.may_join_halo(piece.cell) && self.gaps(piece.cell) > 0;
            if counts { pull.inner(pull) / cells.size(piece.cell) as f64 } else { 0.0 }
        };
        let (mut pulls, part) = (pieces.iter().map(of_gap).collect_vec(), self.room().1);
        while pulls.iter().zip(&*pieces).map(|(pull, it)| pull * self.gaps(it.0.cell) as f64).sum::<f64>()
            > budget
            && halo.len() * PANEL <= MOST_VARIABLES / part
            && halo.iter().map(|it: &Piece| self.gaps(it.cell)).sum::<usize>() <= MOST_GAPS / part
        {
            let hardest = pulls.iter().position_max_by(|a, b| a.total_cmp(b)).expect("some pull is left");
            let (_, (piece, pull)) = (pulls.swap_remove(hardest), pieces.swap_remove(hardest));
            let Some(halves) = cells[piece.cell].halves else {
                halo.push(Piece { moments: None, ..piece });
                continue;
            };
            for cell in halves {
                pieces.push((Piece { cell, ..piece }, cells.handed_down([piece.cell, cell], &pull)));
                pulls.extend(pieces.last().map(of_gap));
            }
        }
    }
}

/// In a mode with this `value`, turns some targets' correlations into their kriging weights, over their standard errors.
fn standardized(mut targets: Dense, factor: &Cast, value: f64) -> Dense {
    const LEAST_VARIANCE: f64 = 1e-7;
    targets.solve_transposed(factor);
    let left = |row| 1.0 - value * (0..targets.cols()).map(|it| targets.get(row, it).powi(2)).sum::<f64>();
    let scales = (0..targets.rows()).map(|row| (value / left(row).max(LEAST_VARIANCE)).sqrt()).collect_vec();
    targets.solve(factor);
    Dense::from_fn(targets.rows(), targets.cols(), |r, c| scales[r] * targets.get(r, c))
}

/// The last `count` entries on the diagonal of a matrix's inverse, from its Cholesky `factor`.
fn last_of_inverse(factor: &Cast, count: usize) -> Vec<f64> {
    let first = factor.cols() - count;
    let corner = Dense::from_fn(count, count, |r, c| factor.get(first + r, first + c));
    let mut inverse = Dense::from_fn(count, count, |r, c| f64::from(r == c));
    inverse.solve_transposed(Original::verbatim(corner).whole());
    (0..count).map(|r| (0..count).map(|c| inverse.get(r, c).powi(2)).sum()).collect()
}

fn leaves(cells: &Cells, cell: usize) -> Vec<Piece> {
    cells.within(cell, 0).into_iter().map(|cell| Piece { cell, moments: None }).collect()
}

/// Those of each piece's variables in a window.
fn places(cells: &Cells, pieces: &[Piece]) -> Vec<Range<usize>> {
    let counts = pieces.iter().map(|piece| piece.variables(cells).len());
    counts.scan(0, |next, count| Some(std::mem::replace(next, *next + count)..*next)).collect()
}

/// A few of some rising `values`, each with the places of those that it stands for.
fn typical(values: &[f64], stations: usize) -> Vec<(f64, Range<usize>)> {
    let (mut all, mut first) = (Vec::new(), 0);
    while let Some(&least) = values.get(first) {
        let most = ALIKE * least.max(1.0 / stations as f64);
        let end = values.partition_point(|&it| it <= most);
        all.push((values[first.midpoint(end)], first..end));
        first = end;
    }
    all
}
