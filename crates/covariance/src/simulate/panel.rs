//! Draws of a model of panels.
//!
//! Each term is drawn at every station, new or old, at each time of the new rows, and is Markov from one of those times to the
//! next. Given that, the data's stations at the data's times follow from their neighbours in time alone. So no new station is
//! drawn at a time that only the data has.

use std::ops::Range;

use geometry::{DataError, MarkedSites, Moment, Numbering, Panel, Sites};
use tile::{Strided, add_matrix_product};

use super::conditional::{Room, TooSmooth, jitter};
use super::joint::{Stream, fields, spare_normals};
use crate::{Covariance, Model, Pattern, SmallFactor, Term};

/// The most numbers that a simulation keeps, in single. Rows that would need more for one draw are refused.
pub const MOST_SIMULATED: usize = 1 << 26;
/// The most draws that are made at once.
pub const DRAWS_AT_ONCE: usize = 32;

/// Some rows, with the sites of their stations as the model places them.
#[derive(Clone, Copy)]
pub struct Located<'a> {
    /// The rows.
    pub panel: &'a Panel,
    /// One for each of its stations.
    pub sites: &'a Sites,
}

/// What to draw. A draw does not depend on which others are made.
pub struct PanelDraws<'a> {
    /// A model of panels.
    pub model: Model,
    /// Where its field is wanted.
    pub new: Located<'a>,
    /// Where measurements are wanted too.
    pub data: Option<Located<'a>>,
    /// The error variance of each of those, in its panel's order.
    pub noise: &'a [f64],
    /// Chooses the draws.
    pub seed: u64,
}

/// See [`super::draws_like`].
pub(super) fn draws_like<E: From<DataError> + From<TooSmooth>>(
    marked: &MarkedSites,
    model: Model,
    count: usize,
    seed: u64,
) -> Result<Vec<Vec<f64>>, E> {
    let (panel, rows) = (model.stations_in(Panel::of(marked), marked), marked.sites().len());
    let sites = marked.stations_of(&panel).place(&model.metric())?;
    let simulation =
        PanelDraws { model, new: Located { panel: &panel, sites: &sites }, data: None, noise: &[], seed };
    if simulation.numbers_a_draw() > MOST_SIMULATED {
        return Err(DataError::TooScatteredToDraw {
            sites: sites.len(),
            times: panel.visits.len(),
            draws: count,
        }
        .into());
    }
    let mut all = vec![Vec::with_capacity(rows); count];
    for (row, normals) in spare_normals((count, seed)).take(rows).enumerate() {
        let deviation = model.noise(marked, row).sqrt();
        all.iter_mut().zip(normals).for_each(|(draw, normal)| draw.push(deviation * normal));
    }
    for draws in simulation.batches(count) {
        let some = &mut all[draws.clone()];
        let add =
            |row: usize, field: &[f64]| some.iter_mut().zip(field).for_each(|(draw, it)| draw[row] += it);
        simulation.draw(draws, Room::AMPLE, add, &mut [])?;
    }
    Ok(all)
}

/// A correlation in time, and the share of the variance that it leaves.
#[derive(Clone, Copy)]
struct Link {
    kept: f64,
    fresh: f64,
}

impl PanelDraws<'_> {
    /// So many draws, in runs that may be [made](Self::draw) at once.
    pub fn batches(&self, count: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let at_once = (MOST_SIMULATED / self.numbers_a_draw()).clamp(1, DRAWS_AT_ONCE);
        (0..count).step_by(at_once).map(move |first| first..count.min(first + at_once))
    }

    fn numbers_a_draw(&self) -> usize {
        self.stations() * self.new.panel.visits.len()
    }

    fn stations(&self) -> usize {
        self.new.sites.len() + self.data.map_or(0, |data| data.sites.len())
    }

    /// Makes these `draws`. It gives `add` each new row's number with each term of its field in turn, and adds a row of
    /// measurements to `measured` for each of the data's rows, in its panel's order.
    pub fn draw(
        &self,
        draws: Range<usize>,
        room: Room,
        mut add: impl FnMut(usize, &[f64]),
        measured: &mut [f64],
    ) -> Result<(), TooSmooth> {
        let mut streams = Vec::from_iter(draws.clone().map(|draw| Stream::new(self.seed, draw as u64)));
        for (row, noise) in measured.chunks_exact_mut(draws.len()).zip(self.noise) {
            row.iter_mut().zip(&mut streams).for_each(|(sum, stream)| *sum += noise.sqrt() * stream.normal());
        }
        for term in self.model.terms().iter().filter(|term| self.model.values()[term.variance] > 0.0) {
            for (copy, loadings) in (0..).zip(self.model.loadings()) {
                let shocks = Shocks::new(self, (term, copy), draws.clone(), room)?;
                self.add_term((term, loadings), shocks, &mut streams, &mut add, measured);
            }
        }
        Ok(())
    }

    fn link(&self, term: &Term, earlier: Option<Moment>, later: Option<Moment>) -> Link {
        let lag = later.zip(earlier).and_then(|(later, earlier)| later.since(earlier));
        let lag = lag.map_or(f64::INFINITY, |lag| term.range.map_or(0.0, |it| lag / self.model.values()[it]));
        Link { kept: libm::exp(-lag), fresh: -libm::expm1(-2.0 * lag) }
    }

    /// For each visit of the new rows, its link with the one before.
    fn links(&self, term: &Term) -> impl Iterator<Item = Link> {
        let moments = || self.new.panel.visits.iter().map(|visit| Some(visit.moment));
        [None]
            .into_iter()
            .chain(moments())
            .zip(moments())
            .map(|(earlier, later)| self.link(term, earlier, later))
    }

    fn add_term(
        &self,
        (term, loadings): (&Term, [f64; 2]),
        mut shocks: Shocks,
        streams: &mut [Stream],
        add: &mut impl FnMut(usize, &[f64]),
        measured: &mut [f64],
    ) {
        let (count, deviation) = (streams.len(), self.model.values()[term.variance].sqrt());
        let (mut all, first_old) = (vec![0.0; self.stations() * count], self.new.sites.len() * count);
        // The data's stations at the last moment so far, of either panel.
        let (mut old, mut last) = (vec![0.0; all.len() - first_old], None);
        let stations = [self.new].into_iter().chain(self.data).flat_map(|it| &it.panel.stations);
        let loadings = Vec::from_iter(stations.map(|it| loadings[usize::from(it.pollutant)]));
        // The shocks are those of the last few stations.
        let loaded = |mut shocks: Vec<f64>| {
            shocks
                .rchunks_mut(count)
                .zip(loadings.iter().rev())
                .for_each(|(row, &it)| tile::rows::scale(row, it));
            shocks
        };
        let mut of_data =
            self.data.iter().flat_map(|it| it.panel.visits.iter().map(|visit| (it.panel, visit))).peekable();
        for next in self.new.panel.visits.iter().zip(self.links(term)).map(Some).chain([None]) {
            let moment = next.map(|(visit, _)| visit.moment);
            if let Some((_, link)) = next.filter(|(_, link)| link.fresh > 0.0) {
                let (shocks, size) = (loaded(shocks.at_all(streams)), deviation * link.fresh.sqrt());
                all.iter_mut()
                    .zip(shocks)
                    .for_each(|(value, shock)| *value = link.kept * *value + size * shock);
            }
            while let Some((panel, visit)) =
                of_data.next_if(|it| moment.is_none_or(|next| it.1.moment < next))
            {
                geometry::checkpoint();
                let own = Some(visit.moment);
                let (before, after) = (self.link(term, last, own), self.link(term, own, moment));
                if before.fresh > 0.0 {
                    let both = before.fresh + after.fresh - before.fresh * after.fresh;
                    let weights = [before.kept * after.fresh / both, after.kept * before.fresh / both];
                    let size = deviation * (before.fresh * after.fresh / both).sqrt();
                    for (value, later, shock) in
                        itertools::izip!(&mut old, &all[first_old..], loaded(shocks.at_old(streams)))
                    {
                        *value = weights[0] * *value + weights[1] * later + size * shock;
                    }
                }
                for place in visit.rows.clone() {
                    let values = &old[panel.station_of[place] as usize * count..];
                    measured[place * count..][..count]
                        .iter_mut()
                        .zip(values)
                        .for_each(|(sum, it)| *sum += it);
                }
                last = own;
            }
            geometry::checkpoint();
            for place in next.iter().flat_map(|(visit, _)| visit.rows.clone()) {
                let Panel { rows, station_of, .. } = self.new.panel;
                add(rows[place] as usize, &all[station_of[place] as usize * count..][..count]);
            }
            old.copy_from_slice(&all[first_old..]);
            last = moment;
        }
    }
}

/// Independent draws of one term's pattern, each with a row for each station.
enum Shocks {
    Field {
        /// A row for each station, with all that will be asked for in turn.
        prepared: Vec<f32>,
        stations: usize,
        taken: usize,
        /// The Cholesky factor among the data's stations, by rows.
        root: Vec<f64>,
    },
    /// The labels of all stations, and those of the data's.
    Labels([Numbering; 2]),
}

impl Shocks {
    fn new(
        of: &PanelDraws,
        (term, copy): (&Term, u64),
        draws: Range<usize>,
        room: Room,
    ) -> Result<Self, TooSmooth> {
        let both = || [of.new].into_iter().chain(of.data);
        if term.pattern != Pattern::Field {
            let labels = |skipped| {
                both().skip(skipped).flat_map(|it| &it.panel.stations).map(|it| term.pattern.label(it))
            };
            return Ok(Self::Labels([0, 1].map(|skipped| Numbering::of(labels(skipped)))));
        }
        let (model, shocks) =
            (of.model.in_space(), of.links(term).filter(|link| link.fresh > 0.0).count() as u64);
        let stream = |(shock, draw)| {
            Stream::new(of.seed, (term.variance as u64 + 1) << 56 | copy << 55 | shock << 24 | draw as u64)
        };
        let mut streams = Vec::from_iter(itertools::iproduct!(0..shocks, draws).map(stream));
        let mut prepared = vec![0.0; of.stations() * streams.len()];
        let least =
            of.noise.iter().map(|noise| noise.recip()).sum::<f64>().recip() / of.model.total_variance();
        let sites = Vec::from_iter(both().map(|it| it.sites));
        let measured = of.noise.iter().copied().filter(|_| of.data.is_some());
        let jitter = jitter(measured, of.model.total_variance());
        fields(&sites, (&model, [least.min(1e-4), jitter]), room, &mut streams, &mut prepared)?;
        let root = |Located { sites, .. }| {
            let (count, jittered) = (sites.len(), Covariance::new(&model.with("nugget", 10.0 * jitter)));
            let entries = jittered.tile(sites, 0..count, 0..count);
            let factor = SmallFactor::floored(count, count, 10.0 * jitter, |r, c| entries.get(r, c));
            (0..count * count)
                .map(|at| factor.row(at / count).get(at % count).copied().unwrap_or(0.0))
                .collect()
        };
        Ok(Self::Field {
            prepared,
            stations: of.stations(),
            taken: 0,
            root: of.data.map(root).unwrap_or_default(),
        })
    }

    /// At the new stations, and then at the data's.
    fn at_all(&mut self, streams: &mut [Stream]) -> Vec<f64> {
        match self {
            Self::Labels([all, _]) => labelled(all, streams),
            Self::Field { prepared, stations, taken, .. } => {
                let columns = *taken..*taken + streams.len();
                *taken = columns.end;
                let rows = prepared.chunks_exact(prepared.len() / *stations);
                rows.flat_map(|row| &row[columns.clone()]).map(|&shock| shock.into()).collect()
            }
        }
    }

    /// At the data's alone.
    fn at_old(&self, streams: &mut [Stream]) -> Vec<f64> {
        match self {
            Self::Labels([_, old]) => labelled(old, streams),
            Self::Field { root, .. } => {
                let (count, width) = (root.len().isqrt(), streams.len());
                let mut shocks = vec![0.0; count * width];
                add_matrix_product(
                    &mut shocks,
                    Strided::by_rows(root, count),
                    &normals(count, streams),
                    width,
                );
                shocks
            }
        }
    }
}

fn normals(rows: usize, streams: &mut [Stream]) -> Vec<f64> {
    let mut all = Vec::with_capacity(rows * streams.len());
    (0..rows).for_each(|_| all.extend(streams.iter_mut().map(Stream::normal)));
    all
}

fn labelled(labels: &Numbering, streams: &mut [Stream]) -> Vec<f64> {
    let (all, width) = (normals(labels.count, streams), streams.len());
    labels.of_row.iter().flat_map(|&label| &all[label as usize * width..][..width]).copied().collect()
}
