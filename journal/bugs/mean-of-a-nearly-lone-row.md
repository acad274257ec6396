# Leave-one-out's mean was far off just short of a lone row

**How it showed.** Found by a tester of the numbers. A row shared a level with one whose known noise was 3.5e9 times the sill. It got a `z` of -8.5 in place of -1.5, and was named as the worst outlier.
The mean was within its bound, which was as huge.

**Cause.** The mean is a residual over the row's precision, which is known only within a range. The variance takes the least precision, so as never to be too small, and the mean took that too.
Just short of [a lone row](huge-variance-left-out.md) that end of the range nears zero.

**Fix.** The mean takes the computed precision, without the allowances for its errors (`Judge::left_out_with`). That lies within the range, so the bound holds as before.
And a row whose variance is loose and over a million sills is tried as a lone row, as only those with no variance were (`lone::candidates`).

**Test.** `tests/bugs/numbers/a_nearly_lone_rows_mean_is_far_off.py`.

Cost: the last digits of leave-one-out's means change.
