//! The vectors of a problem's random effects: the indicators of its levels, and the loadings on its knots.

use std::ops::Range;

use covariance::{Design, MAX_KNOTS, MAX_LEVELS, MeanError, check_knots};
use geometry::stored::{CHUNK, Form, Life, Survey};
use geometry::{Knot, MarkedSites, Numbering, Paged, knots_among};
use serde::{Deserialize, Serialize};

/// The random effects of some rows, which are known to be few enough.
pub(crate) struct Counted {
    levels: usize,
    /// The level of each row, if there are any.
    of_row: Paged<u32>,
    knots: Vec<Knot>,
    rows: Rows,
}

enum Rows {
    Here(Box<MarkedSites>),
    Stored(Form),
}

impl Counted {
    pub fn of_rows(rows: MarkedSites, has_levels: bool) -> Result<Self, MeanError> {
        let levels = if has_levels { rows.levels() } else { Numbering::default() };
        Self::new((levels.count, levels.of_row.into()), rows.knots(MAX_KNOTS), Rows::Here(rows.into()))
    }

    pub fn of_stored(form: &Form, has_levels: bool) -> Result<Self, MeanError> {
        let has_slopes = !form.store.recipe.marks.slopes.is_empty();
        let of_row = form.along_rows(|rows| rows.labels()[1].take().unwrap_or_default());
        let knots = if has_slopes { form.survey(AllKnots) } else { Vec::new() };
        Self::new((if has_levels { form.effects } else { 0 }, of_row), knots, Rows::Stored(form.clone()))
    }

    fn new((levels, of_row): (usize, Paged<u32>), knots: Vec<Knot>, rows: Rows) -> Result<Self, MeanError> {
        match levels {
            ..=MAX_LEVELS => Ok(Self { levels, of_row, knots: check_knots(knots, levels)?, rows }),
            _ => Err(MeanError::TooManyLevels(levels)),
        }
    }

    /// How many levels and knots they are.
    pub fn vectors(&self) -> usize {
        self.levels + self.knots.len()
    }

    pub fn added_to(self, plain: Design) -> Design {
        let (Self { knots, rows, .. }, design) = (&self, plain.with_levels(self.levels, &self.of_row));
        if knots.is_empty() {
            return design;
        }
        let all = knots.clone();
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
        design.with_knots(self.knots, &of_row)
    }
}

/// The knots of a stored form, or more than may be had.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllKnots;

impl Survey for AllKnots {
    type Part = Vec<Knot>;
    type Total = Vec<Knot>;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> Vec<Knot> {
        let of_chunk = |first: usize| {
            let (rows, step) = (form.chunk(first / CHUNK), form.store.recipe.marks.knots);
            knots_among(rows.loadings(step).flatten().map(|it| it.0), MAX_KNOTS)
        };
        knots_among(sites.step_by(CHUNK).flat_map(of_chunk), MAX_KNOTS)
    }

    fn total(&self, _: &Form, parts: Vec<Vec<Knot>>) -> Vec<Knot> {
        knots_among(parts.into_iter().flatten(), MAX_KNOTS)
    }
}
