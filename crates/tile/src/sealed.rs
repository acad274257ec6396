//! Numbers that keep the checksum which they had when they were made.
//!
//! The check vouches for an answer given the data, the model and its own sums. Nothing that it measures would show that one
//! of those has changed in memory. So each is sealed, and the seals are looked at after their last use.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Something that can tell whether its numbers have changed since they were made.
pub trait Intact {
    /// It reads all that is in memory, and makes or fetches nothing.
    fn is_intact(&self) -> bool;
}

/// A value with its checksum. That goes with it into a clone, and to another node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sealed<T> {
    value: T,
    seal: u64,
}

impl<T: Serialize> From<T> for Sealed<T> {
    fn from(value: T) -> Self {
        Self { seal: checksum_of(&value), value }
    }
}

impl<T: Serialize + Default> Default for Sealed<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T: Serialize> Sealed<T> {
    /// Changes the value, and seals it again. A seal that was broken stays so.
    pub fn change(&mut self, change: impl FnOnce(&mut T)) {
        self.seal ^= checksum_of(&self.value);
        change(&mut self.value);
        self.seal ^= checksum_of(&self.value);
    }
}

impl<T> Deref for Sealed<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Serialize> Intact for Sealed<T> {
    fn is_intact(&self) -> bool {
        checksum_of(&self.value) == self.seal
    }
}

impl<T: Intact> Intact for Option<T> {
    fn is_intact(&self) -> bool {
        self.as_ref().is_none_or(T::is_intact)
    }
}

impl<T: Intact> Intact for OnceLock<T> {
    fn is_intact(&self) -> bool {
        self.get().is_none_or(T::is_intact)
    }
}

impl<T: Intact> Intact for [T] {
    fn is_intact(&self) -> bool {
        self.iter().all(T::is_intact)
    }
}

impl<T: Intact + ?Sized> Intact for Arc<T> {
    fn is_intact(&self) -> bool {
        T::is_intact(self)
    }
}

/// A hash of every bit that the value serializes.
pub fn checksum_of(value: &impl Serialize) -> u64 {
    let hashing = Hashing { hash: 0, pending: [0; _], filled: 0 };
    postcard::serialize_with_flavor(value, hashing).expect("it is plain data")
}

/// Makes something until two in a row have the same bits, or one try fails. No seal covers a number while it is being made.
pub fn made_twice<T: Serialize, E>(mut make: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    let mut before = checksum_of(&make()?);
    loop {
        let made = make()?;
        let now = checksum_of(&made);
        if std::mem::replace(&mut before, now) == now {
            return Ok(made);
        }
    }
}

/// Hashes bytes a run at a time, each with the hash of the earlier ones as its seed.
struct Hashing {
    hash: u64,
    pending: [u8; 2_048],
    filled: usize,
}

impl Hashing {
    fn flush(&mut self) {
        self.hash =
            XxHash3_64::oneshot_with_seed(self.hash, &self.pending[..std::mem::take(&mut self.filled)]);
    }
}

impl Flavor for Hashing {
    type Output = u64;

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match self.pending.get_mut(self.filled..self.filled + bytes.len()) {
            Some(room) => {
                room.copy_from_slice(bytes);
                self.filled += bytes.len();
            }
            None => {
                self.flush();
                self.hash = XxHash3_64::oneshot_with_seed(self.hash, bytes);
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(mut self) -> postcard::Result<u64> {
        self.flush();
        Ok(self.hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_keeps_a_seal_as_it_was() {
        let mut sum = Sealed::from(1.0_f64);
        sum.change(|sum| *sum += 1.0);
        assert!(sum.is_intact());
        sum.value = sum.value.next_up();
        sum.change(|sum| *sum += 1.0);
        assert!(!sum.is_intact());
    }

    #[test]
    fn any_flipped_bit_breaks_the_seal() {
        let mut sealed = Sealed::from(Vec::from_iter((0..600).map(f64::from)));
        for (place, bit) in itertools::iproduct!(0..600, [0, 31, 52, 63]) {
            for is_intact in [false, true] {
                sealed.value[place] = f64::from_bits(sealed.value[place].to_bits() ^ 1 << bit);
                assert_eq!(sealed.is_intact(), is_intact);
            }
        }
    }
}
