//! The type of a column that a formula computes with. Its cells decide that, and the formula has no say.

use super::{Column, Meaning};
use crate::error::refused;
use crate::{Dates, Padded, Result, Storage, Use};

impl Column<'_> {
    /// Dates are moments, and digits with leading zeros are labels. Nothing for any other column.
    pub(super) fn by_its_cells(&self) -> Result<Option<Meaning>> {
        let census = self.census;
        let is_evident = census.wanted.has(&[Use::Evident]);
        if 2 * census.calendar.plain_dates > census.words + census.numbers
            && self.setting.options.dates != Some(Dates::None)
        {
            return match self.times() {
                Ok(moments) => Ok(Some(moments)),
                // A model that uses the column will refuse it.
                Err(_) if is_evident => Ok(None),
                Err(refusal) => Err(refused(format!(
                    "{refusal}. With {} a formula gets the column as text",
                    self.option("dates", "none")
                ))),
            };
        } else if !self.has_codes() {
            return Ok(None);
        }
        if census.wanted.has(&[Use::Operand]) {
            // The formula may still make numbers of them, so a code for gaps must not pass.
            self.numbers()?;
        }
        self.labels().map(Some)
    }

    /// Whether it has only whole numbers, of which some are written with a leading zero.
    pub(crate) fn has_codes(&self) -> bool {
        let census = self.census;
        census.padded.is_some()
            && census.are_integers
            && census.words == 0
            && census.storage == Storage::Untyped
            && !self.is_a_place
            && self.setting.options.padded != Some(Padded::Numbers)
    }

    /// As a term by itself, `06` may be a state or a month.
    pub(super) fn refuse_codes_as_a_term(&self) -> Result<()> {
        match &self.census.padded {
            Some(cell) if self.has_codes() && !self.setting.of_new_sites => {
                let advice = format!("say {}{}", self.option("padded", "numbers"), self.or_declare());
                let reason = "is in a column that has leading zeros, which may be codes or numbers";
                Err(self.refusal(cell, format!("{reason}; {advice}")))
            }
            _ => Ok(()),
        }
    }
}
