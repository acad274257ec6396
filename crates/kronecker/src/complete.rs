//! `U`, the inverse factor of the complete panel: in each mode, a regression of each block on its window (Lemma 55).

use check::{ModeSums, Sums};
use graph::Failure;
use itertools::Itertools;
use tile::rows::{Rows, add, dot};
use tile::{Original, Twofold};

use crate::ROUNDOFF;
use crate::columns::{Block, Columns, Regression};
use crate::entries::{Accuracy, Maker, Piece, of_mode, variables};
use crate::ground::Ground;
use crate::modes::InSpace;
use crate::windows::Window;

/// One region's part of it.
pub struct Complete {
    pub columns: Columns,
    pub sums: Sums,
    /// Of `U'DU`, for each derivative `D`.
    pub traces: Vec<f64>,
}

/// A window's correlations from each of two makers, which must agree.
pub fn made_twice(makers: &mut [Maker; 2], pieces: &[Piece]) -> [Rows; 2] {
    makers.each_mut().map(|maker| maker.among(pieces))
}

/// After their last use.
pub fn compare([first, second]: &[Rows; 2]) -> Result<(), Failure> {
    if first.entries() == second.entries() { Ok(()) } else { Err(Failure::Damaged) }
}

impl Complete {
    pub fn new(ground: &Ground, makers: &mut [Maker; 2], windows: &[Window]) -> Result<Self, Failure> {
        let Ground { cells, modes, .. } = ground;
        let (mut blocks, mut sums, mut found) = (Vec::new(), Sums::default(), ModeSums::default());
        let mut slopes =
            ground.slopes.iter().map(|(in_space, it)| (*in_space, it.maker(), 0.0)).collect_vec();
        // In each mode, the forms with the identity and with the correlation.
        let mut forms = vec![[0.0; 2]; modes.values.len()];
        for Window { block, pieces, .. } in windows {
            let (both, accuracy) = (made_twice(makers, pieces), ground.correlations[0].accuracy(pieces));
            let (correlations, own, mut layers) = (&both[0], cells.size(*block), Vec::new());
            let order = correlations.width();
            let mut weighted = Rows::zeros(order * usize::from(!slopes.is_empty()), order);
            for (&value, forms) in modes.values.iter().zip(&mut forms) {
                geometry::checkpoint();
                let mut factor = of_mode(correlations, value);
                factor.cholesky().map_err(|_| Failure::Crowded)?;
                let (regression, pivots) = Regression::new(Original::verbatim(factor).whole(), own);
                let (of_field, rounding) = regression.trace(correlations);
                let of_noise: Twofold =
                    (0..order).map(|row| dot(&regression.0[row], &regression.0[row])).sum();
                let (share, of_logarithms) = regression.share(of_field * value + of_noise);
                sums.log_pivots += share;
                found.witnesses += (share - pivots).hi.abs();
                found.rounding += value * (rounding + of_entries(&regression, &accuracy))
                    + (cells.skew + own as f64 * ROUNDOFF) * of_noise.hi
                    + of_logarithms;
                add(forms, 1.0, &[of_noise.hi, of_field.hi]);
                if !slopes.is_empty() {
                    let mut rows = regression.0.transposed();
                    tile::rows::scale(rows.entries_mut(), value.sqrt());
                    weighted.add_gram(1.0, &rows);
                }
                layers.push(regression.in_single());
                sums.flops.f64 += (order * order * (order / 3 + 3 * own)) as u64;
            }
            compare(&both)?;
            slopes.iter_mut().for_each(|(_, maker, trace)| *trace += weighted.inner(&maker.among(pieces)));
            blocks.push(Block { rows: variables(cells, pieces), layers });
        }
        let of_part = |(in_space, in_modes): &(InSpace, Rows)| {
            let with =
                |nth: usize| forms.iter().enumerate().map(|(mode, it)| in_modes[mode][mode] * it[nth]).sum();
            match slopes.iter().find(|it| it.0 == *in_space) {
                Some(slope) => slope.2,
                None => with(usize::from(*in_space == InSpace::Correlation)),
            }
        };
        let traces = ground.derivatives.iter().map(|parts| parts.iter().map(of_part).sum()).collect();
        let columns = Columns::new(blocks);
        Ok(Self {
            sums: Sums { modes: Some(found.into()), checksum: columns.checksum, ..sums },
            columns,
            traces,
        })
    }
}

/// Bounds what the errors of the entries, and of their products with the columns, do to a trace.
fn of_entries(regression: &Regression, Accuracy { masses, errors }: &Accuracy) -> f64 {
    let [mut plain, mut erring] = [0, 1].map(|_| vec![0.0; regression.0.width()]);
    for (row, (mass, error)) in masses.iter().zip(errors).enumerate() {
        for (plain, erring, weight) in itertools::izip!(&mut plain, &mut erring, &regression.0[row]) {
            *plain += mass * weight.abs();
            *erring += error * mass * weight.abs();
        }
    }
    2.0 * dot(&plain, &erring) + regression.roundings() * dot(&plain, &plain)
}
