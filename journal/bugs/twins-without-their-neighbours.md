# The checker's twins lacked their near points

**Found** by CI. With zones destroyed in turn, an evaluation that had lost two nodes had another factor than its fault-free twin. Both answers were within their bounds.

**Cause.** The test was wrong, and the losses played no part. The workload had drawn a variance and a nugget within 1.4e-4 of an earlier point's. Such a point [gets a gradient](../decisions/neighbours.md), which changes its factor, while its twin was alone in a new fit. One node with no fault shows the same difference. On 5f7bdd7f it took a step of under 1e-5 in two parameters, so the workload seldom met it. It now takes 3e-4.

**Fix.** A twin comes after the saved points that were near its original, in their order. The same bits are promised only then. The workload, the faults and the rule that compares the checksums are as they were, and the repeated points are compared too.

**Test.** `test_a_twin_comes_after_the_same_near_points` in `tests/checker/test_checker.py`.

A review confirmed it: one node with no fault gives the harmed run's checksum once the near point has gone before.

**Left.** With `--upgrade-from`, a near point that the earlier release computed can be repeated and compared, which is a false alarm if the releases' bits differ. Also, the point paid for a gradient, and its report has no `smoothed_from`. Whether such steps are worth a gradient has not been measured.
