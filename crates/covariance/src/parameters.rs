//! The four numbers of a Matérn model.

use serde::{Deserialize, Serialize};

/// `variance * 2^(1-nu) / Gamma(nu) * (d/range)^nu * K_nu(d/range)`, plus `nugget` on the diagonal.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Variance of the field, without the nugget.
    pub variance: f64,
    /// Distance scale, in the units of the coordinates; km for longitude and latitude.
    pub range: f64,
    /// `nu`, in (0, 10]. One half gives the exponential covariance.
    pub smoothness: f64,
    /// Variance of the measurement noise.
    pub nugget: f64,
}

/// A parameter outside its domain.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("parameter `{name}` is {value:?}, but must be {domain}")]
pub struct ParameterError {
    /// Which parameter.
    pub name: &'static str,
    /// What it was.
    pub value: f64,
    /// What it may be.
    pub domain: &'static str,
}

impl Parameters {
    /// Checks each parameter's domain. The outer limits keep squares and products finite.
    pub fn validate(&self) -> Result<(), ParameterError> {
        let check = |name, value: f64, valid: bool, domain| {
            if valid { Ok(()) } else { Err(ParameterError { name, value, domain }) }
        };
        let Self { variance, range, smoothness, nugget } = *self;
        check("variance", variance, (1e-100..=1e100).contains(&variance), "positive, from 1e-100 to 1e100")?;
        check("range", range, (1e-50..=1e50).contains(&range), "positive, from 1e-50 to 1e50")?;
        check("smoothness", smoothness, smoothness > 0.0 && smoothness <= 10.0, "above 0 and at most 10")?;
        check("nugget", nugget, (0.0..=1e100).contains(&nugget), "zero or positive, at most 1e100")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_name_the_parameter() {
        let good = Parameters { variance: 1.0, range: 0.1, smoothness: 10.0, nugget: 0.0 };
        assert_eq!(good.validate(), Ok(()));
        let blamed = |parameters: Parameters| parameters.validate().unwrap_err().name;
        for bad in [f64::NAN, f64::INFINITY, -1.0, 1e300] {
            assert_eq!(blamed(Parameters { variance: bad, ..good }), "variance");
            assert_eq!(blamed(Parameters { range: bad, ..good }), "range");
            assert_eq!(blamed(Parameters { smoothness: bad, ..good }), "smoothness");
            assert_eq!(blamed(Parameters { nugget: bad, ..good }), "nugget");
        }
        assert_eq!(blamed(Parameters { smoothness: 0.0, ..good }), "smoothness");
    }
}
