//! Why a node cannot vote yet, or not for finality.

use crate::timers::LACK_TOLD_AFTER;
use lattice_link::Traffic;
use lattice_ordering::{Answers, Progress};
use lattice_protocol::Rules;
use serde::{Deserialize, Serialize};
use std::{fmt, time::Duration};
use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "for", rename_all = "kebab-case")]
pub enum Wait {
    /// Too few validators have answered since its start, or are in reach for its hold to end.
    Quorum { answered: u64, needed: u64 },
    /// A quorum has answered, but too few of it have their own signing record. The rest may have
    /// forgotten verdicts.
    Intact { intact: u64, needed: u64, silent: u64 },
    /// A quorum certified this view, and no peer has given the history up to it.
    History {
        view: u64,
        /// The signing record shows that this validator once held more than its folder does.
        is_folder_old: bool,
    },
    /// In this era the seat is vacant, or has keys that the node has not found.
    Key { era: u64 },
    /// The validator has been in a later era than the handovers in its folder lead to.
    Handovers { known: u64, reached: u64 },
    /// Two-thirds have restarted together. The node works, but holds finality back for so long.
    Hold { seconds_left: u64 },
    /// A quorum has given up the history in the node's genesis file, and has gone on under a new one.
    Genesis,
    /// The network has switched to a release with this protocol.
    Release { protocol: u16 },
}

impl Wait {
    pub(crate) fn hold(left: Duration) -> Self {
        Self::Hold { seconds_left: left.as_secs_f64().ceil() as u64 }
    }

    /// It does not end by itself. `None`, as in any stall, while too few peers are known to be lost.
    pub(crate) fn of_stopped_hold(traffic: &Traffic, rules: &Rules) -> Option<Self> {
        let lost = traffic.peers_silent.saturating_sub(traffic.peers_detoured);
        let answered = u64::from(rules.validators).saturating_sub(lost);
        let needed = rules.quorum() as u64;
        (answered < needed).then_some(Self::Quorum { answered, needed })
    }

    pub(crate) fn to_join(Answers { all, intact }: Answers, rules: &Rules) -> Self {
        if all < rules.quorum() {
            return Self::Quorum { answered: all as u64, needed: rules.quorum() as u64 };
        }
        // A node whose seat was vacated while it joined keeps the answers of the larger set.
        let silent = usize::from(rules.validators).saturating_sub(all);
        let needed = Answers::intact_needed(rules);
        Self::Intact { intact: intact as u64, needed: needed as u64, silent: silent as u64 }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Quorum { answered, needed } => {
                write!(f, "only {answered} of the {needed} validators that a quorum needs are up")
            }
            Self::Intact { intact, needed, silent } => {
                write!(
                    f,
                    "the network waits for nodes whose memory is intact: it has {intact} of \
                     {needed}. Those that are new, restored, moved or wiped do not count, those that \
                     have restarted count only as a whole quorum, and those with files of 0.5.0 or \
                     earlier only once all have answered. "
                )?;
                match silent {
                    0 => write!(f, "All have answered, so if this lasts, see"),
                    _ => write!(f, "Start the {silent} that did not answer, or see"),
                }?;
                write!(
                    f,
                    " the help of `lattice init` if no node has run under this genesis file, of \
                     `lattice trust` if records were only moved or upgraded, or of `lattice \
                     genesis` on --continue if they are from backups"
                )
            }
            Self::Hold { seconds_left } => write!(
                f,
                "holding finality back for {seconds_left} s more, since two-thirds of the \
                 validators have just started and one that is late may know better. Blocks are being \
                 checked meanwhile, and there is nothing to do"
            ),
            Self::Genesis => write!(
                f,
                "the network has been continued under a new genesis file, so this node takes no \
                 part. Get that file from another operator, and start the node with it"
            ),
            Self::Release { protocol } => write!(
                f,
                "the network has switched to protocol {protocol}, so this program takes no more \
                 part. The node goes on as that release's program as soon as one is staged"
            ),
            Self::Key { era } => write!(
                f,
                "in era {era} this seat has a key that the node does not hold, or none: it was \
                 rotated, or the seat was vacated or went to another operator"
            ),
            Self::Handovers { known, reached } => write!(
                f,
                "this validator has reached era {reached}, but its data folder knows only era \
                 {known}, and is waiting for peers to give the handovers between"
            ),
            Self::History { view, is_folder_old } => {
                if is_folder_old {
                    write!(
                        f,
                        "this node's data folder is empty or older than its last vote, and "
                    )?;
                }
                write!(
                    f,
                    "the network waits for a node that holds the history up to view {view}, unless \
                     this node's link is down. Start one whose data folder is intact. If there is \
                     none, see `lattice genesis --help` on --continue"
                )
            }
        }
    }
}

/// How long the log has stood still, as this node sees it.
pub struct Standstill {
    /// The view of a batch that this validator had voted for, and its folder lacked at the start.
    forgotten: Option<u64>,
    notarized: (u64, Instant),
    /// Since when the node has lacked history for that view.
    lacking_since: Option<Instant>,
    finalized: (u64, Instant),
}

impl Standstill {
    pub fn new(forgotten: Option<u64>, now: Instant) -> Self {
        Self { forgotten, notarized: (0, now), lacking_since: None, finalized: (0, now) }
    }

    pub fn note(&mut self, progress: Progress, lacks_history: bool, now: Instant) {
        if progress.notarized != self.notarized.0 {
            (self.notarized, self.lacking_since) = ((progress.notarized, now), None);
        }
        self.lacking_since = lacks_history.then(|| self.lacking_since.unwrap_or(now));
        self.forgotten.take_if(|_| !lacks_history);
        if progress.finalized != self.finalized.0 {
            self.finalized = (progress.finalized, now);
        }
    }

    /// A quorum has voted for any batch that was notarized since the node `joined`, and so holds its
    /// history. Those who lose it must restart, and then say so themselves.
    pub fn wait(&self, joined: Option<u64>, now: Instant) -> Option<Wait> {
        let (view, is_folder_old) = (self.notarized.0, self.forgotten.is_some());
        let is_stuck = self.lacking_since.is_some_and(|since| now - since >= LACK_TOLD_AFTER);
        let may_be_lost = joined.is_none_or(|joined| view < joined);
        (is_stuck && may_be_lost).then_some(Wait::History { view, is_folder_old })
    }

    /// Since the last notarization, or the start.
    pub fn notarized_age(&self, now: Instant) -> Duration {
        now - self.notarized.1
    }

    /// Since the last finalization, or the start.
    pub fn final_age(&self, now: Instant) -> Duration {
        now - self.finalized.1
    }
}

#[test]
fn a_leaver_may_have_had_more_answers_than_there_are_seats_now() {
    let shrunk = Rules { validators: 5, ..Rules::default() };
    let wait = Wait::to_join(Answers { all: 7, intact: 1 }, &shrunk);
    assert_eq!(wait, Wait::Intact { intact: 1, needed: 2, silent: 0 });
}

#[test]
fn a_node_that_falls_behind_a_congested_log_does_not_take_the_history_for_lost() {
    let now = Instant::now();
    let mut standstill = Standstill::new(None, now);
    standstill.note(Progress { view: 61, notarized: 57, finalized: 50 }, true, now);
    let wait = |joined| standstill.wait(joined, now + LACK_TOLD_AFTER);
    let lost = Some(Wait::History { view: 57, is_folder_old: false });
    assert_eq!([Some(1), Some(58), None].map(wait), [None, lost, lost]);
}
