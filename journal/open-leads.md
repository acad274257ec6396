# Leads that have no case yet

Each comes from reading or from one sighting, by independent testing or review of the fixes after 1503f7b6.

| Lead | How it is known |
|---|---|
| A loan's result file may outlive the loan, if a fit without a loan records the same result and is then cancelled (`note_loan`). Its owner can still delete it | reading |
| At a load of 180 to 300, an evaluation of 3 s waited 99 s behind a run that was 16% done | seen once; another waited 136 s |
| Of eight solids that `layouts.py` drew, seed 906 was `too_large` after 555 s | seen once |
| A screening misses moderate jumps of a whole network, and in a third of networks two of 14 sensors that are 60 too high under fitted parameters | seen |
| Under a quadratic trend, three faulty sensors of 24 can get sound ones flagged | [measured](bugs/faulty-mountain-station.md) |
| R withholds the p-value of stations under `network` even if the static and the effects' variances are fixed at 0 | seen |
| A smooth field on roads takes twice as long as with 2bd36ceb over three points, and 1.7 times the memory, since a series drops degrees on top of its tolerance | [measured](runs/later-paths-against-2bd36ceb.md#the-roads) |
| `plan` accepts over 100 million sites, though uploads stop there | seen once |
| After refusing 99 million rows, a node worked for 14 s more | seen once |
| A killed first start leaves a `ledger.part.*` behind | seen |
| Stand-in threads pass the limit of one worker for each 384 MiB | reading |
| A validation scores rows that are set aside if only one row is left, whose prediction is then from those | seen |
| A validation leaves out sound rows if the precise ones are nearly constant, 10,000 times less noisy, and the fit has collapsed onto them. It prints their number | reading |
| R's `readRDS(f)$parameters`, and bare `Parameters` that an earlier Python pickled, are not checked in a new session that has not met their fit | reading |
| After a recovery, a client that gives up on a lost evaluation cancels by its bare `seq`, which may by then be another thread's in the same fit. That thread gets an error | reading |
| A leader that is elected beside a voter of an earlier release skips no ids. If all disks go back to before it and that voter still runs, ids come twice | reading |
| A machine that restores its clock from a rolled-back disk skips to nearly the same ids at each boot | reading |
| Under a leader of 555d46dc that has lost a dataset already, readiness leaves out the parts of unfinished uploads, and a cluster of two stays unready | reading |
| A node that had left, and returns at a lost node's address, takes that one off the list | reading |
| If a fit's points get cheaper while it tries half its width, the narrower gang wins. The fit then tries no wider one under that leader | [reading](runs/review-of-admission-and-resident-state.md) |
| A record's new home waits 10 s for each page that only a distant member has, while a near one is in the run but cannot be reached | reading |
| Two points with no nugget, on rings of 33,000 and 38,000 sites, gave way to the whole factor. With 2bd36ceb the same points took as many attempts | [seen](runs/review-of-the-numerics.md) |
| A living node was counted as lost; a leader fell silent; and one wiped node changed a fit's last digits | [each seen once, and never explained](runs/half-broken-runs.md#old-sightings-tried-again) |
| A node was [1% over its `--memory`](runs/separate-machines.md#one-machine); work [waited 66 s](runs/separate-machines.md#a-thousand-machines) after a leader's loss on 1,000 machines; and an analyst had [no answer for a minute](bugs/unanswered-analyst.md) on 512 | each seen once in an earlier release, and never explained |
| A fit of 800,000 sites in cities started at 180 times its variance, and took seven evaluations. Two mirror images of its file took two and three | [seen with two releases](runs/whole-paths-on-machines.md#twelve-whole-fits) |
| On smooth spheres the bound's term `passes` is up to 1.7 times that of 252daf64. No case needed more attempts | [seen](bugs/turns-on-smooth-spheres.md) |
| `/v1/ready` does not wait until a moved folder has noted its new address, so a second move at once may leave the cluster waiting | seen with two voters, in [a design that was taken out](bugs/one-of-two-voters-moves.md) |
| A node that is both full and cut off may keep its map's run for good. A refusal for full disks skips the confirmation of its token | reading |
| `cholla fit` of 30,000 sites on 54 nodes of 400 MiB is refused as needing 15,399 MiB, though a plain evaluation succeeds | seen with two builds |
| A backup into a folder that exists, if killed between its two renames, leaves a draft that the next backup does not remove, since it refuses that folder | seen |
| The audit's `keeps_quota` takes a paged listing for a snapshot, and so can count a deleted dataset beside its successor | seen once |
