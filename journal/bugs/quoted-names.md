# Python mixed up the transforms of columns whose names differ only in signs

**How it showed.** Found by a tester of the clients. In ``scale(`size <2`) + scale(`size >2`)``, one column was standardized by the other's mean and spread, and which one varied from run to run.

**Cause.** Formulaic keeps what a transform has learnt under the column's name, with `_` for each sign. If another column already has that name, it takes a random one. So beside a `size_a`, `scale` of `size a` forgot what it had learnt, and new sites were refused.

**Fix** (`_materializer` in `terms.py`). Names that would be alike are worked out under others. The coefficients keep the user's names.

**Test.** `tests/bugs/clients/quoted_names_share_a_transform`.

Cost: for such names alone, the client wraps a private method of Formulaic.
