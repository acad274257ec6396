//! The warm start for a model of panels. It climbs from a few guesses on a sample of the stations and the times, where an
//! evaluation takes milliseconds. Vecchia's approximation would not do: no few neighbours show what lasts at a station.
//!
//! With many stations it goes on by a [draft](Draft) of the whole likelihood. See `journal/decisions/large-panel-fits.md`.

use std::sync::Arc;

use api::{Code, Error, Optimize, Parameters};
use covariance::{Design, Logs, Model};
use geometry::{Dataset, MarkedSites};
use itertools::Itertools;
use kalman::Sample;
use kronecker::Draft;
use queries::Rough;
use tile::dot;
use tile::watch::unless_outgrown;
use tokio_util::sync::CancellationToken;

use super::peaks::Peaks;
use super::scales::Scales;
use super::scoring::{Climb, Next, longest};
use super::space::{Space, moved};
use super::{DEFAULT_EVALUATIONS, Leads, Search, Start, TOLERANCE, Value};

/// The stations and the rows of each sample. One is used only if the data has several times its stations, but for the first.
const SAMPLES: [(usize, usize); 2] = [(24, 3_600), (80, 24_000)];
const WORTH_A_SAMPLE: usize = 2;
/// A climb on a sample ends when so little is left to gain there, or after so many evaluations.
const CLIMB: (f64, usize) = (0.02, 40);
/// Each draft's defect for a row, and its probes; and when a climb on it ends.
const DRAFTS: [((f64, usize), (f64, usize)); 3] =
    [((2e-3, 2), (10.0, 12)), ((1e-4, 8), (0.5, 4)), ((1e-5, 32), (0.1, 2))];
/// A draft is cut down to no less than this fraction of its rows.
const LEAST_DRAFT: usize = 8;
/// A draft's windows change from point to point. That moves its log-likelihood by up to this share of its defect.
const JITTER: f64 = 0.03;
/// The gradient changes about evenly along a step of up to this length.
const SHORT_STEP: f64 = 0.5;
/// A peak is followed up if it is no further below the highest on the sample, and is among the first few.
const RIVALS: (f64, usize) = (4.0, 3);

/// The further memory that the start takes, if the model is of panels and the `rows` may have many `sites`. Those are an estimate.
/// Such a start needs all the rows, since a sample of them would be mostly gaps.
pub fn bytes_for_large_panel(
    options: &Optimize,
    (rows, sites): (usize, usize),
    threads: usize,
) -> Option<u64> {
    let is_of_panels = options.model().is_ok_and(|model| model.is_of_panels() && model.has_time());
    (is_of_panels && 10 * sites >= 9 * Draft::FEWEST_STATIONS).then(|| Draft::bytes(rows, threads))
}

type Likelihood<'a> = &'a dyn Fn((&Model, Arc<Design>, &[usize])) -> Option<Rough>;

/// What the likelihood of a sample is made from.
struct Ground<'a> {
    /// At the first shift, if the model has one.
    design: Arc<Design>,
    space: &'a Space,
    stop: &'a CancellationToken,
}

impl Search {
    pub(crate) fn start_of_panel(
        &self,
        (dataset, marked): (Dataset, MarkedSites),
        design: Design,
        threads: usize,
        stop: &CancellationToken,
    ) -> Start {
        let space = self.space();
        let ground = Ground { design: design.into(), space, stop };
        let ((mut peaks, has_tried_again), rows) = (self.peaks_of_samples(&marked, &ground), dataset.len());
        let restricted = self.options.mean.as_ref().is_some_and(|mean| mean.reml);
        // A draft that the node cannot hold is tried on fewer threads, and then on fewer stations. The fit can do without one.
        let (mut most_rows, mut threads) = (Draft::MOST_ROWS, threads);
        while most_rows >= rows.min(Draft::MOST_ROWS) / LEAST_DRAFT
            && let Some(draft) = Draft::new(&space.guess, (&dataset, marked.clone()), most_rows, restricted)
            && unless_outgrown(|| ground.climb_on(&draft, (rows, threads), &mut peaks)).is_none()
        {
            (most_rows, threads) = if threads > 1 { (most_rows, 1) } else { (most_rows.min(rows) / 2, 1) };
        }
        let model = peaks.first().map_or(space.nearest(&space.guess), |it| {
            it.model.scaled(self.factor_for(it.loglik, Some(super::VOUCHING[0])))
        });
        let rivals = peaks.iter().skip(1).map(|it| it.model.values().to_vec()).collect();
        Start { leads: Some(Leads { rivals, has_tried_again, ..Leads::default() }), ..model.into() }
    }

    /// The highest first; and whether a sample was as good as the data, so that the second starts were made on it.
    fn peaks_of_samples(&self, marked: &MarkedSites, ground: &Ground) -> (Vec<Value>, bool) {
        let (sites, mut peaks) = (marked.site_numbers().count, Vec::<Value>::new());
        // A sample's likelihood takes the mean as known.
        let has_plain_mean =
            ground.design.terms() <= 1 && self.options.mean.as_ref().is_none_or(|it| !it.reml);
        for (nth, (stations, rows)) in SAMPLES.into_iter().enumerate() {
            // Stations with few rows each can be more, for the same work.
            let affordable =
                libm::cbrt((stations * stations * rows * sites) as f64 / marked.sites().len() as f64);
            let stations = stations.max(affordable as usize);
            let starts = match nth {
                0 => self.guesses(),
                _ if sites < WORTH_A_SAMPLE * stations => break,
                _ => peaks.iter().map(|peak| peak.model).collect(),
            };
            let sample = Sample::new(&ground.space.guess, marked, stations, rows);
            let weight = marked.sites().len() as f64 / sample.rows() as f64;
            let likelihood: Likelihood = &|(model, design, by)| sample.likelihood(model, &design, by);
            let found = ground.peaks(likelihood, (weight, CLIMB), 0.0, starts);
            peaks = found.iter().filter_map(|peak| Some(peak.best()?.value.clone())).collect();
            if weight == 1.0
                && has_plain_mean
                && let Some(summit) = ground.summit(likelihood, &peaks, &self.scales)
            {
                peaks[0] = summit;
                return (peaks, true);
            }
        }
        (peaks, false)
    }

    /// Any start of the user's, the guess without that, and others in which the field reaches further, changes at once, or outlasts the drift.
    fn guesses(&self) -> Vec<Model> {
        let (given, scales) = (self.space().guess, &self.scales);
        let unaided = Space::new(scales, &Optimize { start: Parameters::default(), ..self.options.clone() });
        // Only its start may have given the model its effects or its further nuggets, so the values are taken over by name.
        let guess = unaided
            .ok()
            .and_then(|it| given.with_some(Parameters::from(&it.guess).iter()).ok())
            .unwrap_or(given);
        let (step, long) = (scales.time_step.median, scales.duration / 3.0);
        let with = |share: f64, lag: f64, drift: f64| {
            let values = [("range", share * scales.diameter), ("time_range", lag), ("drift_range", drift)];
            values.into_iter().fold(guess, |model, value| model.with_some([value]).unwrap_or(model))
        };
        let others = [with(0.5, step, long), with(0.02, step, long), with(0.2, long, step)];
        [given, guess]
            .into_iter()
            .dedup()
            .chain(others.into_iter().filter(|it| it.validate().is_ok()))
            .collect()
    }
}

/// Gives a value the height above a climb's best that their two gradients imply, if that is within the `jitter` of its own.
fn steadied(value: Value, climb: &Climb, jitter: f64) -> Value {
    let Some(best) = climb.best().filter(|_| jitter > 0.0) else { return value };
    let point = climb.space.point(climb.space.scale.best(value));
    let step = moved(&point.x, &best.x, -1.0);
    let implied =
        best.value.loglik + dot(&best.local.gradient, &step).midpoint(dot(&point.local.gradient, &step));
    let is_believed = (implied - point.value.loglik).abs() < jitter && longest(&step) < SHORT_STEP;
    Value { loglik: if is_believed { implied } else { point.value.loglik }, ..point.value }
}

fn singular() -> Error {
    Error::new(Code::Inaccurate, "it is singular")
}

/// A climb's best value, but with the model where one more step would end.
fn a_step_beyond(climb: &Climb) -> Option<Value> {
    Some(Value { model: super::start::peak(climb)?, ..climb.best()?.value.clone() })
}

impl Ground<'_> {
    /// Moves the `peaks` to those of a `draft` of so many `rows`.
    fn climb_on(&self, draft: &Draft, (rows, threads): (usize, usize), peaks: &mut Vec<Value>) {
        for ((defect, probes), end) in DRAFTS {
            let effort = (defect * draft.rows() as f64, probes);
            let (weight, starts) =
                (rows as f64 / draft.rows() as f64, peaks.iter().map(|it| it.model).collect());
            let found = self.peaks(
                &|point| draft.likelihood(point, effort, threads),
                (weight, end),
                JITTER * defect * rows as f64,
                starts,
            );
            if !found.is_empty() {
                *peaks = found.iter().filter_map(a_step_beyond).collect();
            }
            // Patches are too far from the whole for a finer draft to help.
            if found.is_empty() || weight > 1.0 {
                break;
            }
        }
    }

    /// Those that are worth following up, the highest first. Each row of the sample stands for `weight` rows, and its values may be off by the `jitter`.
    fn peaks(
        &self,
        likelihood: Likelihood,
        (weight, (tolerance, most)): (f64, (f64, usize)),
        jitter: f64,
        starts: Vec<Model>,
    ) -> Vec<Climb> {
        let mut ends = Vec::<Climb>::new();
        for start in starts {
            let mut climb = Climb::from(&start, self.space.clone(), tolerance * weight);
            for _ in 0..most {
                let (&Next::Try(model), false) = (climb.next(), self.stop.is_cancelled()) else { break };
                let value = self.evaluate(likelihood, model).map(|value| steadied(value, &climb, jitter));
                climb.tell(value.ok_or_else(singular));
            }
            if climb.best().is_some() {
                ends.push(climb);
            }
        }
        ends.sort_by(|a, b| b.height().total_cmp(&a.height()));
        let mut peaks = Vec::<&Climb>::new();
        for end in ends.iter().filter(|end| end.height() >= ends[0].height() - RIVALS.0 * weight) {
            // Two ends of one height are on one peak, or on one ridge.
            if peaks.iter().all(|peak| peak.height() - end.height() > 5.0 * tolerance * weight) {
                peaks.push(end);
            }
        }
        peaks.into_iter().take(RIVALS.1).cloned().collect()
    }

    /// Where the fit's own climbs from these `starts` would end, with their second starts.
    fn summit(&self, likelihood: Likelihood, starts: &[Value], scales: &Scales) -> Option<Value> {
        let mut climbs = starts.iter().map(|it| Climb::from(&it.model, self.space.clone(), TOLERANCE));
        let mut peaks = Peaks::new(climbs.next()?);
        climbs.for_each(|rival| peaks.add(rival));
        while let Some(&(nth, model)) = peaks.wanted().first()
            && peaks.evaluations() < DEFAULT_EVALUATIONS as usize
            && !self.stop.is_cancelled()
        {
            peaks.tell(nth, self.evaluate(likelihood, model).ok_or_else(singular));
            peaks.try_again(scales);
        }
        Some(peaks.summit()?.best()?.value.clone())
    }

    fn evaluate(&self, likelihood: Likelihood, model: Model) -> Option<Value> {
        model.validate().ok()?;
        let design = match self.design.logs().zip(model.shift()) {
            Some((first, shift)) => Arc::new(Logs::new(first.given().clone(), shift).ok()?.design(true)),
            None => self.design.clone(),
        };
        let Rough { loglik, quadratic, gradient } = likelihood((&model, design, &self.space.parameters()))?;
        Some(self.space.as_searched(Value {
            model,
            loglik,
            quadratic,
            error: 0.0,
            gradient,
            coefficients: None,
        }))
    }
}
