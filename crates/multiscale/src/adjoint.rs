//! The traces of a finest patch against all the derivatives at once.
//!
//! `tr(U'DU)` is the inner product of `D` with `U U'`. So that is added up between each two blocks, and rotated back to their
//! sites. A derivative then costs only its entries, and none is kept. Mixed blocks have many entries, so where those are far
//! apart, and only their smooth variables meet, they are expanded as two cells of level 1.

use std::collections::BTreeMap;

use geometry::SIBLINGS;
use tile::{Aligned, BLANK, InverseBlock, PANEL, QUAD, SortedWeights, Square, Twofold, TwofoldColumn};

use crate::basis::Basis;
use crate::matrix::{Matrix, inner_products};

/// `tr(U'DU)` for each derivative, over some regressions of the finest level. Each has its quads and its weights.
/// With each trace comes the most by which expansions have moved it.
pub(crate) fn traces<'a>(
    basis: &Basis,
    derivatives: &[&Matrix],
    regressions: impl Iterator<Item = (&'a [u32], Vec<Square>)>,
) -> Vec<[f64; 2]> {
    let regressions = Vec::from_iter(regressions.map(|(quads, weights)| SortedWeights::new(quads, &weights)));
    let mut readers = BTreeMap::<usize, Vec<&SortedWeights>>::new();
    for weights in &regressions {
        runs(weights).for_each(|(block, _)| readers.entry(block).or_default().push(weights));
    }
    let is_diagonal = |matrix: &Matrix| matrix.entries.covariance.is_diagonal();
    let (mut totals, mut sums) = (vec![TwofoldColumn::default(); derivatives.len()], Vec::new());
    let mut expanded = vec![(Twofold::ZERO, 0.0); derivatives.len()];
    let (mut partners, mut places, Aligned(square)) = (Vec::new(), Vec::new(), &mut Aligned([BLANK]));
    for (earlier, readers) in readers {
        let last = if derivatives.iter().all(|it| is_diagonal(it)) {
            earlier
        } else {
            basis.levels[0].count() / SIBLINGS
        };
        for weights in readers {
            places.clear();
            for (block, quads) in runs(weights) {
                let place =
                    if (earlier..=last).contains(&block) { place_of(block, &mut partners) } else { 0 };
                places.extend(std::iter::repeat_n(place as u16, quads));
            }
            sums.resize_with(sums.len().max(partners.len()), InverseBlock::default);
            weights.add_products([earlier, last], &places, &mut sums);
        }
        for (later, sum) in partners.drain(..).zip(&mut sums) {
            let may_expand = later != earlier && derivatives[0].is_mixed(0, [later, earlier]);
            if let Some(smooth) = may_expand.then(|| sum.smooth()).flatten()
                && let Some(products) = inner_products(derivatives, [later, earlier], &smooth)
            {
                // It stands for its mirror image too.
                for ((total, errors), [product, error]) in expanded.iter_mut().zip(products) {
                    (*total, *errors) = (*total + 2.0 * product, *errors + 2.0 * error);
                }
                sum.clear_smooth();
                continue;
            }
            sum.drain(
                [later, earlier].map(|block| basis.rotations(0, block).basis()),
                &mut |[r, c], inverse| {
                    let [a, b] = [earlier * SIBLINGS + c, later * SIBLINGS + r];
                    for (matrix, total) in
                        derivatives.iter().zip(&mut totals).filter(|it| a == b || !is_diagonal(it.0))
                    {
                        matrix.entries.generate(a, b, square);
                        add_inner_product(
                            total,
                            if later == earlier { 1.0 } else { 2.0 },
                            inverse,
                            &square[0],
                        );
                    }
                },
            );
        }
    }
    let of_entries = totals.iter().map(|total| (0..PANEL).map(|lane| total.get(lane)).sum::<Twofold>());
    of_entries.zip(expanded).map(|(of_entries, (total, error))| [(of_entries + total).hi, error]).collect()
}

/// Each block that a regression has quads in, and how many.
fn runs(weights: &SortedWeights) -> impl Iterator<Item = (usize, usize)> {
    let block = |quad: &u32| *quad as usize / PANEL;
    weights.quads().chunk_by(move |a, b| block(a) == block(b)).map(move |run| (block(&run[0]), run.len()))
}

/// Its place in a list, to which it is added if it is new.
fn place_of(block: usize, list: &mut Vec<usize>) -> usize {
    list.iter().position(|&listed| listed == block).unwrap_or_else(|| {
        list.push(block);
        list.len() - 1
    })
}

/// A term is rounded six times before it is in double-double (Lemma 41).
fn add_inner_product(total: &mut TwofoldColumn, times: f64, a: &Square, b: &Square) {
    tile::vectorized(
        #[inline(always)]
        || {
            let mut sums = [0.0; QUAD * PANEL];
            let [a, b] = [a, b].map(|square| square.as_flattened().as_chunks::<{ QUAD * PANEL }>().0);
            for (a, b) in a.iter().zip(b) {
                for lane in 0..QUAD * PANEL {
                    sums[lane] += a[lane] * b[lane];
                }
            }
            // Or the compiler would take two lanes at a time.
            let sums = std::hint::black_box(&sums);
            let (parts, mut lanes) = (sums.as_chunks::<PANEL>().0, [0.0; PANEL]);
            for (lane, sum) in lanes.iter_mut().enumerate() {
                *sum = (parts[0][lane] + parts[1][lane]) + (parts[2][lane] + parts[3][lane]);
            }
            total.add_doubles(&lanes, times);
            total.fold();
        },
    );
}
