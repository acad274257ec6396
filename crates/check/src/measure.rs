//! Computes the sums that Lemmas 7 and 16 need, from the vectors on one block of sites.
//!
//! Each row of a block is one vector: first the data's, then the probes. `X = U [w G]`, and `Z = U' (Sigma X - [v 0])`.

use tile::{Cast, Dense, Twofold, vectorized};

use super::{Grams, PROBES, Sensitivity, Sums};

impl Grams {
    /// The sums that need only `X` and the data: `v'x`, `x'x`, the 1-norm of `x`, and the rounding of `v`. `value(a, c)` is
    /// the entry of data vector `a` at column `c`, and `size(a, c)` bounds its error in roundoffs.
    pub fn of_solution(
        data: usize,
        x: &Cast,
        value: impl Fn(usize, usize) -> f64,
        size: impl Fn(usize, usize) -> f64,
    ) -> Self {
        let mut grams = Self::zeros(data);
        let (mut values, mut solution) = (vec![0.0; data], vec![0.0; data]);
        for c in 0..x.cols() {
            (0..data).for_each(|a| (values[a], solution[a]) = (value(a, c), x.get(a, c)));
            (0..data).for_each(|a| grams.data[a] += size(a, c).powi(2));
            vectorized(
                #[inline(always)]
                || {
                    for a in 0..data {
                        // The indicators of random effects are nearly all zeros.
                        if values[a] != 0.0 {
                            for (sum, &x) in grams.quadratic[a * data..].iter_mut().zip(&solution) {
                                *sum += Twofold::product_of(values[a], x);
                            }
                        }
                        let own = solution[a];
                        for (sum, x) in grams.solution[a * data..].iter_mut().zip(&solution) {
                            *sum += own * x;
                        }
                        grams.absolute[a] += solution[a].abs();
                    }
                },
            );
        }
        grams.approximate.clone_from(&grams.quadratic);
        grams
    }

    /// Adds the terms in `z`, from a block of `g = [w G]` and of `Z`.
    pub fn add_residuals(&mut self, g: &Dense, z: &Dense) {
        let data = g.rows() - PROBES;
        for c in 0..z.cols() {
            let column = Vec::from_iter((0..data).map(|b| z.get(b, c)));
            vectorized(
                #[inline(always)]
                || {
                    for (a, &own) in column.iter().enumerate() {
                        let negated = -g.get(a, c);
                        for (form, square, z) in itertools::izip!(
                            &mut self.quadratic[a * data..],
                            &mut self.residual[a * data..],
                            &column
                        ) {
                            *form += negated * z;
                            *square += own * z;
                        }
                    }
                },
            );
        }
    }
}

impl Sums {
    /// The sums of the first-order check (Lemma 7), from a block of `g = [w G]`, `X` and `Z`. The asymmetry of Lemma 5 is
    /// added to `grams`, which may be empty.
    pub fn of_probes(grams: Grams, g: &Dense, x: &Cast, z: &Dense) -> Self {
        let data = g.rows() - PROBES;
        Self::of_defects(grams, g, x, |r, c| if r < data { z.get(r, c) } else { z.get(r, c) - g.get(r, c) })
    }

    /// The same from the entries of `Z - [0 G]`.
    pub fn of_defects(grams: Grams, g: &Dense, x: &Cast, entry: impl Fn(usize, usize) -> f64) -> Self {
        let data = g.rows() - PROBES;
        let mut sums = Self { grams, sensitivity: Sensitivity::of_probes(x, PROBES), ..Self::default() };
        for (c, (probe, r)) in itertools::iproduct!(0..g.cols(), (data..g.rows()).enumerate()) {
            let defect = entry(r, c);
            for (a, asymmetry) in sums.grams.asymmetry.chunks_mut(PROBES).enumerate() {
                asymmetry[probe] += g.get(r, c) * entry(a, c) - g.get(a, c) * defect;
            }
            sums.trace += g.get(r, c) * defect;
            sums.defect += defect * defect;
        }
        sums
    }
}
