"""The hosts of one run, and what can be done to them."""

import signal
import subprocess
import sys
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from lab.host import Host
from lab.switch import Switch, address

HOSTS = range(10)


class Network:
    def __init__(self, run: list[str], folder: Path, cleanup: ExitStack) -> None:
        # The last host only records, so that the record outlives every fault.
        *self._hosts, self._observer = (Host(i, folder, cleanup) for i in range(len(HOSTS) + 1))
        self.switch = Switch([host.device for host in (*self._hosts, self._observer)])
        cleanup.callback(self.switch.close)
        self.records = self._hosts[0].folder / "run"
        self.supervisors: dict[int, subprocess.Popen[bytes]] = {}
        self._run = [*run, "--hosts", ",".join(map(address, HOSTS))]

    def power_on(self, hosts: Iterable[int]) -> None:
        for index in hosts:
            host = self._hosts[index]
            command = [*self._run, "--host", address(index)]
            command += ["--out", str(host.folder / "run"), "--data", str(host.disk / "data")]
            self.supervisors[index] = host.start(host.with_own_clock(command))

    def cut_power(self, hosts: Iterable[int]) -> None:
        with ThreadPoolExecutor(len(HOSTS)) as pool:
            list(pool.map(Host.cut_power, [self._hosts[index] for index in hosts]))

    def signal(self, hosts: Iterable[int], number: signal.Signals) -> None:
        for index in hosts:
            self._hosts[index].signal(number)

    def set_clocks(self, hosts: Iterable[int], offset: str) -> None:
        for index in hosts:
            self._hosts[index].set_clock(offset)

    def split(self, one: Iterable[int], other: Iterable[int]) -> None:
        self.switch.cut(one, other)
        self.switch.cut(other, one)

    def record(self, file: Path) -> subprocess.Popen[bytes]:
        checker = [sys.executable, "-m", "checker"]
        return self._observer.start([*checker, "record", str(self.records), str(file)])

    def wait_for_start(self) -> float:
        """The scenario's start on the monotonic clock."""
        while not (self.records / "start.json").exists():
            if self.supervisors[0].poll() is not None:
                sys.exit(f"error: the run did not start; see {self.records.parent}/output.log")
            time.sleep(0.2)
        return float((self.records / "start.json").read_text())
