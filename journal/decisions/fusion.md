# Cheap sensors beside references

## A nugget for each kind, at any size

`--nugget-by` made a model one of panels, so it took the Kalman filter: at most 2,000 sites, on one core, and not with `nested` or `spacetime`.

A kind's nugget differs from known noise only in that it changes with the point. So the placed sites carry their kind, one byte each, and the generator adds that kind's nugget
where it added the one nugget. The scales, the bound (Lemma 25), the maps and the stored form then need nothing new. A kind's derivative is a diagonal matrix that is generated, as that by the one nugget is under known noise.

| Repeated rows of two kinds at one site | |
|---|---|
| never merged | a few hundred stations with many rows each would be factored row by row |
| merged into one station | the weights depend on every nugget, so the information needs sums for each pair of kinds |
| **a station for each kind** | each station has one nugget. Two nuggets then meet only through the mean, in one term of the information |
