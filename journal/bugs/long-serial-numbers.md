# Long serial numbers merged

**Found** by independent testing of the clients.

**How it showed.** From a CSV file, Python's `C(id % 2)` took rounded numbers. Six regions became four beside a gap. R's `replicate = ~ I(id)` merged labels of 16 digits.

**Cause.** Plain labels kept their digits, but operands and arrays went through doubles, and R spells those with 15 digits.

**Fix.** The reader says when a column has long integers, and Python then asks for their digits. Where only doubles from 2^53 on are left, both clients refuse labels, remainders and tests of equality. Smooth arithmetic, as with nanoseconds, goes on.

**Test.** `tests/bugs/clients/long_serial_numbers_merge.py`.

Independent testing of the fix found one more case, which is mended too: `tests/bugs/clients/a_column_of_molecules_cannot_be_compared_with_zero.py`.

A second round found that R took a serial number in quotes for a number of another size, and saw codes such as `"01"` only where the formula spelt them out, not in a variable. Both checks now go by the other side's value: `tests/bugs/clients/r_misses_codes_that_are_in_a_variable_or_long.py`.

It also found that R mapped a new file's `1` as another code than the data's `01`, since an expression may take new text. That is now refused, as it is for a factor: `tests/bugs/clients/r_maps_codes_without_their_zeros_wrongly.py`.
