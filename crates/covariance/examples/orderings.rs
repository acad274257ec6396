//! Factors with real rounding under several orderings, and counts the work that each leaves.
//!
//! `orderings CASE|FILE SITES TILE ORDERING...`, where an ordering is `hilbert`, `curve`, or
//! `PICK/RATIO` with PICK one of `every`, `central` and `maximin`, or `ends:A,B,..`: maximin levels
//! that end after A, B, .. tiles.

use covariance::simulate::{Case, Layout, Simulation};
use covariance::{Dataset, Matern, Parameters, Sites, coarse_to_fine, curve_order};
use rayon::prelude::*;
use tile::{Accumulator, Original, Precision, Term};

fn square(a: [f64; 3], b: [f64; 3]) -> f64 {
    (0..3).map(|axis| (a[axis] - b[axis]).powi(2)).sum()
}

fn hilbert(sites: &Sites) -> Vec<u32> {
    let side = sites.diameter() / 2f64.sqrt() * 1.01;
    let low = [0, 1].map(|axis| sites.points().map(|p| p[axis]).fold(f64::MAX, f64::min));
    let mut order: Vec<u32> = (0..sites.len() as u32).collect();
    order.sort_by_cached_key(|&site| {
        let [mut x, mut y] =
            [0, 1].map(|a| ((sites.point(site as usize)[a] - low[a]) / side * 65535.0) as u16);
        (0..16).rev().fold(0u64, |key, bit| {
            let (rx, ry) = (x >> bit & 1, y >> bit & 1);
            if ry == 0 {
                (x, y) = if rx == 1 { (!y, !x) } else { (y, x) };
            }
            key * 4 + u64::from((3 * rx) ^ ry)
        })
    });
    order
}

fn bisect(sites: &Sites, cell: &mut [u32], units: &[usize]) {
    if cell.len() < 2 {
        return;
    }
    let at = |site: u32, axis: usize| sites.point(site as usize)[axis];
    let side = |axis| {
        let along = || cell.iter().map(|&site| at(site, axis));
        along().fold(f64::MIN, f64::max) - along().fold(f64::MAX, f64::min)
    };
    let axis = (0..3).max_by(|&a, &b| side(a).total_cmp(&side(b))).unwrap();
    let unit = units.iter().copied().find(|&unit| unit < cell.len()).unwrap_or(1);
    let cut = cell.len().div_ceil(unit) / 2 * unit;
    cell.select_nth_unstable_by(cut, |&a, &b| at(a, axis).total_cmp(&at(b, axis)));
    let (low, high) = cell.split_at_mut(cut);
    bisect(sites, low, units);
    bisect(sites, high, units);
}

/// Splits into `parts` cells of like counts, and marks the site nearest each cell's centre.
fn central(sites: &Sites, cell: &mut [u32], parts: usize, chosen: &mut [bool]) {
    let at = |site: u32| sites.point(site as usize);
    if parts == 1 {
        let centre = [0, 1, 2].map(|a| cell.iter().map(|&s| at(s)[a]).sum::<f64>() / cell.len() as f64);
        let best = cell.iter().min_by(|&&a, &&b| square(at(a), centre).total_cmp(&square(at(b), centre)));
        chosen[*best.unwrap() as usize] = true;
        return;
    }
    let cut = cell.len() * (parts / 2) / parts;
    let side = |axis: usize| {
        let along = || cell.iter().map(|&site| at(site)[axis]);
        along().fold(f64::MIN, f64::max) - along().fold(f64::MAX, f64::min)
    };
    let axis = (0..3).max_by(|&a, &b| side(a).total_cmp(&side(b))).unwrap();
    cell.select_nth_unstable_by(cut, |&a, &b| at(a)[axis].total_cmp(&at(b)[axis]));
    let (low, high) = cell.split_at_mut(cut);
    central(sites, low, parts / 2, chosen);
    central(sites, high, parts - parts / 2, chosen);
}

fn maximin(sites: &Sites, count: usize) -> Vec<u32> {
    let points: Vec<_> = sites.points().collect();
    let (mut gaps, mut order) = (vec![f64::MAX; points.len()], vec![0u32]);
    while order.len() < count {
        let (last, mut best) = (points[order[order.len() - 1] as usize], (0, -1.0));
        for (site, (gap, &point)) in gaps.iter_mut().zip(&points).enumerate() {
            *gap = gap.min(square(point, last));
            if *gap > best.1 {
                best = (site, *gap);
            }
        }
        order.push(best.0 as u32);
    }
    order
}

fn ordering(name: &str, sites: &Sites, tile: usize) -> Vec<u32> {
    if let Some(ends) = name.strip_prefix("ends:") {
        let ends: Vec<usize> = ends.split(',').map(|end| end.parse::<usize>().unwrap() * tile).collect();
        let mut order = maximin(sites, ends[ends.len() - 1]);
        let chosen: std::collections::HashSet<u32> = order.iter().copied().collect();
        order.extend((0..sites.len() as u32).filter(|site| !chosen.contains(site)));
        for (&start, &end) in ends.iter().zip(ends[1..].iter().chain([&sites.len()])) {
            bisect(sites, &mut order[start..end], &[tile, 32, 16]);
        }
        return order;
    }
    let (pick, ratio) = match name.split_once('/') {
        Some((pick, ratio)) => (pick, ratio.parse::<f64>().unwrap()),
        None if name == "hilbert" => return coarse_to_fine(&hilbert(sites), tile),
        None if name == "curve" => return coarse_to_fine(&curve_order(sites), tile),
        None => return covariance::tile_order(sites, tile),
    };
    let far =
        if pick == "maximin" { maximin(sites, (sites.len() as f64 / ratio) as usize + tile) } else { vec![] };
    let (mut rest, mut levels) = (curve_order(sites), Vec::new());
    while !rest.is_empty() {
        let kept = ((rest.len() as f64 / ratio / tile as f64).round() as usize * tile)
            .min(rest.len().saturating_sub(tile));
        let mut chosen = vec![false; sites.len()];
        match pick {
            _ if kept == 0 => {}
            "every" => (0..kept).for_each(|k| chosen[rest[k * rest.len() / kept] as usize] = true),
            "central" => central(sites, &mut rest, kept, &mut chosen),
            _ => far[..kept].iter().for_each(|&site| chosen[site as usize] = true),
        }
        let (coarse, mut fine): (Vec<u32>, Vec<u32>) = rest.iter().partition(|&&site| chosen[site as usize]);
        bisect(sites, &mut fine, &[tile, 32, 16]);
        levels.insert(0, fine);
        rest = coarse;
    }
    levels.concat()
}

struct Finished {
    tile: Original,
    strips: Vec<f64>,
}

/// The study's rule. `None` skips the update.
fn rule(a: &[f64], b: &[f64], budget: f64) -> Option<usize> {
    let product: f64 = a.iter().zip(b).map(|(a, b)| (a * b).sqrt()).sum();
    let rounding = (a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>() / 32.0).sqrt();
    (product >= budget)
        .then(|| usize::from(3e-4 * rounding >= budget) + usize::from(2e-7 * rounding >= budget))
}

fn count(sites: &Sites, parameters: &Parameters, size: usize) -> String {
    let (matern, tiles) = (Matern::new(parameters), sites.len() / size);
    let budget = 3e-9 * parameters.nugget.max(0.01) / 0.05;
    let formats = [Precision::F16, Precision::F32, Precision::F64];
    let mut rows: Vec<Vec<Option<Finished>>> = (0..tiles).map(|_| Vec::new()).collect();
    let (mut updates, mut by_strip, mut kept, mut logdet) = ([0.0; 3], 0.0, 0.0, 0.0);
    for j in 0..tiles {
        let updated = |i: usize| {
            let (mut terms, mut counts, mut strips) = (Vec::new(), [0.0; 3], 0.0);
            for pair in rows[i].iter().zip(&rows[j]) {
                let (Some(a), Some(b)) = pair else { continue };
                let Some(tier) = rule(&a.strips, &b.strips, budget) else { continue };
                counts[tier] += 1.0;
                for (x, y) in a.strips.chunks(1).zip(b.strips.chunks(1)) {
                    let share = 32.0 / size as f64;
                    strips +=
                        rule(x, y, budget * share.sqrt()).map_or(0.0, |tier| [0.5, 0.5, 1.0][tier] * share);
                }
                let [a, b] = [a, b].map(|x| x.tile.cast(formats[tier]).unwrap());
                terms.push(Term { a, b, strips: 0..size / 32 });
            }
            let mut sum =
                Accumulator::new(matern.tile(sites, i * size..(i + 1) * size, j * size..(j + 1) * size));
            sum.subtract(&terms);
            (sum.finish(), counts, strips)
        };
        let mut column: Vec<_> = (j..tiles).into_par_iter().map(updated).collect();
        for (_, counts, strips) in &column {
            (0..3).for_each(|tier| updates[tier] += counts[tier]);
            by_strip += strips;
        }
        let mut diagonal = column.remove(0).0;
        diagonal.cholesky().unwrap();
        logdet += (0..size).map(|k| 2.0 * diagonal.get(k, k).ln()).sum::<f64>();
        let diagonal = Original::new(diagonal, Precision::F64);
        rows[j].clear();
        rows[j + 1..].par_iter_mut().zip(column).for_each(|(row, (mut tile, ..))| {
            tile.solve_transposed(diagonal.whole());
            let strips = tile.strip_squares();
            let matters =
                (strips.iter().sum::<f64>() * size as f64 * parameters.nugget.max(0.01)).sqrt() > budget;
            row.push(matters.then(|| Finished { tile: Original::new(tile, Precision::F64), strips }));
        });
        kept += rows[j + 1..].iter().filter(|row| row[j].is_some()).count() as f64;
    }
    let all = (tiles.pow(3) - tiles) as f64 / 600.0;
    let [half, single, double] = updates.map(|count| count / all);
    format!(
        "{double:5.2} {single:5.2} {half:5.2} | work {:5.2}, by strips {:5.2} | tiles kept {:4.1} | logdet {logdet:.6}",
        double + (single + half) / 2.0,
        by_strip / all,
        kept * 200.0 / (tiles * (tiles - 1)) as f64
    )
}

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let (n, tile): (usize, usize) = (words[1].parse().unwrap(), words[2].parse().unwrap());
    let drawn = |layout, parameters| {
        (Simulation { layout, parameters, sites: n, seed: 1 }.draw().unwrap().sites(), parameters)
    };
    let earth = Parameters { range: 1000.0, ..Case::Medium.parameters() };
    let (sites, parameters) = match (words[0].parse::<Case>(), words[0].as_str()) {
        (Ok(case), _) => drawn(case.layout(), case.parameters()),
        (_, "cube") => drawn(Layout::Cube, Case::Medium.parameters()),
        (_, "sphere") => drawn(Layout::Sphere, earth),
        (_, file) => {
            let data = Dataset::from_csv(&std::fs::read(file).unwrap()).unwrap();
            (Sites::from_points(data.sites().points().take(n)), earth)
        }
    };
    for name in &words[3..] {
        let sites = sites.select(&ordering(name, &sites, tile));
        println!("{name:12} {}", count(&sites, &parameters, tile));
    }
}
