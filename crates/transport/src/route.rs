//! Where a link leads.

use std::net::SocketAddr;

use crate::Peer;

/// Calls go to whoever is at an address; parcels only to one incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Route {
    Calls { address: SocketAddr, service: u8 },
    Parcels(Peer),
}

impl Route {
    pub fn address(self) -> SocketAddr {
        let (Self::Calls { address, .. } | Self::Parcels(Peer { address, .. })) = self;
        address
    }

    pub fn service(self) -> Option<u8> {
        if let Self::Calls { service, .. } = self { Some(service) } else { None }
    }
}
