# A column that was given twice, and an analyst named `..`

Both were found by following up a tester's leads.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| `"predict": {"x": [0.1], "y": [0.2], "x": [0.9]}` was accepted | A plain map keeps the last of a repeated key | It is refused, as a repeated parameter is | `test_a_column_that_is_given_twice_is_refused` |
| `cholla quota reset ..` said that there is no such route | Clients take `.` and `..` in a URL for folders, even if they are escaped | No token or quota is given to those two names | `test_no_name_is_taken_whose_quotas_could_not_be_reset` |

Cost: such a name from an earlier release keeps its tokens and its work, but gets no new token or quota. Its quotas are reset with `curl --path-as-is -X DELETE` on `/v1/quotas/NAME`.
