# Leads that have no case yet

Each comes from reading or from one sighting, by independent testing or review of the fixes after 1503f7b6.

| Lead | How it is known |
|---|---|
| If a recovery forgets a second owner's upload of the same bytes, the first owner's deletion erases them | reading |
| Rival recoveries are ordered by their machines' clocks, so a wrong clock can cost one more `cholla recover` | reading |
| A voter that is sent a snapshot does not wait for room | reading |
| Disks that 555d46dc has filled stop the cluster when it is upgraded, or only restarted | seen |
| `cholla up` without its `ports.json` had not formed after 18 s | seen once |
| At a load of 180 to 300, an evaluation of 3 s waited 99 s behind a run that was 16% done | seen once; another waited 136 s |
| Sending the same many listed sites again got `unavailable` with no fault | seen once |
| Of eight solids that `layouts.py` drew, seed 906 was `too_large` after 555 s | seen once |
| A screening misses moderate jumps of a whole network, and usually two of 14 sensors that are 60 too high under fitted parameters | seen |
| Under a quadratic trend, three faulty sensors of 24 can get sound ones flagged | [measured](bug-faulty-mountain-station.md) |
| Python refuses `log(yield) + I(log(yield) * yield)` | seen |
| An unnamed row of means can be fitted if the sites evenly fill an equilateral triangle | reading |
| While a cluster that refuses a recovery has no leader, its sound voters advise moving their own folders away | seen |
