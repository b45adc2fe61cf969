//! Fetches verdicts that the archive has lost.

use super::{downloads::Downloads, item};
use crate::Item;
use lattice_store::{Archive, Footing, Lack, Page};
use tokio::time::Instant;

pub struct Repair {
    lack: Lack,
    /// Once no peer seems able to prove them in our tree: what a shorter archive could give, and for
    /// how many verdicts that was made.
    shorter: Option<(Footing, u64)>,
}

fn item_of(Footing { sequences, .. }: &Footing) -> Item {
    Item::Verdicts { from: sequences.start, to: sequences.end, size: sequences.end }
}

impl Repair {
    /// Peers that are a moment behind lack a newer tree, so the first request stands.
    pub fn of(lack: Lack, earlier: Option<Self>) -> Self {
        let is_same = |it: &Self| it.lack.sequences.start == lack.sequences.start;
        earlier.filter(is_same).unwrap_or(Self { lack, shorter: None })
    }

    fn whole(&self) -> Item {
        let Lack { sequences, tree_size, .. } = &self.lack;
        Item::Verdicts { from: sequences.start, to: sequences.end, size: *tree_size }
    }

    pub fn plan(&mut self, archive: &Archive, downloads: &mut Downloads, now: Instant) {
        downloads.want(self.whole(), downloads.fastest_source(), now);
        let start = self.lack.sequences.start;
        let most = item::MAX_PAGE_VERDICTS.min(self.lack.sequences.end - start);
        // No peer says where its archive ends, so each round that all refuse asks for half as many.
        let count = match &self.shorter {
            None => downloads.seems_gone(&self.whole(), now).then_some(most),
            Some((footing, count)) => (downloads.was_asked_of_all(&item_of(footing), now))
                .then_some(if *count > 1 { count / 2 } else { most }),
        };
        if let Some(count) = count {
            self.shorter = archive.footing(start..start + count).zip(Some(count));
        }
        if let Some((footing, _)) = &self.shorter {
            downloads.want(item_of(footing), downloads.fastest_source(), now);
        }
    }

    pub fn wants(&self, item: &Item) -> bool {
        *item == self.whole() || self.shorter.iter().any(|(footing, _)| item_of(footing) == *item)
    }

    pub fn check(&self, item: &Item, bytes: &[u8]) -> Option<Page> {
        let Lack { sequences, tree_size, root } = &self.lack;
        match *item == self.whole() {
            true => item::check_page(bytes, sequences.start, sequences.end, *tree_size, *root),
            false => self.shorter.as_ref()?.0.check(postcard::from_bytes(bytes).ok()?),
        }
    }
}
