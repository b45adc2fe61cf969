//! What each operator has done, and its proof. A chain sets its rewards by these counts.

use crate::{Checkpoint, Digest, Finality, Handover, ProofError, Succession};
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// One operator's running counts. A block adds to them when it gets its verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Work {
    /// The log time at which the counts began: the operator's seating, or the upgrade to protocol 5.
    pub since_us: u64,
    /// Readings that counted as votes, alone or in plain reports.
    pub readings: u64,
    /// Blocks on which its vote was a pass.
    pub passes: u64,
    /// Reports that counted in disputes.
    pub reports: u64,
    /// Votes that did not help the class that won.
    pub outvoted: u64,
    /// Votes that lay far from the others.
    pub refuted: u64,
    /// Blocks that closed without a word from it, though it was in their sample. Slow machines have
    /// many, since others stand in for them.
    pub silent: u64,
    /// Readings of closed blocks, which the ledger asks for after a run of silences.
    pub late_readings: u64,
    /// It reads no block, even when it is given all the time that the slowest machine needs.
    pub idle: bool,
    /// It keeps voting against good blocks with times that are far too long. It lies, or its machine
    /// is far slower on blocks than its probe shows, and the log cannot tell which.
    pub often_outvoted: bool,
    /// Its votes keep being refuted in ways that no slowness explains: times that are far too short,
    /// or other results.
    pub often_refuted: bool,
}

impl Work {
    /// The names of those that are set.
    pub fn flags(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.flag_states().into_iter().filter_map(|(name, is_set)| is_set.then_some(name))
    }

    pub fn flag_states(&self) -> [(&'static str, bool); 3] {
        [
            ("idle", self.idle),
            ("often-outvoted", self.often_outvoted),
            ("often-refuted", self.often_refuted),
        ]
    }

    /// `all` is by validator.
    pub fn digest_of(all: impl IntoIterator<Item = Self>) -> Digest {
        let mut bytes = Vec::new();
        for it in all {
            let answers = [it.since_us, it.readings, it.passes, it.reports];
            let lapses = [it.outvoted, it.refuted, it.silent, it.late_readings];
            bytes.extend(
                [answers, lapses]
                    .map(|four| four.map(u64::to_be_bytes))
                    .as_flattened()
                    .as_flattened(),
            );
            bytes.extend(it.flag_states().map(|(_, is_set)| u8::from(is_set)));
        }
        Digest::of(&[&bytes])
    }
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { readings, passes, reports, outvoted, refuted, silent, late_readings, .. } = self;
        write!(
            f,
            "readings {readings}, passes {passes}, reports {reports}, outvoted {outvoted}, "
        )?;
        write!(f, "refuted {refuted}, silent {silent}, late readings {late_readings}")?;
        self.flags().try_for_each(|flag| write!(f, "; {}", flag.to_uppercase()))
    }
}

/// Proves every operator's work, as of the latest snapshot, to a client that has only the genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WorkProof {
    /// The height after which these were the counts.
    pub height: u64,
    /// By validator.
    pub work: Vec<Work>,
    /// This, `changes` and `ledger` are the digests of the snapshot's other parts.
    #[schema(value_type = String)]
    pub stakes: Digest,
    #[schema(value_type = String)]
    pub changes: Digest,
    #[schema(value_type = String)]
    pub ledger: Digest,
    pub finality: Finality,
    /// As in a verdict's proof.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum WorkError {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the counts and flags are not those that the header commits to")]
    Counts,
}

impl Succession {
    /// Checks the proof, and keeps the handovers in it.
    pub fn verify_work(&mut self, proof: &WorkProof) -> Result<(), WorkError> {
        self.extend(&proof.handovers)?;
        self.verify_finality(&proof.finality)?;
        let WorkProof { height, stakes, changes, ledger, .. } = *proof;
        let state = Checkpoint::state_of(&Work::digest_of(proof.work.iter().copied()), &ledger);
        let digest = Checkpoint { height, stakes, changes, state }.digest();
        (digest == proof.finality.header.snapshot).then_some(()).ok_or(WorkError::Counts)
    }
}
