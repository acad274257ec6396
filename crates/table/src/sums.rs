//! Rows whose site and value are the sums or the means of the rows next to them. Arithmetic finds those in any format and
//! language, even without a name. Only the first subtotal of a file need be found, so each run begins near its top.

use crate::Use;
use crate::census::Census;
use crate::error::Spot;
use crate::part::Part;

/// A row is refused if a measurement would agree so well at most this often.
const CHANCE: f64 = 1e-5;
/// The same for each of several rows that are named like subtotals.
const NAMED_CHANCE: f64 = 1e-3;
/// Among fewer sites, one may well be the middle or the sum of the others, by the design of a plot or a grid.
const MANY: f64 = 10.0;
/// The share of a number that single precision may have lost.
const ROUNDING: f64 = 2e-7;
/// A point of a grid may be off by this share of a step, for want of digits.
const GRID_SLACK: f64 = 0.02;
/// The least chance that a site is midway between the outermost ones, as a source amid rings is by design.
const CENTRAL: f64 = 0.1;
/// Sites on evenly turned spokes vary alike in all directions, within this share. Their middle is central by design too.
const STAR_SLACK: f64 = 0.005;
/// So do those of a square. But the hub of up to eleven spokes is off the middle of their extent, by over this share.
const LOPSIDED: f64 = 0.004;
/// Sites that fill an equilateral triangle are lopsided too. But a hub is the mean of its spokes only as exactly as they are
/// laid out. So their variances must also agree within their deviation times so many units of the hub's last digit.
const STAR_DIGITS: f64 = 10.0;
/// So many first rows may sum up those below them: a grand total, and the first group's.
const HEADS: usize = 2;
/// Any row of a run has its chance to agree. One that sums up all the rest of its file counts as one of so many.
const AT_AN_END: f64 = 4.0;
/// The digits of so many numbers are looked at, to learn how a column is rounded.
const SAMPLE: f64 = 200.0;
/// The reciprocals of the units that a summary may be rounded to more coarsely than its rows.
const SCALES: [f64; 4] = [1.0, 10.0, 100.0, 1000.0];

/// The numbers of one column in some consecutive rows.
#[derive(Clone, Copy)]
struct Run {
    count: f64,
    sum: f64,
    /// The first, and the sum of the squares of the differences from it.
    first: f64,
    squares: f64,
    /// The sum of the products of those differences with the first column's.
    products: f64,
    least: f64,
    most: f64,
    last: f64,
    /// The least change from one number to the next. On a grid, all are whole steps apart.
    step: f64,
    /// How many of the [`SAMPLE`] are whole at each of the [`SCALES`].
    coarse: [u8; SCALES.len()],
}

impl Run {
    const EMPTY: Self = Self {
        count: 0.0,
        sum: 0.0,
        first: 0.0,
        squares: 0.0,
        products: 0.0,
        least: f64::INFINITY,
        most: f64::NEG_INFINITY,
        last: f64::INFINITY,
        step: f64::INFINITY,
        coarse: [0; SCALES.len()],
    };

    fn add(&mut self, number: f64) {
        if number.is_finite() {
            self.first = if self.count == 0.0 { number } else { self.first };
            self.squares += (number - self.first).powi(2);
            (self.count, self.sum) = (self.count + 1.0, self.sum + number);
            (self.least, self.most) = (self.least.min(number), self.most.max(number));
            if self.count <= SAMPLE {
                for (count, scale) in self.coarse.iter_mut().zip(SCALES) {
                    *count += u8::from(is_whole(number * scale));
                }
            }
            if number != self.last {
                (self.step, self.last) = (self.step.min((number - self.last).abs()), number);
            }
        }
    }

    fn distance(&self, number: f64) -> f64 {
        (number - self.sum / self.count).abs()
    }

    fn variance(&self) -> f64 {
        self.squares / self.count - self.distance(self.first).powi(2)
    }

    fn is_far_from(&self, number: f64) -> bool {
        self.distance(number) > (self.most - self.least) * (4.0 * MANY / self.count).max(2.0)
    }

    /// About the share of these that have as few decimals as a number has.
    fn share_as_coarse(&self, number: f64) -> f64 {
        let own = SCALES.iter().position(|scale| is_whole(number * scale));
        let Some(own) = own.filter(|_| self.count >= MANY) else { return 1.0 };
        // If none has, each further decimal that none lacks makes it ten times as rare.
        let seen = (own..SCALES.len()).find(|&it| self.coarse[it] > 0).unwrap_or(SCALES.len() - 1);
        (f64::from(self.coarse[seen]) + 0.5) / (self.count.min(SAMPLE) + 0.5) * SCALES[own] / SCALES[seen]
    }

    /// If a number sums these up but for rounding, the chance that a measurement would.
    fn chance_of(&self, number: f64) -> Option<f64> {
        if self.least >= self.most || !number.is_finite() || [self.least, self.most].contains(&number) {
            return None;
        }
        // Subtotals make the sum twice the grand total.
        let slack = self.count.sqrt();
        let summaries = [(self.sum / self.count, 1.0), (self.sum, slack), (self.sum / 2.0, slack)];
        let width = summaries.into_iter().find_map(|(summary, slack)| agreement(number, summary, slack))?;
        let steps = (number - self.least) / self.step;
        let is_on_grid = (steps - steps.round()).abs() <= GRID_SLACK && !self.is_far_from(number);
        let width = if is_on_grid { width.max(self.step) } else { width };
        let least = if (number - self.least.midpoint(self.most)).abs() <= width { CENTRAL } else { 0.0 };
        Some((width / self.distance(number).max(self.most - self.least)).clamp(least, 1.0))
    }
}

fn is_whole(number: f64) -> bool {
    (number - number.round()).abs() <= 1e-12 * number.abs()
}

/// How closely a number agrees with a `summary`, unless it is off by over `slack` units of its last digit.
fn agreement(number: f64, summary: f64, slack: f64) -> Option<f64> {
    let (gap, finest, mut scale) = ((number - summary).abs(), ROUNDING * number.abs(), 1.0);
    while (gap - finest) * scale <= slack {
        if finest * scale >= 1.0 || is_whole(number * scale) {
            return Some((2.0 * gap).max(1.0 / scale));
        }
        scale *= 10.0;
    }
    None
}

fn join(runs: &mut [Run], row: &[f64]) {
    for (column, &number) in row.iter().enumerate() {
        runs[column].add(number);
        runs[column].products += (number - runs[column].first) * (row[0] - runs[0].first);
    }
}

/// Whether sites may lie on an odd number of evenly turned spokes around a `hub`.
fn is_star(x: &Run, y: &Run, hub: &[f64]) -> bool {
    let scales = || (0..12).map(|decimals| 10f64.powi(decimals));
    let digit = |number: f64| scales().find(|scale| is_whole(number * scale)).map_or(0.0, f64::recip);
    let width = |it: &Run, number| digit(number).max(2.0 * it.distance(number));
    let by_rounding = STAR_DIGITS * width(x, hub[0]).max(width(y, hub[1])) * y.variance().sqrt();
    let shift = |it: &Run| it.sum / it.count - it.first;
    let covariance = y.products / y.count - shift(x) * shift(y);
    let is_lopsided = |it: &Run| it.distance(it.least.midpoint(it.most)) > LOPSIDED * (it.most - it.least);
    (x.variance() - y.variance()).hypot(2.0 * covariance) <= by_rounding.min(STAR_SLACK * y.variance())
        && (is_lopsided(x) || is_lopsided(y))
}

/// Some consecutive rows, of which it is not known what their columns hold.
#[derive(Default)]
pub struct Group(Vec<Run>);

impl Group {
    pub fn add(&mut self, row: &[f64]) {
        self.0.resize(row.len(), Run::EMPTY);
        join(&mut self.0, row);
    }

    pub fn is_summed_up_by(&self, row: &[f64]) -> bool {
        self.0.iter().zip(row).filter_map(|(run, &number)| run.chance_of(number)).product::<f64>()
            <= NAMED_CHANCE
    }
}

/// Whether a `row` sums up some others. It has two coordinates, and then the values. So many `tries` had their chance.
fn sums_up(row: &[f64], others: &[Run], tries: f64) -> bool {
    let chance = |column: usize| others[column].chance_of(row[column]);
    let Some(of_site) = chance(0).and_then(|x| Some(x * chance(1)?)) else { return false };
    let is_far = (0..2).all(|axis| others[axis].is_far_from(row[axis]));
    let of_site = if is_star(&others[0], &others[1], row) && !is_far {
        of_site.max(CENTRAL * CENTRAL)
    } else {
        of_site
    };
    // Only a site may be round by design.
    let of_value = |column: usize| Some(chance(column)? * others[column].share_as_coarse(row[column]));
    match (2..row.len()).filter_map(of_value).reduce(f64::min) {
        of_value if is_far => of_site * of_value.unwrap_or(1.0) <= CHANCE,
        Some(of_value) if others[0].count >= MANY => of_site * of_value * tries <= CHANCE,
        Some(of_value) => of_value <= CHANCE,
        None => false,
    }
}

/// The search for such a row.
#[derive(Default)]
pub struct Sums {
    /// The places among the censuses of two coordinates and the values. None if the sites are not being read.
    columns: Vec<usize>,
    /// All the rows of this file so far.
    above: Vec<Run>,
    /// Its first rows, each with those below it.
    heads: Vec<(Spot, Vec<f64>, Vec<Run>)>,
    /// Its latest row, if that sums up the others should it be the last.
    foot: Option<Spot>,
    found: Option<Spot>,
}

impl Sums {
    pub fn new(censuses: &[Census]) -> Self {
        let having = |uses| (0..censuses.len()).filter(move |&place| censuses[place].wanted.has(uses));
        let mut columns = Vec::from_iter(having(&[Use::Coordinate][..]).take(2));
        let [x, y] = columns[..] else { return Self::default() };
        let name = |place: usize| &censuses[place].wanted.name;
        columns.extend(
            having(&[Use::Number, Use::Operand]).filter(|&it| ![name(x), name(y)].contains(&name(it))),
        );
        Self { columns, ..Self::default() }
    }

    /// The first such row of the whole table.
    pub fn finish(mut self) -> Option<Spot> {
        self.end_file();
        self.found
    }

    fn end_file(&mut self) {
        let head = self.heads.drain(..).find(|(_, head, below)| sums_up(head, below, AT_AN_END));
        self.found = self.found.take().or(head.map(|it| it.0)).or(self.foot.take());
    }

    /// The `censuses` have just taken this part.
    pub fn add(&mut self, part: &Part, censuses: &[Census]) {
        if self.columns.is_empty() || self.found.is_some() {
            return;
        }
        let (fresh, mut row) = (vec![Run::EMPTY; self.columns.len()], Vec::new());
        if part.before == part.file.as_ref().map_or(0, |file| file.before) {
            self.end_file();
            self.above.clone_from(&fresh);
        }
        for index in 0..part.rows {
            row.clear();
            row.extend(self.columns.iter().map(|&column| censuses[column].latest[index]));
            if index + 1 == part.rows {
                self.foot = sums_up(&row, &self.above, AT_AN_END).then(|| part.place(index));
            }
            if sums_up(&row, &self.above, self.above[0].count) {
                self.found.get_or_insert_with(|| part.place(index));
            }
            join(&mut self.above, &row);
            for (place, head, below) in &mut self.heads {
                join(below, &row);
                if sums_up(head, below, below[0].count) {
                    self.found.get_or_insert_with(|| place.clone());
                }
            }
            if self.heads.len() < HEADS {
                self.heads.push((part.place(index), row.clone(), fresh.clone()));
            }
        }
    }
}
