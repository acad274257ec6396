# Counting the effects of stored stations panicked, or went by the wrong limit

**Found by** the independent testing of the core. Both take 80,000 rows or more that merge into fewer stations than that, and no fault.

| How it showed | Cause | Fix | Test in `tests/bugs` |
|---|---|---|---|
| With `slopes`, any gang failed as `internal` | `unsuited_to` counted the knots on a thread of the async runtime, and waited there for the other members | It runs on a thread for scans, within `reading` | `hangs/slopes_at_repeated_sites_panic_on_a_gang_from_80000_rows` |
| `predict_at` with 501 to 1,000 stations' effects was refused | The count ran before the new sites were attached, so it joined the effects to the noise | It goes by the request's `places` | `numbers/a_map_at_stations_with_effects_is_refused_from_80000_rows` |

**Cost.** A run on stored stations takes one more turn among its owner's scans.
