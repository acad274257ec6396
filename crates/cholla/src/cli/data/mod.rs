//! The user's files: CSV or Parquet, with any names for the columns, gaps and factors.

mod columns;
mod durations;
mod labels;
mod lines;
mod moments;
mod parquet;

use std::path::Path;

use api::{Effects, Error, Fit};
use bytes::Bytes;
use covariance::{Extension, Model};
use geometry::{Centre, Columns, Dataset, MarkedSites, Marks, TIME, Table};
use serde::{Deserialize, Serialize};

pub use self::columns::Rows;
use self::columns::{Column, name_apart};
use self::labels::Storage;
use self::parquet::{Parquet, is_parquet};
use super::output::note;
use super::{invalid, read};

/// Which columns to read. `cholla fit --json` prints these, so that `--fit` finds the same ones.
#[derive(clap::Args, Clone, Default, Serialize, Deserialize)]
#[command(next_help_heading = "The data")]
#[serde(default)]
pub struct ColumnOptions {
    /// The columns with Euclidean coordinates [default: x,y[,z], or lon,lat in degrees]
    #[arg(long, value_name = "A,B[,C]", value_delimiter = ',')]
    coordinates: Vec<String>,

    /// The columns with longitude and latitude, in degrees
    #[arg(long, value_name = "LON,LAT", value_delimiter = ',', conflicts_with = "coordinates")]
    lon_lat: Vec<String>,

    /// The column to model [default: value]
    #[arg(long, value_name = "COLUMN")]
    value: Option<String>,

    /// The column with the times, for `--covariance spacetime` [default: time]
    #[arg(long, value_name = "COLUMN")]
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,

    /// A column with a known error variance for each row, which is added to the nugget
    #[arg(long, value_name = "COLUMN")]
    #[serde(skip_serializing_if = "Option::is_none")]
    noise: Option<String>,

    /// The same, from a column of standard deviations
    #[arg(long, value_name = "COLUMN", conflicts_with = "noise")]
    #[serde(skip_serializing_if = "Option::is_none")]
    noise_sd: Option<String>,

    /// Rows that differ in this column are independent, and share the parameters
    #[arg(long, value_name = "COLUMN")]
    #[serde(skip_serializing_if = "Option::is_none")]
    replicate: Option<String>,

    /// Rows that agree in this column share a random level, of variance effect_variance; or `none` [default: the rows of
    /// one site, where `fit` finds sites that repeat in time, or if effect_variance is given]
    #[arg(long, value_name = "COLUMN")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub effects: Option<Effects>,

    /// Where anisotropy on the sphere takes east and north [default: the mean direction of the sites]
    #[arg(long, alias = "center", value_name = "LON,LAT", value_parser = centre, allow_hyphen_values = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    centre: Option<Centre>,

    // Lets a file with gaps be used as it is. Off, since a gap may be a sign of a misread file, and dropping it
    // changes the answer. Turn it on once the gaps are understood. Nothing was measured. See "The user's own
    // files" in journal/clients.md.
    /// Drop the rows that lack a coordinate, the value or a covariate, and say how many
    #[arg(long)]
    drop_missing: bool,
}

fn centre(text: &str) -> Result<Centre, String> {
    let degrees = |(lon, lat): (&str, &str)| Some([lon.trim().parse().ok()?, lat.trim().parse().ok()?]);
    let degrees: [f64; 2] = text.split_once(',').and_then(degrees).ok_or("write it like 10,51")?;
    Centre::try_from(degrees).map_err(|error| error.to_string())
}

/// The columns of the mean, by the user's names.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Terms {
    pub covariates: Vec<String>,
    pub factors: Vec<String>,
    /// Whether the first factor has a coefficient for each level, as it must in a mean with no constant term.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub every_level: bool,
}

/// Measurements that are ready for the cluster.
pub struct Data {
    pub csv: Bytes,
    pub dataset: Dataset,
    /// How the file was read, with the coordinates and the centre filled in.
    pub columns: ColumnOptions,
    /// The same for the cluster, under its names.
    pub marks: Marks,
    /// The sites, with all that the model reads of their rows.
    pub marked: MarkedSites,
    /// Those of the user's file that have no gaps.
    pub rows: Rows,
    axes: Vec<Column>,
    /// The time and the replicate, which new sites need too.
    beside: Vec<Column>,
    terms: Vec<Column>,
}

impl Data {
    pub fn read(path: &Path, options: &ColumnOptions, terms: &Terms, model: &Model) -> Result<Self, Error> {
        let file = File::open(path)?;
        let mut columns = options.sites_and_value(&file.header)?;
        let (axes, has_time) = (columns.len() - 1, model.has(Extension::Spacetime));
        let [time, replicate, noise] = options.further(has_time)?;
        let (has_replicate, has_noise) = (replicate.is_some(), noise.is_some());
        columns.extend([time, replicate].into_iter().flatten());
        let beside = axes + 1..columns.len();
        columns.extend(noise);
        let first_term = columns.len();
        let named = Vec::from_iter(terms.covariates.iter().chain(&terms.factors).map(|name| name.trim()));
        if named.contains(&&*columns[axes].source) {
            let value = &columns[axes].source;
            return Err(invalid(format!(
                "`{value}` is what the mean explains, so it cannot be a covariate; drop it"
            )));
        }
        let csv =
            file.csv(&Vec::from_iter(columns.iter().map(|it| &*it.source).chain(named.iter().copied())))?;
        let mut columns = Vec::from_iter(columns.into_iter().map(|column| column.within(&file)));
        if has_time {
            columns[beside.start].make_time(&csv)?;
        }
        if has_replicate {
            columns[beside.end - 1].make_replicate(&csv)?;
        }
        for name in named {
            let is_declared = terms.factors.iter().any(|factor| factor.trim() == name);
            if !is_declared || !columns[first_term..].iter().any(|column| column.source == name) {
                let is_factor = is_declared || Column::renamed(name, name).within(&file).holds_text(&csv)?;
                columns.push(Column::covariate(name, is_factor, &columns[..first_term]).within(&file));
            }
        }
        let rows = Rows::find(&csv, &columns, options.drop_missing)?;
        rows.find_labels(&csv, &mut columns, !terms.every_level)?;
        name_apart(&mut columns);
        rows.report(&columns).into_iter().for_each(note);
        for (column, level) in columns.iter().filter_map(|column| Some((&column.source, column.reference()?)))
        {
            note(format_args!("`{column}` is a factor; its levels are compared with {level:?}"));
        }
        // An unchanged file is the same dataset for the cluster, whichever covariates a command uses.
        let is_ready = rows.dropped() == 0
            && Dataset::axes_among(&file.header)
                .is_ok_and(|found| found.iter().eq(columns[..axes].iter().map(|it| &it.source)));
        let csv = if is_ready && columns.iter().all(Column::is_unchanged) {
            csv
        } else {
            rows.write(&csv, &columns)?.into()
        };
        let dataset = Dataset::from_csv(&csv).map_err(|error| rows.locate(error, &columns))?;
        let name = |at: usize| columns[at].names().remove(0);
        let marks = Marks {
            noise: has_noise.then(|| name(beside.end)),
            replicate: has_replicate.then(|| name(beside.end - 1)),
            effects: None,
            new_replicates: false,
            centre: options.centre,
            checks_labels: false,
        };
        let marked =
            MarkedSites::read(&dataset, &marks, has_time).map_err(|error| rows.locate(error, &columns))?;
        let marks = marked.resolved_marks(&model.metric()).map_err(invalid)?;
        let sources = Vec::from_iter(columns[..axes].iter().map(|axis| axis.source.clone()));
        let (lon_lat, coordinates) =
            if dataset.is_geographic() { (sources, Vec::new()) } else { (Vec::new(), sources) };
        let [axes, beside, terms] =
            [0..axes, beside, first_term..columns.len()].map(|part| columns[part].to_vec());
        let data = Self {
            csv,
            dataset,
            columns: ColumnOptions { coordinates, lon_lat, centre: marks.centre, ..options.clone() },
            marks,
            marked,
            rows,
            axes,
            beside,
            terms,
        };
        data.dataset.columns(&data.covariates()).map_err(|error| data.rows.locate(error, &columns))?;
        Ok(data)
    }

    /// The mean's covariates as the cluster names them, with a column for each level of a factor but its reference.
    pub fn covariates(&self) -> Vec<String> {
        self.terms.iter().flat_map(Column::names).collect()
    }

    /// What a request says of random effects, with the cluster's name for any column.
    pub fn effects(&self) -> Option<Effects> {
        self.marks.effects.clone().map(Effects::Column).or_else(|| self.columns.effects.clone())
    }

    /// The user's names for the coordinates.
    pub fn axis_names(&self) -> Vec<String> {
        self.axes.iter().map(|axis| axis.source.clone()).collect()
    }

    /// The cluster's names for the time and the replicate, where the model has them.
    pub fn layer_names(&self) -> Vec<String> {
        self.beside.iter().flat_map(Column::names).collect()
    }

    /// Every column that the model reads, under the cluster's names.
    pub fn table(&self) -> Result<Columns, Error> {
        let columns = self.axes.iter().chain(&self.beside).chain(&self.terms).flat_map(Column::names);
        let names = Vec::from_iter(columns.chain(self.marks.noise.clone()).chain(["value".into()]));
        Columns::from_csv(&self.csv, &names).map_err(invalid)
    }

    /// New sites, from a file with the same coordinates and covariates.
    pub fn new_sites(&self, path: &Path) -> Result<(Columns, Rows), Error> {
        let (file, columns) = (File::open(path)?, [&self.axes[..], &self.beside, &self.terms].concat());
        let columns = Vec::from_iter(columns.into_iter().map(|column| column.within(&file)));
        let csv = file.csv(&Vec::from_iter(columns.iter().map(|column| &*column.source)))?;
        let rows = Rows::find(&csv, &columns, self.columns.drop_missing)?;
        rows.report(&columns).into_iter().for_each(|report| note(format_args!("In the new sites: {report}")));
        let names = Vec::from_iter(columns.iter().flat_map(Column::names));
        let sites = Columns::from_csv(&rows.write(&csv, &columns)?, &names);
        let sites = sites.and_then(|sites| self.dataset.locate(&sites).map(|_| sites));
        Ok((sites.map_err(|error| rows.locate(error, &columns))?, rows))
    }

    /// New sites from their first two coordinates alone. Fails with the name of any other column that they need.
    pub fn sites_at(&self, coordinates: &[Vec<f64>; 2]) -> Result<Columns, &str> {
        let mut sites = Columns::default();
        for column in self.axes.iter().chain(&self.beside).chain(&self.terms) {
            let axis =
                self.axes[..2].iter().position(|axis| axis.source == column.source && !column.is_factor());
            sites.0.insert(column.names().remove(0), coordinates[axis.ok_or(&*column.source)?].clone());
        }
        Ok(sites)
    }
}

impl ColumnOptions {
    /// Of a fit that another client started, for a file that has the cluster's names.
    pub fn of_fit(fit: &Fit) -> Self {
        Self {
            noise: fit.noise.clone(),
            replicate: fit.replicate.clone(),
            effects: fit.effects.clone(),
            centre: fit.centre,
            ..Self::default()
        }
    }

    /// These flags, with what they leave open taken from `earlier`.
    pub fn or(&self, earlier: Self) -> Self {
        let sites = if self.coordinates.is_empty() && self.lon_lat.is_empty() { &earlier } else { self };
        let value = self.value.clone().or_else(|| earlier.value.clone());
        let errors = if self.noise.is_none() && self.noise_sd.is_none() { &earlier } else { self };
        Self {
            value,
            time: self.time.clone().or_else(|| earlier.time.clone()),
            noise: errors.noise.clone(),
            noise_sd: errors.noise_sd.clone(),
            replicate: self.replicate.clone().or_else(|| earlier.replicate.clone()),
            effects: self.effects.clone().or_else(|| earlier.effects.clone()),
            centre: self.centre.or(earlier.centre),
            drop_missing: self.drop_missing || earlier.drop_missing,
            ..sites.clone()
        }
    }

    /// The time, the replicate and the known noise, if the model has them.
    fn further(&self, has_time: bool) -> Result<[Option<Column>; 3], Error> {
        if self.time.is_some() && !has_time {
            return Err(invalid("only `--covariance spacetime` reads times; add that, or drop --time"));
        }
        // The name of a coordinate may stand for another column once those are renamed.
        let kept = |source: &String| Column::covariate(source.trim(), false, &[]);
        let squared =
            self.noise_sd.as_ref().map(|source| Column::squared(source.trim(), &format!("{source}^2")));
        let time = has_time.then(|| Column::renamed(self.time.as_deref().unwrap_or(TIME).trim(), TIME));
        Ok([time, self.replicate.as_ref().map(kept), self.noise.as_ref().map(kept).or(squared)])
    }

    /// The coordinates, then the value.
    fn sites_and_value(&self, header: &[String]) -> Result<Vec<Column>, Error> {
        let value = self.value.as_deref().unwrap_or("value").trim();
        let pair = |sources: &[String], names: &[&str]| {
            Vec::from_iter(
                sources.iter().zip(names).map(|(source, name)| Column::renamed(source.trim(), name)),
            )
        };
        let mut columns = match (self.coordinates.len(), self.lon_lat.len()) {
            (0, 0) => {
                let others = Vec::from_iter(header.iter().filter(|name| *name != value).cloned());
                let axes = Dataset::axes_among(&others)
                    .map_err(|error| invalid(format!("{error}, or {NAME_THEM}")))?;
                axes.iter().map(|axis| Column::renamed(axis, axis)).collect()
            }
            (2 | 3, 0) => pair(&self.coordinates, &["x", "y", "z"]),
            (0, 2) if ["lat", "latitude"].contains(&&*self.lon_lat[0].trim().to_lowercase()) => {
                return Err(invalid("--lon-lat takes the longitude first"));
            }
            (0, 2) => pair(&self.lon_lat, &["lon", "lat"]),
            _ => return Err(invalid("--coordinates takes two or three columns, and --lon-lat two")),
        };
        columns.push(Column::renamed(value, "value"));
        for (index, Column { source, .. }) in columns.iter().enumerate() {
            if !header.contains(source) {
                return Err(invalid(format!("{}; {NAME_THEM}", no_column(source, header))));
            } else if columns[..index].iter().any(|earlier| earlier.source == *source) {
                return Err(invalid(format!(
                    "`{source}` is named twice among the coordinates and the value"
                )));
            }
        }
        Ok(columns)
    }
}

const NAME_THEM: &str =
    "say which columns to use with --coordinates A,B or --lon-lat LON,LAT, and --value COLUMN";

fn no_column(name: &str, header: &[String]) -> String {
    let header: String = header.join(",").chars().take(400).collect();
    format!("no column is named `{name}` in the header {header:?}")
}

/// A whole Parquet file as CSV, for a client that cannot read Parquet. `with_kinds` puts a line before it, which says
/// of each column whether it is stored as `text`, as a `number` or as something `other`.
pub fn as_csv(path: &Path, with_kinds: bool) -> Result<Bytes, Error> {
    let file = File::open(path)?;
    let csv = file.csv(&Vec::from_iter(file.header.iter().map(String::as_str)))?;
    let kinds = file.header.iter().map(|name| match file.storage(name) {
        Storage::Text => "text",
        Storage::Exact | Storage::Rounded => "number",
        Storage::Other => "other",
    });
    Ok(if with_kinds {
        [Vec::from_iter(kinds).join(",").as_bytes(), b"\n", &csv].concat().into()
    } else {
        csv
    })
}

struct File {
    header: Vec<String>,
    contents: Contents,
}

enum Contents {
    Csv(Bytes),
    Parquet(Parquet),
}

impl File {
    fn open(path: &Path) -> Result<Self, Error> {
        let bytes = Bytes::from(read(path)?);
        if is_parquet(&bytes) {
            let parquet = Parquet::open(bytes).map_err(unreadable)?;
            return Ok(Self { header: parquet.header(), contents: Contents::Parquet(parquet) });
        }
        let bytes = lines::one_for_each_row(bytes).map_err(invalid)?;
        let header = Table::open(&*bytes).map_err(invalid)?.header().to_vec();
        Ok(Self { header, contents: Contents::Csv(bytes) })
    }

    fn storage(&self, name: &str) -> Storage {
        match &self.contents {
            Contents::Csv(_) => Storage::Other,
            Contents::Parquet(parquet) => parquet.storage(name),
        }
    }

    /// CSV with at least these columns.
    fn csv(&self, columns: &[&str]) -> Result<Bytes, Error> {
        if let Some(name) = columns.iter().find(|name| !self.header.iter().any(|column| column == *name)) {
            return Err(invalid(no_column(name, &self.header)));
        }
        match &self.contents {
            Contents::Csv(csv) => Ok(csv.clone()),
            Contents::Parquet(parquet) => {
                Ok(parquet.to_csv(|name| columns.contains(&name)).map_err(unreadable)?.into())
            }
        }
    }
}

fn unreadable(error: ::parquet::errors::ParquetError) -> Error {
    invalid(format!("the Parquet file cannot be read ({error}); write it again"))
}
