//! An encoding without names, for what is hashed and for the keys of the ledger's file. Its bytes must never change.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("the ledger's types all have lengths known in advance").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<T> {
    postcard::from_bytes(bytes)
}
