//! Marked sites as another node gets them. It can place them, with the same bits, but knows the text of no label.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::kinds::Kinds;
use super::labels::Labels;
use super::metric::Extent;
use super::{Centre, MarkedSites, Marks, Schema};
use crate::{Paged, Sites};

#[derive(Serialize, Deserialize)]
struct Sent {
    places: Places,
    noise: Option<Vec<f64>>,
    scale: Vec<Paged<f64>>,
    times: Option<Paged<f64>>,
    replicates: Option<Paged<u32>>,
    groups: Option<Paged<u32>>,
    kinds: (Option<Paged<u32>>, Kinds),
    slopes: Vec<Paged<f64>>,
    marks: Marks,
    centre: Option<Centre>,
    extent: Extent,
}

#[derive(Serialize, Deserialize)]
enum Places {
    Plane(Vec<[f64; 2]>),
    Space(Vec<[f64; 3]>),
    Sphere(Paged<[f64; 2]>),
}

impl Serialize for MarkedSites {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (sites, Schema { marks, centre, extent, .. }) = (&self.sites, &*self.schema);
        let places = match sites.degrees() {
            Some(degrees) => Places::Sphere(degrees.clone()),
            None if sites.parts_used() == 2 => {
                Places::Plane(sites.points().map(|[x, y, _]| [x, y]).collect())
            }
            None => Places::Space(sites.points().collect()),
        };
        let (noise, marks, centre, extent) =
            (sites.noise().map(|all| all.to_vec()), marks.clone(), *centre, *extent);
        let (times, replicates, groups) = (self.times.clone(), self.replicates.clone(), self.groups.clone());
        let kinds = (self.kinds.clone(), self.schema.kinds.clone());
        let scale = sites.scale_terms().to_vec();
        let slopes = self.slopes.clone();
        Sent { places, noise, scale, times, replicates, groups, kinds, slopes, marks, centre, extent }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for MarkedSites {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Sent { places, noise, scale, times, replicates, groups, kinds, slopes, marks, centre, extent } =
            Sent::deserialize(deserializer)?;
        let (kinds, of_kinds) = kinds;
        let sites = match places {
            Places::Plane(points) => Sites::from_points(points.into_iter().map(|[x, y]| [x, y, 0.0])),
            Places::Space(points) => Sites::from_points(points),
            Places::Sphere(degrees) => Sites::from_lon_lat(degrees.iter().copied()),
        };
        let numbers = [noise.as_deref(), times.as_deref()].map(|all| all.map(<[_]>::len));
        let labels = [&replicates, &groups, &kinds].map(|all| all.as_deref().map(<[_]>::len));
        let mut lengths =
            numbers.into_iter().chain(labels).flatten().chain(slopes.iter().chain(&scale).map(Paged::len));
        if lengths.any(|length| length != sites.len()) || scale.len() != marks.scale.len() {
            return Err(serde::de::Error::custom("a mark must be given for each site"));
        }
        let schema = Arc::new(Schema {
            marks,
            centre,
            extent,
            labels: Labels::default(),
            groups: Labels::default(),
            kinds: of_kinds,
        });
        Ok(Self {
            sites: sites.with_noise(noise).with_scale_terms(scale),
            times,
            replicates,
            groups,
            kinds,
            slopes,
            schema,
            joint_extent: None,
        })
    }
}
