//! Several files as one table, as networks publish one a day. Columns are found by name, and one that is used must be in all.
//!
//! Only one is open at a time, so memory does not grow with their number.

mod partitions;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, PoisonError};

use itertools::Itertools;
use unicode_normalization::UnicodeNormalization;

use super::{Format, Skipped};
use crate::cells::labels::{folded, tidied};
use crate::cells::numbers::are_digits;
use crate::error::{InFile, Place, excerpt, refused};
use crate::part::{Cells, Heading, Part, Sink};
use crate::source::Cursor;
use crate::{Allowance, Error, Interface, Options, Result, Storage};

/// No file system has a longer path. The limit bounds the columns that the names of folders can add.
const LONGEST_PATH: usize = 16 << 10;

pub struct Many {
    /// Each with its path.
    files: Vec<(String, Cursor)>,
    expected: Vec<String>,
    options: Options,
    interface: Interface,
    /// The columns of all the files, so that none is passed over for want of it in the first. Each has the storage that suits all.
    header: Vec<Heading>,
    /// That of the first file that [has one](Format::stand_in).
    pub stand_in: Option<Error>,
    pub spares_the_comma: bool,
    /// The columns without a type that some folder's name gives a leading zero.
    padded: HashSet<String>,
    /// The columns that some file may have as plain numbers.
    plain: HashSet<String>,
    /// As the last scan found them.
    scanned: Mutex<Vec<InFile>>,
}

pub fn open(
    files: Vec<(String, Cursor)>,
    (expected, options): (&[String], &Options),
    interface: Interface,
) -> Result<(Format, Vec<Heading>)> {
    if files.iter().any(|(path, _)| path.len() > LONGEST_PATH) {
        return Err(refused(format!("a file's name may have {LONGEST_PATH} bytes; shorten it")));
    }
    let mut many = Many {
        files,
        expected: expected.to_vec(),
        options: options.clone(),
        interface,
        header: Vec::new(),
        stand_in: None,
        spares_the_comma: true,
        padded: HashSet::new(),
        plain: HashSet::new(),
        scanned: Mutex::default(),
    };
    // The first file whose table has no name, and the first whose table has one.
    let mut kinds = [None; 2];
    let mut known = HashSet::new();
    for nth in 0..many.files.len() {
        let (format, header, constants) = many.open_one(nth)?;
        for (heading, cell) in header.iter().rev().zip(constants.iter().rev()) {
            if heading.storage == Storage::Untyped
                && cell.len() > 1
                && cell.starts_with('0')
                && are_digits(cell)
            {
                many.padded.insert(alike(&heading.name));
            }
        }
        many.stand_in = many.stand_in.or_else(|| format.stand_in().cloned());
        let is_plain =
            |it: &&Heading| it.declared.is_none() && ![Storage::Text, Storage::Empty].contains(&it.storage);
        many.plain.extend(header.iter().filter(is_plain).map(|it| alike(&it.name)));
        many.spares_the_comma &= format.spares_the_comma();
        let new = Vec::from_iter(header.iter().filter(|it| !known.contains(&alike(&it.name))).cloned());
        known.extend(new.iter().map(|it| alike(&it.name)));
        many.header.extend(new);
        for own in many.header.iter_mut().filter(|own| own.storage == Storage::Empty) {
            if let Some(found) = find(&header, &own.name) {
                (own.storage, own.zone) = (header[found].storage, header[found].zone.clone());
            }
        }
        let by_name: HashMap<_, _> = header.iter().map(|it| (alike(&it.name), it)).collect();
        for own in many.header.iter_mut().filter(|own| own.zone.is_some()) {
            if by_name
                .get(&alike(&own.name))
                .is_none_or(|it| it.storage != Storage::Empty && it.zone != own.zone)
            {
                own.zone = None;
            }
        }
        for own in &mut many.header {
            own.declared = own.declared.max(by_name.get(&alike(&own.name)).and_then(|it| it.declared));
        }
        kinds[usize::from(format.has_a_name())].get_or_insert(nth);
        // A day on which a column happened to be whole.
        let rounded = header.iter().filter(|it| it.storage == Storage::Rounded);
        let rounded: HashSet<_> = rounded.map(|it| alike(&it.name)).collect();
        for own in many.header.iter_mut().filter(|own| own.storage == Storage::Exact) {
            if rounded.contains(&alike(&own.name)) {
                own.storage = Storage::Rounded;
            }
        }
    }
    if let (Some(table), [Some(nameless), Some(_)]) = (&options.table, kinds) {
        many.stand_in.get_or_insert(refused(format!(
            "{}: it has no table {}, as another file has; write all the files alike, or leave it out",
            excerpt(&many.files[nameless].0, 300),
            interface.cell(table)
        )));
    }
    let header = many.header.clone();
    if many.files.is_empty() {
        Err(refused("there is no file to read"))
    } else {
        Ok((Format::Many(many), header))
    }
}

impl Many {
    pub fn scan(&self, places: &[usize], allowance: &Allowance, sink: Sink) -> Result<Skipped> {
        let mut skipped = Skipped::default();
        let (mut files, mut rows, mut units) = (Vec::new(), 0, HashMap::new());
        for (nth, (path, _)) in self.files.iter().enumerate() {
            let name = &shown(path);
            let (format, header, constants) = self.open_one(nth)?;
            let own: Vec<_> = places
                .iter()
                .map(|&place| self.place_in(&header, place))
                .try_collect()
                .map_err(|it| named(name, it))?;
            let [points, commas] = format.marks(&own);
            let shows = [
                points > 0 && commas == 0 || !format.spares_the_comma() && commas < 2,
                commas > 0 && points == 0,
            ];
            let file = InFile { before: rows, name: name.clone(), shows };
            for (&place, &own) in places.iter().zip(&own) {
                let Format::Text(text) = &format else { break };
                let Some(unit) = text.units.get(own).map(tidied).filter(|unit| !unit.is_empty()) else {
                    continue;
                };
                let (first, other) = units.entry(place).or_insert_with(|| (unit.clone(), name.clone()));
                if first.nfkc().ne(unit.nfkc()) {
                    let column = self.interface.column(&self.header[place].name);
                    let [unit, first] = [&unit, &*first].map(|unit| self.interface.cell(unit));
                    return Err(refused(format!(
                        "{name}: its column {column} is in {unit}, and that of {other} in {first}; convert one, or write the units alike"
                    )));
                }
            }
            let mut stopped = None;
            let width = header.len() - constants.len();
            let stored = Vec::from_iter(own.iter().copied().filter(|&place| place < width));
            let scanned = format.scan(&stored, allowance, &mut |mut part| {
                for (column, &place) in own.iter().enumerate().filter(|(_, place)| **place >= width) {
                    let (cell, mut cells) = (&constants[place - width], Cells::text());
                    let first = Place { row: part.before + 1, line: None };
                    (0..part.rows).try_for_each(|_| cells.push(cell, first, place).map(drop))?;
                    part.columns.insert(column, cells);
                }
                rows += part.rows;
                let part = Part { before: file.before + part.before, file: Some(file.clone()), ..part };
                sink(part).inspect_err(|error| stopped = Some(error.clone()))
            });
            skipped.extend(name, scanned.map_err(|error| stopped.unwrap_or_else(|| named(name, error)))?);
            files.push(file);
        }
        *self.scanned.lock().unwrap_or_else(PoisonError::into_inner) = files;
        Ok(skipped)
    }

    pub fn may_be_codes(&self, column: &str) -> bool {
        self.padded.contains(&alike(column))
    }

    /// Whether some file has a column as neither text nor categories.
    pub fn is_ever_plain(&self, column: &str) -> bool {
        self.plain.contains(&alike(column))
    }

    /// See [`Format::categories`].
    pub fn categories(&self, place: usize) -> Result<Vec<Vec<String>>> {
        let mut lists = indexmap::IndexSet::new();
        for nth in 0..self.files.len() {
            let (format, header, constants) = self.open_one(nth)?;
            let own = self.place_in(&header, place)?;
            if own < header.len() - constants.len() && header[own].declared == self.header[place].declared {
                lists.extend(format.categories(own)?);
            }
        }
        Ok(Vec::from_iter(lists))
    }

    /// The file of a row of the table, which counts from 1. Nothing until it has been scanned.
    pub fn file_of(&self, row: usize) -> Option<InFile> {
        let files = self.scanned.lock().unwrap_or_else(PoisonError::into_inner);
        files[..files.partition_point(|file| file.before < row)].last().cloned()
    }

    /// The header ends with any columns that the file has only in its path. Their cells come last.
    fn open_one(&self, nth: usize) -> Result<(Format, Vec<Heading>, Vec<String>)> {
        let ((path, file), mut constants) = (&self.files[nth], Vec::new());
        let (format, mut header) = Format::open(file.clone(), &self.expected, &self.options, self.interface)
            .map_err(|it| named(&shown(path), it))?;
        for (name, cell) in partitions::on_path(path) {
            if let Format::Parquet(parquet) = &format
                && header.iter().all(|it| !it.name.eq_ignore_ascii_case(&name))
            {
                header.push(parquet.partition(name));
                constants.push(cell);
            }
        }
        Ok((format, header, constants))
    }

    /// Where a file with this `header` has the table's column at a `place`.
    fn place_in(&self, header: &[Heading], place: usize) -> Result<usize> {
        let Heading { name, storage, .. } = &self.header[place];
        let column = self.interface.column(name);
        match find(header, name).map(|found| (found, header[found].storage)) {
            None => Err(refused(format!(
                "it needs one column named {column}, as another file has; add that, or leave the file out"
            ))),
            Some((found, own))
                if [*storage, Storage::Empty].contains(&own)
                    || (own, *storage) == (Storage::Exact, Storage::Rounded) =>
            {
                Ok(found)
            }
            Some(_) => Err(refused(format!(
                "its column {column} has another type than in another file; write all the files alike"
            ))),
        }
    }
}

/// The one column with this name, or else the one that has it in another case.
fn find(header: &[Heading], name: &str) -> Option<usize> {
    let is_alike = |it: &Heading| alike(&it.name) == alike(name);
    let exact = header.iter().positions(|it| it.name == name).at_most_one().ok()?;
    exact.or_else(|| header.iter().positions(is_alike).exactly_one().ok())
}

fn alike(name: &str) -> String {
    folded(&tidied(name))
}

fn shown(path: &str) -> Arc<str> {
    excerpt(path, 300).into()
}

fn named(file: &str, error: Error) -> Error {
    refused(format!("{file}: {error}"))
}
