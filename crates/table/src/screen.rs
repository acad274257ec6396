//! The guard against codes, for a dataset whose numbers another parser reads.

use crate::codes::Spread;
use crate::error::{Place, Sighting, refused};
use crate::part::Cell;
use crate::sites::Origin;
use crate::{Interface, Options, Result};

/// Takes the coordinates and the value of each row of an upload, and refuses what a [`Table`](crate::Table) would.
#[derive(Default)]
pub struct Screen {
    rows: usize,
    spreads: [Spread; 4],
    origin: Origin,
}

impl Screen {
    /// The next row. Sites in a plane have 0 for their third coordinate.
    pub fn add(&mut self, [x, y, z]: [f64; 3], value: f64) {
        self.rows += 1;
        let place = Place { row: self.rows, line: None };
        for (spread, number) in self.spreads.iter_mut().zip([x, y, z, value]) {
            spread.add(number, || Sighting { place, text: Cell::Double(number).shown() });
        }
        self.origin.add([x, y], || place);
    }

    /// Fails if a code, or a site at 0,0, stands apart from the rest.
    pub fn finish(&self, geographic: bool) -> Result<()> {
        let names = if geographic { ["lon", "lat", "z", "value"] } else { ["x", "y", "z", "value"] };
        let advice = Interface::Http.gap_or_meant(&Options::default(), "");
        for (spread, name) in self.spreads.iter().zip(names) {
            if let [(Sighting { place, text }, count), ..] = spread.codes_apart()[..] {
                let found = crate::codes::stands_apart(count);
                return Err(refused(format!("{place}, column `{name}`: \"{text}\" {found}; {advice}")));
            }
        }
        self.origin.apart(geographic).map_or(Ok(()), |found| Err(refused(format!("{found}; {advice}"))))
    }
}
