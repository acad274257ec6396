//! An engine's actions as parcels, and back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use postcard::ser_flavors::Size;
use ptg::{Action, Form};
use serde::{Deserialize, Serialize};
use transport::{Endpoint, Parcel, Peer, Receipt};

use crate::program::{Data, Format, Malformed, Observation, Program, Summary, Tile};
use crate::traffic::{Link, Load};

pub(crate) type Note<P> = ptg::Note<Tile<P>, Summary<P>, Format<P>>;

/// Notes share a parcel up to this many bytes. One summary may take megabytes.
const NOTE_BYTES_A_PARCEL: usize = 64 << 10;
/// So do copies, up to this many. Nothing overtakes a parcel that has begun to leave.
const COPY_BYTES_A_PARCEL: usize = 512 << 10;

/// What some bytes of a parcel's body are.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) enum Label<P: Program> {
    Copy(Tile<P>, Form<Format<P>>),
    /// The whole tile.
    Offer(Tile<P>, Summary<P>),
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
struct Head<P: Program> {
    /// Whether the notes ask again.
    is_repeat: bool,
    notes: Vec<Note<P>>,
    /// The parts of the body, with their lengths.
    labels: Vec<(Label<P>, usize)>,
}

/// What a parcel says. Its notes are heard first.
pub(crate) struct Message<P: Program> {
    pub is_repeat: bool,
    pub notes: Vec<Note<P>>,
    pub copies: Vec<(Label<P>, Data<P>)>,
}

impl<P: Program> Message<P> {
    pub fn of_note(note: Note<P>) -> Self {
        Self { is_repeat: false, notes: vec![note], copies: Vec::new() }
    }
}

/// A parcel's run, and what it says.
pub(crate) fn decode<P: Program>(
    head: &[u8],
    mut body: &[u8],
) -> postcard::Result<(u64, Result<Message<P>, Malformed>)> {
    let (run, head) = postcard::take_from_bytes(head)?;
    let copy = |(label, length): (Label<P>, usize)| -> Result<_, Malformed> {
        let form = if let Label::Copy(_, form) = &label { form.clone() } else { Form::Whole };
        Ok((label, P::decode(form, body.split_off(..length).ok_or("a parcel's body is too short")?)?))
    };
    let message = || {
        let Head { is_repeat, notes, labels } = postcard::from_bytes(head)?;
        Ok(Message { is_repeat, notes, copies: labels.into_iter().map(copy).collect::<Result<_, _>>()? })
    };
    Ok((run, message()))
}

/// A parcel that is being filled.
struct Draft<P: Program> {
    priority: u64,
    head: Head<P>,
    parts: Vec<Bytes>,
    /// Of the parts.
    bytes: usize,
}

impl<P: Program> Draft<P> {
    fn new(priority: u64, is_repeat: bool, notes: Vec<Note<P>>) -> Self {
        Self { priority, head: Head { is_repeat, notes, labels: Vec::new() }, parts: Vec::new(), bytes: 0 }
    }

    /// Copies of one priority share a parcel. Notes share one only with the copies that they announce, as any others
    /// would delay them.
    fn takes(&self, priority: u64, bytes: usize) -> bool {
        let announces = || self.head.notes.iter().any(|note| matches!(note, ptg::Note::Shipped(..)));
        self.bytes + bytes <= COPY_BYTES_A_PARCEL && (self.priority == priority || announces())
    }
}

/// What goes to one peer.
struct Mail<P: Program> {
    notes: Vec<Note<P>>,
    repeats: Vec<Note<P>>,
    /// With their priorities.
    copies: Vec<(u64, Label<P>, Data<P>)>,
}

impl<P: Program> Default for Mail<P> {
    fn default() -> Self {
        Self { notes: Vec::new(), repeats: Vec::new(), copies: Vec::new() }
    }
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
    /// is by priority within a run, and is fair between runs. All that is for one peer is posted at once.
    ///
    /// Fails if a tile cannot be had in the form that was asked for.
    pub fn post(mut self, endpoint: &Endpoint) -> Result<(), String> {
        let mut peers = BTreeMap::<usize, Mail<P>>::new();
        for action in std::mem::take(&mut self.actions) {
            let mail = peers.entry(action.addressee()).or_default();
            match action {
                Action::Tell(_, note) => mail.notes.push(note),
                Action::Offer(_, tile, summary, data) => {
                    mail.copies.push((1, Label::Offer(tile, summary), data))
                }
                Action::Send(order, data) => {
                    let priority = if order.priority < ptg::ROUTINE { 1 } else { 2 };
                    mail.copies.push((priority, Label::Copy(order.tile, order.form), data));
                }
            }
        }
        for (to, note) in std::mem::take(&mut self.repeats) {
            peers.entry(to).or_default().repeats.push(note);
        }
        // Encoding takes time, which no other peer's notes should wait for.
        let (quick, slow): (Vec<_>, Vec<_>) = peers.into_iter().partition(|(_, mail)| mail.copies.is_empty());
        for (to, mail) in quick.into_iter().chain(slow) {
            let parcels = self.drafts(mail)?.into_iter().map(|draft| self.seal(to, draft));
            endpoint.post_together(&self.gang[to], parcels.collect());
        }
        Ok(())
    }

    fn drafts(&self, Mail { notes, repeats, mut copies }: Mail<P>) -> Result<Vec<Draft<P>>, String> {
        let of_notes =
            |notes, is_repeat| in_parcels(notes).into_iter().map(move |it| Draft::new(0, is_repeat, it));
        let mut drafts = Vec::from_iter(of_notes(notes, false));
        copies.sort_by_key(|&(priority, ..)| priority);
        for (priority, label, data) in copies {
            let (tile, form) = match &label {
                Label::Copy(tile, form) => (*tile, form.clone()),
                Label::Offer(tile, _) => (*tile, Form::Whole),
            };
            let Some(part) = self.program.encode(tile, form, &data) else {
                return Err(format!("{tile} cannot be sent in the form that was asked for"));
            };
            if !drafts.last().is_some_and(|last| last.takes(priority, part.len())) {
                drafts.push(Draft::new(priority, false, Vec::new()));
            }
            let draft = drafts.last_mut().expect("there is one now");
            draft.head.labels.push((label, part.len()));
            draft.bytes += part.len();
            draft.parts.push(part);
        }
        drafts.extend(of_notes(repeats, true));
        Ok(drafts)
    }

    fn seal(&self, to: usize, Draft { priority, head, mut parts, .. }: Draft<P>) -> Parcel {
        let is_repeat = head.is_repeat;
        let head = Bytes::from(postcard::to_stdvec(&(self.run, head)).expect("a head is plain data"));
        self.program.observe(Observation::SentNotes(head.len()));
        let load = match parts.is_empty() && head.len() <= NOTE_BYTES_A_PARCEL {
            _ if is_repeat => Load::Repeats,
            true => Load::Notes,
            false => Load::Bulk,
        };
        // A large tile goes alone, and is not copied.
        let body = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
        Parcel { priority, head, body, receipt: Some(self.links[to].receipt(load)) }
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

    use ptg::{Graph, Home, Inputs, Kernel, Outcome, Plan, Read, Stint};
    use transport::Secret;

    use super::*;

    /// A graph without tiles, whose summaries and data are bytes.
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
        type Data = Bytes;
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
        fn encode(&self, _: usize, _: Form<()>, data: &Bytes) -> Option<Bytes> { Some(data.clone()) }
        fn decode(_: Form<()>, bytes: &[u8]) -> Result<Bytes, Malformed> { Ok(Bytes::copy_from_slice(bytes)) }
    }

    fn batch(to: Peer, actions: Vec<Action<Empty>>) -> Batch<Empty> {
        let (gang, links) = ([to].into(), [Arc::default()].into());
        Batch {
            run: 1,
            gang,
            links,
            program: Arc::new(Empty),
            actions,
            repeats: Vec::new(),
            _receipts: Vec::new(),
        }
    }

    /// For each parcel that carries a note and copies of these sizes: its priority, its notes, and its copies.
    fn packed(note: Note<Empty>, sizes: &[usize]) -> Vec<(u64, usize, Vec<usize>)> {
        let batch = batch(Peer { id: 0, address: ([127, 0, 0, 1], 0).into() }, Vec::new());
        let data = |tile: usize| Bytes::from(vec![tile as u8; sizes[tile]]);
        let copies = (0..sizes.len()).map(|tile| (2, Label::Copy(tile, Form::Whole), data(tile))).collect();
        let unpacked = |draft| {
            let Parcel { priority, head, body, .. } = batch.seal(0, draft);
            let Message { notes, copies, .. } = decode::<Empty>(&head, &body).unwrap().1.unwrap();
            let tile = |(label, bytes)| match label {
                Label::Copy(tile, _) if bytes == data(tile) => tile,
                _ => panic!("a copy has changed"),
            };
            (priority, notes.len(), copies.into_iter().map(tile).collect())
        };
        let mail = Mail { notes: vec![note], repeats: Vec::new(), copies };
        batch.drafts(mail).unwrap().into_iter().map(unpacked).collect()
    }

    #[test]
    fn small_copies_share_a_parcel_with_each_other_and_with_the_note_that_announces_them() {
        let sizes = [10, 0, 3_000, COPY_BYTES_A_PARCEL + 1, 7];
        let shipped = ptg::Note::Shipped(0, Vec::new(), vec![Form::Whole]);
        assert_eq!(packed(shipped, &sizes), [(0, 1, vec![0, 1, 2]), (2, 0, vec![3]), (2, 0, vec![4])]);
        assert_eq!(packed(ptg::Note::Watch(9), &sizes[..3]), [(0, 1, vec![]), (2, 0, vec![0, 1, 2])]);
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
        batch(reader.me(), (0..300).map(tell).collect()).post(&owner).unwrap();
        assert_eq!(owner.counters().parcels_dropped, 0);

        let mut heard = Vec::new();
        while heard.len() < 300 {
            match tokio::time::timeout(Duration::from_secs(60), inbox.recv()).await {
                Ok(Some(message)) => heard.extend(message.notes),
                _ => panic!("only {} notes came", heard.len()),
            }
        }
        for (note, nth) in heard.iter().zip(0..) {
            assert!(matches!(note, ptg::Note::Finished(tile, _) if *tile == nth));
        }
    }
}
