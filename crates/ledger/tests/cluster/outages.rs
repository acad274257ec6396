//! What the members ask of the voters while no leader answers.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Instant;

use bytes::Bytes;
use tokio::runtime::Runtime;
use transport::Endpoint;

use crate::harness::*;
use crate::switchboard::secret;

/// The number of the service that takes heartbeats.
const BEATS: u8 = 3;

#[test]
fn a_member_calls_less_often_once_an_outage_has_lasted() {
    let mut cluster = Cluster::with(1, 1, |_| {});
    cluster.kill(&[0]);
    // In the only seed's place is a node that counts heartbeats, and settles none.
    let (runtime, calls) = (Runtime::new().unwrap(), Arc::new(AtomicU32::default()));
    let bind = || runtime.block_on(Endpoint::bind(cluster.address(0), None, secret())).ok();
    let (seed, counted) = (eventually("the port is free", bind), calls.clone());
    seed.serve(BEATS, move |_, _| {
        counted.fetch_add(1, Relaxed);
        std::future::ready(Bytes::new())
    });
    cluster.credential = ledger::Credential::Key(ledger::ClusterId::draw());
    cluster.start(1);
    sleep(TIMEOUT * 2);

    let (began, before) = (Instant::now(), calls.load(Relaxed));
    eventually("it calls again and again", || (calls.load(Relaxed) >= before + 12).then_some(()));
    // Its pauses are at least a quarter of the failure timeout by now. At first they are at most an eighth.
    assert!(began.elapsed() > TIMEOUT * 2, "twelve calls in {:?}", began.elapsed());
}
