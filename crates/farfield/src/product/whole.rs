//! A whole product on one node, for a caller that has the vectors on all the sites.

use std::sync::Mutex;

use geometry::in_parallel;
use tile::Doubles;

use super::{Contents, Errors, Operator, Package, Packing, Passing, Vectors, Watched};

/// Vectors with a row for each site, in the caller's order.
struct Whole<'a> {
    operator: &'a Operator,
    x: &'a [f64],
    rows: &'a [u32],
    packages: Vec<(Contents, Doubles)>,
    passing: Passing,
}

impl Whole<'_> {
    /// The entries of the site at this place of a region.
    fn row(&self, region: usize, place: u32) -> std::ops::Range<usize> {
        let (site, width) =
            (self.operator.tree.run(region).start + place as usize, self.x.len() / self.rows.len());
        self.rows[site] as usize * width..(self.rows[site] as usize + 1) * width
    }
}

impl Vectors for Whole<'_> {
    fn package(&self, part: usize) -> Package<'_> {
        Package { contents: &self.packages[part].0, numbers: &self.packages[part].1 }
    }

    fn gather(&self, region: usize, sites: &[u32], rows: &mut [f64]) {
        for (&site, row) in sites.iter().zip(rows.chunks_mut(self.operator.width)) {
            let given = &self.x[self.row(region, site)];
            row[..given.len()].copy_from_slice(given);
            row[given.len()..].fill(0.0);
        }
    }

    fn passing(&self) -> Option<&Passing> {
        Some(&self.passing)
    }

    fn watch(&self, _: Watched, _: &mut [f64]) {}
}

impl Operator {
    /// Writes its product with `x` to `y`. They may have fewer vectors than it was made for. `rows` has the row of each of
    /// the tree's sites. Nothing if the plan has been damaged.
    pub fn times(&self, rows: &[u32], x: &[f64], y: &mut [f64]) -> Option<Errors> {
        let (tree, mut whole) = (
            &*self.tree,
            Whole { operator: self, x, rows, packages: Vec::new(), passing: Passing::default() },
        );
        let package = |part: usize, whole: &Whole| {
            let Packing { contents, numbers } = self.prepare(part, whole);
            (contents, Doubles::copy_of(&Vec::from_iter(numbers.iter().map(|piece| &piece[..])).concat()))
        };
        whole.packages = in_parallel(0..tree.regions(), |region| package(region, &whole));
        (tree.regions()..tree.parts()).for_each(|union| whole.packages.push(package(union, &whole)));
        let distant = in_parallel(tree.regions()..tree.parts(), |union| self.distant(union, &whole));
        let (mut errors, y) = (Errors::default(), Mutex::new(y));
        let of_region = |region: usize| {
            geometry::checkpoint();
            let product = self.multiply(region, &whole, &|union| &distant[union - tree.regions()])?;
            let mut y = y.lock().expect("nothing panics while it is locked");
            for (&site, row) in tree.rows(region).iter().zip(product.y.chunks(self.width)) {
                let entries = whole.row(region, site);
                y[entries.clone()].copy_from_slice(&row[..entries.len()]);
            }
            Some(product.errors)
        };
        for more in in_parallel(0..tree.regions(), of_region) {
            errors.add(&more?);
        }
        Some(errors)
    }
}
