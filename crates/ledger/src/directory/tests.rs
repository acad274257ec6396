use super::*;
use crate::raft::Vote;

fn entry(index: u64) -> LogId {
    LogId::new(Vote::new(1, ([127, 0, 0, 1], 0).into()).leader_id, index)
}

fn recovered(lineage: Lineage, kept: u64) -> Lineage {
    lineage.recovered(Some(entry(kept)), 0).beginning_at(kept + 1)
}

#[test]
fn no_number_of_recoveries_hides_an_entry_that_one_of_them_lacked() {
    let mut all = vec![Lineage::new(ClusterId(1))];
    (1..9).for_each(|count| all.push(recovered(all[count - 1], 10 * count as u64)));
    for (old, survivor) in all.iter().enumerate() {
        for (missed, &later) in (1..).zip(&all[old + 1..]) {
            let kept = 10 * (old as u64 + 1);
            assert!(survivor.is_cut_short_by(later, entry(kept + 1)));
            assert_eq!(survivor.is_cut_short_by(later, entry(kept)), old > 0 && missed > 4);
        }
    }
}

/// A survivor's log: its lineage, its last index, and its results, each named by the lineage and index that logged it.
type Log = (Lineage, u64, Vec<(Lineage, u64)>);

/// The logs of a history in which up to two more results were saved.
fn grown(lineage: Lineage, results: &[(Lineage, u64)]) -> [Log; 3] {
    let first = lineage.first_index;
    [0, 1, 2].map(|more| {
        let own = (first + 1..=first + more).map(|index| (lineage, index));
        (lineage, first + more, results.iter().copied().chain(own).collect())
    })
}

fn try_every_recovery(logs: &[Log], now: Stamp) {
    for (lineage, last, results) in logs {
        let new = match *last == lineage.first_index {
            true => lineage.recovered_again(Some(entry(*last)), now),
            false => lineage.recovered(Some(entry(*last)), now),
        };
        let new = new.beginning_at(last + 1);
        for (old, old_last, old_results) in logs {
            assert!(*old < new, "{new:?} gives way to {old:?}");
            let objects = old.is_cut_short_by(new, entry(*old_last));
            assert_eq!(objects, !results.starts_with(old_results), "{old:?} at {old_last}, and {new:?}");
        }
        if now < 5 {
            try_every_recovery(&[logs, &grown(new, results)].concat(), now + 1);
        }
    }
}

/// Five recoveries in a row, each from any log of any earlier history.
#[test]
fn the_last_recovery_wins_and_just_those_logs_object_that_have_a_result_which_it_lacks() {
    try_every_recovery(&grown(Lineage::new(ClusterId(1)), &[]), 1);
}
