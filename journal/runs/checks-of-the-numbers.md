# The runs that followed the fixes of the numbers

> The seeds and counts of the runs that followed the fixes of standard errors and log-likelihoods, and an attack on the newer lemmas.

Every seed was fresh, and every run is listed. No log-likelihood, prediction or gradient was beyond its bound. Two runs found a bug.

| Run | Seeds | Count | Outcome |
|---|---|---|---|
| `test_gradient.py`, plain and rich | 457865, 121721 | 335 | no standard error was off by more than 1.7 deviations of its probes |
| the same, later | 209707, 568305 | 308 | **one was 87% off**, and [is mended](../bugs/weak-field-information.md); so [is its gradient](../bugs/reml-gradient-of-a-long-field.md) |
| the same after that fix, by the far field only | 731902 | 393 | at most 1.2 deviations, and 0.3% between the products; one more such gradient, off by 0.14 standard errors under a bound of 1,800 |
| far field against every entry and the whole factor, on 4,000 to 7,000 rows | 77123 | 40 | one differed by 3.4% between the products; after that fix the first 20, with that one, differed by at most 0.01% |
| gradients against long double, on up to 220 sites, in three ways each | 88123 | 136 | at most 0.42 of the bound, with no allowance for the reference |
| `wild_noise.py` | 309375 | 1,000 | none refused |
| the same | 228202 | over 900 | **one refused**, and [mended](../bugs/large-known-noise.md); the run was then stopped |
| the same after that fix | 959155, 634197, 275192, 467506 | 2,000 | at most 0.97 of the bound; one refused, which had only two sound rows |
| `search.py` | 4002571786 | 2,784 | none over its bound; 34 refused |
| gradients, maps, draws and leave-one-out, each on three gangs of 1 to 6 nodes | 60611, 60612 | 47 | the same bits |

The last change before these runs ended, to the derivatives' tolerances, touches only evaluations with a gradient, which neither `wild_noise.py` nor `search.py` asks for. The search ran before the mean's fix too.

**Again, after the last changes.** Those were to the [gradient under REML](../bugs/reml-gradient-of-a-long-field.md), the [memory of draws](../bugs/draws-outgrow-a-node.md), the mean's first fit and the warm start.

| Run | Seeds | Count | Outcome |
|---|---|---|---|
| five extreme models on 8,000 sites under REML, against all double | 71 | 15 | **one had standard errors far too small**, which is mended; three are [beyond double precision](../bugs/derivatives-below-rounding.md) |
| `test_gradient.py`, plain and rich, before that fix | 196778 | 462 | three were far from the reference, one of them in its standard errors; see below |
| `wild_noise.py`, before that fix | 112629, 434964, 809358, 115014 | 2,000 | at most 0.985 of the bound; none refused |
| `search.py`, before that fix | 2453349277 | 3,744 | none over its bound; 67 refused |
| `test_gradient.py`, plain and rich, after it | 253862 | 415 | no standard error was off by more than 1.7 deviations of its probes; one gradient was 0.12 from the reference, see below |
| `wild_noise.py`, after it | 388461, 522618, 392382, 221064 | 2,000 | at most 0.998 of the bound; none refused |
| `search.py`, after it | 3431194310 | 2,016 | none over its bound; 21 refused |

Those four cases have a second field that is nearly constant or very faint. All ways, with all double, differed alike from the reference, whose derivatives are differences with a step of 1e-6. Against differences of fourth order with a step of 1e-3,
three gradients were within 0.0003 standard errors, and all standard errors within 2 deviations. The fourth, 196778/247, was still off by 0.5, under a bound of 34,000 in all double. So a run on fresh seeds may fail by the reference's fault.

**Units.** Gradients, maps, draws, leave-one-out and fits were repeated with the values and the model scaled from 1e-48 to 3e48, and with the values alone scaled from 1e-300 to 1e140. Nothing was blamed on the hardware.
Values below 1e-90 of the model's deviation count as zero in the solves. So their means and coefficients are right only to that share of a standard error. With known noise and values of 1e47, a fit stuck at
the largest variance, which [is mended](../bugs/warm-start-in-extreme-units.md).

**Leads.** Three showed: [small variances by the whole factor](../bugs/small-swept-variances.md), [maps near a log-likelihood of zero](../bugs/map-near-zero.md) and [draws in a cube](../bugs/smooth-draws-in-a-volume.md).
Two stations with known noise now fit in 800 MiB. Five maps in four dimensions gave two warnings, of up to 4%, where the true excess was at most 0.15%. The 2.1% that was once seen there did not show again.

## An attack on the newer lemmas

It covered Lemma 33 and the changes to Lemmas 13, 14, 15, 24, 28 and 29; the witnesses of section 10; and Lemmas 30 to 32 and 49 to 53. Each proof was read against the code that charges it, by someone who wrote neither.
The runs were on e67dc312, and on the mends 53f2387d and 0e8e8035 where that is said.

**Two errors were over their bounds, both in panels.** In both, a sum rounded a small term away at every row alike. Such an error is linear and symmetric, so Lemma 5 cannot see it. Elsewhere the charge `e` on every entry covers it, but Lemma 53 takes that charge away.

| What was rounded away | The case | Error | Bound |
|---|---|---|---|
| [a decay below 1e-16 a step](../decisions/network.md#a-decay-that-was-rounded-away) | 2 stations, 20,000 times, `drift_range` 2e16, a trend in the values | 5.1e-7 | 3.7e-9 |
| the same, on 53f2387d | | 2.1e-13 | 2.4e-10 |
| the moving field, beside the one that lasts | 990 stations, 12 times, `variance` 5e-17, `static_variance` and `effect_variance` 1, nugget 3e-10, values 0 | 4.3e-9 | 2.2e-9 |
| the same, on 53f2387d | 300 stations, 100 times, `variance` 2e-16, nugget 1e-6, values of 1e-6 | 4.2e-12 | 1.7e-12 |

In the second case both ranges are 1e-4 of a step, so the exact value has a closed form. It takes hundreds of stations, since the lost trace grows with their number and the probes' bound with its root.
A faint drift in the field's place stayed below 0.07 of the bound.

On 0e8e8035, which charges a faint term in full, both of those cases are refused. Three with a larger nugget are within 0.0002 of their bounds. The price is that any variance between about 1e-18 and 1e-9 of the total loses Lemma 53.
With 4 stations, 50,000 times, a nugget of 0.01 and an `effect_variance` of 1e-10, the bound went from 4.8e-11 to 2.4e-9. Only the two fields share a sum, so charging just those should do.

**Two steps of Lemma 33 were not proved.** Neither gave an error near a bound. Both are now charged; that mend was read, but not run.

- In double, a later axis rounds in proportion to the earlier axes' coefficients, summed over their index. The largest value does not bound that sum. On 600 drawn tables the sizes of all coefficients added up to at most 2.1 times it,
  and to 200 times for random signs. The transform's true error was at most 0.08 of its charge, and 0.32 for random signs.
- The factors `αᵃ/a!` were said to be measured by comparing the two operators. For two equal boxes both operators had the same `α` to the last bit, at each of 100,000 widths. For latitudes it is always 1.

**Constants.** By mpmath, for smoothnesses from 0.01 to 10, the imaginary part of the derivative by the smoothness is at most 0.6 of Lemma 13's bound. That of the slope attains its bound near zero.
No coefficient of a power in `T₃₉` or below is above 2⁵³/100, and one axis's transform magnifies by at most `√2`. The counts for double-double, for going to powers and for `trace_of_form` were redone by hand.

| Run | Reference | Count | Largest share of the bound |
|---|---|---|---|
| `search.py` on rings of up to 20,000 sites, by the far field; seed 700748808 | Fourier | 384, of which 349 by multiscale | 0.31 |
| the far field on 4,096 or 6,400 sites: lattices, near duplicates, blobs, lines, slabs, both poles, the date line and offsets of 5e6; plain, nested, anisotropic, with known noise or REML | the whole factor in double, less its own bound | 510 | 0.59 |
| two of those, whose reference had a far wider bound and differed by more than theirs | long double | 2 | 0.003 |
| a climb from the case with 0.59, on 53f2387d | the whole factor in double | 475 | 0.63 |
| effects and logarithms on up to 110 rows, with effects from 1e-70 to 1e16 of the variance | mpmath | 182, of which 32 refused | 0.991 |
| large effects, mostly under REML | mpmath | 365, of which 228 refused | 0.9998 |
| panels of up to 30,000 rows, with ranges in time up to 1e11 or 1e12 steps | a filter in long double | 232, of which 15 refused | 0.25 |
| the same, up to 1e18 steps | | 108, of which 4 refused | **4.8** |
| the same on 53f2387d | | 301, of which 13 refused | 0.044 |
| the same on 0e8e8035 | | 127, of which 10 refused | 0.041 |

The case with 0.59 has two short lines, far apart, and a long range. Its error is in the log-determinant, and changes neither with the probes nor with the product. On 9ca1d6ed its bound was 280 times smaller.
That points to the coarse matrix's expansions, whose bound is nearly sharp once Lemma 29 weighs it. The terms were not read.

The share near 1 with large effects is by design, as far as the code shows. A direction's computed length misses 1 by a known amount, and that is charged in full. Adding its logarithm to the determinant would remove that error, and perhaps some of the refusals.

**Not checked.** No fault was planted, so the witnesses were only read. No gradient, prediction or draw was run, so Lemmas 32 and 50 to 52, the derivatives' tables and Lemma 31's gradient were only read too, and of Lemmas 32, 50 and 52 only the proofs.
Nothing above 20,000 sites was run by multiscale, and no second pass was forced. No table was taken out of the program to be tested alone. The sphere's constants in Lemma 13(b) were not derived again.

## An attack on the narrower bounds

It covered the changes from 3b9f3e80 to 3b8d252e: Lemmas 4a, 8, 14, 33(b), 34, 35, 38, 41(c), 55 to 57, 61 and 65, the weights in fixed point, the exports as whole numbers, and a map's second pass. Each was read against its code by someone who wrote neither.
No step of a proof was found wrong, and no answer over its bound. Two faults were found, and both are mended.

**A term of the bound was always zero.** From b648e5ee on, the squares of the rough operator's rounding were added up for each cluster, but never for the region. The check took the least of three bounds, and one was that zero. Only reading found it: no test failed, and no error came near its bound.
39bd2d02 mends it, with a test. The first two rows below ran without the term, as did the first `wild_noise.py`, the dense gradients and about half of the first paths and gradients on rings.
After the mend, stretches of five fields with no nugget on 50,000 sites took no further attempt, and were 1.8 to 2.4 times cheaper than at ff42fc08.

**[Grids near a pole](../bugs/grids-near-a-pole.md) failed their check.** On the rings, 24 cases gave way to the whole factor and were cancelled, as were three slow ones. All had little or no nugget, so it was tempting to take them for the method's known limit.
Eighteen were run again on ff42fc08, and one of those passed. A scan of cases like that one then showed that plain global grids failed too. Eight fresh grids pass on 3b8d252e.

The rings have 21,000 to 70,000 sites in a plane, in a layer or on the sphere, and often repeated or nearly repeated ones. But for the maps, about a quarter have no nugget, and nearly half a log-likelihood near zero.

| Run | Build | Reference | Answers | Largest share of the bound |
|---|---|---|---|---|
| `search.py`, seed 619251605 | 2bcb97ee | exact | 5,900, and 52 refused | 0.9999 |
| on rings of up to 50,000, by the far field; 1979972780 | 2bcb97ee | Fourier | 152; 36 gave way, and 4 were refused | 0.99 |
| by the far field; 2378041787 | 39bd2d02 | exact | 4,001, and 31 refused | 0.998 |
| `search.py`, 4038273033 | 3b8d252e | exact | 3,986, and 46 refused | just under 1 |
| `wild_noise.py`, 169895 and 991450 | 585ae58f, 3b8d252e | exact | 500, 300 | 0.48, 0.44 |
| paths of six points on rings | up to 39bd2d02, 3b8d252e | Fourier | 319, 75; in all 290 with kept predictors | 0.22, 0.33 |
| gradients on rings | the same | differences of Fourier | 152, 24 | 0.027, 0.021 |
| the cases of `test_gradient.py`, 109444 and 846329 | cdec0984 | dense | 226 | 0.10 |
| maps of three hours on rings, at 24 of their 4,000 sites | up to 585ae58f, 3b8d252e | Fourier | 149, 33; in all 107 from kept variances | means 0.025, variances 0.09 |
| panels of 200 to 900 stations at 4 to 60 times, by modes | just before the knots landed, 3b8d252e | the filter | 129 of 167, 28 of 35 | 0.19, and 0.47 for a gradient |

The shares near 1 are of two kinds. One is a kriged variance. The other is the whole factor's log-likelihood, with values thousands of times too large; four of those have the same shares on ff42fc08.

Nineteen answers on rings had been moved within their interval by Lemma 8. They have the largest true errors, of up to 1.7e-9.

One log-likelihood with a gradient differed from Fourier's by 1.14 of its bound. Its rings come in pairs 2e-10 apart, so the rounding of the sites matters, and the reference puts its own error at 2e-5. The whole factor in double agrees with the answer to 0.03 of the bound.
Likewise one map's variance was 5e-5 of itself too small, at a smoothness of 0.18. We take that for the rounding of a new site that lay on an old one. Such sites were then kept to the sphere, where they are exact, and no variance was too small.

**Left as they are.** The first two are the same on 3b9f3e80, in the cases that were run again.

- The filter refused 23 of those 202 panels as too ill-conditioned for double, though `"method": "kronecker"` answers them. Their nuggets go down to 1e-5 of the variance. Both methods refused 12 more, and in 10 the filter withheld its information.
- On a fresh seed, `test_gradient.py` ends with a `KeyError` if an information is withheld, as in 109444/55 and 87. It did so in the one run that was made, of both its kinds. The row above skips the standard errors of such cases.
- With values up to a thousand times too large for the model, a map's mean was off by up to 0.25 standard errors. That was 0.003 of its bound.

**Not checked.** No fault was planted. The integrals of Lemma 4a and the constant of Lemma 35 were not computed again. Lemma 53's new term for two pollutants was only read. Nothing was run against an exact value with two fields, anisotropy or over 70,000 sites.

On 3b2dd228, one generation of the search on rings of up to 40,000 sites found none of 96 problems over its bound. Nineteen were cancelled.

## Three doubts, looked at again

| Doubt | Run | Verdict |
|---|---|---|
| A variance that was 5e-5 of itself too small, at a smoothness of 0.18 | Maps from 700 and 4,000 sites on 7ef64d60, at old sites and one rounding beside them, against dense solutions | None was too small. That one rounding changes the exact variance by up to 7e-4 of itself, which is enough to explain it |
| A mean 0.25 standard errors off, with values 1,000 times too large | A map from 9,000 sites on 3271aa3d, against a dense solution | It was off by 0.0007 standard errors, and by 3e-9 with ordinary values. That is 0.014 of its bound, which grows with the values too. No promise is broken |
| A gradient's bound is no theorem | `test_gradient.py` on 3271aa3d, with the seed 771203 | None of 53 errors was above 0.06 of its bound, but the largest bound was a useless 34,000. The richer cases ended at the `KeyError` above. We did not try a proof |
