//! Labels: the levels of factors, replicates, regions and groups. `docs/data.md` has the rules, which Python and R share.

use std::collections::{HashMap, HashSet};

use geometry::is_gap;

/// What a file says of a column's type.
#[derive(Clone, Copy, PartialEq)]
pub enum Storage {
    /// Text or bytes, even if they look like numbers. Gaps are marked otherwise than by words.
    Text,
    /// Integers or decimals.
    Exact,
    /// Floating point numbers.
    Rounded,
    /// Anything else, and every column of a CSV file.
    Other,
}

impl Storage {
    pub fn holds_numbers(self) -> bool {
        matches!(self, Self::Exact | Self::Rounded)
    }

    /// Fails with the reason if different labels may have become this one when they were stored.
    pub fn check_digits(self, label: &str) -> Result<(), String> {
        match self == Self::Rounded && label.parse().is_ok_and(|number: f64| number.abs() >= 2_f64.powi(53)) {
            true => {
                Err(format!("{label} has lost digits that may tell it from other labels; store them as text"))
            }
            false => Ok(()),
        }
    }
}

/// A number's value, with every digit if it is whole.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Worth {
    Whole(i128),
    Bits(u64),
}

impl Worth {
    fn of(label: &str) -> Option<Self> {
        let number: f64 = label.parse().ok()?;
        let whole = (number.fract() == 0.0 && number.abs() < 1e38).then_some(number as i128);
        Some(key(label).parse().ok().or(whole).map_or(Self::Bits(number.to_bits()), Self::Whole))
    }
}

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
    /// Nothing for a value that several labels have.
    by_value: HashMap<Worth, Option<usize>>,
    /// Whether the data stores them as numbers, so that their spelling means nothing.
    are_numbers: bool,
}

impl Labels {
    /// Fails with the reason if it cannot be told whether this label is new.
    pub fn add(&mut self, label: &str, storage: Storage) -> Result<(), String> {
        match self.places.get(key(label)).map(|&place| &self.spellings[place]) {
            Some(earlier) if earlier == label => Ok(()),
            Some(earlier) => Err(format!(
                "{label:?} and {earlier:?} may be one label or two; write them alike, or rename one"
            )),
            None => {
                self.push(label.into());
                self.are_numbers = storage.holds_numbers();
                check_encoding(label).and(storage.check_digits(label))
            }
        }
    }

    fn push(&mut self, label: String) {
        let place = self.spellings.len();
        self.places.insert(key(&label).into(), place);
        if let Some(worth) = Worth::of(&label) {
            self.by_value.entry(worth).and_modify(|shared| *shared = None).or_insert(Some(place));
        }
        self.spellings.push(label);
    }

    /// Text is compared with text as text. A stored number matches the one label that has its value.
    pub fn place(&self, label: &str, storage: Storage) -> Option<usize> {
        match self.are_numbers || storage.holds_numbers() {
            true => storage.check_digits(label).ok().and(*self.by_value.get(&Worth::of(label)?)?),
            false => self.places.get(key(label)).copied(),
        }
    }

    pub fn spellings(&self) -> &[String] {
        &self.spellings
    }

    /// Numbers first, by size, and then words.
    pub fn sorted(mut self) -> Self {
        let number = |label: &String| label.parse().unwrap_or(f64::INFINITY);
        self.spellings.sort_by(|a, b| number(a).total_cmp(&number(b)).then_with(|| a.cmp(b)));
        let mut sorted = Self { are_numbers: self.are_numbers, ..Self::default() };
        self.spellings.into_iter().for_each(|label| sorted.push(label));
        sorted
    }

    /// Whether doubles tell them apart, so that they need no other numbers for the cluster.
    pub fn are_doubles(&self) -> bool {
        let mut seen = HashSet::new();
        let is_new = |number: f64| number.abs() < 2_f64.powi(53) && seen.insert((number + 0.0).to_bits());
        self.spellings.iter().map(|label| label.parse().unwrap_or(f64::NAN)).all(is_new)
    }
}

/// Whether it is written like `1.5`, `1,5` or `15%`, as measurements are and labels seldom.
fn is_amount(text: &str) -> bool {
    let text = text.strip_prefix(['+', '-']).unwrap_or(text);
    let figures = text.strip_suffix('%').map_or(text, str::trim_end);
    let is_marked = figures != text || figures.contains(',') || figures.matches('.').count() == 1;
    is_marked && figures.bytes().all(|byte| byte.is_ascii_digit() || b".,".contains(&byte))
}

/// What a column's cells look like.
#[derive(Default)]
pub struct Census {
    /// Some of its different numbers: enough to tell whether there are many.
    numbers: HashSet<String>,
    /// Likewise of those that are [amounts](is_amount).
    amounts: HashSet<String>,
    /// The amount with which they became many, and its row.
    pub many_amounts: Option<(usize, String)>,
    /// The first cell that is neither a number nor a gap among numbers, and its row.
    pub word: Option<(usize, String)>,
    /// The first that is a word for a gap, such as `null`.
    pub gap_word: Option<(usize, String)>,
}

impl Census {
    /// Text that has words among more different numbers than this is taken for numbers with a mistake.
    const FEW: usize = 10;

    pub fn add(&mut self, row: usize, text: &str) {
        if self.many_amounts.is_none() && is_amount(text) && self.amounts.insert(text.into()) {
            self.many_amounts = (self.amounts.len() > Self::FEW).then(|| (row, text.into()));
        }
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
