# A screening took months in the order of their letters

> Months go by time, and labels that give no order no longer lend the screening one.

**Found** by the independent testing of the clients, in [the mend](screening-under-options.md) that made replicates go by their labels.

| How it showed | Cause | Fix |
|---|---|---|
| With labels such as `Jan 2015` or `01/2015`, a sensor that was off for 20 of 90 months had 67 of its 70 sound rows flagged too | Anything but a whole date was sorted by its letters | A month is read as the date of its first day, by the reader of dates (`table/src/order.rs`) |
| By reading: under `dates mdy`, `01/02/2015` was sorted as the first of February | The order ignored that option | It heeds it. Dates whose order depends on it have none without it |
| Labels such as `winter` or `Q1 2015` | The same letters | The reader says that their order is not known, and the clients send `unordered_replicates`. No stretch then spans two replicates, and a warning says so |
| A fit that 5f7bdd7f had saved from shuffled rows flagged 42 sound rows, in Python and R | It kept the numbers of the replicates' first rows | The clients ask for the order at each screening |

Labels count as ordered if they differ in one number, or in several after a year, as `2015 Q1` does. The order of the file lost, since results must not depend on it.
So did the levels of a factor that is not ordered: they are often those of the letters, or of the first rows.

**Left.** Without an order, a sensor that is off for a third of the time is flagged as a whole. Over HTTP, text still goes by its letters unless the request says otherwise.

**Cost.** A screening asks the reader once more. `unordered_replicates` is new in format 26, and a node of an earlier release refuses it.

**Tests.** `numbers/a_screening_takes_months_in_the_order_of_their_letters`, `clients/an_earlier_saved_fit_is_screened_in_the_order_of_its_file`, and those in `order.rs`.
