import unittest

from checker import formats
from checker.checks import chains, timing
from checker.checks.findings import Findings
from checker.checks.history import History, Sighting
from checker.formats import Json
from checker.tests.sample import Sample, block, get

FIRST = {"slot": 0, "digest": "00" * 32, "result": "00" * 32}


def child(parent: Json, slot: int) -> Json:
    return block(slot)["message"] | {"parent": parent}


def named(it: Json) -> Json:
    return {"slot": it["slot"], "digest": formats.block_digest(it), "result": it["result"]}


def broken(*judged: tuple[int, Json, str]) -> list[str]:
    """Each is a sequence, a block, and "accept" or "orphan"."""
    history, findings = History(Sample().record(), []), Findings()
    history.genesis, history.verdicts = history.genesis | {"heads": {"0": FIRST}}, {}
    for sequence, it, ending in judged:
        words, decision = (b"", ending) if ending == "accept" else (b"orphan", "reject")
        extension = (words + b"\0" + formats.block_bytes(it)).hex()
        facts = {"sequence": sequence, "decision": decision, "alarm": None, "extension": extension}
        history.verdicts[formats.place(it)] = it | named(it) | facts
    chains.check(history, findings)
    return findings.broken()


class Chains(unittest.TestCase):
    def setUp(self) -> None:
        self.first = child(FIRST, 1)
        self.second, self.rival = child(named(self.first), 2), child(named(self.first), 3)

    def test_one_rival_is_accepted_and_the_other_is_an_orphan(self) -> None:
        start = (0, self.first, "accept"), (1, self.second, "accept")
        self.assertEqual(broken(*start, (2, self.rival, "orphan")), [])
        self.assertEqual(broken(*start, (2, self.rival, "accept")), ["one-chain"])

    def test_a_child_is_no_orphan_before_its_parent_is_accepted(self) -> None:
        early = broken((0, self.second, "orphan"), (1, self.first, "accept"))
        self.assertEqual(early, ["one-chain"])

    def test_an_unseen_verdict_excuses_only_until_the_next_acceptance(self) -> None:
        self.assertEqual(broken((1, self.second, "accept")), [])
        both = broken((1, self.second, "accept"), (2, self.rival, "accept"))
        self.assertEqual(both, ["one-chain"])


def late(*lives: tuple[float, float]) -> int:
    """Of blocks in a row, each with its time of submission and of verdict."""
    sample, parent, verdicts = Sample(), FIRST, []
    for slot, (submitted_s, final_s) in enumerate(lives, 10):
        it = child(parent, slot)
        sample.blocks.append(
            {"shard": 0, "slot": slot, "truth": "good", "submitted_s": submitted_s}
        )
        verdicts.append((it | {"extension": (b"\0" + formats.block_bytes(it)).hex()}, final_s))
        parent = named(it)
    history, findings = History(sample.record(), []), Findings()
    for verdict, final_s in verdicts:
        history.verdicts[formats.place(verdict)] = verdict
        history.first_seen[formats.place(verdict)] = Sighting(verdict, get(0, final_s, "", verdict))
    timing.check(history, findings)
    return len(findings.failures["deadline"])


class Waits(unittest.TestCase):
    def test_a_childs_minute_does_not_begin_anew_at_its_parents_verdict(self) -> None:
        self.assertEqual(late((200, 250), (202, 261), (204, 263)), 0)
        self.assertEqual(late((200, 250), (202, 290), (204, 330)), 2)

    def test_it_begins_once_all_its_open_ancestors_are_submitted(self) -> None:
        self.assertEqual(late((240, 290), (202, 295), (204, 299)), 0)
        self.assertEqual(late((240, 290), (202, 295), (204, 301)), 1)
