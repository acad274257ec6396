//! The names in `--seeds`, and the addresses that they lead to.
//!
//! Seeds are only places to look for the cluster. A name may have several addresses, and is looked up again and again,
//! so one command line goes on working after every machine behind it has been replaced.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use futures_util::future::join_all;
use itertools::Itertools;
use ledger::Ledger;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::{Error, blocking};

/// Of a name that leads to a whole large cluster, a node dials a random few.
const MOST_ADDRESSES: usize = 8;
/// How often a name is looked up while no leader answers, and while one does.
const LOOKUP_EVERY: Duration = Duration::from_secs(1);
const ROUTINE_LOOKUP_EVERY: Duration = Duration::from_secs(30);

/// Each name, with the addresses that it last led to.
pub struct Seeds(Vec<(String, Vec<SocketAddr>)>);

impl Seeds {
    /// A name that has not resolved within `patience` is left for later: a lost machine's may have gone with it.
    /// Neither an address nor the node's `own` name, which has been resolved already, can be late.
    pub async fn look_up(
        names: &[String],
        own: (&str, SocketAddr),
        patience: Duration,
    ) -> Result<Self, Error> {
        let first_addresses = async |name: &String| match timeout(patience, addresses_of(name))
            .await
            .unwrap_or(Err(io::ErrorKind::TimedOut.into()))
        {
            Ok(addresses) => Ok((name.clone(), addresses)),
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                Err(Error::doing(format!("resolve {name} as HOST:PORT"))(error))
            }
            Err(_) => Ok((name.clone(), Vec::from_iter((name == own.0).then_some(own.1)))),
        };
        join_all(names.iter().map(first_addresses)).await.into_iter().collect::<Result<_, _>>().map(Self)
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.0.iter().flat_map(|(_, addresses)| addresses).copied().unique().collect()
    }

    /// Whom they name, for a node that listens and advertises at these addresses.
    pub fn relative_to(&self, listen: SocketAddr, me: SocketAddr) -> ledger::Seeds {
        // Debian puts a host's own name on loopback.
        let is_local = |seed: &SocketAddr| listen.ip().is_unspecified() && seed.ip().is_loopback();
        let is_me = |seed: &SocketAddr| *seed == me || (is_local(seed) && seed.port() == listen.port());
        if self.0.is_empty() {
            ledger::Seeds::None
        } else if self.0.iter().all(|(_, addresses)| !addresses.is_empty() && addresses.iter().all(is_me)) {
            ledger::Seeds::Itself
        } else {
            ledger::Seeds::Others
        }
    }

    /// Each name is looked up by itself, so that a silent name server delays no other.
    pub async fn keep_looking_up(self, ledger: Ledger) {
        let names = Vec::from_iter(self.0.iter().map(|(name, _)| name.clone()));
        let seeds = Mutex::new(self);
        let follow = async |(place, name): (usize, String)| {
            let mut has_warned = false;
            while name.parse::<SocketAddr>().is_err() {
                let rested = Instant::now() + ROUTINE_LOOKUP_EVERY;
                sleep(LOOKUP_EVERY).await;
                while ledger.is_led() && Instant::now() < rested {
                    sleep(LOOKUP_EVERY).await;
                }
                match addresses_of(&name).await {
                    Ok(addresses) => {
                        let mut seeds = seeds.lock();
                        (seeds.0[place].1, has_warned) = (addresses, false);
                        ledger.set_seeds(seeds.addresses());
                    }
                    Err(error) if !std::mem::replace(&mut has_warned, true) => {
                        tracing::warn!(name, %error, "cannot resolve a seed yet");
                    }
                    Err(_) => {}
                }
            }
        };
        join_all(names.into_iter().enumerate().map(follow)).await;
    }
}

/// The least address of a name, so that every node and every command resolves it alike. Blocks.
pub fn address_of(name: &str) -> io::Result<SocketAddr> {
    name.to_socket_addrs()?.min().ok_or(io::ErrorKind::NotFound.into())
}

async fn addresses_of(name: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = name.parse() {
        return Ok(vec![address]);
    }
    let name = name.to_owned();
    let mut addresses = Vec::from_iter(blocking(move || name.to_socket_addrs()).await?);
    // A host with both kinds of address advertises the one of IPv4.
    if addresses.iter().any(SocketAddr::is_ipv4) {
        addresses.retain(SocketAddr::is_ipv4);
    }
    addresses.shuffle(&mut rand::rng());
    addresses.truncate(MOST_ADDRESSES);
    Ok(addresses)
}
