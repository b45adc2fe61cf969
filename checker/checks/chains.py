"""A linked shard's accepted blocks are one chain, and no orphan could have been next in it."""

from collections.abc import Iterator
from itertools import pairwise

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.formats import Json, Place


def new_heads(history: History) -> Iterator[tuple[int, int, bytes]]:
    """Those that handovers set: the first sequence that each holds for, its shard, and the head."""
    for handover in history.eras.handovers:
        for change in handover["changes"]:
            extension = bytes.fromhex(change.get("extension", ""))
            if extension.startswith(b"head"):
                shard = int.from_bytes(extension[4:6])
                yield handover["header"]["verdict_count"], shard, extension[6:]


def parent_place(history: History, place: Place) -> Place | None:
    """Going by its verdict. Without one, it is taken to be the block before it in its shard."""
    if verdict := history.verdicts.get(place):
        parent = formats.parent_of(verdict)
        return (place[0], int.from_bytes(parent[:4])) if parent else None
    if place[0] not in formats.first_heads(history.genesis):
        return None
    known = (it for it in history.known_blocks() if it[0] == place[0] and it < place)
    return max(known, default=None)


def check(history: History, findings: Findings) -> None:
    verdicts = sorted(history.verdicts.values(), key=lambda verdict: verdict["sequence"])
    heads, changes = formats.first_heads(history.genesis), list(new_heads(history))
    reset = {shard for _, shard, _ in changes}
    accepted = {formats.as_parent(it): it for it in verdicts if it["decision"] == "accept"}
    unknown: set[int] = set()  # A verdict that was not seen may have moved these shards' heads.
    for last, verdict in pairwise([{"sequence": -1}, *verdicts]):
        sequence, shard = verdict["sequence"], verdict["shard"]
        while changes and changes[0][0] <= sequence:
            _, changed, head = changes.pop(0)
            heads[changed] = head
            unknown.discard(changed)
        if sequence != last["sequence"] + 1:
            unknown = {linked for linked, head in heads.items() if head}
        parent = formats.parent_of(verdict)
        is_next = parent == heads.get(shard, b"")
        if formats.is_orphan(verdict):
            becomes_head = accepted.get(parent, verdict)["sequence"] > sequence
            is_wrong = (is_next and shard not in unknown) or (becomes_head and shard not in reset)
            _expect(findings, not is_wrong, verdict, "is an orphan, though it could be next")
            cause = verdict["alarm"] or verdict.get("reason")
            is_bare = verdict["decision"] == "reject" and not cause
            _expect(findings, is_bare, verdict, "is an orphan, with another decision or cause")
        elif verdict["decision"] == "accept":
            fits = is_next or (bool(parent) and shard in unknown)
            _expect(findings, fits, verdict, "is accepted, and does not name the head")
            if parent:
                heads[shard] = formats.as_parent(verdict)
                unknown.discard(shard)


def _expect(findings: Findings, holds: bool, verdict: Json, flaw: str) -> None:
    findings.expect("one-chain", holds, f"{formats.place(verdict)} {flaw}")
