//! Ties each target's draws to those of the targets close to it, whichever group they are in. See `journal/bugs/seams-in-draws.md`.
//!
//! A simulated error carries the excess of its group's regression. That is small beside a variance, but not beside the
//! difference of two close targets. So the targets are taken from coarse to fine. A group gives only a target's
//! *innovation*: its error, less the kriging of that from the errors at a few earlier targets, all by the group's own
//! regression. The true errors of those are put back once all groups are done. Within one group that changes nothing.

use covariance::{Covariance, SmallFactor};
use geometry::{Half, Sites};
use graph::{Allowance, Failure};
use itertools::{Itertools, izip};
use tile::{Original, PANEL, Strided, add_matrix_product};

use super::Mapping;
use super::regression::Regression;

/// A target is tied to at most this many others.
pub(super) const TIES: usize = 12;
const _: () = assert!(TIES < PANEL, "a target and its ties make one panel");
/// It is not tied to one whose error differs from its own by more than this share of its variance. The regression was not
/// made for that one.
const CLOSE: f64 = 0.5;
/// The ridge that keeps the weights small, as a share of the least such difference.
const RIDGE: f64 = 0.01;
/// So many targets are tied at once, which bounds the memory for those that they are tied to.
const AT_ONCE: usize = 128;

/// An earlier target, and its weight.
pub(super) type Tie = (u32, f64);

/// The ties of each target of a group. The weights of its `regression` become those of their innovations.
pub(super) fn tie(
    mapping: &Mapping,
    memory: &Allowance,
    part: Half,
    regression: &mut Regression,
) -> Result<Vec<Vec<Tie>>, Failure> {
    let (covariance, sites) = (&*mapping.setup.covariance, &*mapping.targets.sites);
    if part.count() == sites.len() {
        return Ok(vec![Vec::new(); part.count()]);
    }
    let Regression { predictors, weights, errors, .. } = regression;
    let (count, mut all) = (predictors.count(), Vec::with_capacity(part.count()));
    memory.check_for((size_of::<f64>() * count * count) as u64)?;
    let mut factor = predictors.among(covariance);
    factor.cholesky().map_err(|_| Failure::Unpredictable)?;
    let factor = Original::from(factor);
    for targets in &part.range().map(|target| target as u32).chunks(AT_ONCE) {
        let with_earlier =
            |it| [it].into_iter().chain(mapping.sequence().before(it).take(TIES)).collect_vec();
        let families = targets.map(with_earlier).collect_vec();
        let members = families.iter().flatten().copied().sorted_unstable().dedup().collect_vec();
        memory.check_for((size_of::<f64>() * count * members.len()) as u64)?;
        let mut white = predictors.with(covariance, (&sites.select(&members), Half::whole(members.len())));
        white.solve_transposed(factor.whole());
        let panels = white.panels().collect_vec();
        for family in families {
            // A row for each predictor, and a column for each of the family.
            let mut own = vec![[0.0; PANEL]; count];
            for (lane, member) in family.iter().enumerate() {
                let place = members.partition_point(|it| it < member);
                izip!(&mut own, panels[place / PANEL]).for_each(|(to, from)| to[lane] = from[place % PANEL]);
            }
            let (target, sites) = (all.len(), sites.select(&family));
            let ties = krige(covariance, &sites, own.as_flattened(), errors[target].rounding);
            for (c, row) in own.iter().enumerate() {
                weights.set(target, c, ties.iter().fold(row[0], |sum, &(nth, by)| sum - by * row[nth]));
            }
            all.push(ties.into_iter().map(|(nth, weight)| (family[nth], weight)).collect());
        }
    }
    weights.solve(factor.whole());
    Ok(all)
}

/// The weights that predict the error at the first of some `sites` from those at the others, for those that are close.
/// Each site has a column of a panel with its `white` covariances with the predictors. The first one's variance has this `rounding`.
fn krige(covariance: &Covariance, sites: &Sites, white: &[f64], rounding: f64) -> Vec<(usize, f64)> {
    let (all, mut prior) = (0..sites.len(), vec![[0.0; PANEL]; sites.len()]);
    covariance.panels_between((sites, all.clone()), (sites, all))(0, &mut prior);
    let mut explained = [0.0; PANEL * PANEL];
    add_matrix_product(&mut explained, Strided::by_rows(white, PANEL).transposed(), white, PANEL);
    let between = |a: usize, b: usize| prior[a][b] - explained[a * PANEL + b];
    let variance = between(0, 0);
    let differences = (1..sites.len()).map(|it| (it, variance + between(it, it) - 2.0 * between(it, 0)));
    let (close, differences): (Vec<_>, Vec<_>) = differences.filter(|it| it.1 < CLOSE * variance).unzip();
    let ridge = RIDGE * differences.into_iter().fold(variance, f64::min).max(0.0) + rounding;
    let entry = |r, c| between(close[r], close[c]) + if r == c { ridge } else { 0.0 };
    let Some(factor) = SmallFactor::new(close.len(), close.len(), entry) else { return Vec::new() };
    let weights = factor.solve(close.iter().map(|&it| between(it, 0)).collect());
    close.into_iter().zip(weights).collect()
}
