//! How messages are encoded between nodes, which may run two releases: as they are [on disk](crate::stored), with names.
//!
//! A node acts on no message that it does not wholly understand. So a later release cannot lead it astray, and it works
//! beside this one as long as it leaves out what is new and unused. CONTRIBUTING.md has the rules.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use crate::stored::encode;

/// Nodes refuse each other unless they agree on this. Raising it rules out a rolling upgrade from the release before.
pub const PROTOCOL: &str = "protocol1";

/// The length that [`encode`] would give.
pub fn length(message: &impl Serialize) -> u64 {
    crate::stored::length(message) as u64
}

/// Fails if the message has a field or a variant that this release does not know.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    wholly(&mut rmp_serde::Deserializer::from_read_ref(bytes))
}

/// Likewise for [two values](crate::stored::encode_pair).
pub fn decode_pair<A: DeserializeOwned, B: DeserializeOwned>(bytes: &[u8]) -> io::Result<(A, B)> {
    let mut reader = rmp_serde::Deserializer::from_read_ref(bytes);
    Ok((wholly(&mut reader)?, wholly(&mut reader)?))
}

fn wholly<'de, T: DeserializeOwned>(
    reader: impl serde::Deserializer<'de, Error = rmp_serde::decode::Error>,
) -> io::Result<T> {
    let mut unknown = None;
    let value = serde_ignored::deserialize(reader, |path| unknown = Some(format!("unknown field `{path}`")));
    unknown.map_or(value.map_err(io::Error::other), |why| Err(io::Error::other(why)))
}

#[cfg(test)]
mod tests {
    use serde::Serialize;

    use super::{decode, encode};
    use crate::state::Command;

    #[derive(Serialize)]
    enum LaterCommand {
        Exclude {
            run: u64,
            member: u64,
            #[serde(skip_serializing_if = "Option::is_none")]
            until: Option<u64>,
        },
        Unheard,
    }

    #[test]
    fn a_later_command_is_understood_only_if_it_uses_nothing_new() {
        let read = |command: LaterCommand| decode::<Command>(&encode(&command));
        let plain = read(LaterCommand::Exclude { run: 1, member: 2, until: None });
        assert!(matches!(plain, Ok(Command::Exclude { run: 1, member: 2 })));
        let refusal = read(LaterCommand::Exclude { run: 1, member: 2, until: Some(3) }).unwrap_err();
        assert!(refusal.to_string().contains("until"), "{refusal}");
        assert!(read(LaterCommand::Unheard).is_err());
    }
}
