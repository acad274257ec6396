# A fit's own times correct its width

> The forecast chose 196 nodes for 800,000 sites, which was slower than 42. It now has a fitted term for wide gangs, and only chooses where a fit begins.

## The problem

Alone on 499 machines, at 2bd36ceb, an analyst waited 9.3 and then 5.3 s on 196 nodes, against 3.4 on 42. The forecast said 2.4 and 4.2 s. It took 196 spans on 196 nodes for perfect balance.
Modelled gangs took 2.06, 1.92 and 2.01 s on 42, 84 and 128.

## The forecast

Each node beyond 16 adds the time of `CROWDING_BYTES` (`multiscale/src/forecast.rs`). `bench/refit.py` fits that, beside one factor for all the times.

| Times at 800,000 sites | Fitted |
|---|---|
| the three modelled gangs | 1.0e6 |
| the two real gangs | 2.3e6 |

We took 2.0e6, since a gang that is too narrow is the cheaper mistake. The useful width at 800,000 sites is then 49. Nothing wide was measured on more sites, so there the term falls in proportion to them.
At first it was the same for fewer sites, which gave 200,000 only 25 nodes. But modelled gangs of 12, 24 and 48 took 3.19, 2.07 and 1.86 s there, and the script fitted no term at all. So it falls for fewer sites too.
The other constants are as they were: they also set quotas and memory, and the script only prints their common factor.

## Trials

The leader times each point of a gang of twelve or more, and has its task seconds from the members' rates (`record/src/admission/trials.rs`). If the workers compute for under a quarter of the time, the fit tries half the
width. If for over 55%, it tries one and a half times. The median of three points decides, after one that pays for the move. A direction that has lost stays closed.

Why those limits: in the modelled gangs, tasks grew as the width to the power 0.3, and the rest of a point's time as its power 0.4. The fastest width then has workers busy for 35% of the time, and the curve is flat on either side.

| In `admission/simulation.rs` | From 49 | From 196 |
|---|---|---|
| as measured; fastest near 42 | stays | 49, after two moves |
| a gang that scales far better | 163 | stays |
| one that scales far worse | 24 | 24 |

Each ends within 15% of the least time, and then stays.

| Option | Verdict |
|---|---|
| Compute the best width from one point's busy fraction | It needs those two powers, which change with every gain in the gang's code |
| Always try both directions | A failed trial costs about two points, which every fit of a full cluster would pay |
| Keep the times in a fit's saved experience | It would outlast a leader, but a clock's readings would enter what is replayed. After a change of leader a fit simply begins from the forecast again |
| **Try only when the busy fraction is far off, and let the times decide** | Chosen |

On 30 local nodes, a fit of 50,000 sites went from 25 to all 30, was a tenth slower, and stayed. The step was too small to be judged, and within the band that [keeps a gang steady](steady-gangs.md).
Now a step of a tenth is judged, and a measured width overrides the band: that fit is back on 25 after four points.

**Left open.** Trials have not been run on separate machines. Points that grow dearer during one can mislead it. Batches, the whole factor and narrow gangs still go by the forecast, and so does all memory.
