//! Checks each certificate once, though both the overlay and the engine ask.

use crate::Quorum;
use lattice_protocol::Committee;
use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

const REMEMBERED: usize = 16;

#[derive(Clone, Debug)]
pub struct Verifier {
    committee: Arc<Committee>,
    valid: Arc<Mutex<VecDeque<Quorum>>>,
}

impl Verifier {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self { committee, valid: Arc::default() }
    }

    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub fn verify(&self, quorum: &Quorum) -> bool {
        let mut valid = self.valid.lock().expect("no holder panics");
        if valid.contains(quorum) {
            return true;
        }
        let message = quorum.ballot.message(self.committee.id());
        let is_valid = self.committee.verify_certificate(&message, &quorum.certificate);
        if is_valid {
            valid.push_front(quorum.clone());
            valid.truncate(REMEMBERED);
        }
        is_valid
    }
}
