//! Lets a review rewrite each batch, knowing its leader and beacon.
use lattice_ledger::Ledger;
use lattice_protocol::{Digest, Entry};
use std::cell::RefCell;
pub type Hook = Box<dyn FnMut(&Ledger, u16, u64, &Digest, &mut Vec<Entry>)>;
thread_local! { pub static HOOK: RefCell<Option<Hook>> = RefCell::new(None); }
pub fn call(ledger: &Ledger, leader: u16, now_us: u64, beacon: &Digest, batch: &mut Vec<Entry>) {
    HOOK.with_borrow_mut(|hook| hook.as_mut().map(|hook| hook(ledger, leader, now_us, beacon, batch)));
}
