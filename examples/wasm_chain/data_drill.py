"""Runs large blocks that only their producer holds on real nodes, and checks who fetches what.

    python data_drill.py BIN DIR

BIN holds this folder's programs. Each validator serves what it has fetched with `wasm-serve`, and
this script plays the producers' servers, good and bad.
"""

import argparse
import json
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from drill import PATIENCE_S, Json, get, is_up, read_verdicts, run, running

# A shard for each way in which a producer serves its data. The rest are the liars' league's.
SOUND, ONCE, SLOW, MISSING, CORRUPT, HANGING, ENDLESS, FIRST_OF_THE_LEAGUE = range(8)
SHARDS = 48
SLOW_S = 4
# A node's first try for a block's data lasts so long.
FIRST_TRY_S = 30
VOUCHERS, OBJECTOR, RESTARTED = [0, 1, 2, 3, 4], 5, 6


@dataclass
class Block:
    shard: int
    slot: int
    made: Json
    verdict: Json = field(default_factory=dict)
    wait_s: float = 0

    def __str__(self) -> str:
        outcome = [self.verdict[key] for key in ("decision", "reason", "slashed")]
        said = " ".join(str(part) for part in outcome if part)
        return f"shard {self.shard}, slot {self.slot}: {said} after {self.wait_s:.1f} s"


class Producers(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, host: str, download: type["Download"]) -> None:
        super().__init__((host, 0), download)
        self.modules: dict[str, bytes] = {}
        self.shards_asked: list[int] = []
        self.is_mended = False


class Download(BaseHTTPRequestHandler):
    server: Producers

    def do_GET(self) -> None:
        _, shard, name = self.path.split("/")
        self.server.shards_asked.append(int(shard))
        with suppress(ConnectionError):
            self.serve(SOUND if self.server.is_mended else int(shard), name)

    def serve(self, shard: int, name: str) -> None:
        modules = self.server.modules
        module = modules.pop(name, None) if shard == ONCE else modules.get(name)
        if shard == HANGING:
            self.rfile.read()
        elif shard == MISSING or not module:
            self.send_error(404)
        else:
            self.send_response(200)
            self.end_headers()
            if shard == CORRUPT:
                module = module[:-1] + b"!"
            for part in range(8):
                time.sleep(SLOW_S / 8 if shard == SLOW else 0)
                self.wfile.write(module[len(module) * part // 8 : len(module) * (part + 1) // 8])
            while shard == ENDLESS:
                self.wfile.write(module)

    def log_message(self, format: str, *args: object) -> None:
        pass


def until(what: str, is_so: Callable[[], object]) -> None:
    began = time.monotonic()
    while not is_so():
        if time.monotonic() - began > PATIENCE_S:
            sys.exit(f"waited in vain until {what}")
        time.sleep(0.05)


class Network:
    def __init__(
        self, args: argparse.Namespace, stack: ExitStack, download: type[Download]
    ) -> None:
        self.bin: Path = args.bin
        self.dir: Path = args.dir
        self.bytes: int = args.bytes
        self.patience_s: float = PATIENCE_S
        self.homes = [self.dir / str(index) for index in range(args.validators)]
        # A loopback address of its own, so that the ports are free.
        self.host = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
        self.producers = Producers(self.host, download)
        threading.Thread(target=self.producers.serve_forever, daemon=True).start()
        self.write_files()
        self.nodes = [stack.enter_context(ExitStack()) for _ in self.homes]
        for index, home in enumerate(self.homes):
            serve = [self.bin / "wasm-serve", f"--listen={self.host}:{8600 + index}"]
            stack.enter_context(running(*serve, cwd=home, output=home / "serve.log"))
            self.start(index)
        self.api = self.address(len(self.homes) - 1)
        follow = [self.bin / "wasm-follow", f"http://{self.api}"]
        stack.enter_context(running(*follow, cwd=self.dir, output=self.dir / "verdicts.jsonl"))
        self.await_nodes()

    def address(self, index: int) -> str:
        return f"{self.host}:{7600 + index}"

    def write_files(self) -> None:
        chain, producers = self.bin / "wasm-chain", f"{self.host}:{self.producers.server_port}"
        sources = {
            "producers": {shard: f"http://{producers}/{shard}" for shard in range(SHARDS)},
            "validators": {it: f"http://{self.host}:{8600 + it}" for it in range(len(self.homes))},
        }
        for index, home in enumerate(self.homes):
            home.mkdir(parents=True)
            (home / "sources.json").write_text(json.dumps(sources))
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
        self.producers.modules[f"{made['salt']}.wasm"] = bytes.fromhex(made.pop("module"))
        return Block(shard, slot, made | {"shard": shard, "slot": slot})

    def lie(self, liar: int, *flags: str) -> list[object]:
        who = [f"--validator={liar}", f"--key={liar}/validator.key"]
        return [self.bin / "wasm-liar", f"--node=http://{self.api}", *who, *flags]

    def votes(self, place: tuple[int, int]) -> int:
        blocks = get(self.api, "/v1/blocks")["blocks"]
        return sum(it["vote_count"] for it in blocks if (it["shard"], it["slot"]) == place)

    def parked(self) -> set[tuple[int, int]]:
        blocks = get(self.api, "/v1/blocks")["blocks"]
        return {(it["shard"], it["slot"]) for it in blocks if it.get("waits_for") == "data"}

    def decide(self, block: Block, *lies: list[object]) -> Block:
        """The producer is in league with any liars, and serves no data until they are heard."""
        name, modules = f"{block.made['salt']}.wasm", self.producers.modules
        withheld = {name: modules.pop(name)} if lies else {}
        flags = [f"--{key}={value}" for key, value in block.made.items()]
        submit = [self.bin / "wasm-chain", "submit", "--key=producer.key", f"--node={self.api}"]
        submit.append(f"--timeout={self.patience_s:.0f}s")
        began, place = time.monotonic(), (block.shard, block.slot)
        with ThreadPoolExecutor(len(lies) + 1) as pool:
            commands = [*lies, [*submit, "--no-wait"]]
            sent = pool.map(lambda words: run(*words, *flags, cwd=self.dir), commands)
            until("the liars are heard", lambda: not lies or self.votes(place) >= len(lies))
            modules.update(withheld)
            list(sent)
        verdicts = self.dir / "verdicts.jsonl"
        until(f"{place} has a verdict", lambda: place in read_verdicts(verdicts))
        block.verdict, block.wait_s = read_verdicts(verdicts)[place], time.monotonic() - began
        return block

    def downloads(self, *blocks: Block) -> list[Json]:
        """What the validators' logs say of each."""
        places = {(block.shard, block.slot) for block in blocks}
        events = (
            json.loads(line) | {"validator": index}
            for index, home in enumerate(self.homes)
            for line in (home / "log").read_text().split("\n")[:-1]
            if "fetched a module" in line
        )
        return [event for event in events if (event["shard"], event["slot"]) in places]

    def files(self, index: int) -> list[Path]:
        return list(self.homes[index].glob("fetched/*"))


def expect(block: Block, decision: str, reason: str | None, slashed: list[int]) -> Iterator[str]:
    found = [block.verdict[key] for key in ("decision", "reason", "slashed")]
    if found != [decision, reason, slashed]:
        yield f"expected {decision} {reason} {slashed}, but got {block}"


def contract(network: Network) -> Iterator[str]:
    """`check-executor` passes on a block that it must fetch, and names a corrupt one."""
    for shard, expected in [(SOUND, []), (CORRUPT, ["fetch"])]:
        made = network.make(shard, 3000).made
        flags = [f"--{key}={made[key]}" for key in ("shard", "units", "salt")]
        command = [f"{network.bin}/wasm-chain", "check-executor", "--json", *flags]
        done = subprocess.run(command, check=False, cwd=network.homes[0], stdout=subprocess.PIPE)
        checks = json.loads(done.stdout)["checks"]
        if [check["check"] for check in checks if not check["passed"]] != expected:
            yield f"expected {expected} to fail, but got {checks}"


def sound_blocks(network: Network) -> Iterator[str]:
    """Blocks are accepted, and only those who are asked to run one fetch it."""
    count, blocks = len(network.homes), list[Block]()
    for size, slots in [("small", range(10)), ("large", range(10, 30))]:
        alike = [network.decide(network.make(SOUND, it, small=size == "small")) for it in slots]
        downloads, blocks = network.downloads(*alike), blocks + alike
        wait_s = statistics.median(block.wait_s for block in alike)
        fetch_ms = statistics.median(it["time_us"] for it in downloads) / 1000
        print(
            f"{downloads[0]['bytes']} bytes: fetched by {len(downloads) / len(alike):.1f} of"
            f" {count} in a median of {fetch_ms:.1f} ms, and decided in {wait_s:.2f} s"
        )
    for block in blocks:
        yield from expect(block, "accept", None, [])
    downloads = network.downloads(*blocks)
    runs = sum(lane["executions"] for lane in network.lanes())
    print(f"{len(downloads)} downloads for {runs} runs, in place of {count * len(blocks)}")
    if max(Counter((it["validator"], it["slot"]) for it in downloads).values()) > 1:
        yield "a validator fetched a block twice"
    # A verdict can come between a fetch and its run.
    if not 0.9 * len(downloads) <= runs <= 0.75 * count * len(blocks):
        yield "validators fetched blocks that they did not need"


def scarce_data(network: Network) -> Iterator[str]:
    """A producer serves its block once, and the validators get it from each other."""
    block = network.decide(network.make(ONCE, 0))
    print(f"{block}, fetched by {len(network.downloads(block))}")
    yield from expect(block, "accept", None, [])


def bad_data(network: Network) -> Iterator[str]:
    """Slow, missing, corrupt, hanging and endless data is never judged, and harms no one else."""
    places = [(MISSING, 0), (CORRUPT, 0), (ENDLESS, 0), *((HANGING, slot) for slot in range(6))]
    bad, slow = [network.make(*it) for it in places], [network.make(SLOW, it) for it in range(5)]
    sound = list[Block]()
    with ThreadPoolExecutor(len(bad) + 1) as pool:
        waits = [pool.submit(network.decide, block) for block in bad]
        slow_ones = pool.submit(lambda: [network.decide(block) for block in slow][-1])
        while not slow_ones.done():
            sound.append(network.decide(network.make(SOUND, 100 + len(sound))))
        until("the blocks wait for their data", lambda: network.parked() == set(places))
        wasted = max(map(network.producers.shards_asked.count, (CORRUPT, ENDLESS)))
        if network.downloads(*bad) or any(wait.done() for wait in waits):
            yield "bad data was stored, or got a verdict"
        network.producers.is_mended = True
        print(*(wait.result() for wait in [*waits, slow_ones]), sep="\n")
    waits_s = [block.wait_s for block in sound]
    median_s = statistics.median(waits_s)
    print(
        f"{len(sound)} sound blocks meanwhile: median {median_s:.2f} s, worst {max(waits_s):.2f} s"
    )
    if median_s >= min(block.wait_s for block in slow) or max(waits_s) >= FIRST_TRY_S:
        yield "sound blocks waited for other shards' data"
    for block in slow + sound + bad:
        yield from expect(block, "accept", None, [])
    print(f"a block's bad data was downloaded {wasted} times")
    if wasted > 3 * len(network.homes):
        yield "bad data took bandwidth that other shards may need"


def restart(network: Network) -> Iterator[str]:
    """A validator is down while the blocks whose data it holds are decided."""
    slots = iter(range(1000, 2000))
    blocks = [network.make(SOUND, next(slots)) for _ in range(4)]
    with ThreadPoolExecutor() as pool:
        before = set(network.files(RESTARTED))
        waits = [pool.submit(network.decide, block) for block in blocks]
        while set(network.files(RESTARTED)) <= before:
            if all(wait.done() for wait in waits):
                waits.append(pool.submit(network.decide, network.make(SOUND, next(slots))))
            time.sleep(0.01)
        network.nodes[RESTARTED].close()
    print(f"validator {RESTARTED} stopped with {len(network.files(RESTARTED))} files")
    network.start(RESTARTED)
    network.await_nodes()
    for wait in waits:
        yield from expect(wait.result(), "accept", None, [])


def disputes(network: Network) -> Iterator[str]:
    """A false objection and false vouches are slashed."""
    block = network.decide(network.make(SOUND, 2000), network.lie(OBJECTOR, "--object"))
    print(f"{block}, fetched by {len(network.downloads(block))}")
    yield from expect(block, "accept", None, [OBJECTOR])
    for shard in range(FIRST_OF_THE_LEAGUE, SHARDS):
        block = network.decide(network.make(shard, 0, "trap"), *map(network.lie, VOUCHERS))
        # Unless a liar is drawn to back it, no dispute is needed.
        if block.verdict["reason"] != "refused":
            break
    print(f"{block}, fetched by {len(network.downloads(block))}")
    yield from expect(block, "reject", "disputed", VOUCHERS)


def aftermath(network: Network) -> Iterator[str]:
    """Only the liars are marked, and all fetched data is deleted."""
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
    until("all data is deleted", lambda: not any(map(network.files, range(len(network.homes)))))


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
        network = Network(parser.parse_args(), stack, Download)
        for step in (contract, sound_blocks, scarce_data, bad_data, restart, disputes, aftermath):
            print(f"\n{step.__doc__}", flush=True)
            faults += step(network)
    sys.exit("\n".join(faults) or 0)


if __name__ == "__main__":
    main()
