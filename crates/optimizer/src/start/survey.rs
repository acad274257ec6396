//! A survey of one space on the approximation: climbs from the best points of coarse grids, and from the peaks of the
//! models that are nested in it. See `journal/bugs/lesser-peaks.md`.

use std::collections::BTreeMap;

use api::Optimize;
use covariance::{Extension, Model, Role};
use itertools::Itertools;

use super::alignments;
use super::vecchia::Vecchia;
use crate::components;
use crate::components::seeds::{self, Ladder};
use crate::hypothesis::describing;
use crate::intervals::{End, State};
use crate::scales::Scales;
use crate::scoring::{Climb, Next};
use crate::space::Space;
use crate::{Doubtful, Scale, TOLERANCE, Value};

/// The most evaluations of one climb.
const MOST_EVALUATIONS: usize = 60;
/// The most climbs from one ladder.
const MOST_CLIMBS: usize = 3;
/// The grids are laid round the highest peak again, at most so often, while that finds one that is higher by this much.
const PASSES: (usize, f64) = (3, 0.05);

/// Log-likelihoods this close are level. On a plain, rounding would otherwise choose the way, and with it the units.
const LEVEL: f64 = 1e-5;
/// The data are weak if a field that is hardly there comes within this much of the peak.
const WEAK: f64 = 60.0;
/// That, and what the approximation may misjudge. Further below, a rung's height only tells whether a climb starts there.
const FAR_BELOW: f64 = 80.0;
/// Sites that line up by chance give noise alone no peak as high as this.
const BEYOND_CHANCE: f64 = 20.0;
/// A field is doubtful if it is worth less than this. Chance gives noise alone such a peak in about 1% of datasets.
const DOUBTFUL: f64 = 6.0;
/// How often the end of an interval is sought again on another ridge.
const MOST_RIDGES: usize = 3;
/// Another ridge counts if it is this much above the interval's floor, where the last one has fallen to that.
const ABOVE_FLOOR: f64 = 0.03;

/// What is surveyed.
pub struct Ground<'a> {
    pub scales: &'a Scales,
    pub likelihood: Vecchia,
    /// The same with fewer neighbours, unless that is no cheaper or no guide.
    pub glance: Option<Vecchia>,
    /// How many blocks each term of the likelihood stands for.
    pub weight: f64,
}

impl Ground<'_> {
    /// The value at the best multiple of each model. A glance will do for one that is far below another, or below the `peak`.
    fn heights(&self, models: &[Model], peak: Option<Model>, scale: &Scale) -> Vec<Option<Value>> {
        let measure = |likelihood: &Vecchia, models: &[Model]| {
            let outcomes = likelihood.by(Vec::new()).evaluate_all(models);
            outcomes.into_iter().map(|outcome| Some(scale.best(outcome.ok()?))).collect_vec()
        };
        let Some(glance) = self.glance.as_ref().filter(|_| !models.is_empty()) else {
            return measure(&self.likelihood, models);
        };
        let mut values = measure(glance, &[models, peak.as_slice()].concat());
        let top = values.iter().flatten().map(|value| value.loglik).fold(f64::NEG_INFINITY, f64::max);
        values.truncate(models.len());
        let is_near = |value: &Value| value.loglik > top - FAR_BELOW * self.weight;
        let near = values.iter().positions(|value| value.as_ref().is_some_and(is_near)).collect_vec();
        let again = measure(&self.likelihood, &near.iter().map(|&nth| models[nth]).collect_vec());
        near.into_iter().zip(again).for_each(|(nth, value)| values[nth] = value);
        values
    }

    /// The fields of a `peak` that are doubtful on these terms, of those whose variance and range or shape are free.
    pub fn doubtful(&self, options: &Optimize, peak: Model) -> Vec<Doubtful> {
        let is_free = |name: &str| options.fixed.get(name).is_none();
        let weigh = |(variance, own): (usize, &str)| {
            if peak.role(variance) != Role::Variance
                || !is_free(own)
                || !describing(&peak, variance).any(is_free)
            {
                return None;
            }
            let without = peak.with(own, self.scales.least_variance());
            let is_held = |(index, name): (usize, &str)| {
                name == own
                    || !is_free(name)
                    || !matches!(peak.role(index), Role::Variance | Role::Nugget | Role::Effect)
            };
            let all = without.names().zip(without.values().iter().copied()).enumerate();
            let fixed = all.filter(|&(index, (name, _))| is_held((index, name))).map(|it| it.1).collect();
            let space = Space::new(self.scales, &Optimize { fixed, ..options.clone() }).ok()?;
            let start =
                without.with("nugget", peak.nugget() + peak.values()[variance].min(self.scales.mean_square));
            let (likelihood, mut climb) =
                (self.likelihood.by(space.parameters()), Climb::from(&start, space, TOLERANCE));
            while let (&Next::Try(model), true) = (climb.next(), climb.evaluations < MOST_EVALUATIONS) {
                climb.tell(likelihood.evaluate(model));
            }
            let worth = likelihood.evaluate(peak).ok()?.loglik - climb.best()?.value.loglik;
            (worth < DOUBTFUL * self.weight).then_some(Doubtful { variance, worth })
        };
        let is_wanted = !options.test.is_empty() || !options.intervals.is_empty();
        peak.names().enumerate().filter(|_| is_wanted).filter_map(weigh).collect()
    }
}

/// The peaks of one space.
pub struct Survey<'a> {
    pub space: Space,
    ground: &'a Ground<'a>,
    /// Climbs that ended apart, the highest first.
    pub peaks: Vec<Climb>,
    /// For each range from the longest, the best model of the last grids, and its log-likelihood, if that has the faintest field.
    pub faint: Vec<(Model, f64)>,
}

impl<'a> Survey<'a> {
    /// Of the models that the options allow, with further climbs from the `seeds`.
    pub fn new(options: &Optimize, ground: &'a Ground, seeds: &[Model]) -> Option<Self> {
        let (scales, space) = (ground.scales, Space::new(ground.scales, options).ok()?);
        let mut survey = Self { space, ground, peaks: Vec::new(), faint: Vec::new() };
        let (guess, mut ladders) = (survey.space.guess, Vec::new());
        survey.climb_from(&[&[guess], seeds].concat());
        for case in components::of(&guess).filter_map(|it| it.special_case()) {
            if survey.space.axis(case.parameter).is_some() && (ground.weight == 1.0 || !case.needs_all_rows) {
                let simpler = Self::new(&fixing(options, case.parameter, case.value), ground, &[]);
                let peaks = simpler.map(|it| it.highest()).unwrap_or_default();
                survey.climb_from(&peaks);
                if let Some(&peak) = peaks.first().filter(|_| case.has_ladders) {
                    ladders.extend(components::ladders(peak, &survey.space, scales));
                }
            }
        }
        ladders.extend(components::of(&guess).flat_map(|it| it.first_ladders(guess, &survey.space, scales)));
        survey.climb_ladders(ladders);
        // The grid of a single isotropic field is the same round any base.
        let is_plain = !guess.has(Extension::Nested)
            && survey.space.parameters().iter().all(|&it| {
                guess.field_of(it).0 == 0
                    || guess.kind_of(it).is_some()
                    || guess.block_of(it) > Some(0)
                    || matches!(guess.role(it), Role::Scale(_) | Role::Shift)
            });
        for _ in 0..if is_plain { 1 } else { PASSES.0 } {
            let before = survey.height();
            let base = survey.highest().first().copied().unwrap_or(guess);
            survey.faint = survey.climb_ladders(seeds::fields(base, &survey.space, scales));
            let base = survey.highest().first().copied().unwrap_or(guess);
            survey.climb_ladders(components::ladders(base, &survey.space, scales));
            if survey.height() <= before + PASSES.1 * ground.weight {
                break;
            }
        }
        // Few rows hardly tell roughness from noise. That ridge can have a peak at each end, with a shallow dip between them.
        if let Some(&base) = survey.highest().first().filter(|_| ground.likelihood.is_exact()) {
            let noiseless = seeds::noiseless(base, &survey.space).filter(|_| survey.is_weak());
            survey.climb_from(
                &seeds::smoothest(base, &survey.space).into_iter().chain(noiseless).collect_vec(),
            );
        }
        if let Some(&base) = survey.highest().first().filter(|_| survey.may_hide_narrow_peaks()) {
            survey.climb_ladders(alignments::ladders(base, &survey.space, ground));
            if let Some(&narrow) = survey.highest().first().filter(|&&peak| peak != base) {
                survey.climb_ladders(components::ladders(narrow, &survey.space, scales));
            }
        }
        Some(survey)
    }

    /// Whether a peak of chance at a tiny ratio could be the highest, and the approximation would show it.
    fn may_hide_narrow_peaks(&self) -> bool {
        self.space.axis("angle").is_some()
            && self.space.least_ratio(0.0) < components::NARROW.0
            && self.ground.likelihood.is_exact()
            && !self.space.guess.has(Extension::Nested)
            && self.faint.iter().any(|(_, loglik)| *loglik > self.height() - BEYOND_CHANCE)
    }

    /// The models at the few highest peaks.
    pub fn highest(&self) -> Vec<Model> {
        self.peaks.iter().filter_map(|climb| Some(climb.best()?.value.model)).take(MOST_CLIMBS).collect()
    }

    /// Whether a field is so hard to tell from none that its likelihood may have any shape.
    pub fn is_weak(&self) -> bool {
        self.faint.iter().any(|(_, loglik)| *loglik > self.height() - WEAK)
    }

    /// For each end of an interval that another ridge takes further than the peak's own: its number, and a model there.
    pub fn further_ends(&self, options: &Optimize, doubtful: &[Doubtful]) -> Vec<(usize, Model)> {
        let Some((top, peak)) = self.peaks.first().and_then(|top| Some((top, top.best()?))) else {
            return Vec::new();
        };
        let likelihood = self.ground.likelihood.by(self.space.parameters());
        let finished = |mut end: End| {
            while let State::Try(model) = end.state {
                end.tell(likelihood.evaluate(model));
            }
            end
        };
        let further = |own: End| {
            let (mut end, mut lead) = (finished(own), None);
            for _ in 0..MOST_RIDGES {
                let value = match end.state {
                    State::Found(value) => value,
                    State::Lost => end.value_in(&end.inside),
                    _ => break,
                };
                let beyond = self.above(end.floor).find(|model| end.is_beyond(model, value));
                let ridge = beyond.or_else(|| {
                    let held =
                        Survey::new(&fixing(options, end.name(), value), self.ground, &self.highest())?;
                    held.above(end.floor).find(|model| self.space.exchanged(model).is_none())
                });
                let Some(model) = ridge else { break };
                (end, lead) = (finished(end.led_to(&model)), Some(model));
            }
            // The exact search from the peak takes other steps, and may stop on the way here. A doubtful field hardly guides it.
            let lead = lead.or((!doubtful.is_empty()).then(|| end.last()));
            if matches!(end.state, State::Found(_)) { lead } else { Some(end.inside) }
        };
        let ends = End::all(options, &top.space, peak, doubtful).into_iter().map(further).enumerate();
        ends.filter_map(|(nth, lead)| Some((nth, lead?))).collect()
    }

    /// The models at the peaks that are clearly above the floor of an interval.
    fn above(&self, floor: f64) -> impl Iterator<Item = Model> {
        let peaks = self.peaks.iter().filter(move |climb| climb.height() > floor + ABOVE_FLOOR);
        peaks.filter_map(|climb| Some(climb.best()?.value.model))
    }

    /// The log-likelihood of the highest peak.
    pub fn height(&self) -> f64 {
        self.peaks.first().map_or(f64::NEG_INFINITY, Climb::height)
    }

    /// Adds the peaks above the `seeds` that are new.
    pub fn climb_from(&mut self, seeds: &[Model]) {
        let in_order = |seed: &Model| self.space.exchanged(seed).unwrap_or(*seed);
        let exchanged = |climb: &Climb| self.space.exchanged(&climb.best()?.value.model);
        let mut climbs = self.climb(seeds.iter().map(in_order));
        let again = climbs.extract_if(.., |climb| exchanged(climb).is_some()).collect_vec();
        climbs.extend(self.climb(again.iter().filter_map(exchanged)));
        for climb in climbs {
            if !self.peaks.iter().any(|peak| climb.joins(peak)) {
                self.peaks.retain(|peak| !peak.joins(&climb));
                insert_by_height(&mut self.peaks, climb, Climb::height);
            }
        }
    }

    /// Side by side. A climb is dropped if it is refused everywhere, or as soon as it would end on a known peak.
    fn climb(&self, seeds: impl Iterator<Item = Model>) -> Vec<Climb> {
        let from = |seed| Climb::from(&seed, self.space.clone(), TOLERANCE * self.ground.weight);
        let has_ended =
            |climb: &Climb| !matches!(climb.next(), Next::Try(_)) || climb.evaluations == MOST_EVALUATIONS;
        let is_known = |climb: &Climb, all: &[Climb]| {
            self.peaks.iter().chain(all.iter().filter(|other| has_ended(other))).any(|peak| climb.joins(peak))
        };
        let mut climbs = seeds.map(from).collect_vec();
        self.ground.likelihood.by(self.space.parameters()).climb(&mut climbs, MOST_EVALUATIONS, is_known);
        climbs.retain(|climb| has_ended(climb) && climb.best().is_some() && !is_known(climb, &[]));
        climbs
    }

    /// Climbs from the highest rungs that are above both their neighbours. Returns those whose first model is their best.
    fn climb_ladders(&mut self, ladders: Vec<Ladder>) -> Vec<(Model, f64)> {
        let space = self.space.clone();
        let held = |rung: Vec<Model>| rung.iter().map(|model| space.holding(model)).dedup().collect_vec();
        let ladders = ladders.into_iter().map(|ladder| ladder.into_iter().map(held).dedup().collect_vec());
        let ladders = ladders.dedup().collect_vec();
        let is_valid = |model: &Model| model.validate().is_ok();
        let all = ladders.iter().flatten().flatten().copied().filter(is_valid).collect_vec();
        let mut values = self.ground.heights(&all, self.highest().first().copied(), &space.scale).into_iter();
        let mut best = |choices: &Vec<Model>| {
            let measured = |(choice, _)| {
                let Value { model, loglik, .. } = values.next()??;
                Some(Rung { choice, model, loglik })
            };
            choices.iter().enumerate().filter(|it| is_valid(it.1)).filter_map(measured).reduce(Rung::higher)
        };
        let (mut faint, mut seeds) = (BTreeMap::new(), Vec::new());
        for ladder in &ladders {
            let (rungs, mut tops) = (ladder.iter().filter_map(&mut best).collect_vec(), Vec::new());
            for (nth, rung) in rungs.iter().enumerate() {
                // Of a level stretch, only the last counts.
                let is_top = !rungs[..nth].last().is_some_and(|before| before.loglik > rung.loglik + LEVEL)
                    && rungs.get(nth + 1).is_none_or(|after| rung.loglik > after.loglik + LEVEL);
                if is_top {
                    insert_by_height(&mut tops, rung, |it| it.loglik);
                }
                if rung.choice == 0 {
                    faint.entry(nth).and_modify(|it: &mut Rung| *it = it.higher(*rung)).or_insert(*rung);
                }
            }
            seeds.extend(tops.iter().take(MOST_CLIMBS).map(|top| top.model));
        }
        self.climb_from(&seeds);
        faint.into_values().rev().map(|it| (it.model, it.loglik)).collect()
    }
}

/// One of the models that a rung of a ladder has to choose from, at its best scale.
#[derive(Clone, Copy)]
struct Rung {
    choice: usize,
    model: Model,
    loglik: f64,
}

impl Rung {
    fn higher(self, other: Self) -> Self {
        if other.loglik > self.loglik + LEVEL { other } else { self }
    }
}

/// Into a list that has the highest first, after any that are level with it.
fn insert_by_height<T>(list: &mut Vec<T>, new: T, height: impl Fn(&T) -> f64) {
    let place = list.iter().position(|other| height(&new) > height(other) + LEVEL);
    list.insert(place.unwrap_or(list.len()), new);
}

/// The options with one more parameter fixed.
fn fixing(options: &Optimize, name: &str, value: f64) -> Optimize {
    Optimize { fixed: options.fixed.iter().chain([(name, value)]).collect(), ..options.clone() }
}
