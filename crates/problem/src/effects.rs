//! The vectors of a problem's random effects: the indicators of its levels, and the loadings on its knots.

use std::ops::Range;

use covariance::{BLOCKS, Design, MAX_KNOTS, MAX_LEVELS, MeanError, check_knots};
use geometry::stored::{CHUNK, Form, Life, Survey};
use geometry::{Knot, MarkedSites, Numbering, Paged, knots_among};
use serde::{Deserialize, Serialize};

/// The random effects of some rows, which are known to be few enough.
pub(crate) struct Counted {
    levels: usize,
    /// The level of each row, if there are any.
    of_row: Paged<u32>,
    knots: Knots,
    rows: Rows,
}

/// The knots of some rows, or more than may be had; and the size of the largest loading in each block of effects.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Knots {
    all: Vec<Knot>,
    largest: [f64; BLOCKS],
}

impl Knots {
    fn among(loadings: impl Iterator<Item = (Knot, f64)>) -> Self {
        let mut largest = [0.0_f64; BLOCKS];
        let knots = loadings.map(|(knot, loading)| {
            let block = 1 + usize::from(knot.slope);
            largest[block] = largest[block].max(loading.abs());
            knot
        });
        Self { all: knots_among(knots, MAX_KNOTS), largest }
    }

    fn joined(parts: impl Iterator<Item = Self>) -> Self {
        Self::among(parts.flat_map(|Self { all, largest }| {
            all.into_iter().map(move |knot| (knot, largest[1 + usize::from(knot.slope)]))
        }))
    }
}

enum Rows {
    Here(Box<MarkedSites>),
    Stored(Form),
}

impl Counted {
    pub fn of_rows(rows: MarkedSites, has_levels: bool) -> Result<Self, MeanError> {
        let levels = if has_levels { rows.levels() } else { Numbering::default() };
        let count = if rows.slopes().is_empty() { 0 } else { rows.sites().len() };
        let of_chunk = |first: usize| {
            geometry::checkpoint();
            Knots::among((first..count.min(first + CHUNK)).flat_map(|row| rows.loadings(row)))
        };
        let knots = Knots::joined((0..count).step_by(CHUNK).map(of_chunk));
        Self::new((levels.count, levels.of_row.into()), knots, Rows::Here(rows.into()))
    }

    pub fn of_stored(form: &Form, has_levels: bool) -> Result<Self, MeanError> {
        let has_slopes = !form.store.recipe.marks.slopes.is_empty();
        let of_row = form.along_rows(|rows| rows.labels()[1].take().unwrap_or_default());
        let knots = if has_slopes { form.survey(AllKnots) } else { Knots::default() };
        Self::new((if has_levels { form.effects } else { 0 }, of_row), knots, Rows::Stored(form.clone()))
    }

    fn new((levels, of_row): (usize, Paged<u32>), knots: Knots, rows: Rows) -> Result<Self, MeanError> {
        if levels > MAX_LEVELS {
            return Err(MeanError::TooManyLevels(levels));
        }
        Ok(Self { levels, of_row, knots: Knots { all: check_knots(knots.all, levels)?, ..knots }, rows })
    }

    /// How many levels and knots they are.
    pub fn vectors(&self) -> usize {
        self.levels + self.knots.all.len()
    }

    pub fn added_to(self, plain: Design) -> Design {
        let (Self { knots, rows, .. }, design) = (&self, plain.with_levels(self.levels, &self.of_row));
        if knots.all.is_empty() {
            return design;
        }
        let all = knots.all.clone();
        let by_place = move |loadings: Vec<(Knot, f64)>| {
            let place = |knot| all.binary_search(&knot).expect("every knot of the rows is listed");
            Vec::from_iter(loadings.into_iter().map(|(knot, loading)| (place(knot), loading)))
        };
        let of_row = match rows {
            Rows::Here(rows) => (0..rows.sites().len()).map(|row| by_place(rows.loadings(row))).collect(),
            Rows::Stored(form) => {
                let step = form.store.recipe.marks.knots;
                form.along_rows(move |rows| rows.loadings(step).map(&by_place).collect())
            }
        };
        design.with_knots(self.knots.all, self.knots.largest, &of_row)
    }
}

/// The knots of a stored form, or more than may be had.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllKnots;

impl Survey for AllKnots {
    type Part = Knots;
    type Total = Knots;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> Knots {
        let of_chunk = |first: usize| {
            let (rows, step) = (form.chunk(first / CHUNK), form.store.recipe.marks.knots);
            Knots::among(rows.loadings(step).flatten())
        };
        Knots::joined(sites.step_by(CHUNK).map(of_chunk))
    }

    fn total(&self, _: &Form, parts: Vec<Knots>) -> Knots {
        Knots::joined(parts.into_iter())
    }
}
