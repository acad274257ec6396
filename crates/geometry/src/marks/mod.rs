//! What a row may have besides its site and its value: a time, a replicate, a group, a kind, and a known error variance.
//!
//! The numerics know only a covariance that falls with Euclidean distance. So a richer model [places](MarkedSites::place)
//! the rows in a space where that is true of it. See `journal/decisions/models.md`, and `journal/decisions/schema.md` for how the data and
//! new sites are sure to be placed alike.

mod centre;
mod kinds;
mod knots;
mod labels;
mod levels;
mod matching;
mod metric;
mod panel;
mod repeats;
mod separation;
mod spread;
mod wire;

use std::sync::Arc;

pub use centre::Centre;
pub use kinds::{MOST_KINDS, compare_kinds};
pub use knots::{Knot, MOST_SLOPES, knots_among};
pub use levels::Numbering;
pub use matching::NearMisses;
pub use metric::{Anisotropy, Metric};
pub use panel::{Moment, Panel, Station, Visit};
use serde::{Deserialize, Serialize};
use tile::Intact;

pub(crate) use self::centre::Directions;
pub(crate) use self::kinds::Kinds;
pub(crate) use self::knots::Loaded;
use self::labels::labelled;
pub(crate) use self::labels::{FirstUse, Labels, labelled_among};
use self::metric::Extent;
pub(crate) use self::repeats::Distinct;
pub(crate) use self::spread::Spread;
use crate::input::{Domain, coordinate, measurement, variance};
use crate::{Columns, DataError, Paged, Sites, Table};

/// The column that a model in space and time reads.
pub const TIME: &str = "time";

/// What a request says about its rows, beside their coordinates and values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    /// The column with a known error variance for each row, which is added to the nugget.
    pub noise: Option<String>,
    /// Rows that differ in this column are independent.
    pub replicate: Option<String>,
    /// Rows that agree in this column share a random effect. Without it, any effects of the model are by site.
    pub effects: Option<String>,
    /// Each label in this column has a nugget of its own.
    pub nugget_by: Option<String>,
    /// The columns whose coefficients vary over the map.
    pub slopes: Vec<String>,
    /// The step between their [knots](Knot), in the units of the range. It is zero without slopes.
    pub knots: f64,
    /// The columns that the logarithm of the standard deviation is linear in.
    pub scale: Vec<String>,
    /// Whether new sites may be of replicates that the data lacks.
    pub new_replicates: bool,
    /// Whether the labels of the replicates say nothing of their order in time.
    pub unordered_replicates: bool,
    /// For anisotropy on the sphere; that [of the dataset](Centre::of) unless given.
    pub centre: Option<Centre>,
    /// Whether to refuse different labels that would be read as one, such as `2021.1` and `2021.10`.
    pub checks_labels: bool,
}

/// All that placing a row takes from the dataset as a whole. It is worked out once, when the dataset is read, and then
/// shared: neither a selection of rows nor new sites can change it.
#[derive(Debug)]
struct Schema {
    marks: Marks,
    /// Nothing in the plane, in space, and for sites that surround the sphere evenly.
    centre: Option<Centre>,
    /// Sets the step between replicates.
    extent: Extent,
    labels: Labels,
    /// Those in the column of effects.
    groups: Labels,
    kinds: Kinds,
}

/// Sites with what their rows say besides.
#[derive(Clone, Debug)]
pub struct MarkedSites {
    /// They carry the known noise.
    sites: Sites,
    times: Option<Paged<f64>>,
    /// As the schema's labels number them.
    replicates: Option<Paged<u32>>,
    /// Likewise the labels in the column of effects.
    groups: Option<Paged<u32>>,
    /// And those in the column that chooses the nugget.
    kinds: Option<Paged<u32>>,
    /// The columns whose coefficients vary.
    slopes: Vec<Paged<f64>>,
    schema: Arc<Schema>,
    /// For new sites: of them together with the dataset. It only bounds their rounding errors.
    joint_extent: Option<Extent>,
}

impl MarkedSites {
    /// These `sites`, with the marks of their rows. `column` reads numbers, and the table is opened once for each column of labels.
    pub(crate) fn of_table<'a>(
        sites: &Sites,
        column: impl Fn(&str, Domain) -> Result<Vec<f64>, DataError>,
        open: impl Fn() -> Result<Table<'a>, DataError>,
        marks: &Marks,
        has_time: bool,
    ) -> Result<Self, DataError> {
        let noise = marks.noise.as_ref().map(|name| column(name, variance)).transpose()?;
        let times = has_time.then(|| column(TIME, coordinate)).transpose()?;
        let labels = |name: &String| {
            let mut labels = Labels::default();
            let read = || {
                let numbers;
                (numbers, labels) = labelled(open()?, name, marks.checks_labels)?;
                Ok::<_, DataError>(numbers)
            };
            tile::made_twice(read).map(|numbers| (numbers, labels))
        };
        let [replicates, groups, kinds] = [&marks.replicate, &marks.effects, &marks.nugget_by]
            .map(|name| name.as_ref().map(labels).transpose());
        let ranked = |((all, labels), name): ((_, _), &String)| Kinds::of(&labels, name).map(|it| (all, it));
        let kinds = kinds?.zip(marks.nugget_by.as_ref()).map(ranked).transpose()?;
        let terms = marks.scale.iter().map(|name| column(name, measurement).map(Paged::from));
        let sites = sites.clone().with_noise(noise).with_scale_terms(terms.collect::<Result<_, _>>()?);
        let slopes = marks.slopes.iter().map(|name| column(name, measurement).map(Paged::from));
        let rows = Self::new(sites, times, [replicates?, groups?], kinds, marks.clone());
        Ok(Self { slopes: slopes.collect::<Result<_, _>>()?, ..rows })
    }

    /// Sites of one replicate, with a time for each or for none.
    pub fn at_times(sites: Sites, times: Option<Vec<f64>>) -> Self {
        Self::new(sites, times, [None, None], None, Marks::default())
    }

    fn new(
        sites: Sites,
        times: Option<Vec<f64>>,
        labelled: [Option<(Vec<u32>, Labels)>; 2],
        kinds: Option<(Vec<u32>, Kinds)>,
        marks: Marks,
    ) -> Self {
        let [(replicates, labels), (groups, of_groups)] = labelled.map(Option::unzip);
        let (kinds, of_kinds) = kinds.unzip();
        let schema = Schema {
            centre: marks.centre.or_else(|| Centre::of(&sites)),
            extent: Extent::of(&[&sites], &[times.as_deref()]),
            labels: labels.unwrap_or_default(),
            groups: of_groups.unwrap_or_default(),
            kinds: of_kinds.unwrap_or_default(),
            marks,
        };
        let (times, replicates) = (times.map(Paged::from), replicates.map(Paged::from));
        Self {
            sites,
            times,
            replicates,
            groups: groups.map(Paged::from),
            kinds: kinds.map(Paged::from),
            slopes: Vec::new(),
            schema: Arc::new(schema),
            joint_extent: None,
        }
    }

    /// New sites for the dataset that these were read from. They have no known noise.
    pub(crate) fn locate(&self, sites: Sites, columns: &Columns) -> Result<Self, DataError> {
        let Schema { marks, labels, groups, .. } = &*self.schema;
        let times = self.times.as_ref().map(|_| columns.column_within(TIME, coordinate)).transpose()?;
        let numbered = |name: &String| labels.of_new_sites(name, columns.column(name)?, marks.new_replicates);
        let effects = marks.effects.as_ref().filter(|name| columns.0.contains_key(*name));
        let groups = effects.map(|name| groups.of_new_sites(name, columns.column(name)?, true));
        let slope = |name: &String| Ok(columns.column_within(name, measurement)?.to_vec().into());
        Ok(Self {
            slopes: marks.slopes.iter().map(slope).collect::<Result<_, DataError>>()?,
            groups: groups.transpose()?.map(Paged::from),
            kinds: None,
            replicates: marks.replicate.as_ref().map(numbered).transpose()?.map(Paged::from),
            joint_extent: self
                .schema
                .extent
                .with_new(&sites, times)
                .or_else(|| Some(Extent::of(&[&self.sites, &sites], &[self.times(), times]))),
            times: times.map(|times| times.to_vec().into()),
            schema: self.schema.clone(),
            sites,
        })
    }

    /// These rows as new sites of the dataset's others. They keep their kinds only if those `are_pollutants`.
    pub fn into_new_sites(self, are_pollutants: bool) -> Self {
        Self { sites: self.sites.with_noise(None), kinds: self.kinds.filter(|_| are_pollutants), ..self }
    }

    /// The marks that they were read by. For an anisotropic metric on the sphere the centre is filled in, so that these
    /// marks give the same model on any other rows: those of a fold, say.
    pub fn resolved_marks(&self, metric: &Metric) -> Result<Marks, DataError> {
        Ok(Marks { centre: self.centre_for(metric)?, ..self.schema.marks.clone() })
    }

    /// Nothing if the metric does not depend on a centre.
    fn centre_for(&self, metric: &Metric) -> Result<Option<Centre>, DataError> {
        match metric.anisotropy {
            Some(_) if self.sites.degrees().is_some() => {
                self.schema.centre.map(Some).ok_or(DataError::NoCentre)
            }
            None if self.schema.marks.centre.is_some() => Err(DataError::CentreUnused),
            _ => Ok(None),
        }
    }

    /// The sites as they were given, with their known noise.
    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    /// The time of each row, if the model has times.
    pub fn times(&self) -> Option<&[f64]> {
        self.times.as_deref()
    }

    /// The rows with these indices, in that order.
    pub fn select(&self, indices: &[u32]) -> Self {
        use crate::sites::selected;
        Self {
            sites: self.sites.select(indices),
            times: self.times.as_ref().map(|all| selected(all, indices).into()),
            replicates: self.replicates.as_ref().map(|all| selected(all, indices).into()),
            groups: self.groups.as_ref().map(|all| selected(all, indices).into()),
            kinds: self.kinds.as_ref().map(|all| selected(all, indices).into()),
            slopes: self.slopes.iter().map(|all| selected(all, indices).into()).collect(),
            schema: self.schema.clone(),
            joint_extent: self.joint_extent,
        }
    }
}

impl Intact for MarkedSites {
    fn is_intact(&self) -> bool {
        self.sites.is_intact()
            && self.times.is_intact()
            && self.replicates.is_intact()
            && self.groups.is_intact()
            && self.kinds.is_intact()
            && self.slopes.is_intact()
    }
}
