//! Faults that a cluster must outlive by itself.

use rand::{random, random_range};

use crate::disk::Fault;
use crate::world::{Node, OldFile, World, any, shuffled};

/// Long enough for a silent voter to lose its seat.
const SEAT_LOST: u64 = 25_000;

/// Any faults of processes, links and power, and between two healings at most one of a disk or an address.
pub fn random_faults(world: &mut World) {
    world.found(any(&[3, 3, 4, 5, 6]));
    for _ in 0..random_range(1..3) {
        let victim = any(&world.members);
        // Two voters outlive the loss of a disk only while a former voter keeps its log.
        let is_disk_at_risk = world.snapshot_every > 32 || world.members.len() >= 5;
        let mut old = is_disk_at_risk.then(|| world.copy_file(victim));
        for _ in 0..random_range(3..10) {
            match old.take_if(|_| rand::random_ratio(1, 5)) {
                Some(old) => {
                    if rand::random_ratio(1, 4) {
                        world.readdress_at_any_time(victim)
                    } else {
                        spoil(world, victim, &old)
                    }
                    world.start(&[victim]);
                }
                None => disturb(world),
            }
            world.linger(any(&[1000, 6000, 25_000]));
        }
        world.heal();
    }
}

/// A few faults of processes, links and power, amid whatever the cluster is doing.
pub fn jostle(world: &mut World) {
    for _ in 0..random_range(0..4) {
        world.linger(6000);
        disturb(world);
    }
    world.linger(10_000);
}

fn disturb(world: &mut World) {
    let nodes = shuffled(&world.members);
    let (node, some) = (nodes[0], &nodes[..random_range(1..nodes.len())]);
    match random_range(0..15) {
        0 | 1 => world.kill(&[node]),
        2 => world.start(some),
        3 => world.restart(&[node]),
        4 => world.restart(some),
        5 => world.restart(&nodes),
        6 => world.isolate(some),
        7 => world.cut(&[node], &nodes[1..=some.len()]),
        8 => world.close_port(node),
        9 => world.slow_down(node, any(&[200, 900, 3000])),
        10 => world.mend_the_network(),
        11 => world.upgrade(node),
        12 => world.slow_down_syncs(node, any(&[200, 900, 3000])),
        13 => world.plant(node, Fault::Halt, 30),
        _ => {
            world.set_paused(node, true);
            world.linger(10_000);
            world.set_paused(node, false);
        }
    }
}

/// Stops the node, and gives it an empty or an old disk.
fn spoil(world: &mut World, node: Node, old: &OldFile) {
    if rand::random_ratio(1, 3) { world.wipe(node) } else { world.roll_back(node, old, random()) }
}

/// A bare majority acknowledges results. One of it then loses them, and returns beside the voters that never had them.
pub fn stale_disk(world: &mut World) {
    world.snapshot_every = 8192;
    world.found(any(&[3, 3, 5]));
    let voters = shuffled(&world.voters());
    let (lagging, majority) = voters.split_at(voters.len() / 2);
    let old = world.copy_file(majority[0]);
    world.kill(lagging);
    world.expect_work(&majority[..1]);
    world.kill(majority);
    spoil(world, majority[0], &old);
    world.start(&[lagging, &majority[..1]].concat());
    world.pass(random_range(6000..15_000));
}

/// One voter is an old copy, and another is empty. The third lags, or has moved, or both.
pub fn two_bad_disks(world: &mut World) {
    world.snapshot_every = 8192;
    world.found(3);
    let [copied, wiped, third] = shuffled(&world.members)[..] else { unreachable!() };
    world.kill(&[third]);
    world.pass(SEAT_LOST);
    let old = world.copy_file(copied);
    world.expect_work(&[copied]);
    world.kill(&[copied, wiped]);
    let sound = [copied, wiped].map(|node| world.copy_file(node));
    world.roll_back(copied, &old, false);
    world.wipe(wiped);
    world.start(&[copied, wiped, third]);
    world.pass(random_range(6000..15_000));
    // The cluster must have waited, and goes on when the operator finds the right disks.
    world.kill(&[copied, wiped, third]);
    world.roll_back(copied, &sound[0], false);
    world.roll_back(wiped, &sound[1], false);
}

/// One of three has lost its seat, and then one of the other two loses its disk.
pub fn two_voters_and_a_wipe(world: &mut World) {
    world.snapshot_every = 8192;
    world.found(3);
    let [absent, wiped, sound] = shuffled(&world.members)[..] else { unreachable!() };
    world.kill(&[absent]);
    world.pass(SEAT_LOST);
    world.expect_work(&[wiped]);
    if random() {
        world.seeds = vec![wiped, sound];
    }
    world.wipe(wiped);
    if random() {
        world.restart(&[sound]);
    }
    jostle(world);
}

/// One of three loses its seat, and one of the other two moves. That may be amid the loss of the seat, or amid its return.
/// The cluster must work once the address is back, at the latest.
pub fn one_of_two_moves(world: &mut World) {
    world.found(3);
    let [absent, mover, other] = shuffled(&world.members)[..] else { unreachable!() };
    world.kill(&[absent]);
    match random_range(0..4) {
        0 => {
            world.slow_down_syncs(any(&[mover, other]), 300);
            world.until_the_voters_change(any(&[mover, other]));
        }
        1 => {
            world.pass(SEAT_LOST);
            world.slow_down_syncs(any(&[mover, other]), 300);
            world.start(&[absent]);
            world.until_the_voters_change(any(&[mover, other]));
        }
        _ => {
            world.pass(SEAT_LOST);
            if random() {
                // If it leads, it then has entries that the other lacks.
                world.cut(&[mover], &[other]);
                world.linger(500);
            }
            world.readdress_at_any_time(mover);
            // The cut goes by address, and would return with the old one.
            world.mend_the_network();
            world.restart(&[mover, other][..random_range(1..=2)]);
            if random() {
                return world.expect_work(&[mover, other]);
            }
            return jostle(world);
        }
    }
    world.linger(400);
    world.readdress_at_any_time(mover);
    jostle(world);
}

/// A third voter returns, and one of the two dies before it hears of that. The other then gets a disk from before it.
pub fn unheard_return(world: &mut World) {
    world.snapshot_every = 8192;
    world.found(3);
    let [leader, follower, absent] = world.voters()[..] else { unreachable!() };
    world.kill(&[absent]);
    world.pass(SEAT_LOST);
    let old = world.copy_file(leader);
    world.slow_down(follower, 100);
    world.start(&[absent]);
    world.until_the_voters_change(leader);
    world.kill(&[follower]);
    world.pass(random_range(2000..5000));
    world.kill(&[leader, absent]);
    world.mend_the_network();
    world.roll_back(leader, &old, random());
    world.start(&[leader, follower]);
    world.pass(random_range(6000..15_000));
}

/// Among four nodes a voter moves, and is back before its old address is missed. All stop amid the change that follows.
pub fn moved_voter_counts_twice(world: &mut World) {
    world.found(4);
    let voters = world.voters();
    world.members.clone().into_iter().for_each(|node| world.slow_down_syncs(node, any(&[60, 200])));
    world.readdress(voters[1]);
    world.start(&voters[1..2]);
    world.until_the_voters_change(voters[0]);
    // The moved node saves the news of its vote, before any disk has the end of the change.
    world.until_it_has_a_vote(voters[1]);
    world.kill(&world.members_but(&voters[1..2]));
    world.linger(1000);
    world.kill(&voters[1..2]);
}

/// Nobody can call one voter. The others must work meanwhile, also after one of them restarts.
pub fn closed_port(world: &mut World) {
    world.found(any(&[3, 3, 5]));
    let voters = world.voters();
    let victim = voters[random_range(0..2)];
    let others = world.members_but(&[victim]);
    world.close_port(victim);
    world.linger(5000);
    if random() {
        world.restart(&others[..1]);
    } else {
        world.restart(&others);
    }
    world.expect_work(&others);
}

/// All stop, and a voter returns at a new address. It may have the only copy of a result but one.
pub fn move_during_a_stop(world: &mut World) {
    world.found(any(&[3, 3, 4, 5]));
    let voters = shuffled(&world.voters());
    if random() {
        world.kill(&voters[1..2]);
        world.linger(3000);
    }
    world.kill(&world.running());
    world.readdress(voters[0]);
    jostle(world);
}

/// A voter moves amid the start that follows a stop of all.
pub fn move_amid_a_start(world: &mut World) {
    any(&[stop_while_a_moved_voter_is_seated, stop_while_a_moved_log_lags, move_with_the_awaited_log])(world);
}

/// The voters return first, one of them at a new address. They stop again while that one is getting its new seat.
fn stop_while_a_moved_voter_is_seated(world: &mut World) {
    world.found(4);
    let voters = shuffled(&world.voters());
    world.kill(&world.running());
    world.readdress(voters[0]);
    world.start(&voters);
    world.expect_work(&voters);
    world.linger(3000);
    world.kill(&voters);
}

/// The other two work on, and restart before the old address has lost its seat. So the moved log falls far behind.
fn stop_while_a_moved_log_lags(world: &mut World) {
    world.snapshot_every = 32;
    world.found(3);
    let voters = shuffled(&world.voters());
    world.kill(&voters);
    world.readdress(voters[0]);
    world.start(&voters);
    for _ in 0..3 {
        world.expect_work(&voters[1..]);
        world.pass(random_range(1000..2000));
        world.restart(&voters[1..]);
    }
}

/// The last leader has entries that no other has. It moves once the others have seen them, and await them.
fn move_with_the_awaited_log(world: &mut World) {
    world.found(3);
    for _ in 0..3 {
        let voters = world.voters();
        world.cut(&voters[..1], &voters[1..]);
        world.pass(500);
        world.kill(&voters);
        world.mend_the_network();
        world.start(&voters[1..]);
        world.pass(1000);
        // Otherwise it would be elected at once.
        world.slow_down(voters[0], 100);
        world.start(&voters[..1]);
        world.pass(random_range(900..1700));
        world.readdress(voters[0]);
        world.heal();
    }
}

/// Fewer than half of the voters are lost at once, or cut off. The rest must work without them.
pub fn lost_minority(world: &mut World) {
    world.found(random_range(3..8));
    let voters = if random() { world.voters() } else { shuffled(&world.voters()) };
    let lost = &voters[..random_range(1..=voters.len() / 2)];
    let rest = world.members_but(lost);
    match random_range(0..3) {
        0 => world.kill(lost),
        1 => world.isolate(lost),
        _ => world.cut(&rest, lost),
    }
    world.expect_work(&rest);
    world.audit(rest[0]);
}

/// The leader's messages arrive, and nothing reaches it. The others must elect another.
pub fn deaf_leader(world: &mut World) {
    world.found(3);
    let voters = world.voters();
    world.cut(&voters[1..], &voters[..1]);
    world.expect_work(&voters[1..]);
}

/// Two of five sleep while all five seats pass to others. They wake beside three empty nodes at the old addresses.
pub fn suspended_voters(world: &mut World) {
    world.found(5);
    let first = shuffled(&world.members);
    let (sleepers, leavers) = first.split_at(2);
    let heirs = world.spares();
    world.seeds = [leavers, &heirs].concat();
    world.members.extend(&heirs);
    // Otherwise they would find news of the new voters in their sockets.
    world.isolate(sleepers);
    sleepers.iter().for_each(|&node| world.set_paused(node, true));
    world.start(&heirs);
    world.expect_work(&heirs);
    for &node in leavers {
        world.retire(node);
        world.wipe(node);
    }
    world.pass(SEAT_LOST);
    world.expect_work(&heirs);
    world.kill(&heirs);
    world.mend_the_network();
    sleepers.iter().for_each(|&node| world.set_paused(node, false));
    world.start(leavers);
    world.pass(random_range(10_000..20_000));
}

/// Each node in turn is upgraded, perhaps after leaving, and then perhaps with a new disk or address.
pub fn rollout(world: &mut World) {
    world.found(random_range(3..6));
    let order = shuffled(&world.members);
    let is_graceful = random();
    for &node in &order {
        if is_graceful {
            world.retire(node);
            match random_range(0..4) {
                0 => world.wipe(node),
                1 => world.readdress(node),
                2 => world.restart(&[any(&world.members_but(&[node]))]),
                _ => {}
            }
        }
        world.upgrade(node);
        world.wait_until_ready(node);
    }
}
