//! The exact climbs to the highest peak of one space: the one that looked highest, and then its rivals side by side.

use api::Error;
use covariance::Model;

use super::components;
use super::scales::Scales;
use super::scoring::{Climb, Next};
use super::uncertainty::Directions;
use super::value::Value;

/// A climb that is still below another after this many evaluations is given up.
const MOST_FOR_A_RIVAL: usize = 20;
/// A climb that has found a peak is preferred to one that has not, unless that is higher by more than this.
const AS_HIGH: f64 = 0.02;

#[derive(Clone, Debug)]
pub struct Peaks {
    climbs: Vec<Climb>,
    /// Whether it has looked for [second starts](Self::try_again).
    pub has_tried_again: bool,
}

impl Peaks {
    pub fn new(first: Climb) -> Self {
        Self { climbs: vec![first], has_tried_again: false }
    }

    pub fn add(&mut self, rival: Climb) {
        self.climbs.push(rival);
    }

    /// Once the climbs have ended, adds one from each [second start](components::Component::second_starts) round the highest.
    pub fn try_again(&mut self, scales: &Scales) {
        if self.has_tried_again || !self.wanted().is_empty() {
            return;
        }
        self.has_tried_again = true;
        let top = self.highest().clone();
        let (space, Some(peak)) = (&top.space, top.best()) else { return };
        let limit = if let Next::Peak(limit) = top.next() { limit } else { &peak.x };
        let directions = Directions::new(space, peak, limit);
        let error = |name: &str| {
            let axis = space.axis(name)?;
            // An axis that is on a bound, or means nothing, is in no direction.
            Some(directions.as_ref().map(|it| it.error(axis)).filter(|&it| it > 0.0).unwrap_or(f64::INFINITY))
        };
        for component in components::of(&peak.value.model) {
            let starts = component.second_starts(peak.value.model, &error, scales);
            self.climbs.extend(starts.iter().map(|start| top.anew_from(start)));
        }
    }

    pub fn first(&self) -> &Climb {
        &self.climbs[0]
    }

    /// The models that are to be evaluated next, each with the number of its climb. None when all is done.
    pub fn wanted(&self) -> Vec<(usize, Model)> {
        match (self.first().next(), self.first().best()) {
            (&Next::Try(model), _) => return vec![(0, model)],
            // Nothing could be evaluated, not even a plain guess.
            (_, None) => return Vec::new(),
            _ => {}
        }
        let is_outdone = |climb: &Climb| {
            let is_late = climb.evaluations >= MOST_FOR_A_RIVAL;
            self.climbs.iter().any(|other| {
                other.height() > climb.height() && is_late
                    || !matches!(other.next(), Next::Try(_)) && climb.joins(other)
            })
        };
        let wanted = |(nth, climb): (usize, &Climb)| match climb.next() {
            &Next::Try(model) if !is_outdone(climb) => Some((nth, model)),
            _ => None,
        };
        self.climbs.iter().enumerate().filter_map(wanted).collect()
    }

    pub fn tell(&mut self, nth: usize, outcome: Result<Value, Error>) {
        self.climbs[nth].tell(outcome);
    }

    /// How many outcomes it has been told.
    pub fn evaluations(&self) -> usize {
        self.climbs.iter().map(|climb| climb.evaluations).sum()
    }

    /// The climb that got highest.
    pub fn highest(&self) -> &Climb {
        let merit =
            |climb: &Climb| climb.height() + AS_HIGH * f64::from(matches!(climb.next(), Next::Peak(_)));
        self.climbs
            .iter()
            .fold(self.first(), |best, other| if merit(other) > merit(best) { other } else { best })
    }

    /// Where the other climbs have ended above this log-likelihood, unless on the same peak as one of those or the highest.
    pub fn others_above(&self, floor: f64) -> Vec<Model> {
        let mut apart = vec![self.highest()];
        for climb in self.climbs.iter().filter(|climb| climb.height() > floor) {
            if !apart.iter().any(|other| climb.joins(other) || other.joins(climb)) {
                apart.push(climb);
            }
        }
        apart[1..].iter().filter_map(|climb| Some(climb.best()?.value.model)).collect()
    }

    /// The highest climb, if it has found a peak, and no other climb may yet pass it.
    pub fn summit(&self) -> Option<&Climb> {
        Some(self.highest()).filter(|climb| matches!(climb.next(), Next::Peak(_)) && self.wanted().is_empty())
    }
}
