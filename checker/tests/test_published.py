"""The checker's own implementation against the published vectors and worked cases."""

import json
import unittest
from pathlib import Path

from checker import eras, formats
from checker.checks import proofs, rule

ROOT = Path(__file__).parents[2]


class Vectors(unittest.TestCase):
    file = "vectors.json"

    def setUp(self) -> None:
        self.vectors = json.loads((ROOT / "docs" / self.file).read_text())
        self.network = bytes.fromhex(self.vectors["network"])

    def test_network_id(self) -> None:
        self.assertEqual(formats.network_id(self.vectors["genesis"]), self.network)

    def test_signed_statements(self) -> None:
        for kind in ("block", "report"):
            signed = self.vectors[kind]["json"]
            self.assertEqual(
                formats.sign(self.network, self.vectors["seed"], signed["message"]), signed
            )
            self.assertTrue(formats.is_authentic(self.vectors["genesis"], self.network, signed))
            self.assertFalse(formats.is_authentic(self.vectors["genesis"], bytes(32), signed))

    def test_proof(self) -> None:
        verdict, keys = self.vectors["verdict"], proofs.voting_keys(self.vectors["genesis"])
        self.assertEqual(formats.leaf(verdict).hex(), self.vectors["leaf"])
        self.assertTrue(proofs.is_under_root(verdict))
        self.assertIsNone(
            proofs.certificate_flaw(verdict["proof"]["finality"], self.network, keys, 3)
        )


class VectorsOfProtocol1(Vectors):
    file = "vectors-v1.json"


class VectorsOfProtocol2(Vectors):
    file = "vectors-v2.json"


class VectorsOfProtocol3(Vectors):
    file = "vectors-v3.json"


class VectorsOfProtocol4(Vectors):
    file = "vectors-v4.json"


class VectorsOfProtocol5(Vectors):
    file = "vectors-v5.json"


class VectorsOfProtocol6(Vectors):
    file = "vectors-v6.json"


class VectorsOfProtocol7(Vectors):
    file = "vectors-v7.json"


class VectorsOfLaterEras(unittest.TestCase):
    def test_handovers_lead_to_the_verdict_and_the_stakes(self) -> None:
        vectors = json.loads((ROOT / "docs/vectors.json").read_text())
        proof = vectors["verdict_of_era_2"]["proof"]
        lineage = proofs.Lineage(eras.Eras(vectors["genesis"], proof["handovers"]))
        self.assertEqual([*map(lineage.handover_flaw, proof["handovers"])], [None, None])
        self.assertIsNone(lineage.finality_flaw(proof["finality"], 2))
        self.assertIsNone(lineage.stakes_flaw(vectors["stakes_of_era_2"]))

    def test_a_later_protocol_needs_no_new_verifier(self) -> None:
        vectors = json.loads((ROOT / "docs/vectors.json").read_text())
        verdict = vectors["verdict_of_a_later_protocol"]
        proof = verdict["proof"]
        lineage = proofs.Lineage(eras.Eras(vectors["genesis"], proof["handovers"]))
        self.assertEqual([*map(lineage.handover_flaw, proof["handovers"])], [None])
        self.assertIsNone(lineage.finality_flaw(proof["finality"], 1))
        self.assertTrue(proofs.is_under_root(verdict))


class Forgeries(unittest.TestCase):
    def setUp(self) -> None:
        self.vectors = json.loads((ROOT / "docs/vectors.json").read_text())

    def holds(self, verdict: formats.Json, known: list[formats.Json]) -> bool:
        handovers = verdict["proof"].get("handovers", [])
        lineage = proofs.Lineage(eras.Eras(self.vectors["genesis"], known or handovers))
        finality_flaw = lineage.finality_flaw(verdict["proof"]["finality"], len(handovers))
        flaws = [finality_flaw, *map(lineage.handover_flaw, handovers)]
        return proofs.is_under_root(verdict) and not any(flaws)

    def test_bytes_cannot_move_between_fields(self) -> None:
        self.assertTrue(self.holds(self.vectors["verdict_of_era_2"], []))
        self.assertEqual(len(self.vectors["forgeries"]), 5)
        for name, forged in self.vectors["forgeries"].items():
            with self.subTest(name):
                self.assertFalse(self.holds(forged, []))

    def test_retired_keys_prove_nothing_past_their_eras_end(self) -> None:
        forged = self.vectors["forgeries_with_retired_keys"]["past_its_eras_end"]
        known = self.vectors["verdict_of_era_2"]["proof"]["handovers"]
        self.assertEqual([self.holds(forged, []), self.holds(forged, known)], [True, False])


class Cases(unittest.TestCase):
    def test_worked_cases(self) -> None:
        lines = (ROOT / "cases/verdicts.jsonl").read_text().splitlines()
        self.assertTrue(lines)
        for case in map(json.loads, lines):
            with self.subTest(case["name"]):
                rules = {"overrun_us": 3_000_000} | case["rules"]
                self.assertEqual(rule.judge(rules, case["reports"], 2), case["expect"])
