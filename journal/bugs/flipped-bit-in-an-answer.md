# A bit that flipped in an answer, or in a gradient's partial sums, was not caught

**How it showed.** Found by the audit, as what the [first seals](flipped-bit-in-a-node.md) had left. A log-likelihood of -173.68 was flipped while its draws were being stored, and -141.68 was saved.
One digit of a saved answer was changed in the ledger's memory, and -373.68 was served.

**Cause.** An answer had no checksum between its verdict and the ledger's file, nor in the ledger's memory. A gradient's sums got theirs only when their last term was in.

**Fix.**

- An answer is sealed with its verdict. That seal is looked at after its map has been stored and its record made. If it is broken, the attempt counts as `damaged` and is made again.
- The record is made twice, and ends with a checksum of its bytes, which is compared whenever it is read. A broken one gives `internal`, and no number. Records of earlier releases have none, and read as they did.
- A gradient's sums are sealed after each term (`Sealed::change`), and so is a tile of the inverse between its two uses.

That left a record which was spoilt after it was made. [Every record now has a seal that the ledger checks](../decisions/record-seals.md).

**Tests.** `test_in_an_answer_while_its_map_is_stored` and `test_in_an_answer_that_the_ledger_holds` in `tests/test_flipped_bits.py`. `in_an_answer` and `in_a_gradients_partial_sums` in `crates/likelihood/tests/late_damage.rs`.

Cost: a saved answer has 26 more bytes. A map's numbers are hashed twice more. A gradient's last bits can differ from those of earlier releases, since its terms are added in another order.
