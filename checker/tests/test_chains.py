import unittest

from checker import formats
from checker.checks import chains
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.formats import Json
from checker.tests.sample import Sample, block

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
