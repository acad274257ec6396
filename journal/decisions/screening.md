# Screening for faulty sensors

> Faulty rows and stretches, by rounds of leave-one-out.

**Problem.** `validate` listed the ten rows that disagree most. But a spike makes its neighbours disagree too, and a sensor that is wrong for a month is predicted by its own wrong days.
Noise with heavy tails has no closed likelihood, and so could not keep the promise. So we screen, on request.

## The design

With `x = inv(Sigma) v`, and `u` indicating some rows, their shift is estimated by `u'x / var(u'x)`. Leave-one-out gives `x` and each entry's variance, under every model and method.

| How a flagged row is kept from misleading the others | |
|---|---|
| Each client drops it and asks again | Not built: three copies of the loop, and an upload for each round. |
| One evaluation, with each suspect kriged again from its sound neighbours | Not built: it needs each model's covariance between any two rows, and sees no fault that another masks. |
| **Its shift is taken off its value, and the next attempt has those values** | Chosen. For one row that gives exactly the `x` of the data without it, and the sites do not change. |

A stretch's variance would need a block of the inverse. We read it off the data instead: for each length, from the median over all sensors' stretches. So that test needs room for 30 stretches, and most must be sound. That median [proved too noisy](../bugs/screening-flags-sound-rows.md), and now only corrects the model's variance.

## Measured

`bench/screening.py` plants faults in 23,230 daily means of PM10 from 69 stations, with the parameters of the clean fit. Each cell has the faulty rows that were flagged, and the others.

| Planted | every row beyond 4, at once | screened |
|---|---|---|
| nothing | 0, 85 | 0, 477 |
| 445 spikes | 445, 325 | 445, 409 |
| twelve months at three times their values: 353 rows | 9, 89 | 352, 431 |

So faults add no false flags. But the clean data has about 400 rows in stretches that the model does not expect, which may well be real. That is why nothing is dropped for the user.
Two of the three runs had a suspect left after twelve rounds, so the limit is now sixteen.

## Not done

- Each round makes the same factor again, and on every node loads all the rows. Kept variances and [a solve alone](next-hour.md) would do.
- A flagged row is predicted as if every shift were known. [The sound rows no longer are](../bugs/variance-beside-a-fault.md).

At first a screening showed the log-likelihood of its mended values as the dataset's: -709 for -1,382, with a bound of 4e-10. It now shows none once a row is flagged, and takes no gradient.
