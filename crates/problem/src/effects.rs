//! The vectors of a problem's random effects: the indicators of its levels, and the loadings on its knots.

use std::ops::Range;
use std::sync::Arc;

use covariance::{Design, MAX_KNOTS, MAX_LEVELS, MeanError, check_knots};
use geometry::stored::{CHUNK, Form, Life, Survey};
use geometry::{Knot, MarkedSites, Marks, Numbering, Paged, knots_among};
use serde::{Deserialize, Serialize};
use tile::Intact;

use crate::problem::{Cached, Problem};

/// A design with random effects, and what it was made from.
struct WithEffects {
    plain: Arc<Design>,
    marks: Marks,
    has_levels: bool,
    design: Result<Arc<Design>, MeanError>,
}

impl Cached for WithEffects {
    fn heap_bytes(&self) -> usize {
        self.design.iter().flat_map(|design| design.vectors()).map(Paged::heap_bytes).sum()
    }
}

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

impl Problem {
    /// How many levels its rows have under these marks.
    pub fn count_levels(&self, marks: &Marks) -> Result<usize, MeanError> {
        match self.stored() {
            Some(stored) => Ok(stored.form.effects),
            None => Ok(self.with_loadings(marks)?.levels().count),
        }
    }

    /// How many vectors the random effects take under these marks, with or without the levels' indicators. Fails if they are too many.
    pub fn count_effects(&self, marks: &Marks, has_levels: bool) -> Result<usize, MeanError> {
        self.effects(marks, has_levels).map(|it| it.levels + it.knots.len())
    }

    /// A `plain` design with those vectors.
    pub fn with_effects(
        &self,
        plain: Arc<Design>,
        marks: &Marks,
        has_levels: bool,
    ) -> Result<Arc<Design>, MeanError> {
        let make = || {
            let design = self.effects(marks, has_levels)?.added_to(Design::clone(&plain));
            // The copy has a new seal, which would hide damage to the original. So that takes its place, to be found out.
            Ok(if plain.is_intact() { Arc::new(design) } else { plain.clone() })
        };
        let will_do = |kept: &WithEffects| {
            Arc::ptr_eq(&kept.plain, &plain)
                && (&kept.marks, kept.has_levels) == (marks, has_levels)
                && kept.design.is_ok()
        };
        let made = || WithEffects { plain: plain.clone(), marks: marks.clone(), has_levels, design: make() };
        self.cached(will_do, made).design.clone()
    }

    fn with_loadings(&self, marks: &Marks) -> Result<MarkedSites, MeanError> {
        Ok(MarkedSites::read(
            self.dataset(),
            &Marks { noise: None, scale: Vec::new(), ..marks.clone() },
            false,
        )?)
    }

    fn effects(&self, marks: &Marks, has_levels: bool) -> Result<Counted, MeanError> {
        if let Some(stored) = self.stored() {
            return Counted::of_stored(&stored.form, has_levels);
        }
        let rows = self.with_loadings(marks)?;
        let levels = if has_levels { rows.levels() } else { Numbering::default() };
        Counted::new((levels.count, levels.of_row.into()), rows.knots(MAX_KNOTS), Rows::Here(rows.into()))
    }
}
