//! The data's times: their kind, those that the user types, and the columns that follow from them.

use std::collections::HashMap;

use api::Error;
use geometry::{Columns, TIME};
use table::{Clock, Holds};

use super::columns::{Column, SECONDS_A_DAY};
use super::file::Cells;
use super::{Data, Rows, converted};
use crate::cli::invalid;

impl Data {
    /// The cluster's names for the time, and for all that is read from the same columns. None unless the model is in time.
    pub fn time_names(&self) -> Vec<String> {
        self.timed().flat_map(Column::names).collect()
    }

    /// Those columns, with a row for each of these `times`.
    pub fn at_times(&self, times: &[f64]) -> Result<Columns, Error> {
        // Adding zero makes -0 into 0.
        let key = |time: f64| (time + 0.0).to_bits();
        let own = self.dataset.columns(&[TIME.into()]).map_err(invalid)?;
        let rows: HashMap<u64, usize> = own[0].iter().enumerate().map(|(row, &it)| (key(it), row)).collect();
        let (time, mut all) = (&self.time().expect("the model is in time").wanted, Columns::default());
        for column in self.timed() {
            let is_trend = time.dated == Some(false) && self.terms.contains(column) && !column.is_factor();
            // With a clock, a time that was not measured may still be on a day that was, and so have that level.
            let may_be_new = self.effects.as_ref() == Some(column) && time.clock.is_none();
            for name in column.names() {
                if is_trend || self.time() == Some(column) {
                    all.0.insert(name, times.to_vec());
                    continue;
                }
                let cells = self.dataset.columns(std::slice::from_ref(&name)).map_err(invalid)?;
                let unused = cells[0].iter().copied().fold(0.0, f64::max) + 1.0;
                let cell = |(nth, &time): (usize, &f64)| match rows.get(&key(time)) {
                    Some(&row) => Ok(cells[0][row]),
                    None if may_be_new => Ok(unused + nth as f64),
                    None => Err(invalid(format!(
                        "the model needs `{}` at each time of --period, and the data lacks one of those times; \
                         list the times in the file for --at",
                        column.source()
                    ))),
                };
                all.0.insert(name, times.iter().enumerate().map(cell).collect::<Result<_, _>>()?);
            }
        }
        Ok(all)
    }

    /// A time as the user typed it, in the model's unit. The model must be in time.
    pub fn time_of(&self, text: &str) -> Result<f64, Error> {
        let (time, rows, cells) = self.typed_time(text)?;
        Ok(converted(&time, cells, &rows)?[0][0])
    }

    /// The midnight that ends a date or a month. Nothing for a number, or with a time of day.
    pub fn midnight_after(&self, text: &str) -> Result<Option<f64>, Error> {
        let (time, rows, mut cells) = self.typed_time(text)?;
        let Holds::Moments { days: days @ 1.., .. } = cells[0].holds else { return Ok(None) };
        // The days are added on the clock, since one of them may have 23 or 25 hours.
        let shown = self.shown_at(self.time_of(text)?).filter(|shown| shown.fract() == 0.0);
        if let Some(midnight) = shown.and_then(|shown| self.time_showing(shown + f64::from(days))) {
            return Ok(Some(midnight));
        }
        cells[0].numbers[0] += f64::from(days) * SECONDS_A_DAY;
        Ok(Some(converted(&time, cells, &rows)?[0][0]))
    }

    /// The seconds by which a time as the user typed it is ahead of UTC, if it says.
    pub fn offset_of(&self, text: &str) -> Result<Option<i32>, Error> {
        let (.., cells) = self.typed_time(text)?;
        let Holds::Moments { clock, .. } = &cells[0].holds else { return Ok(None) };
        Ok(clock.offsets.map(|[offset, _]| offset))
    }

    /// That of the times, if they are dates.
    pub fn clock(&self) -> Option<&Clock> {
        self.time()?.clock()
    }

    /// What the data's clock shows at a time, in days. Nothing unless it has a zone by name.
    pub fn shown_at(&self, time: f64) -> Option<f64> {
        Some(self.clock()?.shown(in_seconds(time))? / SECONDS_A_DAY)
    }

    /// The reverse. Nothing if the clock skips that, or shows it twice.
    pub fn time_showing(&self, shown: f64) -> Option<f64> {
        let zoneless = Clock { zoned: false, offsets: None, zone: None };
        Some(self.clock()?.settle(&zoneless, in_seconds(shown)).ok()? / SECONDS_A_DAY)
    }

    fn typed_time(&self, text: &str) -> Result<([Column; 1], Rows, Vec<Cells>), Error> {
        let mut time = [self.time().expect("the model is in time").clone()];
        time[0].wanted.clock = None;
        let (rows, cells) = self.read_cells(&time, &[(time[0].source().into(), text.into())])?;
        Ok((time, rows, cells))
    }

    fn time(&self) -> Option<&Column> {
        self.beside.iter().find(|column| column.wanted.dated.is_some())
    }

    fn timed(&self) -> impl Iterator<Item = &Column> {
        self.beside.iter().chain(&self.terms).chain(&self.effects).filter(|it| {
            self.time().is_some_and(|time| {
                [Some(time.source()), time.wanted.clock.as_deref()].contains(&Some(it.source()))
            })
        })
    }
}

/// To the millisecond, so that rounding cannot move a time across a change of the clock.
fn in_seconds(days: f64) -> f64 {
    (days * SECONDS_A_DAY * 1e3).round() / 1e3
}
