//! What the nodes that are up say, and whether their network has stopped for good.

use anyhow::ensure;
use futures::future::try_join_all;
use lattice_api::{client::Client, wire::Status};
use lattice_node::Wait;
use lattice_protocol::{Committee, Digest, ValidatorId};
use lattice_store::NO_SEAT;
use serde::Serialize;
use std::{collections::BTreeSet, fmt, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use url::Url;

const NODE_AWAITED_FOR: Duration = Duration::from_secs(5);
const LOOKS_APART: Duration = Duration::from_secs(3);
/// By then nodes that started together have met, and one that waits has synced its journal.
const WAIT_LASTS_AFTER: Duration = Duration::from_secs(10);
/// A node that names no reason may be in a stall that ends by itself, within the minute of P5.
const STALL_LASTS_AFTER: Duration = Duration::from_secs(60);

/// What a node has made final.
#[derive(Serialize)]
pub struct Holding {
    node: String,
    /// Left out if it did not answer.
    #[serde(flatten)]
    reach: Option<Reach>,
    #[serde(skip)]
    status: Option<Status>,
    #[serde(skip)]
    life: Life,
    /// Its genesis file has an anchor that the command's lacks, so its heights say nothing.
    #[serde(skip)]
    is_of_other_history: bool,
}

#[derive(Clone, Copy, Serialize)]
pub struct Reach {
    pub height: u64,
    pub verdicts: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Life {
    Growing,
    Holding,
    Unsettled,
    Stopped,
    /// It waits for a seat or a release, and its status says nothing of its folder.
    Unopened,
}

fn is_bare(status: &Status) -> bool {
    !status.is_follower() && (status.height, status.node.view, status.wait) == (0, 0, None)
}

/// A follower has no seat either.
fn is_seatless(status: &Status) -> bool {
    status.validator == NO_SEAT
}

impl Life {
    fn of(before: Option<&Status>, now: &Status) -> Self {
        let lasts_after = if now.wait.is_some() { WAIT_LASTS_AFTER } else { STALL_LASTS_AFTER };
        // It makes no heights, so it is for the validators to show that none will come.
        let has_lasted =
            is_seatless(now) || Duration::from_micros(now.node.final_age_us) >= lasts_after;
        let state = |it: &Status| (it.height, it.era, it.wait);
        match before {
            _ if matches!(now.wait, Some(Wait::Hold { .. })) => Self::Holding,
            Some(before) if is_bare(before) && is_bare(now) => Self::Unopened,
            Some(before) if now.ready && now.height > before.height => Self::Growing,
            Some(before) if has_lasted && state(before) == state(now) => Self::Stopped,
            _ => Self::Unsettled,
        }
    }
}

#[derive(Serialize)]
pub struct Survey(pub Vec<Holding>);

impl Survey {
    async fn take(nodes: &[Url], genesis: &Committee) -> anyhow::Result<Self> {
        let ask = async |node: &Url| {
            let client = Client::new(node.as_str());
            let status = timeout(NODE_AWAITED_FOR, client.status()).await.ok().and_then(Result::ok);
            if let Some(Status { network, .. }) = status {
                let node = client.url();
                ensure!(network == *genesis.id(), "{node} is a node of another network, {network}");
            }
            Ok(Holding::beside(genesis.histories(), client.url().to_owned(), status))
        };
        try_join_all(nodes.iter().map(ask)).await.map(Self)
    }

    /// Asks again and again, until it is clear whether the network goes on by itself.
    pub async fn watch(nodes: &[Url], genesis: &Committee) -> anyhow::Result<Self> {
        let end = Instant::now() + STALL_LASTS_AFTER + WAIT_LASTS_AFTER;
        let mut survey = Self::take(nodes, genesis).await?;
        while survey.is_open() && Instant::now() < end {
            sleep(LOOKS_APART).await;
            let before = std::mem::replace(&mut survey, Self::take(nodes, genesis).await?);
            for (before, Holding { status, life, .. }) in before.0.iter().zip(&mut survey.0) {
                status.iter().for_each(|now| *life = Life::of(before.status.as_ref(), now));
            }
        }
        Ok(survey)
    }

    fn is_open(&self) -> bool {
        let any = |life| self.0.iter().any(|it| it.life == life);
        any(Life::Unsettled) && !any(Life::Growing) && !any(Life::Holding)
    }

    pub fn knows_of_a_fork(&self) -> bool {
        self.0.iter().flat_map(|it| &it.status).any(|it| it.fork.is_some())
    }

    fn validators(&self) -> impl Iterator<Item = (&str, &Status)> {
        let answers = self.0.iter().filter_map(|it| Some((it.node.as_str(), it.status.as_ref()?)));
        answers.filter(|(_, status)| !is_seatless(status) && !is_bare(status))
    }

    /// Whether the network goes on by itself, or a validator has a folder past this final height, or may.
    pub fn shows_a_better_way(&self, height: u64) -> bool {
        let mut statuses = self.0.iter().flat_map(|it| &it.status);
        self.0.iter().any(|it| matches!(it.life, Life::Growing | Life::Holding))
            || statuses.any(|it| is_bare(it) && !is_seatless(it))
            || self.validators().any(|(_, status)| status.height > height)
    }

    /// Why nodes may have, or come to have, more than a folder with this final height and era.
    pub fn doubts(&self, height: u64, era: u64) -> impl Iterator<Item = String> {
        self.0.iter().filter_map(move |holding @ Holding { node, status, life, .. }| {
            let Some(status) = status else { return Some(holding.to_string()) };
            let reached = match status.wait {
                Some(Wait::Handovers { reached, .. }) => reached,
                _ => status.era,
            };
            Some(match life {
                Life::Growing => format!("{node} still makes heights final: its network is alive"),
                Life::Holding => format!("{node} is in the hold, and goes on by itself after that"),
                _ if holding.is_of_other_history => format!(
                    "{node} has {} verdicts of a continued history that this genesis file lacks: go on \
                     from its file",
                    status.verdict_count
                ),
                Life::Unopened => format!(
                    "{node} waits for a seat or a release, and does not show what its folder holds. Leave it \
                     out of --ask if that has no history, or else start it on the release that it last ran"
                ),
                _ if status.wait == Some(Wait::Genesis) => {
                    format!("{node} knows that the network has gone on under a later genesis file")
                }
                _ if status.height > height && is_seatless(status) && !status.is_follower() => format!(
                    "{holding}. It is a newcomer: stop it, and start a validator on a copy of its data folder"
                ),
                _ if status.height > height => holding.to_string(),
                _ if reached > era => format!("{node} has reached era {reached}"),
                Life::Unsettled => format!("{node} is still learning from its peers"),
                Life::Stopped => return None,
            })
        })
    }

    /// A status does not show batches past the final height, whose verdicts may have been served.
    /// A folder knows of them all once its node has read its record and has heard the others.
    /// `batch_era` is that of the folder's newest batch.
    pub fn doubt_of_folder(&self, seat: Option<ValidatorId>, batch_era: u64) -> Option<String> {
        // A leaver shares its seat's number with its successor, but gets no batch of an era without it.
        let may_be_own = |it: &Status| {
            Some(it.validator) == seat
                && !matches!(it.wait, Some(Wait::Key { era }) if era <= batch_era)
        };
        let mut own = self.validators().filter(|(_, it)| may_be_own(it)).peekable();
        if own.peek().is_none() {
            return Some(
                "its own node is not among those that answered: start it, and name it".into(),
            );
        }
        let takes_part = |it: &&Status| {
            !matches!(
                it.wait,
                Some(
                    Wait::Key { .. }
                        | Wait::Handovers { .. }
                        | Wait::Genesis
                        | Wait::Release { .. }
                )
            )
        };
        let up = self.validators().map(|(_, status)| status).filter(takes_part);
        let up = BTreeSet::from_iter(up.map(|it| it.validator)).len() as u64;
        own.find_map(|(node, status)| {
            let heard = match status.wait? {
                Wait::Quorum { answered, .. } => answered,
                Wait::Intact { silent, .. } => u64::from(status.rules.validators).saturating_sub(silent),
                Wait::Key { era } => {
                    return Some(format!(
                        "{node} lacks its seat or its key in era {era}, so it has not heard what the \
                         validators have made since: use a folder of theirs. If this one is its \
                         successor's, leave the leaver out of --ask"
                    ));
                }
                Wait::Release { protocol } => {
                    return Some(format!(
                        "{node} has stopped at the switch to protocol {protocol}, so it has not heard \
                         what the validators have made since: use a folder of theirs"
                    ));
                }
                // Such a node has heard a quorum, or is among the other doubts.
                Wait::History { .. } | Wait::Handovers { .. } | Wait::Hold { .. } | Wait::Genesis => {
                    return None;
                }
            };
            (heard < up).then(|| {
                format!(
                    "{node} hears only {heard} of the {up} validators that are up, itself included: \
                     check its link, and write the present address of any that has moved into the genesis file"
                )
            })
        })
    }

    /// Validators that say they have all verdicts up to `height`. None can fetch from a node without a seat.
    pub fn suppliers(&self, height: u64) -> impl Iterator<Item = ValidatorId> {
        let is_whole = move |it: &&Status| it.height >= height && it.holds_all_verdicts();
        self.validators().map(|(_, status)| status).filter(is_whole).map(|it| it.validator)
    }
}

impl Holding {
    fn new(node: String, status: Option<Status>) -> Self {
        let reach =
            status.as_ref().map(|it| Reach { height: it.height, verdicts: it.verdict_count });
        let life = status.as_ref().map_or(Life::Stopped, |it| Life::of(None, it));
        Self { node, reach, status, life, is_of_other_history: false }
    }

    fn beside(histories: &[Digest], node: String, status: Option<Status>) -> Self {
        let history = status.as_ref().and_then(|it| it.history);
        let is_of_other_history = history.is_some_and(|it| !histories.contains(&it));
        Self { is_of_other_history, ..Self::new(node, status) }
    }
}

impl fmt::Display for Reach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "height {}, with {} verdicts", self.height, self.verdicts)
    }
}

impl fmt::Display for Holding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_whole = self.status.as_ref().is_some_and(Status::holds_all_verdicts);
        match self.reach {
            Some(reach) if !is_whole => write!(f, "{} has {reach}, but lacks some", self.node),
            Some(reach) => write!(f, "{} has {reach}", self.node),
            None => write!(f, "{} does not answer", self.node),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALONE: Option<Wait> = Some(Wait::Quorum { answered: 1, needed: 3 });

    fn status(height: u64, wait: Option<Wait>, still_s: u64) -> Status {
        let mut status = Status { height, wait, ready: wait.is_none(), ..<_>::default() };
        status.node.final_age_us = still_s * 1_000_000;
        status
    }

    fn survey(statuses: [Status; 2]) -> Survey {
        let seated = (0..).zip(statuses).map(|(validator, it)| Status { validator, ..it });
        let holdings = seated.map(|it| Holding::new("node".into(), Some(it)));
        Survey(holdings.map(|it| Holding { life: Life::Stopped, ..it }).collect())
    }

    #[test]
    fn neither_a_start_nor_a_short_stall_passes_for_the_end() {
        let met = Some(Wait::Quorum { answered: 2, needed: 3 });
        for (before, now, life) in [
            (status(5, ALONE, 1), status(5, ALONE, 4), Life::Unsettled),
            (status(5, ALONE, 20), status(5, met, 23), Life::Unsettled),
            (status(5, ALONE, 20), status(6, ALONE, 23), Life::Unsettled),
            (status(5, ALONE, 20), status(5, ALONE, 23), Life::Stopped),
            (status(5, None, 0), status(6, None, 0), Life::Growing),
            (status(5, None, 20), status(5, None, 23), Life::Unsettled),
            (status(5, None, 60), status(5, None, 63), Life::Stopped),
        ] {
            assert_eq!(Life::of(Some(&before), &now), life, "{now:?}");
        }
    }

    #[test]
    fn a_node_that_has_not_opened_its_folder_is_not_taken_for_an_empty_one() {
        for validator in [1, NO_SEAT] {
            let bare = Status { validator, ..<_>::default() };
            let life = Life::of(Some(&bare), &bare);
            let mut nodes = survey([status(5, ALONE, 20), bare.clone()]);
            nodes.0[1] = Holding { life, ..Holding::new("node".into(), Some(bare)) };
            assert!(!nodes.is_open());
            assert_eq!(nodes.doubt_of_folder(Some(0), 0), None);
            assert!(
                nodes.doubts(5, 0).any(|it| it.contains("does not show what its folder holds"))
            );
            assert_eq!(nodes.shows_a_better_way(5), validator != NO_SEAT);
        }
    }

    #[test]
    fn a_newcomer_that_holds_more_is_a_doubt_and_no_supplier() {
        let newcomer = Status { validator: NO_SEAT, height: 9, ..<_>::default() };
        let life = Life::of(Some(&newcomer), &newcomer);
        let mut nodes = survey([status(5, ALONE, 20), newcomer.clone()]);
        nodes.0[1] = Holding { life, ..Holding::new("node".into(), Some(newcomer)) };
        assert!(nodes.doubts(5, 0).any(|it| it.contains("on a copy of its data folder")));
        assert_eq!(nodes.doubts(9, 0).chain(nodes.doubt_of_folder(Some(0), 0)).next(), None);
        assert_eq!(Vec::from_iter(nodes.suppliers(5)), [0]);
    }

    #[test]
    fn a_leaver_is_not_taken_for_the_node_of_its_successors_folder() {
        let leaver = status(5, Some(Wait::Key { era: 1 }), 20);
        let mut nodes = survey([leaver, status(9, ALONE, 20)]);
        nodes.0[1].status.as_mut().unwrap().validator = 0;
        assert_eq!(nodes.doubt_of_folder(Some(0), 1), None);
        // A folder with no batch of the new era may be the leaver's.
        assert!(nodes.doubt_of_folder(Some(0), 0).unwrap().contains("lacks its seat"));
        nodes.0.pop();
        assert!(nodes.doubt_of_folder(Some(0), 1).unwrap().contains("not among those"));
    }

    #[test]
    fn a_lesser_height_proves_nothing_of_a_node_in_another_history() {
        let [first, own, other] = [0, 1, 2].map(|it| Digest::of(&[&[it]]));
        for (history, doubts) in [(None, 0), (Some(own), 0), (Some(other), 1)] {
            let status = Status { history, ..status(3, ALONE, 20) };
            let holding = Holding::beside(&[first, own], "node".into(), Some(status));
            let nodes = Survey(vec![Holding { life: Life::Stopped, ..holding }]);
            assert_eq!(nodes.doubts(5, 0).count(), doubts, "{history:?}");
        }
    }

    #[test]
    fn equal_heights_prove_nothing_of_nodes_that_have_not_met_or_are_in_a_later_era() {
        let apart = survey([status(5, ALONE, 20), status(5, ALONE, 20)]);
        assert!(apart.doubt_of_folder(Some(0), 0).unwrap().contains("only 1 of the 2"));

        let later = Some(Wait::Handovers { known: 0, reached: 1 });
        let stranded = survey([status(5, ALONE, 20), status(0, later, 20)]);
        assert_eq!(stranded.doubt_of_folder(Some(0), 0), None);
        assert_eq!([0, 1].map(|era| stranded.doubts(5, era).count()), [1, 0]);
    }
}
