//! A dataset, and what is worked out from it once for all its evaluations.

use std::any::{Any, TypeId};
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use covariance::{Design, Mean, MeanError};
use geometry::{Dataset, Sites};

/// How many mean models of one dataset are kept ready.
const DESIGNS: usize = 4;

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
}

type Slot = Arc<Mutex<Option<Arc<dyn Any + Send + Sync>>>>;

/// A dataset that is ready to be evaluated on.
pub struct Problem {
    dataset: Dataset,
    designs: Mutex<VecDeque<Arc<Design>>>,
    /// One value of each type.
    cache: Mutex<HashMap<TypeId, Slot>>,
}

impl Problem {
    /// Cheap: the sites are ordered when first needed.
    pub fn new(dataset: Dataset) -> Self {
        Self { dataset, designs: Mutex::default(), cache: Mutex::default() }
    }

    /// The data, as uploaded.
    pub fn dataset(&self) -> &Dataset {
        &self.dataset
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

    /// Drops all that was worked out from the dataset, in case it has been damaged since.
    pub(crate) fn forget(&self) {
        lock(&self.designs).clear();
        lock(&self.cache).clear();
    }

    /// The `T` that is kept with the dataset, if it `will_do`; or else a new one, which is kept in its place.
    /// `make` must depend on nothing but the dataset and what `will_do` looks at.
    pub(crate) fn cached<T: Any + Send + Sync>(
        &self,
        will_do: impl FnOnce(&T) -> bool,
        make: impl FnOnce() -> T,
    ) -> Arc<T> {
        let slot = lock(&self.cache).entry(TypeId::of::<T>()).or_default().clone();
        let mut slot = lock(&slot);
        let kept = slot.clone().and_then(|kept| kept.downcast::<T>().ok());
        let value = kept.filter(|kept| will_do(kept)).unwrap_or_else(|| Arc::new(make()));
        *slot = Some(value.clone());
        value
    }
}

/// A panic leaves every cache whole, as values are stored only when they are complete.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
