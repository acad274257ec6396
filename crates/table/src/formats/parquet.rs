//! Parquet, through Arrow's reader, which verifies the checksum of each page that has one.

mod categories;
mod notes;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fmt::{Display, Write};
use std::io::{BufReader, Read};
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::timezone::Tz;
use arrow_array::types::{Float64Type, Int64Type};
use arrow_array::{Array, ArrayRef};
use arrow_cast::cast;
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_schema::{DataType, Field, Schema, TimeUnit};
use bytes::Bytes;
use itertools::Itertools;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{Encoding, LogicalType, Type as Physical};
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::reader::{ChunkReader, Length};

use self::notes::{PandasColumn, written_schema};
use super::pages::Pages;
use super::{Format, footer, guarded};
use crate::error::{Place, excerpt, refused};
use crate::part::{Cells, Declared, Heading, LONGEST_CELL, Part, Sink, too_long};
use crate::source::Cursor;
use crate::{Allowance, Error, Result, Storage};

/// About the most that one column of a batch may become, where each cell can repeat most of the one before.
const REPEATED_BYTES: u64 = 16 << 20;
const FEWEST_ROWS: u64 = 32;

pub struct Parquet {
    file: Cursor,
    about: ArrowReaderMetadata,
    /// The fields that hold one value in each row, which are those of the header.
    plain: Vec<usize>,
}

impl Length for Cursor {
    fn len(&self) -> u64 {
        self.size()
    }
}

impl ChunkReader for Cursor {
    type T = BufReader<Self>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        Ok(BufReader::new(self.at(start)))
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        if start.saturating_add(length as u64) > self.size() {
            return Err(ParquetError::EOF("it is cut short".into()));
        }
        let mut bytes = vec![0; length];
        self.at(start).read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}

pub fn open(file: Cursor) -> Result<(Format, Vec<Heading>)> {
    let end = file.get_bytes(file.size().saturating_sub(8), 4).map_err(unreadable)?;
    let length = end.first_chunk().map_or(0, |&length| u32::from_le_bytes(length));
    let start =
        file.size().checked_sub(8 + u64::from(length)).ok_or_else(|| unreadable("it is cut short"))?;
    if let Some(excess) = footer::excess(BufReader::new(file.at(start))).map_err(unreadable)? {
        return Err(refused(format!(
            "the Parquet file has {excess}; drop the columns that the model does not use"
        )));
    }
    let about = guarded(unreadable, || {
        // Given the schema that was measured, the library passes over any further one.
        let footer = file.get_bytes(start, length as usize);
        let schema =
            footer.and_then(|footer| ParquetMetaDataReader::decode_schema(&footer)).map_err(unreadable)?;
        let stated = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new().with_parquet_schema(schema))
            .map_err(unreadable)?;
        let fields = stated.schema().fields().iter().zip(stated.parquet_schema().root_schema().get_fields());
        let written = written_schema(&stated);
        let fields = fields.enumerate().map(|(place, (field, stored))| {
            // Parquet has no unit of seconds, and the library forgets the zone of a column whose unit was changed.
            let written = written.as_ref().and_then(|it| it.fields().get(place));
            let written_zone = match written.map(|it| simplest(it.data_type())) {
                Some(DataType::Timestamp(_, zone)) => zone,
                _ => None,
            };
            // Nanoseconds would wrap round outside the years 1678 to 2262.
            let is_int96 = stored.is_primitive() && stored.get_physical_type() == Physical::INT96;
            let kind = match simplest(field.data_type()) {
                // It also takes categories of durations for bare counts.
                DataType::Int64
                    if let Some(kind @ DataType::Duration(_)) =
                        written.map(|it| simplest(it.data_type())) =>
                {
                    kind
                }
                DataType::Timestamp(unit, zone) => DataType::Timestamp(
                    if is_int96 { TimeUnit::Microsecond } else { unit },
                    written_zone.or(zone),
                ),
                kind => kind,
            };
            Field::clone(field).with_data_type(kind)
        });
        let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(Vec::from_iter(fields))));
        ArrowReaderMetadata::try_new(stated.metadata().clone(), options).map_err(unreadable)
    })?;
    let fields =
        about.schema().fields().iter().enumerate().filter(|(_, field)| !field.data_type().is_nested());
    let written = written_schema(&about);
    let noted =
        notes::of_pandas(&about).into_iter().filter_map(|it| Some((it.categories()?, it.field_name?)));
    let noted: HashMap<_, _> = noted.map(|(is_ordered, name)| (name, is_ordered)).collect();
    let heading = |place: usize, field: &Field| {
        let (kind, own) = (field.data_type(), written.as_ref().and_then(|it| it.fields().get(place)));
        let is_ordered = own.and_then(|it| it.dict_is_ordered()).or(noted.get(field.name()).copied());
        let declared = match (kind, storage(kind), is_ordered) {
            (DataType::Boolean, ..) => Some(Declared::Truths),
            (DataType::Timestamp(..) | DataType::Date32 | DataType::Date64, ..) => Some(Declared::Moments),
            (_, Storage::Text | Storage::Exact | Storage::Rounded, Some(true)) => Some(Declared::Ordered),
            (_, Storage::Text | Storage::Exact | Storage::Rounded, Some(_)) => Some(Declared::Categories),
            _ => None,
        };
        // An index of pandas that has no name has none in a CSV file either.
        let name = if field.name().starts_with("__index_level_") { "" } else { field.name().trim() };
        Heading { name: name.into(), storage: storage(kind), zone: named_zone(kind), declared }
    };
    let (plain, header) = fields.map(|(place, field)| (place, heading(place, field))).unzip();
    Ok((Format::Parquet(Parquet { file, about, plain }), header))
}

/// Numbers that stand for something else to the program that wrote them, as pandas' periods do.
fn refuse_foreign(field: &Field) -> Result<()> {
    match field.extension_type_name() {
        Some(kind) if field.data_type().is_numeric() && !kind.starts_with("arrow.") => Err(refused(format!(
            "the Parquet column `{}` has the type {}, which only its own program knows; write it as dates, text or plain numbers",
            excerpt(field.name(), 200),
            excerpt(kind, 80)
        ))),
        _ => Ok(()),
    }
}

/// Offsets say all that there is to say of UTC and of a zone such as `+01:00`.
fn named_zone(kind: &DataType) -> Option<String> {
    let DataType::Timestamp(_, Some(zone)) = kind else { return None };
    (!zone.starts_with(['+', '-']) && !zone.ends_with("UTC")).then(|| zone.to_string())
}

/// Categories are read as their values, and text as views of its pages, so that a long label is not copied for each row.
fn simplest(kind: &DataType) -> DataType {
    match kind {
        DataType::Dictionary(_, values) => simplest(values),
        DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
        DataType::Binary | DataType::LargeBinary => DataType::BinaryView,
        other => other.clone(),
    }
}

fn storage(kind: &DataType) -> Storage {
    match kind {
        DataType::Utf8View | DataType::BinaryView | DataType::FixedSizeBinary(_) => Storage::Text,
        DataType::Duration(_) => Storage::Seconds,
        DataType::Null => Storage::Empty,
        _ if kind.is_floating() => Storage::Rounded,
        _ if kind.is_numeric() => Storage::Exact,
        _ => Storage::Untyped,
    }
}

impl Parquet {
    /// A column that is only in the name of a folder. It has the type that pandas noted.
    pub fn partition(&self, name: String) -> Heading {
        let noted =
            notes::of_pandas(&self.about).into_iter().find(|it| it.field_name.as_ref() == Some(&name));
        let storage =
            if noted.as_ref().is_some_and(PandasColumn::is_text) { Storage::Text } else { Storage::Untyped };
        let declared = noted
            .and_then(|it| it.categories())
            .map(|is_ordered| if is_ordered { Declared::Ordered } else { Declared::Categories });
        Heading { name, storage, zone: None, declared }
    }

    /// The other columns are not even unpacked.
    pub fn scan(&self, places: &[usize], allowance: &Allowance, sink: Sink) -> Result<()> {
        let (fields, schema) =
            (Vec::from_iter(places.iter().map(|&place| self.plain[place])), self.about.parquet_schema());
        fields.iter().try_for_each(|&field| refuse_foreign(self.about.schema().field(field)))?;
        let mask = ProjectionMask::roots(schema, fields.iter().copied());
        let rows_at_once = self.rows_at_once(&fields, &mask, allowance.part_bytes)?;
        guarded(unreadable, || {
            let chunks = self
                .about
                .metadata()
                .row_groups()
                .iter()
                .flat_map(|group| group.columns().iter().enumerate());
            let chunks = chunks
                .filter(|(leaf, _)| mask.leaf_included(*leaf))
                .map(|(_, it)| (it.byte_range().0, it.uncompressed_size()));
            // Of chunks that claim to begin at one place, the smallest counts.
            let chunks =
                chunks.filter(|it| it.1 > 0).sorted_by_key(|&(first, size)| (first, Reverse(size))).collect();
            let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(
                Pages { file: self.file.clone(), chunks },
                self.about.clone(),
            );
            let mut before = 0;
            for batch in
                builder.with_projection(mask).with_batch_size(rows_at_once).build().map_err(unreadable)?
            {
                let (batch, mut columns) = (batch.map_err(unreadable)?, Vec::new());
                for &field in &fields {
                    let array = batch.column(fields.iter().filter(|&&other| other < field).count());
                    let logical =
                        schema.root_schema().get_fields()[field].get_basic_info().logical_type_ref();
                    columns.push(cells(array, logical == Some(&LogicalType::Uuid), before, field)?);
                }
                sink(Part { before, rows: batch.num_rows(), lines: Vec::new(), file: None, columns })?;
                before += batch.num_rows();
            }
            Ok(())
        })
    }

    /// The rows of a batch. Two kinds of column hold a long cell once, and Arrow writes it out for each row of a batch
    /// before its length can be seen: those of a fixed length, and those that store differences.
    fn rows_at_once(&self, fields: &[usize], mask: &ProjectionMask, part_bytes: usize) -> Result<usize> {
        let mut row_bytes = 16;
        for &field in fields {
            row_bytes += match *self.about.schema().field(field).data_type() {
                DataType::FixedSizeBinary(length) if length as usize > LONGEST_CELL => {
                    return Err(too_long(Place { row: 1, line: None }, field));
                }
                DataType::FixedSizeBinary(length) => 16 + length as usize,
                _ => 16,
            };
        }
        let groups = self.about.metadata().row_groups().iter();
        let of_differences = groups
            .flat_map(|group| group.columns().iter().enumerate())
            .filter(|(leaf, it)| {
                mask.leaf_included(*leaf) && it.encodings().contains(&Encoding::DELTA_BYTE_ARRAY)
            })
            .map(|(_, it)| {
                (REPEATED_BYTES / it.uncompressed_size().unsigned_abs().max(1)).max(FEWEST_ROWS) as usize
            });
        Ok(of_differences.fold(1 + part_bytes / row_bytes, usize::min))
    }
}

type Speller<'a> = Box<dyn Fn(usize, &mut String) -> std::fmt::Result + 'a>;

/// Floats as doubles, and all else as text with every digit.
fn cells(array: &ArrayRef, is_uuid: bool, before: usize, column: usize) -> Result<Cells> {
    let as_kind = |kind| cast(array, &kind).map_err(unreadable);
    let counts = || Ok(as_kind(DataType::Int64)?.as_primitive::<Int64Type>().clone());
    let decimals = |unit: &TimeUnit| 3 * *unit as u32;
    let format = FormatOptions::new().with_display_error(false);
    let spell: Speller = match array.data_type() {
        kind if kind.is_floating() => {
            let doubles = as_kind(DataType::Float64)?;
            return Ok(Cells::Doubles(
                doubles.as_primitive::<Float64Type>().iter().map(|it| it.unwrap_or(f64::NAN)).collect(),
            ));
        }
        DataType::BinaryView => {
            Box::new(|row, text| spell_bytes(array.as_binary_view().value(row), false, text))
        }
        DataType::FixedSizeBinary(_) => {
            Box::new(|row, text| spell_bytes(array.as_fixed_size_binary().value(row), is_uuid, text))
        }
        DataType::Duration(unit) => {
            let (counts, decimals) = (counts()?, decimals(unit));
            Box::new(move |row, text| {
                let (count, second) = (counts.value(row), 10_u64.pow(decimals));
                let (sign, size) = (if count < 0 { "-" } else { "" }, count.unsigned_abs());
                let exact = format!("{sign}{}.{:02$}", size / second, size % second, decimals as usize);
                text.write_str(exact.trim_end_matches('0').trim_end_matches('.'))
            })
        }
        DataType::Timestamp(unit, zone) => {
            let zone = zone.as_deref().map(str::parse::<Tz>).transpose().map_err(unreadable)?;
            let (counts, decimals) = (counts()?, decimals(unit));
            Box::new(move |row, text| {
                let (count, second) = (counts.value(row), 10_i64.pow(decimals));
                let whole =
                    chrono::DateTime::from_timestamp(count.div_euclid(second), 0).ok_or(std::fmt::Error)?;
                let local = zone.map(|zone| whole.with_timezone(&zone).fixed_offset());
                let clock = local.map_or(whole.naive_utc(), |it| it.naive_local());
                write!(text, "{clock}.{:01$}", count.rem_euclid(second), decimals as usize)?;
                local.map_or(Ok(()), |it| write!(text, " {}", it.offset()))
            })
        }
        _ => {
            let formatter = ArrayFormatter::try_new(array, &format).map_err(unreadable)?;
            Box::new(move |row, text| formatter.value(row).write(text).map_err(|_| std::fmt::Error))
        }
    };
    let (mut cells, mut text) = (Cells::text(), String::new());
    let are_numbers = matches!(storage(array.data_type()), Storage::Exact | Storage::Seconds);
    for row in 0..array.len() {
        let place = Place { row: before + row + 1, line: None };
        text.clear();
        if array.is_valid(row) {
            spell(row, &mut text)
                .map_err(|_| unreadable(format!("{place}, column {} is out of range", column + 1)))?;
        }
        cells.push(&text, place, column)?;
        if are_numbers && array.is_valid(row) {
            cells.mark_as_stored();
        }
    }
    Ok(cells)
}

/// Some programs store text as plain bytes.
fn spell_bytes(bytes: &[u8], is_uuid: bool, text: &mut String) -> std::fmt::Result {
    match str::from_utf8(bytes) {
        _ if is_uuid => {}
        Ok(word) if !word.contains(char::is_control) => return text.write_str(word),
        _ => text.push_str("0x"),
    }
    let dash = |place| if is_uuid && [4, 6, 8, 10].contains(&place) { "-" } else { "" };
    bytes.iter().enumerate().try_for_each(|(place, byte)| write!(text, "{}{byte:02x}", dash(place)))
}

fn unreadable(cause: impl Display) -> Error {
    refused(format!(
        "the Parquet file cannot be read ({}); write or copy it again",
        excerpt(&cause.to_string(), 200)
    ))
}
