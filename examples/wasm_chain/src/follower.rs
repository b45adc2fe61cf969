//! The chain's books, kept from verdicts that the genesis file proves.

use anyhow::Context;
use lattice_api::{
    client::{Client, ClientError},
    wire::{ErrorCode, ProvedVerdict, VerdictPage},
};
use lattice_ledger::INITIAL_STAKE;
use lattice_protocol::{
    Change, Committee, Decision, Digest, Evidence, Genesis, Handover, HexBytes, Penalty, Side,
    Succession, ValidatorId, Verdict, era_of,
};
use lattice_rules::{Claim, judge};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};
use tempfile::NamedTempFile;

const PAGE: usize = 100;

pub struct Follower {
    succession: Succession,
    books: Books,
    books_path: PathBuf,
    stored_handovers: usize,
}

/// `next` is stored with what the verdicts before it have done, so each counts exactly once.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Books {
    next: u64,
    /// Verdicts before this were passed on under earlier books, and are only booked again.
    #[serde(default)]
    first_news: u64,
    /// Books of 0.3.0 lack it.
    network: Option<Digest>,
    /// The id of the history that `next` counts in. Books of 0.4.0 lack it, and are of the first.
    history: Option<Digest>,
    /// The leaf of the verdict before `next`. A network that is reset keeps its id.
    last: Option<Digest>,
    /// The highest accepted slot of each shard.
    heads: BTreeMap<u16, u32>,
    /// The same by the verdicts before `first_news`. Nothing else ties books of 0.3.0 to a history.
    #[serde(skip)]
    heads_again: BTreeMap<u16, u32>,
    /// What each seat's present operator has lost.
    stake_lost: BTreeMap<ValidatorId, u64>,
    /// How many handovers `stake_lost` takes account of.
    #[serde(default)]
    era: usize,
    /// Every slash, by the key that signed the report, even if it has left its seat since.
    #[serde(default)]
    owed_by_key: BTreeMap<HexBytes<32>, u64>,
}

#[derive(Debug)]
pub enum Fault {
    /// Another node may answer, or this one later.
    Unanswered(ClientError),
    False(anyhow::Error),
}

impl Books {
    /// A network that gives up history keeps only the verdicts before its anchor.
    fn carry_into(&mut self, first: &Committee) -> anyhow::Result<()> {
        let own = self.history.replace(*first.history()).unwrap_or(*first.id());
        let passed = first.histories().iter().position(|&history| history == own);
        let passed = passed.context("it is of a history that the genesis file does not name")?;
        let (anchors, booked) =
            (&first.genesis().anchors[passed..], self.next.max(self.first_news));
        let kept =
            anchors.iter().map(|anchor| anchor.last_header().verdict_count).min().unwrap_or(booked);
        anyhow::ensure!(
            booked <= kept,
            "it has passed on {booked} verdicts, and the network has given up all but {kept}; \
             undo the rest on the chain, and begin new books"
        );
        // A handover that has been given up may have wiped out a seat's losses.
        if anchors.iter().any(|anchor| anchor.era_ends.len() < self.era) {
            self.begin_again();
        }
        Ok(())
    }

    /// Has all its verdicts booked once more, without passing them on again.
    fn begin_again(&mut self) {
        let Self { next, first_news, heads, network, history, .. } = std::mem::take(self);
        *self =
            Self { first_news: next.max(first_news), heads, network, history, ..Self::default() };
    }

    /// A new operator starts with a whole stake.
    fn follow(&mut self, handovers: &[Handover]) {
        let known = std::mem::replace(&mut self.era, handovers.len());
        let changes = handovers.iter().skip(known).flat_map(|handover| &handover.changes);
        for seat in changes.filter(|it| it.gives_a_seat()).filter_map(Change::validator) {
            self.stake_lost.remove(&seat);
        }
    }

    fn apply(&mut self, verdict: &Verdict, succession: &Succession) -> anyhow::Result<()> {
        anyhow::ensure!(
            verdict.sequence >= self.next,
            "it has another history than the books, as after a reset: verdict {} differs",
            verdict.sequence
        );
        anyhow::ensure!(verdict.sequence == self.next, "it left out verdict {}", self.next);
        (self.next, self.last) = (self.next + 1, Some(verdict.leaf()));
        if verdict.decision == Decision::Accept {
            let is_again = verdict.sequence < self.first_news;
            let heads = if is_again { &mut self.heads_again } else { &mut self.heads };
            let head = heads.entry(verdict.shard).or_default();
            *head = verdict.slot.max(*head);
        }
        anyhow::ensure!(
            self.next != self.first_news || self.heads_again == self.heads,
            "it has another history than the books: its first {} verdicts lead to other heads",
            self.next
        );
        for penalty in
            verdict.penalties.clone().unwrap_or_else(|| self.work_out(verdict, succession))
        {
            let report = verdict.reports.iter().find(|it| it.validator == penalty.validator);
            let signer = report.and_then(|report| succession.signer_of(verdict, report));
            let key = signer.context("a slashed report has no signer")?.identity.signing_key;
            *self.owed_by_key.entry(key).or_default() += penalty.lost;
            let tenures = succession.tenures(penalty.validator);
            let mut later = tenures.iter().skip_while(|it| it.identity.signing_key != key).skip(1);
            if !later.any(|tenure| tenure.is_new_operator) {
                *self.stake_lost.entry(penalty.validator).or_default() += penalty.lost;
            }
        }
        Ok(())
    }

    /// Protocol 1 named the slashed and no amounts. Its keys and rules were the genesis file's.
    fn work_out(&self, verdict: &Verdict, succession: &Succession) -> Vec<Penalty> {
        let Genesis { rules, validators, .. } = succession.first().genesis();
        let bounds = judge(rules, &verdict.reports).bounds;
        let penalty = |report: &Evidence| {
            let side = bounds?.excludes(Claim::from(report).span(rules))?;
            let percent = match side {
                Side::TooLow => rules.low_penalty_percent,
                Side::TooHigh => rules.high_penalty_percent,
            };
            let key = validators[usize::from(report.validator)].identity.signing_key;
            let stake = INITIAL_STAKE - self.owed_by_key.get(&key).unwrap_or(&0);
            let lost = stake * u64::from(percent) / 100;
            Some(Penalty { validator: report.validator, side, lost })
        };
        let slashed = verdict.reports.iter().filter(|it| verdict.slashed.contains(&it.validator));
        slashed.filter_map(penalty).collect()
    }
}

impl Follower {
    /// With `adopts`, the operator vouches that books which name no network are of this one.
    pub fn open(genesis: Genesis, books_path: PathBuf, adopts: bool) -> anyhow::Result<Self> {
        let mut succession = Succession::new(Committee::new(genesis)?.into());
        let handovers: Vec<Handover> = load(&handovers_path(&books_path))?;
        let mut books: Books = load(&books_path)?;
        // 0.3.0 booked slashes by seat, whoever held it, so only the verdicts can say who owes what.
        if books.network.is_none() {
            // Another network's books can have the very same heads.
            anyhow::ensure!(
                adopts || books.next == 0,
                "{} names no network, so its {} verdicts may be another's; give --adopt if it was \
                 kept for this genesis file",
                books_path.display(),
                books.next
            );
            books.begin_again();
        }
        let network = *books.network.get_or_insert(*succession.first().id());
        anyhow::ensure!(
            network == *succession.first().id(),
            "{} is of network {network}, and the genesis file is not",
            books_path.display()
        );
        books.carry_into(succession.first()).with_context(|| books_path.display().to_string())?;
        // It keeps those before the first that it refuses.
        let extended = succession.extend(&handovers);
        if extended.is_err() && !are_of_an_earlier_history(&handovers, succession.first().genesis())
        {
            extended.context("the books are not of this genesis file")?;
        }
        Ok(Self { stored_handovers: succession.handovers().len(), succession, books, books_path })
    }

    /// Applies the node's next page, all or nothing. It is empty if the node has nothing new.
    pub async fn advance(&mut self, node: &Client) -> Result<Vec<Verdict>, Fault> {
        let page = self.fetch(node).await.map_err(|error| match error {
            ClientError::Handover(_) => Fault::False(error.into()),
            _ => Fault::Unanswered(error),
        })?;
        self.take(page).map_err(Fault::False)
    }

    /// Whether a verdict that [`Self::advance`] gave has yet to be passed on.
    pub fn is_news(&self, verdict: &Verdict) -> bool {
        verdict.sequence >= self.books.first_news
    }

    async fn fetch(&mut self, node: &Client) -> Result<Vec<ProvedVerdict>, ClientError> {
        // With the last that was applied, which shows that this is still the same history.
        let next = self.books.next;
        let mut page = self.fetch_from(node, next - u64::from(self.books.last.is_some())).await?;
        if page.total < next.max(self.books.first_news) {
            let cause = format!("it has only {} verdicts: it lags, or was reset", page.total);
            return Err(ErrorCode::CatchingUp.because(cause).into());
        }
        // A large dispute can fill a page by itself.
        if page.next == next && page.total > next {
            page.verdicts.extend(self.fetch_from(node, next).await?.verdicts);
        }
        Ok(page.verdicts)
    }

    async fn fetch_from(
        &mut self,
        node: &Client,
        from: u64,
    ) -> Result<VerdictPage<ProvedVerdict>, ClientError> {
        // The books have been carried into the history of the genesis file.
        let node = &node.clone().in_history(self.succession.first().history());
        let ask =
            |known: &Succession| node.proved_verdicts_beyond(known.handovers().len(), from, PAGE);
        match ask(&self.succession).await {
            Err(error) if error.code() == Some(ErrorCode::TooLarge) => {
                node.follow(&mut self.succession).await?;
                ask(&self.succession).await
            }
            page => page,
        }
    }

    fn take(&mut self, mut page: Vec<ProvedVerdict>) -> anyhow::Result<Vec<Verdict>> {
        if page.is_empty() {
            return Ok(Vec::new());
        }
        let (mut books, mut taken) = (self.books.clone(), Vec::new());
        page.iter().try_for_each(|proved| self.succession.extend(&proved.proof.handovers))?;
        books.follow(self.succession.handovers());
        page.retain(|ProvedVerdict { verdict, .. }| Some(verdict.leaf()) != self.books.last);
        for ProvedVerdict { verdict, proof } in page {
            self.succession.verify(&proof, &verdict)?;
            // Retired keys may have made it. A node that is only behind will soon have a later proof.
            if era_of(proof.finality.header.view) < self.succession.current().era() {
                break;
            }
            books.apply(&verdict, &self.succession)?;
            taken.push(verdict);
        }
        self.books = books;
        Ok(taken)
    }

    /// The handovers go first: a follower that forgot one would trust its retired keys again.
    pub fn store(&mut self) -> anyhow::Result<()> {
        // Books of 0.3.0 stay as they are until they have proved to be of this history.
        if self.books.next < self.books.first_news {
            return Ok(());
        }
        let handovers = self.succession.handovers();
        if handovers.len() > self.stored_handovers {
            store(&handovers_path(&self.books_path), &handovers)?;
            self.stored_handovers = handovers.len();
        }
        store(&self.books_path, &self.books)
    }
}

fn are_of_an_earlier_history(handovers: &[Handover], genesis: &Genesis) -> bool {
    (0..genesis.anchors.len()).any(|count| {
        let earlier = Genesis { anchors: genesis.anchors[..count].to_vec(), ..genesis.clone() };
        Committee::new(earlier).is_ok_and(|it| Succession::new(it.into()).extend(handovers).is_ok())
    })
}

fn handovers_path(books: &Path) -> PathBuf {
    books.with_added_extension("handovers")
}

fn load<T: Default + DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        bytes => anyhow::Ok(serde_json::from_slice(&bytes?)?),
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn store(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().context("it is no file")?;
    let file = NamedTempFile::new_in(folder)?;
    fs::write(&file, serde_json::to_vec(value)?)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    Ok(fs::File::open(folder)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Anchor;
    use serde_json::{Value, json};
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };
    use tempfile::TempDir;

    fn vectors() -> Value {
        serde_json::from_str(include_str!("../../../docs/vectors.json")).unwrap()
    }

    fn read<T: DeserializeOwned>(value: &Value) -> T {
        serde_json::from_value(value.clone()).unwrap()
    }

    /// Started in this folder, and about to read the vectors' verdict.
    fn follower(folder: &TempDir) -> Follower {
        let books = folder.path().join("books.json");
        let mut follower = Follower::open(read(&vectors()["genesis"]), books, false).unwrap();
        follower.books = Books { next: 5, network: follower.books.network, ..Books::default() };
        follower
    }

    #[test]
    fn the_published_forgeries_are_refused_even_after_a_restart() {
        let (folder, vectors) = (TempDir::new().unwrap(), vectors());
        for forged in vectors["forgeries"].as_object().unwrap().values() {
            assert!(serde_json::from_value::<ProvedVerdict>(forged.clone()).is_err());
        }
        let mut first = follower(&folder);
        assert_eq!(first.take(vec![read(&vectors["verdict_of_era_2"])]).unwrap().len(), 1);
        first.store().unwrap();
        for (name, forged) in vectors["forgeries_with_retired_keys"].as_object().unwrap() {
            let mut restarted = follower(&folder);
            _ = restarted.take(vec![read(forged)]);
            assert_eq!(restarted.books.next, 5, "{name}");
        }
    }

    #[test]
    fn a_slash_is_owed_by_the_key_that_signed_and_not_by_the_one_in_the_seat() {
        let (folder, vectors) = (TempDir::new().unwrap(), vectors());
        let mut follower = follower(&folder);
        follower.take(vec![read(&vectors["verdict_of_era_2"])]).unwrap();
        let retired = read(&vectors["genesis"]["validators"][0]["identity"]["signing_key"]);
        assert_eq!(follower.books.owed_by_key, [(retired, 1_000_000_000)].into());
    }

    #[test]
    fn a_slash_of_protocol_1_is_booked_though_it_names_no_amount() {
        let vectors: Value =
            serde_json::from_str(include_str!("../../../docs/vectors-v1.json")).unwrap();
        let books = TempDir::new().unwrap().path().join("books.json");
        let mut follower = Follower::open(read(&vectors["genesis"]), books, false).unwrap();
        follower.books.next = 5;
        follower.take(vec![read(&vectors["verdict"])]).unwrap();
        assert_eq!(follower.books.stake_lost, [(0, 1_000_000_000)].into());
    }

    #[test]
    fn books_go_on_only_in_the_history_that_they_were_kept_for() {
        let (folder, vectors) = (TempDir::new().unwrap(), vectors());
        let (mut follower, last) = (follower(&folder), || read(&vectors["verdict_of_era_2"]));
        follower.take(vec![last()]).unwrap();
        assert_eq!(follower.take(vec![last()]).unwrap(), []);
        follower.books.last = Some(Digest::default());
        let refusal = follower.take(vec![last()]).unwrap_err().to_string();
        assert!(refusal.contains("another history"), "{refusal}");

        follower.store().unwrap();
        fs::remove_file(handovers_path(&follower.books_path)).unwrap();
        let renamed = Genesis { name: "other".into(), ..read(&vectors["genesis"]) };
        assert!(Follower::open(renamed, follower.books_path, true).is_err());
    }

    #[test]
    fn books_go_on_in_a_continued_history_only_if_it_keeps_all_their_verdicts() {
        let vectors = vectors();
        let finality = read::<ProvedVerdict>(&vectors["verdict"]).proof.finality;
        let (header, anchor) = (finality.header, Anchor::at(finality, [1; 32]));
        let first: Genesis = read(&vectors["genesis"]);
        let continued = Genesis { anchors: vec![anchor], ..first.clone() };
        let reopened = |next, genesis: &Genesis| {
            let folder = TempDir::new().unwrap();
            let mut follower = follower(&folder);
            follower.books.next = next;
            follower.store().unwrap();
            Follower::open(genesis.clone(), follower.books_path, false).map(|it| (it, folder))
        };
        let refusal = reopened(header.verdict_count + 1, &continued).err().unwrap();
        assert!(format!("{refusal:#}").contains("has given up"), "{refusal:#}");
        let (mut follower, _folder) = reopened(header.verdict_count, &continued).unwrap();
        follower.store().unwrap();
        assert!(Follower::open(first, follower.books_path, false).is_err());
    }

    #[test]
    fn handovers_that_a_continued_history_has_given_up_are_dropped_with_all_that_they_did() {
        let vectors = vectors();
        let anchor = Anchor::at(read::<ProvedVerdict>(&vectors["verdict"]).proof.finality, [1; 32]);

        let continued = Genesis { anchors: vec![anchor], ..read(&vectors["genesis"]) };
        for (has_books, first_news) in [(true, 6), (false, 0)] {
            let folder = TempDir::new().unwrap();
            let mut first = follower(&folder);
            first.take(vec![read(&vectors["verdict_of_era_2"])]).unwrap();
            first.store().unwrap();
            if !has_books {
                fs::remove_file(&first.books_path).unwrap();
            }
            let Follower { succession, books, .. } =
                Follower::open(continued.clone(), first.books_path, false).unwrap();
            // Only the second is of a view after the anchor's.
            assert_eq!((succession.current().era(), books.era), (1, 0));
            assert_eq!((books.next, books.first_news), (0, first_news));
        }
    }

    #[test]
    fn handovers_are_taken_from_the_proof_of_a_verdict_that_is_booked_already() {
        let (folder, vectors) = (TempDir::new().unwrap(), vectors());
        let mut follower = follower(&folder);
        let booked: ProvedVerdict = read(&vectors["verdict_of_era_2"]);
        (follower.books.next, follower.books.last) = (6, Some(booked.verdict.leaf()));
        assert_eq!(follower.take(vec![booked]).unwrap(), []);
        assert_eq!(follower.succession.current().era(), 2);
    }

    #[test]
    fn books_of_an_earlier_release_are_made_again_and_no_verdict_is_passed_on_twice() {
        let (folder, vectors) = (TempDir::new().unwrap(), vectors());
        let path = folder.path().join("books.json");
        let open = || Follower::open(read(&vectors["genesis"]), path.clone(), true).unwrap();
        // They do not say which of seat 1's operators has lost this.
        store(&path, &json!({"next": 6, "heads": {"0": 4}, "stake_lost": {"1": 7}})).unwrap();
        open().store().unwrap();
        let mut follower = open();
        assert_eq!((follower.books.next, follower.books.heads[&0]), (0, 4));

        (follower.books.next, follower.books.heads_again) = (5, [(0, 4)].into());
        let booked = follower.take(vec![read(&vectors["verdict_of_era_2"])]).unwrap().remove(0);
        assert_eq!(follower.books.stake_lost, [(0, 1_000_000_000)].into());
        assert_eq!(follower.books.owed_by_key.len(), 1);
        assert!(!follower.is_news(&booked));
        assert!(follower.is_news(&Verdict { sequence: 6, ..booked }));
    }

    #[test]
    fn books_of_an_earlier_release_and_another_history_are_refused_and_kept() {
        let (folder, vectors) = (TempDir::new().unwrap(), vectors());
        let path = folder.path().join("books.json");
        let old = json!({"next": 6, "heads": {"0": 505}, "stake_lost": {}});
        store(&path, &old).unwrap();
        let mut follower = Follower::open(read(&vectors["genesis"]), path.clone(), true).unwrap();
        follower.books.next = 5;
        follower.store().unwrap();
        let refusal = follower.take(vec![read(&vectors["verdict_of_era_2"])]).unwrap_err();
        assert!(refusal.to_string().contains("another history"), "{refusal}");
        assert_eq!(load::<Value>(&path).unwrap(), old);
    }

    /// They name no network, and 0.3.0 counted their penalties in another way.
    #[test]
    fn so_are_they_with_the_same_heads_until_their_operator_adopts_them() {
        let (folder, vectors) = (TempDir::new().unwrap(), vectors());
        let path = folder.path().join("books.json");
        let old = json!({"next": 6, "heads": {"0": 4}, "stake_lost": {"77": 7}});
        store(&path, &old).unwrap();
        let refusal = Follower::open(read(&vectors["genesis"]), path.clone(), false).err();
        assert!(refusal.expect("it adopted them").to_string().contains("--adopt"));
        assert_eq!(load::<Value>(&path).unwrap(), old);
    }

    #[test]
    fn a_new_operator_has_lost_nothing_by_its_seats_past() {
        let (folder, vectors) = (TempDir::new().unwrap(), vectors());
        let mut follower = follower(&folder);
        // The second handover gives seat 1 away, and seat 0 has only rotated its keys.
        (follower.books.era, follower.books.stake_lost) = (0, [(1, 7)].into());
        let proved: ProvedVerdict = read(&vectors["verdict_of_era_2"]);
        follower.take(vec![proved.clone()]).unwrap();
        let mut late_slash = Verdict { sequence: 6, ..proved.verdict };
        late_slash.penalties.as_mut().unwrap()[0].validator = 1;
        follower.books.apply(&late_slash, &follower.succession).unwrap();
        assert_eq!(follower.books.stake_lost, [(0, 1_000_000_000)].into());
        assert_eq!(follower.books.owed_by_key.len(), 2);
    }

    #[tokio::test]
    async fn handovers_that_are_too_many_for_a_proof_are_read_in_pages() {
        let mut verdict = vectors()["verdict_of_era_2"].take();
        let handovers = verdict["proof"].as_object_mut().unwrap().remove("handovers");
        let answers = [
            (500, json!({"code": "internal", "error": ""})),
            (200, json!({"verdicts": [], "next": 5, "total": 4})),
            (413, json!({"code": "too-large", "error": ""})),
            (200, json!({"handovers": handovers, "next": 2, "total": 2})),
            (200, json!({"verdicts": [verdict], "next": 6, "total": 7})),
        ];
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let node = Client::new(&format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || {
            for ((status, body), stream) in answers.into_iter().zip(listener.incoming()) {
                let mut stream = stream.unwrap();
                BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
                write!(stream, "HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}").unwrap();
            }
        });
        let folder = TempDir::new().unwrap();
        let mut follower = follower(&folder);
        for _a_failure_and_a_shorter_history in 0..2 {
            assert!(matches!(follower.advance(&node).await, Err(Fault::Unanswered(_))));
        }
        assert_eq!(follower.advance(&node).await.unwrap().len(), 1);
    }
}
