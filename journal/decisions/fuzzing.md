# Fuzzing the parsers

> LibFuzzer for long runs, and seeded mutations in the tests.

**The problem.** Small files [took nodes down](../bugs/tables-take-nodes-down.md), and the tests' fuzzing knew only plain uploads and short JSON bodies.

| Option | Verdict |
|---|---|
| Seeded mutations against real nodes | Kept for the tests (`tests/test_fuzz.py`). They pass through every layer and need no tool, but are slow and blind |
| libFuzzer, in one process | Kept for long runs (`scripts/fuzz`). It is guided by coverage, but needs `cargo-fuzz` and a C++ compiler |

Both begin from `tests/sound_inputs.py`. At first we mutated a workbook's ZIP, whose checksums then refused any change to the XML. Now the XML is mutated, and zipped afterwards.

libFuzzer, without a sanitizer and with checks for overflow, shortly before 74aa6492:

| Parser | Reads | Minutes of processor time | Inputs |
|---|---|---|---|
| `text` | CSV, compressed or zipped, and several files | 10 | 606,814 |
| `parquet` | Parquet, with our guards on its footer and pages | 11 | 504,986 |
| `workbook` | a workbook's XML | 11 | 374,702 |
| `frame` | a client's frame, and the matching of labels | 11 | 964,013 |
| `dataset` | an upload, its gzip, its screening and its marks | 13 | 1,854,510 |
| `request` | the JSON of an evaluation or a fit | 14 | 13,962,382 |

None panicked, aborted, took over 2 GiB or ran for a minute. That is weak evidence about memory: the inputs were a few kilobytes long, and the [faults](../bugs/readers-wait-and-swell.md) that reading the code found need hundreds.

The seeded mutations found [broken errands](../bugs/broken-errands.md). On a program without its fix, they also find [the short GeoJSON position](../bugs/a-short-geojson-position-crashes-the-shell.md).

On fresh seeds, they ran for over ten minutes each on `?doubles=`, on questions of kriging with regions, on polygons and on errands, and found nothing more. The machine was busy, so that came to only 2,250, 4,500, 2,400 and 75,000 inputs.
