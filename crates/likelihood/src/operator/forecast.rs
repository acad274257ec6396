//! What a product with the covariance matrix is expected to cost.

use tile::PANEL;

use super::far_field::FEWEST_SITES;
use super::{Products, Spans};
use crate::request::Product;

/// Generating an entry takes as long as this many flops.
const GENERATING: f64 = 63.0;
/// For each site, the far field generates about this many entries, and multiplies each vector by this many.
const FAR_FIELD_ENTRIES: [f64; 2] = [11_000.0, 3_500.0];
/// It keeps this many copies of the vectors, and sends this many, besides the moments of whole regions.
const FAR_FIELD_COPIES: [f64; 2] = [7.0, 4.0];
/// The rows of those moments.
const REGION_RANK: f64 = 330.0;

/// For sites in a plane or on the sphere. A solid cloud may take every entry after all.
pub(crate) struct ProductCost {
    /// Of the busiest worker.
    pub flops: f64,
    /// Copies of the vectors that are kept, over the whole gang.
    pub kept: f64,
    /// Copies of them that are sent.
    pub sent: f64,
}

impl ProductCost {
    /// On nodes with this many `threads`.
    pub fn new(spans: Spans, threads: usize, vectors: usize, asked: Option<Product>) -> Self {
        let (n, multiplying) = (spans.sites as f64, 3.0 * vectors.next_multiple_of(PANEL) as f64);
        if asked.map_or(spans.sites < FEWEST_SITES, |asked| asked == Product::EveryEntry) {
            let products = Products::new(spans);
            let workers = (products.grid.nodes() * threads).min(spans.count().pow(2));
            return Self {
                flops: n * n / 2.0 * (2.0 * GENERATING + multiplying) / workers as f64,
                kept: products.counts().iter().sum::<usize>() as f64,
                sent: 2.0 * products.grid.readers() as f64,
            };
        }
        let ([generated, multiplied], regions) = (FAR_FIELD_ENTRIES, spans.count());
        let busiest = regions.div_ceil(spans.nodes).div_ceil(threads) as f64 / regions as f64;
        let moments = REGION_RANK * (regions * spans.nodes.min(regions)) as f64 / n;
        let [kept, sent] = FAR_FIELD_COPIES.map(|copies| copies + moments);
        Self { flops: busiest * n * (GENERATING * generated + multiplying * multiplied), kept, sent }
    }
}
