//! A map that only grows, so that its readers take no lock and may keep their references.

use std::sync::OnceLock;

/// A key is looked for in this many places, and then in a larger table.
const PROBES: usize = 8;

pub(super) struct Table<T> {
    places: Box<[OnceLock<(u32, T)>]>,
    overflow: OnceLock<Box<Self>>,
}

impl<T> Table<T> {
    /// With this many places, which must be a power of two.
    pub fn new(places: usize) -> Self {
        Self { places: (0..places).map(|_| OnceLock::new()).collect(), overflow: OnceLock::new() }
    }

    /// Asks for the place where a key is likely to be.
    #[inline]
    pub fn prefetch(&self, key: u32) {
        tile::prefetch(&self.places[first_place(key) & (self.places.len() - 1)]);
    }

    pub fn get_or_make(&self, key: u32, make: impl Fn() -> T) -> &T {
        let (first, count) = (first_place(key), self.places.len());
        for place in first..first + PROBES {
            let (its, value) = self.places[place & (count - 1)].get_or_init(|| (key, make()));
            if *its == key {
                return value;
            }
        }
        self.overflow.get_or_init(|| Box::new(Self::new(4 * count))).get_or_make(key, make)
    }
}

#[inline]
fn first_place(key: u32) -> usize {
    key.wrapping_mul(0x9e37_79b9) as usize >> 16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_keeps_its_first_value_however_many_there_are() {
        let table = Table::new(4);
        for round in 0..2 {
            for key in (0..3_000).map(|nth| nth * nth) {
                assert_eq!(*table.get_or_make(key, || (key, round)), (key, 0));
            }
        }
    }
}
