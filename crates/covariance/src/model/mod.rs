//! A family of covariances, with a value for each of its parameters.

mod effects;
mod nuggets;
mod scale;

use std::fmt::{self, Debug, Display};

use geometry::{Anisotropy, Metric};
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::nuggets::Nuggets;
use self::scale::ScaleTerms;
use crate::family::matern::Matern;
use crate::scale::{PREFIX, ScaleError};
use crate::{
    Domain, EFFECT_VARIANCE, Extension, FAMILIES, Family, Parameter, Role, Transformation, slopes,
    transformation,
};

/// The generator's tables end at a tenth of this distance, in ranges.
const LEAST_IN_RANGES: f64 = 1e-149;
/// Below this range no placed sites can be so near. All such models have one resolution, so that they can share a placement.
const USUAL_RANGE: f64 = 1e19;

/// `variance * correlation(distance / range)`, plus `nugget` on the diagonal.
///
/// The parameters have one order, which values, gradients and tables all follow: `variance`, `range`, the
/// family's shape, `nugget`, those of any [extensions](Extension), any `effect_variance`, any further nuggets, the variances of any slopes,
/// those of any [scale](crate::Scale), and that of any [`Transformation`].
/// Values are not checked until [`validate`](Self::validate).
#[derive(Clone, Copy)]
pub struct Model {
    family: &'static dyn Family,
    /// Which of [`Extension::ALL`] it has.
    extensions: [bool; Extension::ALL.len()],
    has_effects: bool,
    /// How many of the [further nuggets](nuggets::FURTHER) it has.
    further_nuggets: u8,
    /// How many coefficients [vary over the map](slopes).
    slopes: u8,
    scale: ScaleTerms,
    transformation: Option<Transformation>,
    values: [f64; Model::MOST_PARAMETERS],
}

/// Why some names and numbers are not a model.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ModelError {
    /// No family has this name.
    #[error(
        "covariance `{0}` is unknown; choose one of {families}, or any of {extensions}, with commas between",
        families = FAMILIES.iter().map(|it| it.name()).join(", "),
        extensions = Extension::ALL.map(Extension::name).join(", ")
    )]
    UnknownFamily(String),
    /// It cannot have so many nuggets.
    #[error(
        "`nugget_by` may have up to {} levels; join some, or give each row's known error variance as `noise`",
        geometry::MOST_KINDS
    )]
    Nuggets,
    /// It cannot have so many slopes.
    #[error("a model may have up to {} `slopes`; drop some", geometry::MOST_SLOPES)]
    Slopes,
    /// It is of panels, and can have none.
    #[error(
        "`slopes` do not go with `network`, `separable` or two pollutants; use `spacetime` or `replicate`, and one pollutant"
    )]
    SlopesOfPanels,
    /// It is bivariate, and the rows do not suit that.
    #[error("`bivariate` takes two pollutants, which are the levels of `nugget_by`, and no known `noise`")]
    Pollutants,
    /// It cannot have this scale.
    #[error(transparent)]
    Scale(#[from] ScaleError),
    /// One model cannot have both.
    #[error("the covariances `{}` and `{}` do not combine; choose one", .0.name(), .1.name())]
    Clash(Extension, Extension),
    /// The model has no parameter of this name.
    #[error("the covariance `{}` has no parameter `{name}`; it has {}", model.name(), model.names().join(", "))]
    UnknownParameter {
        /// The name given.
        name: String,
        /// A model of the family that was asked for.
        model: Box<Model>,
    },
    /// A shift was given to a model of the values themselves.
    #[error("parameter `shift` belongs to the transform `log`; ask for that transform, or drop the shift")]
    Untransformed,
    /// A parameter was given no value.
    #[error("parameter `{name}` is missing; the covariance `{}` needs {}", model.name(), model.names().join(", "))]
    Missing {
        /// Which parameter.
        name: String,
        /// A model of the family that was asked for.
        model: Box<Model>,
    },
    /// A parameter is outside its domain.
    #[error("parameter `{name}` is {value:?}, but must be {domain}")]
    Outside {
        /// Which parameter.
        name: String,
        /// What it was.
        value: f64,
        /// What it may be.
        domain: Domain,
    },
}

impl Model {
    /// The most parameters that a model may have. A fixed limit lets a model be copied like a number.
    pub const MOST_PARAMETERS: usize = 32;

    /// The Matérn model.
    pub fn matern(variance: f64, range: f64, smoothness: f64, nugget: f64) -> Self {
        Self::of(&Matern).with_values(&[variance, range, smoothness, nugget])
    }

    /// A model of this family with variance 1, range 1, no nugget, and the shape that a search starts from.
    pub fn of(family: &'static dyn Family) -> Self {
        Self::extended(family, Default::default())
    }

    fn extended(family: &'static dyn Family, extensions: [bool; Extension::ALL.len()]) -> Self {
        let mut model = Self {
            family,
            extensions,
            has_effects: extensions[Extension::Network as usize],
            further_nuggets: extensions[Extension::Bivariate as usize].into(),
            slopes: 0,
            scale: ScaleTerms::default(),
            transformation: None,
            values: [0.0; Model::MOST_PARAMETERS],
        };
        for (index, parameter) in model.parameters().enumerate() {
            model.values[index] = match parameter.role {
                Role::Nugget => 0.0,
                role => role.search().map_or(1.0, |search| search.start),
            };
        }
        model
    }

    /// [Such a model](Self::of) of the covariance that users call `name`: a family, or a list of extensions.
    pub fn named(name: &str) -> Result<Self, ModelError> {
        if let Some(&family) = FAMILIES.iter().find(|family| family.name() == name) {
            return Ok(Self::of(family));
        }
        let mut extensions = [false; Extension::ALL.len()];
        for part in name.split(',').map(str::trim).filter(|&part| part != Matern.name()) {
            let known = Extension::ALL.iter().position(|extension| extension.name() == part);
            extensions[known.ok_or_else(|| ModelError::UnknownFamily(part.into()))?] = true;
        }
        let model = Self::extended(&Matern, extensions);
        let clash = model.extensions().tuple_combinations().find(|&(a, b)| !a.goes_with(b));
        clash.map_or(Ok(model), |(a, b)| Err(ModelError::Clash(a, b)))
    }

    /// The same covariance as a model for another function of the values, with a shift of zero.
    pub fn transformed(mut self, transformation: Option<Transformation>) -> Self {
        self.transformation = None;
        let kept = self.values().len();
        self.values[kept..].fill(0.0);
        Self { transformation, ..self }
    }

    /// The function of the values that it is a model for, unless it is for the values themselves.
    pub fn transformation(&self) -> Option<Transformation> {
        self.transformation
    }

    /// What users call its covariance.
    pub fn name(&self) -> String {
        match self.extensions().map(Extension::name).join(",") {
            none if none.is_empty() => self.family.name().into(),
            names => names,
        }
    }

    /// A sentence or a few for users.
    pub fn description(&self) -> String {
        match self.extensions().map(Extension::description).join(" ") {
            none if none.is_empty() => self.family.description().into(),
            sentences => sentences,
        }
    }

    /// Whether it has this extension.
    pub fn has(&self, extension: Extension) -> bool {
        self.extensions[extension as usize]
    }

    /// Whether its rows have times.
    pub fn has_time(&self) -> bool {
        [Extension::Spacetime, Extension::Separable, Extension::Network].iter().any(|&it| self.has(it))
    }

    /// Whether it is a sum of [products](Self::terms) of a covariance in space and an exponential in time. One of
    /// two pollutants counts as that even without times, since only the method for panels has those.
    pub fn is_of_panels(&self) -> bool {
        [Extension::Separable, Extension::Network, Extension::Bivariate].iter().any(|&it| self.has(it))
    }

    /// Whether it has random effects that stay out of the matrix, so that their indicators or loadings are solved for.
    pub fn has_indicators(&self) -> bool {
        (self.has_effects || self.slopes > 0) && !self.is_of_panels()
    }

    /// The value of a parameter, if it has one of this name.
    pub fn value(&self, name: &str) -> Option<f64> {
        self.names().zip(self.values).find(|pair| pair.0 == name).map(|pair| pair.1)
    }

    /// The same covariance, as a model with random effects. If it had none, their variance is zero.
    pub fn with_effects(self) -> Self {
        let wider = Self { has_effects: true, values: [0.0; Self::MOST_PARAMETERS], ..self };
        wider.with_some(self.names().zip(self.values)).expect("it has all the parameters that it had")
    }

    /// The same covariance with at least so many nuggets, one for each kind of row. New ones are zero.
    pub fn with_kinds(self, kinds: usize) -> Result<Self, ModelError> {
        if kinds <= self.kinds() {
            return Ok(self);
        } else if self.has(Extension::Bivariate) {
            return Err(ModelError::Pollutants);
        } else if kinds > geometry::MOST_KINDS {
            return Err(ModelError::Nuggets);
        }
        let wider = Self { further_nuggets: kinds as u8 - 1, values: [0.0; Self::MOST_PARAMETERS], ..self };
        wider.with_some(self.names().zip(self.values))
    }

    /// The same covariance with at least so many coefficients that vary over the map. The variances of new ones are zero.
    pub fn with_slopes(self, slopes: usize) -> Result<Self, ModelError> {
        if slopes <= self.slopes() {
            return Ok(self);
        } else if self.is_of_panels() {
            return Err(ModelError::SlopesOfPanels);
        } else if slopes > geometry::MOST_SLOPES {
            return Err(ModelError::Slopes);
        }
        let wider = Self { slopes: slopes as u8, values: [0.0; Self::MOST_PARAMETERS], ..self };
        wider.with_some(self.names().zip(self.values))
    }

    /// How many of its coefficients vary over the map.
    pub fn slopes(&self) -> usize {
        self.slopes.into()
    }

    /// The same covariance with a scale of just these `terms`, and no centre. The parameters of new ones are zero.
    pub fn with_scale(self, terms: &[impl AsRef<str>]) -> Result<Self, ModelError> {
        let scale = ScaleTerms::new(&terms.iter().map(AsRef::as_ref).collect_vec())?;
        if scale.count > 0 && (self.is_of_panels() || self.has(Extension::Bivariate)) {
            return Err(ScaleError::Panel.into());
        }
        let other = Self { scale, values: [0.0; Self::MOST_PARAMETERS], ..self };
        other.with_some(self.names().zip(self.values).filter(|(name, _)| other.index(name).is_ok()))
    }

    /// The same with the values of those terms at which the scale is 1. With none, they are left to the rows.
    pub fn with_scale_centre(mut self, centre: &[f64]) -> Result<Self, ModelError> {
        let is_valid = centre.len() == self.scale.count && centre.iter().all(|it| it.abs() <= 1e100);
        if !is_valid && !centre.is_empty() {
            return Err(ScaleError::Centre(self.scale.count).into());
        }
        let padded = || std::array::from_fn(|term| centre.get(term).copied().unwrap_or(0.0));
        self.scale.centre = (!centre.is_empty()).then(padded);
        Ok(self)
    }

    /// The terms of its scale.
    pub fn scale_terms(&self) -> impl Iterator<Item = &str> {
        self.scale.names().map(|name| &name[PREFIX.len()..])
    }

    /// Their centre, if it has been given one.
    pub fn scale_centre(&self) -> &[f64] {
        self.scale.centre.as_ref().map_or(&[], |centre| &centre[..self.scale.count])
    }

    /// How many nuggets it has.
    pub fn kinds(&self) -> usize {
        1 + usize::from(self.further_nuggets)
    }

    /// The variance of its random effects, if it has those.
    pub fn effect_variance(&self) -> Option<f64> {
        self.value(EFFECT_VARIANCE.name)
    }

    fn extensions(&self) -> impl Iterator<Item = Extension> + Clone + use<> {
        Extension::ALL
            .into_iter()
            .zip(self.extensions)
            .filter_map(|(extension, has)| has.then_some(extension))
    }

    /// The independent fields that it is the sum of, each with no extension. The first has the nugget.
    pub fn fields(&self) -> impl Iterator<Item = Self> + use<> {
        let (first, rest) = self.values.split_at(self.family.shape().len() + 3);
        let second = self.has(Extension::Nested).then(|| Self::matern(rest[0], rest[1], rest[2], 0.0));
        [Self::of(self.family).with_values(first)].into_iter().chain(second)
    }

    /// Which of those the parameter at `index` belongs to, and its place there. One of the metric belongs to no field,
    /// and gets a number beyond theirs.
    pub fn field_of(&self, index: usize) -> (usize, usize) {
        match index.checked_sub(self.family.shape().len() + 3) {
            None => (0, index),
            Some(place) if place < 3 && self.has(Extension::Nested) => (1, place),
            Some(_) => (2, 0),
        }
    }

    /// How rows are to be placed, so that the fields depend only on their distance.
    pub fn metric(&self) -> Metric {
        let value = |name| self.value(name);
        let reach = |field: Self| field.range() * field.family.reach(field.shape()).sqrt();
        let longest = self.fields().map(|field| field.range()).fold(0.0, f64::max);
        Metric {
            anisotropy: value("ratio").zip(value("angle")).map(|(ratio, angle)| Anisotropy { ratio, angle }),
            speed: value("time_range").filter(|_| !self.is_of_panels()).map(|lag| [self.range(), lag]),
            // Rounded up to a power of sixteen, so that nearby models place replicates alike.
            reach: libm::scalbn(
                1.0,
                (libm::ilogb(self.fields().map(reach).fold(0.0, f64::max)) | 3).saturating_add(1),
            ),
            resolution: if longest < USUAL_RANGE { 0.0 } else { LEAST_IN_RANGES * longest },
            nuggets: if self.is_of_panels() { 1 } else { self.kinds() },
        }
    }

    /// Its family.
    pub fn family(&self) -> &'static dyn Family {
        self.family
    }

    /// Its parameters, in order.
    pub fn parameters(&self) -> impl Iterator<Item = &'static Parameter> + Clone + use<> {
        [&Parameter::VARIANCE, &Parameter::RANGE]
            .into_iter()
            .chain(self.family.shape())
            .chain([&Parameter::NUGGET])
            .chain(self.extensions().flat_map(Extension::parameters))
            .chain(self.has_effects.then_some(&EFFECT_VARIANCE))
            .chain(&nuggets::FURTHER[..self.further_nuggets.into()])
            .chain(&slopes::VARIANCES[..self.slopes.into()])
            .chain(&scale::PARAMETERS[..self.scale.count])
            .chain(self.transformation.into_iter().flat_map(Transformation::parameters))
    }

    /// The role of the parameter at `index`.
    pub fn role(&self, index: usize) -> Role {
        self.parameters().nth(index).expect("such a parameter").role
    }

    /// The names of its parameters, in order.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.parameters().map(|parameter| match parameter.role {
            Role::Scale(term) => self.scale.names().nth(term).expect("each term has a name"),
            _ => parameter.name,
        })
    }

    /// The values of its parameters, in order.
    pub fn values(&self) -> &[f64] {
        &self.values[..self.parameters().count()]
    }

    /// The variance of all its fields together, without the nugget.
    pub fn sill(&self) -> f64 {
        self.fields().map(|field| field.variance()).sum()
    }

    /// The variance of its first field.
    pub fn variance(&self) -> f64 {
        self.values[0]
    }

    /// The scale of distance, in the units of the coordinates; km for longitude and latitude.
    pub fn range(&self) -> f64 {
        self.values[1]
    }

    /// The values of the family's [shape parameters](Family::shape).
    pub fn shape(&self) -> &[f64] {
        &self.values[2..][..self.family.shape().len()]
    }

    /// The variance of the measurement error.
    pub fn nugget(&self) -> f64 {
        self.values[2 + self.family.shape().len()]
    }

    /// A change in the parameter at `index` that moves the covariance by about the variance.
    pub fn unit(&self, index: usize) -> f64 {
        match self.role(index) {
            Role::Nugget | Role::Effect => self.variance(),
            Role::Variance | Role::Range | Role::Ratio(_) | Role::TimeRange => self.values[index],
            Role::Angle(_) => self.metric().anisotropy.map_or(1.0, |it| it.ratio).to_degrees(),
            Role::Shape(_) | Role::Scale(_) | Role::Shift => 1.0,
        }
    }

    /// The place of a parameter in the order.
    pub fn index(&self, name: &str) -> Result<usize, ModelError> {
        let unknown = || match name {
            "shift" => ModelError::Untransformed,
            _ => ModelError::UnknownParameter { name: name.into(), model: Box::new(*self) },
        };
        self.names().position(|known| known == name).ok_or_else(unknown)
    }

    /// The same model with another value for one parameter.
    ///
    /// # Panics
    /// If it has no such parameter. For names that come from users there is [`with_some`](Self::with_some).
    pub fn with(self, name: &str, value: f64) -> Self {
        self.with_some([(name, value)]).expect("the program names only parameters that exist")
    }

    /// The same model with other values for some parameters.
    pub fn with_some<'a>(
        mut self,
        given: impl IntoIterator<Item = (&'a str, f64)>,
    ) -> Result<Self, ModelError> {
        for (name, value) in given {
            self.values[self.index(name)?] = value;
        }
        Ok(self)
    }

    /// A valid model of the same family, from a value for every parameter. It has random effects if their variance is given,
    /// and as many nuggets and slopes as are. Unless it has a scale, it gets the terms whose parameters are given.
    pub fn with_all<'a>(
        mut self,
        given: impl IntoIterator<Item = (&'a str, f64)>,
    ) -> Result<Self, ModelError> {
        let given: Vec<_> = given.into_iter().collect();
        if given.iter().any(|pair| pair.0 == EFFECT_VARIANCE.name) {
            self = self.with_effects();
        }
        self = self.with_kinds(Self::nuggets_among(given.iter().map(|pair| pair.0)))?;
        self = self.with_slopes(Self::slopes_among(given.iter().map(|pair| pair.0)))?;
        if !self.has_scale() {
            self = self.with_scale(&Self::scale_terms_among(given.iter().map(|pair| pair.0)))?;
        }
        let model = self.with_some(given.iter().copied())?;
        match self.names().find(|&name| given.iter().all(|pair| pair.0 != name)) {
            Some(name) => Err(ModelError::Missing { name: name.into(), model: Box::new(self) }),
            None => model.validate().map(|()| model),
        }
    }

    /// A model of the same family with these [values](Self::values), of which there must be as many.
    pub fn with_values(mut self, values: &[f64]) -> Self {
        let count = self.values().len();
        self.values[..count].copy_from_slice(values);
        self
    }

    /// The most by which the rounding of these placed sites' coordinates moves a covariance.
    pub fn placement_error(&self, sites: &geometry::Sites) -> f64 {
        let geometry::Blur { error, least } = sites.blur();
        let of_field = |field: Self| {
            let [from, step] = [(least - error).max(0.0), error].map(|it| it / field.range());
            field.variance() * field.family().largest_change(field.shape(), from, step)
        };
        if error == 0.0 { 0.0 } else { self.fields().map(of_field).sum() }
    }

    /// The model whose covariance matrix is `factor` times this one's, but for any known noise.
    pub fn scaled(mut self, factor: f64) -> Self {
        for (parameter, value) in self.parameters().zip(&mut self.values) {
            if matches!(parameter.role, Role::Variance | Role::Nugget | Role::Effect) {
                *value *= factor;
            }
        }
        self
    }

    /// Checks each value against its parameter's domain.
    pub fn validate(&self) -> Result<(), ModelError> {
        let mut all = itertools::izip!(self.parameters(), self.names(), self.values);
        match all.find(|(parameter, _, value)| !parameter.domain.contains(*value)) {
            Some((&Parameter { domain, .. }, name, value)) => {
                Err(ModelError::Outside { name: name.into(), value, domain })
            }
            None => Ok(()),
        }
    }

    /// Four words that depend on every value, for seeding a random generator.
    pub fn seed(&self) -> [u64; 4] {
        let mut words = [0_u64; 4];
        for (index, value) in self.values().iter().enumerate() {
            words[index % 4] = words[index % 4].rotate_left(29) ^ value.to_bits();
        }
        words
    }
}

impl PartialEq for Model {
    fn eq(&self, other: &Self) -> bool {
        (self.family.name(), self.extensions) == (other.family.name(), other.extensions)
            && (self.has_effects, self.further_nuggets) == (other.has_effects, other.further_nuggets)
            && self.slopes == other.slopes
            && (self.scale, self.transformation) == (other.scale, other.transformation)
            && self.values() == other.values()
    }
}

/// As in `variance 1, range 0.1, smoothness 0.5, nugget 0.05`.
impl Display for Model {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut pairs = self.names().zip(self.values()).map(|(name, value)| format!("{name} {value}"));
        out.pad(&pairs.join(", "))
    }
}

impl Debug for Model {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}({self})", self.name())
    }
}

/// Between nodes a model travels by its names, so that nodes with different lists of families cannot mistake it.
impl Serialize for Model {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.name(), self.transformation, self.names().zip(self.values()).collect_vec(), self.scale_centre())
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Model {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (name, transformation, pairs, centre) =
            <(String, _, Vec<(String, f64)>, Vec<f64>)>::deserialize(deserializer)?;
        let pairs = pairs.iter().map(|(name, value)| (name.as_str(), *value));
        Self::named(&name)
            .and_then(|model| model.transformed(transformation).with_all(pairs)?.with_scale_centre(&centre))
            .map_err(serde::de::Error::custom)
    }
}

impl Model {
    /// Its shift, if it is a model of logarithms.
    pub fn shift(&self) -> Option<f64> {
        self.transformation().and_then(|Transformation::Log| self.values().last().copied())
    }

    /// A value on the scale where the model is Gaussian. One that is too low to have a logarithm gives minus infinity.
    pub fn to_gaussian(&self, value: f64) -> f64 {
        transformation::to_gaussian(self.shift(), value)
    }

    /// The inverse of [`to_gaussian`](Self::to_gaussian).
    pub fn to_value(&self, gaussian: f64) -> f64 {
        transformation::to_value(self.shift(), gaussian)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_name_the_parameter() {
        let good = Model::matern(1.0, 0.1, 10.0, 0.0);
        assert_eq!(good.validate(), Ok(()));
        for name in good.names() {
            for bad in [f64::NAN, f64::INFINITY, -1.0, 1e300] {
                let message = good.with(name, bad).validate().unwrap_err().to_string();
                assert!(message.starts_with(&format!("parameter `{name}` is")), "{message}");
            }
        }
        let message = good.with("smoothness", 0.0).validate().unwrap_err().to_string();
        assert_eq!(message, "parameter `smoothness` is 0.0, but must be above 0 and at most 10");
        assert!(
            matches!(good.with_all([("variance", 1.0)]), Err(ModelError::Missing { name, .. }) if name == "range")
        );
        assert!(matches!(good.with_some([("sill", 1.0)]), Err(ModelError::UnknownParameter { .. })));
    }
}
