//! Parquet files. They are turned into CSV, with every bit of every number, and then read as any other file.

use bytes::Bytes;
use itertools::izip;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type as Physical};
use parquet::errors::Result;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::schema::types::{Type, TypePtr};

use super::durations;
use super::labels::Storage;
use super::lines::on_one_line;
use crate::cli::output::note;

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

    pub fn storage(&self, name: &str) -> Storage {
        let mut fields = self.schema().get_fields().iter();
        let Some(field) = fields.find(|field| field.is_primitive() && field.name() == name) else {
            return Storage::Other;
        };
        let about = field.get_basic_info();
        match (field.get_physical_type(), about.logical_type_ref(), about.converted_type()) {
            (.., ConvertedType::DECIMAL) => Storage::Exact,
            (Physical::FLOAT | Physical::DOUBLE, ..) | (_, Some(LogicalType::Float16), _) => Storage::Rounded,
            (Physical::BYTE_ARRAY | Physical::FIXED_LEN_BYTE_ARRAY, ..) => Storage::Text,
            (_, Some(LogicalType::Integer(_)), _)
            | (Physical::INT32 | Physical::INT64, None, ConvertedType::NONE) => Storage::Exact,
            _ => Storage::Other,
        }
    }

    /// Those columns of the header that are wanted. The others are not even decompressed.
    pub fn to_csv(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<u8>> {
        let mut fields = self.schema().get_fields().to_vec();
        fields.retain(|field| field.is_primitive() && is_wanted(field.name()));
        let decimals = self.decimals_of_durations(&fields);
        let mut csv = csv::Writer::from_writer(Vec::new());
        let unwritable = |error: csv::Error| std::io::Error::from(error);
        csv.write_record(fields.iter().map(|field| field.name())).map_err(unwritable)?;
        let projection =
            Type::group_type_builder(self.schema().name()).with_fields(fields.clone()).build()?;
        for row in self.0.get_row_iter(Some(projection))? {
            let row = row?;
            let cells = izip!(row.get_column_iter(), &fields, &decimals);
            csv.write_record(cells.map(|((_, cell), field, decimals)| match (cell, *decimals) {
                (&Field::Long(count), Some(decimals)) => durations::in_seconds(count, decimals),
                _ => text(cell, field.get_basic_info().logical_type_ref()),
            }))
            .map_err(unwritable)?;
        }
        Ok(csv.into_inner().map_err(csv::IntoInnerError::into_error)?)
    }

    /// Each file counts its durations in a unit of its own, so they are all read in seconds.
    fn decimals_of_durations(&self, fields: &[TypePtr]) -> Vec<Option<u32>> {
        let mut about = self.0.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let schema = about.find(|it| it.key == durations::SCHEMA).and_then(|it| it.value.as_deref());
        let known = schema.and_then(durations::decimals).unwrap_or_default();
        for name in fields.iter().map(|field| field.name()).filter(|&name| known.contains_key(name)) {
            note(format_args!("`{name}` holds durations, which are read in seconds"));
        }
        fields.iter().map(|field| known.get(field.name()).copied()).collect()
    }

    fn schema(&self) -> &Type {
        self.0.metadata().file_metadata().schema()
    }
}

fn text(cell: &Field, kind: Option<&LogicalType>) -> String {
    match (cell, kind) {
        (Field::Null, _) => String::new(),
        (Field::Double(number), _) => format!("{number:?}"),
        (Field::Float(number), _) => format!("{:?}", f64::from(*number)),
        (Field::Float16(number), _) => format!("{:?}", f64::from(*number)),
        (Field::Str(text), _) => on_one_line(text),
        (Field::Bytes(bytes), Some(LogicalType::Uuid)) if bytes.len() == 16 => {
            [0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hexadecimal(&bytes.data()[part])).join("-")
        }
        // Some programs store text as plain bytes.
        (Field::Bytes(bytes), _) => match str::from_utf8(bytes.data()) {
            Ok(text) if !text.contains(char::is_control) => text.into(),
            _ => format!("0x{}", hexadecimal(bytes.data())),
        },
        // The library knows moments and times only down to microseconds, and would give a count that passes for a measurement.
        (&Field::Long(nanos), Some(LogicalType::Timestamp(moment))) if moment.unit == TimeUnit::NANOS => {
            let rough = Field::TimestampMicros(nanos.div_euclid(1000)).to_string();
            rough.replace(" +", &format!("{:03} +", nanos.rem_euclid(1000)))
        }
        (&Field::Long(nanos), Some(LogicalType::Time(clock))) if clock.unit == TimeUnit::NANOS => {
            format!("{}{:03}", Field::TimeMicros(nanos.div_euclid(1000)), nanos.rem_euclid(1000))
        }
        (other, _) => other.to_string(),
    }
}

fn hexadecimal(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
