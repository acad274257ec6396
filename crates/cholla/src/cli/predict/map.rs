//! Two maps side by side, of the mean and of its standard error, as a PNG image.

use std::convert::Infallible;
use std::io::{self, BufWriter, Write};

use colorous::Gradient;
use embedded_graphics::mono_font::MonoTextStyle;
use embedded_graphics::mono_font::ascii::FONT_9X15;
use embedded_graphics::pixelcolor::Rgb888;
use embedded_graphics::prelude::*;
use embedded_graphics::text::{Alignment, Text};

use super::places::{Places, extent, shape};
use crate::api::Prediction;

// In pixels.
const LONGER_SIDE: f64 = 640.0;
const LEAST_SIDE: f64 = 160.0;
const LEFT: i32 = 100;
const TOP: i32 = 40;
const BOTTOM: i32 = 48;
/// The colour bar and its labels.
const RIGHT: i32 = 120;
const BAR: std::ops::Range<i32> = 12..28;

const NO_DATA: [u8; 3] = [235; 3];

pub fn draw(file: impl Write, places: &Places, all: &Prediction) -> io::Result<()> {
    let frame = Frame::new(places);
    let panel = LEFT + frame.size[0] + RIGHT;
    let size = Size::new(2 * panel as u32, (TOP + frame.size[1] + BOTTOM) as u32);
    let mut canvas = Canvas { size, pixels: vec![[255; 3]; (size.width * size.height) as usize] };
    let errors: Vec<_> = all.variance.iter().map(|variance| variance.sqrt()).collect();
    for (left, title, values, colours) in [
        (LEFT, "mean", &all.mean, colorous::VIRIDIS),
        (panel + LEFT, "standard error", &errors, colorous::MAGMA),
    ] {
        let corner = Point::new(left, TOP);
        canvas.write(title, corner + Point::new(frame.size[0] / 2, -14), Alignment::Center);
        frame.paint(&mut canvas, corner, values, colours);
        frame.label(&mut canvas, corner, &places.labels);
    }
    let mut encoder = png::Encoder::new(BufWriter::new(file), size.width, size.height);
    encoder.set_color(png::ColorType::Rgb);
    let mut writer = encoder.write_header()?;
    writer.write_image_data(canvas.pixels.as_flattened())?;
    Ok(writer.finish()?)
}

/// What the two maps share.
struct Frame {
    edges: [(f64, f64); 2],
    size: [i32; 2],
    /// The site that each pixel shows, row by row from the top.
    nearest: Vec<Option<usize>>,
}

impl Frame {
    fn new(places: &Places) -> Self {
        let edges = [0, 1].map(|axis| limits(places.coordinates(axis)));
        let size = shape(&places.axes, edges).map(|side| (side * LONGER_SIDE).max(LEAST_SIDE) as i32);
        let scale = [0, 1].map(|axis| f64::from(size[axis]) / (edges[axis].1 - edges[axis].0));
        // A grid fills the frame. Other sites colour about their share of it, and leave gaps blank.
        let share = (f64::from(size[0] * size[1]) / places.columns.rows() as f64).sqrt();
        let reach = [0, 1].map(|axis| match places.spacing {
            Some(spacing) => spacing[axis] * scale[axis] / 2.0 + 1.0,
            None => (0.6 * share).clamp(1.5, 12.0),
        });
        let mut nearest = vec![(f64::INFINITY, None); (size[0] * size[1]) as usize];
        for (site, (x, y)) in places.coordinates(0).iter().zip(places.coordinates(1)).enumerate() {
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
        Self { edges, size, nearest: nearest.into_iter().map(|(_, site)| site).collect() }
    }

    /// The map, and its colour bar.
    fn paint(&self, canvas: &mut Canvas, corner: Point, values: &[f64], colours: Gradient) {
        let ([width, height], (low, high)) = (self.size, limits(values));
        let colour = |share: f64| colours.eval_continuous(share).into_array();
        for (site, pixel) in self.nearest.iter().zip(0..) {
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

    fn label(&self, canvas: &mut Canvas, corner: Point, axes: &[String]) {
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
        canvas.write(&axes[0], corner + Point::new(width / 2, height + 38), Alignment::Center);
        canvas.write(&axes[1], corner + Point::new(-8, -14), Alignment::Right);
    }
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

struct Canvas {
    size: Size,
    pixels: Vec<[u8; 3]>,
}

impl Canvas {
    fn set(&mut self, at: Point, colour: [u8; 3]) {
        if self.bounding_box().contains(at) {
            self.pixels[(at.y as u32 * self.size.width + at.x as u32) as usize] = colour;
        }
    }

    fn tick(&mut self, from: Point, direction: Point) {
        (0..4).for_each(|length| self.set(from + direction * length, [0; 3]));
    }

    fn write(&mut self, text: &str, at: Point, alignment: Alignment) {
        let style = MonoTextStyle::new(&FONT_9X15, Rgb888::BLACK);
        let Ok(_) = Text::with_alignment(text, at, style, alignment).draw(self);
    }
}

impl OriginDimensions for Canvas {
    fn size(&self) -> Size {
        self.size
    }
}

impl DrawTarget for Canvas {
    type Color = Rgb888;
    type Error = Infallible;

    fn draw_iter<I: IntoIterator<Item = Pixel<Rgb888>>>(&mut self, pixels: I) -> Result<(), Infallible> {
        pixels.into_iter().for_each(|Pixel(at, colour)| self.set(at, [colour.r(), colour.g(), colour.b()]));
        Ok(())
    }
}
