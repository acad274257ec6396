//! The coordinates that the optimizer moves in, chosen to make the likelihood nearly quadratic.
//!
//! The data pin down the field's spectral density at the finest scale that they resolve, almost regardless of the other
//! parameters, whereas the variance bends along a narrow ridge with them. So the coordinates are the logarithm of that
//! density (the *amplitude*), that of the range, each shape parameter on its own scale, and the logarithm of the
//! nugget plus an offset. The finest scale and the offset are [chosen afresh](Space::centre_on) at each best point.
//!
//! An anisotropic model has a geometric mean of its ranges in place of each range. Its ratio and angle are the polar
//! coordinates of a point whose Cartesian ones are searched, as an angle means nothing where the ratio is 1.
//!
//! The coordinates of a scale are the coefficients of its [orthogonal](Orthogonal) terms.
//!
//! `libm` gives the same bits on every machine, which the platform's functions do not.

use std::sync::Arc;

use api::{Error, Optimize, invalid};
use covariance::{Extension, Model, Parameter, Role, Search, Transform};
use geometry::Anisotropy;
use itertools::{Itertools, izip};
use libm::{exp, log, pow};

use super::components::{self, Freedom, LONGEST_RANGE};
use super::orthogonal::Orthogonal;
use super::quadratic::{Quadratic, Room};
use super::scales::Scales;
use super::shift::Shifts;
use super::surplus::Surplus;
use super::value::{Scale, Value};

/// The likelihood is about this much more sensitive to the logarithm of a shape than to the rest.
pub const LOG_SHAPE_WEIGHT: f64 = 2.0;
/// The length of the axis of a shape that is searched on its own scale.
const PLAIN_SHAPE_LENGTH: f64 = 4.0;
/// On evenly scattered sites, the field is as strong as the nugget where that is this many times the density.
const DROWNING_NOISE: f64 = 11.0;
/// The first guess at the nugget, in the same units. The first offset is a fifth of it.
const FIRST_NOISE: f64 = 0.5;
/// The offset is at least this share of the nugget, so that no nugget is a few steps away and not at infinity.
const LEAST_OFFSET: f64 = 0.01;
/// The least nugget over the sill that is tried at first, which keeps the matrix positive definite.
const LEAST_RATIO: f64 = 1e-8;
/// Within the domain of a variance, with room for an evaluation at another scale.
const VARIANCES: (f64, f64) = (1e-98, 1e98);
/// The ratio that a search starts from at most. At 1 the derivative by a free angle vanishes, and it would never leave.
const ROUNDEST_START: f64 = 0.99;
/// The same where a climb goes on from an isotropic peak, and must lose next to nothing.
const ROUNDEST: f64 = 1.0 - 1e-6;
/// The handicap of two fields that have traded places, if each has this share of the sill.
const TRADED: (f64, f64) = (2.0, 0.1);
/// A field has vanished if the information on the logarithm of its variance is less than this.
const VANISHED: f64 = 0.01;
/// A smoothness is sought down to this share of the least that a survey starts from. So rough a field stands in for a nugget.
const ROUGHER: f64 = 0.01;
/// Rows are as good as uncorrelated below this correlation.
const UNCORRELATED: f64 = 1e-4;
/// The step of the differences that take a gradient from parameters to coordinates.
const DIFFERENCE: f64 = 1e-4;
/// And the shortest that it gets near isotropy.
const LEAST_DIFFERENCE: f64 = 1e-13;

/// The models that one search may try.
#[derive(Clone, Debug)]
pub struct Space {
    /// The user's start, completed by a guess. It holds the values that are fixed.
    pub guess: Model,
    pub scale: Scale,
    axes: Vec<Axis>,
    orthogonal: Orthogonal,
    spacing: f64,
    /// Only for a model of logarithms.
    shifts: Option<Shifts>,
    /// The square of the frequency at which the density is taken, in units of one over two spacings. At most 1.
    pivot: f64,
    /// The least nugget over the sill. A climb lowers it where the data ask for less, and raises it above refused points.
    pub floor: f64,
    /// Whether the likelihood grows without limit as the nugget falls. The floor then stays.
    pub is_unbounded: bool,
    /// Whether two fields that trade places have a [handicap](Self::handicap).
    pub keeps_order: bool,
    /// The axes of the ratio and the angle, if both are free.
    pub polar: Option<[usize; 2]>,
    /// Whether the models near isotropy form a cone, and not a plane. They do if a ratio below 1 also changes something
    /// that no free parameter can undo: the mean range against a fixed one, or against the range along a third axis.
    pub is_conical: bool,
}

/// The coordinate that stands for one free parameter.
#[derive(Clone, Copy, Debug)]
struct Axis {
    /// The parameter's place in the model.
    parameter: usize,
    /// Only a shift's and the four roles of a plain model occur: a parameter with any other is searched as a shape is. A shape's
    /// interval is stretched to hold the start.
    role: Role,
    /// For the nugget, this is the logarithm of the offset.
    lower: f64,
    upper: f64,
}

/// An evaluated model, in the coordinates of a space.
#[derive(Clone, Debug)]
pub struct Point {
    pub x: Vec<f64>,
    pub value: Value,
    /// With Fisher's information as its curvature.
    pub local: Quadratic,
}

/// What a transformed shape is multiplied by, to give its coordinate.
fn weight(search: Search) -> f64 {
    match search.transform {
        Transform::Offset(_) => 1.0,
        Transform::Log => LOG_SHAPE_WEIGHT,
        Transform::Identity => PLAIN_SHAPE_LENGTH / (search.most - search.least),
    }
}

/// The range in a typical direction, over the longest.
fn typical(model: &Model) -> f64 {
    model.metric().anisotropy.map_or(1.0, |it| it.ratio.sqrt())
}

/// The larger Cartesian coordinate of an anisotropy at this angle, over its distance from isotropy.
fn larger_share(angle: f64) -> f64 {
    let (sin, cos) = libm::sincos(2.0 * angle.to_radians());
    sin.abs().max(cos.abs())
}

impl Freedom for Space {
    fn is_free(&self, name: &str) -> bool {
        self.axis(name).is_some()
    }

    fn holding(&self, other: &Model) -> Model {
        self.holding(other)
    }

    fn stretch(&self, model: &Model) -> f64 {
        self.stretch(model)
    }
}

impl Space {
    pub fn new(scales: &Scales, options: &Optimize) -> Result<Self, Error> {
        let (fixed, start) = (&options.fixed, &options.start);
        if scales.mean_square == 0.0 {
            let why =
                if options.mean.is_some() { "the mean explains every value" } else { "every value is zero" };
            return Err(invalid(format!("{why}, so there is nothing to fit")));
        }
        if scales.mean_square == f64::MIN_POSITIVE {
            return Err(invalid("the values are so small that their squares underflow; rescale them"));
        }
        if scales.diameter == 0.0 && fixed.get("range").is_none() {
            return Err(invalid(
                "all rows are at one site, which shows no range; fix the range, or add sites",
            ));
        }
        let plain =
            options.model()?.with("variance", scales.mean_square).with("range", scales.diameter / 15.0);
        let guess = components::of(&plain).try_fold(plain, |guess, it| it.start(guess, scales, fixed))?;
        let guess = guess.with_some(start.iter().chain(fixed.iter())).map_err(invalid)?;
        let orthogonal = scales.of_scale.orthogonal(&guess, fixed);
        let has_start = start.iter().any(|(name, _)| name.starts_with("scale_"));
        let guess = if has_start { guess } else { orthogonal.parameters(&guess) };
        guess.validate().map_err(invalid)?;
        let at_start = orthogonal.coordinates(&guess);

        let scale = Scale::new(options, scales.sites);
        let is_conical =
            !scales.is_planar || ["range", "range2"].iter().any(|name| fixed.get(name).is_some());
        let mut space = Self {
            guess,
            scale,
            axes: Vec::new(),
            orthogonal,
            spacing: scales.spacing.median,
            shifts: scales.shifts.clone(),
            pivot: 1.0,
            floor: LEAST_RATIO,
            is_unbounded: scales.is_unbounded,
            keeps_order: ["range", "range2"].iter().all(|name| fixed.get(name).is_none()),
            polar: None,
            is_conical,
        };
        let nugget = guess.variance() * (FIRST_NOISE * space.density(&guess)).max(10.0 * LEAST_RATIO);
        if fixed.get("nugget").or(start.get("nugget")).is_none() {
            space.guess = guess.with("nugget", nugget);
        }
        let all = izip!(guess.parameters(), guess.names(), at_start.values()).enumerate();
        let is_idle = |its: &Parameter| matches!(its.role, Role::Angle(_)) && fixed.get("ratio") == Some(1.0);
        for (parameter, (its, _, &value)) in
            all.filter(|(_, (its, name, _))| fixed.get(name).is_none() && !is_idle(its))
        {
            let as_shape = |it: Search| {
                let share = if is_smoothness(&guess, parameter) { ROUGHER } else { 1.0 };
                let it = Search { least: (share * it.least).min(value), most: it.most.max(value), ..it };
                (Role::Shape(it), [it.least, it.most].map(|end| weight(it) * it.transform.forward(end)))
            };
            let (role, [lower, upper]) = match its.role {
                Role::Variance if parameter == 0 => (its.role, [f64::NEG_INFINITY, f64::INFINITY]),
                Role::Range => {
                    let shares = components::of(&guess).map(|it| it.share_of_least_range(&guess, scales));
                    let least = scales.spacing.least_range() * shares.product::<f64>();
                    let ends = [value.min(least), value.max(scales.diameter * LONGEST_RANGE)];
                    (its.role, ends.map(log))
                }
                Role::Nugget => (its.role, [log(nugget / 5.0), f64::INFINITY]),
                Role::Shift => (its.role, space.shifts().bounds(value)),
                role => {
                    let stated = || components::of(&guess).find_map(|it| it.search(its, value, scales));
                    let search =
                        space.orthogonal.search(its, value).or_else(|| role.search()).or_else(stated);
                    as_shape(search.expect("a component has bounds for its parameters"))
                }
            };
            space.axes.push(Axis { parameter, role, lower, upper });
        }
        if let (Some(ratio), Some(angle)) = (space.axis("ratio"), space.axis("angle")) {
            // The square grows only for a start outside it, so that a fit from another's estimates has the same bounds.
            let Role::Ratio(search) = guess.role(space.axes[ratio].parameter) else {
                unreachable!("it is the ratio")
            };
            let start = guess.metric().anisotropy.expect("it has both parameters");
            let most = f64::max(-log(search.least), -log(start.ratio) * larger_share(start.angle));
            for axis in [ratio, angle] {
                (space.axes[axis].lower, space.axes[axis].upper) = (-most, most);
            }
            space.polar = Some([ratio, angle]);
            space.guess = space.guess.with("ratio", start.ratio.min(ROUNDEST_START));
        }
        Ok(space)
    }

    /// Suits the coordinates to the neighbourhood of a value. Earlier coordinates then mean nothing.
    ///
    /// The finest scale is that of the sites' spacing, or where the nugget drowns the field. The nugget plus its offset
    /// is `tr Q / tr Q^2`, for the inverse matrix `Q`: the variance of those contrasts that tell about the nugget.
    pub fn centre_on(&mut self, Value { model, gradient, .. }: &Value) {
        let (excess, stretch) = (self.excess(model), self.unit_of_variances(model));
        if let Some(axis) = self.axes.iter_mut().find(|axis| axis.role == Role::Nugget) {
            let at = gradient.parameters.iter().position(|&it| it == axis.parameter).expect("it is free");
            let offset = gradient.of_logdet[at] / (2.0 * gradient.information[at][at]) - excess;
            let offset = offset.max(LEAST_OFFSET * model.nugget()).min(model.sill() + model.nugget());
            axis.lower = log(offset / stretch);
        }
        let (smoothness, square) = self.spectrum(model);
        let at_zero = DROWNING_NOISE * smoothness * square * model.variance() / model.nugget();
        self.pivot = ((pow(at_zero, 1.0 / (smoothness + 1.0)) - 1.0) / square).clamp(0.0, 1.0);
    }

    /// The place in the model of each axis's parameter. These are all that are not fixed, but an isotropic
    /// model's angle.
    pub fn parameters(&self) -> Vec<usize> {
        self.axes.iter().map(|axis| axis.parameter).collect()
    }

    /// The model at `x`.
    pub fn model(&self, x: &[f64]) -> Model {
        let mut values = self.guess.values().to_vec();
        if let Some(axes) = self.polar {
            let ([a, b], [ratio, angle]) =
                (axes.map(|axis| x[axis]), axes.map(|axis| self.axes[axis].parameter));
            values[ratio] = exp(-libm::hypot(a, b));
            values[angle] = (libm::atan2(b, a).to_degrees() / 2.0).rem_euclid(180.0);
        }
        // A range depends on the ratio, the density on the range and the shape, and the nugget on the variance.
        let others = (0..x.len()).filter(|axis| self.polar.is_none_or(|pair| !pair.contains(axis)));
        let turn = |&axis: &usize| match self.axes[axis].role {
            Role::Range => 1,
            Role::Variance | Role::Nugget => 2,
            _ => 0,
        };
        for (axis, x) in others.sorted_by_key(turn).map(|axis| (&self.axes[axis], x[axis])) {
            let model = self.guess.with_values(&values);
            values[axis.parameter] = match axis.role {
                Role::Variance => (exp(x) / self.density(&model)).clamp(VARIANCES.0, VARIANCES.1),
                Role::Range => exp(x) / typical(&model),
                Role::Shape(it) => it.transform.inverse(x / weight(it)).clamp(it.least, it.most),
                Role::Shift => self.shifts().at(x),
                _ => {
                    let excess = exp(axis.lower) * libm::expm1(x - axis.lower).max(0.0);
                    (self.floor * model.sill() + excess).min(VARIANCES.1)
                }
            };
        }
        let model = self.orthogonal.parameters(&self.guess.with_values(&values));
        self.with_variances_times(&model, self.unit_of_variances(&model))
    }

    /// See [`Shifts::stretch`]. It is 1 for a model of the values themselves.
    pub fn stretch(&self, model: &Model) -> f64 {
        self.shifts.as_ref().map_or(1.0, |shifts| shifts.stretch(model))
    }

    /// See [`Shifts::surplus`].
    pub fn surplus(&self) -> Option<&Arc<Surplus>> {
        self.shifts.as_ref()?.surplus.as_ref()
    }

    /// What climbs, tests and intervals go by: an evaluation with any [`Surplus`] added.
    pub fn as_searched(&self, evaluated: Value) -> Value {
        match self.surplus() {
            Some(surplus) => surplus.added_to(evaluated),
            None => evaluated,
        }
    }

    /// The size of any [`Surplus`] at this model.
    pub fn surplus_at(&self, model: &Model) -> Option<f64> {
        Some(self.surplus()?.at(model.shift()?))
    }

    /// A searched value with the log-likelihood that an evaluation gives, which is the one to report.
    pub fn as_evaluated(&self, searched: &Value) -> Value {
        Value {
            loglik: searched.loglik - self.surplus_at(&searched.model).unwrap_or(0.0),
            ..searched.clone()
        }
    }

    /// What a free variance is divided by to give its coordinate.
    fn unit_of_variances(&self, model: &Model) -> f64 {
        if self.axes.iter().any(|axis| axis.role == Role::Shift) { self.stretch(model) } else { 1.0 }
    }

    /// The model with its free variances multiplied by `factor`.
    fn with_variances_times(&self, model: &Model, factor: f64) -> Model {
        let (mut values, scaled) = (model.values().to_vec(), model.scaled(factor));
        self.axes.iter().for_each(|axis| values[axis.parameter] = scaled.values()[axis.parameter]);
        model.with_values(&values)
    }

    /// Only a model of logarithms has them.
    pub fn shifts(&self) -> &Shifts {
        self.shifts.as_ref().expect("only a model of logarithms has a shift")
    }

    /// The coordinates of a model, brought within the bounds.
    pub fn coordinates(&self, model: &Model) -> Vec<f64> {
        let model = self.with_variances_times(model, self.unit_of_variances(model).recip());
        let model = &self.orthogonal.coordinates(&model);
        let coordinate = |(nth, axis): (usize, &Axis)| {
            let value = model.values()[axis.parameter];
            let x = match axis.role {
                _ if self.polar.is_some_and(|pair| pair.contains(&nth)) => {
                    let Anisotropy { ratio, angle } =
                        model.metric().anisotropy.expect("it has both parameters");
                    let (sin, cos) = libm::sincos(2.0 * angle.to_radians());
                    -log(ratio) * if matches!(model.role(axis.parameter), Role::Ratio(_)) { cos } else { sin }
                }
                Role::Variance => log(value * self.density(model)),
                Role::Range => log(value * typical(model)),
                Role::Shape(it) => weight(it) * it.transform.forward(value),
                Role::Shift => self.shifts().coordinate(value),
                _ => axis.lower + libm::log1p(self.excess(model).max(0.0) / exp(axis.lower)),
            };
            x.max(axis.lower).min(axis.upper)
        };
        self.axes.iter().enumerate().map(coordinate).collect()
    }

    /// The model here that is most like `other`, which may have other values where this space's are fixed.
    pub fn nearest(&self, other: &Model) -> Model {
        self.model(&self.coordinates(other))
    }

    /// `other`, but for the values that are fixed here. The free terms of a scale make up for those as far as they can.
    pub fn holding(&self, other: &Model) -> Model {
        let with_free = |other: &Model| {
            let mut values = self.guess.values().to_vec();
            self.axes.iter().for_each(|axis| values[axis.parameter] = other.values()[axis.parameter]);
            self.guess.with_values(&values)
        };
        match with_free(other) {
            held if held.scale() == other.scale() => held,
            _ => self.orthogonal.parameters(&with_free(&self.orthogonal.coordinates(other))),
        }
    }

    /// The same covariance with a free angle from 0 to 180. Beside a fixed ratio it is searched beyond those, without a jump.
    pub fn reported(&self, model: &Model) -> Model {
        let angle = self.axis("angle").and(model.metric().anisotropy).map(|it| it.angle);
        angle.map_or(*model, |angle| model.with("angle", angle.rem_euclid(180.0)))
    }

    /// Where a climb from `other` starts. The floor goes if it would keep that model out.
    pub fn enter(&mut self, other: &Model) -> Model {
        let mut model = self.holding(other);
        if model.nugget() < self.floor * model.sill() / 2.0 && !self.is_unbounded {
            self.floor = 0.0;
        }
        if let (Some(_), Some(Anisotropy { ratio, .. })) = (self.polar, model.metric().anisotropy) {
            model = model.with("ratio", ratio.min(ROUNDEST));
        }
        self.nearest(&model)
    }

    /// The same covariance with its two fields exchanged, if this space allows that and the guess has them the other way
    /// round. So the second field is the longer, unless the user has chosen otherwise.
    pub fn exchanged(&self, model: &Model) -> Option<Model> {
        let (first, second) = model.fields().collect_tuple().filter(|_| self.is_reversed(model))?;
        let named = |field: Model, names: [&'static str; 3]| names.into_iter().zip(field.values().to_vec());
        let lag = model.metric().speed.map(|[_, lag]| ("time_range", lag * second.range() / first.range()));
        let values = named(second, ["variance", "range", "smoothness"])
            .chain(named(first, ["variance2", "range2", "smoothness2"]));
        let other = model.with_some(values.chain(lag)).ok()?;
        (self.holding(&other) == other && other.validate().is_ok()).then_some(other)
    }

    /// By how much a model must beat the others. With `smoothness2` fixed, say, the fields can trade places and fit about as
    /// well, but the user meant that value for the longer one.
    pub fn handicap(&self, model: &Model) -> f64 {
        let has_both = || model.fields().all(|field| field.variance() > TRADED.1 * model.sill());
        let has_traded = self.keeps_order && self.is_reversed(model) && has_both();
        if has_traded && self.exchanged(model).is_none() { TRADED.0 } else { 0.0 }
    }

    /// Whether it has two fields, and the longer is the shorter of the guess.
    fn is_reversed(&self, model: &Model) -> bool {
        let falls = |it: &Model| it.fields().tuple_windows().any(|(a, b)| a.range() > b.range());
        falls(model) != falls(&self.guess)
    }

    /// The axis of the parameter with this name, unless that is fixed.
    pub fn axis(&self, name: &str) -> Option<usize> {
        self.axes.iter().position(|axis| self.guess.index(name) == Ok(axis.parameter))
    }

    /// The least ratio that it has at this angle.
    pub fn least_ratio(&self, angle: f64) -> f64 {
        match (self.polar, self.axis("ratio")) {
            (Some([axis, _]), _) => exp(self.axes[axis].lower / larger_share(angle)),
            (None, Some(axis)) => exp(self.axes[axis].lower / LOG_SHAPE_WEIGHT),
            (None, None) => self.guess.metric().anisotropy.map_or(1.0, |it| it.ratio),
        }
    }

    /// The least nugget that is tried near a value, in standard errors of the nugget. Zero if it cannot be lowered.
    pub fn floor_in_errors(&self, Value { model, gradient, .. }: &Value) -> f64 {
        let nugget = self.axes.iter().find(|axis| axis.role == Role::Nugget && !self.is_unbounded);
        let at = nugget.and_then(|axis| gradient.parameters.iter().position(|&it| it == axis.parameter));
        at.map_or(0.0, |at| self.floor * model.sill() * gradient.information[at][at].sqrt())
    }

    /// Of the nugget over the least that is tried.
    fn excess(&self, model: &Model) -> f64 {
        model.nugget() - self.floor * model.sill()
    }

    /// How far a step from `x` may go, within the bounds and within `radius` along every axis.
    pub fn room(&self, x: &[f64], radius: f64) -> Room {
        let room =
            |(axis, x): (&Axis, _)| (f64::max(axis.lower - x, -radius), f64::min(axis.upper - x, radius));
        self.axes.iter().zip(x).map(room).collect()
    }

    /// The same room without the bounds that only the search has: any range could be longer, and any ratio or smoothness less.
    pub fn widened(&self, mut room: Room, radius: f64) -> Room {
        for (axis, room) in self.axes.iter().zip(&mut room).filter(|(_, room)| room.0 < room.1) {
            match self.guess.role(axis.parameter) {
                Role::Range | Role::TimeRange | Role::Variance | Role::Effect | Role::Shift => {
                    room.1 = radius
                }
                Role::Ratio(_) if self.polar.is_none() => room.0 = -radius,
                Role::Ratio(_) | Role::Angle(_) | Role::Scale(_) => *room = (-radius, radius),
                Role::Shape(_) if is_smoothness(&self.guess, axis.parameter) => room.0 = -radius,
                Role::Shape(_) | Role::Nugget => {}
            }
        }
        room
    }

    /// For each axis, the derivative of every parameter along it.
    pub fn jacobian(&self, x: &[f64]) -> Vec<Vec<f64>> {
        let along = |(axis, (down, up)): (usize, (f64, f64))| {
            let [below, above] = [down, up].map(|by| {
                let mut x = x.to_vec();
                x[axis] += by;
                self.model(&x)
            });
            let slope = |(parameter, above, below): (&Parameter, &f64, &f64)| match parameter.role {
                Role::Angle(_) => libm::remainder(above - below, 180.0) / (up - down),
                _ => (above - below) / (up - down),
            };
            izip!(above.parameters(), above.values(), below.values()).map(slope).collect()
        };
        let mut room = self.room(x, DIFFERENCE);
        if let Some([a, b]) = self.polar {
            // The ratio and the angle have no derivative at isotropy, so the differences keep well away from it.
            let most = (libm::hypot(x[a], x[b]) / 100.0).max(LEAST_DIFFERENCE);
            for axis in [a, b] {
                room[axis] = (room[axis].0.max(-most), room[axis].1.min(most));
            }
        }
        // Along the shift's axis, its effect and that of the variances all but cancel. A one-sided difference is too rough for that.
        self.axis("shift").inspect(|&axis| room[axis] = (-DIFFERENCE, DIFFERENCE));
        room.into_iter().enumerate().map(along).collect()
    }

    /// Whether two points lie on different sides of a cone's tip: more than 60 degrees apart, as seen from it.
    pub fn straddles_tip(&self, x: &[f64], y: &[f64]) -> bool {
        let Some([a, b]) = self.polar.filter(|_| self.is_conical) else { return false };
        x[a] * y[a] + x[b] * y[b] <= libm::hypot(x[a], x[b]) * libm::hypot(y[a], y[b]) / 2.0
    }

    /// Takes a value's gradient and information into these coordinates.
    pub fn point(&self, value: Value) -> Point {
        let (x, known) = (self.coordinates(&value.model), &value.gradient);
        let among_known = |row: Vec<f64>| known.parameters.iter().map(|&parameter| row[parameter]).collect();
        let jacobian: Vec<Vec<f64>> = self.jacobian(&x).into_iter().map(among_known).collect();
        let form =
            |a: &[f64], b| a.iter().zip(&known.information).map(|(a, row)| a * tile::dot(row, b)).sum();
        let of_loglik = known.of_loglik();
        let local = Quadratic {
            gradient: jacobian.iter().map(|row| tile::dot(row, &of_loglik)).collect(),
            curvature: jacobian.iter().map(|a| jacobian.iter().map(|b| form(a, b)).collect()).collect(),
        };
        Point { x, value, local }
    }

    /// The smoothness of the Matérn that is most like the model, and the square of its range in units of two spacings.
    fn spectrum(&self, model: &Model) -> (f64, f64) {
        let range = model.range() * typical(model) / (2.0 * self.spacing);
        (model.family().smoothness(model.shape()), range * range)
    }

    /// That Matérn's spectral density in the plane at the pivot, over its variance and up to a constant.
    fn density(&self, model: &Model) -> f64 {
        let (smoothness, square) = self.spectrum(model);
        (smoothness * square * pow(1.0 + square * self.pivot, -(smoothness + 1.0))).max(1e-200)
    }

    /// Which bound of an axis `x` is on: -1 for the lower, 1 for the upper, or neither.
    pub fn bound(&self, x: &[f64], axis: usize) -> Option<f64> {
        const ROUNDING: f64 = 1e-12;
        let (down, up) = self.room(x, 1.0)[axis];
        (-down < ROUNDING).then_some(-1.0).or((up < ROUNDING).then_some(1.0))
    }

    /// A warning for each field whose variance is within a small part of its standard error of zero.
    pub fn vanished_fields(&self, peak: &Point) -> Vec<String> {
        let warning = |name| {
            let axis = self.axis(name).filter(|&axis| self.bound(&peak.x, axis).is_none())?;
            let meaning = if self.guess.has(Extension::Nested) {
                "one field may be enough"
            } else {
                "the sites look uncorrelated"
            };
            (peak.local.curvature[axis][axis] < VANISHED)
                .then(|| format!("the {name} is next to zero: {meaning}"))
        };
        ["variance", "variance2"].into_iter().filter_map(warning).collect()
    }

    /// A warning for each range that is on no bound, but so short that the closest sites are uncorrelated. The likelihood is
    /// level there, so a climb stops short of the bound. One more step from the `model` would end at `x`.
    pub fn short_ranges(&self, x: &[f64], model: &Model, scales: &Scales) -> Vec<String> {
        let warning = |(field, name): (Model, &str)| {
            self.axis(name).filter(|&axis| self.bound(x, axis).is_none())?;
            let apart = scales.spacing.least / field.range();
            (field.family().correlation(field.shape(), apart * apart) < UNCORRELATED).then(|| {
                format!(
                    "the {name} is far below the spacing of the sites: in that field they look uncorrelated"
                )
            })
        };
        model.fields().zip(["range", "range2"]).filter_map(warning).collect()
    }

    /// A warning for each bound that `x` is on, which is at this `value` or beside it.
    pub fn bounds_met(&self, x: &[f64], value: &Value) -> Vec<String> {
        let warning = |(nth, axis): (usize, &Axis)| {
            let is_low = self.bound(x, nth)? < 0.0;
            if self.polar.is_some_and(|pair| pair.contains(&nth)) {
                return Some(
                    "the ratio is at its lower bound: the field hardly varies along one direction".into(),
                );
            }
            let parameter = self.guess.parameters().nth(axis.parameter)?;
            let meaning = match parameter.role {
                _ if let Some(its) =
                    components::of(&self.guess).find_map(|it| it.meaning_of_bound(parameter, is_low)) =>
                {
                    its
                }
                Role::Range if is_low => ": the sites look uncorrelated",
                Role::Range => ": the data may have a trend or an offset",
                Role::Nugget if self.floor_in_errors(value) > 1.0 => {
                    ": the search could try no smaller one beside so large a variance"
                }
                Role::Nugget => ": the data show no measurement error, or repeat rows",
                Role::Shift => self.shifts().meaning_of_bound(is_low),
                _ => "",
            };
            let (name, end) =
                (self.guess.names().nth(axis.parameter)?, if is_low { "lower" } else { "upper" });
            Some(format!("the {name} is at its {end} bound{meaning}"))
        };
        self.axes.iter().enumerate().filter_map(warning).collect()
    }
}

pub fn is_smoothness(model: &Model, index: usize) -> bool {
    model.names().nth(index).is_some_and(|name| name.starts_with("smoothness"))
}

/// `x + share * step`.
pub fn moved(x: &[f64], step: &[f64], share: f64) -> Vec<f64> {
    x.iter().zip(step).map(|(x, step)| x + share * step).collect()
}
