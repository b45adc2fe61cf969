//! A network as these commands know it: a genesis file, and a node whose handovers follow from it.

use super::shown::{Fate, Shown};
use crate::{
    genesis,
    keyring::KeyFiles,
    remote::{Remote, await_news, await_node, by_deadline, check_network, follow, persist, repeat},
};
use anyhow::{Context, bail};
use futures::{StreamExt, stream};
use lattice_api::{
    client::{Client, ClientError},
    wire::{ErrorCode, MotionEntry, MotionPage, Outcome, Stage},
};
use lattice_node::Wait;
use lattice_protocol::{
    Approval, Change, Committee, Digest, Handover, Motion, Petition, Proposal, Release, Rules,
    Secret, Signed, StakeChange, Succession, ValidatorId,
};
use lattice_wording::{parse_period, tell};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::time::Instant;

/// Each waits about a second for its height.
const SENT_AT_ONCE: usize = 64;
const SEAT_CHECKED_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Access {
    /// The network's first genesis file
    #[arg(long, value_name = "FILE", default_value = genesis::DEFAULT_FILE)]
    genesis: PathBuf,
    /// How long to keep trying, even if the node restarts
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = parse_period)]
    timeout: Duration,
    #[command(flatten)]
    remote: Remote,
}

pub struct Network {
    pub client: Client,
    pub succession: Succession,
    pub pending: MotionPage,
    /// Earlier handovers hold no motion that this command has seen or made.
    first_era: usize,
}

/// A seat, and the key that holds it.
pub struct Operator {
    pub validator: ValidatorId,
    pub secret: Secret,
}

impl Access {
    pub fn genesis(&self) -> anyhow::Result<Succession> {
        genesis::succession(&self.genesis)
    }

    /// What a command shows, signs or refuses must not rest on an old state, so it waits for a node that lags.
    pub fn run<T>(
        &self,
        work: impl AsyncFnOnce(&mut Network) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let succession = self.genesis()?;
        self.remote.ask(async |client| {
            let deadline = Instant::now() + self.timeout;
            let time = humantime::format_duration(self.timeout);
            let stale =
                format!("in {time} the node has not shown that it is up to date; ask another");
            let opening = Network::open(client, succession);
            let mut network = by_deadline(client, (deadline, &stale), opening).await?;
            let late = format!("it was not done in {time}; the same command carries on from here");
            by_deadline(client, (deadline, &late), work(&mut network)).await
        })
    }
}

impl Operator {
    pub fn find(key: &Path, succession: &Succession) -> anyhow::Result<Self> {
        let (keys, name) = (KeyFiles::beside(key), key.display());
        if let Some((validator, secret)) = keys.seated(succession.current())? {
            return Ok(Self { validator, secret });
        }
        match keys.secrets()?.iter().find_map(|secret| succession.seat_of(&secret.signing_key())) {
            Some(seat) if !succession.current().seats().contains(seat) => {
                bail!("{name} once held seat {seat}, which has been vacated")
            }
            Some(seat) => bail!("{name} once held seat {seat}, and has been replaced"),
            None => bail!("{name} is not the key of any validator in this network"),
        }
    }
}

impl Network {
    async fn open(client: &Client, mut succession: Succession) -> anyhow::Result<Self> {
        await_node(client).await?;
        check_network(client, succession.first()).await?;
        let pending = motions_since(client, await_news(client, &mut succession).await?).await?;
        follow(client, &mut succession).await?;
        // The list's own era may be ahead of its height.
        let first_era =
            succession.handovers().partition_point(|it| it.header.height <= pending.height);
        Ok(Self { client: client.clone(), succession, first_era, pending })
    }

    /// Motions are read first, so one that has left the list for a handover is not missed.
    pub async fn refresh(&mut self) -> anyhow::Result<()> {
        self.pending = motions_since(&self.client, self.pending.height).await?;
        Ok(follow(&self.client, &mut self.succession).await?)
    }

    /// As [`Self::refresh`], but a list that has not changed costs no second request. With two in each
    /// turn, a proxy could give every list to a node that stands still.
    async fn poll(&mut self) -> anyhow::Result<()> {
        let page = motions_since(&self.client, self.pending.height).await?;
        if page != self.pending {
            self.pending = page;
            follow(&self.client, &mut self.succession).await?;
        }
        Ok(())
    }

    /// Behind a proxy, the list may come from a node that has yet to see what another has confirmed.
    pub async fn refresh_after(&mut self, confirmed: &[Petition]) -> anyhow::Result<()> {
        self.refresh().await?;
        if confirmed.iter().any(|petition| self.may_lack(petition)) {
            self.catch_up().await?;
        }
        Ok(())
    }

    /// Reads all that was final anywhere when this began.
    pub async fn catch_up(&mut self) -> anyhow::Result<()> {
        let height = await_news(&self.client, &mut self.succession).await?;
        self.pending.height = self.pending.height.max(height);
        self.refresh().await
    }

    fn may_lack(&self, petition: &Petition) -> bool {
        match petition {
            Petition::Approval(Signed { message, .. }) => matches!(
                self.motion(&message.motion).map(|entry| &entry.stage),
                Ok(Stage::Open { approvals, .. }) if !approvals.contains(&message.validator)
            ),
            // A withdrawal is never listed.
            _ => petition.motion().is_some_and(|motion| {
                !motion.changes.is_empty() && self.motion(&motion.id()).is_err()
            }),
        }
    }

    pub async fn refresh_until(&mut self, holds: impl Fn(&Self) -> bool) -> anyhow::Result<()> {
        while !holds(self) {
            tokio::time::sleep(Duration::from_millis(500)).await;
            self.poll().await?;
        }
        Ok(())
    }

    /// As [`Self::refresh_until`], but the node may lose its seat meanwhile. It then lists no motions,
    /// and only its handovers show which came into force.
    pub async fn watch_until(&mut self, holds: impl Fn(&Self) -> bool) -> anyhow::Result<()> {
        let client = self.client.clone();
        while !holds(self) {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let (height, mut motions) = (self.pending.height, self.pending.motions.clone());
            let listed =
                self.succession.handovers().partition_point(|it| it.header.height <= height);
            let era = tokio::select! {
                refreshed = self.poll() => {
                    refreshed?;
                    continue;
                }
                era = await_leaving(&client, listed as u64) => era,
            };
            while self.committee().era() < era {
                follow(&client, &mut self.succession).await?;
            }
            for handover in &self.succession.handovers()[listed..] {
                motions.retain(|entry| {
                    let is_later = matches!(entry.stage, Stage::Passed { height } if height > handover.header.height);
                    is_later || !makes(handover, &entry.motion)
                });
                self.pending.height = handover.header.height;
            }
            self.pending.motions = motions;
        }
        Ok(())
    }

    pub fn committee(&self) -> &Committee {
        self.succession.current()
    }

    /// By the id that its content gives, whatever the node calls it.
    pub fn motion(&self, id: &Digest) -> anyhow::Result<&MotionEntry> {
        self.pending.motions.iter().find(|entry| entry.motion.id() == *id).with_context(|| {
            format!(
                "motion {id} is not pending: it is in force, withdrawn or expired, or never was"
            )
        })
    }

    /// The changes that have passed and are not in force yet, soonest first.
    pub fn coming_changes(&self) -> impl Iterator<Item = &Change> {
        let passed = self.pending.motions.iter().filter(|entry| entry.has_passed());
        passed.flat_map(|entry| &entry.motion.changes)
    }

    /// Returns once the log has it for good.
    pub async fn send(&self, petition: &Petition) -> Result<Outcome, ClientError> {
        let is_final = |status: &Outcome| *status != Outcome::Pending;
        let send = async || Ok(Some(self.client.petition(petition).await?.status).filter(is_final));
        repeat(ClientError::is_transient, send).await
    }

    /// Gives each one's failure, and reads the motions again. A refusal is no failure if the motion
    /// has ended, since its fate then tells.
    pub async fn approve_all(
        &mut self,
        approvals: &[Signed<Approval>],
    ) -> anyhow::Result<Vec<Option<ClientError>>> {
        let petitions = Vec::from_iter(approvals.iter().copied().map(Petition::Approval));
        let sent = stream::iter(&petitions).map(|it| self.send(it)).buffered(SENT_AT_ONCE);
        let mut failures: Vec<_> = sent.map(Result::err).collect().await;
        let confirmed = petitions.into_iter().zip(&failures).filter(|(_, it)| it.is_none());
        self.refresh_after(&Vec::from_iter(confirmed.map(|(petition, _)| petition))).await?;
        if failures.iter().flatten().any(|it| !it.is_node_failure()) {
            self.catch_up().await?;
        }
        for (failure, approval) in failures.iter_mut().zip(approvals) {
            failure.take_if(|it| {
                !it.is_node_failure() && self.motion(&approval.message.motion).is_err()
            });
        }
        Ok(failures)
    }

    /// The one that a motion with these changes would drop. A roster's has a place of its own, and is
    /// not the operator's to withdraw: its node would only make it again.
    pub fn open_motion_of(
        &self,
        validator: ValidatorId,
        changes: &[Change],
    ) -> Option<&MotionEntry> {
        let is_in_the_way = |it: &Motion| {
            it.expiry().is_none()
                || (changes.is_empty() && Release::named_by(&it.changes).is_some())
        };
        let mut own = self.pending.motions.iter().filter(|entry| entry.is_open_by(validator));
        own.find(|entry| is_in_the_way(&entry.motion))
    }

    /// Whether a motion that has passed gives the seat new keys.
    pub fn is_rekeying(&self, validator: ValidatorId) -> bool {
        self.coming_changes().filter_map(Change::new_identity).any(|(seat, _)| seat == validator)
    }

    /// Logs a motion, unless the operator has one pending that will have the same effect. Its
    /// premises are the motions as they were last read. `new` are the keys that it rotates to.
    pub async fn propose(
        &mut self,
        by: &Operator,
        changes: Vec<Change>,
        new: Option<&Secret>,
    ) -> anyhow::Result<Motion> {
        let (validator, network) = (by.validator, *self.committee().id());
        let motion = Motion { validator, serial: self.next_serial(validator).await?, changes };
        let open = self.open_motion_of(validator, &motion.changes).map(|entry| entry.id);
        let mut proposal = Proposal::new(motion, open, &self.pending.coming_rules)
            .with_key_proof(&network, |_| new.cloned());
        loop {
            let Proposal { motion, replaces, .. } = &proposal;
            let to_drop = replaces.filter(|id| self.motion(id).is_ok());
            let same = standing_motion(&self.pending.motions, validator, &motion.changes);
            if let Some(same) = same.filter(|same| to_drop.is_none_or(|id| id == same.id())) {
                return Ok(same.clone());
            }
            self.committee().check_motion(motion)?;
            let petition = by.secret.sign(&network, proposal.clone()).into();
            let refusal = match self.send(&petition).await {
                Ok(_) => return self.refresh_after(&[petition]).await.map(|()| proposal.motion),
                Err(refusal) if refusal.code() == Some(ErrorCode::Refused) => refusal,
                Err(failure) => return Err(failure.into()),
            };
            // Another of the operator's commands may have taken the serial.
            self.catch_up().await?;
            let serial = self.next_serial(validator).await?;
            if serial == motion.serial {
                return Err(refusal.into());
            }
            proposal.motion.serial = serial;
        }
    }

    /// The changes of stake among these, each with its seat's revision. One that is like a change
    /// that has passed keeps that one's, so a command that is repeated does not make it twice.
    pub async fn with_revisions(&mut self, changes: &[Change]) -> anyhow::Result<Vec<Change>> {
        let mut stakes = Vec::from_iter(changes.iter().filter_map(Change::stake));
        if stakes.is_empty() {
            return Ok(Vec::new());
        }
        // A seat that has never been used has revision 0, and no node lists it.
        let id_space = self.committee().seats().id_space();
        for stake in stakes.iter_mut().filter(|it| usize::from(it.validator) < id_space) {
            stake.revision = persist(async || self.client.validator(stake.validator).await)
                .await?
                .stake_revision;
        }
        // So that it has every motion that those revisions count.
        self.catch_up().await?;
        let made = self.succession.handovers()[self.first_era..].iter().flat_map(|it| &it.changes);
        let passed = Vec::from_iter(made.chain(self.coming_changes()).filter_map(Change::stake));
        let earlier = |new: StakeChange| {
            let is_like =
                |it: &&StakeChange| (it.validator, it.amount) == (new.validator, new.amount);
            passed.iter().rfind(is_like).copied().unwrap_or(new).into()
        };
        let changes = Vec::from_iter(stakes.into_iter().map(earlier));
        for new in changes.iter().filter_map(Change::stake).filter(|it| !passed.contains(it)) {
            self.tell_if_made_before(new);
        }
        Ok(changes)
    }

    /// Nothing tells a second deposit of the same amount from a command whose answer was lost.
    fn tell_if_made_before(&self, StakeChange { validator, amount, .. }: StakeChange) {
        let last = self.succession.handovers().iter().rev().find_map(|handover| {
            let mut stakes = handover.changes.iter().filter_map(Change::stake);
            Some((stakes.rfind(|it| it.validator == validator)?.amount, handover.header.height))
        });
        if let Some((_, height)) = last.filter(|it| it.0 == amount) {
            tell!(
                "Validator {validator}'s stake already changed by {amount:+} after height {height}, and \
                 this motion changes it AGAIN. If you meant it once, run `lattice propose --withdraw`."
            );
        }
    }

    pub async fn next_serial(&self, validator: ValidatorId) -> Result<u32, ClientError> {
        Ok(persist(async || self.client.validator(validator).await).await?.next_serial)
    }

    /// Of a motion that was logged. It goes by the changes, since handovers name no motions, and
    /// since another's motion that makes the same changes drops this one.
    pub fn fate(&self, motion: &Motion) -> Fate {
        let mut passed = self.pending.motions.iter().filter(|entry| entry.has_passed());
        let listed = self.motion(&motion.id()).ok();
        if let Some(entry) = listed.or_else(|| passed.find(|it| is_same(&it.motion, motion))) {
            return Fate::Pending(entry.stage.clone());
        }
        let mut handovers = self.succession.handovers().iter().skip(self.first_era);
        let made = handovers.rfind(|handover| makes(handover, motion));
        made.map_or(Fate::Dropped, |handover| Fate::InForce { height: handover.header.height })
    }

    pub fn show(&self, motion: &Motion) -> Shown {
        Shown::new(motion, &self.rules_before(motion)).at(
            self.fate(motion),
            self.pending.time_us,
            self.committee().rules().quorum(),
        )
    }

    /// Those that the motion would change, or has.
    pub fn rules_before(&self, motion: &Motion) -> Rules {
        // Those of the first list, since later handovers may have the motion's own.
        let earlier = self.succession.handovers().iter().take(self.first_era);
        match self.motion(&motion.id()) {
            Ok(entry) => entry.rules_before(&self.pending.motions, self.committee().rules()),
            Err(_) => self.succession.first().rules().after(earlier.flat_map(|it| &it.changes)),
        }
    }

    /// Refuses an address at which the others could not reach the seat.
    pub fn check_addresses(&self, changes: &[Change]) -> anyhow::Result<()> {
        let present = |seat| Some((seat, self.committee().member(seat)?.address.as_str()));
        let mut addresses = BTreeMap::from_iter(self.committee().seats().ids().filter_map(present));
        for change in self.coming_changes().chain(changes) {
            change.unseats().inspect(|seat| _ = addresses.remove(seat));
            addresses.extend(change.new_address());
        }
        for (seat, address) in changes.iter().filter_map(Change::new_address) {
            for (other, theirs) in addresses.iter().filter(|&(&other, _)| other != seat) {
                genesis::check_apart(address, theirs).map_err(|clash| {
                    anyhow::anyhow!("validators {seat} and {other} would {clash}")
                })?;
            }
        }
        Ok(())
    }
}

/// Two operators may propose the same, and one motion then serves for both. Like changes among others do
/// not, since a roster's payment is not the one that was proposed by hand.
fn is_same(one: &Motion, other: &Motion) -> bool {
    one.signed_changes() == other.signed_changes()
}

fn makes(handover: &Handover, motion: &Motion) -> bool {
    match handover.changes.iter().any(Change::is_index) {
        true => handover.motions().any(|it| is_same(&it, motion)),
        false => {
            handover.changes.windows(motion.changes.len().max(1)).any(|it| it == motion.changes)
        }
    }
}

/// Gives the era in which the node lacks its seat, once that is one after `known`.
async fn await_leaving(client: &Client, known: u64) -> u64 {
    loop {
        tokio::time::sleep(SEAT_CHECKED_EVERY).await;
        match client.status().await.map(|it| it.wait) {
            Ok(Some(Wait::Key { era })) if era > known => return era,
            _ => {}
        }
    }
}

/// Behind a proxy, the next node may be further back than the last.
async fn motions_since(client: &Client, height: u64) -> Result<MotionPage, ClientError> {
    let read = async || Ok(Some(client.motions().await?).filter(|page| page.height >= height));
    repeat(ClientError::is_transient, read).await
}

/// What a change decides. A later change of the same subject undoes it.
pub fn subjects_of(change: &Change) -> impl Iterator<Item = String> + use<> {
    let of = |seat: Option<_>, what| {
        seat.or(change.unseats()).map(|seat| format!("validator {seat}'s {what}"))
    };
    let key = of(change.new_identity().map(|it| it.0), "key");
    let address = of(change.new_address().map(|it| it.0), "address");
    let shard = change.shard().map(|shard| format!("shard {shard}'s producer"));
    let rules = change.new_rules().map(|_| "the rules".into());
    let head = change.new_head().map(|it| format!("shard {}'s head", it.shard));
    let data = change.new_data_rules().map(|_| "the rules for data".into());
    [key, address, shard, head, rules, data].into_iter().flatten()
}

/// The author's motion with these changes, unless one that passed after it undoes any. An open
/// motion comes after all that have passed.
fn standing_motion<'a>(
    pending: &'a [MotionEntry],
    author: ValidatorId,
    changes: &[Change],
) -> Option<&'a Motion> {
    let is_same = |it: &MotionEntry| it.motion.validator == author && it.motion.changes == changes;
    let at = pending.iter().rposition(is_same)?;
    let subjects: Vec<_> = changes.iter().flat_map(subjects_of).collect();
    let later = pending[at + 1..].iter().filter(|entry| entry.has_passed());
    let others = later.flat_map(|it| &it.motion.changes).filter(|it| !changes.contains(it));
    let is_undone = others.flat_map(subjects_of).any(|subject| subjects.contains(&subject));
    (!is_undone).then_some(&pending[at].motion)
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Expiry, Genesis};

    fn moving(validator: ValidatorId, address: &str) -> Vec<Change> {
        vec![Change::Address { validator, address: address.into() }]
    }

    #[test]
    fn a_pending_motion_serves_again_only_if_no_later_one_undoes_it() {
        let serves = |later: Vec<Change>| {
            let passed = |changes| {
                let motion = Motion { validator: 0, serial: 0, changes };
                MotionEntry { id: motion.id(), motion, stage: Stage::Passed { height: 64 } }
            };
            standing_motion(&[moving(0, "a:1"), later].map(passed), 0, &moving(0, "a:1")).is_some()
        };
        assert!(serves(moving(1, "b:1")));
        assert!(!serves(moving(0, "b:1")));
        let identity = Secret::test_newcomer(1, 0).identity();
        assert!(serves(vec![Change::Keys { validator: 0, identity: identity.clone() }]));
        assert!(!serves(vec![Change::Seat { validator: 0, identity, address: "b:1".into() }]));
    }

    impl Network {
        /// Four seats in their first era, where these motions of seat 0 have passed. It has no node.
        pub(in crate::changes) fn with_passed(
            motions: impl FnOnce(&Rules) -> Vec<Vec<Change>>,
        ) -> Self {
            let rules =
                Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
            let genesis = Genesis::for_test(1, rules.clone(), |seat| format!("host{seat}:7600"));
            let motions = Vec::from_iter((0..).zip(motions(&rules)).map(|(serial, changes)| {
                let motion = Motion { validator: 0, serial, changes };
                MotionEntry { id: motion.id(), motion, stage: Stage::Passed { height: 64 } }
            }));
            let coming_rules = rules.after(motions.iter().flat_map(|it| &it.motion.changes));
            let page = serde_json::json!({
                "height": 1, "time_us": 0, "motions": motions, "coming_rules": coming_rules,
                "next": 0, "total": motions.len(),
            });
            Self {
                client: Client::new("http://127.0.0.1:0"),
                succession: Succession::new(Committee::new(genesis).unwrap().into()),
                pending: serde_json::from_str(&page.to_string()).unwrap(),
                first_era: 0,
            }
        }
    }

    /// `propose --withdraw` says that it is too late only if it finds no motion to drop.
    #[test]
    fn a_withdrawal_that_comes_too_late_leaves_the_rosters_motion() {
        let cut = StakeChange { validator: 1, revision: 0, amount: -5 };
        let mut network = Network::with_passed(|_| vec![vec![cut.into()]]);
        assert!(network.open_motion_of(0, &[]).is_none());
        let changes = vec![Change::RetireShard { shard: 0 }, Expiry { time_us: 1000 }.into()];
        let (motion, (awaited, novices)) =
            (Motion { validator: 0, serial: 1, changes }, <_>::default());
        let stage = Stage::Open {
            approvals: vec![0],
            expires_us: 1000,
            awaited,
            novices,
            vacates_after: None,
            obstacle: None,
            rotated: Vec::new(),
            orphaned: false,
        };
        network.pending.motions.push(MotionEntry { id: motion.id(), motion, stage });
        assert!(
            network.open_motion_of(0, &[]).is_none(),
            "the withdrawal takes the roster's motion"
        );
    }
}
