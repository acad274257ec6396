//! Cells such as `<1.5`, which say that a measurement was beyond what its instrument can tell.

use super::gaps::Gaps;

/// What laboratories write for a value below the limit, in any case.
const WORDS: [&str; 9] =
    ["bdl", "bql", "blq", "lod", "loq", "mdl", "non-detect", "nondetect", "not detected"];
/// These may stand for "not detected", or for "no data".
const DOUBTFUL_WORDS: [&str; 2] = ["nd", "n.d."];

/// Leaving out the lowest values doubled the error of a real map (journal/bugs/detection-limits.md).
const REMEDY: &str = "such rows are needed, since a map without them is biased. Write a number in each such cell: 0.7 times \
                      the limit for a value below it, and the limit itself for one above. If they are many, see whether \
                      another number changes the result";

/// Whether a cell that is no number is a detection limit, or may be one.
pub fn may_be_limit(text: &str) -> bool {
    is_limit(text) || DOUBTFUL_WORDS.iter().any(|word| text.eq_ignore_ascii_case(word))
}

pub fn is_limit(text: &str) -> bool {
    // `<NA>` and `<null>` are no limits.
    text.starts_with(['<', '>', '\u{2264}', '\u{2265}', '\u{ff1c}', '\u{ff1e}']) && !text.ends_with('>')
        || WORDS.iter().any(|word| text.eq_ignore_ascii_case(word))
}

/// Whether a cell is a detection limit that the user has named as a gap.
pub fn is_named_a_gap(text: &str, gaps: &Gaps) -> bool {
    gaps.is_named(text) && is_limit(text)
}

/// What a refusal says of such a cell. `as_gap` is the option that would make it a gap.
pub fn reason(text: &str, as_gap: &str) -> String {
    if is_limit(text) {
        format!("is a detection limit; {REMEDY}")
    } else {
        format!(
            "is not a number; say {as_gap} only if it means no data. If it marks a detection limit, {REMEDY}"
        )
    }
}

/// What to tell a user who has made such a cell a gap.
pub fn warning() -> String {
    format!("is a detection limit, which `missing` makes a gap; {REMEDY}")
}
