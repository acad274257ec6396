# Formulas compared dates as text

**Found** by independent testing of the clients.

**How it showed.** `day >= "2024-02-15"` went by the letters of `31.01.2024`. In R, `<=` lost that day from Parquet, and `format(day, "%m")` failed.

**Cause.** A formula gets a file's dates as text, so that it can parse or slice them.

**Fix.** Where a formula only compares them with dates, or in R formats them, they become moments. Any other ranking of such text is refused unless its letters rank as the dates do. Making them moments everywhere would have broken `day.str[:4]` and `as.Date(day, format)`.

**Test.** `tests/bugs/clients/a_files_dates_are_compared_as_text.py`, `tests/bugs/clients/r_computes_with_parquets_moments_as_text.py`.

Independent testing of the fix found one more case, which is mended too: `tests/bugs/clients/dates_that_are_also_replicates_are_compared_as_text.py`.

A second round of independent testing found two more.

- `at > "2024-02-15T12:00:00Z"` was refused though the file spelt its moments just so, and the third argument of `between` was taken for a date. Text of one spelling and one offset may now be ranked. A moment of another offset, which `>=` and `<` ranked by its letters, is refused: `tests/bugs/clients/iso_moments_can_no_longer_be_compared.py`.
- Beside a `POSIXct`, R read the text itself, and dropped all from a `T` on. Moments with a zone now go through the reader, and the others get a space for the `T`. Text that R would still not read whole is refused, as when the formula also slices it: `tests/bugs/clients/r_drops_the_hours_of_iso_moments_beside_a_posixct.py`.
