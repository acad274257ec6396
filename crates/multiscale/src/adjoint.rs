//! The traces of a finest patch against all the derivatives at once.
//!
//! `tr(U'DU)` is the inner product of `D` with `U U'`. So that is added up between each two blocks, and rotated back to their
//! sites. A derivative then costs only its entries, and none is kept.

use std::collections::BTreeMap;

use geometry::SIBLINGS;
use operator::Entries;
use tile::{Aligned, BLANK, InverseBlock, PANEL, QUAD, SortedWeights, Square, Twofold, TwofoldColumn};

use crate::basis::Basis;

/// `tr(U'DU)` for each derivative, over some regressions of the finest level. Each has its quads and its weights.
pub(crate) fn traces<'a>(
    basis: &Basis,
    derivatives: &[&Entries],
    regressions: impl Iterator<Item = (&'a [u32], Vec<Square>)>,
) -> Vec<f64> {
    let regressions = Vec::from_iter(regressions.map(|(quads, weights)| SortedWeights::new(quads, &weights)));
    let mut readers = BTreeMap::<usize, Vec<&SortedWeights>>::new();
    for weights in &regressions {
        runs(weights).for_each(|(block, _)| readers.entry(block).or_default().push(weights));
    }
    let is_diagonal = |entries: &Entries| entries.covariance.is_diagonal();
    let (mut totals, mut sums) = (vec![TwofoldColumn::default(); derivatives.len()], Vec::new());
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
            sum.drain(
                [later, earlier].map(|block| basis.rotations(0, block).basis()),
                &mut |[r, c], inverse| {
                    let [a, b] = [earlier * SIBLINGS + c, later * SIBLINGS + r];
                    for (entries, total) in
                        derivatives.iter().zip(&mut totals).filter(|it| a == b || !is_diagonal(it.0))
                    {
                        entries.generate(a, b, square);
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
    totals.iter().map(|total| (0..PANEL).map(|lane| total.get(lane)).sum::<Twofold>().hi).collect()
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
            let (parts, mut lanes) = (sums.as_chunks::<PANEL>().0, [0.0; PANEL]);
            for (lane, sum) in lanes.iter_mut().enumerate() {
                *sum = (parts[0][lane] + parts[1][lane]) + (parts[2][lane] + parts[3][lane]);
            }
            total.add_doubles(&lanes, times);
            total.fold();
        },
    );
}
