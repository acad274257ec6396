# One remote site, or far-apart towns, got a large dataset refused

**How it showed.** Independent testing of the numerics moved one of 100,000 sites two widths away. The multiscale method missed its check, a tighter budget did not help, and the whole factor was `too_large`.
Towns with districts did the same. [`tests/layouts.py`](../tests/layouts.py) then made 555d46dc fall back on 14 of 60 layouts of 20,000 to 60,000 sites.

**How it was traced.** The probes' images gave each block's share of `|F|²`, and a handful of blocks had nearly all of it. For those we weighed every quad of the 2,000 nearest cells against the finished regression.

**First cause: neighbours went by boxes.** Where a block had missed a predictor, that cell had a site next to the block and was worth hundreds to 300,000 budgets, yet was 2 to 11 hops away.
It, or one of the block's own cells, straddled a gap. The centre of such a box is far from its sites, so no cell beside those sites chose it, and it chose none of them.

Now each site also chooses the three other cells that have the nearest sites, and the parents of neighbours are neighbours. That alone mended all 14 layouts.
In a gang the points round a piece come as a record of their own. Read as chunks they were kept, and a member held up to six times its share.
We did not split a cell's box at its gaps: sixteen sites that are strung out evenly beside a dense region have no gap of their own.

**Second cause: strips.** With that mend, 800,000 sites with two remote ones were still refused. A box with a remote site stays long, so every cut was parallel to the last.
The block with the remote site then had 63 others from all along one edge of the square, and 320 quads of predictors could not cover them.

Now, once a cut has made a strip four times as long as it is wide, the other half is cut across it. That needs only the boxes of the two halves, which a gang has too.
Choosing the axis by quantiles was not built: it would mix parallel roads in every cell, and take more passes over a stored form.

**Tests.** `one_remote_site_gets_a_large_dataset_refused` and `towns_with_districts_fall_back_on_the_whole_factor` in `tests/bugs/numbers`; `tests/test_layouts.py`; and one for each cause, in `neighbours.rs` and `bisection.rs` of `crates/geometry/src/order`.
The check is unchanged.
