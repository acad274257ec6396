//! Weighted sums of the field over many close sites, replaced by sums over a few of them.
//!
//! The covariances of all the sums of a regression take the square of their sites. A smooth field is nearly determined
//! in a small box by a few *nodes*, which a pivoted Cholesky factorization finds. What they miss is then computed from
//! every entry, so its bound owes nothing to how they were found.

use covariance::Covariance;
use geometry::Sites;
use itertools::{Itertools, izip};
use tile::{PANEL, Strided, add_matrix_product, dot};

/// With more nodes than this share of the sites, little would be saved.
const LARGEST_SHARE: f64 = 0.34;
/// Looking for more nodes than this takes longer than generating the entries.
const MOST_NODES: usize = 64;
/// A site is no node if the others leave less than this share of its variance, which would be mostly rounding.
const LEAST_PIVOT: f64 = 1e-14;

pub(super) struct Quadrature {
    /// Among the sites.
    pub nodes: Vec<usize>,
    /// For each sum: a weight for each node.
    pub weights: Vec<Vec<f64>>,
    /// For each sum: a bound on the standard deviation of its difference from the sum over the nodes.
    pub misses: Vec<f64>,
}

impl Quadrature {
    /// Each of the `sums` has a weight for each site. Nothing unless a few nodes miss about the `tolerance` at most.
    pub fn new(
        (covariance, entry_error): (&Covariance, f64),
        sites: &Sites,
        sums: &[&[f64]],
        tolerance: f64,
    ) -> Option<Self> {
        let matrix = Matrix::new(covariance, sites);
        let sill = matrix.sill;
        let most = MOST_NODES.min((LARGEST_SHARE * sites.len() as f64) as usize);
        // Given the nodes so far: each sum's covariances with the sites, and its variance.
        let mut unexplained = matrix.times(&sums.concat());
        for (image, sum) in izip!(&mut unexplained, sums) {
            let of_sill = sill * sum.iter().sum::<f64>();
            image.iter_mut().for_each(|entry| *entry += of_sill);
        }
        let mut variances = Vec::from_iter(izip!(sums, &unexplained).map(|(sum, image)| dot(sum, image)));
        let (mut nodes, mut factor) = (Vec::new(), Vec::<Vec<f64>>::new());
        let mut weights = vec![Vec::new(); sums.len()];
        while nodes.is_empty() || variances.iter().any(|&variance| variance > tolerance * tolerance) {
            let pull = |site: usize| unexplained.iter().map(|it| it[site] * it[site]).sum::<f64>();
            let node = (0..sites.len()).map(pull).position_max_by(f64::total_cmp)?;
            let mut column = matrix.column(node);
            for earlier in &factor {
                let share = earlier[node];
                izip!(&mut column, earlier).for_each(|(entry, earlier)| *entry -= share * earlier);
            }
            if column[node] <= LEAST_PIVOT * sill {
                break;
            } else if nodes.len() == most {
                return None;
            }
            let scale = column[node].sqrt().recip();
            column.iter_mut().for_each(|entry| *entry *= scale);
            for (unexplained, variance, weights) in izip!(&mut unexplained, &mut variances, &mut weights) {
                let along = unexplained[node] * scale;
                izip!(unexplained, &column).for_each(|(entry, factor)| *entry -= along * factor);
                *variance -= along * along;
                weights.push(along);
            }
            nodes.push(node);
            factor.push(column);
        }
        let mut differences = sums.concat();
        for (weights, difference) in izip!(&mut weights, differences.chunks_mut(sites.len())) {
            for (nth, column) in factor.iter().enumerate().rev() {
                let later: f64 = izip!(&nodes, &*weights).skip(nth + 1).map(|(&at, w)| column[at] * w).sum();
                weights[nth] = (weights[nth] - later) / column[nodes[nth]];
                difference[nodes[nth]] -= weights[nth];
            }
        }
        let miss = |(difference, image): (&[f64], Vec<f64>)| {
            let (roundings, absolute) =
                ((sites.len() + 4) as f64 * f64::EPSILON, difference.iter().map(|it| it.abs()).sum::<f64>());
            let total = difference.iter().sum::<f64>().abs() + roundings * absolute;
            let variance = dot(difference, &image) + (1.0 + roundings) * sill * total * total;
            (variance.max(0.0) + (entry_error + roundings * matrix.largest) * absolute * absolute).sqrt()
        };
        let misses: Vec<_> =
            differences.chunks(sites.len()).zip(matrix.times(&differences)).map(miss).collect();
        misses.iter().all(|&miss| miss <= 2.0 * tolerance).then_some(Self { nodes, weights, misses })
    }
}

/// The covariances of the field among some sites, less its variance. Close sites thus have small entries, and sums of
/// those have little rounding.
struct Matrix {
    order: usize,
    sill: f64,
    /// In size, of any entry.
    largest: f64,
    /// Panel after panel.
    entries: Vec<[f64; PANEL]>,
}

impl Matrix {
    fn new(covariance: &Covariance, sites: &Sites) -> Self {
        let order = sites.len();
        let fill = covariance.panels_between((sites, 0..order), (sites, 0..order));
        let mut entries = vec![[0.0; PANEL]; order * order.div_ceil(PANEL)];
        entries.chunks_mut(order).enumerate().for_each(|(p, panel)| fill(p, panel));
        let (sill, mut largest) = (covariance.at_squared_distance(0.0), [0.0; PANEL]);
        for column in &mut entries {
            *column = column.map(|entry| entry - sill);
            izip!(&mut largest, *column)
                .for_each(|(most, it)| *most = if it.abs() > *most { it.abs() } else { *most });
        }
        Self { order, sill, largest: largest.into_iter().fold(0.0, f64::max), entries }
    }

    /// Of the covariances themselves.
    fn column(&self, index: usize) -> Vec<f64> {
        self.entries
            .chunks(self.order)
            .flat_map(|panel| panel[index])
            .take(self.order)
            .map(|it| it + self.sill)
            .collect()
    }

    /// Its product with each of some vectors, which are given end to end.
    fn times(&self, vectors: &[f64]) -> Vec<Vec<f64>> {
        let mut images = vec![Vec::new(); vectors.len() / self.order];
        for panel in self.entries.chunks(self.order) {
            let (mut parts, vectors) =
                (vec![[0.0; PANEL]; images.len()], Strided::by_rows(vectors, self.order));
            add_matrix_product(parts.as_flattened_mut(), vectors, panel.as_flattened(), PANEL);
            izip!(&mut images, parts).for_each(|(image, part)| image.extend(part));
        }
        images.iter_mut().for_each(|image| image.truncate(self.order));
        images
    }
}

#[cfg(test)]
mod tests {
    use covariance::simulate::Case;

    use super::*;

    #[test]
    fn a_few_nodes_stand_for_a_small_box_and_miss_what_they_say() {
        let model = Case::Medium.model();
        let (covariance, count) = (Covariance::new(&model), 200);
        let spread = |site: u32| [0.618, 0.005, 0.0].map(|step| (f64::from(site) * step).fract());
        let sites =
            Sites::from_points((0..count).map(|site| spread(site).map(|it| it * model.range() / 100.0)));
        let mean = vec![1.0 / f64::from(count); sites.len()];
        let slope = Vec::from_iter((0..count).map(|site| (spread(site)[0] - 0.5) / 50.0));
        let (field, sums) = ((&covariance, covariance.entry_error(&sites)), [&mean[..], &slope]);
        let tolerance = 0.02 * model.sill().sqrt();
        let found = Quadrature::new(field, &sites, &sums, tolerance).expect("the tolerance is wide");
        for (sum, weights, miss) in izip!(sums, found.weights, found.misses) {
            let mut difference = sum.to_vec();
            izip!(&found.nodes, weights).for_each(|(&node, weight)| difference[node] -= weight);
            let pairs = itertools::iproduct!(0..sites.len(), 0..sites.len());
            let term = |(a, b)| {
                difference[a] * difference[b] * covariance.at_squared_distance(sites.squared_distance(a, b))
            };
            let exact = pairs.map(term).sum::<f64>().sqrt();
            assert!(miss <= 1.001 * tolerance && (miss / exact - 1.0).abs() < 1e-4, "{miss} for {exact}");
        }
        assert!(Quadrature::new(field, &sites, &sums, 1e-12).is_none());
    }
}
