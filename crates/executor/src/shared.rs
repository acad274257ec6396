//! What a node's workers, sockets and clock have in common.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::mpsc;
use transport::Endpoint;

use crate::board::Board;
use crate::busy::BusyClock;
use crate::duty::{Config, Event};
use crate::inbox::{Arrived, Inbox};
use crate::program::Program;
use crate::wire;

pub(crate) struct Shared<P: Program> {
    pub config: Config,
    pub endpoint: Endpoint,
    pub events: mpsc::Sender<Event<P>>,
    pub busy: Arc<BusyClock>,
    pub inbox: Inbox<P>,
    pub board: Mutex<Board<P>>,
    pub work: Condvar,
    /// [They](crate::stand_ins) wait apart from the workers, since each can take only one owner's work.
    pub stand_ins: Condvar,
}

impl<P: Program> Shared<P> {
    /// Lets go of the board, wakes a worker if there is work, and sends what the engines have asked for.
    pub fn release(&self, mut board: MutexGuard<'_, Board<P>>) {
        let (outgoing, has_work) = (board.take_outgoing(), board.has_work());
        drop(board);
        for batch in outgoing {
            let run = batch.run;
            batch.post(&self.endpoint).unwrap_or_else(|why| self.undeliverable(run, why));
        }
        if has_work {
            self.work.notify_one();
        }
        self.stand_ins.notify_all();
    }

    pub fn on_parcel(&self, Arrived { from, head, body }: Arrived) {
        let decoded = wire::decode(&head, &body);
        drop((head, body));
        match decoded {
            Ok((run, Err(error))) => {
                tracing::warn!(from, run, %error, "dropped a parcel that made no sense");
                if self.board.lock().run(run).is_some_and(|run| run.has_member(from)) {
                    self.undeliverable(run, format!("a message made no sense: {error}"));
                }
            }
            Ok((run, Ok(message))) => {
                let mut board = self.board.lock();
                board.deliver(run, from, message);
                if !(transport::lab::on(transport::lab::DRAIN) && self.inbox.has_parcel_next()) {
                    self.release(board);
                }
            }
            Err(error) => tracing::warn!(from, %error, "dropped a parcel that made no sense"),
        }
    }

    fn undeliverable(&self, run: u64, why: String) {
        // If the queue is full, the tile is asked for again, and so this is said again.
        _ = self.events.try_send(Event::Undeliverable { run, why });
    }

    pub fn tick(&self) {
        let mut board = self.board.lock();
        board.roster.tick(self.config.threads);
        let awaited = board.tick();
        self.release(board);
        for (run, peer) in awaited {
            if self.endpoint.silence(&peer) > self.config.link_patience {
                // If the queue is full, the next tick says it again.
                _ = self.events.try_send(Event::Unreachable { run, peer });
            }
        }
    }
}
