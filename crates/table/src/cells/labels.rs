//! When two texts are one label, and when they only may be.

use std::borrow::Cow;

use unicode_normalization::UnicodeNormalization;

use super::numbers::are_digits;

/// Characters that nobody sees, and that copying leaves behind.
fn is_invisible(letter: char) -> bool {
    matches!(letter, '\u{ad}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{2060}' | '\u{feff}')
}

#[inline]
pub fn trimmed(text: &str) -> &str {
    match text.as_bytes() {
        [first, .., last] if first.is_ascii_graphic() && last.is_ascii_graphic() => text,
        _ => text.trim_matches(|it: char| it.is_whitespace() || is_invisible(it)),
    }
}

/// One spelling for all texts that look the same: composed, on one line, and with plain spaces.
pub fn tidied(text: &str) -> String {
    let text = trimmed(text).replace("\r\n", " ");
    let letters = text.chars().filter(|&it| !is_invisible(it));
    letters.map(|it| if it.is_whitespace() { ' ' } else { it }).nfc().collect()
}

/// What is left of a text without its case, the width of its letters, repeated spaces, and a last full stop.
pub fn folded(text: &str) -> String {
    let text = String::from_iter(text.nfkc()).to_uppercase().to_lowercase();
    Vec::from_iter(text.trim_end_matches('.').split_whitespace()).join(" ")
}

/// The same without accents, quotes around it, and spaces or dashes between letters: what two typists would agree on.
pub fn skeleton(text: &str) -> String {
    let letters = Vec::from_iter(folded(text).nfd().filter(|it| !('\u{300}'..='\u{36f}').contains(it)));
    let joins_letters = |at: usize| {
        " -_\u{2013}".contains(letters[at])
            && [at.wrapping_sub(1), at + 1]
                .iter()
                .all(|&it| letters.get(it).is_some_and(|it| it.is_alphabetic()))
    };
    String::from_iter((0..letters.len()).filter(|&at| !joins_letters(at)).map(|at| letters[at]))
        .trim_matches('"')
        .into()
}

/// A label is its text. But programs write `7` as `7.0`, and `TRUE` as `True`, so those have one key.
pub fn key(label: &str) -> &str {
    match label.split_once('.') {
        Some((whole, zeros))
            if are_digits(whole.strip_prefix('-').unwrap_or(whole)) && zeros.bytes().all(|it| it == b'0') =>
        {
            whole
        }
        _ => ["true", "false"].into_iter().find(|truth| label.eq_ignore_ascii_case(truth)).unwrap_or(label),
    }
}

/// Text for a CSV file, with an apostrophe before it if a spreadsheet would take it for a formula.
pub fn for_spreadsheet(text: &str) -> Cow<'_, str> {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@']) || text.starts_with(['\t', '\r']);
    if is_formula && !text.parse().is_ok_and(f64::is_finite) {
        format!("'{text}").into()
    } else {
        text.into()
    }
}
