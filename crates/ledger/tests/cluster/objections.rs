//! A recovery that has heard of a longer log waits for it, whatever then befalls either node.

use bytes::Bytes;
use ledger::Error;
use tokio::runtime::Runtime;
use transport::Endpoint;

use crate::disks::with_one_behind;
use crate::harness::*;
use crate::switchboard::secret;

fn outage(cluster: &Cluster, node: usize) -> Error {
    cluster.on(node, async |ledger| ledger.outage())
}

/// Starts node 0 while these nodes answer as an earlier release does to a call that it cannot read. They then stop.
fn start_beside_an_earlier_release(cluster: &mut Cluster, nodes: &[usize]) {
    let runtime = Runtime::new().unwrap();
    let bind = |address| {
        eventually("the port is free", || runtime.block_on(Endpoint::bind(address, None, secret())).ok())
    };
    let endpoints = Vec::from_iter(cluster.addresses(nodes).into_iter().map(bind));
    for endpoint in &endpoints {
        (0..=u8::MAX).for_each(|service| endpoint.serve(service, |_, _| async { Bytes::new() }));
    }
    cluster.start(0);
    eventually("it says to upgrade", || outage(cluster, 0).to_string().contains("upgrade it").then_some(()));
    cluster.assert_unavailable(TIMEOUT);
    endpoints.iter().for_each(Endpoint::close);
}

#[test]
fn a_recovery_waits_for_a_survivor_that_is_stopped_for_its_upgrade() {
    let (mut cluster, fit) = with_one_behind();
    cluster.recover(&[0, 3]);
    cluster.start(3);
    start_beside_an_earlier_release(&mut cluster, &[1]);
    cluster.assert_unavailable(TIMEOUT * 4);
    cluster.kill(&[0, 3]);
    [0, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.assert_unavailable(TIMEOUT * 4);
    cluster.start(1);
    eventually("it objects", || (outage(&cluster, 0) == Error::LongerLog(cluster.address(1))).then_some(()));
    cluster.kill(&[1]);
    cluster.recover(&[1, 0, 3]);
    cluster.start(1);
    cluster.settle();
    cluster.assert_saved(fit, 5);
}

#[test]
fn that_wait_ends_if_the_survivor_has_no_more_or_the_operator_gives_it_up() {
    for returns in [true, false] {
        let mut cluster = Cluster::new(2);
        let fit = cluster.fit(None);
        cluster.save(fit, 0..2);
        cluster.kill(&[0, 1]);
        cluster.recover(&[0, 3]);
        cluster.start(3);
        start_beside_an_earlier_release(&mut cluster, &[1]);
        if !returns {
            cluster.kill(&[0]);
            cluster.recover(&[0, 3]);
        }
        cluster.start(usize::from(returns));
        cluster.settle();
        cluster.assert_saved(fit, 2);
    }
}

#[test]
fn a_second_longer_log_is_still_awaited_when_the_first_is_lost() {
    let (mut cluster, _) = with_one_behind();
    cluster.recover(&[0, 3]);
    [0, 1].into_iter().for_each(|node| cluster.start(node));
    eventually("it objects", || (outage(&cluster, 0) == Error::LongerLog(cluster.address(1))).then_some(()));
    cluster.start(2);
    eventually("so does the other", || {
        outage(&cluster, 2).to_string().contains("has saved results").then_some(())
    });
    cluster.assert_unavailable(TIMEOUT);
    cluster.kill(&[0, 1, 2]);
    cluster.wipe(1);
    [0, 1, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.assert_unavailable(TIMEOUT * 4);
    eventually("it says why", || (outage(&cluster, 0) == Error::LongerLog(cluster.address(2))).then_some(()));
}

#[test]
fn an_objector_that_restarts_and_cannot_open_its_file_is_still_awaited() {
    let (mut cluster, _) = with_one_behind();
    cluster.recover(&[0, 3]);
    [0, 1].into_iter().for_each(|node| cluster.start(node));
    eventually("it objects", || (outage(&cluster, 0) == Error::LongerLog(cluster.address(1))).then_some(()));
    cluster.kill(&[1]);
    // A folder in the file's place stands for a disk that fails.
    std::fs::remove_file(cluster.store(1)).unwrap();
    std::fs::create_dir(cluster.store(1)).unwrap();
    [1, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.assert_unavailable(TIMEOUT * 4);
    cluster.kill(&[1]);
    cluster.wipe(1);
    cluster.start(1);
    cluster.settle();
}

#[test]
fn a_lagging_voter_that_followed_a_recovery_before_its_refusal_turns_back() {
    let (mut cluster, fit) = with_one_behind();
    cluster.wipe(1);
    cluster.recover(&[0, 1, 3]);
    [0, 1, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.kill(&[3]);
    cluster.save(fit, 0..1);
    cluster.kill(&[0, 1]);
    cluster.recover(&[2, 0, 1]);
    [2, 3].into_iter().for_each(|node| cluster.start(node));
    eventually("it gives way", || cluster.dir(3).join("ledger.superseded").exists().then_some(()));
    [0, 1].into_iter().for_each(|node| cluster.start(node));
    cluster.assert_saved(fit, 1);
    eventually("it is back", || cluster.on(3, async |ledger| ledger.fits(&operator(), 1).await).ok());
}
