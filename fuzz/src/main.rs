//! Feeds libFuzzer's inputs to the parser that `CHOLLA_PARSER` names. A refusal is fine, and a panic is a find.

#![no_main]

use std::io::{Cursor, Write};
use std::panic::{catch_unwind, set_hook};
use std::sync::{Arc, LazyLock};

use api::{NewEvaluation, NewFit};
use bytes::Bytes;
use geometry::{Dataset, MarkedSites, Marks};

static PARSER: LazyLock<fn(&[u8])> = LazyLock::new(|| match std::env::var("CHOLLA_PARSER").as_deref() {
    Ok("text" | "parquet" | "frame") => table,
    Ok("workbook") => workbook,
    Ok("dataset") => dataset,
    Ok("request") => request,
    other => panic!("CHOLLA_PARSER names no parser: {other:?}"),
});

libfuzzer_sys::fuzz_target!(
    // The default hook aborts even on a library's panic that the reader turns into a refusal.
    init: set_hook(Box::new(|panic| eprintln!("{panic}"))),
    |bytes: &[u8]| catch_unwind(|| PARSER(bytes)).unwrap_or_else(|_| std::process::abort())
);

fn table(bytes: &[u8]) {
    let body = Arc::new(Bytes::copy_from_slice(bytes));
    let mut has_begun = false;
    let outcome = table::wire::answer(body, table::Allowance::new(1 << 20), |_| {
        has_begun = true;
        Ok(())
    });
    assert_eq!(outcome.is_ok(), has_begun, "a refusal must come before the answer: {outcome:?}");
}

/// The question, and then each member's name and content, with zeros between. Checksums would hide any change to a ZIP.
fn workbook(bytes: &[u8]) {
    let (mut pieces, mut archive) =
        (bytes.split(|&byte| byte == 0), zip::ZipWriter::new(Cursor::new(Vec::new())));
    let question = pieces.next().unwrap_or_default();
    let plain = zip::write::SimpleFileOptions::default().compression_method(zip::CompressionMethod::Stored);
    while let Some((name, content)) = pieces.next().zip(pieces.next()) {
        if archive.start_file(String::from_utf8_lossy(name), plain).is_err()
            || archive.write_all(content).is_err()
        {
            return;
        }
    }
    table(&[question, archive.finish().expect("it is written to memory").get_ref()].concat());
}

fn dataset(bytes: &[u8]) {
    let mut screen = table::Screen::default();
    let checked = Dataset::check_each(&bytes, |[x, y, _], numbers, table| {
        let cells = numbers.iter().enumerate().map(|(column, it)| it.ok_or_else(|| table.text(column)));
        screen.add(table.header(), [x, y], cells);
    });
    let Ok(checked) = checked else { return };
    drop(screen.finish(&checked.axes));
    let dataset = Dataset::from_csv(bytes).expect("an upload that was accepted can be read");
    assert_eq!(checked.census.rows, dataset.len());
    let column = |name: &str| Some(name.to_owned());
    for marks in [
        Marks { noise: column("noise"), replicate: column("day"), ..Marks::default() },
        Marks { effects: column("kind"), nugget_by: column("kind"), ..Marks::default() },
    ] {
        for has_time in [false, true] {
            drop(MarkedSites::read(&dataset, &marks, has_time));
        }
    }
}

fn request(bytes: &[u8]) {
    api::Shape::of(bytes);
    if let Ok(evaluation) = serde_json::from_slice::<NewEvaluation>(bytes) {
        drop((evaluation.model(), evaluation.marks()));
    }
    if let Ok(NewFit { optimize: Some(search), .. }) = serde_json::from_slice(bytes) {
        drop((search.model(), search.marks(), search.data.map(|data| data.vetted("data"))));
    }
}
