# Reading tables in a child process

> Tables are read in a child process, under limits on memory and time.

**The problem.** A node ran the parsers of Parquet, workbooks and archives in its own process, and reserved what it guessed that they would take. Testing the service under stress found
five small files that beat the guesses, one that overflowed the stack, and two whose reading could not be stopped ([the bugs](../bugs/tables-take-nodes-down.md)).

| Option | Verdict |
|---|---|
| More guesses | Not tried. Each of the five files beat another one, and no guess catches an overflowing stack |
| A child under `RLIMIT_DATA` | Rejected from reading. The allocator reserves far more than it touches. And `read_to_end` reports a failed allocation as an error of the file, so a sound table would be called damaged |
| **A child whose allocator counts, and exits at the limit** | Chosen. Its status says about how much it needed, and the node tries again with four times as much, up to all its memory for work |

The child is `/proc/self/exe`, so it is the same program after an upgrade has replaced the file. It has one socket, asks the node for the question's bytes, and sends the answer back.
So the node still keeps both files, charges them to the quota, and notices a bad disk. `RLIMIT_CPU` bounds its time, and the kernel kills it when the node's thread ends.

**What the allocator does not count.** Stacks, and the contexts of zstd, which is written in C. We guessed 3 MiB for them, and [that was wrong](../bugs/readers-wait-and-swell.md).
So the child also asks the kernel what it has resident, once in 128 allocations. A fifth of its memory is left for the allocator's waste.
A vector counts at its capacity, and at both sizes while it grows, so a table is refused somewhat before it would really fill the node.

**Cost.** `bench/reading.py --interfaces python --tables labels`, from a CSV file to a dataset, on 32 idle cores of an AMD EPYC. The two programs took turns.

| Rows | 555d46dc | 0e25f92d |
|---|---|---|
| 1,000 | 0.08, 0.07, 0.07 s | 0.10, 0.11, 0.10 s |
| 10,000,000 | 9.8, 8.8, 8.8 s | 14.2, 16.3, 15.0 s |

The later commit also has new rules for rows and cells. Their part of the cost was not measured by itself.

**The shell** still reads in its own process. It refuses by the limits on a Parquet schema and on cells, but has no limit on memory, so a contrived workbook can take gigabytes there.

**What stays in the node.** Uploads, `?doubles=` and JSON bodies. Their parsers stream, or have their memory reserved from a scan of the body, and none recurses without a limit.
Independent testing found [one mistake](../bugs/wide-uploads.md) there, and [fuzzing](fuzzing.md) none.
