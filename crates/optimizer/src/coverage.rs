//! Whether a validation's intervals cover better in some regions than in others. See `journal/decisions/scale.md`.
//!
//! The map is cut into *regions* of equally many rows, and each region into *parts*. Errors at nearby rows are correlated, so
//! chance is not that of independent trials. It is measured by how much the parts of one region differ. Rows that were held out
//! as one *group* have like errors too, so chance is also measured by how much the groups in one region differ.
//! What a group shares all over the map, as a day does, cancels between regions. So those are also compared group by group.

use std::collections::BTreeMap;

use geometry::Bounds;

/// Rows are counted in at most this many cells, which grow as they must.
const MOST_CELLS: usize = 1 << 14;
/// The first cells are this share of the map's width.
const FINEST: f64 = 1.0 / (1 << 30) as f64;
/// The map is halved so often to give regions: for broad differences, and for ever more local ones.
const CUTS: [u32; 3] = [2, 4, 6];
/// A region is halved so often to give its parts, each of which must have so many rows on average.
const PARTS: (u32, f64) = (3, 20.0);
/// A normal variable exceeds this with a chance of 1e-4.
const BEYOND_CHANCE: f64 = 3.72;
/// A difference matters if it is this share of the rows that the intervals should miss: three points at 95%.
const MATTERS: f64 = 0.6;

/// Groups are counted in so many lots, by the remainder of their numbers.
const LOTS: usize = 16;
/// A standardized error counts as at most this, lest one faulty row hide all others.
const WILD: f64 = 9.0;

/// Some rows, which have much the same place.
#[derive(Clone, Copy)]
struct Cell {
    /// That of the first.
    place: [f64; 2],
    rows: f64,
    covered: f64,
    /// For each lot: the same two counts, and the sum of the rows' *sizes*. A size is the root of a standardized error's
    /// magnitude, which is nearly normal.
    lots: [[f32; 3]; LOTS],
}

impl Cell {
    fn joined(self, other: &Self) -> Self {
        let lots = std::array::from_fn(|lot| [0, 1, 2].map(|nth| self.lots[lot][nth] + other.lots[lot][nth]));
        Self { rows: self.rows + other.rows, covered: self.covered + other.covered, lots, ..self }
    }
}

/// The three sums of one `lot` in some `cells`.
fn sums(cells: &[Cell], lot: usize) -> [f64; 3] {
    [0, 1, 2].map(|nth| cells.iter().map(|it| f64::from(it.lots[lot][nth])).sum())
}

/// Those of each lot that has rows there.
fn lots(cells: &[Cell]) -> Vec<[f64; 3]> {
    (0..LOTS).map(|lot| sums(cells, lot)).filter(|it| it[0] > 0.0).collect()
}

/// Counts by place how many rows their intervals cover. Its memory does not grow with the rows.
#[derive(Default)]
pub struct Coverage {
    /// Of the cells. It is zero while each place has its own.
    side: f64,
    cells: BTreeMap<[u64; 2], Cell>,
}

impl Coverage {
    /// `group` numbers the rows that were held out together, from 0. `z` is the row's standardized error.
    pub fn add(&mut self, place: [f64; 2], group: Option<usize>, is_covered: bool, z: f64) {
        let (mut lots, size) = ([[0.0; 3]; LOTS], z.abs().min(WILD).sqrt() as f32);
        group.inspect(|group| lots[group % LOTS] = [1.0, f32::from(is_covered), size]);
        self.count(Cell { place, rows: 1.0, covered: f64::from(is_covered), lots });
        while self.cells.len() > MOST_CELLS {
            let finest = FINEST * bounds(self.cells.values()).sides().into_iter().fold(0.0, f64::max);
            self.side = (2.0 * self.side).max(finest).max(f64::MIN_POSITIVE);
            std::mem::take(&mut self.cells).into_values().for_each(|cell| self.count(cell));
        }
    }

    fn count(&mut self, cell: Cell) {
        let key = cell.place.map(|x| if self.side > 0.0 { (x / self.side).floor() } else { x } + 0.0);
        self.cells.entry(key.map(f64::to_bits)).and_modify(|own| *own = own.joined(&cell)).or_insert(cell);
    }

    /// What to tell the user, if regions differ by more than chance, and by enough to matter to intervals of this `level`.
    pub fn warning(&self, level: f64) -> Option<String> {
        let mut scratch = Vec::from_iter(self.cells.values().copied());
        let groups = lots(&scratch).len();
        let at_size = |cuts: u32| {
            scratch.clear();
            scratch.extend(self.cells.values());
            let mut regions = halved(&mut scratch, cuts);
            let of_parts = surprise(&mut regions).filter(|&it| it > BEYOND_CHANCE)?;
            let either = [surprise_among_groups(&regions), surprise_within_groups(&regions)];
            let of_groups =
                if groups > 0 { either.into_iter().flatten().fold(0.0, f64::max) } else { of_parts };
            regions.sort_by(|a, b| share(a).total_cmp(&share(b)));
            let (worst, best) = (regions.first()?, regions.last()?);
            (share(best) - share(worst) > MATTERS * (1.0 - level))
                .then(|| (of_parts.min(of_groups), described(worst), described(best)))
        };
        let (surprise, worst, best) =
            CUTS.into_iter().filter_map(at_size).max_by(|a, b| a.0.total_cmp(&b.0))?;
        if surprise > BEYOND_CHANCE {
            return Some(format!(
                "coverage differs between regions by more than chance: it is {worst}, and {best}. So the variance is not \
                 the same all over the map; let it change there with `scale`"
            ));
        }
        (groups < LOTS).then(|| {
            format!(
                "coverage is {worst}, and {best}. With only {groups} groups or blocks held out, that may be chance; hold \
                 out more and smaller ones to tell"
            )
        })
    }
}

fn bounds<'a>(cells: impl IntoIterator<Item = &'a Cell>) -> Bounds<2> {
    Bounds::of(cells.into_iter().map(|cell| cell.place))
}

fn rows(cells: &[Cell]) -> f64 {
    cells.iter().map(|cell| cell.rows).sum()
}

fn share(cells: &[Cell]) -> f64 {
    cells.iter().map(|cell| cell.covered).sum::<f64>() / rows(cells)
}

fn described(region: &[Cell]) -> String {
    let bounds = bounds(region);
    let shortest = bounds.sides().into_iter().filter(|&side| side > 0.0).fold(1e3, f64::min);
    let decimals = (2.0 - shortest.log10().floor()).clamp(0.0, 12.0) as usize;
    let [from, to] = bounds.corners().map(|[x, y]| format!("({x:.decimals$}, {y:.decimals$})"));
    format!("{:.1}% from {from} to {to}", 100.0 * share(region))
}

/// Cuts the longer side so often, each time into halves of about equally many rows. A single cell stays whole.
fn halved(cells: &mut [Cell], cuts: u32) -> Vec<&mut [Cell]> {
    if cuts == 0 || cells.len() < 2 {
        return vec![cells];
    }
    let [width, height] = bounds(&*cells).sides();
    let axis = usize::from(height > width);
    cells.sort_by(|a, b| a.place[axis].total_cmp(&b.place[axis]));
    let mut missing = rows(cells) / 2.0;
    let first = cells.iter().take_while(|cell| {
        missing -= cell.rows;
        missing >= 0.0
    });
    let first = first.count().clamp(1, cells.len() - 1);
    let (first, second) = cells.split_at_mut(first);
    [first, second].into_iter().flat_map(|half| halved(half, cuts - 1)).collect()
}

/// The analysis of variance of the parts' coverage, as a standard normal variable. Nothing if there are too few rows or places.
fn surprise(regions: &mut [&mut [Cell]]) -> Option<f64> {
    let all = regions.iter().map(|region| rows(region)).sum::<f64>();
    let overall = regions.iter().map(|region| rows(region) * share(region)).sum::<f64>() / all;
    let (mut between, mut within, mut parts) = (0.0, 0.0, 0);
    for region in regions.iter_mut() {
        let own = share(region);
        between += rows(region) * (own - overall).powi(2);
        for part in halved(region, PARTS.0) {
            within += rows(part) * (share(part) - own).powi(2);
            parts += 1;
        }
    }
    if regions.len() < 2 || 2 * parts < regions.len() << PARTS.0 || all < PARTS.1 * parts as f64 {
        return None;
    }
    let degrees = [regions.len() - 1, parts - regions.len()].map(|count| count as f64);
    Some(as_normal(between / degrees[0] / (within / degrees[1]).max(independent(overall)), degrees))
}

/// The same with chance judged by the groups. Nothing if a region has, in effect, fewer than two of them on average.
fn surprise_among_groups(regions: &[&mut [Cell]]) -> Option<f64> {
    let all = regions.iter().map(|region| rows(region)).sum::<f64>();
    let overall = regions.iter().map(|region| rows(region) * share(region)).sum::<f64>() / all;
    let (mut between, mut within, mut degrees) = (0.0, 0.0, 0.0);
    for region in regions {
        let (count, own, lots) = (rows(region), share(region), lots(region));
        between += count * (own - overall).powi(2);
        // The variance of the region's share, by the jackknife over its groups. It counts by how many those are, in effect.
        let moved = |&[rows, covered, _]: &[f64; 3]| (covered - own * rows).powi(2) / (count - rows).max(1.0);
        let spare = count * count / lots.iter().map(|it| it[0] * it[0]).sum::<f64>() - 1.0;
        within += spare * lots.iter().map(moved).sum::<f64>();
        degrees += spare;
    }
    let count = regions.len() as f64;
    let ratio = between / (count - 1.0) / (within / degrees).max(independent(overall));
    (degrees >= count).then(|| as_normal(ratio, [count - 1.0, degrees]))
}

/// The two-way analysis of variance of the errors' sizes, over the lots that have rows in every region. Nothing if those are
/// fewer than three. Coverage itself would tell little, since a few bad days may hold all the misses.
fn surprise_within_groups(regions: &[&mut [Cell]]) -> Option<f64> {
    let mean = |all: &[f64]| all.iter().sum::<f64>() / all.len() as f64;
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    // How far each region's mean size lies above that of all regions.
    let contrasts = |lot: usize| {
        let size = |[rows, _, sizes]: [f64; 3]| (rows > 0.0).then(|| sizes / rows);
        let sizes: Vec<f64> = regions.iter().map(|region| size(sums(region, lot))).collect::<Option<_>>()?;
        let overall = mean(&sizes);
        Some(Vec::from_iter(sizes.iter().map(|it| it - overall)))
    };
    let mut lots = Vec::from_iter((0..LOTS).filter_map(contrasts));
    let count = Some(lots.len() as f64).filter(|&it| it >= 3.0)?;
    let common = Vec::from_iter((0..regions.len()).map(|nth| lots.iter().map(|it| it[nth] / count).sum()));
    lots.iter_mut().flat_map(|lot| lot.iter_mut().zip(&common)).for_each(|(own, common)| *own -= common);
    let within = lots.iter().map(|it| dot(it, it)).sum::<f64>();
    // Greenhouse and Geisser's degrees of freedom, since neighbouring regions move together.
    let squares = lots.iter().flat_map(|a| lots.iter().map(|b| dot(a, b).powi(2))).sum::<f64>();
    let (ratio, degrees) =
        (count * (count - 1.0) * dot(&common, &common) / within, within * within / squares);
    (squares > 0.0).then(|| as_normal(ratio, [degrees, degrees * (count - 1.0)]))
}

/// The variance of an independent row under this `coverage`. Parts that happen to agree better than such rows are no evidence.
fn independent(coverage: f64) -> f64 {
    coverage * (1.0 - coverage)
}

/// The ratio of two mean squares with these `degrees` of freedom, as a standard normal variable.
fn as_normal(ratio: f64, degrees: [f64; 2]) -> f64 {
    // Paulson's approximation of the F distribution.
    let ([a, b], root) = (degrees.map(|count| 2.0 / (9.0 * count)), libm::cbrt(ratio));
    ((1.0 - b) * root - (1.0 - a)) / (a + b * root * root).sqrt()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn normal(random: &mut ChaCha8Rng) -> f64 {
        (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0
    }

    /// Each of so many `places` has so many rows, which are all covered or all missed, with a `chance` that depends on `x`.
    fn warning(seed: u64, [places, rows]: [usize; 2], chance: impl Fn(f64) -> f64) -> Option<String> {
        let (mut random, mut coverage) = (ChaCha8Rng::seed_from_u64(seed), Coverage::default());
        for _ in 0..places {
            let place: [f64; 2] = random.random();
            let is_covered = random.random_bool(chance(place[0]));
            (0..rows).for_each(|_| coverage.add(place, None, is_covered, 0.0));
        }
        assert!(coverage.cells.len() <= MOST_CELLS);
        coverage.warning(0.95)
    }

    /// Of 4,000 rows, with the `group` of each place. A row's error is mostly its group's, times the `deviation` at its `x`.
    fn in_groups(
        seed: u64,
        group: impl Fn(usize, [f64; 2]) -> usize,
        deviation: impl Fn(f64) -> f64,
    ) -> Option<String> {
        let (mut random, mut coverage) = (ChaCha8Rng::seed_from_u64(seed), Coverage::default());
        let shared = Vec::from_iter((0..2_000).map(|_| normal(&mut random)));
        for row in 0..4_000 {
            let place: [f64; 2] = random.random();
            let (group, own) = (group(row, place), normal(&mut random));
            let error = deviation(place[0]) * (0.8 * shared[group] + 0.6 * own);
            coverage.add(place, Some(group), error.abs() < 1.96, error);
        }
        coverage.warning(0.95)
    }

    fn blocks(side: usize) -> impl Fn(usize, [f64; 2]) -> usize {
        move |_, place| place.into_iter().fold(0, |number, x| number * side + (x * side as f64) as usize)
    }

    #[test]
    fn groups_of_any_width_neither_hide_a_difference_nor_make_one() {
        let is_sure = |text: &String| text.contains("more than chance");
        for side in [2, 3, 5, 9, 15, 40] {
            let alarms = (0..100).filter_map(|seed| in_groups(seed, blocks(side), |_| 1.0)).filter(is_sure);
            assert!(alarms.count() <= 1, "{side}");
        }
        assert_eq!((0..100).find_map(|seed| in_groups(seed, |row, _| row % 30, |_| 1.0)), None);
        let uneven = |x: f64| if x < 0.5 { 0.5 } else { 2.0 };
        assert!(in_groups(0, |row, _| row % 30, uneven).is_some_and(|it| is_sure(&it)));
        assert!(in_groups(0, blocks(15), uneven).is_some_and(|it| is_sure(&it)));
        assert!(in_groups(0, blocks(3), uneven).is_some());
    }

    /// Of 1,600 rows on so many `days`. A day shares four fifths of the variance, of which it may have some as a `tilt` along `x`.
    fn is_sure_by_day(seed: u64, days: usize, tilt: f64, deviations: [f64; 2]) -> bool {
        let (mut random, mut coverage) = (ChaCha8Rng::seed_from_u64(seed), Coverage::default());
        for day in 0..days {
            let (level, slope) = (normal(&mut random), normal(&mut random));
            for _ in 0..1_600 / days {
                let place: [f64; 2] = random.random();
                let angle = tilt * place[0];
                let shared = level * libm::cos(angle) + slope * libm::sin(angle);
                let error =
                    deviations[usize::from(place[0] > 0.5)] * (0.894 * shared + 0.447 * normal(&mut random));
                coverage.add(place, Some(day), error.abs() < 1.96, error);
            }
        }
        coverage.warning(0.95).is_some_and(|it| it.contains("more than chance"))
    }

    #[test]
    fn what_whole_days_share_neither_hides_a_difference_nor_makes_one() {
        for (days, tilt) in
            [3, 5, 10, 20, 80].into_iter().flat_map(|days| [0.0, 1.0, 3.0].map(|it| (days, it)))
        {
            let alarms = (0..200).filter(|&seed| is_sure_by_day(seed, days, tilt, [1.0; 2])).count();
            assert!(alarms <= 1, "{alarms} with {days} days and a tilt of {tilt}");
        }
        let found = (0..100).filter(|&seed| is_sure_by_day(seed, 20, 0.0, [0.5, 1.5])).count();
        assert!(found >= 95, "{found}");
    }

    #[test]
    fn chance_gives_no_warning_even_if_errors_come_in_groups() {
        for shape in [[0, 1], [1, 900], [700, 1], [3_000, 1], [400, 30]] {
            let alarms = (0..200).filter_map(|seed| warning(seed, shape, |_| 0.95));
            assert_eq!(alarms.count(), 0, "{shape:?}");
        }
    }

    #[test]
    fn a_region_that_is_badly_covered_is_named_unless_the_difference_is_slight() {
        for places in [3_000, 60_000] {
            let text = warning(1, [places, 1], |x| if x < 0.5 { 0.98 } else { 0.85 }).expect("they differ");
            let corner = text.split_once("from (").expect("it names the worst").1;
            assert!(corner[..4].parse::<f64>().unwrap() >= 0.49, "{text}");
        }
        assert_eq!(warning(1, [400_000, 1], |x| if x < 0.5 { 0.955 } else { 0.945 }), None);
    }
}
