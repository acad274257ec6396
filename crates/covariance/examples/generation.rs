//! Times simulation, ordering and generation: `generation SITES TILE`.

use std::hint::black_box;
use std::time::Instant;

use covariance::simulate::{Case, Layout, Simulation};
use covariance::{Covariance, Precise};
use geometry::tile_order;
use tile::{PANEL, Twofold};

const WIDEST: usize = 128;

#[repr(align(64))]
struct Panel([[f64; PANEL]; WIDEST]);

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64())
}

fn main() {
    let arguments: Vec<usize> =
        std::env::args().skip(1).map(|word| word.parse().expect("a number")).collect();
    let [count, tile] = arguments[..] else { panic!("usage: generation SITES TILE") };
    for layout in Layout::ALL {
        let range = if layout == Layout::Sphere { 1000.0 } else { 0.05 };
        let model = Case::Cities.model().with("range", range);
        let (sample, simulation) = timed(|| Simulation { layout, model, sites: count, seed: 1 }.draw());
        let sites = sample.expect("a valid request").sites();
        let (sites, ordering) = timed(|| sites.select(&tile_order(&sites, tile)));
        let covariance = Covariance::new(&model);
        let ((), table) = timed(|| {
            (-30..3).for_each(|k| _ = covariance.at_squared_distance(range * range * 2f64.powi(k + 6)))
        });

        let tiles = count / tile;
        let lower = (0..tiles).flat_map(|i| (0..=i).map(move |j| (i * tile, j * tile)));
        let chosen: Vec<_> = lower.step_by((tiles * tiles / 1000) | 1).collect();
        let entry = [16, 64, WIDEST].map(|width| {
            let mut panel = Panel([[0.0; PANEL]; WIDEST]);
            let mut generate = |&(i, j): &(usize, usize)| {
                for left in (j..=j + tile - width).step_by(width) {
                    for top in (i..i + tile).step_by(PANEL) {
                        let fill = covariance.panels(&sites, top..top + PANEL, left..left + width);
                        fill(0, black_box(&mut panel.0[..width]));
                    }
                }
            };
            let best =
                (0..5).map(|_| timed(|| chosen.iter().for_each(&mut generate)).1).fold(f64::MAX, f64::min);
            best * 1e9 / (chosen.len() * tile * (tile - tile % width)) as f64
        });
        let (precise, ones) = (Precise::new(&model).expect("the Matérn"), vec![Twofold::from(1.0); tile]);
        let form = |&(i, j): &(usize, usize)| {
            black_box(precise.forms((&sites, i..i + tile), (&sites, j..j + tile), &[&ones], &[&ones]));
        };
        let best = (0..3).map(|_| timed(|| chosen.iter().for_each(form)).1).fold(f64::MAX, f64::min);
        let form = best * 1e9 / (chosen.len() * tile * tile) as f64;
        println!(
            "{layout:8} simulate {simulation:.2} s, order {:.1} ms, 33 octaves {:.2} ms, {entry:.2?} ns an entry in panels of 16, 64 and {WIDEST} columns, {form:.2} in a precise form",
            ordering * 1e3,
            table * 1e3
        );
    }
}
