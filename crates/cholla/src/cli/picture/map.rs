//! Values at sites, in colour.

use colorous::Gradient;
use embedded_graphics::prelude::*;
use embedded_graphics::text::Alignment;
use geometry::longitudes;

use super::{Canvas, Frame, Panel, limits, ticks};

// In pixels.
const LONGER_SIDE: f64 = 640.0;
const LEAST_SIDE: f64 = 160.0;
const BAR: std::ops::Range<i32> = 12..28;

const NO_DATA: [u8; 3] = [235; 3];

/// What maps of the same sites share.
pub struct Ground {
    frame: Frame,
    /// The site that each pixel shows, row by row from the top.
    nearest: Vec<Option<usize>>,
}

/// A map, and its colour bar.
pub struct Map<'a> {
    pub ground: &'a Ground,
    pub values: &'a [f64],
    pub colours: Gradient,
    /// The ends of the colour bar, unless they are those of the values.
    pub limits: Option<(f64, f64)>,
}

impl Ground {
    /// `axes` are the cluster's names for the coordinates, and `labels` the user's. A grid has a `spacing`.
    pub fn new(
        coordinates: [&[f64]; 2],
        axes: &[String],
        labels: &[String],
        spacing: Option<[f64; 2]>,
    ) -> Self {
        let joined = (axes[0] == "lon").then(|| longitudes::contiguous(coordinates[0], coordinates[1]));
        let coordinates = [joined.as_deref().unwrap_or(coordinates[0]), coordinates[1]];
        let edges = coordinates.map(limits);
        let size = shape(axes, edges).map(|side| (side * LONGER_SIDE).max(LEAST_SIDE) as i32);
        let scale = [0, 1].map(|axis| f64::from(size[axis]) / (edges[axis].1 - edges[axis].0));
        // A grid fills the frame. Other sites colour about their share of it, and leave gaps blank.
        let share = (f64::from(size[0] * size[1]) / coordinates[0].len() as f64).sqrt();
        let reach = [0, 1].map(|axis| match spacing {
            Some(spacing) => spacing[axis] * scale[axis] / 2.0 + 1.0,
            None => (0.6 * share).clamp(1.5, 12.0),
        });
        let mut nearest = vec![(f64::INFINITY, None); (size[0] * size[1]) as usize];
        for (site, (x, y)) in coordinates[0].iter().zip(coordinates[1]).enumerate() {
            let at = [(x - edges[0].0) * scale[0], (edges[1].1 - y) * scale[1]];
            let near = |axis: usize| {
                ((at[axis] - reach[axis]) as i32).max(0)
                    ..size[axis].min((at[axis] + reach[axis]).ceil() as i32)
            };
            for (column, row) in near(1).flat_map(|row| near(0).map(move |column| (column, row))) {
                let distance = (f64::from(column) + 0.5 - at[0]).hypot(f64::from(row) + 0.5 - at[1]);
                let pixel = &mut nearest[(row * size[0] + column) as usize];
                if distance < pixel.0 {
                    *pixel = (distance, Some(site));
                }
            }
        }
        let frame = Frame { edges, size, labels: [0, 1].map(|axis| labels[axis].clone()) };
        Self { frame, nearest: nearest.into_iter().map(|(_, site)| site).collect() }
    }
}

impl Panel for Map<'_> {
    fn frame(&self) -> &Frame {
        &self.ground.frame
    }

    fn paint(&self, canvas: &mut Canvas, corner: Point) {
        let (Self { ground, values, colours, .. }, [width, height]) = (self, self.ground.frame.size);
        let (low, high) = self.limits.unwrap_or_else(|| limits(values));
        let colour = |share: f64| colours.eval_continuous(share).into_array();
        for (site, pixel) in ground.nearest.iter().zip(0..) {
            let shown = site.map_or(NO_DATA, |site| colour((values[site] - low) / (high - low)));
            canvas.set(corner + Point::new(pixel % width, pixel / width), shown);
        }
        for (column, row) in BAR.flat_map(|column| (0..height).map(move |row| (column, row))) {
            canvas.set(
                corner + Point::new(width + column, row),
                colour(1.0 - f64::from(row) / f64::from(height)),
            );
        }
        for (share, text) in ticks((low, high)) {
            let at = corner + Point::new(width + BAR.end, ((1.0 - share) * f64::from(height)) as i32);
            canvas.tick(at, Point::new(1, 0));
            canvas.write(&text, at + Point::new(8, 4), Alignment::Left);
        }
    }
}

/// The sides of a box on the ground, as shares of the longer.
pub fn shape(axes: &[String], [(x0, x1), (y0, y1)]: [(f64, f64); 2]) -> [f64; 2] {
    let narrowing = if axes[0] == "lon" { y0.midpoint(y1).to_radians().cos() } else { 1.0 };
    let (width, height) = ((x1 - x0) * narrowing, y1 - y0);
    [width, height].map(|side| side / width.max(height))
}
