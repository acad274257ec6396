//! Sites as the [stored form](crate::stored) of a dataset has them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Blur, Detached, Outline, PARTS, Sites, Stack};
use crate::Paged;

impl Sites {
    /// From their first [parts](Self::parts).
    pub(crate) fn of_columns(parts: Vec<Vec<f64>>, degrees: Option<Paged<[f64; 2]>>) -> Self {
        let len = parts.first().map_or(0, Vec::len);
        Self { degrees, ..Self::trimmed(parts, len) }
    }

    /// From the parts that are used, and their outline. It reads no page.
    pub(crate) fn of_pages(
        used: Vec<Paged<f64>>,
        degrees: Option<Paged<[f64; 2]>>,
        outline: Outline,
    ) -> Self {
        let len = used[0].len();
        Self { degrees, outline: Some(outline.into()), ..Self::of(used, len) }
    }

    pub(crate) fn once_placed(mut self, (blur, stack): (Blur, Option<Stack>), is_from_surface: bool) -> Self {
        (self.blur, self.stack, self.is_from_surface) = (blur, stack, is_from_surface);
        self
    }

    pub(crate) fn with_noise_in_pages(self, noise: Option<Paged<f64>>, stations: Option<Paged<u32>>) -> Self {
        Self { noise, stations, ..self }
    }

    /// Those of several selections from one stored form, in turn. There must be one.
    pub fn joined(all: &[Self]) -> Self {
        fn join<T: Serialize + Clone>(
            all: &[Sites],
            list: impl Fn(&Sites) -> Option<&Paged<T>>,
        ) -> Option<Paged<T>> {
            list(&all[0]).map(|_| all.iter().filter_map(&list).flat_map(|it| it.iter().cloned()).collect())
        }
        let parts =
            (0..PARTS).map(|part| all.iter().flat_map(|it| it.parts()[part]).copied().collect()).collect();
        let sites = Self::of_columns(parts, join(all, Self::degrees));
        sites
            .once_placed((all[0].blur, all[0].stack), all[0].is_from_surface)
            .with_noise_in_pages(join(all, Self::noise), join(all, |it| it.stations.as_ref()))
            .with_kinds(join(all, |it| it.kinds.as_ref()))
            .with_scale_terms((0..).map_while(|term| join(all, |it| it.scale_terms.get(term))).collect())
    }

    /// Others that were placed as these were. They have no terms of a scale, so their noise must have been divided already.
    pub fn others(&self, all: &[Detached]) -> Self {
        let column = |nth: usize| all.iter().map(move |site| site[nth]);
        let sites = Self::of_columns((0..PARTS).map(|part| column(part).collect()).collect(), None);
        Self {
            noise: self.noise.as_ref().map(|_| column(PARTS).collect()),
            kinds: self.kinds.as_ref().map(|_| column(PARTS + 1).map(|kind| kind as u8).collect()),
            stations: self.stations.as_ref().map(|_| (0..all.len() as u32).collect()),
            station_noise: self
                .stations
                .as_ref()
                .map(|_| column(PARTS).map(|noise| [noise, f64::NAN]).collect()),
            ..sites.once_placed((self.blur, self.stack), self.is_from_surface)
        }
    }

    /// The least size of a coordinate as it was given, unless that is zero.
    pub(crate) fn smallest_coordinate(&self) -> f64 {
        let least =
            |all: &[f64]| all.iter().map(|it| it.abs()).filter(|&it| it > 0.0).fold(f64::MAX, f64::min);
        match &self.degrees {
            Some(degrees) => least(degrees.as_flattened()),
            None => self.parts[..self.parts_used].iter().map(|part| least(part)).fold(f64::MAX, f64::min),
        }
    }
}

/// Serializes a few sites as one value, such as a sample. They must have no times.
impl Serialize for Sites {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        assert!(self.fourth.is_none() && self.station_noise.is_none());
        let marks = (&self.noise, &self.scale_terms, &self.kinds, &self.stations, self.blur, self.stack);
        (&self.parts[..self.parts_used], &self.degrees, marks).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Sites {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (used, degrees, (noise, scale_terms, kinds, stations, blur, stack)) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self { noise, scale_terms, kinds, stations, blur, stack, ..Self::of_columns(used, degrees) })
    }
}
