//! A rough inverse of `Sigma = K + D`, the field's covariance plus the noise (Schäfer, Katzfuss and Owhadi, 2021).
//!
//! Noise hides near sites from each other, so `inv(Sigma)` has no very sparse factor. The field alone has one: `inv(K)` is near
//! `L'L`, where each row of `L` regresses a site on its nearest coarser ones. Then `inv(Sigma) = inv(K) inv(Q) inv(D)`, and
//! `Q = inv(K) + inv(D)` has a good incomplete factor `R'R` with the same pattern. No bound relies on any of this.

use std::array::from_fn;

use covariance::Covariance;
use covariance::simulate::Sequence;
use geometry::{Sites, in_parallel};
use itertools::izip;
use tile::PANEL;

use super::descent::Descent;

/// The entries in a row: its neighbours, and last the diagonal.
const WIDTH: usize = 32;
const NEIGHBOURS: usize = WIDTH - 1;
/// What it holds for each site.
pub(super) const BYTES: usize = 20 * WIDTH;
/// This share of the sill is added to `K`'s diagonal, so that sites may repeat.
const JITTER: f64 = 1e-11;
/// For a very smooth field the incomplete factor breaks down. This share of the noise is then added too.
const LARGE_JITTER: f64 = 1e-3;
/// A solve with `Q` stops at this share of its first residual, or after so many steps. The share may be [lowered](Preconditioner::tighten).
const REDUCTION: f64 = 0.03;
const MOST_STEPS: usize = 12;
/// Below this the share is not lowered again.
const CLOSEST: f64 = 1e-6;
/// A thread regresses so many sites at a time.
const RUN: usize = 64 * PANEL;

type Row = [f64; WIDTH];

/// Its sites are numbered from coarse to fine.
pub(super) struct Preconditioner {
    /// The caller's number for each.
    order: Vec<u32>,
    /// Those of each row. One of the first rows, which lack neighbours, has its own number and a zero instead.
    columns: Vec<[u32; WIDTH]>,
    l: Vec<Row>,
    r: Vec<Row>,
    noise: Vec<f64>,
    /// The share of its first residual at which a solve with `Q` stops.
    reduction: f64,
}

impl Preconditioner {
    pub fn new(sites: &Sites, covariance: &Covariance, noise: &[f64]) -> Self {
        let sequence = Sequence::new(sites);
        let (order, mut turns) = (sequence.order().to_vec(), vec![0; sites.len()]);
        order.iter().zip(0..).for_each(|(&site, turn)| turns[site as usize] = turn);
        let points = Vec::from_iter(order.iter().map(|&site| sites.point(site as usize)));
        let mut columns = vec![[0; WIDTH]; order.len()];
        in_parallel(order.chunks(RUN).zip(columns.chunks_mut(RUN)), |(run, columns)| {
            geometry::checkpoint();
            let mut rows = columns.iter_mut();
            sequence.nearest_before(run, NEIGHBOURS, |site, nearest| {
                *rows.next().expect("each site has one") =
                    from_fn(|nth| turns[*nearest.get(nth).unwrap_or(&site) as usize]);
            });
        });
        let least = noise.iter().copied().fold(f64::INFINITY, f64::min);
        let noise = Vec::from_iter(order.iter().map(|&site| noise[site as usize]));
        let mut it = Self {
            l: vec![[0.0; WIDTH]; order.len()],
            r: Vec::new(),
            order,
            columns,
            noise,
            reduction: REDUCTION,
        };
        for share in [0.0, LARGE_JITTER] {
            let jitter = JITTER * covariance.at_squared_distance(0.0) + share * least;
            in_parallel(it.columns.chunks(RUN).zip(it.l.chunks_mut(RUN)), |(columns, l)| {
                geometry::checkpoint();
                for (columns, l) in columns.chunks(PANEL).zip(l.chunks_mut(PANEL)) {
                    regress((&points, covariance, jitter), columns, l);
                }
            });
            it.r = Vec::new();
            it.r = incomplete_factor(&it.columns, &it.l, &it.noise);
            if it.smooth(&vec![1.0; points.len()]).1 {
                break;
            }
        }
        it
    }

    /// What a solve with `Q` leaves is an error of the result, which `Sigma` magnifies by the sites in a range. In a dense town
    /// that can stall the iterations. This makes later solves closer, and says whether it could.
    pub fn tighten(&mut self) -> bool {
        let can = self.reduction > CLOSEST;
        self.reduction *= if can { REDUCTION } else { 1.0 };
        can
    }

    /// About `inv(Sigma)` times a vector.
    pub fn apply(&self, vector: &[f64]) -> Vec<f64> {
        let (mut field, _) = self.smooth(vector);
        let solution = self.add_precision(&field, vec![0.0; vector.len()]);
        self.order.iter().zip(solution).for_each(|(&site, entry)| field[site as usize] = entry);
        field
    }

    /// About `inv(Q) inv(D)` times one of the caller's vectors, from coarse to fine; and whether that solve converged.
    fn smooth(&self, vector: &[f64]) -> (Vec<f64>, bool) {
        let scaled = izip!(&self.order, &self.noise).map(|(&site, noise)| vector[site as usize] / noise);
        let mut field = Descent::from(vec![0.0; vector.len()], scaled.collect());
        let size =
            |it: &Descent| izip!(&it.residual, &self.noise).map(|(r, noise)| r * r * noise).sum::<f64>();
        let aim = self.reduction.powi(2) * size(&field);
        let times = |x: &[f64]| {
            Some(self.add_precision(x, izip!(x, &self.noise).map(|(x, noise)| x / noise).collect()))
        };
        let has_converged = (0..MOST_STEPS).any(|_| {
            field.step(self.solve_incompletely(field.residual.clone()), times);
            size(&field) <= aim
        });
        (field.x, has_converged)
    }

    /// `y + L'L x`.
    fn add_precision(&self, x: &[f64], mut y: Vec<f64>) -> Vec<f64> {
        for (columns, row) in self.columns.iter().zip(&self.l) {
            let whitened = gather(columns, row, x);
            izip!(columns, row).for_each(|(&column, entry)| y[column as usize] += entry * whitened);
        }
        y
    }

    /// `inv(R'R) x`.
    fn solve_incompletely(&self, mut x: Vec<f64>) -> Vec<f64> {
        for (site, (columns, row)) in self.columns.iter().zip(&self.r).enumerate().rev() {
            let solved = x[site] / row[NEIGHBOURS];
            izip!(columns, row).for_each(|(&column, entry)| x[column as usize] -= entry * solved);
            x[site] = solved;
        }
        for (site, (columns, row)) in self.columns.iter().zip(&self.r).enumerate() {
            let given = std::mem::take(&mut x[site]);
            x[site] = (given - gather(columns, row, &x)) * row[NEIGHBOURS].recip();
        }
        x
    }
}

#[inline(always)]
fn gather(columns: &[u32; WIDTH], row: &Row, x: &[f64]) -> f64 {
    let mut sums = [0.0; 4];
    for (columns, entries) in izip!(columns.as_chunks::<4>().0, row.as_chunks::<4>().0) {
        izip!(&mut sums, columns, entries)
            .for_each(|(sum, &column, entry)| *sum += entry * x[column as usize]);
    }
    (sums[0] + sums[1]) + (sums[2] + sums[3])
}

/// The rows of `L` for up to a panel of sites, each in a lane of its own.
fn regress(
    (points, covariance, jitter): (&[[f64; 3]], &Covariance, f64),
    columns: &[[u32; WIDTH]],
    rows: &mut [Row],
) {
    type Lanes = [f64; PANEL];
    const fn start(row: usize) -> usize {
        row * (row + 1) / 2
    }
    let point = |nth: usize, lane: usize| match &columns[lane.min(columns.len() - 1)] {
        // A neighbour that is lacking is put out of reach.
        row if nth < NEIGHBOURS && row[nth] == row[NEIGHBOURS] => [1e150 * (1 + nth) as f64, 0.0, 0.0],
        row => points[row[nth] as usize],
    };
    let points: [[Lanes; 3]; WIDTH] = from_fn(|nth| from_fn(|axis| from_fn(|lane| point(nth, lane)[axis])));
    let (mut matrix, mut weights) = ([[0.0; PANEL]; start(WIDTH)], [[0.0; PANEL]; WIDTH]);
    tile::vectorized(
        #[inline(always)]
        || {
            for (r, a) in points.iter().enumerate() {
                for (square, b) in matrix[start(r)..].iter_mut().zip(&points[..r]) {
                    for lane in 0..PANEL {
                        let [x, y, z] =
                            [a[0][lane] - b[0][lane], a[1][lane] - b[1][lane], a[2][lane] - b[2][lane]];
                        square[lane] = x * x + y * y + z * z;
                    }
                }
            }
            covariance.at_squared_distances(&mut matrix);
            // Cholesky's factor, with the inverses of its pivots on the diagonal.
            for c in 0..WIDTH {
                for r in c..WIDTH {
                    let mut entry = matrix[start(r) + c];
                    for (a, b) in matrix[start(r)..][..c].iter().zip(&matrix[start(c)..]) {
                        (0..PANEL).for_each(|lane| entry[lane] -= a[lane] * b[lane]);
                    }
                    let pivot = matrix[start(c) + c];
                    match r == c {
                        true => entry.iter_mut().for_each(|it| *it = (it.max(0.0) + jitter).sqrt().recip()),
                        false => (0..PANEL).for_each(|lane| entry[lane] *= pivot[lane]),
                    }
                    matrix[start(r) + c] = entry;
                }
            }
            // The last row of its inverse.
            weights[NEIGHBOURS] = [1.0; PANEL];
            for r in (0..WIDTH).rev() {
                (0..PANEL).for_each(|lane| weights[r][lane] *= matrix[start(r) + r][lane]);
                let own = weights[r];
                for (weight, entry) in weights[..r].iter_mut().zip(&matrix[start(r)..]) {
                    (0..PANEL).for_each(|lane| weight[lane] -= entry[lane] * own[lane]);
                }
            }
        },
    );
    rows.iter_mut().enumerate().for_each(|(lane, row)| *row = from_fn(|nth| weights[nth][lane]));
}

/// The rows of `R`. Sites are eliminated from fine to coarse, and what falls outside the pattern is dropped.
fn incomplete_factor(columns: &[[u32; WIDTH]], l: &[Row], noise: &[f64]) -> Vec<Row> {
    // Until its turn, a row of `R` has what the finer sites add to `L'L - R'R`.
    let (mut r, mut spread) = (vec![[0.0; WIDTH]; l.len()], vec![[0.0; 2]; l.len()]);
    for (site, (own, l)) in columns.iter().zip(l).enumerate().rev() {
        if site % RUN == 0 {
            geometry::checkpoint();
        }
        let pivot = (l[NEIGHBOURS].powi(2) + noise[site].recip() + f64::max(r[site][NEIGHBOURS], 0.0)).sqrt();
        let (own, mut row) = (&own[..site.min(NEIGHBOURS)], [0.0; WIDTH]);
        (0..own.len()).for_each(|nth| row[nth] = (r[site][nth] + l[NEIGHBOURS] * l[nth]) / pivot);
        row[NEIGHBOURS] = pivot;
        r[site] = row;
        izip!(own, l, row).for_each(|(&column, &l, r)| spread[column as usize] = [l, r]);
        for (&other, l, of_r) in izip!(own, l, row) {
            for (sum, &column) in r[other as usize].iter_mut().zip(&columns[other as usize]) {
                let [a, b] = spread[column as usize];
                *sum += l * a - of_r * b;
            }
        }
        own.iter().for_each(|&column| spread[column as usize] = [0.0; 2]);
    }
    r
}
