"""Three of four validators go back to disk snapshots, and a witness must stop them.

Usage: python -m lab.witnesses NEW OLD [STORY ...], with the programs of two releases.
"""

import argparse
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from checker import formats
from checker.formats import Json
from lab.nodes import FIRST_PORT, PATIENCE_S, BrokenError, Nodes, eventually, passes

RESTORED, WITNESS = range(3), 3
ALL = range(4)
FOLLOWER, OLD_FOLLOWER = 4, 5
# Longer than a start and its hold.
WATCHED_S = 45
FORGERS = 2000


class Network(Nodes):
    """It begins under the `old` program. Each validator keeps its files in a folder of its own."""

    def __init__(self, new: str, old: str, folder: Path) -> None:
        self.new, self.old = new, old
        self.restored = RESTORED
        self.upstreams = {FOLLOWER: 0, OLD_FOLLOWER: 0}
        for validator in ALL:
            (folder / f"home{validator}").mkdir()
        super().__init__(old, folder, len(ALL), shards=1)

    def flags(self, validator: int) -> str:
        files = f"--data home{validator}/data --signing-record home{validator}/record"
        return f"--key v{validator}.key {files} --api {self.address(validator)}"

    def node_command(self, validator: int) -> list[str]:
        if validator in self.upstreams:
            own, upstream = self.address(validator), self.address(self.upstreams[validator])
            flags = f"--data follower{validator} --upstream {upstream} --api {own}"
            return [self.lattice, "follow", *flags.split()]
        is_first = not (self.folder / f"log{validator}").stat().st_size
        return [*super().node_command(validator), *["--first-start"] * is_first]

    def start_with(self, program: str, validators: range | list[int]) -> None:
        self.lattice = program
        for validator in validators:
            self.start(validator)

    def decide(self, slot: int) -> Json:
        self.get(0, "/health")
        self.run(f"submit --key shard0.key --slot {slot} --units 9 --node {self.address(0)}")
        return self.get(WITNESS, f"/v1/verdicts/0/{slot}")

    def serve_a_verdict_and_go_back(self, program: str, has_follower: bool = False) -> Json:
        """Copies go on under `program`, and then the originals come back as they were."""
        self.start_with(self.old, ALL)
        self.decide(1)
        self.close()
        for validator in self.restored:
            home, snapshot = f"home{validator}", f"snapshot{validator}"
            (self.folder / home).rename(self.folder / snapshot)
            subprocess.run(["cp", "-a", snapshot, home], cwd=self.folder, check=True)
            self.run(f"trust {self.flags(validator)}")
        self.start_with(program, ALL)
        served = self.decide(2)
        if has_follower:
            self.start(FOLLOWER)
            self.get(FOLLOWER, "/v1/verdicts/0/2")
        self.close()
        for validator in self.restored:
            shutil.rmtree(self.folder / f"home{validator}")
            (self.folder / f"snapshot{validator}").rename(self.folder / f"home{validator}")
        return served

    def await_hold(self, seconds_left: int) -> None:
        def has_come() -> bool | None:
            wait = self.get(0, "/v1/status").get("wait") or {}
            return wait.get("seconds_left", seconds_left + 1) <= seconds_left or None

        eventually("the hold", has_come)

    def demand_that_they_stop(self) -> None:
        deadline = time.monotonic() + WATCHED_S
        while time.monotonic() < deadline:
            if any(self.ask(validator, "/health") for validator in self.restored):
                raise BrokenError("they went on without a verdict that was served")
            time.sleep(0.5)
        logs = [(self.folder / f"log{validator}").read_text() for validator in self.restored]
        if sum("lacks a vote" in log for log in logs) < 2:
            raise BrokenError("they wait, but not because the witness has exposed them")


def late_witness(network: Network, quorum: str, witness: str) -> None:
    network.serve_a_verdict_and_go_back(witness)
    network.start_with(quorum, RESTORED)
    network.await_hold(18)
    network.start_with(witness, [WITNESS])
    network.demand_that_they_stop()


def early_follower(network: Network, is_tiered: bool = False) -> None:
    """All four go back. Its only upstream would stop at its proof before any peer has heard it."""
    network.restored = ALL
    network.serve_a_verdict_and_go_back(network.new, has_follower=True)
    if is_tiered:
        network.upstreams[FOLLOWER] = OLD_FOLLOWER
        network.start_with(network.old, [OLD_FOLLOWER])
    network.start_with(network.new, [FOLLOWER])
    network.start_with(network.old, [0])
    network.get(0, "/v1/status")
    time.sleep(5)
    network.start_with(network.old, [1, 2, 3])
    network.demand_that_they_stop()


def no_witness(network: Network) -> None:
    """Shows that nothing but the witness stops them in the other stories."""
    network.serve_a_verdict_and_go_back(network.old)
    network.start_with(network.new, RESTORED)
    network.get(0, "/health")


def varint(number: int) -> bytes:
    low, rest = number & 0x7F, number >> 7
    return bytes([low | 0x80]) + varint(rest) if rest else bytes([low])


def lock_letter(finality: Json, view: int) -> bytes:
    """The content of a letter that shows this finalization, as if it were of `view`."""
    header, certificate = finality["header"], finality["certificate"]
    fields = [bytes.fromhex(certificate[name]) for name in ("signers", "signature")]
    fields.insert(0, formats.header_digest(header))
    numbers = map(varint, [3, header["version"], 2, view, finality["parent_view"]])
    return b"".join([*numbers, *(varint(len(it)) + it for it in fields), bytes(2)])


def stranger(host: int) -> socket.socket:
    """At a loopback address that no log names."""
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind((f"127.255.{host // 250}.{host % 250 + 1}", FIRST_PORT))
    line.settimeout(PATIENCE_S)
    return line


def sealed(network: Network, token: bytes, content: bytes) -> bytes:
    letter = b"\xff\xff" + bytes(18) + token[:2] + content
    return b"\xff\xff" + formats.sha256(b"\0\5" + network.network + token + letter)[:8] + letter


def flood(network: Network) -> None:
    """The witness has no key, and writes once, after forgers have used up the strangers' checks."""
    finality = network.serve_a_verdict_and_go_back(network.old)["proof"]["finality"]
    view = finality["header"]["view"]
    contents = [lock_letter(finality, view + 1)] * FORGERS + [lock_letter(finality, view)]
    nodes = [(network.host, FIRST_PORT + validator) for validator in RESTORED]
    network.start_with(network.new, RESTORED)
    network.await_hold(30)
    letters: list[list[bytes]] = []
    for host, content in enumerate(contents):
        with stranger(host) as line:
            for node in nodes:
                line.sendto(sealed(network, bytes(10), content), node)
            tokens = {node: asked[20:30] for asked, node in (line.recvfrom(2048) for _ in nodes)}
        letters.append([sealed(network, tokens[node], content) for node in nodes])
    network.await_hold(10)
    for host, own in enumerate(letters):
        with stranger(host) as line:
            for node, letter in zip(nodes, own, strict=True):
                line.sendto(letter, node)
        # No faster than the nodes' buffers take them.
        if host % 50 == 25:
            time.sleep(0.05)
    network.demand_that_they_stop()


STORIES: dict[str, Callable[[Network], None]] = {
    "new-witness": lambda it: late_witness(it, quorum=it.old, witness=it.new),
    "old-witness": lambda it: late_witness(it, quorum=it.new, witness=it.old),
    "new-follower": early_follower,
    "tiered-follower": lambda it: early_follower(it, is_tiered=True),
    "no-witness": no_witness,
    "flood": flood,
}


def play(new: str, old: str, name: str, folder: Path) -> None:
    with closing(Network(new, old, folder)) as network:
        STORIES[name](network)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m lab.witnesses", description=__doc__)
    parser.add_argument("new", type=Path, help="this release's program")
    parser.add_argument("old", type=Path, help="that of 0.6.0 or a later release")
    parser.add_argument("stories", nargs="*", help=f"all by default: {', '.join(STORIES)}")
    arguments = parser.parse_args()
    if unknown := set(arguments.stories) - set(STORIES):
        parser.error(f"no such story: {', '.join(unknown)}")
    new, old = str(arguments.new.resolve()), str(arguments.old.resolve())
    with ThreadPoolExecutor(len(STORIES)) as pool:
        names = arguments.stories or STORIES
        results = list(pool.map(lambda it: passes(it, partial(play, new, old, it)), names))
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
