//! The two passes over a table.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, OnceLock};

use itertools::{Itertools, izip};
use rayon::prelude::*;
use serde::Deserialize;

use crate::cells::gaps::{Gaps, ORIGIN};
use crate::cells::labels::{folded, tidied};
use crate::cells::limits;
use crate::census::Census;
use crate::error::{Place, Spot, listed, refused};
use crate::formats::{Format, Skipped, many};
use crate::meaning::{Column, Conversion, Setting, changed};
use crate::part::{Declared, Heading, Part};
use crate::sites::{Degrees, Origin};
use crate::source::Cursor;
use crate::sums::Sums;
use crate::{
    Allowance, Decimal, Holds, Interface, Options, Result, SiteChoice, Sites, Source, Storage, Use, Wanted,
};

/// The most rows that a table may have.
const MOST_ROWS: usize = u32::MAX as usize;

type Note<'a> = &'a mut (dyn FnMut(&[Census]) + Send);

/// The columns to read.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Request {
    /// A name may come twice, with different uses.
    pub columns: Vec<Wanted>,
    /// Which of them are the coordinates.
    pub sites: Option<Sites>,
    /// Whether the rows are places to predict at, and no measurements.
    pub of_new_sites: bool,
}

/// A table whose header has been read.
pub struct Table {
    format: Format,
    names: Vec<String>,
    storages: Vec<Storage>,
    zones: Vec<Option<String>>,
    pub(crate) declared: Vec<Option<Declared>>,
    pub(crate) options: Options,
    interface: Interface,
    gaps: Gaps,
    skipped: OnceLock<Skipped>,
    /// What to say of the first detection limit that the user has made a gap.
    dropped_limit: OnceLock<String>,
    allowance: Allowance,
}

impl Table {
    /// Opens text, a workbook or Parquet, whichever the bytes are.
    ///
    /// The names that are `expected` help to tell the header from the rows above it. One that the header has only in
    /// another case takes the place of that.
    pub fn open(
        source: Arc<dyn Source>,
        expected: &[String],
        options: Options,
        interface: Interface,
        allowance: Allowance,
    ) -> Result<Self> {
        let opened = Format::open(Cursor::new(source, 0), expected, &options, interface)?;
        Ok(Self::new(opened, expected, options, interface, allowance))
    }

    /// The same of several files with their names, one after another. Columns are found by name.
    pub fn open_many(
        files: Vec<(String, Arc<dyn Source>)>,
        expected: &[String],
        options: Options,
        interface: Interface,
        allowance: Allowance,
    ) -> Result<Self> {
        let files = files.into_iter().map(|(name, source)| (name, Cursor::new(source, 0))).collect();
        let opened = many::open(files, (expected, &options), interface)?;
        Ok(Self::new(opened, expected, options, interface, allowance))
    }

    /// What to call a row that has been read, which counts from 1: `row 7`, or `b.csv: row 2`.
    pub fn name_row(&self, row: usize) -> String {
        let file = if let Format::Many(many) = &self.format { many.file_of(row) } else { None };
        Spot { place: Place { row, line: None }, file }.to_string()
    }

    pub(crate) fn new(
        (format, header): (Format, Vec<Heading>),
        expected: &[String],
        options: Options,
        interface: Interface,
        allowance: Allowance,
    ) -> Self {
        let (mut names, storages, zones, declared): (Vec<String>, _, _, _) =
            header.into_iter().map(|it| (it.name, it.storage, it.zone, it.declared)).multiunzip();
        let alike = (0..names.len()).into_group_map_by(|&place| folded(&tidied(&names[place])));
        for name in expected {
            if let Some(&[place]) = alike.get(&folded(&tidied(name))).map(Vec::as_slice)
                && !expected.contains(&names[place])
            {
                names[place].clone_from(name);
            }
        }
        Self {
            format,
            names,
            storages,
            zones,
            declared,
            skipped: OnceLock::new(),
            dropped_limit: OnceLock::new(),
            gaps: Gaps::new(&options),
            options,
            interface,
            allowance,
        }
    }

    /// The names of its columns.
    pub fn header(&self) -> &[String] {
        &self.names
    }

    /// A name as the header spells it, if only one column has it in any case.
    pub fn as_in_header<'a>(&'a self, name: &'a str) -> &'a str {
        let sought = folded(&tidied(name));
        self.names.iter().filter(|it| folded(&tidied(it)) == sought).exactly_one().map_or(name, |it| it)
    }

    /// What to tell the user of any lines below the header that are no rows, and of detection limits that were made gaps.
    /// Nothing until it has been read.
    pub fn passed_over(&self) -> Option<String> {
        let notes = self.skipped.get()?.note().into_iter().chain(self.dropped_limit.get().cloned());
        notes.reduce(|one, other| format!("{one}\n{other}"))
    }

    /// What the user has said of it.
    pub fn options(&self) -> &Options {
        &self.options
    }

    /// How the one column of this name is stored.
    pub fn storage(&self, name: &str) -> Result<Storage> {
        Ok(self.storages[self.find(name)?])
    }

    /// The columns that hold its sites.
    pub fn sites(&self, choice: &SiteChoice) -> Result<Sites> {
        choice.resolve(&self.names, self.interface)
    }

    pub(crate) fn find(&self, name: &str) -> Result<usize> {
        let column = self.interface.column(name);
        match self.names.iter().positions(|it| it == name).at_most_one() {
            Ok(Some(place)) => Ok(place),
            Err(_) => Err(refused(format!("two columns are named {column}; rename or remove one"))),
            Ok(None) => {
                let cause = self.undecoded().map(|cause| format!("; {cause}")).unwrap_or_default();
                Err(refused(format!(
                    "no column is named {column} in the header \"{}\"{cause}",
                    listed(&self.names)
                )))
            }
        }
    }

    /// What to say of a name that is not found, if some names are not text in the encoding that was tried.
    pub(crate) fn undecoded(&self) -> Option<String> {
        let is_garbled = self.names.iter().any(|name| name.contains(char::REPLACEMENT_CHARACTER));
        is_garbled.then(|| format!("the header {}", self.interface.name_the_encoding(&self.options)))
    }

    /// The first pass, which decides what each of the wanted columns holds.
    pub fn survey<'a>(&'a self, request: &'a Request) -> Result<Reading<'a>> {
        self.survey_and(request, &mut |_| ())
    }

    /// All of the wanted columns at once, with what each holds. Plain numbers and labels then need no second pass.
    pub fn collect(&self, request: &Request) -> Result<Vec<(Holds, Vec<f64>)>> {
        let mut noted = vec![(Vec::new(), Vec::new()); request.columns.len()];
        let reading = self.survey_and(request, &mut |censuses| {
            for ((numbers, spellings), census) in noted.iter_mut().zip(censuses) {
                numbers.extend_from_slice(&census.latest);
                spellings.extend_from_slice(&census.latest_spellings);
            }
        })?;
        let known = izip!(noted, &reading.conversions, &reading.censuses).map(
            |((numbers, spellings), conversion, census)| {
                let column = match conversion {
                    Conversion::Numbers(mark)
                        if census.ambiguous.is_none()
                            || *mark == Decimal::Point && self.options.missing.is_empty() =>
                    {
                        numbers
                    }
                    Conversion::Labels(codes) => {
                        spellings.iter().map(|&place| codes[place as usize]).collect()
                    }
                    _ => return None,
                };
                (column.len() == reading.rows && !self.gaps.has_origin).then_some(column)
            },
        );
        let columns = known.collect::<Option<_>>().map_or_else(|| reading.collect(), Ok)?;
        Ok(reading.columns.into_iter().zip(columns).collect())
    }

    /// `note` sees the censuses after each part.
    fn survey_and<'a>(&'a self, request: &'a Request, note: Note) -> Result<Reading<'a>> {
        if let Some(refusal) = self.format.stand_in().filter(|_| !request.of_new_sites) {
            return Err(refusal.clone());
        } else if let Some(unused) = request.columns.iter().find(|it| it.uses.is_empty()) {
            return Err(refused(format!(
                "the column {} needs at least one use",
                self.interface.column(&unused.name)
            )));
        }
        let reading = self.survey_once(request, &vec![false; request.columns.len()], note)?;
        let lacks_spellings =
            |(census, holds): (&Census, &Holds)| census.has_overflowed && matches!(holds, Holds::Labels(_));
        let thorough = Vec::from_iter(reading.censuses.iter().zip(&reading.columns).map(lacks_spellings));
        if thorough.contains(&true) { self.survey_once(request, &thorough, &mut |_| ()) } else { Ok(reading) }
    }

    /// A term is a factor if the file has it as categories. Fails if a column's type leaves its uses in doubt.
    fn as_declared<'a>(&self, wanted: &'a Wanted) -> Result<Cow<'a, Wanted>> {
        let (place, declare) = (self.find(&wanted.name)?, self.interface.declare_factor());
        let (column, declared) = (self.interface.column(&wanted.name), self.declared[place]);
        let in_many = |is: fn(&many::Many, &str) -> bool| matches!(&self.format, Format::Many(it) if is(it, &wanted.name));
        let is_computed_with = wanted.uses.iter().any(|it| *it != Use::Term && !Use::LABELS.contains(it));
        if declared == Some(Declared::Ordered) && wanted.has(&[Use::Operand]) {
            Err(refused(format!(
                "{column} has ordered categories, which a formula would compare as text; give the table as a frame, or {declare}"
            )))
        } else if declared < Some(Declared::Categories) || !wanted.has(&[Use::Term]) {
            if in_many(many::Many::may_be_codes)
                && wanted.uses == [Use::Term]
                && self.options.padded.is_none()
            {
                return Err(refused(format!(
                    "the folders' names give {column} leading zeros, so it may hold codes or numbers; say {}, or {declare}",
                    self.interface.option("padded", "numbers")
                )));
            }
            Ok(Cow::Borrowed(wanted))
        } else if in_many(many::Many::is_ever_plain) {
            Err(refused(format!(
                "only some files have {column} as categories; write all the files alike, or {declare}"
            )))
        } else if !is_computed_with {
            let uses = wanted.uses.iter().map(|&it| if it == Use::Term { Use::Factor } else { it }).collect();
            Ok(Cow::Owned(Wanted { uses, ..wanted.clone() }))
        } else if self.storages[place] == Storage::Text {
            Ok(Cow::Borrowed(wanted))
        } else {
            Err(refused(format!(
                "{column} has categories, but the model also takes it for numbers; write it as plain numbers, or {declare}"
            )))
        }
    }

    /// The categories of the column at a `place`, if the table keeps one order of them that has all these `labels`.
    pub(crate) fn categories(&self, place: usize, labels: &[String]) -> Result<Option<Vec<String>>> {
        if self.declared[place] < Some(Declared::Categories) || self.storages[place] != Storage::Text {
            return Ok(None);
        }
        let lists = self.format.categories(place)?;
        let has_all = |all: &&Vec<String>| {
            let known: HashSet<_> = all.iter().collect();
            let follows = |list: &Vec<String>| {
                let mut rest = all.iter();
                list.iter().all(|label| rest.any(|it| it == label))
            };
            lists.iter().all(follows) && labels.iter().all(|label| known.contains(label))
        };
        Ok(lists.iter().max_by_key(|list| list.len()).filter(has_all).cloned())
    }

    fn survey_once<'a>(&'a self, request: &'a Request, thorough: &[bool], note: Note) -> Result<Reading<'a>> {
        let (mut places, mut censuses) = (indexmap::IndexSet::new(), Vec::new());
        for (wanted, &is_thorough) in request.columns.iter().zip(thorough) {
            let mut in_part = |name: &String| self.find(name).map(|place| places.insert_full(place).0);
            let own = (in_part(&wanted.name)?, wanted.clock.as_ref().map(in_part).transpose()?);
            let census =
                Census::new(self.as_declared(wanted)?, self.storage(&wanted.name)?, own, self.options.dates);
            censuses.push(if is_thorough { census.thorough() } else { census });
        }
        let places = Vec::from_iter(places);
        let axis = |nth: usize| {
            let name = request.sites.as_ref()?.names.get(nth)?;
            request.columns.iter().position(|it| it.name == *name && it.has(&[Use::Coordinate]))
        };
        let axes = axis(0).zip(axis(1)).map(<[usize; 2]>::from);
        let (mut rows, mut origin) = (0, Origin::default());
        let mut sums = if request.of_new_sites { Sums::default() } else { Sums::new(&censuses) };
        let skipped = self.scan(&places, |part| {
            rows += part.rows;
            censuses
                .par_iter_mut()
                .with_min_len(part.columns_a_thread())
                .for_each(|census| census.add(&part, &self.gaps));
            note(&censuses);
            sums.add(&part, &censuses);
            if let Some([x, y]) = axes {
                let sites = censuses[x].latest.iter().zip(&censuses[y].latest).enumerate();
                sites.for_each(|(index, (&x, &y))| origin.add([x, y], || part.place(index)));
            }
            if rows <= MOST_ROWS {
                Ok(())
            } else {
                Err(refused(format!("the table has more than {MOST_ROWS} rows")))
            }
        })?;
        let skipped = self.skipped.get_or_init(|| skipped);
        if let Some(refusal) = skipped.refusal_of_new_sites().filter(|_| request.of_new_sites) {
            return Err(refusal);
        } else if rows == 0 && !self.is_frame() {
            return Err(refused("the file has a header but no rows; add one row for each measurement"));
        }
        let geographic = request.sites.as_ref().is_some_and(|sites| sites.geographic);
        let setting = self.setting(request, &censuses);
        let meaning = |(place, census): (usize, &Census)| {
            let axis = axes.filter(|_| geographic).and_then(|axes| axes.iter().position(|&it| it == place));
            let degrees = axis.map(|axis| [Degrees::Longitude, Degrees::Latitude][axis]);
            let zone = self.zones[self.find(&census.wanted.name)?].as_deref();
            let is_a_place = request
                .columns
                .iter()
                .any(|it| it.name == census.wanted.name && it.has(&[Use::Coordinate, Use::Time]));
            let column = Column { census, degrees, is_a_place, zone, setting: &setting };
            let meaning = column.meaning()?;
            if let (Some(cell), Holds::Numbers { .. }) = (&census.dropped_limit, &meaning.0) {
                self.dropped_limit.get_or_init(|| column.refusal(cell, limits::warning()).to_string());
            }
            Ok(meaning)
        };
        let (columns, conversions) = censuses.iter().enumerate().map(meaning).collect::<Result<_>>()?;
        let is_settled = self.gaps.has_origin || self.gaps.others_are_meant || request.of_new_sites;
        if let Some(found) = origin.apart(geographic).filter(|_| !is_settled) {
            return Err(refused(format!("{found}; {}", self.interface.gap_or_meant(&self.options, ORIGIN))));
        } else if let Some(place) = sums.finish() {
            return Err(refused(format!(
                "{place} holds the sums or the means of the rows next to it; remove it, or move it elsewhere if it is a measurement"
            )));
        }
        Ok(Reading { table: self, places, axes, censuses, conversions, rows, columns })
    }

    fn setting(&self, request: &Request, censuses: &[Census]) -> Setting<'_> {
        let needs = |mark: usize| {
            let needing = censuses.iter().filter(|it| {
                let are_numbers =
                    it.word.is_none() && !it.wanted.has(Use::LABELS) && it.wanted.uses != [Use::Evident];
                are_numbers && it.tallies[mark].misfit.is_none() && it.tallies[1 - mark].misfit.is_some()
            });
            needing.unique_by(|it| &it.wanted.name).count()
        };
        Setting {
            options: &self.options,
            interface: self.interface,
            gaps: &self.gaps,
            of_new_sites: request.of_new_sites,
            spares_the_comma: self.format.spares_the_comma(),
            is_frame: self.is_frame(),
            marks: [0, 1].map(needs),
        }
    }

    pub(crate) fn is_frame(&self) -> bool {
        matches!(self.format, Format::Frame(_))
    }

    /// This thread unpacks the file and splits it into parts, while another works on the part before.
    fn scan(&self, places: &[usize], work: impl FnMut(Part) -> Result<()> + Send) -> Result<Skipped> {
        std::thread::scope(|scope| {
            let (sender, parts) = sync_channel(1);
            let worker = scope.spawn(move || parts.into_iter().try_for_each(work));
            let scanned = self
                .format
                .scan(places, &self.allowance, &mut move |part| sender.send(part).map_err(refused));
            worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).and(scanned)
        })
    }
}

/// A table whose wanted columns have been found sound.
pub struct Reading<'a> {
    table: &'a Table,
    places: Vec<usize>,
    axes: Option<[usize; 2]>,
    censuses: Vec<Census<'a>>,
    conversions: Vec<Conversion>,
    /// How many it has, gaps or not.
    pub rows: usize,
    /// What each wanted column holds.
    pub columns: Vec<Holds>,
}

impl Reading<'_> {
    pub(crate) fn census(&self, column: usize) -> &Census<'_> {
        &self.censuses[column]
    }

    /// The second pass. It hands over the wanted columns, a few thousand rows at a time.
    pub fn parts(&self, mut visit: impl FnMut(Vec<Vec<f64>>) -> Result<()> + Send) -> Result<()> {
        let (gaps, mut rows) = (&self.table.gaps, 0);
        self.table.scan(&self.places, |part| {
            rows += part.rows;
            let columns =
                self.conversions.par_iter().zip(&self.censuses).with_min_len(part.columns_a_thread());
            let mut columns: Vec<_> =
                columns.map(|(it, census)| it.apply(census, &part, gaps)).collect::<Result<_>>()?;
            if let Some([x, y]) = self.axes.filter(|_| gaps.has_origin) {
                let at_origin = Vec::from_iter(
                    (0..part.rows).filter(|&row| [columns[x][row], columns[y][row]] == [0.0; 2]),
                );
                at_origin
                    .into_iter()
                    .for_each(|row| (columns[x][row], columns[y][row]) = (f64::NAN, f64::NAN));
            }
            visit(columns)
        })?;
        if rows == self.rows { Ok(()) } else { Err(changed()) }
    }

    /// All of the wanted columns at once.
    pub fn collect(&self) -> Result<Vec<Vec<f64>>> {
        let mut all = Vec::from_iter(self.columns.iter().map(|_| Vec::with_capacity(self.rows)));
        self.parts(|part| {
            all.iter_mut().zip(part).for_each(|(column, part)| column.extend(part));
            Ok(())
        })?;
        Ok(all)
    }
}
