//! One image to judge a model by: a map of the residuals, their QQ plot, and the variogram.

use std::io::{self, Write};

use covariance::{Covariance, Model, Pattern};
use geometry::{DataError, MarkedSites, Panel, halving_order};
use optimizer::scores::Held;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cli::normal;
use crate::cli::picture::{self, Chart, Ground, Map};

/// The colours end at this many standard errors.
const FULL_COLOUR: f64 = 4.0;
/// The QQ plot shows at most this many quantiles, and as many more in each tail.
const QUANTILES: usize = 200;
/// The pairs of rows that the variogram is taken from.
const PAIRS: usize = 2_000_000;
const BINS_A_DECADE: f64 = 8.0;
/// The variogram spans at most this many decades of distance.
const DECADES: f64 = 5.0;
/// A bin with fewer pairs is not shown.
const FEWEST_PAIRS: f64 = 100.0;

pub fn draw(file: impl Write, ground: &Ground, all: &[Held], variogram: &Chart) -> io::Result<()> {
    let z = Vec::from_iter(all.iter().map(|held| if held.is_predicted() { held.z() } else { 0.0 }));
    let map =
        Map { ground, values: &z, colours: colorous::BROWN_GREEN, limits: Some((-FULL_COLOUR, FULL_COLOUR)) };
    picture::draw(
        file,
        &[
            ("residual, in standard errors", &map),
            ("QQ plot", &qq(all)),
            ("variogram: data and model", variogram),
        ],
    )
}

fn qq(all: &[Held]) -> Chart {
    let mut z = Vec::from_iter(all.iter().filter(|held| held.is_predicted()).map(|held| held.z()));
    z.sort_unstable_by(f64::total_cmp);
    let is_shown =
        |&rank: &usize| rank.min(z.len() - 1 - rank) < QUANTILES || rank % (1 + z.len() / QUANTILES) == 0;
    let point = |rank: usize| [normal::quantile((rank as f64 + 0.5) / z.len() as f64), z[rank]];
    let points = Vec::from_iter((0..z.len()).filter(is_shown).map(point));
    let diagonal = points.first().into_iter().chain(points.last()).map(|&[x, _]| [x, x]).collect();
    Chart::new(["normal quantile", "z"], points, diagonal)
}

/// Half the mean squared difference of the `anomalies` by distance, and what the model expects of the same pairs.
///
/// Distances are as the model places the rows, and only pairs within the `longest` count. A model of panels takes only pairs
/// at one time.
pub fn variogram(
    model: &Model,
    marked: &MarkedSites,
    anomalies: &[f64],
    longest: f64,
) -> Result<Chart, DataError> {
    let (sites, mut random) = (&marked.place(&model.metric())?, ChaCha8Rng::seed_from_u64(0));
    let panel = model.is_of_panels().then(|| Panel::of(marked));
    let order = panel.as_ref().map_or_else(|| halving_order(sites), |panel| panel.rows.clone());
    let covariance = Covariance::new(&if model.is_of_panels() { model.in_space() } else { *model });
    let (noise, terms) = (|row: usize| model.noise(marked, row), model.terms());
    let mut bins = [[0.0; 4]; (DECADES * BINS_A_DECADE) as usize];
    for _ in 0..PAIRS {
        // Lags in this order are spread evenly in their logarithm, and so are the distances.
        let first = random.random_range(0..order.len());
        let lag = (order.len() as f64).powf(random.random()) as usize;
        let second = panel.as_ref().map_or((first + lag) % order.len(), |panel| {
            random.random_range(panel.visit_of(first).rows.clone())
        });
        let [a, b] = [first, second].map(|place| order[place] as usize);
        if model.has(covariance::Extension::Bivariate) && marked.kind(a, 2) + marked.kind(b, 2) > 0 {
            continue;
        }
        let square = sites.squared_distance(a, b);
        let below = (longest / square.sqrt()).log10() * BINS_A_DECADE;
        let Some(bin) = bins.get_mut(below as usize).filter(|_| below >= 0.0) else { continue };
        let field = covariance.at_squared_distance(0.0) - covariance.at_squared_distance(square);
        let field = panel.as_ref().map_or(field, |panel| {
            let stations = [first, second].map(|place| &panel.stations[panel.station_of[place] as usize]);
            let apart = |pattern: Pattern| match pattern {
                Pattern::Field => field,
                _ => f64::from(pattern.label(stations[0]) != pattern.label(stations[1])),
            };
            terms.iter().map(|term| model.values()[term.variance] * apart(term.pattern)).sum()
        });
        let terms = [
            1.0,
            square.log10() / 2.0,
            (anomalies[a] - anomalies[b]).powi(2) / 2.0,
            field + noise(a).midpoint(noise(b)),
        ];
        bin.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term);
    }
    let shown = |column: usize| {
        let full = bins.iter().filter(|bin| bin[0] >= FEWEST_PAIRS);
        full.map(|bin| [bin[1] / bin[0], bin[column] / bin[0]]).collect()
    };
    Ok(Chart::new(["log10 of the distance", "gamma"], shown(2), shown(3)))
}
