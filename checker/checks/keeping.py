"""P8: any node gives the bytes that an accepted block names, for as long as they are kept."""

from checker import formats, scenario
from checker.checks.findings import Findings
from checker.checks.history import DOWNLOAD, History
from checker.checks.timing import DEADLINE_S
from checker.formats import Json
from checker.record import Exchange

DEFAULT_KEPT_S = 3600


def _is_promised(history: History, block: Json, read: Exchange) -> bool:
    """The log's time passes no faster than ours, and the block was accepted after it was sent."""
    kept_s = history.genesis.get("data", {}).get("kept_s", DEFAULT_KEPT_S)
    changes = (change for handover in history.eras.handovers for change in handover["changes"])
    has_changed = any(it.get("extension", "").startswith(b"data".hex()) for it in changes)
    return not has_changed and bool(read.received < block["submitted_s"] + kept_s)


def _must_succeed(history: History, block: Json, read: Exchange) -> bool:
    """After a calm minute, unless over a third may have dropped the bytes since they came."""
    faults = [it for it in history.faults + history.declared if it.start < read.received]
    if any(it.end > read.sent - DEADLINE_S for it in faults if it.members):
        return False
    since = (it for it in faults if it.end > block["submitted_s"])
    losers = {
        seat for it in since if it.kind == "crash" or it.is_dishonest() for seat in it.members
    }
    seats = scenario.seated_at(history.seatings, read.sent)
    return scenario.is_quorum(set(seats - losers), seats)


def check(history: History, findings: Findings) -> None:
    reads = [(it, match) for it in history.exchanges if (match := DOWNLOAD.fullmatch(it.path))]
    last_served = {read.path: read.sent for read, _ in reads if read.status == 200}
    blocks = history.known_blocks()
    for read, match in reads:
        place = int(match[1]), int(match[2])
        verdict, block = history.verdicts.get(place), blocks.get(place)
        if not verdict or not block or read.status is None:
            continue
        named = formats.contents(verdict).get(match[3])
        if read.status == 200:
            findings.expect("kept-bytes", read.answer == named, f"{read} got other bytes")
            continue
        is_final = history.first_seen[place].source.received < read.sent
        is_owed = named and verdict["decision"] == "accept" and is_final
        # A 503 denies nothing, so only one that no node makes up for shows a loss.
        is_denied = read.status != 503 or (
            last_served.get(read.path, 0) < read.sent and _must_succeed(history, block, read)
        )
        is_lost = is_owed and is_denied and _is_promised(history, block, read)
        findings.expect("kept-bytes", not is_lost, f"{read} got {read.status}")
