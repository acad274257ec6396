# One reader of tables

> What a table means, written once: codes for gaps, dates, labels and separators.

## The problem

A real OpenAQ file converged to a mean PM2.5 of -191.6, where the truth is 18.2, because its gaps were -999. Of 46 small inputs with the habits of agencies' files
(`tests/files`), ff42fc08 got none right. The rules for cells existed three times, in Rust, Python and R, and [had drifted apart before](../bugs/three-readers.md).
Adding separators, dates, codes and Unicode to each would have tripled the work and the drift.

## Where the rules run

| Option | Why not, or why |
|---|---|
| A library for each language (PyO3, extendr) | R would need a Rust compiler, and a client of a remote cluster a local build. Not tried |
| The clients call the program, as R did for Parquet | a remote client would need the program |
| The node turns a file into a dataset | formulas are Python and R, so the clients need the columns back |
| **The node answers with typed columns, and keeps nothing** | chosen: `POST /v1/tables` |

The price is that a file's unused columns cross the network, and that R sends a file three times (its rows, its sites, the rest), since it learns the uses in steps.
Keeping the file on the node between calls would save that, but needs an owner, an expiry and a story for failover.
Both bodies are a line of JSON and then doubles, and not Arrow, which R cannot read without a large package.
Python keeps PyArrow for Parquet, because folders, GeoParquet and pandas' categories worked before; its columns then go through the same rules as any frame's.

A table is read twice: a census, then the conversion. One pass would have to keep every cell until the last row has told whether `01/02` is in January, or `1,234` above 1.

## The rules, and the guesses that were wrong

- **Codes.** The first idea, "further from the other numbers than their range", fails on the case that matters: concentrations up to 1,500 have a range above 999.
  Quantiles need a sample, and refuse a pressure of 999 in a low. So a usual code is refused if it is over four times as common as all other numbers within about half an octave of it.
  That takes a histogram of 4 kB. It misses a few 999s among many true values near 999, which nothing can tell apart.
- **Codes in no list.** -1 among concentrations was fitted at first, and no list will have 985 or -555. They show by their place: the only negative number of a column, or a repeated greatest one with nothing within a factor of about three.
  A true -1 comes with at least as many zeros and ones. Stations repeat their covariates, so a summit's altitude is a repeated greatest number: only -1 is doubted there.
  A listed code among true values of its size shows as a spike, over twice as common as all numbers within 2% of it. A code that lies among true values and is no commoner than they are cannot be told from them.
- **0,0** needed a word of its own, `0/0`: `--missing 0,0` would have made every zero concentration a gap.
- **`NA`** is R's gap, and Naples. It is a label in a column of regions, where a further row of output harms nothing. In a factor it is refused if all other labels are pairs of capitals.
- **The decimal mark** was first taken from the wanted columns. R asks for the sites and the value in separate calls, so one file then meant two things.
  Now all columns of the file's first 128 kB count, wanted or not.
- **The header** is the row with the most of the names that the model needs. "The first row as wide as the table" fails on spreadsheets, which pad their titles.
- **A row is passed over only if it cannot be a measurement.** A row of totals, or a full row behind a `#`, could be one, so both are refused.
- A stored dataset is still parsed by `geometry`'s strict reader, so it evaluates as it did. An upload passes the same histogram in that reader's one pass.
  Which of its columns are covariates is not known then. Refusing a code in any column would break "other columns are ignored", and looking at each evaluation would change older datasets.
  So the ledger keeps the refusal with the new dataset, for a request that uses the column.
- **The widest header** was to tell the separator. The search among messy files found commas padded with tabs, which that splits at the tabs.

## What it costs

`bench/reading.py` times both versions in turn. These runs shared a machine whose load was 2 to 7 times its cores, and the new program was an incremental build, so they are rough.

| Seconds, ff42fc08 and then this | Rows | Plain CSV | With a factor | Parquet |
|---|---|---|---|---|
| Python, a file (one run) | 1 million | 13.4, 5.2 | 16.0, 8.1 | 9.5, 5.4 |
| Python, a frame (one run) | 1 million | 5.2, 2.0 | 8.7, 4.9 | |
| R, a file (one run) | 1 million | 27.4, 16.3 | 30.1, 12.5 | 36.4, 22.6 |
| R, a frame (one run) | 1 million | 30.8, 17.4 | 22.8, 15.9 | |
| the shell's reading alone (two runs) | 10 million | 12.2 and 12.3, 13.3 and 10.9 | | |
| a plain upload (two runs) | 10 million | 5.2 and 4.8, 5.0 and 4.3 | | |

Frames make a further trip to the node, and gain only because the clients now write the dataset's CSV faster.
I had guessed that a second thread would hide the second pass. It did not: the shell first took 15.8 s against 11.5, and an upload 6.2 against 5.3.
The shell holds all columns anyway, so it now keeps plain numbers and labels from the first pass, and both parsers use `fast-float2`. The two changes were measured only together.

## What a second set of inputs found

Fresh inputs of the same kinds got past the guards in five ways, and each now has a row in `table/tests/reading.rs`, but for the names.

| Input | Was | Now |
|---|---|---|
| three -999 beside one -995 | fitted, since one neighbour excused four codes | one neighbour excuses two large codes |
| -9990, -999000 | fitted | listed as codes |
| `230131`, `31012023` | plain numbers | refused, unless `--dates none` |
| `--lon-lat LATDD,LONGDD` | accepted | refused |
| a last row `Mean of all`; `300 m above sea level` | a row; a factor | refused |

One guard went too far. It took a known noise of 1e20 for a code, though that is the documented way to set a row aside. The noise is now exempt.

## On a machine of its own

Had the new reader, or the split of the numerical crates, slowed anything? Release builds took turns on 32 AMD EPYC cores, with seeds 918271 to 918273 and the commands of [the manual](../runs/results/earlier-figures.md).
e1b8e4ee still lacks the shell's single pass, `fast-float2` and the last moves within crates. The host was shared: the cores waited for it 63, 18 and 39 s in all in the old build's runs, and 30, 119 and 11 s in the new one's.

| Three runs, in order | ff42fc08 | e1b8e4ee |
|---|---|---|
| `medium`, 200,000 sites, first evaluation, core-s | 102.9, 61.8, 67.0 | 63.2, 69.6, 58.8 |
| the next two | 54.6, 50.5; 41.0, 43.2; 44.5, 46.6 | 42.8, 43.2; 47.0, 44.5; 42.2, 39.9 |
| `cities`, first | 64.6, 61.9, 64.5 | 63.0, 63.3, 58.8 |
| the next two | 44.6, 46.7; 45.8, 46.1; 46.3, 45.8 | 45.6, 43.6; 45.8, 46.0; 40.2, 42.2 |
| a fit of 500 sites, s | 1.49, 1.39, 1.36 | 1.69, 2.08, 1.44 |
| a fit of 20,000, s | 3.94, 2.39, 2.72 | 4.00, 6.69, 3.16 |
| its core-s | 41.4, 35.8, 39.5 | 38.5, 41.5, 41.0 |
| 10 million rows, s: shell, plain | 13.5, 14.9, 15.0 | 9.5, 12.7, 13.1 |
| shell, a factor | 29.6, 25.8, 29.3 | 12.4, 14.9, 12.1 |
| shell, Parquet | stopped | 12.2, 16.4, 10.4 |
| HTTP, plain | not reached | 4.0, 5.1, 3.2 |
| HTTP, a factor | not reached | 5.7, 6.5, 4.4 |
| Python, plain | stopped | 9.9, 13.7, 13.2 |
| Python, a factor | not reached | 30.1, 36.2, 22.8 |
| Python, Parquet | not reached | 22.2, stopped, 22.6 |
| R, plain and a factor | stopped | stopped |

Every log-likelihood was the same in both builds, to the last digit. The reading ran as four benchmarks on eight cores each, all stopped after 85 s, which was too little: no frame was reached.

The fits were slower in every pair, so the small one was timed again, and R and Python on a table that both builds could finish. Each had four cores, and the reading 45 s.

| Seconds | ff42fc08 | 926ff327 |
|---|---|---|
| a fit of 500 sites, seeds 640361 to 640368 | 1.43, 1.59, 1.40, 1.49, 1.39, 1.27, 1.38, 1.39 | 1.43, 1.58, 1.35, 1.48, 1.39, 1.32, 1.38, 1.37 |
| 500,000 rows: HTTP, plain | 0.17, 0.19, 0.23 | 0.19, 0.15, 0.17 |
| Python, plain | 2.79, 2.53, 2.53 | 0.54, 0.49, 0.51 |
| R, plain | 7.40, 7.69, 7.86 | 3.67, 3.73 |
| R, a factor | 9.85, 9.65 | 4.44, 4.40 |

So evaluations and the small fit are no slower, and reading is quicker or the same. The fit of 20,000 sites was not timed again. Its worst run was in the round that waited longest for the host, but a slowdown is not ruled out.
