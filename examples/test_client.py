"""Holds the example, which shares no code with the node, to the published vectors."""

import copy
import io
import itertools
import json
import random
import tempfile
import unittest
from email.message import Message
from pathlib import Path
from unittest import mock
from urllib.error import HTTPError

import client

DOCS = Path(__file__).parent.parent / "docs"
VECTORS = json.loads((DOCS / "vectors.json").read_bytes())


class VectorTest(unittest.TestCase):
    def test_network_id(self) -> None:
        self.assertEqual(client.network_id(VECTORS["genesis"]).hex(), VECTORS["network"])

    def test_block_signature(self) -> None:
        secret = b"lattice-test-network:s" + client.pack("QH", VECTORS["seed"], 0)
        expected = VECTORS["block"]["json"]
        signed = client.sign_block(secret, client.raw(VECTORS["network"]), expected["message"])
        self.assertEqual(signed, expected)

    def test_only_the_true_verdict_verifies(self) -> None:
        client.verify(VECTORS["genesis"], VECTORS["verdict"])
        other_view, other_signers = (copy.deepcopy(VECTORS["verdict"]) for _ in range(2))
        other_view["proof"]["finality"]["parent_view"] += 1
        other_signers["proof"]["finality"]["certificate"]["signers"] = "15"
        edited = [VECTORS["verdict"] | {"slashed": [1]}, VECTORS["verdict"] | {"penalties": []}]
        for forged in (*edited, other_view, other_signers):
            with self.assertRaises(client.ProofError):
                client.verify(VECTORS["genesis"], forged)

    def test_proofs_of_earlier_protocols_still_verify(self) -> None:
        false_reasons = {1: "disputed", 2: "disputed"} | dict.fromkeys(range(3, 8), "refused")
        for version, false_reason in false_reasons.items():
            old = json.loads((DOCS / f"vectors-v{version}.json").read_bytes())
            client.verify(old["genesis"], old["verdict"])
            with self.assertRaises(client.ProofError):
                client.verify(old["genesis"], old["verdict"] | {"reason": false_reason})

    def test_a_continued_file_proves_what_it_keeps_and_nothing_that_was_given_up(self) -> None:
        continued = VECTORS["continued"]
        old, new = VECTORS["genesis"], VECTORS["genesis"] | {"anchors": continued["anchors"]}
        self.assertEqual(client.history_id(new).hex(), continued["history"])
        self.assertNotEqual(client.first_era(new), client.first_era(old))
        client.verify(new, VECTORS["verdict"])
        client.verify(new, continued["verdict"])
        client.verify(old, continued["given_up"])
        for genesis, foreign in ((new, continued["given_up"]), (old, continued["verdict"])):
            with self.assertRaises(client.ProofError):
                client.verify(genesis, foreign)

    def test_a_file_that_goes_on_from_a_fork_refuses_earlier_proofs(self) -> None:
        after = VECTORS["continued"]["after_a_fork"]
        genesis = VECTORS["genesis"] | {"anchors": after["anchors"]}
        client.verify(genesis, after["verdict"])
        with self.assertRaisesRegex(client.ProofError, "from a fork"):
            client.verify(genesis, VECTORS["verdict"])

    def test_a_later_protocol_needs_no_new_verifier(self) -> None:
        verdict = VECTORS["verdict_of_a_later_protocol"]
        client.verify(VECTORS["genesis"], verdict)
        for edit in ({"extension": ""}, {"reason": None}, {"reason": "refused"}):
            with self.assertRaises(client.ProofError):
                client.verify(VECTORS["genesis"], verdict | edit)

    def test_a_verdict_says_what_was_judged(self) -> None:
        verdict = VECTORS["verdict_with_its_statement"]
        client.verify(VECTORS["genesis"], verdict)
        self.assertEqual(client.block_of(verdict), VECTORS["block"]["json"]["message"])
        for earlier_or_later in ("verdict", "verdict_of_a_later_protocol"):
            self.assertIsNone(client.block_of(VECTORS[earlier_or_later]))

    def test_a_child_names_its_parent_and_the_heads_are_proved(self) -> None:
        genesis, linked = VECTORS["genesis"], VECTORS["linked"]
        child = linked["child"]["json"]["message"]
        self.assertEqual(child["parent"], client.as_parent(VECTORS["block"]["json"]["message"]))
        self.assertEqual(client.block_statement(child).hex(), linked["child"]["statement"])
        self.assertEqual(client.block_of(linked["orphan"]), child)
        self.assertTrue(client.is_orphan(linked["orphan"]))
        self.assertFalse(client.is_orphan(VECTORS["verdict_with_its_statement"]))
        network = client.network_id(genesis | {"heads": linked["first_heads"]})
        self.assertEqual(network.hex(), linked["network"])
        client.verify_heads(genesis, linked["heads"])
        for heads in (linked["heads"]["heads"][:-1], linked["heads"]["heads"][::-1]):
            with self.assertRaises(client.ProofError):
                client.verify_heads(genesis, linked["heads"] | {"heads": heads})

    def test_a_networks_id_covers_its_rules_for_data(self) -> None:
        vector = VECTORS["data_rules"]
        genesis = VECTORS["genesis"] | {"data": vector["data"]}
        self.assertEqual(client.network_id(genesis).hex(), vector["network"])

    def test_data_is_sent_again_only_if_the_node_lacks_it(self) -> None:
        pending = {"status": "pending"}
        answers = [None, pending, pending | {"lacks_bytes": True}, {"status": "repeat"}]
        with (
            mock.patch("client.request", side_effect=[*answers, VECTORS["verdict"]]) as request,
            mock.patch("time.sleep"),
        ):
            client.await_verdict("", VECTORS["block"]["json"], 0, b"data")
        sent = [call.args[2] for call in request.call_args_list[:4]]
        self.assertEqual(sent, [b"data", b"data", b"", b"data"])

    def test_a_block_names_its_data_and_code(self) -> None:
        vector = VECTORS["with_code"]
        block, statement = vector["json"]["message"], bytes.fromhex(vector["statement"])
        self.assertEqual(client.content_of(bytes(range(251)) * 200), block["code"])
        self.assertEqual(client.content_of(b"data"), block["data"])
        self.assertEqual(client.block_statement(block), statement)
        verdict = {"extension": f"00{statement.hex()}", "digest": client.sha256(statement).hex()}
        self.assertEqual(client.block_of(verdict), block)

    def test_the_quorum_follows_seats_that_are_added_and_vacated(self) -> None:
        genesis, resized = VECTORS["genesis"], VECTORS["resized"]
        era = client.first_era(genesis)
        client.verify(genesis, resized["verdict"], era)
        client.verify(genesis, resized["dispute_across_a_vacating"])
        seats = [seat for seat, key in enumerate(era.voting_keys) if key]
        self.assertEqual(seats, resized["seats_by_era"][-1])
        for name, forged in resized["forgeries"].items():
            with self.subTest(name), self.assertRaisesRegex(client.ProofError, "not a quorum"):
                client.verify(genesis, forged)

    def test_unequal_stakes_are_part_of_the_network_id(self) -> None:
        staked = VECTORS["unequal_stakes"]
        genesis = VECTORS["genesis"] | {"stakes": staked["stakes"]}
        self.assertEqual(client.network_id(genesis).hex(), staked["network"])

    def test_only_the_true_stakes_and_work_verify(self) -> None:
        genesis, stakes = VECTORS["genesis"], VECTORS["stakes_of_era_2"]
        client.verify_stakes(genesis, stakes)
        with self.assertRaises(client.ProofError):
            client.verify_stakes(genesis, stakes | {"stakes": [9, *stakes["stakes"][1:]]})
        proof = VECTORS["work_after_a_change_of_shards"]
        client.verify_work(genesis, proof)
        first, *others = proof["work"]
        for field, value in first.items():
            with self.assertRaises(client.ProofError):
                client.verify_work(genesis, proof | {"work": [first | {field: value + 1}, *others]})

    def test_a_later_era_needs_every_handover_as_it_was(self) -> None:
        verdict = VECTORS["verdict_of_era_2"]
        client.verify(VECTORS["genesis"], verdict)
        short, altered = (copy.deepcopy(verdict) for _ in range(2))
        short["proof"]["handovers"].pop(0)
        altered["proof"]["handovers"][1]["changes"].pop()
        for forged in (short, altered):
            with self.assertRaises(client.ProofError):
                client.verify(VECTORS["genesis"], forged)

    def test_handovers_are_followed_page_by_page_and_only_once(self) -> None:
        verdict = copy.deepcopy(VECTORS["verdict_of_era_2"])
        pages = [{"handovers": [handover]} for handover in verdict["proof"].pop("handovers")]
        with (
            tempfile.TemporaryDirectory() as folder,
            mock.patch("client.request", side_effect=[None, *pages]) as request,
        ):
            for _ in range(2):
                era = client.follow("", VECTORS["genesis"], Path(folder) / "era.json", 2)
                client.verify(VECTORS["genesis"], verdict, era)
        asked = [call.args[0] for call in request.call_args_list]
        self.assertEqual(asked, [f"/v1/handovers?from={era}" for era in (0, 0, 1)])

    def test_bytes_cannot_move_between_fields(self) -> None:
        forgeries = VECTORS["forgeries"]
        self.assertEqual(len(forgeries), 5)
        for name, forged in forgeries.items():
            with self.subTest(name), self.assertRaises(client.ProofError):
                client.verify(VECTORS["genesis"], forged)

    def test_retired_keys_prove_nothing_to_a_client_that_has_seen_them_retire(self) -> None:
        page = {"handovers": VECTORS["verdict_of_era_2"]["proof"]["handovers"]}
        with (
            tempfile.TemporaryDirectory() as folder,
            mock.patch("client.request", return_value=page),
        ):
            file = Path(folder) / "era.json"
            client.follow("", VECTORS["genesis"], file, 2)
            for name in ("past_its_eras_end", "within_its_era"):
                forged = VECTORS["forgeries_with_retired_keys"][name]
                client.verify(VECTORS["genesis"], forged)
                era = client.follow("", VECTORS["genesis"], file, 0)
                with self.subTest(name), self.assertRaises(client.ProofError):
                    client.verify(VECTORS["genesis"], forged, era)

    def test_a_node_that_is_away_is_asked_again(self) -> None:
        proxied = [
            HTTPError("", it, "", Message(), io.BytesIO(b"<html>")) for it in (502, 503, 504)
        ]
        for failure in (ConnectionResetError("restarting"), *proxied):
            with mock.patch("urllib.request.urlopen", side_effect=failure):
                self.assertIsNone(client.request("http://node.invalid/v1/status"))

    def test_so_it_is_behind_a_gateway_that_speaks_json(self) -> None:
        for body in (b'{"message": "no upstream"}', b'{"code": 502}', b"[]"):
            proxied = HTTPError("", 502, "", Message(), io.BytesIO(body))
            with mock.patch("urllib.request.urlopen", side_effect=proxied):
                self.assertIsNone(client.request("http://node.invalid/v1/status"))

    def test_a_proxys_refusal_is_named(self) -> None:
        refusal = HTTPError("", 401, "Unauthorized", Message(), io.BytesIO(b"<html>"))
        with (
            mock.patch("urllib.request.urlopen", side_effect=refusal),
            self.assertRaisesRegex(SystemExit, "401"),
        ):
            client.request("http://node.invalid/v1/status")

    def test_a_node_that_is_an_era_behind_is_waited_for(self) -> None:
        answers = [{"status": "repeat"}, VECTORS["verdict"], VECTORS["verdict_of_era_2"]]
        with mock.patch("client.request", side_effect=answers):
            verdict = client.await_verdict("", VECTORS["block"]["json"], 2)
        self.assertEqual(verdict, VECTORS["verdict_of_era_2"])


class ProxyTest(unittest.TestCase):
    """A proxy takes its backends in turn, and all but one are away."""

    def setUp(self) -> None:
        random.seed(1)

    def wait_through(self, backends: int, sound: int, lost_s: float, away_s: float = 0) -> float:
        turns, is_logged, now = itertools.cycle(range(backends)), False, 0.0

        def request(_url: str, body: client.Json | None = None, *_: bytes) -> client.Json | None:
            nonlocal is_logged, now
            if next(turns) != sound or now < away_s:
                now += lost_s
                return None
            if body:
                is_logged = True
                return {"status": "counted"}
            return VECTORS["verdict"] if is_logged else None

        with (
            mock.patch("client.request", request),
            mock.patch("time.sleep"),
            mock.patch("time.monotonic", lambda: now),
        ):
            self.assertEqual(client.await_verdict("", VECTORS["block"]["json"]), VECTORS["verdict"])
        return now

    def test_the_block_reaches_the_sound_one_wherever_its_turn_is(self) -> None:
        for backends in range(2, 7):
            for sound in range(backends):
                with self.subTest(backends=backends, sound=sound):
                    self.assertLess(self.wait_through(backends, sound, lost_s=5), 60)

    def test_one_that_hangs_costs_two_timeouts_at_most(self) -> None:
        for sound in (0, 1) * 20:
            self.assertLessEqual(self.wait_through(2, sound, lost_s=15), 30)

    def test_the_sound_one_may_be_away_for_most_of_a_minute(self) -> None:
        for sound in (0, 1):
            self.assertLess(self.wait_through(2, sound, lost_s=1, away_s=50), 70)

    def test_a_node_that_takes_no_blocks_still_gives_its_verdict(self) -> None:
        with (
            mock.patch(
                "client.request", lambda _, body=None, *_data: None if body else VECTORS["verdict"]
            ),
            mock.patch("time.sleep"),
            mock.patch("time.monotonic", side_effect=itertools.count()),
        ):
            self.assertEqual(client.await_verdict("", VECTORS["block"]["json"]), VECTORS["verdict"])


class SharedFolderTest(unittest.TestCase):
    """Another run follows both handovers at the worst moment."""

    def setUp(self) -> None:
        self.file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "era.json"
        self.verdict = copy.deepcopy(VECTORS["verdict_of_era_2"])
        self.page = {"handovers": self.verdict["proof"].pop("handovers")}

    def follow(self, goal: int) -> None:
        with mock.patch("client.request", return_value=self.page):
            client.follow("", VECTORS["genesis"], self.file, goal)

    def test_its_note_is_neither_in_the_way_nor_undone(self) -> None:
        write = Path.write_text

        def write_and_be_overtaken(path: Path, text: str) -> None:
            write(path, text)
            with mock.patch.object(Path, "write_text", write):
                self.follow(2)

        with mock.patch.object(Path, "write_text", write_and_be_overtaken):
            self.follow(1)
        self.assertEqual(client.noted_era(VECTORS["genesis"], self.file).number, 2)
        self.assertEqual(list(self.file.parent.iterdir()), [self.file])

    def test_a_proof_that_its_note_has_outdated_is_fetched_again(self) -> None:
        verdicts = [VECTORS["verdict"], self.verdict]

        def overtaken(*_: object) -> object:
            self.follow(2)
            return verdicts.pop(0)

        with mock.patch("client.await_verdict", overtaken):
            verdict = client.verified_verdict("", VECTORS["genesis"], self.file, {})
        self.assertEqual(verdict, self.verdict)
