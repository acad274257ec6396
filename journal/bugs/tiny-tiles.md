# Tiles of one or two sites took more than they reserved

**How it showed.** 280 sites in tiles of one were admitted, stopped at the ceiling and restarted five times, and could then be refused as `too_large`. Found by the siege (`tests/test_siege.py`).

**The cause.** The forecast counted a tile's padded entries, 8 KiB, but not the 3 to 4 KiB of the allocator's rounding, the summary and the engine's tables. It
also counted vectors without their padding.

**The fix.** It counts both (`tiled/forecast.rs`). That evaluation now grows by 436 MiB, and reserves 494. The siege sends tiles of one again.

**Test.** `test_the_largest_evaluation_in_tiny_tiles_that_is_admitted_has_the_memory_that_it_needs`.

Cost: all double reserves 3.5% more with tiles of 128, and 0.2% more with tiles of 512.
