//! Loopback ports that a node finds free again when it restarts.
//!
//! Ports are taken in aligned blocks outside the range that the kernel hands to outgoing connections.
//! Whoever runs a cluster listens on the first port of each of its blocks, so other clusters keep off
//! the whole block, even while one of its nodes is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;

use api::{Code, Error};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::SEEDS;

const BLOCK: u16 = 20;
/// Two ports each, after the claim.
const NODES_A_BLOCK: usize = (BLOCK as usize - 1) / 2;
/// Well-known services live below this.
const LOWEST: u16 = 10_000;

#[derive(Default, Serialize, Deserialize)]
pub struct Ports {
    nodes: usize,
    /// They grow with the cluster, so that the first node waits for the others if its disk is from when it was alone.
    seeds: usize,
    blocks: Vec<u16>,
    #[serde(skip)]
    claims: Vec<TcpListener>,
}

impl Ports {
    /// The ports of a cluster whose nodes had these `addresses`, up to the first block of which none is known.
    pub fn recalled(addresses: &[Option<SocketAddr>]) -> Self {
        let block_of = |(place, address): (u16, &Option<SocketAddr>)| {
            let block = address.as_ref()?.port().checked_sub(1 + place + BLOCK / 2)?;
            (block >= LOWEST && block.is_multiple_of(BLOCK)).then_some(block)
        };
        let blocks = addresses.chunks(NODES_A_BLOCK).map_while(|nodes| (0..).zip(nodes).find_map(block_of));
        let blocks = Vec::from_iter(blocks);
        let nodes = addresses.len().min(blocks.len() * NODES_A_BLOCK);
        Self { nodes, seeds: nodes.min(SEEDS), blocks, claims: Vec::new() }
    }

    /// Claims the blocks that this cluster already had, and more until there is room for `nodes`.
    pub fn claim(mut self, nodes: usize) -> Result<Self, Error> {
        for &block in &self.blocks {
            self.claims.push(TcpListener::bind(loopback(block)).map_err(|error| {
                Error::new(
                    Code::Conflict,
                    format!("port {block} is taken ({error}); is this cluster up already?"),
                )
            })?);
        }
        let (had, mut candidates) = (self.blocks.len(), candidates().into_iter());
        while self.blocks.len() * NODES_A_BLOCK < nodes {
            let exhausted = || Error::new(Code::Unavailable, "too few ports are free; start fewer nodes");
            let block = candidates.next().ok_or_else(exhausted)?;
            if let Ok(claim) = TcpListener::bind(loopback(block))
                && (block + 1..block + BLOCK).all(|port| TcpListener::bind(loopback(port)).is_ok())
            {
                self.blocks.push(block);
                self.claims.push(claim);
            }
        }
        // Copies are kept apart by address, so nodes with neighbouring numbers should have neighbouring addresses.
        self.blocks[had..].sort_unstable();
        (self.nodes, self.seeds) = (nodes, nodes.min(SEEDS));
        Ok(self)
    }

    /// For a cluster that is never started again. A single node then founds itself, which is quicker.
    pub fn without_a_sole_seed(self) -> Self {
        Self { seeds: if self.nodes == 1 { 0 } else { self.seeds }, ..self }
    }

    pub fn nodes(&self) -> usize {
        self.nodes
    }

    pub fn seeds(&self) -> usize {
        self.seeds
    }

    pub fn http(&self, index: usize) -> SocketAddr {
        loopback(self.blocks[index / NODES_A_BLOCK] + 1 + (index % NODES_A_BLOCK) as u16)
    }

    pub fn node(&self, index: usize) -> SocketAddr {
        loopback(self.http(index).port() + BLOCK / 2)
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// All blocks in random order, those among the ephemeral ports last.
fn candidates() -> Vec<u16> {
    let ephemeral = ephemeral().unwrap_or(32_768..=u16::MAX);
    let mut blocks: Vec<_> = (LOWEST..u16::MAX - BLOCK).step_by(BLOCK.into()).collect();
    blocks.shuffle(&mut rand::rng());
    blocks.sort_by_key(|&block| ephemeral.contains(&block) || ephemeral.contains(&(block + BLOCK - 1)));
    blocks
}

fn ephemeral() -> Option<RangeInclusive<u16>> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ends = range.split_whitespace().map(str::parse);
    Some(ends.next()?.ok()?..=ends.next()?.ok()?)
}
