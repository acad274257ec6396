# A review of gradients by differences

> No answer was saved for another point. But later points that shared such a gradient got wrong slopes, since its information was diagonal.

It covers [the design](../bugs/own-optimizers.md#where-no-gradient-can-be-had), and the watchdog's excuse for a silent member. Figures are single runs on a crowded machine, with nodes of 256 MiB.

## What broke, and is mended

| Fault | How it showed | The mend |
|---|---|---|
| A gradient serves all points within 3e-4, and is carried there by its information, which had no mixed terms | At 2,550 sites, after a move of 2e-4 along the ridge of variance and range, slopes on logarithms were off by 0.06 to 0.09. That grows with the sites, and an optimizer makes such moves near its end | One more point for each pair of parameters. The case's worst slope went from 1.4e-4 of itself to 2.2e-6 |
| A point of a batch read only one page of the evaluations ahead of it | By reading: a page ends at a megabyte, or where those on the disk do. The point could then miss its anchor, which costs time and no accuracy | Every page is read |

The mixed terms raise the attempts from 9 to 15 for four parameters, and from 41 to 231 for twenty.
The other way was to share such a gradient only over very short steps. An optimizer with steps of 1e-4 would then have paid for one at every point.

## What held

- **An optimizer.** At 2,550 sites, L-BFGS-B on three logarithms ended within 1e-6 of the peak after 60 points. With no differences it took 192, and reported success 0.3 short.
- **A loss.** On three nodes, the leader was killed while the point with the differences ran. All three points kept their bits.
- **A mean,** and, before the mixed terms, **a nugget of zero,** whose differences are one-sided.
- **The watchdog,** by reading only. A silence is also reported to the leader, which ends it, so the excuse does not last. Meanwhile it covers all of the node's runs.

## What stays

- In double-double beyond 2,000 rows, an answer can be too exact to be moved, and the differences are then wasted. One such point took 37 attempts in place of 5.
- If one of the other points is refused, the point is answered by itself, and only the missing `smoothed_from` shows it. By reading.
