//! Which new sites are stations of the data.
//!
//! A station has effects of its own, so it matters whether a new site is that station or only beside it. But coordinates lose
//! their last digits in files and in projections. So such a site is moved onto its station here, and all later steps can compare
//! sites by their bits. See `journal/bugs/stations-and-last-digits.md`.

use itertools::{Itertools, izip};

use super::MarkedSites;
use crate::{Sites, longitudes};

/// A distance, as shares of the size of the coordinates and of the width of the region. The smaller of the two counts.
struct Tolerance {
    of_coordinates: f64,
    of_width: f64,
}

/// A site this near to a station is that station. On the Earth it is up to 6 mm, since a round trip through some projections
/// and datums is off by a millimetre.
const SAME: Tolerance = Tolerance { of_coordinates: 1e-9, of_width: 1e-6 };
/// A site this near may be meant as that station. On the Earth it is up to 6 m.
const NEAR: Tolerance = Tolerance { of_coordinates: 1e-6, of_width: 1e-4 };
/// However narrow the region is, a file with 15 digits moves a site by up to this share of its coordinates.
const LAST_DIGITS: f64 = 1e-13;

/// How many new sites could not be matched beyond doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NearMisses {
    /// Those that count as a station, although they agree with it only in single precision.
    pub taken: usize,
    /// Those that are all but at a station, and count as other sites.
    pub left: usize,
}

impl NearMisses {
    /// What the user is told of them.
    pub fn warnings(self) -> impl Iterator<Item = String> {
        let fates = [
            (self.taken, "and count as that station, since the two agree in single precision"),
            (
                self.left,
                "yet count as other sites, and so lack its own effects; if they are that station, give them its \
                 coordinates with all their digits",
            ),
        ];
        let warning = |(count, fate)| format!("{count} of the new sites are all but at a station, {fate}");
        fates.into_iter().filter(|it| it.0 > 0).map(warning)
    }
}

impl MarkedSites {
    /// These new sites, of which each that differs from a site of the `data` only by rounding has been moved onto that.
    pub fn matched_to(self, data: &Self) -> (Self, NearMisses) {
        let (stations, mut misses, mut moves) = (Stations::of(data), NearMisses::default(), Vec::new());
        for site in self.rows() {
            if site % 4_096 == 0 {
                crate::checkpoint();
            }
            let found = stations.find(&self.sites, site);
            misses.taken += usize::from(matches!(found, Match::InSingle(_)));
            misses.left += usize::from(matches!(found, Match::Near));
            if let Match::Same(station) | Match::InSingle(station) = found {
                moves.push((site, station));
            }
        }
        moves.retain(|&(site, station)| as_given(&self.sites, site) != as_given(&stations.sites, station));
        if moves.is_empty() {
            return (self, misses);
        }
        let mut all = self.rows().map(|site| as_given(&self.sites, site)).collect_vec();
        moves.iter().for_each(|&(site, station)| all[site] = as_given(&stations.sites, station));
        let sites = match self.sites.degrees() {
            Some(_) => Sites::from_lon_lat(all.into_iter().map(|[lon, lat, _]| [lon, lat])),
            None => Sites::from_points(all),
        };
        (Self { sites, ..self }, misses)
    }
}

/// What a new site is, with the number of its station.
enum Match {
    Same(usize),
    InSingle(usize),
    Near,
    Elsewhere,
}

/// The different sites of a dataset.
struct Stations {
    /// In the order of their [keys](key).
    sites: Sites,
    keys: Vec<f64>,
    /// The median distance from the origin. Like the width, it does not depend on a few remote sites.
    size: f64,
    width: f64,
}

impl Stations {
    fn of(data: &MarkedSites) -> Self {
        let key_of = |row: usize| key(data.sites.point(row));
        let firsts = data.rows().unique_by(|&row| data.site(row));
        let rows = firsts.sorted_by(|&a, &b| key_of(a).total_cmp(&key_of(b))).map(|row| row as u32);
        let sites = data.sites.select(&rows.collect_vec());
        let size = sites.points().map(length).sorted_by(f64::total_cmp).nth((sites.len() - 1) / 2);
        let width = if sites.len() > 1 { length(sites.sides_of_bulk()) } else { f64::INFINITY };
        Self { keys: sites.points().map(key).collect(), size: size.unwrap_or(0.0), width, sites }
    }

    /// Points in space are compared, so the date line and the poles need no care.
    fn find(&self, new: &Sites, site: usize) -> Match {
        let point = new.point(site);
        let size = self.size.max(length(point));
        let [same, near] = [SAME, NEAR]
            .map(|it| f64::min(it.of_coordinates * size, it.of_width * self.width).max(LAST_DIGITS * size));
        // Single precision can be coarse beside a small region, so the search goes beyond `near`.
        let reach = NEAR.of_coordinates * size;
        let [first, end] = [-2.0, 2.0].map(|side| key(point) + side * reach);
        let candidates =
            self.keys.partition_point(|&it| it < first)..self.keys.partition_point(|&it| it <= end);
        let gap = |station: usize| {
            let (own, its) = (new.precise_point(site), self.sites.precise_point(station));
            length([0, 1, 2].map(|axis| (own[axis] - its[axis]).hi))
        };
        let Some(nearest) = candidates.clone().min_by(|&a, &b| gap(a).total_cmp(&gap(b))) else {
            return Match::Elsewhere;
        };
        if gap(nearest) <= same {
            return Match::Same(nearest);
        }
        let is_alone = candidates.filter(|&it| gap(it) <= reach).eq([nearest]);
        let are_degrees = new.degrees().is_some();
        match agree_in_single([as_given(new, site), as_given(&self.sites, nearest)], are_degrees) {
            true if is_alone => Match::InSingle(nearest),
            agree if agree || gap(nearest) <= near => Match::Near,
            _ => Match::Elsewhere,
        }
    }
}

/// Whether one site is what single precision has made of the other.
fn agree_in_single([a, b]: [[f64; 3]; 2], are_degrees: bool) -> bool {
    let is_rounding = |rounded: [f64; 3], mut full: [f64; 3]| {
        if are_degrees {
            full[0] = longitudes::nearest(full[0], rounded[0]);
        }
        izip!(rounded, full).all(|(rounded, full)| rounded as f32 == full as f32 && is_single(rounded))
    };
    is_rounding(a, b) || is_rounding(b, a)
}

/// Whether a number has been in single precision. A file has it with many digits, or with the fewest that give it back.
fn is_single(number: f64) -> bool {
    let single = number as f32;
    (f64::from(single) - number).abs() <= LAST_DIGITS * number.abs()
        || single.to_string().parse() == Ok(number)
}

/// Longitude and latitude, or else the point.
fn as_given(sites: &Sites, site: usize) -> [f64; 3] {
    sites.degrees().map_or_else(|| sites.point(site), |all| [all[site][0], all[site][1], 0.0])
}

/// A place along a slanted line, so that no row of a grid has one key. Two keys differ by less than twice their points' distance.
fn key([x, y, z]: [f64; 3]) -> f64 {
    x + 0.618 * y + 0.382 * z
}

fn length(vector: [f64; 3]) -> f64 {
    vector.iter().map(|it| it * it).sum::<f64>().sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONE: NearMisses = NearMisses { taken: 0, left: 0 };

    /// The station of each new site, if it has one.
    fn matched(data: Sites, new: Sites) -> (Vec<Option<u32>>, NearMisses) {
        let [data, new] = [data, new].map(|it| MarkedSites::at_times(it, None));
        let (new, misses) = new.matched_to(&data);
        let is_known = |level: &u32| (*level as usize) < data.levels().count;
        (data.levels_of(&new).into_iter().map(|it| Some(it).filter(is_known)).collect(), misses)
    }

    fn plane<const N: usize>(points: [[f64; 2]; N]) -> Sites {
        Sites::from_points(points.map(|[x, y]| [x, y, 0.0]))
    }

    #[test]
    fn the_poles_and_the_date_line_are_matched_from_any_side() {
        let data = Sites::from_lon_lat([[180.0, 12.3], [-0.1, -0.0], [17.0, 90.0], [-73.123_456_789, 4.0]]);
        let new = [
            [-179.999_999_999_999, 12.3],
            [359.9, 1e-14],
            [-101.0, 89.999_999_999_999],
            [286.876_543_211, 4.0],
        ];
        assert_eq!(matched(data, Sites::from_lon_lat(new)), ([0, 1, 2, 3].map(Some).into(), NONE));
    }

    #[test]
    fn single_precision_is_matched_in_either_direction_and_told() {
        let full = [[-73.123_456_789_1, 45.987_654_321], [12.345_678_912_3, -3.123_456_789]];
        let exact =
            full.map(|[lon, lat]| [lon + 360.0 * f64::from(lon < 0.0), lat].map(|it| f64::from(it as f32)));
        let printed = full.map(|it| it.map(|it| (it as f32).to_string().parse().unwrap()));
        for (data, new) in [(full, exact), (exact, full), (full, printed)] {
            let found = matched(Sites::from_lon_lat(data), Sites::from_lon_lat(new));
            assert_eq!(found, (vec![Some(0), Some(1)], NearMisses { taken: 2, left: 0 }));
        }
    }

    #[test]
    fn single_precision_does_not_choose_between_two_stations() {
        let data = plane([[500_000.001, 5_000_000.1], [500_000.002, 5_000_000.2], [500_010.0, 5_000_010.0]]);
        assert_eq!(matched(data, plane([[5e5, 5e6]])), (vec![None], NearMisses { taken: 0, left: 1 }));
    }

    #[test]
    fn a_millimetre_is_rounding_and_a_metre_is_a_near_miss() {
        let data = plane([[4_321_000.123, 3_210_000.456], [4_421_000.789, 3_310_000.012]]);
        let new = plane([1e-3, 1.0, 100.0].map(|by| [4_321_000.123 + by, 3_210_000.456]));
        assert_eq!(matched(data, new), (vec![Some(0), None, None], NearMisses { taken: 0, left: 1 }));
    }

    #[test]
    fn a_station_at_the_origin_is_matched_and_a_remote_one_widens_nothing() {
        let near = (0..20).map(|nth| [f64::from(nth), f64::from(nth % 3), 0.0]);
        let data = Sites::from_points(near.chain([[1e30, 0.0, 0.0]]));
        assert_eq!(matched(data, plane([[1e-13, -0.0], [0.3, 0.1]])), (vec![Some(0), None], NONE));
    }

    #[test]
    fn of_two_stations_within_rounding_each_keeps_its_own_site() {
        let both = || plane([[1.0, 1.0], [1.0 + 1e-15, 1.0], [2.0, 2.0]]);
        assert_eq!(matched(both(), both()), ([0, 1, 2].map(Some).into(), NONE));
    }
}
