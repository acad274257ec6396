//! Rules for the sum of the 4,096 entries between two blocks of the finest level, from sixteen values of the covariance.
//!
//! An entry is a smooth function of the logarithm of the squared distance. So the sum is that of the function's interpolant at
//! Chebyshev's nodes, which is a weighted sum of its values there. The weights depend on the sites alone, and last for all of a fit.
//!
//! A rule only serves as a [witness](crate::matrix), and what it does not confirm is made again. So it needs no seal and no bound on its
//! error, and it changes no bit of any answer.

use std::array::from_fn;
use std::f64::consts::{LN_2, PI, SQRT_2};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex, PoisonError};

use covariance::Covariance;
use geometry::{PARTS, Sites, precise_squared_distance};
use problem::Cached;
use tile::{Aligned, PANEL};

use crate::lazy::Lazy;
use crate::scales::BLOCK;

/// A rule's nodes reach a whole number of these steps to either side, in the logarithm of the squared distance.
const STEP: f64 = 0.25;
/// Blocks whose distances take more steps all but touch, and have no rule.
const MOST_STEPS: usize = 20;
/// A block has rules with at most this many others, which is twice the usual.
const LONGEST_ROW: usize = 64;
/// Rules take about 100 bytes a site. With more sites than this, memory is dearer than the time that they save.
const MOST_SITES: usize = 1 << 22;

/// Chebyshev's polynomials at his nodes, by node and then by degree.
static COSINES: LazyLock<[[f64; PANEL]; PANEL]> = LazyLock::new(|| {
    let cosine = |multiple: usize| libm::cos((multiple % (4 * PANEL)) as f64 * PI / (2 * PANEL) as f64);
    from_fn(|node| from_fn(|degree| cosine((2 * node + 1) * degree)))
});
/// By the number of steps, each node's squared distance over the middle one.
static NODES: LazyLock<[[f64; PANEL]; MOST_STEPS + 1]> =
    LazyLock::new(|| from_fn(|steps| COSINES.map(|at| libm::exp(steps as f64 * STEP * at[1]))));

/// That of two blocks.
#[derive(Clone, Copy)]
pub(crate) struct Rule {
    weights: [f64; PANEL],
    /// About the geometric mean of the least and the most squared distance.
    middle: f64,
    steps: usize,
}

impl Rule {
    /// Nothing if some sites of the two blocks are too close, or have a fourth coordinate.
    #[cold]
    fn new(sites: &Sites, blocks: [usize; 2]) -> Option<Self> {
        if sites.has_fourth() {
            return None;
        }
        let [rows, columns] = blocks.map(|block| sites.parts_in(block * BLOCK..(block + 1) * BLOCK));
        let Aligned(numbers) = &mut Aligned([[0.0; BLOCK]; BLOCK]);
        let [least, most] = match sites.parts_used() {
            2 => write_squares::<2>(numbers, rows, columns),
            _ => write_squares::<PARTS>(numbers, rows, columns),
        };
        let steps = (libm::log(most / least) / (2.0 * STEP)).ceil().max(1.0);
        let middle = least.sqrt() * most.sqrt();
        if !(least.is_normal() && middle.recip().is_normal() && steps <= MOST_STEPS as f64) {
            return None;
        }
        take_logarithms(numbers.as_flattened_mut(), [middle.recip(), (steps * STEP).recip()]);
        let mut moments = tile::chebyshev_sums(numbers.as_flattened().as_chunks().0);
        moments[0] /= 2.0;
        let weights = COSINES.map(|at| tile::dot(&at, &moments) * (2.0 / PANEL as f64));
        Some(Self { weights, middle, steps: steps as usize })
    }

    /// About the sum of the entries.
    pub fn sum(&self, covariance: &Covariance) -> f64 {
        let mut values = [NODES[self.steps % NODES.len()].map(|node| node * self.middle)];
        covariance.at_squared_distances(&mut values);
        tile::dot(&self.weights, &values[0])
    }
}

/// Writes the squared distances between sites that are zero after so many parts. Returns the least and the most.
fn write_squares<const USED: usize>(
    squares: &mut [[f64; BLOCK]; BLOCK],
    rows: [&[f64]; PARTS],
    columns: [&[f64]; PARTS],
) -> [f64; 2] {
    let rows = rows.map(|part| part.first_chunk::<BLOCK>().expect("a block is whole"));
    tile::vectorized(
        #[inline(always)]
        || {
            // Positive numbers are in the order of their bits, and integers are compared by vectors.
            let (mut least, mut most) = (i64::MAX, 0);
            for (c, column) in squares.iter_mut().enumerate() {
                let mut site = [0.0; PARTS];
                (0..USED).for_each(|part| site[part] = columns[part][c]);
                for (r, square) in column.iter_mut().enumerate() {
                    let mut own = [0.0; PARTS];
                    (0..USED).for_each(|part| own[part] = rows[part][r]);
                    *square = precise_squared_distance(own, site);
                }
            }
            for square in squares.as_flattened() {
                (least, most) = (least.min(square.to_bits() as i64), most.max(square.to_bits() as i64));
            }
            [f64::from_bits(least as u64), f64::from_bits(most as u64)]
        },
    )
}

/// Replaces each number `x` by `ln(inner x) outer`. The library's logarithm would take one at a time.
fn take_logarithms(numbers: &mut [f64], [inner, outer]: [f64; 2]) {
    const SHIFT: u32 = f64::MANTISSA_DIGITS - 1;
    /// The integers that are added to this are the low bits of the sum.
    const INTEGERS: f64 = (1_u64 << SHIFT) as f64;
    tile::vectorized(
        #[inline(always)]
        || {
            for number in numbers {
                let bits = (*number * inner).to_bits();
                let biased = (bits + (2_f64.to_bits() - SQRT_2.to_bits())) >> SHIFT;
                let mantissa = f64::from_bits(bits + 1_f64.to_bits() - (biased << SHIFT));
                let exponent = f64::from_bits(INTEGERS.to_bits() | biased) - (INTEGERS + 1023.0);
                // The series of the inverse hyperbolic tangent, whose argument is below 0.18.
                let (tangent, mut sum) = ((mantissa - 1.0) / (mantissa + 1.0), 2.0_f64 / 19.0);
                for power in (0..9).rev() {
                    sum = sum.mul_add(tangent * tangent, 2.0 / f64::from(2 * power + 1));
                }
                *number = exponent.mul_add(LN_2, tangent * sum) * outer;
            }
        },
    );
}

/// The rules of one block with earlier ones.
#[derive(Default)]
struct Row(Mutex<Listed>);

#[derive(Default)]
struct Listed {
    /// The earlier blocks that it has been asked for, and what it has for each.
    blocks: Vec<(u32, State)>,
    rules: Vec<Rule>,
}

#[derive(Clone, Copy)]
enum State {
    Asked,
    TooClose,
    At(u8),
}

impl Cached for Row {
    fn heap_bytes(&self) -> usize {
        0
    }
}

/// The rules that a node has for a dataset.
pub(crate) struct Rules {
    rows: Lazy<Row>,
    bytes: AtomicUsize,
}

impl Rules {
    pub fn new(sites: &Sites) -> Self {
        Self { rows: Lazy::new([sites.len() / BLOCK].into_iter()), bytes: 0.into() }
    }

    /// That of the blocks `a > b`, which have no padding. Making one takes twice as long as it saves, and a node that has borrowed a
    /// patch may never see it again. So that is done only when it is asked for a second time, and only if it `may_last`.
    pub fn get(&self, sites: &Sites, blocks @ [a, b]: [usize; 2], may_last: bool) -> Option<Rule> {
        let may_last = may_last && sites.len() <= MOST_SITES;
        let row = if may_last { self.rows.get_or_make(0, a, Row::default) } else { self.rows.get(0, a)? };
        let Listed { blocks: asked, rules } = &mut *row.0.lock().unwrap_or_else(PoisonError::into_inner);
        let Some((_, state)) = asked.iter_mut().find(|it| it.0 as usize == b) else {
            if may_last && asked.len() < LONGEST_ROW {
                self.push(asked, (b as u32, State::Asked));
            }
            return None;
        };
        if may_last && matches!(state, State::Asked) {
            let rule = Rule::new(sites, blocks);
            *state = rule.map_or(State::TooClose, |_| State::At(rules.len() as u8));
            rule.into_iter().for_each(|rule| self.push(rules, rule));
        }
        let State::At(nth) = *state else { return None };
        // They are asked for in about the order in which they were made.
        rules.get(usize::from(nth) + 1).inspect(|&next| tile::prefetch(next));
        rules.get(usize::from(nth)).copied()
    }

    /// Doubling the list would waste a third of it.
    fn push<T>(&self, list: &mut Vec<T>, item: T) {
        const MORE: usize = 4;
        if list.len() == list.capacity() {
            list.reserve_exact(MORE);
            self.bytes.fetch_add(MORE * size_of::<T>(), Relaxed);
        }
        list.push(item);
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.heap_bytes() + self.bytes.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use covariance::Model;
    use geometry::Dataset;

    use super::*;

    /// Four blocks, each of which fills a square of side 1. Those begin at these places on the first axis.
    fn blocks(header: &str) -> Dataset {
        let row = |site: usize| {
            let [x, y] = [0.618_034, 0.754_878].map(|step| (site as f64 * step).fract());
            format!("{},{y},0\n", x + [0.0, 0.0, 2.0, 6.0][site / BLOCK])
        };
        Dataset::from_csv(
            format!("{header},value\n{}", String::from_iter((0..4 * BLOCK).map(row))).as_bytes(),
        )
        .unwrap()
    }

    #[test]
    fn a_rule_is_made_when_it_is_asked_for_again_and_gives_the_sum_for_any_model() {
        for (header, unit) in [("x,y", 1.0), ("lon,lat", 111.0)] {
            let dataset = blocks(header);
            let (sites, rules) = (dataset.sites(), Rules::new(dataset.sites()));
            for pair @ [a, b] in [[2, 0], [3, 1], [3, 2]] {
                assert!([false, false, true, false].iter().all(|&it| rules.get(sites, pair, it).is_none()));
                assert!(rules.get(sites, pair, true).is_some());
                for (range, smoothness) in [(3.0, 0.5), (100.0, 0.3), (20.0, 2.2)] {
                    let covariance = Covariance::new(&Model::matern(1.0, range * unit, smoothness, 0.1));
                    let tile = covariance.tile(sites, a * BLOCK..(a + 1) * BLOCK, b * BLOCK..(b + 1) * BLOCK);
                    let sum: f64 = (0..BLOCK * BLOCK).map(|nth| tile.get(nth / BLOCK, nth % BLOCK)).sum();
                    let by_rule = rules.get(sites, pair, false).unwrap().sum(&covariance);
                    assert!(
                        (by_rule / sum - 1.0).abs() < 1e-12,
                        "{header} {pair:?} {range}: {by_rule} for {sum}"
                    );
                }
            }
        }
    }

    #[test]
    fn blocks_that_share_a_site_have_none() {
        let dataset =
            Dataset::from_csv(format!("x,y,value\n{}", "0,0,0\n1,1,0\n".repeat(BLOCK)).as_bytes()).unwrap();
        assert!(Rule::new(dataset.sites(), [1, 0]).is_none());
    }
}
