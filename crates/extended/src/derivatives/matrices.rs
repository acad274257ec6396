//! The covariance matrix of the rows once they are divided by any scale, with the effects in it; and its derivatives.

use covariance::{BLOCKS, Model, Precise, Role};
use graph::Failure;
use itertools::{Itertools, iproduct};
use tile::{PANEL, Twofold};

use super::Dense;
use crate::rows::Rows;

/// Half the width of the narrower difference, as a share of its parameter.
const STEP: f64 = 1.0 / 4_096.0;

/// The derivative of the matrix by one parameter.
pub(super) struct Derivative {
    pub entries: Rows,
    /// The factor by which the errors of its entries may exceed those of the matrix.
    pub magnification: f64,
}

impl Dense<'_> {
    /// The padding is independent of all.
    pub(super) fn matrix(&self) -> Result<Rows, Failure> {
        let mut matrix = self.without_known_noise()?;
        self.add_diagonal(&mut matrix, |row| self.known_noise(row));
        for row in self.count()..self.width() {
            (0..=row)
                .for_each(|c| matrix.set(row, c, (f64::from(row == c) * self.model.total_variance()).into()));
        }
        Ok(matrix)
    }

    /// For each row of that `matrix`, `s^2` of Lemma 71. An entry is off by at most the product of its two `s`, and so is that
    /// of the matrix whose exact factor is the computed one.
    pub(super) fn squared_errors(&self, matrix: &Rows) -> Result<Vec<f64>, Failure> {
        let of_field = self.field_error(&self.model)?;
        let of_row = |row: usize| {
            of_field
                + Precise::FULL_ACCURACY * self.known_noise(row).hi
                + self.rounding() * matrix.view().get(row, row).hi
        };
        Ok((0..self.count()).map(of_row).collect())
    }

    /// By the parameter at this place, given those `squared_errors`.
    pub(super) fn derivative(&self, index: usize, squared_errors: &[f64]) -> Result<Derivative, Failure> {
        let (model, n, value) = (&self.model, self.count(), self.model.values()[index]);
        let mut entries = Rows::zeros(n, self.width());
        let magnification = match model.role(index) {
            _ if let Some(kind) = model.kind_of(index) => {
                self.add_diagonal(&mut entries, |row| f64::from(self.kind(row) == kind).into());
                0.0
            }
            _ if let Some(block) = model.block_of(index) => {
                self.add_effects(&mut entries, std::array::from_fn(|it| f64::from(it == block)));
                let share =
                    |row: usize| self.rounding() * entries.view().get(row, row).hi / squared_errors[row];
                (0..n).map(share).fold(0.0, f64::max)
            }
            Role::Scale(term) => {
                let (matrix, centre) = (self.without_known_noise()?, model.scale().centre(term));
                let centred =
                    |row: usize| Twofold::sum_of(self.rows.sites().scale_terms()[term][row], -centre);
                entries = self.rows_of(n, |r, c| matrix.view().get(r, c) * (centred(r) + centred(c)));
                (0..n).map(|row| 2.0 * centred(row).hi.abs()).fold(0.0, f64::max)
            }
            // The matrix is linear in these, and they may be zero.
            Role::Variance => {
                self.add_difference(&mut entries, index, 1.0, [value, value + model.total_variance()])?
            }
            role => {
                let step = match role {
                    // The narrower the field, the more a turn changes it.
                    Role::Angle(_) => (STEP * model.value("ratio").unwrap_or(1.0)).to_degrees(),
                    _ => STEP * value,
                };
                self.add_difference(&mut entries, index, 4.0 / 3.0, [value - step, value + step])?
                    + self.add_difference(
                        &mut entries,
                        index,
                        -1.0 / 3.0,
                        [value - 2.0 * step, value + 2.0 * step],
                    )?
            }
        };
        Ok(Derivative { entries, magnification })
    }

    /// The logarithm of a row's scale.
    pub(super) fn exponent(&self, row: usize) -> Twofold {
        self.model.scale().exponent(self.rows.sites().scale_terms().iter().map(|term| term[row]))
    }

    fn kind(&self, row: usize) -> usize {
        if self.model.kinds() == 1 { 0 } else { self.rows.kind(row, self.model.kinds()) }
    }

    fn known_noise(&self, row: usize) -> Twofold {
        self.rows
            .sites()
            .noise()
            .map_or(Twofold::ZERO, |known| (self.exponent(row) * -2.0).exp() * known[row])
    }

    fn without_known_noise(&self) -> Result<Rows, Failure> {
        let mut matrix = self.field(&self.model)?;
        self.add_diagonal(&mut matrix, |row| self.model.nugget_of(self.rows, row).into());
        self.add_effects(&mut matrix, self.model.block_variances());
        Ok(matrix)
    }

    fn placed(&self, model: &Model) -> Result<geometry::Sites, Failure> {
        self.rows.place(&model.metric().for_marks(self.marks)).map_err(|_| Failure::Unpredictable)
    }

    fn field(&self, model: &Model) -> Result<Rows, Failure> {
        let (n, precise) = (self.count(), Precise::new(model).ok_or(Failure::Unpredictable)?);
        let (sites, mut matrix) = (self.placed(model)?, Rows::zeros(n, self.width()));
        for (first, panel) in (0..n).step_by(PANEL).zip(matrix.panels_mut()) {
            precise.full_panel((&sites, first..n.min(first + PANEL)), (&sites, 0..n), &mut panel[..n]);
        }
        (0..n).for_each(|row| matrix.set(row, row, precise.sill()));
        Ok(matrix)
    }

    /// A bound on the error of an entry of that.
    fn field_error(&self, model: &Model) -> Result<f64, Failure> {
        Ok(Precise::FULL_ACCURACY * model.total_variance() + model.placement_error(&self.placed(model)?))
    }

    /// Adds a `share` of the field's slope between two values of a parameter. Returns its [magnification](Derivative::magnification).
    fn add_difference(
        &self,
        sum: &mut Rows,
        index: usize,
        share: f64,
        [low, high]: [f64; 2],
    ) -> Result<f64, Failure> {
        let mut error = 0.0;
        for (end, weight) in [(low, share / (low - high)), (high, share / (high - low))] {
            let mut values = self.model.values().to_vec();
            values[index] = end;
            let model = self.model.with_values(&values);
            let field = self.field(&model)?;
            for (r, c) in iproduct!(0..self.count(), 0..self.count()) {
                sum.add(r, c, field.view().get(r, c) * weight);
            }
            error += weight.abs() * self.field_error(&model)?;
        }
        Ok(error / self.field_error(&self.model)?)
    }

    fn add_diagonal(&self, sum: &mut Rows, entry: impl Fn(usize) -> Twofold) {
        (0..self.count()).for_each(|row| sum.add(row, row, entry(row)));
    }

    /// If their blocks have these `variances`.
    fn add_effects(&self, sum: &mut Rows, variances: [f64; BLOCKS]) {
        let pairs = iproduct!(0..self.count(), 0..self.count());
        if variances[0] > 0.0 {
            let levels = self.rows.levels().of_row;
            let alike = pairs.clone().filter(|&(r, c)| levels[r] == levels[c]);
            alike.for_each(|(r, c)| sum.add(r, c, variances[0].into()));
        }
        if variances[1..].iter().any(|&variance| variance > 0.0) {
            let loadings = (0..self.count()).map(|row| self.rows.precise_loadings(row)).collect_vec();
            for (r, c) in pairs {
                let shared = iproduct!(&loadings[r], &loadings[c]).filter(|(a, b)| a.0 == b.0);
                sum.add(r, c, shared.map(|(a, b)| a.1 * variances[1 + usize::from(a.0.slope)] * b.1).sum());
            }
        }
    }
}
