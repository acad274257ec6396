# An independent review of stations, screenings and the precise gradient

It covers the commits from "Parse a large file twice" to "Record the screening's misses and false flags", on real nodes. The machine was very crowded, so times are processor time.

## What broke

| Input | What happened | Now |
|---|---|---|
| Two arrays of stations 2 mm apart, far from each other | All 72 new sites between the stations silently got a station's effect | The next station must be a hundred times as far |
| Stations in whole metres of UTM, and new sites 20 cm north | All were taken for single precision and moved, with a warning | Whole numbers are no sign of that |
| Longitudes in single precision, turned by 360 afterwards | 14 of 16 lost their effects, with a warning | They are matched |
| One station's rows differ in their last bit | The fit silently had twice the stations | It warns. They are still not merged |
| A mountain's echo in 29 of a hill's 30 rows | The hill was flagged and the mountain missed, silently | [Mended](../bugs/faulty-mountain-station.md#the-joint-test), where the other wrong flags are traced too |
| A gradient in double-double, of 2,100 rows at 700 sites | Its refusal spoke only of prediction variances | It names the gradient |

The tests are `test_stations.py` and the last of `test_calibration.py`. Each failed before its change. The refusal's words have none.

## What held

- **Matching,** under `spacetime` and `network`: a unit square, a grid with steps of 1e-7, one array with steps of 2 mm in UTM, longitudes from 0 to 360, the date line and the poles. A network of 2,200 stations matched sites that were off by a millimetre or in single precision, and none that were off by metres.
- **The gradient in double-double,** at 15 points against 70 digits, with a mean, REML, replicates, anisotropy and a row set aside. Three were refused, and one had no bound, since its ratio was 1.
  The others were within their bounds, by a factor of 500 or more. One bound was 34 standard errors for an error of 3e-4. On the sphere, in time, nested and with merged rows it agreed with differences to four digits.
- **Its cost** at 2,000 rows is 34 s and 300 MB, where 16 s are forecast. A quota of 5 s and a node of 256 MiB refuse it at once, and a cancellation stops it within a second.
- **Ten fits of planes.** Three converged, one of them without its log-likelihood. In the two small ones, no nearby variance or nugget had a higher exact likelihood. The other seven had a noise of 1e-4 or less, and said that they had not converged.
- **Smooth panels with draws,** on 16 fresh seeds: no variance was too small, and the largest excess was 1.2e-6 of the field's. The square roots carry the very matrices of Lemma 51, and their rounding is still measured from the covariances themselves.

## What it costs

| | At 2bd36ceb | Now |
|---|---|---|
| An upload of 800,000 rows, on one core | 0.46 s, 90 MB | 0.84 s, 109 MB |
| The same on four cores, where it takes no longer by the clock | 0.50 s, 80 MB | 0.79 s, 95 MB |
| Screening a year of PM10, with the altitude in the mean | 87 s | 88 s, with as many flags |
| Screening 200 stations at 300 times, of which 8 are faulty | 76 s | 152 s, with as many flags |

The upload's further time is the second parse itself, so there is little to save. A screening of the 32,000 Argo floats ended in neither version within the ten minutes that it had.

## The changed tests

| Test | Verdict |
|---|---|
| `test_a_station_is_known_again_after_rounding_and_a_near_miss_is_told` | Stricter: both kinds of near miss are now held against dense algebra |
| `a_climb_by_differences_converges_on_a_slope` | As strict, and its reference no longer depends on the program |
| `a_faulty_mountain_station_gets_a_sound_hill_station_flagged` | Stricter: a warning no longer passes. It fails at 2bd36ceb |
| `the_bound_on_the_ratio_hides_a_higher_peak` | Weaker: it passes on a warning. That matches the limit that the manual now states, and nothing was mended |
| `while_a_term_of_a_gradient_is_made` | Its assertion is the same, and must now hold. It flips only a copy of `X`, so it says nothing of an entry of a derivative |
