//! Products of tiles, whether the right operand is dense or has low rank.

use crate::kernels::product;
use crate::{Cast, Dense, PANEL, low_rank};

impl Dense {
    /// `A B'`, with operands as in [`Self::add_product_transposed`].
    pub fn product_transposed(a: &Cast, b: &Cast) -> Self {
        let mut product = Self::zeros(a.rows(), b.rows());
        product.add_product_transposed(1.0, a, b);
        product
    }

    /// `self += alpha A B'` in double arithmetic. `A` is double; `B` has any precision and is widened exactly.
    pub fn add_product_transposed(&mut self, alpha: f64, a: &Cast, b: &Cast) {
        add::<true>(self, alpha, a, b);
    }

    /// `self += A B'` for a double `B` that is never stored: `fill` writes all of each panel, as for
    /// [`Self::from_panels`], and the panel is used while it is in cache. The tile that the caller will read
    /// `next` is fetched meanwhile.
    pub fn add_generated_product(
        &mut self,
        a: &Cast,
        mut fill: impl FnMut(usize, &mut [[f64; PANEL]]),
        next: Option<&Cast>,
    ) {
        product::add_generated(self, a, &mut fill, next);
    }

    /// `self += alpha A B`, with operands as in [`Self::add_product_transposed`].
    pub fn add_product(&mut self, alpha: f64, a: &Cast, b: &Cast) {
        add::<false>(self, alpha, a, b);
    }
}

fn add<const TRANSPOSED: bool>(c: &mut Dense, alpha: f64, a: &Cast, b: &Cast) {
    if b.is_low_rank() {
        product::assert_fit::<TRANSPOSED>(c, a, b);
        low_rank::add_product::<TRANSPOSED>(c, alpha, a, b);
    } else {
        product::add::<TRANSPOSED>(c, alpha, a, b);
    }
}
