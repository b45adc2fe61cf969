//! Which files the folder of blocks' bytes has, and when each may go. All times are log time.

use super::Room;
use lattice_protocol::Content;
use std::collections::{BTreeMap, BTreeSet};

/// A shard's data or code. Shards share no file, so each pays for its own.
pub type Part = (u16, Content);

const DRAFT: &str = "draft-";
/// How long a part stays that no block in the log names. Its block may wait at the door for a minute.
const LOOSE_US: u64 = 60_000_000;
/// After that it counts as gone, and stays this much longer. Lanes run ahead of the final state, and
/// may just have read it for a block that this folder has yet to hear of.
const LEAVING_US: u64 = 60_000_000;

/// Room on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockBytes {
    pub files: u64,
    pub all: u64,
    /// What no open or accepted block names.
    pub loose: u64,
}

#[derive(Clone, Copy, Default)]
struct Holding {
    /// What verdicts have promised, in seconds.
    kept_until_s: u64,
    /// The same, as its file's name has it.
    named_until_s: u64,
    state: State,
    /// It is synced, and no read has failed since.
    is_whole: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    New,
    Needed,
    LooseSince(u64),
    LeavingSince(u64),
}

#[derive(Default)]
pub struct Holdings {
    parts: BTreeMap<Part, Holding>,
    /// By shard, the room of those that are not needed, and of all.
    loose: BTreeMap<u16, u64>,
    all: BTreeMap<u16, Room>,
    misnamed: BTreeSet<Part>,
    drafts: u64,
}

fn name_of(&(shard, Content { length, root }): &Part, until_s: u64) -> String {
    format!("{shard}-{length}-{root}-{until_s}")
}

fn parse(name: &str) -> Option<(Part, u64)> {
    let [shard, length, root, until_s] = name.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    let content = Content { length: length.parse().ok()?, root: root.parse().ok()? };
    let (part, until_s) = ((shard.parse().ok()?, content), until_s.parse().ok()?);
    (name_of(&part, until_s) == name).then_some((part, until_s))
}

fn count(all: &mut BTreeMap<u16, Room>, (shard, content): &Part) {
    let room = all.entry(*shard).or_default();
    *room = Room { bytes: room.bytes + content.room(), inodes: room.inodes + 1 };
}

impl Holding {
    fn is_held(&self) -> bool {
        self.is_whole && !matches!(self.state, State::LeavingSince(_))
    }

    fn is_unkept(&self) -> bool {
        self.is_held() && self.kept_until_s == 0
    }
}

impl Holdings {
    /// For each file at a start. Returns the name of one that is of no use. It leaves others' files alone.
    pub fn find(&mut self, name: String) -> Option<String> {
        let Some((part, until_s)) = parse(&name) else {
            return name.starts_with(DRAFT).then_some(name);
        };
        let (kept_until_s, named_until_s, state) = (until_s, until_s, State::Needed);
        let found = Holding { kept_until_s, named_until_s, state, is_whole: true };
        match self.parts.get(&part).map(|other| other.named_until_s) {
            Some(other_s) if other_s > until_s => Some(name),
            other_s => {
                if other_s.is_none() {
                    count(&mut self.all, &part);
                }
                self.parts.insert(part, found);
                other_s.map(|other_s| name_of(&part, other_s))
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn has(&self, part: &Part) -> bool {
        self.parts.get(part).is_some_and(Holding::is_held)
    }

    pub fn renew(&mut self, part: &Part) -> bool {
        let holding = self.parts.get_mut(part).filter(|it| it.is_whole);
        holding
            .map(|it| it.state = if it.state == State::Needed { it.state } else { State::New })
            .is_some()
    }

    pub fn room_of(&self, shard: u16) -> Room {
        self.all.get(&shard).copied().unwrap_or_default()
    }

    /// The most bytes of any one shard, and the most inodes.
    pub fn most_room(&self) -> Room {
        let most = |of: fn(&Room) -> u64| self.all.values().map(of).max().unwrap_or(0);
        Room { bytes: most(|it| it.bytes), inodes: most(|it| it.inodes) }
    }

    pub fn loose_bytes(&self, shard: u16) -> u64 {
        self.loose.get(&shard).copied().unwrap_or(0)
    }

    pub fn is_unkept(&self, part: &Part) -> bool {
        self.parts.get(part).is_some_and(Holding::is_unkept)
    }

    pub fn unkept(&self) -> impl Iterator<Item = Part> {
        self.parts.iter().filter(|(_, it)| it.is_unkept()).map(|(part, _)| *part)
    }

    pub fn bytes(&self) -> BlockBytes {
        BlockBytes {
            files: self.parts.len() as u64,
            all: self.all.values().map(|it| it.bytes).sum(),
            loose: self.loose.values().sum(),
        }
    }

    pub fn name(&self, part: &Part) -> Option<String> {
        self.parts.get(part).filter(|it| it.is_whole).map(|it| name_of(part, it.named_until_s))
    }

    pub fn draft_name(&mut self) -> String {
        self.drafts += 1;
        format!("{DRAFT}{}", self.drafts)
    }

    /// The name for a file that is about to be put in place. A damaged one's promise passes to it.
    pub fn expect(&mut self, part: &Part) -> String {
        let holding = self.parts.entry(*part).or_insert_with(|| {
            count(&mut self.all, part);
            *self.loose.entry(part.0).or_default() += part.1.room();
            Holding::default()
        });
        if holding.state != State::Needed {
            holding.state = State::New;
        }
        name_of(part, holding.named_until_s)
    }

    pub fn note_written(&mut self, part: &Part) {
        self.parts.entry(*part).and_modify(|it| it.is_whole = true);
    }

    pub fn note_damage(&mut self, part: &Part) {
        self.parts.entry(*part).and_modify(|it| it.is_whole = false);
    }

    pub fn keep(&mut self, part: &Part, until_us: u64) {
        let until_s = until_us.div_ceil(1_000_000);
        if let Some(holding) = self.parts.get_mut(part).filter(|it| it.kept_until_s < until_s) {
            holding.kept_until_s = until_s;
            self.misnamed.insert(*part);
        }
    }

    pub fn keep_all(&mut self, until_us: u64) {
        Vec::from_iter(self.parts.keys().copied()).iter().for_each(|it| self.keep(it, until_us));
    }

    pub fn misnamed(&self) -> BTreeSet<Part> {
        self.misnamed.clone()
    }

    /// Its file's name, and the one that it should have.
    pub fn renaming(&self, part: &Part) -> Option<(String, String)> {
        let holding = self.parts.get(part)?;
        Some((name_of(part, holding.named_until_s), name_of(part, holding.kept_until_s)))
    }

    pub fn note_renamed(&mut self, part: &Part) {
        self.misnamed.remove(part);
        self.parts.entry(*part).and_modify(|it| it.named_until_s = it.kept_until_s);
    }

    /// Every verdict up to `now_us` must have been heard. Returns the parts that may go.
    pub fn review(&mut self, now_us: u64, undecided: &BTreeSet<Part>) -> Vec<Part> {
        let (mut due, now_s) = (Vec::new(), now_us / 1_000_000);
        self.loose.clear();
        for (part, Holding { state, kept_until_s, .. }) in &mut self.parts {
            *state = match *state {
                _ if now_s < *kept_until_s || undecided.contains(part) => State::Needed,
                // Its time is over, and no block is on its way.
                State::Needed if *kept_until_s > 0 => State::LeavingSince(now_us),
                State::New | State::Needed => State::LooseSince(now_us),
                State::LooseSince(us) if now_us > us + LOOSE_US => State::LeavingSince(now_us),
                waiting => waiting,
            };
            if matches!(*state, State::LeavingSince(us) if now_us > us + LEAVING_US) {
                due.push(*part);
            } else if matches!(*state, State::LooseSince(_))
                || (*state != State::Needed && *kept_until_s == 0)
            {
                *self.loose.entry(part.0).or_default() += part.1.room();
            }
        }
        due
    }

    /// For one that was due: its name, unless it has been written again since.
    pub fn give_up(&mut self, part: &Part) -> Option<String> {
        let holding =
            *self.parts.get(part).filter(|it| matches!(it.state, State::LeavingSince(_)))?;
        self.parts.remove(part);
        let room = self.all.entry(part.0).or_default();
        *room = Room { bytes: room.bytes - part.1.room(), inodes: room.inodes - 1 };
        Some(name_of(part, holding.named_until_s))
    }
}
