//! Excel's `.xlsx`. A sheet becomes text with a line for each of its rows, since people lay it out as they do text.

use std::collections::HashSet;
use std::fmt::Display;
use std::io::{self, BufReader, Read};

use bytes::Bytes;
use calamine::{DataRef, Reader, SheetType, SheetVisible, Xlsx};

use super::header::is_datum;
use super::{choose, guarded, packing};
use crate::cells::numbers;
use crate::error::{excerpt, refused};
use crate::source::Cursor;
use crate::{Error, Interface, Options, Result};

/// Excel's own limits.
const MOST_ROWS: u32 = 1 << 20;
const MOST_COLUMNS: u32 = 1 << 14;
/// The most XML that a workbook may unpack to, and the most text that a sheet may become.
const MOST_BYTES: u64 = 4 << 30;

/// Begins each cell of the text that the sheet has as a number. It is invisible, so it is trimmed off with the spaces.
pub const STORED: char = '\u{2060}';
/// Stands for a formula whose value was never worked out.
pub const UNWORKED: &str = "\u{3}formula";

type Workbook = Xlsx<BufReader<Cursor>>;

/// With any refusal of a [stand-in](super::Format::stand_in).
pub fn as_text(file: &Cursor, options: &Options, interface: Interface) -> Result<(Bytes, Option<Error>)> {
    check_size(file)?;
    guarded(unreadable, || {
        let mut workbook = Workbook::new(BufReader::new(file.clone())).map_err(unreadable)?;
        let sheets = workbook.sheets_metadata().iter().filter(|sheet| sheet.typ == SheetType::WorkSheet);
        let options = &options.with_table_among(sheets.clone().map(|sheet| sheet.name.as_str()));
        let mut widths = indexmap::IndexMap::new();
        for name in Vec::from_iter(sheets.map(|sheet| sheet.name.clone())) {
            let (mut width, mut has_data, mut last_datum) = (0, false, None);
            let timed = each_cell(&mut workbook, &name, &HashSet::new(), |(row, column), cell| {
                width = width.max(column + 1);
                has_data =
                    has_data || (is_datum(cell) || cell == UNWORKED) && last_datum.replace(row) == Some(row);
                Ok(())
            })?;
            if width == 0 && options.table.as_ref() == Some(&name) {
                return Err(refused(format!("the sheet {} is empty; name another", interface.cell(&name))));
            }
            widths.extend((width > 0).then_some((name, (width, has_data, timed))));
        }
        // A sheet of notes has no row with two numbers, so it cannot hold sites.
        if widths.values().any(|&(_, has_data, _)| has_data) {
            widths.retain(|name, (_, has_data, _)| *has_data || options.table.as_ref() == Some(name));
        }
        let (name, stand_in) =
            choose(widths.keys().cloned().collect(), "the Excel workbook", options, interface)?;
        let is_hidden = workbook
            .sheets_metadata()
            .iter()
            .any(|it| it.name == name && it.visible != SheetVisible::Visible);
        if is_hidden && options.table.as_ref() != Some(&name) {
            let option = interface.option("table", &name);
            return Err(refused(format!(
                "the only table of the Excel workbook is on a hidden sheet; say {option} if that is meant"
            )));
        }
        let (mut text, mut at, last) = (String::new(), (0, 0), widths[&name].0 - 1);
        let mut is_first = true;
        each_cell(&mut workbook, &name, &widths[&name].2, |place, cell| {
            if place <= at && !std::mem::take(&mut is_first) {
                return Err(unreadable("its cells are out of order"));
            }
            let commas = ((place.0 - at.0) * (last + 1) + place.1 - at.1) as u64;
            if text.len() as u64 + commas > MOST_BYTES {
                return Err(unreadable("it is too large"));
            }
            while at < place {
                text.push(if at.1 == last { '\n' } else { ',' });
                at = if at.1 == last { (at.0 + 1, 0) } else { (at.0, at.1 + 1) };
            }
            text.extend([
                "\"",
                &cell.replace('"', "\"\"").replace("\r\n", " ").replace(['\r', '\n'], " "),
                "\"",
            ]);
            is_first = false;
            Ok(())
        })?;
        text.extend((at.1..last).map(|_| ','));
        Ok((text.into(), stand_in))
    })
}

/// The sizes that an archive states may lie, so its members are unpacked and measured.
fn check_size(file: &Cursor) -> Result<()> {
    let (mut archive, mut total) = (packing::archive(file)?, 0);
    for index in 0..archive.len() {
        let member = archive.by_index(index).map_err(unreadable)?;
        total += io::copy(&mut member.take(MOST_BYTES + 1 - total), &mut io::sink()).map_err(unreadable)?;
        if total > MOST_BYTES {
            return Err(unreadable("it is too large"));
        }
    }
    Ok(())
}

/// Visits the cells that are not empty, each with its row and its column. A midnight is spelt out in the columns that are
/// `timed`. Returns those: the columns that have another time of day in some row with a number.
fn each_cell(
    workbook: &mut Workbook,
    sheet: &str,
    timed: &HashSet<u32>,
    mut visit: impl FnMut((usize, usize), &str) -> Result<()>,
) -> Result<HashSet<u32>> {
    let (mut found, mut in_row, mut has_number, mut last_row) = (HashSet::new(), HashSet::new(), false, 0);
    let mut cells = workbook.worksheet_cells_reader(sheet).map_err(unreadable)?;
    while let Some(cell) = cells.next_cell_with_formula_metadata().map_err(unreadable)? {
        let is_unworked = cell.formula.is_some() && cell.value == DataRef::Empty;
        let ((row, column), text) = (
            cell.pos,
            if is_unworked { UNWORKED.into() } else { spelt(&cell.value, || timed.contains(&cell.pos.1)) },
        );
        if row >= MOST_ROWS || column >= MOST_COLUMNS {
            return Err(unreadable("a cell is outside the sheet"));
        } else if !text.is_empty() {
            visit((row as usize, column as usize), &text)?;
        }
        if std::mem::replace(&mut last_row, row) != row {
            in_row.clear();
            has_number = false;
        }
        match cell.value {
            DataRef::Int(_) | DataRef::Float(_) => has_number = true,
            DataRef::DateTime(_) | DataRef::DateTimeIso(_) => {
                in_row.extend(text.contains(':').then_some(column))
            }
            _ => has_number = has_number || numbers::readings(&text) != [None; 2],
        }
        if has_number {
            found.extend(in_row.drain());
        }
    }
    Ok(found)
}

fn spelt(cell: &DataRef, is_timed: impl Fn() -> bool) -> String {
    match cell {
        DataRef::Empty => String::new(),
        DataRef::Int(number) => number.to_string(),
        DataRef::Float(number) => format!("{STORED}{number}"),
        DataRef::Bool(truth) => truth.to_string().to_uppercase(),
        DataRef::SharedString(text) => text.trim_start_matches(STORED).into(),
        DataRef::DateTimeIso(text) => text.replacen('T', " ", 1),
        DataRef::String(text) | DataRef::DurationIso(text) => text.trim_start_matches(STORED).into(),
        DataRef::Error(error) => error.to_string(),
        // A time of day is a fraction of the day before Excel's first, and 24:00 is the whole of it.
        DataRef::DateTime(clock) if clock.is_duration() || clock.as_f64() <= 1.0 => {
            let seconds = (clock.as_f64() * 86_400.0).round() as i64;
            format!("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
        }
        DataRef::DateTime(moment) => match moment.to_ymd_hms_milli() {
            (year, month, day, 0, 0, 0, 0) if !is_timed() => format!("{year}-{month:02}-{day:02}"),
            (year, month, day, hour, minute, second, milli) => {
                let text = format!("{year}-{month:02}-{day:02} {hour:02}:{minute:02}:{second:02}.{milli:03}");
                text.trim_end_matches(".000").into()
            }
        },
    }
}

fn unreadable(cause: impl Display) -> Error {
    refused(format!(
        "the Excel workbook cannot be read ({}); save it again, or as CSV",
        excerpt(&cause.to_string(), 200)
    ))
}
