//! Who is running which release right now.

use super::course::Tally;
use lattice_link::{Mismatch, Socket, UdpSocket};
use lattice_node::{Census, CensusAnswer, Stance};
use lattice_protocol::{Committee, Handover, ValidatorId};
use lattice_store::{DataFile, Disk, MemoryDisk};
use std::{collections::BTreeMap, future::poll_fn, net::SocketAddr, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// Time is counted in rounds, so that a process that was paused does not take all others for silent.
const ROUND: Duration = Duration::from_millis(333);
pub const ASKED_AGAIN_AFTER: Duration = ROUND.saturating_mul(3);
/// A seat that has not answered for this long is down.
pub const ANSWERED_WITHIN: Duration = ROUND.saturating_mul(9);
/// Releases before 0.5.0 show themselves only by a refusal, and refuse one stranger a second.
const REFUSAL_DELAY_PER_STRANGER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asking {
    OnlyForHandovers,
    Quietly,
    /// Also with a datagram that any other release refuses, at the seat's own address, and then shows
    /// in its status.
    AsAStranger,
}

struct Heard {
    stance: Stance,
    /// A refusal names none.
    era: Option<u64>,
    at: Duration,
}

/// Asks every other seat in rounds, and answers those that ask.
pub struct RollCall {
    pub census: Census,
    socket: UdpSocket,
    /// The latest that the node's own files know.
    pub own_era: u64,
    /// Handovers before this era have been handed out.
    told_era: u64,
    heard: BTreeMap<ValidatorId, Heard>,
    /// For how long seats have been asked without a break.
    pub lasted: Duration,
}

impl RollCall {
    /// It writes nothing to the `folder`.
    pub fn at(
        address: SocketAddr,
        genesis: &Arc<Committee>,
        folder: &dyn Disk,
    ) -> anyhow::Result<Self> {
        let scratch = Arc::new(MemoryDisk::new());
        let mut handovers = vec![0; folder.len(DataFile::Handovers)? as usize];
        if !handovers.is_empty() {
            folder.read_at(DataFile::Handovers, 0, &mut handovers)?;
            scratch.write_at(DataFile::Handovers, 0, &handovers)?;
        }
        let census = Census::new(genesis, scratch, rand::random())?;
        let (socket, own_era) =
            (UdpSocket::bind(address, genesis.genesis())?, census.succession().current().era());
        let (told_era, heard, lasted) = <_>::default();
        Ok(Self { census, socket, own_era, told_era, heard, lasted })
    }

    /// The latest that the node's files or its peers have proved.
    pub fn committee(&self) -> &Arc<Committee> {
        self.census.succession().current()
    }

    /// Each one that leads to [`Self::committee`] comes once.
    pub fn new_handovers(&mut self) -> impl Iterator<Item = Handover> {
        let era = self.committee().era();
        self.census
            .succession()
            .handovers(std::mem::replace(&mut self.told_era, era)..era)
            .flatten()
    }

    fn lately_heard(&self) -> impl Iterator<Item = &Heard> {
        let strangers = self.heard.values().filter(|it| it.stance != Stance::Previous).count();
        let delay = REFUSAL_DELAY_PER_STRANGER * strangers as u32;
        let seated =
            self.heard.iter().filter(|(seat, _)| self.committee().seats().contains(**seat));
        seated.map(|(_, heard)| heard).filter(move |it| {
            self.lasted - it.at <= ANSWERED_WITHIN + it.era.map_or(delay, |_| Duration::ZERO)
        })
    }

    pub fn tally(&self) -> Tally {
        self.lately_heard().map(|it| it.stance).collect()
    }

    /// Of those that have named their era.
    pub fn count(&self, is_such: impl Fn(Stance, u64) -> bool) -> usize {
        self.lately_heard().filter(|it| it.era.is_some_and(|era| is_such(it.stance, era))).count()
    }

    pub async fn round(
        &mut self,
        (me, stance): (ValidatorId, Stance),
        asking: Asking,
    ) -> anyhow::Result<()> {
        self.census.seek_handovers(&mut self.socket)?;
        if asking == Asking::OnlyForHandovers {
            (self.heard, self.lasted) = <_>::default();
        } else {
            self.ask(me, asking);
            self.lasted += ROUND;
        }
        // Of strangers that ask in step, the first would get every refusal.
        let end = Instant::now() + ROUND.mul_f64(rand::random_range(0.8..1.2));
        while Instant::now() < end {
            let mut datagrams = Vec::new();
            let mut keep = |datagram: &[u8], source| datagrams.push((datagram.to_vec(), source));
            let read = poll_fn(|context| self.socket.poll_receive(context, &mut keep));
            timeout_at(end, read).await.unwrap_or(Ok(()))?;
            let own = CensusAnswer { seat: me, stance, era: self.own_era };
            datagrams.iter().for_each(|(datagram, source)| self.receive(datagram, *source, own));
        }
        self.heard.remove(&me);
        Ok(())
    }

    fn ask(&mut self, me: ValidatorId, asking: Asking) {
        let committee = self.committee().clone();
        let provocation =
            (asking == Asking::AsAStranger).then(|| Mismatch::question(committee.history(), me));
        let are_all_due = self.lasted.as_millis().is_multiple_of(ASKED_AGAIN_AFTER.as_millis());
        let is_silent =
            |seat| self.heard.get(&seat).is_none_or(|it| it.at + ASKED_AGAIN_AFTER <= self.lasted);
        let others = committee.seats().ids().filter(|&seat| seat != me);
        for seat in others.filter(|&seat| are_all_due || is_silent(seat)) {
            for question in self.census.questions(seat).iter().chain(&provocation) {
                committee.addresses(seat).for_each(|at| self.socket.send_to(seat, at, question));
            }
        }
    }

    fn receive(&mut self, datagram: &[u8], source: SocketAddr, own: CensusAnswer) {
        let (committee, at) = (self.committee().clone(), self.lasted);
        if let Some(CensusAnswer { seat, stance, era }) =
            self.census.receive((datagram, source), own, &mut self.socket)
        {
            self.heard.insert(seat, Heard { stance, era: Some(era), at });
        } else if let Some(refusal) = Mismatch::of_release(datagram, committee.history(), own.seat)
            && refusal.release().is_lt()
        {
            let seat = refusal.peer();
            let answers_calls = |it: &Heard| it.stance == Stance::Previous && it.era.is_some();
            // A refusal echoes nothing, so it must come from its seat's address.
            if committee.addresses(seat).any(|it| self.socket.is_at(seat, it, source))
                && !self.heard.get(&seat).is_some_and(answers_calls)
            {
                self.heard.insert(seat, Heard { stance: Stance::Previous, era: None, at });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_link::MESSAGES_VERSION;
    use lattice_protocol::{Genesis, Rules};

    fn four_seats() -> ([SocketAddr; 4], [RollCall; 4]) {
        let host = [127, rand::random_range(1..255), rand::random(), 3];
        let addresses = [0, 1, 2, 3].map(|seat| SocketAddr::from((host, 7600 + seat)));
        let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let genesis = Genesis::for_test(1, rules, |seat| addresses[usize::from(seat)].to_string());
        let committee = Arc::new(Committee::new(genesis).unwrap());
        (addresses, addresses.map(|at| RollCall::at(at, &committee, &MemoryDisk::new()).unwrap()))
    }

    #[tokio::test]
    async fn a_refusal_counts_only_from_its_seat_s_address_and_an_earlier_release() {
        let (addresses, [mut call, ..]) = four_seats();
        let (old, own) =
            (MESSAGES_VERSION - 1, CensusAnswer { seat: 0, stance: Stance::Waiting, era: 0 });
        for (seat, version, from) in [(1_u16, old, 1), (2, old, 1), (3, old + 2, 3)] {
            let network = &call.committee().history().0[..4];
            let refusal = [&version.to_be_bytes(), network, &seat.to_be_bytes()].concat();
            call.receive(&refusal, addresses[from], own);
            assert_eq!(call.tally(), Tally { previous: 1, ..Tally::default() });
        }
    }

    /// A child that is never asked shows no stranger, and its parent then counts no one.
    #[tokio::test]
    async fn a_leader_that_keeps_sending_is_asked_all_the_same() {
        let (addresses, [mut call, leader, ..]) = four_seats();
        drop(leader);
        let leader = std::net::UdpSocket::bind(addresses[1]).unwrap();
        leader.set_nonblocking(true).unwrap();
        let network = &call.committee().history().0[..4];
        let proposal = [&(MESSAGES_VERSION - 1).to_be_bytes(), network, &[0, 1]].concat();
        let own = CensusAnswer { seat: 0, stance: Stance::Waiting, era: 0 };
        let (question, mut datagram) = (Mismatch::question(call.committee().history(), 0), [0; 99]);
        loop {
            assert!(call.lasted < Duration::from_secs(20), "it was never asked");
            call.receive(&proposal, addresses[1], own);
            call.round((0, Stance::Waiting), Asking::AsAStranger).await.unwrap();
            while let Ok(length) = leader.recv(&mut datagram) {
                if datagram[..length] == question {
                    return;
                }
            }
        }
    }

    #[tokio::test]
    async fn nodes_that_have_yet_to_choose_hear_each_other_until_they_go() {
        let (_, [mut call, mut either, mut waiting, _]) = four_seats();
        while call.tally() != (Tally { either: 1, waiting: 1, ..Tally::default() }) {
            assert!(call.lasted < Duration::from_secs(60), "{:?}", call.tally());
            let rounds = tokio::try_join!(
                call.round((0, Stance::Either), Asking::Quietly),
                either.round((1, Stance::Either), Asking::OnlyForHandovers),
                waiting.round((2, Stance::Waiting), Asking::AsAStranger)
            );
            rounds.unwrap();
        }
        let end = call.lasted + 2 * ANSWERED_WITHIN;
        while call.lasted < end {
            call.round((0, Stance::Either), Asking::Quietly).await.unwrap();
        }
        assert_eq!(call.tally(), Tally::default());
    }
}
