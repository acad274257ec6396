# Admission kept nodes for fits that could not use them

> Four faults of admission, each seen on machines or in a review, and each shown by a unit test. None has been run again on machines.

| Seen | By | Cause | Fix |
|---|---|---|---|
| Five of twelve whole fits had 22 to 31 nodes for their second points, of 41, while the rest were idle | our runs on 499 machines | The other fits' first points want more nodes than a second does, and outbid it, though they were running and could take no more | A wide first point that is under way wants only what it has |
| After a lost rack, gangs grew to 49 and shrank again | the same | A fit loses its share after half a second's rest, and some submissions took over 5 s. Each move costs a point | For 20 s after a change of leader or a loss from a run, no wide gang of a fit that goes point by point grows |
| A wide evaluation let short ones pass for 1.5 times its own length, if any other fit had long points | the review of the waits | It was patient with all fits for as long as with the slowest | It is patient with each for 1.5 times that one's length, and waits only if those alone keep it out |
| An evaluation of 3 s waited 99 s behind a run that was 16% done | the independent testing, at a load of 180 to 300 | That run seemed to be past half its forecast, which is for whole cores | The forecast is divided by the share of a core that its workers get |

The causes of the first two and of the last are inferred: the unit tests give the same figures, but the runs left no record of the decisions.

**Cost.** A wide gang takes up spare nodes up to 20 s later after a fault.

**What is left.** After a lost rack every gang is still cut anew once, and its members fetch other sites. An evaluation that asks for every node waits for the slowest run on any of them.

**Tests.** In `record`: `first_points_that_are_under_way_take_no_nodes_from_a_second_one`, `a_wide_gang_takes_the_nodes_of_fits_that_stay_away_only_once_a_fault_is_some_time_past`, `short_points_pass_a_wide_one_only_for_a_few_of_their_own_lengths` and `a_long_run_on_crowded_cores_is_not_taken_to_be_nearly_done`.
