//! Uploads whose rows come as doubles, for clients that are slow at printing numbers. They are stored as CSV all the same.

use std::num::NonZeroUsize;

use serde::Deserialize;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Form {
    /// The number of columns, if the header's line is followed by little-endian doubles, row by row, in place of text.
    #[param(value_type = Option<u64>)]
    doubles: Option<NonZeroUsize>,
}

impl Form {
    /// Nothing for a body that is text already.
    pub fn printer(&self) -> Option<Printer> {
        self.doubles.map(|columns| Printer { columns, cells: None, begun: Vec::new() })
    }
}

/// Turns such a body into CSV as it arrives.
pub struct Printer {
    columns: NonZeroUsize,
    /// How many it has printed. Nothing until the header has ended.
    cells: Option<usize>,
    /// The first bytes of the next.
    begun: Vec<u8>,
}

impl Printer {
    /// The text for the next bytes.
    pub fn print(&mut self, bytes: &[u8]) -> Vec<u8> {
        let of_header = || bytes.iter().position(|&byte| byte == b'\n').map(|last| last + 1);
        let Some(start) = self.cells.map(|_| 0).or_else(of_header) else { return bytes.to_vec() };
        let (mut text, cells) = (bytes[..start].to_vec(), self.cells.get_or_insert(0));
        let bytes = [&self.begun, &bytes[start..]].concat();
        let ((numbers, rest), mut digits) = (bytes.as_chunks(), zmij::Buffer::new());
        for &number in numbers {
            *cells += 1;
            text.extend_from_slice(digits.format(f64::from_le_bytes(number)).as_bytes());
            text.push(if *cells % self.columns == 0 { b'\n' } else { b',' });
        }
        self.begun = rest.to_vec();
        text
    }

    /// Refuses a body that has ended within a row.
    pub fn finish(self) -> Result<(), api::Error> {
        let is_whole = self.begun.is_empty() && self.cells.unwrap_or(0) % self.columns == 0;
        is_whole.then_some(()).ok_or_else(|| {
            api::invalid(format!("the body must end with a whole row of {} doubles", self.columns))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_has_every_bit_however_the_body_is_cut() {
        let numbers = [0.1 + 0.2, -0.0, f64::from_bits(0x0a0a_0a0a_0a0a_0a0a), 1e21];
        let body = [b"a,b\n", numbers.map(f64::to_le_bytes).as_flattened()].concat();
        let print = |body: &[u8], length| {
            let mut printer = Form { doubles: NonZeroUsize::new(2) }.printer().unwrap();
            let text = Vec::from_iter(body.chunks(length).flat_map(|bytes| printer.print(bytes)));
            printer.finish().ok().map(|()| String::from_utf8(text).unwrap())
        };
        for length in 1..=body.len() {
            assert_eq!(
                print(&body, length).unwrap(),
                format!("a,b\n0.30000000000000004,-0.0\n{:?},1e+21\n", numbers[2])
            );
            assert_eq!([1, 8].map(|lost| print(&body[..body.len() - lost], length)), [None, None]);
        }
    }
}
