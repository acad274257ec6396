//! A *bucket* has all the rows in one box of the map. So it has every row of its stations.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::{Intact, Sealed};

use super::slices::{Dealt, Numbered, Overview, Place, Slice, places};
use super::{Home, Life, Recipe, Record, Rows, Store, require};
use crate::sites::{Outline, Placing, Slab};
use crate::{Bounds, EARTH_RADIUS_KM, MOST_KINDS, Metric};

/// Its page has its rows, placed, and merged into stations.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Bucket {
    nth: usize,
    count: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Filled {
    rows: usize,
    stations: usize,
    /// The corners of the box round its places.
    corners: [Place; 2],
    /// Of its placed sites.
    outline: Outline,
    findings: Findings,
}

/// What is true of some rows. Each is the least over the buckets.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Findings {
    /// No two different sites of one replicate are nearer, and no two different times at one site. They are infinite unless the metric has
    /// a use for them.
    pub separation: [f64; 2],
    /// The [first repeat](crate::Sites::first_repeat) among the rows of each kind and of each kind up to that.
    pub repeats: [[Option<[u32; 2]>; MOST_KINDS]; MOST_KINDS],
    /// For each kind, the least known noise of a row that is not the first of its station.
    pub second_least: [f64; MOST_KINDS],
}

impl Findings {
    const NONE: Self = Self {
        separation: [f64::INFINITY; 2],
        repeats: [[None; MOST_KINDS]; MOST_KINDS],
        second_least: [f64::INFINITY; MOST_KINDS],
    };

    fn joined(self, other: Self) -> Self {
        let earlier = |a: usize, b: usize| {
            self.repeats[a][b].into_iter().chain(other.repeats[a][b]).min_by_key(|rows| rows[1])
        };
        Self {
            separation: [0, 1].map(|nth| self.separation[nth].min(other.separation[nth])),
            repeats: std::array::from_fn(|a| std::array::from_fn(|b| earlier(a, b))),
            second_least: std::array::from_fn(|kind| self.second_least[kind].min(other.second_least[kind])),
        }
    }
}

fn needs_separation(recipe: &Recipe) -> bool {
    recipe.moves_sites() || recipe.metric.resolution > 0.0
}

impl Record for Bucket {
    type Summary = Filled;
    type Page = Rows;
    const LIFE: Life = Life::Ordering;

    fn home(&self) -> Home {
        Home::At { nth: self.nth, count: self.count }
    }

    fn make(&self, store: &Arc<Store>) -> (Filled, Vec<Rows>) {
        let (recipe, spread) = (&store.recipe, Overview::of(store).spread);
        let dealt = store.pages(Slice::all(store).into_iter().map(Dealt), self.nth);
        let mut given = Rows::new(dealt[0].layout, dealt.iter().map(Rows::count).sum());
        dealt.into_iter().for_each(|it| given.numbers.extend(it.numbers));
        let mut given = Sealed::from(given);

        let (corners, marked) = (
            Bounds::of(places(&given)).corners(),
            spread.marked(given.given_sites(), given.times(), given.labels(), &recipe.marks),
        );
        let placed =
            marked.place(&Metric { nuggets: 1, ..recipe.metric }).expect("the metric has been accepted");
        if recipe.moves_sites() {
            given.change(|rows| rows.move_to(&placed));
        }
        let (first, mut findings) = (marked.first_repeats_with(&given.slopes()), Findings::NONE);
        let rows = merged(&given, &first, &mut findings.second_least);
        if rows.sites() < rows.count() || recipe.marks.effects.is_some() || recipe.metric.nuggets > 1 {
            let (in_file, kinds) = (given.in_file(), given.kinds());
            let present = kinds.iter().copied().sorted_unstable().dedup().collect_vec();
            for (&a, &b) in itertools::iproduct!(&present, &present).filter(|(a, b)| b <= a) {
                let repeat = placed.first_repeat_among(|row| kinds[row] == a || kinds[row] == b);
                findings.repeats[usize::from(a)][usize::from(b)] =
                    repeat.map(|rows| rows.map(|row| in_file[row]));
            }
        }
        if needs_separation(recipe) {
            findings.separation = marked.separation();
        }
        require(given.is_intact() && marked.is_intact() && placed.is_intact());
        let outline = Outline::of(rows.points().map(|site| site.point));
        (Filled { rows: rows.count(), stations: rows.sites(), corners, outline, findings }, vec![rows])
    }

    fn rows(page: &Rows) -> usize {
        page.count()
    }
}

/// The rows by station, given the `first` row of each one's.
fn merged(given: &Rows, first: &[u32], second_least: &mut [f64; MOST_KINDS]) -> Rows {
    if first.iter().copied().eq(0..first.len() as u32) {
        return given.clone();
    }
    let (mut rows, known, kinds) = (Rows::new(given.layout, first.len()), given.noise(), given.kinds());
    let noise = |row: usize| known.as_ref().map_or(0.0, |known| known[row].abs());
    let order = (0..first.len()).sorted_by_key(|&row| (first[row], noise(row).to_bits())).collect_vec();
    for station in order.chunk_by(|&a, &b| first[a] == first[b]) {
        station.iter().for_each(|&row| rows.numbers.extend(given.numbers_of(row..row + 1)));
        rows.ends.push(rows.count() as u32);
        let least = &mut second_least[usize::from(kinds[station[0]])];
        *least = station.get(1).map_or(*least, |&row| least.min(noise(row)));
    }
    rows
}

/// What all the buckets say together.
#[derive(Serialize, Deserialize)]
pub(super) struct Census;

#[derive(Serialize, Deserialize)]
pub(super) struct Counted {
    pub is_merged: bool,
    pub findings: Findings,
    /// Unless the sites are as they were given.
    pub placed: Option<Placing>,
    /// How many levels the random effects have.
    pub effects: usize,
    pub slab: Option<Slab>,
    pub shares: Vec<Share>,
}

/// Some of the sites of a bucket.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Share {
    pub bucket: Bucket,
    pub sites: usize,
    pub bounds: Bounds,
}

impl Census {
    fn take(store: &Arc<Store>) -> Result<Counted, String> {
        let (recipe, whole, Numbered { labels, levels, .. }) =
            (&store.recipe, store.summary(&Overview)?, Numbered::of(store)?);
        // Otherwise the first bucket would have the slices dealt, on one thread.
        store.summaries(Slice::all(store).into_iter().map(Dealt));
        let buckets = (0..whole.buckets).map(|nth| Bucket { nth, count: whole.buckets });
        let filled = store.summaries(buckets.clone());
        let mut findings = filled.iter().map(|it| it.findings).fold(Findings::NONE, Findings::joined);
        if needs_separation(recipe) {
            let boxes = filled.iter().map(|it| Bounds::of(it.corners.into_iter())).collect_vec();
            let gap = boxes
                .iter()
                .tuple_combinations()
                .map(|(a, b)| a.squared_gap(b))
                .fold(f64::INFINITY, f64::min);
            // On the sphere the boxes are round rounded points.
            let rounding = if whole.axes[0] == "lon" { 2.0 * f64::EPSILON * EARTH_RADIUS_KM } else { 0.0 };
            findings.separation[0] =
                findings.separation[0].min((gap.sqrt() * (1.0 - 4.0 * f64::EPSILON) - rounding).max(0.0));
        }
        let alike = whole.spread.stand_in(&recipe.marks, findings.separation, labels, &[]);
        let alike = alike.place(&recipe.metric).map_err(|why| why.to_string())?;
        let (rows, stations) =
            filled.iter().fold((0, 0), |sums, it| (sums.0 + it.rows, sums.1 + it.stations));
        let is_merged = stations as f64 <= recipe.most_stations * rows as f64;
        let share = |(bucket, it): (_, Filled)| Share {
            bucket,
            sites: if is_merged { it.stations } else { it.rows },
            bounds: it.outline.bounds,
        };
        let outline = filled.iter().map(|it| it.outline.clone()).reduce(Outline::joined);
        Ok(Counted {
            is_merged,
            findings,
            placed: recipe.moves_sites().then(|| alike.placing()),
            effects: levels.len(),
            slab: outline.filter(|_| whole.axes.len() > 2 || recipe.has_time()).and_then(|it| it.slab()),
            shares: buckets.zip(filled).map(share).collect(),
        })
    }
}

impl Record for Census {
    type Summary = Result<Counted, String>;
    type Page = ();
    const LIFE: Life = Life::Form;

    fn home(&self) -> Home {
        Home::Everyone
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<()>) {
        (Self::take(store), Vec::new())
    }
}
