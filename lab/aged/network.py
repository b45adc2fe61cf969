"""`lattice node` processes on the folders that the store's example `aged` makes."""

import json
import random
import shutil
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Json = dict[str, Any]
PATIENCE_S = 1500


class BrokenError(Exception):
    """A node gave a wrong answer, or none."""


class Network:
    def __init__(self, generator: Path, folder: Path, arguments: str) -> None:
        # Below the ephemeral ports, or a poll of a node that is not up could connect to itself.
        self.folder, self.port = folder, random.randrange(10000, 15000)
        self.generate = [str(generator), str(folder), f"--port={self.port}", *arguments.split()]
        subprocess.run(self.generate, check=True)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def url(self, seat: int) -> str:
        return f"http://127.0.0.1:{self.port + seat}"

    def start(self, lattice: Path, seat: int) -> None:
        address = f"127.0.0.1:{self.port + seat}"
        flags = f"--key v{seat}.key --data data{seat} --join --listen {address} --api {address}"
        with (self.folder / f"log{seat}").open("a") as log:
            command = [str(lattice), "node", *flags.split()]
            self.processes[seat] = subprocess.Popen(command, cwd=self.folder, stderr=log)

    def kill(self, seat: int) -> None:
        process = self.processes.pop(seat)
        process.kill()
        process.wait()

    def wipe(self, seat: int) -> None:
        shutil.rmtree(self.folder / f"data{seat}")

    def mebibytes(self, seat: int) -> float:
        """The node's peak memory. Its own figure would begin at that of this process."""
        status = Path(f"/proc/{self.processes[seat].pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) / 1024

    def get(self, seat: int, path: str) -> tuple[int, Json]:
        """The status is 0 if nothing answers."""
        try:
            with urllib.request.urlopen(self.url(seat) + path, timeout=30) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)
        except OSError:
            return 0, {}

    def until(self, seat: int, is_met: Callable[[Json], bool]) -> Json:
        """The first status of the node that meets the condition."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline and self.processes[seat].poll() is None:
            code, status = self.get(seat, "/v1/status")
            if code == 200 and is_met(status):
                return status
            time.sleep(0.05)
        raise BrokenError((self.folder / f"log{seat}").read_text()[-2000:])


@contextmanager
def aged(generator: Path, parent: Path, arguments: str) -> Iterator[Network]:
    with tempfile.TemporaryDirectory(prefix="aged-", dir=parent) as folder:
        network = Network(generator, Path(folder), arguments)
        try:
            yield network
        finally:
            for seat in list(network.processes):
                network.kill(seat)
