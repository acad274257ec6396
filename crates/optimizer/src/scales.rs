//! The scales of a dataset, from which a search takes its start and bounds.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};

use api::Optimize;
use covariance::{Blocks, Design, SHOW_SPREAD};
use geometry::{Knot, MarkedSites, Paged, Sites};
use itertools::Itertools;

use super::orthogonal::Terms;
use super::shift::Shifts;
use super::smooth_terms::IfIndependent;

/// The sites are halved at least so many times. Those that divide them have their nearest neighbour sought.
const HALVINGS: u32 = 7;
/// They are halved more often, up to all of them, while that compares no more pairs than this.
const PAIRS: usize = 1 << 25;
/// At this many ranges, even the smoothest field is uncorrelated.
const UNCORRELATED: f64 = 30.0;
/// That search can be interrupted after each so many sites.
const SITES_A_CHECKPOINT: usize = 1 << 16;
/// An odd number whose bits have no pattern, for a hash.
const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;
/// A second field's variance is sought within this factor of the values' mean square.
const VARIANCES: f64 = 1e8;
/// No data show a field whose variance is this share of that of the mean of their noise.
const UNSEEN: f64 = 1e-3;

#[derive(Clone, Debug)]
pub struct Scales {
    pub sites: usize,
    /// Whether the sites have two Euclidean coordinates.
    pub is_planar: bool,
    /// Zero if all rows are at one site.
    pub diameter: f64,
    pub spacing: Gaps,
    /// The same two for the times, if the model has any.
    pub duration: f64,
    pub time_step: Gaps,
    /// Of the values, less their mean by ordinary least squares if the model has one.
    pub mean: f64,
    pub mean_square: f64,
    /// About the part of that which no smooth field and no effect explains, if it has been [sought](Self::with_finest_variance).
    pub finest_variance: Option<f64>,
    /// Of two pollutants, the mean square is the first one's, and this is the second one's over it. Otherwise it is 1.
    pub second_pollutant: f64,
    /// Whether the likelihood is [`unbounded`].
    pub is_unbounded: bool,
    /// The levels of any random effects, over the rows.
    pub levels_a_row: f64,
    /// One for each coefficient that varies over the map.
    pub slopes: Vec<Slope>,
    /// The terms of any scale.
    pub of_scale: Terms,
    /// Only for a model of logarithms.
    pub shifts: Option<Shifts>,
    pub if_independent: IfIndependent,
}

/// Of the rows in which the column of a varying coefficient is not zero.
#[derive(Clone, Copy, Debug)]
pub struct Slope {
    pub mean_square: f64,
    pub knots_a_row: f64,
}

/// Of the distances from a site to the nearest other one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Gaps {
    pub least: f64,
    /// One in ten is shorter.
    pub short: f64,
    pub median: f64,
}

impl Gaps {
    /// No shorter range gives another likelihood. The median would not do: a dense town shows what the country cannot.
    pub fn least_range(&self) -> f64 {
        self.least / UNCORRELATED
    }
}

impl Scales {
    pub fn of(dataset: &MarkedSites, design: &Design, is_unbounded: bool) -> Self {
        let values = &design.vectors()[0];
        // A flagged row's value may be wild. Its weight is squared, so that it adds less the noisier it is.
        let trust = dataset.sites().noise().and_then(|known| covariance::trust(values, known, SHOW_SPREAD));
        let weight = |row: usize| trust.as_ref().map_or(1.0, |trust| trust[row].powi(2));
        let sum = |power| {
            values.iter().enumerate().map(|(row, value)| weight(row) * value.powi(power)).sum::<f64>()
        };
        // The squares of values that are not zero may underflow.
        let least_square = if values.iter().all(|&value| value == 0.0) { 0.0 } else { f64::MIN_POSITIVE };
        let times =
            Sites::from_points(dataset.times().unwrap_or(&[0.0]).iter().map(|&time| [time, 0.0, 0.0]));
        Self {
            sites: values.len(),
            is_planar: dataset.sites().points().all(|site| site[2] == 0.0),
            duration: times.diameter(),
            time_step: spacing(&times),
            diameter: dataset.sites().diameter(),
            spacing: spacing(dataset.sites()),
            mean: if design.mean().intercept { 0.0 } else { sum(1) / sum(0) },
            mean_square: (sum(2) / sum(0)).max(least_square),
            finest_variance: None,
            second_pollutant: 1.0,
            is_unbounded,
            levels_a_row: 0.0,
            slopes: Vec::new(),
            of_scale: Terms::default(),
            shifts: None,
            if_independent: IfIndependent::of(design, dataset.sites().noise().map(|it| &**it)),
        }
    }

    /// The same, if the slopes of those rows have these `knots`.
    pub fn with_slopes(self, dataset: &MarkedSites, knots: &[Knot]) -> Self {
        let blocks = Blocks::of(0, knots);
        let slope = |(column, &knots): (&Paged<f64>, &usize)| {
            let rows = column.iter().filter(|&&it| it != 0.0).count() as f64;
            Slope { mean_square: tile::dot(column, &**column) / rows, knots_a_row: knots as f64 / rows }
        };
        Self { slopes: dataset.slopes().iter().zip(&blocks.0[1..]).map(slope).collect(), ..self }
    }

    /// The same, if the two kinds of those rows are pollutants.
    pub fn of_pollutants(self, dataset: &MarkedSites, design: &Design) -> Self {
        let [first, second] = [0, 1].map(|kind| {
            let own = design.vectors()[0].iter().enumerate().filter(|it| dataset.kind(it.0, 2) == kind);
            let (sum, count) = own.fold((0.0, 0.0), |(sum, count), it| (sum + it.1 * it.1, count + 1.0));
            sum / count
        });
        Self { mean_square: first, second_pollutant: second / first, ..self }
    }

    /// The same, with the median square of the differences between neighbouring rows. If the model `has_effects`, the rows of
    /// each level are taken together.
    pub fn with_finest_variance(self, dataset: &MarkedSites, design: &Design, has_effects: bool) -> Self {
        let (values, mut rows) = (&design.vectors()[0], geometry::curve_order(dataset.sites()));
        match has_effects.then(|| dataset.levels()) {
            Some(levels) => rows.sort_by_key(|&row| levels.of_row[row as usize]),
            None => rows.sort_by_key(|&row| dataset.replicate(row as usize)),
        }
        let steps =
            rows.iter().map(|&row| values[row as usize]).tuple_windows().map(|(a, b)| (a - b) * (a - b));
        let mut squares = steps.filter(|&square| square > 0.0).collect_vec();
        let middle = squares.len() / 2;
        let median = (middle > 0).then(|| *squares.select_nth_unstable_by(middle, f64::total_cmp).1);
        Self { finest_variance: median, ..self }
    }

    /// The least variance of a field that is worth telling from zero. Large effects or another field may be nearly all of the
    /// mean square, and the data then show a field that is a tiny share of it.
    pub fn least_variance(&self) -> f64 {
        let unseen = self.finest_variance.map_or(f64::INFINITY, |it| UNSEEN * it / self.sites as f64);
        unseen.min(self.mean_square / VARIANCES)
    }

    /// The greatest variance that a second field is given.
    pub fn greatest_variance(&self) -> f64 {
        self.mean_square * VARIANCES
    }

    /// A model without an intercept can only explain an offset by a huge variance and range.
    pub fn warning(&self) -> Option<String> {
        (self.mean * self.mean > 0.8 * self.mean_square).then(|| {
            format!(
                "the values have mean {:.4}, but the model has no intercept; add one, or subtract it first",
                self.mean
            )
        })
    }
}

/// Rows that agree exactly are ever likelier as the nugget shrinks, unless others differ at one site, time and replicate.
pub fn unbounded(marked: &MarkedSites, values: &[f64], options: &Optimize) -> Option<String> {
    if options.noise.is_some() {
        return None;
    }
    let place = |row: usize| {
        let ([x, y, z], time) = (marked.sites().point(row), marked.times().map_or(0.0, |times| times[row]));
        [x, y, z, time, marked.replicate(row).into(), marked.kind(row, marked.kinds()) as f64]
            .map(f64::to_bits)
    };
    // Sorting hashes is ten times quicker than a table of all the places.
    let hash = |row: usize| {
        place(row).iter().fold(0_u64, |hash, it| (hash.rotate_left(29) ^ it).wrapping_mul(MIXER))
    };
    let hashes = (0..values.len()).map(hash).sorted_unstable();
    let shared: HashSet<u64> = hashes.tuple_windows().filter_map(|(a, b)| (a == b).then_some(a)).collect();
    let (mut first, mut candidates) = (HashMap::new(), 0);
    let all_agree =
        ((0..values.len()).filter(|&row| shared.contains(&hash(row))).inspect(|_| candidates += 1))
            .all(|row| *first.entry(place(row)).or_insert(values[row]) == values[row]);
    let repeats = candidates - first.len();
    (all_agree && repeats > 0 && options.fixed.get("nugget").is_none()).then(|| {
        format!(
            "the site and the value of an earlier row recur in {repeats} of the rows, so the likelihood grows \
             without limit as the nugget falls, and the search is slow; drop the repeats, or fix the nugget"
        )
    })
}

/// Those of these `points` that have evenly spaced ranks, by their coordinates. Their order does not change them.
fn quantiles(points: &mut [[f64; 3]], halvings: u32) -> Vec<[f64; 3]> {
    if halvings == 0 || points.is_empty() {
        return Vec::new();
    }
    geometry::checkpoint();
    let (below, middle, above) = points.select_nth_unstable_by(points.len() / 2, |a, b| match a[0] == b[0] {
        true => a.partial_cmp(b).expect("coordinates are finite"),
        false => std::hint::select_unpredictable(a[0] < b[0], Ordering::Less, Ordering::Greater),
    });
    [quantiles(below, halvings - 1), vec![*middle], quantiles(above, halvings - 1)].concat()
}

/// All are 1 if there is only one site.
fn spacing(sites: &Sites) -> Gaps {
    let halvings = (PAIRS / sites.len()).max(1).ilog2().max(HALVINGS);
    let sample = quantiles(&mut sites.points().collect_vec(), halvings);
    let [xs, ys, zs] = [0, 1, 2].map(|axis| Vec::from_iter(sample.iter().map(|point| point[axis])));
    let mut gaps = vec![f64::INFINITY; sample.len()];
    // One pass over the sites, with the sample in vector lanes.
    for (nth, [x, y, z]) in sites.points().enumerate() {
        if nth % SITES_A_CHECKPOINT == 0 {
            geometry::checkpoint();
        }
        tile::vectorized(
            #[inline(always)]
            || {
                for (gap, a, b, c) in itertools::izip!(&mut gaps, &xs, &ys, &zs) {
                    let squared = (x - a) * (x - a) + (y - b) * (y - b) + (z - c) * (z - c);
                    *gap = if squared > 0.0 && squared < *gap { squared } else { *gap };
                }
            },
        );
    }
    gaps.retain(|gap| gap.is_finite());
    gaps.sort_by(f64::total_cmp);
    let [least, short, median] =
        [0, gaps.len() / 10, gaps.len() / 2].map(|nth| gaps.get(nth).map_or(1.0, |squared| squared.sqrt()));
    Gaps { least, short, median }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_of_the_rows_does_not_change_the_spacing() {
        // No two sites have the same gap, so another sample would have another median.
        let site = |nth: usize| [(nth * nth) as f64, 0.0, 0.0];
        let in_steps_of =
            |step: usize| spacing(&Sites::from_points((0..10_000).map(|nth| site(nth * step % 10_000))));
        assert_eq!([1, 7, 333].map(|step| in_steps_of(step).median), [9999.0; 3]);
    }
}
