//! The sums over a dataset's rows that its [design](crate::Design) is found from. Those of several runs of rows add up.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::{CompensatedSum, Twofold};

/// A row is *flagged* if its known noise is this many times the variance of the least noisy rows.
const FLAGGED: f64 = 100.0;
/// Those are one in this many.
const LEAST_NOISY: usize = 20;
/// Or they are fewer, if those flag the others with this much to spare.
const BEYOND_DOUBT: f64 = 1e4;
/// It takes this many rows to show the values' spread. Fewer need the square of that to spare.
pub const SHOW_SPREAD: usize = 3;
/// Noises count as one if they agree in this many leading bits.
const NOISE_BITS: u32 = 6;
/// A compensated sum of this many products is as good as one in double-double.
const RUN: usize = 32;

/// What a design is made from, on some rows.
#[derive(Clone)]
pub struct Terms {
    /// The mean's terms, and then the values.
    pub(crate) columns: Vec<Vec<f64>>,
    known: Option<Vec<f64>>,
}

/// Asks for the product of each two of some vectors.
#[derive(Clone, Serialize, Deserialize)]
pub struct Products {
    /// Each is a combination of the columns. Without them, the vectors are the columns themselves.
    pub(crate) vectors: Option<Vec<Vec<f64>>>,
    /// If given, the rows are weighted by their [`trust`], where this is the most noise that is not flagged.
    pub(crate) most_noise: Option<f64>,
}

/// All the rows of a dataset, wherever they are.
pub trait AllRows {
    /// The lower triangle of those, row by row.
    fn products(&self, asked: &Products) -> Vec<Twofold>;

    /// It is empty without known noise.
    fn noises(&self) -> Noises;
}

impl Terms {
    /// With or without an intercept, and with any `known` noise.
    pub fn new(
        intercept: bool,
        covariates: Vec<Vec<f64>>,
        values: Vec<f64>,
        known: Option<Vec<f64>>,
    ) -> Self {
        let ones = intercept.then(|| vec![1.0; values.len()]);
        Self { columns: ones.into_iter().chain(covariates).chain([values]).collect(), known }
    }

    /// A combination of the columns, with each entry rounded once.
    pub fn combined(&self, weights: &[f64]) -> Vec<f64> {
        combine(&self.columns, weights, self.columns[0].len())
    }
}

impl AllRows for Terms {
    fn products(&self, Products { vectors, most_noise }: &Products) -> Vec<Twofold> {
        let made = vectors.as_ref().map(|all| all.iter().map(|weights| self.combined(weights)).collect_vec());
        let (vectors, mut products) = (made.as_ref().unwrap_or(&self.columns), Vec::new());
        for (nth, vector) in vectors.iter().enumerate() {
            let weighted = most_noise.zip(self.known.as_ref()).map(|(most, known)| {
                vector.iter().zip(known).map(|(entry, &noise)| entry * weight(noise, most)).collect_vec()
            });
            products.extend(
                vectors[..=nth].iter().map(|other| precise_dot(weighted.as_ref().unwrap_or(vector), other)),
            );
        }
        products
    }

    fn noises(&self) -> Noises {
        Noises::of(&self.columns[self.columns.len() - 1], self.known.as_deref().unwrap_or_default())
    }
}

/// A histogram of some rows' known noise.
#[derive(Default, Serialize, Deserialize)]
pub struct Noises(BTreeMap<u64, Bin>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Bin {
    rows: usize,
    most_noise: f64,
    /// Of their values.
    mean: f64,
    /// Of those less the mean.
    squares: f64,
}

impl Bin {
    fn joined(self, other: Self) -> Self {
        let (rows, step) = (self.rows + other.rows, other.mean - self.mean);
        let share = other.rows as f64 / rows as f64;
        Self {
            rows,
            most_noise: self.most_noise.max(other.most_noise),
            mean: self.mean + step * share,
            squares: self.squares + other.squares + step * step * share * self.rows as f64,
        }
    }
}

impl Noises {
    fn of(values: &[f64], known: &[f64]) -> Self {
        let bin = |(&mean, noise): (_, &f64)| Bin { rows: 1, most_noise: noise.abs(), mean, squares: 0.0 };
        values.iter().zip(known).map(bin).fold(Self::default(), Self::with)
    }

    /// That of the rows of both.
    pub fn joined(self, other: Self) -> Self {
        other.0.into_values().fold(self, Self::with)
    }

    fn with(mut self, bin: Bin) -> Self {
        let key = bin.most_noise.to_bits() >> (f64::MANTISSA_DIGITS - NOISE_BITS);
        self.0.entry(key).and_modify(|own| *own = own.joined(bin)).or_insert(bin);
        self
    }

    fn rows(&self) -> usize {
        self.0.values().map(|bin| bin.rows).sum()
    }

    /// The most noise that is not flagged. Nothing if no row is. As few rows as the `fewest` may flag all the others.
    pub(crate) fn most_sound(&self, fewest: usize) -> Option<f64> {
        let (largest, rows) = (self.0.last_key_value()?.1.most_noise, self.rows());
        // The noise at a rank, and the most that is not flagged if the rows up to there are sound.
        let at = |rank: usize| {
            let best = self
                .0
                .values()
                .copied()
                .reduce(|best, bin| if best.rows > rank { best } else { best.joined(bin) });
            best.map(|it| (it.most_noise, FLAGGED * (it.most_noise + it.squares / it.rows as f64)))
        };
        let rank = (rows / LEAST_NOISY).max(LEAST_NOISY).min(rows / 4);
        let (low, most) = at(rank)?;
        let halved = |&rank: &usize| (rank >= fewest).then(|| (rank / 2).max(fewest - 1));
        let beyond_doubt = |rank: usize| {
            let spare = if rank + 1 < SHOW_SPREAD { BEYOND_DOUBT * BEYOND_DOUBT } else { BEYOND_DOUBT };
            Some(at(rank)?.1).filter(|&it| it > 0.0 && spare * it < low)
        };
        let most = std::iter::successors(halved(&rank), halved).find_map(beyond_doubt).unwrap_or(most);
        (most > 0.0 && largest > most).then_some(most)
    }

    /// About the mean of the rows' [`trust`], if that is the most.
    pub(crate) fn mean_trust(&self, most: f64) -> f64 {
        self.0.values().map(|bin| bin.rows as f64 * weight(bin.most_noise, most)).sum::<f64>()
            / self.rows() as f64
    }
}

/// A weight for each row in a first look at the `values`: 1, or less if its `known` noise flags it. Nothing if no row is flagged.
/// As few rows as the `fewest` may flag all the others.
pub fn trust(values: &[f64], known: &[f64], fewest: usize) -> Option<Vec<f64>> {
    let most = Noises::of(values, known).most_sound(fewest)?;
    Some(known.iter().map(|&noise| weight(noise, most)).collect())
}

fn weight(noise: f64, most: f64) -> f64 {
    most / noise.max(most)
}

/// A combination of `columns` that have so many `rows`, with each entry rounded once.
///
/// The `weights` may come in several *parts* that add up, each with a number for every column. Those can cancel to any number of digits.
pub(crate) fn combine(columns: &[Vec<f64>], weights: &[f64], rows: usize) -> Vec<f64> {
    let used = columns.iter().cycle().zip(weights).filter(|it| *it.1 != 0.0).collect_vec();
    let entry = |row: usize| {
        if row.is_multiple_of(4096) {
            geometry::checkpoint();
        }
        let factors = used.iter().map(|&(column, &weight)| (column[row], weight));
        match weights.len() > columns.len() {
            true => exact_sum(factors.map(|(a, b)| Twofold::product_of(a, b)).flat_map(|it| [it.hi, it.lo])),
            false => CompensatedSum::of_products(factors).value(),
        }
    };
    (0..rows).map(entry).collect()
}

/// Shewchuk's: the sum is held exactly, in doubles that do not overlap, and is rounded at the end.
pub(crate) fn exact_sum(terms: impl Iterator<Item = f64>) -> f64 {
    let mut held = Vec::new();
    for mut term in terms {
        held.retain_mut(|smaller: &mut f64| {
            Twofold { hi: term, lo: *smaller } = Twofold::sum_of(term, *smaller);
            *smaller != 0.0
        });
        held.push(term);
    }
    held.into_iter().sum::<Twofold>().hi
}

pub(crate) fn precise_dot(a: &[f64], b: &[f64]) -> Twofold {
    geometry::checkpoint();
    let of_run =
        |(a, b): (&[f64], &[f64])| CompensatedSum::of_products(a.iter().copied().zip(b.iter().copied()));
    a.chunks(RUN).zip(b.chunks(RUN)).map(of_run).sum()
}
