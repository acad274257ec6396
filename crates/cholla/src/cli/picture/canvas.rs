//! Pixels to draw on.

use std::convert::Infallible;
use std::io::{self, Write};

use embedded_graphics::mono_font::MonoTextStyle;
use embedded_graphics::mono_font::ascii::FONT_9X15;
use embedded_graphics::pixelcolor::Rgb888;
use embedded_graphics::prelude::*;
use embedded_graphics::text::{Alignment, Text};

pub struct Canvas {
    size: Size,
    pixels: Vec<[u8; 3]>,
}

impl Canvas {
    /// All white.
    pub fn new(width: i32, height: i32) -> Self {
        Self {
            size: Size::new(width as u32, height as u32),
            pixels: vec![[255; 3]; (width * height) as usize],
        }
    }

    pub fn save(&self, file: impl Write) -> io::Result<()> {
        let mut encoder = png::Encoder::new(file, self.size.width, self.size.height);
        encoder.set_color(png::ColorType::Rgb);
        let mut writer = encoder.write_header()?;
        writer.write_image_data(self.pixels.as_flattened())?;
        Ok(writer.finish()?)
    }

    pub fn set(&mut self, at: Point, colour: [u8; 3]) {
        if self.bounding_box().contains(at) {
            self.pixels[(at.y as u32 * self.size.width + at.x as u32) as usize] = colour;
        }
    }

    pub fn tick(&mut self, from: Point, direction: Point) {
        (0..4).for_each(|length| self.set(from + direction * length, [0; 3]));
    }

    pub fn write(&mut self, text: &str, at: Point, alignment: Alignment) {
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
