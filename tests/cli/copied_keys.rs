//! A liar that sees a rotation first, as a leader does, and logs its keys in a motion of its own.

use crate::released::{secret, start_nodes, unpack};
use lattice_api::{client::Client, wire::Outcome};
use lattice_protocol::{Change, Digest, Genesis, Motion, Petition, Secret, Signed};
use std::sync::{Arc, Mutex};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

const LIAR: u16 = 3;
const COPIES: usize = 2;

struct Liar {
    network: Digest,
    secret: Secret,
    node: Client,
    copied: Mutex<Vec<Motion>>,
}

impl Liar {
    async fn overhear(&self, request: &[u8]) -> Option<()> {
        let body = &request[request.iter().position(|&byte| byte == b'{')?..];
        let seen = serde_json::from_slice::<Signed<Motion>>(body).ok()?.message;
        let identity = seen.changes[0].new_identity()?.1.clone();
        let serial = {
            let mut copied = self.copied.lock().unwrap();
            (copied.len() < COPIES && !copied.contains(&seen)).then(|| copied.push(seen))?;
            copied.len() as u32 - 1
        };
        let changes = vec![Change::Keys { validator: 2, identity }];
        let copy = self.secret.sign(&self.network, Motion { validator: LIAR, serial, changes });
        let copy = Petition::Motion(copy);
        while !self.node.petition(&copy).await.is_ok_and(|it| it.status != Outcome::Pending) {}
        Some(())
    }

    async fn relay(self: Arc<Self>, client: TcpStream) -> std::io::Result<()> {
        let node = TcpStream::connect(self.node.url().trim_start_matches("http://")).await?;
        let ((mut asks, mut answers), (mut from_node, mut to_node)) =
            (client.into_split(), node.into_split());
        tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut answers).await });
        let mut request = vec![0; 1 << 16];
        while let len @ 1.. = asks.read(&mut request).await? {
            self.overhear(&request[..len]).await;
            to_node.write_all(&request[..len]).await?;
        }
        Ok(())
    }
}

#[tokio::test]
async fn a_rotation_outlasts_a_liar_that_logs_its_keys_first() {
    let folder = Arc::new(unpack("0.1.0.tar.gz"));
    let mut nodes = start_nodes::<4>(&folder);
    nodes[0].eventually(&folder, async |api| api.validators().await.ok()).await;
    let liar = Arc::new(Liar {
        network: serde_json::from_str::<Genesis>(&folder.read("genesis.json")).unwrap().id(),
        secret: secret(&folder, LIAR),
        node: Client::new(nodes[0].client.url()),
        copied: Mutex::default(),
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rotate = format!("rotate --key v0.key --node {}", listener.local_addr().unwrap());
    let relay = liar.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay.clone().relay(client));
        }
    });

    let place = folder.clone();
    let printed = tokio::task::spawn_blocking(move || place.run(&rotate, 0)).await.unwrap();
    let key = secret(&folder, 0).signing_key();
    assert!(printed.contains(&format!("Validator 0 has the key {key}")), "{printed}");
    assert_eq!(liar.copied.lock().unwrap().len(), COPIES);
}
