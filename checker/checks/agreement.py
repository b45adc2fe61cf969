"""Verdicts are the same everywhere, and stay."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import History, asked_place, outline
from checker.record import Exchange


class Shown:
    """How many verdicts had been shown to exist by each moment."""

    def __init__(self) -> None:
        self._moments: list[float] = []
        self._counts = [0]

    def add(self, moment: float, count: int) -> None:
        """Moments must come in order."""
        self._moments.append(moment)
        self._counts.append(max(self._counts[-1], count))

    def before(self, moment: float) -> int:
        return self._counts[bisect_left(self._moments, moment)]


def check(history: History, findings: Findings) -> None:
    _check_sameness(history, findings)
    _check_permanence(history, findings)


def _sameness(name: str, findings: Findings) -> Callable[[str, object, object], None]:
    firsts: dict[str, tuple[object, object]] = {}

    def expect_same(subject: str, value: object, source: object) -> None:
        first, origin = firsts.setdefault(subject, (value, source))
        findings.expect(name, value == first, f"{subject} differs between {origin} and {source}")

    return expect_same


def _check_sameness(history: History, findings: Findings) -> None:
    same_verdict = _sameness("same-verdict", findings)
    same_height = _sameness("same-height", findings)
    for seen in history.sightings:
        verdict, source = seen.verdict, seen.source
        block = formats.place(verdict)
        same_verdict(f"the verdict on {block}", outline(verdict), source)
        same_verdict(f"the block of verdict {verdict['sequence']}", block, source)
        if "reports" in verdict:
            evidence = verdict["reports"], verdict.get("penalties")
            same_verdict(f"the evidence on {block}", evidence, source)
        if "proof" in verdict:
            header = verdict["proof"]["finality"]["header"]
            state = header["time_us"], header["verdict_count"]
            same_height(f"header {header['height']}", header, source)
            same_height(f"the state at height {header['height']}", state, source)
    for status in history.statuses:
        if status.answer["ready"]:
            state = status.answer["time_us"], status.answer["verdict_count"]
            same_height(f"the state at height {status.answer['height']}", state, status)


def _claimed_count(exchange: Exchange) -> int | None:
    """How many verdicts the node said that it has."""
    if exchange.status == 200 and exchange.path == "/v1/status" and exchange.answer["ready"]:
        return int(exchange.answer["verdict_count"])
    if exchange.status == 200 and exchange.path.startswith("/v1/verdicts?"):
        return int(exchange.answer["total"])
    return None


def _check_permanence(history: History, findings: Findings) -> None:
    showings = [(seen.source, seen.verdict["sequence"] + 1) for seen in history.sightings]
    showings += [(e, count) for e in history.exchanges if (count := _claimed_count(e))]
    by_anyone = Shown()
    by_node: defaultdict[int, Shown] = defaultdict(Shown)
    for source, count in sorted(showings, key=lambda showing: showing[0].received):
        by_anyone.add(source.received, count)
        by_node[source.node].add(source.received, count)

    for exchange in history.exchanges:
        shown = by_node[exchange.node].before(exchange.sent)
        seen = history.first_seen.get(block) if (block := asked_place(exchange)) else None
        if seen and seen.verdict["sequence"] < shown and exchange.status in (200, 404):
            findings.expect(
                "never-lost",
                exchange.status == 200,
                f"{exchange}: 404 for verdict {seen.verdict['sequence']} after showing {shown}",
            )
        if (count := _claimed_count(exchange)) is None:
            continue
        findings.expect("never-lost", count >= shown, f"{exchange}: {count} after showing {shown}")
        if exchange.path == "/v1/status":
            earliest_start = exchange.sent - exchange.answer["process"]["uptime_ms"] / 1000
            if owed := by_anyone.before(earliest_start):
                findings.expect(
                    "rejoined", count >= owed, f"{exchange}: ready with {count} of {owed} verdicts"
                )
