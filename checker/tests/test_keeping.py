"""P8, for a block that names data."""

import struct
import unittest

from checker import formats
from checker.checks import keeping
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.formats import Json
from checker.tests.sample import Sample, get

CONTENT = formats.content_of(bytes(40_000))


def is_flagged(*reads: tuple[float, int, Json], decision: str = "accept") -> bool:
    """Each is a time, a status and an answer. The block was final at 105 s, after an outage."""
    sample = Sample()
    for nth, (at, status, answer) in enumerate(reads):
        sample.exchanges[f"download {nth}"] = get(1, at, "/v1/blocks/0/3/data", answer, status)
    sample.setup.scenario["events"][0]["kind"] = "pause"
    history, findings = History(sample.record(), []), Findings()
    named = struct.pack(">BI", 2, CONTENT["length"]) + formats.raw(CONTENT["root"])
    history.verdicts[0, 3] |= {"decision": decision, "extension": (bytes(79) + named).hex()}
    keeping.check(history, findings)
    return bool(findings.broken())


class KeptBytes(unittest.TestCase):
    def test_only_the_named_bytes_may_be_served(self) -> None:
        self.assertFalse(is_flagged((110, 200, CONTENT)))
        self.assertTrue(is_flagged((110, 200, formats.content_of(bytes(39_999) + b"1"))))

    def test_they_are_denied_only_after_their_time_or_a_rejection(self) -> None:
        for status in 404, 410:
            self.assertTrue(is_flagged((110, status, {})))
            self.assertFalse(is_flagged((3700, status, {})))
            self.assertFalse(is_flagged((110, status, {}), decision="reject"))

    def test_bytes_that_no_node_gives_after_a_calm_minute_are_lost(self) -> None:
        self.assertTrue(is_flagged((170, 503, {})))
        self.assertFalse(is_flagged((110, 503, {})))
        self.assertFalse(is_flagged((170, 503, {}), (171, 200, CONTENT)))
