# A benchmark that cannot be tuned to

> Drawn cases, a path known in advance, and counting evaluations that outlast the window.

**Problem.** `bench/analysts.py` has three models on two layouts, and two thirds of its count are evaluations of 8,000 sites. The constants
that were tuned on it did not carry over: at fd1a3f4, changing only the range from 0.1 to 1 takes 50,000 sites from 10 core-seconds to 282.
`bench/institute.py` draws everything from its seed, through `bench/workload`, and `bench/survey.py` runs the same cases one by one.

## Drawing the data

`cholla simulate` has four layouts, and its output may change with the program, while both sides of a comparison need the same data.
So the benchmark draws its own, by sequential simulation with 40 neighbours. A sum of random waves would be shorter to write, but a few
thousand waves span only that many dimensions, so the data would have the right covariance and not be Gaussian; I did not try it.
If the data follows the model, its quadratic form is `n` within `sqrt(2n)`. On twenty drawn cases of 6,500 sites, that ratio was 0.965 to 1.031, where two standard
deviations are 0.035.

A nugget of zero is drawn only with a smoothness up to 1 and without repeated sites. The other cases would mostly measure how fast a singular matrix is refused.

## What the analysts ask

1. *A live Nelder-Mead search*, as in the old benchmark. In a window of two minutes fd1a3f4 would get through its first few points, all far
   from the peak, and a faster program would get near the peak. The two would be timed on different work.
2. **A path known in advance**: the same search on the expected Whittle deviance, which costs nothing. The analysts join their
   paths at evenly spread places, so any window sees early and late points in the same shares. Chosen. Answers can then be compared between runs and programs, too.

Each seed has each of eight layouts once, with sizes spread evenly, and the only real dataset that has 50,000 sites. The four smaller real ones
would dominate the count, as the small datasets did before; `survey.py real` runs them. Seeds still differ much, so compare programs on the same seeds, and on several.

## Counting evaluations that outlast the window

Counting those that end in the window loses up to one evaluation an analyst, which is much when an analyst gets three. So an evaluation counts by the share of its
time that lay in the window. Some have not ended 40 s after it. They are worth between nothing and what they would be if they ended at that moment. The headline
takes half, which is the expected share if the chance of lasting longer than `t` falls as `1/t`, and both ends are printed beside it.

A sum over analysts is led by those with easy data, so the geometric mean over analysts is printed too. That is where a cliff shows, though half an evaluation flatters an analyst who got none.

## Checking every answer

A dense reference at 150,000 sites is out of reach. Every answer is instead evaluated again, after the window, on rotated sites, which gives other cells, other
neighbours and other roundings. The two must agree within the sum of their bounds. All answers are kept in the cache folder, so one program's are also held against another's,
and a second run has little left to check. This does not catch an error that is the same after a rotation, such as a wrong Bessel function. The tests' [exact references](exact.md) are for that.
