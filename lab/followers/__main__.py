"""The command line: python -m lab.followers LATTICE FOLDER."""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from checker import record
from checker.checks.suite import check_record
from checker.formats import Json
from lab.followers.proxy import Conduct, Proxy
from lab.nodes import FIRST_PORT, eventually

SCENARIO = Path(__file__).with_name("scenario.toml")
# These need the reports on open blocks, which have no proof.
NEED_A_VALIDATOR = {"approvals", "one-version", "counted-is-kept", "others-are-not"}
Step = tuple[float, Callable[[], None]]


class Followers:
    """Number 0 reads three validators. Numbers 1 to 3 form a circle, which two lines feed."""

    def __init__(self, lattice: str, folder: Path, cluster: Json, cleanup: ExitStack) -> None:
        self._lattice, self._folder, self._cleanup = lattice, folder, cleanup
        host = f"127.{random.randint(1, 254)}.{random.randint(0, 254)}.3"
        self.addresses = [f"{host}:{FIRST_PORT + number}" for number in range(4)]
        apis = {node["validator"]: urlsplit(node["api"]).netloc for node in cluster["nodes"]}
        steady, [blank], [frozen] = (
            [apis[seat] for seat in cluster["groups"][name]]
            for name in ("steady", "blank", "frozen")
        )
        first, second, third, fourth = self.addresses
        upstreams = [[*steady, frozen], [blank, fourth], [second, first], [third]]
        self.lines = [[Proxy(host, upstream) for upstream in own] for own in upstreams]
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def start(self, number: int) -> None:
        command = [self._lattice, "follow", "--genesis", "run/genesis.json"]
        command += ["--data", f"data{number}", "--api", self.addresses[number], "--upstream"]
        command += [line.address for line in self.lines[number]]
        with (self._folder / f"log{number}").open("a") as log:
            self._processes[number] = subprocess.Popen(command, cwd=self._folder, stderr=log)
        self._cleanup.callback(self._processes[number].kill)

    def kill(self, number: int) -> None:
        self.send(number, signal.SIGKILL)
        self._processes[number].wait()

    def send(self, number: int, which: signal.Signals) -> None:
        if self._processes[number].poll() is not None:
            sys.exit(f"follower {number} has stopped by itself: see {self._folder}/log{number}")
        self._processes[number].send_signal(which)

    def wipe(self, number: int) -> None:
        shutil.rmtree(self._folder / f"data{number}")

    def faults(self) -> list[Step]:
        """Beside those of the scenario, in its seconds."""

        def line(number: int, index: int, conduct: Conduct, start: int, end: int) -> list[Step]:
            behave = partial(setattr, self.lines[number][index], "conduct")
            return [(start, partial(behave, conduct)), (end, partial(behave, Conduct.HONEST))]

        def crash(number: int, start: float, end: float) -> list[Step]:
            return [(start, partial(self.kill, number)), (end, partial(self.start, number))]

        return [
            *line(0, 2, Conduct.SWALLOWS, 4, 14),
            *line(1, 0, Conduct.ALTERS, 5, 12),
            *line(3, 0, Conduct.ALTERS, 8, 10),
            *crash(2, 15, 17),
            *line(0, 0, Conduct.REPLAYS, 18, 30),
            *line(2, 1, Conduct.HANGS, 22, 36),
            *line(0, 1, Conduct.CLOSES, 26, 34),
            *crash(3, 33, 38),
            (35, partial(self.wipe, 3)),
            (40, partial(self.send, 0, signal.SIGSTOP)),
            (46, partial(self.send, 0, signal.SIGCONT)),
            *line(3, 0, Conduct.REPLAYS, 42, 48),
            *(step for number in range(4) for step in crash(number, 60 + number / 3, 62)),
        ]


def record_run(lattice: str, folder: Path) -> None:
    run = folder / "run"
    with ExitStack() as cleanup:
        network = subprocess.Popen([lattice, "run", SCENARIO, "--out", run])
        cleanup.callback(network.terminate)
        eventually("the run to start", lambda: (run / "start.json").exists() or None)
        cluster, start = (
            json.loads((run / name).read_text()) for name in ("cluster.json", "start.json")
        )
        followers = Followers(lattice, folder, cluster, cleanup)
        for number in range(len(followers.addresses)):
            followers.start(number)
        urls = [f"http://{address}" for address in followers.addresses]
        recording = [sys.executable, "-m", "checker", "record", str(run), f"{folder}/record.jsonl"]
        recorder = subprocess.Popen([*recording, "--followers", *urls])
        cleanup.callback(recorder.kill)
        for moment, step in sorted(followers.faults(), key=lambda step: step[0]):
            time.sleep(max(0, start + moment - time.monotonic()))
            step()
        if network.wait() or recorder.wait():
            sys.exit("the run or its recorder has failed")
    done = {conduct for own in followers.lines for line in own for conduct in +line.deeds}
    for conduct in set(Conduct) - done - {Conduct.HONEST}:
        sys.exit(f"no request met the proxy that {conduct.value}")


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m lab.followers",
        description="Audit a test network through followers that fail, and whose upstreams lie.",
    )
    parser.add_argument("lattice", type=Path, help="the built command")
    parser.add_argument("folder", type=Path, help="an empty folder for the records")
    arguments = parser.parse_args()
    record_run(str(arguments.lattice.resolve()), arguments.folder)
    findings = check_record(record.read(arguments.folder / "record.jsonl"), [])
    print(findings.as_text())
    return int(bool(findings.broken() or set(findings.unexercised()) - NEED_A_VALIDATOR))


if __name__ == "__main__":
    sys.exit(main())
