# A case names the refusals that it accepts

> Why a case names the refusals that it accepts.

An independent review found that any refusal passed in dozens of the cases on files and formulas. A program that refused every file would have passed them.

We ran the 184 cases that use `tests/bugs/lib/_maps_common.py` on 7ef64d60, and read each refusal that they met. About forty met one.
Those now name it by some of its words, and the shared calls fail on any other. The rest accept none.

We did not pass the words to each call. Most cases send one input through three clients by functions of their own, so one list for a case is shorter.
Its cost is that a case with several refusals does not say which input must get which.
