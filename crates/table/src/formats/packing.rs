//! Compressed files and archives.

use std::fmt::Display;
use std::io::{BufReader, Read};

use itertools::Itertools;
use zip::ZipArchive;

use crate::error::{excerpt, refused};
use crate::source::Cursor;
use crate::{Error, Options, Result};

/// What the decoder of `xz -9` needs.
const XZ_BYTES: u64 = 66 << 20;

pub enum Packing {
    Plain,
    Gzip,
    Bzip2,
    Xz,
    /// This member of an archive.
    Zip(String),
}

pub struct Packed {
    file: Cursor,
    packing: Packing,
}

impl Packed {
    pub fn new(file: Cursor, packing: Packing) -> Self {
        Self { file, packing }
    }

    pub fn is_a_member(&self) -> bool {
        matches!(self.packing, Packing::Zip(_))
    }

    /// The most that it may unpack to. Tables shrink tenfold or so; a file that shrank far more only wastes time.
    pub fn most_bytes(&self) -> u64 {
        (100 * self.file.size()).max(4 << 30)
    }

    pub fn unpack<T>(&self, read: impl FnOnce(&mut dyn Read) -> Result<T>) -> Result<T> {
        let mut file = BufReader::with_capacity(64 << 10, self.file.clone());
        match &self.packing {
            Packing::Plain => read(&mut file),
            Packing::Gzip => read(&mut flate2::bufread::MultiGzDecoder::new(file)),
            Packing::Bzip2 => read(&mut bzip2::bufread::MultiBzDecoder::new(file)),
            Packing::Xz => {
                read(&mut lzma_rust2::XzReader::new_mem_limit(file, true, (XZ_BYTES >> 10) as u32))
            }
            Packing::Zip(member) => read(&mut archive(&self.file)?.by_name(member).map_err(unreadable)?),
        }
    }
}

pub fn archive(file: &Cursor) -> Result<ZipArchive<BufReader<Cursor>>> {
    ZipArchive::new(BufReader::new(file.clone())).map_err(unreadable)
}

fn unreadable(cause: impl Display) -> Error {
    let cause = excerpt(&cause.to_string(), 200);
    refused(format!(
        "the ZIP archive or Excel workbook cannot be read ({cause}); unpack it, or save it again"
    ))
}

/// The names of an archive's members.
pub fn members(file: &Cursor) -> Result<Vec<String>> {
    let archive = archive(file)?;
    // The library keeps one member of each name, so the entries of the directory are counted by their signatures.
    let directory =
        BufReader::new(file.at(archive.central_directory_start())).bytes().map_while(|it| it.ok());
    if directory.tuple_windows().filter(|it: &(u8, u8, u8, u8)| *it == (b'P', b'K', 1, 2)).count()
        > archive.len()
    {
        return Err(refused("the ZIP archive has two files of one name; pack them under different names"));
    }
    archive.file_names().map(|name| Ok(name.map_err(unreadable)?.into_owned())).collect()
}

/// Those members that may be the table. Notes beside files that are named as tables are not, unless the user says so.
pub fn tables_among(mut members: Vec<String>, options: &Options) -> Vec<String> {
    let is_hidden =
        |name: &str| name.rsplit('/').next().is_some_and(|last| last.is_empty() || last.starts_with('.'));
    members.retain(|name| !is_hidden(name));
    let is_note = |name: &String| {
        let name = name.to_lowercase();
        let file = name.rsplit('/').next().unwrap_or_default();
        let (stem, ending) = file.rsplit_once('.').unwrap_or((file, ""));
        let is_only_that = ["readme", "license", "licence", "licenses", "licences"].contains(&stem);
        match ending {
            "pdf" | "md" | "html" => true,
            "txt" => is_only_that || stem.contains("readme"),
            "" | "rtf" | "rst" | "doc" | "docx" => stem.contains("readme") || stem.contains("licen"),
            _ => stem == "readme",
        }
    };
    if !members.iter().all(is_note) {
        members.retain(|name| !is_note(name) || options.table.as_ref() == Some(name));
    }
    members
}
