"""Each stream began at the network's beginning and was resumed on node after node."""

from collections import defaultdict

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.checks.rule import ALARMS_KEPT
from checker.formats import Json, Place
from checker.record import Event

LONGEST_LAG_S = 60.0


def check(history: History, findings: Findings) -> None:
    streams: defaultdict[int, list[Event]] = defaultdict(list)
    for event in history.record.events:
        streams[event.stream].append(event)
    old = history.last_answered - LONGEST_LAG_S
    owed = sum(seen.source.received < old for seen in history.first_seen.values())
    for number, events in streams.items():
        stream = Stream(history)
        for event in events:
            if event.data is not None:
                flaw = stream.take(event.data)
                findings.expect("events", flaw is None, f"{event}: {flaw}")
        stalled = f"stream {number} stalled at verdict {stream.next_sequence} of {owed}"
        findings.expect("events", stream.next_sequence >= owed, stalled)
        _check_general_alarms(history, findings, number, stream.general_alarms)


def _name(alarm: Json) -> tuple[int, str, int | None]:
    return alarm["at_us"], alarm["kind"], alarm.get("shard")


def _check_general_alarms(
    history: History, findings: Findings, number: int, alarms: list[Json]
) -> None:
    """No verdict vouches for an alarm without a block, so the nodes' lists must."""
    streamed = set(map(_name, alarms))
    latest_us = max((alarm["at_us"] for alarm in alarms), default=0)
    lists = history.answered("/v1/alarms")
    # A stream may miss an alarm that has left the list.
    are_all_kept = all(len(exchange.answer["alarms"]) < ALARMS_KEPT for exchange in lists)
    skipped, made_up = set(), set()
    for exchange in lists:
        listed = {_name(alarm) for alarm in exchange.answer["alarms"] if not alarm["block"]}
        is_old = exchange.received < history.last_answered - LONGEST_LAG_S
        if are_all_kept:
            skipped |= {name for name in listed - streamed if is_old or name[0] < latest_us}
        if times_us := [alarm["at_us"] for alarm in exchange.answer["alarms"]]:
            since_us = -1 if len(times_us) < ALARMS_KEPT else times_us[0]
            made_up |= {name for name in streamed - listed if since_us < name[0] <= times_us[-1]}
    findings.expect("events", not skipped, f"stream {number} skipped the alarms {skipped}")
    findings.expect("events", not made_up, f"stream {number} has alarms in no list: {made_up}")


class Stream:
    def __init__(self, history: History) -> None:
        self._history = history
        self.next_sequence = 0
        self._disputes: set[Place] = set()
        self._alarm_due: Json = None
        self.general_alarms: list[Json] = []

    def take(self, data: Json) -> str | None:
        """What is wrong with this event coming next."""
        due, self._alarm_due = self._alarm_due, None
        take = {"dispute": self._dispute, "verdict": self._verdict, "alarm": self._alarm}
        if due is None:
            return take[data["type"]](data)
        if data["type"] != "alarm":
            take[data["type"]](data)
        return None if due.items() <= data.items() else f"{due} was due"

    def _dispute(self, dispute: Json) -> str | None:
        block = formats.place(dispute)
        if block in self._disputes:
            return f"the dispute on {block} is repeated"
        self._disputes.add(block)
        seen = self._history.first_seen.get(block)
        if seen and any(seen.verdict[key] != dispute[key] for key in ("digest", "disputed_us")):
            return f"the dispute on {block} is not the one in its verdict"
        return None

    def _verdict(self, verdict: Json) -> str | None:
        expected, self.next_sequence = self.next_sequence, verdict["sequence"] + 1
        if verdict["alarm"]:
            self._alarm_due = {"kind": verdict["alarm"], "block": formats.reference(verdict)}
        if verdict["sequence"] != expected:
            return f"verdict {verdict['sequence']} came in place of {expected}"
        if verdict["disputed"] and formats.place(verdict) not in self._disputes:
            return f"the dispute on {formats.place(verdict)} was skipped"
        return None

    def _alarm(self, alarm: Json) -> str | None:
        if alarm["block"] or alarm in self.general_alarms:
            return "the alarm is repeated, or does not follow its verdict"
        self.general_alarms.append(alarm)
        return None
