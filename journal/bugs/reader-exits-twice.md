# Sound tables were refused as damaged

**Found** by independent testing.

**How it showed.** In Python and R, large tables often "made their reader crash".

**Cause.** A reader that outgrows its allowance ends, to be started with more. It called `std::process::exit` from the allocator. That runs destructors, which allocated and called it again, and so Rust aborted.

**Fix.** It calls `_exit`. That costs nothing.

**Test.** `tests/bugs/clients/sound_table_crashes_its_reader.py`.
