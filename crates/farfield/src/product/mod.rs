//! A covariance matrix times vectors, as an H²-matrix.
//!
//! The matrix is covered with pairs of clusters. Each side of a pair is taken at its sites or at its Chebyshev nodes,
//! with orders of its own, and a pair of negligible entries is dropped. The work is cut by region, in three steps:
//!
//! 1. [`Operator::moments`] sums a region's vectors against polynomials.
//! 2. [`Operator::contribute`] takes the pairs that were dealt to a region, and uses each both ways. It reads the
//!    sites of a few neighbours, and the moments of regions further off.
//! 3. [`Operator::finish`] adds up what a region was given.
//!
//! Vectors have a row for each site of a region, in the [tree's order](Tree::rows), and `width` numbers in a row.

mod block;
mod contribution;
mod expansion;
mod passes;
mod plan;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use covariance::Covariance;
use itertools::Itertools;
use tile::Doubles;

pub use self::contribution::{Contribution, Errors, Outline};
use self::expansion::Expansion;
use self::passes::{Ground, Passes};
use self::plan::{Pair, Planner};
use crate::{ErrorBound, Orders, Tree, lebesgue, rank};

/// Is shown numbers before they are used, so that a test can spoil them.
pub type Watch<'a> = &'a dyn Fn(Watched, &mut [f64]);

/// What a [`Watch`] is shown.
#[derive(Clone, Copy, Debug)]
pub enum Watched {
    /// A panel of entries, which is used both ways.
    Entries,
    /// The vectors at the nodes or the sites of a cluster.
    Weights,
    /// Their products there.
    Values,
}

/// A symmetric approximation of one covariance matrix, or of one of its derivatives.
pub struct Operator {
    tree: Arc<Tree>,
    covariance: Arc<Covariance>,
    bound: ErrorBound,
    tolerance: f64,
    regions: Vec<Dealt>,
}

/// What the plan says of one region.
#[derive(Clone, Default)]
struct Dealt {
    /// The regions whose blocks with this one it takes, from the sites.
    neighbours: Vec<usize>,
    /// The pairs of whole regions that it takes.
    far: Vec<Pair>,
    /// The regions whose moments those need.
    sources: Vec<usize>,
    /// Of its own moments, if any pair needs them.
    orders: Option<Orders>,
}

impl Operator {
    /// One in which no block's error has a Frobenius norm above the tolerance. Nothing if the covariance has no
    /// [`ErrorBound`].
    pub fn new(tree: Arc<Tree>, covariance: Arc<Covariance>, tolerance: f64) -> Option<Self> {
        let bound = ErrorBound::new(&covariance)?;
        let (mut far, mut near) = (Vec::new(), Vec::new());
        Planner { tree: &tree, bound: &bound, tolerance }.cover_with_regions([1, 1], &mut far, &mut near);
        let mut regions = vec![Dealt::default(); tree.regions()];
        for (cluster, need) in passes::needs(&far) {
            for dealt in &mut regions[tree.clusters[cluster].regions.clone()] {
                dealt.orders = Some(dealt.orders.map_or(need, |orders| passes::largest(orders, need)));
            }
        }
        // A block goes to whichever of its two regions has had fewer, the dearest blocks first.
        let gap = |&[a, b]: &[usize; 2]| tree.clusters[a].frame.gap(&tree.clusters[b].frame);
        near.sort_by(|a, b| gap(a).total_cmp(&gap(b)));
        for clusters in near {
            let [a, b] = clusters.map(|cluster| tree.clusters[cluster].regions.start);
            let [own, other] =
                if regions[a].neighbours.len() <= regions[b].neighbours.len() { [a, b] } else { [b, a] };
            regions[own].neighbours.push(other);
        }
        for pair in far {
            // One region takes all that a cluster is dealt, as it must read the moments of all that cluster's regions.
            let [a, b] = pair.sides.map(|side| &tree.clusters[side.0].regions);
            let [first, second] = [a, b].map(|own| own.start + (own.len() - 1) / 2);
            let dealt = if regions[first].far.len() <= regions[second].far.len() { first } else { second };
            regions[dealt].far.push(pair);
            regions[dealt].sources.extend(a.clone().chain(b.clone()).filter(|_| !pair.is_dropped));
        }
        for dealt in &mut regions {
            dealt.sources.sort_unstable();
            dealt.sources.dedup();
        }
        Some(Self { tree, covariance, bound, tolerance, regions })
    }

    /// About how many entries a product takes for each site, from a sample of them. By every entry it takes half
    /// the number of sites.
    pub fn entries_for_a_site(tree: &Tree, bound: &ErrorBound, tolerance: f64) -> f64 {
        const SAMPLES: usize = 7;
        let (planner, sites) = (Planner { tree, bound, tolerance }, tree.sites().len());
        let share = |sample| planner.share((2 * sample + 1) * sites / (2 * SAMPLES), [1, 1]);
        (0..SAMPLES).map(share).sum::<f64>() / SAMPLES as f64
    }

    /// The best width for this many vectors. The rest of a row is zero.
    pub fn width(vectors: usize) -> usize {
        if vectors <= block::FEW { vectors } else { vectors.next_multiple_of(8) }
    }

    /// The regions whose vectors a region reads to [contribute](Self::contribute). It is among them.
    pub fn neighbours(&self, region: usize) -> &[usize] {
        &self.regions[region].neighbours
    }

    /// The regions whose moments it reads.
    pub fn sources(&self, region: usize) -> &[usize] {
        &self.regions[region].sources
    }

    /// How many rows a region's moments have.
    pub fn rank(&self, region: usize) -> usize {
        self.regions[region].orders.map_or(0, rank)
    }

    /// All that distant regions need of a region's vectors.
    pub fn moments(&self, region: usize, x: &[f64], width: usize) -> Doubles {
        let Some(orders) = self.regions[region].orders else { return Doubles::default() };
        let (own, mut moments) = (self.tree.region(region), Expansion::zeros(orders, width));
        moments.add_sites(&own.frame, self.tree.sites(), own.sites.clone(), x);
        moments.numbers
    }

    /// What a region's pairs give to each region, from the vectors of its [neighbours](Self::neighbours) and the
    /// moments of its [sources](Self::sources).
    pub fn contribute<'a>(
        &self,
        region: usize,
        [vectors, moments]: [&dyn Fn(usize) -> &'a [f64]; 2],
        width: usize,
        watch: Watch,
    ) -> Vec<Contribution> {
        let (tree, dealt, mut near) = (&*self.tree, &self.regions[region], Vec::new());
        let planner = Planner { tree, bound: &self.bound, tolerance: self.tolerance };
        for other in &dealt.neighbours {
            planner.cover([region, *other].map(|region| tree.regions() + region), &mut near);
        }
        let mut rows = BTreeMap::<usize, Vec<Range<usize>>>::new();
        for (cluster, _) in near.iter().filter(|pair| !pair.is_dropped).flat_map(|pair| pair.sides) {
            rows.entry(tree.clusters[cluster].regions.start).or_default().push(tree.within_region(cluster));
        }
        dealt
            .sources
            .iter()
            .for_each(|&source| rows.entry(source).or_default().push(self.polynomial_rows(source)));
        let norms = self.norms(near.iter().chain(&dealt.far));
        let output = |(region, norms)| {
            let mut output = Contribution::zeros(region, rows.remove(&region).unwrap_or_default(), width);
            output.outline.errors.norms = norms;
            (region, output)
        };
        let mut outputs: BTreeMap<_, _> = norms.into_iter().map(output).collect();
        for Pair { sides: [(a, _), (b, _)], .. } in near.iter().chain(&dealt.far) {
            for [own, other] in [[a, b], [b, a]].into_iter().take(if a == b { 1 } else { 2 }) {
                let (own, columns) = (&tree.clusters[*own], tree.clusters[*other].sites.len() as u64);
                for (&region, output) in outputs.range_mut(own.regions.clone()) {
                    output.outline.entries += own.sites.len().min(tree.rows(region).len()) as u64 * columns;
                }
            }
        }
        let mut errors = self.frobenius(near.iter().chain(&dealt.far));
        for (ground, mut pairs, inputs) in
            [(Ground::Sites, near, vectors), (Ground::Regions, dealt.far.clone(), moments)]
        {
            pairs.retain(|pair| !pair.is_dropped);
            let weights =
                Passes::new(self, (ground, width), &|region| inputs(region), &mut outputs).run(&pairs, watch);
            errors.add(&Errors { weights, ..Errors::default() });
        }
        outputs.get_mut(&region).expect("a region takes its block with itself").outline.errors.add(&errors);
        outputs.into_values().collect()
    }

    /// The product on a region, from the contributions to it. Nothing unless they cover its rows of the matrix.
    pub fn finish(
        &self,
        region: usize,
        parts: &[(&Outline, &[f64])],
        width: usize,
    ) -> Option<(Doubles, Errors)> {
        let own = self.tree.region(region);
        let all = std::iter::once(0..self.polynomial_rows(region).end).collect();
        let mut sum = Contribution::zeros(region, all, width);
        parts.iter().for_each(|&part| sum.add(part, width));
        let (y, coefficients) = sum.numbers.split_at_mut(own.sites.len() * width);
        if let Some(orders) = self.regions[region].orders {
            let polynomial = Expansion { orders, width, numbers: Doubles::copy_of(coefficients) };
            polynomial.evaluate(&own.frame, self.tree.sites(), own.sites.clone(), y);
        }
        sum.numbers.truncate(own.sites.len() * width);
        let entries = own.sites.len() as u64 * self.tree.sites().len() as u64;
        (sum.outline.entries == entries).then_some((sum.numbers, sum.outline.errors))
    }

    fn orders(&self, region: usize) -> Orders {
        self.regions[region].orders.expect("a far pair has the region in it")
    }

    fn polynomial_rows(&self, region: usize) -> Range<usize> {
        let sites = self.tree.region(region).sites.len();
        sites..sites + self.rank(region)
    }

    fn entries(&self, pair: &Pair) -> f64 {
        pair.sides.iter().map(|side| self.tree.clusters[side.0].sites.len() as f64).product()
    }

    fn frobenius<'a>(&self, pairs: impl Iterator<Item = &'a Pair>) -> Errors {
        let mut errors = Errors::default();
        for pair in pairs {
            errors.squares += 2.0 * self.entries(pair) * pair.error * pair.error;
            if let Some(magnified) =
                pair.sides.iter().filter_map(|side| side.1).map(lebesgue).product1::<f64>()
            {
                errors.magnified += 2.0 * self.entries(pair) * magnified * magnified;
            }
        }
        errors
    }

    /// The [norms](Errors::norms) of these pairs, for every region that they reach.
    fn norms<'a>(&self, pairs: impl Iterator<Item = &'a Pair>) -> BTreeMap<usize, f64> {
        let mut own = rustc_hash::FxHashMap::<usize, f64>::default();
        for pair in pairs {
            let norm = pair.error * self.entries(pair).sqrt();
            pair.sides.iter().for_each(|side| *own.entry(side.0).or_default() += norm);
        }
        let (clusters, mut norms) = (&self.tree.clusters, BTreeMap::new());
        for &cluster in own.keys() {
            let path = std::iter::successors(Some(cluster), |&cluster| clusters[cluster].parent);
            let sum: f64 = path.filter_map(|cluster| own.get(&cluster)).sum();
            for region in clusters[cluster].regions.clone() {
                norms.entry(region).and_modify(|most| *most = sum.max(*most)).or_insert(sum);
            }
        }
        norms
    }
}

fn add(sums: &mut [f64], more: &[f64]) {
    tile::vectorized(
        #[inline(always)]
        || sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more),
    );
}
