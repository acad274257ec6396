//! A block's regression on its window, and its part in the trace of a defect (Lemma 55).

use std::hint::black_box;

use graph::Failure;
use itertools::{Itertools, iproduct};
use tile::rows::{Rows, add, dot};
use tile::{Dense, Original, Strided, Twofold, add_matrix_product};

use crate::ROUNDOFF;

/// The products behind a trace add up this many terms, and then add those sums.
const RUN: usize = 64;

pub struct Regression {
    /// A row for each variable of the window. The last rows are a triangle. All are rounded to single.
    pub columns: Rows,
    /// The sum of its pivots' logarithms, which is what its [share](Traced::share) would be if the columns were exact.
    pivots: f64,
}

impl Regression {
    /// For the last `own` variables, from the lower half of their window's matrix.
    pub fn new(mut matrix: Dense, own: usize) -> Result<Self, Failure> {
        geometry::checkpoint();
        matrix.cholesky().map_err(|_| Failure::Crowded)?;
        let (first, factor) = (matrix.rows() - own, Original::verbatim(matrix));
        let mut rows = Dense::zeros(own, first + own);
        (0..own).for_each(|nth| rows.set(nth, first + nth, 1.0));
        rows.solve(factor.whole());
        let mut columns = Rows::zeros(first + own, own);
        for (nth, panel) in rows.panels().take(own.div_ceil(tile::PANEL)).enumerate() {
            for (row, lanes) in columns.entries_mut().chunks_exact_mut(own).zip(panel) {
                row[nth * tile::PANEL..]
                    .iter_mut()
                    .zip(lanes)
                    .for_each(|(to, &it)| *to = f64::from(it as f32));
            }
        }
        (0..own).for_each(|nth| columns[first + nth][..nth].fill(0.0));
        let pivots = (first..first + own).map(|it| 2.0 * libm::log(factor.whole().get(it, it))).sum();
        Ok(Self { columns, pivots })
    }

    pub fn in_single(&self) -> Vec<f32> {
        self.columns.entries().iter().map(|&entry| entry as f32).collect()
    }
}

/// A form with a matrix of this `order` is off by so much of the same form of the absolute values, and by [`Traced::rounding`].
pub fn roundings(order: usize) -> f64 {
    (RUN + order.div_ceil(RUN)) as f64 * ROUNDOFF
}

/// Some columns, and the matrix `noise I + field K` that they are meant to whiten.
pub struct Combination<'a> {
    /// One for each regression.
    pub weights: &'a [f64],
    pub noise: f64,
    pub field: f64,
}

/// Sums over the columns of some combinations.
#[derive(Default)]
pub struct Traced {
    /// Their share of `tr F - 2 log det U`.
    pub share: Twofold,
    pub rounding: f64,
    /// What faults may have added.
    pub witness: f64,
    /// For each combination, its forms with the identity and with the matrix.
    pub forms: Vec<[f64; 2]>,
}

impl Traced {
    /// With a symmetric `matrix`, which is multiplied by each regression once, however many the combinations are.
    pub fn new(regressions: &[Regression], matrix: &Rows, combinations: &[Combination]) -> Self {
        let products = regressions.iter().map(|it| folded_product(matrix, &it.columns)).collect_vec();
        let [mut traced, again] =
            [0, 1].map(|_| Self::of_products(black_box(regressions), &products, combinations));
        traced.witness += (traced.share - again.share).hi.abs();
        // A fault in an entry of a product shows in the sum of its row.
        let ones = vec![1.0; regressions[0].columns.width()];
        let sums =
            Rows::from_fn(matrix.count(), regressions.len(), |r, c| dot(&regressions[c].columns[r], &ones));
        let (expected, lengths) =
            (folded_product(matrix, &sums), lengths(regressions.iter().map(|it| &it.columns)));
        let faults = Rows::from_fn(matrix.count(), regressions.len(), |r, c| {
            (dot(&products[c][r], &ones) - expected[r][c]).abs()
        });
        let moved = lengths.transposed_times(&faults);
        traced.witness += combinations.iter().map(|it| it.field * it.size_with(&moved)).sum::<f64>();
        traced
    }

    fn of_products(regressions: &[Regression], products: &[Rows], combinations: &[Combination]) -> Self {
        let (count, columns) = (regressions.len(), |nth: usize| &regressions[nth].columns);
        let (order, own) = (columns(0).count(), columns(0).width());
        let is_used =
            |&(a, b): &(usize, usize)| combinations.iter().any(|it| it.weights[a] * it.weights[b] != 0.0);
        let pairs = iproduct!(0..count, 0..count).filter(is_used).collect_vec();
        let mut inner = vec![[Twofold::ZERO; 2]; pairs.len()];
        #[expect(clippy::needless_range_loop, reason = "it is a row of each product")]
        for row in 0..order {
            for (&(a, b), [plain, with_matrix]) in pairs.iter().zip(&mut inner) {
                *with_matrix += dot(&columns(a)[row], &products[b][row]);
                if a <= b {
                    *plain += if a < b { 2.0 } else { 1.0 } * dot(&columns(a)[row], &columns(b)[row]);
                }
            }
        }
        let of_columns = lengths((0..count).map(columns));
        let sizes = [&of_columns, &lengths(products.iter())].map(|it| of_columns.transposed_times(it));
        let mut traced = Self::default();
        for it @ &Combination { weights, noise, field } in combinations {
            let forms = [0, 1].map(|nth| {
                pairs
                    .iter()
                    .zip(&inner)
                    .map(|(&(a, b), it)| it[nth] * weights[a] * weights[b])
                    .sum::<Twofold>()
            });
            let mut share = forms[0] * noise + forms[1] * field - own as f64;
            let mut size =
                (own + 2) as f64 * (noise * it.size_with(&sizes[0]) + field * it.size_with(&sizes[1]));
            for nth in 0..own {
                let terms = || {
                    weights.iter().enumerate().map(|(a, weight)| weight * columns(a)[order - own + nth][nth])
                };
                let diagonal: f64 = terms().sum();
                let logarithm = -2.0 * libm::log(diagonal);
                share += logarithm;
                size += 2.0
                    * (logarithm.abs() + (count + 1) as f64 * terms().map(f64::abs).sum::<f64>() / diagonal);
            }
            if let Ok((only, 1.0)) = regressions.iter().zip(weights).filter(|it| *it.1 != 0.0).exactly_one() {
                traced.witness += (share - only.pivots).hi.abs();
            }
            traced.share += share;
            traced.rounding += ROUNDOFF * size;
            traced.forms.push(forms.map(|form| form.hi));
        }
        traced
    }
}

impl Combination<'_> {
    /// The form of the weights' absolute values with a matrix.
    pub fn size_with(&self, matrix: &Rows) -> f64 {
        let sizes = self.weights.iter().map(|weight| weight.abs()).collect_vec();
        sizes
            .iter()
            .enumerate()
            .filter(|it| *it.1 > 0.0)
            .map(|(row, size)| size * dot(&matrix[row], &sizes))
            .sum()
    }
}

/// Those of the rows of some matrices, with a column for each matrix.
fn lengths<'a>(all: impl Iterator<Item = &'a Rows>) -> Rows {
    let all = all.collect_vec();
    Rows::from_fn(all[0].count(), all.len(), |r, c| dot(&all[c][r], &all[c][r]).sqrt())
}

/// The product with a matrix that has the same forms as a symmetric one: its blocks above the diagonal are added to those below.
fn folded_product(matrix: &Rows, columns: &Rows) -> Rows {
    let (order, width) = (columns.count(), columns.width());
    let (mut product, mut doubled) = (Rows::zeros(order, width), Vec::new());
    for run in (0..order).step_by(RUN).map(|first| first..order.min(first + RUN)) {
        let from = |row: usize| {
            Strided::by_rows(matrix.entries().get(row * order + run.start..).unwrap_or(&[]), order)
        };
        let own = columns.part(run.clone());
        own.clone_into(&mut doubled);
        add(&mut doubled, 1.0, own);
        add_matrix_product(product.part_mut(run.clone()), from(run.start), own, width);
        add_matrix_product(product.part_mut(run.end..order), from(run.end), &doubled, width);
    }
    product
}
