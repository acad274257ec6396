//! What a request says about random effects.

use covariance::{EFFECT_VARIANCE, Extension, Model};
use serde::{Deserialize, Serialize};

use super::{Error, invalid};

const NONE: &str = "none";
const SITES: &str = "(site)";
const AUTOMATIC: &str = "(auto)";

/// Which rows share a random level. In JSON it is a string: a column's name, or one of three reserved ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub enum Effects {
    /// `none`: no rows do.
    None,
    /// `(site)`: those at one site.
    Sites,
    /// `(auto)`: the same, if the data are a panel of few enough sites. A node saves this with a new fit in time that says
    /// nothing, since in a fit of an earlier release nothing means none.
    Automatic,
    /// Those that agree in this column.
    Column(String),
}

impl From<String> for Effects {
    fn from(name: String) -> Self {
        match &*name {
            NONE => Self::None,
            SITES => Self::Sites,
            AUTOMATIC => Self::Automatic,
            _ => Self::Column(name),
        }
    }
}

impl From<Effects> for String {
    fn from(effects: Effects) -> Self {
        match effects {
            Effects::None => NONE.into(),
            Effects::Sites => SITES.into(),
            Effects::Automatic => AUTOMATIC.into(),
            Effects::Column(name) => name,
        }
    }
}

impl Effects {
    /// The column that a field `effects` names, if any.
    pub fn column(effects: Option<&Self>) -> Option<String> {
        if let Some(Self::Column(name)) = effects { Some(name.clone()) } else { None }
    }

    /// A `model`, with effects if a field `effects` asks for them, or if their variance `is_named` among the parameters.
    pub fn added_to(effects: Option<&Self>, model: Model, is_named: bool) -> Result<Model, Error> {
        match effects {
            Some(Self::None) if model.has(Extension::Network) => Err(invalid(format!(
                "the covariance `network` always has effects; to do without, drop `effects` and fix `{}` at 0",
                EFFECT_VARIANCE.name
            ))),
            Some(Self::None) if is_named => Err(invalid(format!(
                "`effects` is `{NONE}`, so the model has no `{}`; drop one of the two",
                EFFECT_VARIANCE.name
            ))),
            Some(Self::Sites | Self::Column(_)) => Ok(model.with_effects()),
            _ => Ok(if is_named { model.with_effects() } else { model }),
        }
    }
}
