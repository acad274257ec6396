//! PNG images: a row of panels, each a [map](Map) or a [chart](Chart).

mod canvas;
mod chart;
mod map;

use std::io::{self, Write};

use embedded_graphics::prelude::*;
use embedded_graphics::text::Alignment;

use self::canvas::Canvas;
pub use self::chart::Chart;
pub use self::map::{Ground, Map, shape};

// Round each panel, in pixels.
const LEFT: i32 = 100;
const TOP: i32 = 40;
const BOTTOM: i32 = 48;
/// Room for a colour bar and its labels.
const RIGHT: i32 = 120;

pub trait Panel {
    fn frame(&self) -> &Frame;

    /// Draws what is inside the frame, whose top left is at `corner`.
    fn paint(&self, canvas: &mut Canvas, corner: Point);
}

/// A panel's axes.
pub struct Frame {
    edges: [(f64, f64); 2],
    size: [i32; 2],
    labels: [String; 2],
}

/// Draws panels side by side, under their titles.
pub fn draw(file: impl Write, panels: &[(&str, &dyn Panel)]) -> io::Result<()> {
    let sizes = || panels.iter().map(|(_, panel)| panel.frame().size);
    let width: i32 = sizes().map(|[width, _]| LEFT + width + RIGHT).sum();
    let height = TOP + sizes().map(|[_, height]| height).max().unwrap_or(0) + BOTTOM;
    let (mut canvas, mut corner) = (Canvas::new(width, height), Point::new(LEFT, TOP));
    for (title, panel) in panels {
        let frame = panel.frame();
        canvas.write(title, corner + Point::new(frame.size[0] / 2, -14), Alignment::Center);
        panel.paint(&mut canvas, corner);
        frame.label(&mut canvas, corner);
        corner.x += LEFT + frame.size[0] + RIGHT;
    }
    canvas.save(file)
}

impl Frame {
    fn label(&self, canvas: &mut Canvas, corner: Point) {
        let [width, height] = self.size;
        for (share, text) in ticks(self.edges[0]) {
            let at = corner + Point::new((share * f64::from(width)) as i32, height);
            canvas.tick(at, Point::new(0, 1));
            canvas.write(&text, at + Point::new(0, 18), Alignment::Center);
        }
        for (share, text) in ticks(self.edges[1]) {
            let at = corner + Point::new(-1, ((1.0 - share) * f64::from(height)) as i32);
            canvas.tick(at, Point::new(-1, 0));
            canvas.write(&text, at + Point::new(-8, 4), Alignment::Right);
        }
        canvas.write(&self.labels[0], corner + Point::new(width / 2, height + 38), Alignment::Center);
        canvas.write(&self.labels[1], corner + Point::new(-8, -14), Alignment::Right);
    }
}

/// The least and the greatest.
pub fn extent(numbers: &[f64]) -> (f64, f64) {
    numbers.iter().fold((f64::INFINITY, f64::NEG_INFINITY), |(low, high), &x| (low.min(x), high.max(x)))
}

/// The extent of some numbers, widened if they are all the same.
fn limits(numbers: &[f64]) -> (f64, f64) {
    let (low, high) = extent(numbers);
    let slack = if low < high { 0.0 } else { 0.5 * low.abs().max(1.0) };
    (low - slack, high + slack)
}

/// A few round numbers in an interval, each with its share of the way along.
fn ticks((low, high): (f64, f64)) -> impl Iterator<Item = (f64, String)> {
    let decade = ((high - low) / 5.0).log10().floor();
    let steps = [(1.0, decade), (2.0, decade), (5.0, decade)];
    let is_sparse = |&(multiple, decade): &(f64, f64)| (high - low) / (multiple * 10_f64.powf(decade)) <= 5.5;
    let (multiple, decade) = steps.into_iter().find(is_sparse).unwrap_or((1.0, decade + 1.0));
    let step = multiple * 10_f64.powf(decade);
    let values = (0..6).map(move |nth| ((low / step).ceil() + f64::from(nth)) * step + 0.0);
    values.filter(move |&value| value <= high).map(move |value| {
        let text = format!("{value:.*}", -decade as usize);
        ((value - low) / (high - low), if text.len() > 9 { format!("{value:.2e}") } else { text })
    })
}
