//! Operators, who put each of the plan's reforms to node after node until one shows that it has passed.

use crate::{
    Millis,
    address::Site,
    keys::{Keys, SHARDS},
    plan::{Course, Plan, Reform},
};
use lattice_ledger::with_fitting_rules;
use lattice_node::Handle;
use lattice_protocol::{
    Approval, Change, Election, Expiry, Petition, Rules, SlatePart, StakeChange, ValidatorId,
};

const RETRY_AFTER: Millis = 1500;
const ELECTION_OPEN_FOR_US: u64 = 600_000_000;

struct Wish {
    from: Millis,
    author: ValidatorId,
    reform: Reform,
    changes: Vec<Change>,
}

pub struct Operators {
    wishes: Vec<Wish>,
    next_at: Millis,
}

fn resizing(keys: &Keys, course: &Course, step: usize) -> Vec<Change> {
    let add = |validator| {
        let (secret, site) = match course.is_vacated_before(step, validator) {
            true => (keys.newcomer(validator), Site::Newcomer),
            false => (keys.secret(validator).clone(), Site::First),
        };
        let (identity, address) = (secret.identity(), site.of(validator).to_string());
        Change::AddSeat { validator, identity, address }
    };
    let vacated = course.vacated_in(step).map(|validator| Change::VacateSeat { validator });
    course.added_in(step).map(add).chain(vacated).collect()
}

fn changes_for(keys: &Keys, course: &Course, reform: Reform) -> Vec<Change> {
    let change = match reform {
        Reform::Resize(step) | Reform::Elect(step) => return resizing(keys, course, step),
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
    };
    vec![change]
}

impl Operators {
    pub fn new(keys: &Keys, plan: &Plan) -> Self {
        // A seat has one open motion at a time.
        let mut authors = (0..plan.validators).cycle();
        let wish = |&(from, reform): &(Millis, Reform)| {
            let author = match reform {
                Reform::Rotate(own, _) | Reform::Move(own) => own,
                _ => authors.next().expect("a cycle has no end"),
            };
            Wish { from, author, reform, changes: changes_for(keys, &plan.course, reform) }
        };
        Self { wishes: plan.reforms.iter().map(wish).collect(), next_at: 0 }
    }

    pub fn is_due(&self, now: Millis) -> bool {
        now >= self.next_at && self.wishes.iter().any(|wish| now >= wish.from)
    }

    /// What to give `node`, by what it shows. That may be long out of date.
    pub fn petitions(&mut self, keys: &Keys, node: &Handle, now: Millis) -> Vec<Petition> {
        self.next_at = now + RETRY_AFTER;
        let (ledger, succession) = (node.settled().ledger.clone(), node.succession());
        let handovers = crate::checks::readable_handovers(node, u64::MAX);
        let made = Vec::from_iter(handovers.iter().flat_map(|handover| &handover.changes));
        let coming = (ledger.scheduled().iter().flat_map(|passed| &passed.motion.changes))
            .chain(ledger.handover().into_iter().flatten());
        let coming: Vec<&Change> = coming.collect();
        // An election that has passed may yet be put off, and the next would then take its place.
        self.wishes.retain(|Wish { reform, changes, .. }| {
            let is_coming = coming.contains(&&changes[0]) && !matches!(reform, Reform::Elect(_));
            !is_coming && !made.contains(&&changes[0])
        });

        let (mut petitions, key) = (Vec::new(), |seat| keys.holder(succession.current(), seat));
        let seats = succession.current().seats();
        let mut reforms = self.wishes.iter().map(|wish| wish.reform);
        let next_step =
            reforms.find(|reform| matches!(reform, Reform::Resize(_) | Reform::Elect(_)));
        let is_due = |wish: &&Wish| match wish.reform {
            _ if now < wish.from || coming.contains(&&wish.changes[0]) => false,
            Reform::Rotate(own, _) | Reform::Move(own) => {
                seats.contains(own) && !keys.is_newcomers(succession.current(), own)
            }
            Reform::Resize(_) | Reform::Elect(_) => Some(wish.reform) == next_step,
            _ => true,
        };
        for Wish { author, changes, reform, .. } in self.wishes.iter().filter(is_due) {
            let validator =
                if seats.contains(*author) { *author } else { seats.at_rank((*author).into()) };
            let fitted = || with_fitting_rules(&ledger.coming_rules(), changes.clone());
            let election = matches!(reform, Reform::Elect(_)).then(|| Election::of(&fitted()));
            if let Some((_, slate)) = ledger.election().filter(|(it, _)| it.election() == election)
            {
                let part = SlatePart::first_of(validator, &fitted()[slate.logged().len()..]);
                let part = Petition::Slate(key(validator).sign(keys.network(), part));
                petitions.extend((!slate.is_whole()).then_some(part));
                continue;
            }
            let start = election.map_or(changes.clone(), |it| vec![it.into()]);
            let Some(open) = ledger.open_motions().find(|it| it.motion.changes.starts_with(&start))
            else {
                let expiry = Expiry { time_us: ledger.now_us() + ELECTION_OPEN_FOR_US };
                let changes = election.map_or_else(fitted, |it| vec![it.into(), expiry.into()]);
                let spares = keys.keyring(validator);
                let find = |new: &_| spares.into_iter().find(|it| it.signing_key() == *new);
                let proposal =
                    ledger.proposal(validator, changes).with_key_proof(keys.network(), find);
                if proposal.replaces.is_none() {
                    petitions.push(key(validator).sign(keys.network(), proposal).into());
                }
                continue;
            };
            let silent = seats.ids().filter(|&seat| !open.approvals.contains(seat));
            petitions.extend(silent.map(|validator| {
                let approval = Approval { validator, motion: open.id };
                Petition::Approval(key(validator).sign(keys.network(), approval))
            }));
        }
        petitions
    }
}
