//! Checks a request for an evaluation, and makes its first attempt.

use std::sync::Arc;

use api::{Mean, NewEvaluation};
use covariance::Model;
use geometry::{Census, Columns, Marks, TIME};
use likelihood::{
    Attempt, CentralInterval, Draws, MAX_NEW_SITES, Method, Mode, Places, Product, Regions, Request,
    Summaries,
};
use optimizer::{DEFAULT_LEVEL, chi_squared};

use super::memory::sizes;

/// The longest side of a tile. In double precision it then has 128 MiB.
const LARGEST_TILE: usize = 4096;
/// Bounds the bookkeeping that a request can cause by asking for tiny tiles.
const MOST_TILES_ACROSS: usize = 4096;
/// Bounds a batch's tile to about 128 MiB.
const MOST_DRAWS: usize = 10_000;

pub fn check_tile(tile: Option<usize>, n: usize) -> Result<(), api::Error> {
    let least = n.div_ceil(MOST_TILES_ACROSS).max(1);
    if tile.is_none_or(|tile| (least..=LARGEST_TILE).contains(&tile)) {
        return Ok(());
    }
    let message = format!("tile must be between {least} and {LARGEST_TILE} for {n} sites, or left out");
    Err(api::invalid(message))
}

pub fn census(dataset: &ledger::Dataset) -> Census {
    Census { rows: dataset.n, repeats: dataset.repeats, checks_labels: dataset.checks_labels }
}

/// Checks a request, with the new sites that it listed. Also returns the size of any file of results.
pub fn first_attempt(
    request @ &NewEvaluation { precision, method, tile, nodes, trace, ref mean, .. }: &NewEvaluation,
    predict: Option<api::NewSites>,
    census @ Census { rows: n, .. }: Census,
    predict_at: Option<&ledger::Dataset>,
) -> Result<(Attempt, Option<u64>), api::Error> {
    let model = request.model()?;
    check_tile(tile, n)?;
    if nodes == Some(0) {
        return Err(api::invalid("nodes must be at least 1, or left out"));
    }
    let (precision, method) = (Mode::from(precision), method.map(Method::from));
    let (restricted, mean) = (mean.as_ref().is_some_and(|mean| mean.reml), Mean::model(mean.as_ref()));
    mean.validate(n).map_err(api::invalid)?;
    let mut marks = request.marks();
    marks.checks_labels = census.checks_labels
        && (marks.replicate.is_some() || marks.effects.is_some() || marks.nugget_by.is_some());
    let regions = request.regions.clone().map(Regions::from);
    let predict =
        predict.map(|columns| check_new_sites(columns, &mean, &marks, regions.as_ref())).transpose()?;
    let places = match (&predict, predict_at, [request.leave_one_out, request.leave_sites_out]) {
        (_, None, [false, false]) => Places::Listed,
        (None, Some(sites), [false, false]) => Places::Stored { dataset: sites.id, rows: sites.n },
        (None, None, [true, false]) => Places::LeftOut,
        (None, None, [false, true]) => Places::SitesLeftOut,
        _ => {
            return Err(api::invalid(
                "give only one of `predict`, `predict_at`, `leave_one_out` and `leave_sites_out`",
            ));
        }
    };
    let new_sites = predict_at.map(|sites| sites.n).or(predict.as_ref().map(|sites| sites.rows()));
    let count =
        if regions.is_some() { draws_for_regions(request, new_sites)? } else { request.draws.unwrap_or(0) };
    let draws = Draws { count, seed: request.seed.unwrap_or(0) };
    check_draws(draws, new_sites)?;
    let product = request.product.map(Product::from);
    let gradient = request.gradient.as_ref().map_or(Ok(Vec::new()), |by| by.places(&model))?;
    let rows = new_sites.unwrap_or(n);
    let summaries = summaries(request, &model, predict.is_some() || places != Places::Listed)?;
    let further = if regions.is_some() {
        Regions::MOST_COLUMNS
    } else {
        summaries.count(&model) + draws.count + usize::from(request.screen.is_some())
    };
    let result_bytes = (places != Places::Listed || draws.count > 0).then(|| sizes::map_file(rows, further));
    let first = Attempt::first_on(
        Request {
            model,
            marks,
            map_only: request.map_only,
            forgoes_effects: request.effects == Some(api::Effects::None),
            precision,
            method,
            product,
            tile,
            trace,
            mean,
            restricted,
            predict,
            places,
            draws,
            summaries,
            screen: request.screen,
            regions,
            gradient,
        },
        census,
    );
    Ok((first, result_bytes))
}

/// What a request wants to know of each prediction, if it `predicts` at all.
fn summaries(request: &NewEvaluation, model: &Model, predicts: bool) -> Result<Summaries, api::Error> {
    let &NewEvaluation { interval, level, limit, .. } = request;
    let is_left_out = request.leave_one_out || request.leave_sites_out;
    let refusal = match level {
        _ if !predicts && (interval.is_some() || limit.is_some()) => {
            Some("`interval` and `limit` need a prediction; give `predict`, `predict_at` or `leave_one_out`")
        }
        _ if is_left_out && interval == Some(api::IntervalOf::Field) => {
            Some("`leave_one_out` predicts measurements, so its `interval` must be `measurement`")
        }
        _ if !is_left_out && model.kinds() > 1 && interval == Some(api::IntervalOf::Measurement) => {
            Some("with several nuggets a new measurement has no one interval; ask for that of the `field`")
        }
        _ if request.screen.is_some() && model.has_scale() => Some(
            "`screen` does not go with `scale`; screen under a model without one, or go by the outliers of this one",
        ),
        _ if request.screen.is_some() && !request.leave_one_out => {
            Some("`screen` needs `leave_one_out`, and so no folds")
        }
        _ if request.screen.is_some()
            && !matches!(request.gradient, None | Some(api::GradientBy::All(false))) =>
        {
            Some("`screen` changes the values, so it has no `gradient`; ask for that apart")
        }
        _ if request.screen.is_some_and(|limit| limit < 2.0) => {
            Some("`screen` is in standard errors, and must be at least 2")
        }
        Some(_) if interval.is_none() => Some("`level` is that of an `interval`; give one, or drop it"),
        Some(level) if !(0.0 < level && level < 1.0) => Some("`level` must lie between 0 and 1, like 0.95"),
        _ => None,
    };
    let interval = |of| CentralInterval {
        half_width: chi_squared::quantile(level.unwrap_or(DEFAULT_LEVEL)).sqrt(),
        noise: if of == api::IntervalOf::Measurement && !is_left_out { model.nugget() } else { 0.0 },
    };
    refusal.map_or_else(
        || Ok(Summaries { interval: request.interval.map(interval), limit }),
        |why| Err(api::invalid(why)),
    )
}

/// Checks a request that has `regions`, and chooses how many draws it makes.
fn draws_for_regions(request: &NewEvaluation, new_sites: Option<usize>) -> Result<usize, api::Error> {
    let percentile = request.regions.as_ref().and_then(|regions| regions.percentile);
    Err(api::invalid(match new_sites {
        None => "`regions` needs new sites, in `predict` or `predict_at`",
        _ if request.interval.is_some() => "regions get standard errors, and no `interval`; drop that",
        _ if request.draws.is_some_and(|count| count < 2) => "`regions` needs at least 2 draws",
        _ if percentile.is_some_and(|it| !(0.0..=100.0).contains(&it)) => {
            "`percentile` must be from 0 to 100"
        }
        Some(sites) => {
            return Ok(request.draws.unwrap_or(Regions::draws_at(sites)));
        }
    }))
}

fn check_draws(Draws { count, .. }: Draws, new_sites: Option<usize>) -> Result<(), api::Error> {
    match new_sites.map(|sites| (sites, MOST_DRAWS.min(Regions::MOST_DRAWN / sites))) {
        None if count > 0 => Err(api::invalid("`draws` needs new sites, in `predict` or `predict_at`")),
        Some((sites, most)) if count > most => Err(api::invalid(format!(
            "one evaluation makes at most {most} draws at {sites} sites; ask for fewer, and again with another seed"
        ))),
        _ => Ok(()),
    }
}

/// Drops the columns that can be of no use. What is missing shows when the dataset is read.
fn check_new_sites(
    columns: api::NewSites,
    mean: &covariance::Mean,
    marks: &Marks,
    regions: Option<&Regions>,
) -> Result<Arc<Columns>, api::Error> {
    let is_used = |name: &String| {
        ["x", "y", "z", "lon", "lat", TIME].contains(&&**name)
            || marks
                .replicate
                .iter()
                .chain(&marks.effects)
                .chain(&marks.nugget_by)
                .any(|labels| labels == name)
            || mean.covariates.contains(name)
            || marks.slopes.contains(name)
            || marks.scale.contains(name)
            || regions.is_some_and(|it| it.columns().any(|column| column == name))
    };
    let mut columns = Columns(columns);
    columns.0.retain(|name, _| is_used(name));
    let checked = regions.map_or(Ok(()), |regions| columns.check_long_labels(&regions.column, None));
    checked.map_err(|error| api::invalid(format!("in `predict`: {error}")))?;
    if (1..=MAX_NEW_SITES).contains(&columns.rows()) {
        return Ok(Arc::new(columns));
    }
    let message = format!(
        "`predict` must have the coordinates of 1 to {MAX_NEW_SITES} sites; upload more as a dataset, for `predict_at`"
    );
    Err(api::invalid(message))
}
