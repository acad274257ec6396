# A station lost its effect to the last digits of a coordinate

**How it showed.** Under `spacetime`, a fit gives each site an effect. New sites from a file with 15 digits, or from points that had been projected, counted as other sites.
The means at 39 of 40 stations were off, by up to 60 standard errors, and nothing warned.

**Cause.** Effects matched sites by their bits. Panels had a rule of their own, to 13 digits, and only the filter gave its warning. That rule went by the largest coordinate of all, so one remote site widened it without limit.

**Fix** (`geometry/src/marks/matching.rs`). One function moves each new site onto its station, before anything else reads it. Effects, drifts, draws and both methods for panels then compare bits, as they do within the data.
It runs only for a model in which a site has something of its own. Any other prediction is continuous in the coordinates, and its new sites stay as they were given.

| A new site | Is | Warning |
|---|---|---|
| within 1e-9 of the coordinates' size, and 1e-6 of the region's width, with the next station a hundred times as far | that station | none |
| what single precision makes of one station, or the other way round, with no second station as near, unless the rounded table is all whole numbers | that station | yes |
| within 1e-6 of the size, and 1e-4 of the width | another site | yes |

Points in space are compared, so the date line, the poles and -0 need no case of their own. The size and the width are those of the bulk of the stations.

**Options that lost.**

- *Only the station's number, with the new site left where it was.* That is what panels did. Two rows of one station then share the coordinates of the first, and the answer depends on their order.
- *Keeping 13 digits.* That is 0.6 micrometres on the Earth. The inverses of some projections, and shifts of datum, are series that are good to only about a millimetre.
- *Matching all within single precision's reach,* which is metres. With 40 stations under a million cells of 100 m, about every second map would then have a cell that takes a station's effect. Exact agreement in single precision leaves well under a square metre round each.

An [independent review](../runs/review-of-stations-and-screening.md) added the two exceptions. Without them, every site amid two arrays of stations 2 mm apart silently got a station's effect,
and so did sites 20 cm from stations in whole metres, with a warning.

**Left.** Rows of the data itself are still told apart by their bits, since merging them would change the likelihood of stored datasets. A fit warns of those that only rounding tells apart. A hold-out's rows are rows of the data, so they are not moved either.

**Tests.** `numbers/a_station_loses_its_effect_to_the_last_bit_of_a_coordinate`, `test_stations.py`, those in `matching.rs`, and one each in `test_effects.py` and `test_network.py`.

Cost: one pass over the data's rows, and a binary search for each new site.
