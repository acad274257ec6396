//! The order in time that the labels of replicates give, if they give one.

use itertools::Itertools;

use crate::cells::moments;
use crate::levels::instants;
use crate::{Dates, Levels};

/// The places of some levels in rising order.
#[derive(Debug, PartialEq)]
pub struct Order {
    /// From 0.
    pub places: Vec<usize>,
    /// If not, it is only that of their letters.
    pub is_known: bool,
}

impl Levels {
    /// Numbers go by value, dates and months by time, and counted labels so that `day9` comes before `day10`.
    pub fn order(&self, dates: Option<Dates>) -> Order {
        let labels = Vec::from_iter(self.spellings.iter().map(String::as_str));
        let all = 0..labels.len();
        if let Some(values) = self.values() {
            let places = all.sorted_by(|&a, &b| values[a].total_cmp(&values[b])).collect();
            return Order { places, is_known: true };
        }
        let by_letters = all.sorted_by_cached_key(|&nth| (padded(labels[nth]), labels[nth])).collect_vec();
        let mut readings = instants(&labels, dates);
        readings.retain(|reading| reading.iter().all(Option::is_some));
        if readings.is_empty() {
            let months = labels.iter().map(|label| moments::month(label).map(Some));
            readings.extend(months.collect::<Option<Vec<_>>>());
        }
        let by_time = readings.iter().map(|moments| {
            let time = |nth: &usize| moments[*nth].map(|it| it.nanoseconds);
            by_letters.iter().copied().sorted_by_key(time).collect_vec()
        });
        match by_time.dedup().at_most_one() {
            Ok(Some(places)) => Order { places, is_known: true },
            Ok(None) => Order { places: by_letters, is_known: are_counted(&labels) },
            // It depends on whether the day or the month is first.
            Err(_) => Order { places: by_letters.clone(), is_known: false },
        }
    }
}

/// A label's runs of digits, and those of anything else.
fn runs(label: &str) -> impl Iterator<Item = &[u8]> {
    label.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit())
}

/// With leading zeros, so that its numbers sort by value.
fn padded(label: &str) -> Vec<u8> {
    let zeros = |run: &[u8]| if run[0].is_ascii_digit() { 40_usize.saturating_sub(run.len()) } else { 0 };
    runs(label).flat_map(|run| std::iter::repeat_n(b'0', zeros(run)).chain(run.iter().copied())).collect()
}

/// Whether some labels differ only in one number, or only in numbers of which a year is the first, as `2015 Q1` has it.
fn are_counted(labels: &[&str]) -> bool {
    let all = Vec::from_iter(labels.iter().map(|label| runs(label).collect_vec()));
    let Ok(length) = all.iter().map(Vec::len).all_equal_value() else { return false };
    let column = |nth: usize| all.iter().map(move |runs| runs[nth]);
    let varying = (0..length).filter(|&nth| !column(nth).all_equal()).collect_vec();
    let is_a_year = |run: &[u8]| matches!(run, [b'1', b'8' | b'9', _, _] | [b'2', b'0', _, _]);
    let has_year_first = || (0..=varying[0]).any(|nth| column(nth).all(is_a_year));
    varying.iter().all(|&nth| column(nth).all(|run| run[0].is_ascii_digit()))
        && (varying.len() <= 1 || has_year_first())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the order of some labels is known. If it is, it must be the one that they are given in.
    fn is_known(labels: &[&str], dates: Option<Dates>) -> bool {
        let spellings = labels.iter().rev().map(|&label| label.into()).collect();
        let Order { places, is_known } = Levels { spellings, are_numbers: false }.order(dates);
        assert!(!is_known || places.iter().rev().copied().eq(0..labels.len()), "{labels:?}");
        is_known
    }

    #[test]
    fn labels_have_their_order_in_time_or_none() {
        for labels in [
            &["Jan 2015", "April 2015", "Feb-2016"][..],
            &["11/2015", "12/2015", "01/2016"],
            &["2015 Jan", "2015 Apr"],
            &["2015-9", "2015-10", "2016-1"],
            &["2015 Q4", "2016 Q1"],
            &["2015 / 1 / 31", "2015 / 2 / 1"],
            &["31/01/2015", "01/02/2015"],
            &["11/01/2015", "12/01/2015", "01/01/2016"],
            &["day9", "day10"],
            &["-1", "0.5", "10"],
            &["winter"],
        ] {
            assert!(is_known(labels, None), "{labels:?}");
        }
        for labels in [
            &["January", "February", "March"][..],
            &["Q4 2015", "Q1 2016"],
            &["12 / 15", "1 / 16"],
            &["Dec-15", "Jan-16"],
            &["2015-01-01", "later"],
            &["01/02/2015", "02/01/2015"],
        ] {
            assert!(!is_known(labels, None), "{labels:?}");
        }
        assert!(is_known(&["01/02/2015", "02/01/2015"], Some(Dates::Mdy)));
    }
}
