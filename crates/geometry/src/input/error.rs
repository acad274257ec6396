//! Why a file was refused, where, and what to do about it.

use super::records::MAX_COLUMNS;
use super::table::{MAX_BYTES, MAX_FIELD_BYTES, MAX_HEADER_BYTES, MAX_ROWS};

const HEADERS: &str = "`x,y,value`, `x,y,z,value` or `lon,lat,value`";

/// A file that cannot be used. Rows count from 1 below the header, which is row 0.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "each message is the documentation")]
pub enum DataError {
    #[error("the file is empty; it needs a header such as {HEADERS}, then one row for each measurement")]
    Empty,
    #[error("the file has a header but no rows; add one row for each measurement")]
    NoRows,
    #[error(
        "no column is named `{name}` in the header {header:?}; the first line must name the columns, \
         separated by commas, with {HEADERS} and any covariates among them"
    )]
    MissingColumn { name: String, header: String },
    #[error("the new sites need a column `{name}` of {rows} numbers; give every coordinate and covariate")]
    Incomplete { name: String, rows: usize },
    #[error("the ranges or the ratio are out of all proportion to the coordinates; check their units")]
    OutOfScale,
    #[error(
        "the sites surround the globe evenly, so they have no centre at which anisotropy could take east and north; \
         give a `centre` (--centre LON,LAT), or fit one region at a time"
    )]
    NoCentre,
    #[error("the centre must be a longitude from -360 to 360 degrees, and then a latitude from -90 to 90")]
    CentreOffSphere,
    #[error("only sites in longitude and latitude have a centre; drop it")]
    CentreInPlane,
    #[error("only an anisotropic covariance has a centre; add that, or drop the centre")]
    CentreUnused,
    #[error(
        "with replicates, joint draws cannot span times or heights that run so many ranges beyond the data's; draw \
         the new sites near the data apart from the others"
    )]
    TooLongToDraw,
    /// It is counted from 1.
    #[error(
        "new site {row} has the effect of a station of the data, which can be predicted only with up to {most} stations; \
         predict at other sites or with other labels, and validate by whole stations or without folds"
    )]
    LevelOfManyStations { row: usize, most: usize },
    #[error("`{column}` has {levels} levels, and at most {most} can have a nugget each; merge some")]
    TooManyKinds { column: String, levels: usize, most: usize },
    #[error("the model has several nuggets; say which column chooses among them with `nugget_by`")]
    NoKinds,
    #[error(
        "row {row}, column `{column}`: give 1 for the first pollutant or 2 for the second; the data must have rows of it"
    )]
    UnknownPollutant { row: usize, column: String },
    #[error(
        "`{column}` has {levels} levels, but the model has {nuggets} nuggets; give `nugget` for the lowest level, and \
         `nugget2`, `nugget3` and so on for the others in rising order"
    )]
    OtherKinds { column: String, levels: usize, nuggets: usize },
    #[error(
        "joint draws simulate every new site at every new time, and {sites} sites at {times} times are too many for \
         {draws} draws; draw fewer sites, fewer times or less often"
    )]
    TooScatteredToDraw { sites: usize, times: usize, draws: usize },
    #[error("two columns are named `{name}`; rename or remove one")]
    RepeatedColumn { name: String },
    #[error("the header has both `x,y` and `lon,lat`; rename the pair that should not set the distances")]
    TwoGeometries,
    #[error("row {row}, column `{column}`: {text:?} {problem}")]
    Cell { row: usize, column: String, text: String, problem: CellProblem },
    #[error(
        "row {row} has {found} columns but the header has {expected}; fill in what is missing, or \
         put quotes round text that contains a comma"
    )]
    Ragged { row: usize, found: usize, expected: usize },
    #[error(
        "row {row}, column {column}: a quote runs past the end of the line and would swallow the rows \
         below; close the quote, or remove the line break"
    )]
    OpenQuote { row: usize, column: usize },
    #[error(
        "row {row}, column {column} is longer than {MAX_FIELD_BYTES} bytes; shorten it or drop the column"
    )]
    LongField { row: usize, column: usize },
    #[error("row {row} is longer than 1 MiB; check that the file is CSV and that its quotes are closed")]
    LongRow { row: usize },
    #[error("the header has more than {MAX_COLUMNS} columns; drop those that the model does not use")]
    TooManyColumns,
    #[error("the header is longer than {} KiB; shorten the names of the columns", MAX_HEADER_BYTES >> 10)]
    LongHeader,
    #[error("the file has more than {MAX_ROWS} rows; split the region or thin the data")]
    TooManyRows,
    #[error("the file holds more than {} GiB of text; drop the columns that the model does not use", MAX_BYTES >> 30)]
    TooLarge,
    #[error(
        "the file or its gzip stream is damaged or cut short at row {row} ({cause}); compress or copy the file again"
    )]
    Damaged { row: usize, cause: String },
    #[error(
        "row {row} has a zero byte, which is no text. The file is damaged, as by a power cut or an unfinished download, and \
         may have lost rows; copy or export it again"
    )]
    ZeroByte { row: usize },
}

/// What is wrong with one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message is the documentation")]
pub enum CellProblem {
    #[error("is a missing value; fill it in or remove the row")]
    Missing,
    #[error("is not a number; write it like 1.5 or -2e-3, or remove the row")]
    NotANumber,
    #[error(
        "is a detection limit; such rows are needed, since a map without them is biased. Write a number in each such cell: \
         0.7 times the limit for a value below it, and the limit itself for one above"
    )]
    DetectionLimit,
    #[error("is infinite or too large to compute with; correct it, or rescale the column")]
    TooLarge,
    #[error("is too close to zero to measure distances with; round it to 0, or rescale the coordinates")]
    TooSmall,
    #[error("is not a longitude from -360 to 360 degrees; name projected coordinates `x` and `y`")]
    Longitude,
    #[error("is not a latitude from -90 to 90 degrees; check whether `lon` and `lat` are swapped")]
    Latitude,
    #[error("is negative, but this column holds error variances; correct it")]
    Negative,
    #[error("is not a replicate that the data has; name one that it has")]
    UnknownReplicate,
    #[error("has too many digits to be told from other labels; number them from 1")]
    LongLabel,
    #[error(
        "is the same number as a label that is written otherwise; write them alike, or number the replicates from 1"
    )]
    SameNumber,
    #[error("is not in UTF-8; save the file in that encoding")]
    Encoding,
}
