"""A record, indexed for the checks."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import count, takewhile
from math import inf

from checker import formats, scenario
from checker.eras import Eras, Operator, Tenure, era_of, seats_of
from checker.formats import Json, Place
from checker.record import Event, Exchange, Record

ONE_VERDICT = re.compile(r"/v1/verdicts/(\d+)/(\d+)")
DOWNLOAD = re.compile(r"/v1/blocks/(\d+)/(\d+)/(data|code)")


@dataclass
class Sighting:
    """A verdict as one node gave it: whole, or with only a count of its reports."""

    verdict: Json
    source: Exchange | Event


def asked_place(exchange: Exchange) -> Place | None:
    match = ONE_VERDICT.fullmatch(exchange.path)
    return (int(match[1]), int(match[2])) if match else None


def outline(verdict: Json) -> Json:
    """What every form of a verdict has in common."""
    reports = len(verdict["reports"]) if "reports" in verdict else verdict["report_count"]
    keys = ("sequence", "shard", "slot", "digest", "decision", "slashed", "alarm", "disputed")
    moments = ("logged_us", "disputed_us", "closed_us")
    extras = {key: verdict.get(key) for key in ("reason", "penalties")}
    return {key: verdict[key] for key in keys + moments} | extras | {"report_count": reports}


class History:
    def __init__(self, record: Record, declared: list[scenario.Fault]) -> None:
        self.record = record
        self.declared = declared
        """The faults from outside the scenario."""
        self.genesis = record.setup.genesis
        self.rules = self.genesis["rules"]
        """The first. A block's own are `eras.rules_of` its verdict."""
        self.network = formats.network_id(self.genesis)
        self.faults = scenario.faults(record.setup)
        self.exchanges = sorted(record.exchanges, key=lambda exchange: exchange.received)
        self.last_answered = max((e.sent for e in self.exchanges if e.status == 200), default=0.0)
        self.statuses = self.answered("/v1/status")
        self.sightings = sorted(self._sightings(), key=lambda seen: seen.source.received)
        self.stake_proofs = self.answered("/v1/stakes")
        self.handovers = sorted(self._handovers(), key=lambda shown: shown[1].received)
        """Each with where it was shown."""
        self._first_handovers = {era_of(h["view"]): (h, at) for h, at in reversed(self.handovers)}
        known = takewhile(self._first_handovers.__contains__, count())
        self.eras = Eras(self.genesis, [self._first_handovers[era][0] for era in known])
        self.seatings: scenario.Seatings = [(-inf, seats_of(self.genesis))]
        for era, committee in enumerate(self.eras.committees[1:]):
            self.seatings.append((self._first_handovers[era][1].received, seats_of(committee)))
        self.first_seen: dict[Place, Sighting] = {}
        self.verdicts: dict[Place, Json] = {}
        """The first whole verdict seen on each block."""
        for seen in self.sightings:
            self.first_seen.setdefault(formats.place(seen.verdict), seen)
            if "reports" in seen.verdict:
                self.verdicts.setdefault(formats.place(seen.verdict), seen.verdict)
        pages = self.answered(r"/v1/reports\?.*")
        self.counted: list[Json] = [each for page in pages for each in page.answer["reports"]]
        self.readings: list[Json] = [
            each for page in pages for each in page.answer.get("readings", [])
        ]
        """Votes, which are listed from protocol 5 on. A plain report stands for one too."""
        self.blocks: list[Exchange] = []
        self.reports: list[Exchange] = []
        self.forgeries: list[Exchange] = []
        self.outdated: list[Exchange] = []
        """Reports by a key that was known to have been replaced."""
        for post in self.exchanges:
            if post.body is None:
                continue
            if not self.is_authentic(post.body):
                self.forgeries.append(post)
            elif formats.is_report(post.body["message"]):
                (self.outdated if self._is_outdated(post) else self.reports).append(post)
            else:
                self.blocks.append(post)

    def answered(self, path_pattern: str) -> list[Exchange]:
        pattern = re.compile(path_pattern)
        return [e for e in self.exchanges if e.status == 200 and pattern.fullmatch(e.path)]

    def known_blocks(self) -> dict[Place, Json]:
        """The scenario's blocks and the checker's own, in the form of blocks.jsonl."""
        known = {formats.place(block): block for block in self.record.end.blocks}
        for post in sorted(self.blocks, key=lambda post: post.sent):
            own = {"truth": "good", "work_ms": 0.0, "submitted_s": post.sent}
            known.setdefault(formats.place(post.body["message"]), own)
        return known

    def voter(self, reading: Json) -> tuple[int, int]:
        """Its seat and `Tenure.votes_from`. A retired key's votes are cast anew by the next."""
        begun = self.eras.begun_by(reading["height"] - 1, reading["validator"])
        return reading["validator"], max((tenure.votes_from for tenure in begun), default=0)

    def disputes(self) -> list[Json]:
        return [verdict for verdict in self.verdicts.values() if verdict["disputed"]]

    def is_authentic(self, signed: Json) -> bool:
        """By the keys of any era."""
        return any(self._is_signed_in(era, signed) for era in range(len(self.eras.committees)))

    def signer(self, verdict: Json, report: Json) -> Tenure | None:
        """Of the keys that held the seat while the block was open."""
        message = {"validator": report["validator"], "block": verdict, "reading": report}
        signed = {"message": message, "signature": report["signature"]}
        tenures = self.eras.tenures_during(verdict, report["validator"])
        return next((tenure for tenure in tenures if self._is_signed_in(tenure.era, signed)), None)

    def operator(self, verdict: Json, validator: int) -> Operator:
        """Who answers for the seat's report. Only a whole verdict says that added seats judged."""
        verdict = self.verdicts.get(formats.place(verdict), verdict)
        reports = verdict.get("reports", [])
        signers = (self.signer(verdict, r) for r in reports if r["validator"] == validator)
        tenures = [*filter(None, signers), *self.eras.tenures_during(verdict, validator)]
        return validator, tenures[0].operator if tenures else 0

    def _is_signed_in(self, era: int, signed: Json) -> bool:
        return formats.is_authentic(self.eras.committees[era], self.network, signed)

    def _is_outdated(self, post: Exchange) -> bool:
        shown = (self._first_handovers[era][1] for era in range(len(self.eras.handovers)))
        known = max((era for era, at in enumerate(shown, 1) if at.received < post.sent), default=0)
        eras = range(known, len(self.eras.committees))
        return not any(self._is_signed_in(era, post.body) for era in eras)

    def _handovers(self) -> Iterator[tuple[Json, Exchange | Event]]:
        pages = [*self.answered(r"/v1/handovers\?.*"), *self.stake_proofs]
        holders: list[tuple[Json, Exchange | Event]] = [(page.answer, page) for page in pages]
        holders += [(seen.verdict.get("proof", {}), seen.source) for seen in self.sightings]
        for holder, source in holders:
            yield from ((handover, source) for handover in holder.get("handovers", []))

    def _sightings(self) -> Iterator[Sighting]:
        for exchange in self.answered(ONE_VERDICT.pattern):
            yield Sighting(exchange.answer, exchange)
        for exchange in self.answered(r"/v1/verdicts\?.*"):
            yield from (Sighting(verdict, exchange) for verdict in exchange.answer["verdicts"])
        for event in self.record.events:
            if event.data and event.data["type"] == "verdict":
                yield Sighting(event.data, event)
