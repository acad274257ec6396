//! Disks that fail, and power that goes, between any two calls.

use rand::{random, random_range};

use crate::disk::Fault;
use crate::tables::tables;
use crate::world::{Clearing, World, any, shuffled};

/// Syncs fail on some voters, which go on. Later all machines lose their caches.
pub fn failed_syncs(world: &mut World) {
    world.found(any(&[3, 3, 5]));
    for _ in 0..random_range(2..5) {
        let nodes = shuffled(&world.members);
        for &node in &nodes[..random_range(1..=nodes.len())] {
            world.plant(
                node,
                any(&[Fault::FailedSync, Fault::FailedSync, Fault::FailedCall, Fault::Halt]),
                12,
            );
        }
        world.pass(random_range(4000..9000));
        if random() {
            world.heal();
        }
        world.cut_the_power(&nodes);
        world.heal();
    }
}

/// Tables come and go while disks fail. No acknowledged one may lack a copy, and in the end no deleted one may have any.
pub fn tables_on_bad_disks(world: &mut World) {
    world.keeps_files = true;
    world.found(any(&[3, 3, 4]));
    for _ in 0..random_range(4..12) {
        let nodes = shuffled(&world.members);
        let some = &nodes[..random_range(1..=nodes.len())];
        let fault = any(&[Fault::FailedSync, Fault::FailedCall, Fault::ReadOnly, Fault::Halt, Fault::Halt]);
        if rand::random_ratio(1, 3) {
            some.iter().for_each(|&node| world.plant(node, fault, 80));
        } else {
            some.iter().for_each(|&node| world.plant_among_the_datasets(node, fault, 20));
        }
        world.linger(5000);
        if rand::random_ratio(1, 3) {
            world.cut_the_power(&nodes);
        }
        world.expect_copies();
        world.heal();
        // A folder without files has no note, so its next file is a special case.
        if rand::random_ratio(1, 3) {
            world.delete_all_tables();
            world.restart(&nodes);
            tables().kept.clear();
            tables().is_idle = false;
        }
    }
    world.plant_among_the_datasets(any(&world.members), Fault::ReadOnly, 1);
    world.delete_all_tables();
    world.cut_the_power(&world.members.clone());
    // An upload may have been acknowledged after its dataset was listed and deleted.
    tables().kept.clear();
    world.heal();
    world.delete_all_tables();
    world.expect_nothing_set_aside();
}

/// A copy reaches a node just before its table is deleted, or long after. The power goes before the node's next sweep.
pub fn late_copies(world: &mut World) {
    (world.keeps_files, tables().is_idle) = (true, true);
    world.found(any(&[3, 4]));
    for table in 0..4 {
        world.upload(table);
        world.linger(2000);
        let (node, is_early) = (any(&world.members), rand::random_ratio(1, 3));
        if is_early {
            world.keep_a_spare_copy(node, table);
        }
        world.delete_a_table(table);
        if !is_early {
            world.linger(2000);
            world.keep_a_spare_copy(node, table);
        }
        world.linger(500);
        world.cut_the_power(&[node]);
        world.heal();
    }
    world.delete_all_tables();
    world.expect_nothing_set_aside();
}

/// The power goes just as a table is acknowledged, and all voters get ledgers from before that. Those know the table only as
/// another owner's, who deletes it. Disks may fail while it is being set aside.
pub fn older_ledgers(world: &mut World) {
    const TABLE: u32 = 0;
    (world.keeps_files, tables().is_idle) = (true, true);
    world.found(3);
    let nodes = world.members.clone();
    if random() {
        world.upload(TABLE);
        world.linger(5000);
    }
    let older = Vec::from_iter(nodes.iter().map(|&node| world.copy_file(node)));
    world.upload(TABLE);
    world.cut_the_power(&nodes);
    nodes.iter().zip(&older).for_each(|(&node, file)| world.roll_back(node, file, true));
    tables().kept.clear();
    for _ in 0..random_range(0..4) {
        world.start(&nodes);
        world.linger(100);
        let fault = any(&[Fault::FailedCall, Fault::ReadOnly, Fault::Halt]);
        nodes.iter().for_each(|&node| world.plant_among_the_datasets(node, fault, 12));
        world.linger(6000);
        world.cut_the_power(&nodes);
    }
    world.heal();
    world.delete_all_tables();
    world.cut_the_power(&nodes);
    world.expect_set_aside(TABLE);
}

/// Nodes are moved by copying their folders, one at a time, which must set nothing aside. Then all get older folders, which
/// know a table only as another owner's. Some start only after the others have been restarted.
pub fn copied_folders(world: &mut World) {
    const TABLE: u32 = 0;
    (world.keeps_files, tables().is_idle) = (true, true);
    world.found(any(&[3, 4, 6]));
    let nodes = world.members.clone();
    world.upload(TABLE);
    for node in shuffled(&nodes) {
        world.pass(5000);
        world.kill(&if random() { vec![node] } else { nodes.clone() });
        let folder = world.copy_folder(node);
        world.put_back(node, &folder, Clearing::All);
        world.heal();
    }
    world.pass(5000);
    world.expect_nothing_set_aside();

    let older = Vec::from_iter(nodes.iter().map(|&node| world.copy_folder(node)));
    world.upload(TABLE);
    world.kill(&nodes);
    let clearing = any(&[Clearing::Nothing, Clearing::Datasets, Clearing::All]);
    nodes.iter().zip(&older).for_each(|(&node, folder)| world.put_back(node, folder, clearing));
    tables().kept.clear();
    for _ in 0..random_range(0..3) {
        world.start(&shuffled(&nodes)[1..]);
        world.linger(20_000);
        world.kill(&nodes);
    }
    world.heal();
    world.delete_all_tables();
    world.expect_set_aside(TABLE);
}
