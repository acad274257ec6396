//! Covariances and their parameters, by name.

use std::fmt;
use std::ops::Bound;

use covariance::{Extension, FAMILIES, Model, ScaleError};
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use super::{Error, Transform, invalid, place_of_term};

/// Values of parameters, by name. `GET /v1/covariances` lists the names; those of the Matérn covariance are
/// `variance`, `range`, `smoothness` and `nugget`.
#[derive(Clone, Debug, Default, PartialEq, ToSchema)]
#[schema(value_type = std::collections::BTreeMap<String, f64>)]
pub struct Parameters(Vec<(String, f64)>);

impl Parameters {
    /// The names and values, in the order in which they were given.
    pub fn iter(&self) -> impl Iterator<Item = (&str, f64)> {
        self.0.iter().map(|(name, value)| (name.as_str(), *value))
    }

    /// Whether none was given.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The value of one parameter, if it was given.
    pub fn get(&self, name: &str) -> Option<f64> {
        self.iter().find(|pair| pair.0 == name).map(|pair| pair.1)
    }

    /// The valid model that has just these parameters, of the covariance of this name. A shift is 0 unless it is given.
    pub fn model(&self, covariance: Option<&str>, transform: Option<Transform>) -> Result<Model, Error> {
        let unshifted = transform.map(|Transform::Log| ("shift", 0.0));
        model_named(covariance, transform)?
            .with_all(unshifted.into_iter().chain(self.iter()))
            .map_err(invalid)
    }
}

/// A model of the covariance of this name, or of the default one. Its values are [placeholders](Model::of).
pub fn model_named(covariance: Option<&str>, transform: Option<Transform>) -> Result<Model, Error> {
    let model = covariance.map_or(Ok(Model::of(FAMILIES[0])), Model::named).map_err(invalid)?;
    Ok(model.transformed(transform.map(Into::into)))
}

/// A model from [named values](Parameters::model), with its scale in the order of these `terms`, and with this `centre`. It must have a
/// parameter for just those terms.
pub fn with_scale(model: Model, terms: &[String], centre: &[f64]) -> Result<Model, Error> {
    if let Some(term) = model.scale_terms().find(|term| !terms.iter().any(|it| it == term)) {
        return Err(invalid(ScaleError::Unnamed(term.into())));
    }
    let ordered = model.with_scale(terms).and_then(|it| it.with_all(Parameters::from(&model).iter()));
    ordered.and_then(|it| it.with_scale_centre(centre)).map_err(invalid)
}

/// The same model, with each term of its scale named as it is among these `terms`, which may have other brackets.
pub fn with_scale_named(model: Model, terms: &[String]) -> Result<Model, Error> {
    let renamed = |own| place_of_term(own, terms).map_or(own, |place| terms[place].as_str());
    let terms = Vec::from_iter(model.scale_terms().map(renamed));
    let named = model.with_scale(&terms).map_err(invalid)?;
    named.with_all(named.names().zip(model.values().iter().copied())).map_err(invalid)
}

/// What a `covariance` field says of this model: nothing, if that is the default.
pub fn covariance_of(model: &Model) -> Option<String> {
    Some(model.name()).filter(|name| name != FAMILIES[0].name())
}

impl From<&Model> for Parameters {
    fn from(model: &Model) -> Self {
        model.names().zip(model.values().iter().copied()).collect()
    }
}

/// A name that comes again replaces its earlier value.
impl<'a> FromIterator<(&'a str, f64)> for Parameters {
    fn from_iter<I: IntoIterator<Item = (&'a str, f64)>>(pairs: I) -> Self {
        let mut all = Vec::<(String, f64)>::new();
        for (name, value) in pairs {
            all.retain(|pair| pair.0 != name);
            all.push((name.into(), value));
        }
        Self(all)
    }
}

impl Serialize for Parameters {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Parameters {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

/// A null counts as left out.
impl<'de> Visitor<'de> for Parameters {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object of numbers, by name")
    }

    fn visit_map<M: MapAccess<'de>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some((name, value)) = map.next_entry::<String, Option<f64>>()? {
            if self.get(&name).is_some() {
                return Err(de::Error::custom(format_args!("parameter `{name}` is given twice")));
            } else if self.0.len() == Model::MOST_PARAMETERS {
                return Err(de::Error::custom("no covariance has so many parameters"));
            }
            self.0.extend(value.map(|value| (name, value)));
        }
        Ok(self)
    }
}

/// The covariances that this program can fit.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Covariances {
    /// The first is the default.
    pub covariances: Vec<Covariance>,
}

/// A covariance, and the parameters that it takes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Covariance {
    /// What a `covariance` field calls it.
    pub name: String,
    /// What it is.
    pub description: String,
    /// In the order that results follow.
    pub parameters: Vec<Parameter>,
    /// The same for a model with random effects.
    pub with_effects: Vec<Parameter>,
}

/// One parameter of a covariance.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Parameter {
    /// Its key in `parameters`.
    pub name: String,
    /// What it is.
    pub description: String,
    /// Its valid values, in words.
    pub domain: String,
    /// Where those begin, unless they have no lower end.
    pub lower: Option<Limit>,
    /// Where they stop, unless they have no upper end.
    pub upper: Option<Limit>,
    /// Where a search starts, unless that is guessed from the data.
    pub start: Option<f64>,
}

/// One end of a parameter's domain.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Limit {
    /// Where it is.
    pub value: f64,
    /// Whether that value is itself valid.
    pub included: bool,
}

impl Covariances {
    /// Every family, and then every extension by itself.
    pub fn all() -> Self {
        let names = FAMILIES.iter().map(|family| family.name()).chain(Extension::ALL.map(Extension::name));
        let models = names.map(|name| Model::named(name).expect("the name is on a list"));
        Self { covariances: models.map(|model| Covariance::from(&model)).collect() }
    }
}

impl From<&Model> for Covariance {
    fn from(model: &Model) -> Self {
        let limit = |bound| match bound {
            Bound::Included(value) => Some(Limit { value, included: true }),
            Bound::Excluded(value) => Some(Limit { value, included: false }),
            Bound::Unbounded => None,
        };
        let described = |(parameter, name): (&covariance::Parameter, &str)| Parameter {
            name: name.into(),
            description: parameter.description.into(),
            domain: parameter.domain.to_string(),
            lower: limit(parameter.domain.lower),
            upper: limit(parameter.domain.upper),
            start: parameter.role.search().map(|search| search.start),
        };
        let [parameters, with_effects] =
            [*model, model.with_effects()].map(|it| it.parameters().zip(it.names()).map(described).collect());
        Self { name: model.name(), description: model.description(), parameters, with_effects }
    }
}
