//! Conjugate gradients, with a preconditioner that need not be exactly linear.

use tile::dot;

/// An iterate for `A x = b`.
pub(super) struct Descent {
    pub x: Vec<f64>,
    /// `b - A x`.
    pub residual: Vec<f64>,
    /// The last direction, its image, and their product.
    last: Option<(Vec<f64>, Vec<f64>, f64)>,
}

impl Descent {
    pub fn from(x: Vec<f64>, residual: Vec<f64>) -> Self {
        Self { x, residual, last: None }
    }

    /// `direction` is the preconditioned residual. Nothing if the product fails.
    pub fn step(
        &mut self,
        mut direction: Vec<f64>,
        times: impl FnOnce(&[f64]) -> Option<Vec<f64>>,
    ) -> Option<()> {
        geometry::checkpoint();
        if let Some((last, image, energy)) = self.last.take() {
            let along = dot(&direction, &image) / energy;
            add_scaled(&mut direction, -along, &last);
        }
        let image = times(&direction)?;
        let energy = dot(&direction, &image);
        let length = dot(&direction, &self.residual) / energy;
        add_scaled(&mut self.x, length, &direction);
        add_scaled(&mut self.residual, -length, &image);
        self.last = Some((direction, image, energy));
        Some(())
    }
}

pub(super) fn add_scaled(sums: &mut [f64], factor: f64, terms: &[f64]) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum += factor * term);
}
