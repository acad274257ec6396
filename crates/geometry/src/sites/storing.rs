//! Sites as the [stored form](crate::stored) of a dataset has them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tile::Twofold;

use super::{Blur, Detached, Outline, PARTS, Shell, Sites, Stack};
use crate::Paged;

/// What placing all the rows of a dataset has made of them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Placing {
    pub blur: Blur,
    pub stack: Option<Stack>,
    pub is_timed: bool,
    pub shell: Option<Shell>,
}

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

    pub(crate) fn placing(&self) -> Placing {
        Placing { blur: self.blur, stack: self.stack, is_timed: self.is_timed, shell: self.shell }
    }

    pub(crate) fn once_placed(
        self,
        Placing { blur, stack, is_timed, shell }: Placing,
        was_on_surface: bool,
    ) -> Self {
        Self { blur, stack, is_timed, shell, is_from_surface: was_on_surface && !is_timed, ..self }
    }

    pub(crate) fn with_fourth(self, fourth: Option<Paged<Twofold>>) -> Self {
        Self { fourth, ..self }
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
            .once_placed(all[0].placing(), all[0].is_from_surface)
            .with_fourth(join(all, |it| it.fourth.as_ref()))
            .with_noise_in_pages(join(all, Self::noise), join(all, |it| it.stations.as_ref()))
            .with_kinds(join(all, |it| it.kinds.as_ref()))
            .with_scale_terms((0..).map_while(|term| join(all, |it| it.scale_terms.get(term))).collect())
    }

    /// Others that were placed as these were. They have no terms of a scale, so their noise must have been divided already.
    pub fn others(&self, all: &[Detached]) -> Self {
        let column = |nth: usize| all.iter().map(move |site| site[nth]);
        let sites = Self::of_columns((0..PARTS).map(|part| column(part).collect()).collect(), None);
        Self {
            fourth: self
                .fourth
                .as_ref()
                .map(|_| all.iter().map(|&[.., hi, lo]| Twofold { hi, lo }).collect()),
            noise: self.noise.as_ref().map(|_| column(PARTS).collect()),
            kinds: self.kinds.as_ref().map(|_| column(PARTS + 1).map(|kind| kind as u8).collect()),
            stations: self.stations.as_ref().map(|_| (0..all.len() as u32).collect()),
            station_noise: self
                .stations
                .as_ref()
                .map(|_| column(PARTS).map(|noise| [noise, f64::NAN]).collect()),
            ..sites.once_placed(self.placing(), self.is_from_surface)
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

/// Serializes a few sites as one value, such as a sample.
impl Serialize for Sites {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        assert!(self.station_noise.is_none());
        let marks =
            (&self.fourth, &self.noise, &self.scale_terms, &self.kinds, &self.stations, self.placing());
        (&self.parts[..self.parts_used], &self.degrees, marks).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Sites {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (used, degrees, (fourth, noise, scale_terms, kinds, stations, placing)) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self { fourth, noise, scale_terms, kinds, stations, ..Self::of_columns(used, degrees) }
            .once_placed(placing, false))
    }
}
