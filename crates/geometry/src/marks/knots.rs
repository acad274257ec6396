//! The *knots* of coefficients that vary over the map, and a row's *loadings* on them.
//!
//! Such a coefficient is a quadratic spline in two coordinates, whose own coefficients are random effects. Its knots are an endless
//! grid that only the step decides, so a fold, a later hour and new sites all have the same. See `journal/decisions/fusion.md`.

use std::collections::BTreeSet;
use std::f64::consts::FRAC_PI_2;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::Twofold;

use super::MarkedSites;
use crate::{EARTH_RADIUS_KM, Sites};

/// The most columns whose coefficients may vary.
pub const MOST_SLOPES: usize = 4;

/// A site's squared weights add up to `(11/20)^2` on average. Times this, an effect's variance is that of the coefficient.
const GAIN: [f64; 2] = [20.0, 11.0];

/// Further from the origin, the rounding of a quotient could put a site in the wrong cell.
const MOST_CELLS: f64 = (1_u64 << 50) as f64;

/// Keeps the product of a longitude and the knots of a ring below 2^53.
const MOST_RINGS: f64 = (1_u64 << 40) as f64;

/// One random effect of a varying coefficient. Those of one coefficient sort together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Knot {
    /// The place of its column among the [slopes](super::Marks::slopes).
    pub slope: u8,
    /// Replicates are independent, so each has its own.
    replicate: u32,
    /// It is in the middle of this cell of the grid: by `y` and `x`, or by latitude and longitude.
    cell: [i64; 2],
}

impl Knot {
    /// Whether it is near enough to the origin to be told from its neighbours.
    pub fn is_resolved(&self) -> bool {
        self.cell.iter().all(|cell| (cell.abs() as f64) < MOST_CELLS)
    }
}

/// What a row's loadings are made from.
pub(crate) struct Loaded {
    /// Its first two coordinates as they were given.
    pub place: [f64; 2],
    pub is_geographic: bool,
    pub replicate: u32,
}

impl Loaded {
    /// On knots that are a `step` apart, if its columns have these `slopes`. Each is rounded once, and none is exactly zero.
    pub fn loadings(&self, step: f64, slopes: impl Iterator<Item = f64>) -> Vec<(Knot, f64)> {
        rounded(self.precise_loadings(step, slopes))
    }

    fn precise_loadings(&self, step: f64, slopes: impl Iterator<Item = f64>) -> Vec<(Knot, Twofold)> {
        let (weights, replicate) = (self.weights(step), self.replicate);
        let of_slope = |(value, slope): (f64, u8)| {
            let gained = Twofold::product_of(value, GAIN[0]) / GAIN[1];
            weights.iter().map(move |&(cell, weight)| (Knot { slope, replicate, cell }, weight * gained))
        };
        slopes.zip(0..).filter(|it| it.0 != 0.0).flat_map(of_slope).collect()
    }

    /// They add up to 1.
    fn weights(&self, step: f64) -> Vec<([i64; 2], Twofold)> {
        let [across, up] = self.place;
        if !self.is_geographic {
            let pairs = splines(up.into(), step).cartesian_product(splines(across.into(), step));
            return pairs.map(|((row, a), (column, b))| ([row, column], a * b)).collect();
        }
        // On the sphere the knots lie in rings of latitude. Each ring has a whole number of them, and those by a pole have one.
        let rings = (FRAC_PI_2 * EARTH_RADIUS_KM / step).round().clamp(1.0, MOST_RINGS);
        let mut all = Vec::<(_, Twofold)>::with_capacity(9);
        for (ring, of_ring) in splines(Twofold::product_of(up, rings), 90.0) {
            let middle = (ring as f64 + 0.5).abs();
            let around = (4.0 * rings * libm::cos(FRAC_PI_2 * middle / rings)).round();
            let count = if middle > rings - 1.0 { 1.0 } else { around };
            for (column, weight) in splines(Twofold::product_of(across, count), 360.0) {
                let (cell, weight) = ([ring, column.rem_euclid(count as i64)], of_ring * weight);
                match all.iter_mut().find(|it| it.0 == cell) {
                    Some((_, sum)) => *sum += weight,
                    None => all.push((cell, weight)),
                }
            }
        }
        all
    }
}

fn rounded(loadings: Vec<(Knot, Twofold)>) -> Vec<(Knot, f64)> {
    loadings.into_iter().map(|(knot, loading)| (knot, loading.hi)).collect()
}

/// The quadratic B-splines that are not zero at a `position`, by their middle cells. Cell `k` begins at `k * step`.
fn splines(position: Twofold, step: f64) -> impl Iterator<Item = (i64, Twofold)> + Clone {
    // The remainder is exact, so the distances to both ends of the cell keep all their digits.
    let remainder = position.hi % step;
    let (rest, edge) = (Twofold::sum_of(remainder, position.lo), ((position.hi - remainder) / step).round());
    let (cell, [from_start, to_end]) =
        if rest.hi < 0.0 { (edge - 1.0, [rest + step, -rest]) } else { (edge, [rest, -rest + step]) };
    let (cell, t, s) = (cell.clamp(-MOST_CELLS, MOST_CELLS) as i64, from_start / step, to_end / step);
    [(cell - 1, s * s * 0.5), (cell, t * s + 0.5), (cell + 1, t * t * 0.5)]
        .into_iter()
        .filter(|it| it.1.hi > 0.0)
}

/// The knots among some loadings, in order. It stops as soon as it has more than the `most`.
pub fn knots_among(loadings: impl Iterator<Item = Knot>, most: usize) -> Vec<Knot> {
    let mut knots = BTreeSet::new();
    for knot in loadings {
        if knots.insert(knot) && knots.len() > most {
            break;
        }
    }
    knots.into_iter().collect()
}

impl Sites {
    /// The first two coordinates of a site that has not been placed.
    fn on_the_map(&self, site: usize) -> [f64; 2] {
        self.degrees().map_or_else(|| [self.part(0, site), self.part(1, site)], |all| all[site])
    }
}

impl MarkedSites {
    /// A row's loadings. It has none unless some coefficients vary.
    pub fn loadings(&self, row: usize) -> Vec<(Knot, f64)> {
        rounded(self.precise_loadings(row))
    }

    /// The same in double-double.
    pub fn precise_loadings(&self, row: usize) -> Vec<(Knot, Twofold)> {
        if self.slopes.is_empty() {
            return Vec::new();
        }
        let is_geographic = self.sites.degrees().is_some();
        let loaded =
            Loaded { place: self.sites.on_the_map(row), is_geographic, replicate: self.replicate(row) };
        loaded.precise_loadings(self.schema.marks.knots, self.slopes.iter().map(|column| column[row]))
    }

    /// The loadings that a row would have on the knots of one `slope`, if its column were 1 and there were no replicates.
    pub fn knot_weights(&self, row: usize, slope: usize) -> Vec<(Knot, f64)> {
        let is_geographic = self.sites.degrees().is_some();
        let loaded = Loaded { place: self.sites.on_the_map(row), is_geographic, replicate: 0 };
        loaded.loadings(self.schema.marks.knots, (0..=slope).map(|nth| f64::from(nth == slope)))
    }

    /// See [`knots_among`].
    pub fn knots(&self, most: usize) -> Vec<Knot> {
        let of_row = |row: usize| {
            if row.is_multiple_of(crate::paged::CHUNK) {
                crate::checkpoint();
            }
            self.loadings(row).into_iter().map(|it| it.0)
        };
        knots_among(self.rows().flat_map(of_row), most)
    }

    /// The columns whose coefficients vary.
    pub fn slopes(&self) -> &[crate::Paged<f64>] {
        &self.slopes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn weights(place: [f64; 2], is_geographic: bool, step: f64) -> Vec<([i64; 2], f64)> {
        let all = Loaded { place, is_geographic, replicate: 0 }.weights(step);
        all.into_iter().map(|(cell, weight)| (cell, weight.hi)).sorted_by_key(|it| it.0).collect()
    }

    #[test]
    fn a_tiny_weight_keeps_its_digits_far_from_the_origin() {
        let (edge, gap) = (-5_242_880.0, 1.0 / 1_048_576.0);
        let found = weights([edge - gap, 0.0], false, 10.0);
        assert_eq!(found.len(), 6);
        assert_eq!(found[0], ([-1, -524_290], (Twofold::from(gap * gap) / 400.0).hi));
    }

    #[test]
    fn a_place_on_the_sphere_has_its_weights_under_any_of_its_names() {
        for step in [50.0, 3_000.0, 1e5] {
            for [one, other] in [[[-10.0, 33.0], [350.0, 33.0]], [[180.0, -7.0], [-180.0, -7.0]]] {
                assert_eq!(weights(one, true, step), weights(other, true, step));
            }
            for pole in [-90.0, 90.0] {
                let [one, other] = [0.0, 77.0].map(|lon| weights([lon, pole], true, step));
                assert!(
                    one.iter()
                        .zip_eq(&other)
                        .all(|(a, b)| a.0 == b.0 && (a.1 - 0.5).abs() + (b.1 - 0.5).abs() < 1e-15)
                );
            }
        }
    }
}
