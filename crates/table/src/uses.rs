//! Which columns a caller wants, and what it does with each.

use serde::Deserialize;

/// What is done with a column.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Use {
    /// It is the value or a weight.
    Number,
    /// It is the known noise, where a huge number such as 1e20 is no code: it sets its row aside.
    Noise,
    /// It is a coordinate.
    Coordinate,
    /// It holds numbers, or else dates.
    Time,
    /// It is a term of the mean by itself: a factor if it holds text.
    Term,
    /// It is part of an expression.
    Operand,
    /// It is declared a factor.
    #[serde(alias = "levels", alias = "text")]
    Factor,
    /// Its labels group the rows, as those of replicates do.
    Replicate,
    /// Beside [`Self::Time`]: its moments are labels, so they stay text if doubles could merge them.
    Occasion,
    /// Its labels name the rows of a summary, where `NA` is a name like any other.
    Region,
    /// Its cells are copied as they are.
    Verbatim,
    /// Nothing is known yet. It holds numbers if no later use could lose by that.
    Evident,
}

impl Use {
    pub(crate) const LABELS: &[Self] =
        &[Self::Factor, Self::Replicate, Self::Occasion, Self::Region, Self::Verbatim];
}

/// A column to read.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Wanted {
    /// Its name in the header.
    pub name: String,
    /// All that is done with it.
    pub uses: Vec<Use>,
    /// For a time: a second column, with the time of day.
    pub clock: Option<String>,
    /// For a time of new sites: whether the data's are dates.
    pub dated: Option<bool>,
    /// Whether its cells decide its type, as a formula needs: dates are moments, and digits with leading zeros are labels.
    pub typed: bool,
}

impl Wanted {
    /// A column that has one use.
    pub fn new(name: &str, only: Use) -> Self {
        Self { name: name.into(), uses: vec![only], ..Self::default() }
    }

    pub(crate) fn has(&self, any: &[Use]) -> bool {
        self.uses.iter().any(|it| any.contains(it))
    }
}
