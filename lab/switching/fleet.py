"""Nodes in the middle of an upgrade, and what their operators may expect of them."""

import time
from dataclasses import dataclass
from pathlib import Path

from checker import formats
from checker.formats import Json
from lab.drills.network import PROMISED_S, demand, verdict_path
from lab.switching.network import Network, good_block

CHOICE_LASTS_S = 30
"""A node's files show its choice this long after the answers that it went by, at most."""
ADVICE = ("install th", "must be upgraded")
FALLEN_SILENT = "takes no part until it is upgraded"
TOO_FEW = ("that a quorum needs are", "cannot reach a quorum", "validators are up and in reach")


@dataclass(frozen=True)
class Prospects:
    """How many of the seats' nodes are up and could run each release."""

    seats: int
    up: int
    old: int
    new: int

    @property
    def quorum(self) -> int:
        return int(formats.quorum({"validators": self.seats}))

    @property
    def can_go_on(self) -> bool:
        return max(self.old, self.new) >= self.quorum

    def excuse_taking_files(self, is_plain: bool) -> bool:
        spare = self.seats - self.quorum
        is_old_lost = self.old <= spare if is_plain else self.up - self.old > spare
        return self.new >= self.quorum or is_old_lost


class Fleet(Network):
    """A block's minute runs only while some release could have a quorum."""

    def __init__(self, old: str, new: str, folder: Path, count: int) -> None:
        folder.mkdir()
        super().__init__(old, new, folder, count)
        self.era, self.longest_s, self.hopeless_at = 0, 0.0, time.monotonic()
        self.is_abandoned = False
        self.served: list[Json] = []
        self.taken: set[int] = set()
        self.last_seen: dict[Prospects, float] = {}

    def up(self) -> list[int]:
        return [seat for seat in range(self.count) if seat in self.processes]

    def prospects(self) -> Prospects:
        up = set(self.up())
        old = [seat for seat in up - self.plain if not self.has_taken_files(seat)]
        prospects = Prospects(self.count, len(up), len(old), len(up & self.upgraded))
        self.last_seen[prospects] = time.monotonic()
        if not prospects.can_go_on:
            self.hopeless_at = time.monotonic()
        return prospects

    def kill(self, validator: int) -> None:
        super().kill(validator)
        self.prospects()

    def inspect(self) -> None:
        """Follows the seats, and checks that no node has ended its way back for nothing."""
        for seat in self.up():
            status = self.ask(seat, "/v1/status")
            if status and status["era"] > self.era:
                self.era, self.count = status["era"], status["rules"]["validators"]
            self.prospects()
            if seat not in self.taken and self.has_taken_files(seat):
                self.taken.add(seat)
                since = time.monotonic() - CHOICE_LASTS_S
                lately = [it for it, at in list(self.last_seen.items()) if at > since]
                is_excused = any(it.excuse_taking_files(seat in self.plain) for it in lately)
                follows = (
                    self.era and len(self.taken) > 1 and any(it.old < it.quorum for it in lately)
                )
                demand(is_excused or follows, f"{seat} took its files: {lately}")

    def decide_in_time(self, number: int) -> None:
        block = good_block(number)
        unsent, began = self.sign(f"shard{block['shard']}", block), time.monotonic()
        while not self.is_abandoned:
            number += 1
            seat = number % self.count
            if unsent and self.ask(seat, "/v1/blocks", unsent):
                unsent = None
            verdict = self.ask(seat, verdict_path(block))
            waited_s = time.monotonic() - max(began, self.hopeless_at)
            self.longest_s = max(self.longest_s, waited_s)
            demand(waited_s <= PROMISED_S, f"{formats.place(block)} is late: {self.prospects()}")
            if verdict:
                self.served.append(verdict | {"proof": None})
                return
            time.sleep(0.5)

    def all_give_advice(self) -> bool:
        statuses = (self.ask(seat, "/v1/status") or {"warnings": []} for seat in self.up())
        texts = [" ".join(it["warnings"]) for it in statuses]
        # The others can then say only that too few are up.
        is_any_silent = any(FALLEN_SILENT in text for text in texts)
        advice = (*ADVICE, FALLEN_SILENT, *TOO_FEW) if is_any_silent else ADVICE
        return all(any(words in text for words in advice) for text in texts)

    def check_verdicts(self) -> None:
        served = sorted(self.served, key=lambda it: it["sequence"])
        is_right = all(it["decision"] == "accept" and not it["slashed"] for it in served)
        demand(is_right, "a good block was rejected, or an honest validator slashed")
        for seat in self.up():
            self.get(seat, "/health")
            self.get(seat, verdict_path(served[-1]))
            held = [each | {"proof": None} for each in self.history(seat)]
            demand(held == served, f"validator {seat} has other verdicts than were served")
