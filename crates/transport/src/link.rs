//! The dialling side: a queue for one destination, and the task that keeps a connection under it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::{io, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use crate::endpoint::Shared;
use crate::frame::{self, Frame, Kind, Reader};
use crate::handshake::{self, Lane};
use crate::outbox::Outbox;
use crate::pulse::{Due, Pulse, TICK};
use crate::stream::{ReadHalf, Stream, WriteHalf};
use crate::{Error, Peer};

/// The kernel doubles its wait between lost SYNs; starting afresh notices a healed network sooner.
const CONNECT: Duration = Duration::from_millis(1500);
const REDIAL: Duration = Duration::from_millis(100);
/// After this much silence a second connection is tried beside the first.
const DOUBT: Duration = Duration::from_millis(1250);
const MAX_CALLS: usize = 4096;

/// Calls go to whoever is at an address; parcels only to one incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Route {
    Calls { address: SocketAddr, service: u8 },
    Parcels(Peer),
}

type Answer = Result<Bytes, Error>;

pub(crate) struct Link {
    shared: Arc<Shared>,
    route: Route,
    /// The incarnation of this node that the link speaks for.
    me: u64,
    state: Mutex<State>,
    queued: Notify,
}

#[derive(Default)]
struct State {
    outbox: Outbox,
    pulse: Pulse,
    calls: HashMap<u64, oneshot::Sender<Answer>>,
    last_call: u64,
}

impl State {
    fn push(&mut self, priority: u64, frame: Frame) -> Result<(), Error> {
        if !frame.fits() {
            return Err(Error::TooLarge(frame.size()));
        }
        self.pulse.sent();
        if self.outbox.push(priority, frame) { Ok(()) } else { Err(Error::Full) }
    }
}

impl Link {
    pub fn new(shared: Arc<Shared>, route: Route, me: u64) -> Self {
        Self { shared, route, me, state: Mutex::default(), queued: Notify::new() }
    }

    pub fn post(&self, priority: u64, frame: Frame) -> Result<(), Error> {
        let mut state = self.state.lock();
        state.pulse.wanted();
        state.push(priority, frame)?;
        self.queued.notify_one();
        Ok(())
    }

    pub fn call(&self, request: Bytes) -> Result<oneshot::Receiver<Answer>, Error> {
        let mut state = self.state.lock();
        if state.calls.len() >= MAX_CALLS {
            return Err(Error::Full);
        }
        state.pulse.wanted();
        state.last_call += 1;
        let call = state.last_call;
        state.push(0, Frame::new(Kind::Request, call, request))?;
        let (answer, receiver) = oneshot::channel();
        state.calls.insert(call, answer);
        self.queued.notify_one();
        Ok(receiver)
    }

    pub fn silence(&self) -> Duration {
        let mut state = self.state.lock();
        state.pulse.wanted();
        state.pulse.silence()
    }

    /// Moves the link's time on by one tick, and returns whether it is still needed.
    pub fn tick(&self) -> bool {
        let mut state = self.state.lock();
        state.calls.retain(|_, answer| !answer.is_closed());
        if !state.calls.is_empty() {
            state.pulse.wanted();
        }
        if !state.outbox.is_empty() {
            state.pulse.sent();
        }
        match state.pulse.tick() {
            Due::Ping if state.outbox.is_empty() => {
                let _ = state.push(0, Frame::beat());
                self.queued.notify_one();
            }
            Due::Ping | Due::Nothing => {}
            Due::Abandon => self.discard(&mut state),
            Due::Close => return false,
        }
        true
    }

    fn discard(&self, state: &mut State) {
        let parcels = state.outbox.drain().filter(|frame| frame.kind == Kind::Parcel).count();
        self.shared.counters.lock().parcels_dropped += parcels as u64;
    }

    /// Fails every call. Parcels wait for the next connection, unless their addressee is gone.
    fn fail(&self, error: &Error) {
        let mut state = self.state.lock();
        for (_, answer) in state.calls.drain() {
            let _ = answer.send(Err(error.clone()));
        }
        if matches!(self.route, Route::Calls { .. }) || *error == Error::Restarted {
            self.discard(&mut state);
        }
    }

    /// Keeps a connection up whenever there is something to send. Never returns.
    pub async fn run(&self) {
        let mut spare = None;
        loop {
            let mut stream = match spare.take() {
                Some(stream) => stream,
                None => self.connect().await,
            };
            self.state.lock().pulse.heard();
            let (reader, writer) = stream.split();
            tokio::select! {
                biased;
                Err(error) = self.read(reader) => self.shared.broken(&error),
                Err(error) = self.write(writer) => self.shared.broken(&error),
                fresh = self.replacement() => spare = Some(fresh),
            }
            // Reset, so that the kernel does not deliver stale frames once the network heals.
            let _ = socket2::SockRef::from(stream.socket()).set_linger(Some(Duration::ZERO));
            self.fail(&Error::Lost);
        }
    }

    async fn await_frames(&self) {
        while self.state.lock().outbox.is_empty() {
            self.queued.notified().await;
        }
    }

    async fn connect(&self) -> Stream {
        loop {
            self.await_frames().await;
            match self.dial().await {
                Ok(stream) => return stream,
                Err(error) => {
                    tracing::debug!(route = ?self.route, %error, "cannot connect");
                    self.fail(&error);
                }
            }
            sleep(REDIAL).await;
        }
    }

    async fn dial(&self) -> Result<Stream, Error> {
        let (address, lane) = match self.route {
            Route::Calls { address, service } => (address, Lane::Calls { service }),
            Route::Parcels(peer) => (peer.address, Lane::Parcels),
        };
        let late = |_| Error::Unreachable(io::ErrorKind::TimedOut);
        let socket = timeout(CONNECT, TcpStream::connect(address)).await.map_err(late)??;
        let proof = handshake::open(socket, &self.shared.secret, self.me, lane);
        let (stream, id) = timeout(handshake::DEADLINE, proof).await.map_err(late)??;
        match self.route {
            Route::Parcels(peer) if peer.id != id => Err(Error::Restarted),
            _ => Ok(stream),
        }
    }

    /// A connection that works while the present one stays silent. Silence alone drops nothing: a peer
    /// that is merely busy answers on the old connection before it finishes a new handshake.
    async fn replacement(&self) -> Stream {
        let doubted = || self.state.lock().pulse.silence() >= DOUBT;
        loop {
            sleep(TICK).await;
            if doubted()
                && let Ok(stream) = self.dial().await
            {
                sleep(TICK).await;
                if doubted() {
                    return stream;
                }
            }
        }
    }

    async fn write(&self, mut stream: WriteHalf<'_>) -> io::Result<()> {
        loop {
            self.await_frames().await;
            let batch = {
                let mut state = self.state.lock();
                state.pulse.sent();
                let mut batch = state.outbox.batch();
                let awaited = |call| state.calls.get(&call).is_some_and(|answer| !answer.is_closed());
                batch.retain(|frame| frame.kind != Kind::Request || awaited(frame.call));
                batch
            };
            let written = frame::write(&mut stream, &batch).await?;
            self.shared.counters.lock().bytes_sent += written as u64;
        }
    }

    async fn read(&self, stream: ReadHalf<'_>) -> io::Result<()> {
        let mut reader = Reader::new(stream, |_| self.state.lock().pulse.heard());
        loop {
            let frame = reader.next().await?;
            self.shared.counters.lock().bytes_received += frame.size() as u64;
            let outcome = match frame.kind {
                Kind::Beat => continue,
                Kind::Reply => Ok(frame.body),
                Kind::Declined => Err(Error::Declined),
                Kind::Parcel | Kind::Request => return Err(frame::corrupt("a frame came the wrong way")),
            };
            if let Some(answer) = self.state.lock().calls.remove(&frame.call) {
                let _ = answer.send(outcome);
            }
        }
    }
}
