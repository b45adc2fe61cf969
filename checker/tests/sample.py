"""A small, correct record of four validators, made with keys that the tests can sign with."""

from copy import deepcopy

from py_arkworks_bls12381 import G1Point, G2Point, Scalar

from checker import eras, formats
from checker.checks.proofs import POSSESSION_TAG, VOTE_TAG
from checker.eras import FULL_STAKE
from checker.formats import Json
from checker.record import End, Event, Exchange, Record, Setup

SEED = 1
RULES = dict(
    zip(
        formats.RULES,
        (4, 1, 1, 1, 2.0, 10**6, 12 * 10**6, 3 * 10**6, 2_500_000, 10**5, 35 * 10**6, 100, 10),
        strict=True,
    )
)
VOTING_SECRETS = ((11, 13, 17, 19, 29, 31, 37), (23, 13, 17, 19))
"""By era. The slashed validator 0 is replaced, and tests may add seats from 4 on."""
HANDOVER_US = 40_000_000
CLAIMS_US = [600_900, 700_000, 800_000, 900_000]
VOUCH_US = 600_777
PENALTY = {"validator": 0, "side": "too-low", "lost": FULL_STAKE}


def bls_signature(secret: int, message: bytes, tag: bytes) -> str:
    return (G1Point.hash_to_curve(message, tag) * Scalar(secret)).to_compressed_bytes().hex()


def signing_key(role: bytes, index: int, seed: int = SEED) -> str:
    return formats.seeded_key(role, seed, index).public_key().public_bytes_raw().hex()


def identity(validator: int, era: int = 0) -> Json:
    secret = VOTING_SECRETS[era][validator]
    keys = {
        "signing_key": signing_key(b"n" if era else b"v", validator, SEED + era),
        "voting_key": (G2Point() * Scalar(secret)).to_compressed_bytes().hex(),
        "link_key": "01" * 32,
        "draw_key": "02" * 32,
    }
    return keys | {"possession": bls_signature(secret, formats.public_keys(keys), POSSESSION_TAG)}


GENESIS: Json = {
    "version": 1,
    "name": "test-1",
    "testnet": True,
    "rules": RULES,
    "validators": [{"identity": identity(validator)} for validator in range(4)],
    "producers": [signing_key(b"s", 0)],
}
NETWORK = formats.network_id(GENESIS)


def block(slot: int, salt: str = "00") -> Json:
    message = {"shard": 0, "slot": slot, "units": 1, "salt": salt * 32, "result": "00" * 32}
    return formats.sign(NETWORK, SEED, message)


def reference(signed_block: Json) -> Json:
    message = signed_block["message"]
    return formats.reference(message | {"digest": formats.block_digest(message)})


def report(
    validator: int, finding: str, time_us: int = 300_000, slot: int = 1, guarded: bool = False
) -> Json:
    probe_ns = 1 | formats.GUARD * guarded
    reading = {"finding": finding, "time_us": time_us, "ratio_ppm": 10**6, "probe_ns": probe_ns}
    message = {"validator": validator, "block": reference(block(slot)), "reading": reading}
    return formats.sign(NETWORK, SEED, message)


def evidence(role: str, signed: Json) -> Json:
    reading = signed["message"]["reading"]
    return reading | {
        "validator": signed["message"]["validator"],
        "role": role,
        "estimate_us": reading["time_us"],
        "signature": signed["signature"],
    }


def verdicts() -> list[Json]:
    """An undisputed block, a lying backer, a dispute without a quorum, and one after an outage.

    The first is from before the network's upgrade from protocol 1.
    """
    old: Json = {"decision": "accept", "slashed": [], "alarm": None, "reports": []}
    old |= {"disputed": False, "logged_us": 1, "disputed_us": None, "closed_us": 3}
    plain = old | {"penalties": []}
    rejected = plain | {"decision": "reject", "disputed": True, "disputed_us": 2}
    rejected |= {"reason": "disputed"}
    reports = [
        evidence("backer", report(0, "valid", VOUCH_US)),
        evidence("checker", report(1, "invalid", guarded=True)),
        evidence("escalation", report(2, "invalid")),
        evidence("escalation", report(3, "invalid")),
    ]
    punished = rejected | {"slashed": [0], "penalties": [PENALTY], "reports": reports}
    expired = rejected | {"alarm": "no-quorum", "closed_us": 35_000_002}
    bodies = [old | {"closed_us": 2}, punished, expired, plain]
    return [body | reference(block(slot)) | {"sequence": slot} for slot, body in enumerate(bodies)]


def tree(leaves: list[bytes], index: int) -> tuple[bytes, list[str]]:
    """The root, and the path to one leaf."""
    if len(leaves) == 1:
        return leaves[0], []
    size = formats.left_size(len(leaves))
    left, left_path = tree(leaves[:size], index)
    right, right_path = tree(leaves[size:], index - size)
    path = [*left_path, right.hex()] if index < size else [*right_path, left.hex()]
    return formats.sha256(b"\x01" + left + right), path


def finalized(header: Json, signers: tuple[int, ...] = (0, 1, 3), era: int = 0) -> Json:
    finality: Json = {"header": header, "parent_view": 0}
    secret = sum(VOTING_SECRETS[era][signer] for signer in signers)
    finality["certificate"] = {
        "signers": f"{sum(1 << signer for signer in signers):02x}",
        "signature": bls_signature(secret, formats.finalize_vote(NETWORK, finality), VOTE_TAG),
    }
    return finality


def proved(all_verdicts: list[Json], index: int, signers: tuple[int, ...] = (0, 1, 3)) -> Json:
    """A verdict with its proof. The header's height is the number of verdicts."""
    root, path = tree([formats.leaf(verdict) for verdict in all_verdicts], index)
    count = len(all_verdicts)
    header: Json = dict.fromkeys(("height", "view", "time_us", "verdict_count"), count)
    header |= dict.fromkeys(("parent", "body", "snapshot", "verdict_root"), root.hex())
    if formats.protocol(all_verdicts[-1]) > 1:
        header["version"] = 3
    finality = finalized(header, signers)
    return deepcopy(all_verdicts[index]) | {"proof": {"path": path, "finality": finality}}


def change_of_era(final: list[Json], changes: list[Json] | None = None) -> dict[str, Exchange]:
    """Seat 0 changes hands at height 64, and the rules with it."""
    seat = {"validator": 0, "identity": identity(0, era=1), "address": "new:1"}
    changes = changes or [{"seat": seat}, {"rules": RULES | {"slash_factor": 1000.0}}]
    stakes = formats.sha256(FULL_STAKE.to_bytes(8) * 4)
    digest, verdict = eras.changes_digest(changes), proved(final, 1)
    last = verdict["proof"]["finality"]["header"] | {"height": 64, "time_us": HANDOVER_US}
    last["snapshot"] = eras.snapshot(64, stakes, digest, "00" * 32)
    handover = finalized(last) | {"view": last["view"], "changes": changes}
    handover |= {"stakes": stakes.hex(), "state": "00" * 32}
    first = finalized(last | {"height": 65, "view": eras.ERA_VIEWS + 1}, era=1)
    verdict["proof"] |= {"finality": first, "handovers": [handover]}
    proof = {"height": 64, "stakes": [FULL_STAKE] * 4, "changes": digest.hex(), "state": "00" * 32}
    proof |= deepcopy({"finality": first, "handovers": [handover]})
    fresh = [{"validator": 0, "slashes": 0, "stake": FULL_STAKE}]
    later = status(3, 108, 4, uptime_s=200)
    later.answer |= {"height": 66}
    return {
        "later read": get(3, 107, "/v1/verdicts/0/1", verdict),
        "stake proof": get(3, 107, "/v1/stakes", proof),
        "later status": later,
        "later stakes": get(3, 108, "/v1/validators", {"height": 66, "validators": fresh}),
        "replaced key": post(108, report(0, "valid", slot=3), 403),
    }


def get(node: int, at: float, path: str, answer: Json, status: int | None = 200) -> Exchange:
    return Exchange(node, path, None, at, at + 0.1, status, answer)


def status(node: int, at: float, count: int, uptime_s: float) -> Exchange:
    answer: Json = dict.fromkeys(("height", "time_us", "verdict_count"), count)
    answer |= {"ready": True, "network": NETWORK.hex(), "process": {"uptime_ms": uptime_s * 1000}}
    return get(node, at, "/v1/status", answer)


def post(at: float, body: Json, told: str | int) -> Exchange:
    """`told` is a receipt's word or an error's status."""
    about_report = formats.is_report(body["message"])
    path = "/v1/reports" if about_report else "/v1/blocks"
    if isinstance(told, int):
        return Exchange(0, path, body, at, at + 0.5, told, {})
    answer = {
        "status": "repeat" if told == "conflicting" else told,
        "conflicting": told == "conflicting",
        "block": body["message"]["block"] if about_report else reference(body),
    }
    return Exchange(0, path, body, at, at + 0.5, 202 if told == "pending" else 200, answer)


def exchanges(final: list[Json]) -> dict[str, Exchange]:
    stakes = [{"validator": v, "slashes": 0, "stake": FULL_STAKE} for v in range(4)]
    for entry in stakes:
        if entry["validator"] in final[1]["slashed"]:
            entry |= {"slashes": 1, "stake": 0}
    page = {"verdicts": [proved(final[:3], index) for index in range(3)], "total": 3}
    counted = [
        {"height": 1 + validator, "shard": 0, "slot": 0}
        | evidence("checker", report(validator, "valid", slot=0))
        for validator in range(2)
    ]
    alarm = {"kind": "no-quorum", "block": formats.reference(final[2]), "at_us": 35_000_002}
    return {
        "block": post(1, block(0), "counted"),
        "rival block": post(1, block(0, "ff"), 409),
        "forged block": post(2, block(9) | {"signature": "00" * 64}, 403),
        "report": post(5, report(3, "invalid"), "counted"),
        "rival report": post(5, report(3, "invalid", 310_000), "conflicting"),
        "report again": post(6, report(3, "invalid"), "repeat"),
        "backer again": post(6, report(0, "invalid"), "conflicting"),
        "feed": get(0, 7, "/v1/reports?after=0", {"reports": counted, "next": 3, "complete": True}),
        "page": get(0, 10, "/v1/verdicts?from=0&proofs=true", page),
        "alarms": get(0, 11, "/v1/alarms", {"alarms": [alarm]}),
        "read": get(1, 11, "/v1/verdicts/0/1", proved(final[:3], 1)),
        "status": status(1, 12, 3, uptime_s=20),
        "stakes": get(1, 12, "/v1/validators", {"height": 3, "validators": stakes}),
        "no data": get(1, 13, "/v1/blocks/0/0/data", {}, 404),
        "offences": get(1, 13, "/v1/validators/3", {"offences": []}),
        "block in outage": post(25, block(3), "pending"),
        "block after outage": post(101, block(3), "counted"),
        "restarted": status(2, 102, 3, uptime_s=2),
        "last read": get(2, 105, "/v1/verdicts/0/3", proved(final, 3)),
        "recovered": status(2, 162, 4, uptime_s=62),
        "read again": get(1, 106, "/v1/verdicts/0/1", proved(final, 1)),
    }


def events(final: list[Json]) -> list[Event]:
    stream: list[Json] = []
    for verdict in final[:3]:
        about = formats.reference(verdict)
        if verdict["disputed"]:
            stream.append(about | {"type": "dispute", "disputed_us": verdict["disputed_us"]})
        brief = {key: value for key, value in verdict.items() if key != "reports"}
        stream.append(brief | {"type": "verdict", "report_count": len(verdict["reports"])})
        if verdict["alarm"]:
            stream.append({"type": "alarm", "kind": verdict["alarm"], "block": about})
    return [Event(0, 0, 9, str(number), data) for number, data in enumerate(stream)]


class Sample:
    """Validators 2 and 3 are down from 20 s to 100 s. Change any part before `record()`."""

    def __init__(self, final: list[Json] | None = None) -> None:
        self.final = final or verdicts()
        self.exchanges = exchanges(self.final) | change_of_era(self.final)
        self.events = events(self.final)
        crash = {
            "at": {"secs": 20, "nanos": 0},
            "until": {"secs": 100, "nanos": 0},
            "group": "down",
            "kind": {"crash": {"disk": "kept"}},
        }
        apis = [f"http://127.0.0.1:{port}" for port in range(1, 5)]
        self.setup = Setup(deepcopy(GENESIS), {"events": [crash]}, {"down": [2, 3]}, apis)
        self.blocks: list[Json] = [
            {"shard": 0, "slot": 1, "truth": "invalid", "work_ms": 300.0, "submitted_s": 2}
        ]
        self.claims: list[Json] = [{"shard": 0, "slot": 1, "claims_us": CLAIMS_US}]

    def record(self) -> Record:
        return Record(
            self.setup, End(110, self.blocks, self.claims), [*self.exchanges.values()], self.events
        )
