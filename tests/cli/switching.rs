//! What a switch means to the release that it ends.

use crate::restores::Homes;
use lattice_api::{
    client::ClientError,
    wire::{ErrorCode, Health},
};
use lattice_node::THIS_RELEASE;
use lattice_protocol::{Approval, Digest, Motion, Petition, Release, Secret};

impl Homes {
    async fn petition(
        &self,
        node: u16,
        sign: impl FnOnce(&Secret, &Digest) -> Petition,
    ) -> Result<(), ClientError> {
        let file: serde_json::Value =
            serde_json::from_str(&self.folder.read(&format!("{node}/v.key"))).unwrap();
        let secret = Secret::from_seed(file["secret"].as_str().unwrap().parse().unwrap());
        let api = self.client(0);
        api.petition(&sign(&secret, &api.status().await?.network)).await.map(drop)
    }

    async fn signal(&self, validator: u16, release: Release) -> Digest {
        let motion = Motion { validator, serial: 0, changes: vec![release.into()] };
        let id = motion.id();
        let sent =
            self.petition(validator, |key, network| Petition::Motion(key.sign(network, motion)));
        sent.await.map(|()| id).unwrap()
    }

    async fn approve(&self, validator: u16, motion: Digest) -> Result<(), ClientError> {
        let approval = Approval { validator, motion };
        self.petition(validator, |key, network| Petition::Approval(key.sign(network, approval)))
            .await
    }

    async fn await_next_era(&self) {
        for node in 0..4 {
            self.until(node, async |api| Some(api.status().await.ok()?.era == 1)).await;
        }
    }
}

#[tokio::test]
async fn no_switch_passes_with_too_few_and_the_release_that_it_ends_says_so_at_once() {
    let (homes, next) = (Homes::started(), Release { protocol: 77, messages: 9 });
    homes.decide(1).await;
    let (motion, _) = (homes.signal(0, next).await, homes.signal(2, next).await);
    let refusal = homes.approve(2, motion).await.unwrap_err().to_string();
    assert!(refusal.contains("only 2 validators are ready"), "{refusal}");

    homes.signal(3, next).await;
    for node in [2, 3] {
        homes.approve(node, motion).await.unwrap();
    }
    homes.await_next_era().await;
    let left = homes.client(1);
    assert!(matches!(left.health().await.unwrap(), Health::Outdated { protocol: 77, .. }));
    assert_eq!(left.verdict(0, 2).await.unwrap_err().code(), Some(ErrorCode::CatchingUp));
    assert!(left.verdict(0, 1).await.unwrap().is_some());

    // No next release takes over, so the switch lapses.
    homes.until(1, async |api| Some(api.status().await.ok()?.outdated.is_none())).await;
    homes.decide(2).await;
}

#[test]
fn the_flag_that_ran_an_earlier_release_is_refused_with_the_step_that_replaces_it() {
    let (homes, step) = (Homes::new(), "stop the node, replace the program and start it");
    homes.folder.write("node.toml", "previous = 'old'");
    for setting in ["--previous old", "--config node.toml"] {
        homes.folder.says(&format!("node {} {setting}", homes.flags(0)), 2, step);
    }
    assert!(!homes.folder.path("0/data").exists());
}

#[tokio::test]
async fn a_folder_that_a_later_release_has_used_is_refused_and_left_as_it_is() {
    let mut homes = Homes::new();
    homes.start(0);
    homes.until(0, async |api| Some(api.status().await.is_ok())).await;
    homes.kill(0);
    let Release { protocol, messages } = THIS_RELEASE;
    let [ours, next] =
        [messages, messages + 1].map(|it| format!("protocol-{protocol}-messages-{it}"));
    homes.shell(&format!("mv 0/data/{ours} 0/data/{next}; cp -a 0 before"));
    homes.folder.says(&format!("node {}", homes.flags(0)), 3, "a later release has used 0/data");
    homes.shell("diff -r 0 before");
}
