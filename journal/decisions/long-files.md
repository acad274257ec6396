# Long files in the clients

> A file goes from the disk to the cluster once; and what each interface adds to a feature's time.

**The problem.** Python and R held a file's bytes, a copy for the request, the answer, the dataset's numbers as one matrix, and then its text. R sent the file three times.
The shell held a plain file whole, unused columns and all. For 3 million rows with a factor, a file of 96 MB, Python took 9.3 s and 1,355 MB, and R 13.8 s and 1,076 MB.

## Where the columns live

| Option | Verdict |
|---|---|
| The raw file is kept on the cluster, in parts, and questions name it | It would put unused columns on two disks and into backups, where the manual promises that they are not kept. It also needs a new kind of file in the ledger. Not built |
| The node makes the dataset from a recipe, and the client fetches columns when asked | Only for a mean with no expression, so it is a second path, with its own order of levels and contrasts to keep equal to formulaic's and R's. R's `fitted`, `residuals` and `anova` need the model frame. A pickled model, a saved fit and a model whose cluster was restored all rely on the client having the rows. Not built |
| **The file is streamed from the disk, once, and the client keeps the columns that it uses** | Chosen. Neither the API nor the ledger changes |

R learns a column's uses in steps, and each step asked the cluster. Now the caller says from the header alone what those steps will ask, and `read_table` fetches that at once.
An answer is used only for exactly the same question. So a wrong forecast costs another sending, and cannot change a meaning. The header comes from the file's first 384 kB, and for Parquet its last too.

A file that is not held can change between two readings. Each client then refuses, by its size and time. Up to 16 MiB Python keeps the bytes, so a model outlives a temporary file.

## What each change gained

From profiles of the 3 million rows, one run each, on a shared machine whose load exceeded its cores.

| Change | Before, s | After, s |
|---|---|---|
| Python gives formulaic categories, where it made an object of each cell, three times | 2.4 | 0.4 |
| Python prints and sends the dataset in parts of 16 MiB, four at once | 2.6 | 1.3 |
| R no longer copies the names of the rows, which made it spell them out (`as.double`, `unname`) | 1.8 | 0.1 |
| R streams its bodies, where `c()` joined them byte by byte | 1.2 | 0.6 |
| All of these, and R's single sending: Python | 9.3, in 1,355 MB | 4.8, in 597 MB |
| R, of which 2.3 s is the node opening the fit | 13.8, in 1,076 MB | 8.1, in 913 MB |

The node and the shell now print doubles with `zmij`. That was not timed alone.

## On a machine of its own

Release builds took turns on 32 AMD EPYC cores, with the seeds 771201 to 771203. [The manual of the time](../runs/results/earlier-figures.md#reading-a-table) has the ranges. Thirteen cases ran at once, unpinned, which costs the new build more, as it has more threads.

I had expected HTTP to be level, as it was before datasets came in parts. It is not: the screen for codes and labels takes a quarter of the parser's thread.
So I gave the screen a thread of its own, fed in batches of 64 kB. The commit "Screen an upload on a thread of its own" has that, and the next removes it.

| HTTP, 10 million rows, s | Plain | With a column of text |
|---|---|---|
| ff42fc08 | 3.29, 3.23, 2.71 | 3.54, 3.79, 3.34 |
| as it is, beside the interfaces' benchmark | 3.96, 3.29, 3.27 | 5.39, 4.80, 4.96 |
| the screen on its own thread, beside the other readings | 4.35, 5.14, 4.10 | 5.83, 6.87, 5.86 |

The loads differed, but it gained nothing on the shared machine either. Handing over a batch probably costs as much as screening it once the cores are busy.
Nor did the shell gain by parsing a plain file a second time beside its first reading: 2.0 to 2.2 s for 3 million rows, against 2.0 to 2.5.
The manual's other rows are from the build with that thread, which only a screened upload starts. Checking a file while it arrives, and a cheaper hash for labels, were not tried.

## The gaps between interfaces

At 30,000 sites the interfaces differ by no more than one of them does from run to run. At 500, Python adds about 0.06 s and R 0.12 s, much of which is loading packages.
The gaps grow with the rows that a client touches, so reading was by far the worst, and then large results.
R spent 0.6 of its 1.3 s for a map of 300,000 cells on names for the rows, and 0.2 s on turning the result into a string. Both are gone, and Python parses results with PyArrow. These were not timed again alone.
R still takes 0.4 s for each million numbers of a result. Sending it doubles would end that, and the 4 in 100,000 that its parser rounds the other way.

## Found on the way

- Two pollutants could not be given by path. Python's refusal advised `cholla.read`, which refuses tables.
- `cholla_read()` leaves `512.345` as text in a file whose other columns have decimal commas. A model then took that for a decimal point, since a frame has no separator. It is now refused until `decimal` says.
- Python refused `C(np.where(code > 2, code, "other"))` about one time in eight. NumPy saw formulaic's proxy of an array of text as four times as wide, and compared memory beyond its end.

## What is open

Python reads a Parquet file itself, with all its columns. The shell sends a gzipped plain file as one part, and holds that. Two pollutants by path read every column.
A node still splits a table's text twice, on one thread, which is now Python's largest cost.
