# Three things were kept that no quota allowed, or that nobody wanted

Found by review of the record. The first two were then shown on a running node.

| How it showed | Cause | Fix |
|---|---|---|
| With room for one more dataset, an analyst got two: many listed sites, and their draws | Each was judged before the other was charged | They are judged together |
| A dataset on loan outlived all loans, if an operator's fit on loan had used it | It passed to the operator's loan, whose end looked only at the operator's datasets | A dataset knows another's loan by its owner and its name |
| A fit kept the entries of its deleted dataset's parts, up to 1,024, in every voter's memory. They filled the record, at no cost in quota | Forgetting spared all the files of a dataset that is named | Only a backup keeps the parts of a deleted dataset |

All three rules wait for `AdoptFormat20`, so an earlier log is replayed as it was. A dataset that an earlier release has already left behind stays until its owner deletes it.

**Cost.** Once the upgrade is over, a node of 1503f7b6 cannot join.

**Tests.** In `tests/bugs/memory`: `listed_sites_and_their_draws_pass_the_quota_of_datasets` and `an_operators_loan_keeps_an_analysts_dataset_for_good`.
In `record/src/state/parts_tests.rs`: `a_fit_keeps_no_part_of_its_deleted_dataset_in_the_record`.
