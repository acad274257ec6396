//! Derivatives that depend on the direction from one site to the other.
//!
//! A parameter of the [metric](geometry::Metric) moves the placed sites. That changes a squared distance by a quadratic
//! form in the gaps between the two sites, and the covariance by that times its slope.

use geometry::Sites;
use itertools::izip;
use tile::{Aligned, PANEL, vectorized};

use super::kernel::{Column, Columns, Rows};
use super::{Covariance, Profile, ROUNDOFF};
use crate::{Model, Role};

/// Slopes are generated for this many columns at a time.
const BLOCK_COLUMNS: usize = 16;

/// What [`Directed::share`] and the last sum add to an entry, in roundoffs of the sill times [`Directed::size`]. They round
/// 24 times, and no slope is above 0.54 of the sill.
const SHARE_ROUNDINGS: f64 = 16.0;

/// The part of a derivative that comes from moving the placed sites.
pub(super) struct Directed {
    /// The squared distance times the derivative of the covariance by it.
    pub slope: Covariance,
    /// The derivative of the squared distance, as weights of `across^2`, `along * across` and `time^2`.
    pub weights: [f64; 3],
    /// The rest of the derivative as a multiple of the slope, if it is one. One look at the tables then gives both parts.
    pub rest: Option<f64>,
}

impl Directed {
    /// Of `unit` times the derivative by the parameter at `index`, if that moves the sites.
    pub fn new(model: Model, index: usize, unit: f64) -> Option<Self> {
        let (value, metric) = (model.values()[index], model.metric());
        let weights = match model.role(index) {
            Role::Ratio(_) => [-2.0 * (unit / value), 0.0, 0.0],
            Role::Angle(_) => {
                let ratio = metric.anisotropy?.ratio;
                [0.0, 2.0 * ((ratio - 1.0) * (ratio + 1.0) / ratio) * unit.to_radians(), 0.0]
            }
            Role::TimeRange => [0.0, 0.0, -2.0 * (unit / value)],
            // Times are placed in proportion to the first range.
            Role::Range if metric.speed.is_some() && model.field_of(index).0 == 0 => {
                [0.0, 0.0, 2.0 * (unit / value)]
            }
            _ => return None,
        };
        let rest = match model.role(index) {
            Role::Range => (model.fields().count() == 1).then_some(-weights[2]),
            _ => Some(0.0),
        };
        Some(Self {
            slope: Covariance::of(model, model.fields().map(Profile::slope).collect()),
            weights,
            rest,
        })
    }

    /// The form is at most this many times the squared distance.
    pub fn size(&self) -> f64 {
        self.weights[0].abs() + self.weights[1].abs() / 2.0 + self.weights[2].abs()
    }

    /// A bound on the error of its entries among these sites.
    pub fn error(&self, sites: &Sites) -> f64 {
        self.size()
            * (self.slope.derivative_error(sites) + SHARE_ROUNDINGS * ROUNDOFF * self.slope.model.sill())
    }

    /// The form over the squared distance, plus any [rest](Self::rest).
    #[inline(always)]
    pub fn share(&self, [along, across, time]: [f64; 3], square: f64) -> f64 {
        let [a, b, c] = self.weights;
        ((a * across + b * along) * across + c * time * time) / square.max(f64::MIN_POSITIVE)
            + self.rest.unwrap_or(0.0)
    }

    /// Adds its entries to a panel, for sites that are zero after `parts_used` parts.
    pub fn add(&self, parts_used: usize, rows: &Rows, columns: &Columns, panel: &mut [Column]) {
        let Aligned([slopes, gaps @ ..]) = &mut Aligned([[[0.0; PANEL]; BLOCK_COLUMNS]; 4]);
        for (index, block) in panel.chunks_mut(BLOCK_COLUMNS).enumerate() {
            let (columns, slopes) =
                (columns.map(|part| &part[index * BLOCK_COLUMNS..]), &mut slopes[..block.len()]);
            self.slope.fill(parts_used, rows, &columns, slopes);
            vectorized(
                #[inline(always)]
                || {
                    for (axis, gaps) in gaps.iter_mut().enumerate() {
                        let (his, los) = (&columns[axis][..block.len()], &columns[axis + 3][..block.len()]);
                        for (column, hi, lo) in izip!(gaps, his, los) {
                            for lane in 0..PANEL {
                                column[lane] = (rows[axis][lane] - hi) + (rows[axis + 3][lane] - lo);
                            }
                            // Or the compiler would make vectors across the columns, which it would have to gather.
                            std::hint::black_box(());
                        }
                    }
                    let [x, y, z] = [gaps[0].as_flattened(), gaps[1].as_flattened(), gaps[2].as_flattened()];
                    for (entry, slope, &x, &y, &z) in
                        izip!(block.as_flattened_mut(), slopes.as_flattened(), x, y, z)
                    {
                        *entry += slope * self.share([x, y, z], z.mul_add(z, y.mul_add(y, x * x)));
                    }
                },
            );
        }
    }
}
