//! How many times more the sums over stretches vary in the data than the model says, as those of real sensors do.

use std::collections::HashMap;

use itertools::izip;

use super::series::Series;
use super::stretches::median;

/// The spread of the stretches of a length is read off the data if those have room for so many.
const FEWEST_STRETCHES: usize = 30;
/// A whole sensor is tested if so many have about as many rows, or more.
pub const FEWEST_SENSORS: usize = 12;
/// The median size of a standard normal.
pub const MEDIAN_SIZE: f64 = 0.6745;
/// Three standard errors of a variance that is read off a median of squares, times the root of their number.
const BY_CHANCE: f64 = 7.0;
/// A sensor's level is usual within so many spreads.
const USUAL: f64 = 4.0;
/// The margin on the mean square of those, times the root of their number.
const OF_MEAN: f64 = 3.0;
/// Whole sensors are believed to vary by at least this share of what the model says. A mean with a term for each leaves no spread at all.
pub const LEAST_OF_WHOLES: f64 = 1.0 / 16.0;

/// From a length of 1 on, given the `squares` of the standardized sums of each length. Only lengths that have one are tested.
/// That of a mended stretch is infinite. Each length gets the least and the most that its misfit could be, given chance.
pub fn of_lengths(series: &Series, squares: Vec<Vec<f64>>) -> Vec<[f64; 2]> {
    let mut misfits = vec![[1.0; 2]];
    let longest = squares.iter().rposition(|it| !it.is_empty()).unwrap_or(0);
    for (mut squares, length) in squares.into_iter().zip(1..).skip(1).take(longest) {
        let room = series.sensors.iter().map(|own| own.len() / length).sum::<usize>();
        let mended = squares.extract_if(.., |square| square.is_infinite()).count();
        squares.extend(std::iter::repeat_n(f64::INFINITY, mended.min(squares.len() / 2)));
        misfits.push(match median(squares) {
            Some(median) if room >= FEWEST_STRETCHES => {
                let (shown, by_chance) = (median / MEDIAN_SIZE.powi(2), BY_CHANCE / (room as f64).sqrt());
                [shown - by_chance, shown + by_chance].map(|it| it.max(1.0))
            }
            _ if length == 2 && room < FEWEST_STRETCHES => break,
            // An offset that the model lacks adds this much, and nothing adds more.
            _ => misfits[length - 2].map(|it| 1.0 + (it - 1.0) * length as f64 / (length - 1) as f64),
        });
    }
    misfits
}

/// For each sensor that is tested as a whole, given each one's sum and its variance. A sensor that is off in all its rows inflates
/// the fitted variance of the levels, and would hide behind that. So this may be below 1, as far as the others show beyond chance.
pub fn of_wholes(series: &Series, sums: &[[f64; 2]]) -> Vec<Option<f64>> {
    let among = |fewest_rows: &usize| {
        let peers =
            izip!(&series.sensors, sums).filter(|(own, sums)| own.len() >= *fewest_rows && sums[1] > 0.0);
        let scores = Vec::from_iter(peers.map(|(_, [sum, variance])| sum / variance.sqrt()));
        let count = Some(scores.len()).filter(|&count| count >= FEWEST_SENSORS)?;
        // Faulty sensors move the estimated mean, and with it all the others alike.
        let centre = median(scores.clone())?;
        let mut squares = Vec::from_iter(scores.iter().map(|it| (it - centre).powi(2)));
        let shown = median(squares.clone())? / MEDIAN_SIZE.powi(2);
        // The mean of the usual squares scatters much less than a median does, and so needs less of a margin.
        squares.retain(|&it| it <= USUAL * USUAL * shown);
        let kept = squares.len() as f64;
        let at_most = squares.iter().sum::<f64>() / (kept - 1.0) * (1.0 + OF_MEAN / kept.sqrt());
        Some((shown - BY_CHANCE / (count as f64).sqrt()).max(at_most.clamp(f64::MIN_POSITIVE, 1.0)))
    };
    let mut known = HashMap::new();
    let of_sensor =
        |rows: usize| (rows > 1).then(|| *known.entry(1 << (rows.ilog2() - 1)).or_insert_with_key(among))?;
    series.sensors.iter().map(|own| own.len()).map(of_sensor).collect()
}
