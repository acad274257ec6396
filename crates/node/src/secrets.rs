//! The cluster's secret and the operator's token. Neither is ever printed.

use std::path::Path;

use ledger::Digest;
use transport::SHORTEST_SECRET;

use super::{Error, Options};

/// A hash of the code that nodes must agree on. It is no secret.
pub const BUILD: &str = env!("CHOLLA_BUILD");

pub struct Secrets {
    operator: blake3::Hash,
    token_key: [u8; 32],
}

impl Secrets {
    pub fn read(options: &Options) -> Result<(Self, transport::Secret), Error> {
        let secret = read(options.secret_file.as_deref(), "--secret-file", "CHOLLA_SECRET")?;
        let token = read(options.token_file.as_deref(), "--token-file", "CHOLLA_TOKEN")?;
        let token_key = blake3::derive_key("cholla issued tokens", secret.as_bytes());
        // A gang of two versions would hang, each member in its own graph.
        let secret = transport::Secret::new(secret).expect("its length was checked").for_version(BUILD);
        Ok((Self { operator: Self::hash(&token).into(), token_key }, secret))
    }

    /// All that the ledger knows of a token.
    pub fn hash(token: &str) -> Digest {
        blake3::hash(token.as_bytes()).into()
    }

    /// Compares in constant time.
    pub fn is_operator(&self, hash: &Digest) -> bool {
        self.operator == *hash
    }

    /// A new token. It follows from the request, so any node can answer a repeat without having stored it.
    pub fn mint(&self, issuer: &str, key: &str) -> String {
        let hash = blake3::keyed_hash(&self.token_key, format!("{issuer}\n{key}").as_bytes());
        format!("cholla_{}", &hash.to_hex()[..40])
    }
}

fn read(file: Option<&Path>, flag: &'static str, variable: &'static str) -> Result<String, Error> {
    let text = match file {
        Some(file) => {
            std::fs::read_to_string(file).map_err(Error::doing(format!("read {}", file.display())))?
        }
        None => std::env::var(variable).unwrap_or_default(),
    };
    match text.trim() {
        text if text.len() >= SHORTEST_SECRET => Ok(text.to_owned()),
        _ => Err(Error::NoSecret { flag, variable, shortest: SHORTEST_SECRET }),
    }
}
