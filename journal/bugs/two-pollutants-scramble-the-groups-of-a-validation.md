# Two pollutants scramble the groups of a validation

**Found** independently, by testing an analyst's work.

**How it showed.** A station was in several folds, so the RMSE was 5.3 for 7.3.

**Cause.** Stacking forgot which row each value was from.

**Fix.** Both clients keep that, and match labels with the user's rows.

**Test.** `tests/bugs/clients/two_pollutants_scramble_the_groups_of_a_validation.py`.
