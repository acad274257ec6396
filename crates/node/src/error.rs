//! The errors that stop a node.

use std::io;

use super::tls::TlsError;

/// Why a node cannot start or go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The operator's token is missing or too short.
    #[error(
        "give --token-file or set CHOLLA_TOKEN, with at least {} characters and the same on every node",
        transport::SHORTEST_SECRET
    )]
    NoToken,
    /// What was given as the key is none.
    #[error(
        "--secret-file or CHOLLA_SECRET does not hold a whole key; copy the file that `cholla init` wrote"
    )]
    BrokenKey,
    /// Clients of one cluster would be answered by another.
    #[error(
        "the key is of cluster {key}, and the operator's token is of another, {token}; copy both of the files that \
         `cholla init` or `cholla restore` wrote, or give every node a new random token"
    )]
    TokenOfAnother {
        /// The key's cluster.
        key: ledger::ClusterId,
        /// The token's.
        token: ledger::ClusterId,
    },
    /// The node listens on every interface, and does not say which to dial.
    #[error("other nodes cannot dial {0}; give --advertise HOST:PORT")]
    Unadvertised(std::net::SocketAddr),
    /// The node would tell other machines to dial an address that leads to themselves.
    #[error(
        "--advertise gives {0}, which seeds on other machines cannot dial; advertise an address that they reach, \
         or take this host's name off the loopback line of /etc/hosts"
    )]
    AdvertisesLoopback(std::net::SocketAddr),
    /// The certificate or its key will not do.
    #[error(transparent)]
    Tls(#[from] TlsError),
    /// The flags for memory do not go together.
    #[error(transparent)]
    Memory(#[from] super::Excess),
    /// The system refused something.
    #[error("cannot {what}: {cause}")]
    System {
        /// What was being done.
        what: String,
        /// What the system said.
        cause: io::Error,
    },
    /// It was told to leave, and was stopped before it had.
    #[error("the node has stopped without handing over, so keep its folder and start it again: {0}")]
    NotLeft(ledger::Hindrance),
    /// The ledger or the executor ended by itself.
    #[error("the node has broken down; see the log above, and start it again")]
    Broken,
}

impl Error {
    /// Wraps an I/O error with what the node was trying to do.
    pub fn doing(what: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::System { what: what.into(), cause }
    }
}
