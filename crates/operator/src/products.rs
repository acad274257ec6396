//! How the pairs of spans are cut into tasks, for a pass over every entry of the matrix.

use geometry::SIBLINGS;
use graph::Class;
use graph::class::{Inputs, inputs};
use itertools::iproduct;
use ptg::Home;

use super::spans::Spans;

/// The cells along a side of what is generated at once. It stays in the second-level cache.
pub(super) const SIDE: usize = 2 * SIBLINGS;
/// A product generates at most about this many entries, which takes a second or two.
const PRODUCT_ENTRIES: f64 = 6e8;
/// With fewer products than this, a node with many workers could not keep them busy.
const FEWEST_PRODUCTS: usize = 64;

/// How the pairs of spans are cut into products and dealt over a gang.
#[derive(Clone, Copy, Debug)]
pub struct Products {
    pub(super) spans: Spans,
    /// The pairs are cut into this many products each way.
    pub side: usize,
}

impl Products {
    /// Cuts the matrix over these spans into products.
    pub fn new(spans: Spans) -> Self {
        let products = ((spans.sites as f64).powi(2) / 2.0 / PRODUCT_ENTRIES).max(FEWEST_PRODUCTS as f64);
        Self { spans, side: (products.sqrt().ceil() as usize).min(spans.count()) }
    }

    /// The most sites on which one product has vectors.
    pub fn most_read(&self) -> usize {
        let spans = self.spans.count();
        (2 * spans.div_ceil(self.side)).min(spans) * self.spans.size
    }

    pub(super) fn all(&self) -> impl Iterator<Item = [usize; 2]> + Send + use<> {
        iproduct!(0..self.side, 0..self.side).map(Into::into)
    }

    /// The pairs of spans of a product. Of `(i, j)` and `(j, i)` just one is in any: each span takes the half
    /// that follow it round a ring, so that every product has about as many.
    pub(super) fn pairs(&self, [row, column]: [usize; 2]) -> impl Iterator<Item = [usize; 2]> + use<> {
        let spans = self.spans.count();
        let all = iproduct!((row..spans).step_by(self.side), (column..spans).step_by(self.side));
        all.map(Into::into).filter(move |&[i, j]: &[usize; 2]| {
            let twice_ahead = 2 * ((j + spans - i) % spans);
            twice_ahead < spans || (twice_ahead == spans && i < j)
        })
    }

    /// A node has a run of products, most of which share their row's spans.
    pub(super) fn home(&self, [row, column]: [usize; 2]) -> Home {
        let nth = row * self.side + column;
        Home { node: nth * self.spans.nodes / self.side.pow(2), strand: nth }
    }

    /// The vectors on the spans of a product's pair, if it has so many.
    pub(super) fn inputs(&self, at: [usize; 2], nth: usize) -> Inputs {
        inputs(self.pairs(at).nth(nth).into_iter().flatten().map(|span| Class::Probes.at([span])))
    }

    /// The products that can give anything to a span.
    pub(super) fn in_share(&self, span: usize) -> impl Iterator<Item = [usize; 2]> {
        let line = span % self.side;
        self.all().filter(move |at| at.contains(&line))
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn every_pair_of_spans_is_taken_once() {
        for (sites, nodes) in iproduct!([64, 704, 5_056, 33_024, 210_944], [1, 3, 21, 300]) {
            let spans = Spans::new(sites, 512, nodes);
            let products = Products::new(spans);
            let pairs = products.all().flat_map(|at| products.pairs(at)).map(|[i, j]| (i.max(j), i.min(j)));
            assert!(pairs.sorted().eq((0..spans.count()).flat_map(|i| (0..=i).map(move |j| (i, j)))));
        }
    }
}
