//! The mean model, and its design matrix in a form that double precision can work with.
//!
//! Values such as 375 +- 4 and covariates such as years lose their digits to cancellation. The likelihood
//! depends only on the span of the covariates and on the values modulo that span, so both are replaced:
//! by an orthonormal basis, and by the residual of ordinary least squares. See `journal/decisions/mean-model.md`.

mod precise;

use std::sync::Arc;

use geometry::stored::CHUNK;
use geometry::{Columns, DataError, Dataset, Knot, MarkedSites, Marks, Paged};
use serde::{Deserialize, Serialize};
use tile::{Intact, Twofold, checksum_of};

use crate::terms::{AllRows, Products, Terms, combine, exact_sum, precise_dot};
use crate::transformation::{self, Basis, NoLogarithm};
use crate::{BLOCKS, Blocks, MAX_KNOTS, MAX_LEVELS, Scale, ScaleError, SmallFactor, Vector};

/// The most covariates that a mean may have.
pub const MAX_COVARIATES: usize = 100;
/// A column is collinear if isolating it from the earlier ones magnifies their roundings this much.
const MOST_MAGNIFICATION: f64 = 1e8;
/// A term rests on the flagged rows if the others see less than this share of its square.
const FAINT: f64 = 1e-6;
/// Each part of a vector's weights gains it about 15 digits, and a noise has at most 600 more than another.
const MOST_PARTS: usize = 24;
/// A row alone determines a coefficient if its leverage is this near 1.
const ALONE: f64 = 1e-24;
/// The basis has lost digits of the other rows if an entry of a term is this many times all its others.
const FAR_OUT: f64 = 1e6;
const INTERCEPT: &str = "intercept";

/// A mean that is linear in some columns of the data. The default is the zero mean.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mean {
    /// Whether it has a constant term.
    pub intercept: bool,
    /// The names of its columns.
    pub covariates: Vec<String>,
}

impl Mean {
    /// How many coefficients it has.
    pub fn terms(&self) -> usize {
        usize::from(self.intercept) + self.covariates.len()
    }

    /// The name of each coefficient.
    pub fn names(&self) -> Vec<String> {
        self.intercept.then(|| INTERCEPT.into()).into_iter().chain(self.covariates.iter().cloned()).collect()
    }

    /// Checks what can be checked without reading a dataset of `rows` rows.
    pub fn validate(&self, rows: usize) -> Result<(), MeanError> {
        if self.covariates.len() > MAX_COVARIATES {
            Err(MeanError::TooMany)
        } else if self.covariates.iter().any(|name| name == "value") {
            Err(MeanError::Response)
        } else if rows <= self.terms() {
            Err(MeanError::TooFewRows { terms: self.terms(), rows })
        } else {
            Ok(())
        }
    }

    fn columns(&self, rows: usize, covariates: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
        self.intercept.then(|| vec![1.0; rows]).into_iter().chain(covariates).collect()
    }
}

/// A mean model that a dataset cannot support.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "each message is the documentation")]
pub enum MeanError {
    #[error(transparent)]
    Data(#[from] DataError),
    #[error("a mean may have at most {MAX_COVARIATES} covariates; drop some")]
    TooMany,
    #[error("`value` is what the mean explains, so it cannot be a covariate; drop it")]
    Response,
    #[error("a mean with {terms} coefficients needs more than {rows} rows; drop covariates or add data")]
    TooFewRows { terms: usize, rows: usize },
    #[error(
        "covariate `{0}` is constant or collinear with the terms before it, to eight digits; drop it, or \
         centre it if it varies little for its size"
    )]
    Collinear(String),
    #[error(
        "the random effects have {0} levels, each within one replicate, and at most {MAX_LEVELS} can be computed with, \
         unless each is a station that repeats its rows at one time; group the rows more coarsely, fit one region at a time, or set `effects` to `none`"
    )]
    TooManyLevels(usize),
    #[error(
        "the slopes have too many knots: at most {MAX_KNOTS} can be computed with, counted for each slope and each replicate, and \
         with any levels of effects. Twice the step in `knots` leaves about a quarter of them"
    )]
    TooManyKnots,
    #[error(
        "the step in `knots` is finer than the coordinates' last digits; give it in the units of the range"
    )]
    KnotsTooClose,
    #[error(transparent)]
    NoLogarithm(#[from] NoLogarithm),
    #[error(transparent)]
    Scale(#[from] ScaleError),
}

/// Refuses `knots` that are too many beside so many `levels`. The list may have been cut short at [`MAX_KNOTS`].
pub fn check_knots(knots: Vec<Knot>, levels: usize) -> Result<Vec<Knot>, MeanError> {
    match knots.len() {
        1.. if knots.len() + levels > MAX_KNOTS => Err(MeanError::TooManyKnots),
        _ if !knots.iter().all(Knot::is_resolved) => Err(MeanError::KnotsTooClose),
        _ => Ok(knots),
    }
}

/// The vectors that an evaluation solves for: the residual, an indicator for each level of any random effects, the loadings
/// on each knot of any slopes, and then the basis. For the gradient by a shift, the [slopes](Vector::Slope) come last.
#[derive(Clone, Debug)]
pub struct Design {
    mean: Mean,
    vectors: Vec<Paged<f64>>,
    /// Each vector as a combination of the mean's terms, to which the residual adds the values. It may have several [parts](combine).
    weights: Vec<Vec<f64>>,
    log_volume: f64,
    /// How many of the vectors are indicators or loadings.
    levels: usize,
    /// Those of the loadings, in order.
    knots: Vec<Knot>,
    /// The size of the largest loading in each block of effects.
    largest_loadings: [f64; BLOCKS],
    /// See [`far_out`]. A stored dataset has none.
    far_out: Vec<usize>,
    /// What the residual is of, unless that is the values themselves.
    logs: Option<Arc<Logs>>,
    /// If it is [scaled](Self::scaled): the design that it is from, and what each row was multiplied by.
    scaled: Option<(Arc<Design>, Paged<f64>)>,
    /// Of the weights, the volume, the levels, and the knots with their largest loadings.
    seal: u64,
}

impl Design {
    /// Reads the covariates and orthonormalizes them. A [sample](Dataset::sample) may lack all the rows that set a covariate
    /// apart, such as those of a rare level. There a collinear one is left out, and only all the rows can refuse it.
    pub fn new(dataset: &Dataset, mean: &Mean) -> Result<Self, MeanError> {
        Self::with_noise(dataset, mean, &Marks::default())
    }

    /// Like [`new`](Self::new), with the residual of a fit that gives flagged rows little [weight](crate::trust). Their values may be wild, and
    /// would leave an ordinary residual far from the final one. The `marks` name the column with the known noise.
    /// Without one, each kind of row has its values' variance for a noise. So of two pollutants, one in a far smaller unit is flagged.
    /// The basis stays orthonormal, but for any term that rests on the flagged rows.
    pub fn with_noise(dataset: &Dataset, mean: &Mean, marks: &Marks) -> Result<Self, MeanError> {
        mean.validate(dataset.len())?;
        let (covariates, values) = (dataset.columns(&mean.covariates)?, dataset.values().to_vec());
        let known = match &marks.noise {
            _ if mean.terms() == 0 => None,
            Some(column) => dataset.columns(std::slice::from_ref(column))?.pop(),
            None => marks.nugget_by.as_ref().and_then(|column| variances_by_kind(dataset, column)),
        };
        let terms = Terms::new(mean.intercept, covariates, values, known);
        let design =
            Weights::new(mean, &terms, dataset.is_sample())?.design(mean, |it| terms.combined(&it).into());
        Ok(Self { far_out: far_out(mean, &terms), ..design })
    }

    /// Of some of a dataset's rows, which need not determine every term. Those that are collinear on them are left out.
    pub(crate) fn of_some(
        mean: &Mean,
        covariates: Vec<Vec<f64>>,
        values: Vec<f64>,
    ) -> Result<Self, MeanError> {
        let terms = Terms::new(mean.intercept, covariates, values, None);
        Ok(Weights::new(mean, &terms, true)?.design(mean, |it| terms.combined(&it).into()))
    }

    /// As [`with_noise`](Self::with_noise), for `rows` that need not be here. `vector` gives a combination of their [columns](Terms::combined).
    pub fn of_rows(
        mean: &Mean,
        rows: &dyn AllRows,
        vector: impl Fn(Vec<f64>) -> Paged<f64>,
    ) -> Result<Self, MeanError> {
        Ok(Weights::new(mean, rows, false)?.design(mean, vector))
    }

    fn of_logs(logs: Arc<Logs>, vectors: Vec<Paged<f64>>) -> Self {
        let plain = logs.given().design().clone();
        let (mean, far_out, mut weights) = (plain.mean.clone(), plain.far_out.clone(), plain.weights.clone());
        weights[0] = less_fit(&logs, &weights[1..], mean.terms());
        weights.resize(vectors.len(), vec![0.0; mean.terms()]);
        Self { mean, vectors, weights, far_out, logs: Some(logs), scaled: None, knots: Vec::new(), ..*plain }
            .sealed()
    }

    /// The same with an indicator for each of so many `levels`, given that `of_row`. They are no terms of the mean, so their weights are zero.
    pub fn with_levels(mut self, levels: usize, of_row: &Paged<u32>) -> Self {
        self.vectors.splice(
            1..1,
            (0..levels as u32).map(|level| of_row.map_runs(1, move |its| f64::from(its == [level]))),
        );
        self.weights.splice(1..1, vec![vec![0.0; self.mean.terms()]; levels]);
        Self { levels, ..self }.sealed()
    }

    /// The same with each row divided by its `scale`, given the rows' `terms`. The indicators and loadings stay, since the scale multiplies the
    /// effects too. Each page is made when it is first read.
    pub fn scaled(self: Arc<Self>, scale: Scale, terms: &[Paged<f64>]) -> Self {
        let (rows, terms) = (self.vectors[0].len(), terms.to_vec());
        let factors =
            Paged::lazy(rows, CHUNK, move |page| page.map(|row| scale.at(&terms, row, -1.0)).collect());
        let divided = |nth: usize| {
            if (1..=self.levels).contains(&nth) {
                return self.vectors[nth].clone();
            }
            let (given, factors) = (self.clone(), factors.clone());
            Paged::lazy(rows, CHUNK, move |page| {
                page.map(|row| given.vectors[nth][row] * factors[row]).collect()
            })
        };
        Self {
            mean: self.mean.clone(),
            vectors: (0..self.vectors.len()).map(divided).collect(),
            weights: self.weights.clone(),
            far_out: self.far_out.clone(),
            knots: self.knots.clone(),
            logs: self.logs.clone(),
            scaled: Some((self.clone(), factors)),
            ..*self
        }
    }

    /// Itself, or the one that it was [scaled](Self::scaled) from.
    pub fn unscaled(&self) -> &Self {
        self.scaled.as_ref().map_or(self, |it| &it.0)
    }

    /// What a row has been divided by.
    pub fn scale_of(&self, row: usize) -> f64 {
        self.scaled.as_ref().map_or(1.0, |it| it.1[row].recip())
    }

    /// The same with the loadings on some `knots`, after any indicators. Each row lists its own, by the places of their knots.
    pub fn with_knots(
        mut self,
        knots: Vec<Knot>,
        largest_loadings: [f64; BLOCKS],
        of_row: &Paged<Vec<(usize, f64)>>,
    ) -> Self {
        let (first, count) = (1 + self.levels, knots.len());
        let vector = |knot: usize| {
            geometry::checkpoint();
            of_row.map_runs(1, move |row| row[0].iter().find(|it| it.0 == knot).map_or(0.0, |it| it.1))
        };
        self.vectors.splice(first..first, (0..count).map(vector));
        self.weights.splice(first..first, vec![vec![0.0; self.mean.terms()]; count]);
        Self { levels: self.levels + count, knots, largest_loadings, ..self }.sealed()
    }

    /// Those of its loadings, in order.
    pub fn knots(&self) -> &[Knot] {
        &self.knots
    }

    /// The size of the largest loading in each block of effects. The indicators' block has zero.
    pub fn largest_loadings(&self) -> [f64; BLOCKS] {
        self.largest_loadings
    }

    /// How its random effects are divided.
    pub fn blocks(&self) -> Blocks {
        Blocks::of(self.levels - self.knots.len(), &self.knots)
    }

    /// How many indicators and loadings follow the residual.
    pub fn levels(&self) -> usize {
        self.levels
    }

    /// Those of these `rows` without which the other rows determine every coefficient.
    pub fn dispensable(&self, rows: &[usize]) -> Vec<usize> {
        let (basis, count) = (self.basis_vectors(), self.terms());
        let Some(factor) = SmallFactor::new(count, count, |r, c| precise_dot(&basis[r], &basis[c]).hi) else {
            return rows.to_vec();
        };
        let is_dispensable = |&&row: &&usize| {
            let whitened = factor.forward(basis.iter().map(|vector| vector[row]).collect());
            // A leverage `h` near 1 has lost its digits, but the row's other entries of the hat matrix have the squares `h (1 - h)`.
            let squares = |along: Vec<f64>| {
                let entry = |other: usize| {
                    basis.iter().zip(&along).map(|(vector, by)| vector[other] * by).sum::<f64>()
                };
                (0..basis[0].len())
                    .filter(|&other| other != row)
                    .map(|other| entry(other).powi(2))
                    .sum::<f64>()
            };
            precise_dot(&whitened, &whitened).hi < 0.9 || squares(factor.backward(whitened)) > ALONE
        };
        rows.iter().filter(|row| self.far_out.contains(row) || is_dispensable(row)).copied().collect()
    }

    fn checksum(&self) -> u64 {
        checksum_of(&(&self.weights, self.log_volume, self.levels, &self.knots, self.largest_loadings))
    }

    fn sealed(self) -> Self {
        Self { seal: self.checksum(), ..self }
    }

    /// The model that it is of.
    pub fn mean(&self) -> &Mean {
        &self.mean
    }

    /// All its vectors, in the order of the file. Each entry is good to one rounding of its [size](Self::size).
    pub fn vectors(&self) -> &[Paged<f64>] {
        &self.vectors
    }

    /// How many vectors the basis has.
    pub fn terms(&self) -> usize {
        let plain = self.logs.as_ref().map_or(self, |logs| logs.given().design());
        plain.vectors.len() - 1 - plain.levels
    }

    /// How many vectors the residual is regressed on: the indicators and the basis.
    pub fn regressors(&self) -> usize {
        self.levels + self.terms()
    }

    /// The basis alone.
    pub fn basis_vectors(&self) -> &[Paged<f64>] {
        &self.vectors[1 + self.levels..][..self.terms()]
    }

    /// What the residual is of, unless that is the values themselves.
    pub fn logs(&self) -> Option<&Logs> {
        self.logs.as_deref()
    }

    /// Whether its one vector is the values as they were given, which no rounding has touched.
    pub fn is_exact(&self) -> bool {
        self.vectors.len() == 1 && self.logs.is_none() && self.scaled.is_none()
    }

    /// A bound on the error of an entry, in roundoffs.
    pub fn size(&self, vector: usize, row: usize) -> f64 {
        if let Some((given, factors)) = self.scaled.as_ref().filter(|_| !(1..=self.levels).contains(&vector))
        {
            let own = (Scale::ROUNDINGS + 1.0) * self.vectors[vector][row].abs();
            return given.size(vector, row) * factors[row] + own;
        }
        match &self.logs {
            Some(logs) if vector == 0 => logs.residual(Vector::Log, logs.given().row(row)).1,
            Some(logs) if vector > self.regressors() => logs.residual(Vector::Slope, logs.given().row(row)).1,
            None if self.is_exact() => 0.0,
            _ => self.vectors[vector][row].abs(),
        }
    }

    /// The coefficients of the mean's terms in this combination of the vectors.
    pub fn coefficients(&self, combination: &[f64]) -> Vec<f64> {
        let terms = self.mean.terms();
        let added_up = |parts: &Vec<f64>| {
            (0..terms).map(|term| exact_sum(parts[term..].iter().step_by(terms).copied())).collect()
        };
        combine(&Vec::from_iter(self.weights.iter().map(added_up)), combination, terms)
    }

    /// The log-determinant of the basis's Gram matrix: zero, but for rounding.
    pub fn log_volume(&self) -> f64 {
        self.log_volume
    }

    /// The residual and the basis, as they would be at new sites whose values were zero.
    pub fn extend(&self, sites: &Columns) -> Result<Vec<Vec<f64>>, DataError> {
        let covariates = self.mean.covariates.iter().map(|name| sites.column(name).map(<[f64]>::to_vec));
        let terms = self.mean.columns(sites.rows(), covariates.collect::<Result<_, _>>()?);
        let weights = self.weights[..1].iter().chain(&self.weights[1 + self.levels..]);
        let mut vectors = Vec::from_iter(weights.map(|it| combine(&terms, it, sites.rows())));
        if let Some(logs) = &self.logs {
            vectors[0] = less_fit(logs, &vectors[1..], sites.rows());
        }
        Ok(vectors)
    }
}

/// A plain design's vectors, each as a combination of the mean's terms and the values. A vector is always made afresh from
/// the columns as given, so no rounding on the way can take it out of their span.
struct Weights {
    /// The residual, and then the basis.
    vectors: Vec<Vec<f64>>,
    log_volume: f64,
}

/// The products of some vectors, as [`AllRows`] gives them.
struct Gram(Vec<Twofold>);

impl Gram {
    fn at(&self, a: usize, b: usize) -> Twofold {
        self.0[a.max(b) * (a.max(b) + 1) / 2 + a.min(b)]
    }

    fn factor_of(&self, some: &[usize]) -> Option<SmallFactor> {
        SmallFactor::new(some.len(), some.len(), |r, c| self.at(some[r], some[c]).hi)
    }

    fn overlaps(&self, vector: usize, some: &[usize]) -> Vec<f64> {
        some.iter().map(|&other| self.at(vector, other).hi).collect()
    }
}

impl Weights {
    fn new(mean: &Mean, rows: &dyn AllRows, skips_collinear: bool) -> Result<Self, MeanError> {
        if mean.terms() == 0 {
            return Ok(Self { vectors: vec![vec![1.0]], log_volume: 0.0 });
        }
        let mut weights = Self { vectors: Self::orthonormal(mean, rows, skips_collinear)?, log_volume: 0.0 };
        let basis = Vec::from_iter(1..weights.vectors.len());
        let factor = weights.gram(rows, None).factor_of(&basis);
        let factor = factor.ok_or_else(|| MeanError::Collinear(mean.names().pop().unwrap_or_default()))?;
        weights.log_volume = (0..basis.len()).map(|term| 2.0 * libm::log(factor.row(term)[term])).sum();
        weights.discount_flagged(rows, &basis);
        Ok(weights)
    }

    /// Gram-Schmidt, twice. The columns' products are in double-double, which leaves a double's digits at the most magnification.
    fn orthonormal(
        mean: &Mean,
        rows: &dyn AllRows,
        skips_collinear: bool,
    ) -> Result<Vec<Vec<f64>>, MeanError> {
        let (gram, all) =
            (Gram(rows.products(&Products { vectors: None, most_noise: None })), 0..mean.terms() + 1);
        let dot = |weights: &[f64], image: &dyn Fn(usize) -> Twofold| -> Twofold {
            all.clone().map(|column| image(column) * weights[column]).sum()
        };
        let image = |weights: &[f64]| Vec::from_iter(all.clone().map(|a| dot(weights, &|b| gram.at(a, b))));
        let orthogonalized = |column: usize, basis: &[Vec<f64>]| {
            let mut weights = Vec::from_iter(all.clone().map(|other| f64::from(other == column)));
            for _ in 0..2 {
                let image = image(&weights);
                for earlier in basis {
                    let overlap = dot(earlier, &|column| image[column]).hi;
                    weights.iter_mut().zip(earlier).for_each(|(weight, its)| *weight -= overlap * its);
                }
            }
            weights
        };
        let mut vectors = Vec::new();
        for (column, name) in mean.names().into_iter().enumerate() {
            let weights = orthogonalized(column, &vectors);
            let image = image(&weights);
            let length = dot(&weights, &|column| image[column]).hi.max(0.0).sqrt();
            let reach: f64 = all.clone().map(|it| weights[it].abs() * gram.at(it, it).hi.sqrt()).sum();
            if length * MOST_MAGNIFICATION > reach {
                vectors.push(weights.iter().map(|weight| weight / length).collect());
            } else if !skips_collinear {
                return Err(MeanError::Collinear(name));
            }
        }
        vectors.insert(0, orthogonalized(mean.terms(), &vectors));
        Ok(vectors)
    }

    fn gram(&self, rows: &dyn AllRows, most_noise: Option<f64>) -> Gram {
        Gram(rows.products(&Products { vectors: Some(self.vectors.clone()), most_noise }))
    }

    /// Fits the values again, if some rows are flagged. It stops where it cannot go on, which leaves a valid design.
    fn discount_flagged(&mut self, rows: &dyn AllRows, basis: &[usize]) -> Option<()> {
        let noises = rows.noises();
        let most = noises.most_sound(1)?;
        // Where the sound rows cannot tell a term from the earlier ones, it is made to vanish on them. Otherwise
        // what the flagged rows say of it would be lost in their rounding. That changes neither the span nor the volume.
        let (mut gram, mut sound, faint) =
            (self.gram(rows, Some(most)), Vec::new(), FAINT * noises.mean_trust(most));
        for &k in basis {
            let factor = gram.factor_of(&sound)?;
            let shared = factor.forward(gram.overlaps(k, &sound));
            if gram.at(k, k).hi - precise_dot(&shared, &shared).hi > faint {
                sound.push(k);
            } else if !sound.is_empty() {
                (0..2).for_each(|_| self.take_out(k, (&sound, &factor), (rows, most)));
                self.take_out_the_rest(k, (&sound, &factor), (rows, most));
            }
        }
        if sound != basis {
            gram = self.gram(rows, Some(most));
        }
        let factor = gram.factor_of(basis)?;
        self.vectors[0].split_last_mut()?.1.fill(0.0);
        for _ in 0..2 {
            self.take_out(0, (basis, &factor), (rows, most));
            if sound != basis {
                self.take_out_the_rest(0, (&sound, &gram.factor_of(&sound)?), (rows, most));
            }
        }
        Some(())
    }

    /// Replaces the vector `k` by what `some` others leave of it. `factor` is of their overlaps.
    fn take_out(
        &mut self,
        k: usize,
        (some, factor): (&[usize], &SmallFactor),
        (rows, most): (&dyn AllRows, f64),
    ) {
        let overlaps = self.gram(rows, Some(most)).overlaps(k, some);
        let step = self.combined(some, &factor.solve(overlaps));
        self.vectors[k].iter_mut().zip(step).for_each(|(weight, step)| *weight -= step);
    }

    /// The rounding of its weights leaves a little of those others in it, which can outweigh all that very noisy rows say.
    /// So it gets further parts until it does not.
    fn take_out_the_rest(
        &mut self,
        k: usize,
        (some, factor): (&[usize], &SmallFactor),
        (rows, most): (&dyn AllRows, f64),
    ) {
        for _ in 1..MOST_PARTS {
            let gram = self.gram(rows, Some(most));
            let shared = factor.forward(gram.overlaps(k, some));
            if precise_dot(&shared, &shared).hi <= gram.at(k, k).hi / 2.0 {
                break;
            }
            let step = self.combined(some, &factor.backward(shared));
            self.vectors[k].extend(step.iter().map(|weight| -weight));
        }
    }

    /// About the weights of a combination of `some` vectors, of which the first has one part.
    fn combined(&self, some: &[usize], combination: &[f64]) -> Vec<f64> {
        let theirs = Vec::from_iter(some.iter().map(|&other| self.vectors[other].clone()));
        combine(&theirs, combination, theirs.first().map_or(0, Vec::len))
    }

    fn design(self, mean: &Mean, vector: impl Fn(Vec<f64>) -> Paged<f64>) -> Design {
        let of_terms = |weights: &[f64]| {
            weights.chunks(mean.terms() + 1).flat_map(|part| &part[..mean.terms()]).copied().collect()
        };
        let design = Design {
            mean: mean.clone(),
            weights: self.vectors.iter().map(|weights| of_terms(weights)).collect(),
            vectors: self.vectors.into_iter().map(vector).collect(),
            log_volume: self.log_volume,
            levels: 0,
            knots: Vec::new(),
            largest_loadings: [0.0; BLOCKS],
            far_out: Vec::new(),
            logs: None,
            scaled: None,
            seal: 0,
        };
        design.sealed()
    }
}

/// The values as they were given, with their plain design.
pub type Untransformed = transformation::Untransformed<Design>;
/// The data of a model of logarithms.
pub type Logs = transformation::Logs<Design>;

impl Basis for Design {
    fn basis_vectors(&self) -> &[Paged<f64>] {
        self.basis_vectors()
    }

    fn has_intercept(&self) -> bool {
        self.mean.intercept
    }
}

impl Logs {
    /// The design of the logarithms, with or without their slopes. Each page of its vectors is made when it is first read.
    pub fn design(self, has_slopes: bool) -> Design {
        let (rows, logs) = (self.given().rows(), Arc::new(self));
        let made = |vector: Vector| {
            let logs = logs.clone();
            Paged::lazy(rows, CHUNK, move |page| {
                page.map(|row| logs.residual(vector, logs.given().row(row)).0).collect()
            })
        };
        let copied = |term: usize| {
            let plain = logs.given().design().clone();
            Paged::lazy(rows, CHUNK, move |page| plain.basis_vectors()[term][page].to_vec())
        };
        let basis = (0..logs.given().design().terms()).map(copied);
        let vectors =
            [made(Vector::Log)].into_iter().chain(basis).chain(has_slopes.then(|| made(Vector::Slope)));
        Design::of_logs(logs.clone(), vectors.collect())
    }
}

impl Intact for Design {
    fn is_intact(&self) -> bool {
        self.vectors.is_intact()
            && self.logs.is_intact()
            && self.scaled.as_ref().is_none_or(|it| it.0.is_intact() && it.1.is_intact())
            && self.checksum() == self.seal
    }
}

/// The rows with an entry that dwarfs the rest of its term, as a fill value does, and without which the other rows still
/// determine every coefficient. Only the `terms` as given can show that.
fn far_out(mean: &Mean, terms: &Terms) -> Vec<usize> {
    let of_term = |term: &Vec<f64>| {
        let sizes = || term.iter().map(|entry| entry.abs()).enumerate();
        let (row, largest) = sizes().max_by(|a, b| a.1.total_cmp(&b.1))?;
        let next = sizes().filter(|other| other.0 != row).map(|other| other.1).fold(0.0, f64::max);
        (next > 0.0 && largest > FAR_OUT * next).then_some(row)
    };
    let does_without = |rows: &[usize]| {
        let mut others = terms.clone();
        others.columns.iter_mut().for_each(|term| rows.iter().for_each(|&row| term[row] = 0.0));
        Weights::orthonormal(mean, &others, false).is_ok()
    };
    let mut rows = Vec::from_iter(terms.columns[..mean.terms()].iter().filter_map(of_term));
    if !rows.is_empty() && !does_without(&rows) {
        rows.retain(|&row| does_without(&[row]));
    }
    rows
}

/// For each row, that of the values with its label in this `column`. Nothing if the labels are wrong, which is refused elsewhere.
fn variances_by_kind(dataset: &Dataset, column: &str) -> Option<Vec<f64>> {
    let marked =
        MarkedSites::read(dataset, &Marks { nugget_by: Some(column.into()), ..Marks::default() }, false)
            .ok()?;
    let (values, count) = (dataset.values(), marked.kinds());
    marked.check_kinds(count).ok()?;
    let variance = |kind: usize| {
        let own = (0..values.len()).filter(|&row| marked.kind(row, count) == kind).map(|row| values[row]);
        let rows = own.clone().count() as f64;
        let mean = own.clone().sum::<f64>() / rows;
        own.map(|value| (value - mean).powi(2)).sum::<f64>() / rows
    };
    let each = Vec::from_iter((0..count).map(variance));
    Some((0..values.len()).map(|row| each[marked.kind(row, count)]).collect())
}

/// Zero less the fit to the logarithms, from some numbers that stand for each vector of the `basis`.
fn less_fit(logs: &Logs, basis: &[Vec<f64>], rows: usize) -> Vec<f64> {
    combine(basis, &Vec::from_iter(logs.fit(Vector::Log).iter().map(|it| -it)), rows)
}
