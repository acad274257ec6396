//! Numbers, with either decimal mark.

use std::io::{Cursor, Write};

use crate::Decimal;

/// What a cell is worth with a decimal point, and with a decimal comma. A [`Decimal`] is the index.
pub type Readings = [Option<f64>; 2];

/// The most bytes in a number that has a decimal comma, or marks between its thousands.
const LONGEST: usize = 96;
/// Between thousands, whichever the decimal mark is.
const SPACERS: [char; 8] = [' ', '\u{a0}', '\u{2007}', '\u{2009}', '\u{2bc}', '\u{202f}', '\'', '\u{2019}'];

pub fn readings(text: &str) -> Readings {
    let mark = text.bytes().position(|byte| matches!(byte, b'.' | b','));
    // Three digits after the only mark may be thousands. Nearly all other cells need no closer look.
    let may_be_grouped = mark.is_some_and(|mark| mark + 4 == text.len());
    match (plain(text.as_bytes()), mark) {
        (Some(number), None) => [Some(number); 2],
        (Some(number), _) if may_be_grouped => [Some(number), with_mark(text, Decimal::Comma)],
        (Some(number), _) => [Some(number), None],
        (None, _)
            if text.starts_with(|it: char| it.is_ascii_digit() || "+-,\u{2212}".contains(it))
                && !text.contains([':', '/']) =>
        {
            [Decimal::Point, Decimal::Comma].map(|mark| with_mark(text, mark))
        }
        (None, _) => [None; 2],
    }
}

fn plain(text: &[u8]) -> Option<f64> {
    fast_float2::parse(text).ok().filter(|number: &f64| !number.is_nan())
}

fn with_mark(text: &str, mark: Decimal) -> Option<f64> {
    let (mark, other) = if mark == Decimal::Point { ('.', ',') } else { (',', '.') };
    let (sign, size) = match text.strip_prefix(['-', '\u{2212}']) {
        Some(size) => ("-", size),
        None => ("+", text.strip_prefix('+').unwrap_or(text)),
    };
    let (whole, fraction) = size.split_once(mark).map_or((size, None), |(whole, rest)| (whole, Some(rest)));
    // With a plain space and no fraction, `1 000` may as well be two numbers, except where decimal commas are the custom.
    let is_spacer = |it| SPACERS.contains(&it) && (it != ' ' || fraction.is_some() || mark == ',');
    let mut groups = whole.split(|it| it == other || is_spacer(it));
    let (first, mut digits) = (groups.next()?, Cursor::new([0; LONGEST]));
    let mut add = |piece: &str| digits.write_all(piece.as_bytes()).ok();
    add(sign).and(add(first))?;
    for group in groups {
        let is_first_sound = first.len() <= 3 && !first.starts_with('0') && are_digits(first);
        add(group).filter(|()| is_first_sound && group.len() == 3 && are_digits(group))?;
    }
    fraction.map_or(Some(()), |fraction| add(".").and(add(fraction)))?;
    plain(&digits.get_ref()[..digits.position() as usize])
}

pub fn are_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// How much a cell of text looks like a measurement.
#[derive(Clone, Copy, PartialEq)]
pub enum Amount {
    /// `1.5` or `1,5`.
    Bare,
    /// `120 m`, `15%` or `<0.5`.
    Qualified,
}

/// The units that are told from the letters of a code such as `3b`, even without a space before them.
const UNITS: [&str; 16] =
    ["m", "km", "cm", "mm", "ft", "mi", "kg", "ha", "hpa", "ppm", "ppb", "mph", "kph", "masl", "deg", "min"];

pub fn amount(text: &str) -> Option<Amount> {
    let rest = text.trim_start_matches(|it| "<>=~\u{2264}\u{2265}$\u{20ac}\u{a3} ".contains(it));
    let (has_prefix, rest) = (rest.len() < text.len(), rest.trim_start_matches(['+', '-', '\u{2212}']));
    let is_figure = |it: char| it.is_ascii_digit() || ".,".contains(it);
    let mut suffix = rest.trim_start_matches(is_figure);
    while let Some(group) = suffix.strip_prefix(SPACERS).filter(|it| it.get(..3).is_some_and(are_digits)) {
        suffix = group.trim_start_matches(is_figure);
    }
    let (figures, unit) = (&rest[..rest.len() - suffix.len()], suffix.trim_start());
    if !figures.contains(|it: char| it.is_ascii_digit()) {
        return None;
    } else if unit.is_empty() {
        let is_marked = figures.contains(',') || figures.matches('.').count() == 1;
        return if has_prefix { Some(Amount::Qualified) } else { is_marked.then_some(Amount::Bare) };
    }
    let is_word = unit.starts_with(char::is_alphabetic);
    let is_unit = unit.starts_with(|it| "%\u{b0}\u{b5}\u{3bc}\u{20ac}$\u{2103}".contains(it))
        || is_word
            && (unit.len() < suffix.len() || unit.contains('/') || UNITS.contains(&&*unit.to_lowercase()));
    // More digits than those of an exponent make it a date or an address.
    let is_short = unit.chars().count() <= 12 && unit.bytes().filter(u8::is_ascii_digit).count() <= 1;
    let is_known = unit.split(' ').next().is_some_and(|word| UNITS.contains(&word));
    (is_unit && (is_short || is_known)).then_some(Amount::Qualified)
}
