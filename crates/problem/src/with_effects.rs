//! A problem's design with its [random effects](crate::effects), which it keeps.

use std::sync::Arc;

use covariance::{Design, MeanError};
use geometry::{MarkedSites, Marks, Paged};
use tile::Intact;

use crate::effects::Counted;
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
        self.effects(marks, has_levels).map(|it| it.vectors())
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
        Counted::of_rows(self.with_loadings(marks)?, has_levels)
    }
}
