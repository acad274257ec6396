//! The coordinates in which a search moves the parameters of a [scale](covariance::Scale).

use api::{Optimize, Parameters};
use covariance::{Local, MOST_EXPONENT, Model, Parameter, Role, ScaleTotals, Search, Transform};
use geometry::Sites;
use itertools::{Itertools, izip};

/// One standard deviation of an [orthogonal](Orthogonal) term may change the logarithm of the scale by at most this.
const MOST_CHANGE: f64 = 4.0;
/// If each term keeps this share of its variance, as the levels of a factor do, the terms are searched as they are.
const DISTINCT: f64 = 0.25;
/// A term adds nothing to the earlier ones, if they leave less than this share of its variance.
const SPANNED: f64 = 1e-14;

/// What a search knows of the terms of a scale.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    /// Over the rows. A local term counts as uncorrelated with the others, since its own parameter has a bound of zero.
    covariances: Vec<Vec<f64>>,
    /// Beyond this size, a term's [coordinate](Orthogonal) could put the scale out of range.
    safe: Vec<f64>,
    local: Option<usize>,
}

/// The terms, each less its regression on those before it, with the free ones first. A search moves in the coefficients of
/// these, so it goes the same way wherever a column's zero is: with `lat` and its square as with `lat - 51` and its square.
#[derive(Clone, Debug, Default)]
pub struct Orthogonal {
    /// The place in the model of the scale's first parameter.
    first: usize,
    /// Each free term in turn, with the coefficient that it has in the regression of every later term.
    shares: Vec<(usize, Vec<f64>)>,
    /// Of each term's coordinate.
    bounds: Vec<[f64; 2]>,
}

impl Terms {
    /// Those of a `model` that has its centre. Over the `sites`, any two of them have this `covariance`.
    pub fn new(
        (options, model): (&Optimize, &Model),
        (sites, totals): (&Sites, &ScaleTotals),
        covariance: impl Fn(usize, usize) -> f64,
    ) -> Self {
        let (all, local) = (0..options.scale.len(), options.scale.iter().position(|it| Local::is_named(it)));
        let apart = |a: usize, b: usize| {
            if a != b && local.is_some_and(|it| it == a || it == b) { 0.0 } else { covariance(a, b) }
        };
        let covariances = all.clone().map(|a| all.clone().map(|b| apart(a, b)).collect()).collect();
        let mut terms = Terms { covariances, safe: vec![f64::INFINITY; all.len()], local };
        let reaches =
            terms.orthogonal(model, &options.fixed).reaches(sites, model, totals.reaches(&model.scale()));
        terms.safe = reaches
            .iter()
            .map(|reach| (0.99 * MOST_EXPONENT / all.len() as f64 / reach).min(1e100))
            .collect();
        terms
    }

    /// For a search among the parameters of this `model` that are not `fixed`.
    pub fn orthogonal(&self, model: &Model, fixed: &Parameters) -> Orthogonal {
        let Some(first) = model.parameters().position(|it| matches!(it.role, Role::Scale(_))) else {
            return Orthogonal::default();
        };
        let (mut left, count) = (self.covariances.clone(), self.safe.len());
        let mut found = Orthogonal { first, shares: Vec::new(), bounds: Vec::new() };
        let plain = (0..count).map(|term| left[term][term]).collect_vec();
        // What each term keeps of its variance.
        let mut variances = plain.clone();
        for term in model.names().skip(first).take(count).positions(|name| fixed.get(name).is_none()) {
            let own = left[term].clone();
            let variance = if own[term] > SPANNED * plain[term] { own[term] } else { 0.0 };
            let mut shares =
                own.iter().map(|it| if variance > 0.0 { it / variance } else { 0.0 }).collect_vec();
            izip!(&mut left, &shares).for_each(|(row, share)| tile::rows::add(row, -share, &own));
            variances[term] = variance;
            found.shares.iter().map(|it| it.0).chain([term]).for_each(|done| shares[done] = 0.0);
            shares
                .iter()
                .positions(|&it| it != 0.0)
                .for_each(|later| variances[later] = left[later][later].max(0.0));
            found.shares.push((term, shares));
        }
        if izip!(&variances, &plain).all(|(&kept, all)| kept >= DISTINCT * all) {
            (found.shares, variances) = (Vec::new(), plain.clone());
        }
        let bounds = |term: usize| {
            // A coordinate also carries its share of each later term.
            let shares = found.shares.iter().filter(|it| it.0 == term).flat_map(|it| izip!(&it.1, &plain));
            let carried: f64 =
                shares.filter(|it| *it.0 != 0.0).map(|(share, all)| share.abs() / all.sqrt()).sum();
            let most = (MOST_CHANGE * (variances[term].sqrt().recip() + carried)).min(self.safe[term]);
            // A local term that spans the map differs between rows only by each one's own error, which it leaves out. A negative
            // parameter would read that error back.
            [if self.local == Some(term) { 0.0 } else { -most }, most]
        };
        Orthogonal { bounds: (0..count).map(bounds).collect(), ..found }
    }
}

impl Orthogonal {
    /// How far each of them is from zero at most: over the `sites`, and as much further as the terms reach `in_file`.
    fn reaches(&self, sites: &Sites, model: &Model, in_file: Vec<f64>) -> Vec<f64> {
        let (scale, count) = (model.scale(), in_file.len());
        let (mut plain, mut reaches) = (vec![0.0_f64; count], vec![0.0_f64; count]);
        let widen = |most: &mut [f64], row: &[f64]| {
            izip!(most, row).for_each(|(most, it)| *most = most.max(it.abs()))
        };
        for site in 0..sites.len() {
            let mut row = (0..count).map(|term| scale.centred(term, sites, site)).collect_vec();
            widen(&mut plain, &row);
            self.take_off_earlier(&mut row);
            widen(&mut reaches, &row);
        }
        let beyond = izip!(in_file, plain).map(|(all, some)| (all - some).max(0.0));
        izip!(reaches, beyond).map(|(reach, beyond)| reach + beyond).collect()
    }

    /// Turns a `row` of the terms into one of these.
    fn take_off_earlier(&self, row: &mut [f64]) {
        for (term, shares) in &self.shares {
            tile::rows::add(row, -row[*term], shares);
        }
    }

    /// The same model, with each free parameter of its scale replaced by its coordinate.
    pub fn coordinates(&self, model: &Model) -> Model {
        let mut values = model.values().to_vec();
        for (term, shares) in &self.shares {
            values[self.first + term] += tile::dot(shares, &model.values()[self.first..][..shares.len()]);
        }
        model.with_values(&values)
    }

    /// The inverse of that.
    pub fn parameters(&self, model: &Model) -> Model {
        let mut values = model.values().to_vec();
        for (term, shares) in self.shares.iter().rev() {
            values[self.first + term] -= tile::dot(shares, &values[self.first..][..shares.len()]);
        }
        model.with_values(&values)
    }

    /// Where the coordinate of a parameter is sought, if that is of the scale.
    pub fn search(&self, parameter: &Parameter, start: f64) -> Option<Search> {
        let Role::Scale(term) = parameter.role else { return None };
        let [least, most] = self.bounds[term];
        Some(Search { start, least, most, transform: Transform::Identity })
    }
}
