//! Parquet files. They are turned into CSV, with every bit of every number, and then read as any other file.

use bytes::Bytes;
use parquet::errors::Result;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::schema::types::Type;

pub fn is_parquet(file: &[u8]) -> bool {
    file.starts_with(b"PAR1")
}

pub struct Parquet(SerializedFileReader<Bytes>);

impl Parquet {
    pub fn open(file: Bytes) -> Result<Self> {
        SerializedFileReader::new(file).map(Self)
    }

    /// The names of the columns that hold one value in each row.
    pub fn header(&self) -> Vec<String> {
        let plain = self.schema().get_fields().iter().filter(|field| field.is_primitive());
        plain.map(|field| field.name().to_owned()).collect()
    }

    /// Those columns of the header that are wanted. The others are not even decompressed.
    pub fn to_csv(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<u8>> {
        let mut fields = self.schema().get_fields().to_vec();
        fields.retain(|field| field.is_primitive() && is_wanted(field.name()));
        let mut csv = csv::Writer::from_writer(Vec::new());
        let unwritable = |error: csv::Error| std::io::Error::from(error);
        csv.write_record(fields.iter().map(|field| field.name())).map_err(unwritable)?;
        let projection = Type::group_type_builder(self.schema().name()).with_fields(fields).build()?;
        for row in self.0.get_row_iter(Some(projection))? {
            csv.write_record(row?.get_column_iter().map(|(_, field)| text(field))).map_err(unwritable)?;
        }
        Ok(csv.into_inner().map_err(csv::IntoInnerError::into_error)?)
    }

    fn schema(&self) -> &Type {
        self.0.metadata().file_metadata().schema()
    }
}

fn text(field: &Field) -> String {
    match field {
        Field::Null | Field::Bytes(_) => String::new(),
        Field::Double(number) => format!("{number:?}"),
        Field::Float(number) => format!("{:?}", f64::from(*number)),
        Field::Float16(number) => format!("{:?}", f64::from(*number)),
        Field::Str(text) => text.replace(['\n', '\r'], " "),
        other => other.to_string(),
    }
}
