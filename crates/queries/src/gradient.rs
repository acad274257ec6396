//! The gradient of the log-likelihood, from the factor that its value was checked with. Its bound is Lemma 22 of
//! `docs/method.md`.
//!
//! With `D` a derivative of `Sigma` and `x = inv(Sigma) v`, it is `(x'Dx - tr(inv(Sigma) D)) / 2`. Both terms take
//! `U U'` for the inverse. Let `U' Sigma U = I + F` and `B = U'DU`. Then the trace is off by about `tr(FB)`, which is
//! at most `|F| |B|`, and Fisher's information is `|B|^2 / 2`. So the error is small in standard errors, for every
//! combination of the parameters at once.

use std::borrow::Cow;

use check::{Checked, DerivativeSums, Direction, Sums, Term, form};
use covariance::{BLOCKS, Role, SmallFactor};
use problem::Ordered;
use problem::setup::Setup;
use serde::{Deserialize, Serialize};

use super::deviations::Deviations;
use super::information::Probed;
use super::shift::{self, ShiftSums};
use super::weights::padded;
use super::{effects, scale};

/// The root mean square of a vector's products with the probes is below its length by more than this factor with a
/// chance under 1e-7.
const PROBE_MARGIN: f64 = 2.5;
/// A bound is of use up to so many standard errors, plus this share of the gradient's own length.
const USEFUL_BOUND: (f64, f64) = (0.3, 0.01);
/// The information is lost in rounding if the worst case of the entries' errors could move the gradient by this many standard
/// errors. Their real effect on it is about a thousandth of that (`journal/bugs/derivatives-below-rounding.md`).
const MOST_BLUR: f64 = 100.0;
/// It is lost too if the rounding of its own entries could change it by this share along some direction.
const MOST_ROUNDING: f64 = 0.02;
/// And if REML leaves less than this share of what merged rows tell of the nugget, since that is taken off by subtraction.
const LEAST_LEFT: f64 = 1e-9;

/// The derivatives of a log-likelihood by some parameters, in their own units. Saved answers keep these field names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gradient {
    /// Their places in the model. The other fields are in this order.
    pub parameters: Vec<usize>,
    /// Of the log-determinant, with what REML and a transformation's Jacobian add to it.
    pub of_logdet: Vec<f64>,
    /// Of the quadratic form.
    pub of_quadratic: Vec<f64>,
    /// Fisher's information, row by row. It is an estimate, good to about a tenth along any direction.
    pub information: Vec<Vec<f64>>,
    /// A bound on `sqrt(e' inv(information) e)`, for the gradient's error `e`. Nothing if the information is singular.
    pub error_bound: Option<f64>,
    /// The most by which the errors of its own entries could move each derivative, for values that fit the model. The
    /// nugget's also stands for what REML subtracts from its information. Older answers have none.
    #[serde(default)]
    pub roundings: Vec<f64>,
    /// The relative deviation of the least certain standard error, as far as that comes from a few large eigenvalues that
    /// are left to the probes. Older answers have none.
    #[serde(default)]
    pub scatter: f64,
}

impl Gradient {
    /// With more [scatter](Self::scatter) than this, one estimate of the information can put a standard error over a
    /// tenth off. See journal/bugs/scattered-information.md.
    pub const MOST_SCATTER: f64 = 0.03;

    /// Of the log-likelihood.
    pub fn of_loglik(&self) -> Vec<f64> {
        self.of_logdet
            .iter()
            .zip(&self.of_quadratic)
            .map(|(logdet, quadratic)| -0.5 * (logdet + quadratic))
            .collect()
    }

    /// Whether the information is more than rounding along some `steps`, each of which is one standard error long, and has a
    /// change for every parameter of the model.
    pub fn resolves(&self, steps: &[Vec<f64>]) -> bool {
        let at_worst = |sizes: &[f64]| -> f64 {
            let of_step = |step: &Vec<f64>| {
                self.parameters.iter().zip(sizes).map(|(&index, size)| step[index].abs() * size).sum::<f64>()
            };
            steps.iter().map(|step| of_step(step).powi(2)).sum()
        };
        let lengths = Vec::from_iter((0..self.roundings.len()).map(|nth| self.information[nth][nth].sqrt()));
        !(at_worst(&self.roundings) > MOST_BLUR.powi(2) || f64::EPSILON * at_worst(&lengths) > MOST_ROUNDING)
    }

    /// Whether the standard errors that its information would give are only rounding. A singular information gives none.
    pub fn is_lost_in_rounding(&self) -> bool {
        let (count, places) =
            (self.parameters.len(), self.parameters.iter().max().map_or(0, |last| last + 1));
        SmallFactor::new(count, count, |r, c| self.information[r][c]).is_some_and(|factor| {
            let step = |nth: usize| {
                let (mut step, unit) = (vec![0.0; places], (0..count).map(|row| f64::from(row == nth)));
                self.parameters
                    .iter()
                    .zip(factor.backward(unit.collect()))
                    .for_each(|(&at, by)| step[at] = by);
                step
            };
            !self.resolves(&Vec::from_iter((0..count).map(step)))
        })
    }

    /// How many times too wide its bound is to be of use. Nothing unless it is.
    pub fn excess(&self) -> Option<f64> {
        let (bound, count) = (self.error_bound?, self.parameters.len());
        let step = SmallFactor::new(count, count, |r, c| self.information[r][c])?.forward(self.of_loglik());
        Some(bound / (USEFUL_BOUND.0 + USEFUL_BOUND.1 * tile::dot(&step, &step).sqrt()))
            .filter(|&it| it > 1.0)
    }

    /// By the parameters that the setup asks for.
    pub fn new(
        setup: &Setup,
        order: &Ordered,
        checked: &Checked,
        all @ Sums { derivatives: sums, grams, .. }: &Sums,
        restricted: bool,
    ) -> Self {
        if setup.gradient.is_empty() {
            return Self::default();
        }
        let (model, parameters) = (setup.covariance.model(), setup.gradient.clone());
        let roles: Vec<_> = model.parameters().map(|parameter| parameter.role).collect();
        // These are the relative derivatives, whose entries are all about as large as those of the covariance.
        let nugget = setup.nugget_index();
        let terms = |index: usize| match roles[index] {
            _ if setup.is_generated(index) => vec![(Term::By(index), 1.0)],
            Role::Variance if setup.derivatives().any(|(term, _)| term == Term::Noise) => {
                vec![(Term::Covariance, 1.0), (Term::Noise, -1.0)]
            }
            Role::Variance if setup.is_generated(nugget) => {
                vec![(Term::Covariance, 1.0), (Term::By(nugget), -model.nugget() / model.variance())]
            }
            Role::Variance => vec![(Term::Covariance, 1.0), (Term::Identity, -model.nugget())],
            Role::Scale(_) => Vec::new(),
            Role::Shift => vec![(Term::Covariance, 1.0)],
            _ => vec![(Term::Identity, model.variance())],
        };
        let of_block =
            |(place, &index)| Some((place, effects::Derivative::new(setup, all, setup.block_of(index)?)));
        let of_effects = Vec::from_iter(parameters.iter().enumerate().filter_map(of_block));
        let by_effects =
            |index: usize| of_effects.iter().find(|it| parameters[it.0] == index).map(|it| &it.1);
        let form_of = |&index: &usize| {
            if let Some(derivative) = by_effects(index) {
                return derivative.form();
            }
            let mut sum = vec![0.0; sums.vectors().pow(2)];
            for (term, weight) in terms(index) {
                sum.iter_mut().zip(sums.form(term)).for_each(|(sum, entry)| *sum += weight * entry);
            }
            sum
        };
        let mut forms: Vec<_> = parameters.iter().map(form_of).collect();
        let within = Deviations::new(setup);
        within.iter().for_each(|within| within.add_forms(sums, &mut forms));
        let along = |direction: &Direction| -> Vec<f64> {
            let weights = padded(&direction.weights, sums.vectors());
            let of_parameter = |(&index, matrix): (&usize, &Vec<f64>)| {
                by_effects(index).map_or_else(|| form(matrix, &weights, &weights), |it| it.along(direction))
            };
            parameters.iter().zip(&forms).map(of_parameter).collect()
        };
        let trace = |&index: &usize| match by_effects(index) {
            Some(derivative) => derivative.trace(),
            None if roles[index] == Role::Shift => 0.0,
            None => terms(index).iter().map(|&(term, weight)| weight * sums.trace(term)).sum(),
        };
        let mut of_logdet: Vec<f64> = parameters.iter().map(trace).collect();
        within.iter().for_each(|within| within.add_trace(&mut of_logdet));
        let removed = &checked.basis[..if restricted { checked.basis.len() } else { setup.effects.levels }];
        // A derivative can lie almost wholly in the span of the mean, which REML takes out. That part cancels only if the
        // mean is fitted with the very inverse that gave the trace, and not with a better one. The same goes for effects.
        let regress =
            || grams.regress_approximately(setup.design.regressors(), setup.within.as_deref(), setup.effects);
        let alike = (restricted || !removed.is_empty()).then(regress).flatten();
        let (residual, basis) =
            alike.as_ref().map_or((&checked.residual, removed), |it| (&it.0, &it.1[..removed.len()]));
        for part in basis.iter().map(along) {
            of_logdet.iter_mut().zip(part).for_each(|(sum, part)| *sum -= part);
        }
        let mut of_quadratic = Vec::from_iter(along(residual).iter().map(|form| -form));

        let directions = Vec::from_iter(basis.iter().chain([residual]));
        let size = |&(term, weight): &(Term, f64)| {
            let forms: f64 = directions.iter().map(|along| sums.size_of_form(term, along)).sum();
            weight.abs() * (sums.trace(term).abs() + forms)
        };
        let size = |&index: &usize| match roles[index] {
            Role::Shift => 0.0,
            _ if setup.block_of(index).is_some() => 0.0,
            _ => terms(index).iter().map(size).sum(),
        };
        let mut sizes = Vec::from_iter(parameters.iter().map(size));
        within.iter().for_each(|within| within.add_sizes(sums, &directions, &mut sizes));
        let sum_error = |(&index, size): (&usize, f64)| match by_effects(index) {
            Some(derivative) => derivative.error(directions.iter().copied()),
            None => {
                let of_trace = |&(term, weight): &(Term, f64)| weight.abs() * sums.trace_error(term);
                (checked.rounding_of_sums() * size + terms(index).iter().map(of_trace).sum::<f64>()) / 2.0
            }
        };
        let mut sum_errors = Vec::from_iter(parameters.iter().zip(sizes).map(sum_error));

        let subtracted = within.as_ref().filter(|_| !basis.is_empty()).map(Deviations::whole_information);
        let probed = Probed::new(setup, order, all, (&forms, false), within, &of_effects);
        // So far a scale's derivatives have only their part on the diagonal. The rest has a bound of its own.
        let mut whole_forms = Cow::from(&forms);
        let blocks = (0..BLOCKS).filter(|&block| model.has_scale() && setup.effects.blocks.0[block] > 0);
        let blocks = Vec::from_iter(blocks.map(|block| (block, effects::Derivative::new(setup, all, block))));
        for (place, &index) in parameters.iter().enumerate() {
            let Some(derivative) = scale::Derivative::new(setup, sums, index) else { continue };
            derivative.add_form(&mut whole_forms.to_mut()[place], &blocks);
            let [logdet, quadratic, error] =
                derivative.parts(checked, &removed[setup.effects.levels..], PROBE_MARGIN);
            of_logdet[place] += logdet;
            of_quadratic[place] += quadratic;
            sum_errors[place] += error;
        }
        let (mut information, scatter) = match &whole_forms {
            Cow::Owned(forms) => {
                Probed::new(setup, order, all, (forms, true), None, &of_effects).information(basis)
            }
            Cow::Borrowed(_) => probed.information(basis),
        };
        let by_shift = ShiftSums::of(
            setup,
            checked,
            &whole_forms,
            (order.rows.len(), removed.len() - setup.effects.levels),
        );
        if let Some(sums) = &by_shift {
            shift::add_deviations(setup, removed, &mut information);
            sums.complete(&mut of_logdet, &mut of_quadratic, &mut information);
        }
        let (covariance, sites) = (&setup.covariance, &order.sites);
        let of_covariance = covariance.entry_error(sites) - covariance.placement_error(sites);
        let entry_errors = parameters.iter().map(|&index| match roles[index] {
            Role::Scale(_) => 0.0,
            _ if setup.is_generated(index) => {
                (setup.derivative(index).derivative_error(sites) / of_covariance).max(1.0)
            }
            Role::Variance => 1.0,
            _ => 0.0,
        });
        let entry_errors: Vec<_> = entry_errors.collect();
        let removed = Removed {
            effects: &basis[..setup.effects.levels],
            mean: &removed[setup.effects.levels..],
            places: of_effects.iter().map(|it| it.0).collect(),
            is_partial: matches!(whole_forms, Cow::Owned(_)),
        };
        let shift_error = by_shift.map(|sums| sums.error(setup, checked));
        let error_bound = error_bound(
            checked,
            sums,
            &probed,
            removed,
            &information,
            ([&entry_errors, &sum_errors], shift_error),
        );
        let mut roundings: Vec<_> =
            entry_errors.iter().map(|error| error * checked.effect_on_fitting_values(sums)).collect();
        for (place, whole) in subtracted.into_iter().flatten() {
            roundings[place] = roundings[place].max(MOST_BLUR * (LEAST_LEFT * whole).sqrt());
        }
        let given = model.scaled(setup.unit() * setup.unit());
        Self { parameters, of_logdet, of_quadratic, information, error_bound, roundings, scatter }
            .divided(|index| given.unit(index))
    }

    /// Divides each derivative by a number, as if its parameter were multiplied by that.
    pub fn divided(mut self, by_parameter: impl Fn(usize) -> f64) -> Self {
        let units: Vec<_> = self.parameters.iter().map(|&index| by_parameter(index)).collect();
        for (row, unit) in units.iter().enumerate() {
            self.of_logdet[row] /= unit;
            self.of_quadratic[row] /= unit;
            if let Some(rounding) = self.roundings.get_mut(row) {
                *rounding = (*rounding / unit).min(f64::MAX);
            }
            self.information[row]
                .iter_mut()
                .zip(&units)
                .for_each(|(entry, other)| *entry = *entry / unit / other);
        }
        // A singular information may have had a factor by the luck of its rounding. The bound is in its terms, and so means nothing.
        let count = units.len();
        self.error_bound.take_if(|_| SmallFactor::new(count, count, |r, c| self.information[r][c]).is_none());
        self
    }

    /// False also for anything that is not a number.
    pub fn is_finite(&self) -> bool {
        let numbers = self.information.iter().chain([&self.of_logdet, &self.of_quadratic]);
        numbers.flatten().all(|number| number.is_finite())
    }
}

/// The directions that the likelihood integrates out.
struct Removed<'a> {
    effects: &'a [Direction],
    /// None but under REML.
    mean: &'a [Direction],
    /// Those of the effects' variances among the gradient's parameters.
    places: Vec<usize>,
    /// Whether the probed forms lack a part of the derivatives by a scale.
    is_partial: bool,
}

/// Adds up the errors along combinations of the parameters that are each one standard error long. `entry_errors` has
/// the error of each derivative's entries, as a multiple of the covariance's, and `sum_errors` what its expansions and the
/// rounding of its sums can do. If the last parameter is a shift, `shift_error` bounds the error of the derivative by it.
fn error_bound(
    checked: &Checked,
    sums: &DerivativeSums,
    probed: &Probed,
    Removed { effects, mean: removed, places, is_partial }: Removed,
    information: &[Vec<f64>],
    ([entry_errors, sum_errors], shift_error): ([&[f64]; 2], Option<f64>),
) -> Option<f64> {
    let count = information.len();
    let factor = SmallFactor::new(count, count, |r, c| information[r][c])?;
    let unrestricted =
        if removed.is_empty() && !is_partial { information.to_vec() } else { probed.information(effects).0 };
    // The effects take their span out of the error of `U U'`, but not out of that of an inverse by tiles (Lemma 30).
    let without_effects = (!effects.is_empty()).then(|| probed.information(&[]).0.concat());
    let (mut excess, mut squares, mut unprojected) = (0.0, 0.0, 0.0);
    for nth in 0..count {
        let mut combination = factor.backward((0..count).map(|row| f64::from(row == nth)).collect());
        let of_shift =
            shift_error.map_or(0.0, |error| error * std::mem::take(&mut combination[count - 1]).abs());
        // `|B|^2 / 2`, which is 1 but for what REML takes off the information.
        let half_square = form(&unrestricted.concat(), &combination, &combination).max(1.0);
        excess += half_square - 1.0;
        if let Some(information) = &without_effects {
            let mut traced = combination.clone();
            places.iter().for_each(|&place| traced[place] = 0.0);
            unprojected += form(information, &traced, &traced).max(1.0) - 1.0;
        }
        // `x` is off by `U inv(I + F) z`, so `x'Dx / 2` is off by `z'Bw` and a square.
        let of_direction = |along: &Direction| {
            let z = checked.solution_error(along);
            z * PROBE_MARGIN * probed.image(&combination, along, effects)
                + z * z * (half_square / 2.0).sqrt()
                + probed.coefficients_effect(checked, &combination, along)
        };
        let interpolated: f64 = effects
            .iter()
            .chain(removed)
            .chain([&checked.residual])
            .map(|along| checked.interpolation_in_derivatives(sums, along))
            .sum();
        let of_parameter = |(weight, error): (&f64, &f64)| {
            weight.abs() * (error * checked.effect_of_entries() + interpolated)
        };
        let rounding: f64 =
            combination.iter().zip(entry_errors).filter(|(_, error)| **error > 0.0).map(of_parameter).sum();
        let rounding =
            rounding + combination.iter().zip(sum_errors).map(|(by, error)| by.abs() * error).sum::<f64>();
        squares +=
            (removed.iter().chain([&checked.residual]).map(of_direction).sum::<f64>() + rounding + of_shift)
                .powi(2);
    }
    let traces = checked.inverse_error(sums) * ((1.0 + excess) / 2.0).sqrt();
    let by_tiles =
        (checked.inverse_error(sums) - checked.factors_inverse_error()) * (unprojected / 2.0).sqrt();
    Some(traces + by_tiles + squares.sqrt()).filter(|bound| bound.is_finite())
}
