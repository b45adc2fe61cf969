//! Connections to nodes, plain or through a proxy that speaks TLS.

use reqwest::{Client, ClientBuilder, Url};
use std::{
    error::Error,
    sync::{Arc, OnceLock},
    time::Duration,
};

/// Longer than a node holds a receipt back, and than the gap between an event stream's keep-alives.
const READ_TIMEOUT: Duration = Duration::from_secs(15);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Shorter than a node keeps an idle connection, so that no request races its closing.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "cannot set up TLS: {0}; install the system's root certificates, or name a file of them in SSL_CERT_FILE"
)]
pub struct TlsError(String);

/// A pool for addresses like `url`. Only `https` loads the system's root certificates, so plain
/// HTTP works on a machine that has none.
pub fn pool_for(url: &str, builder: ClientBuilder) -> Result<Client, TlsError> {
    // The program of a chain may have turned on another backend, for its own use of reqwest.
    let builder = builder.no_proxy().tls_backend_rustls();
    let builder = if url.starts_with("https:") { builder } else { builder.tls_certs_only([]) };
    builder.build().map_err(|error| TlsError(error.source().unwrap_or(&error).to_string()))
}

/// One pool for each scheme. That for `https` is made at its first use.
#[derive(Clone)]
pub struct Pools {
    pub plain: Client,
    secure: Arc<OnceLock<Result<Client, TlsError>>>,
    /// Plain and secure. The time for an answer would include that of sending, so they have none.
    for_bytes: Arc<[OnceLock<Result<Client, TlsError>>; 2]>,
}

fn patient() -> ClientBuilder {
    Client::builder().connect_timeout(CONNECT_TIMEOUT).pool_idle_timeout(IDLE_TIMEOUT)
}

fn settings() -> ClientBuilder {
    patient().read_timeout(READ_TIMEOUT)
}

impl Pools {
    pub fn new() -> Self {
        let plain = pool_for("http:", settings()).expect("rustls without roots loads nothing");
        Self { plain, secure: Arc::default(), for_bytes: Arc::default() }
    }

    /// For a request that carries a block's bytes, and has a time limit of its own.
    pub fn serving_bytes(&self, url: &Url) -> Result<&Client, TlsError> {
        let pool = &self.for_bytes[usize::from(url.scheme() == "https")];
        pool.get_or_init(|| pool_for(url.as_str(), patient())).as_ref().map_err(TlsError::clone)
    }

    pub fn serving(&self, url: &Url) -> Result<&Client, TlsError> {
        if url.scheme() != "https" {
            return Ok(&self.plain);
        }
        let secure = self.secure.get_or_init(|| pool_for(url.as_str(), settings()));
        secure.as_ref().map_err(TlsError::clone)
    }
}
