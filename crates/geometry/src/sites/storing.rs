//! Sites in the [stored form](crate::stored) of a dataset. Only sites as a file gives them can be stored, not placed ones.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Blur, Bounds, Sites};
use crate::stored::{Reader, Writer};

impl Sites {
    /// Whether the sites are bare points, with no time, noise, replicates or error from placing. Only such sites can be
    /// [stored](Self::store).
    pub fn are_plain(&self) -> bool {
        self.fourth.is_none() && !self.has_own_noise() && self.stack.is_none() && self.blur == Blur::default()
    }

    /// Puts [plain](Self::are_plain) sites in the chunks.
    pub fn store<'a>(&'a self, to: &mut Writer<'a>) {
        assert!(self.are_plain());
        to.value(&(self.len(), self.parts_used, self.degrees.is_some(), self.bounds().corners()));
        for part in &self.parts[..self.parts_used] {
            to.along_sites(part.len(), 1, |site| part[site]);
        }
        if let Some(degrees) = &self.degrees {
            to.along_sites(degrees.len(), 1, |site| degrees[site]);
        }
    }

    /// Reads stored sites back. No chunk is fetched until a site in it is read.
    pub fn load(from: &mut Reader) -> Option<Self> {
        let (len, used, has_degrees, corners): (usize, usize, bool, [[f64; 3]; 2]) = from.value()?;
        let used = (0..used).map(|_| from.list()).collect::<Option<_>>()?;
        let degrees = if has_degrees { Some(from.list()?) } else { None };
        Some(Self { degrees, bounds: Some(Bounds::of(corners.into_iter())), ..Self::of(used, len) })
    }

    /// Stored sites without their padding, which only repeats the last of these `count`.
    pub fn unpadded(&self, count: usize) -> Self {
        let parts = self.parts.each_ref().map(|part| part.first(count));
        Self { parts, degrees: self.degrees.as_ref().map(|all| all.first(count)), ..self.clone() }
    }
}

/// Serializes a few plain sites as one value, such as a sample.
impl Serialize for Sites {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        assert!(self.are_plain());
        (&self.parts[..self.parts_used], &self.degrees).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Sites {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (used, degrees): (Vec<Vec<f64>>, _) = Deserialize::deserialize(deserializer)?;
        let len = used.first().map_or(0, Vec::len);
        Ok(Self { degrees, ..Self::trimmed(used, len) })
    }
}
