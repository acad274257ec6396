# On 512 machines, one analyst of twelve had no answer in a minute (open)

**How it showed.** At f32db99, twelve analysts each drove an optimizer on 800,000 sites. One had no answer in the window of 62 s, and the script gave up on three evaluations ([the output](../runs/results/first-user.txt)).
Found by that benchmark.

**Cause.** Not known. The output has only totals. Evaluations of the strong field took a median of 106 s on 8 nodes, so slowness alone would explain it. So would [a message that was too long](long-messages.md), which is mended.

**What was tried.** The benchmark's work now runs to its end on 16 local nodes, with one killed. The 512 machines were not to be had again.

**Test.** None shows it. `hangs/a_second_pass_with_the_most_probes_hangs_any_gang` guards against the hang.

Cost: none.
