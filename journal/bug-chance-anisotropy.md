# True isotropy was rejected in up to half of small surveys

**How it showed.** `--test ratio=1` rejected 17 of 40 isotropic datasets of about 100 sites, at the 5% level.

**Cause.** Where few pairs of sites are strongly correlated, like values line up by chance along some angle. The statistic is the highest of many such peaks, and a
better search only raises it.

**Fix.** A test of the ratio or the angle takes one more evaluation, for Rao's score statistic at the maximum under the hypothesis. That has the same null
distribution, and knows nothing of other peaks. If the information there leaves the ratio's logarithm with a standard error above 0.3, the p-value is at least the score's.
Only a likelihood ratio beyond all chance overrides that: its own p-value times 100,000 is a bound too. Such a test is `conservative`, and warns.

Of 120 fresh isotropic datasets of about 100 sites each, the likelihood ratio alone rejects 58% with a short range, 33% at stations and 7.5% with a middling range.
The test now rejects 2.5%, 0% and 3.3%.

**Test.** `tests/bugs/fits/true_isotropy_is_rejected_too_often.py`.

Cost: one evaluation, and some power where the anisotropy is poorly known.
