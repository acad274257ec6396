//! A large problem in its [stored form](geometry::stored), of which a node reads only its own sites and those round them.
//!
//! It has the order, the cells and the samples that one node would find from all the rows. Its rows are numbered in the
//! hierarchy's order.

use std::sync::{Arc, LazyLock};

use geometry::stored::{FEWEST_STORED, Form, Kinds, Recipe, Store};
use method::Samples;
use multiscale::Kept;
use operator::Regions;
use problem::request::{Places, Product};
use problem::stations::Stations;
use problem::{Cached, Ordered, Problem};
use queries::map::Mapping;

use crate::policy::{Attempt, Refusal, Verdict};

/// New sites are not compared with stored ones, so for all that is known they may be as near as the first of these, in ranges.
/// Placing them moves a distance by about the second. A field must not be so rough that this shows in its covariance.
const UNCOMPARED: [f64; 2] = [1e-25, 1e-27];

/// Every kind of record that a node may be asked for.
pub static KINDS: LazyLock<Kinds> = LazyLock::new(|| {
    let further = [problem::kinds, Samples::kinds, Kept::kinds, Regions::kinds, Mapping::kinds];
    further.into_iter().fold(geometry::stored::kinds(), |kinds, add| add(kinds))
});

impl Attempt {
    /// Whether the attempt runs on the stored form of a dataset of `n` rows. It does not for a panel or a model with a local term, for the whole
    /// factor, the product by every entry or draws, which read all the sites on every node, or to leave out whole sites.
    /// Nor does it if the stations are few, as they are if each has a random effect.
    pub fn suits_stored_form(&self, n: usize) -> bool {
        let (request, model) = (&self.request, &self.request.model);
        let is_too_rough = |field: covariance::Model| {
            field.family().steepest(field.shape(), UNCOMPARED[0]) * UNCOMPARED[1] > f64::EPSILON / 16.0
        };
        let turns_new_sites =
            !model.metric().is_euclidean() && !request.places.are_left_out() && request.targets(n) > 0;
        self.size.stations.unwrap_or(n) >= FEWEST_STORED
            && !self.memory.holds_all_sites
            && !self.seeks_variances()
            && self.has_hierarchy()
            && request.product != Some(Product::EveryEntry)
            && !model.is_of_panels()
            && model.local_term().is_none()
            && (model.kinds() == 1 || request.marks.nugget_by.is_some())
            && model.effect_variance().is_some() == request.marks.effects.is_some()
            && !(turns_new_sites && model.fields().any(is_too_rough))
            && request.places != Places::SitesLeftOut
            && request.screen.is_none()
            && request.draws.count == 0
    }

    /// Which stored form it runs on.
    pub fn recipe(&self) -> Recipe {
        let request = &self.request;
        Recipe {
            covariates: request.mean.covariates.clone(),
            marks: request.marks.clone(),
            metric: request.model.metric().for_marks(&request.marks),
            most_stations: if self.overrides.is_unmerged || request.model.has_scale() {
                0.0
            } else {
                Stations::MOST_SHARE
            },
            levels: self.overrides.levels,
        }
    }

    /// Has a stored `problem` work out and keep what this attempt will need whatever its point: the mean's design, and any landmarks.
    pub fn prime(&self, problem: &Problem) {
        if self.unsuited_to(problem).is_none() {
            drop(self.setup(problem, problem));
        }
    }

    /// The verdict, if a stored `problem` turns out to have few stations, or stations that its model cannot merge. It may read the rows.
    pub fn unsuited_to(&self, problem: &Problem) -> Option<Verdict> {
        let (stations, model) = (problem.stored().and(problem.stations())?, &self.request.model);
        if let Err(why) = crate::policy::repeats::refuse(problem, model) {
            return Some(Verdict::Refused(why));
        }
        // It must be admitted again, as the whole dataset takes more memory. What has been counted need not be again.
        let again = |next: Self| Verdict::Again(next.with(|it| it.memory.holds_all_sites = true));
        if !stations.suit(model) {
            return Some(again(self.clone()));
        }
        let with_stations = || self.clone().with(|it| it.size.stations = Some(stations.count()));
        let counted = (stations.count() < FEWEST_STORED).then(|| self.counted(problem))?;
        Some(counted.map_or_else(Verdict::Refused, |next| again(next.unwrap_or_else(with_stations))))
    }
}

/// The problem for attempts like this one, whose [recipe](Attempt::recipe) the `store` has. The gang orders the sites unless it
/// has done so.
///
/// This, and whatever works on the problem, must run within [`geometry::stored::reading`].
pub fn open(store: &Arc<Store>, attempt: &Attempt) -> Result<Problem, Refusal> {
    let form = Form::open(store).map_err(Refusal::Input)?;
    let order = Arc::new(Ordered::of_stored(&form));
    let regions = Regions::of_stored(&form, order.clone(), multiscale::span(&attempt.job(form.sites, 1)));
    let frames =
        (0..regions.tree.regions()).map(|it| (regions.tree.run(it), regions.tree.frame(it))).collect();
    let problem = Problem::of_stored(&form, frames);
    keep(&problem, regions);
    keep(&problem, Samples::of_stored(&form, &attempt.request));
    keep(&problem, Kept::of_stored(&form, order));
    Ok(problem)
}

fn keep<T: Cached>(problem: &Problem, value: T) {
    problem.cached(|_| false, || value);
}
