//! Every row is read exactly, or the file is refused with the place and a remedy.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use geometry::{CellProblem, DataError, Dataset, MAX_ROWS, MarkedSites, Marks};
use proptest::prelude::*;

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

fn refusal(text: impl AsRef<[u8]>) -> DataError {
    Dataset::from_csv(text.as_ref()).map(|data| data.len()).unwrap_err()
}

#[test]
fn reads_what_spreadsheets_and_r_write() {
    let text =
        "\u{feff}\"value\",\"\", y ,x,note\r\n 1.5 ,\"1\",2,\"3\",\"a, b\"\r\n\r\n-2e-3,\"2\",+4,.5,NA";
    for bytes in [text.as_bytes(), &gzip(text.as_bytes())] {
        let data = Dataset::from_csv(bytes).unwrap();
        assert_eq!(data.values(), [1.5, -2e-3]);
        assert!(data.sites().points().eq([[3.0, 2.0, 0.0], [0.5, 4.0, 0.0]]));
    }
}

#[test]
fn bad_cells_are_named() {
    let cases = [
        ("1,2,NaN", "value", CellProblem::Missing),
        ("NA,2,3", "lon", CellProblem::Missing),
        ("1,,3", "lat", CellProblem::Missing),
        ("1,2,-inf", "value", CellProblem::TooLarge),
        ("1,2,1e200", "value", CellProblem::TooLarge),
        ("1e-200,2,3", "lon", CellProblem::TooSmall),
        ("1,2,\"3,5\"", "value", CellProblem::NotANumber),
        ("400,2,3", "lon", CellProblem::Longitude),
        ("1,90.1,3", "lat", CellProblem::Latitude),
    ];
    for (line, name, expected) in cases {
        let error = refusal(format!("lon,lat,value\n0,0,0\n{line}\n0,0,0\n"));
        assert!(matches!(error, DataError::Cell { problem, .. } if problem == expected), "{error}");
        assert!(error.to_string().starts_with(&format!("row 2, column `{name}`")), "{error}");
    }
}

#[test]
fn bad_shapes_are_named() {
    assert_eq!(refusal(""), DataError::Empty);
    assert_eq!(refusal("x,y,value\n\n"), DataError::NoRows);
    assert_eq!(refusal("x,y,value\n1,2,3\n1,2"), DataError::Ragged { row: 2, found: 2, expected: 3 });
    assert_eq!(refusal("x,y,value\n1,2,3,4"), DataError::Ragged { row: 1, found: 4, expected: 3 });
    assert_eq!(refusal("x,y,value,y\n1,2,3,4"), DataError::RepeatedColumn { name: "y".into() });
    assert_eq!(refusal("x,y,lon,lat,value\n1,2,3,4,5"), DataError::TwoGeometries);
    assert_eq!(refusal("x,y,value,n\n1,2,3,\"a\n4,5,6,b\"\n"), DataError::OpenQuote { row: 1, column: 4 });
    for (header, missing) in [("x;y;value", "x"), ("x,y,z", "value"), ("lon,latitude,value", "lat")] {
        assert!(matches!(refusal(header), DataError::MissingColumn { name, .. } if name == missing));
    }
}

#[test]
fn other_columns_matter_only_when_asked_for() {
    let data = Dataset::from_csv(b"x,y,value,height,age\n1,2,3,4,5\n6,7,8,9,NA\n").unwrap();
    assert_eq!(data.columns(&["height".into()]), Ok(vec![vec![4.0, 9.0]]));
    assert!(matches!(data.columns(&["age".into()]), Err(DataError::Cell { row: 2, .. })));
    assert!(matches!(data.columns(&["depth".into()]), Err(DataError::MissingColumn { .. })));
}

#[test]
fn labels_that_would_merge_are_refused_unless_an_earlier_release_stored_them() {
    let cases: [(&[u8], &[u8], _); 4] = [
        (b"7", b"7.00", None),
        (b"2021.1", b"2021.10", Some(CellProblem::SameNumber)),
        (b"1", b"01", Some(CellProblem::SameNumber)),
        (b"a", b"\xe3", Some(CellProblem::Encoding)),
    ];
    for (first, second, expected) in cases {
        let data =
            Dataset::from_csv(&[b"x,y,value,run\n1,2,3,", first, b"\n4,5,6,", second].concat()).unwrap();
        let problem = |checks_labels| {
            let marks = Marks { replicate: Some("run".into()), checks_labels, ..Marks::default() };
            match MarkedSites::read(&data, &marks, false) {
                Err(DataError::Cell { row: 2, problem, .. }) => Some(problem),
                other => other.map(|_| None).unwrap(),
            }
        };
        assert_eq!((problem(true), problem(false)), (expected, None));
    }
}

#[test]
fn sizes_are_bounded() {
    let bomb = |start: &str, piece: &str, times| {
        refusal([gzip(start.as_bytes()), gzip(piece.repeat(1000).as_bytes()).repeat(times)].concat())
    };
    assert_eq!(bomb("x,y,value", ",", 2), DataError::TooManyColumns);
    assert_eq!(bomb("x,y,value\n1,2,", "0", 5), DataError::LongField { row: 1, column: 3 });
    assert_eq!(bomb("x,y,value\n1,2,3", ",", 10_000), DataError::LongRow { row: 1 });
    assert_eq!(bomb("x,y,value\n1,2,3", "\n", 10_000), DataError::LongRow { row: 2 });
    let rows =
        [gzip(b"x,y,value\n"), gzip("1,2,3\n".repeat(1000).as_bytes()).repeat(MAX_ROWS / 1000 + 1)].concat();
    assert_eq!(Dataset::check(&rows), Err(DataError::TooManyRows));
    assert_eq!(bomb("x,y,value,note\n", &format!("1,2,3,{}\n", "a".repeat(4000)), 1100), DataError::TooLarge);
}

#[test]
fn a_gzip_file_cut_anywhere_is_refused() {
    let whole = gzip(b"x,y,value\n1,2,3\n4,5,6\n7,8,9\n");
    for length in 0..whole.len() {
        refusal(&whole[..length]);
    }
}

proptest! {
    #[test]
    fn arbitrary_bytes_never_panic(start in 0..3usize, bytes: Vec<u8>) {
        let start: &[u8] = [b"".as_slice(), b"\x1f\x8b\x08", b"x,y,value\n"][start];
        let _ = Dataset::from_csv(&[start, &bytes].concat()).map_err(|error| error.to_string());
    }

    #[test]
    fn no_row_is_dropped(lines in prop::collection::vec("([0-9],){3}[a\"]{0,2}|[-0-9,.e\"# ]{0,8}", 0..6)) {
        if let Ok(data) = Dataset::from_csv(format!("x,y,value,note\n{}", lines.join("\n")).as_bytes()) {
            prop_assert_eq!(data.len(), lines.iter().filter(|line| !line.is_empty()).count());
            prop_assert!(data.values().iter().all(|value| value.is_finite()));
        }
    }

    #[test]
    fn a_flipped_bit_in_gzip_changes_no_number(place: prop::sample::Index, bit in 0..8) {
        let mut bytes = gzip(b"x,y,value\n1,2,3\n4,5,6\n");
        *place.get_mut(&mut bytes) ^= 1u8 << bit;
        if let Ok(data) = Dataset::from_csv(&bytes) {
            prop_assert_eq!(data.values(), [3.0, 6.0]);
        }
    }
}

/// CSV files, some of them with their typed forms. It counts how often their text is read.
#[derive(Debug)]
struct InParts(Vec<(String, Option<Vec<u8>>)>, std::sync::atomic::AtomicUsize);

impl geometry::Source for InParts {
    fn parts(&self) -> usize {
        self.0.len()
    }

    fn text(&self, part: usize) -> Box<dyn std::io::BufRead + '_> {
        self.1.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        Box::new(self.0[part].0.as_bytes())
    }

    fn typed(&self, part: usize) -> Option<Box<dyn std::io::BufRead + '_>> {
        Some(Box::new(self.0[part].1.as_deref()?))
    }
}

fn typed_form(source: &dyn geometry::Source) -> Option<Vec<u8>> {
    let parse = |typing: &mut geometry::Typing<_>| {
        Dataset::check_each(source, |_, cells, table| typing.add(table.header(), cells))
    };
    geometry::Typing::witnessed(source, Vec::new, parse).unwrap().1
}

#[test]
fn typed_parts_give_the_same_numbers_and_refusals_as_one_text() {
    use geometry::{MarkedSites, Marks};
    const HEADER: &str = "x,site,y,value,late,noise\n";
    let row = |nth: usize| {
        let (late, noise) =
            (if nth == 29_000 { "NA" } else { " 1e-3 " }, if nth == 21_000 { "-1.50" } else { "2" });
        format!("{},s{},-0.0,{:e},{late},{noise}\n", nth as f64 / 7.0, nth % 5, (nth as f64).sqrt())
    };
    let file = |rows: std::ops::Range<usize>| HEADER.to_owned() + &String::from_iter(rows.map(row));
    let typed = |text: &String| typed_form(&text.as_bytes());
    for (thinning, has_typed) in [(1, [true; 3]), (3, [true; 3]), (3, [false, true, false]), (1, [false; 3])]
    {
        let texts = [0..1, 1..8_193, 8_193..30_000].map(file).into_iter().zip(has_typed);
        let parts = texts.map(|(text, has_typed)| (text.clone(), typed(&text).filter(|_| has_typed)));
        let parts = std::sync::Arc::new(InParts(parts.collect(), 0.into()));
        let ours = Dataset::sample(parts.clone(), thinning).unwrap();
        assert_eq!(parts.1.load(std::sync::atomic::Ordering::Relaxed) == 0, has_typed == [true; 3]);
        let whole = Dataset::sample(std::sync::Arc::new(file(0..30_000).into_bytes()), thinning).unwrap();
        assert_eq!((ours.sites(), ours.values()), (whole.sites(), whole.values()));
        for name in ["late", "noise", "site", "none"].map(|name| [name.to_owned()]) {
            assert_eq!(ours.columns(&name), whole.columns(&name));
        }
        for marks in [
            Marks { noise: Some("noise".into()), ..Marks::default() },
            Marks { effects: Some("site".into()), ..Marks::default() },
        ] {
            let levels =
                |dataset| MarkedSites::read(dataset, &marks, false).map(|marked| marked.levels().of_row);
            assert_eq!(levels(&ours), levels(&whole));
        }
    }
}

/// One reading of this file has a bit flipped in each of its numbers.
#[derive(Debug)]
struct FlippedOnce {
    nth: usize,
    readings: std::sync::atomic::AtomicUsize,
}

impl geometry::Source for FlippedOnce {
    fn text(&self, _: usize) -> Box<dyn std::io::BufRead + '_> {
        let is_hit = self.readings.fetch_add(1, std::sync::atomic::Ordering::Relaxed) == self.nth;
        Box::new(
            if is_hit { "x,y,value,height\n0,3,2,5\n" } else { "x,y,value,height\n1,2,3,4\n" }.as_bytes(),
        )
    }
}

#[test]
fn a_bit_that_flips_while_a_file_is_read_changes_no_number() {
    for nth in 0..12 {
        let dataset = Dataset::read(std::sync::Arc::new(FlippedOnce { nth, readings: 0.into() })).unwrap();
        assert_eq!((dataset.sites().point(0), dataset.values()), ([1.0, 2.0, 0.0], &[3.0][..]));
        assert_eq!(dataset.columns(&["height".into()]), Ok(vec![vec![4.0]]));
    }
}

/// The first two readings are those of the parse and its witness, in either order.
#[test]
fn a_bit_that_flips_while_a_typed_form_is_made_changes_no_number() {
    let form = |nth| typed_form(&FlippedOnce { nth, readings: 0.into() }).expect("it has one");
    for nth in [0, 1].repeat(20) {
        assert_eq!(form(nth), form(usize::MAX));
    }
}
