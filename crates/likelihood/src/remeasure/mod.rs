//! Measuring parts of the log-likelihood again with precise entries, where the worst case of rounding will not do.
//!
//! These classes come after the check's total, which says [which parts](Parts) are wanted. Usually none are, and then
//! each tile ends at its first step, with no arithmetic. See `journal/rounding.md`.

mod entry_errors;
mod forms;

pub(crate) use self::entry_errors::{EntryErrors, Exactly};
pub(crate) use self::forms::Forms;
use crate::check::{Parts, Remeasured, Sums};
use crate::graph::Summary;
use crate::graph::class::{Plan, Ran, announce};

/// Plans the first step of a tile that measures this `part`. That step's input is the total.
pub(crate) fn if_wanted<T>(part: Parts, total: &Summary) -> Plan<T> {
    match total.sums() {
        Some(sums) if sums.remeasured.parts.has(part) => Plan::Skip,
        _ => Plan::Conclude(Summary::Nothing),
    }
}

/// Finishes such a tile.
pub(crate) fn report(remeasured: Remeasured) -> Ran {
    announce(Summary::of_sums(Sums { remeasured, ..Sums::default() }))
}
