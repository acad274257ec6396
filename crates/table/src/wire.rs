//! How a client asks a node what a table means. `docs/api.md` describes both bodies.
//!
//! Each is one line of JSON, and then bytes that R can read and write without any package: a file as it is, or doubles.

use std::io::{BufRead, BufReader};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::cells::labels::key;
use crate::error::{excerpt, refused};
use crate::formats::{Format, frame, many};
use crate::part::Declared;
use crate::source::Cursor;
use crate::{
    Allowance, Holds, Interface, Levels, Options, Request, Result, SiteChoice, Sites, Source, Storage, Table,
};

/// The most names or codes in any list of a question, since some are compared in pairs.
const MOST_NAMES: usize = 20_000;
const MOST_CODES: usize = 100;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Question {
    interface: Interface,
    options: Options,
    /// As for [`Table::open`].
    expected: Vec<String>,
    /// What follows the line, unless that is a file.
    frame: Option<frame::Description>,
    /// The names and the lengths of the files that follow, if those are several.
    files: Vec<(String, u64)>,
    /// Asks which columns are the sites.
    sites: Option<SiteChoice>,
    /// Asks for columns.
    read: Option<Request>,
    /// Asks for the places of some labels among some levels.
    #[serde(rename = "match")]
    matching: Option<Matching>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Matching {
    labels: Levels,
    levels: Levels,
}

#[derive(Serialize)]
struct Answer<'a> {
    header: &'a [String],
    /// For each column of the header.
    declared: &'a [Option<Declared>],
    /// What to tell the user of a name that is not in the header.
    undecoded: Option<String>,
    sites: Option<Sites>,
    /// From 0, with -1 for a label that has none.
    places: Option<Vec<i64>>,
    /// The first label that [nearly has](Levels::near_misses) a place.
    near_miss: Option<String>,
    /// That of the levels.
    order: Option<Vec<usize>>,
    /// Whether their labels give that order, or it is only that of their letters.
    is_ordered: Option<bool>,
    /// What to tell the user of that label.
    near_miss_reason: Option<String>,
    rows: Option<usize>,
    passed_over: Option<String>,
    columns: Vec<Described<'a>>,
}

#[derive(Serialize)]
struct Described<'a> {
    #[serde(flatten)]
    holds: &'a Holds,
    storage: Storage,
    declared: Option<Declared>,
    /// See [`Table::categories`].
    categories: Option<Vec<String>>,
    /// Whether its doubles may have lost the last digits of integers.
    long: bool,
    /// Whether its cells are all numbers, some with leading zeros.
    padded: bool,
    /// Whether its moments are written as in `2024-01-31 05:06`.
    iso: bool,
    /// Whether its labels are all dates.
    dated: bool,
    /// Whether its doubles are left out, because they are those that the client sent.
    unchanged: bool,
    /// What each label is worth, if all are numbers, or all are truth values.
    values: Option<Vec<f64>>,
    /// How the labels with those values are written.
    spelt_as: Option<Notation>,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Notation {
    Truths,
    /// In the one usual way, so that integers lose nothing of the labels.
    Integers,
    Numbers,
}

fn values(levels: &Levels) -> Option<(Vec<f64>, Notation)> {
    let keys = || levels.spellings.iter().map(|label| key(label));
    if let Ok(truths) = keys().map(|key| key.parse::<bool>().map(f64::from)).collect() {
        return Some((truths, Notation::Truths));
    }
    let is_integer =
        |key: &str| key.len() <= 15 && key.parse().is_ok_and(|whole: i64| whole.to_string() == key);
    Some((levels.values()?, if keys().all(is_integer) { Notation::Integers } else { Notation::Numbers }))
}

/// Answers the question in this `body`, a piece at a time. Any refusal comes before the first piece.
pub fn answer(
    body: Arc<dyn Source>,
    allowance: Allowance,
    mut send: impl FnMut(Vec<u8>) -> Result<()> + Send,
) -> Result<()> {
    let (question, mut rest) = question(body)?;
    let Question { interface, options, expected, frame, files, sites, read, matching } = question;
    let opened = match frame {
        Some(description) => frame::open(description, rest)?,
        None if !files.is_empty() => {
            if files.iter().try_fold(0, |sum: u64, file| sum.checked_add(file.1)) != Some(rest.size()) {
                return Err(refused("the lengths in `files` must add up to what follows the question"));
            }
            let files = files.into_iter().map(|(name, bytes)| (name, rest.split_off(bytes))).collect();
            many::open(files, (&expected, &options), interface)?
        }
        None => Format::open(rest, &expected, &options, interface)?,
    };
    let table = Table::new(opened, &expected, options, interface, allowance);
    let sites = sites.map(|choice| table.sites(&choice)).transpose()?;
    let places = matching.as_ref().map(|it| it.levels.places(&it.labels, &table.options));
    let near_miss = matching.as_ref().zip(places.as_ref()).and_then(|(it, places)| {
        let misses = it.levels.near_misses(&it.labels, places, &table.options);
        it.labels
            .spellings
            .iter()
            .zip(misses)
            .find_map(|(label, miss)| Some((label.clone(), miss?.reason(interface))))
    });
    let (near_miss, near_miss_reason) = near_miss.unzip();
    let reading = read.as_ref().map(|request| table.survey(request)).transpose()?;
    let mut columns = Vec::new();
    let surveyed = reading
        .iter()
        .flat_map(|it| it.columns.iter().enumerate().map(|(nth, holds)| (it.census(nth), holds)));
    for (census, holds) in surveyed {
        let wanted = &census.wanted;
        let storage = table.storage(&wanted.name)?;
        let are_own =
            table.is_frame() && storage == Storage::Rounded && matches!(holds, Holds::Numbers { .. });
        let unchanged = are_own && table.options.missing.iter().all(|code| code == "none");
        let (place, levels) =
            (table.find(&wanted.name)?, if let Holds::Labels(it) = holds { Some(&it.levels) } else { None });
        let (values, spelt_as) = levels.and_then(values).unzip();
        let dated = levels.is_some_and(|it| it.are_dates(&table.options));
        let categories = levels.map_or(Ok(None), |it| table.categories(place, &it.spellings))?;
        let long = census.has_long_serial && matches!(holds, Holds::Numbers { .. });
        let padded = census.padded.is_some() && census.words == 0;
        let iso = matches!(holds, Holds::Moments { .. }) && !census.calendar.is_beyond_iso;
        let declared = table.declared[place];
        columns.push(Described {
            holds,
            storage,
            declared,
            categories,
            long,
            padded,
            iso,
            dated,
            unchanged,
            values,
            spelt_as,
        });
    }
    let sent = Vec::from_iter((0..columns.len()).filter(|&column| !columns[column].unchanged));
    let order = matching.as_ref().map(|it| it.levels.order(table.options.dates));
    let answer = Answer {
        header: table.header(),
        declared: &table.declared,
        undecoded: table.undecoded(),
        sites,
        places: places
            .map(|places| places.into_iter().map(|place| place.map_or(-1, |it| it as i64)).collect()),
        near_miss,
        is_ordered: order.as_ref().map(|it| it.is_known),
        order: order.map(|it| it.places),
        near_miss_reason,
        rows: reading.as_ref().map(|reading| reading.rows),
        passed_over: table.passed_over(),
        columns,
    };
    let mut line = serde_json::to_vec(&answer).map_err(refused)?;
    line.push(b'\n');
    send(line)?;
    let Some(reading) = reading.as_ref().filter(|_| !sent.is_empty()) else { return Ok(()) };
    reading.parts(|part| {
        let mut bytes = Vec::with_capacity(8 * sent.len() * part[0].len());
        for (row, &column) in itertools::iproduct!(0..part[0].len(), &sent) {
            bytes.extend(part[column][row].to_le_bytes());
        }
        send(bytes)
    })
}

fn question(body: Arc<dyn Source>) -> Result<(Question, Cursor)> {
    let mut line = Vec::new();
    let mut start = BufReader::new(Cursor::new(body.clone(), 0));
    start.read_until(b'\n', &mut line).map_err(refused)?;
    let question: Question = serde_json::from_slice(&line).map_err(|error| {
        refused(format!("the table's options cannot be read: {}", excerpt(&error.to_string(), 300)))
    })?;
    let lists = [
        question.expected.len(),
        question.frame.as_ref().map_or(0, frame::Description::width),
        question.read.as_ref().map_or(0, |it| it.columns.len()),
        question.sites.as_ref().map_or(0, |it| it.names.len() + it.value.len() + it.others.len()),
    ];
    if lists.iter().any(|&length| length > MOST_NAMES) || question.options.missing.len() > MOST_CODES {
        return Err(refused(format!(
            "a table may have {MOST_NAMES} columns, and {MOST_CODES} codes for gaps"
        )));
    }
    Ok((question, Cursor::new(body, line.len() as u64)))
}
