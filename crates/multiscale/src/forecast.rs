//! What the multiscale method is expected to cost.

use geometry::SIBLINGS;
use graph::WORKSPACE_BYTES;
use method::Difficulty;
use operator::ProductCost;
use problem::request::Product;
use tiled::Machine;
use tiled::forecast::{Cost, USUAL_LEGS, sweep_flops};

use super::difficulty::POWER;
use super::matrix::Matrix;
use super::shape::Shape;

/// The regressions of a level take as long as this many flops for each of its variables.
const REGRESSING: f64 = 2.9e6;
/// Above the finest level, making and auditing their covariances takes as long as this many more.
const EXPANDING: f64 = 2.0e6;
/// All the arithmetic takes this many times as long if the sites are not in a plane.
const IN_SPACE: f64 = 1.2;
/// The same in a solid in time, where most of a regression's time goes on candidates.
const IN_TIME: f64 = 2.4;
/// The entries within a few dozen ranges of a site take this many flops there, for the near pairs and the product, if the dataset has
/// the second number of sites. That goes with the root of the sites, until with the third number its edges cease to matter.
const WITHIN_REACH: [f64; 3] = [11e6, 200e3, 800e3];
/// Each derivative that is generated adds this share to the time.
const DERIVING: f64 = 0.5;
/// A node's *halo* is what it reads round its own sites. For one with `m` sites, that is as much as this many times the
/// root of `m` more sites would be.
const HALO: f64 = 200.0;
/// Every node is allowed the halo of this many sites, if the dataset has so many. A larger halo is charged with the sites.
const LARGE_SHARE: f64 = 1e6;
/// The near pairs that a node is sent, for each site of its halo.
const BAND_BYTES: f64 = 300.0;
/// A site of the halo costs this share of the regressions of one of the node's own.
const HALO_WORK: f64 = 0.2;
/// A pass over the matrix waits for its slowest node, which is slower by this share for each doubling of the gang.
const STRAGGLING: f64 = 0.03;
/// The regressions wait for their dearest patches too, by this share times the square of the doublings.
const UNEVENNESS: f64 = 0.05;
/// Between the stages the gang waits as long as these bytes would take, for each doubling.
const WAITING_BYTES: f64 = 0.64e6;
/// The columns of the inverse factor, for each site, when they are a little longer than usual.
const FACTOR_BYTES: f64 = 900.0;
/// Copies of the vectors that are made with the regressions: the probes, and their products by patch, with the halos.
const EARLY_COPIES: f64 = 3.0;
/// Those that are made once the near pairs are freed, besides the product's: by span, and as residuals.
const LATE_COPIES: f64 = 2.0;
/// A lone node frees the products by patch, and each span's product as its residuals are made. So it has only these.
const LONE_COPIES: f64 = 1.5;
/// Its products were measured to take this much more for each site, without derivatives and with them, since the pilot asks
/// for more probes and the derivatives' packages come on top. See `journal/bugs/lone-node-outgrows-its-plan.md`.
const LONE_EXCESS_BYTES: [f64; 2] = [400.0, 800.0];
/// The excess of so many sites fits in what a node sets aside for other purposes.
const SITES_WITH_SLACK: f64 = 800e3;
/// The share of the factor and of its copies that it has while the upper levels need their near pairs.
const UPPER_SHARE: f64 = 1.0 / 3.0;
/// Those pairs: a full window of the first level, with its tables.
const MOST_LONE_PAIRS: f64 = 565e6;
/// What the far field keeps for a derivative, for each site.
const DERIVATIVE_BYTES: f64 = 400.0;
/// What the stages' notes take, for each other node.
const NOTE_SECONDS: f64 = 0.003;
/// In a wide gang the busiest node has far more than its share, and hears from ever more others. So each node beyond the
/// [`UNCROWDED`] delays the gang as long as these bytes would take. `bench/refit.py` fits it.
const CROWDING_BYTES: f64 = 2.0e6;
const UNCROWDED: f64 = 16.0;
/// That is for so many sites. The delay falls in proportion for fewer, which are less work, and for more, which even out.
const CROWDED_SITES: f64 = 800e3;
/// The rotations and the moments of the basis, and the audit's tables, for each site. A node has those of its own sites and
/// round them.
const BASIS_BYTES: f64 = 1_100.0;
/// The part of that which is for the halo, with what is kept for the neighbours.
const HALO_BASIS_BYTES: f64 = 300.0;
/// What a worker uses of its workspace while it multiplies.
const MULTIPLYING_BYTES: u64 = 20 << 20;
/// The vectors that a node keeps for its neighbours, for each site of its halo, in copies.
const HALO_COPIES: f64 = 1.3;
/// What a node takes besides if the sites fill a solid, as measured at 12,000 sites (`journal/bugs/plan-and-cluster-disagree.md`).
const CLOUD_BYTES: f64 = 200e6;
/// Fewer sites than these take less, in proportion.
const CLOUD_SITES: f64 = 6e3;
/// What a solid in time takes besides for each site: its near pairs, and the values that wait in the product.
const IN_TIME_BYTES: f64 = 6e3;
/// A node's halo there is dozens of ranges wide. It takes so many bytes for each of up to so many sites.
const IN_TIME_HALO: [f64; 2] = [1.5e3, 600e3];

/// With more sites than this, a gradient or a map is priced by its own phase, in which a node has freed much. With fewer it is added to
/// the regressions' peak, which leaves room for a denser factor. See `journal/decisions/hundred-million.md`.
const MOST_PRICED_AT_ONCE: usize = 1 << 21;
/// The copies of the vectors that a node has during a map: by span, as the product, as residuals, and for its neighbours.
const MAP_COPIES: f64 = 4.0;

/// With this many `vectors`, if the factor is `denser` times as dense as usual.
pub(super) fn cost(
    shape: &Shape,
    machine: Machine,
    vectors: usize,
    denser: f64,
    difficulty: Difficulty,
    asked: Option<Product>,
) -> Cost {
    let product = ProductCost::new(shape.spans, machine.threads, vectors, asked);
    let (n, copy, coarse) = (shape.n as f64, vector_bytes(shape, vectors), &shape.tiling);
    let (late, [pairs, own_pairs]) =
        ((LATE_COPIES + product.kept) * copy, Matrix::bytes(shape, 1..=shape.levels));
    let shared = FACTOR_BYTES * difficulty.sizes[0] * n
        + EARLY_COPIES * copy
        + late.max(pairs)
        + 16.0 * coarse.entries();
    // By every entry a wider gang has more products, and a copy on each node more than allows for them.
    let reached = if asked == Some(Product::EveryEntry) {
        1.0
    } else {
        HALO_COPIES * HALO * n.min(LARGE_SHARE).sqrt() / n
    };
    // Beyond that share a root is below its tangent.
    let shared = shared + copy * HALO / LARGE_SHARE.sqrt() * (1.0 - LARGE_SHARE / n).max(0.0);
    let [in_time, its_halo] = [IN_TIME_BYTES * n, IN_TIME_HALO[0] * n.min(IN_TIME_HALO[1])]
        .map(|bytes| bytes * f64::from(difficulty.is_in_time));
    Cost {
        seconds: coarse.seconds(machine, sweep_flops(vectors), USUAL_LEGS)
            + seconds(shape, machine, vectors, difficulty, &product),
        bytes_moved: coarse.bytes_moved() + bytes_moved(shape, vectors, &product),
        bytes: shared * denser + BASIS_BYTES * n + in_time,
        bytes_per_node: copy * reached.min(1.0)
            + its_halo
            + own_pairs
            + workspace_bytes(n)
            + if difficulty.is_cloud { CLOUD_BYTES * (n / CLOUD_SITES).min(1.0) } else { 0.0 },
    }
}

/// With this many derivatives to generate. Each adds about a third to the traffic. They are taken in turn, so
/// the near pairs of about one are there beside the vectors.
pub(super) fn with_gradient(cost: Cost, shape: &Shape, vectors: usize, generated: usize) -> Cost {
    let (of_derivatives, own_pairs) =
        (of_derivatives(shape, vectors, generated), Matrix::bytes(shape, 2..=shape.levels)[1]);
    let generated = generated as f64;
    Cost {
        seconds: cost.seconds * (1.0 + generated * DERIVING),
        bytes_moved: cost.bytes_moved * (1.0 + generated / 3.0) + 2.0 * shape.tiling.bytes_moved(),
        bytes: cost.bytes + 8.0 * shape.tiling.entries() + of_derivatives,
        bytes_per_node: cost.bytes_per_node + generated / 3.0 * own_pairs,
    }
}

/// What so many `generated` derivatives add to a gang's memory.
fn of_derivatives(shape: &Shape, vectors: usize, generated: usize) -> f64 {
    let pairs = if generated > 0 { Matrix::bytes(shape, 2..=shape.levels)[0] } else { 0.0 };
    let late = LATE_COPIES + ProductCost::new(shape.spans, 1, vectors, None).kept;
    (pairs + generated as f64 * DERIVATIVE_BYTES * shape.n as f64 - freed(shape, vectors, 1.0 + late))
        .max(0.0)
}

/// Over the gang, and on each node: its pairs, and most of its workspace.
pub(super) fn freed_for_map(shape: &Shape, vectors: usize) -> [f64; 2] {
    let on_each = Matrix::bytes(shape, 1..=shape.levels)[1] + (WORKSPACE_BYTES - MULTIPLYING_BYTES) as f64;
    [freed(shape, vectors, MAP_COPIES), if shape.n > MOST_PRICED_AT_ONCE { on_each } else { 0.0 }]
}

/// How much less than at the regressions' peak a gang is taken to hold, once it has no pairs and so many `copies` of the vectors.
fn freed(shape: &Shape, vectors: usize, copies: f64) -> f64 {
    let more = (copies - EARLY_COPIES) * vector_bytes(shape, vectors);
    if shape.n > MOST_PRICED_AT_ONCE {
        (Matrix::bytes(shape, 1..=shape.levels)[0] - more).max(0.0)
    } else {
        0.0
    }
}

/// How much less memory a lone node needs than a gang's cost says. It has no halo, keeps no tile for a repair, takes the
/// derivatives wholly in turn, and has only a window of the near pairs at a time. That window is empty by the time of
/// the product, whose vectors can then have most of the workspaces of the further `threads`.
pub(super) fn spared_alone(shape: &Shape, vectors: usize, generated: usize, threads: usize) -> f64 {
    let (copy, [pairs, own_pairs]) = (vector_bytes(shape, vectors), Matrix::bytes(shape, 1..=shape.levels));
    let (n, kept) = (shape.n as f64, ProductCost::new(shape.spans, 1, vectors, None).kept);
    let (factor, workspace) = (FACTOR_BYTES * n, workspace_bytes(n));
    let of_derivatives = of_derivatives(shape, vectors, generated);
    let in_a_gang = factor + EARLY_COPIES * copy + ((LATE_COPIES + kept) * copy).max(pairs);
    let regressing = UPPER_SHARE * (factor + LONE_COPIES * copy) + pairs.min(MOST_LONE_PAIRS) + workspace;
    let excess = LONE_EXCESS_BYTES[usize::from(generated > 0)] * (n - SITES_WITH_SLACK).max(0.0);
    let multiplying = factor + (LONE_COPIES + kept) * copy + excess;
    // A node that holds this much has about so many further workspaces.
    let further =
        (threads as f64 - 1.0).min((regressing + BASIS_BYTES * n) / 2.0 / WORKSPACE_BYTES as f64 + 1.0);
    let alone = regressing.max(multiplying - further * (WORKSPACE_BYTES - MULTIPLYING_BYTES) as f64);
    (in_a_gang + workspace + own_pairs + of_derivatives + HALO_BASIS_BYTES * n - alone).max(0.0)
}

/// Of the first worker. The node has set aside those of any others.
fn workspace_bytes(n: f64) -> f64 {
    (WORKSPACE_BYTES as f64).min(40e3 * n)
}

/// One copy of the vectors on all sites.
fn vector_bytes(shape: &Shape, vectors: usize) -> f64 {
    (shape.padded() * vectors.next_multiple_of(tile::STRIP) * 8) as f64
}

/// The sites in all the nodes' halos, for each site.
fn halos(shape: &Shape) -> f64 {
    let (share, others) = (shape.n as f64 / shape.nodes as f64, shape.nodes as f64 - 1.0);
    (HALO / share.sqrt() * others / shape.nodes as f64).min(others)
}

/// Besides what the product sends, the probes and the residuals cross the halos, and so do near pairs.
fn bytes_moved(shape: &Shape, vectors: usize, product: &ProductCost) -> f64 {
    let (copy, elsewhere) = (vector_bytes(shape, vectors), 1.0 - 1.0 / shape.nodes as f64);
    halos(shape) * (copy + BAND_BYTES * shape.n as f64) + elsewhere * product.sent * copy
}

/// Besides the factor of the coarse matrix.
fn seconds(
    shape: &Shape,
    machine: Machine,
    vectors: usize,
    Difficulty { sizes, is_in_space, is_in_time, .. }: Difficulty,
    product: &ProductCost,
) -> f64 {
    let (Machine { threads, flops, network }, nodes) = (machine, shape.nodes as f64);
    let (n, workers) = (shape.n as f64, shape.nodes * threads);
    let regressing = |level: usize| {
        let (sites, patches) = (SIBLINGS.pow(level as u32) as f64, shape.patches_in(level));
        let size = sizes[level];
        let variables = n / sites / patches as f64;
        let expanding = if level > 0 { EXPANDING } else { 0.0 };
        patches.div_ceil(workers) as f64 * variables * (REGRESSING * size.powf(POWER) + expanding)
    };
    let (regressions, doublings) = ((0..shape.levels).map(regressing).sum::<f64>(), nodes.log2());
    let [entries, usual, most] = WITHIN_REACH;
    let entries = if is_in_time { entries * (n.min(most) / usual).sqrt() * n / workers as f64 } else { 0.0 };
    let dearer = if is_in_time {
        IN_TIME
    } else if is_in_space {
        IN_SPACE
    } else {
        1.0
    };
    (regressions * (1.0 + HALO_WORK * halos(shape)) * (1.0 + UNEVENNESS * doublings * doublings)
        + (product.flops + entries) * (1.0 + STRAGGLING * doublings))
        * dearer
        / flops
        + (bytes_moved(shape, vectors, product) / nodes + WAITING_BYTES * doublings) / network
        + NOTE_SECONDS * (nodes - 1.0)
        + CROWDING_BYTES * (nodes - UNCROWDED).max(0.0) * (CROWDED_SITES / n).min(n / CROWDED_SITES) / network
}
