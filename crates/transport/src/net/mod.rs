//! The only sockets of this crate. A build with `--cfg simulated` gets a network in memory instead.
//!
//! That is a flag of the compiler and not a feature, so no other crate of a build can turn it on.

#[cfg(not(simulated))]
mod real;
#[cfg(simulated)]
pub mod simulated;

#[cfg(not(simulated))]
pub(crate) use real::*;
#[cfg(simulated)]
pub(crate) use simulated::{TcpListener, TcpStream, listen, reset_on_close, tune};
