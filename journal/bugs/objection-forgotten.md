# A recovery forgot a longer log that it had heard of

**How it showed.** Found by independent testing. Amid an upgrade, a recovery from a shorter log waited while a survivor of an earlier release was up, and said to upgrade it.
If that was stopped for 8 s to do so, the recovery began, and a saved result was `not_found`. Review found two more ways, which need no upgrade:

- Two survivors objected. The first lost its disk while the second was down.
- An objector restarted, and could not open its file at first.

**Cause.** Silence was taken for consent. The wait for an earlier release lapsed after 4 s, and was only in memory. Only one objector was remembered. And a node that had not opened its file looked like one with an empty folder.

**Fix.** A recovery keeps all its objectors in its file, and a node that cannot read it is one of them (`ledger/src/dissent.rs`). It calls them twice a second.
An objection ends only by that node's answer, once it has opened its file and has no more than was kept, or by another `cholla recover`. The gate's rule has not changed.

A node that is stopping used to give the same empty reply as one that cannot read a call. It now gives another.

| Option | Verdict |
|---|---|
| Wait longer | An upgrade can take any time |
| Keep further objectors only in memory | It needs no new format, but an upgrade may well restart the waiting node too |
| Ask the earlier release for its log, in words that it can read | It would spare some waits, but is code only for old programs |

A survivor that the recovery has never heard from still cannot stop it, since it looks the same as a lost one.

**Tests.** The ledger's `tests/cluster/objections.rs`, in which a port that gives empty replies stands for the earlier release.

Cost: format 21, for one value in the file, and one more field in some answers. If a node of an earlier release meets a new recovery and is then stopped for good, even one without a log, `cholla recover` must be repeated. The refusal says so.
