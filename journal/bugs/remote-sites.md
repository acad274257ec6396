# One remote site, or far-apart towns, got a large dataset refused

**How it showed.** Independent testing of the numerics moved one of 100,000 sites two widths away. The multiscale method missed its check, a tighter budget did not help, and the whole factor was `too_large`.
Towns with districts did the same. [`tests/layouts.py`](../../tests/layouts.py) then made 555d46dc fall back on 14 of 60 layouts of 20,000 to 60,000 sites.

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

**Cost.** None that we could see. A first evaluation of 100,000 uniform sites took 8.0, 8.8 and 8.9 core-seconds before, and 7.1, 8.7 and 8.8 after, alternately on a busy machine. The last digits of answers change.

## What was run

| Search | Result |
|---|---|
| `layouts.py --seed 0 --count 200 --sites 20000 60000`, whose first 60 guided the mend | all answered at the first attempt |
| `layouts.py --seed 1000 --count 200`, of up to 400,000 sites | all answered; seed 1125 took a second attempt, for memory |
| `layouts.py --seed 5000 --count 8 --sites 82000 160000 --nodes 5` | all answered at the first attempt |
| one evaluation of 800,000 sites with two remote ones, on a node of 4 GiB | answered at the first attempt |
| `search.py --sites 600`, 1,536 problems | none over its bound |
| `full_size.py rings grid --sites 90000` | off by 1.6e-11 and 4.6e-12, under bounds of 1e-9 |
| `search.py` on rings of up to 9,000 sites by the multiscale method, seed 4257765424 | none of 68 over its bound |

The first, second and fourth came before the points had their own record, which chooses the same neighbours.

That last search was stopped at its 69th problem, which was no hang. The node answers it in 12 s, with a bound of 1.3e-16. That is below the Fourier transform's own error, so the search was waiting for its dense solution of 6,144 sites to 30 digits. It now says so.

It also used to cancel large problems that gave way, with no verdict. Now each is tried again at a size that the whole factor can take, and the search fails if the problem was an ordinary one.

### After the mends of [layers](wrong-height.md) and [mixings](small-fault-in-a-mixing.md)

The seeds were fresh. The first two rows have the numerics of 38f60e09, and the others those of 66b28f72.

| Search | Result |
|---|---|
| `layouts.py --layer z --seed 100 --count 40 --sites 20000 70000` | all answered at the first attempt |
| `layouts.py --layer time --seed 200 --count 30 --sites 20000 70000` | all answered at the first attempt |
| `layouts.py --seed 731000 --count 200`, of 20,000 to 400,000 sites, in four parts | all answered at the first attempt |
| `layouts.py --layer z --seed 300 --count 4 --sites 85000 130000 --nodes 3` | all answered at the first attempt |
| `search.py --sites 600`, seed 4251319443 | none of 1,728 over its bound; 20 were refused |
| `search.py --ring-sites 30000 --whole-rows 2000` on rings by the multiscale method, seed 848606741 | none of 96 over its bound; 2 were singular. 18 gave way and were made smaller, none of them ordinary |

### After the mends of [solids](solids.md), [outages](regional-outage.md) and [smooth panels](filter-without-fallback.md)

These have the numerics of 85348b4e, and fresh seeds. The cores were crowded, so the two searches of surfaces were stopped early.

| Search | Result |
|---|---|
| `layouts.py --space surface`, of 20,000 to 400,000 sites: 62 from seed 1454540, and 44 from 1456000 | all answered at the first attempt |
| `layouts.py --count 8 --sites 20000 70000`, with `--space z --seed 1455040` and `--space time --seed 1455140` | all answered at the first attempt |
| `layouts.py --space solid --seed 900 --sites 45000 450000` | six answered, **one refused**, and one stopped |
| `search.py --sites 600`, seed 1644025411 | none of 864 over its bound; 13 were refused |
| `search.py --ring-sites 20000 --whole-rows 2000` on rings by the multiscale method, seed 1794408772 | none of 96 over its bound; 1 was singular. 15 gave way and were made smaller, none of them ordinary |

`--space` has taken the place of `--layer`. To repeat an earlier row that has neither, say `--space surface`.

## Not done

- No fit of 800,000 sites was run, and no gang of more than five nodes. Cells now have more neighbours beside gaps, so a wide gang may be sent more.
- No new attempt was made at [strong trends](endless-range.md), [ill-conditioned hypotheses](hypothesis-out-of-reach.md) or [terms on flagged rows](fewer-sound-rows-than-terms.md).
  Each needs more of the arithmetic in double-double, and keeps its test that is expected to fail.
- Five small predictions were `inaccurate` by the multiscale method and answered by the whole factor. That has [its own entry](short-map-without-digits.md).
