//! The gradient and Fisher's information of a small matrix that double precision cannot factor (Lemma 71). See `journal/bugs/endless-range.md`.
//!
//! The matrix, a derivative `D` of it and the data are all in double-double. Once they are whitened, as in `B = inv(L) D inv(L)'`,
//! nothing cancels any more, and the rest is in double. All is dense, and is done by one task.

mod matrices;

use covariance::{Model, Precise};
use geometry::{MarkedSites, Marks};
use graph::Failure;
use itertools::{Itertools, izip};
use tile::rows::{Rows as Matrix, dot};
use tile::{PANEL, Twofold};

use self::matrices::Derivative;
use crate::factor::LEAST_PIVOT;
use crate::rows::{self, Rows};

/// At this size a gradient takes some tens of seconds.
pub const MOST_ROWS: usize = 2_000;
/// Differences are off by about the fourth power of their step, times `(2 smoothness)^4 / 30`. This share of a derivative's terms allows for it.
const TRUNCATION: f64 = 1e-10;
/// The most by which a term of a sum in double-double moves that sum, as a share of the sizes of all terms.
const ROUNDING: f64 = 1.0 / (1_u128 << 100) as f64;

/// The rows of a dataset, none of them merged, with a model.
pub struct Dense<'a> {
    /// It is not one of panels.
    pub model: Model,
    /// Before any placement.
    pub rows: &'a MarkedSites,
    /// What they were read by.
    pub marks: &'a Marks,
    /// The [residual and the basis](covariance::Design::precise_vectors) of the mean.
    pub vectors: &'a [Vec<Twofold>],
    /// Whether the likelihood is that of REML.
    pub is_restricted: bool,
}

/// For each of some parameters, in its own units.
#[derive(Default)]
pub struct Derivatives {
    /// Of the log-determinant, with what REML adds to it.
    pub of_logdet: Vec<f64>,
    /// Of the quadratic form.
    pub of_quadratic: Vec<f64>,
    /// Fisher's, exactly.
    pub information: Vec<Vec<f64>>,
    /// A bound on the error of each derivative of the log-likelihood. It is infinite if the factor may be no good.
    pub errors: Vec<f64>,
}

/// A whitened combination of the data's vectors.
struct Whitened {
    entries: Vec<f64>,
    /// A bound on the length of its error.
    error: f64,
}

/// The memory for the derivatives by so many `parameters`.
pub fn bytes(rows: usize, parameters: usize) -> u64 {
    3 * rows::bytes(rows, rows) + ((parameters + 1) * rows * rows * size_of::<f64>()) as u64
}

impl Dense<'_> {
    /// By the `parameters` with these places in the model. None may be a shift.
    pub fn derivatives(&self, parameters: &[usize]) -> Result<Derivatives, Failure> {
        let (n, mut factor) = (self.count(), self.matrix()?);
        let squared_errors = self.squared_errors(&factor)?;
        let least = LEAST_PIVOT * self.model.total_variance();
        factor.factor_diagonal(0, least).map_err(|_| Failure::Unpredictable)?;
        let whiten = |mut rows: Rows| {
            rows.solve_forward(0..self.width(), factor.view());
            rows
        };
        let inverse = whiten(self.rows_of(n, |r, c| f64::from(r == c).into()));
        let inverse = Matrix::from_fn(n, n, |r, c| inverse.view().get(r, c).hi * squared_errors[r].sqrt());
        let defect = n as f64 * inverse.inner(&inverse);
        let (basis, Whitened { entries: residual, error }) = self.regress(whiten, &squared_errors, defect);
        // Errors of the entries of `D` that are no larger than the matrix's move `x'Dx - tr(inv(Sigma) D)` by no more.
        let amplification =
            (0..n).map(|row| dot(&inverse[row], &residual).abs()).sum::<f64>().powi(2) + defect;
        drop(inverse);
        let of_basis = basis.iter().map(|along| along.error.powi(2)).sum::<f64>().sqrt();
        let of_whitening = share_of_whitening(defect, of_basis, error, dot(&residual, &residual).sqrt());
        let sizes = (n as f64).sqrt() + dot(&residual, &residual);
        let of_doubles = ((n + 8) * (2 * basis.len() + 1)) as f64 * f64::EPSILON * sizes;

        let (mut all, mut whitened) = (Derivatives::default(), Vec::new());
        for &index in parameters {
            let Derivative { entries, magnification } = self.derivative(index, &squared_errors)?;
            let half = whiten(entries);
            let both = whiten(self.rows_of(n, |r, c| half.view().get(c, r)));
            drop(half);
            let mut b = Matrix::from_fn(n, n, |r, c| both.view().get(r, c).hi);
            all.of_quadratic.push(-(0..n).map(|row| residual[row] * dot(&b[row], &residual)).sum::<f64>());
            let error = magnification * amplification + (of_whitening + of_doubles) * b.inner(&b).sqrt();
            if self.is_restricted {
                basis.iter().for_each(|along| project_out(&mut b, &along.entries));
            }
            all.of_logdet.push((0..n).map(|row| b[row][row]).sum());
            all.errors.push(error + TRUNCATION * sizes * b.inner(&b).sqrt());
            whitened.push(b);
        }
        all.information =
            whitened.iter().map(|a| whitened.iter().map(|b| a.inner(b) / 2.0).collect()).collect();
        Ok(all)
    }

    fn count(&self) -> usize {
        self.vectors[0].len()
    }

    fn width(&self) -> usize {
        self.count().next_multiple_of(PANEL)
    }

    /// `gamma` of Lemma 71: that of a sum over the rows, and of the few operations on the way to its terms.
    fn rounding(&self) -> f64 {
        (self.count() + 64) as f64 * ROUNDING
    }

    /// So many rows with an entry for each of the data's, and zeros as padding.
    fn rows_of(&self, count: usize, entry: impl Fn(usize, usize) -> Twofold) -> Rows {
        let mut rows = Rows::zeros(count, self.width());
        itertools::iproduct!(0..count, 0..self.count()).for_each(|(r, c)| rows.set(r, c, entry(r, c)));
        rows
    }

    /// An orthonormal basis of the mean's whitened terms, and what they leave of the whitened values.
    fn regress(
        &self,
        whiten: impl Fn(Rows) -> Rows,
        squared_errors: &[f64],
        defect: f64,
    ) -> (Vec<Whitened>, Whitened) {
        let (n, count) = (self.count(), self.vectors.len());
        let factors = (0..n).map(|row| (-self.exponent(row)).exp()).collect_vec();
        let given = self.vectors[1..].iter().chain(&self.vectors[..1]).collect_vec();
        let whitened = whiten(self.rows_of(count, |r, c| given[r][c] * factors[c]));
        let product = |a: &[Twofold], b: &[Twofold]| izip!(&a[..n], b).map(|(&a, &b)| a * b).sum::<Twofold>();
        // After its entries, a vector has its weights on the given ones. Their errors add up by those.
        let (mut done, mut errors) = (Vec::<Vec<Twofold>>::new(), Vec::new());
        for (nth, given) in given.into_iter().enumerate() {
            let is_residual = nth + 1 == count;
            let weights = (0..count).map(|other| f64::from(other == nth).into());
            let mut vector = (0..n).map(|c| whitened.view().get(nth, c)).chain(weights).collect_vec();
            let of_logarithm = f64::from(is_residual && self.model.shift().is_some());
            let square = |row: usize| {
                ((given[row].hi.abs() + of_logarithm) * factors[row].hi).powi(2) / squared_errors[row]
            };
            let of_entries =
                Precise::FULL_ACCURACY * ((0..n).map(square).sum::<f64>() * defect / n as f64).sqrt();
            let of_algebra = (self.rounding() * defect).sqrt() + (4 * count) as f64 * self.rounding();
            errors.push(of_entries + of_algebra * product(&vector, &vector).hi.sqrt());
            for earlier in done.iter().chain(&done) {
                let along = product(earlier, &vector);
                izip!(&mut vector, earlier).for_each(|(entry, &its)| *entry = *entry - its * along);
            }
            let length = if is_residual { 1.0.into() } else { product(&vector, &vector).sqrt() };
            done.push(vector.into_iter().map(|entry| entry / length).collect());
        }
        let rounded = |(nth, vector): (usize, &Vec<Twofold>)| {
            let overlaps: f64 = done[..nth].iter().map(|earlier| product(earlier, vector).hi.abs()).sum();
            Whitened {
                entries: vector[..n].iter().map(|entry| entry.hi).collect(),
                error: overlaps
                    + izip!(&vector[n..], &errors).map(|(by, error)| by.hi.abs() * error).sum::<f64>(),
            }
        };
        let mut basis = done.iter().enumerate().map(rounded).collect_vec();
        let residual = basis.pop().expect("the values come last");
        (basis, residual)
    }
}

/// What the errors of the whitening can do to a derivative of the log-likelihood, as a share of `|B|` (Lemma 71). They are the factor's
/// `defect`, and those `of_basis` and `of_residual`. The residual has this `length`.
fn share_of_whitening(defect: f64, of_basis: f64, of_residual: f64, length: f64) -> f64 {
    let turned = 2.0 * (defect + of_basis);
    let moved = 2.0 * (of_residual + turned * length);
    if turned < 0.25 { moved * (length + moved) + 2.0 * turned } else { f64::INFINITY }
}

/// `B <- P B P`, where `P` takes out the direction of one unit vector.
fn project_out(b: &mut Matrix, along: &[f64]) {
    geometry::checkpoint();
    let mut image = (0..b.count()).map(|row| dot(&b[row], along)).collect_vec();
    let own = dot(&image, along);
    tile::rows::add(&mut image, -own / 2.0, along);
    for row in 0..b.count() {
        tile::rows::add(&mut b[row], -along[row], &image);
        tile::rows::add(&mut b[row], -image[row], along);
    }
}
