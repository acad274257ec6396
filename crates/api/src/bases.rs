//! What a term takes from the rows that it is worked out on, and whether other rows give the same term.
//!
//! The mean's coefficients are estimated afresh for any rows. The parameters of a scale or a slope are not, so they hold
//! only for the terms that the fit had.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The variables of a scale or of a slope, by their text. One that takes nothing from its rows may be left out.
pub type Bases = BTreeMap<String, Basis>;

/// What a variable of a scale or a slope takes from its rows. A field that is left out is not known, or does not apply.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Basis {
    /// All the levels of a factor, in order, including the one that the others are compared with.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub levels: Vec<String>,
    /// What it has learnt, such as a spline's knots, as any text that its client can use again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub learnt: Option<String>,
    /// If it depends on all the rows: a digest of the cells that it reads, which is the same in any order of the rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rows: Option<String>,
    /// What else its numbers depend on, such as a column's unit or time zone, or the value of a constant.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub settings: BTreeMap<String, String>,
    /// Whether it reads the sites' longitude, whose number depends on where a file cuts the circle.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reads_longitude: bool,
}

/// How a variable that is in both would have other numbers in the model `to`, if any would.
pub(crate) fn mismatch(fit: &Bases, to: &Bases) -> Option<String> {
    fit.iter().find_map(|(variable, own)| own.mismatch(variable, to.get(variable)?))
}

impl Basis {
    fn mismatch(&self, variable: &str, to: &Self) -> Option<String> {
        self.other_levels(variable, to)
            .or_else(|| self.other_settings(variable, to))
            .or_else(|| self.other_rows(variable, to))
    }

    fn other_levels(&self, variable: &str, to: &Self) -> Option<String> {
        let are_alike = self.levels.len() == to.levels.len()
            && self.levels.iter().zip(&to.levels).all(|(own, other)| is_same_label(own, other));
        (!are_alike && !self.levels.is_empty() && !to.levels.is_empty()).then(|| {
            format!(
                "the fit's `{variable}` has the levels {:?}, and these rows have {:?}",
                self.levels, to.levels
            )
        })
    }

    fn other_settings(&self, variable: &str, to: &Self) -> Option<String> {
        self.settings.iter().find_map(|(setting, own)| {
            let other = to.settings.get(setting).filter(|&other| other != own)?;
            Some(format!("in the fit's `{variable}` {setting} was {own}, and here it is {other}"))
        })
    }

    /// The same rows in another order may learn numbers that differ by rounding, and other rows may learn the same ones.
    fn other_rows(&self, variable: &str, to: &Self) -> Option<String> {
        let verdicts = [(&self.learnt, &to.learnt), (&self.rows, &to.rows)]
            .map(|(own, other)| own.as_ref().zip(other.as_ref()).map(|(own, other)| own == other));
        (verdicts.contains(&Some(false)) && !verdicts.contains(&Some(true)))
            .then(|| format!("`{variable}` was made from the fit's own rows, and these give other numbers"))
    }
}

/// Clients spell numbers and truth values in their own ways.
pub(crate) fn is_same_label(one: &str, other: &str) -> bool {
    let number = |text: &str| text.trim().parse::<f64>().ok();
    one.trim().to_lowercase() == other.trim().to_lowercase()
        || number(one).is_some_and(|it| Some(it) == number(other))
}

/// A client puts brackets round the name of a term that the cluster would take for another column, as in `(lon)`.
pub fn without_brackets(mut term: &str) -> &str {
    while let Some(inner) = term.strip_prefix('(').and_then(|it| it.strip_suffix(')')) {
        term = inner;
    }
    term
}

/// The place of a `term` among the `terms` of a model that may have set other names apart by brackets.
pub fn place_of_term(term: &str, terms: &[String]) -> Option<usize> {
    let is_alike = |other: &String| without_brackets(other) == without_brackets(term);
    terms.iter().position(|other| other == term).or_else(|| terms.iter().position(is_alike))
}
