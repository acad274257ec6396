//! `cholla predict`: kriging at new sites, as one evaluation.

mod geotiff;
mod lattice;
mod period;
mod places;
mod polygons;
mod regions;
pub mod request;
mod spacing;

use std::io::{self, Write};
use std::path::PathBuf;

use api::{Error, NewEvaluation, Parameters, Prediction};
use serde::Serialize;

use self::geotiff::Raster;
use self::period::Period;
use self::places::Places;
use self::polygons::Polygons;
use self::regions::{Region, Regions};
use self::request::Predictor;
use super::destination::{Destination, Format, csv_header, rescue};
use super::given::{Given, GivenOptions};
use super::output::{self, Failure, Output, count, figure};
use super::picture::{self, Ground, Map};
use super::session::{ClusterOptions, Interrupts, Keeping, Session};
use super::{invalid, normal};

#[derive(clap::Args)]
#[group(skip)]
#[command(allow_negative_numbers = true, group = clap::ArgGroup::new("means").multiple(true))]
pub struct Options {
    #[command(flatten)]
    given: GivenOptions,

    #[command(flatten, next_help_heading = "The prediction")]
    places: places::Options,

    #[command(flatten)]
    period: period::Options,

    /// Write the coordinates, mean and variance as CSV, or as a GeoTIFF if it ends in .tif [default: standard output, without --map, --regions or --json]
    #[arg(long, short, alias = "output", value_name = "FILE")]
    out: Option<PathBuf>,

    /// The system of projected coordinates, east first and in its own unit, for the GeoTIFF
    #[arg(long, value_name = "EPSG:CODE", value_parser = geotiff::system, requires = "out")]
    crs: Option<u16>,

    /// Draw the mean and its standard error as a PNG image
    #[arg(long, value_name = "FILE")]
    map: Option<PathBuf>,

    /// Add the columns lower and upper
    #[arg(long, value_enum, value_name = "FOR")]
    interval: Option<api::IntervalOf>,

    /// The probability of that interval
    #[arg(long, default_value_t = 0.95, value_parser = normal::level, requires = "interval")]
    level: f64,

    /// Add the column exceedance: the chance that the field is above this, which is in the value's units
    #[arg(long, value_name = "VALUE", value_parser = finite)]
    limit: Option<f64>,

    /// Add the columns draw1 to drawK: joint draws of the field, given the data
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u16).range(1..))]
    draws: Option<u16>,

    /// The same seed gives the same draws [default: a random one]
    #[arg(long)]
    seed: Option<u64>,

    /// Copy these columns of the new sites
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', conflicts_with = "grid")]
    keep: Vec<String>,

    /// Average the field over the new sites that agree in this column; standard errors are from 200 draws, or --draws
    #[arg(long, value_name = "COLUMN", group = "means")]
    regions: Option<String>,

    /// A GeoJSON file in the data's coordinates. A grid keeps to its polygons, and --regions names their property
    #[arg(long, value_name = "FILE")]
    polygons: Option<PathBuf>,

    /// Weigh those sites by this column: their population, say
    #[arg(long, value_name = "COLUMN", requires = "regions", conflicts_with = "grid")]
    weights: Option<String>,

    /// Also predict this weighted percentile of each region's or period's values: 90.4 is the 36th highest of 365 days
    #[arg(long, value_name = "P", value_parser = percent, requires = "means")]
    percentile: Option<f64>,

    /// Write the regions as CSV. Without --out or --map, the sites' own rows then stay on the cluster
    #[arg(long, value_name = "FILE", requires = "regions")]
    regions_out: Option<PathBuf>,

    #[command(flatten)]
    how: request::Options,

    #[command(flatten)]
    cluster: ClusterOptions,
}

fn percent(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number| (0.0..=100.0).contains(number)).ok_or("it must be from 0 to 100")
}

fn finite(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number: &f64| number.is_finite()).ok_or("it must be a finite number")
}

/// What `--json` prints.
#[derive(Serialize)]
struct Summary {
    #[serde(skip_serializing_if = "Option::is_none")]
    covariance: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transform: Option<api::Transform>,
    parameters: Parameters,
    sites: usize,
    mean_error_bound: f64,
    variance_error_bound: f64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
    /// Of the draws, if there were any.
    #[serde(skip_serializing_if = "Option::is_none")]
    seed: Option<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    regions: Vec<Region>,
    /// The bounds and the columns by name, unless those went to a file.
    #[serde(skip_serializing_if = "Option::is_none")]
    prediction: Option<serde_json::Map<String, serde_json::Value>>,
}

/// A column of the result, and its name.
type Column = (String, Vec<f64>);

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    let inputs = [options.places.at.as_deref(), options.polygons.as_deref()];
    options.given.keep_apart(&[&options.out, &options.map, &options.regions_out], &inputs)?;
    let (out, map) =
        (Destination::of(&options.out, Format::CsvOrTiff)?, Destination::of(&options.map, Format::Png)?);
    let regions_out = Destination::of(&options.regions_out, Format::Csv)?;
    let (Given { data, model, mean, warnings }, parameters) = options.given.load_for_new_sites()?;
    let period = Period::new(&options.period, &data)?;
    let mut places = Places::new(&options.places, &data, period.as_ref())?;
    if options.map.is_some() && places.axes.len() > 2 {
        return Err(invalid("a map needs sites in a plane or on the sphere; drop --map").into());
    }
    if options.map.is_some() && data.layer_names().iter().any(|name| places.are_stacked_by(name)) {
        let remedy = "list the sites of one, or drop --map";
        return Err(invalid(format!(
            "a map shows one time or replicate at each place, and one pollutant; {remedy}"
        ))
        .into());
    }
    if options.polygons.is_some() || out.as_ref().is_some_and(|out| out.is_tiff) {
        places.check_east_is_first()?;
    }
    let kept = places.rows.as_ref().map_or(Ok(Vec::new()), |rows| rows.texts(&options.keep))?;
    let regions = options.regions(&mut places)?;
    let raster = options.raster(out.as_ref(), &places, !kept.is_empty())?;
    let writes_sites = out.is_some() || map.is_some();
    let shows_sites = writes_sites || matches!(output, Output::Json) && regions_out.is_none();
    let reduced = match (&regions, &period) {
        (Some(_), Some(_)) if writes_sites => {
            return Err(invalid(
                "a period's map and its regions take a command each; drop --out and --map, or --regions",
            )
            .into());
        }
        (Some(regions), Some(_)) => Some(regions.asked.clone()),
        (Some(regions), None) => (!shows_sites && options.draws != Some(1)).then(|| regions.asked.clone()),
        (None, Some(_)) => Some(regions::one_for_each(&mut places.columns, options.percentile)),
        (None, None) => None,
    };
    let is_reduced = reduced.is_some();
    let spread =
        period.as_ref().map(|it| it.spread(&regions::members(places.columns.clone()))).transpose()?;
    let sent = spread.as_ref().unwrap_or(&places.columns);
    let usual = (regions.is_some() && !is_reduced).then(|| likelihood::Regions::draws_at(sent.rows()));
    let draws = options.draws.map(usize::from).or(usual);
    let seed =
        (draws.is_some() || is_reduced).then(|| options.seed.unwrap_or_else(|| rand::random::<u32>().into()));

    let mut interrupts = Interrupts::catch()?;
    let mut session = interrupts.guard(Session::open(&options.cluster, &data, Keeping::Nothing)).await?;
    let (interval, limit) = (options.interval.filter(|_| !is_reduced), options.limit);
    let level = interval.map(|_| options.level);
    let request = NewEvaluation {
        draws,
        seed,
        interval,
        level,
        limit,
        regions: reduced,
        ..options.how.request(&model, &data, mean)
    };
    let mut predictor = Predictor::new(request, session.dataset.id.clone());
    let outcome = session.attend(&mut interrupts, async |client| predictor.at(client, sent).await).await;
    predictor.finish();
    session.tidy(&outcome).await;
    let (mut all, _) = outcome?;
    all.warnings.extend(warnings);
    if let Some(warning) = options.crs.and_then(geotiff::warning) {
        super::output::note(format_args!("warning: {warning}"));
        all.warnings.push(warning);
    }

    let mut columns = columns(&mut all, options.draws.filter(|_| !is_reduced).map_or(0, usize::from));
    let regions = match regions {
        Some(regions) if is_reduced => regions.results(&columns),
        Some(regions) => {
            regions.reduce(&places.columns, &mut all, limit).map(|columns| regions.results(&columns))?
        }
        None => Vec::new(),
    };
    if period.is_some() && regions.is_empty() {
        columns = of_period(columns);
    }
    let write = |file: &mut dyn Write| match &raster {
        Some(raster) => raster.write(file, &columns),
        None => write_csv(file, &places, &columns, &kept),
    };
    let written = out.map_or(Ok(()), |out| out.write(write));
    let written = written.and(map.map_or(Ok(()), |map| map.write(|file| draw(file, &places, &all))));
    let written =
        written.and(regions_out.map_or(Ok(()), |out| out.write(|file| regions::write_csv(file, &regions))));
    let Prediction { mean_error_bound, variance_error_bound, .. } = all;
    let mut summary = Summary {
        covariance: api::covariance_of(&model),
        transform: api::Transform::of(&model),
        parameters,
        sites: places.columns.rows(),
        mean_error_bound,
        variance_error_bound,
        warnings: all.warnings.clone(),
        seed,
        regions,
        prediction: None,
    };
    match (output, &options.out, &options.map) {
        (Output::Text, None, None) if summary.regions.is_empty() => {
            output::note(readable(&summary, &all, &options));
            return Ok(output::print(write).map_err(|error| rescue(error, write))?);
        }
        (Output::Json, None, _) if !is_reduced || summary.regions.is_empty() => {
            let bounds =
                [("mean_error_bound", mean_error_bound), ("variance_error_bound", variance_error_bound)];
            let bounds = bounds.map(|(name, bound)| (name.into(), bound.into()));
            // Only its place says whose number it is, so a row that was dropped gets a null.
            let listed = |(name, numbers): Column| match &places.rows {
                Some(rows) => (name, rows.spread(&numbers).into()),
                None => (name, numbers.into()),
            };
            summary.prediction = Some(columns.into_iter().map(listed).chain(bounds).collect());
        }
        _ => {}
    }
    output.result_after(written, &summary, |summary| readable(summary, &all, &options))?;
    Ok(())
}

impl Options {
    /// The regions of the `places`, if any are asked for. A grid loses the points that are outside the polygons.
    fn regions(&self, places: &mut Places) -> Result<Option<Regions>, Error> {
        let mut labels = match (&self.polygons, &self.regions, &places.rows) {
            (Some(_), None, Some(_)) => {
                return Err(invalid("say which property names the polygons, with --regions"));
            }
            (Some(path), property, _) => {
                Polygons::read(path, property.as_deref(), places.axes[0] == "lon", self.crs)?
                    .label([0, 1].map(|axis| places.coordinates(axis)))?
            }
            (None, Some(column), Some(rows)) => rows.labels(column, table::Use::Region)?,
            (None, Some(_), None) => {
                return Err(invalid("a grid has no columns; give --polygons for its regions"));
            }
            (None, None, _) => return Ok(None),
        };
        if places.rows.is_none() {
            places::retain(&mut places.columns, &Vec::from_iter(labels.iter().map(Option::is_some)));
            labels.retain(Option::is_some);
        }
        let Some(name) = &self.regions else { return Ok(None) };
        match (labels.iter().filter(|label| label.is_none()).count(), labels.len()) {
            (0, _) => {}
            (outside, all) if outside == all => {
                return Err(invalid(format!("no new site is in a region: the column `{name}` is empty")));
            }
            (outside, all) => {
                let why =
                    if self.polygons.is_some() { String::new() } else { format!(", as `{name}` has a gap") };
                output::note(format_args!("{outside} of {all} new sites are in no region{why}"));
            }
        }
        Regions::new(places, &labels, self.weights.as_deref(), self.percentile).map(Some)
    }

    /// The cells of the `places`, if they go to a GeoTIFF.
    fn raster(
        &self,
        out: Option<&Destination>,
        places: &Places,
        keeps: bool,
    ) -> Result<Option<Raster>, Error> {
        match out.is_some_and(|out| out.is_tiff) {
            true if keeps => Err(invalid("a GeoTIFF holds only the results; drop --keep, or write CSV")),
            true => {
                let bands = 2 + likelihood::Regions::MOST_COLUMNS + self.draws.map_or(0, usize::from);
                Raster::of(places, self.crs, bands).map(Some)
            }
            false if self.crs.is_some() => {
                Err(invalid("only a GeoTIFF has a system; end --out in .tif, or drop --crs"))
            }
            false => Ok(None),
        }
    }
}

/// The columns of regions that are each one place's times.
fn of_period(columns: Vec<Column>) -> Vec<Column> {
    let shown = columns.into_iter().filter(|(name, _)| name != "region" && name != "sites");
    shown.map(|(name, numbers)| (name.replace("sites_", "times_"), numbers)).collect()
}

/// Those that the cluster has filled in, and then so many of the `draws`.
fn columns(all: &mut Prediction, draws: usize) -> Vec<Column> {
    let filled = all.columns_mut().into_iter().filter(|(_, numbers)| !numbers.is_empty());
    let named = Vec::from_iter(filled.map(|(name, numbers)| (name.into(), numbers.clone())));
    let draw =
        |nth: usize| (format!("draw{}", nth + 1), all.draws[nth..].iter().step_by(draws).copied().collect());
    named.into_iter().chain(all.others.clone()).chain((0..draws).map(draw)).collect()
}

fn readable(summary: &Summary, all: &Prediction, options: &Options) -> String {
    let (Summary { mean_error_bound, variance_error_bound, .. }, (low, high)) =
        (summary, picture::extent(&all.mean));
    let mut text = format!(
        "Predicted at {}: means from {} to {}\n\
         Errors of computation are at most {mean_error_bound:.1e} in a mean and {variance_error_bound:.1e} in a variance",
        count(summary.sites as u64, "site"),
        figure(low),
        figure(high)
    );
    text.extend(summary.seed.map(|seed| format!("\nThe draws are from --seed {seed}")));
    if !summary.regions.is_empty() && options.regions_out.is_none() {
        text += &format!("\n\n{}", regions::readable(&summary.regions));
    }
    text
}

fn write_csv(
    file: impl Write,
    places: &Places,
    columns: &[Column],
    kept: &[(String, Vec<String>)],
) -> io::Result<()> {
    let mut file = csv::Writer::from_writer(file);
    let results = Vec::from_iter(columns.iter().map(|(name, _)| name.as_str()));
    file.write_record(csv_header(&places.labels, &results, kept.iter().map(|(name, _)| name)))?;
    let coordinates = (0..places.labels.len()).map(|axis| places.coordinates(axis));
    let numbers = Vec::from_iter(coordinates.chain(columns.iter().map(|(_, column)| &**column)));
    for site in 0..places.columns.rows() {
        let row = Vec::from_iter(numbers.iter().map(|column| column[site]));
        file.serialize((
            row,
            Vec::from_iter(kept.iter().map(|(_, column)| table::for_spreadsheet(&column[site]))),
        ))?;
    }
    file.flush()
}

fn draw(file: impl Write, places: &Places, all: &Prediction) -> io::Result<()> {
    let ground = &Ground::new(
        [0, 1].map(|axis| places.coordinates(axis)),
        &places.axes,
        &places.labels,
        places.spacing,
    );
    let errors = Vec::from_iter(all.variance.iter().map(|variance| variance.sqrt()));
    let map = |values, colours| Map { ground, values, colours, limits: None };
    picture::draw(
        file,
        &[("mean", &map(&all.mean, colorous::VIRIDIS)), ("standard error", &map(&errors, colorous::MAGMA))],
    )
}
