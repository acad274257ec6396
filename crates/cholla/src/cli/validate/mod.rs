//! `cholla validate`: how well a model predicts measurements that it has not seen. Its parameters stay as given.

mod folds;
mod sheet;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;

use api::client::Client;
use api::{Error, Estimates, Parameters, Scores};
use covariance::{Marginal, Model};
use geometry::Columns;
use itertools::Itertools;
use optimizer::coverage::Coverage;
use optimizer::scores::{Held, MOST_GROUPS, Tally};
use serde::Serialize;

use self::folds::Folds;
use super::data::{Data, Rows};
use super::destination::{Destination, Format, csv_header};
use super::given::{Given, GivenOptions};
use super::output::{self, Failure, Output, count, figure};
use super::picture::Ground;
use super::predict::request::{self, Predictor};
use super::session::{ClusterOptions, Interrupts, Keeping, Session};
use super::{invalid, normal};

/// How many of the rows that disagree most are listed.
const OUTLIERS: usize = 10;
/// The group of the rows that have no label.
const UNLABELLED: &str = "(missing)";

#[derive(clap::Args)]
#[group(skip)]
#[command(allow_negative_numbers = true)]
pub struct Options {
    #[command(flatten)]
    given: GivenOptions,

    #[command(flatten, next_help_heading = "The validation")]
    folds: folds::Options,

    /// The probability of the intervals that are scored
    #[arg(long, default_value_t = 0.95, value_parser = normal::level)]
    level: f64,

    /// Also score the rows of each level of this column by themselves
    #[arg(long, value_name = "COLUMN")]
    by: Option<String>,

    /// Flag faulty sensors: rows that are Z standard errors off, and stretches of one site's rows [default: 4]
    #[arg(long, value_name = "Z", num_args = 0..=1, require_equals = true, default_missing_value = "4")]
    #[arg(conflicts_with_all = ["folds", "group", "blocks"])]
    screen: Option<f64>,

    /// Write each row's value, prediction, variance and standardized residual as CSV
    #[arg(long, short, alias = "output", value_name = "FILE")]
    out: Option<PathBuf>,

    /// Draw a map of the residuals, their QQ plot and the variogram as a PNG image
    #[arg(long, value_name = "FILE")]
    sheet: Option<PathBuf>,

    #[command(flatten)]
    how: request::Options,

    #[command(flatten)]
    cluster: ClusterOptions,
}

/// What `--json` prints.
#[derive(Serialize)]
struct Summary {
    #[serde(skip_serializing_if = "Option::is_none")]
    covariance: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transform: Option<api::Transform>,
    parameters: Parameters,
    /// Where sites repeat: the scores when each row is predicted from the other sites alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    by_site: Option<Scores>,
    scheme: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    folds: Option<usize>,
    #[serde(flatten)]
    scores: Scores,
    /// Rows that alone, or with their fold, determine a coefficient of the mean.
    unscored: usize,
    mean_error_bound: f64,
    variance_error_bound: f64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
    /// After a screening: the rows that it has flagged, as the user's file numbers them from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    flagged: Option<Vec<usize>>,
    /// The largest standardized residuals first.
    outliers: Vec<Outlier>,
}

#[derive(Serialize)]
struct Outlier {
    /// In the user's file, from 1.
    row: usize,
    site: BTreeMap<String, f64>,
    value: f64,
    mean: f64,
    z: f64,
}

/// Every row's prediction.
struct Outcome {
    rows: Vec<Held>,
    /// The same with whole sites left out, if sites repeat.
    by_site: Option<Vec<Held>>,
    /// After a screening: the length of the fault that each row is in, or 0.
    flagged: Option<Vec<f64>>,
    /// On the errors of a mean and of a variance.
    bounds: [f64; 2],
    warnings: Vec<String>,
    /// Of the last evaluation that had all the terms, if any had.
    coefficients: Option<Estimates>,
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    options.given.keep_apart(&[&options.out, &options.sheet], &[])?;
    let (out, sheet) =
        (Destination::of(&options.out, Format::Csv)?, Destination::of(&options.sheet, Format::Png)?);
    if options.screen.is_some_and(|limit| !limit.is_finite()) {
        return Err(invalid("--screen takes a number of standard errors, such as 4").into());
    }
    let Given { data, model, mean, warnings } = options.given.load()?;
    let (folds, table) = (options.folds.deal(&data)?, data.table()?);
    let groups = options.by.as_ref().map(|column| groups(&data, column)).transpose()?;

    let mut interrupts = Interrupts::catch()?;
    let mut session = interrupts.guard(Session::open(&options.cluster, &data, Keeping::Nothing)).await?;
    // A fold may hold all the rows of a replicate.
    let new_replicates = folds.is_some() && data.marks.replicate.is_some();
    let request = api::NewEvaluation {
        new_replicates,
        screen: options.screen,
        unordered_replicates: options.screen.is_some() && data.has_unordered_replicates(),
        ..options.how.request(&model, &data, mean)
    };
    let mut predictor = Predictor::new(request, session.dataset.id.clone());
    let work = async |client: &mut _| match &folds {
        None => leave_one_out(client, &mut predictor, (&data, &model)).await,
        Some(folds) => hold_out(client, &mut predictor, (&data, &table, &model), folds).await,
    };
    let outcome = session.attend(&mut interrupts, work).await;
    predictor.finish();
    session.tidy(&outcome).await;
    let mut outcome = outcome?;
    outcome.warnings.extend(warnings);

    let coordinates = Vec::from_iter(data.dataset.axes().iter().map(|axis| &*table.0[axis]));
    let summary = summarize(
        &outcome,
        (&data, &coordinates, &model),
        (folds.as_ref(), groups.as_deref()),
        options.level,
    )?;
    let mut written = Ok(());
    if let Some(out) = out {
        written = out.write(|file| {
            write_csv(file, (&data, &coordinates), (&outcome, &summary.scores), folds.as_ref())
        });
    }
    if let Some(sheet) = sheet {
        let ground =
            Ground::new([coordinates[0], coordinates[1]], &data.dataset.axes(), &data.axis_names(), None);
        let (anomalies, longest) = (
            anomalies((&data, &table), &model, outcome.coefficients.as_ref()),
            data.dataset.sites().diameter() / 2.0,
        );
        let variogram = sheet::variogram(&model, &data.marked, &anomalies, longest).map_err(invalid)?;
        written = written.and(sheet.write(|file| sheet::draw(file, &ground, &outcome.rows, &variogram)));
    }
    output.result_after(written, &summary, readable)?;
    Ok(())
}

/// Each row's label in this column.
fn groups(data: &Data, column: &str) -> Result<Vec<String>, Error> {
    let labels = data.rows.labels(column, table::Use::Factor)?;
    if labels.iter().unique().nth(MOST_GROUPS).is_some() {
        return Err(Tally::too_many_groups());
    }
    Ok(labels.into_iter().map(|label| label.unwrap_or_else(|| UNLABELLED.into())).collect())
}

async fn leave_one_out(
    client: &mut Client,
    predictor: &mut Predictor,
    (data, model): (&Data, &Model),
) -> Result<Outcome, Error> {
    let (found, coefficients) = predictor.leave_one_out(client).await?;
    let held = |found: &_| Held::all(data.dataset.values().iter().copied(), found, model);
    let mut outcome = Outcome {
        rows: held(&found),
        by_site: None,
        flagged: found.others.into_iter().find(|column| column.0 == "flagged").map(|column| column.1),
        bounds: [found.mean_error_bound, found.variance_error_bound],
        warnings: found.warnings,
        coefficients,
    };
    if found.sites_repeat {
        match predictor.leave_sites_out(client).await {
            Ok((found, _)) => {
                outcome.by_site = Some(held(&found));
                outcome.warnings.extend(found.warnings);
            }
            // That takes more memory, and its lack should not cost the scores that are in hand.
            Err(error) if error.code == api::Code::TooLarge => {
                outcome.warnings.push(format!("whole sites could not be left out: {}", error.message));
                output::note(format_args!("warning: {}", outcome.warnings[outcome.warnings.len() - 1]));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(outcome)
}

/// One evaluation for each fold, on the rows of all the others.
async fn hold_out(
    client: &mut Client,
    predictor: &mut Predictor,
    (data, table, model): (&Data, &Columns, &Model),
    folds: &Folds,
) -> Result<Outcome, Error> {
    let (values, unknown) =
        (data.dataset.values(), Marginal { location: 0.0, spread: f64::INFINITY, shift: None });
    let rows = values.iter().map(|&value| Held { value, predicted: unknown }).collect();
    let mut outcome = Outcome {
        rows,
        by_site: None,
        flagged: None,
        bounds: [0.0; 2],
        warnings: Vec::new(),
        coefficients: None,
    };
    let whole = predictor.mean().clone();
    for fold in 0..folds.count {
        let (held, kept): (Vec<_>, Vec<_>) =
            (0..folds.of_row.len()).partition(|&row| folds.of_row[row] == fold);
        let select = |rows: &[usize]| {
            let column = |column: &Vec<f64>| rows.iter().map(|&row| column[row]).collect();
            Columns(table.0.iter().map(|(name, numbers)| (name.clone(), column(numbers))).collect())
        };
        let in_fold = |error: Error| {
            let error = Rows::renumber(error, |place| kept[place] + 1);
            Error { message: format!("in fold {}: {}", fold + 1, error.message), ..error }
        };
        let mut mean = whole.clone();
        let unknown = mean.as_mut().map_or(Vec::new(), |mean| folds.narrow(fold, mean, table));
        *predictor.mean() = mean;
        predictor.part = (fold, folds.count);
        predictor.replace_data(client, &select(&kept)).await.map_err(in_fold)?;
        let (found, coefficients) = predictor.at(client, &select(&held)).await.map_err(in_fold)?;
        let fields = Held::all(held.iter().map(|&row| values[row]), &found, model);
        for (nth, (&row, field)) in held.iter().zip(fields).enumerate() {
            let nugget = model.nugget_of(&data.marked, row) * found.scale.get(nth).map_or(1.0, |it| it * it);
            outcome.rows[row].predicted = field.predicted.with_noise(nugget + known_noise(data, row));
        }
        let [of_mean, of_variance] = outcome.bounds;
        outcome.bounds = [of_mean.max(found.mean_error_bound), of_variance.max(found.variance_error_bound)];
        outcome.warnings.extend(found.warnings);
        if unknown.is_empty() || outcome.coefficients.is_none() {
            outcome.coefficients = coefficients;
        }
        unknown.into_iter().for_each(|row| outcome.rows[row].predicted.spread = f64::INFINITY);
    }
    Ok(outcome)
}

/// The values, on the model's scale, less the terms of their fitted mean. They are divided by the model's scale, but for
/// any local term of that.
fn anomalies((data, table): (&Data, &Columns), model: &Model, coefficients: Option<&Estimates>) -> Vec<f64> {
    let mut anomalies = Vec::from_iter(table.0["value"].iter().map(|&value| model.to_gaussian(value)));
    for (name, estimate) in coefficients.iter().flat_map(|it| it.names.iter().zip(&it.estimates)) {
        let terms = table.0.get(name).into_iter().flatten().chain(std::iter::repeat(&1.0));
        anomalies.iter_mut().zip(terms).for_each(|(anomaly, term)| *anomaly -= estimate * term);
    }
    let (scale, terms) = (model.scale(), data.marked.sites().scale_terms());
    anomalies.iter_mut().enumerate().for_each(|(row, it)| *it *= scale.at(terms, row, -1.0));
    anomalies
}

fn known_noise(data: &Data, row: usize) -> f64 {
    data.marked.sites().noise().map_or(0.0, |all| all[row])
}

/// Nothing unless the `scores` have left out any such rows.
fn is_set_aside(data: &Data, scores: &Scores, row: usize) -> Option<bool> {
    scores.set_aside.map(|aside| known_noise(data, row) >= aside.least_noise)
}

fn summarize(
    &Outcome {
        ref rows,
        ref by_site,
        ref flagged,
        ref warnings,
        bounds: [mean_error_bound, variance_error_bound],
        ..
    }: &Outcome,
    (data, coordinates, model): (&Data, &[&[f64]], &Model),
    (folds, groups): (Option<&Folds>, Option<&[String]>),
    level: f64,
) -> Result<Summary, Error> {
    // The units of two pollutants differ, so only the first is scored. Its rows come first.
    let count = (0..rows.len())
        .take_while(|&row| data.pollutants().is_empty() || data.marked.kind(row, 2) == 0)
        .count();
    let (rows, by_site) = (&rows[..count], by_site.as_ref().map(|it| &it[..count]));
    data.pollutants().first().inspect(|name| output::note(format_args!("The scores are those of `{name}`")));
    let score = |rows: &[Held]| {
        let mut tally = Tally::new(level);
        rows.iter().enumerate().for_each(|(row, &held)| tally.add(held, known_noise(data, row)));
        let all = tally.scores();
        let mut coverage = Coverage::default();
        for (row, &held) in rows.iter().enumerate().filter(|it| is_set_aside(data, &all, it.0) != Some(true))
        {
            groups.map_or(Ok(()), |labels| tally.add_to_group(held, &labels[row]))?;
            let group = folds.and_then(|folds| Some(folds.groups.as_ref()?[row]));
            tally
                .covers(held)
                .inspect(|&it| coverage.add([0, 1].map(|axis| coordinates[axis][row]), group, it, held.z()));
        }
        Ok::<_, Error>((tally.scores(), coverage))
    };
    let (scores, coverage) = score(rows)?;
    let uneven = coverage.warning(level);
    uneven.iter().for_each(|warning| output::note(format_args!("warning: {warning}")));
    if scores.sites == 0 {
        return Err(invalid("no row can be predicted from the others; use more rows, or fewer covariates"));
    }
    let outlier = |(index, held): (usize, &Held)| Outlier {
        row: data.rows.number(index),
        site: data.axis_names().into_iter().zip(coordinates.iter().map(|axis| axis[index])).collect(),
        value: held.value,
        mean: held.predicted.mean(),
        z: held.z(),
    };
    let scored = rows
        .iter()
        .enumerate()
        .filter(|&(row, held)| held.is_predicted() && is_set_aside(data, &scores, row) != Some(true));
    Ok(Summary {
        covariance: api::covariance_of(model),
        transform: api::Transform::of(model),
        parameters: model.into(),
        by_site: by_site.map(score).transpose()?.map(|it| it.0).filter(|scores| scores.sites > 0),
        scheme: folds.map_or("leave_one_out", |folds| folds.scheme),
        folds: folds.map(|folds| folds.count),
        unscored: rows.len() - scores.sites - scores.set_aside.map_or(0, |it| it.rows),
        scores: scores.clone(),
        mean_error_bound,
        variance_error_bound,
        warnings: warnings.iter().cloned().chain(uneven).collect(),
        flagged: flagged.as_ref().map(|all| {
            all.iter().positions(|&it| it > 0.0).map(|row| data.rows.number(row)).sorted().dedup().collect()
        }),
        outliers: scored
            .k_largest_by(OUTLIERS, |a, b| a.1.z().abs().total_cmp(&b.1.z().abs()))
            .map(outlier)
            .collect(),
    })
}

/// The scores of some of `all` the rows, under a `title`.
fn paragraph(mut title: String, scores: &Scores, all: usize) -> String {
    let (unscored, percent) = (all - scores.sites, 100.0 * scores.level);
    if unscored > 0 {
        title += &format!("; the others cannot predict {unscored} more");
    }
    if let Some(aside) = scores.set_aside {
        title += &format!("; a huge known noise sets aside {} more", aside.rows);
    }
    let table = output::table([
        ["RMSE".into(), figure(scores.rmse)],
        ["MAE".into(), figure(scores.mae)],
        ["CRPS".into(), figure(scores.crps)],
        ["interval score".into(), figure(scores.interval_score)],
        [
            "coverage".into(),
            format!("{:.1}% of the {percent:.3}% intervals", 100.0 * scores.coverage).replace(".000", ""),
        ],
        ["mean squared z".into(), format!("{:.3} (1 if the variances are right)", scores.mean_squared_z)],
    ]);
    format!("{title}\n{table}\n\n{}", by_group(scores))
}

/// A table of the scores of each group, if there are any.
fn by_group(scores: &Scores) -> String {
    let row = |(label, it): (&String, &api::GroupScores)| {
        let [rmse, crps, interval] = [it.rmse, it.crps, it.interval_score].map(figure);
        let [coverage, squared_z] =
            [format!("{:.1}%", 100.0 * it.coverage), format!("{:.3}", it.mean_squared_z)];
        [label.clone(), it.n.to_string(), rmse, crps, interval, coverage, squared_z]
    };
    let groups = scores.by.iter().sorted_by(|a, b| geometry::compare_kinds(a.0, b.0));
    let titles = ["level", "rows", "RMSE", "CRPS", "interval score", "coverage", "mean squared z"];
    if scores.by.is_empty() {
        String::new()
    } else {
        format!("{}\n\n", output::titled(titles, groups.map(row)))
    }
}

fn readable(Summary { scores, by_site, folds, unscored, flagged, outliers, .. }: &Summary) -> String {
    let (rows, all) = (|scores: &Scores| count(scores.sites as u64, "row"), scores.sites + unscored);
    let by_site = by_site.iter().map(|it| {
        paragraph(format!("Left out each whole site, as for a map, and predicted {}", rows(it)), it, all)
    });
    let title = folds.map_or(format!("Left out each of {}", rows(scores)), |folds| {
        format!("Held out {} in {folds} folds", rows(scores))
    });
    let scores = by_site.chain([paragraph(title, scores, all)]).join("");
    let row = |it: &Outlier| {
        let site = it.site.iter().map(|(name, &number)| format!("{name} {}", figure(number))).join(", ");
        [it.row.to_string(), site, figure(it.value), figure(it.mean), format!("{:.1}", it.z)]
    };
    let outliers = output::titled(["row", "site", "value", "predicted", "z"], outliers.iter().map(row));
    let flagged = flagged.as_ref().map_or(String::new(), |all| {
        format!("Flagged {}, which are scored too; --out marks them.\n\n", count(all.len() as u64, "row"))
    });
    format!("{scores}{flagged}The rows that disagree most with the others:\n{outliers}")
}

fn write_csv(
    file: impl Write,
    (data, coordinates): (&Data, &[&[f64]]),
    (Outcome { rows, flagged, .. }, scores): (&Outcome, &Scores),
    folds: Option<&Folds>,
) -> io::Result<()> {
    let mut file = csv::Writer::from_writer(file);
    let results = ["row", "value", "mean", "variance", "z"].into_iter().chain(folds.map(|_| "fold"));
    let results =
        results.chain(flagged.as_ref().map(|_| "flagged")).chain(scores.set_aside.map(|_| "set_aside"));
    let mut header = csv_header(&data.axis_names(), &Vec::from_iter(results), []);
    // The row comes before the coordinates.
    header[..=coordinates.len()].rotate_right(1);
    file.write_record(header)?;
    for (index, held) in rows.iter().enumerate() {
        let site = Vec::from_iter(coordinates.iter().map(|axis| axis[index]));
        let (mean, z) =
            (held.is_predicted().then(|| held.predicted.mean()), held.is_predicted().then(|| held.z()));
        let fold = Vec::from_iter(folds.map(|folds| folds.of_row[index] + 1));
        file.serialize((
            data.rows.number(index),
            site,
            held.value,
            mean,
            held.predicted.variance(),
            z,
            fold,
            Vec::from_iter(flagged.as_ref().map(|all| all[index] as usize)),
            Vec::from_iter(is_set_aside(data, scores, index).map(u8::from)),
        ))?;
    }
    file.flush()
}
