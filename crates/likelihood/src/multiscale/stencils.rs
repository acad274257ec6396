//! Choosing predictors once for many evaluations.
//!
//! Choosing them takes several times as long as the regressions, and they change little with the parameters.
//! So they are chosen for a *prototype*: the nearest model on a coarse lattice. A fit soon stays among a few of
//! those. What is remembered is a function of the request alone, so no bit of an answer depends on history.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock};

use covariance::{Matern, Parameters};

use crate::problem::Ordered;

/// A dataset's stencils are kept for this many prototypes, at about ten bytes a site for each.
const REMEMBERED: usize = 48;

/// The predictors of each block of a patch, or nothing if no budget's worth of them would do.
pub(crate) type Stencil = Option<Vec<Box<[u32]>>>;
/// For each patch.
pub(crate) type Stencils = Arc<[OnceLock<Stencil>]>;

/// What predictors are chosen for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Prototype {
    pub parameters: Parameters,
    /// What `|F|^2` should come to.
    pub budget: f64,
}

impl Prototype {
    /// Near in what matters to a regression: the smoothness, and the nugget beside the field's roughness from
    /// one site to the next. The range is rounded up and the budget down, as those err on the safe side.
    pub fn near(given: &Parameters, budget: f64, sites: &Ordered) -> Self {
        if super::knob("EXACT", 0.) > 0. {
            let field = Parameters { variance: 1.0, range: given.range * super::knob("OR", 1.), smoothness: given.smoothness * super::knob("OS", 1.), nugget: 0.0 };
            let noise = given.nugget / roughness(given, sites.spacing);
            return Self { parameters: Parameters { nugget: noise * super::knob("ON", 1.) * roughness(&field, sites.spacing), ..field }, budget };
        }
        let (spacing, unit) = (sites.spacing, super::knob("SU", 0.55));
        let smoothness = rounded(given.smoothness / unit, super::knob("SS", 2.0), 0.5).max(0.25) * unit;
        let range = rounded(given.range / spacing, super::knob("SR", 2.0), 0.75).clamp(1.0, 1e6) * spacing;
        let field = Parameters { variance: 1.0, range, smoothness: smoothness.min(10.0), nugget: 0.0 };
        let noise = rounded(given.nugget / roughness(given, spacing) + super::knob("SO", 0.3), super::knob("SN", 4.0), 0.5);
        let parameters = Parameters { nugget: (noise * roughness(&field, spacing)).min(1e6), ..field };
        Self { parameters, budget: rounded(budget, super::knob("SB", 3.0), 0.5) }
    }
}

/// To a power of `base`: down, once the exponent is raised by `lift`.
fn rounded(x: f64, base: f64, lift: f64) -> f64 {
    libm::pow(base, (libm::log(x) / libm::log(base) + lift).floor())
}

/// Half the variance of a second difference of the field, at this spacing.
fn roughness(parameters: &Parameters, spacing: f64) -> f64 {
    let matern = Matern::new(parameters);
    let [one, two] = [1.0, 4.0].map(|squared| matern.at_squared_distance(squared * spacing * spacing));
    (3.0 * parameters.variance - 4.0 * one + two).max(1e-12 * parameters.variance).max(f64::MIN_POSITIVE)
}

/// The stencils of one dataset, the last used first.
#[derive(Default)]
pub(crate) struct Remembered(Mutex<VecDeque<(Prototype, Stencils)>>);

impl Remembered {
    /// A stencil is chosen by the first task that wants it.
    pub fn stencils(&self, prototype: Prototype, patches: usize) -> Stencils {
        let mut all = self.0.lock().expect("a look-up does not panic");
        let known = all.iter().position(|entry| entry.0 == prototype).and_then(|place| all.remove(place));
        let stencils = known.map_or_else(|| (0..patches).map(|_| OnceLock::new()).collect(), |entry| entry.1);
        all.push_front((prototype, Arc::clone(&stencils)));
        all.truncate(REMEMBERED);
        stencils
    }
}
