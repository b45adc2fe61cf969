import json
import subprocess
import sys
import unittest
from pathlib import Path
from tempfile import TemporaryDirectory

from checker import record
from checker.tests.sample import Sample


def python(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, *map(str, arguments)]
    root = Path(__file__).parents[2]
    return subprocess.run(command, cwd=root, capture_output=True, text=True, check=False)


class Command(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(TemporaryDirectory()))
        self.file = self.folder / "record.jsonl"

    def save(self, sample: Sample) -> None:
        whole = sample.record()
        lines: list[record.Line] = [whole.setup, *whole.exchanges, *whole.events, whole.end]
        with self.file.open("w") as file:
            writer = record.Writer(file)
            for line in lines:
                writer.write(line)

    def check(self, *options: str) -> subprocess.CompletedProcess[str]:
        return python("-m", "checker", "check", self.file, *options)

    def test_a_record_reads_back_also_with_a_bom_and_crlf(self) -> None:
        self.save(Sample())
        self.file.write_bytes(b"\xef\xbb\xbf" + self.file.read_bytes().replace(b"\n", b"\r\n"))
        self.assertEqual(record.read(self.file), Sample().record())

    def test_a_broken_promise_exits_1_and_names_the_request(self) -> None:
        sample = Sample()
        sample.exchanges["read again"].status = 404
        self.save(sample)
        result = self.check("--json")
        self.assertEqual(result.returncode, 1)
        [failure] = json.loads(result.stdout)["never-lost"]["failures"]
        self.assertIn("GET /v1/verdicts/0/1 to node 1", failure)

    def test_only_strict_fails_on_a_check_without_cases(self) -> None:
        sample = Sample()
        del sample.exchanges["recovered"]
        self.save(sample)
        self.assertEqual(self.check().returncode, 0)
        self.assertEqual(self.check("--strict").returncode, 1)

    def test_bad_records_exit_2_with_the_cause(self) -> None:
        self.save(Sample())
        lines = self.file.read_text().splitlines()
        for text, cause in (
            ("\n".join(lines[:-1]), "cut short"),
            ("\n".join([lines[0], "{"]), "record.jsonl:2 is not"),
            ('{"version": 2}', "version 2"),
        ):
            self.file.write_text(text)
            result = self.check()
            self.assertEqual(result.returncode, 2)
            self.assertIn(cause, result.stderr)

    def test_recording_needs_a_running_network(self) -> None:
        result = python("-m", "checker", "record", self.folder, self.file, "--wait", 0)
        self.assertEqual(result.returncode, 2)
        self.assertIn("no test network is running", result.stderr)

    def test_an_address_with_a_login_is_refused_and_not_repeated(self) -> None:
        genesis, urls = self.folder / "genesis.json", self.folder / "urls"
        genesis.write_text('{"validators": [0]}')
        for url in ("http://me:secret@127.0.0.1:1", "me:secret@127.0.0.1"):
            urls.write_text(url)
            for arguments in (
                ["record", self.folder, self.file, "--wait", 0, "--followers", url],
                ["load", genesis, self.folder, urls, self.file],
            ):
                result = python("-m", "checker", *arguments)
                self.assertEqual(result.returncode, 2)
                self.assertIn("has a login", result.stderr)
                self.assertNotIn("secret", result.stderr)

    def test_recording_loads_no_bls_library(self) -> None:
        modules = python("-c", "import sys, checker.__main__; print(*sys.modules)").stdout
        self.assertIn("checker.recording.session", modules)
        self.assertNotIn("bls", modules)
