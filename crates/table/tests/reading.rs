//! The reader from outside: seeded properties, and then the cases that each rule exists for.

use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use cholla_table::{
    Allowance, Dates, Decimal, Error, Holds, Interface, Options, Request, Result, Table, Use, Wanted,
};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn open(bytes: impl Into<Vec<u8>>, options: Options, allowance: Allowance) -> Result<Table> {
    Table::open(Arc::new(Bytes::from(bytes.into())), &["c".into()], options, Interface::Shell, allowance)
}

fn read(
    bytes: impl Into<Vec<u8>>,
    columns: &[(&str, Use)],
    options: Options,
) -> Result<Vec<(Holds, Vec<f64>)>> {
    let columns = columns.iter().map(|&(name, role)| Wanted::new(name, role)).collect();
    let (table, request) =
        (open(bytes, options, Allowance::unlimited())?, Request { columns, ..Request::default() });
    let reading = table.survey(&request)?;
    let (in_parts, at_once) = (reading.collect()?, table.collect(&request)?);
    let bits = |number: &f64| number.to_bits();
    assert!(at_once.iter().flat_map(|it| &it.1).map(bits).eq(in_parts.iter().flatten().map(bits)));
    Ok(at_once)
}

/// One column, from its cells with bars between them. A gap comes back as -1.
fn column(cells: &str, role: Use, options: Options) -> Result<Vec<f64>> {
    let text = cells.split('|').fold("x;c\n".to_owned(), |text, cell| format!("{text}1;{cell}\n"));
    let numbers = read(text, &[("c", role)], options)?.remove(0).1;
    Ok(numbers.into_iter().map(|it| if it.is_nan() { -1.0 } else { it }).collect())
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: Result<T>, words: &str) {
    assert!(
        matches!(&outcome, Err(Error::Refused(message)) if message.contains(words)),
        "{words}: {outcome:?}"
    );
}

fn gzipped(bytes: &[u8]) -> Vec<u8> {
    let mut packer = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    packer.write_all(bytes).unwrap();
    packer.finish().unwrap()
}

const COLUMNS: [(&str, Use); 4] =
    [("x", Use::Coordinate), ("value", Use::Number), ("when", Use::Time), ("c", Use::Term)];
const LABELS: [&str; 4] = ["6\" pipe", "clay, wet", "sand; dry", "\u{c5}re"];

/// A table's true columns, and its bytes as some program might write them.
fn drawn(random: &mut ChaCha8Rng, rows: usize) -> ([Vec<f64>; 4], Vec<u8>) {
    const FORMS: [&str; 5] =
        ["%FT%TZ", "%Y/%m/%d %T UTC", "%d.%m.%Y %T", "%-m/%-d/%Y %-I:%M:%S %p", "%e %b %Y %T"];
    let (separator, form) = (*b",;\t|".choose(random).unwrap(), FORMS.choose(random).unwrap());
    let (mark, has_offsets) =
        (if separator != b',' && random.random() { "," } else { "." }, random.random_bool(0.3));
    let (mut order, mut truth) = ([0, 1, 2, 3], [const { Vec::new() }; 4]);
    order.shuffle(random);
    let above =
        ["", "Annual means\n\n", "# x and value, by hour\n", "Latitude,51.2\n"].choose(random).unwrap();
    let mut file = csv::WriterBuilder::new().delimiter(separator).from_writer(above.as_bytes().to_vec());
    file.write_record(order.map(|column| COLUMNS[column].0)).unwrap();
    for row in 0..rows {
        // The first day is a 14th, which tells the order of day and month.
        let seconds =
            if row == 0 { 1_700_000_000 } else { random.random_range(-1_000_000_000..4_000_000_000_i64) };
        let moment = chrono::DateTime::from_timestamp(seconds, 0).unwrap();
        let zone = chrono::FixedOffset::east_opt(900 * random.random_range(-48..56)).unwrap();
        let (x, label) = (random.random::<f64>(), random.random_range(0..LABELS.len()));
        let value = if random.random_bool(0.1) { f64::NAN } else { random.random_range(-50.0..50.0) };
        let cells = [
            x.to_string().replace('.', mark),
            value
                .to_string()
                .replace('.', mark)
                .replace("NaN", ["", "NA", "No data", "#N/A"].choose(random).unwrap()),
            if has_offsets {
                moment.with_timezone(&zone).to_string()
            } else {
                moment.format(form).to_string()
            },
            LABELS[label].replace('\u{c5}', ["\u{c5}", "A\u{30a}"].choose(random).unwrap())
                + ["", "\u{a0}"].choose(random).unwrap(),
        ];
        file.write_record(order.map(|column| &cells[column])).unwrap();
        truth
            .iter_mut()
            .zip([x, value, seconds as f64, label as f64])
            .for_each(|(column, it)| column.push(it));
        if random.random_bool(0.05) {
            file.write_record([""; 4]).unwrap();
        }
    }
    let text = String::from_utf8(file.into_inner().unwrap()).unwrap();
    let text = text.replace('\n', ["\n", "\r\n", "\r"].choose(random).unwrap());
    let bytes = match random.random_range(0..4) {
        0 => format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        1 => gzipped(text.as_bytes()),
        _ => text.into_bytes(),
    };
    (truth, bytes)
}

#[test]
fn however_a_table_is_written_every_bit_comes_back() {
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let rows = if seed % 30 == 0 { 20_000 } else { random.random_range(1..40) };
        let (truth, bytes) = drawn(&mut random, rows);
        let found =
            read(bytes, &COLUMNS, Options::default()).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        for ((holds, mut numbers), truth) in found.into_iter().zip(truth) {
            if let Holds::Labels(labels) = holds {
                let place =
                    |code: f64| LABELS.iter().position(|it| *it == labels.levels.spellings[code as usize]);
                numbers = numbers.into_iter().map(|code| place(code).unwrap() as f64).collect();
            }
            assert!(
                numbers.iter().map(|it| it.to_bits()).eq(truth.iter().map(|it| it.to_bits())),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn damage_never_causes_a_panic_or_shows_raw_bytes() {
    for seed in 0..1500 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = if seed % 4 == 0 { parquet() } else { drawn(&mut random, 5).1 };
        for _ in 0..random.random_range(1..4) {
            let (place, any) = (random.random_range(0..bytes.len()), random.random());
            bytes[place] = *[any, b'"', b',', b'\n', b'#', 0].choose(&mut random).unwrap();
        }
        let columns = &COLUMNS[..if seed % 4 == 0 { 2 } else { 4 }];
        match read(bytes, columns, Options::default()) {
            Ok(found) => {
                assert!(found.iter().all(|(_, numbers)| numbers.len() == found[0].1.len()), "seed {seed}")
            }
            Err(error) => assert!(
                !error.to_string().contains(|it: char| it.is_control() || it == '\u{fffd}'),
                "{error}"
            ),
        }
    }
}

#[test]
fn a_code_is_refused_until_it_is_named_however_common_it_is() {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let code = *["-999", "-9999.0", "9999", "-99,9", "99999", "-32768", "9.96921E+36", "-3.4e38"]
            .choose(&mut random)
            .unwrap();
        let (first, share) = (random.random_range(10..100), random.random::<f64>().powi(4));
        let is_code =
            Vec::from_iter((0..100).map(|row| row == first || row > first && random.random_bool(share)));
        let mut cell =
            |&is_code: &bool| if is_code { code.into() } else { random.random_range(0..300).to_string() };
        let cells = Vec::from_iter(is_code.iter().map(&mut cell)).join("|");
        let given = |missing: &str| {
            column(&cells, Use::Number, Options { missing: vec![missing.into()], ..Options::default() })
        };
        assert_refused(given("77777"), &format!("row {}, column `c`: \"{code}\"", first + 1));
        assert!(
            given(&code.replace(',', ".")).unwrap().iter().map(|&it| it == -1.0).eq(is_code),
            "seed {seed}"
        );
        assert!(!given("none").unwrap().contains(&-1.0));
    }
}

#[test]
fn cells_that_leave_no_doubt_are_read() {
    let cases: &[(&str, Use, &[f64])] = &[
        (
            "1013|999|999|1002|985|1020|990",
            Use::Number,
            &[1013.0, 999.0, 999.0, 1002.0, 985.0, 1020.0, 990.0],
        ),
        ("-1|0|0|1|2|3|4|5|6", Use::Number, &[-1.0, 0.0, 0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0]),
        ("-1|1|-1|-1", Use::Term, &[-1.0, 1.0, -1.0, -1.0]),
        ("-1|4|9|14|19|24|29|34", Use::Coordinate, &[-1.0, 4.0, 9.0, 14.0, 19.0, 24.0, 29.0, 34.0]),
        ("-3|2|3|4|5|6|7|800|800|800", Use::Term, &[-3.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 800.0, 800.0, 800.0]),
        ("1|2|1e20", Use::Noise, &[1.0, 2.0, 1e20]),
        ("1.234,5|1.234|\u{2212}2", Use::Number, &[1234.5, 1234.0, -2.0]),
        ("1,234.5|1,234|missing", Use::Term, &[1234.5, 1234.0, -1.0]),
        ("1970-01-01 24:00|19700103|1970-01-01T01:00", Use::Time, &[86_400.0, 172_800.0, 3600.0]),
        ("1/1/1970 12:30 AM|Jan 1, 1970 12:00 pm", Use::Time, &[1800.0, 43_200.0]),
        ("1700000000|2023", Use::Time, &[1.7e9, 2023.0]),
        ("2024-02-27|27.02.2024|2024-02-27T00:00Z|2024-02-28", Use::Replicate, &[0.0, 0.0, 0.0, 1.0]),
        ("10|9|b|None|NULL|NA", Use::Factor, &[1.0, 0.0, 3.0, 2.0, -1.0, -1.0]),
        ("2024-02-27_24|2024-02-28_0|1/2/24|01/02/24", Use::Factor, &[1.0, 2.0, 0.0, 0.0]),
        ("1a|2a|3a", Use::Term, &[0.0, 1.0, 2.0]),
    ];
    for &(cells, role, right) in cases {
        assert_eq!(column(cells, role, Options::default()).as_deref(), Ok(right), "{cells}");
    }
}

#[test]
fn cells_in_doubt_are_refused_with_what_settles_them() {
    for (cells, role, words) in [
        ("1,234|987", Use::Number, "--decimal comma"),
        ("1.234|987|2.500", Use::Number, "--decimal point"),
        ("1,5|2.5", Use::Number, "one decimal mark"),
        ("1|-|3", Use::Number, "--missing -"),
        ("01/02/2024|03/02/2024", Use::Time, "--dates dmy"),
        ("13/02/2024|02/13/2024", Use::Time, "another order than row 1"),
        ("13/02/24", Use::Time, "--dates dmy"),
        ("2023013123|2023013124", Use::Time, "--dates ymd"),
        ("20230227|20230228|20230229", Use::Time, "row 3"),
        ("2023-01-01 10:00+01:00|2023-01-01 11:00", Use::Time, "names no time zone"),
        ("2023-01-01 10:00 CET", Use::Time, "+01:00"),
        ("10:00", Use::Time, "--time DATE,TIME"),
        ("urban|urban.", Use::Factor, "--spelling ignore"),
        ("Z\u{fc}rich Nord|Zurich-Nord", Use::Factor, "--spelling keep"),
        ("5m|10m|20m", Use::Term, "--factors"),
        ("1\n\n;\n1;?", Use::Number, "row 2 (line 5)"),
        ("1|2|3|4\nTotal;10", Use::Number, "row 5 is named as a total"),
        ("1|2|3|4\nMean of all;10", Use::Number, "row 5 is named as a total"),
        ("1|2|-999|-999|-999|-995", Use::Number, "--missing -999"),
        ("1 m above sea level|2 m above sea level|3 m above sea level", Use::Term, "--factors"),
        ("12|-1|15|9|22|31|18|7|11", Use::Number, "--missing -1"),
        ("0,2|0,7|1,1|-1|2,5|-1|3|4|8", Use::Number, "row 4"),
        ("52|-1|65|49|72|81|78|57|61", Use::Term, "--missing -1"),
        ("0|0|1|1|2|-555|3|4|-555|5|6", Use::Number, "--missing -555"),
        ("12|985|15|9|985|31|18|7|11|985", Use::Number, "--missing 985"),
        ("750|999|820|999|1100|999|1250|999|880|999", Use::Number, "--missing 999"),
        ("1|2|-9990", Use::Number, "--missing -9990"),
        ("230130|230131|230201", Use::Time, "--dates none"),
        ("31012023|01022023", Use::Time, "--dates none"),
        ("1\n# 1;2", Use::Number, "row 2 begins with #"),
    ] {
        assert_refused(column(cells, role, Options::default()), words);
    }
    let dates = |order| {
        column("01/02/70", Use::Time, Options { dates: Some(order), ..Options::default() }).unwrap()[0]
    };
    assert_eq!([Dates::Dmy, Dates::Mdy].map(dates), [31.0 * 86_400.0, 86_400.0]);
    let marked = |mark| {
        column("1,234", Use::Number, Options { decimal: Some(mark), ..Options::default() }).unwrap()[0]
    };
    assert_eq!([Decimal::Point, Decimal::Comma].map(marked), [1234.0, 1.234]);
}

#[test]
fn only_columns_that_are_wanted_tell_the_decimal_mark() {
    let columns = [("c", Use::Number), ("x", Use::Coordinate)];
    let value = |cell, count: usize| {
        read(format!("x;c\n7,5;{cell}\n8,25;2\n"), &columns[..count], Options::default())
    };
    assert_eq!(value("1,234", 2).unwrap()[0].1, [1.234, 2.0]);
    assert_refused(value("1,234", 1), "--decimal");
    assert_refused(value("1.234", 2), "--decimal");
}

#[test]
fn an_unused_column_never_changes_how_a_used_one_is_read() {
    const USED: [&[&str]; 5] =
        [&["7", "12"], &["1.234", "987"], &["1,234", "987"], &["1,5", "2,125"], &["1.5", "2.125"]];
    const UNUSED: [&[&str]; 5] = [&["7.02"], &["2,5", ""], &["1", "0.25"], &["ok", "", "3"], &["2023-01-31"]];
    for seed in 0..2000 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (kinds, unused) =
            ([(); 3].map(|()| USED.choose(random).unwrap()), UNUSED.choose(random).unwrap());
        let mut rows = vec!["x;y;c".to_owned()];
        rows.extend(random.random_bool(0.3).then(|| "m;m;ppb".into()));
        rows.extend((0..6).map(|_| kinds.map(|cells| *cells.choose(random).unwrap()).join(";")));
        let decimal = *[None, Some(Decimal::Point), Some(Decimal::Comma)].choose(random).unwrap();
        let columns = [("x", Use::Coordinate), ("y", Use::Coordinate), ("c", Use::Number)];
        let found =
            |rows: &[String]| read(rows.join("\n"), &columns, Options { decimal, ..Options::default() });
        let (without, is_first) = (found(&rows), random.random());
        for (nth, row) in rows.iter_mut().enumerate() {
            let cell = if nth == 0 { "other" } else { unused.choose(random).unwrap() };
            *row = if is_first { format!("{cell};{row}") } else { format!("{row};{cell}") };
        }
        assert_eq!(found(&rows), without, "seed {seed}");
    }
}

/// With the types that DuckDB writes: integers that have only the older kind of annotation, and an interval.
fn parquet() -> Vec<u8> {
    use parquet::data_type::{FixedLenByteArrayType, Int32Type};
    let schema = "message m { required int32 x (INT_32); required int32 value (UINT_8); required fixed_len_byte_array(12) span (INTERVAL); }";
    let schema = Arc::new(parquet::schema::parser::parse_message_type(schema).unwrap());
    let mut file =
        parquet::file::writer::SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    for nth in 0..3 {
        let mut column = group.next_column().unwrap().unwrap();
        match nth {
            2 => {
                column.typed::<FixedLenByteArrayType>().write_batch(&vec![vec![1; 12].into(); 2], None, None)
            }
            _ => column.typed::<Int32Type>().write_batch(&[7, 200], None, None),
        }
        .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    file.into_inner().unwrap()
}

#[test]
fn the_integers_of_duckdb_are_numbers_and_its_intervals_do_no_harm() {
    let found = read(
        parquet(),
        &[("value", Use::Term), ("x", Use::Factor), ("span", Use::Evident)],
        Options::default(),
    )
    .unwrap();
    assert_eq!(found[0].1, [7.0, 200.0]);
    assert!(matches!(&found[1].0, Holds::Labels(labels) if labels.levels.are_numbers));
}

#[test]
fn a_page_cannot_unpack_to_more_than_was_reserved() {
    // The first page's header follows `PAR1`. Its second field is the size, doubled.
    let mut file = parquet();
    file[7] = 126;
    assert_refused(read(file, &[("x", Use::Number)], Options::default()), "larger than its column");
}

#[test]
fn each_of_several_files_tells_its_own_decimal_mark_and_units() {
    let read = |files: [&'static str; 2], decimal| {
        let files = files.map(|text| {
            (text.len().to_string(), Arc::new(Bytes::from(text)) as Arc<dyn cholla_table::Source>)
        });
        let options = Options { decimal, ..Default::default() };
        let table = Table::open_many(files.into(), &[], options, Interface::Shell, Allowance::unlimited());
        let request = Request { columns: vec![Wanted::new("value", Use::Number)], ..Default::default() };
        table.unwrap().collect(&request).ok().map(|mut columns| columns.remove(0).1)
    };
    assert_eq!(read(["x,value\n1,1.234\n", "x,value\n1,1.5\n"], None), Some(vec![1.234, 1.5]));
    assert_eq!(read(["x;value\n1;1,234\n2;0,5\n", "x;value\n1;1,5\n"], None), Some(vec![1.234, 0.5, 1.5]));
    assert_eq!(read(["x;value\n1;1,234\n", "x;value\n1;1,5\n"], None), None);
    assert_eq!(
        read(["x;value\n1;1,234\n", "x;value\n1;1,5\n"], Some(Decimal::Comma)),
        Some(vec![1.234, 1.5])
    );
    assert_eq!(read(["x,value\n1,1.234\n", "x;value\n1;1,5\n"], None), None);
    let micrograms = "x,y,value\nm,m,\u{b5}g/m\u{b3}\n1,1,2\n";
    assert_eq!(read([micrograms, "x,y,value\nkm,km,\u{3bc}g/m3\n1,1,3\n"], None), Some(vec![2.0, 3.0]));
    assert_eq!(read(["x,y,value\nm,m,mW\n1,1,2\n", "x,y,value\nm,m,MW\n1,1,3\n"], None), None);
    assert_eq!(read([micrograms, "x,y,value\nm,m,mg/m3\n1,1,3\n"], None), None);
}

/// Few digits, grids, stations and planes are where a measurement is likeliest to equal a sum or a mean.
#[test]
fn no_measurement_is_taken_for_a_sum() {
    let columns = [("x", Use::Coordinate), ("y", Use::Coordinate), ("value", Use::Number)];
    for seed in 0..3000 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (across, up) = (random.random_range(2..9), random.random_range(2..9));
        let (step, from) =
            (*[1.0, 0.25, 1000.0, 1.0 / 7.0].choose(random).unwrap(), random.random_range(-3..2));
        let mut cells = Vec::from_iter(0..across * up).repeat(random.random_range(1..4));
        match random.random_range(0..3) {
            0 => cells.shuffle(random),
            1 => cells.sort_unstable(),
            _ => {}
        }
        let (noise, mut text) = (*[1, 3, 30, 300].choose(random).unwrap(), "x,y,value\n".to_owned());
        for cell in cells {
            let [x, y] = [cell % across, cell / across].map(|it| f64::from(it + from));
            let value = x + y + f64::from(random.random_range(0..noise)) / 10.0;
            text += &format!("{},{},{value:.1}\n", x * step, y * step);
        }
        let outcome = read(text, &columns, Options { missing: vec!["none".into()], ..Options::default() });
        assert!(outcome.is_ok(), "seed {seed}: {outcome:?}");
    }
}

#[test]
fn a_last_row_of_means_with_fewer_decimals_is_found_and_its_rows_pass() {
    let columns = [("x", Use::Coordinate), ("y", Use::Coordinate), ("value", Use::Number)];
    let is_found = |&seed: &u64| {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let rows = Vec::from_iter((0..30).map(|_| [(); 3].map(|()| random.random_range(1.0..9.0_f64))));
        let text = String::from_iter(rows.iter().map(|[x, y, value]| format!("{x:.3},{y:.3},{value:.3}\n")));
        let [x, y, value] = [0, 1, 2].map(|column| rows.iter().map(|row| row[column]).sum::<f64>() / 30.0);
        assert!(read(format!("x,y,value\n{text}"), &columns, Options::default()).is_ok(), "seed {seed}");
        read(format!("x,y,value\n{text}{x:.1},{y:.1},{value:.1}\n"), &columns, Options::default()).is_err()
    };
    let found = (0..1000).filter(is_found).count();
    assert!(found > 900, "{found}");
}

#[test]
fn a_zero_byte_is_refused_wherever_it_is_but_in_utf_16() {
    let rows = "1,2,ok\n".repeat(30_000);
    let read = |bytes: Vec<u8>| read(bytes, &[("c", Use::Number)], Options::default());
    for (text, words) in [
        (format!("\0\0x,c,note\n{rows}"), "a zero byte in its first line"),
        (format!("x,c,note\n\0\x001,2,ok\n{rows}"), "line 2 has a zero byte"),
        (format!("x,c,note\n{rows}1,2,o\0k\n"), "line 30002 has a zero byte"),
        (format!("x,c,note\n{rows}# a\0\n"), "line 30002 has a zero byte"),
        (format!("x,c,note\n{rows}{}", "\0".repeat(17 << 20)), "the file has a zero byte"),
    ] {
        assert_refused(read(gzipped(text.as_bytes())), words);
    }
    let wide = "\u{feff}x,c\n1,2\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read(wide).unwrap()[0].1, [2.0]);
}

#[test]
fn a_spreadsheets_error_in_the_first_column_is_no_comment() {
    for error in ["#DIV/0!", "#VALUE!", "#NAME?", "#WERT!"] {
        let text = format!("c,x,note\n1,2,a\n{error},3,b\n{error},{error},c\n");
        let read = |name, options| read(text.clone(), &[(name, Use::Number)], options);
        assert_refused(read("c", Options::default()), "is not a number; mend the spreadsheet's formula");
        let as_gaps = Options { missing: vec![error.into()], ..Options::default() };
        assert_eq!(read("x", as_gaps).unwrap()[0].1.len(), 3);
    }
}
