# Temporary datasets went too soon, or never

**How it showed.** Found by a review of the code. A dataset on loan stayed for good if another loan's fit used it. Stored new sites were deleted although a fit had been opened on them. A loan without a name could never be ended.

**Cause.** Loans and new sites each had their own rule for whether a dataset is in use.

**Fix.** Both use `release_dataset`, which hands a dataset on to the loans of the fits that use it. An empty name is refused.

**Test.** `two_loans_leave_a_dataset_for_good` and `a_fit_loses_a_dataset_that_came_as_new_sites`, in `tests/bugs`.
