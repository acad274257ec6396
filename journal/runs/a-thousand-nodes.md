# A thousand nodes and a split, on separate machines

**The question.** On 250 machines, 985 nodes of 5f7bdd7f kept no leader, and a split in halves stalled every gang for 91 s. The [new design](../decisions/thousand-members.md) has run on one machine only, where packets are nearly free.
Does it hold on separate machines, and where does a split's time go?

> It holds. With the last program all four targets were met, in one run. The idle leader's is met only just, and first points came near the limit of 20 s with no fault.

The machines have one core and 4 GiB, in 16 zones, and their traffic goes through tunnels on their own cores. The five first voters had a machine each, and the others four or five nodes of 850 MiB.
The split had one node a machine, and cut eight zones from the other eight for 45 s. The leader's side kept its quorum. Each program ran once, on other machines and other data.

| | Target | 5f7bdd7f | 9fbc293f | 97b2e609 | f72fbd2c |
|---|---|---|---|---|---|
| Machines, and nodes | | 250; 985 | 254; 1,001 | 249; 1,000 | 249; 1,000 |
| Serving after a common start, s | 30 | never | 13 | 11 | 20 |
| The same after a power cut of all, s | 30 | | 13 | 10 | 11 |
| Living members evicted in those starts | | | none seen | 58 | 0 |
| The idle leader's machine is busy | under 33% | 95% | 34 to 36% | 29% | 32% |
| Elections after the leader is killed under twelve analysts of 150,000 sites | 1 | | 1 | 1 | 1 |
| The longest wait after that, s | 20 | | under 12 | 12 | 10 |
| The longest first point, with no fault, s | | | 18.5 | 21.4 | 19.6 |
| A split under six analysts of 800,000: the longest wait, s | 30 | 91 | 58 | 76 | 22 |
| Fits that kept their predictors, of six | | 0 | 0 | 6 | 6 |
| Answers read back unchanged | all | | 452 | 446 | 425 |

The hypervisor took another 0, 5 and 6% of the idle leader's machine. Ten answers of each of the last two runs had a second opinion, and were within 0.05 of their bounds.
With 97b2e609 a mistake in our script killed a second voter beside the leader.

**What the runs found.**

- With 9fbc293f the votes [moved off four sound voters](../bugs/joins-move-sound-votes.md), and a split [lost the predictors](../decisions/splits.md).
- 97b2e609 had both mended, and two new faults. It [evicted members that had just joined](../bugs/living-members-taken-for-lost.md). And its quicker eviction came before the runs could start again, so half a gang repaired the other half, and one node reached its ceiling.
- With 9fbc293f and f72fbd2c the first leader lost its office once amid the common start, after 6 and 11 s. That was not traced, and is why the last run served only after 20 s.

**Not run:** a split that takes the leader, or one that does not follow the zones; a thousand nodes that all have work.
