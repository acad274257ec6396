//! The cluster's key and the operator's token. Neither is ever printed.

use std::path::Path;

use ledger::{ClusterId, Credential, Digest};
use transport::SHORTEST_SECRET;

use super::{Error, Key, Options, cluster_of_token, draw_secret};

pub struct Secrets {
    key: Option<Key>,
    operator: blake3::Hash,
    token_key: [u8; 32],
}

impl Secrets {
    pub fn read(options: &Options) -> Result<Self, Error> {
        let key = read(options.secret_file.as_deref(), "CHOLLA_SECRET")?;
        let key = key.map(|text| Key::parse(&text).ok_or(Error::BrokenKey)).transpose()?;
        let token = read(options.token_file.as_deref(), "CHOLLA_TOKEN")?;
        let token = token.filter(|token| token.len() >= SHORTEST_SECRET).ok_or(Error::NoToken)?;
        if let (Some(key), Some(token)) = (key.as_ref().and_then(|key| key.cluster), cluster_of_token(&token))
            && key != token
        {
            return Err(Error::TokenOfAnother { key, token });
        }
        let secret = key.as_ref().map_or(&token, |key| &key.secret);
        let token_key = blake3::derive_key("cholla issued tokens", secret.as_bytes());
        Ok(Self { key, operator: Self::hash(&token).into(), token_key })
    }

    pub fn credential(&self) -> Credential {
        self.key
            .as_ref()
            .map_or(Credential::None, |key| key.cluster.map_or(Credential::Secret, Credential::Key))
    }

    /// What a node of this cluster proves in a handshake. A cluster of one proves what no other node knows.
    pub fn for_handshakes(&self, cluster: Option<ClusterId>) -> transport::Secret {
        let secret = |text: &str| transport::Secret::new(text).expect("its length was checked");
        let secret = match self.key.as_ref().zip(cluster) {
            Some((key, cluster)) => secret(&key.secret).for_cluster(cluster.0),
            None => secret(&draw_secret()),
        };
        secret.for_version(ledger::PROTOCOL)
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

fn read(file: Option<&Path>, variable: &str) -> Result<Option<String>, Error> {
    let text = match file {
        Some(file) => Some(table::read_text(file).map_err(Error::doing(format!("read {}", file.display())))?),
        None => std::env::var(variable).ok().filter(|text| !text.is_empty()),
    };
    Ok(text.map(|text| text.trim().to_owned()))
}
