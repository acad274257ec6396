//! The levels of a factor or a replicate, and which of them a label of a new site is.

use std::collections::HashMap;
use std::hash::Hash;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::cells::labels::{key, skeleton, tidied};
use crate::cells::moments::{self, Moment};
use crate::{Dates, Options, Spelling};

/// From here on, several whole numbers round to one double.
pub(crate) const INEXACT: f64 = (1_u64 << 53) as f64;

/// The different labels of a column.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Levels {
    /// As each was first written.
    pub spellings: Vec<String>,
    /// Whether they are stored as numbers, so that their spelling means nothing.
    #[serde(default)]
    pub are_numbers: bool,
}

/// A number's value, with every digit if it is whole.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Worth {
    Whole(i128),
    Bits(u64),
}

fn worth(label: &str) -> Option<Worth> {
    let number = key(label).parse::<bool>().map(f64::from).or_else(|_| label.parse()).ok()?;
    let whole = (number.fract() == 0.0 && number.abs() < 1e38).then_some(number as i128);
    Some(key(label).parse().ok().or(whole).map_or(Worth::Bits(number.to_bits()), Worth::Whole))
}

/// The moment of each label that is one, under each order of day and month that reads the most of them.
pub(crate) fn instants(labels: &[&str], stated: Option<Dates>) -> Vec<Vec<Option<Moment>>> {
    let orders = moments::orders(stated);
    let under = |&order: &Dates| {
        // In `2024-02-27_1` and `2024-02-27-1`, the last number may count runs and not hours.
        let is_plain = |label: &str| label.contains(':') || moments::is_bare_date(label, order);
        let read = |label: &&str| moments::parse(label, order, true).filter(|_| is_plain(label));
        Vec::from_iter(labels.iter().map(read))
    };
    orders.iter().map(under).dedup().max_set_by_key(|instants| instants.iter().flatten().count())
}

/// The place of each key that only one level has.
fn index<K: Eq + Hash>(keys: impl Iterator<Item = Option<K>>) -> impl Fn(Option<K>) -> Option<usize> {
    let mut places = HashMap::new();
    for (place, key) in keys.enumerate().filter_map(|(place, key)| Some((place, key?))) {
        places.entry(key).and_modify(|shared| *shared = None).or_insert(Some(place));
    }
    move |key| *places.get(&key?)?
}

impl Levels {
    /// The place among these of each of the `labels`, unless it has none or could have several.
    ///
    /// Text is compared with text as text, and a date with a date by its moment, or by the levels' own clock if it names
    /// no zone. A stored number matches the one level that has its value.
    pub fn places(&self, labels: &Self, options: &Options) -> Vec<Option<usize>> {
        let all = Vec::from_iter(self.spellings.iter().chain(&labels.spellings).map(|label| tidied(label)));
        let (own, new) = all.split_at(self.spellings.len());
        if self.are_numbers || labels.are_numbers {
            let find = index(own.iter().map(|level| worth(level)));
            return new.iter().map(|label| find(worth(label))).collect();
        }
        let spelling = |label: &str| match options.spelling {
            Some(Spelling::Ignore) => Some(skeleton(key(label))),
            _ => Some(key(label).to_owned()),
        };
        let by_text = index(own.iter().map(|level| spelling(level)));
        let instants = instants(&Vec::from_iter(all.iter().map(String::as_str)), options.dates);
        let by_moment = Vec::from_iter(instants.iter().map(|all| {
            let by = |key: fn(Moment) -> i128| index(all[..own.len()].iter().map(move |it| it.map(key)));
            let (in_utc, on_the_clock) = (by(|it| it.nanoseconds), by(Moment::on_its_clock));
            move |nth: usize| {
                let Moment { nanoseconds, offset, .. } = all[own.len() + nth]?;
                if offset.is_some() { in_utc(Some(nanoseconds)) } else { on_the_clock(Some(nanoseconds)) }
            }
        }));
        let place = |(nth, label): (usize, &String)| {
            let mut as_moment = by_moment.iter().map(|find| find(nth));
            by_text(spelling(label)).or_else(|| as_moment.all_equal_value().ok()?)
        };
        new.iter().enumerate().map(place).collect()
    }

    /// Those of the `labels` without `places` that differ from a level only as `Urban` does from `urban`, in order.
    /// They may not pass for new levels, unless the user has said how spellings count.
    pub fn near_misses(&self, labels: &Self, places: &[Option<usize>], options: &Options) -> Vec<usize> {
        if options.spelling.is_some() || !places.contains(&None) {
            return Vec::new();
        }
        let alike = self.places(labels, &Options { spelling: Some(Spelling::Ignore), ..options.clone() });
        places.iter().zip(alike).positions(|(place, alike)| place.is_none() && alike.is_some()).collect()
    }

    /// Whether each is a date, in some order of day and month.
    pub(crate) fn are_dates(&self, options: &Options) -> bool {
        let orders = moments::orders(options.dates);
        let is_date =
            |label: &String| orders.iter().any(|&order| moments::parse(label, order, true).is_some());
        !self.are_numbers && !self.spellings.is_empty() && self.spellings.iter().all(is_date)
    }

    /// Their places in rising order: dates by time, numbers by value, and other text so that `day9` comes before `day10`.
    pub fn order(&self) -> Vec<usize> {
        let labels = Vec::from_iter(self.spellings.iter().map(String::as_str));
        let (moments, values) = (instants(&labels, None).swap_remove(0), self.values());
        let padded = |label: &str| {
            let runs = label.chars().chunk_by(char::is_ascii_digit);
            let of_run = |(are_digits, run): (bool, _)| {
                format!("{:0>1$}", String::from_iter(run), 40 * usize::from(are_digits))
            };
            runs.into_iter().map(of_run).collect::<String>()
        };
        let key = |&nth: &usize| (moments[nth].map(|it| it.nanoseconds), padded(labels[nth]), labels[nth]);
        match values {
            Some(values) => (0..labels.len()).sorted_by(|&a, &b| values[a].total_cmp(&values[b])).collect(),
            None => (0..labels.len()).sorted_by_cached_key(key).collect(),
        }
    }

    /// What each is worth, if they are all numbers that doubles tell apart.
    pub fn values(&self) -> Option<Vec<f64>> {
        let value = |label: &String| label.parse().ok().filter(|number: &f64| number.abs() < INEXACT);
        let values: Vec<f64> = self.spellings.iter().map(value).collect::<Option<_>>()?;
        values.iter().map(|number| (number + 0.0).to_bits()).all_unique().then_some(values)
    }
}
