//! The user's file, and the flags that say how to read it. The crate `table` has the rules.

mod walk;

use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use api::{Error, invalid};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use table::{
    Allowance, Dates, Decimal, Holds, Interface, Levels, Padded, Request, Source, Spelling, Storage, Table,
};

use self::walk::Closed;
pub use self::walk::files_named_by;
use super::outgoing::{MOST_HELD, Outgoing, Unchanged};
use crate::cli::cannot;
use crate::cli::output::{count, note};

/// The answers to what a file leaves open. A refusal names the one that is needed.
#[derive(clap::Args, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FileOptions {
    /// Cells that are gaps, such as -999, or 0/0 for sites at 0,0; `none` if the other usual codes are meant
    #[arg(long, value_name = "CODE,...", value_delimiter = ',', allow_hyphen_values = true)]
    missing: Vec<String>,

    /// The encoding of a text file, such as windows-1252 [default: UTF-8]
    #[arg(long, value_name = "NAME")]
    encoding: Option<String>,

    /// The order of a date's parts, where the file does not tell; `none` if 20230131 is a plain number
    #[arg(long, value_name = "dmy|mdy|ymd|none")]
    pub dates: Option<Dates>,

    /// The decimal mark, where the file does not tell
    #[arg(long, value_name = "point|comma")]
    decimal: Option<Decimal>,

    /// Which sheet of a workbook, or which file of a ZIP archive, if it has several
    #[arg(long = "table", value_name = "NAME")]
    table: Option<String>,

    /// Whether labels such as `Urban` and `urban` are two or one
    #[arg(long = "spelling", value_name = "keep|ignore")]
    spelling: Option<Spelling>,

    /// Takes a covariate's digits with leading zeros, such as 06, for numbers
    #[arg(long, value_name = "numbers")]
    #[serde(skip_serializing_if = "Option::is_none")]
    padded: Option<Padded>,
}

impl FileOptions {
    /// For cells typed in a flag. Only their dates are in the order of the file's.
    pub fn as_typed(&self) -> Self {
        let missing = vec!["none".into()];
        Self { missing, dates: self.dates, decimal: Some(table::Decimal::Point), ..Self::default() }
    }

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// These flags, with what they leave open taken from `earlier`.
    pub fn or(self, earlier: Self) -> Self {
        Self {
            missing: if self.missing.is_empty() { earlier.missing } else { self.missing },
            encoding: self.encoding.or(earlier.encoding),
            dates: self.dates.or(earlier.dates),
            decimal: self.decimal.or(earlier.decimal),
            table: self.table.or(earlier.table),
            spelling: self.spelling.or(earlier.spelling),
            padded: self.padded.or(earlier.padded),
        }
    }
}

pub struct File {
    /// Nothing if it is several files.
    source: Option<Arc<dyn Source>>,
    pub table: Table,
}

impl File {
    /// Of a file, a folder or a glob. The names that are `expected` help to find its header.
    pub fn open(path: &Path, expected: &[String], options: &FileOptions) -> Result<Self, Error> {
        let FileOptions { missing, encoding, dates, decimal, table, spelling, padded } = options.clone();
        let options = table::Options { missing, encoding, dates, decimal, table, spelling, padded };
        let (source, table) = match files_named_by(path)? {
            None => {
                let source = open(path)?;
                (
                    Some(source.clone()),
                    Table::open(source, expected, options, Interface::Shell, Allowance::unlimited()),
                )
            }
            Some(paths) => {
                note(format_args!("Reading {}", count(paths.len() as u64, "file")));
                let files = paths.iter().map(|path| Ok((path.display().to_string(), one_of_many(path)?)));
                let files = files.collect::<Result<_, Error>>()?;
                (None, Table::open_many(files, expected, options, Interface::Shell, Allowance::unlimited()))
            }
        };
        Ok(Self { source, table: table.map_err(invalid)? })
    }

    /// The names in a flag's list. It was cut at every comma, so pieces that are no columns by themselves are joined again.
    pub fn names(&self, mut pieces: &[String]) -> Vec<String> {
        let has = |name: &str| self.table.header().iter().any(|column| column == name.trim());
        let mut names = Vec::new();
        while !pieces.is_empty() {
            let is_one =
                |&count: &usize| has(&pieces[..count].join(",")) && !pieces[..count].iter().all(|it| has(it));
            let (name, rest) = pieces.split_at((2..=pieces.len()).rfind(is_one).unwrap_or(1));
            names.push(name.join(",").trim().into());
            pieces = rest;
        }
        names
    }

    pub fn read(&self, request: &Request) -> Result<Vec<Cells>, Error> {
        let columns = self.table.collect(request).map_err(invalid)?;
        for column in request.columns.iter().filter(|it| self.table.storage(&it.name) == Ok(Storage::Seconds))
        {
            note(format_args!("`{}` holds durations, which are read in seconds", column.name));
        }
        Ok(columns.into_iter().map(|(holds, numbers)| Cells { holds, numbers }).collect())
    }

    /// All of it, if the cluster would find the same header in it, and the same numbers or none.
    pub fn as_it_is(&self) -> Option<Outgoing> {
        let source = self.source.clone()?;
        let text = std::io::BufReader::new(table::Cursor::new(source.clone(), 0));
        let is_plain = geometry::Table::open(text).ok()?.header() == self.table.header();
        (is_plain && self.table.options().decimal.is_none()).then(|| Outgoing::new(source).ok())?
    }
}

fn open(path: &Path) -> Result<Arc<dyn Source>, Error> {
    let open = || -> std::io::Result<Arc<dyn Source>> {
        let (mut file, mut bytes) = (std::fs::File::open(path)?, Vec::new());
        match file.metadata()? {
            about if about.is_file() && about.len() > MOST_HELD => {
                return Ok(Arc::new(Unchanged { file, about }));
            }
            about if about.is_file() => return Ok(Arc::new(file)),
            _ => {}
        }
        // A pipe cannot be read twice.
        file.read_to_end(&mut bytes)?;
        Ok(Arc::new(Bytes::from(bytes)))
    };
    open().map_err(cannot(format!("read {}", path.display())))
}

fn one_of_many(path: &Path) -> Result<Arc<dyn Source>, Error> {
    match path.metadata() {
        Ok(about) if about.is_file() => Ok(Arc::new(Closed { path: path.into(), about })),
        _ => open(path),
    }
}

/// A column that has been read.
pub struct Cells {
    pub holds: Holds,
    /// One for each row, with NaN for a gap.
    pub numbers: Vec<f64>,
}

impl Cells {
    /// Of a column that was read for its labels.
    pub fn labels(&self) -> &Levels {
        let Holds::Labels(labels) = &self.holds else { unreachable!("its use demands labels") };
        &labels.levels
    }

    /// Those of its labels that some row still has. Nothing unless it holds labels.
    pub fn levels_in_use(&self) -> Option<Levels> {
        let Holds::Labels(labels) = &self.holds else { return None };
        let mut is_used = vec![false; labels.rows.len()];
        self.numbers.iter().for_each(|&code| is_used[code as usize] = true);
        let used = labels.levels.spellings.iter().zip(is_used).filter(|(_, is_used)| *is_used);
        Some(Levels { spellings: used.map(|(label, _)| label.clone()).collect(), ..labels.levels })
    }
}
