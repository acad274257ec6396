//! What the program that wrote a file noted of its columns, beyond Parquet's own types.

use arrow_schema::Schema;
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use serde::Deserialize;

/// The types that the columns had in that program, if it says.
pub fn written_schema(about: &ArrowReaderMetadata) -> Option<Schema> {
    let encoded = note(about, ARROW_SCHEMA_META_KEY)?;
    arrow_ipc::convert::try_schema_from_ipc_buffer(&BASE64_STANDARD.decode(encoded).ok()?).ok()
}

fn note<'a>(about: &'a ArrowReaderMetadata, key: &str) -> Option<&'a str> {
    let pairs = about.metadata().file_metadata().key_value_metadata()?;
    pairs.iter().rfind(|pair| pair.key == key)?.value.as_deref()
}

/// What pandas notes of a frame's columns, even of those that are now in the names of folders.
pub fn of_pandas(about: &ArrowReaderMetadata) -> Vec<PandasColumn> {
    let frame = note(about, "pandas").and_then(|json| serde_json::from_str::<Pandas>(json).ok());
    frame.map(|it| it.columns).unwrap_or_default()
}

#[derive(Deserialize)]
struct Pandas {
    columns: Vec<PandasColumn>,
}

#[derive(Deserialize)]
pub struct PandasColumn {
    pub field_name: Option<String>,
    pandas_type: String,
    numpy_type: String,
    #[serde(default)]
    metadata: serde_json::Value,
}

impl PandasColumn {
    pub fn is_text(&self) -> bool {
        ["unicode", "bytes"].contains(&&*self.pandas_type)
            || self.numpy_type.trim_start_matches("large_").starts_with("str")
    }

    /// Whether its categories are ordered, if it has any.
    pub fn categories(&self) -> Option<bool> {
        let is_ordered = self.metadata["ordered"] == true;
        (is_ordered || self.pandas_type == "categorical").then_some(is_ordered)
    }
}
