# A test demands all sixteen nodes of a busy machine

**How it showed.** Under heavy load, `test_domains.py` now and then saw a gang of 15 in its fit on 16 nodes. The independent review listed it.

**Cause.** Admission leaves out a node that gets under 0.6 of the median's share of a core, as it should. A busy machine can do that to one node by chance, and the test allowed for none.
With one node stopped for 50 ms of every 53, the test failed in just that way. With 14 ms of every 18, or with 24 busy loops beside it, it passed.

**Fix.** The fit's own evaluations need only over half of the nodes, and keep all their other bounds. The last is then repeated with `nodes=16`, which takes slow nodes too, and is held to the same.

**Test.** That test, which passes with the same node starved.
