//! Measurements read from CSV. Every row is used, or the file is refused.

mod witness;

use std::sync::Arc;

use tile::{Intact, Sealed};

use crate::input::{
    Columns, DataError, Domain, Source, Table, columns, coordinate, find, header, latitude, longitude,
    measurement, typed, variance,
};
use crate::marks::{Directions, Distinct};
use crate::{Centre, MarkedSites, Marks, Metric, Sites};

/// What must be known of a dataset to plan an evaluation.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Census {
    /// All its rows.
    pub rows: usize,
    /// Those at the site of an earlier row. It is an estimate, which may be off by about 1% of the others.
    pub repeats: usize,
    /// Whether its requests get [`Marks::checks_labels`](crate::Marks::checks_labels), as all do that this release checked.
    pub checks_labels: bool,
}

/// What the check of a file has found.
pub struct Checked {
    /// Its rows and repeats.
    pub census: Census,
    /// The names of all its columns.
    pub header: Vec<String>,
    /// Those of the coordinates.
    pub axes: Vec<String>,
    distinct: Distinct,
}

impl Checked {
    /// The least `count` hashes of its sites, in order. Those of several files tell how many sites they share.
    pub fn sketch(&self, count: usize) -> Vec<u64> {
        self.distinct.least(count)
    }
}

/// Sites and the value measured at each, in the order of the file. Never empty.
#[derive(Clone, Debug)]
pub struct Dataset {
    sites: Sites,
    values: Sealed<Vec<f64>>,
    axes: Axes,
    /// Other columns are parsed only when asked for, so a bad cell in an unused one does no harm.
    source: Arc<dyn Source>,
    /// It has about one of the file's rows in this many.
    thinning: u64,
    /// How the sites were placed, unless they are as the file has them.
    placement: Option<(Arc<MarkedSites>, Metric)>,
    /// The dataset that it was [selected](Self::select) from, and its rows there.
    chosen_from: Option<Arc<(Self, Sealed<Vec<u32>>)>>,
    /// A column that is not in the file, with its name.
    computed: Option<Arc<(String, Sealed<Vec<f64>>)>>,
}

impl Dataset {
    /// Reads plain or gzipped CSV with columns `x,y,value`, `x,y,z,value` or `lon,lat,value`.
    pub fn from_csv(bytes: &[u8]) -> Result<Self, DataError> {
        Self::read(Arc::new(bytes.to_vec()))
    }

    /// The same, from a file that need not be in memory.
    pub fn read(source: Arc<dyn Source>) -> Result<Self, DataError> {
        Self::sample(source, 1)
    }

    /// About one row in this many of such a file, evenly spread. The same rows are taken of any other column.
    pub fn sample(source: Arc<dyn Source>, thinning: u64) -> Result<Self, DataError> {
        let axes = measurements_among(&header(&*source)?)?.0;
        let read = || {
            let (mut points, mut values) = (Vec::new(), Vec::new());
            each_row(&*source, thinning, |point, value| {
                points.push(point);
                values.push(value);
            })?;
            Ok::<_, DataError>((sites(axes[0].0 == "lon", points), Sealed::from(values)))
        };
        // No answer rests on a sample.
        let (sites, values) = if thinning > 1 { read() } else { tile::made_twice(read) }?;
        Ok(Self { sites, values, axes, source, thinning, placement: None, chosen_from: None, computed: None })
    }

    /// Gives `visit` the value of every row of its file in turn, even if it is only a [sample](Self::sample) of those.
    pub fn each_value_of_file(&self, mut visit: impl FnMut(f64)) -> Result<(), DataError> {
        if self.is_sample() {
            return each_row(&*self.source, 1, |_, value| visit(value)).map(drop);
        }
        self.values().iter().copied().for_each(visit);
        Ok(())
    }

    /// The same, with each row's known noise from the column of this `name`.
    pub fn each_noisy_value_of_file(
        &self,
        name: &str,
        mut visit: impl FnMut(f64, f64),
    ) -> Result<(), DataError> {
        let header = header(&*self.source)?;
        let wanted =
            [(find(&header, "value")?, measurement as Domain), (find(&header, name)?, variance as Domain)];
        typed::each_row(&*self.source, 1, &wanted, |cells| visit(cells[0], cells[1])).map(drop)
    }

    /// The same, with each row's cells in the columns of these `names`.
    pub fn each_row_of_file(&self, names: &[String], visit: impl FnMut(&[f64])) -> Result<(), DataError> {
        let header = header(&*self.source)?;
        let wanted = names.iter().map(|name| Ok((find(&header, name)?, measurement as Domain)));
        typed::each_row(&*self.source, 1, &wanted.collect::<Result<Vec<_>, DataError>>()?, visit).map(drop)
    }

    /// Whether it is a [sample](Self::sample) that leaves some rows out.
    pub fn is_sample(&self) -> bool {
        self.thinning > 1
    }

    /// Stands for a stored dataset, with these sites and [axes](Self::axes). It has no values and no other columns.
    pub(crate) fn of_stored(
        sites: Sites,
        axes: &[String],
        placement: Option<(Arc<MarkedSites>, Metric)>,
    ) -> Self {
        let axes = axes_among(axes).expect("they are those of a dataset");
        Self {
            sites,
            values: Vec::new().into(),
            axes,
            source: Arc::new(Vec::new()),
            thinning: 1,
            placement,
            chosen_from: None,
            computed: None,
        }
    }

    /// The same rows, [placed](MarkedSites::place) for a model.
    pub fn placed(&self, marked: Arc<MarkedSites>, metric: Metric) -> Result<Self, DataError> {
        let (sites, values, source) = (marked.place(&metric)?, self.values.clone(), self.source.clone());
        Ok(Self {
            sites,
            values,
            source,
            placement: Some((marked, metric)),
            chosen_from: self.chosen_from.clone(),
            computed: self.computed.clone(),
            ..*self
        })
    }

    /// The same rows with other values.
    pub fn with_values(&self, values: Vec<f64>) -> Self {
        Self { values: values.into(), ..self.clone() }
    }

    /// The same rows, which are not a [selection](Self::select), with a column that [marks](MarkedSites::read) may name.
    pub fn with_column(&self, name: &str, column: Vec<f64>) -> Self {
        Self { computed: Some(Arc::new((name.into(), column.into()))), ..self.clone() }
    }

    /// Only these rows, of which there must be some. They keep the centre and the kinds that they have among all.
    pub fn select(&self, rows: Vec<u32>) -> Self {
        Self {
            sites: self.sites.select(&rows),
            values: Vec::from_iter(rows.iter().map(|&row| self.values[row as usize])).into(),
            source: self.source.clone(),
            placement: None,
            chosen_from: Some(Arc::new((self.clone(), rows.into()))),
            computed: None,
            ..*self
        }
    }

    /// These rows, each of which stands for a [station](Sites::station). The file's other columns are still those of all rows.
    pub fn as_stations(&self, rows: &[u32]) -> Self {
        let (sites, values) = (
            self.sites.select(rows).numbered(),
            Vec::from_iter(rows.iter().map(|&row| self.values[row as usize])).into(),
        );
        Self {
            sites,
            values,
            axes: self.axes,
            source: self.source.clone(),
            placement: None,
            chosen_from: self.chosen_from.clone(),
            computed: self.computed.clone(),
            thinning: self.thinning,
        }
    }

    /// Checks a file as [`read`](Self::read) does, but keeps nothing of it.
    pub fn check(source: &dyn Source) -> Result<Census, DataError> {
        Ok(Self::check_each(source, |_, _, _| ())?.census)
    }

    /// The same, from its text. `visit` sees each row's site, its cells that are numbers, and the table at that row.
    pub fn check_each(
        source: &dyn Source,
        mut visit: impl FnMut([f64; 3], &[Option<f64>], &Table),
    ) -> Result<Checked, DataError> {
        let (mut rows, mut distinct, mut table) = (0, Distinct::default(), Table::of(source)?);
        let header = table.header().to_vec();
        let ((axes, wanted), mut cells) = (measurements_among(&header)?, vec![None; header.len()]);
        let others =
            Vec::from_iter((0..header.len()).filter(|&column| wanted.iter().all(|it| it.0 != column)));
        while table.advance()? {
            for &(column, domain) in &wanted {
                cells[column] = Some(table.number(column, domain)?);
            }
            others.iter().for_each(|&column| cells[column] = table.any_number(column));
            let along =
                |axis: usize| wanted[..axes.len()].get(axis).and_then(|it| cells[it.0]).unwrap_or(0.0);
            let point = [along(0), along(1), along(2)];
            rows += 1;
            distinct.add(point.into_iter());
            visit(point, &cells, &table);
        }
        let census = Census { rows, repeats: rows.saturating_sub(distinct.estimate()), checks_labels: true };
        let axes = Self::axes_among(&header)?;
        if rows == 0 { Err(DataError::NoRows) } else { Ok(Checked { census, header, axes, distinct }) }
    }

    /// The [centre](Centre::of) of all the rows of a file, without holding them.
    pub fn centre(source: &dyn Source) -> Result<Centre, DataError> {
        const AT_ONCE: usize = 1024;
        if axes_among(&header(source)?)?[0].0 != "lon" {
            return Err(DataError::CentreInPlane);
        }
        let (mut sum, mut places) = (Directions::default(), Vec::new());
        each_row(source, 1, |[lon, lat, _], _| {
            if places.len() == AT_ONCE {
                sum.add(&Sites::from_lon_lat(places.drain(..)));
            }
            places.push([lon, lat]);
        })?;
        sum.add(&Sites::from_lon_lat(places));
        sum.centre().ok_or(DataError::NoCentre)
    }

    /// The columns that would be the coordinates of a file with this header.
    pub fn axes_among(header: &[String]) -> Result<Vec<String>, DataError> {
        Ok(axes_among(header)?.iter().map(|(name, _)| (*name).into()).collect())
    }

    /// The number of rows, at least one.
    #[expect(clippy::len_without_is_empty, reason = "a dataset is never empty")]
    pub fn len(&self) -> usize {
        self.sites.len()
    }

    /// Where each row was measured.
    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    /// The `value` column.
    pub fn values(&self) -> &[f64] {
        &self.values
    }

    /// Whether the sites came as longitude and latitude, which puts distances in km.
    pub fn is_geographic(&self) -> bool {
        self.axes[0].0 == "lon"
    }

    /// The names of the columns that hold the coordinates.
    pub fn axes(&self) -> Vec<String> {
        self.axes.iter().map(|(name, _)| (*name).into()).collect()
    }

    /// New sites, from columns with the same coordinates as the dataset's. They are placed as its own are.
    pub fn locate(&self, columns: &Columns) -> Result<Sites, DataError> {
        self.place_alike(&self.mark(columns)?)
    }

    /// The same for `new` sites that are [marked](Self::mark) already.
    pub fn place_alike(&self, new: &MarkedSites) -> Result<Sites, DataError> {
        self.placement.as_ref().map_or_else(|| Ok(new.sites().clone()), |(_, metric)| new.place(metric))
    }

    /// The [level](MarkedSites::levels) of each of those new sites. One that the data lacks is numbered after the data's.
    pub fn levels_of(&self, new: &MarkedSites) -> Vec<u32> {
        self.marked().levels_of(new)
    }

    /// Those new sites before any placement, with what their rows say besides.
    pub fn mark(&self, columns: &Columns) -> Result<MarkedSites, DataError> {
        let sites = self.unplaced(columns)?;
        match &self.placement {
            Some((marked, _)) => marked.locate(sites, columns),
            None => Ok(MarkedSites::at_times(sites, None)),
        }
    }

    /// Its rows as they were before any placement.
    pub fn marked(&self) -> Arc<MarkedSites> {
        let plain = || Arc::new(MarkedSites::at_times(self.sites.clone(), None));
        self.placement.as_ref().map_or_else(plain, |(marked, _)| marked.clone())
    }

    fn unplaced(&self, columns: &Columns) -> Result<Sites, DataError> {
        let mut points = vec![[0.0; 3]; columns.rows()];
        for (axis, &(name, domain)) in self.axes.iter().enumerate() {
            let column = columns.column_within(name, domain)?;
            points.iter_mut().zip(column).for_each(|(point, &number)| point[axis] = number);
        }
        Ok(sites(self.is_geographic(), points))
    }

    /// Parses any columns of the file, such as covariates, in one pass.
    pub fn columns(&self, names: &[String]) -> Result<Vec<Vec<f64>>, DataError> {
        let Some((all, rows)) = self.chosen_from.as_deref() else {
            return columns::read(&*self.source, self.thinning, names, measurement);
        };
        let chosen = |column: Vec<f64>| rows.iter().map(|&row| column[row as usize]).collect();
        Ok(all.columns(names)?.into_iter().map(chosen).collect())
    }

    fn table(&self) -> Result<Table<'_>, DataError> {
        Ok(Table::of(&*self.source)?.thinned(self.thinning))
    }
}

impl MarkedSites {
    /// Reads the columns that the marks name, and the times if they are wanted.
    pub fn read(dataset: &Dataset, marks: &Marks, has_time: bool) -> Result<Self, DataError> {
        if marks.centre.is_some() && !dataset.is_geographic() {
            return Err(DataError::CentreInPlane);
        } else if let Some((all, rows)) = dataset.chosen_from.as_deref() {
            return Ok(Self::read(all, marks, has_time)?.select(rows));
        }
        let column = |name: &str, domain| match dataset.computed.as_deref() {
            Some((its, column)) if its == name => Ok(column.to_vec()),
            _ => Ok(columns::read(&*dataset.source, dataset.thinning, &[name.into()], domain)?.remove(0)),
        };
        Self::of_table(&dataset.sites, column, || dataset.table(), marks, has_time)
    }
}

impl Intact for Dataset {
    fn is_intact(&self) -> bool {
        self.sites.is_intact()
            && self.values.is_intact()
            && self.computed.as_ref().is_none_or(|it| it.1.is_intact())
            && self.chosen_from.as_ref().is_none_or(|it| it.0.is_intact() && it.1.is_intact())
            && self.placement.as_ref().is_none_or(|it| it.0.is_intact())
    }
}

/// Gives `visit` the coordinates and the value of about one row in `thinning`.
fn each_row(
    source: &dyn Source,
    thinning: u64,
    mut visit: impl FnMut([f64; 3], f64),
) -> Result<Axes, DataError> {
    let ((axes, wanted), mut is_empty) = (measurements_among(&header(source)?)?, true);
    typed::each_row(source, thinning, &wanted, |cells| {
        is_empty = false;
        match *cells {
            [x, y, value] => visit([x, y, 0.0], value),
            [x, y, z, value] => visit([x, y, z], value),
            _ => unreachable!("a site has two coordinates or three"),
        }
    })?;
    if is_empty { Err(DataError::NoRows) } else { Ok(axes) }
}

/// The axes, and the places of their columns and then of the value's.
pub(crate) fn measurements_among(header: &[String]) -> Result<(Axes, Vec<(usize, Domain)>), DataError> {
    let axes = axes_among(header)?;
    let all = axes.iter().copied().chain([("value", measurement as Domain)]);
    Ok((axes, all.map(|(name, domain)| Ok((find(header, name)?, domain))).collect::<Result<_, _>>()?))
}

fn axes_among(header: &[String]) -> Result<Axes, DataError> {
    let has = |name| header.iter().any(|column| column == name);
    let planar = has("x") && has("y");
    if planar && has("lon") && has("lat") {
        Err(DataError::TwoGeometries)
    } else if !planar && (has("lon") || has("lat")) {
        Ok(&[("lon", longitude), ("lat", latitude)])
    } else if has("z") {
        Ok(&[("x", coordinate), ("y", coordinate), ("z", coordinate)])
    } else {
        Ok(&[("x", coordinate), ("y", coordinate)])
    }
}

fn sites(geographic: bool, points: Vec<[f64; 3]>) -> Sites {
    if geographic {
        Sites::from_lon_lat(points.into_iter().map(|[lon, lat, _]| [lon, lat]))
    } else {
        Sites::from_points(points)
    }
}

/// The columns that hold the coordinates.
type Axes = &'static [(&'static str, Domain)];
