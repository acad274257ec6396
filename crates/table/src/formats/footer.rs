//! Limits on a Parquet file's schema. The library builds it by recursion, and copies a group's name for each column in
//! the group. So a small file could overflow the stack or fill the memory, and neither can be caught afterwards.

use std::io::{self, Read};

use super::thrift::{BINARY, I32, LIST, Thrift};

const MOST_COLUMNS: u64 = 65_536;
const DEEPEST: usize = 100;
/// Of a column's name together with those of the groups round it.
const LONGEST_PATH: u64 = 4096;

/// The numbers of fields in Thrift's `FileMetaData` and `SchemaElement`.
const SCHEMA: i16 = 2;
const NAME: i16 = 4;
const CHILDREN: i16 = 5;

/// Which limit the schema in this `footer` passes, if any.
pub fn excess(footer: impl Read) -> io::Result<Option<String>> {
    let (mut footer, mut before) = (Thrift(footer), 0);
    while let Some((field, kind)) = footer.field(before)? {
        if (field, kind) == (SCHEMA, LIST) {
            return excess_of_schema(&mut footer);
        }
        footer.skip(kind)?;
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
            (NAME | CHILDREN, _) => return Err(io::ErrorKind::InvalidData.into()),
            _ => footer.skip(kind)?,
        }
        before = field;
    }
    Ok((name, children))
}
