//! The inverse of a Cholesky factor, without the products with its zeros.

use super::family::{Family, Job};
use super::prefetch::Ahead;
use super::simd::Isa;
use super::squares::multiply;
use super::triangular::substitute;
use crate::{Cast, Dense, PANEL};

impl Cast {
    /// `inv(L)'`, for a lower triangular double `L`. It takes a third of the time of a solve with the identity.
    pub fn inverse_transposed(&self) -> Dense {
        assert_eq!(self.rows(), self.cols(), "a diagonal tile is square");
        Family::current().run(Inverse(self))
    }
}

struct Inverse<'a>(&'a Cast);

impl Job for Inverse<'_> {
    type Output = Dense;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Dense {
        let (l, order) = (self.0, self.0.rows());
        let (mut inverse, mut idle) = (Dense::zeros(order, order), Ahead::default());
        let mut reciprocals = vec![[0.0; PANEL]; order.div_ceil(PANEL)];
        for c in 0..order {
            reciprocals[c / PANEL][c % PANEL] = 1.0 / l.get(c, c);
            inverse.set(c, c, 1.0);
        }
        for i in 0..reciprocals.len() {
            for (j, reciprocals) in reciprocals.iter().enumerate().skip(i) {
                let (before, rest) = inverse.squares_mut(i).split_at_mut(j);
                multiply::<I, true>(
                    isa,
                    (&mut rest[0], -1.0),
                    &before[i..],
                    (&l.squares(j)[i..], 1),
                    &mut idle,
                );
                substitute::<I, f64, true>(isa, &mut rest[0], &l.squares(j)[j], reciprocals);
            }
        }
        inverse
    }
}
