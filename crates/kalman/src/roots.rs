//! The two passes of [`Kriging::explained`], with a square root in place of each matrix that they carry (Lemma 51).
//!
//! Those matrices have entries as large as the reciprocal of the noise, which cancel in a variance. The entries of their roots, and
//! so the rounding, grow only as the square root of that. It takes several times as long.

use tile::rows::{Rows, add, dot};

use crate::filter::Filter;
use crate::kriging::{Kriging, Past, WAITING, batches};
use crate::matrix::Matrix;

/// About the flops of both passes.
pub fn flops(matrix: &Matrix) -> f64 {
    let state = matrix.state() as f64;
    4.0 * state * state * (matrix.steps.len() as f64 * state + matrix.rows() as f64)
}

/// The same numbers as [`Kriging::explained`].
pub fn explained(kriging: &Kriging) -> Vec<f64> {
    let (filter, matrix) = (kriging.filter, &*kriging.filter.matrix);
    let (mut explained, mut past) = (vec![0.0; kriging.panel.rows.len()], Past::new(kriging));
    let (mut earlier, mut visits) = (Rows::zeros(past.used(), 1), kriging.panel.visits.iter().peekable());
    let mut add_squares = |targets: &std::ops::Range<usize>, is_few: bool, whitened: Rows| {
        for batch in batches(targets) {
            let own = (!is_few).then(|| kriging.coefficients(batch.clone()).times(&whitened));
            for target in batch.clone() {
                let row = own
                    .as_ref()
                    .map_or_else(|| &whitened[target - targets.start], |it| &it[target - batch.start]);
                explained[target] += dot(row, row);
            }
        }
    };
    while visits.peek().is_some() {
        let (mut waiting, mut numbers) = (Vec::new(), 0);
        while let Some(visit) = visits.next_if(|_| numbers < WAITING + matrix.rows() * matrix.state()) {
            let (between, (is_few, vectors)) = (kriging.between(visit), kriging.vectors(visit));
            let [seen, surprises] = past.split(&between, vectors, |links, whitened| {
                matrix.decay(links, &mut earlier);
                earlier = joint_root(&earlier, &whitened.transposed());
            });
            add_squares(&visit.rows, is_few, seen.transposed_times(&earlier));
            numbers += surprises.entries().len();
            waiting.push((visit, between.next, is_few, surprises));
        }
        let (mut later, mut step) = (Rows::zeros(matrix.state(), 1), matrix.steps.len());
        for (visit, next, is_few, surprises) in waiting.into_iter().rev() {
            for nth in (next..std::mem::replace(&mut step, next)).rev() {
                later = retreat(filter, nth, later);
            }
            add_squares(&visit.rows, is_few, surprises.transposed_times(&later));
        }
    }
    explained
}

/// A root of the [inverse's](crate::inverse) `N` at the `nth` step, from one at the step after.
fn retreat(filter: &Filter, nth: usize, mut root: Rows) -> Rows {
    let (matrix, update) = (&filter.matrix, &filter.updates[nth]);
    let rows = &matrix.steps[nth].rows;
    matrix.steps.get(nth + 1).inspect(|later| matrix.decay(&later.links, &mut root));
    let taken = update.whitener.transposed_times(&update.gain.times(&root));
    matrix.spread(rows, -1.0, taken.entries(), &mut root);
    let mut own = Rows::zeros(matrix.state(), rows.len());
    matrix.spread(rows, 1.0, update.whitener.transposed().entries(), &mut own);
    joint_root(&root, &own)
}

/// A root of `a a' + b b'` that has no more columns than rows, by Householder's reflections.
fn joint_root(a: &Rows, b: &Rows) -> Rows {
    let (count, width) = (a.count(), a.width() + b.width());
    let mut both =
        Rows::from_fn(count, width, |r, c| c.checked_sub(a.width()).map_or_else(|| a[r][c], |c| b[r][c]));
    if width <= count {
        return both;
    }
    for pivot in 0..count {
        geometry::checkpoint();
        let mut normal = both[pivot][pivot..].to_vec();
        normal[0] += dot(&normal, &normal).sqrt().copysign(normal[0]);
        let square = dot(&normal, &normal);
        // Such a row has next to nothing beyond its diagonal, and its reciprocal could overflow.
        if square < 1e-200 {
            continue;
        }
        for row in pivot..count {
            let along = dot(&both[row][pivot..], &normal);
            add(&mut both[row][pivot..], -2.0 * along / square, &normal);
        }
    }
    Rows::from_fn(count, count, |r, c| if c <= r { both[r][c] } else { 0.0 })
}
