//! `lattice node --roster`: a thread that proposes and approves whatever matches a file.

mod clerk;
mod file;
mod gap;
#[cfg(test)]
mod tests;

use crate::{files, keyring::KeyFiles};
use anyhow::{Context, anyhow, bail, ensure};
use clerk::Clerk;
use file::Roster;
use futures::future::join_all;
use gap::{Gap, Holding};
use lattice_node::{Handle, RosterState};
use lattice_protocol::{Approval, Committee, Digest, HexBytes, Identity, KeyUse, Petition, Tenure};
use lattice_store::StoredSuccession;
use std::{fs, io, path::PathBuf, thread, time::Duration};
use tokio::{runtime, time};

const READ_EVERY: Duration = Duration::from_secs(2);
/// Petitions that are not final by then are dropped, since the file may have changed.
const OFFERED_FOR: Duration = Duration::from_secs(10);
/// Several times what the most validators and shards take.
const MOST_BYTES: u64 = 8 << 20;
const MOST_OBSTACLES_SHOWN: usize = 8;
const KEYS_UNKNOWN: &str = "its keys cannot be looked up until the data folder is repaired";

pub struct Watcher {
    path: PathBuf,
    keys: KeyFiles,
    /// The text that was last read, and what it came to.
    checked: Option<(String, Result<Roster, String>)>,
    /// Why the ledger refused this node's last motion or part of a slate for that text, if it did.
    denial: Option<String>,
}

impl Watcher {
    pub fn new(path: PathBuf, keys: KeyFiles) -> Self {
        Self { path, keys, checked: None, denial: None }
    }

    /// It has its own thread, so that a slow file holds up no vote.
    pub fn spawn(self, node: Handle) -> io::Result<()> {
        let runtime = runtime::Builder::new_current_thread().enable_time().build()?;
        let watch = move || runtime.block_on(self.watch(&node));
        thread::Builder::new().name("roster".into()).spawn(watch).map(drop)
    }

    async fn watch(mut self, node: &Handle) {
        let mut clerk = Clerk::new(node.validator());
        loop {
            let (state, petitions) = self.look(node, &mut clerk).unwrap_or_else(|error| {
                (RosterState::Refused { cause: format!("{error:#}") }, Vec::new())
            });
            match &state {
                _ if node.roster().as_ref() == Some(&state) => {}
                _ if state.is_trouble() => tracing::warn!("{state}"),
                _ => tracing::info!("{state}"),
            }
            node.show_roster(state);
            // The next look finds out from the ledger what became of them.
            let has_motion = petitions.first().is_some_and(|it| !it.changes().is_empty());
            let offers = join_all(petitions.into_iter().map(|petition| node.petition(petition)));
            let (outcomes, ()) =
                tokio::join!(time::timeout(OFFERED_FOR, offers), time::sleep(READ_EVERY));
            if has_motion && let Ok([Ok(outcome), ..]) = outcomes.as_deref() {
                self.denial =
                    outcome.as_ref().err().map(|it| format!("its last motion was refused: {it}"));
            }
        }
    }

    fn look(
        &mut self,
        node: &Handle,
        clerk: &mut Clerk,
    ) -> anyhow::Result<(RosterState, Vec<Petition>)> {
        let (is_ready, settled, succession) = (node.is_ready(), node.settled(), node.succession());
        let (ledger, committee) = (&*settled.ledger, &**succession.current());
        let name = files::name(&self.path);
        let roster = self.read(committee)?;
        let producers = &committee.genesis().producers;
        let gap = Gap::between(
            (ledger, producers, committee.history()),
            roster,
            |key| holding(&succession, key),
            |it| is_unused(committee, it),
        );
        let gap = gap.with_context(|| name.clone())?;
        let changes = gap.changes_to_come();
        self.denial.take_if(|_| changes == 0);
        let obstacles = gap.unfit.iter().chain(&self.denial).cloned();
        let obstacles = obstacles.chain(clerk::hindrance(&gap, ledger));
        let obstacles = obstacles.take(MOST_OBSTACLES_SHOWN).collect();
        let state = match clerk::contrary_motion(&gap, ledger) {
            Some(motion) => RosterState::Opposed { motion },
            None if changes == 0 => RosterState::Matched,
            None => RosterState::Pending { changes, obstacles },
        };
        let Some(finality) = settled.finality.as_ref().filter(|_| is_ready) else {
            return Ok((state, Vec::new()));
        };
        let approvals = clerk.approvals(&gap, ledger);
        let part = clerk.slate_part(&gap, ledger, finality.header.height);
        let proposal = clerk.proposal(&gap, ledger, finality.header.height);
        if approvals.is_empty() && proposal.is_none() && part.is_none() {
            return Ok((state, Vec::new()));
        }
        let Some((validator, secret)) = self.keys.seated(committee)? else {
            return Ok((state, Vec::new()));
        };
        let proposal = proposal.map(|proposal| secret.sign(committee.id(), proposal).into());
        let approve = |motion| {
            Petition::Approval(secret.sign(committee.id(), Approval { validator, motion }))
        };
        let part = part.map(|part| Petition::Slate(secret.sign(committee.id(), part)));
        Ok((
            state,
            proposal.into_iter().chain(part).chain(approvals.into_iter().map(approve)).collect(),
        ))
    }

    fn read(&mut self, committee: &Committee) -> anyhow::Result<&Roster> {
        let name = files::name(&self.path);
        let found = fs::metadata(&self.path).with_context(|| format!("cannot read {name}"))?;
        ensure!(found.is_file(), "{name} is not a plain file");
        ensure!(found.len() <= MOST_BYTES, "{name} is over {} MiB long", MOST_BYTES >> 20);
        let text = files::read_text(&self.path)?;
        if self.checked.take_if(|(last, _)| *last != text).is_some() {
            self.denial = None;
        }
        let (_, roster) = self.checked.get_or_insert_with(|| {
            let roster = parse(&text, committee).with_context(|| format!("{name} is not a roster"));
            (text, roster.map_err(|error| format!("{error:#}")))
        });
        roster.as_ref().map_err(|cause| anyhow!("{cause}"))
    }
}

fn parse(text: &str, committee: &Committee) -> anyhow::Result<Roster> {
    let mut roster: Roster = serde_json::from_str(text).map_err(files::json_error)?;
    let is_seated = |identity: &Identity| {
        let member = committee.seat_of(&identity.signing_key).and_then(|it| committee.member(it));
        member.is_some_and(|member| member.identity == *identity)
    };
    roster.check(committee.id(), is_seated)?;
    roster.mark_unreachable(committee);
    Ok(roster)
}

/// The log would refuse a slate with such a key, and so one operator could stop an election.
fn is_unused(committee: &Committee, identity: &Identity) -> anyhow::Result<bool> {
    let uses = identity.key_digests().map(|key| committee.use_of(&key));
    ensure!(!uses.contains(&KeyUse::Unknown), KEYS_UNKNOWN);
    Ok(uses.iter().all(|it| *it == KeyUse::Never))
}

fn holding(succession: &StoredSuccession, key: &HexBytes<32>) -> anyhow::Result<Holding> {
    let committee = succession.current();
    let seat = match committee.use_of(&Digest::of(&[&key.0])) {
        KeyUse::Seat(seat) => seat,
        KeyUse::Never => return Ok(Holding::Never),
        KeyUse::Unknown => bail!(KEYS_UNKNOWN),
    };
    let Some(member) = committee.member(seat) else { return Ok(Holding::Ended) };
    if gap::has_key(&member.identity, key) {
        return Ok(Holding::Seat(seat));
    }
    // The chain may not have heard of a rotation, which must not cost the operator its seat.
    let handovers = succession.new_keys(seat, usize::MAX)?;
    let tenures = Tenure::all(succession.first().genesis(), seat, &handovers);
    let seated = tenures.iter().rposition(|tenure| tenure.is_new_operator).unwrap_or(0);
    let is_its = tenures[seated..].iter().any(|tenure| gap::has_key(tenure.identity, key));
    Ok(if is_its { Holding::Seat(seat) } else { Holding::Ended })
}
