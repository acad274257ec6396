//! Dates and times, as agencies and spreadsheets write them. This file finds their parts; the calendar is chrono's.

use chrono::{Datelike, Month, NaiveDate};

use super::numbers::are_digits;
use crate::Dates;

const SECOND: i128 = 1_000_000_000;
/// Only in these years are bare digits taken for a date.
const USUAL_YEARS: std::ops::RangeInclusive<i32> = 1800..=2100;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Moment {
    /// Since 1970, in UTC.
    pub nanoseconds: i128,
    /// Its seconds ahead of UTC, if it says.
    pub offset: Option<i32>,
    /// Whether the order of day and month was needed to read it.
    pub needs_order: bool,
    /// The whole days that it stands for: none if it has a time of day, one for a date, and more for a month.
    pub days: u8,
}

impl Moment {
    pub fn seconds(self) -> f64 {
        self.nanoseconds.div_euclid(SECOND) as f64 + self.nanoseconds.rem_euclid(SECOND) as f64 / 1e9
    }

    /// Nanoseconds since 1970 on its own clock, as if it had no offset.
    pub fn on_its_clock(self) -> i128 {
        self.nanoseconds + i128::from(self.offset.unwrap_or(0)) * SECOND
    }

    /// Seconds since midnight on its own clock.
    pub fn time_of_day(self) -> i32 {
        self.on_its_clock().div_euclid(SECOND).rem_euclid(86_400) as i32
    }

    fn new(date: NaiveDate, nanoseconds: i128) -> Self {
        let midnight = i128::from(date.and_time(Default::default()).and_utc().timestamp());
        Self { nanoseconds: midnight * SECOND + nanoseconds, offset: None, needs_order: false, days: 0 }
    }
}

/// The orders of day and month that a column may have, given what the user has `stated`.
pub fn orders(stated: Option<Dates>) -> &'static [Dates] {
    match stated {
        Some(Dates::Dmy) => &[Dates::Dmy],
        Some(Dates::Mdy) => &[Dates::Mdy],
        Some(Dates::Ymd) => &[Dates::Ymd],
        Some(Dates::None) | None => &[Dates::Dmy, Dates::Mdy],
    }
}

/// A date, with any time and zone. A year of two digits is read only if the user `has_stated` the order.
pub fn parse(text: &str, order: Dates, has_stated: bool) -> Option<Moment> {
    let mut rest = Rest(text);
    let (date, needs_order) = rest.date(order, has_stated)?;
    rest.skip(&[' ', ',', 'T', 't', '_', ':']);
    let has_clock = rest.0.starts_with(|it: char| it.is_ascii_digit());
    let clock = if has_clock { rest.clock()? } else { 0 };
    rest.skip(&[' ']);
    let offset = if rest.0.is_empty() { None } else { Some(rest.offset()?) };
    let moment = Moment::new(date, clock - i128::from(offset.unwrap_or(0)) * SECOND);
    rest.0.is_empty().then_some(Moment { offset, needs_order, days: u8::from(!has_clock), ..moment })
}

/// The start of a month that is written with its whole year, as `Jan 2015`, `01/2015` or `2015-01`.
pub fn month(text: &str) -> Option<Moment> {
    let with_its_first_day = [format!("1 {text}"), format!("{text} 1")];
    with_its_first_day.iter().filter_map(|date| parse(date, Dates::Dmy, false)).find(|it| it.days == 1)
}

/// Whether a text is a date and nothing more.
pub fn is_bare_date(text: &str, order: Dates) -> bool {
    let mut rest = Rest(text);
    rest.date(order, true).is_some() && rest.0.is_empty()
}

/// Whether the parts of a date are where `2024-01-31 05:06` has them, so that its text can be taken apart alike.
pub fn is_laid_out_as_iso(text: &str) -> bool {
    let marks = [(4, b'-'), (7, b'-'), (13, b':')];
    let has_mark = |&(place, mark): &(usize, u8)| text.as_bytes().get(place) == Some(&mark);
    marks[..if text.len() == 10 { 2 } else { 3 }].iter().all(has_mark) && !text.ends_with(['m', 'M'])
}

/// A number whose digits are those of a date, from `202301` and `2023031` to `20230131235959`.
pub fn of_digits(number: f64) -> Option<Moment> {
    if !(1e5..1e14).contains(&number) || number.fract() != 0.0 {
        return None;
    }
    let (digits, length) = (number as u64, (number as u64).ilog10() + 1);
    let part = |from: u32, count: u32| {
        length.checked_sub(from + count).map(|after| (digits / 10_u64.pow(after) % 10_u64.pow(count)) as u32)
    };
    let year = Some(part(0, 4)? as i32).filter(|year| USUAL_YEARS.contains(year))?;
    let date = match length {
        7 => NaiveDate::from_yo_opt(year, part(4, 3)?),
        9 | 11 | 13 => None,
        _ => NaiveDate::from_ymd_opt(year, part(4, 2)?, part(6, 2).unwrap_or(1)),
    }?;
    let days = if length == 6 { date.num_days_in_month() } else { u8::from(length <= 8) };
    let clock = since_midnight([8, 10, 12].map(|from| part(from, 2).unwrap_or(0)), 0)?;
    Some(Moment { days, ..Moment::new(date, clock) })
}

/// Whether a number has the digits of a date with a short year or with its year last, as `230131` and `31012023` do.
pub fn are_another_date(number: f64) -> bool {
    if !(1e5..1e8).contains(&number) || number.fract() != 0.0 {
        return false;
    }
    let (digits, exists) = (number as u32, |month, day| NaiveDate::from_ymd_opt(2000, month, day).is_some());
    let [first, second, third, fourth] = [1_000_000, 10_000, 100, 1].map(|unit| digits / unit % 100);
    match first {
        0 => exists(third, fourth),
        _ => {
            USUAL_YEARS.contains(&(digits as i32 % 10_000))
                && (exists(first, second) || exists(second, first))
        }
    }
}

/// Whether such digits are a date beyond doubt. Six, seven or ten may well be a count, such as Unix time.
pub fn are_plainly_a_date(number: f64) -> bool {
    (1e7..1e8).contains(&number) || number >= 1e11
}

/// `24:00` is the end of the day.
fn since_midnight([hour, minute, second]: [u32; 3], nanoseconds: u32) -> Option<i128> {
    let is_real =
        hour < 24 && minute < 60 && second < 60 || [hour, minute, second, nanoseconds] == [24, 0, 0, 0];
    is_real.then(|| i128::from(3600 * hour + 60 * minute + second) * SECOND + i128::from(nanoseconds))
}

/// What is still to be read of a cell.
struct Rest<'a>(&'a str);

impl<'a> Rest<'a> {
    fn take_while(&mut self, is_wanted: fn(&u8) -> bool) -> &'a str {
        let (taken, rest) = self.0.split_at(self.0.bytes().take_while(is_wanted).count());
        self.0 = rest;
        taken
    }

    fn digits(&mut self) -> &'a str {
        self.take_while(u8::is_ascii_digit)
    }

    fn skip(&mut self, letters: &[char]) {
        self.0 = self.0.trim_start_matches(letters);
    }

    /// Passes this word, in any case, if it comes next.
    fn pass(&mut self, word: &str) -> bool {
        let is_next = self.0.get(..word.len()).is_some_and(|next| next.eq_ignore_ascii_case(word));
        self.0 = &self.0[if is_next { word.len() } else { 0 }..];
        is_next
    }

    fn field(&mut self) -> &'a str {
        match self.digits() {
            "" => self.take_while(u8::is_ascii_alphabetic),
            digits => digits,
        }
    }

    /// With whether the `order` was needed.
    fn date(&mut self, order: Dates, has_stated: bool) -> Option<(NaiveDate, bool)> {
        let a = self.field();
        let mut next = || {
            self.skip(&['-', '/', '.', ' ', ',']);
            self.field()
        };
        let [a, b, c] =
            if a.len() == 8 && are_digits(a) { [&a[..4], &a[4..6], &a[6..]] } else { [a, next(), next()] };
        let ([year, month, day], needs_order) = match order {
            _ if !are_digits(a) => ([c, a, b], false),
            _ if a.len() == 4 => ([a, b, c], false),
            Dates::Ymd => ([a, b, c], true),
            _ if !are_digits(b) => ([c, b, a], false),
            Dates::Mdy => ([c, a, b], true),
            Dates::Dmy | Dates::None => ([c, b, a], true),
        };
        let year = match (year.len(), year.parse().ok()?) {
            (4, year) => year,
            // As POSIX has it.
            (2, year) if has_stated => year + if year < 69 { 2000 } else { 1900 },
            _ => return None,
        };
        let month = small(month).or_else(|| Some(month.parse::<Month>().ok()?.number_from_month()))?;
        Some((NaiveDate::from_ymd_opt(year, month, small(day)?)?, needs_order))
    }

    /// Nanoseconds since midnight.
    fn clock(&mut self) -> Option<i128> {
        let ([mut hour, minute, second], count) = self.sexagesimal()?;
        let mut nanoseconds = 0;
        if count == 3 && (self.pass(".") || self.pass(",")) {
            let digits = self.digits();
            let digits = &digits[..digits.len().min(9)];
            nanoseconds = digits.parse::<u32>().ok()? * 10_u32.pow(9 - digits.len() as u32);
        }
        self.skip(&[' ', '\u{202f}']);
        if let Some(half) = ["am", "pm"].iter().position(|half| self.pass(half)) {
            hour = (1..=12).contains(&hour).then_some(hour % 12 + 12 * half as u32)?;
        }
        since_midnight([hour, minute, second], nanoseconds)
    }

    /// The parts of `5`, `05:30`, `0530` or `05:30:15`, and how many were written.
    fn sexagesimal(&mut self) -> Option<([u32; 3], usize)> {
        let (first, mut parts, mut count) = (self.digits(), [0; 3], 0);
        if let 4 | 6 = first.len() {
            while 2 * count < first.len() {
                parts[count] = small(&first[2 * count..][..2])?;
                count += 1;
            }
            return Some((parts, count));
        }
        (parts[0], count) = (small(first)?, 1);
        while count < 3 && self.pass(":") {
            parts[count] = Some(self.digits()).filter(|digits| digits.len() == 2).and_then(small)?;
            count += 1;
        }
        Some((parts, count))
    }

    /// Names of zones other than UTC are not read: `IST` and `CST` each stand for several.
    fn offset(&mut self) -> Option<i32> {
        let is_named = ["Z", "UTC", "GMT"].iter().any(|name| self.pass(name));
        let Some(is_behind) = ["+", "-"].iter().position(|sign| self.pass(sign)) else {
            return is_named.then_some(0);
        };
        let ([hours, minutes, seconds], _) = self.sexagesimal()?;
        let size = (hours <= [14, 12][is_behind] && minutes < 60 && seconds < 60)
            .then_some(3600 * hours + 60 * minutes + seconds)?;
        _ = size == 0 && self.pass(" UTC");
        Some(if is_behind == 1 { -(size as i32) } else { size as i32 })
    }
}

/// One digit or two.
fn small(digits: &str) -> Option<u32> {
    digits.parse().ok().filter(|_| digits.len() <= 2)
}
