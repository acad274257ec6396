//! `cholla fit`: has the cluster search for the maximum, and watches it do so.

use std::path::PathBuf;

use api::client::Client;
use api::{Code, Error, Fit, FitState, Meaning};
use covariance::Model;
use serde::Serialize;

use super::data::{ColumnOptions, Data};
use super::evaluation::MethodOptions;
use super::given::{Reading, SavedFit};
use super::invalid;
use super::model::{self, CovarianceOption, MeanOptions, settings};
use super::output::{self, Failure, Output, count};
use super::progress;
use super::session::{ClusterOptions, Interrupts, Keeping, Session};

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Options {
    /// The measurements: CSV, plain or gzipped, or Parquet; or a folder or a quoted glob of such files
    data: PathBuf,

    #[command(flatten)]
    covariance: CovarianceOption,

    /// Hold parameters fixed, as in smoothness=0.5,nugget=0
    #[arg(long, value_name = "NAME=VALUE,...", value_delimiter = ',')]
    fix: Vec<String>,

    /// Start the search here, or at what `cholla fit --json` printed. That file also gives the covariance, the transform,
    /// the mean and the columns, unless flags do [default: guessed from the data]
    #[arg(long, value_name = "NAME=VALUE,...|FILE", value_delimiter = ',')]
    start: Vec<String>,

    /// Give up after this many evaluations [default: 400]
    #[arg(long, value_name = "N")]
    max_evaluations: Option<u32>,

    #[command(flatten)]
    how: MethodOptions,

    // Only shortens the report: the errors once took 12 evaluations, and now take none. So it is off. Turn it
    // on if they are not wanted. See journal/decisions/scoring.md.
    /// Leave out the standard errors of the covariance parameters
    #[arg(long)]
    no_standard_errors: bool,

    /// What those standard errors are from [default: expected]
    #[arg(long, value_enum, conflicts_with = "no_standard_errors")]
    information: Option<api::Information>,

    /// Find profile likelihood intervals for these parameters, as in range,smoothness
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    intervals: Vec<String>,

    /// Their confidence level [default: 0.95]
    #[arg(long, requires = "intervals")]
    level: Option<f64>,

    /// Test a hypothesis by the likelihood ratio, as in smoothness=0.5
    #[arg(long, value_name = "NAME=VALUE,...", value_delimiter = ',')]
    test: Vec<String>,

    // Frees the terminal. Off, since it needs a cluster that outlives the command, and prints no result. Turn
    // it on for a long fit on a server. Nothing was measured. See journal/decisions/node.md for how a fit runs with no
    // client.
    /// Print the fit's id and leave it running on the server
    #[arg(long, conflicts_with = "nodes")]
    detach: bool,

    #[command(flatten)]
    columns: ColumnOptions,

    #[command(flatten)]
    mean: MeanOptions,

    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Options {
    /// If `--start` is a saved fit: fills in the flags that were not given, and returns its model and meaning.
    fn follow_saved_fit(&mut self) -> Result<Option<(Model, Meaning)>, Error> {
        let path = PathBuf::from(self.start.join(","));
        if self.start.is_empty() || self.start[0].contains('=') && !path.is_file() {
            return Ok(None);
        } else if !path.exists() {
            return Err(invalid(format!("`{}` is not NAME=NUMBER, nor a saved fit", path.display())));
        }
        let SavedFit { model, columns, terms, mean, meaning, .. } = SavedFit::read(&path)?.readable()?;
        self.start.clear();
        self.columns = self.columns.or(columns);
        self.covariance.covariance = self.covariance.covariance.take().or(api::covariance_of(&model));
        self.covariance.transform = self.covariance.transform.or(api::Transform::of(&model));
        self.mean = self.mean.or(terms, mean.as_ref());
        Ok(Some((model, meaning)))
    }
}

pub async fn run(mut options: Options, output: Output) -> Result<(), Failure> {
    let saved = options.follow_saved_fit()?;
    // A new fit has the levels of its own data.
    options.columns.nugget_levels.clear();
    let terms = options.mean.terms();
    let model = options.covariance.model()?;
    let data = Data::read(&options.data, &options.columns, &terms, &model)?;
    options.covariance.covariance = data.covariance(options.covariance.covariance.take());
    let model = options.covariance.model()?.with_kinds(data.marked.kinds());
    let model = model.and_then(|model| model.with_scale(&data.marks.scale)).map_err(invalid)?;
    let model = api::with_slopes(model, &data.marks.slopes, data.columns.knots)?;
    let fixed = settings(&options.fix)?;
    let meaning = data.meaning(&model);
    // What is fixed beside a saved fit may well have been copied from it.
    if let Some(mismatch) = saved.as_ref().and_then(|(_, saved)| saved.other_pollutants(&meaning))
        && ["variance", "nugget", "scale2", "nugget2"].iter().any(|name| fixed.get(name).is_some())
    {
        return Err(invalid(format!("{mismatch}; keep that in --value, or drop --start")).into());
    }
    // The new fit has its own centre, and the old angle is as good a start there as any.
    let uncentred = Meaning { centre: None, scale_centre: Vec::new(), ..meaning.clone() };
    let means_the_same = |name| saved.as_ref().is_some_and(|it| it.1.transfer([name], &uncentred).is_ok());
    let applies = |&(name, value): &(&str, f64)| match name {
        _ if fixed.get(name).is_some() => false,
        "shift" => model::check_shift(&data, Some(value)).is_ok(),
        _ if name == covariance::EFFECT_VARIANCE.name => data.effects() != Some(api::Effects::None),
        _ => model.index(name).is_ok(),
    };
    let start = match &saved {
        Some((saved, _)) => {
            let estimates = saved.names().zip(saved.values().iter().copied());
            estimates.filter(applies).filter(|it| means_the_same(it.0)).collect()
        }
        None => settings(&options.start)?,
    };
    let optimize = api::Optimize {
        covariance: options.covariance.covariance,
        transform: options.covariance.transform,
        start,
        fixed,
        max_evaluations: options.max_evaluations,
        precision: options.how.precision,
        method: options.how.method,
        product: options.how.product,
        tile: options.how.tile,
        mean: options.mean.mean(&data),
        standard_errors: !options.no_standard_errors,
        information: options.information,
        intervals: options.intervals,
        level: options.level,
        test: settings(&options.test)?,
        noise: data.marks.noise.clone(),
        replicate: data.marks.replicate.clone(),
        effects: data.effects(),
        nugget_by: data.marks.nugget_by.clone(),
        kinds: data.marked.kinds(),
        slopes: data.marks.slopes.clone(),
        knots: data.columns.knots,
        scale: data.marks.scale.clone(),
        scale_centre: data.columns.scale_centre.clone(),
        centre: data.marks.centre,
        name: options.data.file_name().map(|name| name.to_string_lossy().into()),
        data: Some(api::Opaque::of(&Reading {
            columns: data.columns.clone(),
            terms,
            dropped: data.rows.dropped(),
            dropped_runs: Some(data.rows.dropped_runs())
                .filter(|it| it.len() <= Reading::MOST_RUNS)
                .unwrap_or_default(),
            meaning,
        })?),
    };
    // A mistyped name should not wait for a cluster to start.
    let named = optimize.start.iter().chain(optimize.fixed.iter()).chain(optimize.test.iter());
    // Whether the sites have effects is for the cluster to decide.
    model.with_some(named.filter(|(name, _)| *name != covariance::EFFECT_VARIANCE.name)).map_err(invalid)?;
    for given in [&optimize.start, &optimize.fixed, &optimize.test] {
        model::check_shift(&data, given.get("shift"))?;
    }
    // The fit would say this too, but only at its end.
    if let Some(warning) = optimizer::unbounded(&data.dataset, &optimize) {
        output::note(format_args!("warning: {warning}"));
    }
    let mut interrupts = Interrupts::catch()?;
    let mut session = interrupts.guard(Session::open(&options.cluster, &data, Keeping::Everything)).await?;
    if options.detach && !session.is_remote() {
        return Err(invalid("--detach needs a cluster that stays up; pass --server URL").into());
    }
    let fit = session.open_fit(&mut interrupts, Some(optimize)).await?;
    if options.detach {
        output.result(&fit, |fit| fit.id.clone())?;
        return Ok(());
    }
    let id = &fit.id;
    output::note(format_args!("Fitting {}", count(session.dataset.n, "site")));
    if let Some(page) = session.page(id) {
        output::note(format_args!("Watch it at {page}"));
    }
    if session.is_remote() {
        output::note(format_args!("The fit goes on without you: `cholla fits follow {id}` returns to it"));
    }
    match session.attend(&mut interrupts, async |client| follow(client, id).await).await {
        Ok(mut fit) => {
            fit.error = fit.error.map(|error| data.rows.relocate(error));
            let range_unit = match data.dataset.is_geographic() {
                true => "km".into(),
                false => format!("units of {}", data.axis_names().join(", ")),
            };
            conclude(&Concluded { fit: &fit, range_unit: Some(range_unit) }, output)
        }
        Err(error) if session.is_remote() => Err(Failure::of(&fit, error)),
        Err(error) => Err(error.into()),
    }
}

/// Shows the progress of each evaluation, and each clear improvement, until the search is over.
pub async fn follow(client: &mut Client, id: &str) -> Result<Fit, Error> {
    let (mut bar, mut stage) = (progress::spinner("looking for a starting point"), None);
    let (mut fit, mut shown) = (client.await_fit(id, 0).await?, f64::NEG_INFINITY);
    loop {
        let (ended, is_evaluating) = (fit.ended, fit.ended < fit.evaluations);
        if fit.state != FitState::Running && !(fit.state == FitState::Open && is_evaluating) {
            return Ok(fit);
        }
        if let (Some(loglik), Some(parameters)) =
            (fit.loglik.filter(|loglik| *loglik > shown + 0.01), &fit.parameters)
        {
            let point = output::point(parameters);
            bar.suspend(|| output::note(format_args!("{ended:>4}  loglik {loglik:.3}  {point}")));
            shown = loglik;
        }
        if is_evaluating {
            if stage.is_none() {
                bar = progress::bar().with_elapsed(bar.elapsed());
            }
            if stage.replace(ended) != Some(ended) {
                progress::advance(&bar, 0.0);
                bar.set_prefix(format!("evaluation {}: ", ended + 1));
            }
            let evaluation = client.await_evaluation(id, ended, None).await?;
            progress::advance(&bar, evaluation.progress.unwrap_or(0.0));
            bar.set_message(progress::remark(&evaluation));
        } else if let Some(what) = &fit.waiting_for {
            bar.set_message(crate::terminal::printable(&format!("waiting for {what}")));
        }
        fit = if is_evaluating { client.fit(id).await? } else { client.await_fit(id, ended).await? };
    }
}

/// A fit that is over, with what only the command that read the data knows.
#[derive(Serialize)]
pub struct Concluded<'a> {
    #[serde(flatten)]
    pub fit: &'a Fit,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub range_unit: Option<String>,
}

/// Prints the estimates of a fit that is over, or says why it has none.
pub fn conclude(concluded: &Concluded, output: Output) -> Result<(), Failure> {
    let fit = concluded.fit;
    let parameters = match (fit.state, &fit.parameters) {
        (FitState::Done | FitState::Open, Some(parameters)) => parameters,
        (FitState::Cancelled, ..) => {
            return Err(Failure::of(fit, Error::new(Code::Cancelled, "the fit was cancelled")));
        }
        _ => {
            let empty = || Error::new(Code::NotFound, "the fit has no saved evaluation");
            return Err(Failure::of(fit, fit.error.clone().unwrap_or_else(empty)));
        }
    };
    output.result(concluded, |_| {
        let api::Inference { mean, coefficients, uncertainty, aic, .. } = &fit.inference;
        let mut rows: Vec<_> = coefficients.iter().flat_map(model::rows).collect();
        rows.extend(parameters.iter().map(|(name, value)| model::row(name, value, uncertainty.as_ref())));
        let kind = if mean.as_ref().is_some_and(|mean| mean.reml) { " (REML)" } else { "" };
        rows.extend(
            fit.loglik
                .map(|loglik| [format!("  log-likelihood{kind}"), format!("{loglik:.4}"), String::new()]),
        );
        rows.extend(aic.map(|aic| ["  AIC".into(), format!("{aic:.2}"), String::new()]));
        let verdict = match fit.converged {
            Some(true) => "Converged after",
            Some(false) => "Not converged after",
            None => "The best of",
        };
        let estimates = output::table(rows);
        let unit = concluded
            .range_unit
            .as_ref()
            .map(|unit| format!("\n\nThe range is in {unit}."))
            .unwrap_or_default();
        let centre = fit.centre.map(<[f64; 2]>::from).map_or(String::new(), |[lon, lat]| {
            format!("\n\nThe angle is from east at the centre: longitude {lon}, latitude {lat}.")
        });
        let terms = fit.scale.iter().zip(&fit.scale_centre).map(|(term, at)| format!("{term} is {}", output::figure(*at)));
        let spread = match Vec::from_iter(terms).join(", ") {
            none if none.is_empty() => none,
            all => format!("\n\nThe variances hold where {}.", crate::terminal::printable(&all)),
        };
        let scale = fit.transform.map_or("", |api::Transform::Log| {
            "\n\nThe coefficients and the variances are those of log(value + shift). The log-likelihood is that of the values."
        });
        let reading = fit.data.as_ref().and_then(|data| data.read::<Reading>().ok());
        let owners = reading.iter().flat_map(|it| [it.columns.remark_on_nuggets(), it.columns.remark_on_slopes()]).flatten();
        let owners = String::from_iter(owners.map(|it| format!("\n\n{}", crate::terminal::printable(&it))));
        format!(
            "{verdict} {}:\n\n{estimates}{scale}{unit}{centre}{spread}{owners}{}",
            count(fit.evaluations, "evaluation"),
            remarks(&fit.inference)
        )
    })?;
    for warning in &fit.warnings {
        output::note(format_args!("warning: {warning}"));
    }
    Ok(())
}

/// The paragraphs under the estimates.
fn remarks(inference: &api::Inference) -> String {
    let mut text = String::from_iter(
        inference.notes.iter().map(|note| format!("\n\n{}", crate::terminal::printable(note))),
    );
    if let Some(information) = inference.information {
        let which = if information == api::Information::Observed { "observed" } else { "expected (Fisher)" };
        text += &format!("\n\nThe covariance's standard errors are from the {which} information.");
    }
    if let Some(first) = inference.intervals.first() {
        let end = |end: Option<f64>| end.map_or("-".into(), output::figure);
        let rows =
            inference.intervals.iter().map(|it| [format!("  {}", it.name), end(it.lower), end(it.upper)]);
        let percent = (1e4 * first.level).round() / 1e2;
        text += &format!("\n\n{percent}% profile likelihood intervals:\n\n{}", output::table(rows));
    }
    if let Some(test) = &inference.test {
        let api::RatioTest { statistic, p_value, .. } = test;
        let (hypothesis, degrees) =
            (output::point(&test.hypothesis), count(test.degrees_of_freedom, "degree"));
        let relation = if test.conservative { "<=" } else { "=" };
        text += &format!(
            "\n\nLikelihood-ratio test of {hypothesis}: statistic {statistic:.2} on {degrees} of freedom, \
             p {relation} {p_value:.2e}"
        );
        if test.mixture {
            text += "\nA tested value is at an end of its domain, so p is the mean of that tail and the one with a \
                     degree fewer.";
        }
        if test.conservative {
            text += "\nThe statistic has no simple distribution here, so the test is conservative.";
        }
    }
    text
}
