//! Fisher's information, `tr(B_i B_j) / 2` with `B = U'DU`, from the check's probes.
//!
//! For two different probes `g` and `h`, the mean of `(g'B_i h)(g'B_j h)` is that trace. All those products are
//! entries of `X'DX`, so nothing is solved for. The estimate is poor where `B` has only a few large eigenvalues, as it
//! has along the ridge of variance and range, or for a nugget near zero. But then some sites, the *landmarks*, tell most
//! of what there is to know. So the information of their [`Pools`] is computed exactly, and the rest is left to the probes.
//!
//! If there are fewer sites than probes, combinations of the probes make up a whole basis, and nothing is left to chance.

use check::{Checked, DerivativeSums, Direction, Sums, Term};
use covariance::{Role, SmallFactor};
use itertools::Itertools;
use problem::Ordered;
use problem::landmarks::Pools;
use problem::setup::Setup;
use tile::{Dense, Original, dot};

use super::deviations::Deviations;
use super::effects::{self, prior_rows};
use super::weights::padded;

/// A direction of the mean, of length 1, has no part at the landmarks if what is left of it there is shorter than this.
const UNSEEN: f64 = 1e-10;
/// A basis is made of the probes only if they outnumber the sites by this many, so that it does not magnify their rounding.
const SPARE_PROBES: usize = 2;
/// Up to this many levels of random effects, the pools tell them apart. With more, the probes see enough of their variance.
const FEW_LEVELS: usize = 32;
/// Beside two for each parameter, so many square matrices are held while one is made or projected.
const PASSING_MATRICES: usize = 6;
/// So many copies of the vectors at the landmarks, and of their forms, are held in partial sums and on the way here.
const COPIES: usize = 4;

/// The memory that it takes on the node with the verdict, however small the factor is.
pub fn information_bytes(sites: usize, terms: usize, vectors: usize, parameters: usize) -> f64 {
    let [landmarks, side] = Pools::most(sites, terms);
    let matrices = (2 * parameters + PASSING_MATRICES) * side * side;
    (8 * (matrices + COPIES * vectors * (landmarks + parameters * vectors))) as f64
}

/// What the probes have seen of each derivative.
pub(super) struct Probed<'a> {
    /// `[w G]' [w G]`. With it, the probes' contrasts have no part of the mean at all, which a derivative might magnify.
    gram: Vec<f64>,
    /// `X'DX`.
    forms: &'a [Vec<f64>],
    vectors: usize,
    data: usize,
    landmarks: Option<Whitened>,
    /// See [`Whitened::basis`]. Nothing unless every site is a landmark.
    basis: Option<Vec<Vec<f64>>>,
    /// If rows are merged, and one of the derivatives is by a nugget.
    within: Option<Deviations<'a>>,
    /// Those that are by the variances of random effects, each with its place.
    by_effects: &'a [(usize, effects::Derivative)],
    sums: &'a DerivativeSums,
}

/// The model at the landmarks' pools alone, whitened by the factor of their own covariance matrix.
struct Whitened {
    /// `Sigma X` there, a vector to a row.
    vectors: Original,
    /// For each derivative.
    derivatives: Vec<Original>,
}

impl<'a> Probed<'a> {
    /// The `forms` of a scale's derivatives either `are_whole`, or have only their part on the diagonal.
    pub fn new(
        setup: &Setup,
        order: &Ordered,
        Sums { derivatives: sums, moments, .. }: &'a Sums,
        (forms, are_whole): (&'a [Vec<f64>], bool),
        within: Option<Deviations<'a>>,
        by_effects: &'a [(usize, effects::Derivative)],
    ) -> Self {
        let prior = prior_rows(setup, sums.vectors());
        let landmarks = Whitened::new(setup, order, &sums.landmarks, sums.vectors(), are_whole);
        let landmarks = landmarks.map(|it| it.with_effects(setup, &prior));
        let mut gram = sums.form(Term::Covariance);
        moments.take_defect_from(&mut gram);
        gram.iter_mut()
            .zip(prior.iter().cartesian_product(&prior))
            .for_each(|(sum, (a, b))| *sum += dot(a, b));
        let (data, is_all) = (setup.data_vectors(), sums.landmarks.len() == order.rows.len());
        let basis = landmarks.as_ref().filter(|_| is_all).and_then(|it| it.basis(data));
        Self { gram, forms, vectors: sums.vectors(), data, landmarks, basis, within, by_effects, sums }
    }

    /// Of the contrasts that some directions of the mean do not enter. With it comes its [scatter](super::Gradient::scatter).
    pub fn information(&self, removed: &[Direction]) -> (Vec<Vec<f64>>, f64) {
        let mut probes: Vec<_> =
            (self.data..self.vectors).map(|probe| self.contrast(probe, removed)).collect();
        let mut pairs: Vec<_> = (0..probes.len()).tuple_combinations().collect();
        if let Some(basis) = &self.basis {
            let combined = |weights: &Vec<f64>| {
                let entry = |at: usize| probes.iter().zip(weights).map(|(probe, by)| by * probe[at]).sum();
                (0..self.vectors).map(entry).collect()
            };
            probes = basis.iter().map(combined).collect();
            pairs = (0..basis.len()).cartesian_product(0..basis.len()).collect();
        }
        let landmarks = self.landmarks.as_ref().map(|it| it.without(removed));
        let between = |form: &[f64]| -> Vec<f64> {
            let image = |probe: &Vec<f64>| form.chunks(self.vectors).map(|row| dot(probe, row)).collect_vec();
            let images = probes.iter().map(image).collect_vec();
            pairs
                .iter()
                .map(|&(g, h)| dot(&probes[g], &images[h]) / 2.0 + dot(&probes[h], &images[g]) / 2.0)
                .collect()
        };
        let products = |(nth, whole): (usize, &Vec<f64>)| -> Vec<f64> {
            geometry::checkpoint();
            let explained = landmarks.as_ref().map_or(vec![0.0; whole.len()], |it| it.form(nth));
            let Some((_, derivative)) = self.by_effects.iter().find(|it| it.0 == nth) else {
                return between(&whole.iter().zip(explained).map(|(whole, part)| whole - part).collect_vec());
            };
            let totals = probes.iter().map(|probe| derivative.totals(probe)).collect_vec();
            let wholes = pairs.iter().map(|&(g, h)| derivative.between(&totals[g], &totals[h]));
            wholes.zip(between(&explained)).map(|(whole, part)| whole - part).collect()
        };
        let products: Vec<_> = self.forms.iter().enumerate().map(products).collect();
        let entry = |a: usize, b: usize| {
            let known = landmarks
                .as_ref()
                .map_or(0.0, |it| it.derivatives[a].whole().inner_product(it.derivatives[b].whole()));
            (known + dot(&products[a], &products[b]) / products[a].len() as f64) / 2.0
        };
        let all = || 0..self.forms.len();
        let mut information =
            Vec::from_iter(all().map(|a| all().map(|b| entry(a.max(b), a.min(b))).collect()));
        self.within.iter().for_each(|within| {
            within.add_information(self.sums, self.forms, (removed, &probes), &mut information)
        });
        let scatter = self.basis.is_none().then(|| scatter(&information, &products, &pairs, probes.len()));
        (information, scatter.flatten().unwrap_or(0.0))
    }

    /// The weights of a probe less its parts along some directions.
    fn contrast(&self, probe: usize, removed: &[Direction]) -> Vec<f64> {
        geometry::checkpoint();
        let mut weights = padded(&[], self.vectors);
        weights[probe] = 1.0;
        for along in removed {
            let overlap = self.with_probe(&self.gram, along, probe);
            weights.iter_mut().zip(&along.weights).for_each(|(weight, its)| *weight -= overlap * its);
        }
        weights
    }

    /// What the errors of the mean's coefficients do to a direction's `x'Dx / 2` within stations, where no probe is.
    pub fn coefficients_effect(&self, checked: &Checked, combination: &[f64], along: &Direction) -> f64 {
        self.within
            .as_ref()
            .map_or(0.0, |within| within.coefficients_effect(checked, self.forms, combination, along))
    }

    /// An estimate of `|Bw|`, for a combination of the derivatives and a direction of the data. What lies along the directions
    /// of the `effects` does not count.
    pub fn image(&self, combination: &[f64], along: &Direction, effects: &[Direction]) -> f64 {
        let product = |vector: usize| -> f64 {
            let each = self.forms.iter().map(|matrix| self.with_probe(matrix, along, vector));
            each.zip(combination).map(|(product, weight)| product * weight).sum()
        };
        let products = Vec::from_iter((0..self.vectors).map(product));
        let product = |probe: usize| dot(&self.contrast(probe, effects), &products);
        let probes = self.data..self.vectors;
        (probes.clone().map(|probe| product(probe).powi(2)).sum::<f64>() / probes.len() as f64).sqrt()
    }

    /// A form between a direction of the data and one probe.
    fn with_probe(&self, form: &[f64], along: &Direction, probe: usize) -> f64 {
        let entry = |a: usize| (form[a * self.vectors + probe] + form[probe * self.vectors + a]) / 2.0;
        along.weights.iter().enumerate().map(|(a, weight)| weight * entry(a)).sum()
    }
}

/// The largest relative deviation that large eigenvalues of the rest give a standard error. That is the root of
/// `tr(B^4) / (2 probes)`, for the combination that decides the error. Products round cycles of four probes estimate the trace.
fn scatter(
    information: &[Vec<f64>],
    products: &[Vec<f64>],
    pairs: &[(usize, usize)],
    probes: usize,
) -> Option<f64> {
    let count = information.len();
    let factor = SmallFactor::new(count, count, |r, c| information[r][c])?;
    let of_parameter = |nth: usize| {
        let combination = factor.solve((0..count).map(|row| f64::from(row == nth)).collect());
        let mut between = vec![vec![0.0; probes]; probes];
        for (at, &(g, h)) in pairs.iter().enumerate() {
            between[g][h] = dot(&combination, products.iter().map(|all| &all[at])) / combination[nth].sqrt();
            between[h][g] = between[g][h];
        }
        let cycles = |&(g, h): &(usize, usize)| {
            let paths = between[g].iter().zip(&between[h]).map(|(a, b)| a * b);
            paths.clone().sum::<f64>().powi(2) - paths.map(|path| path * path).sum::<f64>()
        };
        let fourth =
            pairs.iter().map(cycles).sum::<f64>() / (pairs.len() * (probes - 2) * (probes - 3)) as f64;
        (fourth.max(0.0) / (2 * probes) as f64).sqrt()
    };
    Some((0..count).map(of_parameter).fold(0.0, f64::max).min(1.0))
}

impl Whitened {
    /// Nothing if their matrix cannot be factored.
    fn new(
        setup: &Setup,
        order: &Ordered,
        rows: &[(u32, Vec<f64>)],
        vectors: usize,
        are_whole: bool,
    ) -> Option<Self> {
        let sites = setup.landmarks_at(order, rows.iter().map(|row| row.0))?;
        let first = if setup.effects.levels > FEW_LEVELS { 1 + setup.effects.levels } else { 1 };
        let terms =
            (first..=setup.design.regressors()).map(|term| rows.iter().map(|row| row.1[term]).collect());
        let pools = Pools::new(&sites, &setup.covariance, terms);
        let mut factor = pools.matrix(&setup.covariance, &sites);
        let count = factor.rows();
        factor.cholesky().ok()?;
        let factor = Original::from(factor);
        let solved = |mut tile: Dense| {
            tile.solve_transposed(factor.whole());
            tile
        };
        let whitened = |&index: &usize| {
            let mut matrix = pools.matrix(setup.derivative(index), &sites);
            if let (Role::Scale(term), true) = (setup.model.role(index), are_whole) {
                let by = |site: usize| setup.covariance.scale().centred(term, &sites, site);
                let mut part = pools.weighted_matrix(&setup.covariance, &sites, by);
                if setup.effects.levels > 0 {
                    let variances =
                        setup.effects.blocks.each().map(|block| setup.effects.variances[block]).collect_vec();
                    let [left, right] = [true, false].map(|is_weighted| {
                        let entry = |level: usize, c: usize| {
                            rows[c].1[1 + level] * if is_weighted { by(c) } else { variances[level] }
                        };
                        let pooled =
                            pools.of_columns(&Dense::from_fn(setup.effects.levels, rows.len(), entry));
                        Original::from(Dense::from_fn(count, pooled.rows(), |r, c| pooled.get(c, r)))
                    });
                    part.add_product_transposed(1.0, left.whole(), right.whole());
                }
                matrix =
                    Dense::from_fn(count, count, |r, c| matrix.get(r, c) + part.get(r, c) + part.get(c, r));
            }
            let half = solved(matrix);
            Original::from(solved(Dense::from_fn(count, count, |r, c| half.get(c, r))))
        };
        let vectors = Dense::from_fn(vectors, rows.len(), |vector, c| rows[c].1[vector]);
        let vectors = Original::from(solved(pools.of_columns(&vectors)));
        Some(Self { vectors, derivatives: setup.gradient.iter().map(whitened).collect() })
    }

    /// With the `prior` rows of any effects as further landmarks, on which no derivative acts, and with `Z Z'` as the derivative by
    /// a block's variance.
    fn with_effects(self, setup: &Setup, prior: &[Vec<f64>]) -> Self {
        let (model, levels, own) = (setup.covariance.model(), setup.effects.levels, self.vectors.whole());
        if levels == 0 {
            return self;
        }
        let count = own.cols();
        let vectors = Dense::from_fn(own.rows(), count + levels, |r, c| {
            if c < count { own.get(r, c) } else { prior[r][c - count] }
        });
        let outer = |block: usize| {
            let levels = setup.effects.blocks.range(block);
            let entry = |r, c| if c < levels.len() { own.get(1 + levels.start + c, r) } else { 0.0 };
            let indicators = Original::from(Dense::from_fn(count, levels.len().max(1), entry));
            Dense::product_transposed(indicators.whole(), indicators.whole())
        };
        let widened = |(&index, derivative): (&usize, &Original)| {
            let outer = setup.block_of(index).map(outer);
            Original::from(Dense::from_fn(count + levels, count + levels, |r, c| match &outer {
                _ if r.max(c) >= count => 0.0,
                Some(outer) => model.variance() * outer.get(r, c),
                None => derivative.whole().get(r, c),
            }))
        };
        Self {
            derivatives: setup.gradient.iter().zip(&self.derivatives).map(widened).collect(),
            vectors: vectors.into(),
        }
    }

    /// Weights of the probes, which follow the `data`'s vectors, for combinations that are orthogonal at the landmarks and as
    /// long as a probe is on average. A mean over those is the expectation over all probes. Nothing if the probes are too few.
    fn basis(&self, data: usize) -> Option<Vec<Vec<f64>>> {
        let vectors = self.vectors.whole();
        let (probes, count) = (data..vectors.rows(), vectors.cols());
        if count + SPARE_PROBES > probes.len() {
            return None;
        }
        let at_site = |c: usize| Vec::from_iter(probes.clone().map(|probe| vectors.get(probe, c)));
        let factor = SmallFactor::new(count, count, |r, c| dot(&at_site(r), &at_site(c)))?;
        let of_probe = |probe: usize| {
            factor.backward(factor.forward((0..count).map(|c| vectors.get(probe, c)).collect()))
        };
        let rows = Vec::from_iter(probes.clone().map(of_probe));
        Some(
            (0..count).map(|nth| rows.iter().map(|row| row[nth] * (count as f64).sqrt()).collect()).collect(),
        )
    }

    /// Their part of `X'DX`.
    fn form(&self, nth: usize) -> Vec<f64> {
        let half = Dense::product_transposed(self.vectors.whole(), self.derivatives[nth].whole());
        let whole = Dense::product_transposed(Original::from(half).whole(), self.vectors.whole());
        itertools::iproduct!(0..whole.rows(), 0..whole.cols()).map(|(a, b)| whole.get(a, b)).collect()
    }

    /// For the contrasts among the landmarks that some directions of the mean do not enter. Those lie within the contrasts
    /// among all sites, so that their information and the rest's still add up to the whole.
    fn without(&self, removed: &[Direction]) -> Self {
        let (vectors, count) = (self.vectors.whole(), self.vectors.whole().cols());
        let mut basis = Vec::<Vec<f64>>::new();
        for along in removed {
            let entry =
                |c| along.weights.iter().enumerate().map(|(at, weight)| weight * vectors.get(at, c)).sum();
            let mut part: Vec<f64> = (0..count).map(entry).collect();
            for unit in basis.iter().chain(&basis) {
                let overlap = dot(unit, &part);
                part.iter_mut().zip(unit).for_each(|(entry, its)| *entry -= overlap * its);
            }
            let length = dot(&part, &part).sqrt();
            basis.extend((length > UNSEEN).then(|| part.iter().map(|entry| entry / length).collect()));
        }
        let basis = (!basis.is_empty())
            .then(|| Original::from(Dense::from_fn(basis.len(), count, |r, c| basis[r][c])));
        // Projects the rows of a matrix, and transposes it.
        let half = |matrix: &Original| {
            let mut tile = matrix.whole().to_dense();
            if let Some(basis) = &basis {
                let images = Dense::product_transposed(matrix.whole(), basis.whole());
                tile.add_product(-1.0, Original::from(images).whole(), basis.whole());
            }
            Original::from(Dense::from_fn(count, count, |r, c| tile.get(c, r)))
        };
        let derivatives = self.derivatives.iter().map(|derivative| half(&half(derivative))).collect();
        Self { vectors: Original::from(vectors.to_dense()), derivatives }
    }
}
