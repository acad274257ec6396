# Solids gave way late, and were then refused

**How it showed.** The fix for [a wrong height](wrong-height.md) made a cube of 40,000 sites with two remote ones give way to the whole factor, after much work. Before, the multiscale method had answered it.
The whole factor asks for 1.5 GiB there, so a smaller node said `too_large`. Found by review of that fix.

We could not make 1503f7b6 give way late again. Of six cubes with two remote sites, it answered four by the multiscale method and sent two to the whole factor. So the first two causes are from reading, and only the third has a case.

**Causes.**

- One limit served two ends. A solid is *not worth starting* if its usual block leaves 2.5 budgets, since the whole factor is then the quicker. The same limit stopped a run that was under way, though such a cube passes its check with 9 budgets.
- The order took remote sites to lie on the bulk's faces along the thinnest axis only. In a solid that axis is a matter of chance, so they still bent its cells. In the cube below that doubled the bound.
- Giving way is a choice for speed, and it was made whether or not the cluster could hold the whole factor.

**Fix.** The low limit now only decides whether to start. The order takes in remote sites along every axis that is at most ten times as thick as the thinnest.
And if the whole factor fits neither the memory nor the quota, the multiscale method *insists*: a block may take 640 quads of predictors in place of 320. Such an attempt teaches its fit nothing.

| 40,000 sites in a cube, two of them remote | Defect, in budgets | Bound, in tolerances | Core-seconds |
|---|---|---|---|
| 555d46dc | gave way | | 69 |
| 1503f7b6 | 8.0 | 0.87 | 64 |
| the whole factor alone | | 0.40 | 45 to 49 |
| the new order, with 320 quads | 8.9 | 0.42 | 98 |
| without the remote sites | 9.4 | 0.45 | 79 |
| insisting, on a node of 1 GiB, where 555d46dc says `too_large` | 0.56 | 0.03 | 107 |

The range is 0.1, the smoothness 0.5 and the nugget 0.1. Those are single runs on crowded cores. This cube is at the limit for starting. With the new order it goes to the whole factor at once, if that fits.

Only to lift the limit is not enough. With 320 quads, two of four cubes missed, by 1.6 and by 19 tolerances.

**What is left.** Insisting saves memory only from about 30,000 sites, since the upper levels of a solid take some hundreds of MB. With 810 MiB for work, a smooth cube of 40,000 ran out of memory three times, and was `too_large` after 340 core-seconds.
So were cubes of 24,000 and 30,000 sites with 741 and 925 MiB. On 4 GiB, `layouts.py --space solid --sites 45000 450000` had seeds 900 to 905 answered. Seed 906, a coast of 86,425 sites, was `too_large` after 555 s, and 907 was stopped after about seven minutes. We did not find out why.

**Tests.** `tests/bugs/numbers/a_solid_is_refused_if_its_whole_factor_does_not_fit.py`, and one in `outline.rs`. `tests/layouts.py` now draws solids and layers too.
