//! Lets the nodes of a simulation, which share a thread, pay once for each vote, beacon and check
//! of either. All of those are pure functions of their bytes.

use super::Secret;
use std::{any::Any, cell::RefCell, collections::HashMap};

/// About 30 MB.
const MOST_RESULTS: usize = 50_000;

/// By the name of the work, and all that its result depends on.
type Results = HashMap<(&'static str, Vec<Vec<u8>>), Box<dyn Any>>;

thread_local! {
    /// Sharing more than halves a simulation's CPU time (`journal/one-pairing-for-all-nodes.md`). It is
    /// off elsewhere, since a lone node seldom does such work twice, and this keeps copies of secrets.
    static RESULTS: RefCell<Option<Results>> = const { RefCell::new(None) };
}

impl Secret {
    /// For simulations. From now on this thread takes votes, beacons and their checks from memory,
    /// if it has made them before from the very same bytes.
    pub fn share_work_on_this_thread() {
        RESULTS.with_borrow_mut(|results| _ = results.get_or_insert_default());
    }
}

pub(crate) fn once<T: Copy + 'static>(
    name: &'static str,
    inputs: &[&[u8]],
    work: impl FnOnce() -> T,
) -> T {
    RESULTS.with_borrow_mut(|results| {
        let Some(results) = results else { return work() };
        if results.len() >= MOST_RESULTS {
            results.clear();
        }
        let key = (name, inputs.iter().map(|input| input.to_vec()).collect());
        let result = results.entry(key).or_insert_with(|| Box::new(work()));
        *result.downcast_ref().expect("each name has one type")
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Digest,
        bls::{POSSESSION_DOMAIN, SIGNING_DOMAIN, verify},
    };
    use std::thread;

    /// Every vote, beacon and check over two values of each input.
    fn all_work() -> Vec<String> {
        let secrets = [0, 1].map(|validator| Secret::test_validator(1, validator));
        let messages = [b"a", b"b"].map(|it| Digest::of(&[it]));
        let choices = || (0..8).map(|bits: usize| [0, 1, 2].map(|bit| bits >> bit & 1));
        let mut results = Vec::new();
        for [signer, message, view] in choices() {
            let (secret, message) = (&secrets[signer], &messages[message]);
            let (vote, beacon) = (secret.vote(&message.0), secret.beacon(message, view as u64));
            for [signer, message, last] in choices() {
                let (secret, message) = (&secrets[signer], &messages[message]);
                let domain = [SIGNING_DOMAIN, POSSESSION_DOMAIN][last];
                let is_signed = verify(&vote.0, domain, &message.0, &secret.voting.sk_to_pk());
                let is_drawn = beacon.is_of(&secret.identity().draw_key, message, last as u64);
                results.push(format!("{vote:?} {beacon:?} {is_signed} {is_drawn}"));
            }
        }
        results
    }

    #[test]
    fn shared_work_gives_the_same_results() {
        let shared = thread::spawn(|| {
            Secret::share_work_on_this_thread();
            [all_work(), all_work()]
        });
        let alone = all_work();
        assert_eq!(shared.join().unwrap(), [alone.clone(), alone]);
    }

    #[test]
    fn only_a_thread_that_asks_remembers() {
        let twice = || [1, 2].map(|result| once("test", &[], || result));
        let shared = thread::spawn(move || {
            Secret::share_work_on_this_thread();
            twice()
        });
        assert_eq!((shared.join().unwrap(), twice()), ([1, 1], [1, 2]));
    }
}
