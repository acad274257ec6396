# Progress and notices

> A progress bar that keeps moving, and notices that give the time left as a range.

**Problem.** The bar stood at 0% while an evaluation was prepared. It stood at 100% through the derivatives' products, a second pass and a remeasuring,
which at 3.2 million sites lasted until the run was stopped. Only the whole factor had a notice, which a fit in Python or R never showed. One notice
promised 17 s for a factor that took over 150.

## The share

The *share* is the part of the work that is shown as done. A node's share comes from its oldest unfinished tile, and from a weight for each stage (`graph/progress.rs`). The derivatives' products had no weight, and
neither had anything after the check's total.

| Choice | Why | The alternative |
|---|---|---|
| Work after a miss starts a new share, under a notice | The bar's estimate of the time left is then right | Keeping the last tenth of the bar for it never goes back, but a quadratic remeasuring would crawl through that tenth |
| A node learns of such work from the total of the check's sums | Every node's oldest tile is one of the second pass while it merely waits for the total | Judging by the tile alone would announce a second pass in every evaluation on a gang |
| No share before the graph runs | Fetching and ordering have no natural measure, so the clients show what they wait for, and the time so far | A share that creeps with the clock would be invented |
| A share that was shown is not taken back | Some classes of tile do not know their place in their stage | |

The warm start has no share either. The clients say that a start is being sought.

## The time

The forecast for the whole factor is fitted to factors in which most far tiles vanish. But the whole factor is now reached by a matrix that the regressions could not
manage, and there few tiles may vanish. No single number can be promised, so a notice gives a range (`notice.rs`):

- At first it runs from the usual forecast to that of a dense factor, or to four times the forecast on any other path.
- From a share `p` of 5% it runs from `elapsed / p` to `elapsed / p^2` in all. The share is right for a factor that thins out. A dense left-looking factor does most of
  its work in its middle columns, and has done about the square of that share.
- Before that, the clock can only lengthen the range. So a notice never repeats a time that has already passed. At first it raised both ends, to twenty times the time so far, and
  one "about 39 minutes more" ended in two. It now raises only the upper end.
- A second pass, a remeasuring and a product by every entry have more even shares, so their range spans at most a factor of two.

*Two wrong guesses* at when a second pass begins: when the check's total asks for it, and when its first task runs. The gradient's tasks come in between in both cases, and
"67 s to 12 minutes" was shown with 7 s left. Its clock now starts when the node's last earlier task has ended.

Two runs on one busy core, polled every two seconds:

| Path | Share | Notice | Truly left |
|---|---|---|---|
| the whole factor of 14,000 sites in a cube, with its gradient | 10% | 14 to 30 s | 28 s |
| | 19% | 24 s to 2 minutes | 24 s |
| | 52% | 13 to 36 s | 16 s |
| | 87% | 4 to 9 s | 4 s |
| a second pass on 80,000 sites along roads | 0.5% | 6 to 22 s | 8 s |
| | 16% | 11 to 24 s | 6 s |
| | 52% | 4 to 12 s | 4 s |

The case that promised 17 s was not run again. No notice of a remeasuring was watched, and none on a gang.
