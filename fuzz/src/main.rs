//! Feeds libFuzzer's inputs to the parser that `CHOLLA_PARSER` names. A refusal is fine, and a panic is a find.

#![no_main]

use std::panic::{catch_unwind, set_hook};
use std::sync::{Arc, LazyLock};

use api::{NewEvaluation, NewFit};
use bytes::Bytes;
use geometry::{Dataset, MarkedSites, Marks};

static PARSER: LazyLock<fn(&[u8])> = LazyLock::new(|| match std::env::var("CHOLLA_PARSER").as_deref() {
    Ok("text" | "parquet" | "workbook" | "frame") => table,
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

fn dataset(bytes: &[u8]) {
    let (checked, read) = (Dataset::check(&bytes), Dataset::from_csv(bytes));
    let Ok(census) = checked else { return };
    let dataset = read.expect("an upload that was accepted can be read");
    assert_eq!(census.rows as usize, dataset.len());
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
