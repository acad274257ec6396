//! A model for a function of the values, and not for the values themselves. See `journal/decisions/logs.md`.
//!
//! The covariance matrix knows nothing of this. A transformation only changes the data's vectors, and adds the logarithm
//! of its [`Jacobian`] to the log-likelihood. `values` has what does not depend on the shift, `logs` has the data at one
//! shift, and `marginal` takes a prediction back to the value's own units.

mod logs;
mod marginal;
mod values;

use serde::{Deserialize, Serialize};

pub use self::logs::{Jacobian, Logs, Vector};
pub use self::marginal::Marginal;
pub(crate) use self::marginal::{to_gaussian, to_value};
pub use self::values::{Basis, NoLogarithm, Untransformed, ValueGroups};
use crate::{Domain, Parameter, Role};

/// The function of the values that is a Gaussian field. Its parameters come last in a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transformation {
    /// `log(value + shift)`.
    Log,
}

const SHIFT: Parameter = Parameter {
    name: "shift",
    description: "What is added to each value before its logarithm is taken.",
    domain: Domain::closed(-1e100, 1e100),
    role: Role::Shift,
};

impl Transformation {
    pub(crate) fn parameters(self) -> &'static [Parameter] {
        match self {
            Self::Log => &[SHIFT],
        }
    }
}
