"""The byte layouts of docs/formats.md, and Ed25519 statements."""

import hashlib
import struct
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

Json = Any
Place = tuple[int, int]
"""A shard and a slot."""

LARGE_KEYS = {"units", "time_us", "estimate_us", "lost", "stake", "stakes", "benched_until_us"}
FINDINGS = ("valid", "unfinished", "timeout", "invalid")
OBJECTIONS = ("timeout", "invalid")
ROLES = ("backer", "checker", "escalation")
DECISIONS = ("accept", "reject")
SIDES = ("too-low", "too-high")
ALARMS = (None, "no-quorum", "inconclusive", "unchecked")
REASONS = (None, "refused", "unavailable", "unchecked", "disputed")
RULES = (
    "validators",
    "shards",
    "backers",
    "checkers",
    "slash_factor",
    "back_limit_us",
    "check_limit_us",
    "overrun_us",
    "depth_us",
    "floor_us",
    "window_us",
    "low_penalty_percent",
    "high_penalty_percent",
)
MOST_SEATS = 2000
PIECE_BYTES = 16_384
U64_MAX = 2**64 - 1
GUARD = 1 << 31
"""The mark of a guarded report, in its probe."""


class Malformed(ValueError):
    """A field that does not have its size."""


def raw(text: str, length: int = 32) -> bytes:
    """Fields are joined with no separator, so only their lengths keep bytes from changing field."""
    value = bytes.fromhex(text)
    if len(value) != length:
        raise Malformed(f"a field has {len(value)} bytes, and should have {length}")
    return value


def flag(value: Json) -> bool:
    if not isinstance(value, bool):
        raise Malformed(f"{value!r} is neither true nor false")
    return value


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def quorum(rules: Json) -> int:
    return -(-2 * int(rules["validators"]) // 3)


def factor_thousandths(rules: Json) -> int:
    return round(float(rules["slash_factor"]) * 1000)


def place(block: Json) -> Place:
    return block["shard"], block["slot"]


def protocol(verdict: Json) -> int:
    """The first that had this whole verdict's form. An acceptance has the same in 2 and 3."""
    if verdict.get("reason") or is_orphan(verdict):
        return 3
    return 1 if verdict.get("penalties") is None else 2


def reference(block: Json) -> Json:
    return {key: block[key] for key in ("shard", "slot", "digest")}


def public_keys(identity: Json) -> bytes:
    lengths = {"signing_key": 32, "voting_key": 96, "link_key": 32, "draw_key": 32}
    return b"".join(raw(identity[kind], length) for kind, length in lengths.items())


def rules_bytes(rules: Json) -> bytes:
    whole = rules | {"slash_factor": factor_thousandths(rules)}
    return b"".join(struct.pack(">Q", whole[name]) for name in RULES)


def network_id(genesis: Json) -> bytes:
    pinned = genesis.get("reference_probe_ns")
    unstaked = sha256(
        (b"lattice-pinned-genesis" if pinned else b"lattice-genesis")
        + struct.pack(">HB", genesis["version"], genesis["testnet"])
        + rules_bytes(genesis["rules"])
        + (struct.pack(">I", pinned) if pinned else b"")
        + b"".join(public_keys(validator["identity"]) for validator in genesis["validators"])
        + b"".join(map(raw, genesis["producers"]))
        + genesis["name"].encode()
    )
    stakes = b"".join(struct.pack(">Q", stake) for stake in genesis.get("stakes", []))
    unlinked = sha256(b"lattice-staked-genesis" + unstaked + stakes) if stakes else unstaked
    heads = b"".join(struct.pack(">H", s) + head for s, head in first_heads(genesis).items())
    linked = sha256(b"lattice-linked-genesis" + unlinked + heads) if heads else unlinked
    if "data" not in genesis:
        return linked
    data = {"longest_bytes": 8 << 20, "kept_s": 3600, "bytes_per_s": 4 << 20} | genesis["data"]
    return sha256(b"lattice-data-genesis" + linked + struct.pack(">3I", *data.values()))


def parent_bytes(parent: Json) -> bytes:
    return struct.pack(">I", parent["slot"]) + raw(parent["digest"]) + raw(parent["result"])


def first_heads(genesis: Json) -> dict[int, bytes]:
    """In the order of their shards."""
    heads = genesis.get("heads", {})
    return {int(shard): parent_bytes(heads[shard]) for shard in sorted(heads, key=int)}


def block_bytes(block: Json) -> bytes:
    numbers = struct.pack(">HIQ", *place(block), block["units"])
    parts = b"\x01" + parent_bytes(block["parent"]) if "parent" in block else b""
    for tag, name in ((2, "data"), (3, "code")):
        if name in block:
            parts += struct.pack(">BI", tag, block[name]["length"]) + raw(block[name]["root"])
    return numbers + raw(block["salt"]) + raw(block["result"]) + parts


def block_digest(block: Json) -> str:
    return sha256(block_bytes(block)).hex()


def statement(verdict: Json) -> bytes:
    """Its block's. It is empty before protocol 7."""
    return bytes.fromhex(verdict.get("extension", "")).partition(b"\0")[2]


def parent_of(verdict: Json) -> bytes:
    """The 68 bytes by which its block names a parent, or none."""
    parts = statement(verdict)[78:]
    return parts[1:69] if parts[:1] == b"\x01" else b""


def content_of(content: bytes) -> Json:
    """How a block names its data or its code."""
    pieces = (content[at : at + PIECE_BYTES] for at in range(0, len(content), PIECE_BYTES))
    level = [sha256(b"\0" + piece) for piece in pieces]
    while len(level) > 1:
        pairs = (level[at : at + 2] for at in range(0, len(level), 2))
        level = [sha256(b"\x01" + b"".join(pair)) if pair[1:] else pair[0] for pair in pairs]
    return {"length": len(content), "root": b"".join(level).hex()}


def contents(verdict: Json) -> dict[str, Json]:
    """What its block names as its `data` and its `code`."""
    parts, named = statement(verdict)[78 + (69 if parent_of(verdict) else 0) :], {}
    for tag, length, root in struct.iter_unpack(">BI32s", parts):
        named[{2: "data", 3: "code"}[tag]] = {"length": length, "root": root.hex()}
    return named


def as_parent(verdict: Json) -> bytes:
    """Those by which a child names its block."""
    return struct.pack(">I", verdict["slot"]) + raw(verdict["digest"]) + statement(verdict)[46:78]


def is_orphan(verdict: Json) -> bool:
    return b"orphan" in bytes.fromhex(verdict.get("extension", "")).partition(b"\0")[0].split(b" ")


def reference_bytes(block: Json) -> bytes:
    return struct.pack(">HI", *place(block)) + raw(block["digest"])


def reading_bytes(reading: Json) -> bytes:
    finding = FINDINGS.index(reading["finding"])
    numbers = (reading[key] for key in ("time_us", "ratio_ppm", "probe_ns"))
    return struct.pack(">BQII", finding, *numbers)


def report_bytes(report: Json) -> bytes:
    validator = struct.pack(">H", report["validator"])
    return validator + reference_bytes(report["block"]) + reading_bytes(report["reading"])


def is_guarded(report: Json) -> bool:
    """Of a report in a verdict, or of one that GET /v1/reports lists without its probe."""
    return bool(report["probe_ns"] & GUARD if "probe_ns" in report else report.get("guarded"))


def estimate_us(reading: Json) -> int:
    return min(int(reading["time_us"] * 1_000_000 // reading["ratio_ppm"]), U64_MAX)


def workload_result(units: int, salt: bytes) -> bytes:
    state = int.from_bytes(sha256(b"lattice-workload" + salt)[:8])
    for position in range(units):
        state = (state ^ (state >> 30)) * 0xBF58476D1CE4E5B9 & U64_MAX
        state = (state ^ (state >> 27)) + position & U64_MAX
    return sha256(b"lattice-result" + struct.pack(">QQ", state, units))


def leaf(verdict: Json) -> bytes:
    parts = [
        struct.pack(">BQ", 0, verdict["sequence"]),
        reference_bytes(verdict),
        bytes([DECISIONS.index(verdict["decision"]), ALARMS.index(verdict["alarm"])]),
        bytes([flag(verdict["disputed"]), verdict["disputed_us"] is not None]),
        struct.pack(">QQ", verdict["logged_us"], verdict["disputed_us"] or 0),
        struct.pack(">QI", verdict["closed_us"], len(verdict["slashed"])),
        *(struct.pack(">H", validator) for validator in verdict["slashed"]),
        struct.pack(">I", len(verdict["reports"])),
    ]
    for report in verdict["reports"]:
        parts += [
            struct.pack(">HB", report["validator"], ROLES.index(report["role"])),
            reading_bytes(report),
            struct.pack(">Q", report["estimate_us"]),
            raw(report["signature"], 64),
        ]
    if verdict.get("penalties") is not None:
        parts.append(struct.pack(">I", len(verdict["penalties"])))
        parts += [
            struct.pack(">HBQ", penalty["validator"], SIDES.index(penalty["side"]), penalty["lost"])
            for penalty in verdict["penalties"]
        ]
    reason = REASONS.index(verdict.get("reason"))
    tail = bytes([reason]) + bytes.fromhex(verdict.get("extension", ""))
    if tail != b"\0":
        parts.append(tail if verdict.get("penalties") is not None else b"\xff" * 4 + tail)
    return sha256(b"".join(parts))


def left_size(size: int) -> int:
    return 1 << ((size - 1).bit_length() - 1)


def root_from_path(node: bytes, index: int, size: int, path: list[bytes]) -> bytes | None:
    """None if the path has the wrong length."""
    if size == 1 or not path:
        return node if size == 1 and not path else None
    left = left_size(size)
    if index < left:
        below = root_from_path(node, index, left, path[:-1])
        return below and sha256(b"\x01" + below + path[-1])
    below = root_from_path(node, index - left, size - left, path[:-1])
    return below and sha256(b"\x01" + path[-1] + below)


def header_version(header: Json) -> int:
    return int(header.get("version", 1))


def header_digest(header: Json) -> bytes:
    version = header_version(header)
    return sha256(
        b"lattice-header"
        + (struct.pack(">H", version) if version >= 2 else b"")
        + struct.pack(">QQQ", header["height"], header["view"], header["time_us"])
        + b"".join(raw(header[key]) for key in ("parent", "body", "snapshot"))
        + struct.pack(">Q", header["verdict_count"])
        + raw(header["verdict_root"])
    )


def finalize_vote(network: bytes, finality: Json) -> bytes:
    """`finality` may be a handover, which has a view of its own."""
    header = finality["header"]
    views = struct.pack(">BQQ", 2, finality.get("view", header["view"]), finality["parent_view"])
    version = header_version(header)
    namespace = b"lattice-vote" if version == 1 else b"lattice-ballot" + struct.pack(">H", version)
    return namespace + network + views + header_digest(header)


def signing_key(secret: bytes) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(sha256(b"lattice-signing-key" + secret))


def seeded_key(role: bytes, seed: int, index: int) -> Ed25519PrivateKey:
    """A test network's signing key. `role` is b"v", b"n" for a later key, or b"s" for a shard."""
    return signing_key(b"lattice-test-network:" + role + struct.pack(">QH", seed, index))


def is_report(message: Json) -> bool:
    return "reading" in message


def signed_bytes(network: bytes, message: Json) -> bytes:
    if is_report(message):
        namespace, statement = b"lattice-report", report_bytes(message)
    else:
        namespace, statement = b"lattice-block", block_bytes(message)
    return bytes([len(namespace)]) + namespace + network + statement


def seeded_key_for(seed: int, message: Json, generation: int) -> Ed25519PrivateKey:
    """On a test network, after the seat's key has changed `generation` times."""
    if generation:
        return seeded_key(b"n", (seed + generation) & U64_MAX, message["validator"])
    if is_report(message):
        return seeded_key(b"v", seed, message["validator"])
    return seeded_key(b"s", seed, message["shard"])


def sign_with(key: Ed25519PrivateKey, network: bytes, message: Json) -> Json:
    return {"message": message, "signature": key.sign(signed_bytes(network, message)).hex()}


def sign(network: bytes, seed: int, message: Json, generation: int = 0) -> Json:
    """The request body on a test network."""
    return sign_with(seeded_key_for(seed, message, generation), network, message)


def is_authentic(genesis: Json, network: bytes, signed: Json) -> bool:
    """Whether this is a well-formed block or report, signed by its owner for this network."""
    try:
        message = signed["message"]
        if is_report(message):
            key = genesis["validators"][message["validator"]]["identity"]["signing_key"]
        else:
            key = genesis["producers"][message["shard"]]
        verifier = Ed25519PublicKey.from_public_bytes(bytes.fromhex(key))
        verifier.verify(bytes.fromhex(signed["signature"]), signed_bytes(network, message))
    except (InvalidSignature, LookupError, TypeError, ValueError, struct.error):
        return False
    return True


def with_numbers(fields: dict[str, Json]) -> dict[str, Json]:
    """An `object_hook` for JSON, which gives a number from 2^53 on as a string of digits."""

    def number(value: Json) -> Json:
        if isinstance(value, list):
            return [number(each) for each in value]
        is_large = isinstance(value, str) and value.isdecimal() and int(value) >= 2**53
        return int(value) if is_large else value

    return fields | {key: number(fields[key]) for key in LARGE_KEYS & fields.keys()}
