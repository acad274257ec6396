//! The gradient of the log-likelihood, with exact traces (Lemmas 22 and 50).

use check::{Checked, form};
use covariance::{Pattern, Role, SmallFactor};
use problem::setup::Setup;
use queries::{Gradient, ShiftSums};
use tile::rows::{Rows, add, dot};

use crate::entries::EntryErrors;
use crate::filter::Filter;
use crate::information::{Known, Probing};
use crate::inverse::Inverse;
use crate::matrix::{Matrix, Step};
use crate::product::{Kernel, Operator, Part};
use crate::solved::{Solved, Stream};

/// What the traces of `U U'` against any [`Operator`] are made from.
struct Traces {
    /// For each block, the weight of each entry of a matrix among the stations.
    among: Vec<Rows>,
    /// For each block, the trace against its derivative by the logarithm of its range.
    slopes: Vec<f64>,
    diagonal: Vec<f64>,
}

impl Traces {
    /// With the slopes of these blocks.
    fn new(filter: &Filter, sloped: &[usize]) -> Self {
        let (matrix, mut inverse) = (&*filter.matrix, Inverse::new(filter));
        let mut among = vec![Rows::zeros(matrix.stations(), matrix.stations()); matrix.blocks()];
        let (mut slopes, mut diagonal) = (vec![0.0; matrix.blocks()], vec![0.0; matrix.rows()]);
        // The `M` of Lemma 50, for each of those blocks.
        let mut crossing = vec![Rows::zeros(matrix.state(), matrix.stations()); sloped.len()];
        while let Some(found) = inverse.retreat() {
            let (step, gain) = (&matrix.steps[inverse.step], &filter.updates[inverse.step].gain);
            step.rows.clone().enumerate().for_each(|(nth, row)| diagonal[row] = found.own[nth][nth]);
            for (block, among) in among.iter_mut().enumerate().filter(|it| step.links[it.0].lost > 0.0) {
                for (station, entry) in matrix.block(block).enumerate() {
                    add(
                        &mut among[station],
                        step.links[block].fresh(),
                        &inverse.later[entry][matrix.block(block)],
                    );
                }
            }
            for (&block, crossing) in sloped.iter().zip(&mut crossing) {
                let (link, product) = (step.links[block], gain.times(crossing));
                let of_row = |row: usize| dot(&product[row], &gain[row][matrix.block(block)]);
                slopes[block] -= 2.0 * (0..gain.count()).map(of_row).sum::<f64>();
                for entry in 0..matrix.state() {
                    let kept = link.kept * step.links[entry / matrix.stations()].kept;
                    let later = &inverse.later[entry][matrix.block(block)];
                    crossing[entry]
                        .iter_mut()
                        .zip(later)
                        .for_each(|(sum, it)| *sum = kept * (*sum + link.lag * it));
                }
            }
        }
        Self { among, slopes, diagonal }
    }

    fn of(&self, operator: &Operator) -> f64 {
        let of_kernel = |part: &Part, kernel: &Kernel| match (&self.among[kernel.block], &part.among) {
            _ if kernel.is_slope => self.slopes[kernel.block],
            (weights, Some(among)) => kernel.weight * weights.inner(among),
            (weights, None) => {
                kernel.weight * weights.entries().iter().step_by(weights.width() + 1).sum::<f64>()
            }
        };
        let parts =
            operator.parts.iter().flat_map(|part| part.kernels.iter().map(move |it| of_kernel(part, it)));
        parts.sum::<f64>() + operator.diagonal.as_ref().map_or(0.0, |entries| dot(entries, &self.diagonal))
    }
}

/// A gradient in the [units](Matrix::unit) of the scaled matrix, with what a bound on its error takes.
pub struct Derivatives {
    pub gradient: Gradient,
    /// For each direction that REML has removed, its form with each derivative.
    removed: Vec<Vec<f64>>,
    /// How far the trace against the matrix itself is from the number of rows. It measures the rounding of the traces.
    discrepancy: f64,
}

/// The data, as a gradient needs them.
pub struct Fitted<'a> {
    /// The solutions for the residual, for any slopes, and for the directions that REML removes.
    pub solutions: Rows,
    /// Those directions, whitened.
    pub removed: Option<&'a Rows>,
    /// For the derivative by a shift. Its forms are yet to be filled in, and its slopes are in this unit.
    pub shift: Option<(ShiftSums, f64)>,
}

impl Derivatives {
    /// The probes come from `draw`. If it `is_rough`, so is the information.
    pub fn new(
        filter: &Filter,
        parameters: &[usize],
        Fitted { solutions, removed, shift }: Fitted,
        (draw, is_rough): (impl FnMut() -> f64, bool),
    ) -> Self {
        let matrix = &*filter.matrix;
        let derivative =
            |&index: &usize| (matrix.model.role(index) != Role::Shift).then(|| matrix.derivative(index));
        let derivatives = Vec::from_iter(parameters.iter().map(derivative));
        let is_sloped =
            |&block: &usize| matrix.ranges[block].is_some_and(|range| parameters.contains(&range));
        let traces = Traces::new(filter, &Vec::from_iter((0..matrix.blocks()).filter(is_sloped)));
        let of_removed = 1 + usize::from(shift.is_some())..solutions.width();
        let (mut of_logdet, mut of_quadratic, mut by_shift) = (Vec::new(), Vec::new(), Vec::new());
        let mut forms = vec![Vec::new(); of_removed.len()];
        for derivative in &derivatives {
            let zeros = Operator::default();
            let derivative = derivative.as_ref().unwrap_or(&zeros);
            let product = derivative.times(matrix, &solutions);
            forms
                .iter_mut()
                .zip(of_removed.clone())
                .for_each(|(all, it)| all.push(solutions.between(it, &product, it)));
            of_logdet.push(traces.of(derivative) - forms.iter().filter_map(|all| all.last()).sum::<f64>());
            let form = solutions.between(0, &product, 0);
            of_quadratic.push(-form);
            by_shift.extend(shift.as_ref().map(|(_, unit)| [form, solutions.between(1, &product, 0) / unit]));
        }
        let known = lasting(matrix, &traces, parameters, &solutions, of_removed);
        let probing = Probing { filter, derivatives: &derivatives, removed, known };
        let (mut information, scatter) = probing.information(draw, is_rough);
        if let Some((sums, _)) = shift {
            ShiftSums { forms: by_shift, ..sums }.complete(
                &mut of_logdet,
                &mut of_quadratic,
                &mut information,
            );
        }
        let parameters = parameters.to_vec();
        Self {
            gradient: Gradient {
                parameters,
                of_logdet,
                of_quadratic,
                information,
                scatter,
                ..Gradient::default()
            },
            removed: forms,
            discrepancy: (traces.of(&matrix.operator()) - matrix.rows() as f64).abs(),
        }
    }

    /// In the parameters' own units, if a scaled value of 1 is this `unit` of the data.
    pub fn unscaled(self, matrix: &Matrix, unit: f64) -> Gradient {
        self.gradient.divided(|index| match matrix.model.role(index) {
            Role::Variance | Role::Nugget | Role::Effect => unit * unit * matrix.unit(index),
            _ => matrix.unit(index),
        })
    }

    /// Adds the bounds. `entry_error` is what the check was told, and `of_shift` bounds the derivative by any shift.
    fn bound(&mut self, matrix: &Matrix, checked: &Checked, entry_error: f64, of_shift: f64) {
        let each = EntryErrors::of(matrix).each;
        let of_entries = |&index: &usize| match (matrix.model.place_in_space(index), matrix.model.role(index))
        {
            (Some(place), _) => {
                each + 2.0 * matrix.correlation.relative_derivative(place).derivative_error(&matrix.sites)
            }
            // A slope is made from the correlations themselves, so each step within its reach adds to its error.
            (_, Role::TimeRange) => {
                let block =
                    matrix.ranges.iter().position(|&range| range == Some(index)).expect("a block has it");
                let step = |reach: &mut f64, step: &Step| {
                    *reach = step.links[block].kept.sqrt() * (*reach + 1.0);
                    Some(*reach)
                };
                each + 4.0 * f64::EPSILON * (2.0 + matrix.steps.iter().scan(0.0, step).fold(0.0, f64::max))
            }
            (_, Role::Shift) => 0.0,
            _ if matrix.model.coregionalization_by(index).is_some() => 2.0 * each,
            _ => {
                matrix.correlation.entry_error(&matrix.sites)
                    + (2.0 + f64::from(matrix.panel.has_pollutants)) * f64::EPSILON
            }
        };
        let Gradient { parameters, information, roundings, .. } = &mut self.gradient;
        *roundings =
            parameters.iter().map(|it| of_entries(it) / entry_error * checked.effect_of_entries()).collect();
        let count = parameters.len();
        let Some(factor) = SmallFactor::new(count, count, |r, c| information[r][c]) else { return };
        let (inverse, length) = (checked.factors_inverse_error(), checked.residual.quadratic.hi.abs().sqrt());
        let solution =
            checked.basis.iter().chain([&checked.residual]).map(|it| checked.solution_error(it)).sum::<f64>();
        let mut squares = 0.0;
        for nth in 0..count {
            let combination = factor.backward((0..count).map(|row| f64::from(row == nth)).collect());
            let sizes = Vec::from_iter(combination.iter().map(|weight| weight.abs()));
            // `|B|^2` is 2 without what REML takes off the information, whose size its forms show.
            let taken: f64 = self.removed.iter().map(|forms| tile::dot(&combination, forms).abs()).sum();
            let norm = (2.0 * form(&information.concat(), &combination, &combination)).sqrt() + 2.0 * taken;
            let of_factor = norm * (inverse / 2.0 + solution * (1.0 + length + solution));
            let measured = 4.0 * self.discrepancy * sizes.iter().sum::<f64>();
            squares +=
                (of_factor + tile::dot(&sizes, &*roundings) + measured + of_shift * sizes[count - 1]).powi(2);
        }
        self.gradient.error_bound = Some(f64::sqrt(squares)).filter(|bound| bound.is_finite());
    }
}

/// The exact information on the variances of the terms that last. Replicates make more of their eigenvalues, and do without.
fn lasting(
    matrix: &Matrix,
    traces: &Traces,
    parameters: &[usize],
    solutions: &Rows,
    removed: std::ops::Range<usize>,
) -> Known {
    let has_replicates =
        matrix.steps.last().is_some_and(|it| it.moment.since(matrix.steps[0].moment).is_none());
    let terms = matrix.terms.iter().filter(|term| term.range.is_none() && !has_replicates);
    let wanted =
        terms.filter_map(|term| Some((parameters.iter().position(|&it| it == term.variance)?, term)));
    let (places, terms): (Vec<_>, Vec<_>) = wanted.unzip();
    let Some(mut precision) = terms.first().map(|term| traces.among[matrix.block_of(term)].clone()) else {
        return Known::default();
    };
    for column in removed {
        let mut totals = Rows::zeros(1, matrix.stations());
        matrix
            .stations_at(&(0..matrix.rows()))
            .enumerate()
            .for_each(|(row, it)| totals[0][it] += solutions[row][column]);
        precision.add_product(totals.view().transposed(), &totals.clone().negated());
    }
    let patterns: Vec<Pattern> = terms.iter().map(|term| term.pattern).collect();
    let products = Vec::from_iter(patterns.into_iter().map(|it| precision.times(&matrix.pattern(it))));
    let row = |a: &Rows| products.iter().map(|b| a.inner(&b.transposed()) / 2.0).collect();
    Known { places, information: products.iter().map(row).collect() }
}

/// The gradient of a checked log-likelihood, by the parameters that the setup asks for.
pub fn of_checked(
    solved: &Solved,
    (setup, order): (&Setup, &problem::Ordered),
    (checked, setting): (&Checked, &check::Setting),
) -> Gradient {
    let (filter, matrix) = (&solved.filter, &*solved.filter.matrix);
    let removed = if setting.restricted { &checked.basis[..] } else { &[] };
    let whitened = (!removed.is_empty()).then(|| {
        let entry = |row: usize, nth: usize| {
            removed[nth]
                .weights
                .iter()
                .enumerate()
                .map(|(it, weight)| weight * setup.value(order, it, row))
                .sum()
        };
        filter.whiten(Rows::from_fn(matrix.rows(), removed.len(), entry))
    });
    let shift = ShiftSums::of(setup, checked, &[], (matrix.rows(), removed.len()));
    let of_shift = shift.as_ref().map_or(0.0, |sums| sums.error(setup, checked));
    let slopes = checked.slopes.iter().map(|slopes| &slopes.0);
    let fitted = Fitted {
        solutions: solved.along([&checked.residual].into_iter().chain(slopes).chain(removed)),
        removed: whitened.as_ref(),
        shift: shift.map(|sums| (ShiftSums { effects: Vec::new(), ..sums }, setup.unit())),
    };
    let draw = setup.draw(Stream::Information as u64);
    let mut derivatives = Derivatives::new(filter, &setup.gradient, fitted, (draw, false));
    derivatives.bound(matrix, checked, setting.entry_error, of_shift);
    derivatives.unscaled(matrix, setup.unit())
}
