//! A diagonal matrix that the covariance matrix is at least, from each site's noise and its nearest neighbour (Lemma 35).

use covariance::Covariance;
use geometry::precise_squared_distance;

use super::neighbours::longest;
use super::{Id, Tree};

/// Neighbours are not sought in a region where they would add less than about this share to the noise.
const LEAST_GAIN: f64 = 0.5;

impl Tree {
    /// For each [row](Self::rows) of a region, a variance that its site shares with no other.
    pub fn own_variances(&self, region: usize, covariance: &Covariance) -> Vec<f64> {
        let (sites, run) = (self.all_sites(), self.run(region));
        let noise = |&row: &u32| covariance.noise(sites, run.start + row as usize).hi;
        let mut variances = Vec::from_iter(self.rows(region).iter().map(noise));
        let least = variances.iter().copied().fold(f64::INFINITY, f64::min);
        let spacing = longest(&self.frame(region)) / (run.len() as f64).sqrt();
        for field in covariance.model().fields() {
            let Some([factor, exponent]) = field.family().isolated(field.shape()) else { continue };
            let (variance, range, blur) = (factor * field.variance(), field.range(), sites.blur().error);
            let own = |distance: f64| {
                variance * libm::pow(((distance - blur) / range).clamp(0.0, 1.0), 2.0 * exponent)
            };
            if own(spacing) > LEAST_GAIN * least {
                let nearest = self.region(region).nearest.get_or_init(|| self.nearest(region).into());
                variances.iter_mut().zip(nearest.iter()).for_each(|(sum, &distance)| *sum += own(distance));
            }
        }
        variances
    }

    /// For each row of a region, a distance within which there is no other site.
    fn nearest(&self, region: usize) -> Vec<f64> {
        let (whole, mut all) = (Id::of_part(region), vec![0.0; self.run(region).len()]);
        let far = Vec::from_iter(self.path(whole).flat_map(|part| &self.neighbours(part.part()).far));
        let clusters = (0..self.region(region).clusters.len() as u32).map(|inner| Id { inner, ..whole });
        for leaf in clusters.filter(|&id| self.children(id).is_none()) {
            let gap = |other: Id| self[leaf].frame.gap(&self[other].frame).powi(2);
            let squares = &mut all[self.within_region(leaf)];
            squares.fill(far.iter().map(|&&part| gap(Id::of_part(part))).fold(f64::INFINITY, f64::min));
            let mut left = Vec::from_iter(self.neighbours(region).open.iter().copied().map(Id::of_part));
            let mut reach = self.lower([leaf, leaf], squares);
            while let Some(other) = left.pop() {
                if other != leaf && gap(other) < reach {
                    match self.children(other) {
                        Some(halves) => left.extend(halves),
                        None => reach = self.lower([leaf, other], squares),
                    }
                }
            }
        }
        all.into_iter().map(f64::sqrt).collect()
    }

    /// Lowers the `squares` of one leaf's sites to their squared distances from the other sites of a second. Returns the largest.
    fn lower(&self, leaves: [Id; 2], squares: &mut [f64]) -> f64 {
        let [own, its] = leaves.map(|leaf| self.sites_of(leaf)).map(|(sites, rows)| sites.parts_in(rows));
        tile::vectorized(
            #[inline(always)]
            || {
                let [a, b, c, d, e, f] = own.map(|part| &part[..squares.len()]);
                for other in 0..its[0].len() {
                    let (point, itself) =
                        (its.map(|part| part[other]), (leaves[0] == leaves[1]).then(|| squares[other]));
                    for (at, least) in squares.iter_mut().enumerate() {
                        let square =
                            precise_squared_distance([a[at], b[at], c[at], d[at], e[at], f[at]], point);
                        *least = if square < *least { square } else { *least };
                    }
                    itself.inspect(|&before| squares[other] = before);
                }
            },
        );
        squares.iter().copied().fold(0.0, f64::max)
    }
}
