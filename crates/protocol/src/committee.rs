//! Checks signatures and certificates against a genesis file's keys.

use crate::{
    Certificate, Digest, Entry, Genesis, GenesisError, HexBytes, Rules, Secret, Signature, Signed,
    Signers, Statement, ValidatorId, VoteSignature, bls, keys::signed_bytes,
};
use blst::{MultiPoint, blst_p2_affine, min_sig};
use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier, ed25519};
use commonware_cryptography_curve25519::signing::{self, VerifyingKey};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    #[error("there is no shard {0} in this network")]
    UnknownShard(u16),
    #[error("there is no validator {0} in this network")]
    UnknownValidator(ValidatorId),
    #[error("the signature is not that of shard {0}'s producer on this block and network")]
    NotProducer(u16),
    #[error("the signature is not that of validator {0} on this message and network")]
    NotValidator(ValidatorId),
}

/// A genesis with its keys decoded.
#[derive(Debug)]
pub struct Committee {
    genesis: Genesis,
    id: Digest,
    signing_keys: Vec<VerifyingKey>,
    producer_keys: Vec<VerifyingKey>,
    voting_keys: Vec<min_sig::PublicKey>,
    voting_key_sum: min_sig::AggregatePublicKey,
}

/// An entry's signature, what it should cover, and the error if it does not.
struct Claim<'a> {
    key: &'a VerifyingKey,
    namespace: &'static [u8],
    message: Vec<u8>,
    signature: signing::Signature,
    error: SignatureError,
}

impl Claim<'_> {
    fn verify(self) -> Result<(), SignatureError> {
        let is_valid = self.key.verify(self.namespace, &self.message, &self.signature);
        is_valid.then_some(()).ok_or(self.error)
    }
}

fn decode_signature(signature: &Signature) -> signing::Signature {
    signing::Signature::decode(signature.0.to_vec()).expect("any 64 bytes decode")
}

fn sum(keys: impl Iterator<Item = min_sig::PublicKey>) -> Option<min_sig::AggregatePublicKey> {
    let points: Vec<blst_p2_affine> = keys.map(Into::into).collect();
    (!points.is_empty()).then(|| points.add().into())
}

impl Committee {
    /// Checks all but the proofs of possession: see [`Genesis::check_possession`].
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let decode = |owner, (index, key): (usize, &HexBytes<32>)| {
            // A `VerifyingKey` takes any bytes, and only fails each signature later.
            let point = ed25519::PublicKey::decode(key.0.to_vec());
            point
                .and(VerifyingKey::decode(key.0.to_vec()))
                .map_err(|_| GenesisError::Key(owner, index))
        };
        let identities = || genesis.validators.iter().map(|member| &member.identity);
        let signing_keys = identities().map(|identity| &identity.signing_key).enumerate();
        let producer_keys = genesis.producers.iter().enumerate().map(|key| decode("shard", key));
        let voting_keys = identities().enumerate().map(|(index, identity)| {
            min_sig::PublicKey::uncompress(&identity.voting_key.0)
                .map_err(|_| GenesisError::Key("validator", index))
        });
        let voting_keys: Vec<_> = voting_keys.collect::<Result<_, _>>()?;
        Ok(Self {
            id: genesis.id(),
            signing_keys: signing_keys
                .map(|key| decode("validator", key))
                .collect::<Result<_, _>>()?,
            producer_keys: producer_keys.collect::<Result<_, _>>()?,
            voting_key_sum: sum(voting_keys.iter().copied()).expect("at least four validators"),
            voting_keys,
            genesis,
        })
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn rules(&self) -> &Rules {
        &self.genesis.rules
    }

    pub fn id(&self) -> &Digest {
        &self.id
    }

    pub fn signing_keys(&self) -> &[VerifyingKey] {
        &self.signing_keys
    }

    /// The validator that holds `secret`.
    pub fn validator_of(&self, secret: &Secret) -> Option<ValidatorId> {
        let identity = secret.identity();
        let index = self.genesis.validators.iter().position(|member| member.identity == identity);
        index.map(|index| index as ValidatorId)
    }

    fn claim<'a, T: Statement>(
        &self,
        key: &'a VerifyingKey,
        signed: &Signed<T>,
        error: SignatureError,
    ) -> Claim<'a> {
        let message = signed_bytes(&self.id, &signed.message);
        let signature = decode_signature(&signed.signature);
        Claim { key, namespace: T::NAMESPACE, message, signature, error }
    }

    fn validator_claim<T: Statement>(
        &self,
        validator: ValidatorId,
        signed: &Signed<T>,
    ) -> Result<Claim<'_>, SignatureError> {
        let key = self.signing_keys.get(usize::from(validator));
        let key = key.ok_or(SignatureError::UnknownValidator(validator))?;
        Ok(self.claim(key, signed, SignatureError::NotValidator(validator)))
    }

    fn entry_claim(&self, entry: &Entry) -> Result<Claim<'_>, SignatureError> {
        match entry {
            Entry::Block(block) => {
                let shard = block.message.shard;
                let key = self.producer_keys.get(usize::from(shard));
                let key = key.ok_or(SignatureError::UnknownShard(shard))?;
                Ok(self.claim(key, block, SignatureError::NotProducer(shard)))
            }
            Entry::Report(signed) => self.validator_claim(signed.message.validator, signed),
            Entry::Pass(signed) => self.validator_claim(signed.message.validator, signed),
            Entry::Hello(signed) => self.validator_claim(signed.message.validator, signed),
        }
    }

    pub fn verify_statement<T: Statement>(
        &self,
        validator: ValidatorId,
        signed: &Signed<T>,
    ) -> Result<(), SignatureError> {
        self.validator_claim(validator, signed)?.verify()
    }

    pub fn verify_entry(&self, entry: &Entry) -> Result<(), SignatureError> {
        self.entry_claim(entry)?.verify()
    }

    /// Whether every entry is rightly signed. It agrees with [`Self::verify_entry`] on all inputs
    /// (ZIP 215) at a third of the cost.
    pub fn verify_entries(&self, entries: &[Entry]) -> bool {
        let claims: Result<Vec<_>, _> =
            entries.iter().map(|entry| self.entry_claim(entry)).collect();
        let Ok(claims) = claims else { return false };
        claims.is_empty()
            || VerifyingKey::verify_batch(
                &mut rand::rng(),
                &claims,
                |_, claim| BatchEntry {
                    namespace: claim.namespace,
                    message: &claim.message,
                    public_key: claim.key,
                    signature: &claim.signature,
                },
                &commonware_parallel::Sequential,
            )
    }

    pub fn verify_vote(&self, voter: ValidatorId, message: &[u8], vote: &VoteSignature) -> bool {
        let key = self.voting_keys.get(usize::from(voter));
        key.is_some_and(|key| bls::verify(&vote.0, bls::SIGNING_DOMAIN, message, key))
    }

    /// Whether the signers, however few, signed `message`.
    pub fn verify_aggregate(&self, message: &[u8], certificate: &Certificate) -> bool {
        self.aggregate_key(&certificate.signers).is_some_and(|key| {
            bls::verify(&certificate.signature.0, bls::SIGNING_DOMAIN, message, &key)
        })
    }

    /// Whether a quorum signed `message`.
    pub fn verify_certificate(&self, message: &[u8], certificate: &Certificate) -> bool {
        certificate.signers.count() >= self.rules().quorum()
            && self.verify_aggregate(message, certificate)
    }

    /// Sums whichever is fewer: the signers' keys, or the others' keys to take from the total.
    fn aggregate_key(&self, signers: &Signers) -> Option<min_sig::PublicKey> {
        let keys = |signed| {
            let indexed = self.voting_keys.iter().zip(0..);
            indexed
                .filter(move |&(_, index)| signers.contains(index) == signed)
                .map(|(key, _)| *key)
        };
        if signers.as_bytes().len() > Signers::MAX_BYTES || keys(true).count() != signers.count() {
            return None;
        }
        if signers.count() * 2 <= self.voting_keys.len() {
            return Some(sum(keys(true))?.to_public_key());
        }
        let mut key = self.voting_key_sum;
        if let Some(others) = sum(keys(false)) {
            key.sub_aggregate(&others);
        }
        Some(key.to_public_key())
    }
}
