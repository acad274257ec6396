//! The Matérn family.

pub(crate) mod mixture;

use super::Family;
use crate::{Domain, Parameter, Role, Search, Transform};

pub(crate) struct Matern;

const SMOOTHNESS: Parameter = Parameter {
    name: "smoothness",
    description: "The order nu. One half gives the exponential covariance.",
    domain: Domain::above(0.0, 10.0),
    role: Role::Shape(Search { start: 0.7, least: 0.05, most: 10.0, transform: Transform::Log }),
};

impl Family for Matern {
    fn name(&self) -> &'static str {
        "matern"
    }

    fn description(&self) -> &'static str {
        "The Matérn correlation 2^(1-nu) / Gamma(nu) * r^nu * K_nu(r), with r = distance / range."
    }

    fn shape(&self) -> &'static [Parameter] {
        &[SMOOTHNESS]
    }
}
