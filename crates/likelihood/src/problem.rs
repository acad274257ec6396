//! A dataset, and what is worked out from it once for all its evaluations.

use std::sync::{Arc, Mutex, OnceLock};

use covariance::{Dataset, Sites};

use crate::pilot;
use crate::sample::Sample;

/// Sites and their values, in some order.
pub(crate) struct Ordered {
    /// The dataset's row for each site.
    pub rows: Vec<u32>,
    pub sites: Sites,
    pub values: Vec<f64>,
    /// For each tile row, if the order is one of tiles.
    pub samples: Vec<Sample>,
}

/// A dataset that is ready to be evaluated on.
pub struct Problem {
    dataset: Dataset,
    sample: OnceLock<Ordered>,
    /// For the tile size used last; a dataset rarely sees two.
    ordered: Mutex<Option<(usize, Arc<Ordered>)>>,
}

impl Problem {
    /// Cheap: the sites are ordered when first needed.
    pub fn new(dataset: Dataset) -> Self {
        Self { dataset, sample: OnceLock::new(), ordered: Mutex::new(None) }
    }

    /// The data, as uploaded.
    pub fn dataset(&self) -> &Dataset {
        &self.dataset
    }

    pub(crate) fn coarse_to_fine(&self, tile: usize) -> Arc<Ordered> {
        let mut cached = self.ordered.lock().expect("ordering does not panic");
        match &*cached {
            Some((size, ordered)) if *size == tile => ordered.clone(),
            _ => {
                let mut ordered = self.select(covariance::tile_order(self.dataset.sites(), tile));
                let n = ordered.rows.len();
                let sample = |start: usize| Sample::choose(&ordered.sites, start..n.min(start + tile));
                ordered.samples = (0..n).step_by(tile).map(sample).collect();
                cached.insert((tile, Arc::new(ordered))).1.clone()
            }
        }
    }

    pub(crate) fn sample(&self) -> &Ordered {
        self.sample.get_or_init(|| self.select(pilot::sample(&covariance::curve_order(self.dataset.sites()))))
    }

    fn select(&self, rows: Vec<u32>) -> Ordered {
        let values = rows.iter().map(|&row| self.dataset.values()[row as usize]).collect();
        Ordered { sites: self.dataset.sites().select(&rows), values, rows, samples: Vec::new() }
    }
}
