# Methods as plug-ins, and a crate for each floor

> One trait for a method, a crate for each floor, and no circles of imports.

## The problem

Two more methods are planned: one for panels, and regressions from a flat plan. At ff42fc08, 68 lines in eight files of `likelihood` named a method,
so each new one would have meant a new arm in all of them. Double-double was not a method at all, but a value of `Budget`.
The policy and the methods imported each other, and the crate held 29,000 of 93,000 lines.

## One trait for a method

`method::Algorithm` has what the policy and the forecasts used to decide by name. The policy makes a `Job` from its `Attempt`, and a method sees only that.

| Option | Verdict |
|---|---|
| give the method the whole `Attempt` | it has over 20 fields, and would keep the methods above the policy |
| a layout as a trait object, with cost and factor on it | two traits for one thing. A layout costs a few integer operations, so each function works its own out from the job |
| let a method own its retries and its tuning | the rules on probes, second passes and tuning belong to the *check of second order*, not to wavelets. Regressions from a flat plan will want the same. So a method only states `check_order`, and those rules stay in the policy |
| fall back along a list in the policy | the multiscale method chooses the next budget from what it measured, and the whole factor falls back on itself first. So `fallback` returns a name and a budget |

What remains particular:

- The names of task classes and stages are closed lists in `graph`, and `Method` is one in `problem`. They travel between nodes, so a new method adds lines there.
- The stored form (`likelihood/src/stored.rs`) calls `multiscale` by name. A second method with a hierarchy will need that behind the trait too.
- `Difficulty` has a size for each level, which suits only regressions.

## Components of a model

The optimizer's starts and bounds for a second field, anisotropy, time, effects and a shift were branches in `space.rs`, `seeds.rs` and `survey.rs`. Each is now one file in
`optimizer/src/components`. They are not in `covariance`, since they need the scales of the data and what the user has fixed. The polar coordinates of anisotropy, the
exchange of two fields, the shift's axis and the tests of hypotheses still name their parameters: those are geometry and inference, not starts.

## Circles of imports

A first search, which did not follow re-exports, showed two small circles in `tile` and none in `covariance` or `api`. In fact eight of `tile`'s modules were in one. So the test follows re-exports and globs.
The split then showed circles in five new crates, which their folders had hidden. Most were opened by moving a constant or a type down. Five needed a design:

| Circle | Opened by |
|---|---|
| tiles called kernels, which took tiles | the types only store; `algebra` and `products` add their operations above the kernels |
| a family was tabulated from a whole model | it gets a shape, a curve and a factor |
| a design held its logarithms, which held a design | the logarithms know only a `Basis` |
| a link searched its endpoint's table of links for a relay | the search is given a function that lists them |
| the ledger's context held the leader's office | it holds a trait of two functions |

The test leaves out each crate's root, which must name all the others. `check` keeps `Sums`, `Setting` and `Checked` there, and its modules and its root do use each other.
Nor does the test see circles within a folder, except in `node`.

## What it cost

- **Bits.** The programs before and after gave the same answers, checksums and retries in 14 evaluations and predictions and 7 fits, and the same 24 plans. Those took every method and fallback, and the stored form.
  A fit that an older release began may take one more attempt at its next point, since a saved detour now names its method and the old form is done without.
- **Speed.** Rust inlines across crates only what is marked, generic or trivial. Link-time optimization would lift that, but would slow the link of every test. Instead we listed the calls that cross a border, by `nm -u`,
  and marked the 40 or so that are made for each site or task. On a busy machine, three alternating runs varied by 30% either way, which showed nothing. So we profiled the `quick` build, and added up the time in all floors below the methods:

  | Evaluation | Before | After |
  |---|---|---|
  | 24,000 sites, multiscale, with the gradient | 1.3% | 1.5% |
  | 13,000 sites, whole factor | 1.3% | 1.6% |

  These are single profiles. The rest is in `tile`, `covariance`, `farfield` and the methods' own crates, whose borders did not change.
- **Size.** The largest crate is now `node`, with a tenth of the source. `likelihood` has 3,100 lines, and `multiscale` 7,700.

## Not done: costs from the task classes

The forecasts still have fitted constants, apart from the classes that incur the cost. The plain idea, to sum a `flops` and a `bytes` of each `TaskClass`, fails twice.
A class exists only once the sites are ordered, whereas admission prices some 50 widths of gang without any data. And the dear classes have no size beforehand: ranks, vanished tiles
and predictors come from the numbers. The design that we would try:

1. Beside each class, a function of the layout alone gives its tiles, their usual flops and bytes, and the stages from which and until which they are held.
2. A method's cost is the sum of the flops, and the most bytes held in any stage. That replaces the counts of copies, such as `LONE_COPIES`.
3. Only densities stay fitted, by a script: predictors for each block, ranks, and the halo.
4. A test compares each class's stated bytes with its peak under the simulator, on several gangs, and fails if the statement is lower.

Admission refuses by these forecasts, so the old ones should stay as a floor until that test has run at a million sites.
