//! Which columns are the coordinates, whether they are degrees, and whether a site at 0,0 is one.

use serde::{Deserialize, Serialize};

use crate::error::{Spot, listed, refused};
use crate::{Interface, Result};

/// The columns that hold the sites.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sites {
    /// Two or three.
    pub names: Vec<String>,
    /// Whether they are a longitude and a latitude.
    pub geographic: bool,
}

/// What the user has said of the sites.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SiteChoice {
    /// Their columns, or none for the usual ones.
    pub names: Vec<String>,
    /// Whether they are degrees, unless their names are to tell.
    pub geographic: Option<bool>,
    /// The columns of the value, which are no coordinates unless they are named.
    pub value: Vec<String>,
    /// Further columns that are no third coordinate unless they are named.
    pub others: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Degrees {
    Longitude,
    Latitude,
}

/// The words of `SITE_LATITUDE`, `siteLat` or `Lat (deg)`, in lower case.
fn words(name: &str) -> Vec<String> {
    let (mut spaced, mut was_lower) = (String::new(), false);
    for letter in name.chars() {
        if !letter.is_alphabetic() || was_lower && letter.is_uppercase() {
            spaced.push(' ');
        }
        spaced.extend(letter.to_lowercase().filter(|it| it.is_alphabetic()));
        was_lower = letter.is_lowercase();
    }
    spaced.split_whitespace().map(String::from).collect()
}

fn has_word(words: &[String], wanted: &[&str]) -> bool {
    words.iter().any(|word| wanted.contains(&word.as_str()))
}

/// Whether the names of two coordinates say that the first points north, as `POINT_Y, POINT_X` do.
pub fn has_north_first(first: &str, second: &str) -> bool {
    has_word(&words(first), &["y", "n", "north", "northing", "breite", "nord", "hoch", "hochwert"])
        && has_word(
            &words(second),
            &["x", "e", "east", "easting", "l\u{e4}nge", "laenge", "ost", "rechts", "rechtswert"],
        )
}

/// What a column's name says that it holds.
pub(crate) fn degrees(name: &str) -> Option<Degrees> {
    let words = words(name);
    let ends_in = |ends: &[&str]| words.iter().any(|word| ends.iter().any(|end| word.ends_with(end)));
    let last = words.iter().rfind(|word| !["deg", "degrees", "dd", "wgs", "e"].contains(&word.as_str()));
    let is_longitude = has_word(&words, &["lon", "lng", "xlong", "londd", "longdd"])
        || ends_in(&["longitude", "longitud", "l\u{e4}ngengrad", "laengengrad"])
        || last.is_some_and(|word| word == "long");
    let is_latitude =
        has_word(&words, &["lat", "xlat", "latdd"]) || ends_in(&["latitude", "latitud", "breitengrad"]);
    match (is_longitude, is_latitude) {
        _ if has_word(&words, &["m", "km", "utm", "rad"]) => None,
        (true, false) => Some(Degrees::Longitude),
        (false, true) => Some(Degrees::Latitude),
        _ => None,
    }
}

impl SiteChoice {
    /// The sites of a table with this header.
    pub fn resolve(&self, header: &[String], interface: Interface) -> Result<Sites> {
        let names = if self.names.is_empty() { self.usual(header, interface)? } else { self.names.clone() };
        let roles = Vec::from_iter(names.iter().map(|name| degrees(name)));
        let are_degrees = roles == [Some(Degrees::Longitude), Some(Degrees::Latitude)];
        // At the shell, naming the columns without saying that they are degrees asks for a plane.
        let may_be_degrees = interface != Interface::Shell || self.names.is_empty();
        let geographic = match self.geographic {
            Some(geographic) => geographic,
            None if are_degrees && may_be_degrees => true,
            None if roles.contains(&Some(Degrees::Latitude)) => return Err(in_doubt(&names, interface)),
            None => false,
        };
        if names.len() != 2 && (geographic || names.len() != 3) {
            return Err(refused(
                "sites need a longitude and a latitude, or two or three Euclidean coordinates",
            ));
        }
        let is_swapped = roles[0] == Some(Degrees::Latitude)
            || roles[1] == Some(Degrees::Longitude)
            || !are_degrees && has_north_first(&names[0], &names[1]);
        if geographic && is_swapped {
            let names = listed(&names);
            return Err(refused(format!(
                "degrees take the longitude first, unlike {names}; give longitude before latitude"
            )));
        }
        Ok(Sites { names, geographic })
    }

    /// `lon,lat` or `x,y[,z]`. Only a table that has neither is searched for other spellings.
    fn usual(&self, header: &[String], interface: Interface) -> Result<Vec<String>> {
        let all = |is_it: &dyn Fn(&str) -> bool| {
            let found = header.iter().filter(|name| !self.value.contains(name) && is_it(name));
            Vec::from_iter(itertools::Itertools::unique(found).cloned())
        };
        let exactly = |axis: &str| all(&|name| name == axis);
        let loosely = |axis: &str| all(&|name| name.eq_ignore_ascii_case(axis));
        let meaning = |role| all(&|name| degrees(name) == Some(role));
        let searches = [
            (["lon", "lat"].map(exactly), ["x", "y"].map(exactly), exactly("z")),
            ([Degrees::Longitude, Degrees::Latitude].map(meaning), ["x", "y"].map(loosely), loosely("z")),
        ];
        let advice = name_them(interface);
        for (sphere, plane, mut heights) in searches {
            heights.retain(|name| !self.others.contains(name));
            match [&sphere, &plane].map(|[east, north]| east.len() * north.len()) {
                [0, 0] => {}
                [1, 0] => return Ok(sphere.concat()),
                [0, 1] => return Ok([plane.concat(), heights].concat()),
                _ => {
                    let found = listed(&[plane.concat(), sphere.concat()].concat());
                    return Err(refused(format!(
                        "the header has more than one pair of coordinates, in {found}; {advice}"
                    )));
                }
            }
        }
        let has = |axis| !exactly(axis).is_empty();
        let lacking = [("lon", "lat"), ("lat", "lon"), ("x", "y")].into_iter().find(|(one, _)| has(one));
        let (lacking, header) = (lacking.map_or("x", |(_, other)| other), listed(header));
        Err(refused(format!("no column is named `{lacking}` in the header \"{header}\"; {advice}")))
    }
}

fn name_them(interface: Interface) -> &'static str {
    match interface {
        Interface::Shell => {
            "say which columns to use with --coordinates A,B or --lon-lat LON,LAT, and --value COLUMN"
        }
        Interface::Python => "say which columns hold the sites, as in coordinates=['east', 'north']",
        Interface::R => "say which columns hold the sites, as in coords = ~ east + north",
        Interface::Http => "say which columns hold the sites",
    }
}

fn in_doubt(names: &[String], interface: Interface) -> crate::Error {
    let advice = match interface {
        Interface::Shell => {
            "but --coordinates is Euclidean; use --lon-lat LON,LAT, or rename columns that are no degrees"
        }
        Interface::Python => "so give longitude before latitude, and say geographic=True or False",
        Interface::R => "so give longitude before latitude, and say geographic = TRUE or FALSE",
        Interface::Http => "so give longitude before latitude, and say whether they are `geographic`",
    };
    refused(format!("the coordinates {} are named as degrees, {advice}", listed(names)))
}

/// The rows at 0,0, which is where programs put a site whose place they do not know, and where the others are.
pub(crate) struct Origin {
    first: Option<Spot>,
    count: usize,
    others: usize,
    /// The least and the greatest of the others, on each axis.
    bounds: [[f64; 2]; 2],
    /// How near the nearest is, on its further axis.
    nearest: f64,
    /// Whether any is on an axis, as those of a grid through the origin are.
    has_any_on_an_axis: bool,
}

impl Default for Origin {
    fn default() -> Self {
        let bounds = [[f64::INFINITY, f64::NEG_INFINITY]; 2];
        Self { first: None, count: 0, others: 0, bounds, nearest: f64::INFINITY, has_any_on_an_axis: false }
    }
}

impl Origin {
    pub fn add(&mut self, site: [f64; 2], place: impl FnOnce() -> Spot) {
        if site == [0.0; 2] {
            self.count += 1;
            self.first.get_or_insert_with(place);
        } else if !(site[0] + site[1]).is_nan() {
            self.others += 1;
            self.nearest = self.nearest.min(site[0].abs().max(site[1].abs()));
            self.has_any_on_an_axis |= site.contains(&0.0);
            for ([least, most], at) in self.bounds.iter_mut().zip(site) {
                (*least, *most) = (least.min(at), most.max(at));
            }
        }
    }

    /// What a refusal says of the rows at 0,0, if they stand apart from the others.
    pub fn apart(&self, geographic: bool) -> Option<String> {
        /// No land is within this many degrees of 0,0.
        const OPEN_SEA: f64 = 3.0;
        let extent = self.bounds.iter().map(|[least, most]| most - least).fold(0.0, f64::max);
        let is_apart = extent > 0.0 && self.nearest > 2.0 * extent
            || geographic && self.nearest > OPEN_SEA && !self.has_any_on_an_axis;
        self.first.as_ref().filter(|_| is_apart && self.others >= 5).map(|first| {
            let found =
                "the site at 0,0 is a usual code for an unknown place, and stands far from the others";
            format!("{first}: {found} ({} in all)", self.count)
        })
    }
}
