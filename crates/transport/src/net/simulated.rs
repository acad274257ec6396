//! A network in memory, which the crate `simulator` drives. All its machines run on one thread.
//!
//! It keeps TCP's promises: bytes arrive in order, late or never. A cut link holds them back, as retransmission does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

/// The longest that a sound link takes one way.
const LATENCY: Duration = Duration::from_millis(15);

/// What is wrong with the network. The links lead one way, from the first address to the second.
#[derive(Default)]
pub struct Conditions {
    /// Links that deliver nothing.
    pub cut: BTreeSet<(IpAddr, IpAddr)>,
    /// Machines that have no power, and so do not even refuse a connection.
    pub dark: BTreeSet<IpAddr>,
    /// Machines whose firewalls drop new incoming connections.
    pub closed: BTreeSet<IpAddr>,
    /// Links that take up to this long.
    pub slow: BTreeMap<(IpAddr, IpAddr), Duration>,
    /// The segments that a machine can take in a second, as if they took all its processor time. The others wait their turns.
    pub capacity: Option<f64>,
}

#[derive(Default)]
struct Network {
    /// The machine whose tasks are running.
    here: Option<IpAddr>,
    listeners: BTreeMap<SocketAddr, mpsc::UnboundedSender<TcpStream>>,
    /// The pipes that have something under way.
    busy: Vec<Arc<Mutex<Pipe>>>,
    /// How many segments were sent to each machine.
    sent_to: BTreeMap<IpAddr, u64>,
    last_delivery: Option<Instant>,
}

static NETWORK: LazyLock<Mutex<Network>> = LazyLock::new(Mutex::default);
static CONDITIONS: LazyLock<Mutex<Conditions>> = LazyLock::new(Mutex::default);

/// The conditions, to read or to change.
pub fn conditions() -> MutexGuard<'static, Conditions> {
    CONDITIONS.lock()
}

/// Runs some tasks of this `machine`.
pub fn on(machine: IpAddr, run: impl FnOnce()) {
    NETWORK.lock().here = Some(machine);
    run();
    NETWORK.lock().here = None;
}

/// Whether this is called from within [`on`].
pub fn is_running_a_machine() -> bool {
    NETWORK.lock().here.is_some()
}

/// How many segments were sent to each machine since the last call.
pub fn take_segment_counts() -> BTreeMap<IpAddr, u64> {
    std::mem::take(&mut NETWORK.lock().sent_to)
}

/// Delivers all that is due.
pub fn deliver() {
    let (now, conditions) = (Instant::now(), conditions());
    let mut network = NETWORK.lock();
    let spell = network.last_delivery.replace(now).map_or(Duration::ZERO, |last| now - last);
    let most =
        conditions.capacity.map_or(usize::MAX, |capacity| (capacity * spell.as_secs_f64()).ceil() as usize);
    let mut taken = BTreeMap::<IpAddr, usize>::new();
    network.busy.retain(|pipe| {
        let mut pipe = pipe.lock();
        let taken = taken.entry(pipe.link.1).or_default();
        while *taken < most
            && conditions.carries(pipe.link)
            && let Some((_, segment)) = pipe.under_way.pop_front_if(|(due, _)| *due <= now)
        {
            *taken += 1;
            pipe.arrived.push_back(segment);
            pipe.reader.take().into_iter().for_each(Waker::wake);
        }
        !pipe.under_way.is_empty()
    });
}

impl Conditions {
    fn carries(&self, link @ (from, to): (IpAddr, IpAddr)) -> bool {
        !self.cut.contains(&link) && !self.dark.contains(&from) && !self.dark.contains(&to)
    }

    fn delay(&self, link: (IpAddr, IpAddr)) -> Duration {
        self.slow.get(&link).unwrap_or(&LATENCY).mul_f64(rand::random())
    }
}

/// One direction of a connection. An empty segment is its end.
struct Pipe {
    link: (IpAddr, IpAddr),
    under_way: VecDeque<(Instant, Bytes)>,
    arrived: VecDeque<Bytes>,
    reader: Option<Waker>,
    drops_the_rest: bool,
}

impl Pipe {
    fn new(link: (IpAddr, IpAddr)) -> Arc<Mutex<Self>> {
        let (under_way, arrived, reader, drops_the_rest) = Default::default();
        Arc::new(Mutex::new(Self { link, under_way, arrived, reader, drops_the_rest }))
    }
}

/// One end of a connection.
pub struct TcpStream {
    local: SocketAddr,
    peer: SocketAddr,
    incoming: Arc<Mutex<Pipe>>,
    outgoing: Arc<Mutex<Pipe>>,
}

impl TcpStream {
    pub(crate) async fn connect(peer: SocketAddr) -> io::Result<Self> {
        let local = SocketAddr::new(NETWORK.lock().here.ok_or(ErrorKind::NetworkDown)?, 0);
        let (out, back) = ((local.ip(), peer.ip()), (peer.ip(), local.ip()));
        let round_trip = [out, back].map(|link| conditions().delay(link));
        tokio::time::sleep(round_trip.into_iter().sum()).await;
        let is_lost =
            |it: &Conditions| !it.carries(out) || !it.carries(back) || it.closed.contains(&peer.ip());
        if is_lost(&conditions()) {
            return std::future::pending().await;
        }
        let listener = NETWORK.lock().listeners.get(&peer).cloned().ok_or(ErrorKind::ConnectionRefused)?;
        let (outgoing, incoming) = (Pipe::new(out), Pipe::new(back));
        let far = Self { local: peer, peer: local, incoming: outgoing.clone(), outgoing: incoming.clone() };
        listener.send(far).map_err(|_| ErrorKind::ConnectionRefused)?;
        Ok(Self { local, peer, incoming, outgoing })
    }

    pub(crate) fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.local)
    }

    pub(crate) fn peer_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.peer)
    }

    pub(crate) fn split(&mut self) -> (impl AsyncRead + Unpin, impl AsyncWrite + Unpin) {
        tokio::io::split(self)
    }

    fn send(&self, segment: Bytes) {
        let mut pipe = self.outgoing.lock();
        *NETWORK.lock().sent_to.entry(pipe.link.1).or_default() += 1;
        if pipe.under_way.is_empty() {
            NETWORK.lock().busy.push(self.outgoing.clone());
        }
        let due = Instant::now() + conditions().delay(pipe.link);
        pipe.under_way.push_back((due, segment));
    }
}

impl Drop for TcpStream {
    fn drop(&mut self) {
        let mut pipe = self.outgoing.lock();
        if pipe.drops_the_rest || conditions().dark.contains(&self.local.ip()) {
            pipe.under_way.clear();
        }
        drop(pipe);
        self.send(Bytes::new());
    }
}

impl AsyncRead for TcpStream {
    fn poll_read(self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut pipe = self.incoming.lock();
        let Some(segment) = pipe.arrived.front_mut() else {
            pipe.reader = Some(task.waker().clone());
            return Poll::Pending;
        };
        let count = segment.len().min(buffer.remaining());
        buffer.put_slice(&segment[..count]);
        segment.advance(count);
        pipe.arrived.pop_front_if(|segment| count > 0 && segment.is_empty());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TcpStream {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(tokio::task::coop::poll_proceed(task)).made_progress();
        if !bytes.is_empty() {
            self.send(Bytes::copy_from_slice(bytes));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.send(Bytes::new());
        Poll::Ready(Ok(()))
    }
}

pub(crate) struct TcpListener {
    address: SocketAddr,
    incoming: tokio::sync::Mutex<mpsc::UnboundedReceiver<TcpStream>>,
}

impl TcpListener {
    pub async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let stream = self.incoming.lock().await.recv().await.ok_or(ErrorKind::NotConnected)?;
        let peer = stream.peer;
        Ok((stream, peer))
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let (sender, incoming) = mpsc::unbounded_channel();
    NETWORK.lock().listeners.insert(address, sender);
    Ok(TcpListener { address, incoming: incoming.into() })
}

pub(crate) fn tune(_: &TcpStream) -> io::Result<()> {
    Ok(())
}

pub(crate) fn reset_on_close(stream: &TcpStream) {
    stream.outgoing.lock().drops_the_rest = true;
}
