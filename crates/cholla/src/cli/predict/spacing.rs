//! Whether the least gap between the data's times is the spacing that a period should have.

use itertools::{Itertools, izip};

use super::lattice::{Lattice, distinct};

/// In days.
const MONTH: f64 = 365.25 / 12.0;
/// Among more times than this, the calendar's months and years show that they are uneven.
const FEW: usize = 5;

/// Why it may not be, for rows with these `times` at sites `x` and `y`.
pub fn doubt([x, y, times]: [&[f64]; 3], are_dates: bool) -> Option<&'static str> {
    let own = distinct(times);
    let lattice = Lattice::through(&own)?;
    let is_unit = (lattice.step - 1.0).abs() < 1e-6;
    let has_most = 5 * own.len() >= 3 * lattice.count;
    if is_unit && are_dates && has_most {
        return None;
    }
    let single_steps =
        own.iter().tuple_windows().filter(|&(&a, &b)| lattice.index(b) - lattice.index(a) == 1);
    let is_sparse = !has_most && 3 * single_steps.count() < 2 * (own.len() - 1);
    let rows = izip!(x, y, times).map(|(x, y, &time)| ([x.to_bits(), y.to_bits()], lattice.index(time)));
    let at_one_site = rows.sorted_unstable().dedup().tuple_windows().filter(|(a, b)| a.0 == b.0);
    let gaps = at_one_site.map(|(a, b)| b.1 - a.1).counts();
    let is_a_network = 2 * gaps.values().sum::<usize>() >= times.len();
    if is_a_network {
        let is_rare = gaps.values().any(|&count| count > 4 * gaps.get(&1).unwrap_or(&0));
        is_rare.then_some("the sites are measured less often than the data's closest times are apart")
    } else {
        (is_sparse && !is_unit).then_some("few of the data's times are as close as the closest")
    }
}

/// Whether some evenly spaced dates may be so only by the chance of their months, as July, August and September are.
pub fn may_be_months(own: &[f64]) -> bool {
    let is_of_months = |step: f64| step > 27.0 && (step - MONTH * (step / MONTH).round()).abs() < 2.5;
    own.len() <= FEW && Lattice::through(own).is_some_and(|it| is_of_months(it.step))
}
