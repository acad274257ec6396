# Whole paths and first points on separate machines

> What a whole path of 800,000 sites costs on gangs of 42 machines, and where a first point's time goes.

**The questions.** The earlier runs timed points 12 to 43. What do whole paths cost, point by point? Why does a first point take 12 to 25 s, where its graph explains 5?
And what does each change gain there? One machine has no tunnels, no first contacts and no stalls, so it cannot say.

**The questions for 499 machines.** What do twelve analysts' whole paths give at full size, before and after this work? How long do twelve first points and twelve whole fits take?
And does it shorten a first point if a gang's members all connect to each other at once? First contacts are slow only among more than 256 of these machines.
