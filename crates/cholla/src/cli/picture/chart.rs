//! Points, and the curve that they should follow.

use embedded_graphics::pixelcolor::Rgb888;
use embedded_graphics::prelude::*;
use embedded_graphics::primitives::{Circle, Polyline, PrimitiveStyle, Rectangle};

use super::{Canvas, Frame, Panel, limits};

const SIDE: i32 = 440;
/// The share of each axis that is left empty at either end.
const MARGIN: f64 = 0.04;
const POINTS: Rgb888 = Rgb888::new(33, 102, 172);
const CURVE: Rgb888 = Rgb888::new(214, 96, 77);

pub struct Chart {
    frame: Frame,
    points: Vec<[f64; 2]>,
    curve: Vec<[f64; 2]>,
}

impl Chart {
    pub fn new(labels: [&str; 2], points: Vec<[f64; 2]>, curve: Vec<[f64; 2]>) -> Self {
        let edges = [0, 1].map(|axis| {
            let numbers = Vec::from_iter(points.iter().chain(&curve).map(|point| point[axis]));
            let (low, high) = if numbers.is_empty() { (0.0, 1.0) } else { limits(&numbers) };
            (low - MARGIN * (high - low), high + MARGIN * (high - low))
        });
        Self { frame: Frame { edges, size: [SIDE; 2], labels: labels.map(String::from) }, points, curve }
    }
}

impl Panel for Chart {
    fn frame(&self) -> &Frame {
        &self.frame
    }

    fn paint(&self, canvas: &mut Canvas, corner: Point) {
        let place = |point: &[f64; 2]| {
            let along = |axis: usize| {
                let (low, high) = self.frame.edges[axis];
                ((point[axis] - low) / (high - low) * f64::from(SIDE)) as i32
            };
            corner + Point::new(along(0), SIDE - along(1))
        };
        let border = Rectangle::new(corner, Size::new_equal(SIDE as u32));
        let Ok(()) = border.into_styled(PrimitiveStyle::with_stroke(Rgb888::BLACK, 1)).draw(canvas);
        let curve = Vec::from_iter(self.curve.iter().map(place));
        let Ok(()) = Polyline::new(&curve).into_styled(PrimitiveStyle::with_stroke(CURVE, 2)).draw(canvas);
        for centre in self.points.iter().map(place) {
            let Ok(()) =
                Circle::with_center(centre, 6).into_styled(PrimitiveStyle::with_fill(POINTS)).draw(canvas);
        }
    }
}
