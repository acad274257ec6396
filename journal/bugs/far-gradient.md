# A far gradient serves a small parameter

> A slope's variance of 1e-9 and one of 3e-8 counted as very near. Nearness is now also judged by the information.

Found by the independent testing of the clients, at 5f7bdd7f. A slope by differences was -283 where it is +2.9, and one search ended 12 below the peak with success.

**Cause.** A parameter's size knows nothing of the data's units. So the first gradient of a search served all its later points, and over a step of 1e-8 any slope is plausible.

**Fix.** A gradient serves only a step that begins within 0.003 standard errors of it, by its own information, or within four of the step's lengths. The same measure ranks the bases, and says which steps are short.

**Cost.** An optimizer finds a new gradient in a few more of its last iterations.

**Tests.** `numbers/differences_are_smoothed_by_a_far_gradient_if_a_parameter_is_small`, and `a_gradient_serves_only_where_its_information_says_that_it_is_near`.
