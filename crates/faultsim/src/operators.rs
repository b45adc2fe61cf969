//! Operators, who put each of the plan's reforms to node after node until one shows that it has passed.

use crate::{
    Millis,
    address::Site,
    keys::{Keys, SHARDS},
    plan::Reform,
};
use lattice_node::Handle;
use lattice_protocol::{Approval, Change, Petition, Rules, StakeChange, ValidatorId};

const RETRY_AFTER: Millis = 1500;

struct Wish {
    from: Millis,
    author: ValidatorId,
    change: Change,
}

pub struct Operators {
    wishes: Vec<Wish>,
    next_at: Millis,
}

fn change_for(keys: &Keys, reform: Reform) -> Change {
    match reform {
        Reform::Rotate(validator, nth) => {
            Change::Keys { validator, identity: keys.spare(validator, nth).identity() }
        }
        Reform::Move(validator) => {
            Change::Address { validator, address: Site::Moved.of(validator).to_string() }
        }
        Reform::Reseat(validator) => {
            let address = Site::Newcomer.of(validator).to_string();
            Change::Seat { validator, identity: keys.newcomer(validator).identity(), address }
        }
        Reform::Producer(shard) => {
            Change::Producer { shard, key: keys.next_producer(shard).signing_key() }
        }
        Reform::AddShard => {
            Change::AddShard { shard: SHARDS, key: keys.next_producer(SHARDS).signing_key() }
        }
        Reform::RetireShard(shard) => Change::RetireShard { shard },
        Reform::Stake(validator, amount) => StakeChange { validator, revision: 0, amount }.into(),
        Reform::Rules => {
            let old = keys.committee.rules();
            let checkers = old.checkers + 1;
            Change::Rules(Rules {
                checkers,
                back_limit_us: 800_000,
                high_penalty_percent: 30,
                ..*old
            })
        }
    }
}

impl Operators {
    pub fn new(keys: &Keys, reforms: &[(Millis, Reform)]) -> Self {
        // A seat has one open motion at a time.
        let mut authors = (0..keys.validators()).cycle();
        let wish = |&(from, reform): &(Millis, Reform)| {
            let author = match reform {
                Reform::Rotate(own, _) | Reform::Move(own) => own,
                _ => authors.next().expect("a cycle has no end"),
            };
            Wish { from, author, change: change_for(keys, reform) }
        };
        Self { wishes: reforms.iter().map(wish).collect(), next_at: 0 }
    }

    pub fn is_due(&self, now: Millis) -> bool {
        now >= self.next_at && self.wishes.iter().any(|wish| now >= wish.from)
    }

    /// What to give `node`, by what it shows. That may be long out of date.
    pub fn petitions(&mut self, keys: &Keys, node: &Handle, now: Millis) -> Vec<Petition> {
        self.next_at = now + RETRY_AFTER;
        let (ledger, succession) = (node.settled().ledger.clone(), node.succession());
        let handovers = crate::checks::readable_handovers(node, u64::MAX);
        let passed = (ledger.scheduled().iter().flat_map(|passed| &passed.motion.changes))
            .chain(ledger.handover().into_iter().flatten())
            .chain(handovers.iter().flat_map(|handover| &handover.changes));
        let passed: Vec<&Change> = passed.collect();
        self.wishes.retain(|wish| !passed.contains(&&wish.change));

        let (mut petitions, key) = (Vec::new(), |seat| keys.holder(succession.current(), seat));
        for Wish { author, change, .. } in self.wishes.iter().filter(|wish| now >= wish.from) {
            let (validator, changes) = (*author, vec![change.clone()]);
            let Some(open) = ledger.open_motions().find(|open| open.motion.changes == changes)
            else {
                let spares = keys.keyring(validator);
                let find = |new: &_| spares.into_iter().find(|it| it.signing_key() == *new);
                let proposal =
                    ledger.proposal(validator, changes).with_key_proof(keys.network(), find);
                if proposal.replaces.is_none() {
                    petitions.push(key(validator).sign(keys.network(), proposal).into());
                }
                continue;
            };
            let silent = (0..keys.validators()).filter(|&seat| !open.approvals.contains(seat));
            petitions.extend(silent.map(|validator| {
                let approval = Approval { validator, motion: open.id };
                Petition::Approval(key(validator).sign(keys.network(), approval))
            }));
        }
        petitions
    }
}
