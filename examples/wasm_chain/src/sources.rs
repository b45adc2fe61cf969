//! Fetches modules over HTTP, from validators that have run them or else from their producer.

use crate::{FETCHED, LARGEST_MODULE, module_name, read_module};
use anyhow::{Context, ensure};
use lattice::{Block, DataSource, Digest, LocalError, ValidatorId};
use reqwest::{Client, StatusCode, redirect::Policy};
use serde::Deserialize;
use sha2::{Digest as _, Sha256};
use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tempfile::NamedTempFile;
use url::Url;

const SETTINGS: &str = "sources.json";
/// Holders may lie or stall, so a try gives them little time before it turns to the producer.
const HOLDERS_ASKED: usize = 2;
const HOLDERS_TIME: Duration = Duration::from_secs(3);
/// The node ends a try sooner, unless its other fetches explain the wait.
const PRODUCERS_TIME: Duration = Duration::from_secs(3600);
/// The rests of an address that has sent over [`LARGEST_MODULE`] in vain for one module. Without them,
/// the tries for one shard's bad data would take the line from all others.
const REST_AFTER_WRONG_DATA: Duration = Duration::from_secs(25);
const REST_FOR_EACH_BROKEN_OFF_MB: Duration = Duration::from_millis(500);
const UNFINISHED: &str = ".part";
const UNSTORED: &str = "cannot store what it sent";

/// The only addresses that are ever asked. No block, holder or redirect can add one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Addresses {
    /// By shard.
    producers: BTreeMap<u16, Url>,
    #[serde(default)]
    validators: BTreeMap<ValidatorId, Url>,
}

impl Addresses {
    fn read(home: &Path) -> anyhow::Result<Option<Arc<Self>>> {
        let Some(settings) = unless_absent(fs::read(home.join(SETTINGS)))? else { return Ok(None) };
        let addresses: Self = serde_json::from_slice(&settings)?;
        for url in addresses.producers.values().chain(addresses.validators.values()) {
            ensure!(url.scheme() == "http", "{url} does not begin with http://");
        }
        Ok(Some(addresses.into()))
    }
}

pub struct Sources {
    home: PathBuf,
    /// The latest that could be read.
    addresses: Mutex<Arc<Addresses>>,
    client: Client,
    waste: Mutex<BTreeMap<(Digest, Url), Waste>>,
}

/// What an address has sent for a module that has not come.
#[derive(Default)]
struct Waste {
    bytes: usize,
    rests_until: Option<Instant>,
}

/// How far a download has come.
#[derive(Default)]
struct Transfer {
    bytes: usize,
    is_wrong: bool,
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Sources {
    /// `None` if the operator has written no settings, and so brings every module itself.
    pub fn open(home: &Path) -> Result<Option<Self>, LocalError> {
        let addresses = Addresses::read(home).map_err(|error| format!("{SETTINGS}: {error:#}"))?;
        let Some(addresses) = addresses.map(Mutex::new) else { return Ok(None) };
        let client = Client::builder().no_proxy().redirect(Policy::none()).build()?;
        Ok(Some(Self { home: home.into(), addresses, client, waste: Mutex::default() }))
    }

    /// Shards and validators are added while a node runs, so each fetch reads the settings anew.
    fn addresses(&self) -> Arc<Addresses> {
        let mut addresses = self.addresses.lock().expect("nothing panics under this lock");
        match Addresses::read(&self.home).and_then(|read| read.context("it is gone")) {
            Ok(read) => *addresses = read,
            Err(error) => tracing::warn!("keeping the earlier {SETTINGS}: {error:#}"),
        }
        addresses.clone()
    }

    /// Returns the module's size.
    async fn ask(&self, from: &Url, salt: &Digest, time: Duration) -> anyhow::Result<usize> {
        ensure!(self.may_ask(from, salt), "it has just sent too much in vain");
        let mut transfer = Transfer::default();
        let outcome = self.download(from, salt, time, &mut transfer).await;
        match outcome {
            Ok(()) => self.forget(salt),
            Err(_) => self.note_waste(from, salt, &transfer),
        }
        outcome.map(|()| transfer.bytes)
    }

    /// Stores the module whole or not at all, since peers read the folder. It needs no sync: a torn
    /// copy is fetched again.
    async fn download(
        &self,
        from: &Url,
        salt: &Digest,
        time: Duration,
        transfer: &mut Transfer,
    ) -> anyhow::Result<()> {
        let mut url = from.clone();
        url.path_segments_mut().expect("HTTP has paths").pop_if_empty().push(&module_name(salt));
        let mut answer = self.client.get(url).timeout(time).send().await?;
        ensure!(answer.status() == StatusCode::OK, "it answered {}", answer.status());
        let (mut file, mut hash) = (self.new_file().context(UNSTORED)?, Sha256::new());
        while let Some(chunk) = answer.chunk().await? {
            transfer.bytes += chunk.len();
            transfer.is_wrong = transfer.bytes > LARGEST_MODULE;
            ensure!(!transfer.is_wrong, "it sent over {LARGEST_MODULE} bytes");
            hash.update(&chunk);
            file.write_all(&chunk).context(UNSTORED)?;
        }
        transfer.is_wrong = hash.finalize()[..] != salt.0;
        ensure!(!transfer.is_wrong, "its data does not match the block's hash");
        file.persist(self.path(salt)).context(UNSTORED).map(drop)
    }

    fn new_file(&self) -> io::Result<NamedTempFile> {
        let folder = self.home.join(FETCHED);
        fs::create_dir_all(&folder)?;
        let file = NamedTempFile::with_suffix_in(UNFINISHED, folder)?;
        // `check-executor` may list the folder beside a running node.
        file.as_file().lock()?;
        Ok(file)
    }

    fn path(&self, salt: &Digest) -> PathBuf {
        self.home.join(FETCHED).join(module_name(salt))
    }

    fn may_ask(&self, url: &Url, salt: &Digest) -> bool {
        let rests_until = self.waste().get(&(*salt, url.clone())).and_then(|it| it.rests_until);
        rests_until.is_none_or(|until| until <= Instant::now())
    }

    fn note_waste(&self, from: &Url, salt: &Digest, transfer: &Transfer) {
        let rest = match transfer.is_wrong {
            true => REST_AFTER_WRONG_DATA,
            false => REST_FOR_EACH_BROKEN_OFF_MB.mul_f64(transfer.bytes as f64 / 1e6),
        };
        let mut all = self.waste();
        let waste = all.entry((*salt, from.clone())).or_default();
        waste.bytes += transfer.bytes;
        waste.rests_until = (waste.bytes > LARGEST_MODULE).then(|| Instant::now() + rest);
    }

    fn forget(&self, salt: &Digest) {
        self.waste().retain(|(other, _), _| other != salt);
    }

    fn waste(&self) -> MutexGuard<'_, BTreeMap<(Digest, Url), Waste>> {
        self.waste.lock().expect("nothing panics under this lock")
    }
}

impl DataSource for Sources {
    async fn fetch(&self, block: &Block, holders: &[ValidatorId]) -> Result<(), LocalError> {
        let (Block { shard, slot, salt, .. }, began) = (block, Instant::now());
        if read_module(&self.home, salt).is_ok() {
            return Ok(());
        }
        let addresses = self.addresses();
        let holders = holders.iter().filter_map(|id| addresses.validators.get(id));
        let holders = holders
            .filter(|url| self.may_ask(url, salt))
            .take(HOLDERS_ASKED)
            .map(|url| (url, HOLDERS_TIME));
        let producer = addresses.producers.get(shard).map(|url| (url, PRODUCERS_TIME));
        let mut failures = Vec::new();
        for (from, time) in holders.chain(producer) {
            match self.ask(from, salt, time).await {
                Ok(bytes) => {
                    let time_us = began.elapsed().as_micros() as u64;
                    tracing::info!(shard, slot, %from, bytes, time_us, "fetched a module");
                    return Ok(());
                }
                Err(error) => failures.push(format!("{from}: {error:#}")),
            }
        }
        if producer.is_none() {
            failures.push(format!("{SETTINGS} names no producer for shard {shard}"));
        }
        Err(failures.join("; ").into())
    }

    fn release(&self, salt: &Digest) -> Result<(), LocalError> {
        self.forget(salt);
        Ok(unless_absent(fs::remove_file(self.path(salt))).map(drop)?)
    }

    /// It also clears away what a crash left half written.
    fn held(&self) -> Result<Vec<Digest>, LocalError> {
        let mut salts = Vec::new();
        for file in unless_absent(fs::read_dir(self.home.join(FETCHED)))?.into_iter().flatten() {
            let file = file?;
            let name = file.file_name().to_string_lossy().into_owned();
            let is_abandoned = || fs::File::open(file.path()).is_ok_and(|it| it.try_lock().is_ok());
            if name.ends_with(UNFINISHED) && is_abandoned() {
                unless_absent(fs::remove_file(file.path()))?;
            }
            salts.extend(name.strip_suffix(".wasm").and_then(|salt| salt.parse::<Digest>().ok()));
        }
        Ok(salts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{Router, response::Redirect, routing::get};
    use serde_json::json;
    use tempfile::TempDir;
    use tokio::net::TcpListener;

    const MODULE: &[u8] = b"a module";
    const SERVERS: [&str; 7] =
        ["sound", "corrupt", "huge", "absent", "redirecting", "hanging", "cold"];

    /// Shard `n`'s producer and validator `n` are both the `n`-th of the servers.
    async fn sources() -> (Sources, TempDir) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = SERVERS.map(|it| format!("http://{}/{it}", listener.local_addr().unwrap()));
        let router = Router::new()
            .route("/sound/{name}", get(async || MODULE))
            .route("/corrupt/{name}", get(async || "another module"))
            .route("/huge/{name}", get(async || vec![0; LARGEST_MODULE + 1]))
            .route("/redirecting/{name}", get(async || Redirect::temporary("/sound/it")))
            .route(
                "/cold/{name}",
                get(async || {
                    tokio::time::sleep(Duration::from_secs(6)).await;
                    MODULE
                }),
            )
            .route("/hanging/{name}", get(std::future::pending::<()>));
        tokio::spawn(lattice_api::serve(listener, router));
        let (urls, home) = (BTreeMap::from_iter((0..).zip(urls)), TempDir::new().unwrap());
        let settings = json!({ "producers": urls, "validators": urls }).to_string();
        (open(&home, &settings), home)
    }

    #[test]
    fn another_instance_clears_away_only_downloads_that_have_been_abandoned() {
        let home = TempDir::new().unwrap();
        let [node, check] = [(); 2].map(|()| open(&home, r#"{"producers": {}}"#));
        let running = node.new_file().unwrap();
        let abandoned = node.new_file().unwrap().keep().unwrap().1;
        check.held().unwrap();
        assert_eq!((running.path().exists(), abandoned.exists()), (true, false));
    }

    fn open(home: &TempDir, settings: &str) -> Sources {
        fs::write(home.path().join(SETTINGS), settings).unwrap();
        Sources::open(home.path()).unwrap().unwrap()
    }

    fn block(shard: u16) -> Block {
        Block { shard, slot: 1, units: 1, salt: Digest::of(&[MODULE]), result: Digest::default() }
    }

    #[tokio::test]
    async fn a_bad_answer_is_named_and_nothing_is_stored() {
        let (sources, _home) = sources().await;
        let causes = ["block's hash", "sent over", "404", "307"];
        for (shard, cause) in (1..).zip(causes).chain([(9, "no producer for shard 9")]) {
            let error = sources.fetch(&block(shard), &[]).await.unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
        assert_eq!(sources.held().unwrap(), []);
    }

    #[tokio::test]
    async fn an_address_that_has_sent_too_much_is_not_asked_for_that_module_again_at_once() {
        let (sources, _home) = sources().await;
        for cause in ["sent over", "too much in vain"] {
            let error = sources.fetch(&block(2), &[]).await.unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
        sources.fetch(&block(2), &[2, 1, 0]).await.unwrap();
    }

    #[tokio::test]
    async fn a_producer_whose_downloads_broke_off_is_asked_again() {
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", server.local_addr().unwrap());
        let module = vec![7; 6_000_000];
        let block = Block { salt: Digest::of(&[&module]), ..block(0) };
        std::thread::spawn(move || {
            for quarters in [3, 3, 4] {
                let mut line = server.accept().unwrap().0;
                assert!(io::Read::read(&mut line, &mut [0; 4096]).unwrap() > 0);
                write!(line, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", module.len())
                    .unwrap();
                line.write_all(&module[..module.len() * quarters / 4]).unwrap();
            }
        });
        let (settings, home) =
            (json!({"producers": {"0": url}}).to_string(), TempDir::new().unwrap());
        let sources = open(&home, &settings);
        // As often as a node asks before it passes.
        for _ in 0..15 {
            if sources.fetch(&block, &[]).await.is_ok() {
                return;
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        panic!("the module never came");
    }

    #[tokio::test]
    async fn a_holder_or_the_producer_makes_up_for_the_others() {
        let (sources, home) = sources().await;
        for (block, holders) in [(block(3), [99, 1, 0]), (block(0), [5, 1, 2])] {
            sources.fetch(&block, &holders).await.unwrap();
            assert_eq!(read_module(home.path(), &block.salt).unwrap(), MODULE);
            assert_eq!(sources.held().unwrap(), [block.salt]);
            sources.release(&block.salt).unwrap();
            assert_eq!(sources.held().unwrap(), []);
        }
    }

    #[tokio::test]
    async fn a_producer_that_is_slow_to_answer_is_waited_for() {
        let (sources, _home) = sources().await;
        sources.fetch(&block(6), &[]).await.unwrap();
    }

    #[tokio::test]
    async fn a_producer_that_is_added_to_the_settings_is_asked_without_a_restart() {
        let (sources, home) = sources().await;
        let path = home.path().join(SETTINGS);
        let mut settings: serde_json::Value =
            serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        settings["producers"]["9"] = settings["producers"]["0"].clone();
        for text in [settings.to_string(), "half an edit".into()] {
            fs::write(&path, text).unwrap();
            sources.fetch(&block(9), &[]).await.unwrap();
            sources.release(&block(9).salt).unwrap();
        }
    }

    #[tokio::test]
    async fn only_a_damaged_copy_is_fetched_again() {
        let ((sources, home), salt) = (sources().await, block(0).salt);
        sources.fetch(&block(0), &[]).await.unwrap();
        fs::write(sources.path(&salt), "a mod").unwrap();
        sources.fetch(&block(0), &[]).await.unwrap();
        assert_eq!(read_module(home.path(), &salt).unwrap(), MODULE);
        sources.fetch(&block(3), &[]).await.unwrap();
    }

    #[test]
    fn settings_are_optional_and_bad_ones_are_named() {
        let home = TempDir::new().unwrap();
        assert!(Sources::open(home.path()).unwrap().is_none());
        fs::write(home.path().join(SETTINGS), r#"{"producers": {"0": "file:///a"}}"#).unwrap();
        let error = Sources::open(home.path()).err().unwrap().to_string();
        assert_eq!(error, "sources.json: file:///a does not begin with http://");
    }
}
