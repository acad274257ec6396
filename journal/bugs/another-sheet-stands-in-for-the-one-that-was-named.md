# Another sheet stands in for the one that was named

**Found** independently, by testing the clients and files.

**How it showed.** Ozone was fitted as NO2.

**Cause.** A file's only table was taken under any name.

**Fix.** Only new sites, which inherit the name, may be read so.

**Test.** `tests/bugs/clients/another_sheet_stands_in_for_the_one_that_was_named.py`.
