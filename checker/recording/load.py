"""Blocks and lies for a network of real nodes, which has no scenario to make them."""

import math
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from checker import formats, scenario
from checker.checks.lies import MADE_UP_MARK_US
from checker.formats import Json
from checker.recording import lengths
from checker.recording.client import Client
from checker.recording.senders import BLOCKS, REPORTS, Senders

# Each is invalid or overlong by turns.
BAD_EVERY = 10
WORK_LOG_SD = 0.5
# The checker allows 0.8, which leaves room for the error of a probe.
GOOD_SHARE_OF_BACK_LIMIT = 0.7
OVERLONG_MULTIPLE_OF_OVERRUN = 2.5
HOT_WEIGHT = 3
# The blocks a second that one lane runs with 900 validators and 40 shards.
USUAL_LANE_RATE = 0.244
LAST_BLOCK_BEFORE_END_S = 10.0
SETTLED = (200, 409, 422)
# An objection must beat the liar's own honest node, so its block takes at least this long.
OBJECTED_WORK_S = 0.3
LIE_PERIOD_S = 0.02
LONGEST_LIE_S = 4.0
# A block that is sent so many heights before an era's end is still open then.
LAST_HEIGHTS = 8
SNAPSHOT_HEIGHTS = 64


@dataclass
class Traffic:
    duration_s: float
    period_s: float | None
    """Between blocks. None for the usual load on each lane."""
    liars: list[int]
    work_s: float = 0.3
    hot_shards: int = 0
    back_every: int = 0
    """The backers of one bad block in so many lie for it."""
    disputes_handovers: bool = False
    added_seats: int = 0
    """Beyond the genesis file's. Each has a URL too."""

    def period_under(self, rules: Json) -> float:
        runs = rules["backers"] + rules["checkers"]
        return self.period_s or runs / rules["validators"] / USUAL_LANE_RATE

    def scenario(self, rules: Json) -> Json:
        """Each liar has a turn of its own, so that no more than one ever excuses a rejection."""
        turn_s = (self.duration_s - LAST_BLOCK_BEFORE_END_S) / max(len(self.liars), 1)
        events = [
            {
                "kind": "false-timeouts",
                "at": _duration(turn * turn_s),
                "until": _duration((turn + 1) * turn_s),
                "group": str(liar),
            }
            for turn, liar in enumerate(self.liars)
        ]
        # No other producer sends blocks, so every shard is the checker's.
        traffic = {"idle_shards": rules["shards"]}
        duration = _duration(self.duration_s)
        return {"seed": 0, "duration": duration, "traffic": traffic, "events": events}

    def groups(self) -> dict[str, list[int]]:
        return {str(liar): [liar] for liar in self.liars}


class Load:
    def __init__(self, client: Client, senders: Senders, traffic: Traffic, probe_ns: int) -> None:
        """`probe_ns` is the reference machine's."""
        self._client = client
        self._senders = senders
        self._traffic = traffic
        self._probe_ns = probe_ns
        self._rules = client.setup.genesis["rules"]
        self._longest_good_s = GOOD_SHARE_OF_BACK_LIMIT * self._rules["back_limit_us"] / 1e6
        self._shards = list(range(self._rules["shards"]))
        self._most_liars = self._rules["validators"] - formats.quorum(self._rules)
        self.blocks: list[Json] = []
        """In the form of a run's blocks.jsonl."""

    def produce(self) -> None:
        """A thread for each block, so that an outage does not slow the producers down."""
        threads = []
        for number, _ in enumerate(self._client.every(self._traffic.period_under(self._rules)), 1):
            if self._client.now() > self._traffic.duration_s - LAST_BLOCK_BEFORE_END_S:
                break
            turn, rest = divmod(number, BAD_EVERY)
            truth = "good" if rest else ("slow", "invalid")[turn % 2]
            every = self._traffic.back_every
            is_backed = truth != "good" and every > 0 and turn % every == 0
            threads.append(threading.Thread(target=self._produce_one, args=[truth, is_backed]))
            threads[-1].start()
        for thread in threads:
            thread.join()

    def follow_motions(self) -> None:
        """Sends blocks to the shards that stay open, and lies within the smallest set's third."""
        client = self._client
        with ThreadPoolExecutor() as pool:
            for _ in client.every(0.25):
                if not (page := client.get(client.pick(), "/v1/motions")):
                    continue
                rules, motions = page["coming_rules"], page["motions"]
                changes = [it for motion in motions for it in motion["motion"]["changes"]]
                changing = (it.get("add-shard") or it.get("retire-shard") for it in changes)
                closed = {it["shard"] for it in changing if it}.union(page["retired_shards"])
                self._shards = sorted(set(range(rules["shards"])) - closed) or self._shards
                spare = rules["validators"] - formats.quorum(rules)
                self._most_liars = min(self._most_liars, spare)
                is_ending = page["height"] + LAST_HEIGHTS >= last_height(page)
                is_producing = client.now() <= self._traffic.duration_s - LAST_BLOCK_BEFORE_END_S
                if self._traffic.disputes_handovers and is_ending and is_producing:
                    pool.submit(self._produce_one, "invalid", is_backed=True)

    def object_falsely(self) -> None:
        """A block may be accepted before the objection is in, so each liar may need several."""
        client = self._client
        for turn in scenario.faults(client.setup):
            [liar] = turn.members
            client.stopping.wait(turn.start - client.now())
            for _ in client.every(0.1):
                if client.now() + 0.1 > turn.end:
                    break
                block, sending = self._submit("good", min(OBJECTED_WORK_S, self._longest_good_s))
                counted = self._lie(liar, block, "timeout", self._rules["check_limit_us"])
                sending.join()
                if counted:
                    break

    def _produce_one(self, truth: str, is_backed: bool) -> None:
        if truth == "slow":
            work_s = OVERLONG_MULTIPLE_OF_OVERRUN * self._rules["overrun_us"] / 1e6
        elif is_backed:
            work_s = self._longest_good_s
        else:
            drawn_s = random.lognormvariate(math.log(self._traffic.work_s), WORK_LOG_SD)
            work_s = min(drawn_s, self._longest_good_s)
        block, sending = self._submit(truth, work_s)
        if is_backed:
            self._back_falsely(block)
        sending.join()

    def _back_falsely(self, block: Json) -> None:
        """Vouches for those whom the backing awaits: fixed liars would hardly ever be drawn."""
        client = self._client
        claim_us = self._rules["back_limit_us"] * 3 // 4 // 1000 * 1000 + MADE_UP_MARK_US
        most = self._most_liars
        liars: list[int] = []
        with ThreadPoolExecutor(max(most, 1)) as pool:
            for _ in client.every(LIE_PERIOD_S):
                account = client.get(client.pick(), f"{BLOCKS}/{block['shard']}/{block['slot']}")
                if account is None:
                    continue
                if account["step"] != "backing" or len(liars) >= most:
                    return
                for validator in account["awaits"]:
                    if validator not in liars and len(liars) < most:
                        liars.append(validator)
                        pool.submit(self._lie, validator, block, "valid", claim_us)

    def _submit(self, truth: str, most_s: float) -> tuple[Json, threading.Thread]:
        """A new block's reference, and the thread that sends it until it is in the log."""
        shards = self._shards
        weights = [HOT_WEIGHT if shard < self._traffic.hot_shards else 1 for shard in shards]
        [shard] = random.choices(shards, weights)
        work, work_s = lengths.longest_within(most_s, self._probe_ns)
        block = work | {"shard": shard, "slot": self._senders.next_slot(shard)}
        if truth == "invalid":
            block["result"] = random.randbytes(32).hex()
        reference = formats.reference(block | {"digest": formats.block_digest(block)})
        facts = {"truth": truth, "work_ms": work_s * 1000, "submitted_s": self._client.now()}
        self.blocks.append(reference | facts)
        sending = threading.Thread(target=self._send, args=[block])
        sending.start()
        return reference, sending

    def _send(self, block: Json) -> None:
        client = self._client
        while True:
            post = client.request(client.pick(), BLOCKS, self._senders.sign(block))
            if post.status in SETTLED or client.stopping.wait(float(post.retry_after or 0.5)):
                return

    def _lie(self, liar: int, block: Json, finding: str, time_us: int) -> bool:
        """Whether the report was counted."""
        reading = {
            "finding": finding,
            "time_us": time_us,
            "ratio_ppm": 1_000_000,
            "probe_ns": self._probe_ns,
        }
        body = self._senders.sign({"validator": liar, "block": block, "reading": reading})
        deadline = self._client.now() + LONGEST_LIE_S
        for _ in self._client.every(LIE_PERIOD_S):
            exchange = self._client.request(self._client.pick(), REPORTS, body)
            if exchange.status == 200:
                return bool(exchange.answer["status"] == "counted")
            if self._client.now() > deadline:
                break
        return False


def last_height(motions: Json) -> float:
    """The height with which this page of motions expects the era to end, or infinity."""
    heights = (it.get("height") or it.get("vacates_after") for it in motions["motions"])
    # A vacating that has missed its height waits for the next at which an era can end.
    soonest = math.ceil(motions["height"] / SNAPSHOT_HEIGHTS) * SNAPSHOT_HEIGHTS
    return float(max(soonest, min(filter(None, heights), default=math.inf)))


def _duration(seconds: float) -> Json:
    return {"secs": int(seconds), "nanos": int(seconds % 1 * 1e9)}
