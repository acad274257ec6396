//! Holds the errors that a served square is charged against its true ones (Lemma 75).

use std::sync::Arc;

use covariance::Model;
use problem::precedents::{Combination, Precedent};
use tile::{BLANK, PANEL, QUAD, Twofold};

use super::{CHUNK, Listing, Made, Mixture, Numbers, Served, remainder};
use crate::matrix::Errors;

const SILL: f64 = 0.7;
const COEFFICIENTS: [f64; 3] = [2.3, -4.1, 2.8];

/// The same in every place of a quad, so that all of them round alike.
fn entry(precedent: usize, quad: usize) -> f64 {
    libm::sin((1 + precedent + 3 * quad) as f64)
}

/// The largest of a chunk's true errors over the charged ones, and the charge for expansions. The precedents are kept with this `step`, and
/// predicted by this `factor`. The middle one's expansions have an error of one step.
fn served(step: f64, factor: f64) -> [f64; 2] {
    let mut listing = Listing::default();
    (0..CHUNK).for_each(|_| _ = listing.push(false, None));
    let mut sheets = vec![Arc::new(listing.sheet(0, std::iter::repeat([step, step])))];
    let model = Model::matern(1.0, 1.0, 0.5, 0.1);
    let precedent = |nth| Precedent { model, expansions: 0.0, factors: vec![factor; nth] };
    let precedents = Vec::from_iter((0..COEFFICIENTS.len()).map(precedent));
    for (nth, Precedent { factors, .. }) in precedents.iter().enumerate() {
        let mut made = Made::new(CHUNK, Vec::new());
        for quad in 0..CHUNK {
            made.quads[quad] = Numbers([entry(nth, quad); PANEL]);
            made.errors[quad] = Errors { expansions: step * f64::from(nth == 1), rounding: 0.0 };
            made.sealed += tile::fingerprint(&made.quads[quad].0);
        }
        let before = Vec::from_iter(sheets.iter().map(|sheet| &**sheet));
        sheets.push(Arc::new(remainder(0, &before, factors, &mut made).unwrap()));
    }
    let combination =
        Combination { precedents, coefficients: COEFFICIENTS.into(), sets_the_last: false, rounding: 0.0 };
    let mut served = Served::new(sheets, Mixture::new(&combination, [SILL, 0.0], 0), Vec::new(), false);
    let of_square = |nth: usize| {
        let mut square = BLANK;
        let (_, errors) = served.square(nth, &mut square).unwrap();
        let off = |bit: usize| {
            let terms = COEFFICIENTS
                .iter()
                .enumerate()
                .map(|(it, &by)| Twofold::product_of(by, entry(it, nth * PANEL + bit)));
            (terms.sum::<Twofold>() * SILL - square[bit / QUAD * QUAD][bit % QUAD * QUAD]).hi
        };
        let norm = (0..PANEL).map(|bit| PANEL as f64 * off(bit).powi(2)).sum::<f64>().sqrt();
        [norm / errors.rounding, errors.expansions]
    };
    (0..CHUNK / PANEL).map(of_square).fold([0.0; 2], |most, it| [0, 1].map(|nth| most[nth].max(it[nth])))
}

#[test]
fn coarse_steps_are_charged_and_so_are_the_errors_of_an_earlier_precedent() {
    let (step, magnification) = (1.0 / 1024.0, SILL * COEFFICIENTS.map(f64::abs).iter().sum::<f64>());
    let [share, expansions] = served(step, 0.9);
    assert!((0.35..=1.0).contains(&share), "{share}");
    assert!((1.0..=1.25).contains(&(expansions / (magnification * step) * (1.0 + f64::EPSILON))));
}

/// The remainders then have more digits than a double, so the steps are the least of it.
#[test]
fn so_is_the_rounding_of_large_remainders_that_cancel() {
    let [share, _] = served(libm::scalbn(1.0, -45), 1e3 / 3.0);
    assert!((0.005..=1.0).contains(&share), "{share}");
}
