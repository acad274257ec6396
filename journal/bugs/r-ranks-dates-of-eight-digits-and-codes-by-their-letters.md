# R ranks dates of eight digits and codes by their letters

**Found** by the independent testing of the clients.

**How it showed.** `day >= "2024-02-15"` on 20240215, and `state > "4"` on codes, picked the wrong rows. `format(at, "%H") %in% c("7", "8")` picked none.

**Cause.** Such pairs were left to R, which compares their letters.

**Fix.** Numbers are not ranked beside text or compared with a date's text, and digits of unlike widths are not ranked. Text that lacks a column's leading zeros is refused, wherever that column comes from. See [the design](../decisions/terms.md).

**Cost.** Such formulas must be rewritten, as the refusal says.

**Test.** `tests/bugs/clients/r_ranks_dates_of_eight_digits_and_codes_by_their_letters.py`.
