"""BLS certificates, Merkle paths and the signatures of counted reports."""

import json

from py_arkworks_bls12381 import GT, G1Point, G2Point

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import History, asked_place
from checker.formats import Json
from checker.record import Exchange

VOTE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def is_bls_signed(key: G2Point, message: bytes, tag: bytes, signature: str) -> bool:
    try:
        point = G1Point.from_compressed_bytes(bytes.fromhex(signature))
    except ValueError:
        return False
    hashed = G1Point.hash_to_curve(message, tag)
    return key != G2Point.identity() and GT.pairing_check([point, -hashed], [G2Point(), key])


def voting_keys(genesis: Json) -> list[G2Point]:
    keys = (validator["identity"]["voting_key"] for validator in genesis["validators"])
    return [G2Point.from_compressed_bytes(bytes.fromhex(key)) for key in keys]


def certificate_flaw(finality: Json, network: bytes, keys: list[G2Point], q: int) -> str | None:
    certificate = finality["certificate"]
    bits = int.from_bytes(bytes.fromhex(certificate["signers"]), "little")
    if bits >> len(keys):
        return "names a signer who is not a validator"
    if bits.bit_count() < q:
        return f"has {bits.bit_count()} signers, not {q}"
    total = sum((key for v, key in enumerate(keys) if bits >> v & 1), G2Point.identity())
    vote = formats.finalize_vote(network, finality)
    return None if is_bls_signed(total, vote, VOTE_TAG, certificate["signature"]) else "is forged"


def is_under_root(verdict: Json) -> bool:
    header = verdict["proof"]["finality"]["header"]
    index, size = verdict["sequence"], header["verdict_count"]
    path = [bytes.fromhex(node) for node in verdict["proof"]["path"]]
    root = bytes.fromhex(header["verdict_root"])
    return index < size and formats.root_from_path(formats.leaf(verdict), index, size, path) == root


def check(history: History, findings: Findings) -> None:
    keys = voting_keys(history.genesis)
    _check_genesis(history, keys, findings)
    checked = set()
    for seen in history.sightings:
        verdict, source = seen.verdict, seen.source
        if "proof" not in verdict:
            if isinstance(source, Exchange) and (
                asked_place(source) or "proofs=true" in source.path
            ):
                findings.expect("merkle-path", False, f"{source}: a verdict has no proof")
            continue
        findings.expect(
            "merkle-path", is_under_root(verdict), f"{source}: verdict {verdict['sequence']}"
        )
        finality = verdict["proof"]["finality"]
        if (text := json.dumps(finality)) not in checked:
            checked.add(text)
            flaw = certificate_flaw(finality, history.network, keys, history.quorum)
            findings.expect("certificate", flaw is None, f"{source}: the certificate {flaw}")
    for verdict in history.disputes():
        for report in verdict["reports"]:
            message = {"validator": report["validator"], "block": verdict, "reading": report}
            findings.expect(
                "report-signature",
                history.is_authentic({"message": message, "signature": report["signature"]})
                and report["estimate_us"] == formats.estimate_us(report),
                f"validator {report['validator']} on {formats.place(verdict)}",
            )


def _check_genesis(history: History, keys: list[G2Point], findings: Findings) -> None:
    identities = [validator["identity"] for validator in history.genesis["validators"]]
    for kind in ("signing_key", "voting_key"):
        count = len({identity[kind] for identity in identities})
        findings.expect(
            "genesis", count == history.rules["validators"], f"{count} distinct {kind}s"
        )
    for validator, (identity, key) in enumerate(zip(identities, keys, strict=True)):
        findings.expect(
            "genesis",
            is_bls_signed(
                key, formats.public_keys(identity), POSSESSION_TAG, identity["possession"]
            ),
            f"validator {validator} has no proof of possession",
        )
    for network in {status.answer["network"] for status in history.statuses}:
        findings.expect("genesis", network == history.network.hex(), f"a node is in {network}")
