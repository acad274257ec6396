//! The warm start. Before a search costs the cluster anything, it explores a cheap approximation of the likelihood,
//! which shows about where the peaks are. See `journal/decisions/scoring.md` and `journal/bugs/lesser-peaks.md`.

mod alignments;
pub(super) mod blocks;
pub(super) mod crew;
mod effects;
mod sums;
mod survey;
mod terms;
mod totals;
pub(super) mod vecchia;

use std::sync::Arc;

use api::Optimize;
use covariance::{Design, Model};
use geometry::MarkedSites;
use itertools::Itertools;
use rayon::ThreadPoolBuilder;
use tokio_util::sync::CancellationToken;

use self::blocks::Blocks;
use self::crew::{Chore, Crew};
use self::survey::{Ground, Survey};
use self::vecchia::Vecchia;
use super::hypothesis::Hypothesis;
use super::scoring::{Climb, Next};
use super::space::Space;
use super::{Correction, Data, Leads, Search, Start, VOUCHING, ending};

/// One climb on the approximation.
struct Round {
    /// The most blocks of sites that it looks at.
    blocks: usize,
    most_evaluations: usize,
    /// The last step may be expected to gain this much, and is taken unseen.
    tolerance: f64,
}

/// A small sample finds the peak.
const FIRST_ROUND: Round = Round { blocks: 192, most_evaluations: 40, tolerance: 0.01 };
/// All the sites then place it.
const LAST_ROUND: Round = Round { blocks: 32_768, most_evaluations: 6, tolerance: 0.5 };
/// With more blocks than this, a sample of an eighth of them comes in between, and one pass over all is then enough.
const MANY_BLOCKS: usize = 6_144;
/// With at most this many stations, and at least so many rows for each, the approximation is poor.
const FEW_STATIONS: (usize, usize) = (2_000, 16);
/// The [`Correction`] is measured on that sample, or on this many blocks if that is more. On a thinner one it would be mostly
/// noise: the peak of all the sites is far from the sample's own, and the slope there bends with the coordinates.
const CORRECTION_BLOCKS: usize = 768;
/// A survey looks at no more blocks than this.
const SURVEYED_BLOCKS: usize = 96;
/// Its neighbours are chosen for a ratio of at least this, so that they serve for other angles too.
const SURVEYED_RATIO: f64 = 0.25;
/// Up to this many blocks, exact evaluations are cheap enough to follow every doubt.
const FEW_BLOCKS: usize = 512;
/// The most peaks that are followed up, and the most faint fields: with few blocks, and with more.
const MOST_FOLLOWED: [(usize, usize); 2] = [(5, 5), (3, 3)];
/// The approximation may misjudge one peak against another by this much, and by so much more for each surveyed block.
const MISJUDGED: (f64, f64) = (2.0, 0.15);
/// Where it is exact, a lower peak is left alone unless it is this close. A climb's end is not known better.
const TIED: f64 = 0.01;

/// What the approximation is made from.
struct Approximation<'a> {
    marked: &'a MarkedSites,
    design: Design,
    blocks: Arc<Blocks>,
    restricted: bool,
    has_few_stations: bool,
    crew: Arc<dyn Crew>,
    chore: Chore,
    stop: &'a CancellationToken,
}

/// What a survey leaves to be followed up, the highest first.
struct Finds {
    space: Space,
    peaks: Vec<Climb>,
    /// The approximation sees little of a faint field of long range, so it cannot rule these out.
    faint: Vec<Model>,
}

impl Search {
    /// A model near the highest peak, and leads to others. Once `stop` is cancelled it returns soon, with a model that is
    /// no better than a guess. Among like CPUs, neither the threads nor the crew change a bit of it.
    pub fn warm_start(
        &self,
        Data { marked, design, dataset }: Data,
        (threads, crew): (usize, Arc<dyn Crew>),
        stop: &CancellationToken,
    ) -> Start {
        if let Some(dataset) = dataset {
            return self.start_of_panel((dataset, marked), design, threads, stop);
        }
        let (space, mean) = (self.space(), self.options.mean.as_ref());
        let explore = || {
            let blocks = Arc::new(Blocks::new(&marked, &space.guess, &design).ok()?);
            let has_few_stations = has_few_stations(&marked);
            // Only then will the last round want the neighbours of these very blocks.
            let goes_on = space.guess.metric().is_euclidean() && !has_few_stations && !blocks.are_exact();
            let approximation = Approximation {
                chore: if goes_on { blocks.clone().seeking(LAST_ROUND.blocks) } else { Arc::new(|| false) },
                blocks,
                has_few_stations,
                restricted: mean.is_some_and(|mean| mean.reml),
                marked: &marked,
                design,
                crew,
                stop,
            };
            on_threads(threads, || self.explore(approximation))
        };
        let guess = || Start { leads: Some(Leads::default()), ..space.nearest(&space.guess).into() };
        explore().unwrap_or_else(guess)
    }

    fn explore(&self, mut approximation: Approximation) -> Option<Start> {
        let (options, space, scales) = (&self.options, self.space(), &self.scales);
        if !space.guess.metric().is_euclidean() && !approximation.blocks.are_exact() {
            let climbs =
                FIRST_ROUND.climb(&[space.guess], space, &approximation.likelihood(SURVEYED_BLOCKS, space));
            let model = peak(&climbs[0]).unwrap_or(space.guess);
            let tempered = |it: geometry::Anisotropy| model.with("ratio", it.ratio.max(SURVEYED_RATIO));
            approximation.suit(&space.holding(&model.metric().anisotropy.map_or(model, tempered)));
        }
        let (likelihood, weight) =
            (approximation.likelihood(SURVEYED_BLOCKS, space), approximation.weight(SURVEYED_BLOCKS));
        let has_glance = !approximation.blocks.are_exact() && !approximation.has_few_stations;
        let glance = has_glance
            .then(|| likelihood.of(approximation.blocks.glancing_terms(SURVEYED_BLOCKS, approximation.stop)));
        let ground = Ground { scales, likelihood, glance, weight };
        let mut whole = Survey::new(options, &ground, &[])?;
        let mut under = |options: Option<Optimize>| {
            let held = Hypothesis::new(&options?, scales, space).ok()?.held;
            let survey = Survey::new(&held, &ground, &whole.highest())?;
            whole.climb_from(&survey.highest());
            Some(approximation.finds(survey))
        };
        let tests = ending::tests(options, space).map(&mut under);
        let is_thorough = approximation.blocks.are_exact() || weight == 1.0 && whole.is_weak();
        let mut doubtful = ground.doubtful(options, *whole.highest().first()?);
        let ends = if is_thorough { whole.further_ends(options, &doubtful) } else { Vec::new() };
        let finds = approximation.finds(whole);
        drop(ground);

        let values = |models: Vec<Model>| models.iter().map(|model| model.values().to_vec()).collect();
        let under = tests.map(|finds| {
            let (climbs, faint) = finds.map(|finds| approximation.follow(finds)).unwrap_or_default();
            values(climbs.iter().filter_map(|climb| approximation.top(climb)).chain(faint).collect())
        });
        let (mut climbs, faint) = approximation.follow(finds);
        let best = climbs.first()?.best()?.value.clone();
        // A sample may miss what all the sites show.
        if weight > 1.0 && !doubtful.is_empty() {
            let likelihood = approximation.likelihood(LAST_ROUND.blocks, space);
            let ground =
                Ground { scales, likelihood, glance: None, weight: approximation.weight(LAST_ROUND.blocks) };
            doubtful = ground.doubtful(options, best.model);
        }
        let correction = (!approximation.has_few_stations).then(|| {
            if climbs.len() > 1 {
                approximation.suit(&best.model);
            }
            let likelihood = approximation
                .likelihood(Round::eighth(approximation.blocks.count()).max(CORRECTION_BLOCKS), space);
            let beside = |models: &[Model]| likelihood.without_information().evaluate_all(models);
            Correction::measure(&climbs[0].space, likelihood.evaluate(best.model).ok()?, beside)
        });
        let correction = correction.flatten();
        climbs[0].correct(correction.clone());
        let model = approximation
            .top(&climbs[0])
            .unwrap_or(best.model)
            .scaled(self.factor_for(best.loglik, Some(VOUCHING[0])));
        let rivals =
            values(climbs[1..].iter().filter_map(|climb| approximation.top(climb)).chain(faint).collect());
        let ends = ends.into_iter().map(|(nth, model)| (nth, model.values().to_vec())).collect();
        Some(Start {
            model,
            correction,
            leads: Some(Leads { rivals, under, ends, doubtful, has_tried_again: false }),
        })
    }
}

impl Approximation<'_> {
    /// From at most so many blocks, with its gradient in this space.
    fn likelihood(&self, blocks: usize, space: &Space) -> Vecchia {
        Vecchia::new(&self.blocks, blocks, self.restricted, space.parameters(), self.stop)
            .with(self.crew.clone(), self.chore.clone())
            .plus(space.surplus().cloned())
    }

    /// How many blocks each of those stands for.
    fn weight(&self, blocks: usize) -> f64 {
        (self.blocks.count() as f64 / blocks as f64).max(1.0)
    }

    /// By how much that likelihood may misjudge one peak against another.
    fn margin(&self, blocks: usize) -> f64 {
        let surveyed = self.blocks.count().min(SURVEYED_BLOCKS) as f64;
        match (self.blocks.are_exact(), self.has_few_stations) {
            (true, _) => TIED,
            (_, true) => f64::INFINITY,
            _ => (MISJUDGED.0 + MISJUDGED.1 * surveyed) * self.weight(blocks),
        }
    }

    /// Takes the neighbours that are nearest under this model.
    fn suit(&mut self, model: &Model) {
        let matters = !model.metric().is_euclidean() && !self.blocks.are_exact() && !self.stop.is_cancelled();
        if matters && let Ok(blocks) = Blocks::new(self.marked, model, &self.design) {
            self.blocks = blocks.into();
        }
    }

    /// The [`peak`] of a climb. Its last step is unseen, and may fall off a narrow ridge, so it is checked where that is cheap.
    fn top(&self, climb: &Climb) -> Option<Model> {
        let (best, last) = (&climb.best()?.value, peak(climb)?);
        let has_fallen = || {
            let value = self.likelihood(SURVEYED_BLOCKS, &climb.space).by(Vec::new()).evaluate(last);
            value.is_ok_and(|value| climb.space.scale.best(value).loglik < best.loglik - TIED)
        };
        Some(if self.blocks.are_exact() && has_fallen() { best.model } else { last })
    }

    fn finds(&self, survey: Survey) -> Finds {
        let least = survey.height() - self.margin(SURVEYED_BLOCKS);
        let (peaks, faint) = MOST_FOLLOWED[usize::from(self.blocks.count() > FEW_BLOCKS)];
        let faint = if self.blocks.are_exact() { 0 } else { faint };
        let guess = self.has_few_stations.then_some(survey.space.guess);
        Finds {
            faint: survey
                .faint
                .iter()
                .filter(|it| it.1 > least)
                .map(|it| it.0)
                .take(faint)
                .chain(guess)
                .collect(),
            peaks: survey.peaks.into_iter().filter(|climb| climb.height() > least).take(peaks).collect(),
            space: survey.space,
        }
    }

    /// Climbs on ever more of the sites. Returns the climbs that may yet be the highest, in order, and the faint fields
    /// that are left to exact evaluations.
    fn follow(&mut self, Finds { space, peaks, mut faint }: Finds) -> (Vec<Climb>, Vec<Model>) {
        if self.blocks.are_exact() || self.has_few_stations {
            return (peaks, faint);
        }
        let (count, mut climbs) = (self.blocks.count(), peaks);
        let mut rounds = Round::all(count, &space.guess);
        if count <= FIRST_ROUND.blocks && space.guess.metric().is_euclidean() {
            rounds.truncate(1);
        }
        for (nth, round) in rounds.iter().enumerate() {
            let mut all = self.climb(round, &climbs.iter().filter_map(peak).collect_vec(), &space);
            // No sample would show these.
            if nth + 1 == rounds.len() && count > FEW_BLOCKS {
                all.extend(self.climb(&LAST_ROUND, &std::mem::take(&mut faint), &space));
            }
            let mut ends: Vec<Climb> = Vec::new();
            for climb in all {
                if climb.best().is_some() && !ends.iter().any(|other| climb.joins(other)) {
                    ends.push(climb);
                }
            }
            ends.sort_by(|a, b| b.height().total_cmp(&a.height()));
            if let Some(least) = ends.first().map(|top| top.height() - self.margin(round.blocks)) {
                climbs = ends.into_iter().filter(|climb| climb.height() >= least).collect();
            }
        }
        (climbs, faint)
    }

    /// From each start, with the neighbours that suit it. Where those are the same for all, the climbs go side by side.
    fn climb(&mut self, round: &Round, starts: &[Model], space: &Space) -> Vec<Climb> {
        let together = |starts: &[Model]| {
            self.suit(&starts[0]);
            round.climb(starts, space, &self.likelihood(round.blocks, space))
        };
        starts.chunk_by(|start, _| start.metric().is_euclidean()).flat_map(together).collect()
    }
}

impl Round {
    /// The sample that comes in between, of this many blocks.
    fn eighth(count: usize) -> usize {
        count.min(LAST_ROUND.blocks) / 8
    }

    /// For this many blocks, and such a model.
    fn all(count: usize, model: &Model) -> Vec<Self> {
        let between = Self { blocks: Self::eighth(count), tolerance: 30.0, ..LAST_ROUND };
        match count > MANY_BLOCKS {
            // One unseen step from the sample's peak was found to overshoot (journal/decisions/scale.md).
            true if model.has_scale() => vec![FIRST_ROUND, between, LAST_ROUND],
            // Such a sample leaves about 14 to gain.
            true => vec![FIRST_ROUND, between, Self { tolerance: 50.0, ..LAST_ROUND }],
            false => vec![FIRST_ROUND, LAST_ROUND],
        }
    }

    fn climb(&self, starts: &[Model], space: &Space, likelihood: &Vecchia) -> Vec<Climb> {
        let mut climbs =
            starts.iter().map(|start| Climb::from(start, space.clone(), self.tolerance)).collect_vec();
        likelihood.climb(&mut climbs, self.most_evaluations, |_, _| false);
        climbs
    }
}

fn on_threads<T: Send>(threads: usize, work: impl FnOnce() -> T + Send) -> T {
    let pool = ThreadPoolBuilder::new().num_threads(threads).spawn_handler(|thread| {
        let watch = tile::watch::current();
        let watched = || tile::watch::under(watch, || thread.run());
        std::thread::Builder::new().spawn(geometry::metered(watched)).map(drop)
    });
    pool.build().expect("a node can start threads").install(work)
}

/// Repeated rows are merged for an exact evaluation, which is then cheaper than the approximation. That is also poor
/// there, since all of a block's neighbours are at one or two stations.
fn has_few_stations(marked: &MarkedSites) -> bool {
    let most = FEW_STATIONS.0.min(marked.sites().len() / FEW_STATIONS.1);
    let stations = || marked.first_repeats().into_iter().zip(0..).filter(|(first, row)| first == row).count();
    marked.sites().estimate_distinct() <= most && stations() <= most
}

/// Where one more step would end, or else the best point of a climb that has not converged.
pub(crate) fn peak(climb: &Climb) -> Option<Model> {
    let best = climb.best()?.value.model;
    let last = if let Next::Peak(x) = climb.next() { climb.space.model(x) } else { best };
    last.validate().ok().map(|()| last)
}
