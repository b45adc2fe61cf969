//! Lattice's votes and certificates in the engine's terms.
//!
//! The engine's own quorum is 601 of 900, and ours 600. It applies that number only to votes that
//! it collects, and it is given none but the leader's: the overlay collects, and the engine leaves
//! the judging of a certificate to this scheme.

use crate::{Ballot, Quorum, Verifier, Vote};
use bytes::BufMut;
use commonware_codec::{Buf, EncodeSize, Error, Read, ReadExt, ReadRangeExt, Write};
use commonware_consensus::{
    Viewable,
    simplex::types::{self, Proposal, Subject},
    types::{Epoch, Participant, Round, View},
};
use commonware_cryptography::{
    Digest,
    certificate::{self, AssemblyError, Attestation, Membership, Verification},
    sha256,
};
use commonware_cryptography_curve25519::signing::VerifyingKey as PublicKey;
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, iter::NonEmpty, ordered::Set, sequence::FixedBytes};
use lattice_protocol::{Certificate, HexBytes, Secret, Signers, ValidatorId, VoteKind};
use rand::CryptoRng;
use std::sync::Arc;

pub type EngineVote = types::Vote<Scheme, sha256::Digest>;
pub type EngineQuorum = types::Certificate<Scheme, sha256::Digest>;

#[derive(Debug)]
struct Inner {
    verifier: Verifier,
    secret: Secret,
    me: ValidatorId,
    /// The engine numbers validators in the order of their keys.
    participants: Set<PublicKey>,
    validators: Vec<ValidatorId>,
}

#[derive(Clone, Debug)]
pub struct Scheme(Arc<Inner>);

impl Scheme {
    pub fn new(verifier: Verifier, secret: Secret, me: ValidatorId) -> Self {
        let keys = verifier.committee().signing_keys();
        let participants = Set::from_iter_dedup(keys.iter().cloned());
        let mut validators: Vec<_> = (0..keys.len() as ValidatorId).collect();
        validators.sort_by_key(|&validator| &keys[usize::from(validator)]);
        Self(Arc::new(Inner { verifier, secret, me, participants, validators }))
    }

    pub fn key(&self, validator: ValidatorId) -> &PublicKey {
        &self.0.verifier.committee().signing_keys()[usize::from(validator)]
    }

    pub fn validator(&self, key: &PublicKey) -> Option<ValidatorId> {
        Some(self.0.validators[self.0.participants.position(key)?])
    }

    pub fn participant(&self, validator: ValidatorId) -> Participant {
        Participant::from_usize(self.0.participants.position(self.key(validator)).expect("member"))
    }

    pub fn vote_to_engine(&self, voter: ValidatorId, vote: &Vote) -> EngineVote {
        let (attestation, proposal) = (self.attest(voter, vote), proposal(&vote.ballot));
        match vote.ballot.kind {
            VoteKind::Notarize => EngineVote::Notarize(types::Notarize { proposal, attestation }),
            VoteKind::Finalize => EngineVote::Finalize(types::Finalize { proposal, attestation }),
            VoteKind::Nullify => {
                EngineVote::Nullify(types::Nullify { round: proposal.round, attestation })
            }
        }
    }

    fn attest(&self, voter: ValidatorId, vote: &Vote) -> Attestation<Self> {
        let signature = FixedBytes::new(vote.signature.0).into();
        Attestation { signer: self.participant(voter), signature }
    }
}

pub fn vote_from_engine(vote: &EngineVote) -> Option<Vote> {
    let (subject, attestation) = match vote {
        EngineVote::Notarize(v) => (Subject::Notarize { proposal: &v.proposal }, &v.attestation),
        EngineVote::Nullify(v) => (Subject::Nullify { round: v.round }, &v.attestation),
        EngineVote::Finalize(v) => (Subject::Finalize { proposal: &v.proposal }, &v.attestation),
    };
    let signature = HexBytes(attestation.signature.get()?.as_ref().try_into().ok()?);
    Some(Vote { ballot: ballot(subject)?, signature })
}

pub fn quorum_to_engine(quorum: Quorum) -> EngineQuorum {
    let (proposal, certificate) = (proposal(&quorum.ballot), EngineCertificate(quorum.certificate));
    match quorum.ballot.kind {
        VoteKind::Notarize => {
            EngineQuorum::Notarization(types::Notarization { proposal, certificate })
        }
        VoteKind::Finalize => {
            EngineQuorum::Finalization(types::Finalization { proposal, certificate })
        }
        VoteKind::Nullify => {
            EngineQuorum::Nullification(types::Nullification { round: proposal.round, certificate })
        }
    }
}

pub fn quorum_from_engine<D: Digest>(
    subject: Subject<'_, D>,
    certificate: &EngineCertificate,
) -> Option<Quorum> {
    Some(Quorum { ballot: ballot(subject)?, certificate: certificate.0.clone() })
}

fn proposal(ballot: &Ballot) -> Proposal<sha256::Digest> {
    let round = Round::new(Epoch::zero(), View::new(ballot.view));
    Proposal::new(round, View::new(ballot.parent_view), sha256::Digest(ballot.header.0))
}

/// `None` for another epoch: there is only one, and signatures do not cover it.
fn ballot<D: Digest>(subject: Subject<'_, D>) -> Option<Ballot> {
    let (kind, proposal) = match subject {
        Subject::Notarize { proposal } => (VoteKind::Notarize, proposal),
        Subject::Finalize { proposal } => (VoteKind::Finalize, proposal),
        Subject::Nullify { round } => {
            return (round.epoch() == Epoch::zero()).then(|| Ballot::nullify(round.view().get()));
        }
    };
    let header = HexBytes(proposal.payload.as_ref().try_into().ok()?);
    let (view, parent_view) = (proposal.view().get(), proposal.parent.get());
    (proposal.round.epoch() == Epoch::zero()).then_some(Ballot { kind, view, parent_view, header })
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct EngineCertificate(Certificate);

impl Write for EngineCertificate {
    fn write(&self, buffer: &mut impl BufMut) {
        self.0.signers.as_bytes().write(buffer);
        self.0.signature.0.write(buffer);
    }
}

impl EncodeSize for EngineCertificate {
    fn encode_size(&self) -> usize {
        self.0.signers.as_bytes().encode_size() + self.0.signature.0.len()
    }
}

impl Read for EngineCertificate {
    type Cfg = ();

    fn read_cfg(buffer: &mut impl Buf, _: &()) -> Result<Self, Error> {
        let signers = Signers::from_bytes(Vec::read_range(buffer, ..=Signers::MAX_BYTES)?);
        Ok(Self(Certificate { signers, signature: HexBytes(ReadExt::read(buffer)?) }))
    }
}

impl certificate::Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = EngineCertificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        certificate: &EngineCertificate,
        _: &impl Strategy,
    ) -> bool {
        quorum_from_engine(subject, certificate)
            .is_some_and(|quorum| self.0.verifier.verify(&quorum))
    }

    /// Batchable votes are checked only when a quorum of them is in, which is never.
    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(_participants: u32) -> usize {
        2 + Signers::MAX_BYTES + size_of::<lattice_protocol::BlsSignature>()
    }

    fn certificate_codec_config(&self) {}

    fn certificate_codec_config_unbounded() {}
}

impl certificate::Scheme for Scheme {
    type Signature = FixedBytes<96>;

    fn me(&self) -> Option<Membership> {
        Some(Membership::Signer(self.participant(self.0.me)))
    }

    fn participants(&self) -> &Set<PublicKey> {
        &self.0.participants
    }

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let vote = ballot(subject)?.sign(self.0.verifier.committee().id(), &self.0.secret);
        Some(self.attest(self.0.me, &vote))
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        _: Subject<'_, D>,
        _: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        unreachable!("the engine holds at most two votes of a kind, and no quorum is so small")
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<EngineCertificate, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::verify_then_assemble::<_, _, D, _, _>(
            self, rng, subject, pending, verified, strategy,
        )
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        _: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<EngineCertificate, AssemblyError> {
        Err(AssemblyError::RecoveryFailed)
    }

    fn is_attributable() -> bool {
        true
    }
}
