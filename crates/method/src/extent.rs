//! How far a dataset's sites fill space, which decides how hard regressions on them are.

use geometry::Sites;

/// A layer's box has a side that is at most this share of two others.
const FLAT: f64 = 0.5;
/// The same for a thin layer.
const THIN: f64 = 0.1;

/// Sites with times are no layer if it would be more than this many spacings thick, where a spacing is that of all the sites seen from
/// above. Kriging weights then gain nothing (`journal/decisions/space-and-time.md`).
const THICKEST_IN_TIME: f64 = 16.0;

/// How far the sites fill space.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    /// They lie in the plane or on the sphere.
    Surface,
    /// They lie in space, and their box is flat along this axis.
    Layer {
        /// The axis along which it is flat.
        across: usize,
        /// Whether that side is at most a tenth of two others.
        is_thin: bool,
    },
    /// They fill a solid.
    Cloud,
}

impl Extent {
    /// From the box round the bulk of these sites, so that a mistyped coordinate does not decide it.
    pub fn of(sites: &Sites) -> Self {
        if sites.parts_used() <= 2 || sites.degrees().is_some() {
            return Self::Surface;
        }
        let sides = sites.sides_of_bulk();
        // With four coordinates, only time can be the thin one.
        let thinnest = (0..3).min_by(|&a, &b| sides[a].total_cmp(&sides[b])).filter(|_| !sites.has_fourth());
        let across = thinnest.unwrap_or(2);
        let is_within = |share: f64| sides.iter().filter(|&&side| sides[across] <= share * side).count() >= 2;
        let area = sides[(across + 1) % 3] * sides[(across + 2) % 3];
        let is_thick =
            sites.are_timed() && sides[across] > THICKEST_IN_TIME * (area / sites.len() as f64).sqrt();
        match is_within(FLAT) && !sites.is_stacked() && !is_thick {
            true => Self::Layer { across, is_thin: is_within(THIN) },
            false => Self::Cloud,
        }
    }

    /// Whether the sites have times, and fill a solid in space and time.
    pub fn is_solid_in_time(sites: &Sites) -> bool {
        sites.are_timed() && Self::of(sites) == Self::Cloud
    }
}
