# A search among messy files

> A search for files, frames and formulas that the shell, Python or R misreads.

The fixes for [files](../bugs/three-readers.md), [new sites](../bugs/new-sites.md) and [arrays](../bugs/arrays.md) were tested on cases that their author had thought of.
[This search](../../tests/messy/README.md) was written by someone else. It draws the truth first and then stores it in many ways, so its reference needs no reader of its own.

| Clients and program | Seed | Cases | Findings |
|---|---|---|---|
| 04f2766, before those fixes | 1 | 240 | 195 cases, 64 of them with a wrong number: 4 at the shell, 31 in Python and 46 in R |
| with those fixes | 1, as in CI | 240 | 71 cases, 37 of them with a wrong number |
| while these were mended | 2, 3, 4 and 610405422 | over 2,500 | 17 cases, 2 of them with a wrong number |
| afterwards | 385481180, fresh | 2,000 | none. The shell answered 434, Python 1,634 and R 1,683; each refused the rest of its cases, all of which were in doubt |
| after [further fixes](../bugs/integers-and-earlier-fits.md), from tries by hand | 915196239, fresh | 2,000 | none. The shell answered 438, Python 1,599 and R 1,660 |

The search still grew during the third row, so of its cases only those of 610405422 can be replayed. Some of the first row's refusals are of input that 04f2766 never claimed to read.
The causes and fixes are in [rasters](../bugs/mirrored-netcdf.md) and [new sites](../bugs/new-sites-again.md).

**What it excuses,** beside damaged and ambiguous input: the shell refuses bzip2, xz and cells of over 4,096 bytes. Python calls a raster's coordinates as the raster does, so a GeoTIFF in degrees has `x` and `y`
where R has `lon` and `lat`. `cholla_read()` knows no model, so it takes a few labels such as `2021.10` for numbers, which a model may then refuse.

**What it does not draw:** regions, folds, a third coordinate, written maps, and files of more than 42 rows. `tests/combinations` and the clients' own tests have those.

## Runs with maps, archives and totals

`--exports` now also draws polygons, regions, GeoTIFFs in any system of EPSG, `--step`, the end of summer time, and totals without a name.
These ran side by side on four busy cores at b46a0349, each from a fresh seed. An archive is a folder or a glob with two pollutants or kinds of sensor, whose saved fit maps later rows in all three clients.

| Search | Seed | Minutes | Cases | Archives | Wrong |
|---|---|---|---|---|---|
| `messy` | 672885872 | 19 | 900 | 90 | 0 |
| `messy --exports` | 533865129 | 18 | 700 | | 0 |
| `combinations` | 159280769 | 10 | 40 | 40 | 0 |

Each client refused 258 of the exports, all of them cases that were drawn to be in doubt.

At b252d528, in a `quick` build, `messy` ran 600 cases and 60 archives from seed 826970553 in 27 minutes. None was wrong.
