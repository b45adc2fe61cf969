"""BLS certificates, handovers, stakes, Merkle paths and the signatures of counted reports."""

import json
import struct
from collections.abc import Callable
from functools import wraps
from typing import ParamSpec

from py_arkworks_bls12381 import GT, G1Point, G2Point

from checker import eras, formats
from checker.checks.findings import Findings
from checker.checks.history import History, asked_place
from checker.formats import Json
from checker.record import Event, Exchange

VOTE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
Arguments = ParamSpec("Arguments")


def or_malformed(find_flaw: Callable[Arguments, str | None]) -> Callable[Arguments, str | None]:
    """Makes a field of the wrong size a flaw like any other."""

    @wraps(find_flaw)
    def guarded(*args: Arguments.args, **kwargs: Arguments.kwargs) -> str | None:
        try:
            return find_flaw(*args, **kwargs)
        except formats.Malformed as error:
            return f"is malformed: {error}"

    return guarded


def is_bls_signed(key: G2Point, message: bytes, tag: bytes, signature: str) -> bool:
    try:
        point = G1Point.from_compressed_bytes(bytes.fromhex(signature))
    except ValueError:
        return False
    hashed = G1Point.hash_to_curve(message, tag)
    return key != G2Point.identity() and GT.pairing_check([point, -hashed], [G2Point(), key])


def voting_keys(committee: Json) -> dict[int, G2Point]:
    """By seat."""
    members = committee["validators"]
    keys = {seat: members[seat]["identity"]["voting_key"] for seat in eras.seats_of(committee)}
    return {seat: G2Point.from_compressed_bytes(bytes.fromhex(key)) for seat, key in keys.items()}


@or_malformed
def certificate_flaw(
    finality: Json, network: bytes, keys: dict[int, G2Point], q: int
) -> str | None:
    certificate = finality["certificate"]
    bits = int.from_bytes(bytes.fromhex(certificate["signers"]), "little")
    if bits & ~sum(1 << seat for seat in keys):
        return "names a signer who is not a validator"
    if bits.bit_count() < q:
        return f"has {bits.bit_count()} signers, not {q}"
    total = sum((key for v, key in keys.items() if bits >> v & 1), G2Point.identity())
    vote = formats.finalize_vote(network, finality)
    return None if is_bls_signed(total, vote, VOTE_TAG, certificate["signature"]) else "is forged"


def is_under_root(verdict: Json) -> bool:
    header = verdict["proof"]["finality"]["header"]
    index, size = verdict["sequence"], header["verdict_count"]
    try:
        path = [formats.raw(node) for node in verdict["proof"]["path"]]
        root, leaf = formats.raw(header["verdict_root"]), formats.leaf(verdict)
    except formats.Malformed:
        return False
    return index < size and formats.root_from_path(leaf, index, size, path) == root


def proves_possession(identity: Json) -> bool:
    key = G2Point.from_compressed_bytes(bytes.fromhex(identity["voting_key"]))
    return is_bls_signed(key, formats.public_keys(identity), POSSESSION_TAG, identity["possession"])


class Lineage:
    """Checks what each era's quorum signed."""

    def __init__(self, known: eras.Eras) -> None:
        self._eras = known
        self._network = formats.network_id(known.committees[0])
        self._keys = [voting_keys(committee) for committee in known.committees]

    def finality_flaw(self, finality: Json, era: int) -> str | None:
        header = finality["header"]
        views = header["view"], finality.get("view", header["view"])
        if era >= len(self._keys) or any(eras.era_of(view) != era for view in views):
            return f"is not of era {era}, to which the handovers lead"
        if any(
            header["height"] > end["header"]["height"] for end in self._eras.handovers[era:][:1]
        ):
            return f"is later than the end of era {era}"
        quorum = formats.quorum(self._eras.committees[era]["rules"])
        return certificate_flaw(finality, self._network, self._keys[era], quorum)

    @or_malformed
    def handover_flaw(self, handover: Json) -> str | None:
        era, header, changes = (
            eras.era_of(handover["view"]),
            handover["header"],
            handover["changes"],
        )
        stakes, digest = formats.raw(handover["stakes"]), eras.changes_digest(changes)
        if not changes or header["snapshot"] != eras.snapshot(
            header["height"], stakes, digest, handover["state"]
        ):
            return "has other changes than its header commits to"
        if any(header != first["header"] for first in self._eras.handovers[era:][:1]):
            return f"is a second end of era {era}"
        members = (m for past in self._eras.committees[: era + 1] for m in past["validators"])
        used = {member["identity"]["signing_key"] for member in members if member}
        for _, validator, identity in eras.new_identities(handover):
            if identity["signing_key"] in used or not proves_possession(identity):
                return f"gives {validator} a key that is used, or has no proof of possession"
        return self.finality_flaw(handover, era) or self._pace_flaw(handover, era)

    def _pace_flaw(self, handover: Json, era: int) -> str | None:
        """As seats come or go, those who stay must be a quorum of both sets."""
        before = self._eras.committees[era]
        after = eras.applied(before, handover)
        gone = {seat for kind, seat, _ in eras.seat_changes(handover) if kind != "keys"}
        staying = len(eras.seats_of(before) - gone)
        needed = max(formats.quorum(committee["rules"]) for committee in (before, after))
        is_resized = eras.seats_of(before) != eras.seats_of(after)
        return f"keeps {staying} seats, not {needed}" if is_resized and staying < needed else None

    @or_malformed
    def stakes_flaw(self, proof: Json) -> str | None:
        stakes = formats.sha256(b"".join(struct.pack(">Q", stake) for stake in proof["stakes"]))
        changes = formats.raw(proof["changes"])
        committed = proof["finality"]["header"]["snapshot"]
        if committed != eras.snapshot(proof["height"], stakes, changes, proof["state"]):
            return "has other stakes than its header commits to"
        return self.finality_flaw(proof["finality"], len(proof.get("handovers", [])))


def _check_changes(history: History, lineage: Lineage, findings: Findings) -> None:
    distinct: dict[str, tuple[Json, Exchange | Event]] = {}
    for handover, source in history.handovers:
        distinct.setdefault(json.dumps(handover), (handover, source))
    for handover, source in distinct.values():
        flaw = lineage.handover_flaw(handover)
        findings.expect("handover", flaw is None, f"{source}: a handover {flaw}")
    for read in history.stake_proofs:
        flaw = lineage.stakes_flaw(read.answer)
        findings.expect("stake-proof", flaw is None, f"{read}: the proof {flaw}")


def check(history: History, findings: Findings) -> None:
    lineage = Lineage(history.eras)
    _check_genesis(history, findings)
    _check_changes(history, lineage, findings)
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
        ends = [eras.era_of(end["view"]) for end in verdict["proof"].get("handovers", [])]
        if (text := json.dumps([finality, ends])) not in checked:
            checked.add(text)
            has_gap = ends != list(range(len(ends)))
            flaw = "lacks a handover" if has_gap else lineage.finality_flaw(finality, len(ends))
            findings.expect("certificate", flaw is None, f"{source}: the certificate {flaw}")
    for verdict in history.disputes():
        for report in verdict["reports"]:
            findings.expect(
                "report-signature",
                history.signer(verdict, report)
                and report["estimate_us"] == formats.estimate_us(report),
                f"validator {report['validator']} on {formats.place(verdict)}",
            )


def _check_genesis(history: History, findings: Findings) -> None:
    identities = [validator["identity"] for validator in history.genesis["validators"]]
    for kind in ("signing_key", "voting_key"):
        count = len({identity[kind] for identity in identities})
        findings.expect(
            "genesis", count == history.rules["validators"], f"{count} distinct {kind}s"
        )
    for validator, identity in enumerate(identities):
        flaw = f"validator {validator} has no proof of possession"
        findings.expect("genesis", proves_possession(identity), flaw)
    for network in {status.answer["network"] for status in history.statuses}:
        findings.expect("genesis", network == history.network.hex(), f"a node is in {network}")
