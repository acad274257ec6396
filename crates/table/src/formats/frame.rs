//! A data frame that a client has sent: one column of doubles after another. For text they are places among its labels.

use std::io::Read;

use serde::Deserialize;

use super::Format;
use crate::error::{Place, refused};
use crate::part::{Cells, Heading, Part, Sink};
use crate::source::Cursor;
use crate::{Result, Storage};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Description {
    rows: u32,
    columns: Vec<Column>,
}

impl Description {
    pub fn width(&self) -> usize {
        self.columns.len()
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Column {
    name: String,
    /// Its different cells, unless it holds doubles.
    labels: Option<Vec<String>>,
    /// How the client holds those.
    storage: Storage,
}

pub struct Frame {
    description: Description,
    doubles: Cursor,
}

pub fn open(description: Description, doubles: Cursor) -> Result<(Format, Vec<Heading>)> {
    let Description { rows, columns } = &description;
    if 8 * u64::from(*rows) * columns.len() as u64 != doubles.size() {
        return Err(refused(format!(
            "the frame needs {rows} doubles for each of its {} columns",
            columns.len()
        )));
    }
    let heading = |column: &Column| {
        let storage = if column.labels.is_some() { column.storage } else { Storage::Rounded };
        Heading { name: column.name.clone(), storage, zone: None, declared: None }
    };
    let header = columns.iter().map(heading).collect();
    Ok((Format::Frame(Frame { description, doubles }), header))
}

impl Frame {
    pub fn scan(&self, places: &[usize], part_bytes: usize, sink: Sink) -> Result<()> {
        let (rows, columns) = (self.description.rows as usize, &self.description.columns);
        let widest =
            |&place: &usize| 12 + columns[place].labels.iter().flatten().map(String::len).max().unwrap_or(0);
        let at_once = (part_bytes / (1 + places.iter().map(widest).sum::<usize>())).max(1);
        for before in (0..rows).step_by(at_once) {
            let count = at_once.min(rows - before);
            let columns =
                places.iter().map(|&place| self.cells(place, before, count)).collect::<Result<_>>()?;
            sink(Part { before, rows: count, lines: Vec::new(), file: None, columns })?;
        }
        Ok(())
    }

    fn cells(&self, column: usize, before: usize, count: usize) -> Result<Cells> {
        let (mut bytes, first) = (vec![0; 8 * count], column * self.description.rows as usize + before);
        self.doubles.at(8 * first as u64).read_exact(&mut bytes).map_err(refused)?;
        let doubles = bytes.as_chunks().0.iter().map(|&bytes| f64::from_le_bytes(bytes));
        let Some(labels) = &self.description.columns[column].labels else {
            return Ok(Cells::Doubles(doubles.collect()));
        };
        let mut cells = Cells::text();
        for (code, row) in doubles.zip(before + 1..) {
            let label = match labels.get(code as usize) {
                _ if code.is_nan() => "",
                Some(label) if code == code as usize as f64 => label,
                _ => {
                    return Err(refused(format!(
                        "row {row}, column {}: the frame has no label {code:?}",
                        column + 1
                    )));
                }
            };
            cells.push(label, Place { row, line: None }, column)?;
        }
        Ok(cells)
    }
}
