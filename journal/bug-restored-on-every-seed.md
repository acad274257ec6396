# A backup that was restored on every seed made clusters that served side by side

**How it showed.** Found by a tester of operations, who ran `cholla restore` on three seeds in place of one. All three took work, and denied each other's results.

**Cause.** No cluster halted for one that had a single voter, since that is usually [a stray folder](bug-restore-drill.md).

**Fix** (`is_second_to`). A restored cluster that is still alone on a seed halts when it meets one that was restored earlier, is alone on another seed, and has the same seeds.

**Test.** `lost-data/clusters_of_one_serve_side_by_side_at_the_seeds.py`.

Cost: a restore that was abandoned on one seed halts a later one on another, if it is started before that has grown. Move its folder away. Each can serve until they meet, and their clocks say which is the earlier.
