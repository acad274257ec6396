# Huge effects took a gradient beyond its bound

**Seen.** With effects of 600,000 times the variance and a range of 127 widths, a gradient was off by 9.4e-5 standard errors under a bound of 4.1e-5.

**Cause.** The forms `x'Dx` are summed for the values and for each term of the mean, and combined afterwards. An ordinary mean is taken off the values first, so little cancels. Random effects are not,
and here the nugget's form fell from 2e9 to 140. Its rounding moved the nugget's derivative, and the variance's by as much the other way. The ridge of variance and range then magnified that 250 times.
*Wrong guess:* that the derivative by the effects' variance was at fault. It was the only one whose sums were charged.

**Mended.** Every form now keeps the lengths of the vectors on both its sides, so none can be summed without them. Its rounding is charged from those, as if nothing cancelled, and so is that of the traces and of the sums within stations.
The rounding of each product `Dx` is likewise charged on the vectors before they are combined.

**Price.** That is a worst case, so this gradient's bound is now 0.05.

**The family.** We drew 161 such gradients of 100 to 220 rows, with effects of up to 1e8 times the variance, some with known noise or repeated sites, and held them against long double. Twelve had been over their bounds, by up to 38 times.
Now none uses more than 0.11 of its bound. The median bound grew from 3e-6 to 9e-6, and the ninth decile from 9e-5 to 0.01. The largest is 36, though no error is above 0.003.
