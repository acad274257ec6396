//! Drawn layouts, and whole products in one thread.

use std::f64::consts::TAU;

use covariance::Covariance;
use farfield::{Contents, Errors, Operator, Package, Packing, Tree, Watch};
use geometry::Sites;
use rand::Rng;
use tile::{CompensatedSum, Dense, Doubles, Original, PANEL, Precision};

/// What [`layout`] can draw.
pub const LAYOUTS: [&str; 10] =
    ["uniform", "cities", "roads", "raster", "stations", "offset", "globe", "pole", "slab", "cube"];

/// About one unit across. On the sphere the unit is 10,000 km.
pub fn layout(name: &str, n: usize, rng: &mut impl Rng) -> Sites {
    let hubs: Vec<[f64; 3]> =
        (0..if name == "stations" { n / 20 } else { 12 }).map(|_| rng.random()).collect();
    let side = n.isqrt();
    let points = (0..n).map(|index| {
        let ([x, y, z], [a, b, c]): ([f64; 3], _) = (rng.random(), hubs[index % hubs.len()]);
        let radius = 0.002 * 50f64.powf(c) * (-2.0 * x.ln()).sqrt();
        match name {
            "cities" if z < 0.9 => [a + radius * (TAU * y).cos(), b + radius * (TAU * y).sin(), 0.0],
            "roads" => [a + (x - 0.5) * (TAU * c).cos(), b + (x - 0.5) * (TAU * c).sin(), 0.0],
            "raster" => [(index % side) as f64 / side as f64, (index / side) as f64 / side as f64, 0.0],
            "stations" => [a, b, 0.0],
            "offset" => [x + 1e7, y - 1e5, 3.0],
            "globe" => [360.0 * x, (2.0 * y - 1.0).asin().to_degrees(), 0.0],
            "pole" => [360.0 * x - 180.0, 90.0 - 30.0 * y.sqrt(), 0.0],
            "slab" => [x, y, 0.003 * z],
            "cube" => [x, y, z],
            _ => [x, y, 0.0],
        }
    });
    match name {
        "globe" | "pole" => Sites::from_lon_lat(points.map(|[lon, lat, _]| [lon, lat])),
        _ => Sites::from_points(points),
    }
}

/// The product and the errors of each region, from the vectors on each, as a gang of some `nodes` would take it.
pub fn multiply(operator: &Operator, x: &[Doubles], nodes: usize) -> Vec<(Doubles, Errors)> {
    multiply_watched(operator, x, nodes, &|_, _| ())
}

/// The same, and `watch` may spoil numbers on the way.
pub fn multiply_watched(
    operator: &Operator,
    x: &[Doubles],
    nodes: usize,
    watch: Watch,
) -> Vec<(Doubles, Errors)> {
    let joined = |packing: Packing| {
        let tile = Dense::carrying_numbers(&packing.numbers().collect::<Vec<_>>());
        (packing.contents, Original::new(tile, Precision::F64))
    };
    fn opened((contents, tile): &(Contents, Original)) -> Package<'_> {
        Package { contents, numbers: tile.whole().carried() }
    }
    let whole: Vec<_> = x.iter().enumerate().map(|(region, x)| joined(operator.prepare(region, x))).collect();
    let on_node = |node: usize| {
        let own = node * x.len() / nodes..(node + 1) * x.len() / nodes;
        let export = |region| joined(operator.export(region, opened(&whole[region]), own.clone()));
        let exported: Vec<_> =
            (0..x.len()).map(|region| (!own.contains(&region)).then(|| export(region))).collect();
        let packages = |region: usize| opened(exported[region].as_ref().unwrap_or(&whole[region]));
        let distant = operator.distant(own.clone(), &packages, watch);
        let multiply =
            |(region, distant): (usize, Doubles)| operator.multiply(region, &packages, &distant, watch);
        own.clone()
            .zip(distant)
            .map(multiply)
            .collect::<Option<Vec<_>>>()
            .expect("the pairs cover the matrix")
    };
    (0..nodes).flat_map(on_node).collect()
}

/// The first vector's product with a panel of rows from `first` on, by every entry. Sites are in the tree's order.
pub fn by_every_entry(covariance: &Covariance, sites: &Sites, first: usize, x: &[f64]) -> [f64; PANEL] {
    let (mut sums, mut panel) = ([CompensatedSum::default(); PANEL], [[0.0; PANEL]; 32]);
    for (start, x) in (0..).step_by(panel.len()).zip(x.chunks(panel.len())) {
        let panel = &mut panel[..x.len()];
        covariance.panels(sites, first..sites.len().min(first + PANEL), start..start + x.len())(0, panel);
        let add = |sums: [f64; PANEL], (column, x): (&[f64; PANEL], &f64)| {
            std::array::from_fn(|r| sums[r] + column[r] * x)
        };
        let part = panel.iter().zip(x).fold([0.0; PANEL], add);
        sums = std::array::from_fn(|r| sums[r].plus(part[r]));
    }
    sums.map(CompensatedSum::value)
}

/// The sites in the order of the vectors.
pub fn in_order(sites: &Sites, tree: &Tree) -> Sites {
    sites.select(&(0..tree.regions()).flat_map(|region| tree.rows(region)).copied().collect::<Vec<_>>())
}
