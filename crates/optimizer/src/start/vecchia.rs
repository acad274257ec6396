//! A stand-in for the likelihood that one node evaluates in a fraction of a second: Vecchia's, by blocks.
//!
//! Each block of neighbouring sites is conditioned on the nearest earlier sites, in a coarse-to-fine order. It only
//! guides the search; nothing that a fit reports comes from it.

use std::cmp::Ordering;
use std::f64::consts::{SQRT_2, TAU};
use std::ops::Range;
use std::sync::Arc;

use api::{Code, Error};
use covariance::{Covariance, Design, Extension, Jacobian, Logs, Model, Role, SmallFactor, Vector};
use geometry::{Bounds, DataError, MarkedSites, Metric, Numbering};
use itertools::{Itertools, iproduct};
use likelihood::{Gradient, ShiftSums};
use rayon::prelude::*;
use tile::{Dense, Original, PANEL};
use tokio_util::sync::CancellationToken;

use crate::{Scale, Value};

/// The sites in a block.
pub const BLOCK: usize = 32;
/// The sites that a block is conditioned on: the nearest of all earlier ones, then the nearest of ever coarser
/// ones. Those carry the long scales, which noise hides from close neighbours.
const GIVEN: [usize; 3] = [96, 32, 16];
/// With more blocks than this, it is fewer. More would hardly better the start there, and a whole gang waits for it.
const GIVEN_OF_MANY: (usize, [usize; 3]) = (8_192, [64, 32, 16]);
/// With at most this many blocks, each is conditioned on all earlier sites, and the likelihood is exact.
const EXACT_BLOCKS: usize = 10;
/// Up to this many rows are sorted first, so that the order of the file leaves no trace. That matters where the
/// likelihood has several peaks of like height, as it has only with few sites.
const SORTED_ROWS: usize = 1 << 14;
/// How much sparser each coarser set of sites is.
const COARSER: usize = 16;
/// Neighbours are sought in this many of the nearest blocks.
const SEARCHED: usize = 16;
/// Those are sought in this many of the nearest groups, each of so many consecutive blocks.
const SEARCHED_GROUPS: usize = 24;
const GROUP: usize = 16;
/// Each term's sums grow with the square of the covariates, so only this many are held at once.
const TERMS_AT_ONCE: usize = 256;
/// And fewer, if theirs would take more numbers than this.
const NUMBERS_AT_ONCE: usize = 1 << 20;
/// A log-likelihood with a larger error than this is no guide.
const BLURRED: f64 = 1e-5;

/// The coordinates of a block's sites, axis by axis. A short block repeats its last site.
type Points = [[f64; BLOCK]; 4];

/// A row's place along four axes, and its value.
pub type Row = ([f64; 4], f64);

/// The sites in blocks, coarse to fine.
pub struct Blocks {
    rows: Arc<[u32]>,
    marked: Arc<MarkedSites>,
    /// As they were placed for one model.
    points: Vec<Points>,
    bounds: Vec<Bounds>,
    group_bounds: Vec<Bounds>,
    /// The level of each site, or none if the model has no random effects.
    levels: Arc<Numbering>,
    design: Arc<Design>,
}

#[derive(Clone)]
pub struct Vecchia {
    terms: Arc<[Term]>,
    /// The sites in blocks, and the row of each in the dataset.
    marked: Arc<MarkedSites>,
    rows: Arc<[u32]>,
    design: Arc<Design>,
    levels: Arc<Numbering>,
    /// Those that the gradient is by.
    parameters: Vec<usize>,
    restricted: bool,
    /// The number of sites, less that of coefficients if the likelihood is restricted.
    observations: f64,
    /// Once this is cancelled, every evaluation fails at once.
    stop: CancellationToken,
}

/// One block's density, given its neighbours.
struct Term {
    /// The neighbours, then the block.
    sites: Vec<u32>,
    given: usize,
    /// How many blocks it stands for.
    weight: f64,
}

impl Blocks {
    /// Neighbours are those that are nearest under this model.
    pub fn new(marked: &MarkedSites, model: &Model, design: &Arc<Design>) -> Result<Self, DataError> {
        let sites = marked.place(&model.metric())?;
        let rows = if sites.len() <= SORTED_ROWS {
            let key =
                |row: u32| (sites.placed(row as usize).map(|it| it.hi), design.vectors()[0][row as usize]);
            let sorted = (0..sites.len() as u32)
                .sorted_by(|&a, &b| key(a).partial_cmp(&key(b)).unwrap_or(Ordering::Equal))
                .collect_vec();
            geometry::tile_order(&sites.select(&sorted), BLOCK)
                .iter()
                .map(|&nth| sorted[nth as usize])
                .collect()
        } else {
            geometry::tile_order(&sites, BLOCK)
        };
        let (marked, sites) = (Arc::new(marked.select(&rows)), sites.select(&rows));
        let [bounds, group_bounds] = [BLOCK, GROUP * BLOCK].map(|size| {
            let from = |first: usize| {
                Bounds::of((first..rows.len().min(first + size)).map(|site| sites.point(site)))
            };
            (0..rows.len()).step_by(size).map(from).collect()
        });
        let of_block = |first: usize| {
            let placed: [_; BLOCK] =
                std::array::from_fn(|nth| sites.placed((first + nth).min(rows.len() - 1)));
            std::array::from_fn(|axis| placed.map(|point| point[axis].hi))
        };
        let points = (0..rows.len()).step_by(BLOCK).map(of_block).collect();
        let levels = Arc::new(model.effect_variance().map(|_| marked.levels()).unwrap_or_default());
        Ok(Self { rows: rows.into(), marked, points, bounds, group_bounds, levels, design: design.clone() })
    }

    pub fn count(&self) -> usize {
        self.bounds.len()
    }

    /// Whether their likelihood is the exact one, but for rounding.
    pub fn are_exact(&self) -> bool {
        self.count() <= EXACT_BLOCKS
    }

    /// The likelihood from about `most` blocks. Each level gets a like share, as each tells of its own scale.
    pub fn vecchia(
        &self,
        most: usize,
        restricted: bool,
        parameters: Vec<usize>,
        stop: &CancellationToken,
    ) -> Vecchia {
        let (mut sample, mut start) = (Vec::new(), 0);
        for coarseness in (0..4).rev() {
            let end = self.count() / COARSER.pow(coarseness);
            let share = if coarseness == 0 { most - sample.len() } else { most / 4 };
            let (blocks, taken) = (end - start, share.min(end - start));
            let term = |nth| (start + nth * blocks / taken, blocks as f64 / taken as f64);
            sample.extend((0..taken).map(term));
            start = end;
        }
        let sample = sample.par_iter().filter(|_| !stop.is_cancelled());
        let terms = sample.map(|&(block, weight)| self.term(block, weight)).collect::<Vec<_>>().into();
        let width = self.design.vectors().len();
        let coefficients = if restricted { width - 1 } else { 0 };
        Vecchia {
            terms,
            marked: self.marked.clone(),
            rows: self.rows.clone(),
            design: self.design.clone(),
            levels: self.levels.clone(),
            parameters,
            restricted,
            observations: (self.rows.len() - coefficients) as f64,
            stop: stop.clone(),
        }
    }

    fn members(&self, block: usize) -> Range<usize> {
        block * BLOCK..self.rows.len().min((block + 1) * BLOCK)
    }

    fn term(&self, block: usize, weight: f64) -> Term {
        if self.are_exact() {
            return Term {
                sites: (0..self.members(block).end as u32).collect(),
                given: block * BLOCK,
                weight,
            };
        }
        let (mut chosen, mut among) = (Vec::new(), self.count());
        for count in if self.count() > GIVEN_OF_MANY.0 { GIVEN_OF_MANY.1 } else { GIVEN } {
            chosen.extend(self.nearest(block, among.min(block), count, &chosen));
            among = (among / COARSER).max(1);
        }
        let given = chosen.len();
        chosen.extend(self.members(block).map(|site| site as u32));
        chosen.shrink_to_fit();
        Term { sites: chosen, given, weight }
    }

    /// The `count` sites of the first `among` blocks that are nearest to `block`, and not `taken`.
    fn nearest(&self, block: usize, among: usize, count: usize, taken: &[u32]) -> Vec<u32> {
        let own = &self.points[block];
        let mut candidates = Vec::with_capacity(SEARCHED * BLOCK);
        for other in self.nearest_blocks(block, among) {
            let (mut squares, members) = (nearest_squares(&self.points[other], own), self.members(other));
            let within = taken.iter().map(|&site| site as usize).filter(|site| members.contains(site));
            within.for_each(|site| squares[site % BLOCK] = f64::NAN);
            candidates.extend(squares.into_iter().zip(members).filter(|pair| !pair.0.is_nan()));
        }
        least(count, candidates.into_iter()).map(|site| site as u32).collect()
    }

    /// The [`SEARCHED`] of the first `among` blocks that are nearest to `block`. They are sought in the nearest groups.
    fn nearest_blocks(&self, block: usize, among: usize) -> impl Iterator<Item = usize> {
        let own = &self.bounds[block];
        let groups = self.group_bounds[..among.div_ceil(GROUP)].iter().map(|group| own.squared_gap(group));
        let others = least(SEARCHED_GROUPS, groups.zip(0..))
            .flat_map(move |group| group * GROUP..among.min((group + 1) * GROUP));
        least(SEARCHED, others.map(|other| (own.squared_gap(&self.bounds[other]), other)))
    }
}

/// For each site of a block, the squared distance to the nearest site of an `other`.
fn nearest_squares(block: &Points, other: &Points) -> [f64; BLOCK] {
    tile::vectorized(
        #[inline(always)]
        || {
            let mut least = [f64::INFINITY; BLOCK];
            for site in 0..BLOCK {
                let mut squares = [0.0; BLOCK];
                for (lanes, at) in block.iter().zip(other.iter().map(|axis| axis[site])) {
                    squares
                        .iter_mut()
                        .zip(lanes)
                        .for_each(|(square, lane)| *square += (lane - at) * (lane - at));
                }
                least
                    .iter_mut()
                    .zip(squares)
                    .for_each(|(least, square)| *least = if square < *least { square } else { *least });
            }
            least
        },
    )
}

/// The indices with the least keys, in a total order.
fn least(count: usize, keyed: impl Iterator<Item = (f64, usize)>) -> impl Iterator<Item = usize> {
    let order = |a: &(f64, usize), b: &(f64, usize)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1));
    let mut keyed: Vec<_> = keyed.collect();
    if keyed.len() > count {
        keyed.select_nth_unstable_by(count, order);
        keyed.truncate(count);
    }
    keyed.sort_unstable_by(order);
    keyed.into_iter().map(|(_, index)| index)
}

/// What the terms add up to.
pub(super) struct Sums {
    pub logdet: f64,
    /// The place of each of its vectors among all. One term has the indicators only of the levels that it meets.
    pub vectors: Vec<usize>,
    /// The products of the whitened vectors, row by row.
    pub gram: Vec<f64>,
    /// For each parameter, the derivative of `logdet`, and minus that of `gram`.
    pub derivatives: Vec<(f64, Vec<f64>)>,
    /// Row by row.
    pub information: Vec<f64>,
    /// Zero unless the values are transformed.
    pub jacobian: Jacobian,
}

impl Sums {
    fn zeros(vectors: usize, derivatives: usize) -> Self {
        let gram = vec![0.0; vectors * vectors];
        Self {
            logdet: 0.0,
            jacobian: Jacobian::default(),
            vectors: Vec::from_iter(0..vectors),
            derivatives: vec![(0.0, gram.clone()); derivatives],
            information: vec![0.0; derivatives * derivatives],
            gram,
        }
    }

    fn add(&mut self, weight: f64, other: &Self) {
        let add = |sums: &mut [f64], more: &[f64]| {
            sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += weight * more)
        };
        let add_form = |sums: &mut [f64], more: &[f64]| {
            for (&a, more) in other.vectors.iter().zip(more.chunks(other.vectors.len())) {
                let sums = &mut sums[a * self.vectors.len()..];
                other.vectors.iter().zip(more).for_each(|(&b, more)| sums[b] += weight * more);
            }
        };
        self.logdet += weight * other.logdet;
        self.jacobian += other.jacobian.times(weight);
        add_form(&mut self.gram, &other.gram);
        add(&mut self.information, &other.information);
        for (sums, more) in self.derivatives.iter_mut().zip(&other.derivatives) {
            sums.0 += weight * more.0;
            add_form(&mut sums.1, &more.1);
        }
    }
}

impl Term {
    /// The density of the block and its neighbours, less that of the neighbours. With `B = inv(L) D inv(L)'` for a
    /// derivative `D`, that leaves the block's rows of `B`, in which the neighbours' columns count twice.
    fn sums(
        &self,
        Vecchia { marked, rows, design, levels, .. }: &Vecchia,
        (metric, logs): (&Metric, Option<&Logs>),
        (covariance, scale): (&Covariance, f64),
        derivatives: &[(Role, Covariance)],
    ) -> Option<Sums> {
        let sites = marked.select(&self.sites).place(metric).ok()?;
        let (size, given, model) = (sites.len(), self.given, covariance.model());
        let has_more_terms = model.has(Extension::Nested) || sites.noise().is_some();
        let mut factor = Dense::from_panels(size, size, |p, panel| {
            // The factorization reads only the lower half.
            let end = size.min((p + 1) * PANEL);
            covariance.panels(&sites, 0..size, 0..end)(p, &mut panel[..end]);
        });
        factor.cholesky().ok()?;
        let logdet = (given..size).map(|d| 2.0 * (factor.get(d, d) / scale).ln()).sum();
        let (factor, all) = (Original::from(factor), design.vectors());
        // A vector to a row: the levels' indicators, the mean's basis, the residual, and for the gradient by a shift the slopes.
        let rows: Vec<_> = self.sites.iter().map(|&site| rows[site as usize] as usize).collect();
        let of_site = self
            .sites
            .iter()
            .filter_map(|&site| Some(*levels.of_row.get(site as usize)? as usize))
            .collect_vec();
        let met = of_site.iter().copied().sorted_unstable().dedup().collect_vec();
        let entry = |r: usize, row: usize| match logs {
            Some(logs) if r == all.len() - 1 => logs.residual(Vector::Log, logs.given().row(row)).0,
            Some(logs) if r == all.len() => logs.residual(Vector::Slope, logs.given().row(row)).0,
            _ => all[(r + 1) % all.len()][row],
        };
        let count = all.len() + derivatives.iter().filter(|(role, _)| *role == Role::Shift).count();
        let jacobian = logs.map(|logs| logs.jacobian(rows[given..].iter().copied())).unwrap_or_default();
        let mut whitened = Dense::from_fn(met.len() + count, size, |r, c| match r.checked_sub(met.len()) {
            Some(r) => scale * entry(r, rows[c]),
            None => f64::from(of_site[c] == met[r]),
        });
        let vectors = met.into_iter().chain(levels.count..levels.count + count).collect();
        whitened.solve_transposed(factor.whole());
        let width = whitened.rows();
        let columns = |of: &Dense, first: usize| {
            Original::from(Dense::from_fn(width, size - given, |r, c| of.get(r, first + c)))
        };
        let own = columns(&whitened, given);
        let with_block = |other: &Dense, first: usize| -> Vec<f64> {
            let product = Dense::product_transposed(own.whole(), columns(other, first).whole());
            let mut rows = Vec::with_capacity(width * width);
            for (panel, lane) in iproduct!(product.panels(), 0..PANEL).take(width) {
                rows.extend(panel[..width].iter().map(|column| column[lane]));
            }
            rows
        };
        let gram = with_block(&whitened, given);
        if derivatives.is_empty() {
            return Some(Sums {
                logdet,
                vectors,
                gram,
                derivatives: Vec::new(),
                information: Vec::new(),
                jacobian,
            });
        }
        let mut identity = Dense::zeros(size - given, size);
        (given..size).for_each(|c| identity.set(c - given, c, 1.0));
        let mut inverse = identity.clone();
        inverse.solve(factor.whole());
        let mut by_nugget = inverse.clone();
        by_nugget.solve_transposed(factor.whole());
        let inverse = Original::from(inverse);
        let rows_of_b = |(role, derivative): &(Role, Covariance)| {
            self.doubled(match role {
                Role::Nugget => by_nugget.clone(),
                Role::Shift | Role::Effect => identity.clone(),
                // The difference cancels if the field is faint.
                Role::Variance if !has_more_terms && model.variance() > 1e-3 * model.nugget() => {
                    let (mut rows, nugget, scale) =
                        (by_nugget.clone(), model.nugget(), model.variance().recip());
                    for (panel, ones) in rows.panels_mut().zip(identity.panels()) {
                        let entries = panel.as_flattened_mut().iter_mut().zip(ones.as_flattened());
                        entries.for_each(|(entry, one)| *entry = (one - nugget * *entry) * scale);
                    }
                    rows
                }
                _ => {
                    let mut rows = Dense::product_transposed(
                        inverse.whole(),
                        Original::from(derivative.tile(&sites, 0..size, 0..size)).whole(),
                    );
                    rows.solve_transposed(factor.whole());
                    rows
                }
            })
        };
        let all: Vec<_> = derivatives.iter().map(rows_of_b).collect();
        let weighted = self.doubled(whitened.clone());
        let trace = |rows: &Original| (0..size - given).map(|r| rows.whole().get(r, given + r)).sum();
        let mut information = vec![0.0; all.len().pow(2)];
        for (a, b) in (0..all.len()).flat_map(|a| (0..=a).map(move |b| (a, b))) {
            let entry = all[a].whole().inner_product(all[b].whole()) / 2.0;
            (information[a * all.len() + b], information[b * all.len() + a]) = (entry, entry);
        }
        Some(Sums {
            logdet,
            vectors,
            gram,
            derivatives: all
                .iter()
                .map(|rows| {
                    (trace(rows), with_block(&Dense::product_transposed(weighted.whole(), rows.whole()), 0))
                })
                .collect(),
            information,
            jacobian,
        })
    }

    /// Makes the neighbours' columns count twice in a product of two such tiles.
    fn doubled(&self, mut tile: Dense) -> Original {
        for panel in tile.panels_mut() {
            panel[..self.given].as_flattened_mut().iter_mut().for_each(|entry| *entry *= SQRT_2);
        }
        Original::from(tile)
    }
}

/// A power of two for the values, which brings the model's variance within 1e20 of one. Tiles drop numbers below 5e-91.
fn scale_for(model: &Model) -> f64 {
    libm::scalbn(1.0, -64 * (libm::ilogb(model.sill() + model.nugget()).saturating_add(64).div_euclid(128)))
}

impl Vecchia {
    /// The same, with its gradient by other parameters. It is several times quicker with none.
    pub fn by(&self, parameters: Vec<usize>) -> Self {
        Self { parameters, ..self.clone() }
    }

    /// Whether it is the exact likelihood, but for rounding.
    pub fn is_exact(&self) -> bool {
        self.rows.len() <= EXACT_BLOCKS * BLOCK
    }

    /// Where each row lies under a metric, and its value less the mean by ordinary least squares. None if it is out of scale.
    pub fn rows(&self, metric: &Metric) -> Vec<Row> {
        let Ok(sites) = self.marked.place(metric) else { return Vec::new() };
        let values = self.rows.iter().map(|&row| self.design.vectors()[0][row as usize]);
        (0..sites.len()).map(|site| sites.placed(site).map(|it| it.hi)).zip(values).collect()
    }

    /// The value at the model's best multiple, if that is too far away to follow from the value at the model itself.
    /// A user's start may be in any units.
    pub fn evaluate_sharply(&self, model: Model, scale: &Scale) -> Result<Value, Error> {
        let value = self.evaluate(model)?;
        let best = scale.best(value.clone());
        if best.error > BLURRED && best.model.validate().is_ok() {
            self.evaluate(best.model)
        } else {
            Ok(value)
        }
    }

    /// Under REML the information is still that of the whole likelihood, which is larger.
    pub fn evaluate(&self, model: Model) -> Result<Value, Error> {
        let singular = || Error::new(Code::NotPositiveDefinite, "a block is singular");
        let scale = scale_for(&model);
        let given = self.design.logs().map(|at_start| at_start.given().clone());
        let logs = given.zip(model.shift()).map(|(given, shift)| Logs::new(given, shift));
        let logs = logs.transpose().map_err(api::invalid)?;
        let Sums { mut logdet, gram: products, derivatives, information, jacobian, .. } =
            self.sums(model, logs.as_ref(), scale).ok_or_else(singular)?;
        // The residual comes last, so what is orthogonal to the others is what generalized least squares leaves of it.
        let (width, vectors) = (self.design.vectors().len(), products.len().isqrt());
        let gram = SmallFactor::new(width, width, |a, b| products[a * vectors + b]).ok_or_else(singular)?;
        let pivot = |r: usize| gram.row(r)[r] * gram.row(r)[r];
        let direction = |r: usize| gram.backward((0..width).map(|other| f64::from(other == r)).collect());
        let between = |a: &[f64], form: &[f64], b: &[f64]| -> f64 {
            form.chunks(vectors).zip(a).map(|(row, weight)| weight * tile::dot(&row[..b.len()], b)).sum()
        };
        let along = |r: usize, form: &[f64]| {
            let weights = direction(r);
            between(&weights, form, &weights)
        };
        let (removed, quadratic) = (0..if self.restricted { width - 1 } else { 0 }, pivot(width - 1));
        logdet += removed.clone().map(|r| pivot(r).ln()).sum::<f64>();
        let of_logdet =
            |(trace, form): &(f64, Vec<f64>)| trace - removed.clone().map(|r| along(r, form)).sum::<f64>();
        let mut gradient = Gradient {
            parameters: self.parameters.clone(),
            of_logdet: derivatives.iter().map(of_logdet).collect(),
            of_quadratic: derivatives.iter().map(|(_, form)| -quadratic * along(width - 1, form)).collect(),
            information: information.chunks(derivatives.len().max(1)).map(<[f64]>::to_vec).collect(),
            ..Gradient::default()
        };
        if let Some(logs) = logs.filter(|_| vectors > width) {
            let mut in_mean = gram.forward(products[width * vectors..][..width].to_vec());
            in_mean[width - 1] = 0.0;
            let t = Vec::from_iter(gram.backward(in_mean).into_iter().map(|weight| -weight).chain([1.0]));
            let z = Vec::from_iter(direction(width - 1).into_iter().map(|weight| weight * quadratic.sqrt()));
            let both =
                |form: &[f64]| [between(&z, form, &z), between(&t, form, &z).midpoint(between(&z, form, &t))];
            let effects = self.parameters.iter().position(|&index| model.role(index) == Role::Effect);
            let sums = ShiftSums {
                effects: effects.zip(model.scaled(scale * scale).effect_variance()),
                gap: logs.gap(),
                jacobian,
                rows: self.rows.len() as f64,
                observations: self.observations,
                products: [quadratic, both(&products)[1], between(&t, &products, &t)],
                forms: derivatives.iter().map(|(_, form)| both(form)).collect(),
            };
            sums.complete(&mut gradient.of_logdet, &mut gradient.of_quadratic, &mut gradient.information);
        }
        let gradient = gradient.divided(|index| model.unit(index) / model.scaled(scale * scale).unit(index));
        let loglik = -0.5 * (self.observations * TAU.ln() + logdet + quadratic) - jacobian.logs.hi;
        let value = Value { model, loglik, quadratic, error: 0.0, gradient, coefficients: None };
        (loglik.is_finite() && value.gradient.is_finite()).then_some(value).ok_or_else(singular)
    }

    /// Nothing if a block is singular, or if the fit has been cancelled. The derivatives are by the parameters of the model
    /// for values that are multiplied by `scale`.
    fn sums(&self, model: Model, logs: Option<&Logs>, scale: f64) -> Option<Sums> {
        if self.stop.is_cancelled() {
            return None;
        }
        let (covariance, roles) =
            (Covariance::scaled(&model, scale * scale), model.parameters().map(|it| it.role).collect_vec());
        let derivatives =
            self.parameters.iter().map(|&index| (roles[index], covariance.derivative(index))).collect_vec();
        let metric = model.metric();
        let of_term = |term: &Term| {
            if self.stop.is_cancelled() {
                None
            } else {
                term.sums(self, (&metric, logs), (&covariance, scale), &derivatives)
            }
        };
        let slopes = derivatives.iter().filter(|(role, _)| *role == Role::Shift).count();
        let (levels, width) = (self.levels.count, self.design.vectors().len() + slopes);
        let most_met = self.terms.iter().map(|term| term.sites.len()).max()?.min(levels);
        let numbers = (most_met + width).pow(2) * (1 + derivatives.len());
        let mut total = Sums::zeros(levels + width, derivatives.len());
        // The first term stands only for itself.
        let mut weights = [1.0].into_iter().chain(self.terms[1..].iter().map(|term| term.weight));
        for terms in self.terms.chunks((NUMBERS_AT_ONCE / numbers).clamp(1, TERMS_AT_ONCE)) {
            let each: Vec<_> = terms.par_iter().map(of_term).collect::<Option<_>>()?;
            // In the terms' order, so that the threads leave no trace in the rounding.
            each.iter().zip(&mut weights).for_each(|(sums, weight)| total.add(weight, sums));
        }
        let Some(variance) = model.effect_variance() else { return Some(total) };
        let place = derivatives.iter().position(|(role, _)| *role == Role::Effect);
        super::effects::integrated(total, levels, variance * scale * scale, place)
    }
}
