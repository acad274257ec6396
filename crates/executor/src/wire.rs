//! An engine's actions as parcels, and back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use likelihood::graph::{LikelihoodGraph, Summary, Tile};
use likelihood::{Held, Kernels};
use ptg::{Action, Form, Read};
use serde::{Deserialize, Serialize};
use tile::{Cast, Original, Precision};
use transport::{Endpoint, Parcel, Peer};

use crate::meter::Meter;

pub(crate) type Note = ptg::Note<Tile, Summary, Precision>;

/// Keeps a parcel's head far below the transport's limit.
const NOTES_PER_PARCEL: usize = 4096;

#[derive(Serialize, Deserialize)]
enum Head {
    Notes(Vec<Note>),
    /// The numbers are the parcel's body.
    Copy(Tile, Form<Precision>),
    /// The whole tile is the parcel's body.
    Offer(Tile, Summary),
}

pub(crate) enum Message {
    Notes(Vec<Note>),
    Copy(Read<LikelihoodGraph>, Held),
    Offer(Tile, Summary, Held),
}

/// A parcel's run, and what it says.
pub(crate) fn decode(head: &[u8], body: &[u8]) -> Result<(u64, Message), Box<dyn std::error::Error>> {
    let (run, head) = postcard::from_bytes(head)?;
    let whole = || Original::from_wire(body).map(|original| Held::Whole(Arc::new(original)));
    let message = match head {
        Head::Notes(notes) => Message::Notes(notes),
        Head::Offer(tile, summary) => Message::Offer(tile, summary, whole()?),
        Head::Copy(tile, Form::Whole) => Message::Copy((tile, Form::Whole), whole()?),
        Head::Copy(tile, Form::Narrowed(_)) => {
            // The numbers say what they are, so a copy cannot pass for a wider one.
            let cast = Cast::from_wire(body)?;
            Message::Copy((tile, Form::Narrowed(cast.precision())), Held::Narrowed(cast))
        }
    };
    Ok((run, message))
}

/// What one engine wants sent.
pub(crate) struct Batch {
    pub run: u64,
    pub gang: Arc<[Peer]>,
    pub meter: Arc<Meter>,
    pub actions: Vec<Action<Kernels>>,
}

impl Batch {
    /// Notes go first, then copies on a critical path. The rest go in the order that they were pulled, which
    /// is by priority within a run, and is fair between runs.
    pub fn post(self, endpoint: &Endpoint) {
        let post = |to: usize, priority, head, body| {
            let head = Bytes::from(postcard::to_stdvec(&(self.run, head)).expect("a head is plain data"));
            self.meter.sent_notes(head.len());
            endpoint.post(&self.gang[to], Parcel { priority, head, body });
        };
        let send = |to, priority, head, tile, copy: &Held| {
            let body = match copy {
                Held::Whole(original) => original.to_wire(),
                Held::Narrowed(cast) => cast.to_wire(),
            };
            self.meter.sent_copy(tile, copy.numbers().precision(), body.len());
            post(to, priority, head, body);
        };
        let mut notes = BTreeMap::<usize, Vec<Note>>::new();
        for action in self.actions {
            match action {
                Action::Tell(to, note) => notes.entry(to).or_default().push(note),
                Action::Offer(to, tile, summary, held) => {
                    send(to, 1, Head::Offer(tile, summary), tile, &held)
                }
                Action::Send(order, held) => {
                    let Some(copy) = held.in_form(order.form) else { continue };
                    let priority = if order.priority < ptg::ROUTINE { 1 } else { 2 };
                    send(order.reader, priority, Head::Copy(order.tile, order.form), order.tile, &copy);
                }
            }
        }
        for (to, notes) in notes {
            for some in notes.chunks(NOTES_PER_PARCEL) {
                post(to, 0, Head::Notes(some.to_vec()), Bytes::new());
            }
        }
    }
}
