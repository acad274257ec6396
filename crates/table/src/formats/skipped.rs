//! The lines below a header that are passed over. The user is told of them.

use crate::Error;
use crate::error::refused;

#[derive(Default)]
pub struct Skipped {
    count: usize,
    /// The first, as in `line 2 is a comment`.
    first: Option<String>,
    /// The same of the first that may be a site which lacks its coordinates.
    doubtful: Option<String>,
}

impl Skipped {
    /// Adds so many lines, from this one on.
    pub fn add(&mut self, line: usize, count: usize, reason: &str, may_be_a_site: bool) {
        self.count += count;
        self.first.get_or_insert_with(|| format!("line {line} {reason}"));
        if may_be_a_site {
            self.doubtful.get_or_insert_with(|| format!("line {line} {reason}"));
        }
    }

    /// Adds those of a later file.
    pub fn extend(&mut self, file: &str, later: Self) {
        let named = |it| format!("{file}: {it}");
        self.count += later.count;
        self.first = self.first.take().or(later.first.map(named));
        self.doubtful = self.doubtful.take().or(later.doubtful.map(named));
    }

    pub fn note(&self) -> Option<String> {
        self.first.as_ref().map(|first| match self.count {
            1 => format!("Passed over 1 line below the header ({first})"),
            count => format!("Passed over {count} lines below the header (first, {first})"),
        })
    }

    /// A new site that was passed over would shift the predictions of all below it.
    pub fn refusal_of_new_sites(&self) -> Option<Error> {
        let advice = "remove it, or write NA for them";
        self.doubtful
            .as_ref()
            .map(|it| refused(format!("{it}, and may be a site without its coordinates; {advice}")))
    }
}
