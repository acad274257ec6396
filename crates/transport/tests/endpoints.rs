//! Real endpoints on loopback, with a relay between them that can damage or swallow traffic.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use transport::{Endpoint, Error, Parcel, Receipt, Secret};

const PATIENCE: Duration = Duration::from_secs(30);
const ECHO: u8 = 1;
const EMPTY_FRAME: u64 = 28;
const SECRET: &str = "the cluster's own secret";

async fn endpoint_with(secret: &str) -> Endpoint {
    endpoint_at("127.0.0.1:0".parse().unwrap(), None, secret).await
}

async fn endpoint_at(listen: SocketAddr, advertise: Option<SocketAddr>, secret: &str) -> Endpoint {
    let endpoint = Endpoint::bind(listen, advertise, Secret::new(secret).unwrap()).await.unwrap();
    endpoint.serve(ECHO, |from, request: Bytes| async move {
        if request == "never" {
            std::future::pending::<()>().await;
        }
        [&from.to_le_bytes()[..], &request].concat().into()
    });
    endpoint
}

async fn endpoint() -> Endpoint {
    endpoint_with(SECRET).await
}

async fn echo(from: &Endpoint, to: SocketAddr, request: &'static str) -> Result<Bytes, Error> {
    from.call(to, ECHO, request.into(), PATIENCE).await
}

fn inbox(endpoint: &Endpoint) -> mpsc::Receiver<(u64, Bytes, Bytes)> {
    let (sender, receiver) = mpsc::channel(10_000);
    endpoint.on_parcel(move |from, head, body| sender.try_send((from, head, body)).unwrap());
    receiver
}

fn note(head: &'static str) -> Parcel {
    Parcel { head: head.into(), ..Parcel::default() }
}

async fn eventually(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect("the condition never held");
}

/// Faults on the way from the dialler to the listener.
#[derive(Default)]
struct Faults {
    /// Connections that send while this is set are black holes for good.
    cut: AtomicBool,
    flip_once: AtomicBool,
    connections: AtomicU64,
}

/// An endpoint that advertises the address of a relay in front of it.
async fn behind_a_relay() -> (Endpoint, Arc<Faults>) {
    async fn pump(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, faults: Arc<Faults>) -> Option<()> {
        let (mut buffer, mut dead) = ([0; 4096], false);
        loop {
            let read = from.read(&mut buffer).await.ok().filter(|&read| read > 0)?;
            dead |= faults.cut.load(SeqCst);
            buffer[read - 1] ^= u8::from(faults.flip_once.swap(false, SeqCst));
            if !dead {
                to.write_all(&buffer[..read]).await.ok()?;
            }
        }
    }
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let front = listener.local_addr().unwrap();
    let back = SocketAddr::from(([127, 0, 0, 2], front.port()));
    let faults = Arc::new(Faults::default());
    let shared = faults.clone();
    tokio::spawn(async move {
        loop {
            let near = listener.accept().await.unwrap().0.into_split();
            let far = TcpStream::connect(back).await.unwrap().into_split();
            shared.connections.fetch_add(1, SeqCst);
            tokio::spawn(pump(near.0, far.1, shared.clone()));
            tokio::spawn(pump(far.0, near.1, Arc::default()));
        }
    });
    (endpoint_at(back, Some(front), SECRET).await, faults)
}

#[tokio::test]
async fn a_long_poll_blocks_no_other_call_and_keeps_its_connection() {
    let (a, (b, faults)) = (endpoint().await, behind_a_relay().await);
    let b_front = b.me();
    let poll = a.call(b_front.address, ECHO, "never".into(), Duration::from_secs(3));
    let (poll, reply) = tokio::join!(poll, echo(&a, b_front.address, "hello"));
    assert_eq!(poll, Err(Error::TimedOut));
    assert_eq!(reply.unwrap(), [&a.me().id.to_le_bytes()[..], b"hello"].concat());
    assert_eq!(faults.connections.load(SeqCst), 1);
    assert_eq!(a.call(b.me().address, 9, Bytes::new(), PATIENCE).await, Err(Error::Declined));
}

#[tokio::test]
async fn a_long_poll_that_is_held_for_long_keeps_its_connection() {
    let (a, (b, faults)) = (endpoint().await, behind_a_relay().await);
    echo(&a, b.me().address, "hello").await.unwrap();
    let poll = a.long_poll(b.me().address, ECHO, "never".into(), Duration::from_secs(4));
    assert_eq!((poll.await, faults.connections.load(SeqCst)), (Err(Error::TimedOut), 1));
}

#[tokio::test]
async fn long_polls_that_follow_each_other_need_nothing_but_their_replies() {
    let (a, b) = (endpoint().await, endpoint().await);
    b.serve(2, |_, _| async {
        sleep(Duration::from_millis(400)).await;
        Bytes::new()
    });
    a.call(b.me().address, 2, Bytes::new(), PATIENCE).await.unwrap();
    // A poll that begins late gets signs of life as any call does, so this goes on until some are punctual.
    let are_silent = async || {
        let before = a.counters().bytes_received;
        a.long_poll(b.me().address, 2, Bytes::new(), PATIENCE).await.unwrap();
        a.counters().bytes_received - before == EMPTY_FRAME
    };
    timeout(PATIENCE, async { while !are_silent().await {} }).await.expect("each had a sign of life");
}

#[tokio::test]
async fn parcels_that_are_longer_than_a_frame_arrive_whole_among_others() {
    let (a, b) = (endpoint().await, endpoint().await);
    let mut inbox = inbox(&b);
    let bytes = Bytes::from_iter((0..transport::MAX_BODY + 5).map(|nth| (nth % 251) as u8));
    let lengths = [(3, 1), (5 << 20, 0), (0, 0), (9, bytes.len()), ((6 << 20) + 1, 3 << 20), (1, 2)];
    let parcels = lengths.map(|(head, body)| (bytes.slice(1..=head), bytes.slice(..body)));
    for (head, body) in parcels.clone() {
        a.post(&b.me(), Parcel { head, body, ..Parcel::default() });
    }
    for (head, body) in parcels {
        assert!(timeout(PATIENCE, inbox.recv()).await.unwrap().unwrap() == (a.me().id, head, body));
    }
}

#[tokio::test]
async fn a_receipt_is_awaited_until_its_parcel_has_arrived_or_is_lost() {
    let (a, (b, faults)) = (endpoint().await, behind_a_relay().await);
    let (mut inbox, b_front, receipt) = (inbox(&b), b.me(), Receipt::default());
    let post = |head| a.post(&b_front, Parcel { receipt: Some(receipt.clone()), ..note(head) });
    post("arrives");
    eventually(|| !receipt.is_awaited()).await;
    assert_eq!(inbox.try_recv().unwrap().1, "arrives");

    faults.cut.store(true, SeqCst);
    post("is written, and swallowed");
    eventually(|| a.silence(&b_front) >= Duration::from_secs(1)).await;
    assert!(receipt.is_awaited());
    faults.cut.store(false, SeqCst);
    eventually(|| !receipt.is_awaited()).await;
}

/// A run ignores a peer's questions while a receipt for that peer is awaited, so nothing else may ever use this link.
#[tokio::test]
async fn a_link_that_is_cut_before_an_earlier_parcel_is_acknowledged_is_replaced() {
    let (a, (b, faults)) = (endpoint().await, behind_a_relay().await);
    let (mut inbox, [first, second]) = (inbox(&b), <[Receipt; 2]>::default());
    a.post(&b.me(), Parcel { receipt: Some(first.clone()), ..note("arrives") });
    inbox.recv().await.unwrap();
    faults.cut.store(true, SeqCst);
    a.post(&b.me(), Parcel { receipt: Some(second.clone()), ..note("is swallowed") });
    eventually(|| !first.is_awaited()).await;
    faults.cut.store(false, SeqCst);
    eventually(|| !second.is_awaited()).await;
}

/// However slowly the test runs, at most one comes in a second.
#[tokio::test]
async fn one_sign_of_life_serves_a_second_of_parcels_and_none_follows_the_last() {
    let (a, b) = (endpoint().await, endpoint().await);
    let (mut inbox, receipt, began) = (inbox(&b), Receipt::default(), std::time::Instant::now());
    for _ in 0..15 {
        a.post(&b.me(), Parcel { receipt: Some(receipt.clone()), ..note("one of many") });
        inbox.recv().await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    eventually(|| !receipt.is_awaited()).await;
    assert!(a.counters().bytes_received / EMPTY_FRAME <= began.elapsed().as_secs());
    let sent = a.counters().bytes_sent;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(a.counters().bytes_sent, sent, "it has pinged");
}

#[tokio::test]
async fn parcels_arrive_whole_and_most_urgent_first() {
    let (a, b) = (endpoint().await, endpoint().await);
    let mut inbox = inbox(&b);
    let tile: Bytes = (0..12 << 20).map(|i| (i % 251) as u8).collect();
    let body = |priority: u64| tile.slice(..tile.len() >> priority);
    for priority in (0..30).rev() {
        a.post(
            &b.me(),
            Parcel { priority, head: vec![priority as u8].into(), body: body(priority), receipt: None },
        );
    }
    for priority in 0..30 {
        assert!(inbox.recv().await.unwrap() == (a.me().id, vec![priority as u8].into(), body(priority)));
    }
}

#[tokio::test]
async fn another_secret_is_turned_away() {
    let (a, b) = (endpoint().await, endpoint_with("some other cluster's secret").await);
    assert_eq!(echo(&a, b.me().address, "hello").await, Err(Error::Stranger));
    assert_eq!(b.counters().bytes_received, 0);
}

#[tokio::test]
async fn a_new_incarnation_gets_nothing_meant_for_the_old() {
    let (a, b) = (endpoint().await, endpoint().await);
    let mut inbox = inbox(&b);
    let old = b.me();
    a.post(&old, note("first"));
    assert_eq!(inbox.recv().await.unwrap().1, "first");
    let new = b.renew_identity();
    a.post(&old, note("stale"));
    eventually(|| a.silence(&old) >= Duration::from_secs(1)).await;
    a.post(&new, note("fresh"));
    assert_eq!(inbox.recv().await.unwrap().1, "fresh");
}

#[tokio::test]
async fn a_corrupt_frame_drops_the_connection_and_the_next_call_works() {
    let (a, (b, faults)) = (endpoint().await, behind_a_relay().await);
    let b_front = b.me();
    echo(&a, b_front.address, "one").await.unwrap();
    faults.flip_once.store(true, SeqCst);
    assert_eq!(echo(&a, b_front.address, "two").await, Err(Error::Lost));
    assert_eq!(b.counters().corrupt_frames, 1);
    echo(&a, b_front.address, "three").await.unwrap();
}

#[tokio::test]
async fn a_fetch_outlasts_a_lost_connection_but_not_a_handler_that_is_silent() {
    let (a, (b, faults)) = (endpoint().await, behind_a_relay().await);
    let fetch = |request: &'static str, patience| a.fetch(b.me().address, ECHO, request.into(), patience);
    fetch("one", PATIENCE).await.unwrap();
    faults.flip_once.store(true, SeqCst);
    assert!(fetch("two", PATIENCE).await.unwrap().ends_with(b"two"));
    // Signs of life go on meanwhile.
    assert_eq!(timeout(PATIENCE, fetch("never", Duration::from_secs(2))).await, Ok(Err(Error::TimedOut)));
}

#[tokio::test]
async fn a_one_way_black_hole_is_noticed_and_replaced() {
    let (a, (b, faults)) = (endpoint().await, behind_a_relay().await);
    let mut inbox = inbox(&b);
    let b_front = b.me();
    a.post(&b_front, note("before"));
    inbox.recv().await.unwrap();
    faults.cut.store(true, SeqCst);
    eventually(|| a.silence(&b_front) >= Duration::from_secs(1)).await;
    faults.cut.store(false, SeqCst);
    eventually(|| a.silence(&b_front).is_zero()).await;
    a.post(&b_front, note("after"));
    assert_eq!(inbox.recv().await.unwrap().1, "after");
}

#[tokio::test]
async fn closing_frees_the_port() {
    let (a, b) = (endpoint().await, endpoint().await);
    let address = b.me().address;
    drop(b);
    eventually(|| std::net::TcpStream::connect(address).is_err()).await;
    a.close();
    assert_eq!(echo(&a, address, "hello").await, Err(Error::Closed));
}

#[tokio::test]
async fn noise_and_idle_strangers_do_not_lock_members_out() {
    let (a, b) = (endpoint().await, endpoint().await);
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..500 {
        let mut stream = TcpStream::connect(b.me().address).await.unwrap();
        let length = 1 << random.random_range(0..14);
        let noise: Vec<u8> = (0..random.random_range(0..length)).map(|_| random.random()).collect();
        let _ = stream.write_all(&noise).await;
    }
    let mut idle = Vec::new();
    for _ in 0..100 {
        idle.push(TcpStream::connect(b.me().address).await.unwrap());
    }
    echo(&a, b.me().address, "hello").await.unwrap();
    eventually(|| b.counters().strangers == 600).await;
}

#[tokio::test]
async fn a_node_of_another_version_is_named_as_such() {
    let bind = async |version| {
        let secret = transport::Secret::new("the secret of both versions").unwrap().for_version(version);
        Endpoint::bind(([127, 0, 0, 1], 0).into(), None, secret).await.unwrap()
    };
    let (new, old) = (bind("b2").await, bind("a1").await);
    let refusal = Error::OtherVersion { theirs: "a1".into(), ours: "b2".into() };
    assert_eq!(echo(&new, old.me().address, "hello").await, Err(refusal));
}

#[tokio::test]
async fn idle_connections_beyond_the_limit_close_and_nothing_is_lost_by_that() {
    let (hub, mut others) = (endpoint().await, Vec::new());
    hub.limit_connections(8);
    for _ in 0..20 {
        others.push(endpoint().await);
    }
    let (mut inbox, receipt) = (inbox(&hub), Receipt::default());
    hub.serve(2, |_, _| async {
        sleep(Duration::from_secs(2)).await;
        Bytes::new()
    });
    let held = others[0].call(hub.me().address, 2, Bytes::new(), PATIENCE);
    let rounds = async {
        for _ in 0..3 {
            for other in &others {
                echo(other, hub.me().address, "in").await.unwrap();
                echo(&hub, other.me().address, "out").await.unwrap();
                other.post(&hub.me(), Parcel { receipt: Some(receipt.clone()), ..note("parcel") });
                assert_eq!(timeout(PATIENCE, inbox.recv()).await.unwrap().unwrap().0, other.me().id);
            }
            eventually(|| !receipt.is_awaited() && hub.connections() <= 8).await;
        }
    };
    tokio::join!(held, rounds).0.unwrap();
    eventually(|| others.iter().map(Endpoint::connections).sum::<usize>() <= 8).await;
}
