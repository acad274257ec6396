//! The error that is added when the check multiplies by an interpolated matrix, the far field (Lemma 14).
//!
//! The probes are multiplied by a rough operator, with error `R`, and so measure `F - U'RU` in place of `F`. The data's
//! solutions `x` are multiplied by a fine one, with error `E`, and by the rough one too.

use farfield::{Errors, Product};
use serde::{Deserialize, Serialize};
use tile::{Strided, add_matrix_product, dot};

use super::direction::Direction;
use super::sampled::EntryRounding;
use super::{Grams, PROBES, Recombination, Sensitivity, Setting, accumulate};

/// Counts of probes, each with its margin of Lemma 3: `|UU'|` is at most that many times the root mean square of `Ug . Uh`,
/// except with a chance of `exp(-38)`. Further probes are not used.
const OVERLAPPING: [(usize, f64); 3] = [(PROBES, 37.0), (46, 14.0), (62, INVERSE_MARGIN)];
/// That margin for the usual probes.
pub const INVERSE_MARGIN: f64 = 8.6;
/// No eigenvalue of `I + F` is above this, if an attempt passes.
pub const MOST_STRETCH: f64 = 1.5;
/// The two products are compared in groups of this many sites.
const GROUP: usize = 1_024;
/// The rough operator's own error in a form is seldom above this many times the root of the sum of its terms' squares.
const SCATTER: f64 = 4.0;

/// Sums over regions. A list has a number for each of the data's vectors as they were multiplied, unless it says otherwise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FarFieldSums {
    /// The proved errors of the rough operator and of the fine one.
    errors: [Errors; 2],
    /// `|x'Ey|^2` is at most the product of these for `x` and for `y`.
    forms: Vec<f64>,
    /// `|d|^2`, where `d` is the fine product of `x` less the rough, on the sites without a large noise.
    differences: Vec<f64>,
    /// The same on the others, with each square divided by the site's noise (Lemma 25).
    noisy_differences: Vec<f64>,
    /// The same on all sites, with each square divided by the site's own variance (Lemma 35).
    own_differences: Vec<f64>,
    /// At least the sum of the squares of the entries of `R`, each divided by the own variances of its two sites. Then the
    /// same for their rounding.
    own_squares: Vec<f64>,
    /// `|x . d|` on groups of sites, added up, for each `x` and each `d`. Then the sums of their squares.
    witness: [Vec<f64>; 2],
    /// Likewise `x . d` itself, and the sum of the squares of its terms.
    net_witness: [Vec<f64>; 2],
    /// `Ug . d`, for each of the data's vectors and each of the first [`PROBES`] probes.
    skews: Vec<f64>,
    /// `Ug . Uh`, for pairs of the [`OVERLAPPING`] probes.
    overlaps: Vec<f64>,
    /// What was multiplied in place of the data's vectors.
    recombination: Recombination,
}

impl FarFieldSums {
    /// The sums over one region, from its `rough` product and the errors of the `fine`. `X` has a row for each site: first the
    /// data's vectors, then the `probes`. `differences` has the fine product less the rough one, for each site and each of the
    /// data's vectors. Each site comes with its noise, if that is large, and with its [own variance](farfield::Tree::own_variances).
    pub fn measure(
        (rough, fine): (&Product, Errors),
        (probes, recombination): (usize, &Recombination),
        differences: &[f64],
        (large_noises, own_variances): (impl Iterator<Item = Option<f64>>, &[f64]),
    ) -> Self {
        let (x, width, errors) =
            (&rough.x[..], rough.x.len() / own_variances.len(), [rough.errors.clone(), fine]);
        let data = differences.len() / (x.len() / width);
        let products = |left: &[f64], stride: usize, count: usize, x: &[f64]| {
            let mut products = vec![0.0; count * width];
            add_matrix_product(&mut products, Strided::by_rows(left, stride).transposed(), x, width);
            products
        };
        let (overlapping, _) = OVERLAPPING[OVERLAPPING.partition_point(|it| it.0 <= probes) - 1];
        let gram = products(x, width, data + overlapping, x);
        let (mut skews, mut witness) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (x, differences) in x.chunks(GROUP * width).zip(differences.chunks(GROUP * data)) {
            let more = products(differences, data, data, x);
            let of_data: Vec<_> =
                more.chunks(width).flat_map(|row| &row[..data]).map(|sum| sum.abs()).collect();
            accumulate(&mut witness[0], &of_data);
            accumulate(&mut witness[1], &Vec::from_iter(of_data.iter().map(|sum| sum * sum)));
            accumulate(&mut skews, &more);
        }
        let x_squares = Vec::from_iter(x.chunks(width).flat_map(|row| &row[..data]).map(|x| x * x));
        let (d_squares, mut squares) =
            (Vec::from_iter(differences.iter().map(|d| d * d)), vec![0.0; data * data]);
        add_matrix_product(&mut squares, Strided::by_rows(&d_squares, data).transposed(), &x_squares, data);
        let [mut plain, mut noisy] = [vec![0.0; data], vec![0.0; data]];
        for (row, noise) in differences.chunks(data).zip(large_noises) {
            let sums = if noise.is_some() { &mut noisy } else { &mut plain };
            sums.iter_mut().zip(row).for_each(|(sum, d)| *sum += d * d / noise.unwrap_or(1.0));
        }
        let precisions = Vec::from_iter(own_variances.iter().map(|own| 1.0 / own));
        let weighed =
            |a: usize| differences[a..].iter().step_by(data).zip(&precisions).map(|(d, p)| d * d * p).sum();
        let mut own_squares = vec![0.0; 2];
        for (rows, squares) in &rough.squares {
            let weight = precisions[rows.clone()].iter().sum::<f64>().powi(2) / rows.len() as f64;
            accumulate(
                &mut own_squares,
                &squares.map(|square| if square == 0.0 { 0.0 } else { weight * square }),
            );
        }
        Self {
            own_differences: (0..data).map(weighed).collect(),
            own_squares,
            forms: (0..data)
                .map(|a| errors[1].norms * gram[a * width + a] + errors[1].coefficients[a])
                .collect(),
            differences: plain,
            noisy_differences: noisy,
            skews: skews.chunks(width).flat_map(|row| &row[data..data + PROBES]).copied().collect(),
            overlaps: (data..data + overlapping).flat_map(|a| &gram[a * width..][data..a]).copied().collect(),
            witness,
            net_witness: [skews.chunks(width).flat_map(|row| &row[..data]).copied().collect(), squares],
            errors,
            recombination: recombination.clone(),
        }
    }

    /// Adds the sums over other sites.
    pub fn add(&mut self, other: &Self) {
        self.errors.iter_mut().zip(&other.errors).for_each(|(errors, more)| errors.add(more));
        accumulate(&mut self.own_squares, &other.own_squares);
        accumulate(&mut self.own_differences, &other.own_differences);
        self.witness.iter_mut().zip(&other.witness).for_each(|(sums, more)| accumulate(sums, more));
        self.net_witness.iter_mut().zip(&other.net_witness).for_each(|(sums, more)| accumulate(sums, more));
        accumulate(&mut self.forms, &other.forms);
        accumulate(&mut self.differences, &other.differences);
        accumulate(&mut self.noisy_differences, &other.noisy_differences);
        accumulate(&mut self.skews, &other.skews);
        accumulate(&mut self.overlaps, &other.overlaps);
        if self.recombination.is_empty() {
            self.recombination.clone_from(&other.recombination);
        }
    }

    /// The asymmetry of Lemma 5 assumes that the data and the probes were multiplied by one matrix. This subtracts the known
    /// effect of their having been multiplied by two.
    pub(super) fn restore_symmetry(&self, grams: &mut Grams) {
        let mut skews = self.skews.clone();
        self.recombination.undo_columns(&mut skews, PROBES);
        grams.asymmetry.iter_mut().zip(&skews).for_each(|(asymmetry, skew)| *asymmetry -= skew);
    }

    /// What the rounding of the fine operator's entries does to the quadratic forms.
    pub(super) fn entry_rounding(&self, setting: &Setting) -> EntryRounding {
        let [_, fine] = &self.errors;
        EntryRounding::new(&fine.weights, fine.sample.as_ref(), fine.least_rounding, setting)
    }

    /// A fault in the fine operator could hide behind the rough one's error in the whole sum. The groups show how large that error is,
    /// unless there are few or the fault is in a large block. It cannot also cancel the scatter of that error from site to site.
    fn witnessed(&self) -> Vec<f64> {
        let ([sizes, of_groups], [sums, of_sites]) = (&self.witness, &self.net_witness);
        let charge = |nth: usize| {
            let [by_groups, by_sites] =
                [of_groups, of_sites].map(|it| sums[nth].abs() + SCATTER * it[nth].sqrt());
            let by_groups = by_groups.min(sizes[nth]);
            if by_sites < by_groups { by_groups } else { by_sites }
        };
        (0..sums.len()).map(charge).collect()
    }

    /// Lemma 14. `seen` bounds the spectral norm of the `F` that the probes saw.
    pub(super) fn bounds(&self, sensitivity: &Sensitivity, setting: &Setting, seen: f64) -> FarFieldBounds {
        let ([rough, fine], sites, pairs) = (&self.errors, setting.padded as f64, self.overlaps.len());
        let (_, margin) = OVERLAPPING[OVERLAPPING[1..].partition_point(|it| it.0 * (it.0 - 1) / 2 <= pairs)];
        let frobenius = margin * (dot(&self.overlaps, &self.overlaps) / pairs as f64).sqrt();
        // No eigenvalue of the matrix is below the nugget, or the padding's 1.
        let least = setting.nugget.min(1.0) - rough.norms - sites * setting.entry_error.max(rough.magnified);
        let largest = frobenius.min((1.0 + seen) / least.max(0.0));
        let by_blocks = |squares: f64, own: f64| (largest * squares.sqrt()).min(MOST_STRETCH * own.sqrt());
        let interpolated = by_blocks(rough.squares, self.own_squares[0]).min(frobenius * rough.norms);
        let gain = (sites * largest).min(sensitivity.gain(sites));
        let rounded = by_blocks(rough.rounded_squares, self.own_squares[1]).min(rough.magnified * gain);
        let roots = |squares: &[f64]| squares.iter().map(|square| square.sqrt()).collect();
        FarFieldBounds {
            norm: interpolated + rounded,
            rounded,
            factor: largest.sqrt(),
            rough_norm: rough.norms,
            rough_entry: rough.magnified,
            fine_norm: fine.norms,
            whitened: fine.moved.iter().map(|moved| gain.sqrt() * moved).collect(),
            entry_gain: fine.gain.sqrt(),
            forms: roots(&self.forms),
            differences: roots(&self.differences),
            noisy_differences: roots(&self.noisy_differences),
            own_differences: roots(&self.own_differences),
            witness: self.witnessed(),
            recombination: self.recombination.clone(),
            is_second: false,
            weights: fine.weights.iter().zip(&fine.coefficients).map(|(a, b)| (a + b).sqrt()).collect(),
        }
    }
}

/// The bounds of Lemma 14. A list has a number for each of the data's vectors.
#[derive(Clone, Debug, Serialize)]
pub(super) struct FarFieldBounds {
    /// On `|U'RU|`.
    pub norm: f64,
    /// The part of that which is the rounding of entries.
    pub rounded: f64,
    /// On the largest singular value of `U`.
    pub factor: f64,
    /// On the eigenvalues of `R`, but for rounding.
    pub rough_norm: f64,
    /// On what rounding adds to an entry of `R`.
    pub rough_entry: f64,
    /// On the eigenvalues of `E`.
    fine_norm: f64,
    /// Errors in the generated entries move `Sigma x` by at most this times the weight of `x`.
    entry_gain: f64,
    /// On what they do to `z`, from the most that they move `Sigma x` at one site.
    whitened: Vec<f64>,
    forms: Vec<f64>,
    differences: Vec<f64>,
    noisy_differences: Vec<f64>,
    own_differences: Vec<f64>,
    /// At their worst, errors in the generated entries move `x' Sigma y` by the product of these for `x` and for `y`.
    weights: Vec<f64>,
    /// [`FarFieldSums::witnessed`], for each pair of the data's vectors.
    witness: Vec<f64>,
    recombination: Recombination,
    /// Whether they are of the check's second pass.
    is_second: bool,
}

impl FarFieldBounds {
    /// The same, as those of a second pass.
    pub fn of_second_pass(self) -> Self {
        Self { is_second: true, ..self }
    }

    /// A direction's weights on the vectors that were multiplied.
    pub fn weights_of(&self, direction: &Direction) -> Vec<f64> {
        match &direction.multiplied {
            Some(pooled) => pooled[usize::from(self.is_second)].clone(),
            None => self.recombination.weights(&direction.weights),
        }
    }

    /// Bounds the fine operator's error in `x_a' Sigma x_b` (Lemma 14). To the proved error of interpolation we add the
    /// difference between the two operators, as a measure of the fine one's rounding and of any fault in it.
    pub fn form(&self, a: &Direction, b: &Direction) -> f64 {
        let (a, b) = (&self.weights_of(a), &self.weights_of(b));
        let rows = |direction| {
            self.witness.chunks(self.forms.len()).map(|row| along(direction, row)).collect::<Vec<_>>()
        };
        let witness = along(a, &rows(b)) + along(b, &rows(a));
        along(a, &self.forms) * along(b, &self.forms) + witness / 2.0
    }

    /// Bounds the fine operator's error in a direction's `z`, with that of its entries (Lemma 14).
    pub fn slack(&self, direction: &Direction) -> f64 {
        let (solution, direction) = (direction.solution, &self.weights_of(direction));
        let rounded = (self.factor * self.entry_gain * along(direction, &self.weights))
            .min(along(direction, &self.whitened));
        let by_noise = self.factor * along(direction, &self.differences)
            + 2.0 * along(direction, &self.noisy_differences);
        let witnessed = by_noise.min(MOST_STRETCH.sqrt() * along(direction, &self.own_differences));
        self.factor * self.fine_norm * solution + witnessed + rounded
    }
}

/// Bounds a seminorm of a combination by the triangle inequality, given its `weights` and that seminorm of each vector.
fn along(weights: &[f64], norms: &[f64]) -> f64 {
    weights.iter().zip(norms).map(|(weight, norm)| weight.abs() * norm).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::probes::tests::log_chance_of_overlap;

    /// Pooled first, the two would have the weights 10.05 and 1, and so 0.05 and 1 on what was multiplied.
    #[test]
    fn directions_are_pooled_after_they_are_recombined() {
        let (recombination, _) = Recombination::from_numbers(&[1.0, 2.0, 0.0, 10.0, 0.0], 3);
        let bounds = |recombination: Recombination| {
            let sums = FarFieldSums { recombination, own_squares: vec![0.0; 2], ..FarFieldSums::default() };
            sums.bounds(&Sensitivity::default(), &crate::fixtures::PLAIN, 0.0)
        };
        let (first, second) = (bounds(recombination), bounds(Recombination::default()).of_second_pass());
        let along = |weights: [f64; 3]| Direction { weights: weights.into(), ..Grams::zeros(3).values(0.0) };
        let pooled = Direction::pooled(&[[0.0, 1.0, 0.0], [0.0, 10.0, 1.0]].map(along), |pass, it| {
            [&first, &second][pass].weights_of(it)
        });
        assert_eq!(first.weights_of(&pooled), [0.0, 1.0, 1.0]);
        assert_eq!(second.weights_of(&pooled), [0.0, 101_f64.sqrt(), 1.0]);
    }

    /// Lemma 3, with `exp(-38)` in place of `exp(-28.3)`.
    #[test]
    fn the_margin_has_the_stated_confidence() {
        for ((probes, margin), theta) in OVERLAPPING.into_iter().zip([42.0, 3.9, 1.0]) {
            assert!(log_chance_of_overlap(probes, margin, theta) <= -38.0);
        }
    }
}
