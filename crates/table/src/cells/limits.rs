//! Cells such as `<1.5`, which say that a measurement was beyond what its instrument can tell.

use super::gaps::Gaps;

/// What laboratories write for a value below the limit, in any case.
const WORDS: [&str; 9] =
    ["bdl", "bql", "blq", "lod", "loq", "mdl", "non-detect", "nondetect", "not detected"];
/// These may stand for "not detected", or for something else. Laboratories write `U` or `UJ` after the limit.
const DOUBTFUL_WORDS: [&str; 5] = ["nd", "n.d", "u", "uj", "trace"];

/// Leaving out the lowest values doubled the error of a real map (journal/bugs/detection-limits.md).
const REMEDY: &str = "such rows are needed, since a map without them is biased. Write a number in each such cell: 0.7 times \
                      the limit for a value below it, and the limit itself for one above. If they are many, see whether \
                      another number changes the result";

/// Whether a cell that is no number is a detection limit, or may be one, as `0.3 U`, `ND (0.5)` or `below LOD` may.
pub fn may_be_limit(text: &str) -> bool {
    let mut parts = text.split(|it: char| !it.is_alphabetic() && it != '.').map(|it| it.trim_matches('.'));
    let is_known = |part: &str| WORDS.iter().chain(&DOUBTFUL_WORDS).any(|it| part.eq_ignore_ascii_case(it));
    is_limit(text) || parts.any(is_known)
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
