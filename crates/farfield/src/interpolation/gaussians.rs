//! The error of interpolating a single Gaussian along one side of a box. No model enters here.
//!
//! Let the side run from -1 to 1, and let the other point be at least `q - 1` away from it. If a function is at most
//! `M` in size on the Bernstein ellipse `rho`, its Chebyshev coefficients are at most `2 M rho^-k`. With `p` nodes,
//! `T_p` is interpolated by zero and each later term errs by at most twice its size. So the error is at most
//! `2 M rho^-p (rho + 1) / (rho - 1)`. For `exp(-rate * s)`, `M` follows from the least real part of the squared
//! distance `s` on the ellipse. Each rate gets the ellipse that suits it best.
//!
//! A [directed](covariance::Covariance::is_directed) Gaussian has a factor of at most `rate * (Re s + 2 b^2)`, at a
//! point whose imaginary part is `b`. So its `M` is at most the plain one's times the larger of 1 and that factor's
//! value where `Re s` is least and `b` is largest.

use std::sync::OnceLock;

use super::chebyshev::{MAX_ORDER, rule};

/// Gaussians are sorted by `rate * q^2` into this many classes. Class `k` runs from [`edge(k)`](edge) to
/// `edge(k + 2)`, so that neighbours overlap. The first also has all below, and the last all above.
pub(super) const CLASSES: usize = 48;
/// The first class starts at two to the power of half this.
pub(super) const FIRST_EDGE: i32 = -32;

/// `q` is rounded down to this many bits after the leading one.
const FRACTION_BITS: u32 = 4;
pub(super) const RATIOS: usize = 20 << FRACTION_BITS;
/// Angles are rounded up to a power of two, from 1/32 to 8. Before those comes zero.
pub(super) const ANGLES: usize = 10;
/// Keeps subnormal numbers, which are slow, out of the sums.
pub(super) const FLOOR: f64 = 1e-100;

/// By class, and then by order from 1.
pub(super) type Errors = [[f64; MAX_ORDER]; CLASSES];

/// A side and a gap, rounded to the safe side.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    /// The class of `q`.
    pub ratio: usize,
    /// The class of half the side's arc.
    pub angle: usize,
    is_directed: bool,
}

impl Shape {
    const SHIFT: u32 = f64::MANTISSA_DIGITS - 1 - FRACTION_BITS;

    pub fn new(q: f64, angle: f64, is_directed: bool) -> Self {
        let ratio = ((q.max(1.0).to_bits() - 1f64.to_bits()) >> Self::SHIFT).min(RATIOS as u64 - 1) as usize;
        Self {
            ratio,
            angle: if angle == 0.0 { 0 } else { (libm::ilogb(angle) + 7).max(1) as usize },
            is_directed,
        }
    }

    pub fn errors(self) -> &'static Errors {
        static TABLES: [[OnceLock<Box<Errors>>; RATIOS]; 2 * ANGLES] =
            [const { [const { OnceLock::new() }; RATIOS] }; 2 * ANGLES];
        TABLES[2 * self.angle + usize::from(self.is_directed)][self.ratio].get_or_init(|| {
            let angle = if self.angle == 0 { 0.0 } else { libm::scalbn(1.0, self.angle as i32 - 6) };
            tabulate(
                f64::from_bits(1f64.to_bits() + ((self.ratio as u64) << Self::SHIFT)),
                angle,
                self.is_directed,
            )
        })
    }
}

fn edge(class: usize) -> f64 {
    libm::exp2(f64::from(FIRST_EDGE + class as i32) / 2.0)
}

/// The most that a Gaussian can be in size, where `rate * distance^2` is at least this.
pub(super) fn largest(exponent: f64, is_directed: bool) -> f64 {
    libm::exp(-exponent) * if is_directed { exponent.clamp(1.0, f64::MAX) } else { 1.0 }
}

struct Ellipse {
    log_rho: f64,
    /// The logarithm of `2 (rho + 1) / (rho - 1)`.
    log_factor: f64,
    /// A lower bound on the real part of the squared distance, over `q^2`.
    least: f64,
    /// Twice the largest squared imaginary part, over `q^2`. No bound is known on a circle.
    spread: f64,
}

impl Ellipse {
    fn new(minor: f64, q: f64, angle: f64) -> Self {
        let major = (1.0 + minor * minor).sqrt();
        // On a circle, an imaginary angle `t` takes `2 (cosh t - 1)` from the squared distance instead of `t^2`.
        let height =
            if angle == 0.0 { minor } else { 2.0 * libm::sinh((angle * minor / 2.0).min(200.0)) / angle };
        // At the point of the ellipse whose real part is `major * c`. Beside the side the least is at `c = 0`.
        let at = |c: f64| (q - (major * c).max(1.0)).max(0.0).powi(2) - height * height * (1.0 - c * c);
        let beyond = (q * major / (major * major + height * height)).clamp(1.0 / major, 1.0);
        let rho = major + minor;
        Self {
            log_rho: libm::log(rho),
            log_factor: libm::log(2.0 * (rho + 1.0) / (rho - 1.0)),
            least: if angle * minor < 400.0 { at(0.0).min(at(beyond)) / (q * q) } else { f64::NEG_INFINITY },
            spread: if angle == 0.0 { 2.0 * (minor / q).powi(2) } else { f64::INFINITY },
        }
    }
}

fn tabulate(q: f64, angle: f64, is_directed: bool) -> Box<Errors> {
    let minors = (-48..100).map(|step| libm::exp2(f64::from(step) / 8.0) * q);
    let ellipses: Vec<_> = minors.map(|minor| Ellipse::new(minor, q, angle)).collect();
    let mut rates: [_; CLASSES] = std::array::from_fn(|class| [edge(class), edge(class + 2)]);
    (rates[0][0], rates[CLASSES - 1][1]) = (0.0, f64::INFINITY);
    let on_the_side = rates.map(|[low, _]| largest(low * (1.0 - 1.0 / q).powi(2), is_directed));
    let mut errors = Box::new([[0.0; MAX_ORDER]; CLASSES]);
    for order in 1..=MAX_ORDER {
        // Any ellipse gives a true bound. The best shrinks as the rate grows.
        let mut best = ellipses.len() - 1;
        for ((errors, [low, high]), size) in errors.iter_mut().zip(rates).zip(on_the_side) {
            let log_error = |index: usize| {
                let Ellipse { log_rho, log_factor, least, .. } = ellipses[index];
                log_factor - order as f64 * log_rho - least * if least < 0.0 { high } else { low }
            };
            while best > 0 && log_error(best - 1) <= log_error(best) {
                best -= 1;
            }
            let crude = (1.0 + rule(order).lebesgue) * size;
            let Ellipse { least, spread, .. } = ellipses[best];
            let form = if is_directed { (high * (least + spread)).max(1.0) } else { 1.0 };
            let fine = if form.is_finite() { form * libm::exp(log_error(best)) } else { crude };
            errors[order - 1] = fine.min(crude).max(FLOOR);
        }
    }
    errors
}
