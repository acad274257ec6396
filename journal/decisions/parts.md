# Datasets in parts, parsed once

> A dataset is a list of files on a few teams, and each is parsed once.

**The problem.** A dataset was one file of at most 4 GiB, which is 74 million rows. It came through one node in one request, so a fault near its end cost all of it.
Every use then fetched the whole text and parsed it again: to check a fit's options, to find its start, to order it, and on each member of a gang for most models.

## What the ledger tracks

This is where data can be lost, so the first aim was to change as little as possible of the code that counts, repairs and erases copies.

| Option | Verdict |
|---|---|
| Chunks of 4,096 rows, each with holders of its own | 24,000 entries for 100 million rows, and as many rechecks when a disk returns. Not built |
| Only the root, whose holders have all its parts | The least change. But an unfinished upload has no root yet, so its parts need entries anyway; and three nodes would hold and serve all of a dataset. Not built |
| **Each part of about 8 MiB is a file like any other, and the root is a list of them** | Chosen. Repair, the scrub, leaving, eras, holds and the status apply to a part unchanged. An older dataset is a list of one, so nothing is converted |

What is new is one question, `File::is_wanted`, in place of "has a dataset". A property test takes random opens, parts, finishes, deletions, holds and forgettings,
and asserts after each that exactly the parts which something needs are kept, and that a restore leaves the right storage charged.

A part is a CSV file with its own header, and not a range of bytes. So it can be checked alone, on any node, and a day's file can be sent as it is.

## Where parts go

If each of 700 parts chose three nodes, nearly any three losses would take one. So runs of 16 parts share a team, and a dataset has at most four teams. With `f` of `n` nodes lost,
a team of four is lost `(f - 3) / (n - 3)` times as often as one of three. Four such teams are therefore no worse than one of three while `f` is at most `3 + (n - 3) / 4`.
Beyond that no layout on several teams can match one team, whatever its size.

The leader gives each part the team of its stripe's first part, so teams stay few through repairs, and also for a part that another dataset had put elsewhere.
An upload states its number of parts at the start. Otherwise its first 16 would go to three evenly spaced nodes, of which an evenly spaced four can keep only one or two.

## The typed form

| Option | Verdict |
|---|---|
| Store numbers in place of the text | A download must give the bytes that came, and labels are compared as they are spelt. Not built |
| A second file in the ledger | Its format would have to be read for ever, and older datasets would still lack it. Not built |
| **A nameless file that any holder can make again** | Chosen. Losing it costs one parse. It is capped at twice its text, and is dropped when its owner's quota has no room left for it. So no disk holds more of an analyst's than the quota, which the siege asserts |

It has no error messages of its own. At the first group with a cell that is no number, or is out of its domain, the reader turns to that part's text, and so refuses in the same words.

Codes such as -999 are not screened by part. A code that stands apart in the whole does so in some part, so that would be safe for numbers, but `Urban` in one part and `urban` in another would pass.
So a finish without `missing=none` reads all the text on one node. Our own clients have judged their tables already, and skip that.
How many sites repeat across parts is estimated from each part's 4,096 least hashes, which the record merges.

## Folders, and the clients

A folder is one table to the crate `table`, so the shell, Python and R needed only to list the files. The first version let all files vote on the decimal mark, as the rows of one file do.
A `1,234` in one file was then read as 1234 beside another's `1.5`, in silence. It also took the header from the first file, and so dropped a `z` that only later ones had.
Now a number is read only as its own file shows, and the header is that of all the files. The order of day and month is still settled by all files together, since a day's file cannot tell it.

R spent 70% of its time printing the dataset's numbers. It now sends doubles, which the node prints. Making a model of 500,000 rows went from 3.0 to 1.0 s of R's own processor time, in one run each.

**Not done.** Every client still holds all the columns that a model uses, and Python and R hold the files too. R still sends a file three times, at about 0.1 s each for that size.
`POST /v1/tables` takes at most 4 GiB, so only the shell reads larger files. To end that, a node must keep a table between questions, in parts, and make the dataset from it without the columns going back,
wherever the model has no formula. The census of a column would then have to be merged across parts.
A single request is still one part on one team, however long. The clients do not resume an upload after they themselves have died, though the API allows it.
