//! Each term of the lemmas on quadratic forms, predictions and the gradient is charged in full.
//!
//! Errors are far below their bounds, so no test against an exact value notices a missing term. Here each term is made the only large one,
//! and is held against its formula in `docs/method.md`.

use super::fixtures::{PLAIN, passing};
use super::*;

/// So many roundoffs are 1.
const WHOLE: f64 = 1.0 / ROUNDOFF;
const NEXT_TO_NOTHING: f64 = 1e-100;

/// A check of one vector at one site, in which nothing has an error or a length.
fn blank() -> Checked {
    let mut checked = Checked::new(&passing(), &Setting { entry_error: NEXT_TO_NOTHING, sites: 1, ..PLAIN });
    (checked.defects.sum_error, checked.defects.gram_error) = (0.0, 0.0);
    (checked.residual.quadratic, checked.residual.reach.whitened) = (Twofold::ZERO, 0.0);
    checked
}

/// Its name, what makes it large, and the least that it must then be.
type Charge = (&'static str, fn(&mut Defects, &mut Direction), f64);

fn assert_charged(bound: impl Fn(&Checked) -> f64, charges: &[Charge]) {
    assert!(bound(&blank()) < 1e-9);
    for (name, enlarge, least) in charges {
        let mut checked = blank();
        enlarge(&mut checked.defects, &mut checked.residual);
        assert!(bound(&checked) >= least * (1.0 - 1e-9), "{name}: {} for {least}", bound(&checked));
    }
}

fn with_norm(along: &mut Direction, norm: f64) {
    (along.solution, along.reach.solution) = (norm, norm);
}

fn noisy_data(defects: &mut Defects) {
    let mut rounding = DataRounding::new(1, 0.0);
    rounding.add(0, WHOLE, 1.0);
    defects.data_rounding = Some(rounding.into());
}

fn within(defects: &mut Defects, square: f64, deviation_size: f64) {
    let within =
        Within { gram: vec![square.into()], deviation_sizes: vec![deviation_size], ..Within::new(1, 1) };
    defects.within = Some(within.into());
}

#[test]
#[rustfmt::skip]
fn in_the_error_of_a_residual() {
    assert_charged(|it| it.defects.slack(&it.residual), &[
        ("the passes", |_, along| along.z_error = 3.0, 3.0),
        ("the entries", |it, along| { it.unseen.whitened = 2.0; with_norm(along, 3.0) }, 6.0),
        ("the data", |it, along| { it.unseen.whitened = 2.0 * it.entry_error; along.reach.data = WHOLE }, 2.0),
        ("noisy data", |it, _| noisy_data(it), 2.0),
        ("the noise, with errors that cancel", |it, along| (it.noise_error, along.reach.z_error) = (1.0, 1.0), 28.0),
        ("the noise", |it, along| { it.noise_error = 3.0; along.reach.whitened = 1.0 }, 12.0),
    ]);
}

#[test]
#[rustfmt::skip]
fn in_a_quadratic_form() {
    let bound = |it: &Checked| {
        let terms = it.defects.error(&it.residual, &it.residual);
        terms.of_factor() + terms.of_rounding()
    };
    assert_charged(bound, &[
        ("what the factor leaves", |it, along| (it.norm, along.residual) = (0.25, 3.0), 12.0),
        ("the error in z, and the passes", |_, along| (along.z_error, along.residual) = (1.0, 2.0), 4.0 + 5.0 + 13.0),
        ("the passes", |_, along| (along.z_error, along.quadratic) = (1.0, 1e4.into()), 100.0),
        ("the entries", |it, along| {
            (it.entry_error, it.entry_rounding) = (2.0, EntryRounding::new(&[18.0], None, 2.0, &PLAIN));
            with_norm(along, 3.0);
        }, 18.0),
        ("precise entries", |it, along| { it.precise_error = Some(2.0); with_norm(along, 3.0) }, 18.0),
        ("their sums", |it, along| (it.precise_error, along.reach.solution) = (Some(0.0), WHOLE), 256.0 * 104.0),
        ("the data", |_, along| (along.solution, along.reach.data) = (3.0, WHOLE), 6.0),
        ("noisy data", |it, along| { noisy_data(it); along.reach.whitened = 100.0 }, 400.0),
        ("the noise", |it, along| (it.noise_error, along.reach.whitened) = (1e-3, 100.0), 40.0),
        ("the sums w'z", |it, along| (it.gram_error, along.reach.whitened, along.reach.residual) = (1.0, 5.0, 1.0), 6.0),
        ("the measure of the form", |it, along| (it.spread, along.reach.whitened) = (4.0, WHOLE), 96.0 * 4.0),
        ("the sums v'x", |it, along| (it.gram_error, along.solution, along.reach.data) = (1.0, 3.0, WHOLE), 6.0 * 17.0),
        ("the sums within stations", |it, _| within(it, WHOLE, 0.0), 40.0),
        ("the data within stations", |it, _| within(it, 1.0, WHOLE * WHOLE), 3.0),
    ]);
}

#[test]
fn in_the_fit_of_the_mean() {
    let with_itself = |it: &Checked| it.defects.coupling(&it.residual, std::slice::from_ref(&it.residual));
    assert_charged(
        with_itself,
        &[
            ("the overlaps", |_, along| along.skew = 3.0, 3.0),
            ("their errors", |_, along| along.residual = 3.0, 9.0),
        ],
    );

    assert_eq!(
        Grams { quadratic: [4.0, 30.0, 0.0, 9.0].map(Twofold::from).into(), ..Grams::zeros(2) }.spread(),
        5.0
    );

    // An effect's direction may not have a length of 1, and its variance of zero is raised.
    let along = Direction { weights: vec![0.0, 1e-35], quadratic: 1.25.into(), ..blank().residual };
    let blocks = covariance::Blocks([0, 1, 0, 0, 0]);
    let effects = Effects { levels: 1, blocks, loadings: [1e10; _], ..Effects::NONE };
    let raised = effects.raised(&[0.0, 0.0, 0.0, 1e70].map(Twofold::from));
    let (logdet, error) = effects.logdet(&[along], raised, 2.0);
    assert!((logdet.hi - 0.25).abs() < 1e-12 && (error - 6.0).abs() < 1e-12, "{logdet:?} {error}");
}

#[test]
#[rustfmt::skip]
fn in_a_swept_prediction() {
    let predicted = |it: &Checked, vector: f64, slip: f64| {
        it.predict(&Kriged { vectors: vec![vector], explained: 4.0, slip }, &[0.0], 5.0)
    };
    assert_charged(|it| predicted(it, 0.0, 0.0).mean_error, &[
        ("the factor", |it, along| (it.norm, along.residual) = (0.25, 3.0), 2.0),
        ("the error in z", |_, along| along.z_error = 3.0, 6.0),
        ("the covariances, in y", |it, along| (it.unseen.whitened, along.residual) = (2.0, 3.0), 6.0),
        ("the covariances, in c'x", |it, along| { it.entry_error = 2.0; with_norm(along, 3.0) }, 6.0),
        ("the sum y'z", |it, along| (it.sum_error, along.residual) = (1.0, 3.0), 6.0),
        ("the sums c'x, which do not cancel", |it, along| (it.sum_error, along.reach.solution) = (1.0, 3.0), 15.0),
    ]);
    assert_charged(|it| predicted(it, 0.0, 0.0).variance_error, &[
        ("the factor", |it, _| it.norm = 0.2, 1.0),
        ("the covariances", |it, _| it.unseen.whitened = 1.0, 5.0),
        ("the sums", |it, _| it.sum_error = 1.0, 5.0),
    ]);
    assert!(predicted(&blank(), 0.0, 1.0).variance_error >= 5.0 && predicted(&blank(), WHOLE, 0.0).mean_error >= 9.0);

    let (basis, coefficient_error) = (vec![blank().residual], 0.5);
    let with_mean = predicted(&Checked { basis, coefficient_error, basis_error: 0.25, ..blank() }, 3.0, 0.0);
    assert!(with_mean.mean_error >= 1.5 && with_mean.variance_error >= 3.0);
}

#[test]
#[rustfmt::skip]
fn in_a_map() {
    let gaps = [0.0; 1 + PROBES];
    let site = || Regressed { gaps: &gaps, explained: 0.0, rounding: 0.0, deviation: 2.0, slip: 0.0, length: 0.0, absolute: 1.0 };
    let estimate = |it: &Checked, site: Regressed| Judge::new(it, PROBES, 0.0, 1.0).new_site(&site, &[0.0], 1e4);
    assert_charged(|it| estimate(it, site()).mean_error, &[
        ("the error in z", |_, along| along.z_error = 3.0, 6.0),
        ("the entries", |it, along| (it.unseen.whitened, along.residual) = (2.0, 3.0), 6.0),
        ("the sums, which do not cancel", |it, along| (it.sum_error, along.reach.solution) = (1.0, 3.0), 6.0),
        ("the noise", |it, along| (it.noise_error, along.reach.whitened) = (1e-6, 1.0), 8e-6 + 4e-6),
    ]);

    let mut checked = blank();
    (checked.residual.residual, checked.residual.solution) = (3.0, 5.0);
    let probed = [&[0.0], &[1.0; PROBES][..]].concat();
    let by_probes = estimate(&checked, Regressed { gaps: &probed, ..site() });
    assert!(by_probes.variance_error >= 26.0 && by_probes.mean_error >= 3.0 * 26_f64.sqrt());
    assert!(estimate(&checked, Regressed { slip: 2.0, ..site() }).mean_error >= 10.0);
    assert!(estimate(&checked, Regressed { rounding: 2.0, ..site() }).variance_error >= 4.0);
}

#[test]
#[rustfmt::skip]
fn in_a_gradient() {
    assert_charged(|it| it.solution_error(&it.residual), &[
        ("the residual", |it, along| (it.norm, along.residual) = (0.25, 3.0), 4.0),
        ("the passes", |_, along| along.z_error = 3.0, 3.0),
        ("the data", |it, along| { it.unseen.whitened = 2.0 * it.entry_error; along.reach.data = WHOLE }, 2.0),
    ]);
    assert_charged(Checked::effect_of_entries, &[
        ("the trace", |it, _| it.unseen.worst_trace = 6.0, 3.0),
        ("the form", |it, along| (it.entry_error, along.solution, along.reach.solution) = (2.0, 3.0, 5.0), 15.0),
    ]);
    assert_charged(Checked::factors_inverse_error, &[("the factor", |it, _| (it.size, it.norm) = (1.0, 0.5), 4.0)]);
    assert_charged(Checked::rounding_of_sums, &[("the sums", |it, _| it.gram_error = 1.0, 1.0)]);
    let checked = Checked { coefficient_error: 2.0, basis_error: 3.0, ..blank() };
    assert!(checked.solution_error(&checked.residual) >= 5.0);
}
