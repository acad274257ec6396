# What a split costs

> After one failure timeout, young runs start again on the side with the quorum. Their predictors are there, since each piece has copies beside a majority of the voters.

**Problem.** On 254 machines in 16 zones, six analysts of 800,000 sites waited 38 to 58 s when eight zones were cut off from the rest. The aim is 30.

| Step | Seconds | Why |
|---|---|---|
| The eviction | 12 | When many are silent the leader doubts itself, and moves no work either |
| A repair that was given up | 8 to 32 | Half a gang did the other half's work, until a task found a piece of the predictors missing |
| The next attempt | 13 to 16 | It chose new predictors, on half the nodes |
| The client | 11 to 14, for three of them | Its node was on the far side, and each such node holds a request for 10 s |

## What was changed

- **A young run starts again** once over a third of the members have been silent for one failure timeout. It is young if its members that answer have worked for at most 12 s, counted over the whole gang.
  The narrower gang must also be forecast to take at most 12 s longer. Without that, the independent testing had a silence of 5 s leave a long run on 5 nodes of 20 for good.
  All such runs are recalled and started in one decision, so each gets its share of what is left. The eviction still waits, so a mistake costs only that work and that delay, and cannot go on: an evaluation is soon too old.
- **So does a young run of twelve or more that has lost a third of its members** for good, as when they are killed, or evicted quickly.
- **Work that starts again takes its whole share,** even where others' runs and their heirs are. It had begun on 12 to 14 nodes of 20, since a gang left out every node that would halve its pace. Those now get less of the work.
- **Each piece has three far copies,** in the zones of three of the five voters. The side that goes on has three voters, so it has one of those zones.
- **The rows are lent.** One split of zones in ten has all three holders of a dataset on the far side. The members that read the file for the stored form still have it, and are asked if no holder answers.
- **A node that has long been cut off refuses reads quickly.** Small clusters keep the whole wait, since their clients have few nodes to try.

| Where the copies could go | Verdict |
|---|---|
| Any three zones | Half the zones take one piece in ten, so one of 41 all but surely |
| Beside the dataset's holders | Built first. The pieces then share the dataset's fate, but that is lost in one split of ten, while the fit could go on |
| On the voters themselves | Safe against any split, but a hundred million sites would put 200 MB on each, and a gang's connections too |
| **Beside the voters** | Chosen. Where no zones are named, the copies are on their neighbours in address |
| Only the blocks of a lost piece choose again | Not built. It needs a further attempt all the same, and changes the bits |

## Measured

48 local nodes in eight zones shared four cores, under two analysts of 120,000 sites, whose points took 4 s. Four zones were paused. Each program ran once.

| | The two waits | Gangs | Predictors |
|---|---|---|---|
| Before | 23.1 and 23.9 s | 12 and 11 | chosen again |
| After | 7.5 and 8.9 s | 12 and 12 | kept |

**On 249 machines our first version missed the aim,** with waits of 16 to 76 s, though all six fits kept their predictors. The leader had meanwhile learnt to evict a clean split after one failure timeout, in several steps.
So a third of the members were never silent at once, and five runs were repaired. The one that started afresh ran for 6 s. Hence the rule for a run that has lost a third.

An evaluation that starts again before the eviction counts only some of its lost members in `nodes_lost`, or none.
