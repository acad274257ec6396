//! Measuring parts of the log-likelihood again with precise entries, where the worst case of rounding will not do.
//!
//! These classes come after the check's total, which says [which parts](Parts) are wanted. Usually none are, and then
//! each tile ends at its first step, with no arithmetic. See `journal/decisions/rounding.md`.

mod entry_errors;
mod forms;

use check::{Parts, Remeasured, Sums};
use graph::Summary;
use graph::class::{Plan, Ran, announce};

pub use self::entry_errors::{EntryErrors, Exactly};
pub use self::forms::Forms;

/// Plans the first step of a tile that measures this `part`. That step's input is the total.
pub fn if_wanted<T>(part: Parts, total: &Summary) -> Plan<T> {
    match total.sums() {
        Some(sums) if sums.remeasured.parts.has(part) => Plan::Skip,
        _ => Plan::Conclude(Summary::Nothing),
    }
}

/// Finishes such a tile.
pub fn report(remeasured: Remeasured) -> Ran {
    announce(Summary::of_sums(Sums { remeasured, ..Sums::default() }))
}
