# A part that cannot be fetched is called a fault in Cholla

**How it showed.** By reading, after [an unreadable record ceased to count as damaged](outage-taken-for-damage.md). If a task could not fetch its part of the dataset in three attempts, the evaluation was refused as `internal`, with a plea to report it.

**Cause.** That failure shared the refusal of a stuck run.

**Fix.** It has a refusal of its own, with the code `unavailable`, so clients submit it again.

**Test.** `an_evaluation_whose_data_can_never_be_fetched_is_refused_as_unavailable`, in `likelihood`.
