//! The covariance matrix of a panel's rows, in the panel's order.
//!
//! Terms with one range in time share a *block* of the state, which has an entry for each station. Write `Z` for the matrix
//! that adds up a row's entries of all blocks.

use std::ops::Range;
use std::sync::Arc;

use covariance::{Coregionalization, Covariance, Model, Pattern, Term};
use geometry::{MarkedSites, Moment, Panel, Sites, Station};
use itertools::Itertools;
use tile::rows::{Rows, add, scale};
use tile::{Intact, Sealed, checksum_of};

/// A field that moves, what lasts, and a drift.
pub const MOST_BLOCKS: usize = 3;
/// A visit with more rows than this, and than there are stations, is cut into several steps.
const FEW_ROWS: usize = 32;

/// How a block decays between two moments.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Link {
    /// The correlation.
    pub kept: f64,
    /// One less that. A product of many correlations is accurate only if it is made from these (Lemma 49).
    pub lost: f64,
    /// The lag in ranges, which is the derivative of the correlation's logarithm by that of the range.
    pub lag: f64,
}

impl Link {
    /// Between two replicates.
    const BROKEN: Self = Self { kept: 0.0, lost: 1.0, lag: 0.0 };

    /// The share of the variance that is new.
    pub fn fresh(self) -> f64 {
        self.lost * (1.0 + self.kept)
    }
}

/// One for each block.
pub type Links = [Link; MOST_BLOCKS];

/// Rows of one moment, which the filter takes together.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Step {
    pub moment: Moment,
    pub rows: Range<usize>,
    /// From the step before.
    pub links: Links,
}

pub struct Matrix {
    /// Scaled, as the noise is.
    pub model: Model,
    pub terms: Vec<Term>,
    pub panel: Arc<Sealed<Panel>>,
    /// Of the stations, placed for the model.
    pub sites: Sites,
    /// See [`Model::in_space`].
    pub correlation: Covariance,
    /// For each block, the place of its range in the model.
    pub ranges: Vec<Option<usize>>,
    pub steps: Vec<Step>,
    /// For each row, the place of its nugget in the model.
    pub nuggets: Vec<u8>,
    /// Each row's, with its nugget.
    pub noise: Vec<f64>,
    /// See [`Model::pollutant_units`].
    pub units: [f64; 2],
    seal: u64,
}

impl Intact for Matrix {
    fn is_intact(&self) -> bool {
        self.checksum() == self.seal
            && self.panel.is_intact()
            && self.sites.is_intact()
            && self.correlation.is_intact()
    }
}

impl Matrix {
    /// For a model that has been multiplied by `factor`, as the known noise will be. The `marked` rows have been placed for
    /// that model before, so their stations can be, and their kinds have been checked.
    pub fn new(model: Model, factor: f64, marked: &MarkedSites, panel: Arc<Sealed<Panel>>) -> Self {
        let (terms, known) = (model.terms(), marked.sites().noise());
        let (values, of_kind) = (model.values(), model.nuggets());
        let nugget = |&row: &u32| of_kind[marked.kind(row as usize, of_kind.len())] as u8;
        let nuggets = Vec::from_iter(panel.rows.iter().map(nugget));
        let noise = |(&row, &nugget): (&u32, &u8)| {
            values[usize::from(nugget)] + known.map_or(0.0, |known| factor * known[row as usize])
        };
        let mut matrix = Self {
            ranges: terms.iter().map(|term| term.range).dedup().collect(),
            sites: marked.stations_of(&panel).place(&model.metric()).expect("its rows could be placed"),
            correlation: Covariance::new(&model.in_space()),
            noise: panel.rows.iter().zip(&nuggets).map(noise).collect(),
            steps: Vec::new(),
            units: model.pollutant_units(),
            nuggets,
            model,
            terms,
            panel: panel.clone(),
            seal: 0,
        };
        let most = matrix.stations().max(FEW_ROWS);
        for visit in &panel.visits {
            for first in visit.rows.clone().step_by(most) {
                let links = matrix.links(matrix.steps.last().map(|last| last.moment), Some(visit.moment));
                let rows = first..visit.rows.end.min(first + most);
                matrix.steps.push(Step { moment: visit.moment, rows, links });
            }
        }
        Self { seal: matrix.checksum(), ..matrix }
    }

    fn checksum(&self) -> u64 {
        let terms = Vec::from_iter(self.terms.iter().map(|it| (it.variance, it.range, it.pattern as u8)));
        checksum_of(&(&self.model, terms, &self.ranges, &self.steps, &self.nuggets, &self.noise, self.units))
    }

    pub fn rows(&self) -> usize {
        self.panel.rows.len()
    }

    pub fn stations(&self) -> usize {
        self.panel.stations.len()
    }

    pub fn blocks(&self) -> usize {
        self.ranges.len()
    }

    /// The length of the state.
    pub fn state(&self) -> usize {
        self.blocks() * self.stations()
    }

    /// The entries of the state that a block has.
    pub fn block(&self, block: usize) -> Range<usize> {
        block * self.stations()..(block + 1) * self.stations()
    }

    pub fn block_of(&self, term: &Term) -> usize {
        self.ranges.iter().position(|&range| range == term.range).expect("every term has a block")
    }

    pub fn variance(&self, term: &Term) -> f64 {
        self.model.values()[term.variance]
    }

    /// The station of each of some rows.
    pub fn stations_at(&self, rows: &Range<usize>) -> impl ExactSizeIterator<Item = usize> + Clone {
        self.panel.station_of[rows.clone()].iter().map(|&station| station as usize)
    }

    /// The [unit](Self::units) of the row at this place.
    pub fn unit_of(&self, place: usize) -> f64 {
        self.units[usize::from(self.panel.stations[self.panel.station_of[place] as usize].pollutant)]
    }

    /// Each row's noise in that unit.
    pub fn even_noise(&self) -> impl Iterator<Item = f64> {
        self.noise.iter().enumerate().map(|(place, noise)| noise / self.unit_of(place).powi(2))
    }

    /// They are broken if either moment is missing.
    pub fn links(&self, earlier: Option<Moment>, later: Option<Moment>) -> Links {
        let lag = later.zip(earlier).and_then(|(later, earlier)| later.since(earlier));
        std::array::from_fn(|block| {
            let Some((lag, range)) = lag.zip(self.ranges.get(block)) else { return Link::BROKEN };
            let lag = range.map_or(0.0, |range| lag / self.model.values()[range]);
            match libm::exp(-lag) {
                0.0 => Link::BROKEN,
                kept => Link { kept, lost: -libm::expm1(-lag), lag },
            }
        })
    }

    /// A covariance in space among the stations, generated afresh.
    pub fn among(&self, covariance: &Covariance) -> Rows {
        Rows::of_dense(&covariance.tile(&self.sites, 0..self.stations(), 0..self.stations()))
    }

    /// Multiplies each entry of a matrix among the stations by the number for their pollutants.
    pub fn between_pollutants(&self, mut among: Rows, numbers: Coregionalization) -> Rows {
        let stations = self.panel.stations.iter().map(|it| usize::from(it.pollutant));
        for (row, own) in stations.clone().enumerate().filter(|_| self.panel.has_pollutants) {
            among[row]
                .iter_mut()
                .zip(stations.clone())
                .for_each(|(entry, other)| *entry *= numbers[own][other]);
        }
        among
    }

    /// What a term of this pattern has among the stations, for a variance of 1, generated afresh.
    pub fn pattern(&self, pattern: Pattern) -> Rows {
        self.between_pollutants(self.of_one_pollutant(pattern), self.model.coregionalization())
    }

    /// The same if all stations measured one pollutant.
    pub fn of_one_pollutant(&self, pattern: Pattern) -> Rows {
        let stations = &self.panel.stations;
        let agree = |a: &Station, b: &Station| f64::from(pattern.label(a) == pattern.label(b));
        match pattern {
            Pattern::Field => self.among(&self.correlation),
            _ => Rows::from_fn(stations.len(), stations.len(), |r, c| agree(&stations[r], &stations[c])),
        }
    }

    /// The covariance matrix of each block before any data.
    pub fn priors(&self) -> Vec<Rows> {
        let mut priors = vec![Rows::zeros(self.stations(), self.stations()); self.blocks()];
        for term in &self.terms {
            let prior = priors[self.block_of(term)].entries_mut();
            add(prior, self.variance(term), self.pattern(term.pattern).entries());
        }
        priors
    }

    /// `Z states`, for these rows.
    pub fn observe(&self, rows: &Range<usize>, states: &Rows) -> Rows {
        let mut seen = states.select(self.stations_at(rows));
        for (row, station) in self.stations_at(rows).enumerate() {
            (1..self.blocks())
                .for_each(|block| add(&mut seen[row], 1.0, &states[self.block(block).start + station]));
        }
        seen
    }

    /// `states Z'`, for these rows.
    pub fn observe_columns(&self, rows: &Range<usize>, states: &Rows) -> Rows {
        let (mut seen, mut sums) = (Rows::zeros(states.count(), rows.len()), vec![0.0; self.stations()]);
        for row in 0..states.count() {
            sums.fill(0.0);
            states[row].chunks_exact(self.stations()).for_each(|block| add(&mut sums, 1.0, block));
            seen[row]
                .iter_mut()
                .zip(self.stations_at(rows))
                .for_each(|(seen, station)| *seen = sums[station]);
        }
        seen
    }

    /// `states += weight Z' values`, for the values of these rows.
    pub fn spread(&self, rows: &Range<usize>, weight: f64, values: &[f64], states: &mut Rows) {
        for (values, station) in values.chunks_exact(states.width()).zip(self.stations_at(rows)) {
            (0..self.blocks())
                .for_each(|block| add(&mut states[self.block(block).start + station], weight, values));
        }
    }

    /// `values += weight given Z`, where `given` has a column for each of these rows.
    pub fn spread_columns(&self, rows: &Range<usize>, weight: f64, given: &Rows, values: &mut Rows) {
        let mut sums = vec![0.0; self.stations()];
        for row in 0..given.count() {
            sums.fill(0.0);
            given[row].iter().zip(self.stations_at(rows)).for_each(|(given, station)| sums[station] += given);
            values[row].chunks_exact_mut(self.stations()).for_each(|block| add(block, weight, &sums));
        }
    }

    /// Takes states along some links. They may have only the first few blocks.
    pub fn decay(&self, links: &Links, states: &mut Rows) {
        let length = self.stations() * states.width();
        states
            .entries_mut()
            .chunks_exact_mut(length)
            .zip(links)
            .for_each(|(block, link)| scale(block, link.kept));
    }

    /// The same for a matrix whose columns belong to a state too.
    pub fn decay_both_ways(&self, links: &Links, square: &mut Rows) {
        for row in 0..square.count() {
            let own = links[row / self.stations()].kept;
            let blocks = square[row].chunks_exact_mut(self.stations());
            blocks.zip(links).for_each(|(block, link)| scale(block, own * link.kept));
        }
    }
}
