# Integers in formulas, earlier fits, and maps that are read back

**How it showed.** Found by a developer of the clients, by hand, in what [the search among messy files](../decisions/messy-files.md) does not draw: about 190 formulas against dense solutions, also after saving them with this version and with 04f2766.

- Integers had become doubles, lest they overflow. So R's `substr(code, 1, 2)` of 100000 was `1e`, and Python's `code.astype(str)` of 2 was `2.0`, in silence. `code & 1` and `table[code]` were refused.
- R took 64-bit integers for the doubles with the same bits: as weights of regions, outside the data, and wherever bit64 was not loaded. It refused long ones as labels at new sites.
- An R fit of an earlier version gave wrong means for `as.integer(soil)` at new sites with other levels, and for `polym()`.
- R wrote a map with no coordinate system to NetCDF with the axes `longitude` and `latitude`, so it came back in degrees. Python refused the axes `easting` and `northing` of R's other maps.
- Python could not save a fit with a covariate from `pandas.cut`.

**Cause.** Widening took no account of what a term does with its integers. An earlier fit does not hold the columns within its expressions. terra guesses that small coordinates are degrees.

**Fix.** R keeps a column's integers if their text matters and nothing overflows. Python [tries each step both ways](integers-spelt-as-doubles.md).
R decodes 64-bit integers itself, writes such a map itself, and tries an earlier fit's terms on the new sites.

**Tests.** The last four of R's `test-cells.R`, and in `test_python_frames.py` `test_integers_stay_whole_*` and the two after it.

Cost: an R fit of an earlier version whose formula uses a factor's codes or order must be fitted again before it predicts at new sites.
