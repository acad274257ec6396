//! Tiles as bytes.

use super::*;
use crate::WireError;

#[test]
fn a_replica_narrows_as_its_owner_does_on_any_cpu() {
    for kept in Precision::ALL {
        let owner = Original::new(random(40, 70, 1), kept);
        assert_eq!(owner.to_wire().len(), Cast::size(40, 70, kept));
        // Off by one byte, as in a network buffer.
        let frame = [&[0], &owner.to_wire()[..]].concat();
        for_each_family(|| {
            let replica = Original::from_wire(&frame[1..]).unwrap();
            assert_eq!(replica.checksum(), owner.checksum());
            for precision in Precision::ALL.into_iter().filter(|precision| *precision <= kept) {
                assert!(
                    replica.cast(precision).unwrap().to_wire() == owner.cast(precision).unwrap().to_wire()
                );
            }
        });
    }
}

#[test]
fn a_relayed_copy_is_unchanged_and_is_still_no_original() {
    let sent = Original::new(random(5, 5, 1), Precision::F64).cast(Precision::F16).unwrap().to_wire();
    let relayed = Cast::from_wire(&sent).unwrap().to_wire();
    assert!(relayed == sent);
    assert_eq!(Original::from_wire(&relayed).err(), Some(WireError::Narrowed(Precision::F16)));
}

#[test]
fn damaged_bytes_are_refused_or_change_the_checksum() {
    let original = Original::new(random(5, 5, 1), Precision::Bf16);
    let bytes = original.to_wire();
    assert!((0..bytes.len()).all(|len| Cast::from_wire(&bytes[..len]).is_err()));
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(!Original::from_wire(&damaged).is_ok_and(|tile| tile.checksum() == original.checksum()));
    }
}

#[test]
fn a_triangular_tile_travels_without_its_zeros() {
    for side in [1, 31, 64, 100] {
        let entries = random(side, side, 1);
        let owner =
            Original::lower(Dense::from_fn(side, side, |r, c| if c <= r { entries.get(r, c) } else { 0.0 }));
        for precision in Precision::ALL {
            let (sent, wire) = (owner.cast(precision).unwrap(), owner.cast(precision).unwrap().to_wire());
            assert_eq!(Cast::from_wire(&wire).unwrap().checksum(), sent.checksum());
            assert!(sent.bytes_by_precision().eq([(precision, wire.len())]));
            assert_eq!(wire.len() < sent.bytes(), side > 32);
        }
    }
}

#[test]
fn a_few_vectors_travel_without_their_padding() {
    for rows in [1, 5, 15, 16, 31] {
        let owner = Original::of_vectors(random(rows, 70, 1));
        let wire = owner.to_wire();
        assert_eq!(wire.len(), if rows < 16 { 64 + rows * 70 * 8 } else { owner.whole().bytes() });
        assert_close(&Original::from_wire(&wire).unwrap().whole().to_dense(), 0.0, |r, c| {
            owner.whole().get(r, c)
        });
        for sent in Precision::ALL.map(|precision| owner.cast(precision).unwrap()) {
            assert_eq!(Cast::from_wire(&sent.to_wire()).unwrap().checksum(), sent.checksum());
        }
    }
}
