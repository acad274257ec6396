//! Codes for a gap that are in no list, such as -1 or 985. They show by lying alone at one end of their column.

use crate::error::Sighting;

/// A column with fewer different numbers may be a scale or a contrast, whose ends are meant.
const VARIED: usize = 8;

/// A whole number, how often it came, and one of its cells.
pub struct Stray {
    pub number: f64,
    pub count: u64,
    pub seen: Sighting,
}

/// The two ends of a column.
#[derive(Default)]
pub struct Ends {
    negative: Option<Stray>,
    has_other_negatives: bool,
    greatest: f64,
    /// The greatest number, once it has come twice.
    top: Option<Stray>,
    /// The first few different numbers.
    different: Vec<f64>,
    pub has_fractions: bool,
}

impl Ends {
    #[inline]
    pub fn add(&mut self, number: f64, sighting: impl FnOnce() -> Sighting) {
        if self.different.len() < VARIED && !self.different.contains(&number) {
            self.different.push(number);
        }
        let is_whole = number as i64 as f64 == number;
        self.has_fractions |= !is_whole;
        if number < 0.0 && !self.has_other_negatives {
            match &mut self.negative {
                Some(stray) if stray.number == number => stray.count += 1,
                None if is_whole => self.negative = Some(Stray { number, count: 1, seen: sighting() }),
                _ => self.has_other_negatives = true,
            }
        } else if number > self.greatest {
            (self.greatest, self.top) = (number, None);
        } else if number == self.greatest && is_whole {
            self.top.get_or_insert_with(|| Stray { number, count: 1, seen: sighting() }).count += 1;
        }
    }

    /// The only negative number of a varied column.
    pub fn lowest(&self) -> Option<&Stray> {
        self.negative.as_ref().filter(|_| !self.has_other_negatives && self.different.len() == VARIED)
    }

    /// The greatest number of a varied column, if it is repeated.
    pub fn highest(&self) -> Option<&Stray> {
        self.top.as_ref().filter(|_| self.different.len() == VARIED)
    }
}
