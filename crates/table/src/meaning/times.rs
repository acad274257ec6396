//! A column of times: numbers, or dates in one order.

use super::{Column, Conversion, Holds, Meaning};
use crate::cells::moments;
use crate::error::Sighting;
use crate::{Clock, Dates, Error, Interface, Result, Use};

impl Column<'_> {
    pub(super) fn times(&self) -> Result<Meaning> {
        let (census, calendar, stated) = (self.census, &self.census.calendar, self.setting.options.dates);
        let has_digits = stated != Some(Dates::None) && 2 * calendar.digits > census.numbers;
        let are_dates =
            calendar.first.is_some() || census.numbers == 0 && census.word.is_some() || has_digits;
        if !census.wanted.dated.unwrap_or(are_dates) {
            if let Some(number) = &calendar.other_number
                && calendar.other_dates == census.numbers
                && census.wanted.dated.is_none()
                && stated != Some(Dates::None)
            {
                let as_numbers = self.option("dates", "none");
                let reason = format!(
                    "may be a date; write such dates as 2023-01-31, or say {as_numbers} if all are plain numbers"
                );
                return Err(self.refusal(number, reason));
            }
            return match &calendar.first {
                Some(date) => Err(self
                    .refusal(date, "is a date, but the data has numbers, so the new sites need numbers too")),
                None => self.numbers(),
            };
        }
        let as_numbers = self.option("dates", "none");
        match (&calendar.other_number, &calendar.doubtful_digits) {
            (Some(number), _) if census.wanted.dated.is_some() => {
                return Err(self.refusal(
                    number,
                    "is a number, but the data has dates, so the new sites need dates too",
                ));
            }
            (Some(number), _) if calendar.first.is_some() => {
                return Err(self.refusal(number, "is not a date, as other cells are; correct it"));
            }
            (Some(number), _) => {
                let reason = format!(
                    "is not a date, as most cells are; correct it, or say {as_numbers} if all are plain numbers"
                );
                return Err(self.refusal(number, reason));
            }
            (None, Some(digits)) if stated != Some(Dates::Ymd) => {
                let as_dates = self.option("dates", "ymd");
                return Err(self.refusal(
                    digits,
                    format!("may be a date or a plain number; say {as_dates} or {as_numbers}"),
                ));
            }
            _ => {}
        }
        let orders = moments::orders(stated);
        let order = match (&calendar.misfits, &calendar.ambiguous) {
            ([Some(one), Some(other)], _) => return Err(self.no_date(one.max(other), one.min(other))),
            ([None, None], Some(date)) => {
                return Err(self.refusal(
                    date,
                    format!("may have the day or the month first; say {}", self.either_order()),
                ));
            }
            ([None, _], _) => orders[0],
            ([Some(_), None], _) => orders[1],
        };
        if let (Some(shifted), Some(zoneless)) = (&calendar.shifted, &calendar.zoneless) {
            let reason = format!(
                "names no time zone, while {} is not in UTC; give every time its offset",
                shifted.place
            );
            return Err(self.refusal(zoneless, reason));
        }
        if let Some(cell) = &calendar.shifted
            && calendar.spans.as_ref().is_some_and(|it| it.are_likely())
        {
            return Err(self.refusal(
                cell,
                "may be a span of time, and not a time with an offset; write only its start",
            ));
        }
        let is_too_fine = |label: Sighting| {
            moments::parse(&label.text, order, orders.len() == 1).is_some_and(|it| it.nanoseconds % 1000 != 0)
        };
        if census.wanted.has(&[Use::Occasion]) && self.sightings().any(is_too_fine) {
            return self.labels();
        }
        let conversion = Conversion::Moments { order, has_stated: orders.len() == 1 };
        let clock = Clock {
            zoned: calendar.zoneless.is_none(),
            offsets: calendar.offsets,
            zone: self.zone.map(String::from),
        };
        Ok((Holds::Moments { clock, days: calendar.days }, conversion))
    }

    pub(super) fn either_order(&self) -> String {
        format!("{} or {}", self.option("dates", "dmy"), self.option("dates", "mdy"))
    }

    /// No order reads the column as far as this `cell`. The other order failed at an `earlier` one, or at the same.
    fn no_date(&self, cell: &Sighting, earlier: &Sighting) -> Error {
        let is_date = |text: &str| {
            [Dates::Dmy, Dates::Mdy, Dates::Ymd].iter().any(|&it| moments::parse(text, it, true).is_some())
        };
        let reason = if is_date(&cell.text) && cell != earlier {
            format!("has day and month in another order than {} has; write all dates alike", earlier.place)
        } else if is_date(&cell.text) {
            format!("is not a date in a known order; say {}, or ymd", self.either_order())
        } else if is_date(&format!("2000-01-01 {}", cell.text)) {
            let both = match self.setting.interface {
                Interface::Shell => "--time DATE,TIME",
                Interface::Python => "time=[\"date\", \"time\"]",
                Interface::R => "time = c(\"date\", \"time\")",
                Interface::Http => "`name` and `clock`",
            };
            format!("is not a date, but a time of day; name both columns, as in {both}")
        } else {
            "is not a date; write every time as a number, or as in 2021-03-04 05:06:07, with any zone as in +01:00".into()
        };
        self.refusal(cell, reason)
    }

    /// A trend in `20230131` would take a step of 70 at the end of each month.
    pub(super) fn refuse_digits_of_dates(&self) -> Result<()> {
        let (census, calendar) = (self.census, &self.census.calendar);
        let are_dates = calendar.digits == census.numbers && calendar.doubtful_digits.is_none();
        match &census.first_number {
            Some(first)
                if are_dates
                    && census.wanted.uses == [Use::Term]
                    && self.setting.options.dates != Some(Dates::None) =>
            {
                let (option, declare) = (self.option("dates", "none"), self.or_declare());
                let advice = format!("count them in days, say {option} if they are plain numbers{declare}");
                Err(self.refusal(first, format!("and all the others look like dates; {advice}")))
            }
            _ => Ok(()),
        }
    }
}
