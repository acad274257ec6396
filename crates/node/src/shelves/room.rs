//! How much a fit's precedents may take. That changes bits, so it depends on the cluster's members, and not on their load.

use std::time::{Duration, Instant};

use ledger::{Demand, Fit, Submission};

use super::Shelves;
use crate::records;

/// A member may hold this many times its share of the sheets, since it has copies too, and some sites take more than others.
const UNEVENNESS: f64 = 1.5;
/// However much memory a member has. So a large dataset on few nodes has no precedents, which would take several times its runs' memory.
const MOST_ON_A_MEMBER: u64 = 3 << 29;
/// The members' memories are read this seldom, since the fit's gang waits meanwhile.
const BETWEEN_READS: Duration = Duration::from_secs(30);

impl Shelves {
    /// The same `submission`, with room for precedents if it is its fit's only point.
    pub async fn with_room(&self, fit: &Fit, submission: Submission) -> Result<Submission, ledger::Error> {
        let attempt = (fit.submitted == fit.settled).then(|| records::attempt(&submission.attempt)).flatten();
        let Some(attempt) = attempt.filter(|it| it.may_have_precedents(fit.n)) else { return Ok(submission) };
        let known = self.memories.lock().clone().filter(|(read, _)| read.elapsed() < BETWEEN_READS);
        let (read, memories) = match known {
            Some(known) => known,
            None => self.ledger.memories(fit.id).await.map(|[_, all]| (Instant::now(), all))?,
        };
        let bytes = room(memories.clone(), &submission.demand, submission.nodes);
        *self.memories.lock() = Some((read, memories));
        let attempt = records::enclose(attempt.with_room_for_precedents(fit.n, bytes));
        Ok(Submission { attempt, ..submission })
    }
}

/// What the gang that an idle cluster would give to this `demand` can spare, in all.
fn room(mut memories: Vec<u64>, demand: &Demand, forced: Option<usize>) -> u64 {
    memories.sort_unstable_by(|a, b| b.cmp(a));
    memories.truncate(forced.unwrap_or(demand.useful_nodes));
    let Some(least) = memories.last() else { return 0 };
    let spare = least.saturating_sub(ledger::footprint(demand, memories.len())) as f64 / UNEVENNESS;
    (spare as u64).min(MOST_ON_A_MEMBER) * memories.len() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gang_spares_what_its_runs_leave_on_its_smallest_member_but_never_much_on_one() {
        let demand = Demand { bytes: 8 << 30, useful_nodes: 16, ..Demand::default() };
        assert_eq!(room(vec![1 << 40], &demand, None), MOST_ON_A_MEMBER);
        assert_eq!(room(vec![1 << 40; 99], &demand, Some(2)), 2 * MOST_ON_A_MEMBER);
        assert_eq!(room(vec![2 << 30; 4], &demand, None), 0);
        assert!((4 << 30..5 << 30).contains(&room(vec![1 << 30; 99], &demand, None)));
    }
}
