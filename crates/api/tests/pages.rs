//! What the live pages of a small real network tell a reader.

#[path = "http/network.rs"]
#[expect(dead_code, reason = "the tests of the API use the rest")]
mod network;

#[path = "pages/full_size.rs"]
mod full_size;

use futures::future::join_all;
use lattice_api::wire::{Outcome, alarm_cause};
use lattice_execution::Output;
use lattice_ledger::{AlarmKind, OWN_PLACES};
use lattice_protocol::{
    Approval, BlockRef, Change, Finding, Motion, PassCause, Petition, Secret, Succession,
};
use network::{Network, SEED, eventually, reading};
use std::time::Duration;

/// A page's words. Each run of tags becomes one `|`.
fn words(html: &str) -> String {
    let texts = html.split('<').filter_map(|part| Some(part.split_once('>')?.1));
    texts.filter(|text| !text.trim().is_empty()).collect::<Vec<_>>().join("|")
}

/// The number of seconds that comes after `label`, and is followed by `unit`.
fn seconds(page: &str, label: &str, unit: &str) -> f64 {
    let (_, rest) = page.split_once(label).unwrap_or_else(|| panic!("no {label}: {page}"));
    let mut numbers = rest.split('|').filter_map(|cell| cell.strip_suffix(unit)?.parse().ok());
    numbers.next().unwrap_or_else(|| panic!("no seconds after {label}: {page}"))
}

#[track_caller]
fn assert_says(page: &str, said: &[&str], unsaid: &[&str]) {
    for phrase in said {
        assert!(page.contains(phrase), "it does not say {phrase:?}: {page}");
    }
    for phrase in unsaid {
        assert!(!page.contains(phrase), "it says {phrase:?}: {page}");
    }
}

impl Network {
    async fn html(&self, path: &str) -> String {
        self.ask("GET", path, "").await.1
    }

    async fn page(&self, path: &str) -> String {
        words(&self.html(path).await)
    }

    /// Three find it far too long to vouch for.
    async fn refuse(&self, slot: u32) -> BlockRef {
        let block = self.open(slot).await;
        let count = |id| self.count(id, block, reading(Finding::Valid, 1450));
        join_all((0..3).map(count)).await;
        let reason = self.verdict(0, block).await.verdict.reason;
        assert_eq!(reason, Some(lattice_protocol::Reason::Refused));
        block
    }

    async fn accept(&self, slot: u32) {
        let block = self.open(slot).await;
        let [_, checker] = self.back(block, 300).await;
        self.count(checker, block, reading(Finding::Valid, 300)).await;
        self.verdict(0, block).await;
    }

    /// A block's backer loses all of its stake. Returns who that is.
    async fn ruin(&self, slot: u32) -> u16 {
        let block = self.open(slot).await;
        let [backer, others @ ..] = self.order(block).await;
        self.count(backer, block, reading(Finding::Valid, 100)).await;
        join_all(others.map(|id| self.count(id, block, reading(Finding::Timeout, 12_000)))).await;
        assert_eq!(self.verdict(0, block).await.verdict.slashed, [backer]);
        backer
    }
}

#[tokio::test]
async fn a_search_finds_what_was_asked_for_or_nothing() {
    let network = Network::ready().await;
    network.refuse(5).await;
    network.refuse(0).await;
    let search = async |text| network.page(&format!("/search?q={text}")).await;
    assert_says(&search("verdict 0/0").await, &["Shard 0, slot 0"], &["slot 5"]);
    assert_says(&search("verdict 0").await, &["Shard 0, slot 5"], &[]);
    for text in ["verdict 1,000", "verdict 1 000", "validator 1/2", "block 1"] {
        assert_says(&search(text).await, &["Nothing matches"], &[]);
    }
}

#[tokio::test]
async fn a_node_without_a_current_state_shows_no_stakes() {
    let network = Network::partly(1).await;
    let page = eventually(async || {
        Some(network.page("/validators").await).filter(|page| page.contains("|1 of 4 up"))
    });
    let said = ["no current state", "|1|down|2|down|3|down"];
    assert_says(&page.await, &said, &["1,000,000,000", "good standing", "absent"]);
}

#[tokio::test]
async fn a_shard_of_bad_blocks_is_held_which_is_no_overload_and_not_green() {
    let network = Network::ready().await;
    eventually(async || network.html("/").await.contains("status good").then_some(())).await;
    // Leaders admit only what the lanes have room for, so the last may get 503 at first.
    join_all((0..OWN_PLACES as u32).map(|slot| network.open(slot))).await;
    let warnings = async || network.client(0).status().await.unwrap().warnings.join("\n");
    eventually(async || (!warnings().await.contains("new blocks get 503")).then_some(())).await;
    join_all((0..OWN_PLACES as u32).map(|slot| network.refuse(slot))).await;
    let more = (8..60).map(|slot| network.block(0, slot, 1));
    let bodies = more.map(|block| serde_json::to_vec(&block).unwrap());
    let answers = join_all(bodies.map(|body| network.ask("POST", "/v1/blocks", body))).await;
    assert!(answers.iter().any(|(status, _)| *status == 503), "{answers:?}");
    let html = network.html("/blocks").await;
    assert_says(&html, &["Shard 0 is held for bad blocks"], &["add lanes", "status good"]);
    assert_says(&warnings().await, &["shard 0 is held for bad blocks"], &["add lanes"]);
    let shards = network.client(0).shards().await.unwrap().shards;
    assert!(shards.iter().all(|it| it.state.unwrap().held == (it.shard == 0)), "{shards:?}");
}

#[tokio::test]
async fn ages_go_on_while_nothing_becomes_final() {
    let network = Network::ready().await;
    network.dispute(0, 500).await;
    network.refuse(1).await;
    network.stop(2);
    network.stop(3);
    let before = seconds(&network.page("/").await, "|Alarms|", " s ago");
    tokio::time::sleep(Duration::from_secs(6)).await;
    let page = network.page("/").await;
    assert!(seconds(&page, "|Open disputes|", " s") >= 6.0, "{page}");
    assert!(seconds(&page, "|Alarms|", " s ago") >= before + 5.0, "{page}");
}

#[tokio::test]
async fn an_outage_counts_in_ages_and_each_duration_names_its_clock() {
    let network = Network::ready().await;
    network.refuse(0).await;
    let block = network.open(1).await;
    // This is the outage: all four nodes run on this thread.
    std::thread::sleep(Duration::from_secs(15));
    network.refuse(2).await;
    let page = network.page("/").await;
    let (_, oldest_alarm) = page.rsplit_once("bad-producer").unwrap();
    assert!(seconds(oldest_alarm, "|", " s ago") >= 13.0, "{page}");

    join_all((0..3).map(|id| network.count(id, block, reading(Finding::Valid, 1450)))).await;
    let verdict = network.verdict(0, block).await.verdict;
    let in_log_time = lattice_pages::view::duration(verdict.closed_us - verdict.logged_us);
    let page = network.page("/blocks/0/1").await;
    assert!(seconds(&page, "|By this node's clock", " s") >= 13.0, "{page}");
    assert_says(&page, &[&format!("in log time|{in_log_time}|")], &[]);
    let history = network.page("/history").await;
    assert_says(&history, &["Took, in log time", &format!("|{in_log_time}|")], &[]);
}

#[tokio::test]
async fn a_block_just_over_the_limit_waits_for_the_tie_and_no_one_is_counted_twice() {
    let network = Network::ready().await;
    let block = network.open(0).await;
    let near = |id| network.count(id, block, reading(Finding::Valid, 1100));
    near(0).await;
    let said = ["It waits for backers", "0 found it quick, 1 somewhat over the limit", "It awaits"];
    assert_says(&network.page("/blocks/0/0").await, &said, &["oppose"]);
    join_all([1, 2].map(near)).await;
    let said = ["It waits for its tie to be broken", "3 somewhat over the limit"];
    assert_says(&network.page("/blocks/0/0").await, &said, &["It awaits", "oppose"]);
}

#[tokio::test]
async fn captions_say_what_the_rules_do() {
    let network = Network::ready().await;
    let backer = network.ruin(0).await;
    assert_says(&network.page("/").await, &["than the reference machine"], &["median"]);
    for path in ["/validators".into(), format!("/validators/{backer}")] {
        let said = ["only if the bench is full"];
        assert_says(&network.page(&path).await, &said, &["for good", "never"]);
    }
    assert_says(alarm_cause(AlarmKind::Unchecked), &["no new answer"], &[]);
}

#[tokio::test]
async fn no_one_without_stake_is_in_good_standing_and_a_full_bench_is_not_green() {
    let network = Network::ready().await;
    eventually(async || network.html("/").await.contains("status good").then_some(())).await;
    let released = network.ruin(0).await;
    assert_ne!(network.ruin(1).await, released);
    let said = ["2 in good standing", "2 without stake", "The bench is full"];
    assert_says(&network.html("/").await, &said, &["status good"]);
    let page = network.page(&format!("/validators/{released}")).await;
    assert_says(&page, &["not on it", "released early, because the bench was full"], &[]);
}

#[tokio::test]
async fn in_a_halt_a_block_waits_for_a_quorum_and_for_no_one_who_is_up() {
    let network = Network::ready().await;
    network.open(0).await;
    network.stop(2);
    network.stop(3);
    let page = eventually(async || {
        Some(network.page("/blocks/0/0").await).filter(|it| it.contains("Nothing has become final"))
    });
    assert_says(&page.await, &["It waits for a quorum of 3", "It awaits validators |2|3|."], &[]);
}

#[tokio::test]
async fn a_block_that_is_sent_in_a_halt_is_timed_from_its_sending() {
    let network = Network::ready().await;
    let cut_off = |is_cut| [2, 3].map(|validator| network.cut_off(validator, is_cut));
    cut_off(true);
    tokio::time::sleep(Duration::from_secs(2)).await;
    let sent = std::time::Instant::now();
    tokio::join!(network.refuse(0), async {
        tokio::time::sleep(Duration::from_secs(14)).await;
        for path in ["/", "/blocks", "/shards/0"] {
            let page = network.page(path).await;
            assert!(seconds(&page, "|0/0|not logged yet", " s") >= 13.0, "{page}");
        }
        let ranking = network.page("/shards").await;
        assert!(seconds(&ranking, "|Last verdict|0|", " s") >= 13.0, "{ranking}");
        assert_says(&network.page("/shards/1").await, &["oldest first|None."], &["not logged"]);
        cut_off(false);
    });
    let (waited, page) = (sent.elapsed().as_secs_f64(), network.page("/blocks/0/0").await);
    let shown = seconds(&page, "|By this node's clock", " s");
    assert!((14.0..waited + 2.0).contains(&shown), "it took {waited} s: {page}");
    assert!(seconds(&page, "|Of that, before logging", " s") >= 10.0, "{page}");
    let shard = network.page("/shards/0").await;
    assert_eq!(seconds(&shard, "|Longest wait", " s"), shown, "{shard}");
    assert_says(&shard, &["oldest first|None."], &[]);
    assert_eq!(seconds(&network.page("/shards").await, "|Last verdict|0|", " s"), shown);
    let elsewhere = network.client(1).current_progress(0, 0).await.unwrap();
    assert_says(&elsewhere.remarks().join(" "), &["does not know when", "A stall of over 1"], &[]);
}

#[tokio::test]
async fn the_backlog_of_an_outage_is_no_reason_to_add_lanes() {
    let network = Network::ready().await;
    let cut_off = |is_cut| [2, 3].map(|validator| network.cut_off(validator, is_cut));
    cut_off(true);
    tokio::time::sleep(Duration::from_secs(12)).await;
    cut_off(false);
    // Each has its answer only once the log moves again.
    network.open(0).await;
    let bodies = (1..60).map(|slot| serde_json::to_vec(&network.block(0, slot, 1)).unwrap());
    let page = eventually(async || {
        Some(network.page("/").await).filter(|page| page.contains("new blocks get 503"))
    });
    let (page, _) =
        tokio::join!(page, join_all(bodies.map(|it| network.ask("POST", "/v1/blocks", it))));
    assert_says(&page, &["An outage of", "has left blocks waiting"], &["add lanes"]);
}

#[tokio::test]
async fn a_disputed_slot_keeps_its_square_however_many_follow() {
    let network = Network::ready().await;
    let (block, [_, _, rest @ ..]) = network.dispute(0, 300).await;
    for slot in 1..=13 {
        network.accept(slot).await;
    }
    assert_says(&network.html("/").await, &["0/0: in dispute", "0/3: accepted"], &["0/2: "]);
    join_all(rest.map(|id| network.count(id, block, reading(Finding::Valid, 300)))).await;
    network.verdict(0, block).await;
    assert_says(&network.html("/").await, &["0/0: accepted after a dispute"], &["0/2: "]);
}

#[tokio::test]
async fn what_a_block_needs_reads_right_for_one_and_for_none() {
    let network = Network::ready().await;
    let block = network.open(0).await;
    let [backer, others @ ..] = network.order(block).await;
    network.count(backer, block, reading(Finding::Valid, 300)).await;
    let page = network.page("/blocks/0/0").await;
    assert_says(&page, &["It is backed", " more vote"], &["1 more votes"]);
    // Two objections and the vouch are a quorum, but too few to slash the backer.
    let object = |&id| network.count(id, block, reading(Finding::Invalid, 300));
    join_all(others[..2].iter().map(object)).await;
    let said = ["0/0|disputed|3|the last reports", "Its dispute has 3 reports"];
    assert_says(&network.page("/").await, &said, &["0 more"]);
}

#[tokio::test]
async fn a_page_ignores_a_query_that_it_has_no_use_for() {
    let network = Network::ready().await;
    let paths = "/ /shards /shards/0 /blocks /validators /validators/0 /history /disputes /changes";
    for path in paths.split(' ') {
        assert_eq!(network.ask("GET", &format!("{path}?from=mail"), "").await.0, 200, "{path}");
    }
}

#[tokio::test]
async fn a_reload_of_the_history_shows_new_verdicts() {
    let network = Network::ready().await;
    network.refuse(0).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let opened = http.get(format!("{}/history", network.client(0).url())).send().await.unwrap();
    network.refuse(1).await;
    let reloaded = http.get(opened.url().clone()).send().await.unwrap();
    assert_says(&reloaded.text().await.unwrap(), &["verdict 1"], &[]);
}

#[tokio::test]
async fn a_search_finds_a_block_by_its_digest() {
    let network = Network::ready().await;
    let blocks = [network.refuse(5).await, network.refuse(6).await, network.open(7).await];
    for BlockRef { slot, digest, .. } in blocks {
        for text in [digest.to_string(), digest.to_string()[..24].to_uppercase()] {
            let page = network.page(&format!("/search?q={text}")).await;
            assert_says(&page, &[&format!("Shard 0, slot {slot}")], &[]);
        }
    }
    let page = network.page(&format!("/search?q={}", "ab".repeat(32))).await;
    assert_says(&page, &["No block in the log has"], &[]);
}

#[tokio::test]
async fn a_shards_page_has_only_its_own_verdicts_open_blocks_and_alarms() {
    let network = Network::ready().await;
    let refused = network.refuse(3).await;
    network.open(4).await;
    let verdict = network.verdict(0, refused).await.verdict;
    let wait_us = verdict.closed_us - verdict.logged_us;
    let account = network.client(0).progress(0, 3).await.unwrap();
    let since_sent = lattice_pages::view::duration(account.unlogged_us.unwrap() + wait_us);
    let wait = format!("Longest wait|{since_sent}|");
    let own = ["0/3|", "0/4|", "bad-producer", "1 alarm", "1 of 1", &wait];
    assert_says(&network.page("/search?q=shard 0").await, &own, &[]);
    assert_says(&network.page("/shards/1").await, &["Shard 1", "0 of 0"], &own);

    let detail = network.client(0).shard(0).await.unwrap();
    assert_eq!(
        (detail.entry.longest_wait_us, detail.verdicts),
        (Some(wait_us), vec![(&verdict).into()])
    );
    assert_eq!(
        (detail.blocks.unwrap()[0].slot, detail.alarms.unwrap()[0].kind),
        (4, AlarmKind::BadProducer)
    );
    let series = ["open_blocks", "recent_alarms", "recent_rejections"].map(|name| {
        format!("\nlattice_shard_{name}{{shard=\"0\"}} 1\nlattice_shard_{name}{{shard=\"1\"}} 0\n")
    });
    assert_says(&network.html("/metrics").await, &series.each_ref().map(String::as_str), &[]);
    assert_eq!(network.ask("GET", "/v1/shards/2", "").await.0, 404);
}

#[tokio::test]
async fn the_grid_has_the_verdicts_from_before_its_server_started() {
    let network = Network::ready().await;
    network.refuse(3).await;
    let node = network.members[0].handle.clone();
    let router = lattice_api::router(node, <_>::default(), || 0, lattice_pages::routes());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(lattice_api::serve(listener, router));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let page = http.get(url).send().await.unwrap().text().await.unwrap();
    assert_says(&page, &["0/3: rejected"], &[]);
}

impl Network {
    /// Returns once it is in force. A newcomer arrives, and never starts a node.
    async fn enact(&self, serial: u32, change: Change) {
        let (id, key) = (self.committee.id(), |validator| Secret::test_validator(SEED, validator));
        let motion = Motion { validator: 0, serial, changes: vec![change] };
        let approve =
            |validator| key(validator).sign(id, Approval { validator, motion: motion.id() });
        let mut petitions = vec![Petition::Motion(key(0).sign(id, motion.clone()))];
        petitions.extend((1..4).map(approve).map(Petition::Approval));
        petitions.extend(
            motion
                .arrivals()
                .map(|(it, _)| Petition::Arrival(Secret::test_newcomer(SEED, 0).sign(id, it))),
        );
        for petition in &petitions {
            while self.client(0).petition(petition).await.unwrap().status == Outcome::Pending {}
        }
        while self.client(0).motions().await.map_or(true, |page| page.total > 0) {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }
}

#[tokio::test]
async fn a_seat_comes_and_goes_and_a_dispute_is_shown_by_the_set_that_judged_it() {
    let network = Network::ready().await;
    let enact = async |serial, change| {
        tokio::time::timeout(Duration::from_secs(180), network.enact(serial, change)).await.unwrap()
    };
    let unread = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let (identity, address) =
        (Secret::test_newcomer(SEED, 0).identity(), unread.local_addr().unwrap().to_string());
    enact(0, Change::AddSeat { validator: 6, identity, address }).await;
    assert_says(&network.page("/validators/6").await, &["new operator"], &["vacant"]);
    let block = network.open(0).await;
    enact(1, Change::VacateSeat { validator: 6 }).await;
    network.count(0, block, reading(Finding::Valid, 300)).await;
    let objections = [1, 2, 3].map(|id| network.report(id, block, reading(Finding::Invalid, 300)));
    join_all(objections.iter().map(|report| network.client(0).submit_report(report))).await;

    // Among five, these three could not have slashed anyone.
    let (proved, mut known) =
        (network.verdict(0, block).await, Succession::new(network.committee.clone()));
    known.verify(&proved.proof, &proved.verdict).unwrap();
    assert_eq!((known.rules_of(&proved.verdict).validators, proved.verdict.slashed), (4, vec![0]));
    assert_says(&network.page("/blocks/0/0").await, &["4 of 4"], &["of 5"]);
    assert_says(
        &network.page("/validators").await,
        &["|6|1,000,000,000|vacant"],
        &["|5|0|", "absent"],
    );
    assert_says(&network.page("/validators/6").await, &["This seat is vacant"], &["127.0.0.1"]);
    assert_says(&network.page("/changes").await, &["seat 6 is added", "seat 6 is vacated"], &[]);
    assert_says(
        &network.html("/metrics").await,
        &["lattice_validators 4", "lattice_vacant_seats 3"],
        &[],
    );
    let leaver = network.client(0).validator(6).await.unwrap();
    assert!(leaver.entry.vacant && leaver.holders[0].last_height.is_some(), "{leaver:?}");
}

#[tokio::test]
async fn a_retired_shards_empty_slot_promises_nothing() {
    let network = Network::ready().await;
    assert_says(&network.page("/blocks/1/99").await, &["Nothing to show yet"], &[]);
    let retirement = network.enact(0, Change::RetireShard { shard: 1 });
    tokio::time::timeout(Duration::from_secs(180), retirement).await.unwrap();
    let (status, html) = network.ask("GET", "/blocks/1/99", "").await;
    assert_eq!(status, 404);
    assert_says(&html, &["Shard 1 is retired", "will have no verdict"], &["yet", "data-live"]);
}

#[tokio::test]
async fn a_block_that_waits_for_its_data_is_shown_so() {
    let network = Network::ready().await;
    let block = network.open(1).await;
    for (id, said) in [(0, "Its data has yet to reach 1"), (1, "waiting for data")] {
        eventually(async || network.client(id).progress(0, 1).await.ok()).await;
        let lane = &network.members[usize::from(id)].lane;
        lane.send(Output::Pass(block, PassCause::NoData)).await.unwrap();
        eventually(async || network.page("/blocks/0/1").await.contains(said).then_some(())).await;
    }
    let said = ["2 validators say that they cannot get it", "it lapses in"];
    assert_says(&network.page("/blocks/0/1").await, &said, &["rejected", "backers"]);
    assert_says(&network.page("/blocks").await, &["waiting for data"], &[]);
    assert_says(&network.html("/metrics").await, &["lattice_blocks_awaiting_data 1"], &[]);
    assert_eq!(network.client(0).progress(0, 1).await.unwrap().awaits, [0, 1]);
}

#[tokio::test]
async fn a_block_on_which_validators_are_stuck_does_not_pose_as_waiting_for_data() {
    let network = Network::ready().await;
    let block = network.open(1).await;
    for (cause, said) in
        [(PassCause::NoData, "waiting for data"), (PassCause::Stuck, "cannot be run")]
    {
        for id in [0, 1] {
            eventually(async || network.client(id).progress(0, 1).await.ok()).await;
            network.members[usize::from(id)].lane.send(Output::Pass(block, cause)).await.unwrap();
        }
        eventually(async || network.page("/blocks/0/1").await.contains(said).then_some(())).await;
    }
    let said = ["keeps 2 from running it", "it lapses in"];
    assert_says(&network.page("/blocks/0/1").await, &said, &["rejected", "for data", "its data"]);
    let progress = network.client(0).progress(0, 1).await.unwrap();
    assert_eq!((progress.stuck, progress.waits_for), (true, None));
}

#[tokio::test]
async fn a_block_that_cannot_be_run_is_not_shown_as_a_bad_one() {
    let network = Network::ready().await;
    let block = network.open(1).await;
    let lack = async |id: u16| {
        eventually(async || network.client(id).progress(0, 1).await.ok()).await;
        let lane = &network.members[usize::from(id)].lane;
        lane.send(Output::Pass(block, PassCause::Unavailable)).await.unwrap();
    };
    assert_says(&network.page("/blocks/0/1").await, &["It waits for backers"], &["rejected"]);
    lack(0).await;
    let ledger = || network.members[0].handle.settled().ledger.clone();
    eventually(async || ledger().open_block(0, 1)?.vote(0).is_cast().then_some(())).await;
    let said = ["and 0 would not accept it", "1 could not run it"];
    assert_says(&network.page("/blocks/0/1").await, &said, &["rejected"]);
    lack(1).await;
    network.verdict(0, block).await;
    assert_says(&network.page("/blocks/0/1").await, &["could not run it"], &["would not vouch"]);
    assert_says(&network.page("/shards/0").await, &["could not run"], &[]);
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_node_that_is_alone_among_900_says_so_and_calls_nothing_missing() {
    let sink = std::net::UdpSocket::bind("0.0.0.0:0").unwrap();
    let network = Network::one_of_900(&sink).await;
    let page = eventually(async || {
        Some(network.page("/validators").await).filter(|page| page.contains("1 of 900 up"))
    });
    assert_says(&page.await, &["600 needed", "no current state"], &["good standing"]);
    let paths =
        "/ /validators/899 /shards /shards/39 /blocks /blocks/39/1 /history /disputes /changes";
    for path in paths.split(' ') {
        let (status, html) = network.ask("GET", path, "").await;
        assert!([200, 503].contains(&status), "{path}: {status}");
        assert_says(&html.to_lowercase(), &["catching up"], &["status good"]);
    }
}
