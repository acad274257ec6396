//! What befalls a cluster. A seed chooses the scene, and then its sizes, victims, orders and pauses.
//!
//! Faults at random seldom line up so as to need the gate or an objection, so most scenes are aimed at one rule. Each stays
//! within what `docs/promises.md` and `docs/operations.md` promise, and the cluster is [healed](World::heal) after it.

mod disks;
mod faults;
mod recoveries;

use crate::world::World;

type Scene = (&'static str, fn(&mut World));

macro_rules! scenes {
    ($($module:ident::$scene:ident,)*) => { [$((stringify!($scene), $module::$scene)),*] };
}

const SCENES: [Scene; 29] = scenes![
    faults::random_faults,
    faults::random_faults,
    faults::random_faults,
    faults::move_amid_a_start,
    faults::deaf_leader,
    faults::stale_disk,
    faults::two_bad_disks,
    faults::two_voters_and_a_wipe,
    faults::one_of_two_moves,
    faults::unheard_return,
    faults::moved_voter_counts_twice,
    faults::closed_port,
    faults::move_during_a_stop,
    faults::lost_minority,
    faults::suspended_voters,
    faults::rollout,
    recoveries::restore,
    recoveries::lost_majority,
    recoveries::recovery_from_a_short_log,
    recoveries::rival_recoveries,
    recoveries::needless_recovery,
    recoveries::lost_recovery,
    recoveries::refused_recovery_of_a_working_cluster,
    recoveries::stop_at_the_advice,
    disks::failed_syncs,
    disks::tables_on_bad_disks,
    disks::older_ledgers,
    disks::copied_folders,
    disks::late_copies,
];

pub fn of(seed: u64) -> Scene {
    SCENES[seed as usize % SCENES.len()]
}
