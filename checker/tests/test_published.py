"""The checker's own implementation against the published vectors and worked cases."""

import json
import unittest
from pathlib import Path

from checker import formats
from checker.checks import proofs, rule

ROOT = Path(__file__).parents[2]
VECTORS = json.loads((ROOT / "docs/vectors.json").read_text())
NETWORK = bytes.fromhex(VECTORS["network"])


class Published(unittest.TestCase):
    def test_network_id(self) -> None:
        self.assertEqual(formats.network_id(VECTORS["genesis"]), NETWORK)

    def test_signed_statements(self) -> None:
        for kind in ("block", "report"):
            signed = VECTORS[kind]["json"]
            self.assertEqual(formats.sign(NETWORK, VECTORS["seed"], signed["message"]), signed)
            self.assertTrue(formats.is_authentic(VECTORS["genesis"], NETWORK, signed))
            self.assertFalse(formats.is_authentic(VECTORS["genesis"], bytes(32), signed))

    def test_proof(self) -> None:
        verdict, keys = VECTORS["verdict"], proofs.voting_keys(VECTORS["genesis"])
        self.assertEqual(formats.leaf(verdict).hex(), VECTORS["leaf"])
        self.assertTrue(proofs.is_under_root(verdict))
        self.assertIsNone(proofs.certificate_flaw(verdict["proof"]["finality"], NETWORK, keys, 3))

    def test_worked_cases(self) -> None:
        lines = (ROOT / "cases/verdicts.jsonl").read_text().splitlines()
        self.assertTrue(lines)
        for case in map(json.loads, lines):
            with self.subTest(case["name"]):
                rules = {"overrun_us": 3_000_000} | case["rules"]
                self.assertEqual(rule.judge(rules, case["reports"], 2), case["expect"])
