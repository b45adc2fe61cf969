//! Which files the folder of blocks' bytes has, and when each may go. All times are log time.

use super::{Outlook, Room};
use lattice_protocol::Content;
use std::{collections::BTreeMap, ops::Bound};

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
    /// What verdicts have promised.
    kept_until_us: u64,
    /// The first review that saw it, or 0 if it was there at the opening.
    known_us: Option<u64>,
    /// Release 0.7.0 ended each name with a number.
    ending: Option<u64>,
    state: State,
    health: Health,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    New,
    Needed,
    LooseSince(u64),
    LeavingSince(u64),
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Health {
    /// It is being put in place.
    #[default]
    Unsynced,
    Sound,
    /// Its last read has failed for a cause that may pass.
    Unreadable,
    Damaged,
}

#[derive(Default)]
pub struct Holdings {
    parts: BTreeMap<Part, Holding>,
    /// By shard, the room of those that are not needed, and of all.
    loose: BTreeMap<u16, u64>,
    all: BTreeMap<u16, Room>,
    drafts: u64,
    pub damage_found: u64,
}

fn name_of(&(shard, Content { length, root }): &Part, ending: Option<u64>) -> String {
    format!("{shard}-{length}-{root}{}", ending.map(|it| format!("-{it}")).unwrap_or_default())
}

pub fn parse(name: &str) -> Option<(Part, Option<u64>)> {
    let mut words = name.split('-');
    let (shard, length, root) = (words.next()?, words.next()?, words.next()?);
    let content = Content { length: length.parse().ok()?, root: root.parse().ok()? };
    let (part, ending) =
        ((shard.parse().ok()?, content), words.next().and_then(|it| it.parse().ok()));
    (name_of(&part, ending) == name).then_some((part, ending))
}

fn count(all: &mut BTreeMap<u16, Room>, (shard, content): &Part) {
    let room = all.entry(*shard).or_default();
    *room = Room { bytes: room.bytes + content.room(), inodes: room.inodes + 1 };
}

impl Holding {
    fn is_on_the_disk(&self) -> bool {
        matches!(self.health, Health::Sound | Health::Unreadable)
    }

    fn is_held(&self) -> bool {
        self.is_on_the_disk() && !matches!(self.state, State::LeavingSince(_))
    }

    /// Then it has not just come with a block that is on its way into the log.
    fn is_old(&self) -> bool {
        self.kept_until_us > 0 || self.known_us == Some(0)
    }
}

impl Holdings {
    /// For each file at a start. Returns the name of one that is of no use. It leaves others' files alone.
    pub fn find(&mut self, name: String) -> Option<String> {
        let Some((part, ending)) = parse(&name) else {
            return name.starts_with(DRAFT).then_some(name);
        };
        if self.parts.contains_key(&part) {
            return Some(name);
        }
        count(&mut self.all, &part);
        let (state, health) = (State::Needed, Health::Sound);
        self.parts
            .insert(part, Holding { kept_until_us: 0, known_us: Some(0), ending, state, health });
        None
    }

    /// For a file that an earlier run has found gone. It does nothing if the folder has that part.
    pub fn miss(&mut self, name: &str) {
        if let Some((part, _)) = parse(name)
            && self.find(name.into()).is_none()
        {
            self.parts.entry(part).and_modify(|it| it.health = Health::Damaged);
        }
    }

    pub fn damaged_names(&self) -> impl Iterator<Item = String> {
        let damaged = self.parts.iter().filter(|(_, it)| it.health == Health::Damaged);
        damaged.map(|(part, it)| name_of(part, it.ending))
    }

    pub fn has(&self, part: &Part) -> bool {
        self.parts.get(part).is_some_and(Holding::is_held)
    }

    pub fn renew(&mut self, part: &Part) -> bool {
        let holding = self.parts.get_mut(part).filter(|it| it.is_on_the_disk());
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
        self.parts.get(part).is_some_and(|it| it.is_on_the_disk() && it.kept_until_us == 0)
    }

    pub fn health(&self, part: &Part) -> Option<Health> {
        self.parts.get(part).map(|it| it.health)
    }

    pub fn unsound(&self) -> impl Iterator<Item = (Part, u64)> {
        let is_unsound = |it: &Holding| matches!(it.health, Health::Unreadable | Health::Damaged);
        let needed = self.parts.iter().filter(|(_, it)| it.state == State::Needed);
        needed.filter(move |(_, it)| is_unsound(it)).map(|(part, it)| (*part, it.kept_until_us))
    }

    /// Those that are held, in order, from the one after `last`.
    pub fn held_after(&self, last: Option<Part>) -> impl Iterator<Item = Part> {
        let later =
            self.parts.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.filter(|(_, it)| it.is_held()).map(|(part, _)| *part)
    }

    pub fn bytes(&self) -> BlockBytes {
        BlockBytes {
            files: self.parts.len() as u64,
            all: self.all.values().map(|it| it.bytes).sum(),
            loose: self.loose.values().sum(),
        }
    }

    pub fn name(&self, part: &Part) -> Option<String> {
        self.parts
            .get(part)
            .filter(|it| it.health != Health::Unsynced)
            .map(|it| name_of(part, it.ending))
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
        name_of(part, holding.ending)
    }

    pub fn note_written(&mut self, part: &Part) {
        self.parts.entry(*part).and_modify(|it| it.health = Health::Sound);
    }

    /// Returns whether that is news.
    pub fn note_read(&mut self, part: &Part, health: Health) -> bool {
        let Some(holding) = self.parts.get_mut(part) else { return false };
        // A failure to read says nothing for a file that is known to be damaged.
        let is_news = holding.health != health
            && (holding.health, health) != (Health::Damaged, Health::Unreadable);
        if is_news {
            holding.health = health;
            self.damage_found += u64::from(health == Health::Damaged);
        }
        is_news
    }

    pub fn keep(&mut self, part: &Part, until_us: u64) {
        self.parts.entry(*part).and_modify(|it| it.kept_until_us = until_us.max(it.kept_until_us));
    }

    /// Returns the parts that may go.
    pub fn review(&mut self, &Outlook { now_us, undecided, unread_us }: &Outlook) -> Vec<Part> {
        let mut due = Vec::new();
        self.loose.clear();
        for (part, it) in &mut self.parts {
            let may_be_kept = Some(*it.known_us.get_or_insert(now_us)) <= unread_us;
            it.state = match it.state {
                _ if now_us < it.kept_until_us || undecided.contains(part) => State::Needed,
                waiting if may_be_kept => waiting,
                State::Needed if it.is_old() => State::LeavingSince(now_us),
                State::New | State::Needed => State::LooseSince(now_us),
                State::LooseSince(us) if now_us > us + LOOSE_US => State::LeavingSince(now_us),
                waiting => waiting,
            };
            let is_loose = match it.state {
                State::Needed => false,
                State::LeavingSince(us) if now_us > us + LEAVING_US && !may_be_kept => {
                    due.push(*part);
                    false
                }
                State::LeavingSince(_) => !it.is_old(),
                State::New | State::LooseSince(_) => true,
            };
            if is_loose {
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
        Some(name_of(part, holding.ending))
    }
}
