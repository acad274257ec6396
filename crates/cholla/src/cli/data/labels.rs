//! Labels: the levels of factors, replicates, regions and groups. `docs/data.md` has the rules, which Python and R share.

use std::collections::{HashMap, HashSet};

use geometry::is_gap;

/// A label is its text. But programs write `7` as `7.0`, and `TRUE` as `True`, so those have one key.
pub fn key(label: &str) -> &str {
    let is_whole = |digits: &str| !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    match label.split_once('.') {
        Some((whole, zeros))
            if is_whole(whole.strip_prefix('-').unwrap_or(whole))
                && zeros.bytes().all(|byte| byte == b'0') =>
        {
            whole
        }
        _ => ["true", "false"].into_iter().find(|truth| label.eq_ignore_ascii_case(truth)).unwrap_or(label),
    }
}

/// Every byte that is not UTF-8 is read as one and the same character, so different words would look alike.
pub fn check_encoding(text: &str) -> Result<(), String> {
    match text.contains(char::REPLACEMENT_CHARACTER) {
        true => Err(format!("{text:?} is not in UTF-8; save the file in that encoding")),
        false => Ok(()),
    }
}

/// The different labels of a column, in the order in which they first appear.
#[derive(Clone, Default, PartialEq)]
pub struct Labels {
    spellings: Vec<String>,
    places: HashMap<String, usize>,
}

impl Labels {
    /// Fails with the reason if it cannot be told whether this label is new.
    pub fn add(&mut self, label: &str) -> Result<(), String> {
        match self.place(label).map(|place| &self.spellings[place]) {
            Some(earlier) if earlier == label => Ok(()),
            Some(earlier) => Err(format!(
                "{label:?} and {earlier:?} may be one label or two; write them alike, or rename one"
            )),
            None => {
                self.places.insert(key(label).into(), self.spellings.len());
                self.spellings.push(label.into());
                check_encoding(label)
            }
        }
    }

    pub fn place(&self, label: &str) -> Option<usize> {
        self.places.get(key(label)).copied()
    }

    pub fn spellings(&self) -> &[String] {
        &self.spellings
    }

    /// Numbers first, by size, and then words.
    pub fn sorted(mut self) -> Self {
        let number = |label: &String| label.parse().unwrap_or(f64::INFINITY);
        self.spellings.sort_by(|a, b| number(a).total_cmp(&number(b)).then_with(|| a.cmp(b)));
        self.places = self.spellings.iter().map(|label| key(label).to_owned()).zip(0..).collect();
        self
    }

    /// Whether doubles tell them apart, so that they need no other numbers for the cluster.
    pub fn are_doubles(&self) -> bool {
        let mut seen = HashSet::new();
        let is_new = |number: f64| number.abs() < 2_f64.powi(53) && seen.insert((number + 0.0).to_bits());
        self.spellings.iter().map(|label| label.parse().unwrap_or(f64::NAN)).all(is_new)
    }
}

/// What a column's cells look like.
#[derive(Default)]
pub struct Census {
    /// Some of its different numbers: enough to tell whether there are many.
    numbers: HashSet<String>,
    /// The first cell that is neither a number nor a gap among numbers, and its row.
    pub word: Option<(usize, String)>,
    /// The first that is a word for a gap, such as `null`.
    pub gap_word: Option<(usize, String)>,
}

impl Census {
    /// Text that has words among more different numbers than this is taken for numbers with a mistake.
    const FEW: usize = 10;

    pub fn add(&mut self, row: usize, text: &str) {
        if is_gap(text) {
            self.gap_word.get_or_insert_with(|| (row, text.into()));
        } else if text.parse::<f64>().is_err() {
            self.word.get_or_insert_with(|| (row, text.into()));
        } else if !self.has_many_numbers() {
            self.numbers.insert(text.into());
        }
    }

    pub fn has_numbers(&self) -> bool {
        !self.numbers.is_empty()
    }

    pub fn has_many_numbers(&self) -> bool {
        self.numbers.len() > Self::FEW
    }
}
