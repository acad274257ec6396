//! Which polygon of a GeoJSON file each new site lies in.

use std::path::Path;

use api::Error;
use geo::coordinate_position::{CoordPos, CoordinatePosition};
use geo::{BoundingRect, Coord, Intersects, LineString, Polygon, Rect};
use geojson::{Feature, FeatureCollection, GeoJson, Geometry, GeometryValue, JsonValue, Position};
use geometry::longitudes;
use itertools::Itertools;
use rayon::prelude::*;

use crate::cli::output::{count, note};
use crate::cli::{invalid, read};

/// One piece of a region.
struct Piece {
    name: String,
    polygon: Polygon,
    bounds: Rect,
}

pub struct Polygons {
    pieces: Vec<Piece>,
    are_in_degrees: bool,
}

impl Polygons {
    /// Features that agree in the `property` are one region. Without it, all are. The file may not name another
    /// `system` than the sites'.
    pub fn read(
        path: &Path,
        property: Option<&str>,
        are_in_degrees: bool,
        system: Option<u16>,
    ) -> Result<Self, Error> {
        let within = |why: String| invalid(format!("in {}: {why}", path.display()));
        let parsed = serde_json::from_str(&read(path)?);
        let features = match parsed.map_err(|why| within(format!("{why}; save the polygons as GeoJSON")))? {
            GeoJson::FeatureCollection(all) => match named_system(&all).zip(system) {
                Some((own, other)) if own != other => {
                    return Err(within(format!(
                        "the polygons are in EPSG:{own}, and --crs is EPSG:{other}; reproject them"
                    )));
                }
                _ => all.features,
            },
            GeoJson::Feature(feature) => vec![feature],
            GeoJson::Geometry(geometry) => vec![geometry.into()],
        };
        let of_feature = |(nth, feature)| {
            pieces(feature, property).map_err(|why| within(format!("feature {} {why}", nth + 1)))
        };
        let pieces: Vec<Piece> =
            features.into_iter().enumerate().map(of_feature).flatten_ok().try_collect()?;
        let is_beyond = |it: &Piece| it.bounds.min().y < -90.0 || it.bounds.max().y > 90.0;
        if are_in_degrees && pieces.iter().any(is_beyond) {
            return Err(within(
                "the polygons are not in degrees of longitude and latitude, as the data is".into(),
            ));
        }
        Ok(Self { pieces, are_in_degrees })
    }

    /// The name of each site's region, if it has one. A site on a border goes to the first region that has it.
    pub fn label(&self, [x, y]: [&[f64]; 2]) -> Result<Vec<Option<String>>, Error> {
        let labels = x.par_iter().zip(y).map(|(&x, &y)| self.name_at(x, y).map(|it| it.map(String::from)));
        // The first refusal is the same on any number of threads.
        let labels: Vec<_> = labels.collect::<Vec<_>>().into_iter().try_collect()?;
        let used = std::collections::HashSet::<&String>::from_iter(labels.iter().flatten());
        if used.is_empty() {
            return Err(invalid("no new site is in a polygon; they must be in the data's own coordinates"));
        }
        let empty =
            self.pieces.iter().map(|it| &it.name).unique().filter(|name| !used.contains(name)).collect_vec();
        if let [first, ..] = empty[..] {
            let regions = count(empty.len() as u64, "region");
            note(format_args!(
                "warning: no new site is in {regions}, such as {first:?}; a finer grid may reach them"
            ));
        }
        Ok(labels)
    }

    fn name_at(&self, x: f64, y: f64) -> Result<Option<&str>, Error> {
        let (mut inside, mut on_border) = (None, None);
        for Piece { name, polygon, bounds } in &self.pieces {
            let at = Coord {
                x: if self.are_in_degrees { longitudes::nearest(x, bounds.center().x) } else { x },
                y,
            };
            match bounds.intersects(&at).then(|| polygon.coordinate_position(&at)) {
                Some(CoordPos::OnBoundary) => _ = on_border.get_or_insert(name),
                Some(CoordPos::Inside) => {
                    if let Some(other) = inside.replace(name).filter(|other| *other != name) {
                        let remedy = "predict for each in turn";
                        return Err(invalid(format!(
                            "the regions {other:?} and {name:?} overlap at {x},{y}; {remedy}"
                        )));
                    }
                }
                Some(CoordPos::Outside) | None => {}
            }
        }
        Ok(inside.or(on_border).map(String::as_str))
    }
}

/// The EPSG code that GDAL writes for projected polygons, as in `urn:ogc:def:crs:EPSG::25832`.
fn named_system(all: &FeatureCollection) -> Option<u16> {
    let name = all.foreign_members.as_ref()?.get("crs")?.pointer("/properties/name")?.as_str()?;
    name.split_once("EPSG:")?.1.rsplit(':').next()?.parse().ok()
}

/// Fails with what is wrong with the feature.
fn pieces(feature: Feature, property: Option<&str>) -> Result<Vec<Piece>, String> {
    let name = match property.map(|key| (key, feature.property(key))) {
        None => String::new(),
        Some((_, Some(JsonValue::String(name)))) => table::tidied(name),
        // JSON has one kind of number, so 1.0 is 1.
        Some((_, Some(JsonValue::Number(number)))) => number.to_string().trim_end_matches(".0").into(),
        Some((key, _)) => {
            let others = feature.properties_iter().map(|(key, _)| key).join(", ");
            return Err(format!("has no name in `{key}`; its properties are: {others}"));
        }
    };
    let polygons = feature.geometry.map_or(Ok(Vec::new()), polygons)?;
    let piece =
        |polygon: Polygon| Some(Piece { name: name.clone(), bounds: polygon.bounding_rect()?, polygon });
    let pieces = Vec::from_iter(polygons.into_iter().filter_map(piece));
    if pieces.is_empty() {
        let named = property.map_or(String::new(), |_| format!(" of the region {name:?}"));
        note(format_args!("warning: a feature{named} is empty, and is left out"));
    }
    Ok(pieces)
}

/// The library's own conversion panics at a position that is too short.
fn polygons(geometry: Geometry) -> Result<Vec<Polygon>, &'static str> {
    let corner = |position: &Position| match position.as_slice() {
        &[x, y, ..] => Ok(Coord { x, y }),
        _ => Err("has a position with fewer than two numbers; correct it"),
    };
    let polygon = |rings: Vec<Vec<Position>>| {
        let mut rings = rings.iter().map(|ring| ring.iter().map(corner).try_collect().map(LineString));
        Ok(Polygon::new(rings.next().unwrap_or(Ok(LineString(Vec::new())))?, rings.try_collect()?))
    };
    match geometry.value {
        GeometryValue::Polygon { coordinates } => polygon(coordinates).map(|it| vec![it]),
        GeometryValue::MultiPolygon { coordinates } => coordinates.into_iter().map(polygon).collect(),
        GeometryValue::GeometryCollection { geometries } => {
            geometries.into_iter().map(polygons).flatten_ok().collect()
        }
        _ => Err("is not a polygon; remove it"),
    }
}
