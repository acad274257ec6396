//! A connection, plain or under TLS 1.3.
//!
//! TLS needs no certificates here. Each process draws a key, and nobody asks whose it is: the proof of the cluster's
//! secret follows inside the session and covers keying material exported from it (as in RFC 9266). Someone in the
//! middle has two sessions with different material, so a proof that is passed on fails.

use std::io;
use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::AlwaysResolvesServerRawPublicKeys;
use tokio_rustls::rustls::{self, ClientConfig, DigitallySignedStruct, ServerConfig, SignatureScheme};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// Left to itself, rustls reads 4 KiB at a system call.
const READ_BUFFER: usize = 64 << 10;
const EXPORTER: &[u8] = b"EXPORTER-Channel-Binding";

pub(crate) type ReadHalf<'a> = Box<dyn AsyncRead + Send + Unpin + 'a>;
pub(crate) type WriteHalf<'a> = Box<dyn AsyncWrite + Send + Unpin + 'a>;

pub(crate) enum Stream {
    Plain(TcpStream),
    Encrypted { tls: Box<TlsStream<BufReader<TcpStream>>>, binding: [u8; 32] },
}

impl Stream {
    pub async fn dialled(socket: TcpStream, tls: Option<&Tls>) -> io::Result<Self> {
        let Some(tls) = tls else { return Ok(Self::Plain(socket)) };
        let name = ServerName::from(socket.peer_addr()?.ip());
        let tls = tls.connector.connect(name, BufReader::with_capacity(READ_BUFFER, socket)).await?;
        let binding = tls.get_ref().1.export_keying_material([0; 32], EXPORTER, None);
        Ok(Self::Encrypted { tls: Box::new(tls.into()), binding: binding.map_err(io::Error::other)? })
    }

    pub async fn accepted(socket: TcpStream, tls: Option<&Tls>) -> io::Result<Self> {
        let Some(tls) = tls else { return Ok(Self::Plain(socket)) };
        let tls = tls.acceptor.accept(BufReader::with_capacity(READ_BUFFER, socket)).await?;
        let binding = tls.get_ref().1.export_keying_material([0; 32], EXPORTER, None);
        Ok(Self::Encrypted { tls: Box::new(tls.into()), binding: binding.map_err(io::Error::other)? })
    }

    /// What the two ends of this session share, and no other session does.
    pub fn binding(&self) -> &[u8] {
        match self {
            Self::Plain(_) => &[],
            Self::Encrypted { binding, .. } => binding,
        }
    }

    pub fn socket(&self) -> &TcpStream {
        match self {
            Self::Plain(socket) => socket,
            Self::Encrypted { tls, .. } => tls.get_ref().0.get_ref(),
        }
    }

    /// Ends the TLS session, if any, and keeps the socket. Nothing may be on its way in.
    pub fn into_socket(self) -> TcpStream {
        match self {
            Self::Plain(socket) => socket,
            Self::Encrypted { tls, .. } => match *tls {
                TlsStream::Client(tls) => tls.into_inner().0.into_inner(),
                TlsStream::Server(tls) => tls.into_inner().0.into_inner(),
            },
        }
    }

    /// What is written must be flushed.
    pub fn split(&mut self) -> (ReadHalf<'_>, WriteHalf<'_>) {
        match self {
            Self::Plain(socket) => {
                let (reader, writer) = socket.split();
                (Box::new(reader), Box::new(writer))
            }
            Self::Encrypted { tls, .. } => {
                let (reader, writer) = tokio::io::split(tls);
                (Box::new(reader), Box::new(writer))
            }
        }
    }
}

/// Both sides of a process's TLS.
#[derive(Clone)]
pub(crate) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn with_new_key() -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let key = PrivatePkcs8KeyDer::from(Ed25519KeyPair::generate()?.to_pkcs8v1()?.as_ref().to_vec());
        let key = provider.key_provider.load_private_key(key.into())?;
        let public = key.public_key().ok_or("the key has no public half")?.to_vec();
        let key = rustls::sign::CertifiedKey::new(vec![public.into()], key);
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(Arc::new(key))));
        server.send_tls13_tickets = 0;
        let verifier = Arc::new(AnyKey(provider.signature_verification_algorithms));
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_no_client_auth();
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

/// Accepts any key that the listener really holds. Who the listener is, the handshake settles.
#[derive(Debug)]
struct AnyKey(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::net::TcpListener;

    use super::*;
    use crate::{Endpoint, Error, Secret};

    #[tokio::test]
    async fn a_relay_that_decrypts_is_found_out_by_both_ends() {
        let loopback = "127.0.0.1:0".parse().unwrap();
        let secret = || Secret::new("the secret of both ends").unwrap().encrypting().unwrap();
        let dialler = Endpoint::bind(loopback, None, secret()).await.unwrap();
        let listener = Endpoint::bind(loopback, None, secret()).await.unwrap();
        listener.serve(0, |_, request| async { request });
        let call = |address| dialler.call(address, 0, vec![7; 3 << 20].into(), Duration::from_secs(30));
        let (address, relay) = (listener.me().address, TcpListener::bind(loopback).await.unwrap());
        assert!(call(address).await.unwrap() == vec![7; 3 << 20]);

        let lure = relay.local_addr().unwrap();
        tokio::spawn(async move {
            let tls = Tls::with_new_key().unwrap();
            let mut near = Stream::accepted(relay.accept().await?.0, Some(&tls)).await?;
            let mut far = Stream::dialled(TcpStream::connect(address).await?, Some(&tls)).await?;
            let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
            let (mut near, mut far) = (tokio::io::join(near_in, near_out), tokio::io::join(far_in, far_out));
            tokio::io::copy_bidirectional(&mut near, &mut far).await
        });
        assert_eq!(call(lure).await, Err(Error::Stranger));
        assert_eq!(listener.counters().strangers, 1);
    }
}
