//! Making a cell's [moments](crate::moments) from the sites and the rotations below it.

use farfield::{Expansion, Multipole};
use geometry::SIBLINGS;
use graph::faults::{self, Place};
use tile::PANEL;

use super::basis::Basis;
use super::moments::OfCell;

impl Basis {
    /// Those of one cell. If the node lacks them it makes them from the sites, with all those below.
    #[inline]
    pub fn moments_of(&self, level: usize, cell: usize) -> &OfCell {
        self.moments().cells.get_or_make(level, cell, || self.make_moments(level, cell))
    }

    #[cold]
    fn make_moments(&self, level: usize, cell: usize) -> OfCell {
        let moments = self.moments();
        let [first, second] = &*moments.cuboids.expansions;
        let terms: Vec<_> = (0..=level).map(|level| moments.terms(level)).collect();
        let (mut checksums, seal) = (Vec::new(), second.checksum());
        self.each_multipole(second, (level, cell), &terms, &mut |_, multipole| {
            checksums.push(multipole.checksum() ^ seal);
        });
        let (mut checksums, mut own) = (checksums.into_iter(), None);
        self.each_multipole(first, (level, cell), &terms, &mut |(at, cell), mut multipole| {
            faults::expose(Place::Moment, bytemuck::cast_slice_mut(&mut multipole.moments));
            let made = OfCell { multipole, checksum: checksums.next().expect("both visit the same cells") };
            if at < level { moments.cells.offer(at, cell, made) } else { own = Some(made) }
        });
        own.expect("the cell itself is visited last")
    }

    /// Shows `each` the moments of a cell and of all those below it, cut to the `terms` of their levels. Returns the
    /// cell's in full.
    fn each_multipole(
        &self,
        expansion: &Expansion,
        (level, cell): (usize, usize),
        terms: &[usize],
        each: &mut dyn FnMut((usize, usize), Multipole),
    ) -> Multipole {
        let mut multipole = match level.checked_sub(1) {
            None => expansion.of_sites(&self.order.sites, cell * PANEL, self.order.rows.len()),
            Some(below) => {
                let children: [_; SIBLINGS] = std::array::from_fn(|nth| {
                    self.each_multipole(expansion, (below, cell * SIBLINGS + nth), terms, each)
                });
                let panel = |quad| expansion.joined(&children, quad);
                match self.rotations(below, cell).mixing.as_deref() {
                    Some([smooth, _]) => Multipole::combined(&[panel(0), panel(1)], smooth),
                    None => panel(0),
                }
            }
        };
        if level < self.levels.len() {
            let rotations = &self.rotations(level, cell / SIBLINGS).cells;
            multipole = Multipole::combined(&[multipole], &rotations[cell % SIBLINGS..][..1]);
        }
        if level > 0 {
            each(
                (level, cell),
                Multipole { moments: multipole.moments[..terms[level]].to_vec(), ..multipole },
            );
        }
        multipole
    }
}
