//! A node's handle on an upload that it is receiving.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use record::state::{Command, Outcome, Query, Reply};
use record::{ArrivalId, Caller, Digest};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::{Error, Ledger};

/// How often an upload asks whether another try waits for its room.
const ASKS_EVERY: Duration = Duration::from_secs(2);

/// How often a try asks for the room of another, which has to hear of that and end, or lose its node.
const WAITS_FOR_ROOM: usize = 20;

/// A file that is arriving, whose bytes count against its owner's quota. When this is dropped they no longer do,
/// and any copies are erased, unless the file has been recorded as a dataset.
pub struct Arrival {
    ledger: Ledger,
    id: ArrivalId,
    caller: Caller,
    key: Option<String>,
    charged: u64,
    /// Whether the leader may have heard of it.
    is_announced: AtomicBool,
    /// Held during each call, so that the end of the upload cannot overtake one that its caller has given up.
    turn: Arc<Mutex<()>>,
}

impl Arrival {
    /// Charges nothing yet.
    pub fn new(ledger: &Ledger, caller: &Caller) -> Self {
        let (ledger, caller) = (ledger.clone(), caller.clone());
        Self {
            ledger,
            id: rand::random(),
            caller,
            key: None,
            charged: 0,
            is_announced: false.into(),
            turn: Arc::default(),
        }
    }

    /// Makes it a try of the request with this idempotency key. Near the quota, such tries make way for each other.
    pub fn with_key(mut self, key: Option<String>) -> Self {
        self.key = key;
        self
    }

    /// Ends once another try waits for its room. This one must then be given up.
    pub fn replaced(&self) -> impl Future<Output = Error> + use<> {
        let (ledger, id, has_key) = (self.ledger.clone(), self.id, self.key.is_some());
        async move {
            loop {
                sleep(ASKS_EVERY).await;
                if has_key && ledger.read(Query::IsReplaced(id)).await == Ok(Reply::Flag(true)) {
                    return Error::UploadReplaced;
                }
            }
        }
    }

    /// For [`Upload::arrival`](crate::Upload::arrival).
    pub fn id(&self) -> ArrivalId {
        self.id
    }

    /// Whose file it is.
    pub fn caller(&self) -> &Caller {
        &self.caller
    }

    /// Makes sure that `bytes` are charged. If more has to be charged, it tries for `ahead` more than that first.
    pub async fn allow(&mut self, bytes: u64, ahead: u64) -> Result<(), Error> {
        if bytes <= self.charged {
            return Ok(());
        }
        for _ in 0..WAITS_FOR_ROOM {
            match self.charge(bytes + ahead).await {
                Err(Error::OverQuota { .. }) if ahead > 0 => return self.charge(bytes).await,
                Err(Error::UploadReplaced) => sleep(ASKS_EVERY / 2).await,
                outcome => return outcome,
            }
        }
        Err(Error::UploadReplaced)
    }

    /// Keeps nodes from erasing the file that is about to be copied, and returns the [`Upload::era`](crate::Upload::era).
    pub async fn begin_copies(&self, hash: Digest) -> Result<u64, Error> {
        match self.write(Command::BeginCopies { id: self.id, hash }).await? {
            Reply::Era(era) => Ok(era),
            _ => Err(Error::Unavailable),
        }
    }

    /// Keeps the leader from giving up on the file for as long as its `copies` are being made. They must end by themselves
    /// if they make no progress.
    pub async fn during<T>(&self, hash: Digest, copies: impl Future<Output = T>) -> T {
        let renew = async {
            loop {
                sleep(self.ledger.config().upload_patience / 4).await;
                // If the file has been condemned meanwhile, the first era shows that when it is recorded.
                _ = self.begin_copies(hash).await;
            }
        };
        tokio::select! {
            made = copies => made,
            never = renew => never,
        }
    }

    async fn charge(&mut self, bytes: u64) -> Result<(), Error> {
        let (id, member, caller, key) = (self.id, self.ledger.me(), self.caller.clone(), self.key.clone());
        self.write(Command::Arrive { id, member, caller, bytes, key }).await.map(|_| self.charged = bytes)
    }

    async fn write(&self, command: Command) -> Outcome {
        self.is_announced.store(true, Relaxed);
        let (ledger, turn) = (self.ledger.clone(), self.turn.clone().lock_owned().await);
        let call = tokio::spawn(async move {
            let _turn = turn;
            ledger.write(command).await
        });
        call.await.unwrap_or(Err(Error::Unavailable))
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        if !self.is_announced.load(Relaxed) {
            return;
        }
        let (ledger, id, turn) = (self.ledger.clone(), self.id, self.turn.clone());
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        runtime.spawn(async move {
            let _turn = turn.lock().await;
            // Full disks refuse the end only of an upload that has not begun.
            let is_unsettled = |error| error != Error::DisksFull && !ledger.is_stopped();
            while ledger.write(Command::EndArrival(id)).await.is_err_and(is_unsettled) {}
        });
    }
}
