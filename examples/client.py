"""Submits a block to a Lattice node and verifies its verdict, following docs/formats.md.

    pip install cryptography py-arkworks-bls12381
    python examples/client.py --genesis genesis.json --key shard0.key --shard 0 --slot 2

The genesis file is trusted: check it once with `lattice verify` or `lattice node`. So is the
file `--era`, in which the client notes how far it has followed the validators' changes of keys.
"""

import argparse
import dataclasses
import functools
import hashlib
import json
import operator
import struct
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

Json = dict[str, Any]
raw = bytes.fromhex

VOTE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
FINALIZE = 2
ERA_VIEWS = 10_000_000_000
# Asks for a proof without handovers, of which an old network has too many for one answer.
BARE = f"known_handovers={2**32 - 1}"
CHANGES = ["keys", "address", "seat", "producer", "rules"]
KEY_USES = ["signing", "voting", "link", "draw"]
FINDINGS = ["valid", "unfinished", "timeout", "invalid"]
ROLES = ["backer", "checker", "escalation"]
DECISIONS = ["accept", "reject"]
ALARMS = [None, "no-quorum", "inconclusive", "unchecked"]
REASONS = [None, "refused", "unavailable", "unchecked", "disputed"]
SIDES = ["too-low", "too-high"]
RULES = (
    "validators shards backers checkers slash_factor back_limit_us check_limit_us overrun_us "
    "depth_us floor_us window_us low_penalty_percent high_penalty_percent"
)


class ProofError(Exception):
    """The node served something that the genesis file does not vouch for."""


@dataclasses.dataclass
class Era:
    """Whose signatures count, as far as the handovers have been followed."""

    network: str
    number: int
    voting_keys: list[str]


def sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def pack(layout: str, *numbers: int) -> bytes:
    return struct.pack(">" + layout, *numbers)


def rules_bytes(rules: Json) -> bytes:
    whole = rules | {"slash_factor": round(rules["slash_factor"] * 1000)}
    return pack("13Q", *(whole[name] for name in RULES.split()))


def keys_bytes(identity: Json) -> bytes:
    return b"".join(raw(identity[f"{use}_key"]) for use in KEY_USES)


def network_id(genesis: Json) -> bytes:
    pinned = genesis.get("reference_probe_ns")
    return sha256(
        b"lattice-pinned-genesis" if pinned else b"lattice-genesis",
        pack("H?", genesis["version"], genesis["testnet"]),
        rules_bytes(genesis["rules"]),
        pack("I", pinned) if pinned else b"",
        *(keys_bytes(member["identity"]) for member in genesis["validators"]),
        *map(raw, genesis["producers"]),
        genesis["name"].encode(),
    )


def execute(units: int, salt: bytes) -> bytes:
    state = int.from_bytes(sha256(b"lattice-workload", salt)[:8], "big")
    for position in range(units):
        state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        state = ((state ^ state >> 27) + position) % 2**64
    return sha256(b"lattice-result", pack("QQ", state, units))


def block_statement(block: Json) -> bytes:
    numbers = pack("HIQ", block["shard"], block["slot"], block["units"])
    return numbers + raw(block["salt"] + block["result"])


def sign_block(secret: bytes, network: bytes, block: Json) -> Json:
    key = Ed25519PrivateKey.from_private_bytes(sha256(b"lattice-signing-key", secret))
    namespace = b"lattice-block"
    signature = key.sign(bytes([len(namespace)]) + namespace + network + block_statement(block))
    return {"message": block, "signature": signature.hex()}


def report_bytes(report: Json) -> bytes:
    codes = ROLES.index(report["role"]), FINDINGS.index(report["finding"])
    numbers = (report[key] for key in ("time_us", "ratio_ppm", "probe_ns", "estimate_us"))
    return pack("HBBQIIQ", report["validator"], *codes, *numbers) + raw(report["signature"])


def tail_bytes(verdict: Json) -> bytes:
    """What protocols after the first have added, and whatever later ones will."""
    later = pack("B", REASONS.index(verdict.get("reason"))) + raw(verdict.get("extension", ""))
    later = b"" if later == b"\0" else later
    if "penalties" not in verdict:
        return later and b"\xff" * 4 + later
    fields = [(p["validator"], SIDES.index(p["side"]), p["lost"]) for p in verdict["penalties"]]
    return pack("I", len(fields)) + b"".join(pack("HBQ", *penalty) for penalty in fields) + later


def leaf(verdict: Json) -> bytes:
    slashed, reports, disputed_us = verdict["slashed"], verdict["reports"], verdict["disputed_us"]
    return sha256(
        pack("BQHI", 0, verdict["sequence"], verdict["shard"], verdict["slot"]),
        raw(verdict["digest"]),
        pack("BB", DECISIONS.index(verdict["decision"]), ALARMS.index(verdict["alarm"])),
        pack("??", verdict["disputed"], disputed_us is not None),
        pack("QQQ", verdict["logged_us"], disputed_us or 0, verdict["closed_us"]),
        pack(f"I{len(slashed)}HI", len(slashed), *slashed, len(reports)),
        *map(report_bytes, reports),
        tail_bytes(verdict),
    )


def root(own: bytes, index: int, size: int, path: list[bytes]) -> bytes:
    if not 0 <= index < size or (size == 1) != (not path):
        raise ProofError("the path does not fit the tree")
    if size == 1:
        return own
    left = 1 << (size - 1).bit_length() - 1
    if index < left:
        return sha256(b"\1", root(own, index, left, path[:-1]), path[-1])
    return sha256(b"\1", path[-1], root(own, index - left, size - left, path[:-1]))


def finalize_vote(network: bytes, finality: Json) -> bytes:
    header = finality["header"]
    version = header.get("version", 1)
    digest = sha256(
        b"lattice-header",
        b"" if version == 1 else pack("H", version),
        pack("QQQ", header["height"], header["view"], header["time_us"]),
        raw(header["parent"] + header["body"] + header["snapshot"]),
        pack("Q", header["verdict_count"]),
        raw(header["verdict_root"]),
    )
    views = pack("BQQ", FINALIZE, finality.get("view", header["view"]), finality["parent_view"])
    namespace = b"lattice-vote" if version == 1 else b"lattice-ballot" + pack("H", version)
    return namespace + network + views + digest


def change_bytes(change: Json) -> bytes:
    [(kind, body)] = change.items()
    encoded = pack("BH", CHANGES.index(kind), body.get("validator", body.get("shard", 0)))
    if kind in ("keys", "seat"):
        encoded += keys_bytes(body["identity"]) + raw(body["identity"]["possession"])
    if kind in ("address", "seat"):
        encoded += pack("I", len(body["address"].encode())) + body["address"].encode()
    if kind == "producer":
        encoded += raw(body["key"])
    return encoded + rules_bytes(body) if kind == "rules" else encoded


def first_era(genesis: Json) -> Era:
    keys = [member["identity"]["voting_key"] for member in genesis["validators"]]
    return Era(network_id(genesis).hex(), 0, keys)


def hand_over(era: Era, handover: Json) -> None:
    """Makes `era` the next one."""
    check_certificate(era, handover)
    header, digest = handover["header"], bytes(32)
    for change in reversed(handover["changes"]):
        digest = sha256(b"lattice-change", change_bytes(change), digest)
    parts = pack("Q", header["height"]), raw(handover["stakes"]), digest, raw(handover["state"])
    if not handover["changes"] or sha256(b"lattice-snapshot", *parts) != raw(header["snapshot"]):
        raise ProofError("a handover's changes are not those that its header commits to")
    for change in handover["changes"]:
        if new := change.get("keys", change.get("seat")):
            era.voting_keys[new["validator"]] = new["identity"]["voting_key"]
    era.number += 1


def verify(genesis: Json, verdict: Json, era: Era | None = None) -> None:
    """Raises ProofError unless a quorum of this network has made the verdict final. The proof's
    handovers begin at `era`, or else at the genesis."""
    finality, path = verdict["proof"]["finality"], list(map(raw, verdict["proof"]["path"]))
    header = finality["header"]
    reached = root(leaf(verdict), verdict["sequence"], header["verdict_count"], path)
    if reached != raw(header["verdict_root"]):
        raise ProofError("the verdict is not in the tree")

    era = era or first_era(genesis)
    for handover in verdict["proof"].get("handovers", []):
        hand_over(era, handover)
    check_certificate(era, finality)


@functools.lru_cache(maxsize=4096)
def voting_point(key: str) -> G2Point:
    """The genesis file or a quorum has vouched for the key."""
    return G2Point.from_compressed_bytes_unchecked(raw(key))


def check_certificate(era: Era, finality: Json) -> None:
    header, certificate, keys = finality["header"], finality["certificate"], era.voting_keys
    views = header["view"], finality.get("view", header["view"])
    if any(view // ERA_VIEWS != era.number for view in views):
        raise ProofError("the handovers do not lead to the header's era")
    signers = int.from_bytes(raw(certificate["signers"]), "little")
    if signers >> len(keys) or 3 * signers.bit_count() < 2 * len(keys):
        raise ProofError("the signers are not a quorum")
    try:
        signature = G1Point.from_compressed_bytes(raw(certificate["signature"]))
    except ValueError as error:
        raise ProofError("the certificate's signature is not a point of the group") from error

    points = (voting_point(key) for at, key in enumerate(keys) if signers >> at & 1)
    message = G1Point.hash_to_curve(finalize_vote(raw(era.network), finality), VOTE_TAG)
    key = functools.reduce(operator.add, points)
    if not GT.pairing_check([message, -signature], [key, G2Point()]):
        raise ProofError("the certificate's signature is wrong")


def request(url: str, body: Json | None = None) -> Json | None:
    """Returns None if the node says to ask again later."""
    data = None if body is None else json.dumps(body).encode()
    try:
        prepared = urllib.request.Request(url, data, {"Content-Type": "application/json"})
        with urllib.request.urlopen(prepared, timeout=15) as response:
            answer: Json = json.load(response)
            return answer
    except urllib.error.HTTPError as error:
        refusal = json.load(error)
        if refusal["code"] in ("not-final", "catching-up", "damaged", "busy", "rate-limited"):
            return None
        sys.exit(f"the node refused: {refusal['error']}")


def await_verdict(node: str, signed: Json) -> Json:
    block, is_logged = signed["message"], False
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        if not is_logged:
            receipt = request(f"{node}/v1/blocks", signed)
            is_logged = receipt is not None and receipt["status"] != "pending"
        if verdict := request(f"{node}/v1/verdicts/{block['shard']}/{block['slot']}?{BARE}"):
            return verdict
        time.sleep(0.5)
    sys.exit("no final verdict yet; it is safe to submit the block again")


def follow(node: str, genesis: Json, file: Path, goal: int) -> Era:
    """Checks the handovers up to era `goal`, but for those that `file` shows as checked."""
    era = first_era(genesis)
    if file.exists():
        noted = Era(**json.loads(file.read_bytes()))
        era = noted if noted.network == era.network and noted.number <= goal else era
    deadline = time.monotonic() + 90
    while era.number < goal:
        page = request(f"{node}/v1/handovers?from={era.number}")
        if not page or not page["handovers"]:
            if time.monotonic() > deadline:
                sys.exit(f"the node does not give handover {era.number}")
            time.sleep(0.5)
            continue
        for handover in page["handovers"][: goal - era.number]:
            hand_over(era, handover)
        unfinished = file.with_name(f"{file.name}.new")
        unfinished.write_text(json.dumps(dataclasses.asdict(era)))
        unfinished.replace(file)
        deadline = time.monotonic() + 90
        print(f"checked {era.number} of {goal} handovers", file=sys.stderr)
    return era


def main() -> None:
    parser = argparse.ArgumentParser(description="Submit a block and verify its verdict.")
    parser.add_argument("--node", default="http://127.0.0.1:7700")
    parser.add_argument("--genesis", type=Path, default="genesis.json")
    parser.add_argument("--key", type=Path, required=True, help="the producer's secret key file")
    parser.add_argument("--era", type=Path, default="era.json", help="spares checking twice")
    parser.add_argument("--shard", type=int, default=0)
    parser.add_argument("--slot", type=int, required=True)
    args = parser.parse_args()
    genesis = json.loads(args.genesis.read_bytes())
    secret = raw(json.loads(args.key.read_bytes())["secret"])

    units, salt = 100_000, sha256(b"example", pack("I", args.slot))
    block = {"shard": args.shard, "slot": args.slot, "units": units, "salt": salt.hex()}
    block["result"] = execute(units, salt).hex()
    verdict = await_verdict(args.node, sign_block(secret, network_id(genesis), block))
    goal = verdict["proof"]["finality"]["header"]["view"] // ERA_VIEWS
    verify(genesis, verdict, follow(args.node, genesis, args.era, goal))
    if raw(verdict["digest"]) != sha256(block_statement(block)):
        raise ProofError("the verdict is on another block")
    print(f"shard {args.shard}, slot {args.slot}: {verdict['decision']}, and the proof holds")


if __name__ == "__main__":
    main()
