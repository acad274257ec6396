# Far pairs by Taylor's series on the surface

**Problem.** An expansion interpolated the covariance on the box of two cells' differences ([upper-levels](upper-levels.md)). On the sphere that box has three axes, so nearly all pairs of level 1 came from their
4,096 entries, twice over. In the plane, sampling and fitting took as long as the translation, and a derivative paid that at any tolerance.

## The design

Lemmas 37 and 38 have the mathematics. Three things made it cheap.

- *Wrong guess,* in [upper-levels](upper-levels.md#options): that Taylor's series gains half as much a degree as Chebyshev's. That holds for the worst pair of corners. The trace needs only the Frobenius norm, in which a square has a radius of 0.53 sides and not 0.71.
  With twenty degrees in place of sixteen, fewer pairs are near than before.
- A radial function has the same Laplacian by both of its points, on the sphere too. With powers of the Laplacian for a basis, the coefficients have three indices and not four, and each takes one multiply-add.
- Cells that are turned to face each other need half the products. Four variables' complex moments are then one cache line, so a reader of the smooth variables fetches a quarter of a cell.
