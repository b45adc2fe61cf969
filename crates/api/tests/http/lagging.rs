//! A node gives the last word only on what it knows, however far it lags and whichever keys have changed.

use crate::network::{Network, SEED, eventually, reading};
use futures::{StreamExt, future::join_all};
use lattice_api::{
    client::{Client, ClientError},
    wire::{ErrorCode, Health, Outcome, Receipt, Step, WaitsFor},
};
use lattice_protocol::{
    Approval, Block, Change, Entry, Finding, Motion, Petition, Secret, Signed, Succession,
};
use std::{
    sync::Arc,
    task::{Context, Wake, Waker},
    thread,
    time::Duration,
};
use tokio::{net::TcpListener, sync::mpsc};

const CUT_OFF: u16 = 3;

type Answer = Result<Outcome, Option<ErrorCode>>;

fn code(error: ClientError) -> Option<ErrorCode> {
    error.code()
}

/// What a client that follows the documents ends with.
async fn last_word(ask: impl AsyncFn() -> Result<Outcome, ClientError>) -> Answer {
    eventually(async || match ask().await {
        Ok(Outcome::Pending) => None,
        Err(error) if error.is_transient() => None,
        answer => Some(answer.map_err(code)),
    })
    .await
}

pub async fn petition(network: &Network, petition: &Petition) -> Answer {
    last_word(async || Ok(network.client(0).petition(petition).await?.status)).await
}

/// The same for a block, which no lane runs here. It is `Pending` only once it is in the log.
async fn submit(client: &Client, block: &Signed<Block>) -> Answer {
    eventually(async || match client.submit_block(block).await {
        Ok(Receipt { status: Outcome::Pending, waits_for, .. }) => {
            (waits_for == Some(WaitsFor::Data)).then_some(Ok(Outcome::Pending))
        }
        Err(error) if error.is_transient() => None,
        answer => Some(answer.map(|it| it.status).map_err(code)),
    })
    .await
}

fn motion(network: &Network, validator: u16, serial: u32, change: Change) -> (Motion, Petition) {
    let motion = Motion { validator, serial, changes: vec![change] };
    let signed =
        Secret::test_validator(SEED, validator).sign(network.committee.id(), motion.clone());
    (motion, Petition::Motion(signed))
}

pub fn rotation_of_3(network: &Network, nth: u16) -> Petition {
    let (id, new) = (network.committee.id(), Secret::test_newcomer(SEED, nth));
    let changes = vec![Change::Keys { validator: 3, identity: new.identity() }];
    let proposal = network.members[0].handle.settled().ledger.proposal(3, changes);
    Secret::test_validator(SEED, 3).sign(id, proposal.with_key_proof(id, |_| Some(new))).into()
}

fn approval(network: &Network, validator: u16, of: &Motion) -> Petition {
    let approval = Approval { validator, motion: of.id() };
    Petition::Approval(
        Secret::test_validator(SEED, validator).sign(network.committee.id(), approval),
    )
}

fn new_producer(nth: u16) -> Change {
    Change::Producer { shard: 0, key: Secret::test_newcomer(SEED, nth).signing_key() }
}

/// Gives shard 0 to newcomer 0, by validator 1's first motion.
pub async fn replace_producer(network: &Network) -> Petition {
    let (motion, signed) = motion(network, 1, 0, new_producer(0));
    for step in [signed.clone(), approval(network, 0, &motion), approval(network, 2, &motion)] {
        let first_answer = network.client(0).petition(&step).await.unwrap().status;
        assert_ne!(first_answer, Outcome::Repeat);
        petition(network, &step).await.unwrap();
    }
    signed
}

pub async fn await_all_in_force(network: &Network) {
    let passed = async || network.client(0).motions().await.unwrap().motions;
    eventually(async || passed().await.iter().all(|it| !it.has_passed()).then_some(())).await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_refuses_nothing_that_the_others_would_take() {
    let network = Network::ready().await;
    let early = network.open(1).await;
    let has_it = async || network.client(CUT_OFF).progress(0, 1).await.ok();
    eventually(has_it).await;
    network.cut_off(CUT_OFF, true);
    replace_producer(&network).await;
    let (second, signed) = motion(&network, 1, 1, new_producer(1));
    petition(&network, &signed).await.unwrap();
    await_all_in_force(&network).await;

    let block = network.block(0, 2, 1).message;
    let block = Secret::test_newcomer(SEED, 0).sign(network.committee.id(), block);
    let consent = approval(&network, 2, &second);
    // It would count in a dispute, which this node may have missed.
    let slow = network.report(2, early, reading(Finding::Valid, 5000));
    let stale = network.client(CUT_OFF);
    let answers = tokio::join!(
        async { stale.submit_block(&block).await.map(|it| it.status).map_err(code) },
        async { stale.petition(&signed).await.map(|it| it.status).map_err(code) },
        async { stale.petition(&consent).await.map(|it| it.status).map_err(code) },
        async { stale.submit_report(&slow).await.map(|it| it.status).map_err(code) },
    );
    let unsure = Err(Some(ErrorCode::CatchingUp));
    assert_eq!(answers, (unsure, unsure, unsure, Ok(Outcome::Pending)));

    network.cut_off(CUT_OFF, false);
    let taken = submit(stale, &block).await;
    assert!(taken.is_ok(), "{taken:?}");
}

#[tokio::test]
async fn nor_does_one_whose_heights_keep_arriving_late() {
    let network = Network::ready().await;
    let stale = network.client(CUT_OFF);
    network.delay(CUT_OFF, 2500);
    // Its heights stop for a while whenever it leads, so one try may not show the lag.
    for serial in 0..5 {
        let (motion, signed) = motion(&network, 1, serial, new_producer(0));
        petition(&network, &signed).await.unwrap();
        let height = network.client(0).status().await.unwrap().height;
        let consent = approval(&network, 2, &motion);
        let (answer, status) = tokio::join!(stale.petition(&consent), stale.current_status());
        assert!(answer.as_ref().err().is_none_or(ClientError::is_transient), "{answer:?}");
        let shown = status.map(|status| status.height);
        assert!(
            shown.as_ref().map_or_else(|it| it.is_transient(), |it| *it >= height),
            "{shown:?}"
        );
    }

    network.delay(CUT_OFF, 500);
    let forged = Signed { signature: network.block(0, 2, 1).signature, ..network.block(0, 1, 1) };
    let refused = submit(stale, &forged).await;
    assert_eq!(refused, Err(Some(ErrorCode::BadSignature)));
}

#[tokio::test]
async fn what_is_in_the_log_is_a_repeat_after_its_key_has_been_replaced() {
    let network = Network::ready().await;
    let rotation = rotation_of_3(&network, 3);
    let (closed, open) = (network.open(1).await, network.open(5).await);
    // A report on the open block would put the rotation off.
    network.count(3, closed, reading(Finding::Valid, 300)).await;
    join_all((0..3).map(|id| network.settle(id, closed, reading(Finding::Valid, 300)))).await;
    network.verdict(0, closed).await;
    petition(&network, &rotation).await.unwrap();
    let first = replace_producer(&network).await;
    petition(&network, &motion(&network, 1, 1, new_producer(1)).1).await.unwrap();
    let resent = petition(&network, &first).await;
    let pending = network.client(0).motions().await.unwrap().motions;
    let is_in_force = pending.iter().all(|entry| entry.motion.changes != [new_producer(0)]);
    assert!(resent == Ok(Outcome::Repeat) || is_in_force, "{resent:?}");
    await_all_in_force(&network).await;

    let forbidden = Err(Some(ErrorCode::BadSignature));
    assert_eq!(petition(&network, &rotation).await, Ok(Outcome::Repeat));
    for (slot, status) in [(1, Outcome::Repeat), (5, Outcome::Pending)] {
        let block = network.block(0, slot, 1);
        assert_eq!(submit(network.client(0), &block).await, Ok(status), "{slot}");
        let forged = Signed { signature: network.block(0, 9, 1).signature, ..block };
        assert_eq!(submit(network.client(0), &forged).await, forbidden);
    }
    assert_eq!(submit(network.client(0), &network.block(0, 9, 1)).await, forbidden);

    let report = async |validator, block| {
        let report = network.report(validator, block, reading(Finding::Valid, 300));
        last_word(async || Ok(network.client(0).submit_report(&report).await?.status)).await
    };
    assert_eq!(report(3, closed).await, Ok(Outcome::Repeat));
    assert_eq!(network.settle(3, closed, reading(Finding::Valid, 301)).await, Outcome::Late);
    assert_eq!(report(3, open).await, forbidden);
    let never_sent = network.block(0, 3, 1).message.reference();
    assert_eq!(report(2, never_sent).await, Err(Some(ErrorCode::UnknownBlock)));
    assert_eq!(report(3, never_sent).await, forbidden);
}

#[tokio::test]
async fn an_objection_that_is_kept_for_the_backing_is_pending_while_it_puts_off_its_keys_rotation()
{
    let network = Network::ready().await;
    // An unanswered objection soon opens a dispute, unless its author has opened another.
    let earlier = network.report(3, network.open(0).await, reading(Finding::Timeout, 12_000));
    network.client(0).submit_report(&earlier).await.unwrap();
    let block = network.open(1).await;
    let objection = network.report(3, block, reading(Finding::Timeout, 12_000));
    let send = async |report| {
        let receipt = network.client(0).submit_report(report).await;
        receipt.map(|receipt| receipt.status).map_err(code)
    };
    let is_held = || {
        let settled = network.members[0].handle.settled();
        settled.ledger.open_block(block.shard, block.slot).unwrap().holds(&objection)
    };
    while !is_held() {
        assert_eq!(send(&objection).await, Ok(Outcome::Pending));
    }
    let rotation = rotation_of_3(&network, 3);
    petition(&network, &rotation).await.unwrap();
    let stage = async || network.client(0).motions().await.unwrap().motions.remove(0).stage;
    let planned = stage().await;
    eventually(async || (stage().await != planned).then_some(())).await;
    assert_eq!(send(&objection).await, Ok(Outcome::Pending));
}

#[tokio::test]
async fn a_stream_ends_when_its_node_loses_its_seat() {
    let network = Network::ready().await;
    let block = network.open(1).await;
    let [_, checker] = network.back(block, 300).await;
    network.count(checker, block, reading(Finding::Valid, 300)).await;
    let served = network.verdict(3, block).await.verdict;
    let mut stream = network.client(3).events(None).await.unwrap();
    let rotation = rotation_of_3(&network, 3);
    petition(&network, &rotation).await.unwrap();
    await_all_in_force(&network).await;
    let ended = async { while stream.next().await.is_some() {} };
    tokio::time::timeout(Duration::from_secs(60), ended).await.expect("the stream goes on");

    // It serves what it has, and calls nothing missing.
    let (leaver, unsure) = (network.client(3), Some(Some(ErrorCode::CatchingUp)));
    assert_eq!(leaver.verdict(0, 1).await.unwrap().unwrap().verdict, served);
    assert_eq!(leaver.verdicts(0, 9).await.unwrap().verdicts, [served]);
    assert_eq!(leaver.progress(0, 1).await.unwrap().step, Step::Final);
    let mut succession = Succession::new(network.committee.clone());
    leaver.follow(&mut succession).await.expect("its proofs may need its handovers");
    assert_eq!(succession.current().era(), 1);
    assert_eq!(leaver.follow(&mut succession).await.err().map(code), unsure);
    assert_eq!(leaver.progress(0, 2).await.err().map(code), unsure);
    assert_eq!(leaver.verdict(0, 2).await.err().map(code), unsure);
    assert_eq!(leaver.verdicts(1, 9).await.err().map(code), unsure);
}

/// Holds up the node's thread just where it gives a receipt, as a busy machine may.
struct Stall;

impl Wake for Stall {
    fn wake(self: Arc<Self>) {
        thread::sleep(Duration::from_millis(300));
    }
}

#[tokio::test]
async fn a_block_can_be_read_as_soon_as_it_has_counted() {
    let network = Network::ready().await;
    let node = network.members[0].handle.clone();
    let router = lattice_api::router(node.clone(), Arc::default(), || 0, lattice_pages::routes());
    let _attention = node.attend().await;
    let (blocks, others): (Vec<_>, Vec<_>) = (0..4)
        .map(|slot| [0, 1].map(|nth| network.block((slot as u16 + nth) % 2, slot, 1)).into())
        .unzip();
    let (sending, mut sent) = mpsc::unbounded_channel();
    // As in a real node, HTTP has a thread of its own.
    let reader = tokio::task::spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.unwrap().block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()));
            tokio::spawn(lattice_api::serve(listener, router));
            for block in blocks {
                sending.send(()).unwrap();
                submit(&client, &block).await.unwrap();
                client.progress(block.message.shard, block.message.slot).await.unwrap();
            }
        })
    });
    let (stall, mut held) = (Waker::from(Arc::new(Stall)), Vec::new());
    for other in others {
        sent.recv().await;
        let mut receipt = Box::pin(node.submit(Entry::Block(other.into())));
        _ = receipt.as_mut().poll(&mut Context::from_waker(&stall));
        held.push(receipt);
    }
    reader.await.unwrap();
}

#[tokio::test]
async fn reports_are_not_listed_by_a_node_that_has_yet_to_record_one_that_has_counted() {
    let network = Network::ready().await;
    // The router's own task never gets to run, as if the machine were very busy.
    let idle = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let router = {
        let (_inside, node) = (idle.enter(), network.members[0].handle.clone());
        lattice_api::router(node, Arc::default(), || 0, lattice_pages::routes())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(lattice_api::serve(listener, router));
    network.back(network.open(1).await, 300).await;
    let listed = client.reports(0).await.map(|page| page.reports.len()).map_err(code);
    idle.shutdown_background();
    assert_eq!(listed, Err(Some(ErrorCode::CatchingUp)));
    assert_eq!(network.client(0).reports(0).await.unwrap().reports.len(), 1);
}

#[tokio::test]
async fn a_node_that_has_caught_up_counts_only_what_is_new() {
    let mut network = Network::ready().await;
    network.start_afresh(CUT_OFF).await;
    network.cut_off(CUT_OFF, true);
    let decide = async |slot| {
        let block = network.open(slot).await;
        for validator in 0..4 {
            let report = network.report(validator, block, reading(Finding::Valid, 300));
            _ = last_word(async || Ok(network.client(0).submit_report(&report).await?.status))
                .await;
        }
        network.verdict(0, block).await;
    };
    let metrics = async || {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = http.get(format!("{}/metrics", network.client(CUT_OFF).url()));
        request.send().await.unwrap().text().await.unwrap()
    };
    let accepted = |count| {
        format!("lattice_verdicts_total{{decision=\"accept\",disputed=\"false\"}} {count}\n")
    };
    decide(1).await;
    assert!(metrics().await.contains("\nlattice_own_stake NaN\n"), "it has only the genesis");

    network.cut_off(CUT_OFF, false);
    eventually(async || network.client(CUT_OFF).verdict(0, 1).await.ok().flatten()).await;
    let caught_up = metrics().await;
    assert!(caught_up.contains(&accepted(0)), "{caught_up}");
    assert!(caught_up.contains("\nlattice_own_stake 1000000000\n"));
    decide(2).await;
    eventually(async || metrics().await.contains(&accepted(1)).then_some(())).await;
}

#[tokio::test]
async fn of_approvals_that_are_sent_at_once_only_those_that_were_needed_count() {
    let network = Network::ready().await;
    let (motion, signed) = motion(&network, 1, 0, new_producer(0));
    petition(&network, &signed).await.unwrap();
    let approvals = [0, 2, 3].map(|validator| approval(&network, validator, &motion));
    let answers = join_all(approvals.iter().map(|it| petition(&network, it))).await;
    let counted = answers.iter().filter(|answer| **answer == Ok(Outcome::Counted)).count();
    assert!(counted <= 2 && answers.iter().all(Result::is_ok), "{answers:?}");
}

#[tokio::test]
async fn a_forked_node_does_not_pass_the_end_of_its_history_for_the_networks() {
    let mut network = Network::ready().await;
    // The rival is far ahead after its hold, and a node without a verdict of its own would take it.
    let block = network.open(1).await;
    let [_, checker] = network.back(block, 300).await;
    network.count(checker, block, reading(Finding::Valid, 300)).await;
    network.verdict(CUT_OFF, block).await;
    let mut stream = network.client(CUT_OFF).events(None).await.unwrap();
    network.cut_off(CUT_OFF, true);
    (0..3).for_each(|validator| network.stop(validator));
    for validator in 0..3 {
        network.start_afresh(validator).await;
    }
    let view = |node: usize| network.members[node].handle.stats().view;
    eventually(async || (view(0) > view(CUT_OFF.into()) + 4).then_some(())).await;
    eventually(async || network.members[0].handle.is_ready().then_some(())).await;
    network.cut_off(CUT_OFF, false);
    let stray = network.client(CUT_OFF);
    let is_forked = async || matches!(stray.health().await, Ok(Health::Forked { .. }));
    eventually(async || is_forked().await.then_some(())).await;

    let forked = Some(Some(ErrorCode::Forked));
    assert_eq!(stray.verdicts(1, 1).await.err().map(code), forked);
    assert_eq!(stray.events(None).await.err().map(code), forked);
    let ended = async { while stream.next().await.is_some() {} };
    tokio::time::timeout(Duration::from_secs(120), ended).await.expect("the stream goes on");
}

#[tokio::test]
async fn a_stream_ends_when_its_nodes_loop_stops_turning() {
    let network = Network::ready().await;
    let mut stream = network.client(3).events(None).await.unwrap();
    network.stop(3);
    let ended = async { while stream.next().await.is_some() {} };
    tokio::time::timeout(Duration::from_secs(60), ended).await.expect("the stream goes on");
    assert!(matches!(network.client(3).health().await, Ok(Health::Frozen { .. })));
    let refusal = network.client(3).events(None).await.err().map(code);
    assert_eq!(refusal, Some(Some(ErrorCode::CatchingUp)));
}

#[tokio::test]
async fn a_stream_ends_when_its_node_is_cut_off() {
    let network = Network::ready().await;
    let block = network.open(1).await;
    let [_, checker] = network.back(block, 300).await;
    network.count(checker, block, reading(Finding::Valid, 300)).await;
    network.verdict(CUT_OFF, block).await;
    let stale = network.client(CUT_OFF);
    let mut stream = stale.events(None).await.unwrap();
    network.cut_off(CUT_OFF, true);
    let ended = async { while stream.next().await.is_some() {} };
    tokio::time::timeout(Duration::from_secs(30), ended).await.expect("the stream goes on");
    assert_eq!(stale.events(None).await.err().map(code), Some(Some(ErrorCode::CatchingUp)));
    assert_eq!(stale.events(Some("0")).await.unwrap().count().await, 1, "it has one verdict");
    let (last_id, _) = stale.events(Some("0")).await.unwrap().next().await.unwrap().unwrap();
    let resumed = stale.events(Some(&last_id)).await;
    assert_eq!(resumed.err().map(code), Some(Some(ErrorCode::CatchingUp)));

    network.cut_off(CUT_OFF, false);
    eventually(async || stale.events(None).await.ok().map(drop)).await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_gives_no_account_of_a_block_as_current() {
    let network = Network::ready().await;
    network.cut_off(CUT_OFF, true);
    network.open(1).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let ask = async |node, slot| {
        let url = format!("{}/v1/blocks/0/{slot}?current=true", network.client(node).url());
        http.get(url).send().await.unwrap().status().as_u16()
    };
    assert_eq!(ask(CUT_OFF, 1).await, 503);
    for (slot, status) in [(1, 200), (2, 404)] {
        assert_eq!(
            eventually(async || Some(ask(0, slot).await).filter(|it| *it != 503)).await,
            status
        );
    }
}

#[tokio::test]
async fn a_node_that_is_cut_off_calls_nothing_absent() {
    let network = Network::ready().await;
    network.cut_off(0, true);
    let paths = [
        "verdicts/0/1",
        "verdicts/9/1",
        "verdicts?shard=9",
        "events?shard=9",
        "shards/9",
        "blocks/0/1",
        "validators/9",
    ];
    let ask = async |path| network.ask("GET", &format!("/v1/{path}"), "").await.0;
    assert_eq!(join_all(paths.map(&ask)).await, [503; 7]);
    assert_eq!(ask("no-such-route").await, 404);
    network.cut_off(0, false);
    for path in paths {
        assert_eq!(eventually(async || Some(ask(path).await).filter(|it| *it != 503)).await, 404);
    }
}

#[tokio::test]
async fn nor_does_one_that_lags_call_a_logged_block_unknown() {
    let network = Network::ready().await;
    network.delay(CUT_OFF, 2500);
    for slot in 1..4 {
        let report = network.report(2, network.open(slot).await, reading(Finding::Valid, 300));
        let answer = network.client(CUT_OFF).submit_report(&report).await;
        assert_ne!(answer.err().and_then(code), Some(ErrorCode::UnknownBlock));
    }
}

/// The quickest tenth is taken, so that a crowded machine cannot fail it.
#[tokio::test]
async fn one_denial_after_another_waits_for_no_tick() {
    let (network, mut waits) = (Network::ready().await, Vec::new());
    for slot in 0..100 {
        let asked = tokio::time::Instant::now();
        assert_eq!(eventually(async || network.client(0).verdict(0, slot).await.ok()).await, None);
        waits.push(asked.elapsed());
    }
    waits.sort();
    assert!(waits[10] < lattice_link::timers::TICK * 3 / 4, "{waits:?}");
}
