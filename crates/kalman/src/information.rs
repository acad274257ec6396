//! Fisher's information, from probes.
//!
//! With `B = U'DU` for each derivative `D`, an entry is half the trace of a product of two `B`. So it is half the mean
//! product of two images `Bg`, and that estimate is positive semidefinite.

use covariance::SmallFactor;
use queries::Gradient;
use tile::rows::Rows;

use crate::filter::Filter;
use crate::product::Operator;

/// The probes that are taken at once.
pub const BATCH: usize = 16;
/// Up to this many rows, the probes are all the unit vectors, and the information is exact.
const EXACT: usize = 256;
/// Batches are added while a standard error's scatter is above this share of what is allowed.
const AIM: f64 = 0.7;
/// They end once the probes times the rows and the stations reach this, but there may always be four.
const MOST_WORK: usize = 1 << 27;
const MOST_BATCHES: usize = 64;

type Square = Vec<Vec<f64>>;

/// What is known exactly of some parameters.
#[derive(Default)]
pub struct Known {
    /// Their places among the derivatives.
    pub places: Vec<usize>,
    pub information: Square,
}

pub struct Probing<'a> {
    pub filter: &'a Filter,
    /// Nothing stands for the matrix itself, which may come last.
    pub derivatives: &'a [Option<Operator>],
    /// The whitened directions that REML takes out, which are orthonormal.
    pub removed: Option<&'a Rows>,
    /// The terms that last have few large eigenvalues, which is the worst case for probes.
    pub known: Known,
}

impl Probing<'_> {
    /// The information and its [scatter](Gradient::scatter). If it `is_rough`, one batch will do.
    pub fn information(&self, mut draw: impl FnMut() -> f64, is_rough: bool) -> (Square, f64) {
        let (rows, stations) = (self.filter.matrix.rows(), self.filter.matrix.stations());
        if rows <= EXACT && !is_rough {
            let all = self.products(Rows::from_fn(rows, rows, |r, c| f64::from(r == c)));
            return (self.mean(&all, 1.0), 0.0);
        }
        let (mut all, most) = (Vec::new(), (MOST_WORK / (BATCH * rows * stations)).clamp(4, MOST_BATCHES));
        loop {
            all.extend(self.products(Rows::from_fn(rows, BATCH, |_, _| draw())));
            let scatter = if is_rough { 0.0 } else { self.scatter(&all) };
            if scatter <= AIM * Gradient::MOST_SCATTER || all.len() == most * BATCH {
                return (self.corrected(self.mean(&all, all.len() as f64)), scatter);
            }
        }
    }

    fn project(&self, vectors: &mut Rows) {
        if let Some(removed) = self.removed {
            vectors.add_product(removed.view(), &removed.transposed_times(vectors).negated());
        }
    }

    /// For each probe, half the products of its images.
    fn products(&self, mut probes: Rows) -> Vec<Square> {
        let (matrix, count) = (&self.filter.matrix, probes.width());
        self.project(&mut probes);
        let drawn = self.filter.back(probes.clone());
        let mut images = Rows::zeros(matrix.rows(), count * self.derivatives.len());
        let put = |nth: usize, part: &Rows, images: &mut Rows| {
            (0..part.count()).for_each(|row| images[row][nth * count..][..count].copy_from_slice(&part[row]));
        };
        for (nth, derivative) in self.derivatives.iter().enumerate() {
            derivative.iter().for_each(|it| put(nth, &it.times(matrix, &drawn), &mut images));
        }
        let mut images = self.filter.whiten(images);
        self.project(&mut images);
        if let Some(nth) = self.derivatives.iter().position(Option::is_none) {
            put(nth, &probes, &mut images);
        }
        let order = self.derivatives.len();
        let mut sums = Rows::zeros(order * order, count);
        tile::vectorized(
            #[inline(always)]
            || {
                for row in images.entries().chunks_exact(images.width()) {
                    for (a, left) in row.chunks_exact(count).enumerate() {
                        for (b, right) in row.chunks_exact(count).enumerate().take(a + 1) {
                            let terms = itertools::izip!(&mut sums[a * order + b], left, right);
                            terms.for_each(|(sum, left, right)| *sum += left * right);
                        }
                    }
                }
            },
        );
        let of_probe = |probe| square(order, |a, b| sums[a.max(b) * order + a.min(b)][probe] / 2.0);
        (0..count).map(of_probe).collect()
    }

    /// The sum over all probes, divided by `count`.
    fn mean(&self, all: &[Square], count: f64) -> Square {
        square(self.derivatives.len(), |a, b| all.iter().map(|it| it[a][b]).sum::<f64>() / count)
    }

    /// Regresses every derivative on the known ones, and gives what those explain its exact size. That keeps the estimate
    /// positive semidefinite.
    fn corrected(&self, estimate: Square) -> Square {
        let Known { places, information } = &self.known;
        let among = |a: usize, b: usize| estimate[places[a]][places[b]];
        let factor = SmallFactor::new(places.len(), places.len(), among);
        let exact = SmallFactor::new(places.len(), places.len(), |a, b| information[a][b]);
        let Some((factor, _)) = factor.zip(exact) else { return estimate };
        let weights = |row: &Vec<f64>| factor.solve(places.iter().map(|&place| row[place]).collect());
        let weights = Vec::from_iter(estimate.iter().map(weights));
        let pairs = || itertools::iproduct!(0..places.len(), 0..places.len());
        square(estimate.len(), |r, c| {
            let (r, c) = (r.max(c), r.min(c));
            let change =
                |(a, b): (usize, usize)| weights[r][a] * (information[a][b] - among(a, b)) * weights[c][b];
            estimate[r][c] + pairs().map(change).sum::<f64>()
        })
    }

    fn scatter(&self, all: &[Square]) -> f64 {
        queries::jackknife(all, |nth| self.derivatives[nth].is_some(), |others| self.corrected(others))
    }
}

fn square(order: usize, entry: impl Fn(usize, usize) -> f64) -> Square {
    (0..order).map(|r| (0..order).map(|c| entry(r, c)).collect()).collect()
}
