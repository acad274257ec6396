# Huge effects took a gradient beyond its bound

**Seen.** With effects of 600,000 times the variance and a range of 127 widths, a gradient was off by 9.4e-5 standard errors under a bound of 4.1e-5.

**Cause.** The forms `x'Dx` are summed for the values and for each term of the mean, and combined afterwards. An ordinary mean is taken off the values first, so little cancels. Random effects are not,
and here the nugget's form fell from 2e9 to 140. Its rounding moved the nugget's derivative, and the variance's by as much the other way. The ridge of variance and range then magnified that 250 times.
*Wrong guess:* that the derivative by the effects' variance was at fault. It was the only one whose sums were charged.

**Mended.** Every form now keeps the lengths of the vectors on both its sides, so none can be summed without them. Its rounding is charged from those, as if nothing cancelled, and so is that of the traces and of the sums within stations.
The rounding of each product `Dx` is likewise charged on the vectors before they are combined.

**Price.** That is a worst case, so this gradient's bound is now 0.05.
