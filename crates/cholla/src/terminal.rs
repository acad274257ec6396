//! Making text safe to show, in a command's output and in a node's log.

/// Spells out control characters as JSON does. A name may be another analyst's choice, and a terminal would obey them.
pub fn printable(text: &str) -> String {
    let spell = |c: char| if c.is_control() { format!("\\u{:04x}", u32::from(c)) } else { c.into() };
    if text.contains(char::is_control) { text.chars().map(spell).collect() } else { text.into() }
}
