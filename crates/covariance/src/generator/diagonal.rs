//! The diagonal of the matrix, where sites have noise of their own: known variances, their kinds' nuggets, or those of stations' means.
//!
//! A noise that is far above the sill would make the diagonal's rounding far larger than that of any other entry. So we
//! count that rounding as a small *relative* change of the noise, and not as an error of the entry (Lemma 25).

use std::sync::Arc;

use geometry::{MOST_KINDS, Paged, Sites};
use serde::{Deserialize, Serialize};
use tile::Twofold;

use super::{Covariance, Profile, ROUNDOFF};
use crate::Scale;

/// The usual noise is the median of about this many sites.
const SAMPLE: usize = 1_024;
/// A site does not count in that median if its noise is this many times the least variance of a measurement. Such sites
/// tell little, however many they are.
const UNINFORMATIVE: f64 = 100.0;

/// The noise of the means of [stations](Sites::station).
#[derive(Clone, Serialize)]
pub struct StationNoise {
    /// For each station, its noise and the derivative of that by the nugget. It has seals of its own, which its maker looks at.
    #[serde(skip)]
    pub table: Arc<Paged<[f64; 2]>>,
    /// What the noises are multiplied by.
    pub factor: f64,
    /// What is then added to each: the variance of any effects that have joined it.
    pub effect: f64,
}

impl StationNoise {
    /// That of a site which stands for this `station`.
    fn at(&self, (sites, index): (&Sites, usize), station: usize) -> [f64; 2] {
        sites.station_noise(index).unwrap_or_else(|| self.table[station])
    }
}

/// What the [`NoiseLevels`] are found from.
#[derive(Clone, Serialize, Deserialize)]
pub struct NoiseSample {
    /// Of each kind.
    least: [f64; MOST_KINDS],
    some: Vec<(f64, usize)>,
}

impl NoiseSample {
    /// Of some `sites` among so many in `all`, each of which has this `noise` and kind.
    pub fn of(all: usize, sites: std::ops::Range<usize>, noise: impl Fn(usize) -> (f64, usize)) -> Self {
        let step = (all / SAMPLE) | 1;
        let some = (sites.start.next_multiple_of(step)..sites.end).step_by(step).map(&noise).collect();
        let mut least = [f64::INFINITY; MOST_KINDS];
        sites.map(noise).for_each(|(noise, kind)| least[kind] = least[kind].min(noise));
        Self { least, some }
    }

    /// Of the known noise of some of these `sites`, under a `scale`.
    pub fn of_known(sites: &Sites, some: std::ops::Range<usize>, scale: &Scale) -> Self {
        Self::of(sites.len(), some, |site| (scale.known_noise(sites, site), sites.kind(site)))
    }

    /// That of the sites of both.
    pub fn joined(self, other: Self) -> Self {
        let least = std::array::from_fn(|kind| self.least[kind].min(other.least[kind]));
        Self { least, some: [self.some, other.some].concat() }
    }

    /// If each noise is `changed` by a function of it and its kind that never falls, beside a field with this `sill`.
    pub fn levels(&self, sill: f64, changed: impl Fn(f64, usize) -> f64) -> NoiseLevels {
        let least =
            self.least.iter().zip(0..).map(|(&it, kind)| changed(it, kind)).fold(f64::INFINITY, f64::min);
        let most = UNINFORMATIVE * (sill + least);
        let mut sample: Vec<_> = self
            .some
            .iter()
            .map(|&(noise, kind)| changed(noise, kind))
            .filter(|&noise| noise <= most)
            .collect();
        sample.sort_unstable_by(f64::total_cmp);
        NoiseLevels { least, usual: sample.get(sample.len() / 2).copied().unwrap_or(most) }
    }
}

/// How the diagonal differs from site to site.
#[derive(Clone, Serialize)]
pub(super) enum Diagonal {
    Constant,
    /// It has each site's own nugget. Any [known noise](Sites::noise) is added to it, after being multiplied by this factor.
    Known(f64),
    /// It has the stations' noise in place of the nugget.
    Stations(StationNoise),
    /// It is the derivative by the nugget of one kind among several.
    Kind(usize),
    /// It is the derivative of the known noise, times this factor, by the parameter of this term of the scale.
    Scale(f64, usize),
    /// It is the derivative of the stations' noise by the nugget of this kind.
    Slopes(StationNoise, usize),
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
    /// rounded twice, a station's noise twice more, and the sum with the sill adds three roundoffs. Rows with a scale are not
    /// merged, and to divide by that takes five.
    pub const NOISE_ERROR: f64 = 8.0 * ROUNDOFF;

    /// The covariance of the means of stations, whose noise takes the place of the nugget.
    pub fn of_stations(self, noise: StationNoise) -> Self {
        Self { own: Diagonal::Stations(noise), ..self }.sealed()
    }

    /// The diagonal matrix of the [noises](Self::noise), as the [derivative](Self::derivative) by the logarithm of their scale.
    pub fn noise_alone(&self) -> Self {
        let zero = Profile::zero(self.profiles[0].model);
        Self { own: self.own.clone(), sill: 0.0, is_derivative: true, ..Self::of(self.model, vec![zero]) }
            .sealed()
    }

    /// The variance of the measurement error at one site, with the nugget. Only a station's is rounded.
    pub fn noise(&self, sites: &Sites, index: usize) -> Twofold {
        match (&self.own, sites.noise(), sites.station(index)) {
            (Diagonal::Known(factor), Some(_), _) => Twofold::sum_of(
                self.nuggets[sites.kind(index)],
                factor * self.scale.known_noise(sites, index),
            ),
            (Diagonal::Stations(noise), _, Some(station)) => {
                Twofold::sum_of(noise.factor * noise.at((sites, index), station)[0], noise.effect)
            }
            _ => self.nuggets[sites.kind(index)].into(),
        }
    }

    /// What of that a site must take along to be one of some [others](Sites::others).
    pub fn own_noise(&self, sites: &Sites, index: usize) -> f64 {
        match (&self.own, sites.station(index)) {
            (Diagonal::Stations(noise), Some(station)) => noise.at((sites, index), station)[0],
            _ => self.scale.known_noise(sites, index),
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

    /// The entry of one site with itself, less any known noise.
    pub fn without_known_noise(&self, sites: &Sites, index: usize) -> f64 {
        self.sill + self.nuggets[sites.kind(index)]
    }

    /// The generated entry of one site with itself.
    pub fn diagonal_at(&self, sites: &Sites, index: usize) -> f64 {
        match (&self.own, sites.station(index)) {
            (Diagonal::Kind(kind) | Diagonal::Slopes(_, kind), _) if *kind != sites.kind(index) => 0.0,
            (&Diagonal::Scale(factor, term), _) => {
                -2.0 * factor * self.scale.centred(term, sites, index) * self.scale.known_noise(sites, index)
            }
            (Diagonal::Slopes(noise, _), Some(station)) => {
                self.diagonal * noise.at((sites, index), station)[1]
            }
            (Diagonal::Known(_) | Diagonal::Stations(_), _) if sites.has_own_noise() => {
                self.sill + self.noise(sites, index).hi
            }
            _ => self.diagonal,
        }
    }
}
