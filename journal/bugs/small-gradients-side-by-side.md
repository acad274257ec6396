# Small gradients side by side took a node beyond its memory

**How it showed.** Found by a tester of the fits. Eight threads with gradients of a nested model on 500 sites took a node of 256 MiB to 300, and four with 100 covariates took it to 380.
[Pooling the landmarks](scattered-information.md) had made it worse.

**Cause.** Fisher's information holds two square matrices for each parameter, whose side is up to 448 and the mean's terms. That is 20 to 50 MiB however small the factor is, and it was in no forecast.

**Fix** (`information_bytes`). A gradient sets aside at least that much on each of its nodes. It is not added to their open tiles and workspace, which are free by then.

**Test.** `tests/bugs/memory/small_gradients_side_by_side_pass_a_nodes_memory.py`.

Cost: a gradient on 500 to 2,000 sites sets aside 20 to 60 MiB. A small node runs fewer at once, and one whose small lane is narrower than that no longer starts them beside a run that fills it.
