"""`lattice node` processes on the folders that the store's example `aged` makes."""

import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from checker.formats import Json
from lab.nodes import BrokenError, Nodes

PATIENCE_S = 1500
SEATS = 4


class Network(Nodes):
    request_timeout_s = 30

    def __init__(self, lattice: Path, generator: Path, folder: Path, arguments: str) -> None:
        # Below the ephemeral ports, or a poll of a node that is not up could connect to itself.
        self.port = random.randrange(10000, 15000)
        self.generate = [str(generator), str(folder), f"--port={self.port}", *arguments.split()]
        super().__init__(str(lattice), folder, SEATS)
        # After days of turnover, no seat has its key of the genesis.
        self.newcomers = set(range(SEATS + 1))

    def found(self, shards: int) -> None:
        subprocess.run(self.generate, check=True)

    def address(self, validator: int) -> str:
        return f"127.0.0.1:{self.port + validator}"

    def url(self, seat: int) -> str:
        return f"http://{self.address(seat)}"

    def mebibytes(self, seat: int) -> float:
        """The node's peak memory. Its own figure would begin at that of this process."""
        status = Path(f"/proc/{self.processes[seat].pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) / 1024

    def until(self, seat: int, is_met: Callable[[Json], bool]) -> Json:
        """The first status of the node that meets the condition."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline and self.processes[seat].poll() is None:
            if (status := self.ask(seat, "/v1/status")) and is_met(status):
                return status
            time.sleep(0.05)
        raise BrokenError((self.folder / f"log{seat}").read_text()[-2000:])


@contextmanager
def aged(lattice: Path, generator: Path, parent: Path, arguments: str) -> Iterator[Network]:
    with (
        tempfile.TemporaryDirectory(prefix="aged-", dir=parent) as folder,
        closing(Network(lattice, generator, Path(folder), arguments)) as network,
    ):
        yield network
