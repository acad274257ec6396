//! The gradient and Fisher's information of a small matrix that double precision cannot factor. See `journal/bugs/endless-range.md`.
//!
//! A derivative `D` of the matrix is made of two central differences of its entries in double-double. Once it is whitened, as
//! `B = inv(L) D inv(L)'`, nothing cancels any more, and the rest is in double. All is dense, and is done by one task.

use covariance::{Model, Precise, Role};
use geometry::{MarkedSites, Marks};
use graph::Failure;
use itertools::{Itertools, izip};
use tile::rows::{Rows as Matrix, dot};
use tile::{PANEL, Twofold};

use crate::factor::LEAST_PIVOT;
use crate::rows::{self, Rows};

/// At this size a gradient takes some tens of seconds.
pub const MOST_ROWS: usize = 2_000;
/// Half the width of the narrower difference, as a share of its parameter.
const STEP: f64 = 1.0 / 4_096.0;
/// The differences are off by about the fourth power of that, times `(2 smoothness)^4 / 30`. This share of a derivative's terms allows for it.
const TRUNCATION: f64 = 1e-10;

/// The rows of a dataset, none of them merged, with a model.
pub struct Dense<'a> {
    /// It is not one of panels.
    pub model: Model,
    /// Before any placement.
    pub rows: &'a MarkedSites,
    /// What they were read by.
    pub marks: &'a Marks,
    /// On the scale where the model is Gaussian.
    pub values: &'a [f64],
    /// The terms of the mean.
    pub terms: &'a [Vec<f64>],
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
    /// About the most by which the errors of the differences can move each derivative of the log-likelihood.
    pub errors: Vec<f64>,
}

/// The memory for the derivatives by so many `parameters`.
pub fn bytes(rows: usize, parameters: usize) -> u64 {
    3 * rows::bytes(rows, rows) + ((parameters + 1) * rows * rows * size_of::<f64>()) as u64
}

impl Dense<'_> {
    /// By the `parameters` with these places in the model. None may be a shift.
    pub fn derivatives(&self, parameters: &[usize]) -> Result<Derivatives, Failure> {
        let n = self.values.len();
        let mut factor = self.matrix(&self.model)?;
        let least = LEAST_PIVOT * self.model.total_variance();
        factor.factor_diagonal(0, least).map_err(|_| Failure::Unpredictable)?;
        let whiten = |mut rows: Rows| {
            rows.solve_forward(0..self.width(), factor.view());
            rows
        };
        let (basis, residual) = self.regress(whiten);
        let amplification =
            amplification(&whiten(self.rows_of(n, |r, c| f64::from(r == c).into())), &residual);
        let (mut all, mut whitened) = (Derivatives::default(), Vec::new());
        for &index in parameters {
            let (derivative, magnification) = self.derivative(index)?;
            let half = whiten(derivative);
            let both = whiten(self.rows_of(n, |r, c| half.view().get(c, r)));
            drop(half);
            let mut b = Matrix::from_fn(n, n, |r, c| both.view().get(r, c).hi);
            all.of_quadratic.push(-(0..n).map(|row| residual[row] * dot(&b[row], &residual)).sum::<f64>());
            if self.is_restricted {
                basis.iter().for_each(|along| project_out(&mut b, along));
            }
            all.of_logdet.push((0..n).map(|row| b[row][row]).sum());
            let size = b.inner(&b).sqrt() * ((n as f64).sqrt() + dot(&residual, &residual));
            let of_entries = magnification * Precise::FULL_ACCURACY * self.model.total_variance();
            all.errors.push(amplification * of_entries / 2.0 + TRUNCATION * size);
            whitened.push(b);
        }
        all.information =
            whitened.iter().map(|a| whitened.iter().map(|b| a.inner(b) / 2.0).collect()).collect();
        Ok(all)
    }

    fn width(&self) -> usize {
        self.values.len().next_multiple_of(PANEL)
    }

    /// So many rows with an entry for each of the data's, and zeros as padding.
    fn rows_of(&self, count: usize, entry: impl Fn(usize, usize) -> Twofold) -> Rows {
        let mut rows = Rows::zeros(count, self.width());
        itertools::iproduct!(0..count, 0..self.values.len()).for_each(|(r, c)| rows.set(r, c, entry(r, c)));
        rows
    }

    /// With any random effects in it. The padding is independent of all.
    fn matrix(&self, model: &Model) -> Result<Rows, Failure> {
        let (n, precise) = (self.values.len(), Precise::new(model).ok_or(Failure::Unpredictable)?);
        let sites =
            self.rows.place(&model.metric().for_marks(self.marks)).map_err(|_| Failure::Unpredictable)?;
        let mut matrix = Rows::zeros(n, self.width());
        for (first, panel) in (0..n).step_by(PANEL).zip(matrix.panels_mut()) {
            precise.full_panel((&sites, first..n.min(first + PANEL)), (&sites, 0..n), &mut panel[..n]);
        }
        for row in n..self.width() {
            (0..=row).for_each(|c| matrix.set(row, c, (f64::from(row == c) * model.total_variance()).into()));
        }
        for row in 0..n {
            let known = self.rows.sites().noise().map_or(0.0, |known| known[row]);
            matrix.set(row, row, precise.sill() + model.nugget_of(self.rows, row) + known);
        }
        if let Some(variance) = model.effect_variance() {
            let levels = self.rows.levels().of_row;
            for (r, c) in itertools::iproduct!(0..n, 0..n).filter(|&(r, c)| levels[r] == levels[c]) {
                matrix.set(r, c, matrix.view().get(r, c) + variance);
            }
        }
        let (loadings, variances) =
            ((0..n).map(|row| self.rows.loadings(row)).collect_vec(), model.block_variances());
        for (r, c) in itertools::iproduct!(0..n, 0..n).filter(|_| model.slopes() > 0) {
            let shared = itertools::iproduct!(&loadings[r], &loadings[c]).filter(|(a, b)| a.0 == b.0);
            let terms =
                shared.map(|(a, b)| Twofold::product_of(a.1, b.1) * variances[1 + usize::from(a.0.slope)]);
            matrix.set(r, c, matrix.view().get(r, c) + terms.sum::<Twofold>());
        }
        Ok(matrix)
    }

    /// The derivative of the matrix by one parameter, and the factor by which that magnifies the errors of its entries.
    fn derivative(&self, index: usize) -> Result<(Rows, f64), Failure> {
        let (value, n) = (self.model.values()[index], self.values.len());
        let around = |step: f64| {
            vec![
                (4.0 / 3.0, [value - step, value + step]),
                (-1.0 / 3.0, [value - 2.0 * step, value + 2.0 * step]),
            ]
        };
        let differences = match self.model.role(index) {
            // The matrix is linear in these, and they may be zero.
            Role::Variance | Role::Nugget | Role::Effect => {
                vec![(1.0, [value, value + value.max(self.model.total_variance())])]
            }
            // The narrower the field, the more a turn changes it.
            Role::Angle(_) => around((STEP * self.model.value("ratio").unwrap_or(1.0)).to_degrees()),
            _ => around(STEP * value),
        };
        let (mut sum, mut magnification) = (Rows::zeros(n, self.width()), 0.0);
        for (share, [low, high]) in differences {
            for (end, weight) in [(low, share / (low - high)), (high, share / (high - low))] {
                let mut values = self.model.values().to_vec();
                values[index] = end;
                let matrix = self.matrix(&self.model.with_values(&values))?;
                for (r, c) in itertools::iproduct!(0..n, 0..n) {
                    sum.set(r, c, sum.view().get(r, c) + matrix.view().get(r, c) * weight);
                }
                magnification += weight.abs();
            }
        }
        Ok((sum, magnification))
    }

    /// An orthonormal basis of the mean's whitened terms, and what they leave of the whitened values.
    fn regress(&self, whiten: impl Fn(Rows) -> Rows) -> (Vec<Vec<f64>>, Vec<f64>) {
        let given = self.terms.iter().map(Vec::as_slice).chain([self.values]).collect_vec();
        let whitened = whiten(self.rows_of(given.len(), |r, c| given[r][c].into()));
        let product = |a: &[Twofold], b: &[Twofold]| izip!(a, b).map(|(&a, &b)| a * b).sum::<Twofold>();
        let mut done = Vec::<Vec<Twofold>>::new();
        for nth in 0..given.len() {
            let mut vector = (0..self.values.len()).map(|c| whitened.view().get(nth, c)).collect_vec();
            for earlier in &done {
                let along = product(earlier, &vector);
                izip!(&mut vector, earlier).for_each(|(entry, &its)| *entry = *entry - its * along);
            }
            let length = if nth < self.terms.len() { product(&vector, &vector).sqrt() } else { 1.0.into() };
            done.push(vector.into_iter().map(|entry| entry / length).collect());
        }
        let mut basis = done.iter().map(|vector| vector.iter().map(|it| it.hi).collect()).collect_vec();
        let residual = basis.pop().expect("the values come last");
        (basis, residual)
    }
}

/// `|x|_1^2 + n tr inv(Sigma)`, from `inv(L)'` and the whitened `residual`. Errors of size 1 in the entries of `D` move
/// `x'Dx - tr(inv(Sigma) D)` by no more.
fn amplification(inverse: &Rows, residual: &[f64]) -> f64 {
    let (n, mut sizes, mut trace) = (residual.len(), 0.0, 0.0);
    for r in 0..n {
        let row = (0..n).map(|c| inverse.view().get(r, c).hi).collect_vec();
        (sizes, trace) = (sizes + dot(&row, residual).abs(), trace + dot(&row, &row));
    }
    sizes * sizes + n as f64 * trace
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
