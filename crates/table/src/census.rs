//! What the first pass notes of a column: all that its meaning depends on, and the cells that a refusal may name.

use std::borrow::Cow;

use indexmap::IndexMap;

use crate::cells::gaps::Gaps;
use crate::cells::numbers::{self, Readings};
use crate::cells::{limits, moments};
use crate::codes::Spread;
use crate::doubts::Doubts;
use crate::error::{Sighting, Spot};
use crate::part::{Cell, Part};
use crate::spans::Spans;
use crate::{Dates, Storage, Use, Wanted};

/// The spellings of a column that may well hold numbers are noted only until there are this many.
const MOST_EVIDENT: usize = 10_000;
/// The sizes beyond which a number is no latitude, no longitude, and nothing to compute with.
pub const LIMITS: [f64; 3] = [90.0, 360.0, 1e100];

/// A column's numbers, as they would be with one decimal mark.
#[derive(Default)]
pub struct Tally {
    pub spread: Spread,
    /// The first number that needs the other mark, and how many do.
    pub misfit: Option<Sighting>,
    pub misfits: usize,
    /// The first beyond each of the [`LIMITS`].
    pub beyond: [Option<Sighting>; 3],
}

/// A column's cells, as dates.
#[derive(Default)]
pub struct Calendar {
    /// The first cell that is a date, in any order.
    pub first: Option<Sighting>,
    /// For each [order](moments::orders), the first cell of text that is no date in it.
    pub misfits: [Option<Sighting>; 2],
    /// The first that the orders read differently.
    pub ambiguous: Option<Sighting>,
    /// The first that is not in UTC.
    pub shifted: Option<Sighting>,
    /// The first that names no zone.
    pub zoneless: Option<Sighting>,
    /// The least and the greatest offset from UTC, in seconds.
    pub offsets: Option<[i32; 2]>,
    pub spans: Option<Spans>,
    /// The most [whole days](moments::Moment::days) that a cell stands for.
    pub days: u8,
    /// How many numbers have the [digits of a date](moments::of_digits).
    pub digits: usize,
    /// The first number that has not.
    pub other_number: Option<Sighting>,
    /// The first that has, but may as well be a count.
    pub doubtful_digits: Option<Sighting>,
    /// How many have the digits of a date [in another order](moments::are_another_date).
    pub other_dates: usize,
    /// How many cells of text are plainly dates, if only in an order that the user would have to state.
    pub plain_dates: usize,
    /// Whether any has its parts in other places than `2024-01-31 05:06` has.
    pub is_beyond_iso: bool,
}

pub struct Census<'a> {
    pub wanted: Cow<'a, Wanted>,
    pub storage: Storage,
    /// Its place in a part, and that of its clock.
    column: usize,
    clock: Option<usize>,
    orders: &'static [Dates],
    /// Whether numbers are noted among the `spellings`, and whether other cells are.
    spells: (bool, bool),
    /// The different cells, each with its first row.
    pub spellings: IndexMap<Box<str>, Spot>,
    /// The places among those of the numbers that the file stores as such, for [`Use::Evident`].
    pub stored: Vec<usize>,
    /// Whether there were too many to note.
    pub has_overflowed: bool,
    may_overflow: bool,
    pub numbers: usize,
    pub first_number: Option<Sighting>,
    /// Whether every number is written as an integer, of at most 15 digits.
    pub are_whole: bool,
    /// Whether any is written as an integer that a double cannot hold.
    pub has_long_serial: bool,
    /// Whether every number is written as an integer, of any length.
    pub are_integers: bool,
    /// The first integer that is written with a leading zero, as codes are.
    pub padded: Option<Sighting>,
    /// By decimal mark.
    pub tallies: [Tally; 2],
    /// The first number that the marks read differently, and how many they do.
    pub ambiguous: Option<Sighting>,
    pub ambiguities: usize,
    /// By decimal mark, the first of those that is written with it.
    pub ambiguous_with: [Option<Sighting>; 2],
    pub doubts: Doubts,
    /// The first cell that is neither a number nor a gap among numbers.
    pub word: Option<Sighting>,
    pub words: usize,
    /// The first of those that may be a detection limit.
    pub limit: Option<Sighting>,
    /// The first detection limit that the user has named as a gap.
    pub dropped_limit: Option<Sighting>,
    pub calendar: Calendar,
    /// The numbers of the last part, with NaN for any other cell.
    pub latest: Vec<f64>,
    /// The places among the `spellings` of those cells of the last part that are noted there.
    pub latest_spellings: Vec<u32>,
}

impl<'a> Census<'a> {
    pub fn new(
        wanted: Cow<'a, Wanted>,
        storage: Storage,
        places: (usize, Option<usize>),
        dates: Option<Dates>,
    ) -> Self {
        let may_be_labels = wanted.has(&[Use::Term, Use::Operand]);
        let is_evident = wanted.has(&[Use::Evident]);
        let may_be_codes = wanted.typed && storage == Storage::Untyped && !wanted.has(Use::LABELS);
        let spells_all = wanted.has(Use::LABELS)
            || may_be_codes
            || may_be_labels && storage == Storage::Text
            || is_evident && storage != Storage::Rounded;
        Self {
            storage,
            column: places.0,
            clock: places.1,
            orders: moments::orders(dates),
            spells: (spells_all, spells_all || may_be_labels),
            spellings: IndexMap::new(),
            stored: Vec::new(),
            has_overflowed: false,
            may_overflow: may_be_codes || wanted.uses == [Use::Evident] && storage != Storage::Text,
            numbers: 0,
            first_number: None,
            are_whole: true,
            has_long_serial: false,
            are_integers: true,
            padded: None,
            tallies: Default::default(),
            ambiguous: None,
            ambiguities: 0,
            ambiguous_with: Default::default(),
            doubts: Doubts::default(),
            word: None,
            words: 0,
            limit: None,
            dropped_limit: None,
            calendar: Calendar::default(),
            latest: Vec::new(),
            latest_spellings: Vec::new(),
            wanted,
        }
    }

    /// Makes it note every spelling, however many there are.
    pub fn thorough(self) -> Self {
        Self { may_overflow: false, ..self }
    }

    /// Visits its cells in a part. A date is joined with its clock, and is a gap if either is.
    pub fn each_cell(&self, part: &Part, gaps: &Gaps, visit: impl FnMut(usize, Cell)) {
        each_cell(part, (self.column, self.clock), gaps, visit);
    }

    pub fn add(&mut self, part: &Part, gaps: &Gaps) {
        let is_time = self.wanted.has(&[Use::Time]);
        let may_be_dates = self.wanted.typed || self.wanted.has(&[Use::Time, Use::Term]);
        self.doubts.enter(part.file.as_ref());
        self.latest.clear();
        self.latest_spellings.clear();
        each_cell(part, (self.column, self.clock), gaps, |index, cell| {
            let sighting = || Sighting { place: part.place(index), text: cell.shown() };
            let content = Content::of(cell, gaps);
            let mut number = f64::NAN;
            match content {
                Content::Gap => {
                    if matches!(cell, Cell::Text(text) if limits::is_named_a_gap(text, gaps)) {
                        self.dropped_limit.get_or_insert_with(sighting);
                    }
                }
                Content::Number(readings) => {
                    number = self.add_number(cell, readings, &sighting);
                    if may_be_dates {
                        self.calendar.add_number(number, &sighting);
                    }
                }
                Content::Word(text) => {
                    self.word.get_or_insert_with(sighting);
                    self.words += 1;
                    if self.limit.is_none() && limits::may_be_limit(text) {
                        self.limit = Some(sighting());
                    }
                    if is_time || self.wanted.typed {
                        self.calendar.add_text(text, self.orders, &sighting);
                    }
                }
            }
            self.latest.push(number);
            if if matches!(content, Content::Number(_)) { self.spells.0 } else { self.spells.1 } {
                let text = self.spelt(cell);
                let known = self.spellings.get_index_of(&*text);
                let place =
                    known.unwrap_or_else(|| self.spellings.insert_full(text.into(), part.place(index)).0);
                if known.is_none() && matches!(cell, Cell::Stored(_)) && self.wanted.uses == [Use::Evident] {
                    self.stored.push(place);
                }
                self.latest_spellings.push(place as u32);
            }
        });
        if self.may_overflow && self.word.is_none() && self.spellings.len() > MOST_EVIDENT {
            (self.has_overflowed, self.spells) = (true, (false, false));
        }
    }

    /// A cell among the `spellings`. One that has no use yet may come back as text, so a stored 1.125 is spelt `1.1250`,
    /// whose point cannot part thousands.
    pub fn spelt<'c>(&self, cell: Cell<'c>) -> Cow<'c, str> {
        match cell {
            Cell::Stored(digits)
                if self.wanted.uses == [Use::Evident]
                    && let [Some(one), Some(other)] = numbers::readings(digits)
                    && one != other =>
            {
                format!("{digits}0").into()
            }
            _ => cell.spelt(),
        }
    }

    /// Returns its likelier value.
    fn add_number(&mut self, cell: Cell, readings: Readings, sighting: &impl Fn() -> Sighting) -> f64 {
        self.numbers += 1;
        self.doubts.add(readings, sighting);
        self.first_number.get_or_insert_with(sighting);
        for (tally, reading) in self.tallies.iter_mut().zip(readings) {
            let Some(number) = reading else {
                tally.misfits += 1;
                tally.misfit.get_or_insert_with(sighting);
                continue;
            };
            tally.spread.add(number, sighting);
            for (first, _) in
                tally.beyond.iter_mut().zip(LIMITS).take_while(|(_, limit)| number.abs() > *limit)
            {
                first.get_or_insert_with(sighting);
            }
        }
        let number = readings[0].or(readings[1]).unwrap_or(f64::NAN);
        let is_integer = match (readings, cell) {
            ([Some(one), Some(other)], _) if one != other => {
                self.ambiguities += 1;
                self.ambiguous_with[usize::from(cell.spelt().contains(','))].get_or_insert_with(sighting);
                self.ambiguous.get_or_insert_with(sighting);
                false
            }
            ([Some(_), Some(_)], Cell::Text(text) | Cell::Stored(text)) => {
                numbers::are_digits(text.strip_prefix('-').unwrap_or(text))
            }
            _ => false,
        };
        if is_integer && matches!(cell, Cell::Text(text) if text.len() > 1 && text.starts_with('0')) {
            self.padded.get_or_insert_with(sighting);
        }
        self.are_integers &= is_integer;
        self.are_whole &= is_integer && number.abs() < 1e15;
        self.has_long_serial |= number.abs() >= 1e15
            && matches!(cell, Cell::Text(text) | Cell::Stored(text) if !text.contains(['e', 'E', 'n', 'N']));
        number
    }
}

fn each_cell(part: &Part, places: (usize, Option<usize>), gaps: &Gaps, mut visit: impl FnMut(usize, Cell)) {
    let cells = &part.columns[places.0];
    let Some(clocks) = places.1.map(|clock| &part.columns[clock]) else {
        return (0..part.rows).for_each(|index| visit(index, cells.get(index)));
    };
    for index in 0..part.rows {
        let [date, clock] = [cells, clocks].map(|cells| cells.get(index).shown());
        // Programs that have no type for dates store them as midnights.
        let date = ["T00:00:00", " 00:00:00"].iter().find_map(|midnight| date.split_once(midnight)).map_or(
            &*date,
            |(day, zone)| {
                if zone.chars().all(|it| "0.:+ Z".contains(it)) { day } else { &date }
            },
        );
        let is_gap = gaps.among_numbers(date) || gaps.among_numbers(&clock);
        visit(index, Cell::Text(&if is_gap { String::new() } else { format!("{date} {clock}") }));
    }
}

/// What a cell is, in a column of numbers.
#[derive(Clone, Copy)]
pub enum Content<'a> {
    Gap,
    Number(Readings),
    Word(&'a str),
}

impl<'a> Content<'a> {
    pub fn of(cell: Cell<'a>, gaps: &Gaps) -> Self {
        let readings = match cell {
            Cell::Double(number) if number.is_nan() => return Self::Gap,
            Cell::Double(number) => [Some(number); 2],
            Cell::Stored(digits) => [digits.parse().ok(); 2],
            Cell::Text(text) => match numbers::readings(text) {
                [None, None] => return if gaps.among_numbers(text) { Self::Gap } else { Self::Word(text) },
                readings => readings,
            },
        };
        if readings.iter().flatten().all(|&number| gaps.has_number(number)) {
            Self::Gap
        } else {
            Self::Number(readings)
        }
    }
}

impl Calendar {
    fn add_number(&mut self, number: f64, sighting: &impl Fn() -> Sighting) {
        self.other_dates += usize::from(moments::are_another_date(number));
        let Some(moment) = moments::of_digits(number) else {
            self.other_number.get_or_insert_with(sighting);
            return;
        };
        self.days = self.days.max(moment.days);
        self.digits += 1;
        self.zoneless.get_or_insert_with(sighting);
        if !moments::are_plainly_a_date(number) {
            self.doubtful_digits.get_or_insert_with(sighting);
        }
    }

    fn add_text(&mut self, text: &str, orders: &[Dates], sighting: &impl Fn() -> Sighting) {
        let one = moments::parse(text, orders[0], orders.len() == 1);
        let other = match orders.get(1) {
            Some(&order) if one.is_none_or(|moment| moment.needs_order) => moments::parse(text, order, false),
            _ => one,
        };
        for (misfit, _) in self.misfits.iter_mut().zip([one, other]).filter(|(_, moment)| moment.is_none()) {
            misfit.get_or_insert_with(sighting);
        }
        let is_date = one.or(other).is_some()
            || [Dates::Dmy, Dates::Mdy, Dates::Ymd]
                .iter()
                .any(|&it| moments::parse(text, it, true).is_some());
        // In `2024-02-27_1`, the last number may count runs and not hours.
        let is_plain =
            || text.contains([':', ' ', 'T']) || !text.contains('_') && text.matches('-').count() < 3;
        self.plain_dates += usize::from(is_date && is_plain());
        self.is_beyond_iso |= !moments::is_laid_out_as_iso(text);
        let Some(moment) = one.or(other) else { return };
        self.first.get_or_insert_with(sighting);
        if other.is_some_and(|other| other != moment) {
            self.ambiguous.get_or_insert_with(sighting);
        }
        self.days = self.days.max(moment.days);
        if let Some(offset) = moment.offset {
            widen(&mut self.offsets, offset);
        }
        Spans::add(&mut self.spans, moment, text);
        match moment.offset {
            None => _ = self.zoneless.get_or_insert_with(sighting),
            Some(0) => {}
            Some(_) => _ = self.shifted.get_or_insert_with(sighting),
        }
    }
}

fn widen(bounds: &mut Option<[i32; 2]>, number: i32) {
    let [least, most] = bounds.unwrap_or([number; 2]);
    *bounds = Some([least.min(number), most.max(number)]);
}
