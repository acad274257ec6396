//! Where a search looks for the parameters of a [scale](covariance::Scale). They start at zero.

use api::{Error, Optimize, invalid};
use covariance::{Local, MOST_EXPONENT, Model, Parameter, Role, ScaleTotals, Search, SmallFactor, Transform};
use geometry::{Dataset, Sites};
use itertools::{Itertools, izip};

use super::Component;
use crate::scales::Scales;

/// One standard deviation of a term may change the logarithm of the scale by at most this.
const MOST_CHANGE: f64 = 4.0;
/// A term is collinear with the earlier ones if they leave less than this share of its spread.
const COLLINEAR: f64 = 1e-6;

/// The options with the centre of any scale, and the bounds of each of its parameters. The `sites` have its terms.
pub fn decided(
    options: &Optimize,
    dataset: &Dataset,
    sites: &Sites,
) -> Result<(Optimize, Vec<[f64; 2]>), Error> {
    let model = options.model()?;
    if !model.has_scale() {
        return Ok((options.clone(), Vec::new()));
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
    let terms = sites.scale_terms().iter().map(centred).collect_vec();
    let spreads = terms.iter().map(|term| (tile::dot(term, term) / rows).sqrt()).collect_vec();
    let mut free = Vec::new();
    // A sample may lack the few rows that set a term apart.
    for (term, name) in model.names().filter(|name| name.starts_with("scale_")).enumerate() {
        if options.fixed.get(name).is_some() || dataset.is_sample() {
            continue;
        }
        free.push(term);
        let correlation =
            |a: usize, b: usize| tile::dot(&terms[a], &terms[b]) / rows / spreads[a] / spreads[b];
        let (count, last) = (free.len(), free.len() - 1);
        let factor = SmallFactor::new(count, count, |a, b| correlation(free[a], free[b]));
        if spreads[term] == 0.0 || !factor.is_some_and(|it| it.row(last)[last] > COLLINEAR) {
            let term = &options.scale[term];
            return Err(invalid(format!(
                "the scale's term `{term}` is constant, or collinear with those before it; drop it"
            )));
        }
    }
    let most = |(spread, reach): (f64, f64)| {
        (MOST_CHANGE / spread).min(0.99 * MOST_EXPONENT / terms.len() as f64 / reach).min(1e100)
    };
    // A local term that spans the map differs between rows only by each one's own error, which it leaves out. A negative
    // parameter would read that error back.
    let bounds = |(most, term): (f64, &String)| [if Local::is_named(term) { 0.0 } else { -most }, most];
    let all = izip!(spreads, totals.reaches(&model.scale())).map(most).zip(&options.scale).map(bounds);
    Ok((Optimize { scale_centre: model.scale_centre().to_vec(), ..options.clone() }, all.collect()))
}

pub struct Scale;

impl Component for Scale {
    fn is_in(&self, model: &Model) -> bool {
        model.has_scale()
    }

    fn search(&self, parameter: &Parameter, start: f64, scales: &Scales) -> Option<Search> {
        let Role::Scale(term) = parameter.role else { return None };
        let [least, most] = scales.bounds_of_scale[term];
        Some(Search { start, least, most, transform: Transform::Identity })
    }

    fn meaning_of_bound(&self, parameter: &Parameter, _: bool) -> Option<&'static str> {
        matches!(parameter.role, Role::Scale(_))
            .then_some(": the term may have a few extreme values, or rows whose values do not vary; or if it is `local`, its width may not suit")
    }
}
