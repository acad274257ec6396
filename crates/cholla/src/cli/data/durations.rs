//! Parquet has no type for durations. Arrow's writers store a bare count, and put its unit in their own copy of the
//! schema, which is a FlatBuffer.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};

/// The key of that schema in a file's metadata.
pub const SCHEMA: &str = "ARROW:schema";

/// The places of entries in the tables of Arrow's `Message.fbs` and `Schema.fbs`.
const MESSAGE_HEADER: usize = 2;
const SCHEMA_FIELDS: usize = 1;
const FIELD_NAME: usize = 0;
const FIELD_KIND: usize = 2;
const FIELD_TYPE: usize = 3;
const DURATION_UNIT: usize = 0;
/// The kind of a field of durations.
const DURATION: u8 = 18;
/// The unit that is meant if none is stated. Seconds are 0, and each next unit is a thousandth of the last.
const MILLISECONDS: u8 = 1;

/// For each column of durations, how many digits of its counts are fractions of a second. Nothing if the schema is damaged.
pub fn decimals(schema: &str) -> Option<BTreeMap<String, u32>> {
    let bytes = BASE64_STANDARD.decode(schema).ok()?;
    // Its length comes first, which all but the oldest writers put behind a mark.
    let message = Flat(bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..)?);
    let header = message.child(message.follow(0)?, MESSAGE_HEADER)?;
    let (fields, mut found) = (message.child(header, SCHEMA_FIELDS)?, BTreeMap::new());
    for nth in 1..=message.count(fields)? {
        let field = message.follow(fields + 4 * nth)?;
        if message.byte(field, FIELD_KIND) == Some(DURATION) {
            let unit = message.byte(message.child(field, FIELD_TYPE)?, DURATION_UNIT).unwrap_or(MILLISECONDS);
            let name = message.text(message.child(field, FIELD_NAME)?)?;
            found.insert(name.into(), *[0, 3, 6, 9].get(usize::from(unit))?);
        }
    }
    Some(found)
}

/// A count as seconds, with every digit.
pub fn in_seconds(count: i64, decimals: u32) -> String {
    let (sign, size, second) = (if count < 0 { "-" } else { "" }, count.unsigned_abs(), 10_u64.pow(decimals));
    let text = format!("{sign}{}.{:02$}", size / second, size % second, decimals as usize);
    text.trim_end_matches('0').trim_end_matches('.').into()
}

/// A FlatBuffer, whose parts are known by where they begin.
struct Flat<'a>(&'a [u8]);

impl Flat<'_> {
    fn bytes<const N: usize>(&self, at: usize) -> Option<[u8; N]> {
        self.0.get(at..)?.first_chunk().copied()
    }

    fn count(&self, at: usize) -> Option<usize> {
        Some(u32::from_le_bytes(self.bytes(at)?) as usize)
    }

    fn follow(&self, at: usize) -> Option<usize> {
        Some(at + self.count(at)?)
    }

    fn text(&self, at: usize) -> Option<&str> {
        str::from_utf8(self.0.get(at + 4..at + 4 + self.count(at)?)?).ok()
    }

    /// Where an entry of a table is, unless it was left out. The table's index has two lengths, and then the entries' offsets.
    fn entry(&self, table: usize, place: usize) -> Option<usize> {
        let index = table.checked_add_signed(-(i32::from_le_bytes(self.bytes(table)?) as isize))?;
        let short = |at| Some(usize::from(u16::from_le_bytes(self.bytes(index + at)?)));
        let (at, length) = (4 + 2 * place, short(0)?);
        short(at).filter(|&offset| at < length && offset > 0).map(|offset| table + offset)
    }

    fn child(&self, table: usize, place: usize) -> Option<usize> {
        self.follow(self.entry(table, place)?)
    }

    fn byte(&self, table: usize, place: usize) -> Option<u8> {
        self.0.get(self.entry(table, place)?).copied()
    }
}
