# A message that was too long was dropped, and asked for again for ever

**How it showed.** An evaluation stayed at 95 or 100% with idle workers, and held its memory. It took no fault: a second pass with the most probes, a gradient with
100 covariates, or kriging with a gradient. After one lost node, a product of 230,000 sites did the same. Found by the audit of 04f2766.

**Cause.** A parcel was one frame, with at most 4 MiB of head and 129 MiB of body. Sums travel in the head, and tiles in the body. The sender logged a longer one and
dropped it, and the reader asked again. Nothing noticed that a gang had stopped.

**Fix.**

- A parcel has no limit. The transport writes a long one as a row of frames, and the reader joins them. A link's queue takes a parcel that is longer than its bound.
- A tile that cannot be encoded, or that makes no sense when it comes, ends the attempt as `stuck`. An outcome that is too long for the ledger ends the evaluation with an error.
- Under all such bugs there is a net. A member is *still* while it has nothing to run, hears nothing new, and has had each of its parcels acknowledged within two seconds. That is
  counted in its own ticks, so a pause does not count. The first member that has been still for 15 s asks the others. If all have been, the attempt ends as `stuck`.
  The third such attempt fails the evaluation as `internal`, with what it waited for.

A member that prepares, computes, waits for a worker, stores a result, has a tile on a slow link or does not answer is not still. So the net does not catch a task that never returns.

**Tests.** In `tests/bugs/hangs`: `a_gradient_with_many_covariates_hangs_any_gang`, `kriging_with_a_gradient_hangs_any_gang` and `a_second_pass_with_the_most_probes_hangs_any_gang`.
No short case has a *tile* of over 129 MiB cross a link: only a product by every entry is that long, and with the most probes and covariates it takes 160,000 sites and minutes of every core. So for tiles: `parcels_that_are_longer_than_a_frame_arrive_whole_among_others` in the transport,
`crates/executor/src/tests.rs`, and `a_stuck_evaluation_starts_again_twice_and_then_fails_with_its_reason`.

Cost: the protocol between nodes has changed. A parcel that goes in pieces is copied once more when it arrives. A report's retries have a new reason, `stuck`.
