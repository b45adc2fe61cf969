//! The bytes that are on their way to the lanes, and those that wait for them in memory.

use super::{Fetch, Supply, Want};
use bytes::Bytes;
use lattice_protocol::Content;
use std::{
    collections::BTreeMap,
    task::{Context, Poll, Waker},
};

type Key = (u16, Content);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Ration {
    pub want: Want,
    pub part: Part,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    /// With the code that its block names.
    Data(Option<Content>),
    /// It takes no room, since the workshop reads it from the disk for each try.
    Code,
}

enum Item {
    Coming(Fetch),
    Held(Bytes),
    /// No lane could use it yet, or more urgent bytes needed its room. The supply has it on its disk.
    SetAside,
    Returning(Fetch),
}

pub(super) struct Holdings {
    most_bytes: usize,
    wants: Vec<Ration>,
    items: BTreeMap<Key, Item>,
}

impl Holdings {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, wants: Vec::new(), items: BTreeMap::new() }
    }

    pub fn get(&self, shard: u16, &content: &Content) -> Option<&Bytes> {
        match self.items.get(&(shard, content))? {
            Item::Held(bytes) => Some(bytes),
            _ => None,
        }
    }

    pub fn want_for(&self, shard: u16, content: &Content) -> Option<Want> {
        self.wants
            .iter()
            .map(|it| it.want)
            .find(|it| (it.block.shard, it.content) == (shard, *content))
    }

    /// Says whether that is a change, which the next [`Self::advance`] will act on.
    pub fn want(&mut self, wants: Vec<Ration>) -> bool {
        std::mem::replace(&mut self.wants, wants) != self.wants
    }

    /// Lets go of bytes whose file has been lost, so that they are fetched and kept again. Says whether there were any.
    pub fn forget_unkept(&mut self, supply: &dyn Supply) -> bool {
        let is_lost = |&(shard, content): &Key, item: &mut Item| {
            !matches!(item, Item::Coming(_)) && !supply.keeps(shard, &content)
        };
        self.items.extract_if(.., is_lost).count() > 0
    }

    /// Only the data of blocks that have all their parts takes room, so what a producer withholds keeps no
    /// others out.
    pub fn advance(
        &mut self,
        supply: &dyn Supply,
        is_ready: impl Fn(u16, &Content) -> bool,
        waker: &Waker,
    ) {
        let (mut earlier, mut held) = (std::mem::take(&mut self.items), 0);
        let is_of_use = |Ration { want, part }: &&Ration| match part {
            Part::Data(code) => code.is_none_or(|code| is_ready(want.block.shard, &code)),
            Part::Code => false,
        };
        let (of_use, others): (Vec<_>, Vec<_>) = self.wants.iter().partition(is_of_use);
        for (index, Ration { want, .. }) in of_use.iter().chain(&others).enumerate() {
            let key = (want.block.shard, want.content);
            if self.items.contains_key(&key) {
                continue;
            }
            let fits = index < of_use.len()
                && (held == 0 || held + want.content.bytes() <= self.most_bytes);
            let mut item = match earlier.remove(&key) {
                Some(Item::SetAside) if fits => Item::Returning(supply.fetch(want)),
                known => known.unwrap_or_else(|| Item::Coming(supply.fetch(want))),
            };
            if let Item::Coming(fetch) | Item::Returning(fetch) = &mut item
                && let Poll::Ready(bytes) = fetch.as_mut().poll(&mut Context::from_waker(waker))
            {
                item = bytes
                    .map_or_else(|| Item::Coming(Box::pin(std::future::pending())), Item::Held);
            }
            match item {
                Item::Held(_) | Item::Returning(_) if fits => held += want.content.bytes(),
                Item::Held(_) | Item::Returning(_) => item = Item::SetAside,
                _ => {}
            }
            self.items.insert(key, item);
        }
    }

    pub fn has_come(&self, shard: u16, &content: &Content) -> bool {
        self.items.get(&(shard, content)).is_some_and(|it| !matches!(it, Item::Coming(_)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::BlockRef;

    /// It has each shard's number, a hundred times.
    struct Full;

    impl Supply for Full {
        fn fetch(&self, want: &Want) -> Fetch {
            Box::pin(std::future::ready(Some(vec![want.block.shard as u8; 100].into())))
        }

        fn keeps(&self, _: u16, _: &Content) -> bool {
            true
        }
    }

    fn want(shard: u16) -> Want {
        let block = BlockRef { shard, slot: 0, digest: <_>::default() };
        Want { block, content: Content::of(&[shard as u8; 100]).unwrap() }
    }

    #[test]
    fn the_most_urgent_bytes_get_the_room_and_others_come_back_after_them() {
        let mut holdings = Holdings::new(250);
        let mut held = |shards: &[u16]| {
            let ration = |&shard| Ration { want: want(shard), part: Part::Data(None) };
            holdings.want(shards.iter().map(ration).collect());
            holdings.advance(&Full, |_, _| true, Waker::noop());
            Vec::from_iter((0..4).filter(|&it| holdings.get(it, &want(it).content).is_some()))
        };
        assert_eq!(held(&[0, 0, 1, 2]), [0, 1]);
        assert_eq!(held(&[3, 0, 1, 2]), [0, 3]);
        assert_eq!(held(&[1, 2]), [1, 2]);
    }
}
