# Reading tables in a child process

**The problem.** A node ran the parsers of Parquet, workbooks and archives in its own process, and reserved what it guessed that they would take. Testing the service under stress found
five small files that beat the guesses, one that overflowed the stack, and two whose reading could not be stopped ([the bugs](bug-tables-take-nodes-down.md)).

| Option | Verdict |
|---|---|
| More guesses | Not tried. Each of the five files beat another one, and no guess catches an overflowing stack |
| A child under `RLIMIT_DATA` | Rejected from reading. The allocator reserves far more than it touches. And `read_to_end` reports a failed allocation as an error of the file, so a sound table would be called damaged |
| **A child whose allocator counts, and exits at the limit** | Chosen. Its status says about how much it needed, and the node tries again with four times as much, up to all its memory for work |

The child is `/proc/self/exe`, so it is the same program after an upgrade has replaced the file. It has one socket, asks the node for the question's bytes, and sends the answer back.
So the node still keeps both files, charges them to the quota, and notices a bad disk. `RLIMIT_CPU` bounds its time, and the kernel kills it when the node's thread ends.

**What is not counted.** Stacks, and the contexts of zstd, which is written in C. They get 3 MiB, and a fifth of the rest is left for the allocator's waste.
A vector counts at its capacity, and at both sizes while it grows, so a table is refused somewhat before it would really fill the node.

**The shell** still reads in its own process. It refuses by the limits on a Parquet schema and on cells, but has no limit on memory, so a contrived workbook can take gigabytes there.

**Left.** The reader still adds up some of its former guesses, against a limit that is never met. Uploads, JSON bodies and regions are still parsed in the node.
