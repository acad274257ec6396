//! A dataset, and what is worked out from it once for all its evaluations.

use std::any::{Any, TypeId};
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use covariance::{Design, Mean, MeanError, Model};
use farfield::Frame;
use geometry::stored::{FEWEST_STORED, Form, Rows};
use geometry::{DataError, Dataset, Hierarchy, MarkedSites, Marks, Metric, Paged, Panel, Rotations, Sites};
use tile::{Intact, Sealed};

use crate::stations::Stations;
use crate::stored::{self, Stored};

/// How many mean models of one dataset are kept ready. An evaluation's memory covers only its own.
const DESIGNS: usize = 1;
/// The same of placements of its rows. Each takes about as much memory as the dataset itself.
const PLACEMENTS: usize = 1;
/// One node reads the number of each landmark, and those lie all over the order.
const NUMBERS_A_PAGE: usize = 1_024;

/// The sites, in some order.
pub struct Ordered {
    /// The dataset's row for each site.
    pub rows: Paged<u32>,
    /// There may be more of these than rows: an order can end with padding.
    pub sites: Sites,
}

impl Ordered {
    /// These rows of a dataset.
    pub fn new(dataset: &Dataset, rows: Vec<u32>) -> Self {
        Self { sites: dataset.sites().select(&rows), rows: rows.into() }
    }

    /// The sites of a stored form. Its rows are numbered in that order.
    pub fn of_stored(form: &Form) -> Self {
        let rows = Paged::lazy(form.sites, NUMBERS_A_PAGE, |sites| sites.map(|site| site as u32).collect());
        Self { rows, sites: form.padded_sites() }
    }

    /// The memory that it holds now.
    pub fn heap_bytes(&self) -> usize {
        self.rows.heap_bytes() + self.sites.heap_bytes()
    }
}

impl Intact for Ordered {
    fn is_intact(&self) -> bool {
        self.rows.is_intact() && self.sites.is_intact()
    }
}

/// The dataset's rows along a space-filling curve.
pub struct Curve(pub Vec<u32>);

impl Curve {
    /// It is found once, and cached with the problem.
    pub fn of(problem: &Problem) -> Arc<Self> {
        let sites = problem.dataset().sites();
        let order = || {
            Self::levels(sites).map_or_else(|| geometry::curve_order(sites), |it| Hierarchy::order(sites, it))
        };
        problem.cached(|_| true, || Self(order()))
    }

    /// The problem's hierarchy with so many levels.
    pub fn hierarchy(problem: &Problem, levels: usize) -> Hierarchy {
        match problem.dataset().sites() {
            sites if Self::levels(sites) == Some(levels) => {
                Hierarchy::in_order(sites, Self::of(problem).0.clone(), levels)
            }
            sites => Hierarchy::new(sites, levels),
        }
    }

    /// Of the hierarchy whose order it is. A stored form has no other.
    fn levels(sites: &Sites) -> Option<usize> {
        (sites.len() >= FEWEST_STORED && (sites.are_on_surfaces() || sites.are_timed()))
            .then(|| Hierarchy::usual_levels(sites.len()))
    }
}

impl Cached for Curve {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

impl std::borrow::Borrow<Sites> for Ordered {
    #[inline]
    fn borrow(&self) -> &Sites {
        &self.sites
    }
}

/// Something that is kept between evaluations, and so counts against a node's memory.
pub trait Cached: Any + Send + Sync {
    /// About how much memory it holds now, besides its own size.
    fn heap_bytes(&self) -> usize;
}

impl Cached for Rotations {
    fn heap_bytes(&self) -> usize {
        self.mixing.as_deref().map_or(0, size_of_val)
    }
}

impl Cached for Sealed<Panel> {
    fn heap_bytes(&self) -> usize {
        Panel::heap_bytes(self)
    }
}

type Slot = Arc<Mutex<Option<Arc<dyn Cached>>>>;

/// A dataset that is ready to be evaluated on.
pub struct Problem {
    source: Arc<Source>,
    /// Each with the column of known noise that it was made for.
    designs: Mutex<VecDeque<(Marks, Arc<Design>)>>,
    /// The one made last comes first.
    placements: Mutex<VecDeque<Placement>>,
    /// One value of each type.
    cache: Mutex<HashMap<TypeId, Slot>>,
    /// If its sites are the stations of another problem's rows.
    stations: Option<Arc<Stations>>,
}

/// What all else in a problem is worked out from.
pub struct Source {
    /// The rows as they were read, or as a model has placed them.
    pub dataset: Dataset,
    /// Only if it was loaded from its stored form.
    stored: Option<Stored>,
    is_damaged: AtomicBool,
}

impl Source {
    /// Notes that it, or something that was worked out from it, has changed in memory.
    pub fn condemn(&self) {
        self.is_damaged.store(true, Relaxed);
    }
}

impl Intact for Source {
    fn is_intact(&self) -> bool {
        self.dataset.is_intact() && self.stored.is_intact()
    }
}

/// The stations that the rows make under some marks, if they are few enough to merge.
struct Merging {
    marks: Marks,
    has_time: bool,
    nuggets: usize,
    found: Result<Option<Unplaced>, DataError>,
}

/// A problem that is yet to be placed, with the marked sites to place it by.
type Unplaced = (Arc<MarkedSites>, Arc<Problem>);

impl Cached for Merging {
    fn heap_bytes(&self) -> usize {
        let Ok(Some((marked, problem))) = &self.found else { return 0 };
        let stations = problem.stations().map_or(0, |stations| stations.heap_bytes());
        marked.sites().heap_bytes() + problem.heap_bytes() + stations
    }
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
        Self::of(dataset, None, None)
    }

    /// The rows of a stored `form`, which are placed and merged already. `frames` are those of its spans.
    pub fn of_stored(form: &Form, frames: Paged<(Range<usize>, Frame)>) -> Self {
        let stored = Stored { form: form.clone(), values: form.along_rows(Rows::values), frames };
        Self::of(form.dataset(), Some(stored), form.is_merged.then(|| Stations::of_stored(form).into()))
    }

    fn of(dataset: Dataset, stored: Option<Stored>, stations: Option<Arc<Stations>>) -> Self {
        let (designs, placements, cache) = Default::default();
        Self {
            source: Arc::new(Source { dataset, stored, is_damaged: false.into() }),
            designs,
            placements,
            cache,
            stations,
        }
    }

    /// Whether it was loaded from its stored form. Its dataset then has no values, and a pass over its
    /// sites fetches them all.
    pub fn is_stored(&self) -> bool {
        self.stored().is_some()
    }

    /// What only a problem that was loaded from its stored form has.
    pub fn stored(&self) -> Option<&Stored> {
        self.source.stored.as_ref()
    }

    /// What all else in it is worked out from.
    pub fn source(&self) -> &Arc<Source> {
        &self.source
    }

    /// Whether an attempt has found that its numbers, or any that came from them, have changed in memory. Its owner should
    /// then read it afresh.
    pub fn is_damaged(&self) -> bool {
        self.source.is_damaged.load(Relaxed)
    }

    /// The most of its rows that have been in memory at once.
    pub fn sites_held(&self) -> usize {
        self.stored().map_or(self.dataset().len(), |it| it.form.store.most_rows())
    }

    /// The data, as uploaded.
    #[inline]
    pub fn dataset(&self) -> &Dataset {
        &self.source.dataset
    }

    /// Which rows its sites stand for, if it is a [merged](Self::merged) problem.
    pub fn stations(&self) -> Option<&Arc<Stations>> {
        self.stations.as_ref()
    }

    /// The [placed](Self::placed) problem of the rows' stations. Nothing if few rows repeat, if they have a scale, or if the model gives two
    /// rows of a station no noise.
    pub fn merged(&self, model: &Model, marks: &Marks) -> Result<Option<Arc<Self>>, DataError> {
        let (has_time, nuggets) = (model.has_time(), model.kinds());
        let find = || {
            if self.is_stored()
                || model.has_scale()
                || !Stations::are_few(self.dataset().sites().estimate_distinct(), self.dataset().len())
            {
                return Ok(None);
            }
            let marked = MarkedSites::read(self.dataset(), marks, has_time)?;
            Ok(Stations::find(&marked, marked.kinds_among(nuggets)?).map(|stations| {
                let rows = Vec::from_iter((0..stations.count()).map(|station| stations.first_row(station)));
                let problem =
                    Self { stations: Some(stations.into()), ..Self::new(self.dataset().as_stations(&rows)) };
                (Arc::new(marked.as_stations(&rows)), Arc::new(problem))
            }))
        };
        let merging = self.cached(
            |kept: &Merging| {
                kept.marks == *marks
                    && (kept.has_time, kept.nuggets) == (has_time, nuggets)
                    && kept.found.is_ok()
            },
            || Merging { marks: marks.clone(), has_time, nuggets, found: find() },
        );
        match merging.found.clone()? {
            Some((marked, problem)) if problem.stations().is_some_and(|stations| stations.suit(model)) => {
                Ok(problem.placed_from(model, marks, || Ok(marked))?.or(Some(problem)))
            }
            _ => Ok(None),
        }
    }

    /// The problem in which this model depends on distance alone, and whose sites carry any known noise and kinds. Nothing if
    /// that is this one.
    pub fn placed(&self, model: &Model, marks: &Marks) -> Result<Option<Arc<Self>>, DataError> {
        let read = || MarkedSites::read(self.dataset(), marks, model.has_time()).map(Arc::new);
        self.placed_from(model, marks, read)
    }

    fn placed_from(
        &self,
        model: &Model,
        marks: &Marks,
        read: impl FnOnce() -> Result<Arc<MarkedSites>, DataError>,
    ) -> Result<Option<Arc<Self>>, DataError> {
        let (metric, has_time) = (model.metric().for_marks(marks), model.has_time());
        // Only by a pole can sites as they are given be nearer than a model resolves.
        let is_resolved = metric.resolution == 0.0 || !self.dataset().is_geographic();
        if self.is_stored() || metric.is_euclidean() && *marks == Marks::default() && is_resolved && !has_time
        {
            return Ok(None);
        }
        let mut kept = lock(&self.placements);
        let alike = || kept.iter().filter(|it| it.marks == *marks && it.marked.times().is_some() == has_time);
        if let Some(placement) = alike().find(|it| it.metric == metric) {
            return Ok(Some(placement.problem.clone()));
        }
        let marked = match alike().next() {
            Some(placement) => placement.marked.clone(),
            None => read()?,
        };
        let dataset = self.dataset().placed(marked.clone(), metric)?;
        let problem = Arc::new(Self { stations: self.stations.clone(), ..Self::new(dataset) });
        kept.push_front(Placement { marks: marks.clone(), metric, marked, problem: problem.clone() });
        kept.truncate(PLACEMENTS);
        Ok(Some(problem))
    }

    /// The rows of a [placed](Self::placed) problem as a panel.
    pub fn panel(&self, model: &Model) -> Arc<Sealed<Panel>> {
        let (marked, has_pollutants) = (self.dataset().marked(), model.has(covariance::Extension::Bivariate));
        let will_do = |panel: &Sealed<Panel>| panel.has_pollutants == has_pollutants;
        self.cached(will_do, || model.stations_in(Panel::of(&marked), &marked).into())
    }

    /// The values and the basis of this mean. The last design is kept.
    pub fn design(&self, mean: &Mean, marks: &Marks) -> Result<Arc<Design>, MeanError> {
        let mut designs = lock(&self.designs);
        if let Some((_, design)) = designs.iter().find(|(its, design)| {
            design.mean() == mean && its.noise == marks.noise && its.nugget_by == marks.nugget_by
        }) {
            return Ok(design.clone());
        }
        let design = Arc::new(match self.stored() {
            Some(it) => stored::design(&it.form, mean)?,
            None => Design::with_noise(self.dataset(), mean, marks)?,
        });
        designs.push_front((marks.clone(), design.clone()));
        designs.truncate(DESIGNS);
        Ok(design)
    }

    /// About how much memory it holds now, without the dataset's file. That grows as evaluations work on it. This never
    /// waits, so it leaves out what is being made at the moment.
    pub fn heap_bytes(&self) -> usize {
        let designs = self.designs.try_lock().map_or(0, |designs| {
            designs.iter().flat_map(|(_, design)| design.vectors()).map(Paged::heap_bytes).sum()
        });
        // A placement also keeps the marked sites that it was made from.
        let placed = |it: &Placement| it.problem.own_bytes() + it.problem.dataset().sites().heap_bytes();
        self.own_bytes() + designs + self.placements.try_lock().map_or(0, |all| all.iter().map(placed).sum())
    }

    fn own_bytes(&self) -> usize {
        let slots: Vec<_> = lock(&self.cache).values().cloned().collect();
        let cached =
            slots.iter().filter_map(|slot| slot.try_lock().ok()?.clone()).map(|kept| kept.heap_bytes());
        let fetched = self.stored().map_or(0, |it| {
            it.form.store.heap_bytes()
                + it.values.heap_bytes()
                + self.stations().map_or(0, |it| it.heap_bytes())
        });
        self.dataset().sites().heap_bytes()
            + size_of_val(self.dataset().values())
            + fetched
            + cached.sum::<usize>()
    }

    /// Drops all that was worked out from the dataset, in case it has been damaged since. A stored problem cannot work
    /// it out again, so its owner loads it afresh instead.
    pub fn forget(&self) {
        if self.is_stored() {
            return;
        }
        lock(&self.designs).clear();
        lock(&self.placements).clear();
        lock(&self.cache).clear();
    }

    /// The `T` that is kept with the dataset, if it `will_do`; or else a new one, which is kept in its place.
    /// `make` must depend on nothing but the dataset and what `will_do` looks at.
    pub fn cached<T: Cached>(&self, will_do: impl FnOnce(&T) -> bool, make: impl FnOnce() -> T) -> Arc<T> {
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
