import json
import socket
import unittest
from pathlib import Path
from tempfile import TemporaryDirectory

from checker import formats, scenario
from checker.eras import Eras
from checker.formats import Json
from checker.record import BadInput, Setup
from checker.recording import lengths, real_nodes
from checker.recording.key_files import KeyFiles
from checker.recording.load import Traffic

VECTORS = Path(__file__).parents[2] / "docs/vectors.json"
REPORT = {"validator": 0, "reading": {}}


class RealNodes(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(TemporaryDirectory()))
        self.genesis = {
            "rules": {"shards": 1},
            "validators": [{"identity": {"signing_key": self.keygen("alice")}}],
            "producers": [self.keygen("shard")],
        }

    def keygen(self, name: str) -> str:
        secret = formats.sha256(name.encode())
        (self.folder / f"{name}.key").write_text(json.dumps({"secret": secret.hex()}))
        return formats.signing_key(secret).public_key().public_bytes_raw().hex()

    def signer(self, changes: list[Json], message: Json, generation: int) -> str:
        handovers = [{"header": {"time_us": 1}, "changes": [change]} for change in changes]
        key = KeyFiles(self.folder).key_for(Eras(self.genesis, handovers), message, generation)
        return key.public_key().public_bytes_raw().hex()

    def test_keys_follow_seats_and_shards_through_handovers(self) -> None:
        changes = [
            {"producer": {"shard": 0, "key": self.keygen("new-shard")}},
            {"seat": {"validator": 0, "identity": {"signing_key": self.keygen("erin")}}},
        ]
        self.assertEqual(self.signer(changes, REPORT, 0), self.keygen("alice"))
        self.assertEqual(self.signer(changes, REPORT, 1), self.keygen("erin"))
        self.assertEqual(self.signer(changes, {"shard": 0}, 0), self.keygen("new-shard"))

    def test_a_key_without_a_file_is_not_stood_in_for_by_the_old_one(self) -> None:
        rotation = {"keys": {"validator": 0, "identity": {"signing_key": "00" * 32}}}
        self.assertNotEqual(self.signer([rotation], REPORT, 1), self.keygen("alice"))

    def test_liars_take_turns(self) -> None:
        traffic = Traffic(40, 0.3, [5, 2])
        faults = scenario.faults(Setup({}, traffic.scenario({"shards": 1}), traffic.groups(), []))
        turns = [(fault.start, fault.end, set(fault.members)) for fault in faults]
        self.assertEqual(turns, [(0, 15, {5}), (15, 30, {2})])

    def test_a_block_of_a_real_length_is_valid_and_no_longer_than_asked(self) -> None:
        work, seconds = lengths.longest_within(0.001, probe_ns=600_000)
        self.assertEqual(work["result"], formats.workload_result(work["units"], lengths.SALT).hex())
        self.assertTrue(0.0007 < seconds <= 0.001)

    def assert_refused(self, cause: str, urls: str, liar: int = 0, encoding: str = "utf-8") -> None:
        genesis, listed = self.folder / "genesis.json", self.folder / "urls"
        genesis.write_text(json.dumps(self.genesis), encoding)
        listed.write_text(urls, encoding)
        with self.assertRaisesRegex(BadInput, cause):
            traffic = Traffic(40, 0.3, [liar])
            real_nodes.record(genesis, self.folder, listed, self.folder / "record", traffic)

    def test_files_read_as_windows_saves_them(self) -> None:
        for encoding in ("utf-8-sig", "utf-16"):
            self.assert_refused("no validator 1", "http://host.invalid:7700\r\n", 1, encoding)

    def test_a_load_that_is_refused_leaves_an_earlier_record(self) -> None:
        (self.folder / "record").write_text("earlier")
        self.genesis["rules"] = json.loads(VECTORS.read_text())["genesis"]["rules"] | {"shards": 1}
        with socket.socket() as deaf:
            deaf.bind(("127.0.0.1", 0))
            self.assert_refused("is not ready", f"http://127.0.0.1:{deaf.getsockname()[1]}")
        self.assertEqual((self.folder / "record").read_text(), "earlier")

    def test_bad_input_is_refused_before_any_request(self) -> None:
        url = "http://host.invalid:7700"
        self.assert_refused("2 URLs, and the genesis 1", f"{url}\n{url}")
        self.assert_refused("not of the form", "host.invalid:7700")
        self.assert_refused("not of the form", "http://host.invalid:port")
        self.assert_refused("no validator 1", url, liar=1)
        (self.folder / "shard.key").unlink()
        self.assert_refused("lacks 1 of the key files, first that of shard 0", url)
        (self.folder / "shard.key").write_text("{}")
        self.assert_refused("shard.key is not a secret key file", url)
