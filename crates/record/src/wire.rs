//! How the record's types are encoded between nodes.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("the ledger's types all have lengths known in advance").into()
}

/// The length that [`encode`] would give.
pub fn length(message: &impl Serialize) -> u64 {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(message, counter).map_or(u64::MAX, |length: usize| length as u64)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
    postcard::from_bytes(bytes)
}
