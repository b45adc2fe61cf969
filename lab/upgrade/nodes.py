"""A network of `lattice node` processes on a loopback address of its own."""

import json
import random
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from checker.formats import Json

SHARDS = 3
FIRST_PORT = 7600
PATIENCE_S = 120
Answer = TypeVar("Answer")


class BrokenError(Exception):
    """The upgrade did not keep a promise."""


def eventually(what: str, attempt: Callable[[], Answer | None]) -> Answer:
    deadline = time.monotonic() + PATIENCE_S
    while (answer := attempt()) is None:
        if time.monotonic() > deadline:
            raise BrokenError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.1)
    return answer


class Nodes:
    def __init__(self, lattice: str, folder: Path, count: int) -> None:
        self.lattice, self.folder, self.count = lattice, folder, count
        self.host = f"127.{random.randint(1, 254)}.{random.randint(0, 254)}.1"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        for validator in range(count):
            self.run(f"keygen v{validator} --address {self.address(validator)}")
        for shard in range(SHARDS):
            self.run(f"keygen shard{shard}")
        validators = " ".join(f"v{validator}.pub" for validator in range(count))
        producers = " ".join(f"shard{shard}.pub" for shard in range(SHARDS))
        # With one backer, a lone liar can get a bad block backed.
        self.run(f"genesis --name up --backers 1 --validators {validators} --producers {producers}")

    def address(self, validator: int) -> str:
        return f"{self.host}:{FIRST_PORT + validator}"

    def run(self, arguments: str) -> str:
        command = [self.lattice, *arguments.split()]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, check=False)
        if done.returncode:
            raise BrokenError(f"lattice {arguments}: {done.stdout}{done.stderr}")
        return done.stdout

    def start(self, validator: int) -> None:
        flags = f"--key v{validator}.key --data data{validator} --api {self.address(validator)}"
        with (self.folder / f"log{validator}").open("a") as log:
            command = [self.lattice, "node", *flags.split()]
            self.processes[validator] = subprocess.Popen(command, cwd=self.folder, stderr=log)

    def kill(self, validator: int) -> None:
        process = self.processes.pop(validator)
        process.kill()
        process.wait()

    def ask(self, validator: int, path: str, body: Json = None) -> Json:
        """None unless the node answers 200."""
        data = None if body is None else json.dumps(body).encode()
        try:
            url = f"http://{self.address(validator)}{path}"
            with urllib.request.urlopen(url, data, timeout=10) as response:
                return json.load(response) if response.status == 200 else None
        except OSError:
            return None

    def get(self, validator: int, path: str) -> Json:
        return eventually(f"{path} from validator {validator}", lambda: self.ask(validator, path))

    def history(self, validator: int) -> list[Json]:
        """Every verdict, with its proof."""
        verdicts: list[Json] = []
        while True:
            page = self.get(validator, f"/v1/verdicts?proofs=true&from={len(verdicts)}")
            verdicts += page["verdicts"]
            if page["next"] >= page["total"]:
                return verdicts
