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
/// Beyond those digits, any other station must be this many times as far. Otherwise the site may really lie between the two.
const CLEARANCE: f64 = 100.0;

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
        let has_fractions = has_fractions(&self.sites);
        for site in self.rows() {
            let found = stations.find((&self.sites, has_fractions), site);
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

    /// How many of the different sites are within rounding of another one.
    pub fn split_stations(&self) -> usize {
        let stations = Stations::of(self);
        let has_twin = |&station: &usize| {
            let same = stations.distance(SAME, stations.sites.point(station));
            stations.two_nearest(&stations.sites, station, same).len() > 1
        };
        (0..stations.sites.len()).filter(has_twin).count()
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
    has_fractions: bool,
}

impl Stations {
    fn of(data: &MarkedSites) -> Self {
        let key_of = |row: usize| key(data.sites.point(row));
        let firsts = data.rows().unique_by(|&row| data.site(row));
        let rows = firsts.sorted_by(|&a, &b| key_of(a).total_cmp(&key_of(b))).map(|row| row as u32);
        let sites = data.sites.select(&rows.collect_vec());
        let size = sites.points().map(length).sorted_by(f64::total_cmp).nth((sites.len() - 1) / 2);
        let width = if sites.len() > 1 { length(sites.sides_of_bulk()) } else { f64::INFINITY };
        let (keys, has_fractions) = (sites.points().map(key).collect(), has_fractions(&sites));
        Self { keys, size: size.unwrap_or(0.0), width, has_fractions, sites }
    }

    /// What a tolerance comes to at a point.
    fn distance(&self, Tolerance { of_coordinates, of_width }: Tolerance, point: [f64; 3]) -> f64 {
        let size = self.size.max(length(point));
        f64::min(of_coordinates * size, of_width * self.width).max(LAST_DIGITS * size)
    }

    /// At most two stations within `reach` of a site, each with its distance, the nearer first. Points in space are compared, so the
    /// date line and the poles need no care.
    fn two_nearest(&self, sites: &Sites, site: usize, reach: f64) -> Vec<(usize, f64)> {
        if site.is_multiple_of(4_096) {
            crate::checkpoint();
        }
        let (own, [first, end]) =
            (sites.precise_point(site), [-2.0, 2.0].map(|side| key(sites.point(site)) + side * reach));
        let candidates =
            self.keys.partition_point(|&it| it < first)..self.keys.partition_point(|&it| it <= end);
        let with_gap = |station: usize| {
            let its = self.sites.precise_point(station);
            (station, length([0, 1, 2].map(|axis| (own[axis] - its[axis]).hi)))
        };
        candidates
            .map(with_gap)
            .filter(|it| it.1 <= reach)
            .k_smallest_by(2, |a, b| a.1.total_cmp(&b.1))
            .collect()
    }

    fn find(&self, (new, has_fractions): (&Sites, bool), site: usize) -> Match {
        let point = new.point(site);
        let size = self.size.max(length(point));
        // Single precision can be coarse beside a small region, so this search takes no account of its width.
        let (nearest, gap, next_gap) = match self.two_nearest(new, site, NEAR.of_coordinates * size)[..] {
            [(nearest, gap)] => (nearest, gap, f64::INFINITY),
            [(nearest, gap), (_, next_gap)] => (nearest, gap, next_gap),
            _ => return Match::Elsewhere,
        };
        if gap <= LAST_DIGITS * size || gap <= self.distance(SAME, point).min(next_gap / CLEARANCE) {
            return Match::Same(nearest);
        }
        let (own, its) = (as_given(new, site), as_given(&self.sites, nearest));
        let [is_rounded, is_station_rounded] =
            [[own, its], [its, own]].map(|pair| is_rounding(pair, new.degrees().is_some()));
        let is_in_single = is_rounded && has_fractions || is_station_rounded && self.has_fractions;
        if is_in_single && next_gap.is_infinite() {
            Match::InSingle(nearest)
        } else if is_rounded || is_station_rounded || gap <= self.distance(NEAR, point) {
            Match::Near
        } else {
            Match::Elsewhere
        }
    }
}

/// Sites in whole metres fit into single precision without having been rounded to it. So only others are taken to have been.
fn has_fractions(sites: &Sites) -> bool {
    (0..sites.len()).flat_map(|site| as_given(sites, site)).any(|it| it.fract() != 0.0)
}

/// Whether the first site is what single precision has made of the second. A longitude may have been turned before that, or after.
fn is_rounding([rounded, full]: [[f64; 3]; 2], are_degrees: bool) -> bool {
    let agree = |rounded: [f64; 3], full: [f64; 3]| {
        izip!(rounded, full).all(|(rounded, full)| rounded as f32 == full as f32 && is_single(rounded))
    };
    let turned = |[lon, lat, z]: [f64; 3], towards: [f64; 3]| {
        [if are_degrees { longitudes::nearest(lon, towards[0]) } else { lon }, lat, z]
    };
    agree(rounded, turned(full, rounded)) || agree(turned(rounded, full), full)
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
