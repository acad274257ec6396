//! The columns that a partitioned Parquet table keeps in the names of its folders, as in `year=2024/0.parquet`.

use percent_encoding::percent_decode_str;

/// What Hive, Spark and Arrow write for a gap.
const GAP: &str = "__HIVE_DEFAULT_PARTITION__";

/// The name of each such column on a file's path, with the one cell that all its rows have. The innermost comes first.
pub fn on_path(path: &str) -> impl Iterator<Item = (String, String)> {
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let pairs = path.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
    pairs.map(move |(name, cell)| (decoded(name), decoded(if cell == GAP { "" } else { cell })))
}
