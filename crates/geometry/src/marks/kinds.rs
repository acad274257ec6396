//! The *kinds* of rows, each of which has a nugget of its own.
//!
//! They are the labels of one column in rising order: numbers by value, and then text. Rows that lack a kind, as those of a
//! fold may, would move the later ones up. So the labels 1, 2, 3 and so on can also stand for the nuggets of those numbers.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::MarkedSites;
use super::labels::Labels;
use crate::{Columns, DataError};

/// The most kinds that a dataset may have.
pub const MOST_KINDS: usize = 8;

/// The rising order of two labels.
pub fn compare_kinds(a: &str, b: &str) -> Ordering {
    let value = |label: &str| label.parse().ok().filter(|it: &f64| it.is_finite()).unwrap_or(f64::INFINITY);
    value(a).total_cmp(&value(b)).then(a.cmp(b))
}

/// For each label, in the order in which they first appear.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Kinds {
    /// Its place in rising order.
    ranks: Vec<u8>,
    /// One less than the label itself, if all are small counting numbers.
    numbers: Option<Vec<u8>>,
}

impl Kinds {
    pub fn of(labels: &Labels, column: &str) -> Result<Self, DataError> {
        let labels = labels.in_order();
        if labels.len() > MOST_KINDS {
            return Err(DataError::TooManyKinds {
                column: column.into(),
                levels: labels.len(),
                most: MOST_KINDS,
            });
        }
        let rank = |own: &&str| labels.iter().filter(|other| compare_kinds(other, own).is_lt()).count() as u8;
        let number = |label: &&str| label.parse::<u8>().ok()?.checked_sub(1);
        Ok(Self { ranks: labels.iter().map(rank).collect(), numbers: labels.iter().map(number).collect() })
    }

    /// The place of each label's nugget among so many.
    fn among(&self, nuggets: usize) -> Option<&[u8]> {
        let numbers =
            || self.numbers.as_deref().filter(|all| all.iter().all(|&it| usize::from(it) < nuggets));
        if self.ranks.len() == nuggets { Some(&self.ranks) } else { numbers() }
    }

    /// The same, or why the labels of this `column` do not suit them.
    pub fn places(&self, nuggets: usize, column: &str) -> Result<&[u8], DataError> {
        let levels = self.ranks.len().max(1);
        self.among(nuggets).ok_or_else(|| DataError::OtherKinds { column: column.into(), levels, nuggets })
    }
}

impl MarkedSites {
    /// How many kinds the rows have.
    pub fn kinds(&self) -> usize {
        self.schema.kinds.ranks.len().max(1)
    }

    /// For new sites: the same with the pollutant that each is to be predicted for, which is the first unless the `columns` say.
    pub fn with_pollutants(self, columns: &Columns) -> Result<Self, DataError> {
        let column = self.schema.marks.nugget_by.as_ref().ok_or(DataError::NoKinds)?;
        let places = self.schema.kinds.among(2).unwrap_or_default();
        let label = |row: usize| {
            let number = columns.0.get(column).map_or(1.0, |numbers| numbers[row]);
            let label = places.iter().position(|&place| f64::from(place + 1) == number);
            label
                .map(|it| it as u32)
                .ok_or_else(|| DataError::UnknownPollutant { row: row + 1, column: column.clone() })
        };
        let kinds = (0..self.sites.len()).map(label).collect::<Result<Vec<_>, _>>()?;
        Ok(Self { kinds: Some(kinds.into()), ..self })
    }

    /// Fails unless a model with so many `nuggets` has one for each row.
    pub fn check_kinds(&self, nuggets: usize) -> Result<(), DataError> {
        match &self.schema.marks.nugget_by {
            None if nuggets > 1 => Err(DataError::NoKinds),
            None => Ok(()),
            Some(column) => self.schema.kinds.places(nuggets, column).map(drop),
        }
    }

    /// The place of each row's nugget among so many. Nothing if there is only one, or if the rows are new sites.
    pub fn kinds_among(&self, nuggets: usize) -> Result<Option<Vec<u8>>, DataError> {
        let labelled = self.kinds.as_ref().zip(self.schema.marks.nugget_by.as_ref());
        let Some((labels, column)) = labelled.filter(|_| nuggets > 1) else { return Ok(None) };
        let places = self.schema.kinds.places(nuggets, column)?;
        Ok(Some(labels.iter().map(|&label| places[label as usize]).collect()))
    }

    /// The place of a row's nugget among so many, which must have passed [the check](Self::check_kinds).
    pub fn kind(&self, row: usize, nuggets: usize) -> usize {
        let of_label =
            |all: &[u32]| self.schema.kinds.among(nuggets).expect("they were checked")[all[row] as usize];
        self.kinds.as_deref().map_or(0, of_label).into()
    }
}
