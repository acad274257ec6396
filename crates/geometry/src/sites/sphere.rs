//! Longitude and latitude as points in space, to twice double precision.
//!
//! Rounded to one double, a point on the Earth moves by a nanometre. For two sites that nearly
//! coincide, that changes the likelihood by more than 1e-8, and the check cannot see it.

use std::sync::LazyLock;

use tile::{PANEL, Twofold, TwofoldColumn};
use twofloat::TwoFloat;

/// Radius of the sphere on which longitude and latitude are placed.
pub const EARTH_RADIUS_KM: f64 = 6371.0;

/// Enough terms of the sine's and cosine's series for 1e-32 at 45 degrees.
const TERMS: usize = 14;

/// The coefficients of both series, interleaved, for an angle in degrees.
static SERIES: LazyLock<[TwoFloat; 2 * TERMS]> = LazyLock::new(|| {
    let (degree, mut term) = (twofloat::consts::PI / 180.0, TwoFloat::from(1.0));
    std::array::from_fn(|power| {
        let next = term * degree / (power + 1) as f64;
        std::mem::replace(&mut term, if power % 2 == 1 { -next } else { next })
    })
});

pub(crate) fn position(lon: f64, lat: f64) -> [TwoFloat; 3] {
    let ((sin_lon, cos_lon), (sin_lat, cos_lat)) = (sin_cos(lon), sin_cos(lat));
    [cos_lat * cos_lon, cos_lat * sin_lon, sin_lat].map(|unit| unit * EARTH_RADIUS_KM)
}

/// The sine and the cosine of each of some angles in degrees, which one double cannot hold.
pub fn precise_sin_cos(degrees: &[Twofold]) -> Vec<[Twofold; 2]> {
    let (mut all, series) = (Vec::with_capacity(degrees.len()), SERIES.as_chunks::<2>().0);
    tile::vectorized(
        #[inline(always)]
        || {
            for some in degrees.chunks(PANEL) {
                let (mut quarters, [mut angles, mut squares, mut cos, mut sin]) =
                    ([0.0; PANEL], [TwofoldColumn::default(); 4]);
                for (lane, &degrees) in some.iter().enumerate() {
                    quarters[lane] = (degrees.hi / 90.0 + 0.5).floor();
                    angles.set(lane, degrees - 90.0 * quarters[lane]);
                    squares.set(lane, angles.get(lane) * angles.get(lane));
                }
                for terms in series.iter().rev() {
                    for (sums, term) in [&mut cos, &mut sin].into_iter().zip(terms) {
                        let term = Twofold { hi: term.hi(), lo: term.lo() };
                        for lane in 0..PANEL {
                            sums.set(lane, sums.get(lane) * squares.get(lane) + term);
                        }
                    }
                }
                for (lane, &quarters) in quarters[..some.len()].iter().enumerate() {
                    all.push(turned((sin.get(lane) * angles.get(lane), cos.get(lane)), quarters).into());
                }
            }
        },
    );
    all
}

/// Reduces in degrees, which is exact, so that longitudes 180 and -180 are one site, as is a pole.
pub(crate) fn sin_cos(degrees: f64) -> (TwoFloat, TwoFloat) {
    let quarters = (degrees / 90.0 + 0.5).floor();
    let angle = degrees - 90.0 * quarters;
    let (square, zero) = (TwoFloat::new_mul(angle, angle), TwoFloat::from(0.0));
    let step = |(sin, cos): (TwoFloat, TwoFloat), &[even, odd]: &[TwoFloat; 2]| {
        (sin * square + odd, cos * square + even)
    };
    let (sin, cos) = SERIES.as_chunks().0.iter().rfold((zero, zero), step);
    turned((sin * angle, cos), quarters)
}

/// The sine and the cosine some quarters of a turn further.
#[inline(always)]
fn turned<T: std::ops::Neg<Output = T>>((sin, cos): (T, T), quarters: f64) -> (T, T) {
    match (quarters as i64).rem_euclid(4) {
        0 => (sin, cos),
        1 => (cos, -sin),
        2 => (-sin, -cos),
        _ => (-cos, sin),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Sites;

    fn chord(a: [f64; 2], b: [f64; 2]) -> f64 {
        Sites::from_lon_lat([b, a]).select(&[1, 0]).squared_distance(0, 1).sqrt()
    }

    #[test]
    fn one_place_under_two_names_is_one_site() {
        assert_eq!(chord([180.0, 12.5], [-180.0, 12.5]), 0.0);
        assert_eq!(chord([315.0, -45.0], [-45.0, -45.0]), 0.0);
        assert_eq!(chord([17.0, 90.0], [-101.0, 90.0]), 0.0);
    }

    proptest! {
        #[test]
        fn even_the_shortest_chords_match_the_haversine_formula(
            lon in prop_oneof![-180.0..180.0, Just(45.0)],
            lat in -70.0..70.0f64,
            step in prop::array::uniform2(-1.0..1.0f64),
            power in -12..2,
        ) {
            let (a, b) = ([lon, lat], [lon + step[0] * 10f64.powi(power), lat + step[1] * 10f64.powi(power)]);
            let haversine = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
            let across = a[1].to_radians().cos() * b[1].to_radians().cos() * haversine(a[0] - b[0]);
            let expected = 2.0 * EARTH_RADIUS_KM * (haversine(a[1] - b[1]) + across).sqrt();
            prop_assert!((chord(a, b) - expected).abs() <= 2e-15 * expected + 1e-26);
        }
    }
}
