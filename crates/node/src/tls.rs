//! The certificate that a node shows to clients.

use std::path::Path;
use std::sync::Arc;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig};

use super::Options;

/// Why a node cannot serve HTTPS.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file is missing, or holds the wrong thing.
    #[error("cannot read {path} ({cause}); {flag} takes a PEM file")]
    Unreadable {
        /// The flag that names it.
        flag: &'static str,
        /// The file.
        path: String,
        /// What was wrong.
        cause: pem::Error,
    },
    /// The key is not the certificate's, or is of a kind that is not supported.
    #[error("--tls-cert and --tls-key do not make a usable pair: {0}")]
    Unusable(#[from] rustls::Error),
}

/// `None` if the API is to be plain HTTP.
pub fn acceptor(options: &Options) -> Result<Option<TlsAcceptor>, TlsError> {
    let (Some(chain), Some(key)) = (&options.tls_cert, &options.tls_key) else { return Ok(None) };
    let unreadable = |flag, path: &Path| {
        let path = path.display().to_string();
        move |cause| TlsError::Unreadable { flag, path, cause }
    };
    let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
    let certificates = certificates.map_err(unreadable("--tls-cert", chain))?;
    let key = PrivateKeyDer::from_pem_file(key).map_err(unreadable("--tls-key", key))?;
    let config = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key)?;
    Ok(Some(Arc::new(config).into()))
}
