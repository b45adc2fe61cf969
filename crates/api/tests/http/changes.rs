//! Motions, approvals, and the proofs that lead across a handover.

use crate::network::{Network, SEED, eventually, reading};
use lattice_api::wire::{Outcome, ProvedVerdict, Stage, VerdictPage};
use lattice_protocol::{
    Approval, Change, Finding, Motion, Petition, Proposal, Rules, Secret, Succession,
};
use serde_json::json;

async fn settle(network: &Network, petition: &Petition) -> Outcome {
    eventually(async || {
        let status = network.client(0).petition(petition).await.unwrap().status;
        (status != Outcome::Pending).then_some(status)
    })
    .await
}

#[tokio::test]
async fn a_motion_passes_and_each_proof_leads_from_the_genesis() {
    let network = Network::ready().await;
    let (id, client) = (network.committee.id(), network.client(0));
    let key = |validator| Secret::test_validator(SEED, validator);
    let rules = Rules { depth_us: 3_000_000, ..network.committee.rules().clone() };
    let motion = Motion { validator: 1, serial: 0, changes: vec![Change::Rules(rules.clone())] };
    let approval = |validator| key(validator).sign(id, Approval { validator, motion: motion.id() });
    for (path, body, status, cause) in [
        ("motions", json!(key(2).sign(id, motion.clone())).to_string(), 403, "validator 1"),
        (
            "motions",
            json!(key(1).sign(id, Motion { serial: 5, ..motion.clone() })).to_string(),
            422,
            "serial 0",
        ),
        ("motions", json!(key(1).sign(id, motion.clone())).to_string(), 422, "/v1/proposals"),
        ("motions", " ".repeat(40_000), 413, "32768 bytes"),
        ("approvals", json!(approval(2)).to_string(), 422, "no such open motion"),
    ] {
        let (got, answer) = network.ask("POST", &format!("/v1/{path}"), body).await;
        assert!(got == status && answer.contains(cause), "{path}: {got} {answer}");
    }

    let proposal = Proposal::new(motion.clone(), None, network.committee.rules());
    let proposal = key(1).sign(id, proposal).into();
    settle(&network, &proposal).await;
    assert_eq!(settle(&network, &proposal).await, Outcome::Repeat);
    settle(&network, &Petition::Approval(approval(2))).await;
    let stage = client.motions().await.unwrap().motions.remove(0).stage;
    assert!(matches!(&stage, Stage::Open { approvals, .. } if *approvals == [1, 2]), "{stage:?}");
    assert_eq!(client.validator(1).await.unwrap().next_serial, 1);
    settle(&network, &Petition::Approval(approval(3))).await;
    let passed = client.motions().await.unwrap();
    assert!(passed.motions[0].has_passed() && passed.coming_rules == rules, "{passed:?}");

    for slot in 0..2 {
        let block = network.open(slot).await;
        let [_, checker] = network.back(block, 300).await;
        network.count(checker, block, reading(Finding::Valid, 300)).await;
        network.verdict(0, block).await;
    }
    let stakes = eventually(async || {
        client.stakes().await.unwrap().filter(|proof| proof.handovers.len() == 1)
    })
    .await;
    let genesis = || Succession::new(network.committee.clone());
    genesis().verify_stakes(&stakes).unwrap();
    let status = client.status().await.unwrap();
    assert_eq!((status.era, status.pending_motions, status.rules), (1, 0, rules));

    let mut followed = genesis();
    client.follow(&mut followed).await.unwrap();
    for (query, mut known, carried) in [
        ("", genesis(), [1, 1]),
        ("&known_handovers=0", genesis(), [1, 0]),
        ("&known_handovers=1", followed, [0, 0]),
    ] {
        let (_, page) = network.ask("GET", &format!("/v1/verdicts?proofs=true{query}"), "").await;
        let page: VerdictPage<ProvedVerdict> = serde_json::from_str(&page).unwrap();
        assert!(page.verdicts.iter().map(|proved| proved.proof.handovers.len()).eq(carried));
        page.verdicts.iter().for_each(|it| known.verify(&it.proof, &it.verdict).unwrap());
    }
}
