# True isotropy was rejected in up to half of small surveys

**How it showed.** `--test ratio=1` rejected 17 of 40 isotropic datasets of about 100 sites, at the 5% level.

**Cause.** Where few pairs of sites are strongly correlated, like values line up by chance along some angle. The statistic is the highest of many such peaks, and a
better search only raises it.

**Fix.** A test of the ratio or the angle takes one more evaluation, for Rao's score statistic at the maximum under the hypothesis. That has the same null
distribution, and knows nothing of other peaks. If the information there leaves the ratio's logarithm with a standard error above 0.3, the p-value is at least the score's.
Only a likelihood ratio beyond all chance overrides that: its own p-value times 10,000 is a bound too. Such a test is `conservative`, and warns.

Of 120 fresh isotropic datasets of about 100 sites each, the likelihood ratio alone rejects 58% with a short range, 33% at stations and 7.5% with a middling range.
The test now rejects 2.5%, 0% and 3.3%. On tracks it rejects 2.5% and on lines 0%, where the ratio alone rejects 16% and 28%. No statistic of those 600 was above 22.
With a long range at 128 sites the score is never consulted, and the ratio rejects 10 of 120. A true ratio of 0.2 at 100 sites is found in 62%, and by the ratio alone in 84%.

**Test.** `tests/bugs/fits/true_isotropy_is_rejected_too_often.py`.

Cost: one evaluation, and some power where the anisotropy is poorly known.
