//! A node that hears of a protocol after its own.

use crate::{
    Folder,
    released::{Node, secret, start_nodes, unpack},
    restores::Homes,
};
use lattice_api::{
    client::Client,
    wire::{ErrorCode, Health},
};
use lattice_link::{Link, MESSAGES_VERSION, Socket, UdpSocket};
use lattice_ordering::{Ballot, CertifiedBallot, Message};
use lattice_protocol::{Certificate, Committee, Header, PROTOCOL_VERSION, VoteKind};
use std::{future::poll_fn, sync::Arc};

const NEXT_PROTOCOL: u16 = PROTOCOL_VERSION + 1;

/// As validator 3, shows validator `to` a finalization of the next protocol by `signers`.
async fn announce(folder: &Folder, to: u16, signers: &[u16]) {
    let genesis = serde_json::from_str(&folder.read("genesis.json")).unwrap();
    let committee = Arc::new(Committee::new(genesis).unwrap());
    let header = Header { version: NEXT_PROTOCOL, view: 9000, ..Header::default() };
    let ballot = Ballot { kind: VoteKind::Finalize, ..Ballot::notarize(&header, 8999) };
    let vote = |&by: &u16| (by, ballot.sign(committee.id(), &secret(folder, by)).signature);
    let certificate = Certificate::aggregate(&Vec::from_iter(signers.iter().map(vote))).unwrap();
    let message = lattice_node::Message::Ordering(Message::Certified(CertifiedBallot {
        ballot,
        certificate,
    }));
    let address = committee.genesis().validators[3].address.parse().unwrap();
    let mut socket = UdpSocket::bind(address, committee.genesis()).unwrap();
    let mut link = Link::new(committee, secret(folder, 3), 3, 1, tokio::time::Instant::now());
    link.send(&[to], message.encode(), &mut socket);
    // A new socket sends once it is polled. The nodes keep calling on validator 3.
    poll_fn(|context| socket.poll_receive(context, &mut |_, _| {})).await.unwrap();
}

async fn assert_outdated(folder: &Folder, node: &mut Node) {
    let is_outdated =
        |health: &Health| matches!(health, Health::Outdated { protocol: NEXT_PROTOCOL, .. });
    node.eventually(folder, async |api| api.health().await.ok().filter(is_outdated)).await;
    let said = &format!("the network runs protocol {NEXT_PROTOCOL} in view 9000");
    folder.says(&format!("status --node {}", node.client.url()), 1, said);
    node.eventually(folder, async |_| folder.read("log0").contains(said).then_some(())).await;
    let status = node.client.status().await.unwrap();
    assert_eq!((status.ready, status.node.voting), (false, 0));
}

#[tokio::test]
async fn a_quorum_on_a_later_protocol_stops_a_node_for_good_and_fewer_signers_do_not() {
    let folder = unpack("0.1.0.tar.gz");
    // That release kept no record, and a first start makes one.
    for seat in 0..3 {
        drop(crate::reset::start(&folder, &format!("--key v{seat}.key --data data{seat}")));
    }
    crate::released::trust_three(&folder);
    let mut nodes = start_nodes::<3>(&folder);
    let mut height = 0;
    for node in &mut nodes {
        height = node.eventually(&folder, async |api| api.validators().await.ok()).await.height;
    }

    // The log needs all three, so it moves only while each of them votes.
    announce(&folder, 1, &[2, 3]).await;
    let has_moved = async |api: &Client| {
        api.status()
            .await
            .ok()
            .filter(|status| status.node.peers_shunned > 0 && status.height > height + 3)
    };
    nodes[1].eventually(&folder, has_moved).await;

    announce(&folder, 0, &[1, 2, 3]).await;
    assert_outdated(&folder, &mut nodes[0]).await;
    let stands_still = async |api: &Client| {
        api.status().await.ok().filter(|status| status.final_age_ms > Some(4000))
    };
    nodes[1].eventually(&folder, stands_still).await;

    drop(nodes);
    let [mut restarted] = start_nodes(&folder);
    assert_outdated(&folder, &mut restarted).await;
}

#[tokio::test]
async fn a_node_whose_peers_have_moved_to_messages_that_it_cannot_read_denies_no_verdict() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    let network = homes.client(0).status().await.unwrap().network;
    homes.kill(3);
    let refusal = [&(MESSAGES_VERSION + 1).to_be_bytes(), &network.0[..4], &[0, 3]].concat();
    let (upgraded, old) = (std::net::UdpSocket::bind(homes.address(3)).unwrap(), homes.address(0));
    let refused = async |api: &Client| {
        upgraded.send_to(&refusal, old).unwrap();
        api.status().await.ok().filter(|status| status.mismatch.is_some())
    };
    homes.until(0, async |api| refused(api).await.map(|_| true)).await;
    assert_eq!(homes.client(0).health().await.unwrap(), Health::Ready { conflict: None });
    assert_eq!(homes.client(0).verdict(0, 2).await.unwrap(), None);

    (1..3).for_each(|node| homes.kill(node));
    let is_behind = |health| matches!(health, Health::Outdated { protocol: PROTOCOL_VERSION, .. });
    homes.until(0, async |api| Some(is_behind(refused(api).await?.health()))).await;
    let denial = homes.client(0).verdict(0, 2).await.unwrap_err();
    assert_eq!(denial.code(), Some(ErrorCode::CatchingUp));
    assert!(denial.to_string().contains("validator 3 runs another release"), "{denial}");
    assert!(homes.client(0).verdict(0, 1).await.unwrap().is_some());
}
