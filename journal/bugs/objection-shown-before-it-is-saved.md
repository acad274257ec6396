# An objection is shown before it is saved

> Open. A recovered node that stops within moments of learning of a longer log can forget it, and then go on without that log's results.

**Seen** once, in a full run of the tests on the code of ed0e8cf2: `disks::a_refused_recovery_does_not_answer_at_its_next_start` failed. The recovered node had named the longer log, and both nodes were stopped at once.
It was started again without the other, and answered from its shorter log. 300 further runs of that test, a hundred at a time, did not show it. Neither the test nor the program has been changed.

**The likely cause,** from reading. `Context::step` puts an objection into memory, where the node's status shows it at once. The task `remember` in `ledger/src/seat/mod.rs` writes it afterwards, and a stop does not wait for that.
That code is older than a30d9597. It is the last window of [objection-forgotten](objection-forgotten.md).

**It needs** a forced recovery from a disk that lags, a stop within one write of the objection, and a start while the node with the longer log is down.

**A cure, not tried.** Let the objection block at once, but name it to the operator only when it is on the disk. A node whose disk takes no write must still say why it waits.
