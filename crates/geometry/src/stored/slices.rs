//! Reading the dataset in *slices* of consecutive rows, and dealing those into buckets.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::rows::Layout;
use super::{Home, Life, Recipe, Record, Rows, Store, require};
use crate::dataset::measurements_among;
use crate::hashing::hash;
use crate::input::{coordinate, find, header, is_sampled, measurement, typed, variance};
use crate::marks::{FirstUse, Kinds, Labels, Spread, labelled_among};
use crate::sites::sphere;
use crate::{Bounds, DataError, Numbering, Source, TIME, Table};

/// The home of a slice goes through all of its part. So a part is cut into a few slices of this many rows,
const SMALL_SLICES: [usize; 2] = [4, 1 << 16];
/// or if it is long, into up to so many of at least that many.
const LARGE_SLICES: [usize; 2] = [16, 1 << 20];
/// There are about this many buckets, if each then has between the fewest and the most rows.
const BUCKETS: usize = 256;
const IN_BUCKET: [usize; 2] = [4_096, 65_536];
/// About this many rows of each are in the sample that the buckets are drawn from.
const SAMPLED: usize = 32;
/// The different sites are counted among the hashes of about this many rows.
const HASHES: usize = 32_768;
/// Replicates are this far apart along a fourth axis, which is more than any two sites are.
const BETWEEN_REPLICATES: f64 = 1e60;

/// A row's site as it was given, and its replicate.
pub(super) type Place = [f64; 4];

pub(super) fn places(rows: &Rows) -> impl Iterator<Item = Place> {
    let column = rows.layout.labels()[0];
    rows.points().zip(rows.each()).map(move |(site, row)| {
        let [x, y, z] = site.point;
        [x, y, z, column.map_or(0.0, |it| BETWEEN_REPLICATES * row[it])]
    })
}

/// Its page has its rows, whose labels are numbered as if there were no others.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Slice {
    part: usize,
    /// The rows of the earlier parts.
    before: usize,
    rows: Range<usize>,
    all: usize,
}

/// What a slice says of its rows.
#[derive(Serialize, Deserialize)]
pub(super) struct Read {
    axes: Vec<String>,
    spread: Spread,
    sample: Vec<Place>,
    /// The hashes of those of its sites whose hashes are small.
    hashes: Vec<u64>,
    tally: u64,
    /// Of its replicates, its groups and its kinds, by their numbers.
    labels: [Vec<FirstUse>; 3],
    /// The replicate and the group of each of its levels.
    levels: Vec<[u32; 2]>,
}

impl Slice {
    pub fn all(store: &Store) -> Vec<Self> {
        let (mut slices, mut before, all) = (Vec::new(), 0, store.parts.iter().sum());
        for (part, &rows) in store.parts.iter().enumerate() {
            let count = rows.div_ceil(SMALL_SLICES[1]).min(SMALL_SLICES[0]);
            let count = count.max((rows / LARGE_SLICES[1]).min(LARGE_SLICES[0]));
            let edge = |nth: usize| before + nth * rows / count;
            slices.extend((0..count).map(|nth| Self { part, before, rows: edge(nth)..edge(nth + 1), all }));
            before += rows;
        }
        slices
    }

    fn read(&self, source: &dyn Source, recipe: &Recipe) -> Result<(Read, Rows), DataError> {
        let (header, marks) = (header(source)?, &recipe.marks);
        let (axes, mut wanted) = measurements_among(&header)?;
        for name in recipe.covariates.iter().chain(&marks.scale) {
            wanted.push((find(&header, name)?, measurement));
        }
        if let Some(name) = &marks.noise {
            wanted.push((find(&header, name)?, variance));
        }
        if recipe.has_time() {
            wanted.push((find(&header, TIME)?, coordinate));
        }
        for name in &marks.slopes {
            wanted.push((find(&header, name)?, measurement));
        }
        let layout = Layout::new(recipe, axes.len(), axes[0].0 == "lon");
        if marks.centre.is_some() && !layout.is_geographic {
            return Err(DataError::CentreInPlane);
        }
        let (mut rows, mut row) = (Rows::new(layout, self.rows.len()), self.before);
        // The part is read to its end, since a damaged copy may show only there.
        typed::each_row_after(source, (self.before, 1), &wanted, |cells| {
            if self.rows.contains(&row) {
                let ((given, rest), numbers) = (cells.split_at(axes.len()), &mut rows.numbers);
                let end = numbers.len() + layout.width();
                numbers.extend([row as f64, rest[0]]);
                if layout.is_geographic {
                    let [x, y, z] = sphere::position(given[0], given[1]);
                    numbers.extend([x.hi(), y.hi(), z.hi(), x.lo(), y.lo(), z.lo(), given[0], given[1]]);
                } else {
                    numbers.extend((0..layout.parts).map(|part| given.get(part).unwrap_or(&0.0)));
                }
                numbers.extend(&rest[1..]);
                numbers.extend(if marks.slopes.is_empty() { &[] } else { &given[..2] });
                numbers.resize(end, 0.0);
            }
            row += 1;
        })?;
        let labelled = |name: &String| {
            labelled_among(
                Table::of(source)?.after(self.before),
                name,
                marks.checks_labels,
                self.rows.clone(),
            )
        };
        let [replicates, groups, kinds] = [&marks.replicate, &marks.effects, &marks.nugget_by]
            .map(|name| name.as_ref().map(labelled).transpose().map(Option::unwrap_or_default));
        let [(replicates, of_replicates), (groups, of_groups), (kinds, of_kinds)] =
            [replicates?, groups?, kinds?];
        let pairs =
            groups.iter().enumerate().map(|(row, &group)| [replicates.get(row).map_or(0, |&it| it), group]);
        relabel(&mut rows, [&replicates, &Numbering::of(pairs.clone()).of_row, &kinds]);

        let thinning = ((self.all / BUCKETS).clamp(IN_BUCKET[0], IN_BUCKET[1]) / SAMPLED) as u64;
        let sample = places(&rows).zip(self.rows.clone()).filter(|it| is_sampled(it.1 + 1, thinning));
        let hashes = rows.points().map(|site| hash(site.point.into_iter().map(|it| (it + 0.0).to_bits())));
        let read = Read {
            hashes: hashes.filter(|&it| it <= u64::MAX / self.all.div_ceil(HASHES) as u64).unique().collect(),
            axes: axes.iter().map(|axis| axis.0.into()).collect(),
            spread: Spread::of(&rows.given_sites(), rows.times()),
            sample: sample.map(|it| it.0).collect(),
            tally: rows.tally(),
            levels: pairs.unique().collect(),
            labels: [of_replicates, of_groups, of_kinds],
        };
        Ok((read, rows))
    }
}

/// Gives each row its replicate, its level and its kind, if it has those.
fn relabel(rows: &mut Rows, labels: [&[u32]; 3]) {
    let width = rows.layout.width();
    for (column, labels) in rows.layout.labels().into_iter().zip(labels) {
        if let Some(column) = column {
            rows.numbers.chunks_exact_mut(width).zip(labels).for_each(|(row, &it)| row[column] = it.into());
        }
    }
}

impl Record for Slice {
    type Summary = Result<Read, String>;
    type Page = Rows;
    const LIFE: Life = Life::Ordering;

    fn home(&self) -> Home {
        Home::At { nth: self.rows.start, count: self.all }
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<Rows>) {
        let mut outcome = Err(DataError::NoRows);
        let mut read = |source: &dyn Source| {
            outcome = tile::made_twice(|| self.read(source, &store.recipe));
            outcome.is_ok()
        };
        store.gang.read_part(self.part, &mut read).unwrap_or_else(|it| it.raise());
        outcome.iter().for_each(|(_, rows)| require(rows.count() == self.rows.len()));
        outcome.map_or_else(|why| (Err(why.to_string()), Vec::new()), |(read, rows)| (Ok(read), vec![rows]))
    }

    fn rows(page: &Rows) -> usize {
        page.count()
    }
}

/// What all the slices say together, or why the first that has a bad row is refused.
#[derive(Serialize, Deserialize)]
pub(super) struct Overview;

#[derive(Serialize, Deserialize)]
pub(super) struct Whole {
    pub axes: Vec<String>,
    pub spread: Spread,
    pub tally: u64,
    /// About how many different sites there are, in all replicates together.
    pub distinct: usize,
    pub buckets: usize,
    splits: Split,
}

impl Overview {
    /// For a record that is asked for only once the rows have been accepted.
    pub fn of(store: &Arc<Store>) -> Whole {
        store.summary(&Self).expect("the rows have been accepted")
    }

    fn join(reads: Vec<Read>, store: &Store) -> Result<Whole, String> {
        let (recipe, each) = (&store.recipe, store.parts.iter().sum::<usize>().div_ceil(HASHES));
        let distinct = each * reads.iter().flat_map(|it| &it.hashes).unique().count();
        let spread = reads.iter().map(|it| it.spread).reduce(Spread::joined).expect("there is a slice");
        let alike = spread.stand_in(&recipe.marks, [f64::INFINITY; 2], Default::default(), &[]);
        alike.place(&recipe.metric).map_err(|why| why.to_string())?;
        let (axes, tally) =
            (reads[0].axes.clone(), reads.iter().map(|it| it.tally).fold(0, u64::wrapping_add));
        let mut buckets = 0;
        let splits = Split::new(&mut reads.into_iter().map(|it| it.sample).concat(), &mut buckets);
        Ok(Whole { axes, spread, tally, distinct, buckets, splits })
    }
}

impl Record for Overview {
    type Summary = Result<Whole, String>;
    type Page = ();
    const LIFE: Life = Life::Form;

    fn home(&self) -> Home {
        Home::Everyone
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<()>) {
        let reads: Result<_, _> = store.summaries(Slice::all(store)).into_iter().collect();
        (reads.and_then(|reads| Self::join(reads, store)), Vec::new())
    }
}

/// A k-d tree whose leaves are the buckets. It never parts equal places.
#[derive(Serialize, Deserialize)]
enum Split {
    Bucket(usize),
    Across { axis: usize, at: f64, halves: Box<[Split; 2]> },
}

impl Split {
    /// Its buckets are numbered from `next`.
    fn new(sample: &mut [Place], next: &mut usize) -> Self {
        let (sides, count) = (Bounds::of(sample.iter().copied()).sides(), sample.len());
        let axis = sides.into_iter().position_max_by(f64::total_cmp).expect("there is an axis");
        if 2 * count <= 3 * SAMPLED || sides[axis] == 0.0 {
            *next += 1;
            return Self::Bucket(*next - 1);
        }
        sample.sort_unstable_by(|a, b| a[axis].total_cmp(&b[axis]));
        // The gaps between buckets bound how near two sites are. So the cut goes through a wide gap near the median, and
        // not through its middle, where a grid may have sites that differ only by rounding.
        let gap = |cut: usize| sample[cut][axis] - sample[cut - 1][axis];
        let merit = |&cut: &usize| (cut.abs_diff(count / 2) / (count / SAMPLED), !gap(cut).to_bits());
        let cut = (1..count).filter(|&cut| gap(cut) > 0.0).min_by_key(merit).expect("the side has a length");
        let at = (sample[cut][axis] - 0.381_966 * gap(cut)).max(sample[cut - 1][axis].next_up());
        let (low, high) = sample.split_at_mut(cut);
        Self::Across { axis, at, halves: Box::new([Self::new(low, next), Self::new(high, next)]) }
    }

    fn bucket_of(&self, place: &Place) -> usize {
        match self {
            Self::Bucket(bucket) => *bucket,
            Self::Across { axis, at, halves } => halves[usize::from(place[*axis] >= *at)].bucket_of(place),
        }
    }
}

/// The labels of all the slices, numbered in the order of the file.
#[derive(Serialize, Deserialize)]
pub(super) struct Labelling;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Numbered {
    pub labels: [Labels; 2],
    /// The replicate and the group of each level.
    pub levels: Vec<[u32; 2]>,
    /// The labels of the kinds, and the place of each one's nugget.
    kinds: (Labels, Vec<u8>),
}

impl Numbered {
    pub fn of(store: &Arc<Store>) -> Result<Self, String> {
        let marks = &store.recipe.marks;
        if marks.replicate.is_some() || marks.effects.is_some() || marks.nugget_by.is_some() {
            store.summary(&Labelling)
        } else {
            Ok(Self::default())
        }
    }

    /// The numbers of a slice's replicates, and its levels in those numbers. Labels that are new get the next.
    fn translate(&mut self, read: &Read) -> (Vec<u32>, Vec<[u32; 2]>) {
        let [replicates, groups] = [0, 1].map(|nth| self.labels[nth].numbers_of(&read.labels[nth]));
        let level = |&[replicate, group]: &[u32; 2]| {
            [replicates.get(replicate as usize).map_or(0, |&it| it), groups[group as usize]]
        };
        let levels = read.levels.iter().map(level).collect();
        (replicates, levels)
    }
}

impl Record for Labelling {
    type Summary = Result<Numbered, String>;
    type Page = ();
    const LIFE: Life = Life::Form;

    fn home(&self) -> Home {
        Home::Everyone
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<()>) {
        let number = |reads: Vec<Read>| {
            let (mut numbered, marks) = (Numbered::default(), &store.recipe.marks);
            for (nth, name) in [&marks.replicate, &marks.effects, &marks.nugget_by].into_iter().enumerate() {
                if let Some(name) = name.as_ref().filter(|_| marks.checks_labels) {
                    FirstUse::check(reads.iter().flat_map(|it| &it.labels[nth]), name)
                        .map_err(|it| it.to_string())?;
                }
            }
            if let Some(column) = &marks.nugget_by {
                let (labels, places) = &mut numbered.kinds;
                reads.iter().for_each(|read| drop(labels.numbers_of(&read.labels[2])));
                let among =
                    |kinds: Kinds| kinds.places(store.recipe.metric.nuggets, column).map(<[u8]>::to_vec);
                *places = Kinds::of(labels, column).and_then(among).map_err(|it| it.to_string())?;
            }
            let levels = reads.iter().flat_map(|read| numbered.translate(read).1).unique().collect();
            Ok(Numbered { levels, ..numbered })
        };
        (Result::from_iter(store.summaries(Slice::all(store))).and_then(number), Vec::new())
    }
}

/// A slice with a page for each bucket.
#[derive(Serialize, Deserialize)]
pub(super) struct Dealt(pub Slice);

impl Record for Dealt {
    type Summary = ();
    type Page = Rows;
    const LIFE: Life = Life::Ordering;

    fn home(&self) -> Home {
        self.0.home()
    }

    fn make(&self, store: &Arc<Store>) -> ((), Vec<Rows>) {
        let (whole, mut numbered) =
            (Overview::of(store), Numbered::of(store).expect("the labels have been accepted"));
        let read = store.summary(&self.0);
        require(read.is_ok());
        let read = read.expect("it has just been looked at");
        let ((replicates, levels), (labels, nuggets)) = (numbered.translate(&read), &mut numbered.kinds);
        let kinds =
            labels.numbers_of(&read.labels[2]).iter().map(|&it| nuggets[it as usize].into()).collect();
        let numbers: HashMap<_, _> = numbered.levels.iter().zip(0..).collect();
        let (mut rows, tables) =
            (store.page(&self.0, 0), [replicates, levels.iter().map(|it| numbers[it]).collect(), kinds]);
        let own = rows.labels();
        let [replicates, levels, kinds] =
            [0, 1, 2].map(|nth| own[nth].iter().flatten().map(|&it| tables[nth][it as usize]).collect_vec());
        relabel(&mut rows, [&replicates, &levels, &kinds]);
        let mut pages = vec![Rows::new(rows.layout, 0); whole.buckets];
        places(&rows)
            .zip(rows.each())
            .for_each(|(it, row)| pages[whole.splits.bucket_of(&it)].numbers.extend(row));
        ((), pages)
    }
}
