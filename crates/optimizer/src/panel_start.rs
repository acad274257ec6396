//! The warm start for a model of panels. It climbs from a few guesses on a sample of the stations and the times, where an
//! evaluation takes milliseconds. Vecchia's approximation would not do: no few neighbours show what lasts at a station.

use std::sync::Arc;

use api::{Code, Error};
use covariance::{Design, Logs, Model};
use geometry::MarkedSites;
use kalman::Sample;
use tokio_util::sync::CancellationToken;

use super::scoring::{Climb, Next};
use super::space::Space;
use super::{Leads, Search, Start, Value};

/// The stations and the rows of each sample. One is used only if the data has several times its stations, but for the first.
const SAMPLES: [(usize, usize); 2] = [(24, 3_600), (80, 24_000)];
const WORTH_A_SAMPLE: usize = 2;
/// A climb on a sample ends when so little is left to gain there, or after so many evaluations.
const CLIMB: (f64, usize) = (0.02, 40);
/// A peak is followed up if it is no further below the highest on the sample, and is among the first few.
const RIVALS: (f64, usize) = (4.0, 3);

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
        marked: &MarkedSites,
        design: Design,
        stop: &CancellationToken,
    ) -> Start {
        let space = self.space();
        let peaks = self.peaks_of_samples(marked, &Ground { design: design.into(), space, stop });
        let model = peaks.first().map_or(space.nearest(&space.guess), |it| {
            it.model.scaled(self.factor_for(it.loglik, Some(super::VOUCHING[0])))
        });
        let rivals = peaks.iter().skip(1).map(|it| it.model.values().to_vec()).collect();
        Start { leads: Some(Leads { rivals, ..Leads::default() }), ..model.into() }
    }

    /// The highest first.
    fn peaks_of_samples(&self, marked: &MarkedSites, ground: &Ground) -> Vec<Value> {
        let (sites, mut peaks) = (marked.site_numbers().count, Vec::<Value>::new());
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
            peaks = ground.peaks(&sample, marked.sites().len() as f64 / sample.rows() as f64, starts);
        }
        peaks
    }

    /// The first guess, and others in which the field reaches further, changes at once, or outlasts the drift.
    fn guesses(&self) -> Vec<Model> {
        let (guess, scales) = (self.space().guess, &self.scales);
        let (step, long) = (scales.time_step.median, scales.duration / 3.0);
        let with = |share: f64, lag: f64, drift: f64| {
            let values = [("range", share * scales.diameter), ("time_range", lag), ("drift_range", drift)];
            values.into_iter().fold(guess, |model, value| model.with_some([value]).unwrap_or(model))
        };
        let others = [with(0.5, step, long), with(0.02, step, long), with(0.2, long, step)];
        [guess].into_iter().chain(others.into_iter().filter(|it| it.validate().is_ok())).collect()
    }
}

impl Ground<'_> {
    /// Those that are worth following up, the highest first. Each row of the sample stands for `weight` rows.
    fn peaks(&self, sample: &Sample, weight: f64, starts: Vec<Model>) -> Vec<Value> {
        let mut ends = Vec::<Climb>::new();
        for start in starts {
            let mut climb = Climb::from(&start, self.space.clone(), CLIMB.0 * weight);
            for _ in 0..CLIMB.1 {
                let (&Next::Try(model), false) = (climb.next(), self.stop.is_cancelled()) else { break };
                climb.tell(
                    self.evaluate(sample, model)
                        .ok_or_else(|| Error::new(Code::Inaccurate, "it is singular")),
                );
            }
            if climb.best().is_some() {
                ends.push(climb);
            }
        }
        ends.sort_by(|a, b| b.height().total_cmp(&a.height()));
        let mut peaks = Vec::<&Climb>::new();
        for end in ends.iter().filter(|end| end.height() >= ends[0].height() - RIVALS.0 * weight) {
            // Two ends of one height are on one peak, or on one ridge.
            if peaks.iter().all(|peak| peak.height() - end.height() > 5.0 * CLIMB.0 * weight) {
                peaks.push(end);
            }
        }
        peaks.iter().take(RIVALS.1).filter_map(|peak| Some(peak.best()?.value.clone())).collect()
    }

    fn evaluate(&self, sample: &Sample, model: Model) -> Option<Value> {
        model.validate().ok()?;
        let design = match self.design.logs().zip(model.shift()) {
            Some((first, shift)) => Arc::new(Logs::new(first.given().clone(), shift).ok()?.design(true)),
            None => self.design.clone(),
        };
        let kalman::Rough { loglik, quadratic, gradient } =
            sample.likelihood(&model, &design, &self.space.parameters())?;
        Some(Value { model, loglik, quadratic, error: 0.0, gradient, coefficients: None })
    }
}
