//! Gradients, as they are asked for and answered.

use std::collections::BTreeMap;
use std::fmt;

use covariance::Model;
use serde::de::value::SeqAccessDeserializer;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{Error, Parameters, invalid};

/// Why there are no standard errors, for an evaluation or a fit.
pub const LOST_IN_ROUNDING: &str = "what tells the parameters apart here is lost in rounding";
const SCATTERED: &str = "one evaluation cannot estimate it well enough, as happens with a very weak field; \
    a fit's standard errors take the mean of several";

/// Which derivatives of the log-likelihood are wanted.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum GradientBy {
    /// By every parameter, or by none.
    All(bool),
    /// By these. Leaving out the range or a shape parameter saves work.
    Some(Vec<String>),
}

/// The derived reader would copy whatever it is given, at 128 bytes a bracket, before it looked at any of it.
impl<'de> Deserialize<'de> for GradientBy {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self::All(false))
    }
}

impl<'de> Visitor<'de> for GradientBy {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("true, false or a list of parameters' names")
    }

    fn visit_bool<E: de::Error>(self, is_wanted: bool) -> Result<Self, E> {
        Ok(Self::All(is_wanted))
    }

    fn visit_seq<S: SeqAccess<'de>>(self, names: S) -> Result<Self, S::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(names)).map(Self::Some)
    }
}

impl GradientBy {
    /// The places of those parameters in the model, in order.
    pub fn places(&self, model: &Model) -> Result<Vec<usize>, Error> {
        let all = 0..model.values().len();
        match self {
            Self::All(is_wanted) => Ok(all.filter(|_| *is_wanted).collect()),
            Self::Some(names) => {
                let named: Result<Vec<_>, _> = names.iter().map(|name| model.index(name)).collect();
                named.map(|named| all.filter(|place| named.contains(place)).collect()).map_err(invalid)
            }
        }
    }
}

/// What an evaluation has if it was asked for its gradient.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Derivatives {
    /// The derivative of `loglik` by each parameter, in that parameter's units.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gradient: Option<Parameters>,
    /// Fisher's expected information, by the names of two parameters. It is an estimate, good to about a tenth.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub information: Option<BTreeMap<String, Parameters>>,
    /// A bound on the gradient's error `e` in standard errors: on `sqrt(e' inv(information) e)`. It is left out if the
    /// information is singular.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gradient_error_bound: Option<f64>,
    /// Why the information is left out, if it is. If it is lost in rounding, so is the bound.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub information_withheld: Option<String>,
}

impl Derivatives {
    /// Of an evaluation at these `parameters`, which are in their model's order.
    pub fn new(gradient: &likelihood::Gradient, parameters: &Parameters) -> Self {
        let all: Vec<_> = parameters.iter().map(|(name, _)| name).collect();
        let names = || gradient.parameters.iter().map(|&place| all[place]);
        let named = |values: &[f64]| names().zip(values.iter().copied()).collect();
        let rows = names().zip(&gradient.information).map(|(name, row)| (name.into(), named(row)));
        let is_lost = gradient.is_lost_in_rounding();
        let withheld = is_lost
            .then(|| format!("{LOST_IN_ROUNDING}; ask for the gradient by fewer of them"))
            .or_else(|| (gradient.scatter > likelihood::Gradient::MOST_SCATTER).then(|| SCATTERED.into()));
        Self {
            gradient: Some(named(&gradient.of_loglik())),
            information: withheld.is_none().then(|| rows.collect()),
            gradient_error_bound: gradient.error_bound.filter(|_| !is_lost),
            information_withheld: withheld,
        }
    }
}
