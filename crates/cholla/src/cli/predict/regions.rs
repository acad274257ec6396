//! The regions of `cholla predict`: reading their labels and weights, and showing their figures.

use std::io::{self, Write};

use api::{Error, Prediction};
use geometry::Columns;
use itertools::Itertools;
use likelihood::AtSites;
use serde::Serialize;
use serde::ser::SerializeMap;

use super::Column;
use super::places::{self, Places};
use crate::cli::invalid;
use crate::cli::output::{self, figure};

/// The cluster's names for the columns of the regions' numbers and of the weights.
const SENT: [&str; 2] = ["(region)", "(weight)"];

/// The regions of some new sites.
pub struct Regions {
    /// In the order of their numbers.
    names: Vec<String>,
    pub asked: api::Regions,
}

/// One region's results.
pub struct Region {
    name: String,
    sites: usize,
    /// By name. One that is [withheld](Prediction::withholds_period_errors) is not a number.
    figures: Vec<(String, f64)>,
}

impl Regions {
    /// From a label for each of the `places`, to which it adds its columns. A place with no label is in no region.
    pub fn new(
        places: &mut Places,
        of_site: &[Option<String>],
        weights: Option<&str>,
        percentile: Option<f64>,
    ) -> Result<Self, Error> {
        let weighed = places.rows.as_ref().zip(weights);
        let mut numbers =
            weighed.map_or_else(|| Ok(places.areas()), |(rows, column)| rows.numbers(column))?;
        let (rows, sites) = (&places.rows, &mut places.columns);
        let names = of_site.iter().flatten().unique().cloned().sorted_unstable().collect_vec();
        let (mut places, mut totals) = (vec![-1.0; of_site.len()], vec![0.0; names.len()]);
        for (site, (label, weight)) in of_site.iter().zip(&mut numbers).enumerate() {
            let Some(place) = label.as_ref().and_then(|label| names.binary_search(label).ok()) else {
                *weight = 0.0;
                continue;
            };
            if weight.is_nan() || *weight < 0.0 {
                let (row, column) =
                    (rows.as_ref().map_or(site, |rows| rows.number(site)), weights.unwrap_or_default());
                let cell = if weight.is_nan() { "a gap".into() } else { format!("\"{weight}\"") };
                return Err(invalid(format!(
                    "row {row}, column `{column}`: {cell} is not a weight; it must be 0 or more"
                )));
            }
            places[site] = place as f64;
            totals[place] += *weight;
        }
        if let Some((name, _)) = names.iter().zip(totals).find(|&(_, total)| total == 0.0) {
            return Err(invalid(format!(
                "region {name:?} is empty, as all its weights are 0; clear its labels"
            )));
        }
        sites.0.extend(SENT.map(String::from).into_iter().zip([places, numbers]));
        Ok(Self { names, asked: asked(percentile) })
    }

    /// Does what the cluster would have done, if it had not been asked for `all` that it has predicted at the `sites`.
    pub fn reduce(
        &self,
        sites: &Columns,
        all: &mut Prediction,
        limit: Option<f64>,
    ) -> Result<Vec<Column>, Error> {
        let asked = likelihood::Regions::from(self.asked.clone());
        if let Some(warning) = asked.warning(all.draws.len() / all.mean.len()) {
            output::note(format_args!("warning: {warning}"));
            all.warnings.push(warning);
        }
        let found = AtSites {
            means: &all.mean,
            draws: &all.draws,
            limit: limit.map(|limit| (limit, &all.exceedance[..])),
            is_normal: all.log_mean.is_empty(),
            withholds_period_errors: all.withholds_period_errors,
        };
        found.reduce(&asked, sites).map_err(invalid)
    }

    /// Each region, from the `columns` that the sites were reduced to.
    pub fn results(self, columns: &[Column]) -> Vec<Region> {
        let region = |(nth, name)| {
            let mut region = Region { name, sites: 0, figures: Vec::new() };
            for (column, number) in
                columns.iter().map(|(column, numbers): &Column| (column.as_str(), numbers[nth]))
            {
                match column {
                    "region" => {}
                    "sites" => region.sites = number as usize,
                    "variance" => region.figures.push(("standard_error".into(), f64::sqrt(number))),
                    _ => region.figures.push((column.into(), number)),
                }
            }
            region
        };
        self.names.into_iter().enumerate().map(region).collect()
    }
}

fn asked(percentile: Option<f64>) -> api::Regions {
    api::Regions { column: SENT[0].into(), weights: Some(SENT[1].into()), percentile }
}

/// Makes each of some `sites` a region by itself, for a period.
pub fn one_for_each(sites: &mut Columns, percentile: Option<f64>) -> api::Regions {
    let columns = [(0..sites.rows()).map(|site| site as f64).collect(), vec![1.0; sites.rows()]];
    sites.0.extend(SENT.map(String::from).into_iter().zip(columns));
    asked(percentile)
}

/// Those of the `sites` that are in some region.
pub fn members(mut sites: Columns) -> Columns {
    let are_inside = Vec::from_iter(sites.0[SENT[0]].iter().map(|&region| region >= 0.0));
    places::retain(&mut sites, &are_inside);
    sites
}

impl Region {
    /// One of its figures, unless that was not asked for or is withheld.
    fn get(&self, name: &str) -> Option<f64> {
        self.figures.iter().find(|it| it.0 == name && !it.1.is_nan()).map(|it| it.1)
    }
}

/// A chance that is withheld is left out, and an error is null.
impl Serialize for Region {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("name", &self.name)?;
        map.serialize_entry("sites", &self.sites)?;
        for (name, number) in self.figures.iter().filter(|it| it.0 != "exceedance" || !it.1.is_nan()) {
            map.serialize_entry(name, number)?;
        }
        map.end()
    }
}

/// A table for people. There is at least one region.
pub fn readable(all: &[Region]) -> String {
    let row = |it: &Region| {
        let error = |name: &str| it.get(name).map_or("-".into(), output::rough);
        let with_error = |name: &str| {
            it.get(name)
                .map_or(String::new(), |it| format!("{} ± {}", figure(it), error(&format!("{name}_error"))))
        };
        [
            it.name.clone(),
            it.sites.to_string(),
            it.get("mean").map_or(String::new(), figure),
            error("standard_error"),
            it.get("exceedance").map_or(String::new(), |chance| format!("{chance:.3}")),
            with_error("sites_above"),
            with_error("share_above"),
            with_error("percentile"),
        ]
    };
    let [chance, sites, share, percentile] =
        ["exceedance", "sites above", "share above", "percentile"].map(|title| {
            if all.iter().any(|it| it.get(&title.replace(' ', "_")).is_some()) { title } else { "" }
        });
    output::titled(
        ["region", "sites", "mean", "standard error", chance, sites, share, percentile],
        all.iter().map(row),
    )
}

/// Likewise for programs.
pub fn write_csv(file: impl Write, all: &[Region]) -> io::Result<()> {
    let mut file = csv::Writer::from_writer(file);
    file.write_record(["region", "sites"].into_iter().chain(all[0].figures.iter().map(|it| it.0.as_str())))?;
    for Region { name, sites, figures } in all {
        let numbers = Vec::from_iter(figures.iter().map(|it| Some(it.1).filter(|number| !number.is_nan())));
        file.serialize((table::for_spreadsheet(name), sites, numbers))?;
    }
    file.flush()
}
