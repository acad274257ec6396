//! An engine's actions as parcels, and back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use postcard::ser_flavors::Size;
use ptg::{Action, Form, Read};
use serde::{Deserialize, Serialize};
use transport::{Endpoint, Parcel, Peer};

use crate::program::{Data, Format, GraphOf, Malformed, Observation, Program, Summary, Tile};

pub(crate) type Note<P> = ptg::Note<Tile<P>, Summary<P>, Format<P>>;

/// Keeps a parcel's head far below the transport's limit. It is of bytes, because a summary may take tens of
/// kilobytes, and a parcel that is too long would be dropped again each time that it was asked for.
const NOTE_BYTES_A_PARCEL: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
enum Head<P: Program> {
    Notes(Vec<Note<P>>),
    /// The numbers are the parcel's body.
    Copy(Tile<P>, Form<Format<P>>),
    /// The whole tile is the parcel's body.
    Offer(Tile<P>, Summary<P>),
}

pub(crate) enum Message<P: Program> {
    Notes(Vec<Note<P>>),
    Copy(Read<GraphOf<P>>, Data<P>),
    Offer(Tile<P>, Summary<P>, Data<P>),
}

/// A parcel's run, and what it says.
pub(crate) fn decode<P: Program>(head: &[u8], body: &[u8]) -> Result<(u64, Message<P>), Malformed> {
    let (run, head): (u64, Head<P>) = postcard::from_bytes(head)?;
    let message = match head {
        Head::Notes(notes) => Message::Notes(notes),
        Head::Offer(tile, summary) => Message::Offer(tile, summary, P::decode(Form::Whole, body)?),
        Head::Copy(tile, form) => Message::Copy((tile, form.clone()), P::decode(form, body)?),
    };
    Ok((run, message))
}

/// What one engine wants sent.
pub(crate) struct Batch<P: Program> {
    pub run: u64,
    pub gang: Arc<[Peer]>,
    pub program: Arc<P>,
    pub actions: Vec<Action<P::Kernel>>,
}

impl<P: Program> Batch<P> {
    /// Notes go first, then copies on a critical path. The rest go in the order that they were pulled, which
    /// is by priority within a run, and is fair between runs.
    pub fn post(self, endpoint: &Endpoint) {
        let post = |to: usize, priority, head: Head<P>, body| {
            let Some(body) = body else { return };
            let head = Bytes::from(postcard::to_stdvec(&(self.run, head)).expect("a head is plain data"));
            self.program.observe(Observation::SentNotes(head.len()));
            endpoint.post(&self.gang[to], Parcel { priority, head, body });
        };
        let mut notes = BTreeMap::<usize, Vec<Note<P>>>::new();
        for action in self.actions {
            match action {
                Action::Tell(to, note) => notes.entry(to).or_default().push(note),
                Action::Offer(to, tile, summary, data) => {
                    post(to, 1, Head::Offer(tile, summary), self.program.encode(tile, Form::Whole, &data));
                }
                Action::Send(order, data) => {
                    let priority = if order.priority < ptg::ROUTINE { 1 } else { 2 };
                    let body = self.program.encode(order.tile, order.form.clone(), &data);
                    post(order.reader, priority, Head::Copy(order.tile, order.form), body);
                }
            }
        }
        for (to, notes) in notes {
            in_parcels(notes).into_iter().for_each(|some| post(to, 0, Head::Notes(some), Some(Bytes::new())));
        }
    }
}

/// Cuts notes into the heads of parcels, in order. One that is longer than a parcel's share goes alone.
fn in_parcels<N: Serialize>(notes: Vec<N>) -> Vec<Vec<N>> {
    let (mut parcels, mut room) = (Vec::<Vec<N>>::new(), 0_usize);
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

    use ptg::{Graph, Home, Inputs, Kernel, Outcome, Plan, Stint};
    use transport::Secret;

    use super::*;

    /// A graph without tiles, whose summaries are bytes.
    struct Empty;

    #[rustfmt::skip]
    impl Graph for Empty {
        type Tile = usize;
        type Summary = Vec<u8>;
        type Format = ();
        type Task = ();
        fn nodes(&self) -> usize { 1 }
        fn tiles(&self, _: usize) -> Box<dyn Iterator<Item = usize> + Send> { Box::new(0..0) }
        fn home(&self, _: usize) -> Home { unreachable!() }
        fn rank(&self, _: usize) -> u64 { unreachable!() }
        fn last_reader(&self, _: usize) -> u64 { unreachable!() }
        fn priority(&self, _: usize, _: u32) -> u64 { unreachable!() }
        fn steps(&self, _: usize) -> u32 { unreachable!() }
        fn inputs(&self, _: usize, _: u32) -> Inputs<Self> { unreachable!() }
        fn plan(&self, _: usize, _: u32, _: &[&Vec<u8>]) -> Plan<Self> { unreachable!() }
        fn room(&self, _: &Read<Self>, _: &Vec<u8>) -> u64 { unreachable!() }
    }

    #[rustfmt::skip]
    impl Kernel for Empty {
        type Graph = Self;
        type State = ();
        type Data = ();
        fn run(&self, _: Stint<Self>) -> Outcome<Self> { unreachable!() }
    }

    #[rustfmt::skip]
    impl Program for Empty {
        type Kernel = Self;
        type Output = ();
        fn graph(&self) -> Arc<Self> { Arc::new(Self) }
        fn kernel(&self) -> &Self { self }
        fn output(&self, _: usize, _: &Vec<u8>) -> Option<()> { None }
        fn panicked(_: String) {}
        fn encode(&self, _: usize, _: Form<()>, (): &()) -> Option<Bytes> { None }
        fn decode(_: Form<()>, _: &[u8]) -> Result<(), Malformed> { Ok(()) }
    }

    #[tokio::test]
    async fn notes_that_are_together_too_long_for_a_parcel_all_arrive_in_order() {
        let secret = Secret::new("the secret of both ends").unwrap();
        let bind = async || Endpoint::bind(([127, 0, 0, 1], 0).into(), None, secret.clone()).await.unwrap();
        let (owner, reader) = (bind().await, bind().await);
        let (arrived, mut inbox) = tokio::sync::mpsc::channel(1024);
        reader.on_parcel(move |_, head, body| _ = arrived.try_send(decode::<Empty>(&head, &body).unwrap().1));

        // From a few bytes to a hundred kilobytes each, and 15 MB in all.
        let tell = |tile| Action::Tell(0, ptg::Note::Finished(tile, vec![0; 340 * tile]));
        Batch {
            run: 1,
            gang: [reader.me()].into(),
            program: Arc::new(Empty),
            actions: (0..300).map(tell).collect(),
        }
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
            assert!(matches!(note, ptg::Note::Finished(tile, _) if *tile == nth));
        }
    }
}
