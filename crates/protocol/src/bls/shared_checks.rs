//! Lets the nodes of a simulation, which share a thread, pay once for each certificate's pairing.

use super::Certificate;
use std::{cell::RefCell, collections::HashMap};

/// All that a check's answer depends on: the signature, domain, message and key.
type Inputs = [Vec<u8>; 4];

thread_local! {
    /// Sharing halves the fault simulation's CPU time (`journal/one-pairing-for-all-nodes.md`). It is
    /// off elsewhere, since a lone node seldom checks a certificate twice and nothing bounds this map.
    static ANSWERS: RefCell<Option<HashMap<Inputs, bool>>> = const { RefCell::new(None) };
}

/// While it lives, this thread remembers the answer to each check of a BLS signature.
pub struct SharedChecks(Option<HashMap<Inputs, bool>>);

impl Certificate {
    /// For simulations. Until the result is dropped, this thread answers a check that it has
    /// made before, on the very same bytes, from memory.
    #[must_use]
    pub fn share_checks() -> SharedChecks {
        SharedChecks(ANSWERS.replace(Some(HashMap::new())))
    }
}

impl Drop for SharedChecks {
    fn drop(&mut self) {
        ANSWERS.set(self.0.take());
    }
}

pub(super) fn answer(inputs: impl FnOnce() -> Inputs, check: impl FnOnce() -> bool) -> bool {
    ANSWERS.with_borrow_mut(|answers| match answers {
        Some(answers) => *answers.entry(inputs()).or_insert_with(check),
        None => check(),
    })
}

#[cfg(test)]
mod tests {
    use super::{
        super::{POSSESSION_DOMAIN, SIGNING_DOMAIN, verify},
        *,
    };
    use blst::min_sig::SecretKey;

    #[test]
    fn a_remembered_answer_stands_for_no_other_signature_domain_message_or_key() {
        let [secret, other] = [1, 2].map(|seed| SecretKey::key_gen(&[seed; 32], &[]).unwrap());
        let [signature, others] = [&secret, &other].map(|it| it.sign(b"a", SIGNING_DOMAIN, &[]));
        let (signature, key) = (signature.compress(), secret.sk_to_pk());
        let _shared = Certificate::share_checks();
        for _ in 0..2 {
            assert!(verify(&signature, SIGNING_DOMAIN, b"a", &key));
            assert!(!verify(&others.compress(), SIGNING_DOMAIN, b"a", &key));
            assert!(!verify(&signature, POSSESSION_DOMAIN, b"a", &key));
            assert!(!verify(&signature, SIGNING_DOMAIN, b"b", &key));
            assert!(!verify(&signature, SIGNING_DOMAIN, b"a", &other.sk_to_pk()));
        }
    }

    #[test]
    fn answers_are_remembered_only_while_checks_are_shared() {
        let shared = Certificate::share_checks();
        assert_eq!([true, false].map(|it| answer(Inputs::default, || it)), [true, true]);
        drop(shared);
        assert_eq!([false, true].map(|it| answer(Inputs::default, || it)), [false, true]);
    }
}
