"""P5 for blocks whose data cannot be had."""

import unittest

from checker.checks.suite import check_record
from checker.formats import Json
from checker.record import Event
from checker.tests.sample import Sample, verdicts

# The sample has a quorum until 20 s, and from 100 s until its last answer at 162 s.
UNDECIDED: Json = {"shard": 0, "slot": 7, "truth": "invalid", "work_ms": 1.0, "submitted_s": 1}


def add_event(sample: Sample, kind: Json, span: tuple[int, int], **groups: list[int]) -> int:
    events = sample.setup.scenario["events"]
    at, until = ({"secs": moment, "nanos": 0} for moment in span)
    names = {key: f"{key} {len(events)}" for key in groups}
    sample.setup.groups |= {names[key]: members for key, members in groups.items()}
    events.append({"at": at, "until": until, "kind": kind, "group": None} | names)
    return len(events) - 1


def withhold(sample: Sample, holders: list[int], **groups: list[int]) -> int:
    kind = {"invalid-blocks": {"per_minute": 1}}
    return add_event(sample, kind, (0, 10), data_for=holders, **groups)


def broken(sample: Sample) -> list[str]:
    return check_record(sample.record(), []).broken()


class Lateness(unittest.TestCase):
    def test_a_block_may_wait_only_if_no_quorum_can_get_its_data(self) -> None:
        for holders, found in (([0], []), ([0, 1], []), ([0, 1, 2], ["deadline"])):
            sample = Sample()
            sample.blocks.append(UNDECIDED | {"spoiled_by": withhold(sample, holders)})
            self.assertEqual(broken(sample), found)

    def test_another_blocks_missing_data_excuses_nothing(self) -> None:
        sample = Sample()
        withhold(sample, [0])
        sample.blocks.append(UNDECIDED)
        self.assertEqual(broken(sample), ["deadline"])

    def test_a_dead_store_excuses_only_its_own_time(self) -> None:
        for until, found in ((125, []), (115, ["deadline"])):
            sample = Sample()
            add_event(sample, "no-data", (100, until), group=[0, 1, 2, 3])
            sample.blocks.append(UNDECIDED)
            self.assertEqual(broken(sample), found)

    def test_withheld_bytes_excuse_only_their_own_blocks_until_anyone_has_them(self) -> None:
        cases = [
            ((0, 125), {}, []),
            ((0, 101), {}, ["deadline"]),
            ((2, 125), {}, ["deadline"]),
            ((0, 125), {"group": [0]}, ["deadline"]),
        ]
        for span, groups, found in cases:
            sample = Sample()
            add_event(sample, "withhold-data", span, **groups)
            sample.blocks.append(UNDECIDED)
            self.assertEqual(broken(sample), found, (span, groups))

    def test_an_open_dispute_must_end_without_the_data(self) -> None:
        sample = Sample()
        sample.blocks.append(UNDECIDED | {"spoiled_by": withhold(sample, [0])})
        opened = {"type": "dispute", "shard": 0, "slot": 7, "digest": "00" * 32, "disputed_us": 1}
        sample.events.append(Event(1, 0, 2, "1", opened))
        self.assertIn("deadline", broken(sample))


class Verdicts(unittest.TestCase):
    def is_flagged(self, slot: int, reason: str, holders: list[int], **groups: list[int]) -> bool:
        final = verdicts()
        final[slot] |= {"decision": "reject", "reason": reason, "penalties": []}
        sample = Sample(final)
        sample.blocks = [
            UNDECIDED | {"slot": slot, "spoiled_by": withhold(sample, holders, **groups)}
        ]
        return "needs-data" in broken(sample)

    def test_no_block_is_rejected_for_lack_of_data(self) -> None:
        for reason in ("unavailable", "unchecked", "refused"):
            self.assertTrue(self.is_flagged(0, reason, [0]), reason)
            self.assertFalse(self.is_flagged(0, reason, [0, 1, 2, 3]), reason)

    def test_nor_for_bytes_that_its_producer_withholds(self) -> None:
        final = verdicts()
        final[0] |= {"decision": "reject", "reason": "unavailable", "penalties": []}
        sample = Sample(final)
        add_event(sample, "withhold-data", (0, 125))
        sample.blocks = [UNDECIDED | {"slot": 0}]
        self.assertIn("needs-data", broken(sample))

    def test_the_liars_who_have_it_refuse_nothing(self) -> None:
        self.assertTrue(self.is_flagged(0, "refused", [0], group=[1]))

    def test_but_those_who_have_it_may_refuse_it_and_an_open_dispute_may_run_out(self) -> None:
        self.assertFalse(self.is_flagged(0, "refused", [0, 1]))
        self.assertFalse(self.is_flagged(2, "disputed", [0]))
