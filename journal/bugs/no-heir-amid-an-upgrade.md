# A loss half way through an upgrade gets no heir

**How it showed.** An evaluation ran on two nodes of the old build, the new build became the commonest, and one of the two was killed. It stayed `running` for good. Found by the independent testing of the core under faults.

**Cause.** Members of a rarer build count as not answering, so that they get no new runs. Heirs were chosen by the same flag.

**Fix.** Heirs are chosen among all the members that answer (`Office::of_any_build`). One that joins must still be of the run's own build.

**Test.** `hangs/one_loss_half_way_through_an_upgrade_hangs_an_evaluation`.

Cost: none.
