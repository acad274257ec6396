//! The terms of Vecchia's approximation. Each is the density of a block and its neighbours, less that of the neighbours.
//!
//! With `L` the factor of their covariance and `D` a derivative of it, all that a term adds to the gradient and the
//! information is in the block's rows of `B = inv(L) D inv(L)'`. The gradient alone needs less than half of that work.

use std::cell::RefCell;
use std::sync::Arc;

use covariance::{
    Blocks, Covariance, Design, Extension, Logs, Model, NoLogarithm, Role, Untransformed, Vector,
};
use geometry::{Knot, MarkedSites, Numbering, Sites};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};
use tile::{BLANK, Lower, PANEL, Square, Squares, vectorized};

use super::sums::Sums;

/// The gradient alone takes two lanes for each vector. With more it would be no cheaper than the rows of `B`.
const FEW_VECTORS: usize = PANEL / 2;

/// A thread keeps its memory only after a term of at most this many sites.
const MOST_KEPT: usize = 192;

type Column = [f64; PANEL];

/// The data, in the order of the blocks.
#[derive(Serialize, Deserialize)]
pub struct Rows {
    pub marked: MarkedSites,
    /// The mean's basis, and then the values less their mean by ordinary least squares.
    pub vectors: Vec<Entries>,
    /// Empty if the model has no random effects.
    pub levels: Numbering,
    /// The level of each row in place of those, if the levels join their stations' noise. They are then in the terms' matrices.
    joined: Vec<u32>,
    /// Those of any slopes, in order. Their effects follow those of the levels.
    pub knots: Vec<Knot>,
    /// For a model of logarithms: the values themselves, and the row of each site among them.
    #[serde(skip)]
    logs: Option<(Arc<Untransformed>, Vec<u32>)>,
}

/// One for each row. An intercept's would be a quarter of an errand.
#[derive(Serialize, Deserialize)]
pub enum Entries {
    Constant(f64),
    Listed(Vec<f64>),
}

/// One block's density, given its neighbours.
#[derive(Clone, Serialize, Deserialize)]
pub struct Term {
    /// The neighbours, then the block.
    pub sites: Arc<[u32]>,
    /// The neighbours fill whole panels.
    pub given: usize,
    /// How many blocks it stands for, and how many in the information. That may be none.
    pub weights: [f64; 2],
}

/// A model with what all the terms need of it.
pub struct Prepared {
    /// For values that are multiplied by `scale`.
    covariance: Covariance,
    scale: f64,
    /// The variance of any effects, likewise.
    effect: f64,
    logs: Option<Logs>,
    derivatives: Vec<Derivative>,
    /// Whether one of those is by the shift, which takes a further vector.
    has_slopes: bool,
}

enum Derivative {
    /// A sum of multiples of the covariance matrix and of the identity.
    Combined([f64; 2]),
    Generated(Box<Covariance>, Shared),
    /// By this term of the scale. Each entry but the known noise is multiplied by the sum of the term at its two sites.
    Scale(usize),
}

/// What is added to the entry of any two rows with one [joined](Rows::joined) level.
type Shared = f64;

/// The rows of a term, placed.
struct Placed {
    sites: Sites,
    /// The [joined](Rows::joined) level of each, if there are any.
    levels: Vec<u32>,
}

impl Placed {
    fn len(&self) -> usize {
        self.sites.len()
    }

    /// The first `columns` of panel `p` of a matrix.
    fn fill(&self, (covariance, shared): (&Covariance, Shared), p: usize, columns: &mut [Column]) {
        covariance.panels(&self.sites, 0..self.len(), 0..columns.len())(p, columns);
        let rows = self.levels.get(p * PANEL..).unwrap_or_default();
        for (column, level) in columns.iter_mut().zip(&self.levels) {
            column.iter_mut().zip(rows).filter(|it| it.1 == level).for_each(|it| *it.0 += shared);
        }
    }
}

/// A thread's memory for terms.
#[derive(Default)]
struct Scratch {
    factor: Lower,
    /// The covariances that several models share.
    shared: Lower,
    derivatives: Vec<Lower>,
    rows: [Squares; 3],
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

impl Entries {
    fn of(entries: impl Iterator<Item = f64>) -> Self {
        let entries = entries.collect_vec();
        entries.iter().all_equal_value().ok().copied().map_or(Self::Listed(entries), Self::Constant)
    }

    #[inline]
    pub fn at(&self, row: usize) -> f64 {
        match self {
            Self::Constant(entry) => *entry,
            Self::Listed(entries) => entries[row],
        }
    }
}

impl Rows {
    /// The rows with these indices.
    pub fn new(marked: &MarkedSites, design: &Design, order: Vec<u32>, has_effects: bool) -> Self {
        let (marked, (residual, basis)) = (marked.select(&order), design.vectors().split_at(1));
        let vectors =
            basis.iter().chain(residual).map(|all| Entries::of(order.iter().map(|&row| all[row as usize])));
        let mut levels = if has_effects { marked.levels() } else { Numbering::default() };
        let joins = crate::components::effects::join(&marked, levels.count);
        Self {
            vectors: vectors.collect(),
            joined: if joins { std::mem::take(&mut levels).of_row } else { Vec::new() },
            levels,
            knots: marked.knots(usize::MAX),
            logs: design.logs().map(|logs| (logs.given().clone(), order)),
            marked,
        }
    }

    pub fn len(&self) -> usize {
        self.marked.sites().len()
    }

    /// How many random effects they have in all.
    pub fn effects(&self) -> usize {
        self.levels.count + self.knots.len()
    }

    pub fn blocks(&self) -> Blocks {
        Blocks::of(self.levels.count, &self.knots)
    }

    /// The block of their effects whose variance is the parameter at `index`, if there is one.
    pub fn block_of(&self, model: &Model, index: usize) -> Option<usize> {
        model.block_of(index).filter(|&block| block > 0 || self.joined.is_empty())
    }

    /// The places of a row's random effects among all, each with the row's loading on it.
    fn loadings(&self, row: usize) -> impl Iterator<Item = (usize, f64)> {
        let place =
            |(knot, loading)| Some((self.levels.count + self.knots.binary_search(&knot).ok()?, loading));
        let level = self.levels.of_row.get(row).map(|&level| (level as usize, 1.0));
        level.into_iter().chain(self.marked.loadings(row).into_iter().filter_map(place))
    }

    /// Whether these rows, which another node has sent, have all that the `terms` read.
    pub fn serve(&self, terms: &[Term]) -> bool {
        let (rows, Numbering { of_row, count }) = (self.len(), &self.levels);
        let are_below = |all: &[u32], limit: usize| all.iter().all(|&it| (it as usize) < limit);
        let is_full = |entries: &Entries| !matches!(entries, Entries::Listed(all) if all.len() != rows);
        let has_levels = *count <= covariance::MAX_LEVELS
            && self.effects() <= covariance::MAX_KNOTS
            && are_below(of_row, *count);
        let has_vectors = !self.vectors.is_empty() && self.vectors.iter().all(is_full);
        let is_served = |term: &Term| term.given < term.sites.len() && are_below(&term.sites, rows);
        has_levels && has_vectors && terms.iter().all(is_served)
    }

    /// Whether they are of a model of logarithms. Those have no excerpts.
    pub fn are_transformed(&self) -> bool {
        self.logs.is_some()
    }

    /// The logarithms at a model's shift, if it has one.
    pub fn logs(&self, model: &Model) -> Result<Option<Logs>, NoLogarithm> {
        let given = self.logs.as_ref().map(|(given, _)| given.clone());
        given.zip(model.shift()).map(|(given, shift)| Logs::new(given, shift)).transpose()
    }

    /// Only the rows that some terms read, and those terms with their places among them.
    pub fn excerpt(&self, terms: &[Term]) -> (Arc<Self>, Arc<[Term]>) {
        let mut bits = vec![0_u64; self.len().div_ceil(64)];
        terms
            .iter()
            .flat_map(|term| &*term.sites)
            .for_each(|&site| bits[site as usize / 64] |= 1 << (site % 64));
        let (mut kept, mut before) = (Vec::new(), Vec::with_capacity(bits.len()));
        for (&word, first) in bits.iter().zip((0..).step_by(64)) {
            before.push(kept.len() as u32);
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            kept.extend(rests.take_while(|&rest| rest > 0).map(|rest| first + rest.trailing_zeros()));
        }
        let place = |&site: &u32| {
            before[site as usize / 64] + (bits[site as usize / 64] & ((1 << (site % 64)) - 1)).count_ones()
        };
        let of_row = kept.iter().filter_map(|&site| self.levels.of_row.get(site as usize).copied()).collect();
        let rows = Self {
            marked: self.marked.select(&kept),
            vectors: self
                .vectors
                .iter()
                .map(|all| Entries::of(kept.iter().map(|&site| all.at(site as usize))))
                .collect(),
            joined: kept.iter().filter_map(|&site| self.joined.get(site as usize).copied()).collect(),
            levels: Numbering { of_row, count: self.levels.count },
            knots: self.knots.clone(),
            logs: None,
        };
        let terms = terms.iter().map(|term| Term { sites: term.sites.iter().map(place).collect(), ..*term });
        (rows.into(), terms.collect())
    }
}

impl Prepared {
    /// With its derivatives by these parameters. Nothing if its shift leaves a value without a logarithm.
    pub fn new(model: &Model, parameters: &[usize], rows: &Rows) -> Option<Self> {
        let scale = scale_for(model);
        let covariance = Covariance::scaled(model, scale * scale);
        let (variance, nugget) = (covariance.model().variance(), covariance.model().nugget());
        let has_one_noise =
            rows.marked.sites().noise().is_none() && model.kinds() == 1 && rows.joined.is_empty();
        let is_plain = !model.has(Extension::Nested) && has_one_noise;
        let derivative = |&index: &usize| match model.role(index) {
            Role::Nugget if model.kinds() == 1 => Derivative::Combined([0.0, 1.0]),
            Role::Effect if rows.block_of(model, index) != model.block_of(index) => {
                Derivative::Generated(Box::new(covariance.derivative(index)), 1.0)
            }
            Role::Shift | Role::Effect if model.kind_of(index).is_none() => Derivative::Combined([1.0, 0.0]),
            Role::Scale(term) => Derivative::Scale(term),
            // The difference cancels if the field is faint.
            Role::Variance if is_plain && variance > 1e-3 * nugget => {
                Derivative::Combined([1.0 / variance, -nugget / variance])
            }
            _ => Derivative::Generated(Box::new(covariance.derivative(index)), 0.0),
        };
        Some(Self {
            derivatives: parameters.iter().map(derivative).collect(),
            has_slopes: parameters.iter().any(|&index| model.role(index) == Role::Shift),
            logs: rows.logs(model).ok()?,
            effect: covariance.model().effect_variance().unwrap_or(0.0),
            covariance,
            scale,
        })
    }

    /// The sums of no terms.
    pub fn zeros(&self, rows: &Rows) -> Sums {
        let count = rows.effects() + rows.vectors.len() + usize::from(self.has_slopes);
        Sums::zeros(Vec::from_iter(0..count), self.derivatives.len())
    }

    fn generated(&self) -> impl Iterator<Item = &Derivative> {
        self.derivatives.iter().filter(|derivative| !matches!(derivative, Derivative::Combined(_)))
    }

    /// Writes the first `columns` of panel `p` of one of those.
    fn fill(&self, derivative: &Derivative, placed: &Placed, p: usize, columns: &mut [Column]) {
        let (covariance, shared) = match derivative {
            Derivative::Generated(own, shared) => (&**own, *shared),
            _ => (&self.covariance, 0.0),
        };
        placed.fill((covariance, shared), p, columns);
        let sites = &placed.sites;
        let &Derivative::Scale(term) = derivative else { return };
        let centred = |site: usize| covariance.scale().centred(term, sites, site.min(sites.len() - 1));
        let rows: Column = std::array::from_fn(|lane| centred(p * PANEL + lane));
        for (site, column) in columns.iter_mut().enumerate() {
            if site / PANEL == p {
                column[site % PANEL] = covariance.without_known_noise(sites, site);
            }
            let own = centred(site);
            izip!(column, rows).for_each(|(entry, row)| *entry *= row + own);
        }
    }
}

/// Whether the covariances between different rows under one model are a multiple of those under the other.
pub fn are_proportional(a: &Model, b: &Model) -> bool {
    let agree = |(index, (a_has, b_has)): (usize, (&f64, &f64))| match a.role(index) {
        Role::Nugget | Role::Effect => true,
        Role::Variance => index == 0,
        _ => a_has == b_has,
    };
    a.values().iter().zip(b.values()).enumerate().all(agree)
}

/// A power of two for the values, which brings the model's variance within 1e20 of one. Tiles drop numbers below 5e-91.
pub fn scale_for(model: &Model) -> f64 {
    libm::scalbn(
        1.0,
        -64 * (libm::ilogb(model.sill() + model.nugget_range()[1]).saturating_add(64).div_euclid(128)),
    )
}

impl Term {
    /// Its sums under each of some [proportional](are_proportional) models. Nothing for one whose matrix is singular.
    pub fn sums(&self, rows: &Rows, models: &[Prepared], wants_information: bool) -> Vec<Option<Sums>> {
        let first = &models[0].covariance;
        let Ok(sites) = rows.marked.select(&self.sites).place(&first.model().metric()) else {
            return models.iter().map(|_| None).collect();
        };
        let levels = self.sites.iter().filter_map(|&site| rows.joined.get(site as usize).copied()).collect();
        let (sites, shares) = (Placed { sites, levels }, models.len() > 1 && rows.joined.is_empty());
        SCRATCH.with_borrow_mut(|scratch| {
            if shares {
                generate(&mut scratch.shared, (first, 0.0), &sites);
            }
            let of_model = |model: &Prepared| {
                let covariance = &model.covariance;
                if shares {
                    let multiple = covariance.model().variance() / first.model().variance();
                    let diagonal = |index| covariance.diagonal_at(&sites.sites, index);
                    scratch.factor.fill_from(&scratch.shared, multiple, diagonal);
                } else {
                    generate(&mut scratch.factor, (covariance, model.effect), &sites);
                }
                scratch.factor.cholesky().ok()?;
                let scale = |site| model.covariance.scale().at(sites.sites.scale_terms(), site, 1.0);
                let scales = Vec::from_iter(
                    (0..sites.sites.scale_terms().first().map_or(0, |it| it.len())).map(scale),
                );
                let (mut sums, mut vectors) = self.vectors(rows, model, &scales);
                let levels = sums.vectors.iter().filter(|&&it| it < rows.effects() && !scales.is_empty());
                let indicators = vectors[..levels.count() * scratch.factor.panels()].to_vec();
                scratch.factor.forward(&mut vectors);
                sums.logdet = logdet(&scratch.factor.reciprocals()[self.given..], model.scale);
                scales.iter().skip(self.given).for_each(|&scale| sums.logdet += 2.0 * libm::log(scale));
                let whitened =
                    Whitened { vectors, panels: scratch.factor.panels(), first: self.given / PANEL };
                whitened.add_form(&mut sums.gram, &whitened.vectors, whitened.first..whitened.panels);
                match wants_information && self.weights[1] > 0.0 || sums.vectors.len() > FEW_VECTORS {
                    _ if model.derivatives.is_empty() => {}
                    true => scratch.add_rows_of_b(&mut sums, model, &sites, &whitened),
                    false => scratch.add_gradient(&mut sums, model, &sites, &whitened),
                }
                scratch.unscale_indicators(&mut sums, model, &sites.sites, (&indicators, &whitened));
                Some(sums)
            };
            let sums = models.iter().map(of_model).collect();
            // The one term of an exact likelihood is large, and few threads work on such terms at a time.
            if sites.len() > MOST_KEPT {
                *scratch = Scratch::default();
            }
            sums
        })
    }

    /// The loadings on the effects that it meets, the mean's basis, the residual, and for the gradient by a shift the
    /// slopes; with sums that have room for them. All but the loadings are divided by any `scales`.
    fn vectors(&self, rows: &Rows, model: &Prepared, scales: &[f64]) -> (Sums, Vec<Column>) {
        let sites = self.sites.iter().map(|&site| site as usize);
        let of_site = |(nth, site)| rows.loadings(site).map(move |(effect, loading)| (effect, nth, loading));
        let loadings =
            sites.clone().enumerate().flat_map(of_site).sorted_unstable_by_key(|it| it.0).collect_vec();
        let met = loadings.iter().map(|it| it.0).dedup().collect_vec();
        let (count, length) =
            (rows.vectors.len() + usize::from(model.has_slopes), self.sites.len().div_ceil(PANEL));
        let mut all = vec![[0.0; PANEL]; (met.len() + count) * length];
        let mut vectors = all.chunks_mut(length).map(|vector| vector.as_flattened_mut());
        for (own, vector) in loadings.chunk_by(|a, b| a.0 == b.0).zip(&mut vectors) {
            own.iter().for_each(|&(_, nth, loading)| vector[nth] = loading);
        }
        let logs = model.logs.as_ref().zip(rows.logs.as_ref().map(|(_, rows)| rows));
        for (nth, vector) in vectors.enumerate() {
            let kind =
                (nth + 1).checked_sub(rows.vectors.len()).map(|last| [Vector::Log, Vector::Slope][last]);
            let entry = |site: usize| match logs.zip(kind) {
                Some(((logs, rows), kind)) => logs.residual(kind, logs.given().row(rows[site] as usize)).0,
                None => rows.vectors[nth].at(site),
            };
            vector.iter_mut().zip(sites.clone()).for_each(|(to, site)| *to = model.scale * entry(site));
            izip!(vector, scales).for_each(|(entry, scale)| *entry /= scale);
        }
        let own = sites.skip(self.given);
        let jacobian = logs.map(|(logs, rows)| logs.jacobian(own.map(|site| rows[site] as usize)));
        let places = met.into_iter().chain(rows.effects()..rows.effects() + count).collect();
        let sums = Sums::zeros(places, model.derivatives.len());
        (Sums { jacobian: jacobian.unwrap_or_default(), ..sums }, all)
    }
}

fn generate(matrix: &mut Lower, entries: (&Covariance, Shared), sites: &Placed) {
    matrix.fill(sites.len(), |p, columns| sites.fill(entries, p, columns));
}

/// From the reciprocals of a factor's diagonal, for values that were multiplied by `scale`.
fn logdet(reciprocals: &[f64], scale: f64) -> f64 {
    let of_two = |two: &[f64]| two.iter().map(|reciprocal| reciprocal * scale).product::<f64>().ln();
    -2.0 * reciprocals.chunks(2).map(of_two).sum::<f64>()
}

/// A term's vectors, multiplied by `inv(L)`.
struct Whitened {
    vectors: Vec<Column>,
    /// Those of one vector, and the first that is the block's.
    panels: usize,
    first: usize,
}

impl Whitened {
    /// Adds the products of each vector with each of the `others`, over some panels.
    fn add_form(&self, form: &mut [f64], others: &[Column], panels: std::ops::Range<usize>) {
        add_products(form, [&self.vectors, others], self.panels, panels);
    }
}

/// Adds the products of each of some vectors with each of some others, which have that `length`, over some panels.
fn add_products(form: &mut [f64], [a, b]: [&[Column]; 2], length: usize, panels: std::ops::Range<usize>) {
    vectorized(
        #[inline(always)]
        || {
            for (row, a) in form.chunks_mut(b.len() / length).zip(a.chunks(length)) {
                for (entry, b) in row.iter_mut().zip(b.chunks(length)) {
                    *entry += inner(&a[panels.clone()], &b[panels.clone()]);
                }
            }
        },
    );
}

#[inline(always)]
fn inner(a: &[Column], b: &[Column]) -> f64 {
    let mut sums = [0.0; PANEL];
    for (a, b) in a.iter().zip(b) {
        for lane in 0..PANEL {
            sums[lane] += a[lane] * b[lane];
        }
    }
    for half in [8, 4, 2, 1] {
        for lane in 0..half {
            sums[lane] += sums[lane + half];
        }
    }
    sums[0]
}

/// Of two panels of symmetric matrices. The squares before the diagonal stand for their mirror images too.
fn symmetric_inner(a: &[Square], b: &[Square]) -> f64 {
    let (a, b, before) = (a.as_flattened(), b.as_flattened(), (a.len() - 1) * PANEL);
    vectorized(
        #[inline(always)]
        || 2.0 * inner(&a[..before], &b[..before]) + inner(&a[before..], &b[before..]),
    )
}

/// Writes that panel's place in each of the `products`: the panel times each vector, with the squares `before` the diagonal
/// taken so many times.
fn multiply(panel: &[Square], before: f64, vectors: &[Column], products: &mut [Column], length: usize) {
    let p = panel.len() - 1;
    vectorized(
        #[inline(always)]
        || {
            for (vector, product) in vectors.chunks(length).zip(products.chunks_mut(length)) {
                let earlier = Lower::panel_times(panel[..p].as_flattened(), vector[..p].as_flattened());
                let own = Lower::panel_times(&panel[p], &vector[p]);
                for lane in 0..PANEL {
                    product[p][lane] = before * earlier[lane] + own[lane];
                }
            }
        },
    );
}

impl Scratch {
    /// A derivative by the scale acts as if every vector were divided by that. This takes it back for the effects' `indicators` and loadings.
    fn unscale_indicators(
        &self,
        sums: &mut Sums,
        model: &Prepared,
        sites: &Sites,
        (indicators, whitened): (&[Column], &Whitened),
    ) {
        for (derivative, (_, form)) in izip!(&model.derivatives, &mut sums.derivatives) {
            let (&Derivative::Scale(term), false) = (derivative, indicators.is_empty()) else { continue };
            let mut weighted = indicators.to_vec();
            for vector in weighted.chunks_mut(whitened.panels) {
                for (site, entry) in vector.as_flattened_mut()[..sites.len()].iter_mut().enumerate() {
                    *entry *= -2.0 * model.covariance.scale().centred(term, sites, site);
                }
            }
            self.factor.forward(&mut weighted);
            add_products(
                form,
                [&weighted, &whitened.vectors],
                whitened.panels,
                whitened.first..whitened.panels,
            );
        }
    }

    /// Adds the derivatives and the information, a panel of each `B` at a time.
    fn add_rows_of_b(&mut self, sums: &mut Sums, model: &Prepared, sites: &Placed, whitened: &Whitened) {
        let Self { factor, derivatives, rows: [inverse, by_nugget, all], .. } = self;
        let (count, mut products) = (model.derivatives.len(), whitened.vectors.clone());
        derivatives.resize_with(derivatives.len().max(model.generated().count()), Lower::default);
        for (derivative, to) in model.generated().zip(&mut *derivatives) {
            to.fill(sites.len(), |p, columns| model.fill(derivative, sites, p, columns));
        }
        for p in whitened.first..whitened.panels {
            let (inverse, by_nugget, all) =
                (inverse.resize(p + 1), by_nugget.resize(p + 1), all.resize(count * (p + 1)));
            factor.invert(inverse);
            by_nugget.copy_from_slice(inverse);
            factor.solve_transposed(by_nugget);
            let mut generated = derivatives.iter();
            for (derivative, row, (trace, form)) in
                izip!(&model.derivatives, all.chunks_mut(p + 1), &mut sums.derivatives)
            {
                if let &Derivative::Combined([of_matrix, of_identity]) = derivative {
                    let entries = row.as_flattened_mut().as_flattened_mut().iter_mut();
                    vectorized(
                        #[inline(always)]
                        || {
                            entries
                                .zip(by_nugget.as_flattened().as_flattened())
                                .for_each(|(to, from)| *to = of_identity * from)
                        },
                    );
                    (0..PANEL.min(sites.len() - p * PANEL)).for_each(|k| row[p][k][k] += of_matrix);
                } else {
                    generated.next().expect("each has been generated").multiply(inverse, row);
                    factor.solve_transposed(row);
                }
                *trace += (0..PANEL).map(|k| row[p][k][k]).sum::<f64>();
                multiply(row, 2.0, &whitened.vectors, &mut products, whitened.panels);
                whitened.add_form(form, &products, p..p + 1);
            }
            for (a, row) in all.chunks(p + 1).enumerate() {
                for (b, other) in all.chunks(p + 1).enumerate().take(a + 1) {
                    sums.information[a * count + b] += symmetric_inner(row, other) / 2.0;
                    sums.information[b * count + a] = sums.information[a * count + b];
                }
            }
        }
    }

    /// Adds the derivatives alone. With `W` the block's rows of `inv(L)`, a trace is the inner product of `D` with `W'W`. A form
    /// is `u' D v`, where `u` is solved for from the block's part of a vector, and `v` from that and twice the neighbours' part.
    fn add_gradient(&mut self, sums: &mut Sums, model: &Prepared, sites: &Placed, whitened: &Whitened) {
        let Self { factor, rows: [panel, transposed, weights], .. } = self;
        let &Whitened { panels, first, ref vectors } = whitened;
        let own = panels - first;
        let transposed = transposed.clear(panels * own);
        for p in first..panels {
            factor.invert(panel.resize(p + 1));
            for (square, to) in panel.iter().zip(transposed.chunks_mut(own)) {
                for (c, column) in square.iter().enumerate() {
                    to[p - first].iter_mut().zip(column).for_each(|(row, &entry)| row[c] = entry);
                }
            }
        }
        let (width, columns) = (sums.vectors.len(), panel.clear(panels).as_flattened_mut());
        for (nth, vector) in vectors.chunks(panels).enumerate() {
            for (site, (lanes, &entry)) in columns.iter_mut().zip(vector.as_flattened()).enumerate() {
                [lanes[nth], lanes[width + nth]] =
                    if site < first * PANEL { [0.0, 2.0 * entry] } else { [entry; 2] };
            }
        }
        factor.solve(panel);
        let of_lane = |lane: usize| panel.iter().map(move |square| square.map(|lanes| lanes[lane]));
        let solved = (0..2 * width).flat_map(of_lane).collect_vec();
        let (u, v) = solved.split_at(vectors.len());

        // Each `D` is twice the symmetric part of its lower half, if its diagonal squares count half.
        let (mut traces, mut of_identity) = (vec![0.0; model.derivatives.len()], 0.0);
        let mut products = vec![solved.clone(); model.generated().count()];
        for (p, rows) in transposed.chunks(own).enumerate() {
            let weights = weights.resize(p + 1);
            for (square, columns) in weights.iter_mut().zip(transposed.chunks(own)) {
                *square = BLANK;
                tile::add_products_transposed(square, rows, columns);
            }
            of_identity += (0..PANEL).map(|k| weights[p][k][k]).sum::<f64>();
            for (derivative, trace, products) in izip!(model.generated(), &mut traces, &mut products) {
                Lower::fill_panel(sites.len(), panel.resize(p + 1), |columns| {
                    model.fill(derivative, sites, p, columns)
                });
                *trace += symmetric_inner(panel, weights);
                multiply(panel, 2.0, &solved, products, panels);
            }
        }
        let mut generated = traces.into_iter().zip(products);
        let mut by_identity = vec![0.0; width * width];
        add_products(&mut by_identity, [u, v], panels, 0..panels);
        for (derivative, (trace, form)) in model.derivatives.iter().zip(&mut sums.derivatives) {
            if let &Derivative::Combined([a, b]) = derivative {
                *trace = a * (sites.len() - first * PANEL) as f64 + b * of_identity;
                izip!(form, &sums.gram, &by_identity)
                    .for_each(|(entry, gram, other)| *entry = a * gram + b * other);
            } else {
                let (of_derivative, products) = generated.next().expect("each has been generated");
                let (times_u, times_v) = products.split_at(vectors.len());
                add_products(form, [u, times_v], panels, 0..panels);
                add_products(form, [times_u, v], panels, 0..panels);
                form.iter_mut().for_each(|entry| *entry /= 2.0);
                *trace = of_derivative;
            }
        }
    }
}
