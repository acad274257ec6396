//! Rows of one kind at one site, time and replicate are a *station*, and are merged into their mean (Lemma 26).
//!
//! The mean, weighted by precision, says all that the rows do about the field. The rows' deviations from it are pure
//! noise, and independent of all the means. So the likelihood is that of the means, which a method factors as if they were
//! the data, times that of the deviations, which has a closed form. See `journal/decisions/unequal-noise.md`.

mod means;
mod merged;
mod run;
mod weights;

use std::sync::{Arc, Mutex, PoisonError};

use covariance::{Design, Model};
use geometry::stored::Form;
use geometry::{MOST_KINDS, MarkedSites};
use itertools::Itertools;
use tile::{Intact, Sealed};

pub use self::means::ByNugget;
use self::means::Noises;
use self::merged::AllMeans;
pub(crate) use self::merged::Merging;
pub use self::merged::{Merged, OfStation};
use self::run::{Run, Runs};

/// A station's second least noise must be above this share of the sill. Below it the matrix is as good as singular, and the
/// rows are left unmerged, so that the refusal can name one.
const LEAST_NOISE: f64 = 1e-30;

type OfDesign = (Arc<Design>, Arc<AllMeans>);

/// Which rows make each station. Stations are numbered in the order of their first rows, unless they are stored.
pub struct Stations {
    runs: Arc<Runs>,
    /// For each kind, the least known noise of a row that is not first in its station.
    second_least: Sealed<[f64; MOST_KINDS]>,
    /// With equal noise the weights do not depend on the nugget, so the means of the last design are kept.
    kept: Mutex<Option<OfDesign>>,
}

impl Intact for Stations {
    fn is_intact(&self) -> bool {
        self.runs.each.is_intact() && self.second_least.is_intact()
    }
}

impl Stations {
    /// Rows are merged if the stations are at most this share of them. A few repeats do not pay for a second copy of the sites.
    pub const MOST_SHARE: f64 = 0.8;

    /// Whether so few `stations` are worth merging these `rows` into.
    pub fn are_few(stations: usize, rows: usize) -> bool {
        stations as f64 <= Self::MOST_SHARE * rows as f64
    }

    /// Groups the rows, which may have `kinds`, into stations. Returns `None` unless the stations [are few](Self::are_few).
    pub fn find(marked: &MarkedSites, kinds: Option<Vec<u8>>) -> Option<Self> {
        let (first, known) = (marked.first_repeats(), marked.sites().noise());
        let count = first.iter().zip(0..).filter(|&(&first, row)| first == row).count();
        if !Self::are_few(count, first.len()) {
            return None;
        }
        // Noise is never negative, so its bits sort as its values do. The absolute value turns -0 into +0.
        let noise = |row: u32| known.map_or(0.0, |known| known[row as usize].abs());
        let key = |(&first, row): (&u32, u32)| (first, noise(row).to_bits(), row);
        let keys = first.iter().zip(0..).map(key).sorted_unstable().collect_vec();
        let (mut starts, mut second_least) = (vec![0], [f64::INFINITY; MOST_KINDS]);
        let mut of_stations = Vec::with_capacity(count);
        for station in keys.chunk_by(|a, b| a.0 == b.0) {
            starts.push(starts[starts.len() - 1] + station.len() as u32);
            let kind = kinds.as_ref().map_or(0, |all| all[station[0].2 as usize]);
            let least = &mut second_least[usize::from(kind)];
            *least = station.get(1).map_or(*least, |key| least.min(noise(key.2)));
            of_stations.push(kind);
        }
        let rows = keys.into_iter().map(|key| key.2).collect_vec();
        let known = known.map(|_| rows.iter().map(|&row| noise(row)).collect());
        Some(Self::new(Runs::whole(Run { rows, starts, known, kinds: of_stations }), second_least))
    }

    /// Those of a stored form that is merged. Its rows are numbered as [`Form::along_rows`] has them.
    pub fn of_stored(form: &Form) -> Self {
        Self::new(Runs::of_stored(form), form.second_least_noise())
    }

    fn new(runs: Runs, second_least: [f64; MOST_KINDS]) -> Self {
        Self { runs: runs.into(), second_least: second_least.into(), kept: Mutex::default() }
    }

    /// Whether this model leaves each station at most one row without noise.
    pub fn suit(&self, model: &Model) -> bool {
        let mut noises = model.nugget_values().into_iter().zip(*self.second_least);
        noises.all(|(nugget, known)| nugget + known > LEAST_NOISE * model.sill())
    }

    /// How many stations there are.
    pub fn count(&self) -> usize {
        self.runs.stations
    }

    /// The dataset's rows that make one station.
    #[inline]
    pub fn rows(&self, station: usize) -> &[u32] {
        let (run, station) = self.runs.locate(station);
        self.runs.each[run].rows(station)
    }

    /// The earliest of a station's rows in the uploaded file.
    pub fn first_row(&self, station: usize) -> u32 {
        let (run, place) = self.runs.locate(station);
        let in_file = self
            .runs
            .form
            .as_ref()
            .map(|form| form.chunk(run))
            .map(|it| it.in_file()[it.of_site(place)].to_vec());
        in_file.as_deref().unwrap_or(self.rows(station)).iter().copied().min().expect("a station has a row")
    }

    /// The memory that it holds now.
    pub fn heap_bytes(&self) -> usize {
        let kept = self.kept.try_lock().ok().and_then(|kept| Some(kept.as_ref()?.1.heap_bytes()));
        self.runs.each.held().flatten().map(Run::heap_bytes).sum::<usize>() + kept.unwrap_or(0)
    }

    /// The means of a design's vectors, for a model that [suits](Self::suit) them.
    pub fn merge(self: &Arc<Self>, design: &Arc<Design>, model: &Model) -> Merged {
        let means = |nuggets: &[f64], most_noise| {
            Arc::new(AllMeans::new(&self.runs, design, Noises { nuggets: nuggets.to_vec(), most_noise }))
        };
        if self.runs.has_known || model.kinds() > 1 {
            return Merged::new(
                self.clone(),
                means(&model.nugget_values()[..model.kinds()], model.sill()),
                1.0,
            );
        }
        let mut kept = self.kept.lock().unwrap_or_else(PoisonError::into_inner);
        kept.take_if(|(its, _)| !Arc::ptr_eq(its, design));
        let (_, means) = kept.get_or_insert_with(|| (design.clone(), means(&[1.0], f64::INFINITY)));
        Merged::new(self.clone(), means.clone(), model.nugget())
    }
}
