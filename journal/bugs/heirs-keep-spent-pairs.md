# One lost member cost a large gradient its attempt

> Every heir kept the near pairs of all the derivatives, which a calm member frees one matrix after another. They now give way at the ceiling.

**Found** by the independent testing of the limits, at 2.2 million sites on 12 nodes with the least memory that `cholla plan` accepts.

**How it showed.** A member was killed at 45% of a gradient. Within 20 s all nine heirs had grown by about 700 MiB, for a ninth of a share each, and the two other members by under 120. The attempt was stopped for memory, and started again.

**Cause.** A node frees a matrix's pairs when it has counted off all the tasks of each place that it works for (`Context::note_done`). An heir gets only some of a lost place's tasks, so that count never ran out.
Nothing could evict the pairs of the shared levels either. This is from reading; no allocation was traced.

**Fix.**

- At the ceiling, a node frees the pairs of each matrix whose own tasks are done, unless it is amid a lost place's upper levels. It does not free them earlier, since it cannot tell whether those levels will come to it.
- The leader passes over members that lack room for a part, if the others have room for it all (`record/src/admission/heirs.rs`). That matters only where the nodes' memories or other work differ.

| One run each, with `--memory 2790MiB` | Attempts | The heirs' peaks, MiB | The other two |
|---|---|---|---|
| Before | 2 | 2,458 to 2,751 | 1,828 and 2,139 |
| After | 1 | 2,379 to 2,697 | 1,789 and 2,006 |

The second program also had other changes, and ran on busier cores.

**Cost.** None without a loss. An heir at its ceiling may make some pairs twice.

**What is left.** Heirs still come to the ceiling, so a loss may yet cost such an attempt. A node also still keeps the sites of its former share: at the same progress, the second attempt had 150 to 300 MiB more on most nodes, with a share that was 9% larger.

**Test.** In `record`, `a_lost_members_work_goes_to_those_that_have_room_for_it`. The eviction has none: with 800,000 sites the heirs grew by only 270 MiB, and the full case takes 33 GiB and minutes.
