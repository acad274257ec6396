# A thousand nodes and a split, on separate machines

**The question.** On 250 machines, 985 nodes of 5f7bdd7f kept no leader, and a split in halves stalled every gang for 91 s. The [new design](../decisions/thousand-members.md) has run on one machine only, where packets are nearly free.
Does it hold on separate machines, and where does a split's time go?
