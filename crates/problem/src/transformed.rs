//! A problem's data for a model of logarithms.
//!
//! A fit tries a new shift at every point. So what takes a pass over all the rows is kept apart from the shift, and is in a
//! large dataset's stored form. The logarithms themselves are made a page at a time, by the nodes that read them.

use std::sync::Arc;

use covariance::{Design, Logs, MeanError, Untransformed};
use geometry::Paged;

use crate::problem::{Cached, Problem};
use crate::request::Request;

/// The design at the last shift. While that stays the same, so do the means of merged stations.
struct Latest(Arc<Design>);

impl Cached for Latest {
    fn heap_bytes(&self) -> usize {
        self.0.vectors().iter().map(Paged::heap_bytes).sum()
    }
}

impl Cached for Untransformed {
    fn heap_bytes(&self) -> usize {
        Untransformed::heap_bytes(self)
    }
}

impl Problem {
    /// The data's vectors for a request.
    pub fn design_for(&self, request: &Request) -> Result<Arc<Design>, MeanError> {
        let plain = self.design(&request.mean, &request.marks)?;
        let Some(shift) = request.model.shift() else { return Ok(plain) };
        let given = self.untransformed(&plain);
        let new = Arc::new(Logs::new(given.clone(), shift)?.design(request.needs_slopes()));
        let will_do = |Latest(kept): &Latest| {
            kept.vectors().len() == new.vectors().len()
                && kept.logs().is_some_and(|its| its.shift() == shift && Arc::ptr_eq(its.given(), &given))
        };
        Ok(self.cached(will_do, || Latest(new.clone())).0.clone())
    }

    /// Its values, ready to be transformed, with the basis of a `plain` design.
    pub fn untransformed(&self, plain: &Arc<Design>) -> Arc<Untransformed> {
        self.cached(
            |kept: &Untransformed| Arc::ptr_eq(kept.design(), plain),
            || match self.stored() {
                Some(it) => crate::stored::untransformed(&it.form, it.values.clone(), plain.clone()),
                None => Untransformed::new(self.dataset().values(), plain.clone()),
            },
        )
    }
}

/// What the pilot's samples have of the data. They are stored, so it must not depend on any parameter.
#[derive(Clone, Copy)]
pub enum Given<'a> {
    /// One number for each row.
    Residuals(&'a Design),
    /// [Several](Untransformed::row) for each row.
    Untransformed(&'a Untransformed),
}

impl<'a> Given<'a> {
    /// What the samples have of the data behind this design.
    pub fn of(design: &'a Design) -> Self {
        design.logs().map_or(Self::Residuals(design.unscaled()), |logs| Self::Untransformed(logs.given()))
    }

    /// The numbers of some rows in turn.
    pub fn rows(self, rows: &[u32]) -> Vec<f64> {
        let rows = rows.iter().map(|&row| row as usize);
        match self {
            Self::Residuals(design) => rows.map(|row| design.vectors()[0][row]).collect(),
            Self::Untransformed(given) => rows.flat_map(|row| given.row(row)).collect(),
        }
    }
}
