//! The diagonal of the matrix, where sites have noise of their own: known variances, or those of stations' means.
//!
//! A noise that is far above the sill would make the diagonal's rounding far larger than that of any other entry. So we
//! count that rounding as a small *relative* change of the noise, and not as an error of the entry (Lemma 25).

use std::sync::Arc;

use geometry::Sites;
use serde::Serialize;
use tile::Twofold;

use super::{Covariance, ROUNDOFF};

/// The usual noise is the median of about this many sites.
const SAMPLE: usize = 1_024;
/// A site does not count in that median if its noise is this many times the least variance of a measurement. Such sites
/// tell little, however many they are.
const UNINFORMATIVE: f64 = 100.0;

/// The noise of the means of [stations](Sites::station).
#[derive(Clone, Serialize)]
pub struct StationNoise {
    /// For each station, its noise and the derivative of that by the nugget.
    pub table: Arc<[[f64; 2]]>,
    /// What the noises are multiplied by.
    pub factor: f64,
}

/// How the diagonal differs from site to site.
#[derive(Clone, Serialize)]
pub(super) enum Diagonal {
    Constant,
    /// Any [known noise](Sites::noise) is added to it, after being multiplied by this factor.
    Known(f64),
    /// It has the stations' noise in place of the nugget.
    Stations(StationNoise),
    /// It is the derivative of the stations' noise by the nugget.
    Slopes(StationNoise),
}

/// What the noises of some sites are like. Each includes the nugget.
#[derive(Clone, Copy, Debug)]
pub struct NoiseLevels {
    /// The least noise of any site. No eigenvalue of the covariance matrix is below it.
    pub least: f64,
    /// The noise of a typical site.
    pub usual: f64,
}

impl Covariance {
    /// The most by which [`Self::precise_noise`] differs from the exact noise, as a share of it. A row's precision is
    /// rounded twice, a station's noise twice more, and the sum with the sill adds three roundoffs.
    pub const NOISE_ERROR: f64 = 8.0 * ROUNDOFF;

    /// The covariance of the means of stations, whose noise takes the place of the nugget.
    pub fn of_stations(self, noise: StationNoise) -> Self {
        Self { own: Diagonal::Stations(noise), ..self }.sealed()
    }

    /// The variance of the measurement error at one site, with the nugget. Only a station's is rounded.
    pub fn noise(&self, sites: &Sites, index: usize) -> Twofold {
        match (&self.own, sites.noise(), sites.station(index)) {
            (Diagonal::Known(factor), Some(known), _) => {
                Twofold::sum_of(self.model.nugget(), factor * known[index])
            }
            (Diagonal::Stations(noise), _, Some(station)) => (noise.factor * noise.table[station][0]).into(),
            _ => self.model.nugget().into(),
        }
    }

    /// A site's noise, as the rounding of `sill + noise` has changed it. Measured against this noise, the generated
    /// diagonal is off by no more than the [error of an entry](Self::entry_error).
    pub fn precise_noise(&self, sites: &Sites, index: usize) -> Twofold {
        match self.noise(sites, index) {
            noise if sites.has_own_noise() && noise.hi > self.sill => {
                Twofold::sum_of(self.sill + noise.hi, -self.sill)
            }
            noise => noise,
        }
    }

    /// The least and the usual noise. Finding them takes a pass over the sites, if those have noise of their own.
    pub fn noise_levels(&self, sites: &Sites) -> NoiseLevels {
        if !sites.has_own_noise() {
            return NoiseLevels { least: self.model.nugget(), usual: self.model.nugget() };
        }
        let noises = |step| (0..sites.len()).step_by(step).map(|index| self.noise(sites, index).hi);
        let least = noises(1).fold(f64::INFINITY, f64::min);
        let most = UNINFORMATIVE * (self.sill + least);
        let mut sample: Vec<_> = noises((sites.len() / SAMPLE) | 1).filter(|&noise| noise <= most).collect();
        sample.sort_unstable_by(f64::total_cmp);
        NoiseLevels { least, usual: sample.get(sample.len() / 2).copied().unwrap_or(most) }
    }

    /// The generated entry of one site with itself.
    pub fn diagonal_at(&self, sites: &Sites, index: usize) -> f64 {
        match (&self.own, sites.station(index)) {
            (Diagonal::Slopes(noise), Some(station)) => self.diagonal * noise.table[station][1],
            (Diagonal::Known(_) | Diagonal::Stations(_), _) if sites.has_own_noise() => {
                self.sill + self.noise(sites, index).hi
            }
            _ => self.diagonal,
        }
    }
}
