//! Limits on a Parquet file's schema. The library builds it by recursion, and copies a group's name for each column in
//! the group. So a small file could overflow the stack or fill the memory, and neither can be caught afterwards.

use std::io::{self, Read};

use super::thrift::{BINARY, FALSE, I8, I32, LIST, STRUCT, TRUE, Thrift};

const MOST_COLUMNS: u64 = 65_536;
const DEEPEST: usize = 100;
/// Of a column's name together with those of the groups round it.
const LONGEST_PATH: u64 = 4096;

/// The numbers of fields in Thrift's `FileMetaData` and `SchemaElement`.
const VERSION: i16 = 1;
const SCHEMA: i16 = 2;
const NAME: i16 = 4;
const CHILDREN: i16 = 5;
const LOGICAL_TYPE: i16 = 10;
/// Those of the logical types that have fields of their own.
const DECIMAL: i16 = 5;
const TIME: i16 = 7;
const TIMESTAMP: i16 = 8;
const INTEGER: i16 = 10;
const VARIANT: i16 = 16;
const GEOMETRY: i16 = 17;
const GEOGRAPHY: i16 = 18;

/// Which limit the schema in this `footer` passes, if any.
pub fn excess(footer: impl Read) -> io::Result<Option<String>> {
    let (mut footer, mut before) = (Thrift(footer), 0);
    while let Some((field, kind)) = footer.field(before)? {
        if (field, kind) == (SCHEMA, LIST) {
            return excess_of_schema(&mut footer);
        }
        skip(&mut footer, &[field], kind)?;
        before = field;
    }
    Err(io::ErrorKind::InvalidData.into())
}

/// The schema lists the root, and then each group before its children.
fn excess_of_schema(footer: &mut Thrift<impl Read>) -> io::Result<Option<String>> {
    let (elements, _) = footer.list()?;
    if elements > 1 + MOST_COLUMNS {
        return Ok(Some(format!("more than {MOST_COLUMNS} columns")));
    }
    // For each group round the next element: how many children are still to come, and the length of its path.
    let mut groups: Vec<(i32, u64)> = Vec::new();
    for _ in 0..elements {
        let (mut path, children) = element(footer)?;
        while groups.pop_if(|(left, _)| *left <= 0).is_some() {}
        if let Some((left, above)) = groups.last_mut() {
            *left -= 1;
            path += *above;
        }
        if groups.len() > DEEPEST {
            return Ok(Some(format!("a column that is nested more than {DEEPEST} deep")));
        } else if path > LONGEST_PATH {
            return Ok(Some(format!("a column whose name is longer than {LONGEST_PATH} bytes")));
        }
        if i64::from(children) > elements as i64 || children < 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        groups.push((children, path));
    }
    Ok(None)
}

/// The length of an element's name, and the number of its children.
fn element(footer: &mut Thrift<impl Read>) -> io::Result<(u64, i32)> {
    let (mut before, mut name, mut children) = (0, 0, 0);
    while let Some((field, kind)) = footer.field(before)? {
        match (field, kind) {
            (NAME, BINARY) => name = footer.binary()?,
            (CHILDREN, I32) => children = footer.integer()? as i32,
            _ => skip(footer, &[SCHEMA, field], kind)?,
        }
        before = field;
    }
    Ok((name, children))
}

/// Passes over the field that these `numbers` lead to. The library reads a field that it knows by its number alone. If
/// that had another `kind`, the library would see another schema than this file does.
fn skip(footer: &mut Thrift<impl Read>, numbers: &[i16], kind: u8) -> io::Result<()> {
    let known = match numbers {
        [SCHEMA] => LIST,
        [VERSION] | [SCHEMA, 1..=9] => I32,
        [SCHEMA, LOGICAL_TYPE, within @ ..] => match within {
            [] | [_] | [TIME | TIMESTAMP, 2] | [TIME | TIMESTAMP, 2, _] => STRUCT,
            [DECIMAL, 1 | 2] | [GEOGRAPHY, 2] => I32,
            [TIME | TIMESTAMP, 1] | [INTEGER, 2] => kind.clamp(TRUE, FALSE),
            [INTEGER | VARIANT, 1] => I8,
            [GEOMETRY | GEOGRAPHY, 1] => BINARY,
            _ => return footer.skip(kind),
        },
        _ => return footer.skip(kind),
    };
    if kind != known {
        return Err(io::ErrorKind::InvalidData.into());
    } else if kind != STRUCT {
        return footer.skip(kind);
    }
    let mut before = 0;
    while let Some((field, kind)) = footer.field(before)? {
        skip(footer, &[numbers, &[field]].concat(), kind)?;
        before = field;
    }
    Ok(())
}
