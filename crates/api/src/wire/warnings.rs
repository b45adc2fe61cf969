//! What is wrong with a node, in words that tell its operator what to do.

use super::{DiskSpace, Health, Status};
use crate::history::may_be_left_behind;
use lattice_node::{Outdated, Wait};

/// The node's loop turns ten times a second at least. Not even a slow disk holds it up this long.
pub const FROZEN_MS: u64 = 10_000;
/// Many times the usual gap between heights.
pub const STALLED_MS: u64 = 10_000;
/// A height waits for a few syncs, so from here on the disk sets the pace.
const SLOW_SYNC_US: u64 = 500_000;

impl Status {
    pub fn is_frozen(&self) -> bool {
        self.process.last_turn_ms > FROZEN_MS
    }

    pub fn is_voting(&self) -> bool {
        self.ready && self.node.voting == 1 && !self.is_frozen() && !self.is_outrun()
    }

    /// Whether a rival history has left this node's behind.
    pub fn is_outrun(&self) -> bool {
        self.fork.as_ref().is_some_and(|fork| fork.is_outrun)
    }

    pub(crate) fn peers_reached(&self) -> u64 {
        let unreached = self.node.peers_silent.saturating_sub(self.node.peers_detoured);
        u64::from(self.rules.validators).saturating_sub(1 + unreached)
    }

    /// Damage counts as a lack: until it is repaired, the node cannot tell how far it reaches.
    pub fn holds_all_verdicts(&self) -> bool {
        self.missing_verdicts == 0 && self.damage.is_none()
    }

    pub fn health(&self) -> Health {
        if let Some(Outdated { protocol, view }) = self.outdated {
            return Health::Outdated { protocol, view };
        }
        let is_ready = self.ready && !may_be_left_behind(&self.node, self.mismatch.as_deref());
        match self.fork.as_ref().map(ToString::to_string) {
            _ if self.is_frozen() => Health::Frozen { last_turn_ms: self.process.last_turn_ms },
            Some(conflict) if self.is_outrun() => Health::Forked { conflict },
            // Operators replace one node after another on this signal, and the last copy must not go.
            conflict if is_ready && self.holds_all_verdicts() && !self.refilling => {
                Health::Ready { conflict }
            }
            _ => Health::CatchingUp { mismatch: self.mismatch.clone() },
        }
    }

    /// What [`Self::warnings`] holds, the gravest first.
    pub fn diagnose(&self) -> Vec<String> {
        let findings = [
            self.outdated.map(|outdated| outdated.to_string()),
            self.frozen_loop(),
            self.fork.as_ref().map(|fork| {
                format!(
                    "{fork}; save `lattice status --json` as evidence, and tell the other operators"
                )
            }),
            self.damage.as_ref().map(|damage| {
                format!(
                    "{damage}; the node is repairing it, but its disk may be failing: until then, \
                     wipe or retire no other node"
                )
            }),
            self.standstill(),
            self.mismatch.clone(),
            self.disk.and_then(DiskSpace::warning),
            self.slow_disk(),
            // While nothing becomes final, blocks pile up however many lanes there are.
            self.overload.clone().filter(|_| self.standstill().is_none()),
            self.missing_history(),
            self.file_fault.as_ref().map(|fault| format!("{fault}; the disk may be failing")),
            self.missing_bytes(),
            self.roster_trouble(),
            self.switch.as_ref().filter(|it| it.leaves_it_behind()).map(<_>::to_string),
            self.refused_program.clone(),
            self.executor.warning(self.lane.fault),
            self.lane.fault.map(|fault| format!("the lane is withholding reports: {fault}")),
            self.lane
                .last_crash
                .map(|crash| format!("{crash}; its worker is replaced, and the log says more")),
        ];
        findings.into_iter().flatten().collect()
    }

    fn frozen_loop(&self) -> Option<String> {
        let seconds = self.process.last_turn_ms / 1000;
        self.is_frozen().then(|| {
            format!("the node's loop has not turned for {seconds} s: look for a hung disk, and restart the node")
        })
    }

    /// The likeliest reason why nothing becomes final here, unless a graver finding gives it.
    fn standstill(&self) -> Option<String> {
        let is_superseded = self.outdated.is_some_and(|it| it.names_a_later_protocol());
        if self.is_frozen() || self.is_outrun() || is_superseded {
            return None;
        }
        if let Some(departure) = self.departure {
            return Some(departure.to_string());
        }
        let (reached, needed) = (self.peers_reached() + 1, self.rules.quorum());
        match self.wait {
            // The others may be going on without it, and then no history is lost.
            Some(Wait::History { view, .. }) if reached < needed as u64 => {
                return Some(format!(
                    "only {reached} of the {needed} validators that a quorum needs are in this \
                     node's reach, and none of them holds the history up to view {view}: check its \
                     link, and start those that are down"
                ));
            }
            Some(wait) => return Some(wait.to_string()),
            None if self.awaited_elected.is_some() && reached >= needed as u64 => {
                return self.awaited_elected.clone();
            }
            None => {}
        }
        if !self.ready {
            return Some("the node is catching up, or cannot reach a quorum".into());
        }
        let age_ms = self.final_age_ms.unwrap_or(self.node.final_age_us / 1000);
        (age_ms > STALLED_MS).then(|| {
            let seconds = age_ms / 1000;
            format!(
                "nothing has become final for {seconds} s: check that {needed} validators are up \
                 and in reach"
            )
        })
    }

    fn missing_bytes(&self) -> Option<String> {
        (self.missing_files > 0 && self.departure.is_none()).then(|| {
            let lost = match self.lost_files {
                0 => String::new(),
                lost => format!("; its peers lack {lost} of those files too, so start any validator or leaver that is down"),
            };
            format!("the node is fetching its share of recent blocks' data: until then, wipe no other{lost}")
        })
    }

    fn missing_history(&self) -> Option<String> {
        let (missing, all) = (self.missing_verdicts, self.verdict_count.max(self.missing_verdicts));
        (missing > 0 && self.departure.is_none()).then(|| {
            format!(
                "the node holds {} of {all} verdicts and is fetching the rest: until then, wipe or \
                 retire no other node",
                all - missing
            )
        })
    }

    fn roster_trouble(&self) -> Option<String> {
        self.roster.as_ref().filter(|it| it.is_trouble()).map(<_>::to_string)
    }

    fn slow_disk(&self) -> Option<String> {
        let seconds = self.node.recent_sync_us as f64 / 1e6;
        (self.node.recent_sync_us >= SLOW_SYNC_US).then(|| {
            format!(
                "the disk is slow: syncs take {seconds:.1} s, and every vote waits for them; move \
                 the data folder and the signing record to a faster one"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_node::{Fork, Rival};
    use lattice_protocol::{Certificate, Digest};

    fn diagnosis(change: impl FnOnce(&mut Status)) -> String {
        let mut status = Status { ready: true, final_age_ms: Some(400), ..Status::default() };
        status.node.recent_sync_us = 20_000;
        change(&mut status);
        status.diagnose().join("\n")
    }

    #[test]
    fn a_sound_node_has_nothing_to_say() {
        assert_eq!(diagnosis(|_| {}), "");
    }

    #[test]
    fn a_slow_disk_is_named_beside_the_stall_that_it_causes() {
        let said = diagnosis(|status| {
            (status.final_age_ms, status.node.recent_sync_us) = (Some(42_000), 1_600_000);
        });
        assert!(said.starts_with("nothing has become final for 42 s: check that 600"), "{said}");
        assert!(said.contains("\nthe disk is slow: syncs take 1.6 s"), "{said}");
    }

    #[test]
    fn blocks_that_pile_up_in_an_outage_are_no_overload() {
        let said = |final_age_ms| {
            diagnosis(|status| {
                (status.final_age_ms, status.overload) = (final_age_ms, Some("add lanes".into()));
            })
        };
        assert_eq!(said(Some(400)), "add lanes");
        assert!(!said(Some(42_000)).contains("add lanes"));
    }

    #[test]
    fn a_fork_is_always_named_and_unhealthy_once_the_rival_has_won() {
        for is_outrun in [false, true] {
            let rival = Rival {
                is_final: true,
                view: 9,
                parent_view: 8,
                header: Digest::default(),
                certificate: Certificate { signers: <_>::default(), signature: <_>::default() },
                headers: Vec::new(),
            };
            let fork = Some(Fork { ours: None, rival, is_outrun });
            let mut status = Status { ready: true, fork, ..Status::default() };
            status.node.voting = 1;
            assert!(status.diagnose()[0].starts_with("the log has forked"));
            assert_eq!(matches!(status.health(), Health::Forked { .. }), is_outrun);
            assert_eq!(status.is_voting(), !is_outrun);
        }
    }

    #[test]
    fn a_damaged_node_votes_and_is_not_healthy() {
        let damage = Some("verdict 7 does not match its hash".into());
        let mut status = Status { ready: true, damage, ..Status::default() };
        status.node.voting = 1;
        assert!(status.is_voting());
        assert!(status.diagnose()[0].starts_with("verdict 7 does not match its hash; the node is"));
        assert_eq!(status.health(), Health::CatchingUp { mismatch: None });
    }

    #[test]
    fn a_node_that_is_cut_off_does_not_say_that_the_network_has_lost_its_history() {
        let said = |peers_silent, peers_detoured| {
            diagnosis(|status| {
                status.wait = Some(Wait::History { view: 7, is_folder_old: false });
                (status.node.peers_silent, status.node.peers_detoured) =
                    (peers_silent, peers_detoured);
            })
        };
        for said in [said(899, 0), said(301, 0)] {
            assert!(said.contains("check its link") && !said.contains("trust"), "{said}");
        }
        for said in [said(300, 0), said(899, 599)] {
            assert!(said.starts_with("the network waits"), "{said}");
        }
    }

    /// The log and a 503 give the wait in its own words, whoever is in reach.
    #[test]
    fn the_log_of_a_cut_off_node_names_its_link() {
        let said = Wait::History { view: 7, is_folder_old: false }.to_string();
        assert!(said.contains("link"), "it names no link: {said}");
    }

    #[test]
    fn a_wait_for_the_elected_is_named_while_a_quorum_of_the_sitting_is_up() {
        let said = |peers_silent| {
            diagnosis(|status| {
                (status.final_age_ms, status.node.peers_silent) = (Some(60_000), peers_silent);
                status.awaited_elected = Some("start the elected".into());
            })
        };
        assert_eq!(said(300), "start the elected");
        assert!(said(301).contains("check that 600 validators are up"));
    }

    #[test]
    fn a_known_cause_replaces_the_guess() {
        for ready in [false, true] {
            let said = diagnosis(|status| {
                (status.ready, status.final_age_ms) = (ready, Some(60_000));
                status.wait = Some(Wait::History { view: 7, is_folder_old: false });
            });
            assert!(said.starts_with("the network waits for a node that holds the history"));
            assert_eq!(said.lines().count(), 1, "{said}");
        }
        let said = diagnosis(|status| {
            (status.final_age_ms, status.process.last_turn_ms) = (Some(60_000), 59_000);
        });
        assert!(said.starts_with("the node's loop has not turned for 59 s"), "{said}");
        assert_eq!(said.lines().count(), 1, "{said}");
    }
}
