# An answer's last bits depended on the gang's width

**How it showed.** The same fit had standard errors that differed by 3% between one, two and three nodes, and so after a node was lost. The gradient differed in its last bits,
so did the next model, and that model's bits seed the probes. Found by the audit of 04f2766.

**Cause.** Two sums were taken node by node. In the triangular sweeps, each line of the grid of nodes summed its own tiles. In the product by every entry, the cut into
products followed the grid, and each node summed its own.

**Fix.** One chain sums all of a block's part in a sweep, and fetches the tiles that it lacks. The products are cut by the number of sites alone, and one chain sums a span's slices of
them. Both orders are those that a lone node already had.

An accumulator that is exact in any order would have left the factor where it lies. It takes four times the memory for the vectors, and arithmetic on every lone node too.

**Test.** `tests/bugs/numbers/the_gradient_depends_on_the_gang.py`, and `an_answer_has_the_same_bits_on_any_gang` in `crates/likelihood/tests/statistics.rs`.
The audit's `same_bits` and `tests/fit_losses.py` now ask for the same bits at any width.

Cost: on a gang, the whole factor travels once more for the backward sweep, and on a grid of several columns for each forward sweep too. On 14,000 sites that was 5% more bytes on 4 nodes and 40% more on 12, and about a sixth more time.
Below 280,000 sites the product
by every entry has 64 tasks, so it gains nothing from more workers, and it moves about 16 more copies of the vectors.
