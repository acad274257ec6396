//! The levels of a factor or a replicate, and which of them a label of a new site is.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::cells::labels::{key, skeleton, tidied};
use crate::cells::moments::{self, Moment};
use crate::{Dates, Interface, Options, Padded, Spelling, singles};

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

/// Why a label that has no place among some levels may be one of them all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NearMiss {
    /// It differs from a level only as `Urban` does from `urban`.
    Spelling,
    /// It has a level's value, as `1` has that of `001` or of `true`, or has it in single precision.
    Value,
    /// It is a level under only one order of day and month.
    Date,
}

impl NearMiss {
    /// What follows the label in a refusal.
    pub fn reason(self, interface: Interface) -> String {
        let say = |name, value| interface.option(name, value);
        let (ignore, keep) = (say("spelling", "ignore"), say("spelling", "keep"));
        match self {
            Self::Spelling => {
                format!(
                    "is spelt nearly as a level of the data is; write them alike, or say {ignore} or {keep}"
                )
            }
            Self::Value => format!(
                "is a code of the data but for leading zeros, or how its number is written; write them alike, or say {} \
                 if they are one, or {keep} if they are two",
                say("padded", "numbers")
            ),
            Self::Date => format!(
                "is a date of the data under only one order of day and month; write them alike, or say {} or {}",
                say("dates", "dmy"),
                say("dates", "mdy")
            ),
        }
    }
}

/// Some levels, and then some labels that are sought among them.
struct Search {
    all: Vec<String>,
    levels: usize,
}

impl Search {
    fn new(levels: &Levels, labels: &Levels) -> Self {
        let all = levels.spellings.iter().chain(&labels.spellings).map(|label| tidied(label)).collect();
        Self { all, levels: levels.spellings.len() }
    }

    /// The place of each label, if just one level has its key.
    fn by<K: Eq + Hash>(&self, key: impl Fn(&str) -> Option<K>) -> Vec<Option<usize>> {
        let (own, new) = self.all.split_at(self.levels);
        let find = index(own.iter().map(|level| key(level)));
        new.iter().map(|label| find(key(label))).collect()
    }

    /// Whether any level has the key of each label.
    fn share<K: Eq + Hash>(&self, key: impl Fn(&str) -> Option<K>) -> Vec<bool> {
        let (own, new) = self.all.split_at(self.levels);
        let keys = HashSet::<K>::from_iter(own.iter().filter_map(|level| key(level)));
        new.iter().map(|label| key(label).is_some_and(|it| keys.contains(&it))).collect()
    }

    /// Whether each label and some level may be one number, of which single precision has rounded one.
    fn in_single_precision(&self) -> Vec<bool> {
        let (levels, labels) = self.all.split_at(self.levels);
        singles::near_levels(levels, labels)
    }

    /// For each order of day and month that is possible, the place of each label's moment.
    fn by_moment(&self, options: &Options) -> Vec<Vec<Option<usize>>> {
        let under_one = |all: &Vec<Option<Moment>>| {
            let (own, new) = all.split_at(self.levels);
            let by = |key: fn(Moment) -> i128| index(own.iter().map(move |it| it.map(key)));
            let (in_utc, on_the_clock) = (by(|it| it.nanoseconds), by(Moment::on_its_clock));
            let place = |moment: &Option<Moment>| {
                let Moment { nanoseconds, offset, .. } = (*moment)?;
                if offset.is_some() { in_utc(Some(nanoseconds)) } else { on_the_clock(Some(nanoseconds)) }
            };
            new.iter().map(place).collect()
        };
        instants(&Vec::from_iter(self.all.iter().map(String::as_str)), options.dates)
            .iter()
            .map(under_one)
            .collect()
    }
}

impl Levels {
    /// The place among these of each of the `labels`, unless it has none or could have several.
    ///
    /// Text is compared with text as text, and a date with a date by its moment, or by the levels' own clock if it names
    /// no zone. A stored number matches the one level that has its value.
    pub fn places(&self, labels: &Self, options: &Options) -> Vec<Option<usize>> {
        let (search, has_numbers) = (Search::new(self, labels), self.are_numbers || labels.are_numbers);
        let mut places = match options.spelling {
            _ if has_numbers => search.by(worth),
            Some(Spelling::Ignore) => search.by(|label| Some(skeleton(key(label)))),
            _ => search.by(|label| Some(key(label).to_owned())),
        };
        if options.padded == Some(Padded::Numbers) {
            places.iter_mut().zip(search.by(worth)).for_each(|(place, by_value)| *place = place.or(by_value));
        }
        if places.contains(&None) && !(self.are_numbers && labels.are_numbers) {
            let by_moment = search.by_moment(options);
            for (nth, place) in places.iter_mut().enumerate() {
                *place = place.or_else(|| by_moment.iter().map(|it| it[nth]).all_equal_value().ok()?);
            }
        }
        places
    }

    /// For each of the `labels` without `places`, why it may not pass for a new level, if it may not.
    pub fn near_misses(
        &self,
        labels: &Self,
        places: &[Option<usize>],
        options: &Options,
    ) -> Vec<Option<NearMiss>> {
        if !places.contains(&None) {
            return vec![None; places.len()];
        }
        let search = Search::new(self, labels);
        let (values, singles) = (search.share(worth), search.in_single_precision());
        let (spellings, moments) = (search.share(|it| Some(skeleton(key(it)))), search.by_moment(options));
        let near_miss = |(nth, place): (usize, &Option<usize>)| match place {
            Some(_) => None,
            None if moments.iter().any(|it| it[nth].is_some()) => Some(NearMiss::Date),
            None if options.spelling == Some(Spelling::Keep) => None,
            None if values[nth] || singles[nth] => Some(NearMiss::Value),
            None => (spellings[nth] && options.spelling.is_none()).then_some(NearMiss::Spelling),
        };
        places.iter().enumerate().map(near_miss).collect()
    }

    /// Whether each is a date, in some order of day and month.
    pub(crate) fn are_dates(&self, options: &Options) -> bool {
        let orders = moments::orders(options.dates);
        let is_date =
            |label: &String| orders.iter().any(|&order| moments::parse(label, order, true).is_some());
        !self.are_numbers && !self.spellings.is_empty() && self.spellings.iter().all(is_date)
    }

    /// What each is worth, if they are all numbers that doubles tell apart.
    pub fn values(&self) -> Option<Vec<f64>> {
        let value = |label: &String| label.parse().ok().filter(|number: &f64| number.abs() < INEXACT);
        let values: Vec<f64> = self.spellings.iter().map(value).collect::<Option<_>>()?;
        values.iter().map(|number| (number + 0.0).to_bits()).all_unique().then_some(values)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_is_new_only_if_no_reading_makes_it_a_level() {
        let text = |label: &str| Levels { spellings: vec![label.into()], are_numbers: false };
        let sought = |level, label, options: &Options| {
            let places = text(level).places(&text(label), options);
            (places[0].is_some(), text(level).near_misses(&text(label), &places, options)[0])
        };
        for (level, label, expected) in [
            ("urban", "Urban", Some(NearMiss::Spelling)),
            ("001", "1", Some(NearMiss::Value)),
            ("true", "1", Some(NearMiss::Value)),
            ("0.1", "0.10000000149011612", Some(NearMiss::Value)),
            ("1234.567", "1234.5670166015625", Some(NearMiss::Value)),
            ("999999.125", "999999.1", Some(NearMiss::Value)),
            ("51.12345504760742", "51.123456", Some(NearMiss::Value)),
            ("51.123456", "51.12345504760742", Some(NearMiss::Value)),
            ("51.123456", "51.123457", None),
            ("2460000.25", "2460000.2916666665", None),
            ("2024-02-04", "04/02/2024", Some(NearMiss::Date)),
            ("2024-02-04", "05/02/2024", None),
            ("2460000.5", "2460000.5416666665", None),
            ("16777216", "16777217", None),
        ] {
            assert_eq!(sought(level, label, &Options::default()), (false, expected), "{label}");
        }
        let with = |spelling, padded, dates| Options { spelling, padded, dates, ..Options::default() };
        assert_eq!(sought("001", "1", &with(Some(Spelling::Keep), None, None)), (false, None));
        assert_eq!(sought("001", "1", &with(None, Some(Padded::Numbers), None)), (true, None));
        assert_eq!(sought("2024-02-04", "04/02/2024", &with(None, None, Some(Dates::Dmy))), (true, None));
        assert_eq!(sought("2024-02-04", "04/02/2024", &with(None, None, Some(Dates::Mdy))), (false, None));
    }
}
