//! A dataset, and what is worked out from it once for all its evaluations.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock};

use covariance::{Design, Mean, MeanError};
use geometry::{Dataset, Hierarchy, Level, Sites};

use crate::faults::{self, Place};
use crate::pilot;
use crate::sample::Sample;

/// How many mean models of one dataset are kept ready.
const DESIGNS: usize = 4;

/// The sites, in some order.
pub(crate) struct Ordered {
    /// The dataset's row for each site.
    pub rows: Vec<u32>,
    pub sites: Sites,
    /// For each tile row, if the order is one of tiles.
    pub samples: Vec<Sample>,
    /// If the order is one of cells. The sites then end with the filling.
    pub levels: Vec<Level>,
}

/// A dataset that is ready to be evaluated on.
pub struct Problem {
    dataset: Dataset,
    sample: OnceLock<(Vec<u32>, Sites)>,
    /// For the tile size used last; a dataset rarely sees two.
    ordered: Mutex<Option<(usize, Arc<Ordered>)>>,
    hierarchy: OnceLock<Arc<Ordered>>,
    designs: Mutex<VecDeque<Arc<Design>>>,
}

impl Problem {
    /// Cheap: the sites are ordered when first needed.
    pub fn new(dataset: Dataset) -> Self {
        let (sample, ordered, hierarchy, designs) = Default::default();
        Self { dataset, sample, ordered, hierarchy, designs }
    }

    /// The data, as uploaded.
    pub fn dataset(&self) -> &Dataset {
        &self.dataset
    }

    pub(crate) fn design(&self, mean: &Mean) -> Result<Arc<Design>, MeanError> {
        let mut designs = self.designs.lock().expect("a design does not panic");
        if let Some(design) = designs.iter().find(|design| design.mean() == mean) {
            return Ok(design.clone());
        }
        let design = Arc::new(Design::new(&self.dataset, mean)?);
        designs.push_front(design.clone());
        designs.truncate(DESIGNS);
        Ok(design)
    }

    pub(crate) fn coarse_to_fine(&self, tile: usize) -> Arc<Ordered> {
        let mut cached = self.ordered.lock().expect("ordering does not panic");
        match &*cached {
            Some((size, ordered)) if *size == tile => ordered.clone(),
            _ => {
                let rows = geometry::tile_order(self.dataset.sites(), tile);
                let mut ordered = Ordered::new(self.dataset.sites().select(&rows), rows);
                let n = ordered.rows.len();
                let sample = |start: usize| Sample::choose(&ordered.sites, start..n.min(start + tile));
                ordered.samples = (0..n).step_by(tile).map(sample).collect();
                cached.insert((tile, Arc::new(ordered))).1.clone()
            }
        }
    }

    /// The number of levels must be the same at every call.
    pub(crate) fn in_cells(&self, levels: usize) -> Arc<Ordered> {
        let ordered = self.hierarchy.get_or_init(|| {
            let Hierarchy { rows, sites, mut levels } = Hierarchy::new(self.dataset.sites(), levels);
            for rotation in levels.iter_mut().flat_map(|level| &mut level.rotations) {
                faults::expose(Place::Rotation, rotation.as_flattened_mut());
            }
            Arc::new(Ordered { levels, ..Ordered::new(sites, rows) })
        });
        assert_eq!(ordered.levels.len(), levels);
        ordered.clone()
    }

    /// The pilot's rows, and their sites.
    pub(crate) fn sample(&self) -> (&[u32], &Sites) {
        let (rows, sites) = self.sample.get_or_init(|| {
            let rows = pilot::sample(&geometry::curve_order(self.dataset.sites()));
            let sites = self.dataset.sites().select(&rows);
            (rows, sites)
        });
        (rows, sites)
    }
}

impl Ordered {
    fn new(sites: Sites, rows: Vec<u32>) -> Self {
        Self { sites, rows, samples: Vec::new(), levels: Vec::new() }
    }
}
