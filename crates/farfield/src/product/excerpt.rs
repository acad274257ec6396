//! What the product on one region reads of each package, for another node that is to take that product.

use itertools::Itertools;
use tile::Doubles;

use super::expansion::Expansion;
use super::moments::Wanted;
use super::{Contents, Operator, Package, Packing};
use crate::tree::Id;

impl Operator {
    /// Cuts any part's package down to what a `region` reads, whose product then has the same bits. The operator must not be
    /// [narrowed](Self::narrowed).
    pub fn excerpts(&self, region: usize) -> impl Fn(usize, Package) -> Packing {
        let pairs = self.pairs_to_multiply(region);
        let by_part = self.sides_read(region, &pairs).into_group_map_by(|side| side.0.part());
        move |part, package @ Package { contents, numbers }| {
            let (tree, width) = (&*self.tree, self.width);
            let wanted = Wanted::new(tree, by_part.get(&part).into_iter().flatten().copied());
            // The moments that are missing are made from those within them, perhaps to the degrees of other readers too.
            let is_missing =
                |id: Id| wanted.degrees(id).is_some_and(|it| package.moments(id, it, width).is_none());
            let is_material = |id: Id| tree.path(id).take_while(|outer| outer.part() == part).any(is_missing);
            let shared = contents.shared.iter().filter(|it| is_material(*it.0)).map(|(&id, &it)| (id, it));
            let (sites, rows) = (contents.sites.clone(), contents.sites.len());
            let mut excerpt = Packing {
                contents: Contents {
                    is_export: contents.is_export,
                    sites,
                    rows,
                    shared: shared.collect(),
                    ..Contents::default()
                },
                numbers: vec![Doubles::copy_of(&numbers[..rows * width])],
            };
            for (&id, &(all, first)) in &contents.moments {
                if let Some(degrees) = if is_material(id) { Some(all) } else { wanted.degrees(id) } {
                    let moments =
                        Expansion::truncated((all, &numbers[first * width..]), degrees, self.space());
                    excerpt.push((id, degrees), moments.numbers, width);
                }
            }
            excerpt
        }
    }
}
