//! Drawn layouts, and whole products in one thread.

use std::collections::HashMap;
use std::f64::consts::TAU;
use std::sync::Arc;

use covariance::Covariance;
use farfield::{Contents, Errors, Operator, Package, Packing, Tree, Vectors, Watched};
use geometry::{Hierarchy, Sites};
use rand::Rng;
use tile::{CompensatedSum, Doubles, PANEL};

/// What [`layout`] can draw.
pub const LAYOUTS: [&str; 11] = [
    "uniform", "cities", "roads", "raster", "stations", "offset", "globe", "pole", "slab", "cube", "pacific",
];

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
            "pacific" => [(140.0 + 80.0 * x + 180.0) % 360.0 - 180.0, 50.0 * y - 20.0, 0.0],
            "slab" => [x, y, 0.003 * z],
            "cube" => [x, y, z],
            _ => [x, y, 0.0],
        }
    });
    match name {
        "globe" | "pole" | "pacific" => Sites::from_lon_lat(points.map(|[lon, lat, _]| [lon, lat])),
        _ => Sites::from_points(points),
    }
}

/// May spoil numbers on the way.
type Watch<'a> = &'a dyn Fn(Watched, &mut [f64]);

/// One node's view of the vectors.
struct OnNode<'a> {
    tree: &'a Tree,
    x: &'a [f64],
    width: usize,
    watch: Watch<'a>,
    /// By part.
    packages: Vec<&'a (Contents, Doubles)>,
}

impl Vectors for OnNode<'_> {
    fn package(&self, part: usize) -> Package<'_> {
        Package { contents: &self.packages[part].0, numbers: &self.packages[part].1 }
    }

    fn watch(&self, watched: Watched, numbers: &mut [f64]) {
        (self.watch)(watched, numbers);
    }

    fn gather(&self, region: usize, sites: &[u32], rows: &mut [f64]) {
        for (&site, row) in sites.iter().zip(rows.chunks_mut(self.width)) {
            row.copy_from_slice(
                &self.x[(self.tree.run(region).start + site as usize) * self.width..][..self.width],
            );
        }
    }
}

/// The tree of these sites, which are first put in the multiscale method's order. Returns them in that order too.
pub fn tree_of(sites: &Sites, regions: usize) -> (Arc<Sites>, Arc<Tree>) {
    let size = sites.len().div_ceil(regions);
    let sites =
        Arc::new(sites.select(&Hierarchy::new(sites, 1 + size.ilog2().saturating_sub(4) as usize / 2).rows));
    (sites.clone(), Arc::new(Tree::new(sites.clone(), farfield::Outline::new(&sites, sites.len(), size))))
}

/// The product with `x`, which has a row for each site, as a gang of some `nodes` would take it. Returns the errors of
/// each region too.
pub fn multiply(tree: &Tree, operator: &Operator, x: &[f64], nodes: usize) -> (Vec<f64>, Vec<Errors>) {
    multiply_watched((tree, operator), x, nodes, &|_, _| ())
}

/// The same, and `watch` may spoil numbers on the way.
pub fn multiply_watched(
    (tree, operator): (&Tree, &Operator),
    x: &[f64],
    nodes: usize,
    watch: Watch,
) -> (Vec<f64>, Vec<Errors>) {
    let mut y = vec![0.0; x.len()];
    let errors = by_region((tree, operator), x, nodes, watch, |region, vectors, distant| {
        let product = operator.multiply(region, vectors, &|union| &distant[union - tree.regions()])?;
        let width = product.y.len() / tree.run(region).len();
        for (&site, row) in tree.rows(region).iter().zip(product.y.chunks(width)) {
            y[(tree.run(region).start + site as usize) * width..][..width].copy_from_slice(row);
        }
        Some(product.errors)
    });
    (y, errors)
}

/// Takes all steps but the last, for which `finish` is given each region, its vectors, and what is distant from each union.
pub fn by_region<T>(
    (tree, operator): (&Tree, &Operator),
    x: &[f64],
    nodes: usize,
    watch: Watch,
    mut finish: impl FnMut(usize, &dyn Vectors, &[Doubles]) -> Option<T>,
) -> Vec<T> {
    let n = tree.run(tree.parts() - 1).len();
    let (width, home) = (x.len() / n, |part: usize| tree.run(part).start * nodes / n);
    let joined = |Packing { contents, numbers }| {
        (contents, Doubles::copy_of(&numbers.iter().map(|part| &part[..]).collect::<Vec<_>>().concat()))
    };
    let (mut own, mut exports, nothing) = (Vec::new(), HashMap::new(), Default::default());
    fn seen<'a, T>(own: &'a [T], exports: &'a HashMap<[usize; 2], T>, node: usize) -> Vec<&'a T> {
        own.iter().enumerate().map(|(part, own)| exports.get(&[part, node]).unwrap_or(own)).collect()
    }
    for part in 0..tree.parts() {
        let packages = seen(&own, &exports, home(part));
        own.push(joined(operator.prepare(part, &OnNode { tree, x, width, watch, packages })));
        let on_owner = OnNode { tree, x, width, watch, packages: own.iter().collect() };
        for node in (0..nodes).filter(|&node| node != home(part)) {
            let is_reader = |reader| home(reader) == node;
            let export =
                operator.readers(part).any(is_reader).then(|| operator.export(part, &on_owner, is_reader));
            exports.insert([part, node], export.map_or_else(|| Clone::clone(&nothing), joined));
        }
    }
    let on_home = |part| OnNode { tree, x, width, watch, packages: seen(&own, &exports, home(part)) };
    let unions = tree.regions()..tree.parts();
    let distant: Vec<_> = unions.map(|union| operator.distant(union, &on_home(union))).collect();
    (0..tree.regions())
        .map(|region| finish(region, &on_home(region), &distant).expect("the pairs cover the matrix"))
        .collect()
}

/// The first vector's product with a panel of rows from `first` on, by every entry.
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
