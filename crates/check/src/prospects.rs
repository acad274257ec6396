//! Estimates, from a check that has missed, of what another attempt could achieve. They only choose the retry, and no bound
//! relies on them.

use super::Checked;

/// What the rounding of the check's product adds to the bound on the log-likelihood, through `F` and the residual `z`.
///
/// That rounding has moved `F` by at most some `r`, and `z` by some `d`. The bound then has about
/// `r (|F| / 2 + r) + d (|z| + d / 2)`.
#[derive(Clone, Copy, Debug)]
pub struct ProductRounding {
    /// The products with `|F|` and `|z|`, which fall with the square root of the budget.
    pub crossed: f64,
    /// The squares, which no better factor lowers.
    pub floor: f64,
}

impl ProductRounding {
    /// What the budget must be multiplied by for this rounding to come to `allowed`. Zero if no budget will do.
    pub fn tightening(self, allowed: f64) -> f64 {
        if self.floor < allowed { ((allowed - self.floor) / self.crossed).powi(2).min(1.0) } else { 0.0 }
    }
}

impl Checked {
    /// An estimate of the effective rank of `F^2`. It is infinite unless the check is of second order.
    pub fn rank(&self) -> f64 {
        self.defects.image.map_or(f64::INFINITY, |image| image.rank)
    }

    /// The rounding of the product that was used.
    pub fn product_rounding(&self) -> ProductRounding {
        let far = self.defects.second_far_field.as_ref().or(self.defects.far_field.as_ref());
        self.rounding_of(far.map_or(0.0, |far| far.rounded), self.defects.slack(&self.residual))
    }

    /// The rounding that a product by every entry would have had. It is `None` unless the far field was used.
    pub fn rounding_by_every_entry(&self) -> Option<ProductRounding> {
        let (defects, along) = (&self.defects, &self.residual);
        let slack = along.z_error + defects.unseen.whitened * defects.absolute(along);
        defects.far_field.as_ref().map(|_| self.rounding_of(0.0, slack))
    }

    fn rounding_of(&self, of_far_field: f64, slack: f64) -> ProductRounding {
        let moved = self.defects.unseen.norm + of_far_field;
        let size = if self.defects.image.is_some() { self.squared_norm().sqrt() } else { self.defects.size };
        ProductRounding {
            crossed: moved * size / 2.0 + slack * self.residual.residual,
            floor: moved * moved + slack * slack / 2.0,
        }
    }

    /// The part of the bound that is rounding, and is not in [`Self::product_rounding`].
    pub fn other_rounding(&self) -> f64 {
        (self.terms.of_rounding() - self.terms.slack - self.terms.entries_in_defect) / 2.0
    }

    /// What the far field's interpolation adds to the bound. Tighter tolerances would remove it, unless they are at their floor.
    pub fn interpolation_error(&self) -> f64 {
        let far = self.defects.second_far_field.as_ref().or(self.defects.far_field.as_ref());
        far.map_or(0.0, |far| {
            ((far.norm - far.rounded) * self.defects.size + far.form(&self.residual, &self.residual)) / 2.0
        })
    }
}
