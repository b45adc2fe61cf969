mod continuing;

use crate::{files, key_files::PublicFile, output::Output, probe, worker::NodeConfig};
use anyhow::{Context, anyhow, bail, ensure};
use lattice_execution::Executor;
use lattice_protocol::{
    Committee, Digest, Genesis, MAX_AMOUNT, Member, PROTOCOL_VERSION, Parent, Rules, Succession,
};
use lattice_wording::{DataRule, RulesTable, check_rules, tell};
use serde::Serialize;
use std::{
    fmt,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
};

pub const DEFAULT_FILE: &str = "genesis.json";
/// A probe takes about 600 µs. A figure beyond these is in the wrong unit, and no one could report.
const PROBES_NS: std::ops::RangeInclusive<i64> = 10_000..=100_000_000;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice genesis --name demo --validators alice.pub bob.pub carol.pub dave.pub --producers shard0.pub
  lattice genesis --name main --validators validators/*.pub --producers shards/*.pub --rules rules.toml \\
    --reference-probe-ns 600000

The time limits mean time on this machine, which it measures, unless --reference-probe-ns names
another. With that flag the same arguments give the same network id on any machine, so every
operator can check it.

With --continue it makes the file with which a network goes on after it has lost its newest verdicts, or
too many signing records. That is the last resort: first start every node that you can, and read
docs/recovery.md. Old verdicts still check under the new file, and those that were given up do not.

  lattice genesis --continue genesis.json --data lattice-data --ask alice.example:7700 bob.example:7700 --out next.json")]
pub struct Args {
    #[command(flatten)]
    founding: Option<Founding>,
    /// The file to create
    #[arg(long, value_name = "FILE", default_value = DEFAULT_FILE)]
    out: PathBuf,
    #[command(flatten)]
    settings: NodeConfig,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    continuing: continuing::Args,
}

#[derive(clap::Args)]
#[group(id = "founding")]
struct Founding {
    /// The network's name, which is part of its id
    #[arg(long, required = false, required_unless_present = "old")]
    name: String,
    /// Public key files, in the order of the validators' numbers
    #[arg(long, value_name = "FILE", required_unless_present = "old", num_args = 1..)]
    validators: Vec<PathBuf>,
    /// Public key files, in the order of the shards' numbers
    #[arg(long, value_name = "FILE", required_unless_present = "old", num_args = 1..)]
    producers: Vec<PathBuf>,
    /// One for each validator, in their order. Votes stay equal [default: 1000000000 each]
    #[arg(long, value_name = "AMOUNT", num_args = 1.., value_parser = clap::value_parser!(u64).range(1..=MAX_AMOUNT))]
    stakes: Vec<u64>,
    /// Make a shard a chain, whose first block must name this parent: SLOT:DIGEST:RESULT, or only a RESULT for slot 0
    #[arg(long, value_name = "SHARD=PARENT", value_parser = parse_head)]
    head: Vec<(u16, Parent)>,
    /// Vouchers that make a block backed [default: a quarter of the validators, at most 3]
    #[arg(long, value_name = "N")]
    backers: Option<u16>,
    /// Approvals that accept a block [default: a third of the validators, at most 30; 32 above 1000]
    #[arg(long, value_name = "N")]
    checkers: Option<u16>,
    /// A TOML file with the keys of a scenario's [rules], such as depth = "3s"
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,
    /// Set a rule for blocks' bytes [default: longest_data=8MiB, data_kept=1h, data_quota=4MiB/s]
    #[arg(long, value_name = "NAME=VALUE")]
    data_rule: Vec<DataRule>,
    /// What `lattice probe` prints on the machine that the limits are meant for [default: this
    /// machine's figure]
    #[arg(long, value_name = "NS", value_parser = clap::value_parser!(u32).range(PROBES_NS))]
    reference_probe_ns: Option<u32>,
    /// Has no effect. Scripts for earlier releases may give it
    #[arg(long, hide = true)]
    unpinned: bool,
}

fn parse_head(text: &str) -> anyhow::Result<(u16, Parent)> {
    let (shard, head) = text.split_once('=').context("it must start with a shard and \"=\"")?;
    Ok((shard.parse().context("a shard is a number from 0 to 65535")?, head.parse()?))
}

#[derive(Serialize)]
struct Written<'a> {
    file: &'a Path,
    network: Digest,
    quorum: usize,
    rules: &'a Rules,
    reference_probe_ns: Option<u32>,
}

/// Reads a genesis file and checks all of it, keys and proofs of possession included.
pub fn load(path: &Path) -> anyhow::Result<Committee> {
    let genesis: Genesis = files::read_json(path, "a genesis file")?;
    let committee = Committee::new(genesis).and_then(|committee| {
        committee.genesis().check_keys()?;
        Ok(committee)
    });
    committee.with_context(|| format!("cannot use the genesis file {}", files::name(path)))
}

pub fn succession(path: &Path) -> anyhow::Result<Succession> {
    Ok(Succession::new(load(path)?.into()))
}

/// Whether two validators can have these addresses. The error completes "they ...".
pub fn check_apart(one: &str, other: &str) -> Result<(), String> {
    let is_ipv4 = |address: &str| address.parse().map(|socket: SocketAddr| socket.is_ipv4()).ok();
    if one.eq_ignore_ascii_case(other) {
        Err(format!("have the same address, {one}"))
    } else if is_ipv4(one).zip(is_ipv4(other)).is_some_and(|(one, other)| one != other) {
        Err("mix IPv4 and IPv6, and a node speaks only one".into())
    } else {
        Ok(())
    }
}

pub fn run<E: Executor>(args: Args, executor: impl Fn() -> E) -> anyhow::Result<ExitCode> {
    let Args { founding, out, settings, output, continuing } = args;
    let Some(args) = founding else { return continuing::run(&continuing, &out, output) };
    let producer = |path: &PathBuf| Ok(PublicFile::read(path)?.identity.signing_key);
    let genesis = Genesis {
        version: PROTOCOL_VERSION,
        name: args.name.clone(),
        testnet: false,
        rules: args.rules()?,
        data: DataRule::amend(&args.data_rule, <_>::default()),
        validators: args.members()?,
        stakes: args.stakes.clone(),
        producers: args.producers.iter().map(producer).collect::<anyhow::Result<_>>()?,
        reference_probe_ns: args.reference_probe_ns,
        probe: None,
        heads: args.head.iter().copied().collect(),
        anchors: Vec::new(),
        moved: <_>::default(),
    };
    ensure!(genesis.heads.len() == args.head.len(), "--head names a shard twice");
    let committee = check_rules(&genesis.rules).map_err(|cause| anyhow!(cause));
    let committee = committee.and_then(|()| Ok(Committee::new(genesis)?));
    let mut committee = committee.context("these do not make a network")?;
    if args.unpinned {
        tell!(
            "--unpinned is ignored: a lying third could set an unpinned reference as far off as the machines' speeds differ."
        );
    }
    // Last, since it takes seconds.
    if args.reference_probe_ns.is_none() {
        settings.configure::<E>()?;
        let (measured, probe) = probe::measure(executor()).context("give --reference-probe-ns")?;
        let (reference_probe_ns, genesis) = (Some(measured.probe_ns), committee.genesis().clone());
        committee = Committee::new(Genesis { reference_probe_ns, probe, ..genesis })?;
    }
    files::create_json(&out, 0o644, committee.genesis())?;
    let (network, rules) = (*committee.id(), committee.rules());
    let (file, quorum) = (&out, rules.quorum());
    let reference_probe_ns = committee.genesis().reference_probe_ns;
    output.print(&Written { file, network, quorum, rules, reference_probe_ns })?;
    Ok(ExitCode::SUCCESS)
}

impl Founding {
    fn rules(&self) -> anyhow::Result<Rules> {
        let count = |files: &[PathBuf]| files.len().try_into().unwrap_or(u16::MAX);
        let (validators, usual) = (count(&self.validators), Rules::default());
        // In a small network these seats outnumber the third that may collude.
        let sized = Rules {
            validators,
            shards: count(&self.producers),
            backers: self.backers.unwrap_or(usual.backers.min(validators / 4)),
            checkers: self.checkers.unwrap_or(checkers_for(validators)),
            ..usual
        };
        let Some(path) = &self.rules else { return Ok(sized) };
        Ok(files::read_toml::<RulesTable>(path, "a rules file")?.amend(sized))
    }

    fn members(&self) -> anyhow::Result<Vec<Member>> {
        let mut members: Vec<Member> = Vec::new();
        for path in &self.validators {
            let (PublicFile { address, identity, .. }, name) =
                (PublicFile::read(path)?, path.display());
            let Some(address) = address else {
                bail!("{name} has no address; a validator's must be like \"192.0.2.1:7600\"");
            };
            for (earlier, file) in members.iter().zip(&self.validators).rev() {
                check_apart(&address, &earlier.address)
                    .map_err(|clash| anyhow!("{} and {name} {clash}", file.display()))?;
            }
            members.push(Member { address, identity });
        }
        Ok(members)
    }
}

/// Liars' run through an order is likelier among more validators, and two more make up for that.
fn checkers_for(validators: u16) -> u16 {
    let usual = Rules::default().checkers;
    if validators > 1000 { usual + 2 } else { usual.min(validators / 3) }
}

impl fmt::Display for Written<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Rules { validators, shards, backers, checkers, .. } = self.rules;
        writeln!(f, "Wrote {}", self.file.display())?;
        writeln!(f, "network     {}", self.network)?;
        writeln!(f, "validators  {validators} (quorum {})", self.quorum)?;
        writeln!(f, "shards      {shards}")?;
        writeln!(
            f,
            "votes       {backers} to back a block, and at least {checkers} more to check it"
        )?;
        self.reference_probe_ns.iter().try_for_each(|probe_ns| {
            write!(
                f,
                "reference   a probe of {probe_ns} ns; to make the same network again, give \
                 --reference-probe-ns {probe_ns}"
            )
        })
    }
}
