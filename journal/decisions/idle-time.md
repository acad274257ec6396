# A gang's idle time

> Shares that follow what lasts, more to lend, products that begin with their own pairs, ordered bands, and an earlier look at the seals.

**Problem.** At 49cfcac6, on 499 one-core machines, a gang of about 41 was idle for a third of a point. The aim was 12%, and 5,000 parcels where there were 12,000. **Both are missed.**
On [separate machines](../runs/where-a-gang-waits.md) a later point is about a tenth shorter. Its gang is 27 to 30% idle by its own report, against 35 to 38%, and it takes about 9,000 parcels, against 10,000.

## What the traces showed

These are from 56 traces of the main job on those 499 machines.

- The gang waits for its last member twice: after the regressions, and after the far field. The busiest member had 1.5 times the mean in the first phase, and 1.65 in the second.
- **Shares hardly helped.** Machines differed by 19% for good, and the members' loads still by 12 to 18%. An idle member borrowed, and so looked as busy as the rest. And shares were kept until a member had a fifth too much.
- The last regressions were of level 1, on members that had lent all that they could: four patches of nine.
- Between the tolerances and the first product lay 0.5 s, with 0.17 s of tasks.
- After the last sum every member hashed its moments, for about 17 ms, and the first member then did it again.

*Wrong guess:* that the far field needs a partition of its own, since spans cost it otherwise than the regressions. In the modelled gang on `cities` a span takes 99 ms in the first phase, and 26 more for the mean number of near pairs.
It takes 100 in the second, whatever its near pairs. The old weights gave near pairs 0.4 of the work, where they have 0.13, and so made much of that difference themselves. A node's first span also pays for its halo.

## What was built

| Change | Gain by itself, of about 3.2 s |
|---|---|
| **Loads by phase** (`graph/src/loads.rs`). A lent task counts for its owner, and a member's worse phase counts most. Rates are a longer mean, and an eighth too much leads to new shares. With it came the new weights, and other hosts for level 4 than for level 3 | 0.05 s on `cities`, and 0.28 on `medium`. These were not timed apart. Lasting differences in the far field fall from 16 or 21% to 7 or 8, which is about what whole spans allow |
| **No early patches** where a node has at most 50,000 sites. All of the finest level can then be lent | 0.15 s. Level 1 then makes its near pairs from the entries, for 1.6% more work in the first phase |
| **A product begins with the pairs within its span,** while the exports travel | 0.07 s at the median node, and 0.05 at the last. The model said 0.3 |
| **A member looks at its seals while it waits,** and again only if it has run a further task. The verdict looks only at what it reads | 0.04 s |
| **Bands are ordered.** The order names only its node, and the owner works out the slice | 1,240 parcels, and no time that could be measured |

Shares now change about every third point. That cost no processor time or memory that could be seen at 800,000 sites. It was not tried on a larger dataset.

An earlier [try at early products](../runs/forty-two-machines.md) began them before the unions above, but after the exports, and so filled little.

## What lost

Both were switches in a trial build, of a line each.

- **Lending patches of level 1.** The borrower must make their near pairs again, which takes two or three times as long as the patch. No gain.
- **Loans over four places.** No gain, and 600 more parcels. The late members had idle neighbours, and nothing left to lend.

## Not built

All of these figures are estimates.

| Option | Why not |
|---|---|
| Lending a product | The borrower needs 6 to 9 MB. To send that takes the owner about as long as the product. Its fine part is [now lent](lent-products.md) |
| A second partition | Each span that the two put on different nodes moves 2 MB, and most would |
| Tolerances from the last point, and no list of strays | A late member's neighbours wait for it anyway. It saves four hops and lets idle nodes plan, for about 3%, and risks second attempts |
| Keeping the rotated data, so that no branch is asked about | 900 parcels and about 2%. It needs seals of its own |
| Following a machine's passing speed | It explains a third of the variance at the next point, and a span is a fifth of a share |

## What is left

Of a later point of `cities`, 2.8 s: tasks and traffic in the two phases take 1.85, and the wait for the last regression 0.15. The wait for the last product takes 0.4, the hops between the phases and at the end 0.2, and 0.15 lies before and after the graph.
The last product is on whichever machine is slow just then, with 1.5 times the mean. No share can know that, and the far field is too dear to move.

Gangs of 84 were not timed. A node then has two or three spans, so whole spans alone leave about a fifth.
