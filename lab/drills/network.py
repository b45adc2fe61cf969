"""Validators that an operator starts by hand, and a client of theirs."""

import itertools
import subprocess
import time
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path

from checker import formats
from checker.formats import Json
from lab.drills.relay import Relay
from lab.nodes import FIRST_PORT, BrokenError, Nodes

PROMISED_S = 60
SHARDS = 120


def demand(is_true: object, complaint: str) -> None:
    if not is_true:
        raise BrokenError(complaint)


def verdict_path(block: Json) -> str:
    return f"/v1/verdicts/{block['shard']}/{block['slot']}"


class Network(Nodes):
    """Its datagrams go through `relay`."""

    shards = SHARDS

    def __init__(self, lattice: str, folder: Path, count: int) -> None:
        self._slots = itertools.count(1)
        source = Path(__file__).with_name("shim.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "shim.so", source], check=True)
        super().__init__(lattice, folder, count, self.shards)

    @cached_property
    def relay(self) -> Relay:
        return Relay(self.host, FIRST_PORT, self.count)

    def close(self) -> None:
        super().close()
        self.relay.close()

    def peer_address(self, validator: int) -> str:
        return f"{self.host}:{self.relay.ports[validator]}"

    def listen_address(self, validator: int) -> str:
        return self.address(validator)

    def node_command(self, validator: int) -> list[str]:
        preload = ["env", f"LD_PRELOAD={self.folder / 'shim.so'}"]
        listen = ["--listen", self.listen_address(validator)]
        return [*preload, *super().node_command(validator), *listen]

    def set_shim(self, name: str, value: object) -> None:
        draft = self.folder / "draft"
        draft.write_text(str(value))
        draft.replace(self.folder / name)

    def data(self, validator: int) -> Path:
        return self.folder / f"data{validator}"

    def start_all(self, validators: Iterable[int]) -> None:
        for validator in validators:
            self.start(validator)

    def kill_all(self, validators: Iterable[int]) -> None:
        for validator in validators:
            self.kill(validator)

    def bring_up(self) -> None:
        self.start_all(range(self.count))
        self.await_health(range(self.count))

    def restart_empty(self, validator: int) -> None:
        self.kill(validator)
        self.wipe(validator)
        self.start(validator)

    def height(self) -> int:
        return int(self.get(0, "/v1/status")["height"])

    def await_height(self, goal: int) -> None:
        height, moved = 0, time.monotonic()
        while height < goal:
            if (reached := self.height()) > height:
                height, moved = reached, time.monotonic()
            demand(time.monotonic() < moved + PROMISED_S, f"the log stands still at {height}")
            time.sleep(0.5)

    def status_text(self, validator: int) -> str:
        command = [self.lattice, "status", "--node", self.address(validator)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        return done.stdout + done.stderr

    def new_block(self, shard: int = 0) -> Json:
        slot = next(self._slots)
        salt = formats.sha256(slot.to_bytes(4))
        result = formats.workload_result(1, salt)
        return {
            "shard": shard,
            "slot": slot,
            "units": 1,
            "salt": salt.hex(),
            "result": result.hex(),
        }

    def submit(self, via: int, block: Json) -> bool:
        return bool(self.ask(via, "/v1/blocks", self.sign(f"shard{block['shard']}", block)))

    def verdict(self, via: int = 0, shard: int = 0) -> Json:
        """Submits a good block, which must be accepted in time (P5, P7)."""
        block, deadline = self.new_block(shard), time.monotonic() + PROMISED_S
        is_logged = False
        while (verdict := self.ask(via, verdict_path(block))) is None:
            demand(time.monotonic() < deadline, f"a block had no verdict after {PROMISED_S} s")
            is_logged = is_logged or self.submit(via, block)
            time.sleep(0.2)
        demand(verdict["decision"] == "accept", f"a good block was rejected: {verdict}")
        return verdict


class NamedNetwork(Network):
    """Its validators know each other by names, and talk without the relay."""

    def peer_address(self, validator: int) -> str:
        self.move(validator, self.host)
        return f"v{validator}.test:{FIRST_PORT + validator}"

    def listen_address(self, validator: int) -> str:
        return f"{(self.folder / f'v{validator}.test').read_text()}:{FIRST_PORT + validator}"

    def move(self, validator: int, host: str) -> None:
        self.set_shim(f"v{validator}.test", host)
