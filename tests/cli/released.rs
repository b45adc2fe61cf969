//! Today's nodes on the data that a release stored (`released/README.md`).

use crate::{Folder, LATTICE, repository};
use lattice_api::{client::Client, wire::ProvedVerdict};
use lattice_protocol::Committee;
use std::{
    fs::File,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    process::{Child, Command},
    time::Duration,
};

struct Node {
    process: Child,
    client: Client,
    log: String,
}

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

impl Node {
    /// Polls until there is an answer. The limit only keeps a failing test from hanging.
    async fn eventually<T>(
        &mut self,
        folder: &Folder,
        attempt: impl AsyncFn(&Client) -> Option<T>,
    ) -> T {
        for _ in 0..3000 {
            if let Some(answer) = attempt(&self.client).await {
                return answer;
            }
            if self.process.try_wait().unwrap().is_some() {
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        panic!("the node gave no answer:\n{}", folder.read(&self.log));
    }
}

/// Moves the validators to free ports, on a loopback address of their own so that those stay free.
fn start_nodes(folder: &Folder) -> [Node; 4] {
    let any_port = (Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1), 0);
    let peers = [(); 4].map(|()| UdpSocket::bind(any_port).unwrap());
    let peers = peers.map(|socket| socket.local_addr().unwrap());
    let apis = [(); 4].map(|()| TcpListener::bind(any_port).unwrap());
    let apis = apis.map(|listener| listener.local_addr().unwrap());
    folder.edit_json("genesis.json", |genesis| {
        for (validator, address) in peers.iter().enumerate() {
            genesis["validators"][validator]["address"] = address.to_string().into();
        }
    });
    std::array::from_fn(|validator| {
        let (api, log) = (apis[validator], format!("log{validator}"));
        let arguments = format!("node --key v{validator}.key --data data{validator} --api {api}");
        let process = Command::new(LATTICE)
            .args(arguments.split(' '))
            .current_dir(&folder.0)
            .stderr(File::create(folder.path(&log)).unwrap())
            .spawn()
            .unwrap();
        Node { process, client: Client::new(&format!("http://{api}")), log }
    })
}

#[tokio::test]
async fn a_network_stopped_by_the_first_release_keeps_its_verdicts_and_goes_on() {
    let (folder, archive) = (Folder::new(), repository("tests/cli/released/0.1.0.tar.gz"));
    let unpacked = Command::new("tar").arg("-xzf").arg(archive).current_dir(&folder.0).status();
    assert!(unpacked.unwrap().success());
    assert_eq!(folder.run("verify verdicts.jsonl", 0).matches("(final: ").count(), 25);
    let parse = |line| serde_json::from_str::<ProvedVerdict>(line).unwrap().verdict;
    let stored = folder.read("verdicts.jsonl");
    let stored: Vec<_> = stored.lines().map(parse).collect();
    let committee = Committee::new(serde_json::from_str(&folder.read("genesis.json")).unwrap());
    let committee = committee.unwrap();
    let proved = |ProvedVerdict { verdict, proof }| {
        assert_eq!(proof.verify(&committee, &verdict), Ok(()));
        verdict
    };

    let mut nodes = start_nodes(&folder);
    for node in &mut nodes {
        let page = node.eventually(&folder, async |api| api.proved_verdicts(0, 100).await.ok());
        assert_eq!(page.await.verdicts.into_iter().map(proved).collect::<Vec<_>>(), stored);
        let validators = node.client.validators().await.unwrap().validators;
        let stakes: Vec<_> = validators.iter().map(|validator| validator.stake).collect();
        assert_eq!(stakes, [1_000_000_000, 1_000_000_000, 0, 900_000_000]);
        let first = node.client.verdict(0, 1).await.unwrap().map(proved);
        assert_eq!(first.as_ref(), stored.first());
    }

    // Any decision will do: a machine ten times off the stored reference speed backs nothing.
    let url = nodes[0].client.url();
    folder.run(&format!("submit --key shard0.key --slot 26 --units 9 --no-wait --node {url}"), 0);
    for node in &mut nodes {
        let served = node.eventually(&folder, async |api| api.verdict(0, 26).await.ok()?).await;
        assert_eq!(proved(served).sequence, 25);
    }
}
