//! Codes for a gap that are in no list, such as -1 or 985. They show by lying alone at one end of their column.

use crate::error::Sighting;

/// A column with fewer different numbers may be a scale or a contrast, whose ends are meant.
const VARIED: usize = 8;

/// Among more different negative whole numbers than this, none stands out by being negative.
const MOST_NEGATIVES: usize = 8;

/// Whether a number is a usual nodata of images, divided by a power of ten as in a change of unit.
fn is_a_scaled_code(number: f64) -> bool {
    scaled_code_near(number, 2e-7).is_some()
}

/// The place among all such codes of the one that a number falls short of by at most this `share`.
#[inline]
pub fn scaled_code_near(number: f64, share: f64) -> Option<usize> {
    let at =
        SCALED.partition_point(|&code| code < number * (1.0 - 2e-7)).wrapping_sub(usize::from(number < 0.0));
    SCALED.get(at).filter(|&&code| (code - number).abs() <= share * code.abs()).map(|_| at)
}

/// In order.
pub const SCALED: [f64; 19] = [
    -3276.8, -3276.7, -327.68, -327.67, -32.768, -32.767, -3.2768, -3.2767, -0.9999, 2.55, 3.2767, 6.5535,
    25.5, 32.767, 65.535, 327.67, 655.35, 3276.7, 6553.5,
];

/// A number, how often it came, and one of its cells.
pub struct Stray {
    pub number: f64,
    pub count: u64,
    pub seen: Sighting,
}

/// The two ends of a column.
#[derive(Default)]
pub struct Ends {
    /// How many numbers are negative, and the first few different whole ones among them.
    pub below_zero: u64,
    negatives: Vec<Stray>,
    least: f64,
    /// The least number, if it is negative and whole.
    bottom: Option<Stray>,
    greatest: f64,
    /// The greatest number, once it has come twice.
    top: Option<Stray>,
    /// The least number and the greatest, if they are [scaled codes](is_a_scaled_code).
    scaled: [Option<Stray>; 2],
    /// The first few different numbers.
    different: Vec<f64>,
    pub has_fractions: bool,
}

impl Ends {
    #[inline]
    pub fn add(&mut self, number: f64, sighting: impl Fn() -> Sighting) {
        if self.different.len() < VARIED && !self.different.contains(&number) {
            self.different.push(number);
        }
        let is_whole = number as i64 as f64 == number;
        self.has_fractions |= !is_whole;
        let fresh = || Stray { number, count: 1, seen: sighting() };
        let scaled = &mut self.scaled[usize::from(number > 0.0)];
        if number < self.least || number > self.greatest {
            *scaled = (!is_whole && is_a_scaled_code(number)).then(fresh);
        } else if let Some(end) = scaled.as_mut().filter(|it| it.number == number) {
            end.count += 1;
        }
        if number < 0.0 {
            self.below_zero += 1;
            if number < self.least {
                (self.least, self.bottom) = (number, is_whole.then(fresh));
            } else if let Some(bottom) = self.bottom.as_mut().filter(|it| it.number == number) {
                bottom.count += 1;
            }
            if is_whole && self.negatives.len() <= MOST_NEGATIVES {
                match self.negatives.iter_mut().find(|it| it.number == number) {
                    Some(stray) => stray.count += 1,
                    None => self.negatives.push(fresh()),
                }
            }
        } else if number > self.greatest {
            (self.greatest, self.top) = (number, None);
        } else if number == self.greatest && is_whole {
            self.top.get_or_insert_with(fresh).count += 1;
        }
    }

    /// The negative whole numbers of a varied column, if it has few.
    pub fn negatives(&self) -> impl Iterator<Item = &Stray> {
        self.negatives
            .iter()
            .filter(|_| self.negatives.len() <= MOST_NEGATIVES && self.different.len() == VARIED)
    }

    /// The least number of a varied column, if it is negative.
    pub fn lowest(&self) -> Option<&Stray> {
        self.bottom.as_ref().filter(|_| self.different.len() == VARIED)
    }

    /// The ends of a varied column that are [scaled codes](is_a_scaled_code).
    pub fn scaled(&self) -> impl Iterator<Item = &Stray> {
        self.scaled.iter().flatten().filter(|_| self.different.len() == VARIED)
    }

    /// The greatest number of a varied column, if it is repeated.
    pub fn highest(&self) -> Option<&Stray> {
        self.top.as_ref().filter(|_| self.different.len() == VARIED)
    }
}
