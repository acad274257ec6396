//! Some rows of a dataset, as they travel between nodes.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use tile::Twofold;

use super::Recipe;
use crate::hashing::hash;
use crate::marks::Loaded;
use crate::order::Site;
use crate::sites::Shell;
use crate::{Knot, PARTS, Paged, Sites};

/// A row begins with its number in the file, from 0, and its value.
const SITE: usize = 2;

/// What a row has after those: the parts of its site, its degrees, its covariates, the terms of its scale, its noise, its time, its slopes,
/// the two parts of its fourth coordinate, and its labels.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Layout {
    /// There is room for those of the placed site.
    pub parts: usize,
    pub is_geographic: bool,
    covariates: usize,
    scale_terms: usize,
    has_noise: bool,
    has_time: bool,
    /// That of the placed sites, once they have been moved.
    shell: Option<Shell>,
    /// If there are any, the first two coordinates follow them, as they were given.
    slopes: usize,
    /// A replicate, a level of the random effects, and a kind.
    has_labels: [bool; 3],
}

impl Layout {
    pub fn new(recipe: &Recipe, axes: usize, is_geographic: bool) -> Self {
        let Recipe { covariates, marks, metric, .. } = recipe;
        let flat = axes + usize::from(marks.replicate.is_some());
        Self {
            parts: if is_geographic || !metric.is_euclidean() || flat > 3 { PARTS } else { flat },
            is_geographic,
            covariates: covariates.len(),
            scale_terms: marks.scale.len(),
            has_noise: marks.noise.is_some(),
            has_time: recipe.has_time(),
            shell: None,
            slopes: marks.slopes.len(),
            has_labels: [&marks.replicate, &marks.effects, &marks.nugget_by].map(Option::is_some),
        }
    }

    fn covariates(self) -> Range<usize> {
        let first = SITE + self.parts + 2 * usize::from(self.is_geographic);
        first..first + self.covariates
    }

    /// The column that follows the covariates and the terms of the scale.
    fn after_terms(self) -> usize {
        self.covariates().end + self.scale_terms
    }

    fn time(self) -> usize {
        self.after_terms() + usize::from(self.has_noise)
    }

    fn slopes(self) -> Range<usize> {
        let first = self.time() + usize::from(self.has_time);
        first..first + self.slopes
    }

    /// It is empty if there is no time.
    fn fourth(self) -> Range<usize> {
        let first = self.slopes().end + 2 * usize::from(self.slopes > 0);
        first..first + 2 * usize::from(self.has_time)
    }

    /// The columns of the labels that it has.
    pub fn labels(self) -> [Option<usize>; 3] {
        std::array::from_fn(|nth| self.has_labels[nth].then(|| self.after_labels(nth)))
    }

    pub fn width(self) -> usize {
        self.after_labels(self.has_labels.len())
    }

    /// The column that follows those of the first so many labels.
    fn after_labels(self, count: usize) -> usize {
        let labels = self.has_labels[..count].iter().filter(|&&has| has).count();
        self.fourth().end + labels
    }
}

/// Rows with all that a [`Recipe`] reads of them. Each *site* is one row, or if they are merged, the rows of a station.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rows {
    pub(super) layout: Layout,
    /// Row after row.
    #[serde(serialize_with = "as_bytes", deserialize_with = "from_bytes")]
    pub(super) numbers: Vec<f64>,
    /// Where the rows of each site end. It is empty if each has one.
    pub(super) ends: Vec<u32>,
}

impl Rows {
    /// With room for so many.
    pub(super) fn new(layout: Layout, rows: usize) -> Self {
        Self { layout, numbers: Vec::with_capacity(rows * layout.width()), ends: Vec::new() }
    }

    /// How many rows there are.
    pub fn count(&self) -> usize {
        self.numbers.len() / self.layout.width()
    }

    /// How many sites they make.
    pub fn sites(&self) -> usize {
        if self.ends.is_empty() { self.count() } else { self.ends.len() }
    }

    /// Those of one site. The one with the least noise comes first.
    #[inline]
    pub fn of_site(&self, site: usize) -> Range<usize> {
        match self.ends.get(site) {
            Some(&end) => site.checked_sub(1).map_or(0, |before| self.ends[before] as usize)..end as usize,
            None => site..site + 1,
        }
    }

    /// The number of each in the uploaded file, from 0.
    pub fn in_file(&self) -> Vec<u32> {
        self.each().map(|row| row[0] as u32).collect()
    }

    /// The value of each.
    pub fn values(&self) -> Vec<f64> {
        self.column(1)
    }

    /// Each covariate.
    pub fn covariates(&self) -> Vec<Vec<f64>> {
        self.layout.covariates().map(|column| self.column(column)).collect()
    }

    /// One of the [terms of their scale](Sites::scale_terms).
    pub(super) fn scale_term(&self, term: usize) -> Vec<f64> {
        self.column(self.layout.covariates().end + term)
    }

    /// The known noise of each.
    pub fn noise(&self) -> Option<Vec<f64>> {
        self.layout.has_noise.then(|| self.column(self.layout.after_terms()))
    }

    /// Each column whose coefficient varies.
    pub(super) fn slopes(&self) -> Vec<Paged<f64>> {
        self.layout.slopes().map(|column| self.column(column).into()).collect()
    }

    /// The [loadings](crate::MarkedSites::loadings) of each row, on knots that are a `step` apart. They must have slopes.
    pub fn loadings(&self, step: f64) -> impl Iterator<Item = Vec<(Knot, f64)>> {
        let (slopes, replicates) = (self.layout.slopes(), self.layout.labels()[0]);
        self.each().map(move |row| {
            let (place, replicate) =
                ([row[slopes.end], row[slopes.end + 1]], replicates.map_or(0, |it| row[it] as u32));
            let loaded = Loaded { place, is_geographic: self.layout.is_geographic, replicate };
            loaded.loadings(step, row[slopes.clone()].iter().copied())
        })
    }

    /// The [kind](Sites::kind) of each site. All the rows of a station have one.
    pub fn kinds(&self) -> Vec<u8> {
        let (width, column) = (self.layout.width(), self.layout.labels()[2]);
        let kind = |site| column.map_or(0, |it| self.numbers[self.of_site(site).start * width + it] as u8);
        (0..self.sites()).map(kind).collect()
    }

    /// The time of each row, as it was given.
    pub(super) fn times(&self) -> Option<Vec<f64>> {
        self.layout.has_time.then(|| self.column(self.layout.time()))
    }

    /// The fourth coordinate of each site, if they have times.
    pub(super) fn fourths(&self) -> Option<Vec<Twofold>> {
        let of_site = |site| {
            let at = self.of_site(site).start * self.layout.width() + self.layout.fourth().start;
            Twofold { hi: self.numbers[at], lo: self.numbers[at + 1] }
        };
        self.layout.has_time.then(|| (0..self.sites()).map(of_site).collect())
    }

    /// The replicate of each row, its level of the random effects, and its kind.
    pub fn labels(&self) -> [Option<Vec<u32>>; 3] {
        self.layout.labels().map(|column| column.map(|it| self.each().map(|row| row[it] as u32).collect()))
    }

    /// Some of them, unmerged.
    pub(super) fn slice(&self, rows: Range<usize>) -> Self {
        Self { layout: self.layout, numbers: self.numbers_of(rows).to_vec(), ends: Vec::new() }
    }

    pub(super) fn numbers_of(&self, rows: Range<usize>) -> &[f64] {
        &self.numbers[rows.start * self.layout.width()..rows.end * self.layout.width()]
    }

    pub(super) fn each(&self) -> std::slice::ChunksExact<'_, f64> {
        self.numbers.chunks_exact(self.layout.width())
    }

    /// Each site, as the order sees it.
    pub(super) fn points(&self) -> impl Iterator<Item = Site> {
        let chart = self.layout.shell.and_then(|shell| Some((shell, self.fourths()?)));
        self.uncharted().enumerate().map(move |(nth, site @ Site { point: [x, y, time], .. })| {
            chart.as_ref().map_or(site, |(shell, fourths)| Site {
                point: shell.chart([x, y, time, fourths[nth].hi]),
                ..site
            })
        })
    }

    /// The same at its first three coordinates.
    pub(super) fn uncharted(&self) -> impl Iterator<Item = Site> {
        let (width, has_height) = (self.layout.width(), self.layout.parts > 2);
        (0..self.sites()).map(move |site| {
            let row = &self.numbers[self.of_site(site).start * width..];
            Site {
                point: [row[SITE], row[SITE + 1], if has_height { row[SITE + 2] } else { 0.0 }],
                index: row[0] as u32,
            }
        })
    }

    /// One of each site's [parts](Sites::parts). Its degrees follow the last.
    pub(super) fn part(&self, part: usize) -> Vec<f64> {
        let width = self.layout.width();
        (0..self.sites()).map(|site| self.numbers[self.of_site(site).start * width + SITE + part]).collect()
    }

    pub(super) fn degrees(&self) -> Vec<[f64; 2]> {
        let [lon, lat] = [0, 1].map(|axis| self.part(self.layout.parts + axis));
        lon.into_iter().zip(lat).map(Into::into).collect()
    }

    /// Of rows that are neither placed nor merged yet.
    pub(super) fn given_sites(&self) -> Sites {
        let parts = (0..self.layout.parts).map(|part| self.part(part)).collect();
        Sites::of_columns(parts, self.layout.is_geographic.then(|| self.degrees().into()))
            .with_noise(self.noise())
    }

    pub(super) fn move_to(&mut self, placed: &Sites) {
        let (Layout { parts, .. }, width, all) = (self.layout, self.layout.width(), placed.parts());
        for (nth, row) in self.numbers.chunks_exact_mut(width).enumerate() {
            (0..parts).for_each(|part| row[SITE + part] = all[part][nth]);
            if let [hi, lo] = &mut row[self.layout.fourth()] {
                Twofold { hi: *hi, lo: *lo } = placed.placed(nth)[3];
            }
        }
        self.layout.shell = placed.placing().shell;
    }

    /// A sum over the rows that is the same in any order, and changes if one is lost, repeated or given another's value.
    pub(super) fn tally(&self) -> u64 {
        self.each().map(|row| hash(row[..SITE].iter().map(|it| it.to_bits()))).fold(0, u64::wrapping_add)
    }

    fn column(&self, column: usize) -> Vec<f64> {
        self.each().map(|row| row[column]).collect()
    }
}

fn as_bytes<S: Serializer>(numbers: &[f64], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytemuck::cast_slice(numbers))
}

fn from_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<f64>, D::Error> {
    Ok(<&[u8]>::deserialize(deserializer)?.as_chunks().0.iter().copied().map(f64::from_ne_bytes).collect())
}
