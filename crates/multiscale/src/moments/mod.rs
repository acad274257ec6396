//! The moments of the rotated variables of the cells above the finest level. They are kept with the basis.

mod outlying;

use std::ops::Range;
use std::sync::Arc;

use farfield::{Cuboid, Expansion, Multipole, Shapes, Surface};
use geometry::stored::{CHUNK, Form, Life, Survey};
use geometry::{Bounds, Hierarchy, Paged, Sites};
use problem::{Cached, Ordered};
use serde::{Deserialize, Serialize};
use tile::{Intact, MOST_ORDER, PANEL, Sealed};

pub(crate) use self::outlying::Borrowed;
use self::outlying::Outlying;
use crate::lazy::Lazy;

/// At the first level an expansion competes with a mere 4,096 entries, which take as long as this many of its products.
const ENTRIES_WORTH: usize = 9_000;

/// The box round every cell, which is all that it takes to plan an expansion. They depend on the sites alone.
pub(crate) struct Cuboids {
    /// The second is for computing each moment again.
    pub expansions: Sealed<[Expansion; 2]>,
    /// By level from 1, and then by cell. The coarse variables are the last level.
    levels: Vec<Paged<Cuboid>>,
}

pub(crate) struct Moments {
    pub cuboids: Arc<Cuboids>,
    /// By level and cell. Level 0 has none, and the coarse variables are not rotated.
    pub(crate) cells: Lazy<OfCell>,
    /// Further ones of level 1.
    pub(crate) outlying: Outlying,
}

/// The moments of one cell.
pub(crate) struct OfCell {
    pub multipole: Multipole,
    /// Of a second computation of them.
    pub checksum: u64,
}

impl Cached for OfCell {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.multipole.moments)
    }
}

impl Cuboids {
    pub fn new(order: &Ordered, levels: usize) -> Self {
        let expansions =
            [(); 2].map(|()| Expansion::new(&order.sites, (1..=levels).map(Hierarchy::sites_in_cell)));
        let [first, second] =
            [1, 2].map(|level| from_sites(&expansions[0], level, &order.sites, 0..order.sites.len()));
        let levels = [first.into()].into_iter().chain(upwards(&expansions[0], second)).take(levels).collect();
        Self { levels, expansions: expansions.into() }
    }

    /// Those of a stored form, which has this `order`. The first level is made from the sites as it is read.
    pub fn of_stored(form: &Form, order: Arc<Ordered>) -> Self {
        let ([first, second, own], size) =
            ([(); 3].map(|()| form.survey(AllShapes)), Hierarchy::sites_in_cell(1));
        let lowest = Paged::lazy(order.sites.len() / size, CHUNK / size, move |cells| {
            from_sites(&own, 1, &order.sites, cells.start * size..cells.end * size)
        });
        let levels =
            [lowest].into_iter().chain(upwards(&first, form.survey(SecondLevel))).take(form.levels).collect();
        Self { levels, expansions: [first, second].into() }
    }

    pub fn heap_bytes(&self) -> usize {
        self.levels.iter().map(Paged::heap_bytes).sum()
    }
}

impl Intact for Cuboids {
    fn is_intact(&self) -> bool {
        self.expansions.is_intact() && self.levels.is_intact()
    }
}

/// Those of one of the lowest two levels, over a run of the sites.
fn from_sites(expansion: &Expansion, level: usize, sites: &Sites, run: Range<usize>) -> Vec<Cuboid> {
    let finest = run.clone().step_by(PANEL).map(|first| expansion.cuboid_of_sites(sites, first)).collect();
    let (cuboids, size) = (
        (0..level).fold(finest, |cells: Vec<_>, _| above(expansion, &cells)),
        Hierarchy::sites_in_cell(level),
    );
    let measured = |(first, cuboid): (usize, _)| {
        expansion.measured(cuboid, (first..first + size).map(|site| (sites.point(site), [0.0; 2])))
    };
    run.step_by(size).zip(cuboids).map(measured).collect()
}

fn above(expansion: &Expansion, cells: &[Cuboid]) -> Vec<Cuboid> {
    cells.as_chunks().0.iter().map(|four| expansion.cuboid_round(four)).collect()
}

/// The second level, and those above it, which are measured by its cells.
fn upwards(expansion: &Expansion, second: Vec<Cuboid>) -> impl Iterator<Item = Paged<Cuboid>> {
    let first = second.clone();
    let next = move |cells: &Vec<Cuboid>| {
        let cuboids = above(expansion, cells);
        let parts = second.chunks((second.len() / cuboids.len().max(1)).max(1));
        let measured = |(cuboid, parts): (_, &[Cuboid])| {
            expansion.measured(cuboid, parts.iter().map(|it| (it.centre, it.radii)))
        };
        cuboids.into_iter().zip(parts).map(measured).collect()
    };
    itertools::iterate(first, next).map(Paged::from)
}

/// The expansion of a stored form.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllShapes;

impl Survey for AllShapes {
    /// By level from 1, as far as a cell lies within a piece.
    type Part = Vec<Shapes>;
    type Total = Expansion;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, run: Range<usize>) -> Vec<Shapes> {
        let (points, sizes) = (form.points(run), (1..=form.levels).map(Hierarchy::sites_in_cell));
        let of_size = |size| Shapes::of(points.chunks(size).map(|cell| Bounds::of(cell.iter().copied())));
        sizes.filter(|&size| size <= form.piece).map(of_size).collect()
    }

    fn total(&self, form: &Form, parts: Vec<Vec<Shapes>>) -> Expansion {
        let joined = |boxes: &[Bounds]| Bounds::of(boxes.iter().flat_map(Bounds::corners));
        let of_level = |level: usize| match Hierarchy::sites_in_cell(level) / form.piece {
            0 | 1 => parts.iter().map(|part| part[level - 1]).fold(Shapes::default(), Shapes::joined),
            pieces => Shapes::of(form.boxes.chunks(pieces).map(joined)),
        };
        Expansion::of_shapes(
            // Among four coordinates only the first moment is read.
            (1..=form.levels).filter(|_| !form.padded_sites().has_fourth()).map(of_level),
            joined(&form.boxes).diagonal(),
            Surface::of(&form.padded_sites()),
        )
    }
}

/// Its cuboids of level 2.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SecondLevel;

impl Survey for SecondLevel {
    type Part = Vec<Cuboid>;
    type Total = Vec<Cuboid>;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, run: Range<usize>) -> Vec<Cuboid> {
        let (expansion, sites) = (form.survey(AllShapes), form.padded_sites());
        from_sites(&expansion, 2, &sites, form.with_padding(run))
    }

    fn total(&self, _: &Form, parts: Vec<Vec<Cuboid>>) -> Vec<Cuboid> {
        parts.concat()
    }
}

impl Moments {
    pub fn new(cuboids: Arc<Cuboids>) -> Self {
        let cells = Lazy::new([0].into_iter().chain(cuboids.levels.iter().map(Paged::len)));
        Self { cells, outlying: Outlying::default(), cuboids }
    }

    /// Frees the [outlying](Outlying) ones, and returns how many.
    pub fn evict(&self) -> usize {
        let seal = self.expansion().checksum();
        self.outlying.evict(|cell, it| self.is_sound(seal, (1, cell, it)))
    }

    /// Whether a cell's are still what the second computation gave, in the box that their expansions were planned for.
    fn is_sound(&self, seal: u64, (level, cell, it): (usize, usize, &OfCell)) -> bool {
        it.multipole.checksum() ^ seal == it.checksum && it.multipole.cuboid == *self.cuboid(level, cell)
    }

    pub fn expansion(&self) -> &Expansion {
        &self.cuboids.expansions[0]
    }

    #[inline]
    pub fn cuboid(&self, level: usize, cell: usize) -> &Cuboid {
        &self.cuboids.levels[level - 1][cell]
    }

    /// The moments of a level go up to this order.
    pub fn most_order(&self, level: usize) -> usize {
        order_within(self.expansion(), if level == 1 { ENTRIES_WORTH } else { usize::MAX })
    }

    /// How many moments that makes.
    pub fn terms(&self, level: usize) -> usize {
        self.expansion().terms(self.most_order(level))
    }
}

impl Intact for Moments {
    fn is_intact(&self) -> bool {
        let seal = self.expansion().checksum();
        self.cells.held().all(|it| self.is_sound(seal, it))
            && self.outlying.are_all(|cell, it| self.is_sound(seal, (1, cell, it)))
    }
}

/// The highest order whose translation takes at most this many products.
pub(super) fn order_within(expansion: &Expansion, products: usize) -> usize {
    (1..=MOST_ORDER).rfind(|&order| expansion.products(order) <= products).unwrap_or(1)
}
