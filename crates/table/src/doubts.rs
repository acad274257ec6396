//! In a table of several files, `1,234` is read only as its own file shows it to be meant. Another may have another decimal mark.

use crate::Decimal;
use crate::cells::numbers::Readings;
use crate::error::{InFile, Sighting};

/// What the files of one column leave open.
#[derive(Default)]
pub struct Doubts {
    file: Option<InFile>,
    /// That file's first number that the marks read differently.
    ambiguous: Option<Sighting>,
    /// By mark, whether the column has a number in that file that only this mark reads.
    needs: [bool; 2],
    /// By mark, the first ambiguous number of an earlier file that does not show this mark.
    earlier: [Option<Sighting>; 2],
}

impl Doubts {
    /// The next numbers are from this file, if the table has several.
    pub fn enter(&mut self, file: Option<&InFile>) {
        if self.file.as_ref() != file {
            let earlier = [Decimal::Point, Decimal::Comma].map(|mark| self.against(mark).cloned());
            *self = Self { file: file.cloned(), earlier, ..Self::default() };
        }
    }

    #[inline]
    pub fn add(&mut self, readings: Readings, sighting: &impl Fn() -> Sighting) {
        match readings {
            _ if self.file.is_none() => {}
            [Some(one), Some(other)] if one == other => {}
            [Some(_), Some(_)] => _ = self.ambiguous.get_or_insert_with(sighting),
            [point, _] => self.needs[usize::from(point.is_none())] = true,
        }
    }

    /// The first number that this mark would read on the word of other files alone.
    pub fn against(&self, mark: Decimal) -> Option<&Sighting> {
        let nth = usize::from(mark == Decimal::Comma);
        let is_settled = |cell: &Sighting| {
            let by_other_columns = self.file.as_ref().is_some_and(|file| file.shows[nth]);
            self.needs[nth] || by_other_columns && cell.text.contains(',') == (mark == Decimal::Comma)
        };
        self.earlier[nth].as_ref().or(self.ambiguous.as_ref().filter(|cell| !is_settled(cell)))
    }
}
