//! A period: the times at which each place is predicted, for its mean and its days over a limit.

use api::Error;
use geometry::{Columns, MAX_ROWS, TIME};
use itertools::Itertools;
use table::Clock;

use super::lattice::{Lattice, SLACK, distinct};
use super::spacing;
use crate::cli::data::Data;
use crate::cli::invalid;
use crate::cli::output::{count, note};

/// Times that differ by less than this share of a step are one.
const ROUNDING: f64 = 1e-6;
/// In days. Summer time moves a clock by no more, so steps up to this long stay in time with it.
const HOUR: f64 = (1.0 + ROUNDING) / 24.0;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Average each new site, or each region, over these times, as in 2005-01-01,2005-12-31; both ends count
    #[arg(
        long,
        value_name = "FIRST,LAST",
        allow_hyphen_values = true,
        conflicts_with = "interval",
        group = "means"
    )]
    period: Option<String>,

    /// Between those times, in their unit, which for dates is a day [default: the data's own]
    #[arg(long, requires = "period")]
    step: Option<f64>,
}

pub struct Period {
    /// A row for each time, with all that follows from it.
    times: Columns,
}

impl Period {
    pub fn new(Options { period, step }: &Options, data: &Data) -> Result<Option<Self>, Error> {
        let Some(period) = period else { return Ok(None) };
        let names = data.time_names();
        if !data.pollutants().is_empty() && data.covariates().iter().any(|it| names.contains(it)) {
            return Err(invalid(
                "--period does not go with two pollutants whose mean follows the time; list the times in the file for --at",
            ));
        }
        if names.is_empty() {
            return Err(invalid(
                "the model has no time; fit one with `--covariance network`, or drop --period",
            ));
        }
        let ends =
            period.split_once(',').ok_or_else(|| invalid("--period must be like 2005-01-01,2005-12-31"))?;
        let in_period = |why| invalid(format!("in --period: {why}"));
        let (first, last) =
            (data.time_of(ends.0).map_err(in_period)?, data.time_of(ends.1).map_err(in_period)?);
        let midnight = data.midnight_after(ends.1).map_err(in_period)?;
        let [x, y] = if data.dataset.is_geographic() { ["lon", "lat"] } else { ["x", "y"] };
        let mut rows = data.dataset.columns(&[x, y, TIME].map(String::from)).map_err(invalid)?;
        let own = distinct(&rows[2]);
        let shown = own.iter().map(|&time| data.shown_at(time)).collect::<Option<Vec<_>>>();
        let step = &step.map(|step| unrounded(step, data.clock().is_some()));
        let shown = shown.filter(|shown| follows_the_clock(&own, shown, *step));
        if shown.is_some() {
            rows[2].iter_mut().for_each(|time| *time = data.shown_at(*time).unwrap_or(*time));
        }
        if step.is_none()
            && let Some(doubt) = spacing::doubt([&rows[0], &rows[1], &rows[2]], data.clock().is_some())
        {
            return Err(invalid(format!("{doubt}; give --step")));
        }
        let times = match shown {
            None => {
                let times = times_within((first, last, midnight), *step, &own)?;
                let change = data.offset_of(ends.0)?.zip(data.offset_of(ends.1)?).map_or(0, |(a, b)| a - b);
                if data.clock().is_some_and(|it| may_leave_the_clock(it, change, &times, *step, &own)) {
                    return Err(invalid(
                        "the clock may change within --period, and the data has only offsets, which do not tell when; \
                         give it as Parquet with its time zone, or list the times in the file for --at",
                    ));
                }
                times
            }
            Some(shown) => {
                let at = |time| data.shown_at(time).unwrap_or(time);
                let measured = shown.iter().map(|it| it.to_bits()).zip(&own).into_group_map();
                let back = |it: f64| match measured.get(&it.to_bits()).map(Vec::as_slice) {
                    Some(&[&time]) => Ok(time),
                    _ => data.time_showing(it).ok_or_else(|| {
                        let remedy = "list the times in the file for --at";
                        invalid(format!("the data's clock skips or repeats a time of --period; {remedy}"))
                    }),
                };
                let local = times_within((at(first), at(last), midnight.map(at)), *step, &distinct(&shown))?;
                let times: Vec<f64> = local.into_iter().map(back).collect::<Result<_, _>>()?;
                if step.is_none() && leaves_the_hours_of_utc(&own, &shown, &times) {
                    return Err(invalid(
                        "the data's times may follow UTC or their own clock, which changes before --period ends; \
                         give --step for that clock, or write the times in UTC",
                    ));
                }
                times
            }
        };
        let is_new = |time: &f64| !own.contains(time);
        if step.is_none()
            && data.clock().is_some()
            && spacing::may_be_months(&own)
            && times.iter().any(is_new)
        {
            return Err(invalid(
                "the data's times may be months apart, which differ in length; give --step, or list the times in the file for --at",
            ));
        }
        note(format_args!("The period has {}", count(times.len() as u64, "time")));
        Ok(Some(Self { times: data.at_times(&times)? }))
    }

    /// Gives a row its first time.
    pub fn start(&self, row: &mut Columns) -> Result<(), Error> {
        if self.times.0.keys().any(|name| row.0.contains_key(name)) {
            return Err(invalid("--period says what the times are; drop the time from --set"));
        }
        row.0.extend(self.times.0.iter().map(|(name, cells)| (name.clone(), vec![cells[0]])));
        Ok(())
    }

    /// Each of the `places` at every time.
    pub fn spread(&self, places: &Columns) -> Result<Columns, Error> {
        let (rows, times) = (places.rows(), self.times.rows());
        if rows.saturating_mul(times) > MAX_ROWS {
            let remedy = "take fewer places, or a longer --step";
            return Err(invalid(format!(
                "{rows} places at {times} times are over {MAX_ROWS} new sites; {remedy}"
            )));
        }
        let spread = |(name, numbers): (&String, &Vec<f64>)| match self.times.0.get(name) {
            Some(cells) => (name.clone(), cells.repeat(rows)),
            None => (name.clone(), numbers.iter().flat_map(|&it| std::iter::repeat_n(it, times)).collect()),
        };
        Ok(Columns(places.0.iter().map(spread).collect()))
    }
}

/// Whether steps are counted on the data's clock, on which its `own` times are `shown` so. Local days may have 23 or 25 hours.
fn follows_the_clock(own: &[f64], shown: &[f64], step: Option<f64>) -> bool {
    let even = |times: &[f64]| {
        Lattice::through(times).filter(|it| times.iter().all(|&time| it.is_near(time, ROUNDING)))
    };
    let is_whole = |count: f64| count > 0.5 && (count - count.round()).abs() <= ROUNDING * count;
    let in_order = shown.is_sorted_by(|a, b| a < b);
    match (even(shown).filter(|_| in_order), even(own), step) {
        // The data's own times do not follow it.
        (None, Some(it), _) if is_whole(it.step) => false,
        (None, Some(it), Some(step)) if it.step > HOUR => is_whole(step),
        (.., Some(step)) => is_whole(step) || step > HOUR && is_whole(1.0 / step),
        (Some(it), other, None) => {
            // Data that spans no change of the clock is as even on both.
            let is_no_evener = |other: Lattice| {
                other.count > it.count + 1 || other.count == it.count && is_whole(1.0 / it.step)
            };
            is_whole(it.step) || other.is_none_or(|other| it.step > HOUR && is_no_evener(other))
        }
        (None, _, None) => false,
    }
}

/// Whether the data's `own` times part the days of UTC and not those of the clock on which they are `shown`, as a
/// forecast's do, while some of the `times` do not.
fn leaves_the_hours_of_utc(own: &[f64], shown: &[f64], times: &[f64]) -> bool {
    Lattice::through(own).is_some_and(|it| {
        let parts = (1.0 / it.step).round();
        let part_days =
            |times: &[f64]| times.iter().all(|it| (it * parts - (it * parts).round()).abs() <= ROUNDING);
        parts > 1.0 && part_days(own) && !part_days(shown) && !part_days(times)
    })
}

/// Whether evenly spaced `times` may drift against a `clock` of which only some offsets are known. The offsets of the
/// period's ends differ by a `change` of so many seconds.
fn may_leave_the_clock(clock: &Clock, change: i32, times: &[f64], step: Option<f64>, own: &[f64]) -> bool {
    let ([least, most], days) =
        (clock.offsets.unwrap_or_default(), |seconds: i32| f64::from(seconds) / 86_400.0);
    let step = step.or_else(|| Lattice::through(own).filter(|_| least == most).map(|it| it.step));
    let is_measured = |time: f64| {
        own.get(own.partition_point(|&it| it < time - ROUNDING)).is_some_and(|&it| it <= time + ROUNDING)
    };
    let just_misses = |&time: &f64| {
        !is_measured(time)
            && [least - most, most - least].iter().any(|&shift| is_measured(time + days(shift)))
    };
    // It takes a month for a clock to change and change back.
    let is_long = times[times.len() - 1] - times[0] > 31.0;
    clock.zone.is_none()
        && step.is_some_and(|step| step > HOUR)
        && (change != 0 && days(change.abs()) <= HOUR
            || least < most && (is_long || times.iter().any(just_misses)))
}

/// No decimal is an hour in days, so a `step` such as 0.0417 stands for the whole minutes that it was rounded from.
fn unrounded(step: f64, is_in_days: bool) -> f64 {
    let (parts, slack) = ((1.0 / step).round(), if is_in_days { 5e-3 } else { 1e-5 });
    if 1440.0 % parts == 0.0 && (step * parts - 1.0).abs() <= slack { 1.0 / parts } else { step }
}

/// The times from the `first` to the `last`, or to the `midnight` after that. Any that the data has are its `own`.
fn times_within(
    (first, last, midnight): (f64, f64, Option<f64>),
    step: Option<f64>,
    own: &[f64],
) -> Result<Vec<f64>, Error> {
    let (origin, step, slack) = match (step, Lattice::through(own)) {
        (Some(step), _) if step > 0.0 && step.is_finite() => (first, step, ROUNDING),
        (Some(_), _) => return Err(invalid("--step must be above 0")),
        (None, Some(it)) if own.iter().all(|&time| it.is_near(time, ROUNDING)) => {
            (it.first, it.step, ROUNDING)
        }
        (None, Some(it)) => (it.first, it.step, SLACK),
        (None, None) => return Err(invalid("the data's times are not evenly spaced; give --step")),
    };
    // A last date without a time of day is that whole day.
    let edges = [
        first - ROUNDING * step,
        midnight.map_or(last + ROUNDING * step, |midnight| midnight - ROUNDING * step.min(1.0)),
    ];
    let [start, end] = edges.map(|edge| ((edge - origin) / step).round());
    let wrong_count =
        || invalid(format!("--period must hold from 1 to {MAX_ROWS} times, a step of {step} apart"));
    if !(0.0..=MAX_ROWS as f64).contains(&(end - start)) {
        return Err(wrong_count());
    }
    let mut times = Vec::new();
    for time in (0..=(end - start) as usize).map(|nth| origin + (start + nth as f64) * step) {
        let is_near = |other: &f64| (other - time).abs() <= slack * step;
        let measured = own.get(own.partition_point(|&it| it < time - slack * step)).filter(|it| is_near(it));
        if measured.is_none() && slack > ROUNDING && edges.iter().any(is_near) {
            let remedy = "move that end by half a step, or give --step";
            return Err(invalid(format!(
                "the data's times are only nearly even, and one that it lacks is at an end of --period; {remedy}"
            )));
        }
        // An end that was typed as 101.1 is the time that single precision has stored for that number.
        let is_an_end =
            |time: f64| slack > ROUNDING && [first, last].iter().any(|&end| f64::from(end as f32) == time);
        let is_within = |time: &f64| (edges[0]..=edges[1]).contains(time) || is_an_end(*time);
        times.extend(Some(*measured.unwrap_or(&time)).filter(is_within));
    }
    if times.is_empty() {
        return Err(wrong_count());
    }
    Ok(times)
}
