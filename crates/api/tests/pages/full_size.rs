//! The pages of 900 validators and 40 shards, over HTTP. The ledger and the archive are real, and
//! the test stands in for the log, since so many nodes would take minutes.

#[path = "../../../ledger/tests/ledger/harness.rs"]
#[expect(dead_code, reason = "the tests of the ledger use the rest")]
mod harness;

use super::{assert_says, network::SEED, words};
use harness::{Net, timeout, valid};
use lattice_ledger::Class;
use lattice_node::{Attendance, Handle};
use lattice_protocol::{
    BlockRef, Certificate, Committee, Finality, Genesis, Header, HexBytes, Rules, ValidatorId,
    Verdict,
};
use lattice_store::{MemoryDisk, StoredSuccession};
use std::{collections::BTreeSet, ops::Range, sync::Arc};

const DOWN: Range<ValidatorId> = 800..850;
/// A live page is fetched every second.
const MOST_BYTES: usize = 512 << 10;

struct Site {
    url: String,
    http: reqwest::Client,
    /// That of a dispute in which all 900 reported, and the backers and a hundred more lied.
    closed: Verdict,
    /// Its dispute has 450 reports.
    open: BlockRef,
}

impl Site {
    async fn start() -> Self {
        let rules = Rules::default();
        let mut net = Net::cold(rules.clone());
        net.greet(0..rules.validators);
        let mut verdicts = Vec::new();
        for _ in 0..2 * rules.shards {
            verdicts.extend(net.run_block(|_| Some(valid(400))).verdicts);
        }
        let (block, ..) = net.disputed(Class::Bad);
        let rest = net.unreported(block);
        net.report_all(&rest[..100], block, valid(400));
        let closed = net.report_all(&rest[100..], block, timeout()).verdicts.remove(0);
        verdicts.push(closed.clone());
        let (open, ..) = net.disputed(Class::Short);
        let missing = 450 - net.open(open).evidence.len();
        net.report_all(&net.unreported(open)[..missing], open, valid(400));

        let genesis = Genesis::for_test(SEED, rules, |seat| format!("unreached:{}", seat + 1));
        let (committee, disk) = (Committee::new(genesis).unwrap(), Arc::new(MemoryDisk::new()));
        let archive = lattice_store::open(disk.clone(), committee.id(), 0).unwrap().archive;
        archive.append(&verdicts).unwrap();
        let header = Header {
            version: lattice_protocol::PROTOCOL_VERSION,
            time_us: net.ledger.now_us(),
            verdict_count: net.ledger.verdict_count(),
            verdict_root: archive.frontier().root(),
            ..Header::default()
        };
        let certificate = Certificate { signers: <_>::default(), signature: HexBytes([0; 48]) };
        let node = Handle::still(
            StoredSuccession::open(committee.into(), disk).unwrap(),
            0,
            archive,
            (net.ledger.into(), Finality { header, parent_view: 0, certificate }),
            Attendance { unreached: DOWN.collect(), ..Attendance::default() },
        );
        let router = lattice_api::router(node, <_>::default(), || 0, lattice_pages::routes());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(lattice_api::serve(listener, router));
        Self { url, http: reqwest::Client::builder().no_proxy().build().unwrap(), closed, open }
    }

    async fn html(&self, path: &str) -> String {
        let response = self.http.get(format!("{}{path}", self.url)).send().await.unwrap();
        assert_eq!(response.status(), 200, "{path}");
        let html = response.text().await.unwrap();
        assert!(html.len() < MOST_BYTES, "{path} has {} bytes", html.len());
        html
    }

    async fn page(&self, path: &str) -> String {
        words(&self.html(path).await)
    }
}

fn links(html: &str) -> impl Iterator<Item = &str> {
    html.split(" href=\"").skip(1).filter_map(|rest| Some(rest.split_once('"')?.0))
}

fn linked_validators(html: &str) -> Vec<ValidatorId> {
    links(html).filter_map(|path| path.strip_prefix("/validators/")?.parse().ok()).collect()
}

#[tokio::test]
async fn among_900_the_overview_is_right_and_all_its_links_lead_somewhere() {
    let site = Site::start().await;
    let (html, Site { closed, open, .. }) = (site.html("/").await, &site);
    let [closed, open] = [closed.block(), *open].map(|it| format!("{}/{}", it.shard, it.slot));
    let said = [
        "850 of 900 up, 600 needed",
        "|Verdicts|81|Open blocks|1|",
        &format!("|{open}|450 in, 600 needed|"),
        &format!("|{open}|disputed|450|150 more|"),
        &format!("|{closed}|verdict 80|rejected|103|"),
        "103 slashed",
    ];
    assert_says(&words(&html), &said, &[]);
    assert_says(&html, &[&format!("{open}: in dispute"), &format!("{closed}: rejected")], &[]);
    assert_eq!(["class=\"shard\"", ": accepted\""].map(|it| html.matches(it).count()), [40, 80]);
    for path in BTreeSet::from_iter(links(&html).filter(|it| it.starts_with('/'))) {
        site.html(path).await;
    }
    assert_says(&site.page("/shards").await, &["40 shards, the longest", "|1 of 3|"], &[]);
    assert_says(&site.page("/history").await, &["81 in all", "verdict 56|"], &["verdict 55|"]);
}

#[tokio::test]
async fn among_900_each_validator_is_listed_once_and_a_dispute_names_all_whom_it_slashed() {
    let site = Site::start().await;
    let Verdict { shard, slot, slashed, .. } = &site.closed;
    let table = site.html("/validators").await;
    let listed = linked_validators(table.split_once("<tbody>").unwrap().1);
    assert_eq!((listed.len(), BTreeSet::from_iter(&listed).len()), (900, 900));
    let (down, rest) = listed.split_at(DOWN.len());
    assert!(down.iter().all(|id| DOWN.contains(id)), "{down:?}");
    let slashed_and_up = Vec::from_iter(slashed.iter().copied().filter(|id| !DOWN.contains(id)));
    assert_eq!(rest[..slashed_and_up.len()], slashed_and_up);

    let path = format!("/blocks/{shard}/{slot}");
    let html = site.html(&path).await;
    let said = ["|Reports|900 of 900|Slashed|103|", "a quorum refuted 3 backers"];
    assert_says(&words(&html), &said, &[]);
    let story = html.split_once("<table class=\"slashed\"").unwrap().1;
    let mut named = linked_validators(story.split_once("</section>").unwrap().0);
    named.sort();
    assert_eq!(&named, slashed);
    let picture = site.html(&format!("{path}/dispute.svg")).await;
    assert_says(&picture, &["900 estimates, 103 outside"], &[]);
    let liar = site.page(&format!("/search?q=validator {}", slashed[102])).await;
    assert_says(&liar, &["|Stake|0|", &format!("|{shard}/{slot}|"), "too low"], &[]);

    let open = site.page(&format!("/blocks/{}/{}", site.open.shard, site.open.slot)).await;
    assert_says(&open, &["has 450 reports, and a quorum is 600", "and 390 more."], &[]);
}
