//! What engines say to each other.
//!
//! A reader *watches* a tile, hears that it is *finished*, decides what form it needs, reserves room and
//! *pulls*. The reader starts every exchange and the answer never changes, so any message may be lost,
//! repeated or overtaken: a reader that hears nothing asks again.
//!
//! That is three legs. On the critical path a reader *awaits* instead, and is offered the whole tile in one. A reader
//! that knows early what it will read places a *standing order*, and the copy is then *shipped* with the news.

use serde::{Deserialize, Serialize};

use crate::{Form, Graph, Kernel, Node};

/// A small message about a tile `T`, with summary `S` and formats `F`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note<T, S, F> {
    /// Tell me when this tile is finished.
    Watch(T),
    /// The same, and if it is not finished yet, offer me the whole tile when it is.
    Await(T),
    /// When you announce this tile, ship it in this form. I have set so many bytes aside for all my orders with you.
    Standing(T, Form<F>, u64),
    /// The answer to a watch, or a borrower's to a loan.
    Finished(T, S),
    /// The answer to a watch, if copies follow in these forms.
    Shipped(T, S, Vec<Form<F>>),
    /// To the owner: fill this order, or have a node that pulled earlier relay it.
    Pull(Order<T, F>),
    /// Fill this order from what you hold; if you hold nothing, pass it to the owner.
    Deliver(Order<T, F>),
    /// I have nothing to run: lend me a tile, now or later.
    Idle,
    /// Make this tile of mine, and send it back.
    Lend(T),
    /// I have found work of my own, and will not make that tile.
    Decline(T),
    /// After so many handovers, which of the finished tiles that you hold do I own, or keep spares of?
    List(usize),
    /// The answer.
    Listed(usize, Vec<T>),
    /// I have finished a further tile that you keep a spare of.
    Keep(T),
    /// Offer me this finished tile, be it your own or a spare.
    Fetch(T),
    /// The answer for a tile that has no data. Without a summary, I no longer hold it.
    Fetched(T, Option<S>),
}

/// A request for one copy, for which its reader has reserved room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order<T, F> {
    /// The tile wanted.
    pub tile: T,
    /// The form wanted.
    pub form: Form<F>,
    /// Who wants it.
    pub reader: Node,
    /// The priority of the task that waits for it.
    pub priority: u64,
}

impl<T: Copy, F: Clone> Order<T, F> {
    /// The copy that it asks for.
    pub fn read(&self) -> (T, Form<F>) {
        (self.tile, self.form.clone())
    }
}

pub(crate) type NoteOf<G> = Note<<G as Graph>::Tile, <G as Graph>::Summary, <G as Graph>::Format>;
pub(crate) type OrderOf<G> = Order<<G as Graph>::Tile, <G as Graph>::Format>;

/// Something that an engine wants sent.
pub enum Action<K: Kernel> {
    /// Send a note to a node.
    Tell(Node, NoteOf<K::Graph>),
    /// Send data to the order's reader, narrowing or slicing it first if it is whole and the order is not.
    Send(OrderOf<K::Graph>, K::Data),
    /// Send a node a whole tile that it awaits, has lent or fetches, with its summary.
    Offer(Node, <K::Graph as Graph>::Tile, <K::Graph as Graph>::Summary, K::Data),
}

impl<K: Kernel> Action<K> {
    /// The node that it goes to.
    pub fn addressee(&self) -> Node {
        match self {
            Self::Tell(to, _) | Self::Offer(to, ..) => *to,
            Self::Send(order, _) => order.reader,
        }
    }
}
