//! Which rows make each station, a run of stations at a time.

use std::ops::Range;

use geometry::Paged;
use geometry::stored::{CHUNK, Form};
use serde::Serialize;

use super::weights::Weights;

/// Some consecutive stations.
#[derive(Clone, Serialize)]
pub(super) struct Run {
    /// The rows of each station in turn. Within a station, the one with the least noise comes first.
    pub rows: Vec<u32>,
    /// Where each station's rows start, and where the last one's end.
    pub starts: Vec<u32>,
    /// The known noise of those rows, in the same order.
    pub known: Option<Vec<f64>>,
    /// The kind of each station.
    pub kinds: Vec<u8>,
}

impl Run {
    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    #[inline]
    pub fn rows(&self, station: usize) -> &[u32] {
        &self.rows[self.range(station)]
    }

    pub fn weights(&self, station: usize, nuggets: &[f64]) -> Weights {
        let nugget = nuggets[usize::from(self.kinds[station])];
        Weights::new(
            self.range(station).map(|at| nugget + self.known.as_ref().map_or(0.0, |known| known[at])),
        )
    }

    pub fn heap_bytes(&self) -> usize {
        self.kinds.len()
            + size_of_val(&*self.rows)
            + size_of_val(&*self.starts)
            + self.known.as_deref().map_or(0, size_of_val)
    }

    fn range(&self, station: usize) -> Range<usize> {
        self.starts[station] as usize..self.starts[station + 1] as usize
    }
}

/// All the stations: one run, or if they are stored, one for each chunk.
pub(super) struct Runs {
    pub each: Paged<Run>,
    pub stations: usize,
    pub has_known: bool,
    pub form: Option<Form>,
}

impl Runs {
    pub fn whole(run: Run) -> Self {
        Self { stations: run.count(), has_known: run.known.is_some(), each: vec![run].into(), form: None }
    }

    pub fn of_stored(form: &Form) -> Self {
        let (own, has_known) = (form.clone(), form.store.recipe.marks.noise.is_some());
        let each = Paged::lazy(form.sites.div_ceil(CHUNK), 1, move |chunks| {
            let (chunk, rows) = (own.chunk(chunks.start), own.rows_of_chunk(chunks.start));
            let starts = [0].into_iter().chain((0..chunk.sites()).map(|site| chunk.of_site(site).end as u32));
            let known = chunk.noise().map(|all| all.into_iter().map(f64::abs).collect());
            vec![Run {
                rows: (rows.start as u32..rows.end as u32).collect(),
                starts: starts.collect(),
                known,
                kinds: chunk.kinds(),
            }]
        });
        Self { each, stations: form.sites, has_known, form: Some(form.clone()) }
    }

    /// The run that has a station, and its place there.
    #[inline]
    pub fn locate(&self, station: usize) -> (usize, usize) {
        if self.form.is_some() { (station / CHUNK, station % CHUNK) } else { (0, station) }
    }
}
