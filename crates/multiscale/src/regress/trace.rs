//! The trace of a block's regressions, from their weights and the matrix alone, so that the factorization is not trusted.
//!
//! A variable's *total* is the sum of its weights on the sites. With `m` the totals, the matrix is `A + sill m m'`, where
//! `A` is centred. The two terms are summed apart, so that the sill's large entries never have to cancel in floating point
//! (Lemma 28).

use check::SumRounding;
use tile::{Covariances, PANEL, QUAD, QuadId, Square, TARGET_PANELS, Trace, dot};

use super::nearby::{Member, Nearby};
use super::regression::TARGETS;

const ROUNDOFF: f64 = f64::EPSILON / 2.0;

/// One number for each regression of a block.
type Columns = [f64; TARGET_PANELS * PANEL];

/// The `members` are the targets, then the block's own smooth quads, and then the other predictors.
pub(super) fn of_block(
    nearby: &Nearby,
    members: &[Member],
    Covariances { rows, totals, sill }: Covariances,
    weights: &[Square],
) -> (Trace, SumRounding) {
    let mut trace = tile::trace_of_form(weights, rows);
    let [deviations, couplings] = bounds_on_entries(nearby, rows, totals);

    let sums = weighted(weights, totals, |term| term);
    // The second sum reads the totals from the basis itself, so that a fault in their copies shows.
    let fresh: Vec<_> = members.iter().flat_map(|&member| nearby.totals(member)).collect();
    let again = weighted(weights, &fresh, |term| term);
    trace.value += sill * dot(&sums, &sums);
    trace.again += sill * dot(&again, &again);

    let [totals, deviations, couplings] =
        [totals, &deviations, &couplings].map(|it| weighted(weights, it, f64::abs));
    let (in_form, in_sum) =
        ((trace.roundings + 1) as f64 * ROUNDOFF, (members.len() * QUAD + sums.len() + 4) as f64 * ROUNDOFF);
    let mut rounding = SumRounding::default();
    for (sum, total, deviation, coupling) in itertools::izip!(sums, totals, deviations, couplings) {
        let slip = in_sum * total;
        rounding.centred += in_form * (deviation * deviation + 2.0 * total * coupling);
        rounding.totals += sill * slip * (2.0 * sum.abs() + slip);
        rounding.plain += in_form * (deviation + sill.sqrt() * total).powi(2);
    }
    (trace, rounding)
}

/// Returns `s` and `g`, such that no entry of the centred matrix is larger than `s_i s_j + |m_i| g_j + g_i |m_j|`.
///
/// Subtract from each variable its total times the block's first smooth variable, divided by that variable's total. What is
/// left has covariances in which the sill cancels, and standard deviations of at most `s`.
fn bounds_on_entries(nearby: &Nearby, rows: &[Vec<QuadId>], totals: &[f64]) -> [Vec<f64>; 2] {
    let of_mean = totals[TARGETS * QUAD].abs();
    let with_mean = |nth: usize| {
        let id = if nth < TARGETS { rows[TARGETS][nth].transposed() } else { rows[nth][TARGETS] };
        id.get()[0].map(|entry| entry.abs() / of_mean)
    };
    // If that total is small, as in a block of padding, nothing is subtracted.
    let has_mean = of_mean > 0.5;
    let own = if has_mean { with_mean(TARGETS)[0] / of_mean } else { nearby.sill() };
    let (mut deviations, mut couplings) =
        (Vec::with_capacity(totals.len()), Vec::with_capacity(totals.len()));
    for (nth, (row, totals)) in rows.iter().zip(totals.chunks(QUAD)).enumerate() {
        let across = if has_mean { with_mean(nth) } else { [0.0; QUAD] };
        for (variance, across, total) in itertools::izip!(row[nth].diagonal(), across, totals) {
            let coupling = across + total.abs() * own / 2.0;
            deviations.push((variance.abs() + 2.0 * total.abs() * coupling).sqrt());
            couplings.push(coupling);
        }
    }
    [deviations, couplings]
}

/// For each regression, the sum of `term(weight * number)` over the variables.
pub(crate) fn weighted(weights: &[Square], numbers: &[f64], term: impl Fn(f64) -> f64) -> Columns {
    let mut sums = [0.0; TARGET_PANELS * PANEL];
    tile::vectorized(
        #[inline(always)]
        || {
            for (sums, panel) in
                sums.as_chunks_mut::<PANEL>().0.iter_mut().zip(weights.as_flattened().chunks(numbers.len()))
            {
                let mut lanes = [0.0; PANEL];
                for (weights, number) in panel.iter().zip(numbers) {
                    for lane in 0..PANEL {
                        lanes[lane] += term(weights[lane] * number);
                    }
                }
                *sums = lanes;
            }
        },
    );
    sums
}
