//! The most that reading and preparing a dataset take on one node. The forecasts of `likelihood` have the rest of an
//! evaluation. These are counted from the arrays that are made, for sites on the sphere, which take most.

use covariance::{FEW_LEVELS, MAX_KNOTS};
use geometry::Marks;
use likelihood::{Attempt, Places, Request};

/// The buffers of a parser, which holds a row of up to 1 MiB.
const PARSER: u64 = 3 << 20;
/// A row's coordinates and value, while they are collected and then turned into sites.
const ROW: u64 = 104;
/// What the multiscale method adds to a row: the site again in the hierarchy's order, its cells, and the pilot's order.
const ORDERED: u64 = 130;
/// The allocator's pages for a further thread that works on a stored form, and the fewest sites that are worth one.
const ORDERING_THREAD: u64 = 6 << 20;
const ORDERED_A_THREAD: u64 = 32_768;
/// What a node has for each site of a stored dataset, whether it holds the site or not: the head, and the empty slots of tables.
const OUTLINED: u64 = 3;
/// A site of a stored dataset that a node holds, beside the mean's vectors: as it was fetched, as it is used, and in the far field.
const HELD: u64 = 240;
/// The fullest node holds about this many times the root of the dataset's sites beyond its share: round it, in the pilot's
/// samples, and under large cells that it was not sent. See `journal/bugs/fullest-node.md`.
const SURROUNDING: usize = 260;
/// But no more than this, since the search for predictors is confined in a dataset so large.
const MOST_SURROUNDING: usize = 800_000;
/// One copy of a site, with its noise, time and replicate.
const SITE: u64 = 88;
/// A row while its station is sought: a copy of its site, and the keys that are sorted.
const MERGED: u64 = SITE + 48;
/// A row that has a label of its own, in a table that has just grown.
const LABEL: u64 = 160;
/// A row's loadings on the knots of one slope.
const SLOPE: u64 = 200;
/// A new site beside its covariates: its coordinates as read, as placed and as ordered, and its results.
const NEW_SITE: u64 = 240;
/// What a group of new sites takes while it is predicted. Maps were measured at up to 33 MiB beyond their forecasts.
const REGRESSION: u64 = 48 << 20;
/// The warm start keeps the indices of 176 sites for each block of 32, and has at most 32,768 blocks.
const VECCHIA_ROW: u64 = 24;
const VECCHIA_ROWS: u64 = 32 * 32_768;
/// A search for a starting point looks at a sample of a dataset that has more rows than this.
const MOST_SEARCHED: usize = 1 << 21;
/// The sums of the warm start's terms that are held at once.
const VECCHIA_SUMS: u64 = 9 << 20;
/// The same with the most levels of random effects: their total, and the matrices that integrate them out.
const VECCHIA_EFFECTS: u64 = 40 << 20;
/// What one thread of the warm start has in hand, and the allocator's pages for it. In huge pages we measured 4.7 MiB.
const VECCHIA_THREAD: u64 = 6 << 20;
/// For each parameter beyond a plain model's four, the same for a derivative's matrix. Its tables take as much.
const VECCHIA_PARAMETER: u64 = 3 << 19;
/// A search's threads take at most this fraction of the memory for work.
const VECCHIA_THREADS_FRACTION: u64 = 8;
/// A node's part of a timeline, and a few others' parts on the node that collects them.
const TIMELINE: u64 = 16 << 20;
/// Products with compensated sums, in a millisecond.
const PRODUCTS_A_MILLISECOND: u64 = 500_000;

/// A transform takes as much memory as so many further terms of the mean: for a copy of the values, and for the plain design
/// that the one of the logarithms and their slopes is made from.
const TERMS_OF_A_TRANSFORM: usize = 2;

/// The terms that stand for a request's transform.
fn of_transform(request: &Request) -> usize {
    request.model.transformation().map_or(0, |_| TERMS_OF_A_TRANSFORM)
        + of_scale(&request.marks.scale, request.mean.terms())
}

/// A scale takes as much as so many terms of a mean: for its own in each order of the sites, for the divided design, and to find a local term.
fn of_scale(scale: &[String], of_mean: usize) -> usize {
    let local = 16 * scale.iter().filter(|term| covariance::Local::is_named(term)).count();
    if scale.is_empty() { 0 } else { 2 * scale.len() + 2 + of_mean / 2 + local }
}

/// Those of a search's mean and of its transform.
pub fn searched_terms(options: &api::Optimize) -> usize {
    api::Mean::model(options.mean.as_ref()).terms()
        + options.transform.map_or(0, |_| TERMS_OF_A_TRANSFORM)
        + of_scale(&options.scale, 0)
}

/// Parsing `n` rows, or copying them from the cache.
pub fn dataset(n: usize) -> u64 {
    PARSER + ROW * n as u64
}

/// The columns of a mean with this many terms, and the orthonormal basis that is made from them.
fn design(n: usize, terms: usize) -> u64 {
    16 * (terms as u64 + 2) * n as u64
}

fn labels(n: usize, marks: &Marks) -> u64 {
    let labels = marks.replicate.iter().chain(&marks.effects).chain(&marks.nugget_by).count();
    (LABEL * labels as u64 + SLOPE * marks.slopes.len() as u64) * n as u64
}

/// The threads that work on a node's `rows` of a stored form, of the `most` that a node with so much memory for `work` has.
pub fn ordering_threads(rows: usize, most: usize, work: u64) -> usize {
    1 + (most as u64 - 1).min(work / 16 / ORDERING_THREAD).min(rows as u64 / ORDERED_A_THREAD) as usize
}

/// What a gang holds of an attempt's inputs: spread over its nodes, and on each besides.
pub fn inputs(n: usize, attempt: &Attempt) -> [u64; 2] {
    let request = attempt.request();
    let timeline = if request.trace { TIMELINE } else { 0 };
    let ordered = match attempt.stations() {
        Some(stations) => MERGED * n as u64 + (ORDERED + 2 * SITE) * stations as u64,
        None if attempt.has_hierarchy() => ORDERED * n as u64,
        None => 0,
    };
    let is_placed = request.marks != Marks::default()
        || !request.model.metric().is_euclidean()
        || request.model.has_time();
    let placed = if is_placed { 3 * SITE * n as u64 + labels(n, &request.marks) } else { 0 };
    let targets = if request.places.are_left_out() { n as u64 } else { new_sites(request) };
    let summaries = 8 * request.summaries.count(&request.model) as u64 * targets;
    let new_sites = (NEW_SITE + 24 * request.mean.terms() as u64) * new_sites(request) + summaries;
    let regressions =
        REGRESSION.min((16 << 10) * self::new_sites(request) + (4 << 10) * request.draws.count as u64);
    // Beyond the tiles that the forecast counts, the node with the verdict gathers the draws, and then copies them out.
    let draws = 2 * 8 * request.draws.count as u64 * self::new_sites(request);
    let besides = new_sites + regressions + draws + timeline;
    if attempt.suits_stored_form(n) {
        // While they are ordered the rows take up to five copies, but the evaluation has no tiles yet.
        let row = HELD + if is_placed || attempt.stations().is_some() { SITE } else { 0 };
        let held = |rows: usize| row * rows as u64 + design(rows, attempt.terms() + of_transform(request));
        let sites = attempt.stations().unwrap_or(n);
        let surrounding = (SURROUNDING * sites.isqrt()).min(MOST_SURROUNDING).min(sites / 2) * n / sites;
        return [held(n), OUTLINED * n as u64 + held(surrounding) + besides];
    }
    let whole = dataset(n) + design(n, attempt.terms() + of_transform(request)) + ordered + placed;
    [0, whole + besides]
}

/// What each of so many `nodes` takes to order a dataset ahead of such an attempt, which has no tiles to share that with.
pub fn head_start(n: usize, attempt: &Attempt, nodes: usize) -> u64 {
    let [spread, on_each] = inputs(n, attempt);
    on_each + 2 * spread / nodes.max(1) as u64
}

/// The milliseconds that each of those nodes spends on the mean's basis, which grow with the square of its terms.
pub fn milliseconds_for_mean(n: usize, request: &Request) -> u64 {
    (5 * n as u64 + new_sites(request)) * request.mean.terms().pow(2) as u64 / PRODUCTS_A_MILLISECOND
}

/// A fit's options are checked, and its start is sought, on about one of a dataset's rows in so many. Also gives the memory of
/// that search.
pub fn thinned_search(dataset: &ledger::Dataset, options: &api::Optimize, threads: usize) -> (usize, u64) {
    let for_panel =
        optimizer::bytes_for_large_panel(options, (dataset.n, dataset.n - dataset.repeats), threads);
    let thinning = if for_panel.is_some() { 1 } else { dataset.n.div_ceil(MOST_SEARCHED) };
    (thinning, search(dataset.n / thinning, options, threads) + for_panel.unwrap_or(0))
}

/// Checking a fit's options against its data: one copy of the sites, and a table that finds repeated ones.
pub fn check(n: usize, terms: usize, marks: &Marks) -> u64 {
    dataset(n) + design(n, terms) + labels(n, marks) + 2 * SITE * n as u64
}

/// The most that the file of a map with so many `rows` takes, if it has so many `further` columns than mean and variance.
pub fn map_file(rows: usize, further: usize) -> u64 {
    let longest_cell = "-1.2345678901234567e-308,".len() as u64;
    (rows as u64 + 1) * (further as u64 + 2) * longest_cell
}

/// How many of a node's `threads` a search uses, if the node has this much memory for `work`. Its outcome is the same.
pub fn search_threads(threads: usize, work: u64) -> usize {
    threads.min((work / VECCHIA_THREADS_FRACTION / VECCHIA_THREAD) as usize).max(1)
}

/// The threads that work on a warm start, for a model with so many parameters.
fn vecchia_threads(threads: u64, parameters: usize) -> u64 {
    VECCHIA_THREAD * threads + VECCHIA_PARAMETER * (threads + 1) * parameters.saturating_sub(4) as u64
}

/// One errand of another node's search. Its rows came in one message, and take no more than a further thread.
pub fn errand(threads: usize, parameters: usize) -> u64 {
    VECCHIA_THREAD + vecchia_threads(threads as u64, parameters)
}

/// A [`check`], and the search for a starting point, which also orders and places the sites.
fn search(n: usize, options: &api::Optimize, threads: usize) -> u64 {
    let (terms, marks) = (searched_terms(options), &options.marks());
    let levels = match options.model().ok().filter(|model| model.effect_variance().is_some()) {
        Some(model) if model.has_indicators() => n,
        None if options.effects != Some(api::Effects::Automatic) => 0,
        _ => n.min(FEW_LEVELS),
    };
    // A row has nine knots for each slope.
    let knots = 9 * n * marks.slopes.len();
    let share_of_levels = (levels + knots).min(MAX_KNOTS) as f64 / FEW_LEVELS as f64;
    let (rows, threads) = (n as u64, threads.min(n.div_ceil(32)) as u64);
    let sums = VECCHIA_SUMS.min(rows * 8 * (terms as u64 + 1).pow(2));
    check(n, terms, marks)
        + 2 * SITE * rows
        + VECCHIA_ROW * rows.min(VECCHIA_ROWS)
        + sums
        + (VECCHIA_EFFECTS as f64 * share_of_levels.powi(2)) as u64
        + vecchia_threads(threads, options.model().map_or(0, |model| model.values().len()))
}

/// A fit's result as JSON, which has the covariance matrix of the mean's coefficients.
pub fn estimate(terms: usize) -> u64 {
    1536 + 24 * (terms as u64 + 1).pow(2)
}

fn new_sites(request: &Request) -> u64 {
    match request.places {
        Places::Stored { rows, .. } => rows as u64,
        _ => request.predict.as_ref().map_or(0, |columns| columns.rows() as u64),
    }
}
