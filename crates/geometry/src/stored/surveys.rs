//! What is worked out where the sites are, and told to every node.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::form::Piece;
use super::{Form, Home, Kinds, Life, Record, Store};

/// Something that is worked out from each piece at its home, and then from all of those by one node.
pub trait Survey: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// What a piece says.
    type Part: Serialize + DeserializeOwned;
    /// What every node is told.
    type Total: Serialize + DeserializeOwned;
    /// How long the nodes keep that.
    const LIFE: Life;

    /// It should read little beyond those `sites`.
    fn of_piece(&self, form: &Form, sites: Range<usize>) -> Self::Part;

    /// From the parts of all the pieces, in order.
    fn total(&self, form: &Form, parts: Vec<Self::Part>) -> Self::Total;
}

#[derive(Serialize, Deserialize)]
struct Part<S>(S, Piece);

impl<S: Survey> Record for Part<S> {
    type Summary = S::Part;
    type Page = ();
    const LIFE: Life = Life::Run;

    fn home(&self) -> Home {
        self.1.home()
    }

    fn make(&self, store: &Arc<Store>) -> (S::Part, Vec<()>) {
        let form = Form::of(store);
        (self.0.of_piece(&form, form.sites_in(self.1.nth)), Vec::new())
    }
}

#[derive(Serialize, Deserialize)]
struct Total<S>(S);

impl<S: Survey> Record for Total<S> {
    type Summary = S::Total;
    type Page = ();
    const LIFE: Life = S::LIFE;

    fn home(&self) -> Home {
        Home::Everyone
    }

    fn make(&self, store: &Arc<Store>) -> (S::Total, Vec<()>) {
        let form = Form::of(store);
        let parts =
            store.summaries((0..form.boxes.len()).map(|nth| Part(self.0.clone(), form.nth_piece(nth))));
        (self.0.total(&form, parts), Vec::new())
    }
}

/// Something that is wanted at a few sites which lie all over the dataset.
pub trait Lookup: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// What one site has.
    type Item: Serialize + DeserializeOwned;

    /// Those of some `sites` of one piece.
    fn at(&self, form: &Form, sites: &[u32]) -> Vec<Self::Item>;
}

/// A lookup at some sites: of one piece, or else of any.
#[derive(Serialize, Deserialize)]
struct Items<L>(L, Vec<u32>, Option<Piece>);

impl<L: Lookup> Record for Items<L> {
    type Summary = Vec<L::Item>;
    type Page = ();
    const LIFE: Life = Life::Run;

    fn home(&self) -> Home {
        self.2.map_or(Home::Everyone, |piece| piece.home())
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<()>) {
        let (Self(lookup, sites, piece), form) = (self, Form::of(store));
        if piece.is_some() {
            return (lookup.at(&form, sites), Vec::new());
        }
        let order = (0..sites.len()).sorted_by_key(|&nth| sites[nth]).collect_vec();
        let by_piece = order.iter().map(|&nth| sites[nth]).chunk_by(|&site| site as usize / form.piece);
        let parts = by_piece
            .into_iter()
            .map(|(nth, sites)| Self(lookup.clone(), sites.collect(), Some(form.nth_piece(nth))));
        let items = order.iter().zip(store.summaries(parts).into_iter().flatten());
        (items.sorted_by_key(|it| it.0).map(|it| it.1).collect(), Vec::new())
    }
}

impl Kinds {
    /// With the records of one more survey.
    pub fn survey<S: Survey>(self) -> Self {
        self.record::<Part<S>>().record::<Total<S>>()
    }

    /// With those of one more lookup.
    pub fn lookup<L: Lookup>(self) -> Self {
        self.record::<Items<L>>()
    }
}

impl Form {
    /// Takes a survey, unless some node has.
    pub fn survey<S: Survey>(&self, survey: S) -> S::Total {
        self.store.summary(&Total(survey))
    }

    /// An item for each of these `sites`. It fetches no chunk.
    pub fn look_up<L: Lookup>(&self, lookup: L, sites: Vec<u32>) -> Vec<L::Item> {
        self.store.summary(&Items(lookup, sites, None))
    }
}
