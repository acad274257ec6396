//! The checksum at the end of each request, answer, fit's options and fit's result.
//!
//! The ledger does not read those records. By their seals it can still tell that one has changed in memory, and so
//! neither acknowledge it nor write it over the sound copy on a disk.

use bytes::Bytes;
use twox_hash::XxHash3_64;

/// Stands between a record and its checksum. Records are JSON, which has no zero byte.
const MARK: &[u8; 8] = b"\0\0sealed";

/// The record, followed by its seal.
pub fn seal(mut record: Vec<u8>) -> Bytes {
    let checksum = checksum_of(&record);
    record.extend(MARK.iter().chain(&checksum));
    record.into()
}

/// The record without its seal, or nothing if that is broken. A record from before format 14 has none, and passes.
pub fn unseal(sealed: &[u8]) -> Option<&[u8]> {
    let Some((record, seal)) = sealed.split_last_chunk::<16>() else { return Some(sealed) };
    let (mark, checksum) = seal.split_at(MARK.len());
    match (mark == MARK, checksum == checksum_of(record)) {
        (true, true) => Some(record),
        (false, false) => Some(sealed),
        _ => None,
    }
}

fn checksum_of(record: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot(record).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECORD: &[u8] = br#"{"loglik":-173.68,"error_bound":3e-9}"#;

    #[test]
    fn any_flipped_bit_breaks_a_seal() {
        let sealed = seal(RECORD.to_vec());
        assert_eq!(unseal(&sealed), Some(RECORD));
        for bit in 0..8 * sealed.len() {
            let mut flipped = sealed.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(unseal(&flipped), None, "bit {bit}");
        }
    }

    #[test]
    fn an_older_record_passes_whole() {
        for record in [RECORD, b"{}"] {
            assert_eq!(unseal(record), Some(record));
        }
    }
}
