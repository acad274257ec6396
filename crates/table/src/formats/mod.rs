//! The kinds of file. Each gives a header, and then parts of the wanted columns. None says what a cell means.

mod footer;
pub mod frame;
mod header;
pub mod many;
mod packing;
mod pages;
mod parquet;
mod rows;
mod skipped;
mod text;
mod thrift;
mod top;
mod totals;
mod workbook;

use std::io::Read;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use self::packing::{Packed, Packing};
pub use self::skipped::Skipped;
use crate::error::{listed, refused};
use crate::part::{Heading, Sink};
use crate::source::Cursor;
use crate::{Allowance, Error, Interface, Options, Result};

pub enum Format {
    Text(text::Text),
    Parquet(parquet::Parquet),
    Frame(frame::Frame),
    Many(many::Many),
}

impl Format {
    /// A file is known by its first bytes, whatever its name.
    pub fn open(
        file: Cursor,
        expected: &[String],
        options: &Options,
        interface: Interface,
    ) -> Result<(Self, Vec<Heading>)> {
        let mut start = Vec::new();
        file.clone()
            .take(16)
            .read_to_end(&mut start)
            .map_err(|error| refused(format!("cannot read the file: {error}")))?;
        let other = |kind: &str, advice: &str| Err(refused(format!("the file is {kind}; {advice}")));
        let mut stand_in = None;
        let packing = match &start[..] {
            [b'P', b'A', b'R', b'1', ..] => return parquet::open(file),
            [0x1f, 0x8b, ..] => Packing::Gzip,
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Packing::Bzip2,
            [0xfd, b'7', b'z', b'X', b'Z', ..] => Packing::Xz,
            [b'P', b'K', 3 | 5, 4 | 6, ..] => {
                let members = packing::members(&file)?;
                if members.iter().any(|name| name == "xl/workbook.xml") {
                    let (sheet, stand_in) = workbook::as_text(&file, options, interface)?;
                    let packed = Packed::new(Cursor::new(Arc::new(sheet), 0), Packing::Plain);
                    let options = Options { encoding: None, ..options.clone() };
                    let (text, header) = text::open(packed, expected, &options, interface)?;
                    return Ok((Self::Text(text::Text { is_sheet: true, stand_in, ..text }), header));
                } else if members
                    .iter()
                    .any(|name| ["xl/workbook.bin", "content.xml"].contains(&name.as_str()))
                {
                    return other("a binary Excel or an OpenDocument workbook", "save it as .xlsx or as CSV");
                }
                let options = &options.with_table_among(members.iter().map(String::as_str));
                let member;
                (member, stand_in) =
                    choose(packing::tables_among(members, options), "the ZIP archive", options, interface)?;
                Packing::Zip(member)
            }
            [0xd0, 0xcf, 0x11, 0xe0, ..] => {
                return other(
                    "an old or an encrypted Excel workbook",
                    "save it as .xlsx or as CSV, with no password",
                );
            }
            [0x28, 0xb5, 0x2f, 0xfd, ..]
            | [b'7', b'z', 0xbc, 0xaf, ..]
            | [b'R', b'a', b'r', b'!', 0x1a, ..] => {
                return other(
                    "packed by zstd, 7-Zip or RAR",
                    "unpack it, or pack it with gzip, bzip2, xz or ZIP",
                );
            }
            [b'C', b'D', b'F', 1..=5, ..]
            | [0x89, b'H', b'D', b'F', ..]
            | [b'I', b'I', 42 | 43, 0, ..]
            | [b'M', b'M', 0, 42 | 43, ..]
            | b"SQLite format 3\0" => {
                return other(
                    "NetCDF, TIFF or a GeoPackage",
                    "Python and R read those, if the name ends in .nc, .tif or .gpkg",
                );
            }
            _ => Packing::Plain,
        };
        let (text, header) = text::open(Packed::new(file, packing), expected, options, interface)?;
        Ok((Self::Text(text::Text { stand_in, ..text }), header))
    }

    /// Gives `sink` the columns at these different `places` of the header, in that order.
    pub fn scan(&self, places: &[usize], allowance: &Allowance, sink: Sink) -> Result<Skipped> {
        match self {
            Self::Text(text) => text.scan(places, allowance, sink),
            Self::Parquet(parquet) => parquet.scan(places, allowance, sink).map(|()| Skipped::default()),
            Self::Frame(frame) => frame.scan(places, allowance.part_bytes, sink).map(|()| Skipped::default()),
            Self::Many(many) => many.scan(places, allowance, sink),
        }
    }

    /// How many of the columns at these `places` can only be read with each decimal mark, in the first rows of one file.
    pub fn marks(&self, places: &[usize]) -> [usize; 2] {
        let Self::Text(text) = self else { return [0; 2] };
        [0, 1].map(|mark| places.iter().filter(|&&place| text.marks[place][mark]).count())
    }

    /// The refusal for measurements, if the file's only table is not the one that was named. New sites may still be read
    /// from it, since they inherit that name from the data.
    pub fn stand_in(&self) -> Option<&Error> {
        match self {
            Self::Text(text) => text.stand_in.as_ref(),
            Self::Many(many) => many.stand_in.as_ref(),
            Self::Parquet(_) | Self::Frame(_) => None,
        }
    }

    /// The different lists of categories that it keeps for the column of text at this `place`.
    pub fn categories(&self, place: usize) -> Result<Vec<Vec<String>>> {
        match self {
            Self::Parquet(parquet) => parquet.categories(place),
            Self::Many(many) => many.categories(place),
            Self::Text(_) | Self::Frame(_) => Ok(Vec::new()),
        }
    }

    /// Whether it is a sheet or a member of an archive, which have names.
    pub fn has_a_name(&self) -> bool {
        matches!(self, Self::Text(text) if text.is_sheet || text.packed.is_a_member())
    }

    pub fn spares_the_comma(&self) -> bool {
        matches!(self, Self::Text(text) if text.is_sheet || text.separator() != b',')
            || matches!(self, Self::Many(many) if many.spares_the_comma)
    }
}

/// The one table of a `container`, or the one that the user has named. With it comes any refusal of a [stand-in](Format::stand_in).
fn choose(
    mut tables: Vec<String>,
    container: &str,
    options: &Options,
    interface: Interface,
) -> Result<(String, Option<Error>)> {
    let lacking = options.table.as_ref().map(|name| {
        let (name, all) = (interface.cell(name), listed(&tables));
        refused(format!(
            "{container} has no table {name}, only {all}; name one that it has, or leave the file out"
        ))
    });
    match (&options.table, tables.len()) {
        (_, 0) => Err(refused(format!("{container} is empty; it needs a table with a header"))),
        (Some(name), _) if tables.contains(name) => Ok((name.clone(), None)),
        (_, 1) => Ok((tables.remove(0), lacking)),
        _ if let Some(refusal) = lacking => Err(refusal),
        _ => {
            let (all, option) = (listed(&tables), interface.option("table", &tables[0]));
            Err(refused(format!("{container} has several tables ({all}); name one, as in {option}")))
        }
    }
}

/// Calls a library that may panic on a damaged file.
fn guarded<T>(unreadable: impl FnOnce(&'static str) -> Error, work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(unreadable("it is damaged")))
}
