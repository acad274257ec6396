# Seven more ways in which a plan and the cluster disagreed

The seeded search `tests/tight_nodes.py` found the first five, and independent testing the last two.

| How it showed | Cause | Fix |
|---|---|---|
| A nested model with 100 groups was `too_large` on its planned 664 MiB | The check chose the product by every entry for its speed. That keeps 16 copies of the vectors, and the forecast goes by the far field's 3 | If the cluster has no more memory, the next attempt takes the far field: 428 MiB, not 760 |
| 11,400 rows in space and time were `too_large` on their planned 376 MiB | Sites that fill a solid take more on each thread, by either product. We did not find in which structure | A plan allows up to 200 MB more on each node, by measurement |
| A plan asked for 632 MiB where 128 answered | It did not merge the repeated rows of replicates, which the cluster counts before it refuses | It counts them too |
| A panel of 1,000 stations was refused on its planned node | Admission went by a guess at its size, and by the filter | A panel that would be refused is counted first |
| A plan for `--method kronecker` on 800 stations asked for too much | It took every method without a trial for one that gives way | Only the multiscale method does |
| A node of 800 MiB admitted less than one of 640 | Each further workspace took its 160 MiB at once | It is saved up byte by byte (`graph/src/memory.rs`) |
| `plan --sites` accepted too little for `--noise` and `--replicate` | It took the columns only from a file that it had read | It takes the flags. For effects and panels, whose size only the data shows, it asks for the file |

Admission's forecasts were not raised for the first two, since that would refuse work that fits.

**Cost.** The first way wastes up to two attempts. While a node saves up for a workspace, it has one fewer than it had.

**Tests.** `tests/test_tight_nodes.py`, and in `tests/bugs/memory`: `effects_of_a_hundred_groups_outgrow_their_plan` and `plan_by_size_leaves_out_noise_and_replicates`.
