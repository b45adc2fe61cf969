//! Commands and a follower that reach their node through a proxy that speaks TLS.

use crate::{launch::Running, restores::Homes};
use rcgen::generate_simple_self_signed;
use std::{net::SocketAddr, sync::Arc};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, crypto::aws_lc_rs},
};

/// Gives its address, and its certificate.
async fn proxy(node: SocketAddr) -> (String, String) {
    let own = generate_simple_self_signed(["localhost".into()]).unwrap();
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![own.cert.der().clone()], own.signing_key.into());
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://localhost:{}", listener.local_addr().unwrap().port());
    tokio::spawn(async move {
        loop {
            let handshake = acceptor.accept(listener.accept().await.unwrap().0);
            tokio::spawn(async move {
                let (mut client, mut node) = (handshake.await?, TcpStream::connect(node).await?);
                tokio::io::copy_bidirectional(&mut client, &mut node).await
            });
        }
    });
    (url, own.cert.pem())
}

#[test]
fn only_a_proxy_with_a_trusted_certificate_for_its_name_is_believed() {
    let homes = Homes::started();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let [(url, trusted), (_, other)] = [0, 1].map(|_| runtime.block_on(proxy(homes.address(0))));
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    for (name, roots) in [("trusted", trusted), ("other", other), ("none", String::new())] {
        homes.folder.write(name, roots);
    }
    let command = |roots: &str, arguments: &str| {
        let mut command = homes.folder.command(arguments);
        command.env("SSL_CERT_FILE", roots).env_remove("SSL_CERT_DIR");
        command
    };
    let says = |roots: &str, arguments: &str, code: i32, expected: &str| {
        let output = command(roots, arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(code), "{arguments}: {text}");
        assert!(text.contains(expected), "{arguments}: {text}");
    };
    let submit =
        |slot, node: &str| format!("submit --key p.key --slot {slot} --units 9 --node {node}");

    says("trusted", &submit(1, &url), 0, "accept");
    says("other", &format!("{} --timeout 1s", submit(1, &url)), 3, "invalid peer certificate");
    says("other", &format!("status --node {url}"), 3, "invalid peer certificate");
    let by_address = url.replace("localhost", "127.0.0.1");
    says("trusted", &format!("status --node {by_address}"), 3, "not valid for name");
    says("none", &format!("status --node {url}"), 2, "SSL_CERT_FILE");
    says("none", &submit(2, &homes.address(0).to_string()), 0, "accept");

    let follow = format!("follow --data 4 --api {} --upstream {url}", homes.address(4));
    says("none", &follow, 3, "SSL_CERT_FILE");
    let _follower = Running::of(&mut command("trusted", &follow));
    says("none", &submit(3, &homes.address(4).to_string()), 0, "accept");
}
