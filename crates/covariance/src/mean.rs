//! The mean model, and its design matrix in a form that double precision can work with.
//!
//! Values such as 375 +- 4 and covariates such as years lose their digits to cancellation. The likelihood
//! depends only on the span of the covariates and on the values modulo that span, so both are replaced:
//! by an orthonormal basis, and by the residual of ordinary least squares. See `journal/mean-model.md`.

use geometry::{Columns, DataError, Dataset};
use serde::{Deserialize, Serialize};
use tile::CompensatedSum;

/// The most covariates that a mean may have.
pub const MAX_COVARIATES: usize = 100;
/// A column is collinear if isolating it from the earlier ones magnifies their roundings this much.
const MOST_MAGNIFICATION: f64 = 1e8;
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
}

/// The vectors that an evaluation solves for: the residual first, then the basis.
#[derive(Clone, Debug)]
pub struct Design {
    mean: Mean,
    vectors: Vec<Vec<f64>>,
    /// Each vector as a combination of the mean's terms, to which the residual adds the values.
    weights: Vec<Vec<f64>>,
}

impl Design {
    /// Reads the covariates and orthonormalizes them.
    pub fn new(dataset: &Dataset, mean: &Mean) -> Result<Self, MeanError> {
        mean.validate(dataset.len())?;
        let terms = mean.columns(dataset.len(), dataset.columns(&mean.covariates)?);
        let lengths: Vec<f64> = terms.iter().map(|term| precise_dot(term, term).sqrt()).collect();
        let mut design = Self { mean: mean.clone(), vectors: Vec::new(), weights: Vec::new() };
        for (index, name) in mean.names().into_iter().enumerate() {
            let unit = (0..terms.len()).map(|other| f64::from(other == index)).collect();
            let (mut weights, vector) = design.orthogonalize(&terms, unit, None);
            let length = precise_dot(&vector, &vector).sqrt();
            let reach: f64 = weights.iter().zip(&lengths).map(|(weight, length)| weight.abs() * length).sum();
            if length * MOST_MAGNIFICATION <= reach {
                return Err(MeanError::Collinear(name));
            }
            weights.iter_mut().for_each(|weight| *weight /= length);
            design.vectors.push(combine(&terms, &weights, None, dataset.len()));
            design.weights.push(weights);
        }
        let (weights, residual) =
            design.orthogonalize(&terms, vec![0.0; terms.len()], Some(dataset.values()));
        design.vectors.insert(0, residual);
        design.weights.insert(0, weights);
        Ok(design)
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

    /// The residual, then the basis; in the order of the file, and each entry good to one rounding.
    pub fn vectors(&self) -> &[Vec<f64>] {
        &self.vectors
    }

    /// The coefficients of the mean's terms in this combination of the vectors.
    pub fn coefficients(&self, combination: &[f64]) -> Vec<f64> {
        combine(&self.weights, combination, None, self.mean.terms())
    }

    /// The log-determinant of the basis's Gram matrix: zero, but for rounding.
    pub fn log_volume(&self) -> f64 {
        self.vectors[1..].iter().map(|vector| libm::log(precise_dot(vector, vector))).sum()
    }

    /// The vectors as they would be at new sites whose values were zero.
    pub fn extend(&self, sites: &Columns) -> Result<Vec<Vec<f64>>, DataError> {
        let covariates = self.mean.covariates.iter().map(|name| sites.column(name).map(<[f64]>::to_vec));
        let terms = self.mean.columns(sites.rows(), covariates.collect::<Result<_, _>>()?);
        Ok(self.weights.iter().map(|weights| combine(&terms, weights, None, sites.rows())).collect())
    }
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

fn precise_dot(a: &[f64], b: &[f64]) -> f64 {
    geometry::checkpoint();
    CompensatedSum::of_products(a.iter().copied().zip(b.iter().copied())).value()
}
