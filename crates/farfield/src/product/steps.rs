//! The four steps of a product, each for one part.

use itertools::Itertools;
use rustc_hash::FxHashMap;
use tile::Doubles;

use super::across::{Across, Weights};
use super::errors::Charges;
use super::expansion::{Expansion, Way};
use super::export::Exporter;
use super::moments::{Known, Made, Needs, Polynomials, Wanted, gather, largest, made_from, shared};
use super::plan::{Pair, Side};
use super::staircase::Staircase;
use super::translate::Translation;
use super::{Contents, Errors, MUCH_READ, Operator, Package, Packing, Product, Vectors, Watched, add};
use crate::tree::Id;

/// Unless it is [much read](MUCH_READ), each reader makes the moments of a cluster with at most this many sites, which saves the memory of two more copies of the vectors.
const REMADE: usize = 192;
/// The most bytes of tables, and of values, that wait for their second part, for each of a node's sites.
const HANDED_OVER: usize = 256;
/// The same for the values in space and time, where a site is in hundreds of blocks of entries.
const HANDED_OVER_IN_TIME: usize = 1_536;

/// A region's product by the pairs within it, and perhaps by those with other regions.
pub struct Begun {
    region: usize,
    /// Its vectors, and any of their moments that are still needed.
    own: Made,
    /// The pairs that are left.
    left: Vec<Pair>,
    y: Doubles,
    /// The polynomials that are yet to be added to `y`.
    by_cluster: FxHashMap<Id, Expansion>,
    wanted: Wanted,
    charges: FxHashMap<Id, Charges>,
}

impl Operator {
    pub(super) fn passing<'a>(&'a self, vectors: &'a dyn Vectors) -> &'a super::Passing {
        vectors.passing().unwrap_or(&self.passing)
    }

    /// A part's own package. A region's is made from its vectors, and a union's from the packages of its halves.
    pub fn prepare(&self, part: usize, vectors: &dyn Vectors) -> Packing {
        let (tree, whole) = (&*self.tree, Id::of_part(part));
        let (mut packing, mut kept) = (Packing::default(), Needs::new());
        if let Some(halves) = tree.halves(part) {
            let Some(degrees) = self.plan(part).degrees else { return Packing::default() };
            let mut moments = Expansion::zeros(degrees, self.space());
            for half in halves.map(Id::of_part) {
                let known = self.known(half.part(), [(half, Some(degrees))], vectors);
                let frames = [whole, half].map(|id| &tree[id].frame);
                moments.add_across(known.moments(half, degrees), frames, Way::Up);
            }
            self.narrowing.round_moments((degrees, &tree[whole]), &mut moments.numbers);
            packing.push((whole, degrees), moments.numbers, self.width);
            return packing;
        }
        self.tables.widen(HANDED_OVER * tree.run(part).len());
        let for_values = if tree.all_sites().are_timed() { HANDED_OVER_IN_TIME } else { HANDED_OVER };
        self.passing(vectors).values.widen(for_values * tree.run(part).len());
        self.passing(vectors).remade.widen(self.width * size_of::<f64>() * tree.run(part).len());
        let sides = self.sides(part, |_| true).collect_vec();
        // A half gets the degrees of the cluster round it, so that an export may send it in place of that.
        let read = Wanted::new(tree, sides.iter().map(|it| it.0));
        let mut left = vec![(whole, None)];
        while let Some((id, outer)) = left.pop() {
            let (Some(halves), degrees) = (made_from(tree, id), largest(outer, read.degrees(id))) else {
                continue;
            };
            kept.extend(degrees.map(|degrees| (id, degrees)));
            left.extend(halves.map(|half| (half, degrees)));
        }
        let is_kept = |id: Id| tree.run(part).len() <= MUCH_READ || tree[id].sites.len() > REMADE;
        for (&id, &degrees) in read.moments.iter().filter(|(id, _)| is_kept(**id)) {
            kept.entry(id).or_insert(degrees);
        }
        let degrees = largest(self.plan(part).degrees, read.degrees(whole));
        kept.extend(degrees.map(|degrees| (whole, degrees)));
        packing.contents.shared = shared(sides.into_iter().filter(|((id, _), _)| !kept.contains_key(id)));
        let nothing = Package { contents: &Contents::default(), numbers: &[] };
        self.with_moments(packing, &kept, (part, nothing), vectors)
    }

    /// What some of a part's [readers](Self::readers) need of its vectors.
    pub fn export(&self, part: usize, vectors: &dyn Vectors, is_reader: impl Fn(usize) -> bool) -> Packing {
        let (tree, own) = (&*self.tree, (part, vectors.package(part)));
        let parent = tree.above(part).next().filter(|&parent| is_reader(parent));
        let for_parent = parent.and_then(|it| Some(((Id::of_part(part), Some(self.plan(it).degrees?)), it)));
        let sides = self.sides(part, &is_reader).chain(for_parent).collect_vec();
        let wanted = Wanted::new(tree, sides.iter().map(|it| it.0));
        let (sites, moments) = Exporter::choose(tree, own, &wanted, &self.narrowing);
        let numbers = vec![self.narrowing.pack_sites(gather(self, (part, &sites), vectors))];
        let contents = Contents {
            is_export: true,
            sites,
            rows: numbers[0].len() / self.width,
            shared: shared(sides),
            ..Contents::default()
        };
        self.with_moments(Packing { contents, numbers }, &moments, own, vectors)
    }

    /// What its pairs give to a union, for each matrix: their charges to its [`Errors`], and then a polynomial.
    pub fn distant(&self, union: usize, vectors: &dyn Vectors) -> Doubles {
        let (whole, pairs) = (Id::of_part(union), self.pairs_to_multiply(union));
        let Some(degrees) = self.distant_degrees(union) else { return Doubles::default() };
        let (wanted, sources) =
            (Wanted::new(&self.tree, [(whole, Some(degrees))]), self.sources(union, &pairs, [], vectors));
        let of_kernel = |kernel: usize| {
            let (mut polynomials, mut charges) = (self.polynomials(&wanted), FxHashMap::default());
            self.multiply_pairs(
                (union, kernel),
                &pairs,
                (vectors, &sources),
                (&mut polynomials, &mut []),
                &mut charges,
            );
            [&charges[&whole].numbers()[..], &polynomials.at(whole).numbers].concat()
        };
        Doubles::copy_of(&(0..self.kernels.len()).map(of_kernel).concat())
    }

    /// How many numbers that is.
    pub fn distant_numbers(&self, union: usize) -> usize {
        let of_kernel = |degrees: Staircase| self.no_charges().numbers().len() + degrees.len() * self.width;
        self.kernels.len() * self.distant_degrees(union).map_or(0, of_kernel)
    }

    /// The product on a region, with what is [distant](Self::distant) from each union above it that has any.
    /// Nothing if the plan has been damaged.
    pub fn multiply<'a>(
        &self,
        region: usize,
        vectors: &dyn Vectors,
        distant: &dyn Fn(usize) -> &'a [f64],
    ) -> Option<Product> {
        self.complete(self.begin(region, vectors), vectors, distant)
    }

    /// The first part of [that](Self::multiply), which reads no other part.
    pub fn begin(&self, region: usize, vectors: &dyn Vectors) -> Begun {
        let (pairs, mut charges) = (self.pairs_to_multiply(region), FxHashMap::default());
        let is_own = |side: &Side| side.0.part() == region;
        let read = self.sides_read(region, &pairs).filter(is_own).chain([(Id::of_part(region), None)]);
        let (wanted, mut sources) = (self.written(region, &pairs), self.known_by_part(read, vectors));
        let (within, left): (Vec<_>, _) = pairs.into_iter().partition(|it| it.sides.iter().all(is_own));
        let (mut polynomials, mut y) =
            (self.polynomials(&wanted), Doubles::zeros(self.tree.run(region).len() * self.width));
        self.multiply_pairs(
            (region, 0),
            &within,
            (vectors, &sources),
            (&mut polynomials, &mut y),
            &mut charges,
        );
        let own = sources.remove(&region).expect("it reads its own sites").into_made();
        // The pairs with other parts read its moments only to weigh them.
        let own = if self.has_weights { own } else { own.without_moments() };
        Begun { region, own, left, y, by_cluster: polynomials.by_cluster, wanted, charges }
    }

    /// The second part: the pairs with other regions. It reads nothing of a union, which would have come up the tree from node to node.
    pub fn cross(&self, begun: Begun, vectors: &dyn Vectors) -> Begun {
        self.go_on(begun, vectors, |pair| pair.sides.iter().all(|side| !self.tree.is_union(side.0)))
    }

    /// Multiplies by some of the pairs that are left.
    fn go_on(&self, begun: Begun, vectors: &dyn Vectors, is_due: impl Fn(&Pair) -> bool) -> Begun {
        if !begun.left.iter().any(&is_due) {
            return begun;
        }
        let Begun { region, own, left, mut y, by_cluster, wanted, mut charges } = begun;
        let (across, left): (Vec<_>, _) = left.into_iter().partition(is_due);
        let others = self.sides_read(region, &across).filter(|side| side.0.part() != region);
        let mut sources = self.known_by_part(others, vectors);
        sources.insert(region, Known::with(self, vectors.package(region), own, vectors));
        let mut polynomials = Polynomials { by_cluster, ..self.polynomials(&wanted) };
        self.multiply_pairs(
            (region, 0),
            &across,
            (vectors, &sources),
            (&mut polynomials, &mut y),
            &mut charges,
        );
        let own = sources.remove(&region).expect("it was just put in").into_made();
        Begun { region, own, left, y, by_cluster: polynomials.by_cluster, wanted, charges }
    }

    /// All that is left of it.
    pub fn complete<'a>(
        &self,
        begun: Begun,
        vectors: &dyn Vectors,
        distant: &dyn Fn(usize) -> &'a [f64],
    ) -> Option<Product> {
        let Begun { region, own, mut y, by_cluster, wanted, mut charges, .. } =
            self.go_on(self.cross(begun, vectors), vectors, |_| true);
        let mut polynomials = Polynomials { by_cluster, ..self.polynomials(&wanted) };
        self.inherit((region, 0), distant, &mut polynomials, &mut charges);
        polynomials.hand_down(Id::of_part(region), None, &mut y);
        let (errors, run) = (self.errors(region, &mut charges)?, self.tree.run(region));
        let rows = |id: Id| if self.tree.is_union(id) { 0..run.len() } else { self.tree.within_region(id) };
        let squares = charges.iter().map(|(&id, it)| (rows(id), [it.squares, it.rounded_squares])).collect();
        Some(Product { x: own.into_rows(), y, errors, squares })
    }

    /// The clusters of a region that its pairs, and the unions above it, give polynomials to.
    pub(super) fn written(&self, region: usize, pairs: &[Pair]) -> Wanted {
        let own = pairs.iter().flat_map(|pair| pair.sides).filter(|side| side.0.part() == region);
        let above = self.tree.above(region).filter_map(|union| self.distant_degrees(union));
        Wanted::new(&self.tree, own.chain(above.map(|degrees| (Id::of_part(region), Some(degrees)))))
    }

    pub(super) fn polynomials<'a>(&'a self, wanted: &'a Wanted) -> Polynomials<'a> {
        Polynomials {
            tree: &self.tree,
            space: self.space(),
            narrowing: &self.narrowing,
            wanted,
            by_cluster: FxHashMap::default(),
        }
    }

    /// Adds what the unions above a region have been given by one kernel.
    pub(super) fn inherit<'a>(
        &self,
        (region, kernel): (usize, usize),
        distant: &dyn Fn(usize) -> &'a [f64],
        polynomials: &mut Polynomials,
        charges: &mut FxHashMap<Id, Charges>,
    ) {
        let (tree, whole) = (&*self.tree, Id::of_part(region));
        for (union, degrees) in
            tree.above(region).filter_map(|union| Some((union, self.distant_degrees(union)?)))
        {
            let (id, mut its) = (Id::of_part(union), self.no_charges());
            let polynomial =
                its.read(&distant(union)[self.distant_numbers(union) / self.kernels.len() * kernel..]);
            polynomials.at(whole).add_across(
                (degrees, polynomial),
                [&tree[id].frame, &tree[whole].frame],
                Way::Down,
            );
            let its = its.for_region(tree.run(union).start == tree.run(region).start);
            charges.entry(id).or_insert_with(|| self.no_charges()).add(&its);
        }
    }

    pub(super) fn errors(&self, region: usize, charges: &mut FxHashMap<Id, Charges>) -> Option<Errors> {
        let all = self.pairs(region).chain(self.tree.above(region).flat_map(|union| self.pairs(union)));
        Errors::of(self, region, all, charges)
    }

    fn known<'a>(
        &'a self,
        part: usize,
        sides: impl IntoIterator<Item = Side>,
        from: &'a dyn Vectors,
    ) -> Known<'a> {
        let wanted = Wanted::new(&self.tree, sides);
        let known = Known::new(self, (part, from.package(part)), &wanted, from);
        known.pass_on(&wanted);
        known
    }

    /// What the pairs of a part read, and some `more`, by the part that has it. A region reads all of its own sites.
    pub(super) fn sources<'a>(
        &'a self,
        own: usize,
        pairs: &[Pair],
        more: impl IntoIterator<Item = Side>,
        from: &'a dyn Vectors,
    ) -> FxHashMap<usize, Known<'a>> {
        let whole = (own < self.tree.regions()).then_some((Id::of_part(own), None));
        self.known_by_part(self.sides_read(own, pairs).chain(more).chain(whole), from)
    }

    fn known_by_part<'a>(
        &'a self,
        sides: impl Iterator<Item = Side>,
        from: &'a dyn Vectors,
    ) -> FxHashMap<usize, Known<'a>> {
        let by_part = sides.into_group_map_by(|side| side.0.part());
        by_part.into_iter().map(|(part, sides)| (part, self.known(part, sides, from))).collect()
    }

    /// A new package of a part, with these moments added. Those that are not in the `old` one are made.
    fn with_moments(
        &self,
        mut new: Packing,
        moments: &Needs,
        old: (usize, Package),
        vectors: &dyn Vectors,
    ) -> Packing {
        let wanted = Wanted::new(&self.tree, moments.iter().map(|(&id, &degrees)| (id, Some(degrees))));
        let mut known = Known::new(self, old, &wanted, vectors);
        for (&id, &degrees) in moments {
            let mut numbers = known.take(id, degrees);
            if new.contents.is_export {
                numbers = self.narrowing.pack_moments((degrees, &self.tree[id]), numbers, self.space());
            }
            new.push((id, degrees), numbers, self.width);
        }
        new
    }

    /// Adds what the pairs give, for one kernel, to the polynomials of a part's clusters, to `y` at its sites, and to the charges.
    pub(super) fn multiply_pairs(
        &self,
        (part, kernel): (usize, usize),
        pairs: &[Pair],
        (vectors, sources): (&dyn Vectors, &FxHashMap<usize, Known>),
        (polynomials, y): (&mut Polynomials, &mut [f64]),
        charges: &mut FxHashMap<Id, Charges>,
    ) {
        let (with_tables, pairs) = pairs.split_at(pairs.partition_point(|pair| pair.grid.is_some()));
        let kernel = &self.kernels[kernel];
        Translation { operator: self, kernel, part, vectors, sources }.multiply(
            with_tables,
            polynomials,
            charges,
        );
        polynomials.by_cluster.values_mut().for_each(|it| vectors.watch(Watched::Values, &mut it.numbers));
        let weights = |(id, degrees): Side| match (&sources[&id.part()], degrees) {
            (known, None) => Weights::AtSites(known.sites(id)),
            (known, Some(degrees)) => Weights::AtNodes(Expansion::at_nodes(
                known.moments(id, degrees),
                degrees.orders(),
                self.space(),
            )),
        };
        let close = |(id, degrees): Side, values: Doubles, more: &Charges| {
            charges.entry(id).or_insert_with(|| self.no_charges()).add(more);
            match degrees {
                Some(degrees) => polynomials.at(id).add_values(degrees.orders(), &values),
                None => add(&mut y[self.tree.within_region(id).start * self.width..], &values),
            }
        };
        Across { operator: self, covariance: &kernel.covariance, part, vectors }
            .multiply(pairs, weights, close);
    }
}
