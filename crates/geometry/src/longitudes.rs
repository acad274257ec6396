//! Longitudes for maps. The same meridian has a number every 360 degrees, and files cut the circle at 180 or at 0.

/// Longitudes keep their numbers unless others make a map narrower by this many degrees. So a map of the world
/// is not turned for a slightly wider ocean. The Python and R clients have the same rule, for their own grids.
const WORTH_TURNING: f64 = 45.0;

/// The number of a meridian that is within half a turn of `middle`.
pub fn nearest(lon: f64, middle: f64) -> f64 {
    lon - 360.0 * ((lon - middle) / 360.0).round_ties_even()
}

/// The same sites' longitudes, along the shortest arc that has them all: from 176 to 184 across the date line.
pub fn contiguous(lons: &[f64], lats: &[f64]) -> Vec<f64> {
    // A pole has every longitude.
    let own = || lons.iter().zip(lats).filter(|(_, lat)| lat.abs() < 90.0).map(|(&lon, _)| lon);
    let mut around: Vec<_> = own().map(|lon| lon.rem_euclid(360.0)).collect();
    around.sort_unstable_by(f64::total_cmp);
    around.extend(around.first().map(|first| first + 360.0));
    let gaps = around.windows(2).map(|pair| (pair[1] - pair[0], pair[1]));
    let Some((gap, west)) = gaps.max_by(|a, b| a.0.total_cmp(&b.0)) else { return lons.to_vec() };
    let width = (360.0 - gap).max(0.0);
    if own().fold(f64::MIN, f64::max) - own().fold(f64::MAX, f64::min) < width + WORTH_TURNING {
        return lons.to_vec();
    }
    // The eastern end is at most 360, which is the most that a dataset may have.
    let east = nearest(west, 0.0) + width;
    let east = if east > 360.0 { east - 360.0 } else { east };
    lons.iter().map(|&lon| nearest(lon, east - width / 2.0).clamp(east - width, east)).collect()
}

/// A box's western and eastern edge. As in GeoJSON, one from 176 to -176 crosses the date line.
pub fn eastwards(west: f64, east: f64) -> (f64, f64) {
    match (180.0 < west - east && west - east < 360.0, east > 0.0) {
        (false, _) => (west, east),
        (true, false) => (west, east + 360.0),
        (true, true) => (west - 360.0, east),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sites_are_joined_across_either_cut() {
        assert_eq!(contiguous(&[176.0, -176.0, -180.0], &[0.0; 3]), [176.0, 184.0, 180.0]);
        assert_eq!(contiguous(&[350.0, 0.0, 30.0], &[0.0; 3]), [-10.0, 0.0, 30.0]);
        assert_eq!(contiguous(&[170.0, -100.0, -40.0, 20.0], &[0.0; 4]), [-190.0, -100.0, -40.0, 20.0]);
    }

    #[test]
    fn a_pole_does_not_widen_the_arc() {
        assert_eq!(contiguous(&[166.0, -160.0, 10.0], &[-78.0, -79.0, -90.0]), [166.0, 200.0, 166.0]);
        assert_eq!(contiguous(&[10.0], &[90.0]), [10.0]);
    }

    #[test]
    fn other_sites_keep_their_numbers() {
        for lons in [[230.0, 250.0, 290.0, 260.0], [-170.0, -80.0, 30.0, 110.0]] {
            assert_eq!(contiguous(&lons, &[0.0; 4]), lons);
        }
    }

    #[test]
    fn edges_cross_a_cut_only_the_short_way() {
        assert_eq!(eastwards(176.0, -176.0), (176.0, 184.0));
        assert_eq!(eastwards(350.0, 30.0), (-10.0, 30.0));
        assert_eq!(eastwards(30.0, 10.0), (30.0, 10.0));
    }
}
