//! The user's files, as the columns that the cluster reads.

mod columns;
mod file;
mod longitude;
mod meaning;
mod new_sites;
mod outgoing;
mod pollutants;
mod rows;
mod times;

use std::path::Path;
use std::sync::Arc;

use api::{Effects, Error, Meaning};
use covariance::{Local, Model, ScaleTotals};
use geometry::{Centre, Columns, DataError, Dataset, MarkedSites, Marks, TIME};
use serde::{Deserialize, Serialize};
use table::{Request, SiteChoice, Sites, Use};

use self::columns::{Column, Sent, name_apart};
pub use self::file::files_named_by;
use self::file::{Cells, File, FileOptions};
use self::longitude::Longitude;
use self::outgoing::Outgoing;
use self::pollutants::Pollutants;
pub use self::rows::Rows;
use super::invalid;
use super::output::note;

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

    /// The column to model; or those of two pollutants, which are modelled together, and of which a row needs only one [default: value]
    #[arg(long, value_name = "COLUMN[,COLUMN]")]
    value: Option<String>,

    /// The column with the times, or those with the dates and the times of day, for a covariance in time [default: time]
    #[arg(long, value_name = "COLUMN[,COLUMN]")]
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,

    /// Whether those are dates, once the data has been read.
    #[arg(skip)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dated: Option<bool>,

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

    /// Each level of this column has its own nugget: in rising order nugget, nugget2, nugget3 and so on
    #[arg(long, value_name = "COLUMN")]
    #[serde(skip_serializing_if = "Option::is_none")]
    nugget_by: Option<String>,

    /// Those levels, once the data has been read.
    #[arg(skip)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nugget_levels: Vec<String>,

    /// Columns of the mean whose coefficients vary smoothly over the map, with the variances slope_variance, slope_variance2 and so on
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',')]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub slopes: Vec<String>,

    /// The step between the knots of those coefficients, in the units of the range. Halving it makes four times as many
    #[arg(long, value_name = "STEP")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub knots: Option<f64>,

    /// Columns that the logarithm of the standard deviation is linear in, each with a parameter scale_NAME. One may be
    /// local(KM): the roughness of the values within about that distance
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    scale: Vec<String>,

    /// Their values where the variances are the parameters' own [default: their means, and 0 for local, which comes last]
    #[arg(
        long,
        alias = "scale-center",
        value_name = "NUMBER,...",
        value_delimiter = ',',
        allow_hyphen_values = true
    )]
    #[serde(skip)]
    pub scale_centre: Vec<f64>,

    /// Where anisotropy on the sphere takes east and north [default: the mean direction of the sites]
    #[arg(long, alias = "center", value_name = "LON,LAT", value_parser = centre, allow_hyphen_values = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    centre: Option<Centre>,

    // Lets a file with gaps be used as it is. Off, since a gap may be a sign of a misread file, and dropping it
    // changes the answer. Turn it on once the gaps are understood. Nothing was measured. See "The user's own
    // files" in journal/decisions/clients.md.
    /// Drop the rows that lack a coordinate, the value or a covariate, and say how many
    #[arg(long)]
    drop_missing: bool,

    #[command(flatten)]
    #[serde(skip_serializing_if = "FileOptions::is_default")]
    reading: FileOptions,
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
    /// The record of a saved fit that has them. Later rows may then have only one level of a factor, and the terms that
    /// have parameters keep the fit's levels and its numbers for the longitude.
    #[serde(skip)]
    pub fit: Option<Meaning>,
    /// Whether they will be worked out at new sites too.
    #[serde(skip)]
    pub is_for_new_sites: bool,
}

/// Measurements that are ready for the cluster.
pub struct Data {
    pub csv: Outgoing,
    pub dataset: Dataset,
    /// How the file was read, with the coordinates and the centre filled in.
    pub columns: ColumnOptions,
    /// The same for the cluster, under its names.
    pub marks: Marks,
    /// The sites, with all that the model reads of their rows.
    pub marked: MarkedSites,
    /// Those of the user's file that have no gaps.
    pub rows: Rows,
    sites: Sites,
    axes: Vec<Column>,
    /// The time and the replicate, which new sites need too.
    beside: Vec<Column>,
    /// The labels of the random effects, which new sites may lack.
    effects: Option<Column>,
    /// The terms of the scale, and then those of the mean.
    terms: Vec<Column>,
    first_of_mean: usize,
    /// Those among them that read the longitude, if any do.
    longitude: Option<Longitude>,
    pollutants: Option<Pollutants>,
}

impl Data {
    pub fn read(path: &Path, options: &ColumnOptions, terms: &Terms, model: &Model) -> Result<Self, Error> {
        let file = File::open(path, &options.expected(terms), &options.reading)?;
        let (sites, mut columns) = options.sites_and_value(&file)?;
        let (axes, has_time) = (columns.len() - 1, model.has_time());
        let [time, replicate, noise] = options.further(&file, has_time)?;
        let (has_replicate, has_noise) = (replicate.is_some(), noise.is_some());
        columns.extend([time, replicate].into_iter().flatten());
        let beside = axes + 1..columns.len();
        columns.extend(noise);
        let effects = options.effects_column().map(|_| columns.len());
        columns.extend(options.effects_column().map(Column::open));
        let kinds = options.nugget_by.as_ref().map(|_| columns.len());
        columns.extend(options.nugget_by.as_ref().map(|name| Column::ranked(name, &options.nugget_levels)));
        let (local, scale): (Vec<_>, Vec<_>) = options.scale_terms().partition(|term| Local::is_named(term));
        let (first_of_scale, factors) = (columns.len(), file.names(&terms.factors));
        add_terms(&mut columns, &file.names(&scale), &factors)?;
        for column in &mut columns[first_of_scale..] {
            let basis = terms.fit.as_ref().and_then(|fit| fit.scale_bases.get(column.source()));
            basis.inspect(|basis| column.keep_levels(&basis.levels));
        }
        let (first_term, slopes) = (columns.len(), file.names(&options.slopes));
        add_terms(&mut columns, &terms.with_slopes(&slopes, &file), &factors)?;
        if model.has(covariance::Extension::Bivariate) && options.values(&file).len() < 2 {
            return Err(invalid("the model is of two pollutants; name their columns with --value A,B"));
        }
        let (values, mut wanted) = (options.values(&file), request(&columns, &sites));
        let either = values.get(1).map(|_| [axes, columns.len()]);
        wanted.columns.extend(values.get(1).map(|name| table::Wanted::new(name, Use::Number)));
        let (mut rows, mut cells) = Rows::read_with_either(file, &wanted, options.drop_missing, either)?;
        let mut has_constant = !terms.every_level;
        for (at, (column, cells)) in columns.iter_mut().zip(&cells).enumerate() {
            // The variance is a scale's constant term.
            let mut of_scale = true;
            let has_constant = if at < first_term { &mut of_scale } else { &mut has_constant };
            column.learn(cells, has_constant, terms, options.reading.dates)?;
        }
        let longitude =
            Longitude::learn(&sites, &mut columns[first_of_scale..], &mut cells[first_of_scale..], terms);
        name_apart(&mut columns);
        rows.report.iter().for_each(note);
        for (column, level) in
            columns.iter().filter_map(|column| Some((column.source(), column.reference()?)))
        {
            note(format_args!("`{column}` is a factor; its levels are compared with {level:?}"));
        }
        let pollutants = either.map(|_| Pollutants::new(&values, &columns[first_term..], !terms.every_level));
        let (csv, dataset) = match &pollutants {
            Some(pollutants) => {
                let of_rows = pollutants.stack(&mut rows, &mut cells, axes)?;
                let mut table = new_sites::sent(&columns, &converted(&columns, cells, &rows)?);
                let is_read = |it: &Column| it.source() == values[1];
                if table.0.insert(pollutants.column.source().into(), of_rows).is_some()
                    || columns.iter().any(is_read)
                {
                    return Err(invalid(format!(
                        "with two pollutants, `{}` and `pollutant` can have no other use; drop or rename it",
                        values[1]
                    )));
                }
                pollutants.complete(&mut table);
                parsed(columns::write(&Sent::plain(&table)).into())
                    .map_err(|error| rows.locate(error, &columns))?
            }
            None if let Some(unchanged) = as_it_is(&rows, &columns, axes) => unchanged,
            None => {
                let csv = columns::write(&Sent::all(&columns, &converted(&columns, cells, &rows)?));
                parsed(csv.into()).map_err(|error| rows.locate(error, &columns))?
            }
        };
        let name = |at: usize| columns[at].names().remove(0);
        let of_slope = |source: &String| {
            let term = columns[first_term..].iter().find(|it| it.source() == source && !it.is_factor());
            term.map(|it| it.names().remove(0)).ok_or_else(|| {
                invalid(format!("`{source}` is a factor, but a slope needs numbers; give a column that is 1 for one level and else 0"))
            })
        };
        let marks = Marks {
            slopes: slopes.iter().map(of_slope).collect::<Result<_, _>>()?,
            knots: options.knots.unwrap_or(0.0),
            noise: has_noise.then(|| name(beside.end)),
            replicate: has_replicate.then(|| name(beside.end - 1)),
            effects: effects.map(name),
            nugget_by: kinds.map(name).or(pollutants.as_ref().map(|it| it.column.source().into())),
            scale: columns[first_of_scale..first_term].iter().flat_map(Column::names).collect(),
            new_replicates: false,
            unordered_replicates: false,
            centre: options.centre,
            checks_labels: false,
        };
        // By the names that are sent, since the file's own `value` may be any column.
        api::with_slopes(*model, &marks.slopes, options.knots)?;
        let marked =
            MarkedSites::read(&dataset, &marks, has_time).map_err(|error| rows.locate(error, &columns))?;
        let mut marks = marked.resolved_marks(&model.metric()).map_err(invalid)?;
        // The cluster works that out itself.
        marks.scale.extend(local);
        let nugget_levels = kinds.map_or(Vec::new(), |at| columns[at].ranks().to_vec());
        match (&options.nugget_by, nugget_levels.len(), model.kinds()) {
            (Some(_), ..) if pollutants.is_some() => {
                return Err(invalid("each of two pollutants has its own nugget; drop --nugget-by"));
            }
            (Some(column), levels, nuggets @ 2..) if levels != nuggets => {
                return Err(invalid(DataError::OtherKinds { column: column.clone(), levels, nuggets }));
            }
            (None, _, 2..) if pollutants.is_none() => return Err(invalid(DataError::NoKinds)),
            _ => {}
        }
        let names = sites.names.clone();
        let (lon_lat, coordinates) = if sites.geographic { (names, Vec::new()) } else { (Vec::new(), names) };
        let [axes, beside, terms] =
            [0..axes, beside, first_of_scale..columns.len()].map(|part| columns[part].to_vec());
        Ok(Self {
            csv,
            dataset,
            columns: ColumnOptions {
                coordinates,
                lon_lat,
                centre: marks.centre,
                nugget_levels,
                slopes,
                dated: beside.iter().find_map(|it| it.wanted.dated),
                ..options.clone()
            },
            marks,
            marked,
            rows,
            sites,
            axes,
            beside,
            effects: effects.map(|at| columns[at].clone()),
            terms,
            first_of_mean: first_term - first_of_scale,
            longitude,
            pollutants,
        })
    }

    /// A `model` with the terms and the centre of this data's scale. It must have a parameter for just those terms.
    pub fn with_scale(&self, model: Model) -> Result<Model, Error> {
        let model = api::with_scale_named(model, &self.marks.scale)?;
        let model = api::with_scale(model, &self.marks.scale, &self.columns.scale_centre)?;
        if !model.has_scale() {
            return Ok(model);
        }
        Ok(ScaleTotals::of_file(&self.dataset, &self.marks.scale).map_err(invalid)?.centre(model))
    }

    /// The mean's covariates as the cluster names them, with a column for each level of a factor but its reference.
    pub fn covariates(&self) -> Vec<String> {
        self.terms[self.first_of_mean..]
            .iter()
            .flat_map(Column::names)
            .chain(self.pollutants.iter().flat_map(Pollutants::terms))
            .collect()
    }

    /// Whether each term is a number here just if it was one in a fit that had these `covariates`.
    pub fn has_terms_like(&self, covariates: &[String]) -> bool {
        let was_number = |term: &Column| api::place_of_term(&term.name, covariates).is_some();
        self.terms[self.first_of_mean..].iter().all(|term| term.is_factor() != was_number(term))
    }

    /// The user's names for the two pollutants, if `--value` has two.
    pub fn pollutants(&self) -> &[String] {
        self.pollutants.as_ref().map_or(&[], |it| it.column.ranks())
    }

    /// The `covariance` that the user has named, and for two pollutants the one that has them.
    pub fn covariance(&self, covariance: Option<String>) -> Option<String> {
        let both = covariance.iter().map(String::as_str).chain([covariance::Extension::Bivariate.name()]);
        self.pollutants.as_ref().map(|_| Vec::from_iter(both).join(",")).or(covariance)
    }

    /// What a request says of random effects, with the cluster's name for any column.
    pub fn effects(&self) -> Option<Effects> {
        self.marks.effects.clone().map(Effects::Column).or_else(|| self.columns.effects.clone())
    }

    /// The user's names for the coordinates.
    pub fn axis_names(&self) -> Vec<String> {
        self.sites.names.clone()
    }

    pub fn has_unordered_replicates(&self) -> bool {
        self.beside.iter().any(Column::lacks_an_order)
    }

    /// The cluster's names for the time, the replicate and the pollutant, where the model has them.
    pub fn layer_names(&self) -> Vec<String> {
        self.beside
            .iter()
            .chain(self.pollutants.as_ref().map(|it| &it.column))
            .flat_map(Column::names)
            .collect()
    }

    /// Every column that the model reads, under the cluster's names.
    pub fn table(&self) -> Result<Columns, Error> {
        let columns = self.axes.iter().chain(&self.beside).chain(&self.terms).flat_map(Column::names);
        let names = Vec::from_iter(
            columns
                .chain(self.marks.noise.clone())
                .chain(self.marks.effects.clone())
                .chain(self.marks.nugget_by.clone())
                .chain(self.pollutants.iter().flat_map(Pollutants::terms))
                .chain(["value".into()]),
        );
        Columns::read(&self.csv, &names).map_err(invalid)
    }
}

impl ColumnOptions {
    /// What they say of the rows of a file that is not at hand.
    pub fn marks(&self) -> Marks {
        Marks {
            noise: self.noise.clone().or(self.noise_sd.clone()),
            replicate: self.replicate.clone(),
            effects: Effects::column(self.effects.as_ref()),
            nugget_by: self.nugget_by.clone(),
            slopes: self.slopes.clone(),
            knots: self.knots.unwrap_or(0.0),
            ..Marks::default()
        }
    }

    /// Which level has which nugget, if there are several.
    pub fn remark_on_nuggets(&self) -> Option<String> {
        let name = |nth: usize| if nth == 1 { "nugget".into() } else { format!("nugget{nth}") };
        let pairs =
            self.nugget_levels.iter().zip(1..).map(|(level, nth)| format!("{} for {level:?}", name(nth)));
        Some(format!(
            "The levels of `{}` have {}.",
            self.nugget_by.as_ref()?,
            Vec::from_iter(pairs).join(", ")
        ))
    }

    /// Which slope has which variance, if there are several.
    pub fn remark_on_slopes(&self) -> Option<String> {
        let name =
            |nth: usize| if nth == 1 { "slope_variance".into() } else { format!("slope_variance{nth}") };
        let pairs = self.slopes.iter().zip(1..).map(|(column, nth)| format!("{} for `{column}`", name(nth)));
        (self.slopes.len() > 1).then(|| format!("The slopes have {}.", Vec::from_iter(pairs).join(", ")))
    }

    /// These flags, with what they leave open taken from `earlier`. That leaves out the centre, which is part of a fit's meaning.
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
            nugget_by: self.nugget_by.clone().or_else(|| earlier.nugget_by.clone()),
            nugget_levels: earlier.nugget_levels.clone(),
            slopes: if self.slopes.is_empty() { &earlier.slopes } else { &self.slopes }.clone(),
            knots: self.knots.or(earlier.knots),
            scale: if self.scale.is_empty() { &earlier } else { self }.scale.clone(),
            scale_centre: self.scale_centre.clone(),
            centre: self.centre,
            drop_missing: self.drop_missing || earlier.drop_missing,
            reading: self.reading.clone().or(earlier.reading.clone()),
            ..sites.clone()
        }
    }

    /// Every name that the header should have.
    fn expected(&self, terms: &Terms) -> Vec<String> {
        let lists = [&self.coordinates, &self.lon_lat, &self.slopes, &terms.covariates, &terms.factors];
        let others = [&self.noise, &self.noise_sd, &self.replicate, &self.nugget_by];
        let named = lists.into_iter().flatten().chain(others.into_iter().flatten()).map(String::as_str);
        let usual = self
            .time
            .as_deref()
            .unwrap_or(TIME)
            .split(',')
            .chain([self.value()])
            .chain(self.value().split(',').filter(|&it| it != self.value()));
        let scale = self.scale_terms().filter(|term| !Local::is_named(term));
        named.chain(self.effects_column()).chain(usual).map(|name| name.trim().into()).chain(scale).collect()
    }

    /// An empty one stands for none, in place of a saved fit's.
    fn scale_terms(&self) -> impl Iterator<Item = String> {
        self.scale.iter().map(|term| term.trim().to_owned()).filter(|term| !term.is_empty())
    }

    fn effects_column(&self) -> Option<&str> {
        if let Some(Effects::Column(name)) = &self.effects { Some(name) } else { None }
    }

    fn value(&self) -> &str {
        self.value.as_deref().unwrap_or("value").trim()
    }

    /// One column, or those of several pollutants.
    fn values(&self, file: &File) -> Vec<String> {
        file.names(&Vec::from_iter(self.value().split(',').map(String::from)))
    }

    /// The time, the replicate and the known noise, if the model has them.
    fn further(&self, file: &File, has_time: bool) -> Result<[Option<Column>; 3], Error> {
        if self.time.is_some() && !has_time {
            return Err(invalid(
                "only `--covariance network`, `separable` and `spacetime` read times; add one, or drop --time",
            ));
        }
        let pieces = Vec::from_iter(self.time.as_deref().unwrap_or(TIME).split(',').map(String::from));
        let names = file.names(&pieces);
        if names.len() > 2 {
            return Err(invalid("--time takes one column, or those of the date and of the time of day"));
        }
        let mut time = Column::new(&names[0], TIME, Use::Time);
        time.wanted.clock = names.get(1).cloned();
        let variances = self.noise.as_deref().map(|source| Column::beside(source, Use::Noise, &[]));
        let noise = variances.or(self.noise_sd.as_deref().map(Column::squared));
        Ok([has_time.then_some(time), self.replicate.as_deref().map(Column::replicate), noise])
    }

    /// The columns are the coordinates, and then the value.
    fn sites_and_value(&self, file: &File) -> Result<(Sites, Vec<Column>), Error> {
        let [coordinates, lon_lat] = [&self.coordinates, &self.lon_lat].map(|list| file.names(list));
        let (names, geographic) = match (coordinates.len(), lon_lat.len()) {
            (0 | 2 | 3, 0) => (coordinates, None),
            (0, 2) => (lon_lat, Some(true)),
            _ => return Err(invalid("--coordinates takes two or three columns, and --lon-lat two")),
        };
        let values = self.values(file);
        if !(1..=2).contains(&values.len()) {
            return Err(invalid("--value takes one column, or those of two pollutants"));
        }
        let choice = SiteChoice { names, geographic, value: values.clone(), others: Vec::new() };
        let sites = file.table.sites(&choice).map_err(invalid)?;
        let axes =
            sites.names.iter().zip(if sites.geographic { &["lon", "lat"][..] } else { &["x", "y", "z"] });
        let mut columns =
            Vec::from_iter(axes.map(|(source, name)| Column::new(source, name, Use::Coordinate)));
        columns.push(Column::new(&values[0], "value", Use::Number));
        for (index, source) in columns.iter().map(Column::source).enumerate() {
            if let Err(error) = file.table.storage(source) {
                let flags = "--coordinates A,B or --lon-lat LON,LAT, and --value COLUMN";
                return Err(invalid(format!("{error}; say which columns to use with {flags}")));
            } else if columns[..index].iter().any(|earlier| earlier.source() == source) {
                return Err(invalid(format!(
                    "`{source}` is named twice among the coordinates and the value"
                )));
            }
        }
        Ok((sites, columns))
    }
}

impl Terms {
    /// Their columns, with each of the `slopes` that they lack, since a coefficient varies about its mean.
    fn with_slopes(&self, slopes: &[String], file: &File) -> Vec<String> {
        let (covariates, factors) = (file.names(&self.covariates), file.names(&self.factors));
        let further = slopes.iter().filter(|it| !covariates.contains(it) && !factors.contains(it));
        covariates.iter().chain(further).chain(&factors).cloned().collect()
    }
}

/// Adds the terms of a mean or a scale to the model's other `columns`. Those among the `factors` are such even if they
/// hold numbers.
fn add_terms(columns: &mut Vec<Column>, names: &[String], factors: &[String]) -> Result<(), Error> {
    let first_term = columns.len();
    for name in names {
        let (others, earlier) = columns.split_at(first_term);
        if others.iter().any(|column| column.source() == name && column.names() == ["value"]) {
            return Err(invalid(format!(
                "`{name}` is what the mean explains, so it cannot be a covariate; drop it"
            )));
        } else if !factors.contains(name) {
            columns.push(Column::beside(name, Use::Term, others));
        } else if !earlier.iter().any(|column| column.source() == name) {
            columns.push(Column::beside(name, Use::Factor, others));
        }
    }
    Ok(())
}

fn request(columns: &[Column], sites: &Sites) -> Request {
    let columns = columns.iter().map(|column| column.wanted.clone()).collect();
    Request { columns, sites: Some(sites.clone()), of_new_sites: false }
}

fn converted(columns: &[Column], cells: Vec<Cells>, rows: &Rows) -> Result<Vec<Vec<f64>>, Error> {
    columns.iter().zip(cells).map(|(column, cells)| column.converted(cells, rows)).collect()
}

/// The user's file itself, if the cluster reads the same numbers in it. It is then one dataset, whichever covariates a
/// command uses.
fn as_it_is(rows: &Rows, columns: &[Column], axes: usize) -> Option<(Outgoing, Dataset)> {
    (rows.dropped() == 0 && columns.iter().all(Column::is_unchanged)).then_some(())?;
    let (csv, dataset) = parsed(rows.file.as_it_is()?).ok()?;
    let names = Vec::from_iter(columns.iter().flat_map(Column::names));
    let is_alike = dataset.len() == rows.total && dataset.axes() == names[..axes];
    (is_alike && dataset.columns(&names[axes + 1..]).is_ok()).then_some((csv, dataset))
}

fn parsed(csv: Outgoing) -> Result<(Outgoing, Dataset), DataError> {
    Ok((csv.clone(), Dataset::read(Arc::new(csv))?))
}
