//! The [`Cells`] of a stored form. They are those that one node would find from all the sites.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::form::Piece;
use super::{CHUNK, Form, Home, Life, Record, Store, Survey};
use crate::order::{Disc, Parts, Tree, add_neighbour, grains_of, inherit, pairs, pairs_above, sixteenths};
use crate::{Cells, Hierarchy, Paged};

/// The cells of this many levels come chunk by chunk. A gang plans by those above, so every node has them all.
const LOWER: usize = 2;

/// The boxes round a piece's cells, with a page for each lower level.
#[derive(Serialize, Deserialize)]
pub(super) struct Boxes(Piece);

impl Record for Boxes {
    type Summary = ();
    type Page = Parts;
    const LIFE: Life = Life::Run;

    fn home(&self) -> Home {
        self.0.home()
    }

    fn make(&self, store: &Arc<Store>) -> ((), Vec<Parts>) {
        let form = Form::of(store);
        let sites = form.sites_in(self.0.nth);
        let finest = Parts::of(&form.points(sites.clone()), sites.start, form.stack());
        ((), itertools::iterate(finest, |below| below.above(form.stack())).take(LOWER).collect())
    }
}

/// A piece's points, with a page for each chunk. A reader would keep the chunks themselves, and does not keep these.
#[derive(Serialize, Deserialize)]
pub(super) struct Points(Piece);

impl Record for Points {
    type Summary = ();
    type Page = Vec<[f64; 3]>;
    const LIFE: Life = Life::Run;

    fn home(&self) -> Home {
        self.0.home()
    }

    fn make(&self, store: &Arc<Store>) -> ((), Vec<Self::Page>) {
        let form = Form::of(store);
        ((), form.points(form.sites_in(self.0.nth)).chunks(CHUNK).map(Vec::from).collect())
    }
}

/// The neighbours that a piece's cells choose, with a page for each lower level. Its summary has those that are in other
/// pieces, each after the cell that chose it.
#[derive(Serialize, Deserialize)]
pub(super) struct Seen(Piece);

impl Record for Seen {
    type Summary = Vec<Vec<[u32; 2]>>;
    type Page = Vec<Vec<u32>>;
    const LIFE: Life = Life::Run;

    fn home(&self) -> Home {
        self.0.home()
    }

    fn make(&self, store: &Arc<Store>) -> (Self::Summary, Vec<Self::Page>) {
        let (form, mut from_below) = (Form::of(store), Vec::new());
        let of_level = |level: usize| {
            let (fetch, own) =
                (|piece| store.page(&Boxes(form.nth_piece(piece)), level), form.cells_in(self.0, level));
            let most = form.piece / form.stack().map_or(Hierarchy::sites_in_cell(level), |_| 1);
            let tree = Tree::new(form.boxes.clone(), most, &fetch, form.placing().is_timed);
            let mut lists = match level {
                0 => tree.chosen_by_finest(self.0.nth, &form.all_points()),
                _ => tree.chosen_by(self.0.nth),
            };
            inherit(own.start, &mut lists, &from_below);
            from_below = pairs_above(own.start, &lists);
            (pairs(own.start, &lists).filter(|pair| !own.contains(&pair[1])).collect_vec(), lists)
        };
        (0..LOWER).map(of_level).unzip()
    }
}

/// The cells of one level that lie in some run of sites.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Run {
    neighbours: Vec<Box<[u32]>>,
    discs: [Vec<Disc>; 2],
}

/// The lower cells of a piece, which these other pieces have chosen neighbours in. It has a page for each chunk and level.
#[derive(Serialize, Deserialize)]
pub(super) struct Lower(Piece, Vec<usize>);

impl Record for Lower {
    type Summary = ();
    type Page = Run;
    const LIFE: Life = Life::Form;

    fn home(&self) -> Home {
        self.0.home()
    }

    fn make(&self, store: &Arc<Store>) -> ((), Vec<Run>) {
        let form = Form::of(store);
        let others = store.summaries(self.1.iter().map(|&piece| Seen(form.nth_piece(piece))));
        let of_level = |level: usize| {
            let (mut lists, own) = (store.page(&Seen(self.0), level), form.cells_in(self.0, level));
            let from_others = others.iter().flat_map(|it| &it[level]).copied();
            for [seer, seen] in
                pairs(own.start, &lists).merge_by(from_others, |a, b| a[0] <= b[0]).collect_vec()
            {
                if own.contains(&seen) {
                    add_neighbour(&mut lists[(seen - own.start) as usize], seer);
                }
            }
            (
                lists.into_iter().map(Vec::into_boxed_slice),
                store.page(&Boxes(self.0), level).discs().map(Vec::into_iter),
            )
        };
        let mut levels = (0..LOWER).map(of_level).collect_vec();
        let page = |nth: usize| {
            let ((lists, [cells, blocks]), level) = (&mut levels[nth % LOWER], nth % LOWER);
            let [each, above] = [level, level + 1].map(|level| CHUNK / Hierarchy::sites_in_cell(level));
            Run {
                neighbours: lists.take(each).collect(),
                discs: [cells.take(each).collect(), blocks.take(above).collect()],
            }
        };
        ((), (0..LOWER * form.sites_in(self.0.nth).len().div_ceil(CHUNK)).map(page).collect())
    }
}

/// All that every node has of the cells.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Upper;

#[derive(Serialize, Deserialize)]
pub(super) struct OfPiece {
    /// Of the first upper level.
    parts: Parts,
    /// The neighbours that the cells of that level inherit.
    from_below: Vec<[u32; 2]>,
    /// By level: the grains of its blocks, or the [`sixteenths`] if a block is larger than a piece.
    grains: Vec<Vec<f64>>,
    /// The other pieces in which its cells have chosen neighbours.
    seen: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct OfAll {
    levels: Vec<Run>,
    grains: Vec<Vec<f64>>,
    /// For each piece, those that have chosen neighbours in it.
    seers: Vec<Vec<usize>>,
}

impl Survey for Upper {
    type Part = OfPiece;
    type Total = OfAll;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> OfPiece {
        let (piece, points) = (form.nth_piece(sites.start / form.piece), form.points(sites));
        let grains = |level: usize| match sixteenths(&points, level, form.placing().shell) {
            sides if Hierarchy::sites_in_cell(level + 1) > form.piece => sides,
            sides => grains_of(sides),
        };
        let seen = form.store.summary(&Seen(piece)).into_iter().enumerate().flat_map(|(level, pairs)| {
            pairs.into_iter().map(move |pair| pair[1] as usize * Hierarchy::sites_in_cell(level) / form.piece)
        });
        OfPiece {
            parts: form.store.page(&Boxes(piece), LOWER - 1).above(form.stack()),
            from_below: pairs_above(
                form.cells_in(piece, LOWER - 1).start,
                &form.store.page(&Seen(piece), LOWER - 1),
            ),
            grains: (0..form.levels).map(grains).collect(),
            seen: seen.sorted_unstable().dedup().collect(),
        }
    }

    fn total(&self, form: &Form, pieces: Vec<OfPiece>) -> OfAll {
        let mut seers = vec![Vec::new(); pieces.len()];
        pieces
            .iter()
            .enumerate()
            .for_each(|(nth, it)| it.seen.iter().for_each(|&seen| seers[seen].push(nth)));
        let grains = |level: usize| match pieces.iter().flat_map(|it| &it.grains[level]).copied().collect() {
            sides if Hierarchy::sites_in_cell(level + 1) > form.piece => grains_of(sides),
            grains => grains,
        };
        let grains = (0..form.levels).map(grains).collect();
        let from_below = pieces.iter().flat_map(|it| &it.from_below).copied().collect_vec();
        let first = Parts(pieces.into_iter().map(|it| it.parts.0).concat());
        let chosen = first.chosen(&from_below, form.placing().is_timed);
        let levels = first
            .levels(chosen, form.stack(), form.placing().is_timed)
            .take(form.levels.saturating_sub(LOWER));
        OfAll {
            levels: levels.map(|(parts, neighbours)| Run { neighbours, discs: parts.discs() }).collect(),
            grains,
            seers,
        }
    }
}

impl Form {
    /// Its cells, from the finest level.
    pub fn cells(&self) -> Vec<Arc<Cells>> {
        let OfAll { levels, grains, seers } = self.survey(Upper);
        let (mut upper, seers) = (levels.into_iter(), Arc::new(seers));
        let of_level = |(level, grains)| {
            let [size, block] = [level, level + 1].map(Hierarchy::sites_in_cell);
            if let Some(Run { mut neighbours, discs }) = (level >= LOWER).then(|| upper.next()).flatten() {
                neighbours.resize(self.padded() / size, Box::default());
                return Cells::of(neighbours.into(), discs.map(Paged::from), grains);
            }
            let (form, seers) = (self.clone(), seers.clone());
            let run = move |first: usize| {
                let (piece, page) = (first / form.piece, first % form.piece / CHUNK * LOWER + level);
                let fetch = || form.store.page(&Lower(form.nth_piece(piece), seers[piece].clone()), page);
                if first < form.sites { fetch() } else { Run::default() }
            };
            let discs = [(0, size), (1, block)].map(|(nth, size)| {
                let run = run.clone();
                Paged::lazy(self.sites.div_ceil(size), CHUNK / size, move |cells| {
                    std::mem::take(&mut run(cells.start * size).discs[nth])
                })
            });
            let neighbours = Paged::lazy(self.padded() / size, CHUNK / size, move |cells| {
                run(cells.start * size)
                    .neighbours
                    .into_iter()
                    .pad_using(cells.len(), |_| Box::default())
                    .collect()
            });
            Cells::of(neighbours, discs, grains)
        };
        grains.into_iter().enumerate().map(of_level).map(Arc::new).collect()
    }

    /// Fetches some `chunks` and their cells side by side. A task that met them one by one would wait for each in turn.
    pub fn read_ahead(&self, chunks: &[usize]) {
        let each = self.piece / CHUNK;
        let places = || chunks.iter().map(|chunk| (self.nth_piece(chunk / each), chunk % each));
        if self.store.fetch_ahead(places()) {
            let seers = self.survey(Upper).seers;
            let cells = |((piece, nth), level): ((Piece, usize), usize)| {
                (Lower(piece, seers[piece.nth].clone()), nth * LOWER + level)
            };
            self.store.fetch_ahead(places().cartesian_product(0..LOWER).map(cells));
        }
    }

    /// The [grain](Cells::grain) of each whole block of the finest level, in a run of whole chunks.
    pub fn finest_grains(&self, sites: Range<usize>) -> Vec<f64> {
        grains_of(sixteenths(&self.points(sites), 0, self.placing().shell))
    }

    fn all_points(&self) -> Paged<[f64; 3]> {
        let form = self.clone();
        Paged::lazy(self.sites, CHUNK, move |Range { start, .. }| {
            form.store.page(&Points(form.nth_piece(start / form.piece)), start % form.piece / CHUNK)
        })
    }

    fn cells_in(&self, piece: Piece, level: usize) -> Range<u32> {
        let (sites, size) = (self.sites_in(piece.nth), Hierarchy::sites_in_cell(level));
        (sites.start / size) as u32..sites.end.div_ceil(size) as u32
    }
}
