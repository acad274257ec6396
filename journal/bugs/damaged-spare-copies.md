# A damaged spare copy stayed on its disk

**How it showed.** The audit's `tidies_up` [failed by it](../runs/promises-at-ed0e8cf2.md#what-did-not-hold). No answer was made from such a copy.

**Cause.** The scrub read only the copies that the ledger counts.

**Fix.** It reads the others too, and removes one whose bytes have changed. A copy stays if it merely cannot be read, or if the file has no sound copy.

**Cost.** A round of the scrub is longer on nodes that have computed on many datasets. Its rate is the same.

**Test.** `lost-data/a_damaged_spare_copy_stays_on_its_disk`.
