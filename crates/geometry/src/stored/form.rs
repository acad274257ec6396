//! The ordered rows.

use std::ops::{Deref, Range};
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::{Intact, Sealed, checksum_of};

use super::buckets::{Census, Findings};
use super::cuts::Plan;
use super::slices::{Numbered, Overview};
use super::{CHUNK, Home, Life, Record, Rows, Store, require};
use crate::order::Site;
use crate::sites::{Outline, Placing, Stack};
use crate::{Bounds, Dataset, Hierarchy, MOST_KINDS, PARTS, Paged, Sites};

/// Its pages are its chunks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Piece {
    pub nth: usize,
    count: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Ordered {
    outline: Outline,
    /// The box round its sites, as the order sees them.
    bounds: Bounds,
    parts_used: usize,
    has_fourth: bool,
    tally: u64,
    /// The checksum of each chunk, and its number of rows.
    chunks: Vec<(u64, usize)>,
}

impl Record for Piece {
    type Summary = Ordered;
    type Page = Rows;
    const LIFE: Life = Life::Form;
    const SEEKS_PAGES: bool = true;

    fn home(&self) -> Home {
        Home::At { nth: self.nth, count: self.count }
    }

    fn make(&self, store: &Arc<Store>) -> (Ordered, Vec<Rows>) {
        let cell = store.summary(&Plan).swap_remove(self.nth);
        let (mut buckets, mut found) = (Vec::new(), Vec::new());
        for rows in store.pages(cell.shares.iter().map(|share| share.bucket), 0) {
            let (rows, sites) = cell.region.among(rows);
            found.extend(
                sites.into_iter().map(|(site, place)| (site, [buckets.len(), place].map(|it| it as u32))),
            );
            buckets.push(Sealed::from(rows));
        }
        require(found.len() == cell.sites());
        // Ties are broken by the order of the file.
        found.sort_by_key(|it| it.0.index);
        let mut order = found.iter().zip(0..).map(|(it, index)| Site { index, ..it.0 }).collect_vec();
        cell.bisection.sort(&mut order, cell.course);
        let chunk = |sites: &[Site]| {
            let mut chunk = Rows::new(buckets[0].layout, sites.len());
            for [bucket, site] in sites.iter().map(|site| found[site.index as usize].1.map(|it| it as usize))
            {
                chunk.numbers.extend(buckets[bucket].numbers_of(buckets[bucket].of_site(site)));
                chunk.ends.extend(cell.region.is_merged.then(|| chunk.count() as u32));
            }
            chunk
        };
        let chunks = order.chunks(CHUNK).map(chunk).collect_vec();
        let is_used = |part: usize| chunks.iter().any(|chunk| chunk.part(part).iter().any(|&it| it != 0.0));
        let ordered = Ordered {
            chunks: chunks.iter().map(|chunk| (checksum_of(chunk), chunk.count())).collect(),
            outline: Outline::of(chunks.iter().flat_map(Rows::uncharted).map(|site| site.point)),
            bounds: Bounds::of(order.iter().map(|site| site.point)),
            has_fourth: chunks.iter().filter_map(Rows::fourths).flatten().any(|it| it.hi != 0.0),
            parts_used: [2, 3]
                .into_iter()
                .find(|&used| !(used..buckets[0].layout.parts).any(is_used))
                .unwrap_or(PARTS),
            tally: chunks.iter().map(Rows::tally).fold(0, u64::wrapping_add),
        };
        require(buckets.is_intact());
        (ordered, chunks)
    }

    fn rows(page: &Rows) -> usize {
        page.count()
    }
}

/// A piece's rows' numbers in the file. One node reads them all, to put results in that order.
#[derive(Serialize, Deserialize)]
pub(super) struct Numbers(Piece);

impl Record for Numbers {
    type Summary = Vec<u32>;
    type Page = ();
    const LIFE: Life = Life::Run;

    fn home(&self) -> Home {
        self.0.home()
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<()>) {
        let form = Form::of(store);
        (
            form.sites_in(self.0.nth)
                .step_by(CHUNK)
                .map(|first| form.chunk(first / CHUNK).in_file())
                .concat(),
            Vec::new(),
        )
    }
}

/// What every node knows of a stored form.
#[derive(Serialize, Deserialize)]
pub struct Head {
    /// How many sites it has, without padding. They are stations if it is merged.
    pub sites: usize,
    /// Those of its hierarchy.
    pub levels: usize,
    /// The sites in a piece: a power of two, and whole chunks.
    pub piece: usize,
    /// Whether its sites are stations.
    pub is_merged: bool,
    /// How many levels its random effects have.
    pub effects: usize,
    /// About how many different sites the dataset has, in all replicates together.
    pub distinct: usize,
    /// The box round each piece.
    pub boxes: Vec<Bounds>,
    outline: Outline,
    axes: Vec<String>,
    findings: Findings,
    placed: Option<Placing>,
    parts_used: usize,
    has_fourth: bool,
    chunks: Vec<Chunk>,
}

#[derive(Serialize, Deserialize)]
struct Chunk {
    checksum: u64,
    /// See [`Form::along_rows`].
    rows: Range<usize>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Heading;

impl Record for Heading {
    type Summary = Result<Head, String>;
    type Page = ();
    const LIFE: Life = Life::Form;

    fn home(&self) -> Home {
        Home::Everyone
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<()>) {
        let head = store.summary(&Census).map(|counted| {
            let (whole, plan) = (Overview::of(store), store.summary(&Plan));
            let pieces = store.summaries((0..plan.len()).map(|nth| Piece { nth, count: plan.len() }));
            require(pieces.iter().map(|it| it.tally).fold(0, u64::wrapping_add) == whole.tally);
            let chunks = pieces.iter().flat_map(|it| &it.chunks).scan(0_usize, |end, &(checksum, rows)| {
                let start = end.next_multiple_of(CHUNK);
                *end = start + rows;
                Some(Chunk { checksum, rows: start..*end })
            });
            let sites = plan.iter().map(|cell| cell.sites()).sum();
            Head {
                sites,
                levels: store.recipe.levels.unwrap_or(Hierarchy::usual_levels(sites)),
                piece: plan[0].bisection.piece,
                is_merged: counted.is_merged,
                effects: counted.effects,
                boxes: pieces.iter().map(|it| it.bounds).collect(),
                outline: pieces
                    .iter()
                    .map(|it| it.outline.clone())
                    .reduce(Outline::joined)
                    .expect("it has a piece"),
                distinct: whole.distinct,
                axes: whole.axes,
                findings: counted.findings,
                placed: counted.placed,
                parts_used: pieces.iter().fold(0, |most, it| it.parts_used.max(most)),
                has_fourth: pieces.iter().any(|it| it.has_fourth),
                chunks: chunks.collect(),
            }
        });
        (head, Vec::new())
    }
}

/// A stored form whose sites are in order. Clones share it.
#[derive(Clone)]
pub struct Form {
    /// What this node has of it.
    pub store: Arc<Store>,
    head: Arc<Sealed<Head>>,
}

impl Deref for Form {
    type Target = Head;

    fn deref(&self) -> &Head {
        &self.head
    }
}

impl Intact for Form {
    fn is_intact(&self) -> bool {
        self.head.is_intact()
    }
}

impl Form {
    /// Has the gang order the sites, unless it has done so. Fails with the reason if the rows do not suit the recipe.
    pub fn open(store: &Arc<Store>) -> Result<Self, String> {
        let head = Arc::new(store.summary(&Heading)?.into());
        store.forget(Life::Ordering);
        Ok(Self { store: store.clone(), head })
    }

    /// For a record that is asked for only by a node that has [opened](Self::open) it.
    pub fn of(store: &Arc<Store>) -> Self {
        Self {
            store: store.clone(),
            head: Arc::new(store.summary(&Heading).expect("it has been opened").into()),
        }
    }

    /// Those of one piece.
    pub fn sites_in(&self, piece: usize) -> Range<usize> {
        piece * self.piece..self.sites.min((piece + 1) * self.piece)
    }

    /// The same, and after those of the last piece the padding.
    pub fn with_padding(&self, sites: Range<usize>) -> Range<usize> {
        if sites.end == self.sites { sites.start..self.padded() } else { sites }
    }

    /// That of one piece.
    pub fn home(&self, piece: usize) -> Home {
        self.nth_piece(piece).home()
    }

    /// The [first repeat](Sites::first_repeat) among the kinds that `count`. The rows are those of the file.
    pub fn first_repeat(&self, count: impl Fn(usize) -> bool) -> Option<[usize; 2]> {
        let pairs = itertools::iproduct!(0..MOST_KINDS, 0..MOST_KINDS).filter(|&(a, b)| count(a) && count(b));
        let first = pairs.filter_map(|(a, b)| self.findings.repeats[a][b]).min_by_key(|rows| rows[1]);
        first.map(|rows| rows.map(|row| row as usize))
    }

    /// For each kind, the least known noise of a row that is not the first of its station.
    pub fn second_least_noise(&self) -> [f64; MOST_KINDS] {
        self.findings.second_least
    }

    /// How many rows the dataset has.
    pub fn rows(&self) -> usize {
        self.store.parts.iter().sum()
    }

    /// The rows of one chunk.
    pub fn chunk(&self, nth: usize) -> Rows {
        let each = self.piece / CHUNK;
        let rows = self.store.page(&self.nth_piece(nth / each), nth % each);
        require(checksum_of(&rows) == self.chunks[nth].checksum);
        rows
    }

    /// The places of a chunk's rows in the lists [along the rows](Self::along_rows).
    pub fn rows_of_chunk(&self, nth: usize) -> Range<usize> {
        self.chunks[nth].rows.clone()
    }

    /// A list that has an item for each row, and reads a chunk when it must. Each chunk's rows begin a page, so if they are
    /// merged, the list has gaps. Those repeat the item before them.
    pub fn along_rows<T: Serialize + Clone>(
        &self,
        items: impl Fn(&Rows) -> Vec<T> + Send + Sync + 'static,
    ) -> Paged<T> {
        let form = self.clone();
        Paged::lazy(self.chunks[self.chunks.len() - 1].rows.end, CHUNK, move |page| {
            let nth = form.chunks.partition_point(|chunk| chunk.rows.end <= page.start);
            let own = form.rows_of_chunk(nth);
            let rows = form.chunk(nth).slice(page.start - own.start..page.end.min(own.end) - own.start);
            padded(items(&rows), page.len())
        })
    }

    /// The numbers in the file of all the rows, in order. It reads no chunk.
    pub fn in_file(&self) -> Vec<u32> {
        self.store
            .summaries((0..self.boxes.len()).map(|nth| Numbers(self.nth_piece(nth))))
            .into_iter()
            .concat()
    }

    /// Its sites, without padding. A chunk is read when a site in it is.
    pub fn unpadded_sites(&self) -> Sites {
        self.first_sites(self.sites)
    }

    /// The same as [`Hierarchy::sites`] has them.
    pub fn padded_sites(&self) -> Sites {
        self.first_sites(self.padded())
    }

    /// Stands for the dataset as it was placed. It has no values and no other columns.
    pub fn dataset(&self) -> Dataset {
        let (recipe, numbered) = (&self.store.recipe, Numbered::of(&self.store).expect("it has been opened"));
        let placement =
            (recipe.moves_sites() || self.effects > 0 || !recipe.marks.slopes.is_empty()).then(|| {
                let (Numbered { labels, levels, .. }, spread) = (numbered, Overview::of(&self.store).spread);
                (
                    Arc::new(spread.stand_in(&recipe.marks, self.findings.separation, labels, &levels)),
                    recipe.metric,
                )
            });
        Dataset::of_stored(self.unpadded_sites(), &self.axes, placement)
    }

    fn first_sites(&self, count: usize) -> Sites {
        let used =
            (0..self.parts_used).map(|part| self.along_sites(count, move |rows| rows.part(part))).collect();
        let has_degrees = self.axes[0] == "lon" && self.placed.is_none();
        let sites = Sites::of_pages(
            used,
            has_degrees.then(|| self.along_sites(count, Rows::degrees)),
            self.outline.clone(),
        );
        let has_kinds = self.store.recipe.metric.nuggets > 1;
        let sites = sites.with_kinds(has_kinds.then(|| self.along_sites(count, Rows::kinds)));
        let term = |term| self.along_sites(count, move |rows| rows.scale_term(term));
        let sites = sites.with_scale_terms((0..self.store.recipe.marks.scale.len()).map(term).collect());
        let (last, has_noise) = (self.sites - 1, self.store.recipe.marks.noise.is_some() && !self.is_merged);
        let numbers = move |sites: Range<usize>| sites.map(|site| site.min(last) as u32).collect();
        let fourth =
            self.has_fourth.then(|| self.along_sites(count, |rows| rows.fourths().unwrap_or_default()));
        sites.once_placed(self.placing(), self.axes.len() == 2).with_fourth(fourth).with_noise_in_pages(
            has_noise.then(|| self.along_sites(count, |rows| rows.noise().unwrap_or_default())),
            self.is_merged.then(|| Paged::lazy(count, CHUNK, numbers)),
        )
    }

    /// Padding repeats the last site.
    fn along_sites<T: Serialize + Clone>(
        &self,
        count: usize,
        items: impl Fn(&Rows) -> Vec<T> + Send + Sync + 'static,
    ) -> Paged<T> {
        let form = self.clone();
        Paged::lazy(count, CHUNK, move |page| {
            let first = page.start.min(form.sites - 1);
            padded(items(&form.chunk(first / CHUNK)).split_off(first % CHUNK), page.len())
        })
    }

    pub(super) fn padded(&self) -> usize {
        self.sites.next_multiple_of(Hierarchy::sites_in_cell(self.levels))
    }

    pub(super) fn placing(&self) -> Placing {
        self.placed.unwrap_or_default()
    }

    pub(super) fn stack(&self) -> Option<Stack> {
        self.placed?.stack
    }

    pub(super) fn nth_piece(&self, nth: usize) -> Piece {
        Piece { nth, count: self.boxes.len() }
    }

    /// The points of a run of whole chunks.
    pub fn points(&self, sites: Range<usize>) -> Vec<[f64; 3]> {
        let of_chunk = |first: usize| self.chunk(first / CHUNK).points().map(|site| site.point).collect_vec();
        sites.step_by(CHUNK).map(of_chunk).concat()
    }
}

fn padded<T: Clone>(mut items: Vec<T>, len: usize) -> Vec<T> {
    items.resize(len, items[items.len() - 1].clone());
    items
}
