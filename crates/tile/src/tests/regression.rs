//! Products of squares, rotated quads, and the bordered factor.

use std::array::from_fn;

use super::*;
use crate::{
    Aligned, BLANK, BLOCK_QUADS, BlockBasis, Bordered, Covariances, InverseBlock, Mixing, PANEL, QUAD, Quad,
    QuadId, SKETCHES, Sketch, SortedWeights, Square, TARGET_PANELS, Weights,
};

fn squares(count: usize, seed: usize) -> Vec<Square> {
    let numbers = random(PANEL, count.max(1) * PANEL, seed);
    (0..count).map(|k| from_fn(|c| from_fn(|r| numbers.get(r, k * PANEL + c)))).collect()
}

fn pairs(side: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..side * side).map(move |at| (at / side, at % side))
}

fn sum(count: usize, term: impl Fn(usize) -> f64) -> f64 {
    (0..count).map(term).sum()
}

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found - expected).abs() <= 1e-12 * (1.0 + expected.abs()), "{found} is not {expected}");
}

#[test]
fn products_of_squares_match_plain_sums() {
    for_each_family(|| {
        for (count, step) in [(0, 1), (1, 1), (2, 8), (7, 3), (90, 1)] {
            let (a, b, start) = (squares(count, 1), squares(count * step, 2), squares(1, 3)[0]);
            let (mut plain, mut transposed) = (start, start);
            crate::add_products(&mut plain, &a, &b, step);
            crate::add_products_transposed(&mut transposed, &a, &b);
            for (r, c) in pairs(PANEL) {
                let with = |b: &dyn Fn(usize, usize) -> f64| {
                    start[c][r] + sum(count, |k| sum(PANEL, |m| a[k][m][r] * b(k, m)))
                };
                assert_near(plain[c][r], with(&|k, m| b[k * step][c][m]));
                assert_near(transposed[c][r], with(&|k, m| b[k][m][c]));
            }
        }
    });
}

fn rotated(square: &Square, rows: &Square, columns: &Square) -> [Quad; PANEL] {
    let mut quads = Default::default();
    crate::rotate(&mut quads, !0, square, [rows, columns]);
    quads
}

#[test]
fn a_rotated_square_matches_plain_sums_whatever_part_of_it_is_made() {
    for_each_family(|| {
        let [square, rows, columns] = squares(3, 4).try_into().unwrap();
        let all = rotated(&square, &rows, &columns);
        for (v, w) in pairs(PANEL) {
            let expected = sum(PANEL, |r| sum(PANEL, |c| rows[r][v] * square[c][r] * columns[c][w]));
            let id = QuadId::new(&all[w / QUAD * QUAD + v / QUAD]);
            assert_near(id.get()[w % QUAD][v % QUAD], expected);
            assert_near(id.transposed().get()[v % QUAD][w % QUAD], expected);
        }
        for mask in (1..=u16::MAX).step_by(97) {
            let (mut some, mut sums, mut turned, mut whole) = Default::default();
            let transpose = from_fn(|c| from_fn(|r| square[r][c]));
            crate::rotate_transposed(&mut turned, mask, &transpose, [&rows, &columns]);
            crate::rotate_transposed(&mut whole, !0, &transpose, [&rows, &columns]);
            crate::rotate(&mut some, mask, &square, [&rows, &columns]);
            crate::fingerprints(&mut sums, &some, mask);
            for bit in (0..PANEL).filter(|bit| mask >> bit & 1 == 1) {
                assert_eq!((some[bit], sums[bit]), (all[bit], crate::fingerprint(all[bit].as_flattened())));
                assert_eq!(turned[bit], whole[bit]);
                pairs(QUAD).for_each(|(c, r)| assert_near(turned[bit][c][r], all[bit][c][r]));
            }
        }
    });
}

#[test]
fn an_exact_rotation_keeps_what_cancels() {
    for_each_family(|| {
        // The second differences of nearly equal entries, which plain sums would lose on the way.
        let square = from_fn(|c| from_fn(|r| 1.0 + f64::EPSILON * f64::from(r == 0 && c == 1)));
        let weights = from_fn(|r| [if r < PANEL / 2 { 0.1 } else { -0.1 }; PANEL]);
        let mut quads = [Quad::default(); PANEL];
        crate::rotate_exactly(&mut quads, &square, &weights, &weights);
        assert_near(quads[7][2][1] / f64::EPSILON, 0.01);
    });
}

#[test]
fn rotated_blocks_match_their_vectors_and_a_review_finds_a_wrong_entry() {
    for_each_family(|| {
        for mixed in [[true, true], [true, false], [false, true]] {
            let numbers = squares(32, 7);
            let (fours, given) =
                (numbers.as_chunks::<4>().0, numbers[16..].as_chunks().0.try_into().unwrap());
            let mixings: [&Mixing; 2] = [2, 3].map(|nth| fours[nth].as_chunks().0.try_into().unwrap());
            let bases = [0, 1].map(|side| BlockBasis {
                rotations: &fours[side],
                mixing: mixed[side].then_some(mixings[side]),
            });
            let (mut all, mut smooth) = ([Quad::default(); BLOCK_QUADS], [Quad::default(); PANEL]);
            crate::rotate_blocks((&mut all, crate::Chosen::ALL), given, bases);
            crate::rotate_blocks((&mut smooth, crate::Chosen::ALL), given, bases);
            assert!(all.iter().step_by(PANEL).eq(&smooth));
            for fast in [&all[..], &smooth] {
                let mut exact = fast.to_vec();
                crate::rotate_blocks_exactly(&mut exact, given, bases);
                let both = exact.as_flattened().as_flattened().iter().zip(fast.as_flattened().as_flattened());
                both.for_each(|(exact, fast)| assert_near(exact / 1e3, fast / 1e3));
            }
            for c in 0..4 {
                // The weights of the variables of one cell, and then their covariances with the other block.
                let mut weights = [BLANK; 4];
                (0..PANEL).for_each(|v| weights[c][v][v] = 1.0);
                bases[1].synthesize(&mut weights);
                let entry = |r: usize, i: usize, v| {
                    sum(64, |j| given[r][j / 16][j % 16][i] * weights[j / 16][j % 16][v])
                };
                let mut image = from_fn(|r| from_fn(|i| from_fn(|v| entry(r, i, v))));
                bases[0].analyse(&mut image);
                for (r, (i, v)) in (0..4).flat_map(|r| pairs(PANEL).map(move |pair| (r, pair))) {
                    let quad = all[(c * 4 + r) * PANEL + v / QUAD * QUAD + i / QUAD];
                    assert_near(quad[v % QUAD][i % QUAD] / 1e3, image[r][i][v] / 1e3);
                }
            }
            assert!(crate::review_blocks((&smooth, crate::Chosen::ALL), given, bases).gap < 1e-8);
            for rows in 1..=QUAD {
                let mut some = all.map(|_| [[f64::NAN; QUAD]; QUAD]);
                let chosen = crate::Chosen { rows, columns: 0x18a3 };
                crate::rotate_blocks((&mut some, chosen), given, bases);
                let is_chosen =
                    |nth: usize| chosen.columns >> (nth / 64 * 4 + nth / 4 % 4) & 1 == 1 && nth % 4 < rows;
                assert!((0..all.len()).all(|nth| (some[nth] == all[nth]) == is_chosen(nth)));
                assert!(crate::review_blocks((&some, chosen), given, bases).gap < 1e-8);
                for quad in (0..BLOCK_QUADS).filter(|&nth| is_chosen(nth)) {
                    let mut wrong = some;
                    wrong[quad].as_flattened_mut()[quad % 13] += 1e-6;
                    assert!(crate::review_blocks((&wrong, chosen), given, bases).gap > 9e-7);
                }
            }
            assert!(crate::review_blocks((&all, crate::Chosen::ALL), given, bases).gap < 1e-8);
            for quad in 0..BLOCK_QUADS {
                let mut wrong = all;
                wrong[quad].as_flattened_mut()[quad % 13] += 1e-6;
                assert!(crate::review_blocks((&wrong, crate::Chosen::ALL), given, bases).gap > 9e-7);
            }
        }
    });
}

#[test]
fn a_fingerprint_shows_any_flipped_bit_however_often_it_is_counted() {
    for (bit, count) in (0..64).flat_map(|bit| [1, 2, 256].map(|count| (bit, count))) {
        let flipped = f64::from_bits(0.3_f64.to_bits() ^ 1 << bit);
        assert_ne!(crate::fingerprint(&vec![0.3; count]), crate::fingerprint(&vec![flipped; count]));
    }
}

/// A positive definite matrix, whole and as rows of quads. Those above the diagonal are transposes.
fn matrix(panels: usize) -> (Dense, Vec<Vec<QuadId<'static>>>) {
    let order = panels * PANEL;
    let root = random(order, order, panels);
    let entry = |r, c| sum(order, |k| root.get(r, k) * root.get(c, k)) / order as f64 + f64::from(r == c);
    let (whole, mut rows) = (Dense::from_fn(order, order, entry), vec![Vec::new(); order / QUAD]);
    for (i, j) in pairs(order / QUAD).filter(|(i, j)| i >= j) {
        let quad = from_fn(|c| from_fn(|r| whole.get(i * QUAD + r, j * QUAD + c)));
        let id = QuadId::new(Box::leak(Box::new(quad)));
        rows[i].push(id);
        rows[j].extend((i > j).then_some(id.transposed()));
    }
    (whole, rows)
}

#[test]
fn a_row_times_a_sketch_matches_plain_sums() {
    for_each_family(|| {
        let ((whole, rows), weights) = (matrix(2), random(SKETCHES, 2 * PANEL, 5));
        let sketch: Vec<_> = (0..2 * PANEL).map(|c| Aligned(from_fn(|v| weights.get(v, c)))).collect();
        for (i, row) in rows.iter().enumerate() {
            let found = crate::row_times(row, &sketch, &[]);
            for (r, v) in (0..QUAD).flat_map(|r| (0..SKETCHES).map(move |v| (r, v))) {
                assert_near(found[r][v], sum(2 * PANEL, |c| whole.get(i * QUAD + r, c) * weights.get(v, c)));
            }
        }
    });
}

/// Entry `c` of row `r`, of panels that lie one after another.
fn entry(u: &[Square], r: usize, c: usize) -> f64 {
    u[r / PANEL * (u.len() / TARGET_PANELS) + c / PANEL][c % PANEL][r % PANEL]
}

#[test]
fn the_trace_of_a_form_matches_plain_sums() {
    for_each_family(|| {
        for panels in [1, 4, 9] {
            let ((whole, rows), u) = (matrix(panels), squares(TARGET_PANELS * panels, 6));
            let form = |t| {
                pairs(whole.rows()).map(|(r, c)| entry(&u, t, r) * whole.get(r, c) * entry(&u, t, c)).sum()
            };
            let trace = crate::trace_of_form(&u, &rows);
            assert_eq!(crate::unchecked_trace_of_form(&u, &rows), trace.value);
            assert_near(trace.value, sum(TARGET_PANELS * PANEL, form));
            assert_near(trace.again, trace.value);
            let read =
                positions(&whole).filter(|(r, c)| r / PANEL >= c / PANEL).map(|(r, c)| whole.get(r, c));
            assert_eq!(trace.fingerprint, crate::fingerprint(&read.collect::<Vec<_>>()));
        }
    });
}

#[test]
fn weights_times_vectors_match_plain_sums_both_ways() {
    for_each_family(|| {
        for panels in [1, 7, 13] {
            let (u, x, g) = (squares(TARGET_PANELS * panels, 8), squares(20, 9), squares(TARGET_PANELS, 10));
            let places: Vec<_> = (0..panels * PANEL / QUAD).map(|quad| quad * 7 % 80).collect();
            let at = |v: usize| places[v / QUAD] * QUAD + v % QUAD;
            let g: [Square; TARGET_PANELS] = g.try_into().unwrap();
            let (mut scattered, mut gathered) = (x.clone(), g);
            Weights::new(&u).scatter(&g, &places, &mut scattered);
            Weights::new(&u).gather(&x, &places, &mut gathered);
            let (g, x, mut expected) = (g.as_flattened(), x.as_flattened(), x.as_flattened().to_vec());
            for lane in 0..PANEL {
                (0..panels * PANEL)
                    .for_each(|v| expected[at(v)][lane] += sum(g.len(), |t| entry(&u, t, v) * g[t][lane]));
                (0..x.len()).for_each(|v| assert_near(scattered.as_flattened()[v][lane], expected[v][lane]));
                for (t, found) in gathered.as_flattened().iter().enumerate() {
                    assert_near(
                        found[lane],
                        g[t][lane] + sum(panels * PANEL, |v| entry(&u, t, v) * x[at(v)][lane]),
                    );
                }
            }
        }
    });
}

#[test]
fn the_norms_of_weights_match_plain_sums() {
    for_each_family(|| {
        let u = squares(TARGET_PANELS * 3, 11);
        for quads in [&[5][..], &[11, 0, 6, 7]] {
            let (norms, count) = (Weights::new(&u).norms(quads), quads.len() * QUAD);
            let weight = |t, v: usize| entry(&u, t, quads[v / QUAD] * QUAD + v % QUAD);
            for (t, &found) in norms.columns.as_flattened().iter().enumerate() {
                assert_near(found, sum(count, |v| weight(t, v).powi(2)));
            }
            let product = |(v, w)| sum(TARGET_PANELS * PANEL, |t| weight(t, v) * weight(t, w));
            assert_near(norms.gram, pairs(count).map(|pair| product(pair).powi(2)).sum());
        }
    });
}

#[test]
fn a_bordered_factor_gives_rows_of_the_inverse_factor_as_it_grows() {
    const TARGETS: usize = TARGET_PANELS * PANEL;
    for_each_family(|| {
        let ((centred, rows), mut bordered) = (matrix(TARGET_PANELS + 8), Bordered::new(8));
        let (totals, sill): (Vec<_>, _) = ((0..centred.rows()).map(|v| (v as f64).sin()).collect(), 0.7);
        let whole = Dense::from_fn(totals.len(), totals.len(), |r, c| {
            centred.get(r, c) + sill * totals[r] * totals[c]
        });
        let growths = [&[8][..], &[1, 2, 7, 8], &[3]];
        for (growth, precision) in
            growths.into_iter().flat_map(|it| [(it, Precision::F64), (it, Precision::F32)])
        {
            let slack = if precision == Precision::F64 { 1e-12 } else { 3e-6 };
            let is_near = |found: f64, expected: f64| (found - expected).abs() < slack;
            bordered.reset(precision);
            let (mut sketch, mut before) = (Sketch::default(), None);
            for panels in growth.iter().map(|predictors| TARGET_PANELS + predictors) {
                let (rows, totals) = (&rows[..panels * PANEL / QUAD], &totals[..panels * PANEL]);
                let matrix = Covariances { rows, totals, sill };
                bordered.extend(matrix).unwrap();
                let (order, mut u) = (panels * PANEL, vec![BLANK; TARGET_PANELS * panels]);
                bordered.weights(&mut u);
                let image =
                    Dense::from_fn(TARGETS, order, |t, c| sum(order, |r| entry(&u, t, r) * whole.get(r, c)));
                for (t, s) in pairs(TARGETS) {
                    assert!(is_near(sum(order, |c| image.get(t, c) * entry(&u, s, c)), f64::from(t == s)));
                    // Exactly, or the diagonal would not give the determinant.
                    assert!(s <= t || entry(&u, t, s) == 0.0);
                }
                assert!(positions(&image).all(|(t, c)| c < TARGETS || is_near(image.get(t, c), 0.0)));
                let of_sill = sum(TARGETS, |t| sill * sum(order, |r| entry(&u, t, r) * totals[r]).powi(2));
                assert_near(
                    crate::trace_of_form(&u, rows).value + of_sill,
                    sum(TARGETS, |t| sum(order, |c| image.get(t, c) * entry(&u, t, c))),
                );

                // Each residual is in one sum of the sketch, whose gains add up to about what was gained.
                bordered.sketch(matrix, &mut sketch);
                assert_near(sketch.sills[5], sill * sum(order, |v| totals[v] * sketch.weights[v].0[5]));
                for t in 0..TARGETS {
                    let share = |v| sum(order, |c| image.get(t, c) * sketch.weights[c].0[v]).powi(2);
                    assert!(is_near(sum(SKETCHES, share) / 4.0, 0.25));
                }
                let logdet = sum(TARGETS, |t| -2.0 * entry(&u, t, t).ln());
                if let Some((order, was)) = before.replace((order, logdet)) {
                    let ratio = sketch.gains[order..].iter().sum::<f64>() / (was - logdet);
                    assert!((0.7..1.6).contains(&ratio), "{ratio}");
                }
            }
        }
    });
}

#[test]
#[should_panic(expected = "too short")]
fn a_step_that_overflows_cannot_pass_the_bounds_check() {
    crate::add_products(&mut { BLANK }, &[BLANK; 3], &[BLANK], usize::MAX / 2 + 1);
}

#[test]
fn a_bordered_factor_refuses_what_is_not_positive_definite() {
    for_each_family(|| {
        for (quad, bad) in [(0, -1.0), (11, f64::NAN), (12, 0.0), (19, f64::NAN)] {
            let (_, mut rows) = matrix(TARGET_PANELS + 2);
            rows[quad][quad] = QuadId::new(Box::leak(Box::new([[bad; QUAD]; QUAD])));
            for precision in [Precision::F64, Precision::F32] {
                let mut bordered = Bordered::new(2);
                bordered.reset(precision);
                assert!(bordered.extend(Covariances { rows: &rows, totals: &[0.0; 80], sill: 0.0 }).is_err());
            }
        }
    });
}

#[test]
fn the_inverse_between_two_blocks_matches_products_of_weights_on_the_sites() {
    for_each_family(|| {
        let quads = [37, 0, 5, 6, 16, 28, 15, 32, 3, 20, 46, 9];
        let (weights, rotations, mixing) = (squares(9, 1), squares(12, 2), squares(4, 3));
        let (sorted, mixing) =
            (SortedWeights::new(&quads, &weights), [[mixing[0], mixing[1]], [mixing[2], mixing[3]]]);
        let places = Vec::from_iter(sorted.quads().iter().map(|quad| *quad as u16 / 16));
        let mut sums: [InverseBlock; 3] = Default::default();
        for mixed in 0..8 {
            let bases: [_; 3] = from_fn(|block| BlockBasis {
                rotations: &rotations.as_chunks().0[block],
                mixing: (mixed >> block & 1 == 1).then_some(&mixing),
            });
            let mut on_sites = [[[BLANK; 4]; 3]; TARGET_PANELS];
            for (panel, weights) in on_sites.iter_mut().zip(weights.chunks(3)) {
                let variables = panel.as_flattened_mut().as_flattened_mut().as_chunks_mut::<QUAD>().0;
                quads
                    .iter()
                    .zip(weights.as_flattened().as_chunks().0)
                    .for_each(|(&quad, its)| variables[quad as usize] = *its);
                bases.iter().zip(panel).for_each(|(basis, cells)| basis.synthesize(cells));
            }
            for earlier in 0..3 {
                sorted.add_products([earlier, 2], &places, &mut sums);
                for later in earlier..3 {
                    let mut found = [[BLANK; 4]; 4];
                    sums[later]
                        .drain([bases[later], bases[earlier]], &mut |[r, c], square| found[r][c] = *square);
                    for (i, j) in pairs(4 * PANEL) {
                        let weight = |t: usize, block: usize, site: usize| {
                            on_sites[t / PANEL][block][site / PANEL][site % PANEL][t % PANEL]
                        };
                        let expected =
                            sum(TARGET_PANELS * PANEL, |t| weight(t, later, i) * weight(t, earlier, j));
                        assert_near(found[i / PANEL][j / PANEL][i % PANEL][j % PANEL], expected);
                    }
                }
            }
        }
    });
}
