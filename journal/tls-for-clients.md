# TLS for commands and followers

Date: 2027-01-10 · Kind: decision · Crate: api · Status: stands

The manual advised a TLS proxy, and `--node` and `--upstream` refused its address. They now use rustls through reqwest. Its cryptography is AWS-LC, which the signing crates already built.

Turning on reqwest's feature was not enough. Its source shows that `build` then sets up the platform's verifier for every client, and that fails on a machine without root certificates, as the shipped container was. Plain `http://` would have stopped working there, and each short command would have parsed all roots for nothing. A review had found that a chain which uses reqwest itself could already cause that, as a panic.

So a pool for plain addresses is built with no roots, and one for `https` at its first use. That failure is an error which names `SSL_CERT_FILE`. `Client::new` keeps its signature, since chains call it. The container now has the roots.

`tests/cli/tls.rs` puts a real node behind a proxy, and tries a trusted certificate, an unknown one, one for another name, and a machine without roots.
