//! The three passes over some pairs: up to the moments, across the pairs, and down to the sites.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use tile::{Doubles, PANEL};

use super::block::{Multiplier, Vectors};
use super::expansion::{Expansion, Way};
use super::plan::{Pair, Side};
use super::{Contribution, Operator, Watch, Watched, add};
use crate::{Orders, Points};

/// What the passes start from and end at.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ground {
    /// Vectors on the sites.
    Sites,
    /// The moments of whole regions.
    Regions,
}

/// The part `inner` of the cluster `outer` goes into the latter's moments in one step.
struct Link {
    outer: usize,
    inner: usize,
}

/// Vectors at the nodes or the sites of a cluster, from the first pair that needs them to the last.
struct Grid {
    /// None for sites.
    nodes: Option<Points>,
    weights: Doubles,
    /// Of each vector.
    one_norms: Vec<f64>,
    values: Doubles,
}

/// One run of the passes.
pub(super) struct Passes<'a> {
    operator: &'a Operator,
    ground: Ground,
    width: usize,
    /// By region: the vectors on its sites, or its moments.
    inputs: &'a dyn Fn(usize) -> &'a [f64],
    outputs: &'a mut BTreeMap<usize, Contribution>,
    /// For each interpolated cluster, its moments and its coefficients.
    expansions: FxHashMap<usize, [Expansion; 2]>,
    /// Inner before outer.
    links: Vec<Link>,
}

impl<'a> Passes<'a> {
    pub fn new(
        operator: &'a Operator,
        (ground, width): (Ground, usize),
        inputs: &'a dyn Fn(usize) -> &'a [f64],
        outputs: &'a mut BTreeMap<usize, Contribution>,
    ) -> Self {
        Self { operator, ground, width, inputs, outputs, expansions: FxHashMap::default(), links: Vec::new() }
    }

    /// Adds the products of these pairs, of which none is dropped, to the outputs. Returns
    /// [their weights](super::Errors::weights).
    pub fn run(mut self, pairs: &[Pair], watch: Watch) -> Vec<f64> {
        self.link(pairs);
        let links = std::mem::take(&mut self.links);
        links.iter().for_each(|link| self.up(link));
        let (mut uses, mut grids) = (FxHashMap::<Side, usize>::default(), FxHashMap::default());
        pairs.iter().flat_map(|pair| pair.sides).for_each(|side| *uses.entry(side).or_default() += 1);
        let (mut multiplier, mut weights) = (Multiplier::new(self.width), vec![0.0; self.width]);
        for &Pair { sides, .. } in pairs {
            let mut both = sides.map(|side| grids.remove(&side).unwrap_or_else(|| self.grid(side, watch)));
            self.across(sides, &mut both, &mut multiplier, watch);
            // `2 |a| |b|` is at most `r |a|^2 + |b|^2 / r`, for any `r`.
            let ratio = both[1].weights.len() as f64 / both[0].weights.len() as f64;
            let share = if sides[0] == sides[1] { 0.5 } else { 1.0 };
            for (sum, (a, b)) in weights.iter_mut().zip(both[0].one_norms.iter().zip(&both[1].one_norms)) {
                *sum += share * (ratio * a * a + b * b / ratio);
            }
            for (side, grid) in sides.into_iter().zip(both) {
                let left = uses.get_mut(&side).expect("every side was counted");
                *left -= 1;
                // A block on the diagonal has two grids for one side.
                match *left > 0 && sides[0] != sides[1] {
                    true => drop(grids.insert(side, grid)),
                    false => self.close(side, grid, watch),
                }
            }
        }
        links.iter().rev().for_each(|link| self.down(link));
        weights
    }

    /// Gives each interpolated cluster the orders that it and those round it need, and finds the links.
    fn link(&mut self, pairs: &[Pair]) {
        let (tree, needs) = (&self.operator.tree, needs(pairs));
        let mut above = FxHashSet::default();
        for &cluster in needs.keys() {
            let mut ancestors =
                std::iter::successors(Some(cluster), |&cluster| tree.clusters[cluster].parent).skip(1);
            let _ = ancestors.all(|ancestor| above.insert(ancestor));
        }
        self.descend(1, None, (&needs, &above));
    }

    fn descend(
        &mut self,
        index: usize,
        outer: Option<(usize, Orders)>,
        marks @ (needs, above): (&FxHashMap<usize, Orders>, &FxHashSet<usize>),
    ) {
        let cluster = &self.operator.tree.clusters[index];
        let own = needs.get(&index).map(|&need| (index, outer.map_or(need, |outer| largest(need, outer.1))));
        if let Some((_, orders)) = own {
            self.expansions.insert(index, [(); 2].map(|()| Expansion::zeros(orders, self.width)));
        }
        let nearest = own.or(outer);
        if above.contains(&index) || nearest.is_some() && cluster.regions.len() > 1 {
            cluster.children.into_iter().flatten().for_each(|child| self.descend(child, nearest, marks));
        } else if let Some((outer, _)) = nearest {
            self.links.push(Link { outer, inner: index });
            if own.is_none() {
                return;
            }
        }
        if let (Some(_), Some((outer, _))) = (own, outer) {
            self.links.push(Link { outer, inner: index });
        }
    }

    fn up(&mut self, &Link { outer, inner }: &Link) {
        let (tree, orders) = (&self.operator.tree, self.expansions[&outer][0].orders);
        let (frame, part) = (&tree.clusters[outer].frame, &tree.clusters[inner]);
        let moments = match (self.expansions.get(&inner).filter(|_| inner != outer), self.ground) {
            (Some([moments, _]), _) => moments.truncated(orders),
            (None, Ground::Regions) => {
                let region = part.regions.start;
                let numbers = Doubles::copy_of((self.inputs)(region));
                Expansion { orders: self.operator.orders(region), width: self.width, numbers }
                    .truncated(orders)
            }
            (None, Ground::Sites) => {
                let x = self.input(inner);
                return self.expansion(outer, Way::Up).add_sites(frame, tree.sites(), part.sites.clone(), x);
            }
        };
        let moments =
            if inner == outer { moments } else { moments.across_frames(frame, &part.frame, Way::Up) };
        self.expansion(outer, Way::Up).add(&moments);
    }

    fn down(&mut self, &Link { outer, inner }: &Link) {
        let (tree, [_, coefficients]) = (&self.operator.tree, &self.expansions[&outer]);
        let (frame, part) = (&tree.clusters[outer].frame, &tree.clusters[inner]);
        let (is_expanded, region) =
            (inner != outer && self.expansions.contains_key(&inner), part.regions.start);
        let output = |outputs, rows| rows_of(outputs, region, rows, self.width);
        if !is_expanded && self.ground == Ground::Sites {
            let y = output(self.outputs, tree.within_region(inner));
            return coefficients.evaluate(frame, tree.sites(), part.sites.clone(), y);
        }
        let copy = coefficients.truncated(coefficients.orders);
        let moved = if inner == outer { copy } else { copy.across_frames(frame, &part.frame, Way::Down) };
        if is_expanded {
            return self.expansion(inner, Way::Down).add(&moved);
        }
        let padded = moved.truncated(self.operator.orders(region));
        add(output(self.outputs, self.operator.polynomial_rows(region)), &padded.numbers);
    }

    fn grid(&self, (cluster, orders): Side, watch: Watch) -> Grid {
        let at_nodes = |orders| self.expansions[&cluster][0].truncated(orders).across_nodes(Way::Up).numbers;
        let (mut weights, mut one_norms) =
            (orders.map_or_else(|| Doubles::copy_of(self.input(cluster)), at_nodes), vec![0.0; self.width]);
        watch(Watched::Weights, &mut weights);
        tile::vectorized(
            #[inline(always)]
            || {
                for row in weights.chunks(self.width) {
                    one_norms.iter_mut().zip(row).for_each(|(norm, weight)| *norm += weight.abs());
                }
            },
        );
        let nodes = orders.map(|orders| self.operator.tree.clusters[cluster].frame.nodes(orders));
        Grid { nodes, values: Doubles::zeros(weights.len()), weights, one_norms }
    }

    fn across(&self, sides: [Side; 2], grids: &mut [Grid; 2], multiplier: &mut Multiplier, watch: Watch) {
        let (Operator { tree, covariance, .. }, [first, second]) = (self.operator, grids);
        // Rows are padded to whole panels, and columns are not.
        let [a, b] = [&first, &second].map(|grid| grid.weights.len() / self.width);
        let mut sides = [(first, sides[0].0), (second, sides[1].0)];
        if a.next_multiple_of(PANEL) * b > a * b.next_multiple_of(PANEL) {
            sides.reverse();
        }
        let [(rows, nodes_of_rows, row_sites), (columns, nodes_of_columns, column_sites)] =
            sides.map(|(Grid { nodes, weights, values, .. }, cluster)| {
                (Vectors { x: weights, y: values }, &*nodes, tree.clusters[cluster].sites.clone())
            });
        let is_diagonal = row_sites == column_sites;
        let mut multiply = |fill: &dyn Fn(usize, &mut [[f64; PANEL]]), vectors| {
            let watched = |index, panel: &mut [[f64; PANEL]]| {
                fill(index, panel);
                watch(Watched::Entries, panel.as_flattened_mut());
            };
            multiplier.multiply(watched, vectors, is_diagonal);
        };
        if nodes_of_rows.is_none() && nodes_of_columns.is_none() {
            return multiply(&covariance.panels(tree.sites(), row_sites, column_sites), [rows, columns]);
        }
        let sites = match (nodes_of_rows, nodes_of_columns) {
            (None, _) => Some(Points::of_sites(tree.sites(), row_sites)),
            (_, None) => Some(Points::of_sites(tree.sites(), column_sites)),
            _ => None,
        };
        let [of_rows, of_columns] = [nodes_of_rows, nodes_of_columns]
            .map(|nodes| nodes.as_ref().or(sites.as_ref()).expect("only one side is at its sites"));
        multiply(&of_rows.panels(of_columns, covariance), [rows, columns]);
    }

    fn close(&mut self, (cluster, orders): Side, mut grid: Grid, watch: Watch) {
        watch(Watched::Values, &mut grid.values);
        let (tree, width) = (&self.operator.tree, self.width);
        let Some(orders) = orders else {
            let region = tree.clusters[cluster].regions.start;
            return add(rows_of(self.outputs, region, tree.within_region(cluster), width), &grid.values);
        };
        let coefficients = Expansion { orders, width, numbers: grid.values }.across_nodes(Way::Down);
        self.expansion(cluster, Way::Down).add(&coefficients);
    }

    fn input(&self, cluster: usize) -> &'a [f64] {
        let (tree, width) = (&self.operator.tree, self.width);
        let rows = tree.within_region(cluster);
        &(self.inputs)(tree.clusters[cluster].regions.start)[rows.start * width..rows.end * width]
    }

    fn expansion(&mut self, cluster: usize, way: Way) -> &mut Expansion {
        &mut self.expansions.get_mut(&cluster).expect("it is interpolated")[way as usize]
    }
}

fn rows_of(
    outputs: &mut BTreeMap<usize, Contribution>,
    region: usize,
    rows: Range<usize>,
    width: usize,
) -> &mut [f64] {
    outputs.get_mut(&region).expect("every region that a pair reaches has an output").rows_mut(rows, width)
}

/// The largest orders at which each cluster is interpolated.
pub(super) fn needs<'a>(pairs: impl IntoIterator<Item = &'a Pair>) -> FxHashMap<usize, Orders> {
    let mut needs = FxHashMap::default();
    for (cluster, orders) in pairs.into_iter().flat_map(|pair| pair.sides) {
        if let Some(orders) = orders {
            needs.entry(cluster).and_modify(|most| *most = largest(*most, orders)).or_insert(orders);
        }
    }
    needs
}

pub(super) fn largest(a: Orders, b: Orders) -> Orders {
    [0, 1, 2].map(|axis| a[axis].max(b[axis]))
}
