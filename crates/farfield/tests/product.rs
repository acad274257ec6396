//! The far field agrees with every entry, within its bounds, on drawn layouts and models.

mod common;

use std::collections::HashMap;
use std::sync::Arc;

use covariance::{Covariance, Model};
use farfield::{Contents, Errors, Operator, Outline, Package, Packing, Passing, Tree, Vectors, Watched};
use geometry::{Hierarchy, Sites};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{PANEL, dot};

/// What the error was of each bound: on the product's length, on the quadratic form, and on their mean squares.
fn shares_of_the_bounds(seed: u64, sites: usize) -> [f64; 3] {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let sites = common::layout(common::LAYOUTS[seed as usize % common::LAYOUTS.len()], sites, &mut rng);
    let mut between = |low: f64, high: f64| low * (high / low).powf(rng.random());
    let unit = if sites.degrees().is_some() { 1e4 } else { 1.0 };
    let model = Model::matern(between(0.5, 2.0), unit * between(0.003, 3.0), between(0.1, 5.0), 0.1);
    let (tolerance, regions) = (between(1e-13, 1e-3), between(1.0, 48.0) as usize);
    let (covariance, vectors) = (Covariance::new(&model), [1, 2, 3, 8, 24][rng.random_range(0..5)]);
    let entry_error = covariance.entry_error(&sites);
    // One in seven is the derivative by the smoothness, whose entries are less accurate.
    let (covariance, entry_error) =
        if seed % 7 == 6 { (covariance.derivative(2), 1e-14) } else { (covariance, entry_error) };
    let (covariance, (sites, tree)) = (Arc::new(covariance), common::tree_of(&sites, regions));
    let operator = Operator::new(tree.clone(), covariance.clone(), tolerance, vectors).unwrap();
    let operator = if seed.is_multiple_of(4) { operator } else { operator.with_turns() };

    let x = signs(sites.len() * vectors, &mut rng);
    let (y, by_region) = common::multiply(&tree, &operator, &x, rng.random_range(1..=regions));
    let [x, y] = [x, y].map(|all| all[vectors - 1..].iter().step_by(vectors).copied().collect::<Vec<_>>());
    let exact =
        (0..x.len()).step_by(PANEL).flat_map(|row| common::by_every_entry(&covariance, &sites, row, &x));
    let errors: Vec<_> = y.iter().zip(exact).map(|(y, exact)| exact - y).collect();

    let mut all = Errors::default();
    by_region.iter().for_each(|errors| all.add(errors));
    let (n, weight, length) = (
        x.len() as f64,
        (all.weights[vectors - 1] + all.coefficients[vectors - 1]).sqrt(),
        dot(&errors, &errors).sqrt(),
    );
    // The reference's entries are rounded too.
    let rounding = all.gain.sqrt() * weight + entry_error * n * n.sqrt();
    let form: f64 = (0..).zip(&by_region).map(|(region, it)| it.norms * tree.run(region).len() as f64).sum();
    [
        length / (all.norms * n.sqrt() + rounding),
        dot(&x, &errors).abs() / (form + weight * weight + entry_error * n * n),
        // For random signs, the length is about the Frobenius norm.
        length / (all.squares.sqrt() + n * all.magnified + entry_error * n * n.sqrt()),
    ]
}

fn signs(count: usize, rng: &mut impl Rng) -> Vec<f64> {
    (0..count).map(|_| if rng.random() { 1.0 } else { -1.0 }).collect()
}

fn agree(seeds: std::ops::Range<u64>, sites: usize) {
    let mut worst = [0f64; 3];
    for seed in seeds.clone() {
        let shares = shares_of_the_bounds(seed, sites + seed as usize);
        assert!(shares.iter().all(|&share| share <= 1.0), "seed {seed}: {shares:?}");
        worst = [0, 1, 2].map(|nth| worst[nth].max(shares[nth]));
    }
    println!("seeds {seeds:?} from {sites} sites: the worst shares of the bounds are {worst:?}");
}

#[test]
fn on_a_few_cases() {
    agree(0..40, 6_000);
}

#[test]
#[ignore = "takes several minutes"]
fn on_a_thousand_cases() {
    std::thread::scope(|scope| {
        (4..8).for_each(|part| drop(scope.spawn(move || agree(250 * part..250 * (part + 1), 12_000))));
    });
}

#[test]
fn a_covariance_of_few_or_coinciding_sites_is_multiplied_exactly() {
    for (sites, regions) in [(1, 1), (2, 2), (70, 1), (300, 4)] {
        let sites = geometry::Sites::from_points(vec![[1.0, 2.0, 0.0]; sites]);
        let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 1.0, 0.5, 0.5)));
        let (_, tree) = common::tree_of(&sites, regions);
        let operator = Operator::new(tree.clone(), covariance, 1e-12, 1).unwrap();
        let (y, _) = common::multiply(&tree, &operator, &vec![1.0; sites.len()], 1);
        assert!(y.iter().all(|&y| y == sites.len() as f64 + 0.5));
    }
}

/// A reader on another node makes many moments again, to other orders than their owner does.
#[test]
fn the_bits_do_not_depend_on_the_gang_and_the_lower_half_gives_the_same_form() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (layout, unit, vectors) in
        [("uniform", 1.0, 8), ("cities", 1.0, 1), ("roads", 1.0, 3), ("globe", 1e4, 2)]
    {
        let (sites, tree) = common::tree_of(&common::layout(layout, 20_000, &mut rng), 23);
        let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 0.3 * unit, 0.5, 0.1)));
        let operator =
            || Operator::new(tree.clone(), covariance.clone(), 1e-5, vectors).unwrap().with_turns();
        let x = signs(sites.len() * vectors, &mut rng);
        let [one, three, many] = [1, 3, 23].map(|nodes| common::multiply(&tree, &operator(), &x, nodes).0);
        assert!(one == three && one == many, "{layout}");
        let whole = dot(&x, &one);
        let operator =
            Operator::for_forms(tree.clone(), &[(covariance.clone(), 1e-5)], vectors).unwrap().with_turns();
        let [one, three, many] = [1, 3, 23].map(|nodes| forms((&tree, &operator), &x, nodes).0.remove(0));
        assert!(one == three && one == many, "{layout}");
        let half = one.iter().step_by(vectors + 1).sum::<f64>() / 2.0;
        assert!((2.0 * half / whole - 1.0).abs() < 1e-11, "{layout}: {half} is not half of {whole}");
    }
}

/// The vectors, with excerpts in place of their packages.
struct Excerpted<'a>(&'a dyn Vectors, HashMap<usize, (Contents, Vec<f64>)>, Passing);

impl Vectors for Excerpted<'_> {
    fn package(&self, part: usize) -> Package<'_> {
        Package { contents: &self.1[&part].0, numbers: &self.1[&part].1 }
    }

    fn gather(&self, region: usize, sites: &[u32], rows: &mut [f64]) {
        self.0.gather(region, sites, rows);
    }

    fn passing(&self) -> Option<&Passing> {
        Some(&self.2)
    }

    fn watch(&self, _: Watched, _: &mut [f64]) {}
}

#[test]
fn excerpts_have_far_fewer_rows_and_give_the_same_bits() {
    let mut rng = ChaCha8Rng::seed_from_u64(7);
    for (layout, unit, vectors) in
        [("uniform", 1.0, 1), ("cities", 1.0, 2), ("globe", 1e4, 1), ("slab", 1.0, 1)]
    {
        let (sites, tree) = common::tree_of(&common::layout(layout, 24_000, &mut rng), 20);
        let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 0.3 * unit, 0.5, 0.1)));
        let operator = Operator::new(tree.clone(), covariance, 1e-8, vectors).unwrap().with_turns();
        let x = signs(sites.len() * vectors, &mut rng);
        let rows = common::by_region((&tree, &operator), &x, 3, &|_, _| (), |region, vectors, distant| {
            let (excerpt, mut all, mut rows) = (operator.excerpts(region), HashMap::new(), [0; 2]);
            for part in (0..tree.parts()).filter(|&part| operator.reads(region, part)) {
                let Packing { contents, numbers } = excerpt(part, vectors.package(part));
                rows = [rows[0] + contents.rows(), rows[1] + vectors.package(part).contents.rows()];
                all.insert(part, (contents, numbers.iter().flat_map(|it| it.iter().copied()).collect()));
            }
            let [cut, whole] = [&Excerpted(vectors, all, Passing::default()), vectors]
                .map(|it| operator.multiply(region, it, &|union| &distant[union - tree.regions()]).unwrap());
            assert!(
                cut.y[..] == whole.y[..] && cut.errors.coefficients == whole.errors.coefficients,
                "{layout}"
            );
            Some(rows)
        });
        let [cut, whole] = [0, 1].map(|nth| rows.iter().map(|it| it[nth]).sum::<usize>());
        assert!(4 * cut < 3 * whole, "{layout}: {cut} rows for {whole}");
    }
}

#[test]
fn narrow_moments_hardly_move_a_product_and_it_has_the_same_bits_on_any_gang() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for (layout, tolerance) in common::LAYOUTS.into_iter().zip([1e-4, 1e-6, 1e-8].into_iter().cycle()) {
        let (sites, tree) = common::tree_of(&common::layout(layout, 12_000, &mut rng), 12);
        let range = if sites.degrees().is_some() { 1e3 } else { 0.1 };
        let covariance = Arc::new(Covariance::new(&Model::matern(1.0, range, 0.8, 0.1)));
        let operator = || Operator::new(tree.clone(), covariance.clone(), tolerance, 8).unwrap();
        let x = Vec::from_iter((0..sites.len() * 8).map(|_| rng.random_range(-1.7..1.7)));
        let [one, many] =
            [1, 5].map(|nodes| common::multiply(&tree, &operator().narrowed(&[1.0; 8]), &x, nodes).0);
        let wide = common::multiply(&tree, &operator(), &x, 1).0;
        let squares: f64 = one.iter().zip(wide).map(|(narrow, wide)| (narrow - wide).powi(2)).sum();
        let moved = (squares / x.len() as f64).sqrt() / tolerance;
        assert!(one == many && moved < 3e-4, "{layout}: {moved:e}");
    }
}

/// The witness charges the true error, which is about 1e-2 tolerances with convolutions. And the check charges any asymmetry some hundred times.
#[test]
fn a_coupled_product_is_far_within_its_bound_and_nearly_symmetric_with_the_same_bits_on_any_gang() {
    let mut rng = ChaCha8Rng::seed_from_u64(6);
    let cases = [(1e-4, 32), (1e-6, 40), (1e-8, 8), (1e-7, 48)].into_iter().cycle();
    for (layout, (tolerance, width)) in common::LAYOUTS.into_iter().zip(cases) {
        let (sites, tree) = common::tree_of(&common::layout(layout, 12_000, &mut rng), 6);
        assert_eq!(Operator::suits_couplings(&tree, tolerance), !["slab", "cube"].contains(&layout));
        if !Operator::suits_couplings(&tree, tolerance) {
            continue;
        }
        let range = if sites.degrees().is_some() { 1e3 } else { 0.1 };
        let covariance = Covariance::new(&Model::matern(1.0, range, rng.random_range(0.2..2.0), 0.1));
        let covariance = Arc::new(if width < 40 { covariance.centred().unwrap() } else { covariance });
        // A single could not hold such vectors as they are.
        let sizes = Vec::from_iter([1.0, 1e-60, 1e60].into_iter().cycle().take(width));
        let operator = || {
            Operator::new(tree.clone(), covariance.clone(), tolerance, width)
                .unwrap()
                .coupled()
                .narrowed(&sizes)
        };
        let x = Vec::from_iter(
            (0..sites.len() * width).map(|nth| rng.random_range(-1.7..1.7) * sizes[nth % width]),
        );
        let [(y, by_region), (on_gang, _)] =
            [1, 5].map(|nodes| common::multiply(&tree, &operator(), &x, nodes));
        assert!(y == on_gang, "{layout}");
        let [x, y] = [x, y].map(|all| {
            let vector =
                |nth: usize| Vec::from_iter(all[nth..].iter().step_by(width).map(|it| it / sizes[nth]));
            [0, 1, 2, width - 1].map(vector)
        });
        let in_tolerances = |squares: f64, count: usize| (squares / count as f64).sqrt() / tolerance;
        let rows = (0..sites.len()).step_by(5 * PANEL).flat_map(|row| {
            common::by_every_entry(&covariance, &sites, row, &x[3]).into_iter().zip(&y[3][row..])
        });
        let errors = Vec::from_iter(rows.map(|(exact, y)| exact - y));
        let error = in_tolerances(dot(&errors, &errors), errors.len());
        let bound = in_tolerances(by_region.iter().map(|it| it.squares).sum(), sites.len());
        let skews = (0..3).map(|nth| (dot(&x[nth], &y[3]) - dot(&x[3], &y[nth])).powi(2));
        let asymmetry = in_tolerances(skews.sum(), 6 * sites.len());
        assert!(error < 5e-3 && error < bound && bound < 0.3, "{layout}: {error:e} under {bound}");
        assert!(asymmetry < 1e-4, "{layout}: {asymmetry:e}");
    }
}

/// A region round a pole spans all longitudes, and is small enough to be interpolated whole. Rounding its moments would move the
/// product by three tolerances.
#[test]
fn narrowing_shrinks_the_exports_of_a_global_grid_and_hardly_moves_its_product() {
    let grid = itertools::iproduct!(1..=60, 0..360);
    let grid = grid.map(|(row, lon)| [f64::from(lon) - 180.0, 90.0 - 178.0 * f64::from(row) / 60.0]);
    let sites = Sites::from_lon_lat(grid);
    let sites = Arc::new(sites.select(&Hierarchy::new(&sites, 3).rows));
    let tree = Arc::new(Tree::new(sites.clone(), Outline::new(&sites, sites.len(), 512)));
    let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 5e3, 0.15, 0.05)).centred().unwrap());
    let (mut rng, tolerance) = (ChaCha8Rng::seed_from_u64(5), 1e-5);
    let x = Vec::from_iter((0..sites.len() * 8).map(|_| rng.random_range(-1.7..1.7)));
    let operator = || Operator::new(tree.clone(), covariance.clone(), tolerance, 8).unwrap();
    let [(narrow, few), (wide, many)] = [operator().narrowed(&[1.0; 8]), operator()].map(|operator| {
        let rows = common::by_region((&tree, &operator), &x, 3, &|_, _| (), |region, vectors, _| {
            Some(operator.export(region, vectors, |reader| reader == region + 1).contents.rows())
        });
        (common::multiply(&tree, &operator, &x, 3).0, rows.iter().sum::<usize>())
    });
    let squares: f64 = narrow.iter().zip(wide).map(|(narrow, wide)| (narrow - wide).powi(2)).sum();
    let moved = (squares / x.len() as f64).sqrt() / tolerance;
    assert!(moved < 3e-4 && 4 * few < 3 * many, "{moved:e}; {few} rows for {many}");
}

#[test]
fn the_squares_of_both_errors_are_positive_and_those_of_their_runs_of_rows() {
    let (sites, tree) =
        common::tree_of(&common::layout("cities", 6_000, &mut ChaCha8Rng::seed_from_u64(4)), 24);
    let covariance = Covariance::new(&Model::matern(1.0, 0.1, 0.8, 0.1)).centred().unwrap();
    let operator = Operator::new(tree.clone(), Arc::new(covariance), 1e-6, 8).unwrap().without_weights();
    common::by_region(
        (&tree, &operator),
        &vec![1.0; 8 * sites.len()],
        2,
        &|_, _| (),
        |region, vectors, distant| {
            let product = operator.multiply(region, vectors, &|union| &distant[union - tree.regions()])?;
            let Errors { squares, rounded_squares, magnified, .. } = product.errors;
            for (nth, total) in [squares, rounded_squares].into_iter().enumerate() {
                let by_runs: f64 =
                    product.squares.iter().map(|(rows, each)| rows.len() as f64 * each[nth]).sum();
                assert!((by_runs / total - 1.0).abs() < 1e-12, "{by_runs:e} is not {total:e}");
            }
            let entries = (tree.run(region).len() * sites.len()) as f64;
            assert!((1.0..=entries).contains(&(rounded_squares / (magnified * magnified))));
            Some(())
        },
    );
}

#[test]
fn a_huge_noise_does_not_magnify_the_narrowing() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let noise = Vec::from_iter((0..2_000).map(|site| [1.0, 1e12][site % 2]));
    let (sites, tree) =
        common::tree_of(&common::layout("uniform", 2_000, &mut rng).with_noise(Some(noise)), 4);
    let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 0.1, 0.8, 0.1)));
    let operator = || Operator::new(tree.clone(), covariance.clone(), 1e-6, 8).unwrap();
    let x =
        Vec::from_iter((0..16_000).map(|nth| rng.random_range(-1.7..1.7) / sites.noise().unwrap()[nth / 8]));
    let [narrow, wide] =
        [operator().narrowed(&[1.0; 8]), operator()].map(|it| common::multiply(&tree, &it, &x, 2).0);
    assert!(narrow.iter().zip(wide).all(|(narrow, wide)| (narrow - wide).abs() < 1e-9));
}

/// Each derivative's form, and each vector's error.
fn forms((tree, operator): (&Tree, &Operator), x: &[f64], nodes: usize) -> (Vec<Vec<f64>>, Vec<f64>) {
    let all = common::by_region((tree, operator), x, nodes, &|_, _| (), |region, vectors, distant| {
        operator.forms(region, vectors, &|union| &distant[union - tree.regions()])
    });
    let total = |part: &dyn Fn(&farfield::Forms) -> &[f64]| {
        Vec::from_iter((0..part(&all[0]).len()).map(|nth| all.iter().map(|it| part(it)[nth]).sum::<f64>()))
    };
    ((0..all[0].forms.len()).map(|nth| total(&|it| &it.forms[nth].matrix)).collect(), total(&|it| &it.errors))
}

/// Lemma 34. Each derivative has a tolerance of its own, and is held to that.
#[test]
fn the_forms_of_all_derivatives_are_within_their_errors() {
    for (seed, layout) in (0..22).zip(common::LAYOUTS.into_iter().cycle()) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (sites, tree) = common::tree_of(&common::layout(layout, 5_000, &mut rng), 1 + seed as usize);
        let mut between = |low: f64, high: f64| low * (high / low).powf(rng.random());
        let unit = if sites.degrees().is_some() { 1e4 } else { 1.0 };
        let covariance =
            Covariance::new(&Model::matern(1.0, unit * between(0.01, 3.0), between(0.1, 4.0), 0.1));
        let tolerance = between(1e-12, 1e-2);
        let shares = [between(1e-3, 1.0), 1.0, between(1e-3, 1.0), 1.0];
        let derivatives =
            [0, 1, 2, 3].map(|nth| (Arc::new(covariance.relative_derivative(nth)), shares[nth] * tolerance));
        let vectors = [1, 3, 8][seed as usize % 3];
        let (operator, x) = (
            Operator::for_forms(tree.clone(), &derivatives, vectors).unwrap().with_turns(),
            signs(sites.len() * vectors, &mut rng),
        );
        let (forms, errors) = forms((&tree, &operator), &x, 3);
        let x = Vec::from_iter(x.into_iter().step_by(vectors));
        for ((derivative, _), share, form) in itertools::izip!(derivatives, shares, forms) {
            let exact = (0..x.len())
                .step_by(PANEL)
                .flat_map(|row| common::by_every_entry(&derivative, &sites, row, &x));
            let error = (x.iter().zip(exact).map(|(x, y)| x * y).sum::<f64>() - form[0]).abs();
            let bound = share * errors[0] + derivative.derivative_error(&sites) * (x.len() as f64).powi(2);
            assert!(error <= bound, "seed {seed}: {error:e} over {bound:e}");
        }
    }
}

#[test]
fn whole_products_may_share_an_operator() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (sites, tree) = common::tree_of(&common::layout(common::LAYOUTS[0], 12_288, &mut rng), 6);
    let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 0.3, 0.5, 0.0)));
    let rows = Vec::from_iter(0..sites.len() as u32);
    for vectors in [2, 24] {
        let operator = Operator::new(tree.clone(), covariance.clone(), 1e-6, vectors).unwrap();
        let all = Vec::from_iter((0..4).map(|_| signs(sites.len() * vectors, &mut rng)));
        let times = |x: &Vec<f64>| {
            let mut y = vec![0.0; x.len()];
            operator.times(&rows, x, &mut y).map(|_| y).unwrap()
        };
        let [alone, together] =
            [1, 4].map(|it| geometry::with_threads(it, || geometry::in_parallel(all.iter(), times)));
        assert!(alone == together, "{vectors} vectors");
    }
}
