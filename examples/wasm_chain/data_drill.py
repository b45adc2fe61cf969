"""Sends large blocks to one real node each, and checks who gets their data, and their verdicts.

    python data_drill.py BIN DIR

BIN holds this folder's programs. No one runs anything but the nodes.
"""

import argparse
import json
import random
import signal
import statistics
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from drill import PATIENCE_S, Json, get, is_up, read_verdicts, run, running

# Shards whose producers send their data or withhold it. The rest are the liars' league's.
SOUND, MISSING, BACKLOG, FIRST_OF_THE_LEAGUE = range(4)
SHARDS = 44
# Past the 30 s after which a lane would pass on a block whose data has come.
WITHHELD_S = 35
VOUCHERS, OBJECTOR, RESTARTED = [0, 1, 2, 3, 4], 5, 6


@dataclass
class Block:
    shard: int
    slot: int
    made: Json
    verdict: Json = field(default_factory=dict)
    wait_s: float = 0

    def flags(self) -> list[str]:
        return [f"--{key}={value}" for key, value in self.made.items()]

    def __str__(self) -> str:
        outcome = [self.verdict[key] for key in ("decision", "reason", "slashed")]
        said = " ".join(str(part) for part in outcome if part)
        return f"shard {self.shard}, slot {self.slot}: {said} after {self.wait_s:.1f} s"


def until(what: str, is_so: Callable[[], object]) -> None:
    began = time.monotonic()
    while not is_so():
        if time.monotonic() - began > PATIENCE_S:
            sys.exit(f"waited in vain until {what}")
        time.sleep(0.05)


class Network:
    def __init__(self, args: argparse.Namespace, stack: ExitStack) -> None:
        self.bin: Path = args.bin
        self.dir: Path = args.dir
        self.bytes: int = args.bytes
        self.homes = [self.dir / str(index) for index in range(args.validators)]
        # A loopback address of its own, so that the ports are free.
        self.host = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
        self.write_files()
        self.nodes = [stack.enter_context(ExitStack()) for _ in self.homes]
        for index in range(len(self.homes)):
            self.start(index)
        self.api = self.address(len(self.homes) - 1)
        follow = [self.bin / "wasm-follow", f"http://{self.api}"]
        stack.enter_context(running(*follow, cwd=self.dir, output=self.dir / "verdicts.jsonl"))
        self.await_nodes()

    def address(self, index: int) -> str:
        return f"{self.host}:{7600 + index}"

    def write_files(self) -> None:
        chain = self.bin / "wasm-chain"
        for index, home in enumerate(self.homes):
            home.mkdir(parents=True)
            run(chain, "keygen", "validator", "--address", self.address(index), cwd=home)
        run(chain, "keygen", "producer", cwd=self.dir)
        validators = [home / "validator.pub" for home in self.homes]
        members = ["--validators", *validators, "--producers", *["producer.pub"] * SHARDS]
        # With more backers, the liars would seldom be drawn to back a block.
        run(chain, "genesis", "--name=data", "--backers=1", *members, cwd=self.dir)
        for home in self.homes:
            run(chain, "init", "--key=validator.key", "--genesis=../genesis.json", cwd=home)

    def start(self, index: int) -> None:
        home, address = self.homes[index], self.address(index)
        node = [self.bin / "wasm-chain", "node", "--key=validator.key", "--genesis=../genesis.json"]
        flags = [f"--listen={address}", f"--api={address}", "--log-format=json"]
        self.nodes[index].enter_context(running(*node, *flags, cwd=home, output=home / "log"))

    def await_nodes(self) -> None:
        addresses = [self.address(index) for index in range(len(self.homes))]
        until("all are ready", lambda: all(is_up(it, after_s=0) for it in addresses))

    def lanes(self) -> list[Json]:
        return [get(self.address(it), "/v1/status")["lane"] for it in range(len(self.homes))]

    def make(
        self, shard: int, slot: int, program: str = "arithmetic", small: bool = False
    ) -> Block:
        size = [f"--bytes={0 if small else self.bytes}", "--steps=2000000"]
        nonce = f"--nonce={shard + SHARDS * slot}"
        made = json.loads(run(self.bin / "wasm-make", program, *size, nonce))
        module = self.dir / f"{made['salt']}.wasm"
        module.write_bytes(bytes.fromhex(made.pop("module")))
        return Block(shard, slot, made | {"shard": shard, "slot": slot, "data": module})

    def lie(self, liar: int, *flags: str) -> list[object]:
        who = [f"--validator={liar}", f"--key={liar}/validator.key"]
        return [self.bin / "wasm-liar", f"--node=http://{self.api}", *who, *flags]

    def votes(self, place: tuple[int, int]) -> int:
        blocks = get(self.api, "/v1/blocks")["blocks"]
        return sum(it["vote_count"] for it in blocks if (it["shard"], it["slot"]) == place)

    def parked(self) -> set[tuple[int, int]]:
        blocks = get(self.api, "/v1/blocks")["blocks"]
        return {(it["shard"], it["slot"]) for it in blocks if it.get("waits_for") == "data"}

    def withhold(self, block: Block) -> str:
        """Has it logged without its data."""
        words = [self.bin / "wasm-liar", f"--node=http://{self.api}", "--key=producer.key"]
        return run(*words, *block.flags(), cwd=self.dir)

    def decide(self, block: Block, *lies: list[object]) -> Block:
        """The producer is in league with any liars, and sends no data until they are heard."""
        submit = [self.bin / "wasm-chain", "submit", "--key=producer.key", f"--node={self.api}"]
        began, place = time.monotonic(), (block.shard, block.slot)
        with ThreadPoolExecutor(len(lies) + 1) as pool:
            sent = [pool.submit(run, *words, *block.flags(), cwd=self.dir) for words in lies]
            sent += [pool.submit(self.withhold, block)] if lies else []
            until("the liars are heard", lambda: not lies or self.votes(place) >= len(lies))
            run(*submit, f"--timeout={PATIENCE_S}s", "--no-wait", *block.flags(), cwd=self.dir)
            for command in sent:
                command.result()
        until(f"{place} has a verdict", lambda: place in self.verdicts())
        block.verdict, block.wait_s = self.verdicts()[place], time.monotonic() - began
        return block

    def verdicts(self) -> dict[tuple[int, int], Json]:
        return read_verdicts(self.dir / "verdicts.jsonl")

    def total(self, figure: str) -> int:
        return sum(lane[figure] for lane in self.lanes())

    def data(self, index: int, block: Block) -> bytes:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://{self.address(index)}/v1/blocks/{block.shard}/{block.slot}/data"
        with direct.open(url, timeout=60) as answer:
            return bytes(answer.read())


def expect(block: Block, decision: str, reason: str | None, slashed: list[int]) -> Iterator[str]:
    found = [block.verdict[key] for key in ("decision", "reason", "slashed")]
    if found != [decision, reason, slashed]:
        yield f"expected {decision} {reason} {slashed}, but got {block}"


def contract(network: Network) -> Iterator[str]:
    """`check-executor` passes on a large block."""
    made = network.make(SOUND, 3000).made
    flags = [f"--{key}={made[key]}" for key in ("shard", "units", "data")]
    command = [f"{network.bin}/wasm-chain", "check-executor", "--json", *flags]
    done = subprocess.run(command, check=False, cwd=network.homes[0], stdout=subprocess.PIPE)
    if not json.loads(done.stdout)["passed"]:
        yield f"expected no check to fail, but got {done.stdout!r}"


def sound_blocks(network: Network) -> Iterator[str]:
    """Blocks are accepted, and only those who are asked to run one fetch it."""
    count, blocks = len(network.homes), list[Block]()
    for size, slots in [("small", range(10)), ("large", range(10, 30))]:
        before = [network.total(figure) for figure in ("fetched", "fetch_us")]
        alike = [network.decide(network.make(SOUND, it, small=size == "small")) for it in slots]
        fetched = network.total("fetched") - before[0]
        fetch_ms = (network.total("fetch_us") - before[1]) / max(fetched, 1) / 1000
        wait_s, blocks = statistics.median(block.wait_s for block in alike), blocks + alike
        print(
            f"{alike[0].made['data'].stat().st_size} bytes: fetched by {fetched / len(alike):.1f}"
            f" of {count} in a mean of {fetch_ms:.1f} ms, and decided in {wait_s:.2f} s"
        )
    for block in blocks:
        yield from expect(block, "accept", None, [])
    fetched, runs = network.total("fetched"), network.total("executions")
    print(f"{fetched} fetches for {runs} runs, in place of {count * len(blocks)}")
    # A verdict can come between a fetch and its run.
    if not 0.9 * fetched <= runs <= 0.75 * count * len(blocks):
        yield "validators fetched blocks that they did not need"


def withheld_data(network: Network) -> Iterator[str]:
    """Data that is withheld is never judged and harms no one else, and its block goes on later."""
    places = [(MISSING, 0), *((BACKLOG, slot) for slot in range(6))]
    withheld, sound = [network.make(*it) for it in places], list[Block]()
    with ThreadPoolExecutor(len(withheld)) as pool:
        sent, began = pool.map(network.withhold, withheld), time.monotonic()
        while time.monotonic() < began + WITHHELD_S:
            sound.append(network.decide(network.make(SOUND, 100 + len(sound))))
        list(sent)
        until("the blocks wait for their data", lambda: network.parked() == set(places))
        if network.verdicts().keys() & places:
            yield "a block without its data got a verdict"
        print(*pool.map(network.decide, withheld), sep="\n")
    waits_s = [block.wait_s for block in sound]
    median_s = statistics.median(waits_s)
    print(
        f"{len(sound)} sound blocks meanwhile: median {median_s:.2f} s, worst {max(waits_s):.2f} s"
    )
    if median_s >= 4 or max(waits_s) >= 30:
        yield "sound blocks waited for other shards' data"
    for block in sound + withheld:
        yield from expect(block, "accept", None, [])


def restart(network: Network) -> Iterator[str]:
    """One validator is down while blocks are decided. Then all restart, and give their data."""
    blocks = [network.make(SOUND, slot) for slot in range(1000, 1004)]
    with ThreadPoolExecutor() as pool:
        decided = pool.map(network.decide, blocks)
        network.nodes[RESTARTED].close()
        for block in decided:
            yield from expect(block, "accept", None, [])
    for index, node in enumerate(network.nodes):
        node.close()
        network.start(index)
        until("it is ready", partial(is_up, network.address(index), after_s=0))
    for index, block in enumerate(blocks, RESTARTED):
        if network.data(index, block) != block.made["data"].read_bytes():
            yield f"validator {index} gave other data for {block}"


def disputes(network: Network) -> Iterator[str]:
    """A false objection and false vouches are slashed, though one node alone gets the data."""
    block = network.decide(network.make(SOUND, 2000), network.lie(OBJECTOR, "--object"))
    print(block)
    yield from expect(block, "accept", None, [OBJECTOR])
    for shard in range(FIRST_OF_THE_LEAGUE, SHARDS):
        block = network.decide(network.make(shard, 0, "trap"), *map(network.lie, VOUCHERS))
        # Unless a liar is drawn to back it, no dispute is needed.
        if block.verdict["reason"] != "refused":
            break
    print(block)
    yield from expect(block, "reject", "disputed", VOUCHERS)


def aftermath(network: Network) -> Iterator[str]:
    """Only the liars are marked."""
    for entry in get(network.api, "/v1/validators")["validators"]:
        flags = [
            flag for flag in ("idle", "often_outvoted", "often_refuted") if entry["work"][flag]
        ]
        marks = flags + [mark for mark in ("slashes", "benched") if entry[mark]]
        if marks and entry["validator"] not in [*VOUCHERS, OBJECTOR]:
            yield f"validator {entry['validator']} is honest, and has {marks}"
    for index, lane in enumerate(network.lanes()):
        if lane["fault"] or lane["crashes"]:
            yield f"validator {index}'s lane is in trouble: {lane}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("bin", type=lambda path: Path(path).resolve())
    parser.add_argument("dir", type=lambda path: Path(path).resolve())
    parser.add_argument("--validators", type=int, default=22, help="at least 20")
    parser.add_argument("--bytes", type=int, default=5_000_000, help="of data in a block")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    faults = list[str]()
    with ExitStack() as stack:
        network = Network(parser.parse_args(), stack)
        for step in (contract, sound_blocks, withheld_data, disputes, aftermath, restart):
            print(f"\n{step.__doc__}", flush=True)
            faults += step(network)
    sys.exit("\n".join(faults) or 0)


if __name__ == "__main__":
    main()
