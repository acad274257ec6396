//! A gang finds the order and the cells that one node would.

use std::sync::atomic::Ordering::Relaxed;

use covariance::simulate::Case;
use geometry::stored::{CHUNK, Form};
use geometry::{Hierarchy, Level, Marks};
use likelihood::Request;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::common::{far_field, in_time, multiscale};
use crate::members::Members;
use crate::whole;

type Layout = fn(usize, [f64; 2]) -> [f64; 3];

/// Each gives a row's first coordinates and its replicate, its height or its time, from its number and two uniform draws.
const LAYOUTS: [(&str, Layout); 10] = [
    ("lon,lat", |_, [a, b]| [360.0 * a, (90.0 * b).powi(2).min(90.0), 0.0]),
    ("x,y", |nth, _| [(nth % 300) as f64, (nth / 300) as f64, 0.0]),
    ("x,y", |_, [a, b]| [a.powi(9), 1e6 + b.powi(4), 0.0]),
    ("x,y", |nth, [a, _]| [if nth % 7 == 0 { 0.5 } else { a }, 0.0, 0.0]),
    ("x,y", |nth, [a, b]| [a, b, ((nth % 9) as f64).sqrt().floor()]),
    ("x,y", |nth, [a, b]| [a, b, (nth / 11) as f64]),
    ("x,y", |nth, [a, b]| [if nth < 2 { 60.0 * nth as f64 - 30.0 } else { a }, b, 0.0]),
    ("x,y,z", |nth, [a, b]| [a, b, (nth % 89) as f64 * if nth < 3 || a + b < 0.3 { 1.0 } else { 1e-5 }]),
    ("x,y,time", |nth, [a, b]| [a, b, (nth % 9) as f64]),
    ("lon,lat,time", |nth, [a, b]| [360.0 * a, 160.0 * b - 80.0, (nth % 7) as f64]),
];

#[test]
fn the_order_and_the_cells_are_those_of_one_node_whatever_the_gang_and_its_losses() {
    for (seed, (axes, layout)) in (0..).zip(LAYOUTS) {
        let (mut rng, rows) = (ChaCha8Rng::seed_from_u64(seed), 41_000 + 3_001 * seed as usize);
        let row = |nth| layout(nth, rng.random()).map(|it| it.to_string()).join(",") + ",1\n";
        let third = if axes.split(',').count() == 3 { "" } else { ",day" };
        let csv = format!("{axes}{third},value\n{}", String::from_iter((0..rows).map(row)));
        let marks = Marks { replicate: (4..6).contains(&seed).then(|| "day".into()), ..Marks::default() };
        let model = match axes.split_once(',') {
            Some((first, "y,time" | "lat,time")) => in_time(if first == "x" { 0.03 } else { 400.0 }, 0.5),
            _ => Case::Medium.model(),
        };
        let request = Request { marks, ..far_field(model) };
        let all = whole(&csv);
        let placed = all.placed(&request.model, &request.marks).unwrap();
        let expected = Hierarchy::new(placed.as_deref().unwrap_or(&all).dataset().sites(), 4);
        let attempt = multiscale(request, 4, 64).unmerged();
        for (shape, loses_every) in [([1, 1], usize::MAX), ([7, 5], 150)] {
            let members = Members::new(&csv, &attempt, shape);
            members.loses_every.store(loses_every, Relaxed);
            let form = Form::open(&members.stores()[0]).unwrap();
            assert!(form.in_file() == expected.rows, "layout {seed}");
            for pair in form.cells().into_iter().zip(expected.levels.clone()).map(<[_; 2]>::from) {
                let [a, b] = pair.map(|cells| {
                    let [plain, mixed] = [-1.0, f64::MAX].map(|grain| Level::new(cells.clone(), grain));
                    let of_cell = |cell: usize| {
                        let numbers =
                            [plain.separation(0, cell), mixed.separation(0, cell), cells.grain(cell / 4)];
                        (Vec::from_iter(plain.neighbours(cell..cell + 1)), numbers.map(f64::to_bits))
                    };
                    Vec::from_iter((0..plain.count()).map(of_cell))
                });
                assert!(a == b, "layout {seed}: {:?}", a.iter().zip(&b).find(|(a, b)| a != b));
            }
        }
    }
}

#[test]
fn no_member_holds_much_more_than_its_share_while_the_sites_are_ordered() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let row = |_| format!("{},{},1\n", rng.random::<f32>().powi(3), rng.random::<f32>());
    let csv = format!("x,y,value\n{}", String::from_iter((0..160_000).map(row)));
    let attempt = multiscale(far_field(Case::Medium.model()), 4, 64);
    let members = Members::new(&csv, &attempt, [16, 16]);
    members.open(&attempt).unwrap();
    let held = Vec::from_iter(members.stores().iter().map(|store| store.most_rows()));
    assert!(held.iter().all(|rows| (10_000..25_000).contains(rows)), "{held:?}");
}

#[test]
fn chunks_that_were_read_ahead_and_their_cells_need_no_further_question() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let row = |_| format!("{},{},1\n", rng.random::<f32>(), rng.random::<f32>());
    let csv = format!("x,y,value\n{}", String::from_iter((0..12 * CHUNK).map(row)));
    let members = Members::new(&csv, &multiscale(far_field(Case::Medium.model()), 4, 64), [3, 1]);
    let form = Form::open(&members.stores()[0]).unwrap();
    let levels = Vec::from_iter(form.cells().into_iter().map(|cells| Level::new(cells, -1.0)));
    let questions_for = |chunk: usize| {
        let before = members.asked.load(Relaxed);
        form.chunk(chunk);
        for (nth, level) in levels.iter().enumerate() {
            let cell = chunk * CHUNK / Hierarchy::sites_in_cell(nth);
            assert!(level.neighbours(cell..cell + 1).count() > 0);
        }
        members.asked.load(Relaxed) - before
    };
    form.read_ahead(&[1, 6, 11]);
    assert_eq!([1, 6, 11, 9].map(questions_for), [0, 0, 0, 3]);
}
