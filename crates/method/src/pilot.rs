//! A few milliseconds' guess at the numbers that set the error budget.
//!
//! It is Vecchia's approximation on a sample. The sites are cut into cells along a space-filling curve, and a cell is
//! conditioned on the nearest earlier ones. The tolerance is relative to the log-likelihood, so the sample grows until
//! that is clearly not zero. A bad guess costs time, never accuracy: the check has the last word.
//!
//! Every member of a gang begins it by itself. If it turns out long, they share the rest, with the same bits.

use std::f64::consts::TAU;
use std::ops::Range;
use std::sync::Arc;

use covariance::{Mean, SmallFactor, Vector};
use geometry::stored::{Form, Home, Kinds, Life, Lookup, Record, Rows, Store, Survey};
use geometry::{Bounds, Dataset, Paged, Sites};
use problem::aims::Guess;
use problem::request::Request;
use problem::setup::{Point, Setup};
use problem::stations::OfStation;
use problem::transformed::Given;
use problem::{Cached, Curve, Problem};
use serde::{Deserialize, Serialize};
use tile::{Dense, Original, Precision};
use tiled::kernels::{LEAST_PIVOT, factor};

/// Sites in a cell.
const CELL: usize = 16;
/// The cells that one is conditioned on.
const NEIGHBOURS: usize = 7;
/// Cells that share a box, which the search for neighbours can pass over.
const GROUP: usize = 64;
/// The sample starts with this many cells, and doubles.
const FEWEST_CELLS: usize = 64;
/// The pilot stops here, after about a quarter of a second of one core.
const MOST_CELLS: usize = 4_096;
/// The messages and tables of a [survey](Whitening) take about as long as this many cells.
const COST_OF_A_SURVEY: usize = 384;
/// The sample is large enough once its mean is this many standard errors from zero.
const CLEAR: f64 = 8.0;
/// What the approximation itself may lose of the log-likelihood, for each site (`journal/decisions/policy.md`).
const BIAS: f64 = 0.003;
/// Stored samples are fetched this many at a time.
const SAMPLES_A_PAGE: usize = FEWEST_CELLS;

/// The sites of one cell, after those that it is conditioned on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    /// In the uploaded file, unless they are stations.
    rows: Vec<u32>,
    sites: Sites,
    /// What is [given](Given::rows) of each row in turn.
    values: Vec<f64>,
}

/// All the samples that a pilot may look at, in its order.
pub enum Samples {
    /// They are taken from the dataset.
    Drawn(Cells),
    /// They are made where their sites are, because they lie all over the dataset.
    Stored {
        /// How many cells the dataset has.
        cells: usize,
        /// Each is fetched when it is first read.
        samples: Paged<Sample>,
    },
}

impl Cached for Samples {
    fn heap_bytes(&self) -> usize {
        match self {
            Self::Drawn(cells) => cells.heap_bytes(),
            Self::Stored { samples, .. } => samples
                .held()
                .flatten()
                .map(|it| it.sites.heap_bytes() + 4 * it.rows.len() + 8 * it.values.len())
                .sum(),
        }
    }
}

impl Samples {
    /// Those that are cached with the problem.
    pub fn of(problem: &Problem) -> Arc<Self> {
        problem.cached(|_| true, || Self::Drawn(Cells::new(problem.dataset(), Curve::of(problem))))
    }

    /// Those of a stored form, for requests with the mean and the transform of this one.
    pub fn of_stored(form: &Form, request: &Request) -> Self {
        let (form, cells) = (form.clone(), form.sites.div_ceil(CELL));
        let firsts = Vec::from_iter(first_sites(&form));
        let lookup = Sampled { mean: request.mean.clone(), is_transformed: request.model.shift().is_some() };
        let samples = Paged::lazy(firsts.len(), SAMPLES_A_PAGE, move |some| {
            form.look_up(lookup.clone(), firsts[some].to_vec())
        });
        Self::Stored { cells, samples }
    }

    /// These `kinds` of record, and those that such samples add.
    pub fn kinds(kinds: Kinds) -> Kinds {
        kinds.lookup::<Sampled>().record::<Centres>().record::<SamplesOfPiece>().survey::<Whitening>()
    }

    /// How many cells the dataset has.
    fn cells(&self) -> usize {
        match self {
            Self::Drawn(cells) => cells.centres.len(),
            Self::Stored { cells, .. } => *cells,
        }
    }

    fn get(&self, dataset: &Dataset, given: Given, nth: usize) -> Sample {
        match self {
            Self::Stored { samples, .. } => samples[nth].clone(),
            Self::Drawn(cells) => {
                let rows = cells.with_neighbours(cells.spread[nth]);
                let values = given.rows(&rows);
                Sample { sites: dataset.sites().select(&rows), rows, values }
            }
        }
    }
}

/// The sample of the cell that begins at each site.
#[derive(Clone, Serialize, Deserialize)]
struct Sampled {
    mean: Mean,
    is_transformed: bool,
}

impl Lookup for Sampled {
    type Item = Sample;

    fn at(&self, form: &Form, firsts: &[u32]) -> Vec<Sample> {
        let (problem, in_file) = (Problem::of_stored(form, Paged::default()), form.along_rows(Rows::in_file));
        let design = problem.design(&self.mean, &form.store.recipe.marks).expect("it has been made before");
        let untransformed = self.is_transformed.then(|| problem.untransformed(&design));
        let given = untransformed.as_deref().map_or(Given::Residuals(&design), Given::Untransformed);
        let (own, each) = (form.clone(), form.piece / CELL);
        let centres = Paged::lazy(form.sites.div_ceil(CELL), each, move |cells| {
            own.store.summary(&Centres(cells.start / each, own.home(cells.start / each)))
        });
        let sample = |&first: &u32| {
            let cells =
                with_neighbours(first as usize / CELL, &centres, |group| form.boxes[group * GROUP / each]);
            let sites = Vec::from_iter(
                cells.flat_map(|cell| (cell * CELL..form.sites).take(CELL)).map(|site| site as u32),
            );
            let (rows, values) = match form.is_merged {
                true => (sites.clone(), Vec::new()),
                false => (sites.iter().map(|&site| in_file[site as usize]).collect(), given.rows(&sites)),
            };
            Sample { sites: problem.dataset().sites().select(&sites), rows, values }
        };
        firsts.iter().map(sample).collect()
    }
}

/// The first site of each cell that may be sampled, in the pilot's order.
fn first_sites(form: &Form) -> impl Iterator<Item = u32> + use<> {
    Cells::spread(form.sites.div_ceil(CELL)).take(MOST_CELLS).map(|cell| (cell * CELL) as u32)
}

/// The samples whose cells lie in some sites of a stored form, each with its place in the pilot's order.
#[derive(Serialize, Deserialize)]
struct SamplesOfPiece(Sampled, Range<usize>, Home);

impl Record for SamplesOfPiece {
    type Summary = Vec<(usize, Sample)>;
    type Page = ();
    const LIFE: Life = Life::Form;

    fn home(&self) -> Home {
        self.2
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<()>) {
        let form = Form::of(store);
        let own = first_sites(&form).enumerate().filter(|&(_, first)| self.1.contains(&(first as usize)));
        let (places, firsts): (Vec<_>, Vec<_>) = own.unzip();
        (places.into_iter().zip(self.0.at(&form, &firsts)).collect(), Vec::new())
    }
}

/// [Whitens](whiten) all the samples at one point, each where its sites are.
#[derive(Clone, Serialize, Deserialize)]
struct Whitening {
    point: Point,
    sampled: Sampled,
    has_unlike_kernels: bool,
}

impl Survey for Whitening {
    type Part = Vec<(usize, Whitened)>;
    type Total = Vec<Whitened>;
    const LIFE: Life = Life::Run;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> Self::Part {
        let home = form.home(sites.start / form.piece);
        let samples = form.store.summary(&SamplesOfPiece(self.sampled.clone(), sites, home));
        self.point.with_setup(form, |setup, _| {
            let whiten = |sample| whiten(setup, self.has_unlike_kernels, sample, None);
            samples.iter().map(|(place, sample)| (*place, whiten(sample))).collect()
        })
    }

    fn total(&self, _: &Form, parts: Vec<Self::Part>) -> Self::Total {
        let mut all = parts.concat();
        all.sort_unstable_by_key(|&(place, _)| place);
        all.into_iter().map(|(_, whitened)| whitened).collect()
    }
}

/// Those of the cells of one piece of a stored form, which has this home.
#[derive(Serialize, Deserialize)]
struct Centres(usize, Home);

impl Record for Centres {
    type Summary = Vec<[f64; 3]>;
    type Page = ();
    const LIFE: Life = Life::Run;

    fn home(&self) -> Home {
        self.1
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<()>) {
        let form = Form::of(store);
        (
            form.points(form.sites_in(self.0))
                .chunks(CELL)
                .map(|cell| centre(cell.iter().copied()))
                .collect(),
            Vec::new(),
        )
    }
}

fn centre(points: impl ExactSizeIterator<Item = [f64; 3]>) -> [f64; 3] {
    let count = points.len() as f64;
    points.fold([0.0; 3], |sum, point| [0, 1, 2].map(|axis| sum[axis] + point[axis] / count))
}

/// The nearest earlier cells, and then the cell itself. `bounds` gives a box that holds the `centres` of a group.
fn with_neighbours(
    cell: usize,
    centres: &Paged<[f64; 3]>,
    bounds: impl Fn(usize) -> Bounds,
) -> impl Iterator<Item = usize> {
    let at = |cell: usize| Bounds::of([centres[cell]].into_iter());
    let (here, mut nearest) = (at(cell), Vec::<(f64, usize)>::new());
    for group in (0..=cell / GROUP).rev() {
        if nearest.len() < NEIGHBOURS || bounds(group).squared_gap(&here) < nearest[NEIGHBOURS - 1].0 {
            let earlier = group * GROUP..cell.min((group + 1) * GROUP);
            for (gap, other) in earlier.map(|other| (at(other).squared_gap(&here), other)) {
                if nearest.get(NEIGHBOURS - 1).is_none_or(|last| gap < last.0) {
                    nearest.truncate(NEIGHBOURS - 1);
                    nearest.insert(nearest.partition_point(|it| it.0 <= gap), (gap, other));
                }
            }
        }
    }
    nearest.into_iter().map(|(_, other)| other).chain([cell])
}

/// The cells of a dataset.
pub struct Cells {
    curve: Arc<Curve>,
    centres: Paged<[f64; 3]>,
    groups: Vec<Bounds>,
    /// The cells that may be sampled, in an order whose beginnings are evenly spread.
    spread: Vec<usize>,
}

impl Cached for Cells {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.centres) + size_of_val(&*self.groups)
    }
}

impl Cells {
    fn new(dataset: &Dataset, curve: Arc<Curve>) -> Self {
        let of_cell = |rows: &[u32]| centre(rows.iter().map(|&row| dataset.sites().charted(row as usize)));
        let centres: Paged<_> = curve.0.chunks(CELL).map(of_cell).collect();
        let groups = centres.chunks(GROUP).map(|group| Bounds::of(group.iter().copied())).collect();
        Self { spread: Self::spread(centres.len()).take(MOST_CELLS).collect(), curve, centres, groups }
    }

    /// The rows of the nearest earlier cells, and then the cell's own.
    fn with_neighbours(&self, cell: usize) -> Vec<u32> {
        let cells = with_neighbours(cell, &self.centres, |group| self.groups[group]);
        cells.flat_map(|cell| self.curve.0[cell * CELL..].iter().take(CELL)).copied().collect()
    }

    /// Each of this many cells once.
    fn spread(count: usize) -> impl Iterator<Item = usize> {
        let bits = count.next_power_of_two().ilog2();
        let reversed =
            (0..1_usize << bits).map(move |nth| nth.reverse_bits().unbounded_shr(usize::BITS - bits));
        // The first cells have few earlier ones, and would be in every sample.
        reversed.filter(move |&cell| cell < count).map(move |cell| (cell + count / 3) % count)
    }
}

/// A few neighbouring sites whose matrix is not positive definite in double, so that the whole one is not either.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Singular {
    /// The dataset's row at which the pivot failed.
    pub row: usize,
}

/// Vecchia's approximation on a sample of one problem's sites, at one model.
pub struct Pilot<'a> {
    dataset: &'a Dataset,
    setup: &'a Setup,
    samples: Arc<Samples>,
    /// Those of each sample, if its sites are stored stations.
    stations: Paged<Vec<OfStation>>,
    /// The members of the gang.
    nodes: usize,
}

impl<'a> Pilot<'a> {
    /// Cheap, once the problem has its samples.
    pub fn new(problem: &'a Problem, setup: &'a Setup) -> Self {
        let (samples, mut stations) = (Samples::of(problem), Paged::default());
        if let (Samples::Stored { samples, .. }, Some(merged)) = (&*samples, setup.merged.clone()) {
            let samples = samples.clone();
            stations = Paged::lazy(samples.len(), SAMPLES_A_PAGE, move |some| {
                let samples = &samples[some];
                let mut all = merged
                    .look_up(samples.iter().flat_map(|it| it.rows.clone()).collect())
                    .into_iter()
                    .flatten();
                samples.iter().map(|it| all.by_ref().take(it.rows.len()).collect()).collect()
            });
        }
        Self { dataset: problem.dataset(), setup, samples, stations, nodes: 1 }
    }

    /// For a member of a gang of so many `nodes`.
    pub fn in_gang_of(self, nodes: usize) -> Self {
        Self { nodes, ..self }
    }

    /// The size of the log-likelihood, and how well the model fits.
    pub fn guess(&self) -> Result<Guess, Singular> {
        let (mut cells, all) = (0..self.samples.cells(), self.samples.cells());
        let (mut whitened, mut surveyed) = (Vec::new(), None::<Vec<Whitened>>);
        let within = self.setup.within.as_ref().map_or(0.0, |within| (within.constant() + within.gram[0]).hi);
        let constant = libm::log(TAU) + self.setup.log_scale() + within / self.dataset.len() as f64;
        loop {
            for cell in cells.by_ref().take(whitened.len().max(FEWEST_CELLS)) {
                whitened.push(surveyed.as_ref().map_or_else(|| self.whiten(cell), |all| all[cell])?);
            }
            let count = whitened.len() as f64;
            let misfit = whitened.iter().map(|[_, square]| square).sum::<f64>() / count;
            let discount = if self.overlooks_misfit() { misfit.max(1.0) } else { 1.0 };
            let term =
                |[log_variance, square]: &[f64; 2]| -0.5 * (constant + log_variance + square / discount);
            let terms = Vec::from_iter(whitened.iter().map(term));
            let mean = terms.iter().sum::<f64>() / count;
            let variance =
                terms.iter().map(|term| (term - mean).powi(2)).sum::<f64>() / (count - 1.0).max(1.0);
            let error = (variance / count * (1.0 - count / all as f64)).sqrt();
            let (size, doubt) = ((mean + BIAS / 2.0).abs(), 2.0 * error + BIAS / 2.0);
            if size > CLEAR * error || terms.len() >= all.min(MOST_CELLS) {
                // Where it may be zero, this leaves a second attempt to about a third of the cases.
                return Ok(Guess {
                    size: (size - doubt).max(size / 2.0).max(doubt / 2.0),
                    misfit: misfit / discount,
                });
            }
            let needed =
                ((count * (CLEAR * error / size).powi(2)) as usize).min(MOST_CELLS).next_power_of_two();
            surveyed = surveyed.or_else(|| self.survey(needed.saturating_sub(terms.len())));
        }
    }

    /// The values still have any random effects in them, which look like noise. So the model is then taken to fit. But a misfit
    /// sharpens a gradient, whose bound grows with the effects too, and on few sites that costs little.
    fn overlooks_misfit(&self) -> bool {
        let effects = &self.setup.effects;
        self.samples.cells() > FEWEST_CELLS
            && effects.blocks.each().any(|block| effects.variances[block] > 0.0)
    }

    /// All the samples, whitened by the gang, if that is quicker than to whiten so many `cells` here.
    fn survey(&self, cells: usize) -> Option<Vec<Whitened>> {
        let setup = self.setup;
        // The means of stations lie with their rows, all over the gang.
        let form = setup.form.as_ref().filter(|_| setup.merged.is_none())?;
        let sampled =
            Sampled { mean: setup.design.mean().clone(), is_transformed: setup.model.shift().is_some() };
        let whitening =
            Whitening { point: setup.point(), sampled, has_unlike_kernels: setup.has_unlike_kernels };
        (cells > COST_OF_A_SURVEY + MOST_CELLS / self.nodes.min(form.boxes.len()))
            .then(|| form.survey(whitening))
    }

    /// The mean diagonal entry of the inverse: how much an error in the matrix is magnified.
    pub fn precision(&self) -> Result<f64, Singular> {
        let (mut trace, mut sites) = (0.0, 0);
        for cell in 0..self.samples.cells().min(FEWEST_CELLS / 2) {
            let order = self.sample(cell);
            let mut inverse = Dense::from_fn(order.rows.len(), order.rows.len(), |r, c| f64::from(r == c));
            solve(self.setup, self.setup.has_unlike_kernels, &order, &mut inverse)?;
            trace += inverse.strip_squares().iter().sum::<f64>();
            sites += order.rows.len();
        }
        Ok(trace / sites as f64)
    }

    fn whiten(&self, cell: usize) -> Whitened {
        let stations = self.stations.get(cell).map(Vec::as_slice);
        whiten(self.setup, self.setup.has_unlike_kernels, &self.sample(cell), stations)
    }

    fn sample(&self, cell: usize) -> Sample {
        let mut sample = self.samples.get(self.dataset, Given::of(&self.setup.design), cell);
        if let Some(stations) = self.stations.get(cell) {
            sample.sites = sample.sites.with_station_noise(stations.iter().map(|it| it.noise).collect());
        }
        sample
    }
}

/// The means over a cell's sites of their conditional variances' logarithms, and of their whitened values' squares.
/// The first includes what any Jacobian adds to `-2 loglik`.
type Whitened = Result<[f64; 2], Singular>;

/// `stations` are those of the sample, if its sites are stored stations.
fn whiten(
    setup: &Setup,
    has_unlike_kernels: bool,
    order: &Sample,
    stations: Option<&[OfStation]>,
) -> Whitened {
    let width = order.values.len() / order.rows.len();
    let given = |site: usize| &order.values[site * width..][..width];
    // A sample has the values of rows, and not the means of stations.
    let value = |site: usize| match (&setup.merged, setup.design.logs()) {
        (Some(merged), _) => match stations {
            Some(stations) => stations[site].mean / setup.unit(),
            None => merged.mean(0, order.rows[site] as usize),
        },
        (None, Some(logs)) => logs.residual(Vector::Log, given(site).iter().copied()).0 / setup.unit(),
        (None, None) => order.values[site] / setup.unit(),
    };
    let logarithm = |site: usize| match setup.merged.is_none() && setup.design.logs().is_some() {
        true => setup.covariance.model().to_gaussian(given(site)[0]),
        false if let Some(stations) = stations => stations[site].logs,
        false => setup.jacobian(order.rows[site..=site].iter()).map_or(0.0, |sums| sums.logs.hi),
    };
    let scale = |site: usize| setup.covariance.scale().at(order.sites.scale_terms(), site, 1.0);
    let mut whitened = Dense::from_fn(1, order.rows.len(), |_, site| value(site) / scale(site));
    let pivots = solve(setup, has_unlike_kernels, order, &mut whitened)?;
    let own = (order.rows.len() - 1) / CELL * CELL..order.rows.len();
    let mean = |term: &dyn Fn(usize) -> f64| own.clone().map(term).sum::<f64>() / own.len() as f64;
    let log_variance = mean(&|site| 2.0 * (libm::log(pivots[site] * scale(site)) + logarithm(site)));
    Ok([log_variance, mean(&|site| whitened.get(0, site).powi(2))])
}

/// Multiplies `sides` by the inverse of the transpose of a sample's factor, and returns that factor's diagonal.
fn solve(
    setup: &Setup,
    has_unlike_kernels: bool,
    sample: &Sample,
    sides: &mut Dense,
) -> Result<Vec<f64>, Singular> {
    let (n, singular) = (sample.rows.len(), |site: usize| Singular { row: sample.rows[site] as usize });
    let mut tile = setup.covariance.tile(&sample.sites, 0..n, 0..n);
    if !has_unlike_kernels {
        factor(&mut tile).map_err(singular)?;
        let factor = Original::new(tile, Precision::F64);
        sides.solve_transposed(factor.whole());
        return Ok((0..n).map(|site| factor.whole().get(site, site)).collect());
    }
    // Several times as slow, but with the same bits on every CPU.
    let entry = |r: usize, c| if r < n { tile.get(r, c) } else { sides.get(r - n, c) };
    let leading = |rows, order| {
        let is_sound = |it: &SmallFactor| (0..order).all(|site| it.row(site)[site].powi(2) >= LEAST_PIVOT);
        SmallFactor::new(rows, order, entry).filter(is_sound)
    };
    let failed = || (0..n).find(|&site| leading(site + 1, site + 1).is_none()).unwrap_or(n - 1);
    let factor = leading(n + sides.rows(), n).ok_or_else(|| singular(failed()))?;
    *sides = Dense::from_fn(sides.rows(), n, |r, c| factor.row(n + r)[c]);
    Ok((0..n).map(|site| factor.row(site)[site]).collect())
}
