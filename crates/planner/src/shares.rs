//! The validators' parts in one block. Most blocks concern a few dozen, and every node copies and
//! goes through these in every height, so the others take no room.

use crate::task::{DutyKind, Priority};
use lattice_protocol::ValidatorId;

/// One validator's part in a block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub validator: ValidatorId,
    /// What this height's plan asks of it.
    pub task: Option<(DutyKind, Priority)>,
    /// The task's place in its lane's order, and how soon it would be done.
    pub rank: u32,
    pub finish_us: u32,
    /// The lane time that it is thought to have given the block, and all the time since that was enough.
    pub spent_us: u32,
    /// Other than for a head start.
    pub was_asked: bool,
    /// A margin has counted on it.
    pub was_seated: bool,
}

const NO_PART: Share = Share {
    validator: 0,
    task: None,
    rank: 0,
    finish_us: 0,
    spent_us: 0,
    was_asked: false,
    was_seated: false,
};

#[derive(Clone, Debug)]
pub(crate) struct Shares {
    /// By validator: its index in `held`, or `u16::MAX` if it has no part.
    indices: Vec<u16>,
    held: Vec<Share>,
}

impl Shares {
    pub fn new(validators: usize) -> Self {
        Self { indices: vec![u16::MAX; validators], held: Vec::new() }
    }

    /// Seats can be added while its block is open.
    pub fn make_room(&mut self, validators: usize) {
        self.indices.resize(validators, u16::MAX);
    }

    pub fn get(&self, validator: ValidatorId) -> &Share {
        let index = self.indices.get(usize::from(validator));
        index.and_then(|&index| self.held.get(usize::from(index))).unwrap_or(&NO_PART)
    }

    pub fn get_mut(&mut self, validator: ValidatorId) -> &mut Share {
        let index = &mut self.indices[usize::from(validator)];
        if *index == u16::MAX {
            *index = self.held.len() as u16;
            self.held.push(Share { validator, ..NO_PART });
        }
        &mut self.held[usize::from(*index)]
    }

    pub fn iter(&self) -> impl Iterator<Item = &Share> {
        self.held.iter()
    }

    /// The validators whose shares pass the test.
    pub fn whose(&self, test: impl Fn(&Share) -> bool) -> Vec<ValidatorId> {
        self.iter().filter(|share| test(share)).map(|share| share.validator).collect()
    }

    pub fn clear_tasks(&mut self) {
        self.held.iter_mut().for_each(|share| share.task = None);
    }
}
