# Repeated rows got no warning under replicates

**Found by.** Independent testing, as a lead.

**How it showed.** Rows that recur make the likelihood unbounded. With replicates or times nothing said so, and like values in different replicates were called repeats.

**Cause.** Rows were compared by their sites alone.

**Fix.** They are compared by site, time, replicate and kind.

**Test.** `fits/repeated_rows_under_replicates_get_no_warning`.

Cost: the shell reads those columns once more before a fit.
