//! What a model's [scale](covariance::Scale) takes from a problem's rows.

use std::ops::Range;
use std::sync::Arc;

use covariance::{Local, Mean, MeanError, Model, NoiseSample, Scale, ScaleTotals};
use geometry::stored::{Form, Life, Survey};
use geometry::{Columns, DataError};
use serde::{Deserialize, Serialize};
use tile::{Intact, Sealed};

use crate::problem::{Cached, Problem};
use crate::request::Request;

impl Cached for Sealed<ScaleTotals> {
    fn heap_bytes(&self) -> usize {
        0
    }
}

/// A problem's rows with a [local](Local) term as a further column.
pub struct Localized {
    /// Those rows.
    pub problem: Problem,
    local: Local,
    term: String,
}

/// The last such rows, with what they were made from: the term, the mean, the known noise, and whether logarithms were taken.
struct Latest((String, Mean, Option<String>, bool), Result<Arc<Localized>, MeanError>);

impl Cached for Latest {
    fn heap_bytes(&self) -> usize {
        self.1.as_ref().map_or(0, |it| it.problem.heap_bytes() + it.local.heap_bytes())
    }
}

impl Localized {
    /// Some new sites, with the term as a further column.
    pub fn completed(&self, new: &Columns) -> Result<Columns, DataError> {
        let (sites, mut new) = (self.problem.dataset().locate(new)?, new.clone());
        let made = tile::made_twice(|| Ok::<_, DataError>(self.local.at(&sites)));
        new.0.insert(self.term.clone(), made?);
        Ok(new)
    }
}

impl Problem {
    /// Over the rows of a [placed](Self::placed) or stored problem.
    pub fn scale_totals(&self) -> Arc<Sealed<ScaleTotals>> {
        let sites = self.dataset().sites();
        let here = || ScaleTotals::of(sites, 0..sites.len());
        self.cached(Intact::is_intact, || {
            Sealed::from(self.stored().map_or_else(here, |it| it.form.survey(AllTotals)))
        })
    }

    /// A model with the centre of its scale on those rows, unless that scale is out of range.
    pub fn centred(&self, model: Model) -> Result<Model, MeanError> {
        if !model.has_scale() {
            return Ok(model);
        }
        let totals = self.scale_totals();
        let model = totals.centre(model);
        totals.check(&model.scale(), self.stored().is_none().then(|| self.dataset().sites()))?;
        Ok(model)
    }

    /// Nothing unless the request's scale has a local term.
    pub fn localized(
        &self,
        Request { model, mean, marks, .. }: &Request,
    ) -> Result<Option<Arc<Localized>>, MeanError> {
        let Some(term) = model.local_term() else { return Ok(None) };
        let key = (term.to_owned(), mean.clone(), marks.noise.clone(), model.shift().is_some());
        let make = || {
            let (local, dataset) = Local::new(term, self.dataset(), (&key.1, key.2.as_ref()), key.3)?;
            Ok(Arc::new(Localized { problem: Self::new(dataset), local, term: term.into() }))
        };
        let is_sound = |it: &Arc<Localized>| it.local.is_intact() && !it.problem.is_damaged();
        let will_do = |kept: &Latest| kept.0 == key && kept.1.as_ref().is_ok_and(is_sound);
        self.cached(will_do, || Latest(key.clone(), make())).1.clone().map(Some)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AllTotals;

impl Survey for AllTotals {
    type Part = ScaleTotals;
    type Total = ScaleTotals;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> ScaleTotals {
        ScaleTotals::of(&form.unpadded_sites(), sites)
    }

    fn total(&self, _: &Form, parts: Vec<ScaleTotals>) -> ScaleTotals {
        parts.into_iter().reduce(ScaleTotals::joined).expect("there is a piece")
    }
}

/// The known noise under this scale.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScaledNoise(pub Scale);

impl Survey for ScaledNoise {
    type Part = NoiseSample;
    type Total = NoiseSample;
    const LIFE: Life = Life::Run;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> NoiseSample {
        NoiseSample::of_known(&form.unpadded_sites(), sites, &self.0)
    }

    fn total(&self, _: &Form, parts: Vec<NoiseSample>) -> NoiseSample {
        parts.into_iter().reduce(NoiseSample::joined).expect("there is a piece")
    }
}
