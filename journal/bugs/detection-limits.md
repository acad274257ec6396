# A refusal advised dropping detection limits

**How it showed.** A cell `<1.5` got "remove the row, or make it a gap". With 30% of a real NO2 field censored, that biased the map by +3.6 µmol/m² and doubled its RMSE.

**Fix.** Such a cell is named as a detection limit, in the reader and in uploads, and the refusal advises a number in its place. That study's CRPS chose the number:

| | uncensored | dropped | half the limit | limit / √2 |
|---|---|---|---|---|
| PM10, 24% censored | 2.61 | 3.15 | 2.71 | 2.66 |
| NO2, 30% censored | 1.99 | 4.10 | 4.40 | 2.71 |

It has no figure for limits from above. A censored model, by expectation propagation, got 2.63 and 2.47 at 5 to 15 times the cost, and was not built.

`ND` may also mean "no data", so its refusal names both. A limit that `missing` names stays a gap, with a warning: a refusal would strand the fits that were saved with that option.
R's `as.numeric()` on a frame's text made gaps of such cells with only R's own warning, and is refused.

**Beside it.** `#DIV/0!` in the first column was taken for a comment: refused as one, or passed over if its row had no number. A spreadsheet's errors are now cells like any other.

**Tests.** `tests/clients/test_detection_limits.py`, `crates/table/tests/reading.rs`.

**Found since.** `0.3 U`, which is how many laboratories write a value below its limit, still got "remove the row". So did `ND (0.5)`, `below LOD` and `trace`. A cell that has such a word anywhere is now refused as `ND` is.
