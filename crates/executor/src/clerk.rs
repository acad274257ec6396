//! The thread that takes the board's lock on behalf of the sockets and the clock.
//!
//! A graph is planned under that lock, and may take its time. The threads that serve sockets also send the node's
//! heartbeats, so they only leave things in the [inbox](crate::inbox), and never wait for the board.

use std::sync::Arc;
use std::time::Instant;

use crate::inbox::Errand;
use crate::program::Program;
use crate::run::TICK;
use crate::shared::Shared;
use crate::worker::start_stand_ins;

pub(crate) fn serve<P: Program>(shared: &Arc<Shared<P>>) {
    let mut tick = Instant::now() + TICK;
    loop {
        match shared.inbox.next(tick) {
            Errand::Close => break,
            Errand::Reconcile(duties) => {
                let mut board = shared.board.lock();
                board.reconcile(duties, shared.endpoint.me());
                shared.release(board);
            }
            Errand::Tick => {
                shared.tick();
                start_stand_ins(shared);
                tick = Instant::now() + TICK;
            }
            Errand::Look(look) => look(&mut shared.board.lock()),
            Errand::Deliver(parcel) => shared.on_parcel(parcel),
        }
    }
    shared.board.lock().closed = true;
    shared.work.notify_all();
    shared.stand_ins.notify_all();
}
