//! Losses that take an operator: restores, and forced recoveries, right and wrong.

use ledger::Error;
use rand::{random, random_range};

use super::faults::jostle;
use crate::history::history;
use crate::world::{Node, World, any, shuffled};

/// A backup is restored, perhaps twice, while clients hold ids and revoked tokens from after it.
pub fn restore(world: &mut World) {
    world.found(random_range(3..6));
    world.linger(10_000);
    let voter = any(&world.voters());
    let kept = history().count();
    let backup = world.back_up(voter);
    for _ in 0..random_range(1..3) {
        world.heal();
        world.linger(10_000);
        let members = shuffled(&world.members);
        world.kill(&members);
        members.iter().for_each(|&node| world.wipe(node));
        history().go_back_to(kept);
        world.restore(&backup, &members);
        jostle(world);
    }
}

/// New voters for a recovery on `survivor`: it, and one or two of the `others`.
fn voters_beside(survivor: Node, others: &[Node]) -> Vec<Node> {
    [&[survivor], &shuffled(others)[..random_range(1..3).min(others.len())]].concat()
}

/// Starts a recovery as the manual says: every other node, and then the recovered one.
fn start_recovery(world: &mut World, recovered: Node) {
    world.start(&world.members_but(&[recovered]));
    world.start(&[recovered]);
}

/// The survivor lags, and what only the lost voters had is lost. That may happen twice.
pub fn lost_majority(world: &mut World) {
    world.found(any(&[3, 4, 5]));
    for _ in 0..random_range(1..3) {
        let voters = shuffled(&world.voters());
        let (survivor, lost) = (voters[0], &voters[1..]);
        let kept = world.checkpoint();
        world.kill(&[survivor]);
        world.linger(12_000);
        // A node that is no voter may have been made one meanwhile, and so has to go too.
        let others = world.members_but(&[survivor]);
        let wiped = if others.len() > lost.len() { &others } else { lost };
        world.kill(wiped);
        wiped.iter().for_each(|&node| world.wipe(node));
        history().go_back_to(kept);
        world.recover(&voters_beside(survivor, &others));
        start_recovery(world, survivor);
        jostle(world);
        world.heal();
    }
}

/// Stops three voters in turn, with work between. Returns the one that stopped first, and then the two with every result.
fn stop_with_one_behind(world: &mut World) -> [Node; 3] {
    world.found(3);
    let [behind, first, second] = shuffled(&world.members)[..] else { unreachable!() };
    world.kill(&[behind]);
    world.expect_work(&[first, second]);
    world.linger(20_000);
    world.kill(&[first, second]);
    let all = history().count();
    history().go_back_to(all);
    [behind, first, second]
}

/// The node that a recovered one names as having a longer log.
fn advice(world: &mut World, recovered: Node) -> Node {
    world.until("a recovery named a longer log", |world| {
        matches!(world.outage(recovered), Some(Error::LongerLog(_)))
    });
    world.pass(3000);
    let Some(Error::LongerLog(address)) = world.outage(recovered) else { panic!("an objection has lapsed") };
    world.node_at(address).unwrap()
}

/// The operator recovers from the voter that lags, and then follows its advice. Nothing may be lost, whoever restarts.
pub fn recovery_from_a_short_log(world: &mut World) {
    let [behind, longer, lost] = stop_with_one_behind(world);
    world.lose(&[lost]);
    let spare = world.spares()[0];
    for _ in 0..random_range(1..3) {
        world.recover(&any(&[[behind, spare], [behind, longer]]));
    }
    world.members = vec![behind, longer, spare];
    start_recovery(world, behind);
    advice(world, behind);
    for _ in 0..random_range(1..4) {
        if random() {
            world.kill(&[longer]);
        }
        world.restart(&[any(&[behind, behind, longer, spare])]);
        world.linger(15_000);
    }
    let named = advice(world, behind);
    world.recover(&voters_beside(named, &[behind, spare]));
    start_recovery(world, named);
    jostle(world);
}

/// The recovered node has a slow disk, and all are stopped as soon as it names the longer log. It must still wait for that one.
pub fn stop_at_the_advice(world: &mut World) {
    let [behind, longer, lost] = stop_with_one_behind(world);
    world.lose(&[lost]);
    let spare = world.spares()[0];
    world.recover(&[behind, spare]);
    world.start(&[behind]);
    world.pass(1000);
    world.slow_down_syncs(behind, any(&[200, 1000, 5000]));
    world.start(&[longer]);
    world.until("a recovery named a longer log", |world| {
        matches!(world.outage(behind), Some(Error::LongerLog(_)))
    });
    world.cut_the_power(&[behind, longer]);
    world.mend_the_disks();
    world.start(&[behind, spare]);
    world.pass(random_range(8000..15_000));
    let named = advice(world, behind);
    world.recover(&voters_beside(named, &[behind, spare]));
    start_recovery(world, named);
}

/// Two survivors are both recovered, in either order. The longer log must win.
pub fn rival_recoveries(world: &mut World) {
    let [behind, longer, lost] = stop_with_one_behind(world);
    world.lose(&[lost]);
    let spare = world.spares()[0];
    let order = shuffled(&[behind, longer]);
    world.recover(&[order[0], order[1], spare]);
    world.recover(&[order[1], order[0], spare]);
}

/// A voter that lags is recovered although the others are only stopped. They must go on beside it, and it joins them once
/// its folder is moved away.
pub fn needless_recovery(world: &mut World) {
    let [behind, first, second] = stop_with_one_behind(world);
    world.recover(&[behind, any(&[first, second, world.spares()[0]])]);
    start_recovery(world, behind);
    advice(world, behind);
    world.linger(10_000);
    world.wipe(behind);
}

/// A recovery works, and is lost in turn. One node remembers it. The operator recovers from a survivor that never saw it.
pub fn lost_recovery(world: &mut World) {
    world.found(3);
    let [late, early, witness] = shuffled(&world.members)[..] else { unreachable!() };
    let kept = world.checkpoint();
    world.kill(&[late]);
    world.linger(5000);
    world.lose(&[late, early, witness]);
    history().go_back_to(kept);
    let spares = world.spares();
    world.recover(&[early, spares[0], spares[1]]);
    world.wipe(witness);
    world.members.push(witness);
    world.heal();
    let voters = world.voters();
    world.lose(&world.members.clone());
    history().go_back_to(kept);
    world.members.extend((!voters.contains(&witness)).then_some(witness));
    world.seeds = vec![witness];
    world.recover(&[late, spares[2], spares[3]]);
    start_recovery(world, late);
    jostle(world);
}

/// A copy of a voter's folder is recovered while the cluster works on. Then the voters restart, one of them with an empty disk,
/// or with a log that is too short to refuse the recovery.
pub fn refused_recovery_of_a_working_cluster(world: &mut World) {
    world.snapshot_every = 8192;
    world.found(3);
    let voters = shuffled(&world.members);
    let (weak, stray, is_wiped): (_, _, bool) = (voters[0], world.spares()[0], random());
    if !is_wiped {
        world.kill(&[weak]);
        world.linger(2000);
    }
    let old = world.copy_file(voters[1]);
    world.expect_work(&voters[1..]);
    world.roll_back(stray, &old, false);
    world.recover(&[stray, weak, voters[1]]);
    world.start(&[stray]);
    advice(world, stray);
    world.linger(5000);
    if is_wiped {
        world.wipe(weak);
    }
    if random() {
        world.kill(&voters);
        world.start(&[weak]);
        world.linger(6000);
    }
    world.start(&voters);
    world.expect_work(&voters);
    world.wipe(stray);
}
