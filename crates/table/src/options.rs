//! What the user has said of a table, and the words in which each interface says it.

use std::str::FromStr;

use itertools::Itertools;
use serde::de::value::{Error as WordError, StrDeserializer};
use serde::{Deserialize, Serialize};

use crate::error::excerpt;

/// The answers to what a table leaves open. An ordinary table needs none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// Cells that are gaps. `0/0` stands for sites at 0,0, and `none` says that all other usual codes are meant.
    pub missing: Vec<String>,
    /// The encoding of a text file, by its WHATWG label. A byte order mark overrules it.
    pub encoding: Option<String>,
    /// The order of a date's parts.
    pub dates: Option<Dates>,
    /// The decimal mark, where `1,234` or `1.234` could be read either way.
    pub decimal: Option<Decimal>,
    /// Which sheet of a workbook, or which file of a ZIP archive, if it has several.
    pub table: Option<String>,
    /// What to make of labels that differ only in case, width, accents, spaces, dashes or a last full stop.
    pub spelling: Option<Spelling>,
    /// What to make of digits with leading zeros, such as `06`, which are otherwise codes.
    pub padded: Option<Padded>,
}

impl Options {
    /// With `table` spelt as one of these `names` is, if it matches only that one in any case.
    pub(crate) fn with_table_among<'a>(&self, names: impl Iterator<Item = &'a str>) -> Self {
        let table = self.table.as_deref().map(|table| {
            let lower = table.to_lowercase();
            names.filter(|name| name.to_lowercase() == lower).exactly_one().unwrap_or(table).to_owned()
        });
        Self { table, ..self.clone() }
    }
}

/// The order of a date's parts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dates {
    /// `31/01/2023`.
    Dmy,
    /// `01/31/2023`.
    Mdy,
    /// `23/01/31`, `202301` or `2023013124`.
    Ymd,
    /// Numbers that look like dates are plain numbers, and a formula gets dates as the text that they are written in.
    None,
}

/// A decimal mark.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Decimal {
    /// `1,234.5`.
    Point,
    /// `1.234,5`.
    Comma,
}

/// What to make of `Urban` beside `urban`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Spelling {
    /// They are two labels.
    Keep,
    /// They are one, which is spelt as it first was.
    Ignore,
}

/// What to make of `06`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Padded {
    /// It is 6.
    Numbers,
}

macro_rules! parsed_as_in_json {
    ($($choice:ty),*) => {$(
        impl FromStr for $choice {
            type Err = WordError;

            fn from_str(word: &str) -> Result<Self, WordError> {
                Self::deserialize(StrDeserializer::new(word))
            }
        }
    )*};
}
parsed_as_in_json!(Dates, Decimal, Padded, Spelling);

/// Whose words a refusal uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Interface {
    Shell,
    Python,
    R,
    #[default]
    Http,
}

impl Interface {
    /// How one of the [`Options`] is given.
    pub(crate) fn option(self, name: &str, value: &str) -> String {
        let value = excerpt(value, 80);
        match (self, name) {
            (Self::Shell, _) if value.chars().all(|it| it.is_alphanumeric() || "+-./_".contains(it)) => {
                format!("--{name} {value}")
            }
            (Self::Shell, _) => format!("--{name} '{}'", value.replace('\'', r"'\''")),
            (Self::Python, "missing") => format!("missing={value:?}"),
            (Self::Python, _) => format!("reading={{{name:?}: {value:?}}}"),
            (Self::R, "missing") => format!("missing = {value:?}"),
            (Self::R, _) => format!("reading = list({name} = {value:?})"),
            (Self::Http, _) => format!("`{name}={value}`"),
        }
    }

    /// The two ways to settle whether these `cells` are gaps, each beside what the user has said so far.
    pub(crate) fn gap_or_meant(self, options: &Options, cells: &str) -> String {
        let with =
            |more: &str| self.option("missing", &[&options.missing[..], &[more.into()]].concat().join(","));
        match self {
            Self::Http => format!("remove such rows, or say {} if it is meant", with("none")),
            _ => format!("say {} if it is a gap, or {} if it is meant", with(cells), with("none")),
        }
    }

    /// How a column is declared a factor.
    pub(crate) fn declare_factor(self) -> &'static str {
        match self {
            Self::Shell => "name the column in --factors",
            Self::Python => "make the column a factor with C() in a formula",
            Self::R => "make the column a factor with factor()",
            Self::Http => "give the column the use `factor`",
        }
    }

    pub(crate) fn column(self, name: &str) -> String {
        let name = excerpt(name, 200);
        if self == Self::Python { format!("'{name}'") } else { format!("`{name}`") }
    }

    pub(crate) fn cell(self, text: &str) -> String {
        let text = excerpt(text, 80);
        if self == Self::Python { format!("'{text}'") } else { format!("\"{text}\"") }
    }

    /// What to do about bytes that are not text.
    pub(crate) fn name_the_encoding(self, options: &Options) -> String {
        let tried = options.encoding.as_deref().unwrap_or("UTF-8");
        let option = self.option("encoding", "windows-1252");
        format!(
            "is not in {tried}; save the file as UTF-8, or name its encoding, as in {option} (or utf-16le)"
        )
    }
}
