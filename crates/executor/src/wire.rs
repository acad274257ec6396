//! An engine's actions as parcels, and back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use likelihood::graph::{LikelihoodGraph, Summary, Tile};
use likelihood::{Held, Kernels};
use postcard::ser_flavors::Size;
use ptg::{Action, Form, Read};
use serde::{Deserialize, Serialize};
use tile::{Cast, Original, Precision};
use transport::{Endpoint, Parcel, Peer};

use crate::meter::Meter;

pub(crate) type Note = ptg::Note<Tile, Summary, Precision>;

/// Keeps a parcel's head far below the transport's limit. It is of bytes, because a summary may take tens of
/// kilobytes, and a parcel that is too long would be dropped again each time that it was asked for.
const NOTE_BYTES_A_PARCEL: usize = 64 << 10;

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
            in_parcels(notes).into_iter().for_each(|some| post(to, 0, Head::Notes(some), Bytes::new()));
        }
    }
}

/// Cuts notes into the heads of parcels, in order. One that is longer than a parcel's share goes alone.
fn in_parcels(notes: Vec<Note>) -> Vec<Vec<Note>> {
    let (mut parcels, mut room) = (Vec::<Vec<Note>>::new(), 0_usize);
    for note in notes {
        let bytes = postcard::serialize_with_flavor(&note, Size::default()).expect("a note is plain data");
        match parcels.last_mut() {
            Some(last) if bytes <= room => last.push(note),
            _ => {
                parcels.push(vec![note]);
                room = NOTE_BYTES_A_PARCEL;
            }
        }
        room = room.saturating_sub(bytes);
    }
    parcels
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use likelihood::graph::Class;
    use likelihood::{Interval, Tally};
    use transport::Secret;

    use super::*;
    use crate::meter::BusyClock;

    #[tokio::test]
    async fn notes_that_are_together_too_long_for_a_parcel_all_arrive_in_order() {
        let secret = Secret::new("the secret of both ends").unwrap();
        let bind = async || Endpoint::bind(([127, 0, 0, 1], 0).into(), None, secret.clone()).await.unwrap();
        let (owner, reader) = (bind().await, bind().await);
        let (arrived, mut inbox) = tokio::sync::mpsc::channel(1024);
        reader.on_parcel(move |_, head, body| _ = arrived.try_send(decode(&head, &body).unwrap().1));

        // From a few bytes to a hundred kilobytes each, and 15 MB in all.
        let interval = Interval {
            node: 0,
            worker: 0,
            tile: Class::Total.at([]),
            tasks: 1,
            start: u64::MAX,
            duration: u64::MAX,
        };
        let timeline = |node: usize| vec![interval; 14 * node];
        let summary = |node| Summary::Tally(Arc::new(Tally { timeline: timeline(node), ..Tally::default() }));
        let tell = |node| Action::Tell(0, Note::Finished(Class::Tally.at([node]), summary(node)));
        let meter = Arc::new(Meter::new(Arc::new(BusyClock::new(1)), 1, false));
        Batch { run: 1, gang: [reader.me()].into(), meter, actions: (0..300).map(tell).collect() }
            .post(&owner);
        assert_eq!(owner.counters().parcels_dropped, 0);

        let mut heard = Vec::new();
        while heard.len() < 300 {
            match tokio::time::timeout(Duration::from_secs(60), inbox.recv()).await {
                Ok(Some(Message::Notes(notes))) => heard.extend(notes),
                _ => panic!("only {} notes came", heard.len()),
            }
        }
        for (note, nth) in heard.iter().zip(0..) {
            assert!(matches!(note, Note::Finished(tile, _) if *tile == Class::Tally.at([nth])));
        }
    }
}
