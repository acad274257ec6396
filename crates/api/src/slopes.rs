//! What a request says about coefficients that vary over the map.

use covariance::Model;

use super::{Error, invalid};

/// The steps between knots that may be asked for. They are those of a range.
const STEPS: std::ops::RangeInclusive<f64> = 1e-50..=1e50;

/// A `model` with a variance for each of the `slopes`, if those and the step between their `knots` suit it.
pub fn with_slopes(model: Model, slopes: &[String], knots: Option<f64>) -> Result<Model, Error> {
    let model = model.with_slopes(slopes.len()).map_err(invalid)?;
    let why = match knots {
        _ if model.slopes() > slopes.len() => format!(
            "the model has the variances of {} slopes, but `slopes` names {} columns; name one for each",
            model.slopes(),
            slopes.len()
        ),
        None if slopes.is_empty() => return Ok(model),
        None => "`slopes` need `knots`: the step between the knots, in the units of the range".into(),
        Some(_) if slopes.is_empty() => {
            "`knots` are those of `slopes`; name some columns, or drop them".into()
        }
        Some(step) if !STEPS.contains(&step) => {
            format!("`knots` is {step:?}, but must be a step from {:?} to {:?}", STEPS.start(), STEPS.end())
        }
        _ if slopes.iter().any(|name| name == "value") => {
            "`value` is what the model explains, so it cannot be among the `slopes`; drop it".into()
        }
        _ if let Some((name, _)) =
            slopes.iter().zip(0..).find(|&(name, nth)| slopes[..nth].contains(name)) =>
        {
            format!("`{name}` is named twice among the `slopes`")
        }
        Some(_) => return Ok(model),
    };
    Err(invalid(why))
}
