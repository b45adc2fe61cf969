//! How the history outlasts those who held the seats.
//!
//! A node that can no longer link with the validators, above all one whose seat was vacated or given
//! away, *offers* them its history. They fetch from it what no validator gives, and answer each
//! offer with a signed *confirmation*, from which a leaver learns when it is no longer needed.

use crate::{
    Fetch, Fetched,
    budget::Budget,
    courier::{Sender, Token},
    peer::Peer,
    timers::{OFFER_KEPT_FOR, OFFERS_APART, TICK},
};
use lattice_protocol::{
    Change, Committee, Digest, HexBytes, Seats, Secret, Signed, Statement, ValidatorId,
    is_signed_by, merkle::Frontier,
};
use lattice_store::StoredSuccession;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, time::Duration};
use tokio::time::Instant;

/// Two signatures and a few reads, in pieces of a [`Budget`].
const OFFER_COST: usize = 20;

/// What a leaver and another node say to each other, through the courier.
#[derive(Serialize, Deserialize)]
pub enum Word {
    /// From a leaver. This and the next only prove each side's address to the other.
    Notice,
    Invitation,
    Offer(Signed<Offer>),
    Confirmation(Signed<Confirmation>),
    Fetch(Fetch),
    Fetched(Fetched),
    /// Between the carriers of a leaver and of a validator.
    Slip(lattice_link::Slip),
}

/// How far a leaver's history reaches.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub era: u64,
    pub verdicts: u64,
    pub root: Digest,
    /// Its last log time. It may have run any block that was logged by then.
    pub time_us: u64,
    /// New with each run of the leaver, so that no old confirmation counts.
    nonce: Digest,
}

impl Extent {
    fn to_bytes(self) -> Vec<u8> {
        let (era, verdicts) = (self.era.to_be_bytes(), self.verdicts.to_be_bytes());
        [&era[..], &verdicts, &self.root.0, &self.time_us.to_be_bytes(), &self.nonce.0].concat()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Offer {
    /// One that has had a seat, so that strangers cannot crowd leavers out.
    key: HexBytes<32>,
    /// The addressee's, so that the offer counts at no other address.
    token: Token,
    pub extent: Extent,
}

impl Statement for Offer {
    const NAMESPACE: &'static [u8] = b"lattice-offer";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.key.0[..], &self.token, &self.extent.to_bytes()].concat()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Confirmation {
    pub validator: ValidatorId,
    pub extent: Extent,
    /// Whether the validator holds all of that durably, and its share of those blocks' bytes.
    pub is_held: bool,
}

impl Statement for Confirmation {
    const NAMESPACE: &'static [u8] = b"lattice-confirmation";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.validator.to_be_bytes()[..], &self.extent.to_bytes(), &[self.is_held.into()]]
            .concat()
    }
}

/// Whether a node whose seat was vacated, or has gone to another operator, is still needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Departure {
    /// The seated validators that have signed that they hold all of this node's history, and their shares
    /// of its blocks' bytes.
    pub holders: u64,
    /// A quorum. With that many the history no longer needs this node.
    pub needed: u64,
    /// For how many more seconds validators may need blocks' bytes that it keeps. It is safe to delete the
    /// data folder only at 0.
    #[serde(default)]
    pub keeps_bytes_for_s: u64,
}

impl Departure {
    pub fn is_safe(&self) -> bool {
        self.holders >= self.needed && self.keeps_bytes_for_s == 0
    }
}

impl fmt::Display for Departure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { holders, needed, keeps_bytes_for_s } = self;
        write!(f, "this node no longer has a seat, and ")?;
        if self.is_safe() {
            return write!(
                f,
                "{holders} seated validators hold all of its history: it is safe to stop this node \
                 and delete its data folder"
            );
        }
        if holders >= needed {
            let minutes = keeps_bytes_for_s.div_ceil(60);
            return write!(
                f,
                "validators still get recent blocks' data from it: keep this node running, and keep \
                 its data folder, for another {minutes} min"
            );
        }
        write!(
            f,
            "only {holders} of the {needed} seated validators that are needed have confirmed that \
             they hold all of its history and their shares of recent blocks' data: keep this node running, and keep its data folder"
        )
    }
}

/// The leavers that have made this node an offer.
pub struct Leavers {
    by_key: BTreeMap<HexBytes<32>, (Sender, Instant)>,
    budget: Budget,
    rng: StdRng,
}

impl Leavers {
    pub fn new(seed: [u8; 32], now: Instant) -> Self {
        Self { by_key: BTreeMap::new(), budget: Budget::new(now), rng: StdRng::from_seed(seed) }
    }

    /// Returns whether it is a true one. `token` is the one that `from` was given.
    pub fn admit(
        &mut self,
        (from, token): (Sender, Token),
        offer: &Signed<Offer>,
        committee: &Committee,
        now: Instant,
    ) -> bool {
        if offer.message.token != token || !self.budget.allows(from.peer, now) {
            return false;
        }
        self.budget.spend(from.peer, OFFER_COST);
        let key = offer.message.key;
        let is_true =
            is_signed_by(&key, committee.id(), offer) && committee.seat_of(&key).is_some();
        if is_true && from.peer.seat().is_none() {
            self.by_key.retain(|_, (other, _)| other.peer != from.peer);
            self.by_key.insert(key, (from, now));
        }
        is_true
    }

    /// Those that may still be running.
    pub fn present(&mut self, now: Instant) -> impl Iterator<Item = Peer> {
        self.senders(now).map(|sender| sender.peer)
    }

    pub fn senders(&mut self, now: Instant) -> impl Iterator<Item = Sender> {
        self.by_key.retain(|_, (_, heard)| now - *heard < OFFER_KEPT_FOR);
        self.by_key.values().map(|&(sender, _)| sender)
    }

    pub fn sender(&self, peer: Peer) -> Option<Sender> {
        self.by_key.values().map(|&(sender, _)| sender).find(|sender| sender.peer == peer)
    }

    /// Addresses that some seat has had, and has no longer. A leaver that was down while all other
    /// seats changed hands knows no one, and is found only so.
    pub fn draw_old_addresses(&mut self, known: &StoredSuccession) -> Vec<(ValidatorId, String)> {
        let era = self.rng.random_range(0..known.current().era().max(1));
        let handover = known.handovers(era..era + 1).find_map(Result::ok);
        let moved = |change: &&Change| change.new_address().is_some() || change.unseats().is_some();
        let change = handover.iter().flat_map(|it| &it.changes).filter(moved).choose(&mut self.rng);
        let Some(seat) = change.and_then(Change::validator) else { return Vec::new() };
        let named = change.and_then(Change::new_address).map(|(_, address)| address);
        let is_old = |old: &&str| known.current().addresses(seat).all(|it| it != *old);
        let addresses = known.first().addresses(seat).chain(named).filter(is_old);
        addresses.map(|address| (seat, address.into())).collect()
    }
}

/// The leaver's side.
pub struct Bequest {
    extent: Extent,
    has_left: bool,
    /// By its own clock, since it no longer sees log time move.
    keeps_bytes_until: Option<Instant>,
    /// By seat, the key that has signed for all of [`Self::extent`]'s verdicts.
    holders: BTreeMap<ValidatorId, HexBytes<32>>,
    /// The last seat that it notified, and when the next one's turn comes.
    turn: (ValidatorId, Instant),
}

impl Bequest {
    pub fn new(nonce: [u8; 32], me: ValidatorId, now: Instant) -> Self {
        let nonce = HexBytes(nonce);
        let extent =
            Extent { era: 0, verdicts: 0, root: Frontier::default().root(), time_us: 0, nonce };
        Self {
            extent,
            has_left: false,
            keeps_bytes_until: None,
            holders: BTreeMap::new(),
            turn: (me, now),
        }
    }

    /// Call it whenever the node's history may have grown. `key` has had the seat `me`.
    pub fn review(
        &mut self,
        known: &StoredSuccession,
        (verdicts, time_us): (&Frontier, u64),
        (me, key): (ValidatorId, HexBytes<32>),
    ) {
        let committee = known.current();
        if self.extent.era != committee.era() {
            self.has_left = has_left(known, me, key);
            self.holders.retain(|&seat, key| Some(*key) == key_of(committee, seat));
        }
        let root = verdicts.root();
        if (self.extent.root, self.extent.time_us) != (root, time_us) {
            self.holders.clear();
        }
        self.extent = Extent {
            era: committee.era(),
            verdicts: verdicts.size(),
            root,
            time_us,
            ..self.extent
        };
    }

    /// The seat to notify now, if it is time for that.
    pub fn next_to_notify(&mut self, seats: &Seats, now: Instant) -> Option<ValidatorId> {
        let (last, _) = Some(self.turn).filter(|&(_, due)| now >= due)?;
        let gap = TICK.max(OFFERS_APART / seats.count() as u32) - TICK / 2;
        let next = seats.ids().find(|&seat| seat > last);
        self.turn = (next.unwrap_or(seats.at_rank(0)), now + gap);
        Some(self.turn.0)
    }

    pub fn offer(&self, token: Token, secret: &Secret, network: &Digest) -> Signed<Offer> {
        secret.sign(network, Offer { key: secret.signing_key(), token, extent: self.extent })
    }

    pub fn note(&mut self, confirmation: &Signed<Confirmation>, committee: &Committee) {
        let Confirmation { validator, extent, is_held } = confirmation.message;
        let is_news = extent == self.extent && is_held != self.holders.contains_key(&validator);
        if let Some(key) = key_of(committee, validator).filter(|_| is_news)
            && committee.verify_statement(validator, confirmation).is_ok()
        {
            match is_held {
                true => self.holders.insert(validator, key),
                false => self.holders.remove(&validator),
            };
        }
    }

    /// `None` unless the seat is vacant or another operator's. Of a quorum, over a third are honest.
    /// `keeping` is asked once, for how long its blocks' bytes must stay.
    pub fn departure(
        &mut self,
        committee: &Committee,
        keeping: impl FnOnce() -> Duration,
        now: Instant,
    ) -> Option<Departure> {
        self.keeps_bytes_until =
            self.has_left.then(|| self.keeps_bytes_until.unwrap_or_else(|| now + keeping()));
        let left = self.keeps_bytes_until?.saturating_duration_since(now);
        let (holders, needed) = (self.holders.len() as u64, committee.seats().quorum() as u64);
        Some(Departure {
            holders,
            needed,
            keeps_bytes_for_s: left.as_millis().div_ceil(1000) as u64,
        })
    }
}

fn key_of(committee: &Committee, seat: ValidatorId) -> Option<HexBytes<32>> {
    committee.member(seat).map(|member| member.identity.signing_key)
}

/// Whether the seat was vacated or given away after `key` had it, and not only rotated.
fn has_left(known: &StoredSuccession, me: ValidatorId, key: HexBytes<32>) -> bool {
    let handovers = known.new_keys(me, usize::MAX).unwrap_or_default();
    let changes = handovers.iter().flat_map(|it| &it.changes).rev();
    let is_ours = |it: &Change| it.new_identity().is_some_and(|(_, new)| new.signing_key == key);
    let mut later = changes.filter(|it| it.validator() == Some(me)).take_while(|it| !is_ours(it));
    !known.current().seats().contains(me) || later.any(Change::gives_a_seat)
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Genesis, Rules};

    fn committee() -> Committee {
        let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        Committee::new(Genesis::for_test(0, rules, |_| String::new())).unwrap()
    }

    #[test]
    fn a_confirmation_counts_only_from_the_seats_key_and_for_this_runs_history() {
        let (committee, mut bequest) = (committee(), Bequest::new([1; 32], 3, Instant::now()));
        let ours = bequest.extent;
        let mut holders_after = |validator, key, extent, is_held| {
            let confirmation = Confirmation { validator, extent, is_held };
            let signed = Secret::test_validator(0, key).sign(committee.id(), confirmation);
            bequest.note(&signed, &committee);
            bequest.holders.len()
        };
        assert_eq!(holders_after(0, 1, ours, true), 0);
        assert_eq!(holders_after(9, 1, ours, true), 0);
        assert_eq!(holders_after(0, 0, Extent { nonce: Digest::default(), ..ours }, true), 0);
        assert_eq!(holders_after(0, 0, Extent { root: HexBytes([2; 32]), ..ours }, true), 0);
        assert_eq!([(); 2].map(|()| holders_after(0, 0, ours, true)), [1, 1]);
        assert_eq!(holders_after(0, 1, ours, false), 1);
        assert_eq!(holders_after(0, 0, ours, false), 0);
    }

    #[test]
    fn an_offer_counts_only_from_a_key_that_has_had_a_seat_and_at_the_address_of_its_token() {
        let (committee, now) = (committee(), Instant::now());
        let (bequest, mut leavers) = (Bequest::new([1; 32], 3, now), Leavers::new([0; 32], now));
        let (peer, token) = (Peer::At(([10, 0, 0, 1], 1).into()), [1; _]);
        let mut is_admitted = |secret: Secret, signed_token| {
            let offer = bequest.offer(signed_token, &secret, committee.id());
            let from = Sender { peer, token: Token::default(), is_proven: true };
            leavers.admit((from, token), &offer, &committee, now)
        };
        assert!(!is_admitted(Secret::test_newcomer(0, 0), token));
        assert!(!is_admitted(Secret::test_validator(0, 3), [2; _]));
        assert!(is_admitted(Secret::test_validator(0, 3), token));
        assert!(leavers.present(now).eq([peer]));
        assert_eq!(leavers.present(now + OFFER_KEPT_FOR).count(), 0);
    }
}
