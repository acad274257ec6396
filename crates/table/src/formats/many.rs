//! Several files as one table, as networks publish one a day. The first has the header, and the others' columns are found by name.
//!
//! Only one is open at a time, so memory does not grow with their number.

use std::sync::{Arc, Mutex, PoisonError};

use itertools::Itertools;

use super::Format;
use crate::cells::labels::{folded, tidied};
use crate::error::{InFile, excerpt, refused};
use crate::part::{Heading, Part, Sink};
use crate::source::Cursor;
use crate::{Allowance, Error, Interface, Options, Result, Storage};

pub struct Many {
    files: Vec<(Arc<str>, Cursor)>,
    expected: Vec<String>,
    options: Options,
    interface: Interface,
    /// The first file's, with the storage that suits all so far.
    header: Vec<Heading>,
    /// As for one text file, from the file that has most.
    pub marks: [usize; 2],
    pub spares_the_comma: bool,
    /// How many rows came before each file in the last scan.
    starts: Mutex<Vec<usize>>,
}

pub fn open(
    files: Vec<(String, Cursor)>,
    (expected, options): (&[String], &Options),
    interface: Interface,
    allowance: &Allowance,
) -> Result<(Format, Vec<Heading>)> {
    let mut many = Many {
        files: files.into_iter().map(|(name, file)| (excerpt(&name, 300).into(), file)).collect(),
        expected: expected.to_vec(),
        options: options.clone(),
        interface,
        header: Vec::new(),
        marks: [0; 2],
        spares_the_comma: true,
        starts: Mutex::default(),
    };
    for nth in 0..many.files.len() {
        let (format, header) = many.open_one(nth, &allowance.rest())?;
        many.marks = [0, 1].map(|mark| many.marks[mark].max(format.marks()[mark]));
        many.spares_the_comma &= format.spares_the_comma();
        if nth == 0 {
            many.header.clone_from(&header);
        }
        // A day on which a column happened to be whole.
        for own in many.header.iter_mut().filter(|own| own.storage == Storage::Exact) {
            if find(&header, &own.name).is_some_and(|place| header[place].storage == Storage::Rounded) {
                own.storage = Storage::Rounded;
            }
        }
    }
    allowance.take(512 * many.header.len() as u64)?;
    let header = many.header.clone();
    if many.files.is_empty() {
        Err(refused("there is no file to read"))
    } else {
        Ok((Format::Many(many), header))
    }
}

impl Many {
    pub fn scan(&self, places: &[usize], allowance: &Allowance, sink: Sink) -> Result<()> {
        let (mut starts, mut rows) = (Vec::new(), 0);
        for (nth, (name, _)) in self.files.iter().enumerate() {
            let (allowance, file) = (allowance.rest(), InFile { before: rows, name: name.clone() });
            let (format, header) = self.open_one(nth, &allowance)?;
            let own: Vec<_> = places
                .iter()
                .map(|&place| self.place_in(&header, place))
                .try_collect()
                .map_err(|it| named(name, it))?;
            let mut stopped = None;
            let scanned = format.scan(&own, &allowance, &mut |part| {
                rows += part.rows;
                let part = Part { before: file.before + part.before, file: Some(file.clone()), ..part };
                sink(part).inspect_err(|error| stopped = Some(error.clone()))
            });
            scanned.map_err(|error| stopped.unwrap_or_else(|| named(name, error)))?;
            starts.push(file.before);
        }
        *self.starts.lock().unwrap_or_else(PoisonError::into_inner) = starts;
        Ok(())
    }

    /// The file of a row of the table, which counts from 1. Nothing until it has been scanned.
    pub fn file_of(&self, row: usize) -> Option<InFile> {
        let starts = self.starts.lock().unwrap_or_else(PoisonError::into_inner);
        let nth = starts.partition_point(|&before| before < row).checked_sub(1)?;
        Some(InFile { before: starts[nth], name: self.files[nth].0.clone() })
    }

    fn open_one(&self, nth: usize, allowance: &Allowance) -> Result<(Format, Vec<Heading>)> {
        let (name, file) = &self.files[nth];
        Format::open(file.clone(), &self.expected, &self.options, self.interface, allowance)
            .map_err(|it| named(name, it))
    }

    /// Where a file with this `header` has the table's column at a `place`.
    fn place_in(&self, header: &[Heading], place: usize) -> Result<usize> {
        let (Heading { name, storage }, first) = (&self.header[place], &self.files[0].0);
        let column = self.interface.column(name);
        match find(header, name).map(|found| (found, header[found].storage)) {
            None => Err(refused(format!(
                "it needs one column named {column}, as {first} has; add that, or leave the file out"
            ))),
            Some((found, own))
                if own == *storage || (own, *storage) == (Storage::Exact, Storage::Rounded) =>
            {
                Ok(found)
            }
            Some(_) => Err(refused(format!(
                "its column {column} has another type than in {first}; write all the files alike"
            ))),
        }
    }
}

/// The one column with this name, or else the one that has it in another case.
fn find(header: &[Heading], name: &str) -> Option<usize> {
    let is_alike = |it: &Heading| folded(&tidied(&it.name)) == folded(&tidied(name));
    let exact = header.iter().positions(|it| it.name == name).at_most_one().ok()?;
    exact.or_else(|| header.iter().positions(is_alike).exactly_one().ok())
}

fn named(file: &str, error: Error) -> Error {
    if let Error::Refused(why) = error { refused(format!("{file}: {why}")) } else { error }
}
