"""Validators that each have a home of their own, with a folder for staged programs."""

import json
import shutil
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from checker import formats
from checker.formats import Json
from lab.drills.network import demand
from lab.nodes import Nodes, eventually
from lab.staging import open_work

SHARDS = 8
"""Those of the steady load. The next two are for open work, and the last is for a client."""
HOLDING = "holding finality back"


@dataclass(frozen=True)
class Programs:
    installed: Path
    """Every start is of this one."""
    next: Path
    client: Path
    """The installed release's example."""


class Network(Nodes):
    genesis_options = open_work.genesis_options(SHARDS)

    def __init__(self, programs: Programs, folder: Path, count: int) -> None:
        folder.mkdir()
        for validator in range(count):
            (folder / f"home{validator}").mkdir()
            (folder / f"staged{validator}").mkdir()
        self.next, self.client = programs.next, programs.client
        version = subprocess.run([self.next, "--version"], capture_output=True, check=True).stdout
        self.next_version = version.decode().split()[1]
        self.piping: set[int] = set()
        """Those whose key comes through a pipe."""
        self.has_run = False
        self.options: list[str] = []
        super().__init__(str(programs.installed), folder, count, SHARDS + 3)
        self.everyone = range(count)
        self.quorum = formats.quorum({"validators": count})

    def flags(self, validator: int) -> str:
        files = f"--data home{validator}/data --signing-record home{validator}/record.signed"
        return f"--key v{validator}.key {files} --api {self.address(validator)}"

    def node_command(self, validator: int) -> list[str]:
        command = [*super().node_command(validator), "--staged", f"staged{validator}"]
        command += self.options if self.has_run else ["--first-start"]
        if validator not in self.piping:
            return command
        program, node, flag, key, *rest = command
        return ["bash", "-c", f'exec "$0" {node} {flag} <(cat {key}) "$@"', program, *rest]

    def launch(self) -> None:
        for validator in self.everyone:
            self.start(validator)
        self.has_run = True
        self.await_health(self.everyone)

    def log(self, validator: int) -> str:
        return (self.folder / f"log{validator}").read_text()

    def staged_file(self, validator: int) -> Path:
        return self.folder / f"staged{validator}" / "next"

    def stage(self, validators: Iterable[int]) -> None:
        """All share one copy, which lies where no other user can write."""
        copy = self.folder / "next"
        if not copy.exists():
            shutil.copyfile(self.next, copy)
            copy.chmod(0o755)
        for validator in validators:
            self.staged_file(validator).symlink_to(copy)

    def status(self, validator: int) -> Json:
        return self.get(validator, "/v1/status")

    def motions(self, validator: int) -> list[Json]:
        return list(self.get(validator, "/v1/motions")["motions"])

    def has_agreed(self, validator: int) -> bool:
        is_passed = any(each["stage"] == "passed" for each in self.motions(validator))
        return is_passed or self.status(validator)["era"] > 0

    def await_agreement(self) -> None:
        eventually("the switch to pass", lambda: self.has_agreed(0) or None)

    def approve_by_hand(self, validators: Iterable[int]) -> None:
        signal = next(each for each in self.motions(0) if each["motion"]["validator"] == 0)["id"]
        for validator in validators:
            self.run(f"approve {signal} --key v{validator}.key --node {self.address(0)}")

    def runs_next(self, validator: int) -> bool:
        status = self.ask(validator, "/v1/status")
        return bool(status) and status["version"] == self.next_version

    def await_next(self, validators: Iterable[int]) -> None:
        """Each runs the next release, in the process that was started."""
        for validator in validators:

            def attempt(validator: int = validator) -> bool | None:
                demand(self.processes[validator].poll() is None, f"validator {validator} stopped")
                return self.runs_next(validator) or None

            eventually(f"validator {validator} to run the next release", attempt)

    def start_next(self, validator: int) -> None:
        """As an operator does who has installed it."""
        installed, self.lattice = self.lattice, str(self.next)
        self.start(validator)
        self.lattice = installed

    def snapshot(self, validator: int) -> None:
        """Of a stopped node's data and signing record."""
        shutil.copytree(self.folder / f"home{validator}", self.folder / f"snapshot{validator}")

    def restore(self, validator: int) -> None:
        """Into the same files, as a disk's snapshot comes back, so that none looks like a copy."""
        home, snapshot = self.folder / f"home{validator}", self.folder / f"snapshot{validator}"
        for file in filter(Path.is_file, list(home.rglob("*"))):
            if not (snapshot / file.relative_to(home)).exists():
                file.unlink()
        shutil.copytree(snapshot, home, dirs_exist_ok=True)

    def verify(self, verdicts: list[Json]) -> None:
        """Both releases accept the proofs of both."""
        (self.folder / "proved.jsonl").write_text("".join(json.dumps(it) + "\n" for it in verdicts))
        for program in self.lattice, self.next:
            command = [str(program), "verify", "proved.jsonl"]
            done = subprocess.run(command, cwd=self.folder, capture_output=True, check=False)
            demand(done.returncode == 0, f"{program} refuses a proof: {done.stderr!r}")
