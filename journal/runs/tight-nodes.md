# 300 draws on clusters that only just admit them

> 300 draws on clusters that only just admit them, and the same on the release before.

`tests/tight_nodes.py` draws one of 14 kinds of request, a model, a method, a dataset, and a cluster of one to five nodes. It starts at 128 MiB a node, and grows the nodes by what each refusal
says is lacking, until the request is taken. Work that has not ended after 1, 5 or 30 s of processor time is cancelled. About 190 earlier draws found [five faults of plans and admission](../bugs/plan-and-cluster-disagree.md).

## The run

Seeds 3000 to 3299 ran after those fixes (d612fe0d), on one machine. That made 1,408 clusters, and 189 of the draws had several nodes.

| How the last cluster ended | Draws |
|---|---|
| answered | 154 |
| cancelled | 130 |
| too large for nodes of 3 GiB | 10 |
| refused as `invalid_input` or `inaccurate` | 6 |

- **No node passed `--memory`.** The fullest had 91% of it.
- **Every cancellation took effect** within 2.7 s of a node's processor time, and all but one within 0.6 s.
- **No plan accepted a size that the cluster refused,** in the 60 draws that a plan can describe. Of the 44 that were answered, it accepted the least size that did so in 41.
  It asked for up to 7 MiB more in seed 3214. In 3011 and 3165 the sites fill a solid, where the search sets no limit on what more a plan may ask.
  The last had 200 stations, and was planned for 376 MiB where 128 answered. The allowance for a solid now shrinks with so few sites.

A cancelled draw has not reached its peak. Only four fits ran to their end, and no dataset had over 90,000 rows.

## Fits to their end, and wild values

Kinds of request can be named, and then have 120 s of processor time. Of five such fits (seeds 4001 to 4067, up to 24,000 rows), four ended, with the fullest node at 62% to 80% of its memory. The fifth was cancelled, at 42%.

Screenings and leaving out now draw some stations with wild values and covariates, so that they need [hold-outs](../decisions/hold-outs.md). Only three such requests were run, one of each kind, at 5,000 sites, which is the most that is held out in all double.
Each was answered on the same node of about 395 MiB as without those values, and peaked at 192 or less. Their hold-outs were not counted. The 300 draws were not run again.

## Against the release before

555d46dc was given each draw at the largest size that is refused now. Of those 256, it refused 255 too. It answered seed 3067 on nodes of 128 MiB, but one of them took 129.
The other 44 draws were never refused. So none that kept within its memory then is refused now.

## Larger datasets

An evaluation of two million sites was cancelled at twelve moments while they were read, ordered and prepared. Each took effect within 0.5 s of processor time.
`tests/bugs/memory/a_cancellation_interrupts_an_ordering.py` keeps that.

## The eleven cases

The cases of memory that independent testing found in 555d46dc were each run six to eight times on d612fe0d, 77 runs in all, on crowded cores. All passed.

## After the stand-in threads

On bd23673d, 36 draws ended before the run was cut off (from seeds 7000 and 7150). No node passed its memory and no cancellation was late. **In seed 7002 a plan asked for more than the 206 MiB that sufficed.** That is not traced.
