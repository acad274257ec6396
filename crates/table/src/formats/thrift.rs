//! Enough of Thrift's compact protocol to look at the sizes in a Parquet file before the library acts on them.

use std::io::{self, ErrorKind, Read};

/// Parquet's own structs are nested less deeply than this.
const DEEPEST: usize = 16;

/// The kinds of value.
pub const TRUE: u8 = 1;
pub const FALSE: u8 = 2;
pub const I8: u8 = 3;
pub const I32: u8 = 5;
pub const BINARY: u8 = 8;
pub const LIST: u8 = 9;
pub const STRUCT: u8 = 12;

pub struct Thrift<R>(pub R);

impl<R: Read> Thrift<R> {
    /// The number and the kind of a struct's next field, given the number of the one `before` or else 0.
    pub fn field(&mut self, before: i16) -> io::Result<Option<(i16, u8)>> {
        let head = self.byte()?;
        Ok(match (head >> 4, head & 15) {
            (_, 0) => None,
            (0, kind) => Some((self.integer()? as i16, kind)),
            (step, kind) => Some((before.wrapping_add(step.into()), kind)),
        })
    }

    /// The length of a list, and the kind of its items.
    pub fn list(&mut self) -> io::Result<(u64, u8)> {
        let head = self.byte()?;
        Ok((if head >> 4 == 15 { self.unsigned()? } else { (head >> 4).into() }, head & 15))
    }

    pub fn integer(&mut self) -> io::Result<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    /// Passes over a string, and returns its length.
    pub fn binary(&mut self) -> io::Result<u64> {
        let length = self.unsigned()?;
        self.pass(length)
    }

    /// Passes over the value of a field, of the kinds that a schema and a page's header have.
    pub fn skip(&mut self, kind: u8) -> io::Result<()> {
        self.skip_within(kind, DEEPEST)
    }

    fn skip_within(&mut self, kind: u8, depth: usize) -> io::Result<()> {
        match kind {
            TRUE | FALSE => Ok(()),
            I8 => self.byte().map(drop),
            4..=6 => self.unsigned().map(drop),
            7 => self.pass(8).map(drop),
            BINARY => self.binary().map(drop),
            STRUCT if depth > 0 => {
                while let Some((_, kind)) = self.field(0)? {
                    self.skip_within(kind, depth - 1)?;
                }
                Ok(())
            }
            _ => Err(ErrorKind::InvalidData.into()),
        }
    }

    fn pass(&mut self, bytes: u64) -> io::Result<u64> {
        io::copy(&mut self.0.by_ref().take(bytes), &mut io::sink())
    }

    fn byte(&mut self) -> io::Result<u8> {
        let mut byte = [0];
        self.0.read_exact(&mut byte).map(|()| byte[0])
    }

    fn unsigned(&mut self) -> io::Result<u64> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 127) << shift;
            if byte < 128 {
                return Ok(number);
            }
        }
        Err(ErrorKind::InvalidData.into())
    }
}
