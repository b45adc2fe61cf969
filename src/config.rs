//! A node's local settings: from flags, then a TOML file, then defaults.

use crate::{files, genesis};
use anyhow::{Context, ensure};
use clap::ValueEnum;
use lattice_execution::Settings;
use lattice_process::{Level, LogFormat};
use lattice_protocol::LaneCount;
use serde::{Deserialize, Deserializer, de::Error};
use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

pub const DEFAULT_API: &str = "127.0.0.1:7700";
const DEFAULT_DATA: &str = "data";

#[derive(clap::Args)]
pub struct Sources {
    /// A TOML file with any of the settings below, such as key = "alice.key"; flags win
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    #[command(flatten)]
    flags: Choices,
}

/// The flags, which are also the file's keys.
#[derive(Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
struct Choices {
    /// This validator's secret key file
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The network's genesis file [default: genesis.json]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The data folder, made if need be [default: data]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// A small file that keeps the node from contradicting its own votes [default: beside the key,
    /// or in the data folder if it would not last there]
    #[arg(long, value_name = "FILE")]
    #[serde(alias = "signing-record")]
    signing_record: Option<PathBuf>,
    /// The UDP socket for other validators [default: the validator's address, if it is on loopback]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The HTTP socket for clients [default: 127.0.0.1:7700]
    #[arg(long, value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    /// How many blocks to execute at once, from 1 to 64: at most one for each core [default: 1]
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    lanes: Option<LaneCount>,
    /// Start with a key that is not in the genesis, and wait until validators give it a seat
    #[arg(long)]
    join: bool,
    /// Propose and approve whatever makes the validators, stakes and shards match this JSON file
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// A folder with later releases' programs. The node executes one when the network switches to it
    /// [default: staged-releases]
    #[arg(long, value_name = "DIR")]
    staged: Option<PathBuf>,
    /// Known only to be refused with the step that replaces it.
    #[arg(long, hide = true)]
    previous: Option<PathBuf>,
    /// Take the data folder for this validator's, although nothing in it shows that
    // It saves a folder of 0.4.0 or earlier that has lost both journals. It is off by default, since the
    // folder may be another validator's (`journal/folder-labels.md`).
    #[arg(long)]
    adopt: bool,
    /// Run a chain's executor without confinement, so that a hole in it gives a block the keys
    #[arg(long)]
    unconfined: bool,
    /// How logs are written to standard error [default: text]
    #[arg(long, value_name = "FORMAT", ignore_case = true)]
    #[serde(alias = "log-format", deserialize_with = "log_format")]
    log_format: Option<LogFormat>,
    /// error, warn, info, debug or trace [default: info]
    #[arg(long, value_name = "LEVEL")]
    #[serde(alias = "log-level", deserialize_with = "log_level")]
    log_level: Option<Level>,
    /// Only a file has it.
    #[arg(skip)]
    executor: toml::Table,
}

fn log_format<'de, D: Deserializer<'de>>(input: D) -> Result<Option<LogFormat>, D::Error> {
    let format = LogFormat::from_str(&String::deserialize(input)?, true);
    format.map(Some).map_err(|_| D::Error::custom(r#"expected "text" or "json""#))
}

fn log_level<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Level>, D::Error> {
    String::deserialize(input)?.parse().map(Some).map_err(D::Error::custom)
}

pub struct Config {
    pub key: PathBuf,
    pub genesis: PathBuf,
    pub data: PathBuf,
    pub signing_record: Option<PathBuf>,
    pub listen: Option<SocketAddr>,
    pub api: SocketAddr,
    pub lanes: LaneCount,
    pub join: bool,
    pub roster: Option<PathBuf>,
    pub staged: PathBuf,
    pub adopt: bool,
    /// See [`lattice_execution::Confinement::Off`].
    pub unconfined: bool,
    pub log_format: LogFormat,
    pub log_level: Level,
    pub executor: Settings,
}

/// A file's choices, and the folder at which its paths start.
fn read(file: Option<&Path>) -> anyhow::Result<(Choices, &Path)> {
    let choices = file.map(|path| files::read_toml(path, "a node's configuration")).transpose()?;
    Ok((choices.unwrap_or_default(), file.and_then(Path::parent).unwrap_or(Path::new(""))))
}

pub fn executor_folder(data: &Path) -> PathBuf {
    data.join("executor")
}

/// Those of a node that has this file and no flags.
pub fn executor_settings(file: Option<&Path>) -> anyhow::Result<Settings> {
    let (Choices { data, executor: table, .. }, home) = read(file)?;
    Ok(Settings { folder: executor_folder(&home.join(data.unwrap_or(DEFAULT_DATA.into()))), table })
}

impl Config {
    /// Paths in the file, and the default ones, start from the file's folder.
    pub fn resolve(Sources { config, flags }: Sources) -> anyhow::Result<Self> {
        let (file, home) = read(config.as_deref())?;
        ensure!(
            flags.previous.or(file.previous).is_none(),
            "--previous is gone, since two releases no longer share a log. Remove it, and `previous` \
             from the settings file. To upgrade from 0.6.0 or earlier, all operators agree on a time \
             to stop the node, replace the program and start it on the same files"
        );
        let at_home =
            |path: Option<PathBuf>, default: &str| home.join(path.unwrap_or(default.into()));
        let key = flags.key.or(file.key.map(|key| home.join(key)));
        let data = flags.data.unwrap_or(at_home(file.data, DEFAULT_DATA));
        Ok(Self {
            key: key.context("a node needs its secret key: give --key, or `key` in --config")?,
            genesis: flags.genesis.unwrap_or(at_home(file.genesis, genesis::DEFAULT_FILE)),
            executor: Settings { folder: executor_folder(&data), table: file.executor },
            data,
            signing_record: flags.signing_record.or(file.signing_record.map(|at| home.join(at))),
            listen: flags.listen.or(file.listen),
            api: flags.api.or(file.api).unwrap_or(DEFAULT_API.parse()?),
            lanes: flags.lanes.or(file.lanes).unwrap_or_default(),
            join: flags.join || file.join,
            roster: flags.roster.or(file.roster.map(|at| home.join(at))),
            staged: flags.staged.unwrap_or(at_home(file.staged, "staged-releases")),
            adopt: flags.adopt || file.adopt,
            unconfined: flags.unconfined || file.unconfined,
            log_format: flags.log_format.or(file.log_format).unwrap_or_default(),
            log_level: flags.log_level.or(file.log_level).unwrap_or(Level::INFO),
        })
    }

    /// A file that gives these settings from wherever it is put.
    pub fn to_toml(&self, listen: SocketAddr, record: &Path) -> anyhow::Result<toml::Table> {
        let absolute =
            |path: &Path| std::path::absolute(path).map(|path| path.display().to_string());
        let format = self.log_format.to_possible_value().expect("no format is hidden");
        let settings = [
            ("key", absolute(&self.key)?),
            ("genesis", absolute(&self.genesis)?),
            ("data", absolute(&self.data)?),
            ("signing_record", absolute(record)?),
            ("staged", absolute(&self.staged)?),
            ("listen", listen.to_string()),
            ("api", self.api.to_string()),
            ("log_format", format.get_name().into()),
            ("log_level", self.log_level.as_str().to_ascii_lowercase()),
        ];
        let roster = self.roster.as_deref().map(absolute).transpose()?.map(|at| ("roster", at));
        let settings = settings.into_iter().chain(roster);
        let switches =
            [("join", self.join), ("adopt", self.adopt), ("unconfined", self.unconfined)];
        let switches = switches.into_iter().filter(|it| it.1);
        let settings = settings.map(|(key, value)| (key.into(), value.into()));
        let settings = settings.chain(switches.map(|(key, value)| (key.into(), value.into())));
        let executor = Some(self.executor.table.clone()).filter(|it| !it.is_empty());
        let settings = settings.chain(executor.map(|table| ("executor".into(), table.into())));
        Ok(settings.chain([("lanes".into(), toml::Value::try_from(self.lanes)?)]).collect())
    }
}
