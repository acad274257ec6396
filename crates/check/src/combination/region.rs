//! How much the inverse of a covariance matrix can make of one wave (Lemma 73).

use std::f64::consts::PI;

use geometry::{EARTH_RADIUS_KM, Sites};

use super::density::Density;

/// Far more than rounding moves a point of the sphere, in km.
const SLACK_ON_THE_SPHERE: f64 = 1e-9;
/// The windows that are tried: their `b^2`, over the squared frequency and the squared inverse range together.
const WINDOWS: [f64; 6] = [4.0, 1.0, 1.0 / 4.0, 1.0 / 16.0, 1.0 / 64.0, 1.0 / 512.0];

/// All that the bound knows of the sites.
#[derive(Clone, Copy, Debug)]
pub struct Region {
    /// Those of the box round them.
    sides: [f64; 3],
    /// Otherwise they are in the plane.
    is_on_the_sphere: bool,
    pub(super) sites: usize,
}

impl Region {
    /// Returns `None` unless the sites lie in the plane or on the sphere, where they were given, and all have the same noise.
    pub fn of(sites: &Sites) -> Option<Self> {
        let is_on_the_sphere = sites.degrees().is_some();
        let is_placed = sites.are_timed() || sites.is_stacked() || sites.blur().error > 0.0;
        let is_plain = !is_placed && !sites.has_fourth() && !sites.has_own_noise();
        let slack = if is_on_the_sphere { SLACK_ON_THE_SPHERE } else { 0.0 };
        (is_plain && sites.scale_terms().is_empty() && (is_on_the_sphere || sites.parts_used() <= 2)).then(
            || Self {
                sides: sites.bounds().sides().map(|side| side + slack),
                is_on_the_sphere,
                sites: sites.len(),
            },
        )
    }

    /// That of the space whose waves make up the covariance. Distances on the sphere are chords.
    pub(super) fn dimension(&self) -> usize {
        2 + usize::from(self.is_on_the_sphere)
    }

    /// A bound on the volume of the points within this `reach` of a site. Both are in this `unit` of length.
    fn volume(&self, reach: f64, unit: f64) -> f64 {
        let of_box = self.sides[..self.dimension()].iter().map(|side| side / unit + 2.0 * reach).product();
        let radius = EARTH_RADIUS_KM / unit;
        match self.is_on_the_sphere {
            true => f64::min(of_box, 8.0 * PI * reach * (radius * radius + reach * reach / 3.0)),
            false => of_box,
        }
    }

    /// A bound on `p* inv(Sigma) p`, for any wave `p` whose squared frequency is at most `x`. The field has this `density`, in this
    /// `unit` of length, and a sill of 1.
    pub(super) fn gain(&self, (density, unit): (&Density, f64), nugget: f64, x: f64) -> f64 {
        let of_measure = if self.is_on_the_sphere { 4.0 * PI * PI } else { 4.0 * PI };
        let of_window = |share: f64| {
            let squared = share * (x + density.squared_range.recip());
            let reach = (density.power().floor() + 1.0) * (3.0 / squared).sqrt();
            of_measure * density.at(x + squared) / self.volume(reach, unit)
        };
        (WINDOWS.map(of_window).into_iter().fold(0.0, f64::max) + nugget / self.sites as f64).recip()
    }
}
