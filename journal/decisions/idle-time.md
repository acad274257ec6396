# A gang's idle time

> Shares that follow what lasts, products that begin with their own pairs, ordered bands, and an earlier look at the seals.

**Problem.** At 49cfcac6, on 499 one-core machines, a gang of about 41 was idle for a third of a point. [Separate machines](../runs/where-a-gang-waits.md) are to say what each change gains.
