//! The lines of `cholla status` that say what the cluster can lose.

use api::CanLose;

use super::output::count;

/// With no zones given, every host with the last copy of a dataset is vital, and there may be hundreds.
const MOST_NAMED: usize = 5;

pub fn describe(can_lose: &CanLose) -> String {
    let &CanLose { nodes, neighbours, zones, ref vital_zones, unreadable_datasets, voters_are_moving } =
        can_lose;
    let mut text = match nodes {
        0 => "Right now it can lose no node".to_owned(),
        _ => format!("Right now it can lose any {}", count(nodes, "node")),
    };
    if neighbours > nodes {
        text += &format!(", or any {neighbours} with neighbouring addresses");
    }
    if zones > 0 {
        text += &format!(", or any {}", count(zones, "zone"));
    } else if nodes > 0 {
        text +=
            &format!(", but not the zone {}", vital_zones[..vital_zones.len().min(MOST_NAMED)].join(" or "));
        if vital_zones.len() > MOST_NAMED {
            text += &format!(" or {}", count((vital_zones.len() - MOST_NAMED) as u64, "other"));
        }
    }
    text += if voters_are_moving { ". Its voters are being moved." } else { "." };
    if unreadable_datasets > 0 {
        let datasets = count(unreadable_datasets, "dataset");
        text += &format!(
            "\nNo living node has a sound copy of {datasets}: bring a holder back, or upload again."
        );
    }
    text
}
