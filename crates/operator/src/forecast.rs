//! What a product with the covariance matrix is expected to cost.

use problem::request::Product;
use tile::PANEL;

use super::far_field::FEWEST_SITES;
use super::{Products, Spans};

/// Generating an entry takes as long as this many flops.
const GENERATING: f64 = 63.0;
/// For each site, the far field takes as long as generating this many entries, and multiplying each vector by this many.
const FAR_FIELD_ENTRIES: [f64; 2] = [7_000.0, 2_600.0];
/// A node among many is sent this many rows of the vectors for each site along the side of its square of sites. The whole
/// globe and a layer take half as many again (`journal/decisions/far-field-bytes.md`).
const ROWS_ROUND_A_NODE: f64 = 275.0;
/// The packages and the tables that wait come to this many copies of the vectors, with large spans and with small ones. The product is one more, but a
/// lone node frees the packages as it makes that.
const PACKAGE_COPIES: [f64; 2] = [2.5, 3.3];

/// For sites in a plane or on the sphere. A solid cloud may take every entry after all.
pub struct ProductCost {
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
            let side = Products::new(spans).side;
            let (nodes, kept) = (spans.nodes as f64, 2.0 * side as f64);
            let workers = (spans.nodes * threads).min(side * side);
            return Self {
                flops: n * n / 2.0 * (2.0 * GENERATING + multiplying) / workers as f64,
                kept,
                // The vectors go out to the products, and the products come back.
                sent: (nodes.min(kept) + kept) * (nodes - 1.0) / nodes,
            };
        }
        let ([generated, multiplied], regions) = (FAR_FIELD_ENTRIES, spans.count());
        let busiest = regions.div_ceil(spans.nodes).div_ceil(threads) as f64 / regions as f64;
        // The sides at the edge of the domain have no neighbour.
        let across = (spans.nodes.min(regions) as f64).sqrt();
        let sent = ROWS_ROUND_A_NODE * (across - 1.0) / n.sqrt();
        // An export is kept by its owner and by its reader, whose tasks also pass on what they make of it.
        let kept = PACKAGE_COPIES[usize::from(spans.size <= farfield::MUCH_READ)]
            + f64::from(spans.nodes > 1)
            + 2.0 * sent
            + sent.min(1.0);
        Self { flops: busiest * n * (GENERATING * generated + multiplying * multiplied), kept, sent }
    }
}
