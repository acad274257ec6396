//! A large problem in its [stored form](geometry::stored), from which a node fetches only its own sites and those round them.
//!
//! Whatever takes a pass over all the sites is done once, by whoever stores the problem: the order, the cells and their
//! neighbours, the mean's basis, and the samples that come from all over the dataset. A loaded problem has these in its cache,
//! and gives the same bits as the problem that was stored. Its rows are numbered in the hierarchy's order.

use std::io;
use std::sync::Arc;

use covariance::{Design, Untransformed};
use farfield::Outline;
use geometry::stored::{Body, CHUNK, FEWEST_STORED, Reader, Writer};
use geometry::{Dataset, Marks, Paged, Sites};
use method::Samples;
use multiscale::{Kept, hierarchy};
use operator::Regions;
use problem::landmarks::Landmarks;
use problem::request::{Places, Product};
use problem::transformed::Given;
use problem::{Cached, Ordered, Problem, Stored};
use tile::Intact;

use crate::policy::Attempt;
use crate::policy::repeats::Repeat;

/// With a larger share of repeated sites, the rows may be worth merging, and merging needs all of them on each node.
const MOST_REPEATS: f64 = 0.1;

/// Why a problem was not stored.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message is the documentation")]
pub enum NotStored {
    #[error("too many of its sites are repeated")]
    Repeats,
    #[error("numbers changed in a node's memory while it ordered the dataset; submit again")]
    Damaged,
    #[error(transparent)]
    Mean(#[from] covariance::MeanError),
    #[error("a node has no room for the ordered dataset ({0})")]
    Disk(#[from] io::Error),
}

impl Attempt {
    /// Whether the attempt runs on the stored form of a dataset of `n` sites. It does not if its model places the sites,
    /// which gives them another order. Nor does it for the whole factor, the product by every entry or draws, which read
    /// all the sites on every node, or for random effects, or to leave out whole sites.
    pub fn suits_stored_form(&self, n: usize) -> bool {
        let request = &self.request;
        n >= FEWEST_STORED
            && !self.holds_all_sites
            && self.stations.is_none()
            && self.has_hierarchy()
            && request.product != Some(Product::EveryEntry)
            && request.marks == Marks::default()
            && request.model.metric().is_euclidean()
            && request.model.effect_variance().is_none()
            && request.places != Places::SitesLeftOut
            && request.draws.count == 0
    }

    /// The same attempt, with the whole dataset on every node. It must be admitted again, as that takes more memory.
    pub fn holding_all_sites(mut self) -> Self {
        self.holds_all_sites = true;
        self
    }
}

/// Writes a problem's stored form for attempts like this one, which must be by the multiscale method and place no sites. It
/// gives `append` the body, and returns the head. Both have the same bits on every CPU.
pub fn store(
    problem: &Problem,
    attempt: &Attempt,
    append: &mut dyn FnMut(&[u8]) -> io::Result<()>,
) -> Result<Vec<u8>, NotStored> {
    let (n, design) =
        (problem.dataset().len(), problem.design(&attempt.request.mean, &attempt.request.marks)?);
    // What takes memory only for a moment comes first.
    let repeat = Repeat::of(problem);
    if repeat.count as f64 > MOST_REPEATS * n as f64 {
        return Err(NotStored::Repeats);
    }
    let untransformed = attempt.request.model.transformation().map(|_| problem.untransformed(&design));
    let (landmarks, samples) = (Landmarks::of(problem), Samples::of(problem));
    let (kept, span) = hierarchy(problem, &attempt.job(n, 1));
    let Ordered { rows, sites } = &*kept.order;
    let mut to = Writer::new(sites.len());
    to.value(&(n, repeat, landmarks.reordered(rows), span, Outline::new(sites, n, span)));
    to.value(&problem.dataset().axes());
    // One node reads all the rows, to put results in the file's order.
    to.apart(n, 16 * CHUNK, |site| rows[site]);
    to.apart(n, CHUNK, |site| problem.dataset().values()[rows[site] as usize]);
    sites.store(&mut to);
    design.store(rows, &mut to);
    to.value(&untransformed.is_some());
    untransformed.iter().for_each(|it| it.store(&mut to));
    let given = untransformed.as_deref().map_or(Given::Residuals(&design), Given::Untransformed);
    samples.store(problem.dataset(), given, &mut to);
    kept.store(&mut to);
    let head = to.finish(append)?;
    let is_intact = problem.source().is_intact()
        && design.is_intact()
        && untransformed.is_intact()
        && kept.order.is_intact()
        && landmarks.is_intact();
    if is_intact { Ok(head) } else { Err(NotStored::Damaged) }
}

/// Reads the head, and nothing of the body yet. Returns `None` if the head cannot be decoded.
///
/// Whatever works on the problem must do so within [`geometry::stored::reading`].
pub fn load(head: &[u8], body: Arc<dyn Body>) -> Option<Problem> {
    let mut from = Reader::new(head, body)?;
    let (n, repeat, landmarks, span, outline): (usize, Repeat, Landmarks, _, _) = from.value()?;
    let (axes, in_file, values): (Vec<String>, _, Paged<f64>) = (from.value()?, from.list()?, from.list()?);
    let (sites, design) = (Sites::load(&mut from)?, Arc::new(Design::load(&mut from)?));
    let problem = Problem::new(Dataset::of_stored(sites.unpadded(n), &axes)?);
    let rows = Paged::lazy(n, CHUNK / 16, |sites| sites.map(|site| site as u32).collect());
    let order = Arc::new(Ordered { rows, sites });
    keep(&problem, repeat);
    keep(&problem, landmarks);
    if from.value()? {
        keep(&problem, Untransformed::load(&mut from, values.clone(), design.clone())?);
    }
    keep(&problem, Samples::load(&mut from)?);
    keep(&problem, Kept::load(order.clone(), &mut from)?);
    let regions = Regions::new(order, span, outline);
    let frames =
        (0..regions.tree.regions()).map(|it| (regions.tree.run(it), regions.tree.frame(it))).collect();
    keep(&problem, regions);
    Some(problem.of_stored(design, Stored { fetched: from.finish()?, rows: in_file, values, frames }))
}

fn keep<T: Cached>(problem: &Problem, value: T) {
    problem.cached(|_| false, || value);
}
