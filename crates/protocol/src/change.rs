//! Changes to a network's seats, keys, addresses, shards, stakes and rules, and the motions that ask for them.

mod index;

use crate::{
    Arrival, Digest, Election, Extension, HexBytes, Identity, IdentityError, MAX_AMOUNT,
    MAX_SHARDS, MAX_VALIDATORS, Payroll, Release, Rules, RulesError, Seats, StakeChange, Statement,
    ValidatorId, points,
};
use serde::{Deserialize, Serialize};
use std::{cell::LazyCell, collections::BTreeMap, slice};
use utoipa::ToSchema;

/// A new identity takes every validator about a millisecond to check.
pub const MAX_MOTION_CHANGES: usize = 16;
const MAX_ADDRESS_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Change {
    /// The same operator, with its stake and its record, under new keys.
    Keys { validator: ValidatorId, identity: Identity },
    /// `host:port` of the validator's UDP socket.
    Address { validator: ValidatorId, address: String },
    /// A new operator, with a fresh stake.
    Seat { validator: ValidatorId, identity: Identity, address: String },
    Producer {
        shard: u16,
        #[schema(value_type = String)]
        key: HexBytes<32>,
    },
    /// All the rules, as they are to be. It leaves the numbers of validators and shards as it finds them.
    Rules(Rules),
    /// A change of a stake or a head, or whatever else a later protocol can change. It leaves the keys, the
    /// shards and these rules as they are, so a client need only hash it.
    Extension(Extension),
    /// A shard with the next number, or a retired one that opens again with its slots as they were.
    AddShard {
        shard: u16,
        #[schema(value_type = String)]
        key: HexBytes<32>,
    },
    /// It takes no more blocks. It keeps its number and its verdicts.
    RetireShard { shard: u16 },
    /// A new operator, with a fresh stake, in a seat that is vacant or has never been used.
    AddSeat { validator: ValidatorId, identity: Identity, address: String },
    /// Its operator leaves. The other seats keep their numbers.
    VacateSeat { validator: ValidatorId },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("a motion holds at most {MAX_MOTION_CHANGES} changes")]
    TooMany,
    #[error("a seat's own motion changes its keys once at most, and its address once at most")]
    Repeated,
    #[error("a motion that names a release holds no other change")]
    SwitchNotAlone,
    #[error(
        "one motion cannot both add and vacate seats; make two, or give a seat to its new operator"
    )]
    AddsAndVacates,
    #[error("one motion may vacate or give away at most {0} seats, so that a quorum stays")]
    TooManySeats(usize),
    #[error("there is no validator {0} in this network")]
    UnknownValidator(ValidatorId),
    #[error("seat {0} is occupied, or will be by a motion that has passed")]
    OccupiedSeat(ValidatorId),
    #[error("seats are numbered below {MAX_VALIDATORS}; a vacant one can be added again")]
    SeatNumber,
    #[error("there is no shard {0} in this network")]
    UnknownShard(u16),
    #[error("the new identity of validator {0} is refused: {1}")]
    Identity(ValidatorId, IdentityError),
    #[error("a new key of validator {0} is, or once was, a validator's key in this network")]
    UsedKey(ValidatorId),
    #[error("the proof that validator {0} holds its new keys is wrong, missing or not called for")]
    KeyProof(ValidatorId),
    #[error("the new key of shard {0} is not a valid public key")]
    ProducerKey(u16),
    #[error("the new address of validator {0} is not HOST:PORT in at most 255 ASCII characters")]
    Address(ValidatorId),
    #[error(
        "a change of the rules cannot set the numbers of validators and shards; add or remove them"
    )]
    FixedRule,
    #[error("shards are numbered below {MAX_SHARDS}; a retired one can be added again")]
    TooManyShards,
    #[error("a new shard must have the next number, which is {0}")]
    NextShard(u16),
    #[error("the stake of validator {0} must change by at least 1 and at most {MAX_AMOUNT}")]
    Amount(ValidatorId),
    #[error("this protocol has no such change")]
    Extension,
    #[error("the new rules are refused: {0}")]
    Rules(RulesError),
    #[error("with {0} validators the rules would be refused: {1}")]
    Size(u16, RulesError),
}

fn is_address(address: &str) -> bool {
    let has_parts =
        |(host, port): (&str, &str)| !host.is_empty() && port.parse().is_ok_and(|p: u16| p > 0);
    address.len() <= MAX_ADDRESS_BYTES
        && address.bytes().all(|byte| byte.is_ascii_graphic())
        && address.rsplit_once(':').is_some_and(has_parts)
}

impl Change {
    /// The seat whose keys, address or operator it changes.
    pub fn validator(&self) -> Option<ValidatorId> {
        match self {
            Self::Keys { validator, .. }
            | Self::Address { validator, .. }
            | Self::Seat { validator, .. }
            | Self::AddSeat { validator, .. }
            | Self::VacateSeat { validator } => Some(*validator),
            _ => None,
        }
    }

    /// The seat that it gives new keys, and those keys.
    pub fn new_identity(&self) -> Option<(ValidatorId, &Identity)> {
        match self {
            Self::Keys { validator, identity }
            | Self::Seat { validator, identity, .. }
            | Self::AddSeat { validator, identity, .. } => Some((*validator, identity)),
            _ => None,
        }
    }

    pub fn new_address(&self) -> Option<(ValidatorId, &str)> {
        match self {
            Self::Address { validator, address }
            | Self::Seat { validator, address, .. }
            | Self::AddSeat { validator, address, .. } => Some((*validator, address)),
            _ => None,
        }
    }

    /// The shard that it concerns.
    pub fn shard(&self) -> Option<u16> {
        match *self {
            Self::RetireShard { shard } => Some(shard),
            _ => self.new_producer().map(|(shard, _)| shard),
        }
    }

    /// The shard that it gives a key, and that key.
    pub fn new_producer(&self) -> Option<(u16, HexBytes<32>)> {
        match *self {
            Self::Producer { shard, key } | Self::AddShard { shard, key } => Some((shard, key)),
            _ => None,
        }
    }

    pub fn stake(&self) -> Option<StakeChange> {
        if let Self::Extension(extension) = self { StakeChange::read(extension) } else { None }
    }

    /// The shard that it adds or retires, and whether that then takes blocks.
    pub fn opening(&self) -> Option<(u16, bool)> {
        match *self {
            Self::AddShard { shard, .. } => Some((shard, true)),
            Self::RetireShard { shard } => Some((shard, false)),
            _ => None,
        }
    }

    pub fn new_rules(&self) -> Option<&Rules> {
        if let Self::Rules(rules) = self { Some(rules) } else { None }
    }

    /// Whether it brings a new operator.
    pub fn gives_a_seat(&self) -> bool {
        matches!(self, Self::Seat { .. } | Self::AddSeat { .. })
    }

    pub fn adds_a_seat(&self) -> bool {
        matches!(self, Self::AddSeat { .. })
    }

    pub fn vacated(&self) -> Option<ValidatorId> {
        if let Self::VacateSeat { validator } = *self { Some(validator) } else { None }
    }

    /// The seat whose operator it sends away.
    pub fn unseats(&self) -> Option<ValidatorId> {
        self.validator().filter(|_| matches!(self, Self::Seat { .. } | Self::VacateSeat { .. }))
    }

    /// The seat whose present keys it retires. Whoever has those may not be who has the next.
    pub fn retires_keys(&self) -> Option<ValidatorId> {
        if let Self::Keys { validator, .. } = *self { Some(validator) } else { self.unseats() }
    }

    /// The seat that it adds or vacates, and whether that is then occupied.
    pub fn occupancy(&self) -> Option<(ValidatorId, bool)> {
        match *self {
            Self::AddSeat { validator, .. } => Some((validator, true)),
            Self::VacateSeat { validator } => Some((validator, false)),
            _ => None,
        }
    }

    /// Whether blocks are judged otherwise after it: by other rules, or by another set.
    pub fn alters_rules(&self) -> bool {
        self.new_rules().is_some() || self.occupancy().is_some()
    }

    /// Whether it names only what a network with these rules has. The number of a new shard or seat
    /// also depends on the changes before it: see [`Self::follow`].
    fn fits(
        &self,
        rules: &Rules,
        is_occupied: impl Fn(ValidatorId) -> bool,
    ) -> Result<(), ChangeError> {
        match (self, self.validator().or(self.stake().map(|stake| stake.validator))) {
            (Self::AddSeat { validator: MAX_VALIDATORS.., .. }, _) => Err(ChangeError::SeatNumber),
            (Self::AddSeat { .. }, _) => Ok(()),
            (_, Some(id)) if !is_occupied(id) => Err(ChangeError::UnknownValidator(id)),
            (&Self::Producer { shard, .. } | &Self::RetireShard { shard }, _)
                if shard >= rules.shards =>
            {
                Err(ChangeError::UnknownShard(shard))
            }
            _ if let Some(it) = self.new_head().filter(|it| it.shard >= rules.shards) => {
                Err(ChangeError::UnknownShard(it.shard))
            }
            (Self::AddShard { shard: MAX_SHARDS.., .. }, _) => Err(ChangeError::TooManyShards),
            (Self::Rules(new), _) => new.validate_v1().map_err(ChangeError::Rules),
            _ => Ok(()),
        }
    }

    /// Whether it can be made just when these are the rules.
    fn follows(
        &self,
        rules: &Rules,
        is_occupied: impl Fn(ValidatorId) -> bool,
    ) -> Result<(), ChangeError> {
        match *self {
            Self::AddShard { shard, .. } if shard > rules.shards => {
                Err(ChangeError::NextShard(rules.shards))
            }
            Self::AddSeat { validator, .. } if is_occupied(validator) => {
                Err(ChangeError::OccupiedSeat(validator))
            }
            _ => self.fits(rules, is_occupied),
        }
    }

    /// The rules that these changes lead to, if each can be made in its turn. They take
    /// effect together, so only the last size has to suit the rules.
    pub fn follow(changes: &[Self], rules: &Rules, seats: &Seats) -> Result<Rules, ChangeError> {
        let (mut rules, mut changed) = (rules.clone(), BTreeMap::new());
        for change in changes {
            change.follows(&rules, |id| changed.get(&id).copied().unwrap_or(seats.contains(id)))?;
            changed.extend(change.occupancy());
            rules = rules.after([change]);
        }
        rules.validate_v1().map_err(|why| ChangeError::Size(rules.validators, why))?;
        Ok(rules)
    }

    /// What a new change must meet, beyond [`Self::fits`]. A client takes the quorum's word for it.
    pub(crate) fn check_parts(&self) -> Result<(), ChangeError> {
        if let Some((validator, _)) = self.new_address().filter(|(_, new)| !is_address(new)) {
            return Err(ChangeError::Address(validator));
        }
        match (self, self.new_identity()) {
            (_, Some((id, new))) => new.check().map_err(|why| ChangeError::Identity(id, why)),
            (Self::Producer { shard, key } | Self::AddShard { shard, key }, _)
                if !points::is_signing_key(key) =>
            {
                Err(ChangeError::ProducerKey(*shard))
            }
            (Self::Rules(new), _) => new.validate_v3().map_err(ChangeError::Rules),
            _ if self.expiry().is_some() || *self == Payroll.into() => Ok(()),
            _ if self.new_head().is_some() => Ok(()),
            _ if let Some(new) = self.new_data_rules() => {
                new.validate().map_err(ChangeError::Rules)
            }
            _ if Release::named_by(slice::from_ref(self)).is_some() => Ok(()),
            _ if Election::named_by(slice::from_ref(self)).is_some() => Ok(()),
            (Self::Extension(_), _) => {
                let stake = self.stake().ok_or(ChangeError::Extension)?;
                let is_amount = (1..=MAX_AMOUNT).contains(&stake.amount.unsigned_abs());
                is_amount.then_some(()).ok_or(ChangeError::Amount(stake.validator))
            }
            _ => Ok(()),
        }
    }

    fn to_bytes(&self) -> Vec<u8> {
        let whole = |identity: &Identity| [&identity.keys()[..], &identity.possession.0].concat();
        let text = |text: &str| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
        let (kind, subject, content) = match self {
            Self::Keys { validator, identity } => (0, *validator, whole(identity)),
            Self::Address { validator, address } => (1, *validator, text(address)),
            Self::Seat { validator, identity, address } => {
                (2, *validator, [whole(identity), text(address)].concat())
            }
            Self::Producer { shard, key } => (3, *shard, key.0.to_vec()),
            Self::Rules(rules) => (4, 0, rules.to_bytes()),
            Self::Extension(extension) => (5, 0, extension.0.clone()),
            Self::AddShard { shard, key } => (6, *shard, key.0.to_vec()),
            Self::RetireShard { shard } => (7, *shard, Vec::new()),
            Self::AddSeat { validator, identity, address } => {
                (8, *validator, [whole(identity), text(address)].concat())
            }
            Self::VacateSeat { validator } => (9, *validator, Vec::new()),
        };
        [&[kind][..], &subject.to_be_bytes(), &content].concat()
    }

    /// The digest of a list that starts with this change, given that of the rest. So a list can be
    /// checked one change at a time.
    pub fn digest_before(&self, rest: &Digest) -> Digest {
        Digest::of(&[b"lattice-change", &self.to_bytes(), &rest.0])
    }

    /// Zeros for an empty list.
    pub fn digest_of(changes: &[Self]) -> Digest {
        changes.iter().rfold(Digest::default(), |rest, change| change.digest_before(&rest))
    }
}

impl Rules {
    /// As they are once these changes have been made, in this order.
    pub fn after<'a>(&self, changes: impl IntoIterator<Item = &'a Change>) -> Self {
        changes.into_iter().fold(self.clone(), |rules, change| match *change {
            Change::Rules(ref new) => {
                Self { validators: rules.validators, shards: rules.shards, ..*new }
            }
            Change::AddSeat { .. } => {
                Self { validators: rules.validators.saturating_add(1), ..rules }
            }
            Change::VacateSeat { .. } => {
                Self { validators: rules.validators.saturating_sub(1), ..rules }
            }
            Change::AddShard { shard, .. } => {
                Self { shards: rules.shards.max(shard.saturating_add(1)), ..rules }
            }
            _ => rules,
        })
    }
}

/// A validator asks for changes, which take effect together. An empty motion only withdraws the
/// one that the validator has open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Motion {
    pub validator: ValidatorId,
    /// How many motions the log has taken from this seat, so that none counts twice.
    pub serial: u32,
    pub changes: Vec<Change>,
}

impl Motion {
    /// What approvals name it by.
    pub fn id(&self) -> Digest {
        Digest::of(&[Self::NAMESPACE, &self.to_bytes()])
    }

    /// Whether it changes only its author's keys and address, and so needs no approval.
    pub fn is_own(&self) -> bool {
        let is_own = |change: &Change| {
            matches!(change, Change::Keys { .. } | Change::Address { .. })
                && change.validator() == Some(self.validator)
        };
        !self.changes.is_empty() && self.changes.iter().all(is_own)
    }

    /// The keys that its author gives itself, with no one's approval.
    pub fn own_keys(&self) -> Option<&Identity> {
        self.new_identities().next().filter(|_| self.is_own()).map(|(_, identity)| identity)
    }

    /// Each with its seat.
    pub fn new_identities(&self) -> impl Iterator<Item = (ValidatorId, &Identity)> {
        self.changes.iter().filter_map(Change::new_identity)
    }

    pub fn new_rules(&self) -> Option<&Rules> {
        self.changes.iter().filter_map(Change::new_rules).next_back()
    }

    /// Whether it vacates a seat.
    pub fn vacates(&self) -> bool {
        self.changes.iter().any(|change| change.vacated().is_some())
    }

    /// What each of its new operators must sign, with the address at which it is expected.
    pub fn arrivals(&self) -> impl Iterator<Item = (Arrival, &str)> {
        let id = LazyCell::new(|| self.id());
        self.changes.iter().filter(|change| change.gives_a_seat()).filter_map(move |change| {
            let ((validator, identity), (_, address)) =
                change.new_identity().zip(change.new_address())?;
            Some((Arrival { validator, motion: *id, signing_key: identity.signing_key }, address))
        })
    }

    /// Whether it is small enough, and names only seats and shards that the network has.
    pub fn fits(&self, rules: &Rules, seats: &Seats) -> Result<(), ChangeError> {
        let most_seats = rules.seats_given_at_once();
        let rotations = self.new_identities().count();
        if self.changes.len() > MAX_MOTION_CHANGES {
            Err(ChangeError::TooMany)
        } else if self.is_own() && rotations.max(self.changes.len() - rotations) > 1 {
            // No one approves it, and every later proof would carry the padding.
            Err(ChangeError::Repeated)
        } else if self.changes.len() > 1 && Release::named_by(&self.changes).is_some() {
            Err(ChangeError::SwitchNotAlone)
        } else if self.vacates() && self.changes.iter().any(Change::adds_a_seat) {
            Err(ChangeError::AddsAndVacates)
        } else if self.changes.iter().filter_map(Change::unseats).count() > most_seats {
            Err(ChangeError::TooManySeats(most_seats))
        } else {
            // It may set the stake of a seat that it adds.
            let adds = |id| self.changes.iter().any(|it| it.occupancy() == Some((id, true)));
            // And the head of a shard that it has added.
            let fits = |(at, it): (usize, &Change)| {
                let grown = it.new_head().map(|_| rules.after(&self.changes[..at]));
                it.fits(grown.as_ref().unwrap_or(rules), |id| seats.contains(id) || adds(id))
            };
            self.changes.iter().enumerate().try_for_each(fits)
        }
    }
}

impl Statement for Motion {
    const NAMESPACE: &'static [u8] = b"lattice-motion";

    fn to_bytes(&self) -> Vec<u8> {
        let (validator, serial) = (self.validator.to_be_bytes(), self.serial.to_be_bytes());
        [&validator[..], &serial, &Change::digest_of(&self.changes).0].concat()
    }
}
