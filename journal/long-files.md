# Long files in the clients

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

## Found on the way

- Two pollutants could not be given by path. Python's refusal advised `cholla.read`, which refuses tables.
- `cholla_read()` leaves `512.345` as text in a file whose other columns have decimal commas. A model then took that for a decimal point, since a frame has no separator. It is now refused until `decimal` says.
- Python refused `C(np.where(code > 2, code, "other"))` about one time in eight. NumPy saw formulaic's proxy of an array of text as four times as wide, and compared memory beyond its end.

## What is open

Python reads a Parquet file itself, with all its columns. The shell sends a gzipped plain file as one part, and holds that. Two pollutants by path read every column.
A node still splits a table's text twice, on one thread, which is now Python's largest cost.
