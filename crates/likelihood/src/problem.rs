//! A dataset, and what is worked out from it once for all its evaluations.

use std::any::{Any, TypeId};
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use covariance::{Design, Extension, Mean, MeanError, Model};
use geometry::{DataError, Dataset, MarkedSites, Marks, Metric, Sites};

/// How many mean models of one dataset are kept ready. An evaluation's memory covers only its own.
const DESIGNS: usize = 1;
/// The same of placements of its rows. Each takes about as much memory as the dataset itself.
const PLACEMENTS: usize = 1;

/// The sites, in some order.
pub(crate) struct Ordered {
    /// The dataset's row for each site.
    pub rows: Vec<u32>,
    /// There may be more of these than rows: an order can end with padding.
    pub sites: Sites,
}

impl Ordered {
    pub fn new(dataset: &Dataset, rows: Vec<u32>) -> Self {
        Self { sites: dataset.sites().select(&rows), rows }
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.rows) + self.sites.heap_bytes()
    }
}

impl std::borrow::Borrow<Sites> for Ordered {
    fn borrow(&self) -> &Sites {
        &self.sites
    }
}

/// Something that is kept between evaluations, and so counts against a node's memory.
pub(crate) trait Cached: Any + Send + Sync {
    /// About how much memory it holds now, besides its own size.
    fn heap_bytes(&self) -> usize;
}

type Slot = Arc<Mutex<Option<Arc<dyn Cached>>>>;

/// A dataset that is ready to be evaluated on.
pub struct Problem {
    dataset: Dataset,
    /// Shared with its placements.
    designs: Arc<Mutex<VecDeque<Arc<Design>>>>,
    /// The one made last comes first.
    placements: Mutex<VecDeque<Placement>>,
    /// One value of each type.
    cache: Mutex<HashMap<TypeId, Slot>>,
}

/// The same rows, as one model sees them.
struct Placement {
    marks: Marks,
    metric: Metric,
    marked: Arc<MarkedSites>,
    problem: Arc<Problem>,
}

impl Problem {
    /// Cheap: the sites are ordered when first needed.
    pub fn new(dataset: Dataset) -> Self {
        Self { dataset, designs: Arc::default(), placements: Mutex::default(), cache: Mutex::default() }
    }

    /// The data, as uploaded.
    pub fn dataset(&self) -> &Dataset {
        &self.dataset
    }

    /// The problem in which this model depends on distance alone, and whose sites carry any known noise. Nothing if
    /// that is this one.
    pub(crate) fn placed(&self, model: &Model, marks: &Marks) -> Result<Option<Arc<Self>>, DataError> {
        let (metric, has_time) = (model.metric(), model.has(Extension::Spacetime));
        let uses_reach = marks.replicate.is_some() || !metric.is_euclidean();
        let metric = if uses_reach { metric } else { Metric { reach: 0.0, ..metric } };
        if metric.is_euclidean() && *marks == Marks::default() {
            return Ok(None);
        }
        let mut kept = lock(&self.placements);
        let alike = || kept.iter().filter(|it| it.marks == *marks && it.metric.speed.is_some() == has_time);
        if let Some(placement) = alike().find(|it| it.metric == metric) {
            return Ok(Some(placement.problem.clone()));
        }
        let marked = match alike().next() {
            Some(placement) => placement.marked.clone(),
            None => Arc::new(MarkedSites::read(&self.dataset, marks, has_time)?),
        };
        let dataset = self.dataset.placed(marked.clone(), metric)?;
        let problem = Arc::new(Self { designs: self.designs.clone(), ..Self::new(dataset) });
        kept.push_front(Placement { marks: marks.clone(), metric, marked, problem: problem.clone() });
        kept.truncate(PLACEMENTS);
        Ok(Some(problem))
    }

    pub(crate) fn design(&self, mean: &Mean) -> Result<Arc<Design>, MeanError> {
        let mut designs = lock(&self.designs);
        if let Some(design) = designs.iter().find(|design| design.mean() == mean) {
            return Ok(design.clone());
        }
        let design = Arc::new(Design::new(&self.dataset, mean)?);
        designs.push_front(design.clone());
        designs.truncate(DESIGNS);
        Ok(design)
    }

    /// About how much memory it holds now, without the dataset's file. That grows as evaluations work on it. This never
    /// waits, so it leaves out what is being made at the moment.
    pub fn heap_bytes(&self) -> usize {
        let designs = self.designs.try_lock().map_or(0, |designs| {
            designs.iter().map(|design| design.vectors().len() * size_of::<f64>() * self.dataset.len()).sum()
        });
        // A placement also keeps the marked sites that it was made from.
        let placed = |it: &Placement| it.problem.own_bytes() + it.problem.dataset.sites().heap_bytes();
        self.own_bytes() + designs + self.placements.try_lock().map_or(0, |all| all.iter().map(placed).sum())
    }

    fn own_bytes(&self) -> usize {
        let slots: Vec<_> = lock(&self.cache).values().cloned().collect();
        let cached =
            slots.iter().filter_map(|slot| slot.try_lock().ok()?.clone()).map(|kept| kept.heap_bytes());
        self.dataset.sites().heap_bytes() + size_of::<f64>() * self.dataset.len() + cached.sum::<usize>()
    }

    /// Drops all that was worked out from the dataset, in case it has been damaged since.
    pub(crate) fn forget(&self) {
        lock(&self.designs).clear();
        lock(&self.placements).clear();
        lock(&self.cache).clear();
    }

    /// The `T` that is kept with the dataset, if it `will_do`; or else a new one, which is kept in its place.
    /// `make` must depend on nothing but the dataset and what `will_do` looks at.
    pub(crate) fn cached<T: Cached>(
        &self,
        will_do: impl FnOnce(&T) -> bool,
        make: impl FnOnce() -> T,
    ) -> Arc<T> {
        let slot = lock(&self.cache).entry(TypeId::of::<T>()).or_default().clone();
        let mut slot = lock(&slot);
        let kept = slot.clone().and_then(|kept| (kept as Arc<dyn Any + Send + Sync>).downcast::<T>().ok());
        let value = kept.filter(|kept| will_do(kept)).unwrap_or_else(|| Arc::new(make()));
        *slot = Some(value.clone());
        value
    }
}

/// A panic leaves every cache whole, as values are stored only when they are complete.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
