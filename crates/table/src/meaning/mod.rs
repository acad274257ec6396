//! Whether a column holds numbers, moments or labels. Its census and its uses decide that, or it is refused.

mod labels;
mod times;
mod types;

use std::fmt::Display;

use itertools::Itertools;
use serde::Serialize;

pub use self::labels::Labels;
use crate::cells::gaps::{Gaps, is_spreadsheet_error};
use crate::cells::{limits, moments};
use crate::census::{Census, Content};
use crate::error::{Sighting, refused};
use crate::part::{Cell, Part};
use crate::sites::Degrees;
use crate::{Clock, Dates, Decimal, Error, Interface, Options, Result, Storage, Use};

/// What the doubles of a column stand for. NaN is always a gap.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "holds", rename_all = "lowercase")]
pub enum Holds {
    /// Themselves.
    Numbers {
        /// Whether all were written as integers, of at most 15 digits.
        whole: bool,
    },
    /// Seconds since 1970, in UTC. One that names no zone is counted as if its clock were UTC's.
    Moments {
        /// Their zone.
        #[serde(flatten)]
        clock: Clock,
        /// The most whole days that any stands for: none if all have a time of day.
        #[serde(skip)]
        days: u8,
    },
    /// Places among these labels.
    Labels(Labels),
}

/// How the second pass turns a cell into a double.
pub(crate) enum Conversion {
    Numbers(Decimal),
    Moments {
        order: Dates,
        has_stated: bool,
    },
    /// By the cell's place among the census's spellings.
    Labels(Vec<f64>),
}

impl Conversion {
    pub fn apply(&self, census: &Census, part: &Part, gaps: &Gaps) -> Result<Vec<f64>> {
        let mut numbers = Vec::with_capacity(part.rows);
        census.each_cell(part, gaps, |_, cell| numbers.extend(self.of(cell, census, gaps)));
        if numbers.len() == part.rows { Ok(numbers) } else { Err(changed()) }
    }

    fn of(&self, cell: Cell, census: &Census, gaps: &Gaps) -> Option<f64> {
        if let Self::Labels(codes) = self {
            return Some(codes[census.spellings.get_index_of(&*census.spelt(cell))?]);
        }
        match (self, Content::of(cell, gaps)) {
            (_, Content::Gap) => Some(f64::NAN),
            (&Self::Numbers(mark), Content::Number(readings)) => {
                readings[mark as usize].map(|number| if gaps.has_number(number) { f64::NAN } else { number })
            }
            (_, Content::Number(readings)) => {
                Some(moments::of_digits(readings[0].or(readings[1])?)?.seconds())
            }
            (&Self::Moments { order, has_stated }, Content::Word(text)) => {
                Some(moments::parse(text, order, has_stated)?.seconds())
            }
            (_, Content::Word(_)) => None,
        }
    }
}

pub(crate) fn changed() -> Error {
    refused("the file changed while it was being read; try again")
}

/// What is known of the whole table.
pub(crate) struct Setting<'a> {
    pub options: &'a Options,
    pub interface: Interface,
    pub gaps: &'a Gaps,
    pub of_new_sites: bool,
    /// Whether it is text in which something else than a comma separates the cells.
    pub spares_the_comma: bool,
    pub is_frame: bool,
    /// How many of its wanted columns of numbers can only be read with each decimal mark.
    pub marks: [usize; 2],
}

/// A column whose meaning is to be decided.
pub(crate) struct Column<'a> {
    pub census: &'a Census<'a>,
    pub degrees: Option<Degrees>,
    /// Whether the request also has it as a coordinate or a time.
    pub is_a_place: bool,
    /// See [`Clock::zone`].
    pub zone: Option<&'a str>,
    pub setting: &'a Setting<'a>,
}

type Meaning = (Holds, Conversion);

impl Column<'_> {
    pub fn meaning(&self) -> Result<Meaning> {
        let Census { wanted, storage, numbers, .. } = self.census;
        let has_numbers = *storage != Storage::Text && *numbers > 0;
        let is_measured = wanted.has(&[Use::Time, Use::Number, Use::Noise, Use::Coordinate]);
        if wanted.has(&[Use::Term]) && !is_measured {
            self.refuse_codes_as_a_term()?;
        }
        if wanted.typed
            && !is_measured
            && let Some(meaning) = self.by_its_cells()?
        {
            Ok(meaning)
        } else if wanted.has(&[Use::Verbatim]) {
            Ok(self.verbatim())
        } else if wanted.has(&[Use::Evident]) {
            self.evident()
        } else if wanted.has(&[Use::Time]) {
            self.times()
        } else if wanted.has(&[Use::Number, Use::Noise, Use::Coordinate]) {
            self.numbers()
        } else if wanted.has(&[Use::Term, Use::Operand]) && has_numbers {
            self.refuse_digits_of_dates()?;
            self.numbers()
        } else {
            self.labels()
        }
    }

    pub fn refusal(&self, at: &Sighting, reason: impl Display) -> Error {
        let interface = self.setting.interface;
        let (column, cell) = (interface.column(&self.census.wanted.name), interface.cell(&at.text));
        refused(format!("{}, column {column}: {cell} {reason}", at.place))
    }

    fn option(&self, name: &str, value: &str) -> String {
        self.setting.interface.option(name, value)
    }

    fn gap_or_meant(&self, cells: &str) -> String {
        self.setting.interface.gap_or_meant(self.setting.options, cells)
    }

    /// The advice to declare a factor, where that would help.
    fn or_declare(&self) -> String {
        let is_open = !self.census.wanted.has(&[Use::Number, Use::Noise, Use::Coordinate, Use::Time]);
        if is_open { format!(", or {}", self.setting.interface.declare_factor()) } else { String::new() }
    }

    fn numbers(&self) -> Result<Meaning> {
        let (census, setting) = (self.census, self.setting);
        self.refuse_detection_limit()?;
        if let Some(word) = census.word.as_ref().filter(|_| census.numbers == 0 && !setting.of_new_sites) {
            let needs =
                "a model needs numeric coordinates, one numeric response, and numeric noise or weights";
            return Err(self.refusal(word, format!("is not a number, and nor is any other cell; {needs}")));
        } else if let Some(word) = &census.word {
            let (option, declare) = (self.option("missing", &word.text), self.or_declare());
            let mend = match is_spreadsheet_error(&word.text) {
                true => "mend the spreadsheet's formula that gave this error",
                false => "write it like 1.5 or -2e-3",
            };
            let advice = format!("{mend}, remove the row, or make it a gap with {option}{declare}");
            return Err(self.refusal(word, format!("is not a number; {advice}")));
        }
        let mark = self.mark()?;
        let tally = &census.tallies[mark as usize];
        // New sites may be anywhere, and their coordinates are in the answer for all to see.
        let is_free = setting.of_new_sites && census.wanted.has(&[Use::Coordinate, Use::Time])
            || census.wanted.uses == [Use::Noise];
        let role = match &census.wanted {
            wanted if wanted.has(&[Use::Coordinate, Use::Time]) => Use::Coordinate,
            wanted if wanted.has(&[Use::Number]) && !setting.of_new_sites => Use::Number,
            _ => Use::Term,
        };
        let codes = if setting.gaps.others_are_meant || is_free {
            Vec::new()
        } else {
            tally.spread.codes_apart(role)
        };
        if let Some(first) = codes.first() {
            let value = |code: &Sighting| match crate::cells::numbers::readings(&code.text) {
                readings if code.text.parse().ok() == readings[mark as usize] => code.text.clone(),
                readings => format!("{:?}", readings[mark as usize].unwrap_or_default()),
            };
            let advice = self.gap_or_meant(&codes.iter().map(|it| value(it.seen)).join(","));
            return Err(self.refusal(first.seen, format!("{}; {advice}", crate::codes::stands_apart(first))));
        }
        match (&tally.beyond, self.degrees) {
            ([.., Some(cell)], _) if !census.wanted.has(&[Use::Operand]) => {
                return Err(self.refusal(
                    cell,
                    "is infinite or too large to compute with; correct it, or rescale the column",
                ));
            }
            ([Some(cell), ..], Some(Degrees::Latitude)) => {
                let reason = "is not a latitude from -90 to 90 degrees; check whether longitude and latitude are swapped";
                return Err(self.refusal(cell, reason));
            }
            ([_, Some(cell), _], Some(Degrees::Longitude)) => {
                let reason =
                    "is not a longitude from -360 to 360 degrees; name projected coordinates `x` and `y`";
                return Err(self.refusal(cell, reason));
            }
            _ => {}
        }
        if census.wanted.has(Use::LABELS)
            && let Some(cell) = self.same_number_again()
        {
            return Err(self.refusal(
                &cell,
                "is the same number as another label; keep the labels in a column of their own",
            ));
        }
        Ok((Holds::Numbers { whole: census.are_whole }, Conversion::Numbers(mark)))
    }

    fn refuse_detection_limit(&self) -> Result<()> {
        let Some(cell) = &self.census.limit else { return Ok(()) };
        let reason = limits::reason(&cell.text, &self.option("missing", &cell.text));
        let as_classes = match self.or_declare().strip_prefix(", or ") {
            Some(declare) => format!(". If the cells are classes, {declare}"),
            None => String::new(),
        };
        Err(self.refusal(cell, reason + &as_classes))
    }

    fn mark(&self) -> Result<Decimal> {
        let mark = self.mark_of_all_files()?;
        match self.census.doubts.against(mark).filter(|_| self.setting.options.decimal != Some(mark)) {
            None => self.refuse_to_overrule(mark).map(|()| mark),
            Some(cell) => {
                let [comma, point] = ["comma", "point"].map(|mark| self.option("decimal", mark));
                let advice = format!("write all the files with one mark, and say {comma} or {point}");
                Err(self.refusal(cell, format!("may have a decimal mark, or one between thousands, as far as its own file tells; {advice}")))
            }
        }
    }

    /// A few cells that need this `mark`, such as a stray `12.5`, may not change what the user has said of many like `1.234`.
    /// And no number of them makes thousands of a cell that is written with the user's mark.
    fn refuse_to_overrule(&self, mark: Decimal) -> Result<()> {
        let (setting, census, stated) = (self.setting, self.census, 1 - mark as usize);
        // New sites inherit the option, and it may have been said of them alone if this is plain CSV.
        let may_be_of_another = setting.of_new_sites
            || mark == Decimal::Point && !setting.spares_the_comma && setting.marks[stated] == 0;
        let tally = &census.tallies[stated];
        let outnumbering = census
            .ambiguous
            .as_ref()
            .filter(|_| census.ambiguities > tally.misfits && self.degrees.is_none() && !may_be_of_another);
        if let (Some(stray), Some(cell)) =
            (&tally.misfit, census.ambiguous_with[stated].as_ref().or(outnumbering))
            && setting.options.decimal.is_some_and(|it| it != mark)
        {
            let option = self.option("decimal", ["point", "comma"][stated]);
            let other = format!("{} in {}", setting.interface.cell(&cell.text), cell.place);
            return Err(self.refusal(
                stray,
                format!(
                    "is not a number under {option}, so {other} is in doubt; correct the cell or the option"
                ),
            ));
        }
        Ok(())
    }

    /// The column's own cells tell its decimal mark. If they do not, the user does, or else the other wanted columns.
    fn mark_of_all_files(&self) -> Result<Decimal> {
        let (Setting { options, marks: [points, commas], spares_the_comma, .. }, census) =
            (self.setting, self.census);
        // A frame's untyped cells are those that a file left open, and its separator is no longer known.
        let is_of_a_file = self.setting.is_frame && census.storage == Storage::Untyped;
        let either =
            || format!("say {} or {}", self.option("decimal", "comma"), self.option("decimal", "point"));
        match (&census.tallies[0].misfit, &census.tallies[1].misfit, &census.ambiguous) {
            (Some(comma), Some(point), _) => {
                let other = format!("{} in {}", self.setting.interface.cell(&point.text), point.place);
                Err(self.refusal(
                    comma,
                    format!("is not a number as {other} is; write the column with one decimal mark"),
                ))
            }
            // Where commas separate the cells, a lone column of `1,5` may hold lists.
            (Some(comma), None, _)
                if !spares_the_comma && *commas < 2 && options.decimal != Some(Decimal::Comma) =>
            {
                let (option, declare) = (self.option("decimal", "comma"), self.or_declare());
                let what = if comma.text.contains(',') {
                    "that is a decimal comma"
                } else {
                    "spaces part its thousands"
                };
                Err(self.refusal(comma, format!("is not a number unless {what}; say {option}{declare}")))
            }
            (Some(_), None, _) => Ok(Decimal::Comma),
            (None, Some(_), _) | (None, None, None) => Ok(Decimal::Point),
            (None, None, Some(cell)) => match (cell.text.contains(','), options.decimal) {
                (_, Some(stated)) => self.stated_mark(stated, cell),
                (false, None) if *points > 0 && *commas == 0 => Ok(Decimal::Point),
                (false, None) if !spares_the_comma && *commas < 2 && !is_of_a_file => Ok(Decimal::Point),
                (true, None) if *commas > 0 && *points == 0 => Ok(Decimal::Comma),
                _ => Err(self.refusal(
                    cell,
                    format!("may have a decimal mark, or one between thousands; {}", either()),
                )),
            },
        }
    }

    /// The user's word settles an ambiguous `cell`, unless it may have been said of another file: new sites inherit
    /// it from the data, and later data from a fit.
    fn stated_mark(&self, stated: Decimal, cell: &Sighting) -> Result<Decimal> {
        let Setting { marks, spares_the_comma, of_new_sites, is_frame, .. } = *self.setting;
        let (agreeing, opposed) = (marks[stated as usize], marks[1 - stated as usize]);
        let is_parted_by_it = stated == Decimal::Comma
            && !spares_the_comma
            && !is_frame
            && self.census.storage == Storage::Untyped
            && !cell.text.contains(',');
        match (of_new_sites, is_parted_by_it, opposed > 0) {
            _ if agreeing > 0 => Ok(stated),
            (true, true, true) => Ok(Decimal::Point),
            (true, true, _) | (true, _, true) | (_, true, true) => {
                let option = self.option("decimal", ["point", "comma"][stated as usize]);
                let advice = "write the whole file with that mark, or drop the option";
                Err(self.refusal(
                    cell,
                    format!(
                        "is in a file that seems to have another decimal mark than {option} says; {advice}"
                    ),
                ))
            }
            _ => Ok(stated),
        }
    }

    fn evident(&self) -> Result<Meaning> {
        let census = self.census;
        if census.storage == Storage::Text || census.numbers == 0 && census.storage != Storage::Rounded {
            return self.labels().or_else(|_| Ok(self.verbatim()));
        }
        let is_evident =
            census.word.is_none() && !census.has_long_serial && self.same_number_again().is_none();
        match self.mark() {
            Ok(mark) if is_evident => {
                Ok((Holds::Numbers { whole: census.are_whole }, Conversion::Numbers(mark)))
            }
            _ => Ok(self.verbatim()),
        }
    }
}
