"""Measures what grows with a network's age. See journal/age.md."""

import argparse
import hashlib
import json
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from checker import formats
from checker.checks.proofs import certificate_flaw, is_under_root, voting_keys
from checker.formats import Json
from lab.aged.network import Network, aged
from lab.nodes import BrokenError
from lab.serving.reads import time_reads

SHARDS = 40
SLOTS_A_DAY = 14_400
ERAS_A_DAY = 3000
EMPTY = 3
EXAMPLE = Path(__file__).resolve().parents[2] / "examples/client.py"


def say(what: str, **figures: object) -> None:
    rounded = {key: round(it, 2) if isinstance(it, float) else it for key, it in figures.items()}
    print(what, json.dumps(rounded), flush=True)


def timed_start(network: Network, seat: int, is_met: Callable[[Json], bool]) -> tuple[float, Json]:
    began = time.monotonic()
    network.start(seat)
    status = network.until(seat, is_met)
    return time.monotonic() - began, status


def is_voting(status: Json) -> bool:
    return bool(status["ready"] and status["node"]["voting"])


def start_all(network: Network) -> None:
    for seat in range(EMPTY + 1):
        network.start(seat)
    for seat in range(EMPTY):
        network.until(seat, is_voting)


def sample(network: Network, seat: int, days: float) -> Counter[int]:
    """Asks for old verdicts at random. Each must come with a true proof, or be put off with 503."""
    genesis, codes = json.loads((network.folder / "genesis.json").read_text()), Counter[int]()
    signers = formats.network_id(genesis), voting_keys(genesis), formats.quorum(genesis["rules"])
    for sequence in random.choices(range(int(days * SLOTS_A_DAY) * SHARDS), k=200):
        code, verdict = network.request(
            seat, f"/v1/verdicts/{sequence % SHARDS}/{sequence // SHARDS}"
        )
        codes[code] += 1
        if code == 200:
            flaw = certificate_flaw(verdict["proof"]["finality"], *signers)
            is_it = verdict["digest"] == hashlib.sha256(sequence.to_bytes(8)).hexdigest()
            if flaw or not is_it or not is_under_root(verdict):
                raise BrokenError(f"verdict {sequence} is false: {verdict}")
        elif code != 503:
            raise BrokenError(f"verdict {sequence} got {code}: {verdict}")
    return codes


def run_example(network: Network, seat: int, slot: int) -> float:
    """The example client submits a block, and checks its verdict from the genesis file."""
    began = time.monotonic()
    flags = f"--node {network.url(seat)} --key shard0.key --slot {slot}"
    command = [sys.executable, str(EXAMPLE), *flags.split()]
    done = subprocess.run(command, cwd=network.folder, capture_output=True, text=True, check=False)
    if "accept, and the proof holds" not in done.stdout:
        raise BrokenError(f"the example: {done.stdout}{done.stderr[-2000:]}")
    return time.monotonic() - began


def empty(args: argparse.Namespace) -> None:
    """A node without a data folder, beside three that have days of verdicts."""
    shape = f"--days {args.days} --disputes {args.disputes} --whole {args.whole}"
    with aged(
        args.lattice, args.generator, args.folder, shape + " --sparse" * args.sparse
    ) as network:
        # An index is longer than what it has written, and sparse verdicts stand for their length.
        sizes = {
            file.name: file.stat().st_size
            if file.name == "verdicts"
            else file.stat().st_blocks * 512
            for file in (network.folder / "data0").iterdir()
        }
        daily = {name: size / 1e6 / args.days for name, size in sizes.items() if size > 1e6}
        say("megabytes a day", all=sum(sizes.values()) / 1e6 / args.days, **daily)
        start_all(network)
        for round_ in range(args.rounds):
            network.kill(0)
            seconds, _ = timed_start(network, 0, lambda _: True)
            network.until(0, is_voting)
            say("start", seconds=seconds, mebibytes=network.mebibytes(0))
            network.kill(EMPTY)
            network.wipe(EMPTY)
            seconds, status = timed_start(network, EMPTY, is_voting)
            began, missing = time.monotonic(), status.get("missing_verdicts", 0)
            say("votes", seconds=seconds, missing=missing, codes=sample(network, EMPTY, args.days))
            run_example(network, EMPTY, int(args.days * SLOTS_A_DAY) + 1 + round_)

        def is_over(status: Json) -> bool:
            return not status.get("missing_verdicts") or time.monotonic() - began > args.fill_s

        status = network.until(EMPTY, is_over)
        seconds, left = time.monotonic() - began, status.get("missing_verdicts", 0)
        say("fetched", verdicts=missing - left, seconds=seconds, mebibytes=network.mebibytes(EMPTY))
        say("served", **{f"by {seat}": sample(network, seat, args.days) for seat in (0, EMPTY)})
        whole = 0 if left else EMPTY
        network.kill(whole)
        subprocess.run([*network.generate, f"--check={whole}"], check=True)
        say("the verdicts are right", validator=whole)


def reads(args: argparse.Namespace) -> None:
    """Each route and page of a node that has days of verdicts."""
    shape = f"--days {args.days} --disputes {args.disputes}" + " --sparse" * args.sparse
    with aged(args.lattice, args.generator, args.folder, shape) as network:
        start_all(network)
        time_reads(network.url(0))


def start(args: argparse.Namespace) -> None:
    """One of 900 validators, alone, after days of turnover."""
    shape = f"--turnover-days {args.days} --validators 900 --folders 1"
    with aged(args.lattice, args.generator, args.folder, shape) as network:
        # The first start is that after an upgrade, which finds no index.
        (network.folder / "data0/handovers.redb").unlink()
        for what in ["first start"] + ["start"] * args.rounds:
            seconds, _ = timed_start(network, 0, lambda _: True)
            time.sleep(2)
            status = network.until(0, lambda _: True)
            if status["era"] != int(args.days * ERAS_A_DAY):
                raise BrokenError(f"it is in era {status['era']}")
            say(what, seconds=seconds, mebibytes=network.mebibytes(0))
            network.kill(0)
        say("files", **{f.name: f.stat().st_blocks * 512 for f in network.folder.glob("data0/h*")})


def newcomer(args: argparse.Namespace) -> None:
    """A new operator is given a seat, after days of turnover."""
    with aged(args.lattice, args.generator, args.folder, f"--turnover-days {args.days}") as network:
        # Files without signing records are believed only once all have answered.
        start_all(network)
        network.kill(EMPTY)
        era, node = network.until(0, is_voting)["era"], f"--node {network.url(0)} --timeout 1h"
        new = EMPTY + 1
        network.run(f"keygen v{new} --address 127.0.0.1:{network.port + new}")
        began = time.monotonic()
        network.run(f"propose --key v0.key --seat {EMPTY}=v{new}.pub {node}")
        say("a command", seconds=time.monotonic() - began)
        motion = network.run(f"pending --json {node}").split('"')[3]
        for seat in range(1, EMPTY):
            network.run(f"approve {motion} --key v{seat}.key {node}")
        began = time.monotonic()
        network.start(new)
        network.until(0, lambda status: status["era"] > era)
        seated = time.monotonic()
        network.until(new, is_voting)
        say("a new operator", seated_s=seated - began, votes_s_later=time.monotonic() - seated)


def proofs(args: argparse.Namespace) -> None:
    """An empty node and a new client, after days of turnover."""
    with aged(args.lattice, args.generator, args.folder, f"--turnover-days {args.days}") as network:
        began = time.monotonic()
        start_all(network)
        network.until(EMPTY, is_voting)
        say("votes", seconds=time.monotonic() - began, mebibytes=network.mebibytes(EMPTY))
        first, again = (run_example(network, EMPTY, slot) for slot in (1, 2))
        say("the example", first_s=first, again_s=again)
        plain = ["/v1/verdicts/0/1", "/v1/verdicts?proofs=true", "/v1/stakes", "/v1/validators/3"]
        codes = {path: network.request(EMPTY, path)[0] for path in plain}
        say("plain reads", **codes, mebibytes=network.mebibytes(EMPTY))
        if set(codes.values()) != {200}:
            raise BrokenError("a plain read failed")


def main() -> None:
    measures = {measure.__name__: measure for measure in (empty, reads, start, newcomer, proofs)}
    parser = argparse.ArgumentParser(prog="python -m lab.aged", description=__doc__)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("days", type=float)
    parser.add_argument("--lattice", type=Path, default="target/release/lattice")
    parser.add_argument("--generator", type=Path, default="target/release/examples/aged")
    parser.add_argument("--folder", type=Path, default=".", help="where there is room for the data")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--disputes", type=int, default=5, help="a minute")
    parser.add_argument("--sparse", action="store_true", help="keep signatures off the disk")
    parser.add_argument("--whole", type=int, default=3, help="how many peers hold the verdicts")
    parser.add_argument("--fill-s", type=float, default=300, help="how long to watch them fetched")
    args = parser.parse_args()
    args.lattice, args.folder = args.lattice.resolve(), args.folder.resolve()
    measures[args.measure](args)


main()
