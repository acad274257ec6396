//! How to try for a request this time.

use std::sync::Arc;

use check::Probes;
use covariance::{Design, MAX_LEVELS, MAX_STATIONS, MeanError};
use geometry::{Census, Columns, Dataset, MarkedSites};
use graph::Tally;
use method::{Algorithm, Budget, CheckOrder, Job, Overrides, PanelSize, Predicts};
use problem::Problem;
use problem::predictors::Predictors;
use problem::request::{Method, Mode, Places, Request};
use problem::setup::Setup;
use problem::stations::Stations;
use queries::{Gradient, Prediction, Replacements, Screening};
use serde::{Deserialize, Serialize};

use super::Refusal;
use super::experience::Lesson;
use super::variances::Keeping;
use crate::methods::{self, algorithm};
use crate::report::{Reason, Retry};

/// One try at a request. Every node of a gang builds the same graph from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub(crate) request: Request,
    pub(crate) method: Method,
    /// Why each earlier try gave no answer.
    pub(crate) retries: Vec<Retry>,
    /// How many of those were followed by new probes. One that only lacked memory, or was stuck, is followed by the same
    /// probes, so that a fault or other work changes no bit of the answer.
    pub(crate) nth: u32,
    pub(crate) budget: Budget,
    /// Those of a check of second order, unless its pilot asks for more.
    pub(crate) probes: Probes,
    /// Whether such a check may take a second pass. No memory is set aside for one, since few attempts need it.
    pub(crate) deflates: bool,
    /// Whether it has turned out to be [unsuited](Self::unsuited_to) to the stored form.
    pub(crate) holds_all_sites: bool,
    /// Whether it asks for a gang of one, which receives no tiles. It gets more if it needs their memory.
    pub(crate) keeps_to_one_node: bool,
    /// How many times the memory that such a factor usually takes to ask for.
    pub(crate) memory_factor: f64,
    /// How many earlier tries were [repairs](super::Verdict::after_repair) that ran out of memory.
    pub(crate) restarts: u8,
    /// What an earlier evaluation of its fit has told it.
    pub(crate) lesson: Option<Lesson>,
    /// The evaluation of its fit that it [awaits](Self::awaits), and has yet to learn from.
    pub(crate) awaits: Option<u64>,
    /// How many stations the rows make, if they are known to be merged. Its forecast goes by that.
    pub(crate) stations: Option<usize>,
    /// The fewest that they may make, if that depends on their times or replicates and is not known.
    pub(crate) fewest_stations: Option<usize>,
    /// How many levels its random effects have, once they are counted.
    pub(crate) levels: usize,
    /// Its rows as a panel, once they are counted.
    pub(crate) panel: PanelSize,
    /// Whether it is priced by the fewest stations, or without its levels or its panel, and so may only [count](Self::counted) them.
    pub(crate) only_counts: bool,
    /// What the earlier rounds of a [screening](Request::screen) have found.
    pub(crate) screening: Box<Screening>,
    /// For the rows or the sites that an earlier round could not leave out.
    pub(crate) replacements: Replacements,
    /// If it is at a [hold-out](super::hold_out): the attempt that wants that, and the number of the dataset's rows.
    pub(crate) serves: Option<Box<(Self, usize)>>,
    /// Whether it looks for the variances of an earlier map, or brings its own for a later one.
    pub(crate) keeping: Keeping,
    /// Whether all double may supply the gradient and leave the value to double-double, which has no gradient.
    pub(crate) may_borrow_gradient: bool,
    /// The gradient that all double has then supplied.
    pub(crate) borrowed_gradient: Option<Gradient>,
    /// Whether it has more digits than its check needs, for the sake of small variances.
    pub(crate) digits: Digits,
    /// Whether the last try that ran out of memory had the product by every entry.
    pub(crate) outgrew_by_every_entry: bool,
    /// Those of its anchor. Each node [supplies](Self::supply_predictors) them to its own attempt.
    #[serde(skip)]
    pub(crate) predictors: Option<Arc<Predictors>>,
    /// Each node is [told](Self::on_unlike_kernels).
    #[serde(skip)]
    pub(crate) has_unlike_kernels: bool,
    /// What the earlier attempts cost.
    pub(crate) spent: Tally,
    #[serde(skip)]
    pub(crate) overrides: Overrides,
}

/// A prediction that passed its check is made again with more digits, if rounding may have spoilt a small variance. Likewise a
/// large panel whose windows have failed goes to the filter, and a solid to the whole factor. The cluster may be too small for each.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Digits {
    /// That has not happened.
    AsNeeded,
    /// It has, and the attempt before was like this.
    More { method: Method, budget: Budget, nth: u32, memory_factor: f64 },
    /// The cluster could not afford them.
    Forgone,
}

impl Attempt {
    /// The first try, on `n` sites.
    pub fn first(request: Request, n: usize) -> Self {
        let budget = match request.precision {
            Mode::Mixed if !request.model.is_of_panels() => Budget::Predicted,
            _ => Budget::AllDouble,
        };
        let is_able = |&method: &Method| {
            algorithm(method).takes_panels() == request.model.is_of_panels()
                && algorithm(method).accepts(&request, n)
                && (budget != Budget::AllDouble || algorithm(method).runs_in_all_double())
        };
        let by_default =
            methods::ALL.into_iter().filter(|&method| algorithm(method).is_first_choice(&request, n));
        let method = request
            .method
            .into_iter()
            .chain(by_default)
            .find(is_able)
            .expect("one method takes every request");
        Self {
            request,
            method,
            retries: Vec::new(),
            nth: 0,
            budget,
            probes: Probes::USUAL,
            deflates: true,
            holds_all_sites: false,
            keeps_to_one_node: false,
            memory_factor: 1.0,
            restarts: 0,
            lesson: None,
            awaits: None,
            stations: None,
            fewest_stations: None,
            levels: 0,
            panel: PanelSize::guess(Census { rows: n, repeats: 0, checks_labels: true }),
            only_counts: false,
            screening: Box::default(),
            replacements: Replacements::default(),
            serves: None,
            keeping: Keeping::Nothing,
            may_borrow_gradient: false,
            borrowed_gradient: None,
            digits: Digits::AsNeeded,
            outgrew_by_every_entry: false,
            predictors: None,
            has_unlike_kernels: false,
            spent: Tally::default(),
            overrides: Overrides::default(),
        }
    }

    /// The first try on a dataset. If its rows are sure to be merged, the method and the forecast go by their stations.
    pub fn first_on(request: Request, census @ Census { rows, repeats, .. }: Census) -> Self {
        if request.model.is_of_panels() {
            let counting =
                Self { panel: PanelSize::guess(census), only_counts: true, ..Self::first(request, rows) };
            // The filter would ask one node for all the memory. Until they are counted, so many stations have one time.
            let panel = PanelSize { stations: MAX_STATIONS + 1, visits: 1, longest: 1 };
            return if rows - repeats > MAX_STATIONS {
                Self { panel, ..counting }.by_modes()
            } else {
                counting
            };
        }
        // This allows for the error of the estimate.
        let sites = ((rows - repeats) as f64 * 1.05) as usize;
        let has_labels = request.marks.replicate.is_some() || request.marks.effects.is_some();
        let goes_by_site = !has_labels && !request.model.has_time();
        let few = Some(sites).filter(|&sites| Stations::are_few(sites, rows));
        let (stations, fewest_stations) = if goes_by_site { (few, None) } else { (None, few) };
        let only_counts = request.model.effect_variance().is_some();
        Self { stations, fewest_stations, only_counts, ..Self::first(request, stations.unwrap_or(rows)) }
    }

    /// For a first try whose rows would be refused for their number: one that finds out whether they merge, or how large
    /// their panel is. Nothing if that is known.
    pub fn counting_stations(self) -> Option<Self> {
        if self.only_counts && self.method == Method::Kalman {
            return Some(Self { panel: PanelSize { stations: 1, visits: 1, longest: 1 }, ..self });
        }
        Some(Self { stations: Some(self.fewest_stations?), fewest_stations: None, only_counts: true, ..self })
    }

    /// Whether it came from [`counting_stations`](Self::counting_stations), or has random effects or a panel that are not yet counted.
    pub fn only_counts(&self) -> bool {
        self.only_counts
    }

    /// What follows if it [only counts](Self::only_counts): the same try, which must be admitted again at its true size.
    /// A panel that is no larger than was guessed goes on as it is.
    pub fn counted(&self, problem: &Problem) -> Result<Option<Self>, Refusal> {
        if !self.only_counts {
            return Ok(None);
        }
        let mut next = Self { only_counts: false, ..self.clone() };
        next.request.predict.take_if(|_| self.request.places != Places::Listed);
        if self.request.model.is_of_panels() {
            let placed = self.placed(problem)?;
            let problem = placed.as_deref().unwrap_or(problem);
            let panel = PanelSize::of(&problem.panel(&self.request.model));
            if kronecker::takes(&self.request, problem).map_err(Refusal::Input)? {
                return Ok(Some(Self { panel, ..next }.by_modes()));
            }
            let next = Self { panel, method: Method::Kalman, budget: Budget::AllDouble, ..next };
            return Ok((!self.panel.covers(panel)).then_some(next));
        }
        let merged = problem.merged(&self.request.model, &self.request.marks);
        let stations = merged.map_err(|why| Refusal::Input(why.to_string()))?.map(|it| it.dataset().len());
        let stations = stations.or(problem.stations().map(|stored| stored.count()));
        // Rows that make the matrix singular are left unmerged. Their number must not hide the reason.
        if stations.is_none() && self.request.model.nugget() == 0.0 {
            super::repeats::refuse(self.placed(problem)?.as_deref().unwrap_or(problem))?;
        }
        let levels = self.request.model.effect_variance().map(|_| problem.levels(&self.request.marks));
        let levels = levels.transpose().map_err(MeanError::Data)?.map_or(0, |it| it.0);
        if levels > MAX_LEVELS {
            return Err(MeanError::TooManyLevels(levels).into());
        }
        Ok(Some(Self { stations, levels, ..next }))
    }

    /// By the method for many stations, whose budget is a share of the tolerance.
    pub(crate) fn by_modes(self) -> Self {
        Self { method: Method::Kronecker, budget: Budget::Given(1.0), ..self }
    }

    /// For a search, which must follow a smooth surface to matrices that are nearly singular. If the value needs
    /// double-double, the answer has the gradient from the attempt in all double, with that attempt's bound.
    pub fn borrowing_gradient(self) -> Self {
        Self { may_borrow_gradient: true, ..self }
    }

    /// About how many stations it is expected to merge the rows into, if that is known.
    pub fn stations(&self) -> Option<usize> {
        self.stations
    }

    /// How many vectors it solves for beside the values: the terms of the mean, and the levels that it has counted.
    pub fn terms(&self) -> usize {
        self.request.mean.terms() + self.levels
    }

    /// With the rows of the dataset that the request [names](crate::Places::Stored).
    pub fn with_new_sites(mut self, columns: Arc<Columns>) -> Self {
        self.request.predict = Some(columns);
        self
    }

    /// The attempt without its new sites, and those.
    pub fn split_off_new_sites(mut self) -> (Self, Option<Arc<Columns>>) {
        let columns = self.request.predict.take();
        (self, columns)
    }

    /// For a gang whose members' kernels round differently. They must still choose the same budget and probes.
    pub fn on_unlike_kernels(self) -> Self {
        Self { has_unlike_kernels: true, ..self }
    }

    /// Whether it predicts by sweeps with its factor. That is the more accurate way, but suits only a few sites.
    ///
    /// Its variances err either way, whereas a map promises that none is too small. So an evaluation that began as a map
    /// sweeps only in all double or beyond, where nothing but rounding is left.
    pub(crate) fn sweeps_new_sites(&self) -> bool {
        let only_maps = |method| algorithm(method).predicts() == Predicts::AsAMap;
        let may_sweep =
            self.budget == Budget::AllDouble || !self.retries.iter().any(|retry| only_maps(retry.method));
        let has_few_sites = self.request.predicts_little() && self.request.predict.is_some();
        !only_maps(self.method) && may_sweep && has_few_sites
    }

    /// Whether it predicts by [regressions](queries::map) instead.
    pub(crate) fn maps(&self) -> bool {
        !self.sweeps_new_sites() && !self.answers_itself() && self.request.targets(1) > 0
    }

    /// Whether it predicts, and has no gradient.
    pub(crate) fn has_use_without_loglik(&self) -> bool {
        self.request.targets(1) > 0 && self.request.gradient.is_empty()
    }

    /// Whether its method works out every query.
    pub(crate) fn answers_itself(&self) -> bool {
        self.algorithm().predicts() == Predicts::WithEveryQuery
    }

    /// What is left to try on so many `sites`, if it fails with a budget of zero. A large map has nothing.
    pub(crate) fn last_resort(&self, sites: usize) -> Option<(Method, Budget)> {
        let fallback = self.algorithm().fallback(0.0, None);
        fallback.filter(|&(method, _)| algorithm(method).accepts(&self.request, sites))
    }

    /// Gives a small problem the levels of a large one, for the simulator.
    #[cfg(feature = "testing")]
    pub fn with_levels(self, levels: usize) -> Self {
        Self { overrides: Overrides { levels: Some(levels), ..self.overrides }, ..self }
    }

    /// With this budget for `|F|^2`, so that the multiscale method's check can be made to miss.
    #[cfg(feature = "testing")]
    pub fn with_budget(self, budget: f64) -> Self {
        Self { budget: Budget::Given(budget), ..self }
    }

    /// By this method with no budget, without the attempts that come before that.
    #[cfg(feature = "testing")]
    pub fn exactly_by(self, method: Method) -> Self {
        Self { method, budget: Budget::AllDouble, ..self }
    }

    /// The worst case of the whole factor, in its usual order: no tile is shielded, compressed, narrowed or skipped.
    #[cfg(feature = "testing")]
    pub fn at_its_densest(self) -> Self {
        let budget = if self.budget == Budget::AllDouble { Budget::AllDouble } else { Budget::Given(0.0) };
        Self { overrides: Overrides { is_dense: true, ..self.overrides }, budget, ..self }
    }

    /// With repeated rows left as they are.
    #[cfg(feature = "testing")]
    pub fn unmerged(self) -> Self {
        Self { overrides: Overrides { is_unmerged: true, ..self.overrides }, ..self }
    }

    /// Whether it merges repeated rows, if the dataset has so many `rows`. Their means are rounded to double, so an attempt
    /// in double-double takes the rows themselves if it can.
    pub(crate) fn merges(&self, rows: usize) -> bool {
        !self.algorithm().exceeds_double(rows)
            && !self.algorithm().takes_panels()
            && !self.overrides.is_unmerged
    }

    /// The problem [merged](Problem::merged) and [placed](Problem::placed) for its model, if that is another one.
    pub(crate) fn placed(&self, problem: &Problem) -> Result<Option<Arc<Problem>>, Refusal> {
        let Request { model, marks, .. } = &self.request;
        model.check_noise(marks).map_err(|why| Refusal::Input(why.to_string()))?;
        let merged =
            if self.merges(problem.dataset().len()) { problem.merged(model, marks) } else { Ok(None) };
        let has_its_nuggets = |placed: Option<Arc<Problem>>| {
            let checked =
                placed.as_ref().map_or(Ok(()), |it| it.dataset().marked().check_kinds(model.kinds()));
            checked.map(|()| placed)
        };
        merged
            .and_then(|merged| if merged.is_some() { Ok(merged) } else { problem.placed(model, marks) })
            .and_then(has_its_nuggets)
            .map_err(|why| Refusal::Input(why.to_string()))
    }

    /// The `rows` without the faults that its screening has found, or those that it holds out, if there are any.
    pub(crate) fn mended(&self, rows: &Problem) -> Result<Option<Problem>, Refusal> {
        if self.screening.is_empty() {
            return self.kept_rows(rows);
        }
        let (rows, model, screening) = (rows.dataset(), &self.request.model, &self.screening);
        let marked = self.marked(rows)?;
        Ok(Some(Problem::new(match screening.drops_rows() {
            true => rows.select(screening.sound_rows(&marked, model)),
            false => rows.with_values(screening.mended((rows.values(), &marked), model)),
        })))
    }

    /// What follows a refusal, if that may be for the lack of the rows that its screening has dropped.
    pub(crate) fn keeping_all_rows(&self) -> Option<Self> {
        let again = || Self { screening: self.screening.keeping_all_rows().into(), ..self.clone() };
        self.screening.drops_rows().then(again)
    }

    /// The next round of its screening, if the one in which each of the `rows` was `left_out` is not the last.
    pub(crate) fn screened(
        &self,
        left_out: (&mut Prediction, f64),
        rows: &Dataset,
        design: Option<&Design>,
    ) -> Result<Option<Self>, Refusal> {
        let Some(limit) = self.request.screen else { return Ok(None) };
        let next = self.screening.after(
            left_out,
            (rows.values(), &self.marked(rows)?),
            (&self.request.model, design),
            limit,
        );
        // Its values depend on this round's probes, so it needs others.
        Ok(next.map(|it| Self { screening: it.into(), nth: self.nth + 1, ..self.clone() }))
    }

    pub(crate) fn marked(&self, rows: &Dataset) -> Result<MarkedSites, MeanError> {
        MarkedSites::read(rows, &self.request.marks, self.request.model.has_time()).map_err(MeanError::Data)
    }

    /// Its scaled matrix, data and probes, on the `problem` that was placed from the `rows`.
    pub(crate) fn setup(&self, rows: &Problem, problem: &Problem) -> Result<Setup, MeanError> {
        let mut design = rows.design_for(&self.request)?;
        if self.request.model.has_indicators() {
            design = rows.with_levels(design, &self.request.marks)?;
        }
        let mut setup = Setup::new(self.request.model, design, problem, self.nth);
        setup.has_odd_streams = self.is_of_second_order();
        setup.has_unlike_kernels = self.has_unlike_kernels;
        self.dropped_tuning().inspect(|tuning| tuning.reseed(&mut setup));
        if self.answers_itself() {
            setup.gradient.clone_from(&self.request.gradient);
            return Ok(setup);
        }
        Ok(setup.with_gradient(problem, &self.request))
    }

    /// The probes that it takes, unless its pilot asks for more.
    pub(crate) fn probes(&self) -> Probes {
        if self.is_of_second_order() { self.probes } else { Probes::FEWEST }
    }

    /// What its method is told, for so many `sites` on a gang of `nodes`.
    pub(crate) fn job(&self, sites: usize, nodes: usize) -> Job<'_> {
        let miss = |retry: &Retry| match retry.reason {
            Reason::Inaccurate { bound } if retry.method == self.method => bound,
            _ => 0.0,
        };
        let is_miss = |retry: &&Retry| {
            retry.method == self.method
                && matches!(retry.reason, Reason::Inaccurate { .. } | Reason::Pivot | Reason::Unpredictable)
        };
        Job {
            request: &self.request,
            sites,
            panel: self.panel,
            nodes,
            budget: self.budget,
            probes: self.probes(),
            deflates: self.deflates,
            insists: self.insists(),
            maps: self.maps(),
            misses: self.retries.iter().filter(is_miss).count(),
            widest_miss: self.retries.iter().map(miss).fold(0.0, f64::max),
            overrides: self.overrides,
        }
    }

    /// See [`Job::insists`].
    pub(crate) fn insists(&self) -> bool {
        self.digits == Digits::Forgone && self.has_hierarchy()
    }

    pub(crate) fn algorithm(&self) -> &'static dyn Algorithm {
        algorithm(self.method)
    }

    /// Whether its check is, so that its budget is for `|F|^2`.
    pub(crate) fn is_of_second_order(&self) -> bool {
        self.algorithm().check_order() == CheckOrder::Second
    }

    /// Whether its method orders the sites in a hierarchy of cells, which takes memory beside the dataset's.
    pub fn has_hierarchy(&self) -> bool {
        self.algorithm().has_hierarchy()
    }

    /// How this try factors the matrix.
    pub fn method(&self) -> Method {
        self.method
    }

    /// Why each earlier try gave no answer.
    pub fn retries(&self) -> &[Retry] {
        &self.retries
    }

    /// Whether the try before found damage, so that nothing is to be kept of it.
    pub fn follows_damage(&self) -> bool {
        self.retries.last().is_some_and(|retry| retry.reason == Reason::Damaged)
    }

    /// What was asked for.
    pub fn request(&self) -> &Request {
        &self.request
    }
}
