//! The matrix, the data and the random probes of one attempt, whatever the method.

use std::f64::consts::LN_2;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use check::{DataRounding, DerivativeSums, Effects, Grams, Probes, Term, Within};
use covariance::{
    Covariance, Design, Jacobian, Model, NoiseLevels, NoiseSample, Precise, Role, Sampler, Sampling,
    ScaleTotals,
};
use geometry::stored::{Form, Life, Survey, require};
use geometry::{Paged, Sites};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};
use tile::{Cast, Dense, Intact, Original, PANEL, Sealed, Twofold};

use crate::aims::{Aims, Guess, rank};
use crate::landmarks::Landmarks;
use crate::predictors::Source;
use crate::predictors::pieces::Depot;
use crate::problem::{Ordered, Problem};
use crate::request::Request;
use crate::scale::ScaledNoise;
use crate::stations::Merged;
use crate::stored::{KnownNoise, Vectors};

/// The entries of a derivative may be approximated this many times as roughly as those of the covariance.
pub const DERIVATIVE_SLACK: f64 = 10.0;
/// If the usual noise is this many times the variance, the derivative by that is not left to a subtraction.
const FAINT: f64 = 1e4;
/// With so many probes a standard error is good to about 2.5%.
const FEWEST_FORM_PROBES: usize = 40;
/// The multiscale method may treat noises as equal if they are below this share of the sill.
pub const HIDDEN_NOISE: f64 = 1.0 / 16.0;
/// The bits to which that method rounds the scales that make other noises equal.
pub const SCALE_BITS: u32 = 20;

/// One attempt's scaled matrix and its vectors: the data's, and then the probes.
pub struct Setup {
    /// As it was asked for.
    pub model: Model,
    /// Scaled, see `exponent`.
    pub covariance: Arc<Covariance>,
    /// The least and the usual noise of a site, scaled.
    pub noise: NoiseLevels,
    /// No entry is larger, except on the diagonal at sites with more than the usual noise: `sigma` of Lemma 25.
    pub diagonal: f64,
    /// On the dataset's rows, even if those are merged.
    pub design: Arc<Design>,
    /// The model's random effects, scaled.
    pub effects: Effects,
    /// If the sites are stations.
    pub merged: Option<Merged>,
    /// What the rows' deviations from those stations' means add to the log-likelihood.
    pub within: Option<Arc<Within>>,
    /// If the model has a scale, by which the design has then been divided.
    totals: Option<Arc<Sealed<ScaleTotals>>>,
    /// If the problem is stored.
    pub form: Option<Form>,
    centred: OnceLock<Arc<Covariance>>,
    /// The parameters that the gradient is by, as places in the model.
    pub gradient: Vec<usize>,
    /// By every parameter, each with tables that fill as they are used. None unless there is a gradient.
    by_parameter: Vec<Arc<Covariance>>,
    generated: Vec<usize>,
    /// The matrix of [`Term::Noise`], if the gradient needs it.
    known_noise: Option<Arc<Covariance>>,
    landmarks: Arc<Landmarks>,
    /// The matrix is divided by `4^exponent` and the values by `2^exponent`. That is exact, and puts the
    /// diagonal near 1, where every format has range to spare.
    exponent: i32,
    /// How many probes the check takes.
    pub probes: Probes,
    /// Whether the pilot must do without the tile kernels, to say the same on every node.
    pub has_unlike_kernels: bool,
    /// What the pilot said, if it has run.
    pub guess: Option<Guess>,
    /// Only if the attempt was tuned by an earlier evaluation.
    pub aims: Option<Aims>,
    /// The effective rank that `F^2` is taken to have, if it is not [the usual one](rank).
    pub rank: Option<f64>,
    /// Whether the regressions choose their predictors, or take those that a fit has kept.
    pub predictors: Source,
    /// If those are kept in pieces, or are to be.
    pub depot: Option<Arc<dyn Depot>>,
    /// This node's place in the gang, if it began with one. It says what to have at hand, and may change no bit.
    pub place: Option<usize>,
    /// Whether any kriging weights in the basis are of the dearer kind that serves the models nearby too. Only on a surface.
    pub weights_last: bool,
    /// In a second pass, the first one's vectors, whose images follow the probes. Otherwise zero.
    pub deflated: usize,
    seed: [u8; 32],
    /// Which of two interleaved sets of random streams the probes come from.
    pub has_odd_streams: bool,
}

impl Intact for Setup {
    fn is_intact(&self) -> bool {
        self.covariance.is_intact()
            && self.centred.is_intact()
            && self.by_parameter.is_intact()
            && self.known_noise.as_ref().is_none_or(Intact::is_intact)
            && self.design.is_intact()
            && self.totals.as_ref().is_none_or(|it| it.is_intact())
            && self.merged.is_intact()
            && self.landmarks.is_intact()
    }
}

impl Setup {
    /// With the `nth` set of probes for this model. Any scale must have been [centred](Problem::centred).
    pub fn new(model: Model, design: Arc<Design>, problem: &Problem, nth: u32) -> Self {
        let sites = problem.dataset().sites();
        let totals = model.has_scale().then(|| problem.scale_totals());
        let design =
            if model.has_scale() { design.scaled(model.scale(), sites.scale_terms()).into() } else { design };
        let joined = model.effect_variance().filter(|_| design.blocks().0[0] == 0);
        let merged = problem.stations().map(|stations| stations.merge(&design, &model).with_effect(joined));
        let covariance = |merged: &Option<Merged>, factor: f64| match merged {
            Some(merged) => Covariance::scaled(&model, factor).of_stations(merged.noise()),
            None => Covariance::scaled(&model, factor),
        };
        let NoiseLevels { least, usual } = noise_levels(&model, problem, merged.as_ref());
        // The sites of a panel do not carry their kinds, so its further nuggets are counted here.
        let further = model.nugget_values()[1..].iter().copied().fold(0.0, f64::max);
        let further = if model.is_of_panels() { further / model.pollutant_units()[1].powi(2) } else { 0.0 };
        let sill = model.total_variance() + further;
        let diagonal = match sites.has_own_noise() {
            false => sill + usual,
            true => (sill + usual.max(HIDDEN_NOISE * sill)) * (1.0 + 4.0 / f64::from(1 << SCALE_BITS)),
        };
        let exponent = (diagonal.log2() / 2.0).round().clamp(-511.0, 511.0) as i32;
        let scale = 2_f64.powi(-exponent);
        let merged = merged.map(|merged| merged.scaled(scale.recip()));
        let [least, usual, diagonal] = [least, usual, diagonal].map(|variance| variance * scale * scale);
        let seed = model.seed().map(|word| word.wrapping_add(nth.into()).to_le_bytes());
        let seed = seed.as_flattened().try_into().expect("four words");
        let (gradient, by_parameter, generated, known_noise, landmarks) = Default::default();
        Self {
            model,
            covariance: Arc::new(covariance(&merged, scale * scale)),
            noise: NoiseLevels { least, usual },
            diagonal,
            within: merged.as_ref().map(|merged| Arc::new(merged.within())),
            merged,
            effects: Effects {
                levels: design.levels(),
                blocks: design.blocks(),
                variances: model.block_variances().map(|variance| variance * scale * scale),
                loadings: design.largest_loadings(),
            },
            design,
            totals,
            gradient,
            by_parameter,
            generated,
            known_noise,
            landmarks,
            form: problem.stored().map(|it| it.form.clone()),
            centred: OnceLock::new(),
            exponent,
            probes: Probes::FEWEST,
            has_unlike_kernels: false,
            guess: None,
            aims: None,
            rank: None,
            weights_last: false,
            predictors: Source::Chosen,
            depot: None,
            place: None,
            deflated: 0,
            seed,
            has_odd_streams: false,
        }
    }

    /// For the check's second pass, which has fresh probes and takes no gradient.
    pub fn second_pass(&self) -> Self {
        let (gradient, by_parameter, generated, known_noise, landmarks) = Default::default();
        Self {
            covariance: self.covariance.clone(),
            design: self.design.clone(),
            totals: self.totals.clone(),
            merged: self.merged.clone(),
            within: self.within.clone(),
            form: self.form.clone(),
            centred: self.centred().clone().into(),
            predictors: self.predictors.clone(),
            depot: self.depot.clone(),
            gradient,
            by_parameter,
            generated,
            known_noise,
            landmarks,
            probes: self.probes.in_second_pass(),
            deflated: self.vectors(),
            seed: self.seed.map(|byte| byte ^ 0x55),
            ..*self
        }
    }

    /// The aims that the attempt was tuned to. Otherwise both are the error in twice the log-likelihood that this `budget`
    /// for `|F|^2` stands for, on `n` sites.
    pub fn aims_with(&self, n: usize, budget: f64) -> Aims {
        let allowed = budget * self.probes.second_order() / 2.0 / self.rank_on(n).sqrt();
        self.aims.unwrap_or(Aims { expansions: allowed, far_field: allowed })
    }

    /// The effective rank that `F^2` is taken to have on `n` sites.
    pub fn rank_on(&self, n: usize) -> f64 {
        self.rank.unwrap_or(rank(n as f64))
    }

    /// Makes the probes and the samples depend on `salt` too.
    pub fn reseed(&mut self, salt: u64) {
        self.seed.iter_mut().zip(salt.to_le_bytes()).for_each(|(byte, salt)| *byte ^= salt);
    }

    /// The covariance [less its sill](Covariance::centred), if its family has that. Otherwise the covariance itself.
    pub fn centred(&self) -> &Arc<Covariance> {
        self.centred
            .get_or_init(|| self.covariance.centred().map_or_else(|| self.covariance.clone(), Arc::new))
    }

    /// The same covariance in double-double, if its family has that.
    pub fn precise(&self) -> Option<&Arc<Precise>> {
        self.covariance.precise()
    }

    /// Draws entries to compare with those, independently of the probes.
    pub fn sampler(&self, quantum: f64, combination: &[f64]) -> Option<Sampler> {
        let sampling = Sampling { quantum, combination: combination.to_vec() };
        Some(Sampler { precise: self.precise()?.clone(), sampling, seed: self.seed.map(|byte| !byte) })
    }

    /// The matrix was divided by two to this power.
    pub fn doublings(&self) -> i32 {
        2 * self.exponent
    }

    /// Asks for the gradient too, if the request does.
    pub fn with_gradient(self, problem: &Problem, request: &Request) -> Self {
        let Some(&last) = request.gradient.iter().max() else { return self };
        let mut generated = Vec::from_iter(request.generated());
        let is_variance =
            |index: &usize| request.model.role(*index) == Role::Variance && !generated.contains(index);
        let mut known_noise = None;
        let has_other_noise = request.has_unequal_noise() || self.joined_effect().is_some();
        match request.gradient.iter().copied().find(is_variance).filter(|_| has_other_noise) {
            Some(index) if self.noise.usual > FAINT * self.covariance.model().variance() => {
                generated.push(index)
            }
            Some(_) => known_noise = Some(Arc::new(self.covariance.noise_alone())),
            None => {}
        }
        // Between stations the nugget's derivative is not the identity, and the variance's may be worked out from it.
        let is_implied = |index: &usize| {
            !generated.contains(index) && !matches!(request.model.role(*index), Role::Effect | Role::Shift)
        };
        if self.merged.is_some() && !request.has_unequal_noise() && request.gradient.iter().any(is_implied) {
            generated.push(self.nugget_index());
        }
        let is_joined = |&index: &usize| request.model.block_of(index) != self.block_of(index);
        generated.extend(request.gradient.iter().copied().filter(is_joined));
        let last = generated.iter().copied().fold(last, usize::max);
        let derivative = |index: usize| match self.is_shift(index) {
            true => self.covariance.clone(),
            false => Arc::new(self.covariance.relative_derivative(index)),
        };
        let by_parameter = (0..=last).map(derivative).collect();
        let landmarks = Landmarks::of(problem);
        let landmarks =
            self.merged.as_ref().and_then(|it| landmarks.with_noise(it)).map_or(landmarks, Arc::new);
        Self { gradient: request.gradient.clone(), generated, known_noise, by_parameter, landmarks, ..self }
    }

    /// The gradient's sums that take only `X` and `Y = Sigma X`, over the sites from `first` on.
    pub fn measure_drawn(&self, order: &Ordered, first: usize, x: &Cast, y: &Cast) -> DerivativeSums {
        let sites = order.rows.len().saturating_sub(first);
        let mut sums =
            DerivativeSums::of_drawn(first, sites, x, y, |c| self.landmarks.contains(order.rows[first + c]));
        // For the data's vectors, `Sigma X` is only near what it stands for. They are read here, by a node that has their sites.
        for (site, row) in &mut sums.landmarks {
            for (vector, entry) in row.iter_mut().enumerate().take(self.data_vectors()) {
                *entry = self.value(order, vector, *site as usize);
            }
        }
        if let Some(merged) = &self.merged {
            let stations = Vec::from_iter((first..first + sites.min(x.cols())).map(|site| order.rows[site]));
            merged.measure_drift(&stations, x, &mut sums);
        }
        for &index in &self.gradient {
            let Role::Scale(term) = self.model.role(index) else { continue };
            let centred = |c: usize| self.covariance.scale().centred(term, &order.sites, first + c);
            let centred = Vec::from_iter((0..sites.min(y.cols())).map(centred));
            let entry = |r: usize, c: usize| match centred.get(c) {
                Some(by) if r < self.data_vectors() => by * self.value(order, r, first + c),
                Some(by) => by * y.get(r, c),
                None => 0.0,
            };
            let weighted = Original::from(Dense::from_fn(y.rows(), y.cols(), entry));
            sums.add_form(Term::Scale(term), 1.0, x, weighted.whole());
        }
        sums
    }

    /// What the model's scale adds to the log-determinant, and a bound on the error of that.
    pub fn log_scales(&self) -> Option<(Twofold, f64)> {
        Some(self.totals.as_ref()?.logdet(self.covariance.scale()))
    }

    /// The same of its derivative by the parameter of one term.
    pub fn slope_of_log_scales(&self, term: usize) -> (f64, f64) {
        let totals = self.totals.as_ref().expect("the model has a scale");
        let (slope, error) = totals.slope_of_logdet(self.covariance.scale(), term);
        (slope.hi, error)
    }

    /// The sites of the landmarks that have these places in an order.
    pub fn landmarks_at(&self, order: &Ordered, places: impl Iterator<Item = u32>) -> Option<Sites> {
        self.landmarks.select(places.map(|place| order.rows[place as usize]))
    }

    /// Nothing if the sites have no noise of their own, or if the data's vectors are exact.
    pub fn data_rounding(&self, order: &Ordered) -> Option<DataRounding> {
        self.data_rounding_with(order, |site| self.covariance.noise(&order.sites, site).hi)
    }

    /// The same, if each site has this `noise`.
    pub fn data_rounding_with(&self, order: &Ordered, noise: impl Fn(usize) -> f64) -> Option<DataRounding> {
        if self.merged.is_some() || !order.sites.has_own_noise() || self.design.is_exact() {
            return self.merged.as_ref().map(Merged::rounding);
        }
        let here = || self.rounding_on(order, 0..order.rows.len(), noise);
        Some(self.form.as_ref().map_or_else(here, |form| form.survey(AllRounding(self.point()))))
    }

    fn rounding_on(
        &self,
        order: &Ordered,
        sites: Range<usize>,
        noise: impl Fn(usize) -> f64,
    ) -> DataRounding {
        let mut rounding = DataRounding::new(self.data_vectors(), self.diagonal);
        for (vector, site) in itertools::iproduct!(0..self.data_vectors(), sites) {
            rounding.add(vector, self.size(order, vector, site), noise(site));
        }
        rounding
    }

    /// What another node needs to make the same matrix and data.
    pub fn point(&self) -> Point {
        Point(self.model, Vectors::of(&self.design))
    }

    /// The noise of a site, if it is above the [diagonal](Self::diagonal) of the usual ones.
    #[inline]
    pub fn large_noise(&self, order: &Ordered, site: usize) -> Option<f64> {
        let noise = (site < order.rows.len()).then(|| self.covariance.noise(&order.sites, site).hi);
        noise.filter(|&noise| noise > self.diagonal)
    }

    /// The scaled variance of the levels' effects, if they have no indicators but have joined the stations' noise.
    pub fn joined_effect(&self) -> Option<f64> {
        self.merged.as_ref()?.effect()
    }

    /// The block of the design's effects whose variance is the parameter at `index`, if there is one.
    pub fn block_of(&self, index: usize) -> Option<usize> {
        self.model.block_of(index).filter(|&block| block > 0 || self.joined_effect().is_none())
    }

    /// The place of the nugget in the model.
    pub fn nugget_index(&self) -> usize {
        let mut roles = self.covariance.model().parameters().map(|parameter| parameter.role);
        roles.position(|role| role == Role::Nugget).expect("every model has one")
    }

    /// Whether the parameter at this place is a shift. The matrix does not depend on that, but its information is
    /// worked out from that on the scale of the whole matrix. So the matrix stands in for its derivative.
    pub fn is_shift(&self, index: usize) -> bool {
        self.covariance.model().role(index) == Role::Shift
    }

    /// How many of the vectors the generated derivatives are multiplied by. More probes would cost more than the
    /// information gains from them.
    pub fn vectors_in_forms(&self) -> usize {
        (self.data_vectors() + FEWEST_FORM_PROBES).next_multiple_of(PANEL).min(self.vectors())
    }

    /// The [relative derivative](Covariance::relative_derivative) of the matrix by one of those.
    pub fn derivative(&self, index: usize) -> &Covariance {
        &self.by_parameter[index]
    }

    /// Whether the derivative by this parameter is among the [generated ones](Self::derivatives).
    pub fn is_generated(&self, index: usize) -> bool {
        self.generated.contains(&index)
    }

    /// Whether the derivative by the variance is asked for, and is worked out from the covariance itself.
    pub fn implies_a_derivative(&self) -> bool {
        self.gradient
            .iter()
            .any(|&index| !self.is_generated(index) && self.covariance.model().role(index) == Role::Variance)
    }

    /// The derivatives whose entries must be [generated](Request::generated), and any known noise that the variance's is worked out with.
    pub fn derivatives(&self) -> impl Iterator<Item = (Term, &Arc<Covariance>)> {
        let noise = self.known_noise.iter().map(|noise| (Term::Noise, noise));
        self.generated.iter().map(|&index| (Term::By(index), &self.by_parameter[index])).chain(noise)
    }

    /// What a scaled value of 1 is in the data's units.
    #[inline]
    pub fn unit(&self) -> f64 {
        2_f64.powi(self.exponent)
    }

    /// The logarithm of what the matrix was divided by.
    pub fn log_scale(&self) -> f64 {
        f64::from(self.doublings()) * LN_2
    }

    /// The values, one more for each level of the effects and each term of the mean, and one for the gradient by a shift.
    #[inline]
    pub fn data_vectors(&self) -> usize {
        self.design.vectors().len()
    }

    /// The data's vectors and the probes, and any that are deflated.
    #[inline]
    pub fn vectors(&self) -> usize {
        self.data_vectors() + self.probes.count + self.deflated
    }

    /// How many panels all the vectors take.
    #[inline]
    pub fn panels(&self) -> usize {
        self.vectors().div_ceil(PANEL)
    }

    /// All the vectors on this many cells, a vector to a row. So a square is a panel of vectors on one cell.
    pub fn zeros(&self, cells: usize) -> Dense {
        Dense::zeros(self.vectors(), cells * PANEL)
    }

    /// An entry of one of the data's vectors. The first is scaled to go with the matrix. Padding has zeros.
    #[inline]
    pub fn value(&self, order: &Ordered, vector: usize, site: usize) -> f64 {
        order.rows.get(site).map_or(0.0, |&row| self.value_in_row(vector, row))
    }

    /// The same, by the row of the dataset, or by the station if rows are merged.
    #[inline]
    pub fn value_in_row(&self, vector: usize, row: u32) -> f64 {
        if let Some(merged) = &self.merged {
            return merged.mean(vector, row as usize);
        }
        let entry = self.design.vectors()[vector][row as usize];
        if vector == 0 { entry / self.unit() } else { entry }
    }

    /// A bound on the error of a [value](Self::value), in roundoffs. Merged rows have [their own](Merged::rounding).
    fn size(&self, order: &Ordered, vector: usize, site: usize) -> f64 {
        let row = order.rows.get(site).filter(|_| self.merged.is_none());
        let size = row.map_or(0.0, |&row| self.design.size(vector, row as usize));
        if vector == 0 { size / self.unit() } else { size }
    }

    /// The sums for the Jacobian over these rows, or over the rows of these stations. Nothing unless the values are transformed.
    pub fn jacobian<'a>(&'a self, rows: impl Iterator<Item = &'a u32>) -> Option<Jacobian> {
        let members = |row: &'a u32| match &self.merged {
            Some(merged) => merged.stations.rows(*row as usize),
            None => std::slice::from_ref(row),
        };
        Some(self.design.logs()?.jacobian(rows.flat_map(members).map(|&row| row as usize)))
    }

    /// Those of the check's sums that take only the data and `X`, over some sites.
    pub fn measure(&self, order: &Ordered, sites: Range<usize>, x: &Cast) -> Grams {
        self.measure_in_units(order, sites, x, |_| 1.0)
    }

    /// The same, if `X` is for data whose sites have each been divided by a `unit`.
    pub fn measure_in_units(
        &self,
        order: &Ordered,
        sites: Range<usize>,
        x: &Cast,
        unit: impl Fn(usize) -> f64,
    ) -> Grams {
        let value = |vector, c| self.value(order, vector, sites.start + c) / unit(sites.start + c);
        let size = |vector, c| self.size(order, vector, sites.start + c) / unit(sites.start + c);
        let jacobian = self.jacobian(sites.clone().filter_map(|site| order.rows.get(site)));
        Grams { jacobian, ..Grams::of_solution(self.data_vectors(), x, value, size) }
    }

    /// Draws one stream of the probes' entries: the same on every node, and new for every point and attempt.
    pub fn draw(&self, stream: u64) -> impl FnMut() -> f64 + use<> {
        let mut rng = ChaCha8Rng::from_seed(self.seed);
        rng.set_stream(stream << 1 | u64::from(self.has_odd_streams));
        move || rng.sample(StandardNormal)
    }
}

fn noise_levels(model: &Model, problem: &Problem, merged: Option<&Merged>) -> NoiseLevels {
    let (sill, nuggets, sites) = (model.sill(), model.nugget_values(), problem.dataset().sites());
    let sample = match (merged, problem.stored()) {
        (Some(merged), _) => return merged.noise_levels(sill),
        _ if !sites.has_own_noise() => return NoiseLevels { least: nuggets[0], usual: nuggets[0] },
        (_, Some(stored)) if model.has_scale() => stored.form.survey(ScaledNoise(model.scale())),
        (_, Some(stored)) => stored.form.survey(KnownNoise),
        (_, None) => NoiseSample::of_known(sites, 0..sites.len(), &model.scale()),
    };
    sample.levels(sill, |known, kind| nuggets[kind] + known)
}

/// Names the matrix and the data of a [`Setup`] on a stored form.
#[derive(Clone, Serialize, Deserialize)]
pub struct Point(Model, Vectors);

impl Point {
    /// For the home of a piece: lets `work` use such a setup and the ordered sites.
    pub fn with_setup<T>(&self, form: &Form, work: impl FnOnce(&Setup, &Ordered) -> T) -> T {
        let setup =
            Setup::new(self.0, self.1.design(form).into(), &Problem::of_stored(form, Paged::default()), 0);
        let order = Ordered::of_stored(form);
        let made = work(&setup, &order);
        require(setup.is_intact() && order.is_intact());
        made
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllRounding(Point);

impl Survey for AllRounding {
    type Part = DataRounding;
    type Total = DataRounding;
    const LIFE: Life = Life::Run;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> DataRounding {
        self.0.with_setup(form, |setup, order| {
            setup.rounding_on(order, sites, |site| setup.covariance.noise(&order.sites, site).hi)
        })
    }

    fn total(&self, _: &Form, parts: Vec<DataRounding>) -> DataRounding {
        parts.into_iter().reduce(DataRounding::joined).expect("there is a piece")
    }
}
