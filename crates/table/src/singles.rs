//! Labels that are levels but for single precision.
//!
//! To round to one single is not enough, since consecutive ids and the hours of a Julian day do so by right. One of the
//! two must spell that single, in however many digits, and the odds must be against its doing so by chance. Rounding
//! befalls a whole column, so if all its numbers spell singles, their odds multiply.

use std::collections::HashMap;

/// Odds that suffice for one number, whatever else its column has.
const ODDS_ALONE: f64 = 1e6;
/// Those that suffice for a column, however close the other's numbers lie.
const ODDS_IN_A_CROWD: f64 = 1e3;
/// A number stands apart if its column has no other within so many singles. A new label then seldom meets it by chance.
const APART: u32 = 8;

#[derive(Clone, Copy)]
struct Number {
    /// The bits of its nearest single.
    single: u32,
    /// Whether it is that single, to as many digits as it has.
    spells: bool,
    /// What a unit in the last of those is worth.
    last_digit: f64,
    /// Whether it is a single of few digits, as 2460000.25 is without any rounding.
    is_round: bool,
}

impl Number {
    fn of(label: &str) -> Option<Self> {
        let number: f64 = label.parse().ok()?;
        let single = Some(number as f32).filter(|it| it.is_finite())?;
        let (widened, shortest) = (f64::from(single), format!("{number:e}"));
        let (mantissa, exponent) = shortest.split_once('e')?;
        let decimals = mantissa.split_once('.').map_or(0, |(_, decimals)| decimals.len());
        let last_digit = 10_f64.powi(exponent.parse::<i32>().ok()? - decimals as i32);
        let spells = [format!("{widened:.decimals$e}"), format!("{single:e}")].contains(&shortest);
        let is_round =
            widened == number && decimals < 9 && number.abs() < f64::from(1 << f32::MANTISSA_DIGITS);
        Some(Self { single: single.to_bits(), spells: spells || widened == number, last_digit, is_round })
    }

    /// If it spells its single: of how many numbers only one does, among those with its digits or on a finer `grid`.
    fn odds(self, grid: f64) -> Option<f64> {
        let single = f32::from_bits(self.single).abs();
        let odds = f64::from(single.next_up() - single) / self.last_digit.min(grid);
        self.spells.then_some(if self.is_round { 1.0 } else { odds.max(1.0) })
    }
}

/// What a column has that rounds to one single.
#[derive(Default)]
struct Cell {
    count: usize,
    /// The best of those that spell it.
    odds: f64,
    has_unround_spelling: bool,
}

struct Column {
    cells: HashMap<u32, Cell>,
    /// Against all its numbers spelling singles by chance. They are 0 unless all do.
    odds: f64,
}

impl Column {
    fn of(numbers: impl Iterator<Item = Number>, grid: f64) -> Self {
        let (mut cells, mut odds) = (HashMap::<u32, Cell>::new(), Some(1.0));
        for number in numbers {
            let cell = cells.entry(number.single).or_default();
            cell.count += 1;
            cell.odds = cell.odds.max(number.odds(f64::INFINITY).unwrap_or(0.0));
            cell.has_unround_spelling |= number.spells && !number.is_round;
            odds = odds.zip(number.odds(grid)).map(|(others, own)| others * own);
        }
        Self { cells, odds: odds.unwrap_or(0.0) }
    }

    /// Whether what it has at a `single` may be the `other`'s, rounded. If that stands apart, the `least` odds suffice.
    fn has_rounded(&self, other: &Self, single: u32, least: f64) -> bool {
        let (Some(own), Some(theirs)) = (self.cells.get(&single), other.cells.get(&single)) else {
            return false;
        };
        let around = (single.saturating_sub(APART)..=single + APART).filter_map(|it| other.cells.get(&it));
        let is_apart = around.map(|it| it.count).sum::<usize>() == 1;
        let is_telling = own.has_unround_spelling || theirs.odds > 0.0;
        own.odds >= ODDS_ALONE || is_telling && self.odds >= if is_apart { least } else { ODDS_IN_A_CROWD }
    }
}

/// Whether each of the `labels` may be one of the `levels` in single precision, or the reverse.
pub(crate) fn near_levels(levels: &[String], labels: &[String]) -> Vec<bool> {
    let numbers = Vec::from_iter(labels.iter().map(|it| Number::of(it)));
    let levels = Vec::from_iter(levels.iter().filter_map(|it| Number::of(it)));
    // Sound labels would have as many digits as the levels.
    let grid = levels.iter().map(|it| it.last_digit).fold(f64::INFINITY, f64::min);
    let labels = Column::of(numbers.iter().flatten().copied(), grid);
    let levels = Column::of(levels.into_iter(), f64::INFINITY);
    // Short levels all spell singles, and a new label may well lie next to one. So levels need better than even odds.
    let is_near = |it: Number| {
        it.spells && labels.has_rounded(&levels, it.single, 1.0)
            || levels.has_rounded(&labels, it.single, 3.0)
    };
    numbers.into_iter().map(|it| it.is_some_and(is_near)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spelt(numbers: impl IntoIterator<Item = f64>) -> Vec<String> {
        numbers.into_iter().map(|it| it.to_string()).collect()
    }

    #[test]
    fn a_rounded_column_is_near_in_any_spelling() {
        let spellings: [fn(f32) -> String; 4] = [
            |it| it.to_string(),
            |it| f64::from(it).to_string(),
            |it| format!("{:.8e}", f64::from(it)),
            |it| format!("{:.14e}", f64::from(it)),
        ];
        for numbers in [
            vec![0.1, 0.2, 0.3],
            vec![1234.567, 2345.678, 3456.789],
            vec![51.1234567, 52.1234567, 53.1234567],
            vec![20000003.0, 21000007.0, 22000011.0],
            vec![360610135.0, 360810124.0, 360050133.0],
            Vec::from_iter((0..200).map(|nth| 36061013501.0 + 700.0 * f64::from(nth))),
        ] {
            let few = Vec::from_iter(numbers[..3].iter().map(|&it| spellings[0](it as f32)));
            assert_eq!(near_levels(&spelt(numbers.clone()), &few), [true; 3], "{few:?}");
            for spelling in spellings {
                let mut rounded = Vec::from_iter(numbers.iter().map(|&it| spelling(it as f32)));
                rounded.dedup();
                let exact = spelt(numbers.clone());
                assert!(!near_levels(&exact, &rounded).contains(&false), "{rounded:?} as labels");
                assert!(!near_levels(&rounded, &exact).contains(&false), "{rounded:?} as levels");
            }
        }
    }

    #[test]
    fn sound_ids_and_days_are_new() {
        let run = |first: f64, step: f64| spelt((0..200).map(|nth| first + step * f64::from(nth)));
        let hours = run(2460000.0, 1.0 / 24.0);
        for all in [run(20000000.0, 1.0), run(360610135.0, 1.0), run(2460000.0, 0.1), hours.clone()] {
            for nth in 0..all.len() {
                let mut levels = all.clone();
                let label = levels.remove(nth);
                assert_eq!(near_levels(&levels, std::slice::from_ref(&label)), [false], "{label}");
            }
            assert!(!near_levels(&all[..100], &all[100..]).contains(&true), "{}", all[0]);
        }
        let (quarters, overpasses) = (run(2460000.0, 0.25), run(2460000.5417, 1.0));
        assert!(!near_levels(&quarters, &overpasses).contains(&true));
        assert!(!near_levels(&overpasses, &quarters).contains(&true));
        assert!(!near_levels(&run(20000000.0, 10.0), &run(20000001.0, 10.0)).contains(&true));
    }
}
