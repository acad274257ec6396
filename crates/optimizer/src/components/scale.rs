//! The centre and the terms of a [scale](covariance::Scale). Its parameters start where it varies least.

use api::{Error, Optimize, invalid};
use covariance::{Model, Parameter, Role, ScaleTotals, SmallFactor};
use geometry::{Dataset, Sites};
use itertools::Itertools;

use super::Component;
use crate::orthogonal::Terms;

/// A term is collinear with the earlier ones if they leave less than this share of its spread.
const COLLINEAR: f64 = 1e-6;

/// The options with the centre of any scale, and its terms. The `sites` have those.
pub fn decided(options: &Optimize, dataset: &Dataset, sites: &Sites) -> Result<(Optimize, Terms), Error> {
    let model = options.model()?;
    if !model.has_scale() {
        return Ok((options.clone(), Terms::default()));
    } else if model.local_term().is_some() && !(options.test.is_empty() && options.intervals.is_empty()) {
        return Err(invalid(
            "a `local` term is worked out from the values, so its likelihood gives no tests or intervals; compare models by \
             validation in folds",
        ));
    }
    let totals = ScaleTotals::of_file(dataset, &options.scale).map_err(invalid)?;
    let (model, rows) = (totals.centre(model), sites.len() as f64);
    let centred = |term: &geometry::Paged<f64>| {
        let mean = term.iter().map(|it| it - term[0]).sum::<f64>() / rows;
        term.iter().map(|it| it - term[0] - mean).collect_vec()
    };
    let columns = sites.scale_terms().iter().map(centred).collect_vec();
    let covariance = |a: usize, b: usize| tile::dot(&columns[a], &columns[b]) / rows;
    let mut free = Vec::new();
    // A sample may lack the few rows that set a term apart.
    for (term, name) in model.names().filter(|name| name.starts_with("scale_")).enumerate() {
        if options.fixed.get(name).is_some() || dataset.is_sample() {
            continue;
        }
        free.push(term);
        let correlation =
            |a: usize, b: usize| covariance(a, b) / covariance(a, a).sqrt() / covariance(b, b).sqrt();
        let (count, last) = (free.len(), free.len() - 1);
        let factor = SmallFactor::new(count, count, |a, b| correlation(free[a], free[b]));
        if covariance(term, term) == 0.0 || !factor.is_some_and(|it| it.row(last)[last] > COLLINEAR) {
            let term = &options.scale[term];
            return Err(invalid(format!(
                "the scale's term `{term}` is constant, or collinear with those before it; drop it"
            )));
        }
    }
    let terms = Terms::new((options, &model), (sites, &totals), covariance);
    Ok((Optimize { scale_centre: model.scale_centre().to_vec(), ..options.clone() }, terms))
}

pub struct Scale;

impl Component for Scale {
    fn is_in(&self, model: &Model) -> bool {
        model.has_scale()
    }

    fn meaning_of_bound(&self, parameter: &Parameter, _: bool) -> Option<&'static str> {
        matches!(parameter.role, Role::Scale(_))
            .then_some(": the term may have a few extreme values, or rows whose values do not vary; or if it is `local`, its width may not suit")
    }
}
