//! The votes and certificates in a journal of release 0.1.0, whose consensus engine
//! (`commonware-consensus` 2026.10.0) kept files of its own inside the journal's records.

use bytes::Bytes;
use lattice_ordering::{Ballot, CertifiedBallot, SigningRecord};
use lattice_protocol::{BlsSignature, Certificate, Digest, HexBytes, Signers, VoteKind};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Each page of an engine's file ends in 12 bytes of lengths and checksums.
const PAGE: usize = 256;
const PAGE_PAYLOAD: usize = 244;
const RELEASED_TERM_VIEWS: u64 = 8;
const NOTARIZATION_TAG: u8 = 1;
const FINALIZATION_TAG: u8 = 6;

#[derive(Debug, Serialize, Deserialize)]
pub struct ReleasedCertificate {
    kind: VoteKind,
    view: u64,
    parent_view: u64,
    header: Digest,
    certificate: Certificate,
}

impl From<ReleasedCertificate> for CertifiedBallot {
    fn from(released: ReleasedCertificate) -> Self {
        let ReleasedCertificate { kind, view, parent_view, header, certificate } = released;
        Self { ballot: Ballot { protocol: 1, kind, view, parent_view, header }, certificate }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EngineWrite {
    file: Vec<u8>,
    change: Change,
}

#[derive(Debug, Serialize, Deserialize)]
enum Change {
    Write { offset: usize, bytes: Bytes },
    Resize(usize),
    Remove,
}

#[derive(Default)]
pub struct EngineFiles(BTreeMap<Vec<u8>, Vec<u8>>);

impl EngineFiles {
    pub fn apply(&mut self, EngineWrite { file: name, change }: EngineWrite) {
        let file = self.0.entry(name.clone()).or_default();
        match change {
            Change::Write { offset, bytes } => {
                let end = offset + bytes.len();
                file.resize(file.len().max(end), 0);
                file[offset..end].copy_from_slice(&bytes);
            }
            Change::Resize(size) => file.resize(size, 0),
            Change::Remove => _ = self.0.remove(&name),
        }
    }

    /// A record that keeps the promises of the engine's votes, if it cast any. Its nullify votes
    /// forbade finalize votes for the rest of a term, so all terms that it was in are closed.
    pub fn signing_record(&self) -> SigningRecord {
        let mut record = SigningRecord::default();
        for file in self.0.values() {
            let payloads = file.chunks_exact(PAGE).flat_map(|page| &page[..PAGE_PAYLOAD]);
            let payloads: Vec<u8> = payloads.copied().collect();
            let mut rest = &payloads[..];
            // The last page is padded with zeros, which read as an empty item.
            while let Ok((item, after)) = postcard::take_from_bytes::<&[u8]>(rest)
                && let Some((view, certified)) = read_item(item)
            {
                record.raise(view.next_multiple_of(RELEASED_TERM_VIEWS) + 1, certified.as_ref());
                rest = after;
            }
        }
        record
    }
}

/// The view of a vote or a certificate, and the certificate itself if it is a batch's. The
/// engine's numbers are varints, as postcard's are.
fn read_item(item: &[u8]) -> Option<(u64, Option<CertifiedBallot>)> {
    let ((tag, _epoch, view), rest) = postcard::take_from_bytes::<(u8, u64, u64)>(item).ok()?;
    let kind = match tag {
        NOTARIZATION_TAG => VoteKind::Notarize,
        FINALIZATION_TAG => VoteKind::Finalize,
        _ => return Some((view, None)),
    };
    let ((parent_view, header, signers), signature) =
        postcard::take_from_bytes::<(u64, [u8; 32], Signers)>(rest).ok()?;
    let signature: BlsSignature = HexBytes(signature.try_into().ok()?);
    let (header, certificate) = (HexBytes(header), Certificate { signers, signature });
    Some((view, Some(ReleasedCertificate { kind, view, parent_view, header, certificate }.into())))
}
