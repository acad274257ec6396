//! An engine's actions as parcels, and back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use postcard::ser_flavors::Size;
use ptg::{Action, Form, Read};
use serde::{Deserialize, Serialize};
use transport::{Endpoint, Parcel, Peer, Receipt};

use crate::program::{Data, Format, GraphOf, Malformed, Observation, Program, Summary, Tile};
use crate::traffic::{Link, Load};

pub(crate) type Note<P> = ptg::Note<Tile<P>, Summary<P>, Format<P>>;

/// Notes share a parcel up to this many bytes. One summary may take megabytes.
const NOTE_BYTES_A_PARCEL: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
enum Head<P: Program> {
    Notes(Vec<Note<P>>),
    /// The numbers are the parcel's body.
    Copy(Tile<P>, Form<Format<P>>),
    /// The whole tile is the parcel's body.
    Offer(Tile<P>, Summary<P>),
    /// Notes that ask again.
    Repeats(Vec<Note<P>>),
}

pub(crate) enum Message<P: Program> {
    Notes(Vec<Note<P>>),
    Copy(Read<GraphOf<P>>, Data<P>),
    Offer(Tile<P>, Summary<P>, Data<P>),
    Repeats(Vec<Note<P>>),
}

/// A parcel's run, and what it says.
pub(crate) fn decode<P: Program>(
    head: &[u8],
    body: &[u8],
) -> postcard::Result<(u64, Result<Message<P>, Malformed>)> {
    let (run, head) = postcard::take_from_bytes(head)?;
    let message = || {
        Ok(match postcard::from_bytes::<Head<P>>(head)? {
            Head::Notes(notes) => Message::Notes(notes),
            Head::Repeats(notes) => Message::Repeats(notes),
            Head::Offer(tile, summary) => Message::Offer(tile, summary, P::decode(Form::Whole, body)?),
            Head::Copy(tile, form) => Message::Copy((tile, form.clone()), P::decode(form, body)?),
        })
    };
    Ok((run, message()))
}

/// What one engine wants sent.
pub(crate) struct Batch<P: Program> {
    pub run: u64,
    pub gang: Arc<[Peer]>,
    pub links: Arc<[Arc<Link>]>,
    pub program: Arc<P>,
    pub actions: Vec<Action<P::Kernel>>,
    pub repeats: Vec<(usize, Note<P>)>,
    pub _receipts: Vec<Receipt>,
}

impl<P: Program> Batch<P> {
    /// Notes go first, then copies on a critical path. The rest go in the order that they were pulled, which
    /// is by priority within a run, and is fair between runs.
    ///
    /// Fails if a tile cannot be had in the form that was asked for.
    pub fn post(self, endpoint: &Endpoint) -> Result<(), String> {
        let parcel = |to: usize, priority, load, head: Head<P>, body| {
            let head = Bytes::from(postcard::to_stdvec(&(self.run, head)).expect("a head is plain data"));
            self.program.observe(Observation::SentNotes(head.len()));
            let load = if matches!(load, Load::Notes) && head.len() > NOTE_BYTES_A_PARCEL {
                Load::Bulk
            } else {
                load
            };
            let receipt = Some(self.links[to].receipt(load));
            Parcel { priority, head, body, receipt }
        };
        let encode = |tile, form, data| {
            let bytes = self.program.encode(tile, form, &data);
            bytes.ok_or_else(|| format!("{tile} cannot be sent in the form that was asked for"))
        };
        let (mut notes, mut copies) = (Vec::new(), BTreeMap::<usize, Vec<_>>::new());
        for action in self.actions {
            let (to, copy) = match action {
                Action::Tell(to, note) => {
                    notes.push((to, note));
                    continue;
                }
                Action::Offer(to, tile, summary, data) => {
                    (to, (1, Head::Offer(tile, summary), (tile, Form::Whole), data))
                }
                Action::Send(order, data) => {
                    let priority = if order.priority < ptg::ROUTINE { 1 } else { 2 };
                    (order.reader, (priority, Head::Copy(order.tile, order.form.clone()), order.read(), data))
                }
            };
            copies.entry(to).or_default().push(copy);
        }
        let post = |to, load, head| endpoint.post(&self.gang[to], parcel(to, 0, load, head, Bytes::new()));
        by_peer(notes).for_each(|(to, some)| post(to, Load::Notes, Head::Notes(some)));
        by_peer(self.repeats).for_each(|(to, some)| post(to, Load::Repeats, Head::Repeats(some)));
        for (to, copies) in copies {
            let parcels = copies.into_iter().map(|(priority, head, (tile, form), data)| {
                Ok(parcel(to, priority, Load::Bulk, head, encode(tile, form, data)?))
            });
            endpoint.post_together(&self.gang[to], parcels.collect::<Result<_, String>>()?);
        }
        Ok(())
    }
}

/// The heads of parcels for these notes, each with its addressee.
fn by_peer<N: Serialize>(notes: Vec<(usize, N)>) -> impl Iterator<Item = (usize, Vec<N>)> {
    let mut peers = BTreeMap::<usize, Vec<N>>::new();
    notes.into_iter().for_each(|(to, note)| peers.entry(to).or_default().push(note));
    peers.into_iter().flat_map(|(to, notes)| in_parcels(notes).into_iter().map(move |some| (to, some)))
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
        reader.on_parcel(move |_, head, body| {
            _ = arrived.try_send(decode::<Empty>(&head, &body).unwrap().1.unwrap())
        });

        // From a few bytes to a hundred kilobytes each, and 15 MB in all.
        let tell = |tile| Action::Tell(0, ptg::Note::Finished(tile, vec![0; 340 * tile]));
        Batch {
            run: 1,
            gang: [reader.me()].into(),
            links: [Arc::default()].into(),
            program: Arc::new(Empty),
            repeats: Vec::new(),
            _receipts: Vec::new(),
            actions: (0..300).map(tell).collect(),
        }
        .post(&owner)
        .unwrap();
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
