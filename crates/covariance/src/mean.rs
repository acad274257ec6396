//! The mean model, and its design matrix in a form that double precision can work with.
//!
//! Values such as 375 +- 4 and covariates such as years lose their digits to cancellation. The likelihood
//! depends only on the span of the covariates and on the values modulo that span, so both are replaced:
//! by an orthonormal basis, and by the residual of ordinary least squares. See `journal/mean-model.md`.

use std::sync::Arc;

use geometry::stored::{CHUNK, Reader, Writer};
use geometry::{Columns, DataError, Dataset, Numbering, Paged};
use serde::{Deserialize, Serialize};
use tile::{CompensatedSum, Intact, checksum_of};

use crate::transformation::{self, Basis, NoLogarithm};
use crate::{MAX_LEVELS, SmallFactor, Vector};

/// The most covariates that a mean may have.
pub const MAX_COVARIATES: usize = 100;
/// A column is collinear if isolating it from the earlier ones magnifies their roundings this much.
const MOST_MAGNIFICATION: f64 = 1e8;
/// A row is *flagged* if its known noise is this many times the variance of the least noisy rows.
const FLAGGED: f64 = 100.0;
/// Those are one in this many.
const LEAST_NOISY: usize = 20;
/// Or they are fewer, if those flag the others with this much to spare.
const BEYOND_DOUBT: f64 = 1e4;
/// It takes this many rows to show the values' spread. Fewer need the square of that to spare.
pub const SHOW_SPREAD: usize = 3;
/// A term rests on the flagged rows if the others see less than this share of its square.
const FAINT: f64 = 1e-6;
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
        "the random effects have {0} levels, each within one replicate, and at most {MAX_LEVELS} can be computed with; \
         group the rows more coarsely, fit one region at a time, or set `effects` to `none`"
    )]
    TooManyLevels(usize),
    #[error(transparent)]
    NoLogarithm(#[from] NoLogarithm),
}

/// The vectors that an evaluation solves for: the residual, an indicator for each level of any random effects, and then
/// the basis. For the gradient by a shift, the [slopes](Vector::Slope) come last.
#[derive(Clone, Debug)]
pub struct Design {
    mean: Mean,
    vectors: Vec<Paged<f64>>,
    /// Each vector as a combination of the mean's terms, to which the residual adds the values.
    weights: Vec<Vec<f64>>,
    log_volume: f64,
    /// How many of the vectors are indicators. A design that has any is not stored.
    levels: usize,
    /// See [`far_out`]. They are not stored.
    far_out: Vec<usize>,
    /// What the residual is of, unless that is the values themselves.
    logs: Option<Arc<Logs>>,
    /// Of the weights, the volume and the levels.
    seal: u64,
}

impl Design {
    /// Reads the covariates and orthonormalizes them. A [sample](Dataset::sample) may lack all the rows that set a covariate
    /// apart, such as those of a rare level. There a collinear one is left out, and only all the rows can refuse it.
    pub fn new(dataset: &Dataset, mean: &Mean) -> Result<Self, MeanError> {
        mean.validate(dataset.len())?;
        let terms = mean.columns(dataset.len(), dataset.columns(&mean.covariates)?);
        let mut design = Self::basis(mean, &terms, dataset.is_sample())?;
        design.far_out = far_out(mean, &terms);
        let (weights, residual) =
            design.orthogonalize(&terms, vec![0.0; terms.len()], Some(dataset.values()));
        design.log_volume = design.vectors.iter().map(|vector| libm::log(precise_dot(vector, vector))).sum();
        design.vectors.insert(0, residual.into());
        design.weights.insert(0, weights);
        Ok(design.sealed())
    }

    fn of_logs(logs: Arc<Logs>, vectors: Vec<Paged<f64>>) -> Self {
        let plain = logs.given().design().clone();
        let (mean, far_out, mut weights) = (plain.mean.clone(), plain.far_out.clone(), plain.weights.clone());
        weights[0] = less_fit(&logs, &weights[1..], mean.terms());
        weights.resize(vectors.len(), vec![0.0; mean.terms()]);
        Self { mean, vectors, weights, far_out, logs: Some(logs), ..*plain }.sealed()
    }

    /// One that has no residual yet.
    fn basis(mean: &Mean, terms: &[Vec<f64>], skips_collinear: bool) -> Result<Self, MeanError> {
        let lengths: Vec<f64> = terms.iter().map(|term| precise_dot(term, term).sqrt()).collect();
        let mut design = Self {
            mean: mean.clone(),
            vectors: Vec::new(),
            weights: Vec::new(),
            log_volume: 0.0,
            levels: 0,
            far_out: Vec::new(),
            logs: None,
            seal: 0,
        };
        for (index, name) in mean.names().into_iter().enumerate() {
            let unit = (0..terms.len()).map(|other| f64::from(other == index)).collect();
            let (mut weights, vector) = design.orthogonalize(terms, unit, None);
            let length = precise_dot(&vector, &vector).sqrt();
            let reach: f64 = weights.iter().zip(&lengths).map(|(weight, length)| weight.abs() * length).sum();
            if length * MOST_MAGNIFICATION <= reach {
                if skips_collinear {
                    continue;
                }
                return Err(MeanError::Collinear(name));
            }
            weights.iter_mut().for_each(|weight| *weight /= length);
            design.vectors.push(combine(terms, &weights, None, terms[0].len()).into());
            design.weights.push(weights);
        }
        Ok(design)
    }

    /// Like [`new`](Self::new), with the residual of a fit that gives flagged rows little [weight](trust). Their values may be wild, and
    /// would leave an ordinary residual far from the final one. `noise` names the column with the known noise.
    /// The basis stays orthonormal, but for any term that rests on the flagged rows.
    pub fn with_noise(dataset: &Dataset, mean: &Mean, noise: Option<&String>) -> Result<Self, MeanError> {
        let mut design = Self::new(dataset, mean)?;
        let count = design.vectors.len() - 1;
        let Some(noise) = noise.filter(|_| count > 0) else { return Ok(design) };
        let known = dataset.columns(std::slice::from_ref(noise))?.remove(0);
        let Some(trust) = trust(dataset.values(), &known, 1) else { return Ok(design) };
        let terms = mean.columns(dataset.len(), dataset.columns(&mean.covariates)?);
        let (all, faint) =
            (Vec::from_iter(1..=count), FAINT * trust.iter().sum::<f64>() / trust.len() as f64);
        let gram_of =
            |it: &Self| Vec::from_iter(all.iter().map(|&k| it.overlaps(&it.vectors[k], &all, &trust)));
        let factor_of = |gram: &[Vec<f64>], some: &[usize]| {
            SmallFactor::new(some.len(), some.len(), |r, c| gram[some[r] - 1][some[c] - 1])
        };
        // Where the sound rows cannot tell a term from the earlier ones, it is made to vanish on them. Otherwise
        // what the flagged rows say of it would be lost in their rounding. That changes neither the span nor the volume.
        let (mut gram, mut sound) = (gram_of(&design), Vec::new());
        for &k in &all {
            let Some(factor) = factor_of(&gram, &sound) else { return Ok(design) };
            let shared = factor.forward(sound.iter().map(|&other| gram[k - 1][other - 1]).collect());
            if gram[k - 1][k - 1] - precise_dot(&shared, &shared) > faint {
                sound.push(k);
            } else if !sound.is_empty() {
                design.take_out((k, None), (&sound, &factor), &terms, &trust);
            }
        }
        if sound != all {
            gram = gram_of(&design);
        }
        let Some(factor) = factor_of(&gram, &all) else { return Ok(design) };
        design.weights[0].fill(0.0);
        design.take_out((0, Some(dataset.values())), (&all, &factor), &terms, &trust);
        Ok(design)
    }

    /// The same with an indicator for each of these `levels`. They are no terms of the mean, so their weights are zero.
    pub fn with_levels(mut self, levels: &Numbering) -> Result<Self, MeanError> {
        if levels.count > MAX_LEVELS {
            return Err(MeanError::TooManyLevels(levels.count));
        }
        let indicator =
            |level| Vec::from_iter(levels.of_row.iter().map(|&its| f64::from(its == level))).into();
        self.vectors.splice(1..1, (0..levels.count as u32).map(indicator));
        self.weights.splice(1..1, vec![vec![0.0; self.mean.terms()]; levels.count]);
        Ok(Self { levels: levels.count, ..self }.sealed())
    }

    /// How many indicators follow the residual.
    pub fn levels(&self) -> usize {
        self.levels
    }

    /// How many of these `rows` are such that the other rows determine every coefficient.
    pub fn count_dispensable(&self, rows: &[usize]) -> usize {
        let (basis, count) = (self.basis_vectors(), self.terms());
        let Some(factor) = SmallFactor::new(count, count, |r, c| precise_dot(&basis[r], &basis[c])) else {
            return rows.len();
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
            precise_dot(&whitened, &whitened) < 0.9 || squares(factor.backward(whitened)) > ALONE
        };
        rows.iter().filter(|row| self.far_out.contains(row) || is_dispensable(row)).count()
    }

    /// Of a vector with `some` of its own, under the rows' `trust`.
    fn overlaps(&self, vector: &[f64], some: &[usize], trust: &[f64]) -> Vec<f64> {
        let trusted = Vec::from_iter(vector.iter().zip(trust).map(|(entry, trust)| entry * trust));
        some.iter().map(|&other| precise_dot(&self.vectors[other], &trusted)).collect()
    }

    /// Replaces the vector `k`, which has any `values` in it, by what `some` others leave of it. `factor` is of their overlaps.
    fn take_out(
        &mut self,
        (k, values): (usize, Option<&[f64]>),
        (some, factor): (&[usize], &SmallFactor),
        terms: &[Vec<f64>],
        trust: &[f64],
    ) {
        let theirs = Vec::from_iter(some.iter().map(|&other| self.weights[other].clone()));
        let mut vector = values.unwrap_or(&self.vectors[k]).to_vec();
        for _ in 0..2 {
            let step =
                combine(&theirs, &factor.solve(self.overlaps(&vector, some, trust)), None, terms.len());
            self.weights[k].iter_mut().zip(step).for_each(|(weight, step)| *weight -= step);
            vector = combine(terms, &self.weights[k], values, trust.len());
        }
        (self.vectors[k], self.seal) = (vector.into(), self.checksum());
    }

    /// Writes it to the stored form of its dataset, which has these `rows` in turn.
    pub fn store<'a>(&'a self, rows: &'a [u32], to: &mut Writer<'a>) {
        to.value(&(&self.mean, &self.weights, self.log_volume));
        for vector in &self.vectors {
            to.along_sites(rows.len(), 1, |site| vector[rows[site] as usize]);
        }
    }

    /// Reads it back, with its rows in that order.
    pub fn load(from: &mut Reader) -> Option<Self> {
        let (mean, weights, log_volume): (_, Vec<_>, _) = from.value()?;
        let vectors = weights.iter().map(|_| from.list()).collect::<Option<_>>()?;
        Some(
            Self { mean, vectors, weights, log_volume, levels: 0, far_out: Vec::new(), logs: None, seal: 0 }
                .sealed(),
        )
    }

    fn checksum(&self) -> u64 {
        checksum_of(&(&self.weights, self.log_volume, self.levels))
    }

    fn sealed(self) -> Self {
        Self { seal: self.checksum(), ..self }
    }

    /// Gram-Schmidt, twice, on the weights. The vector is always made afresh from the columns as given,
    /// so no rounding on the way can take it out of their span.
    fn orthogonalize(
        &self,
        terms: &[Vec<f64>],
        mut weights: Vec<f64>,
        values: Option<&[f64]>,
    ) -> (Vec<f64>, Vec<f64>) {
        let rows = values.map_or_else(|| terms[0].len(), <[f64]>::len);
        for _ in 0..2 {
            let vector = combine(terms, &weights, values, rows);
            for (earlier, its_weights) in self.vectors.iter().zip(&self.weights) {
                let overlap = precise_dot(earlier, &vector);
                weights.iter_mut().zip(its_weights).for_each(|(weight, its)| *weight -= overlap * its);
            }
        }
        let vector = combine(terms, &weights, values, rows);
        (weights, vector)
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
        self.vectors.len() == 1 && self.logs.is_none()
    }

    /// A bound on the error of an entry, in roundoffs.
    pub fn size(&self, vector: usize, row: usize) -> f64 {
        match &self.logs {
            Some(logs) if vector == 0 => logs.residual(Vector::Log, logs.given().row(row)).1,
            Some(logs) if vector > self.regressors() => logs.residual(Vector::Slope, logs.given().row(row)).1,
            None if self.is_exact() => 0.0,
            _ => self.vectors[vector][row].abs(),
        }
    }

    /// The coefficients of the mean's terms in this combination of the vectors.
    pub fn coefficients(&self, combination: &[f64]) -> Vec<f64> {
        combine(&self.weights, combination, None, self.mean.terms())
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
        let mut vectors = Vec::from_iter(weights.map(|it| combine(&terms, it, None, sites.rows())));
        if let Some(logs) = &self.logs {
            vectors[0] = less_fit(logs, &vectors[1..], sites.rows());
        }
        Ok(vectors)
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
        self.vectors.is_intact() && self.logs.is_intact() && self.checksum() == self.seal
    }
}

/// The rows with an entry that dwarfs the rest of its term, as a fill value does, and without which the other rows still
/// determine every coefficient. Only the `terms` as given can show that.
fn far_out(mean: &Mean, terms: &[Vec<f64>]) -> Vec<usize> {
    let of_term = |term: &Vec<f64>| {
        let sizes = || term.iter().map(|entry| entry.abs()).enumerate();
        let (row, largest) = sizes().max_by(|a, b| a.1.total_cmp(&b.1))?;
        let next = sizes().filter(|other| other.0 != row).map(|other| other.1).fold(0.0, f64::max);
        (next > 0.0 && largest > FAR_OUT * next).then_some(row)
    };
    let does_without = |rows: &[usize]| {
        let mut others = terms.to_vec();
        others.iter_mut().for_each(|term| rows.iter().for_each(|&row| term[row] = 0.0));
        Design::basis(mean, &others, false).is_ok()
    };
    let mut rows = Vec::from_iter(terms.iter().filter_map(of_term));
    if !rows.is_empty() && !does_without(&rows) {
        rows.retain(|&row| does_without(&[row]));
    }
    rows
}

/// A weight for each row in a first look at the `values`: 1, or less if its `known` noise flags it. Nothing if no row is flagged.
/// As few rows as the `fewest` may flag all the others.
pub fn trust(values: &[f64], known: &[f64], fewest: usize) -> Option<Vec<f64>> {
    // The noise at a rank, and the most that is not flagged if the rows up to there are sound.
    let at = |rank: usize| {
        let low = *known.to_vec().select_nth_unstable_by(rank, f64::total_cmp).1;
        let best = Vec::from_iter(values.iter().zip(known).filter(|row| *row.1 <= low).map(|row| *row.0));
        let mean = best.iter().sum::<f64>() / best.len() as f64;
        let spread = best.iter().map(|value| (value - mean).powi(2)).sum::<f64>() / best.len() as f64;
        (low, FLAGGED * (low + spread))
    };
    let rank = (known.len() / LEAST_NOISY).max(LEAST_NOISY).min(known.len() / 4);
    let (low, most) = at(rank);
    let halved = |&rank: &usize| (rank >= fewest).then(|| (rank / 2).max(fewest - 1));
    let beyond_doubt = |rank: usize| {
        let spare = if rank + 1 < SHOW_SPREAD { BEYOND_DOUBT * BEYOND_DOUBT } else { BEYOND_DOUBT };
        Some(at(rank).1).filter(|&it| it > 0.0 && spare * it < low)
    };
    let most = std::iter::successors(halved(&rank), halved).find_map(beyond_doubt).unwrap_or(most);
    (most > 0.0 && known.iter().any(|&noise| noise > most))
        .then(|| known.iter().map(|noise| most / noise.max(most)).collect())
}

fn combine(columns: &[Vec<f64>], weights: &[f64], plus: Option<&[f64]>, rows: usize) -> Vec<f64> {
    let entry = |row: usize| {
        if row.is_multiple_of(4096) {
            geometry::checkpoint();
        }
        let products = columns.iter().zip(weights).map(|(column, &weight)| (column[row], weight));
        CompensatedSum::of_products(products.chain(plus.map(|plus| (plus[row], 1.0)))).value()
    };
    (0..rows).map(entry).collect()
}

/// Zero less the fit to the logarithms, from some numbers that stand for each vector of the `basis`.
fn less_fit(logs: &Logs, basis: &[Vec<f64>], rows: usize) -> Vec<f64> {
    combine(basis, &Vec::from_iter(logs.fit(Vector::Log).iter().map(|it| -it)), None, rows)
}

fn precise_dot(a: &[f64], b: &[f64]) -> f64 {
    geometry::checkpoint();
    CompensatedSum::of_products(a.iter().copied().zip(b.iter().copied())).value()
}
