# Seven faults of the first mend of the neighbours

> Independent testing of the change found these before it was released.

They are faults of [the design](../decisions/neighbours.md) and of [the workers' mend](workers-apart.md), as first built.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| Amid an upgrade, a difference was `too_large` | The gradient was added on trust that admission would hand it back, which a leader of 5f7bdd7f does not | It is added only if the members would accept it | `hangs/amid_an_upgrade_a_near_point_is_refused_for_a_gradient_that_nobody_asked_for` |
| A difference had other bits after one loss | That gradient could have the spare node | The same | `numbers/the_loss_of_one_node_changes_the_bits_of_a_smoothed_point` |
| Near points had other bits if they were sent more slowly | A gradient that was foreseen but not needed was kept | Such an attempt is sent back. A point also waits for any gradient that decides whether those before it find one | `numbers/near_points_have_other_bits_if_they_are_sent_more_slowly` |
| Amid an upgrade, a difference waited for the last node | Its gradient needed members of both builds | Amid an upgrade it is added only if half of the members could hold it | `hangs/amid_an_upgrade_a_near_point_waits_for_the_last_node` |
| After a cancellation, a slope of zero | A row of differences kept the parameters of its first base | An attempt must cover the final step, and so must a gradient that moves an answer | `numbers/a_cancelled_neighbour_gives_a_point_a_slope_of_zero` |
| A worker left a fit and a dataset for each saved fit that it loaded | It opened the fit on a loan that nobody would end | It ends that loan itself, unless a program is known to | `memory/a_worker_leaves_a_fit_and_a_dataset_for_every_saved_model_that_it_loads` |
| Workers insisted on the cluster of an old pickle | The ticket kept that cluster, with today's program | It names the cluster that the parent uses | `clients/workers_cannot_use_a_pickled_model_whose_cluster_is_gone` |

**Cost.** A point that finds a gradient reads the members' memories, which are one number each, and whether they run one build. Other points read nothing more.
