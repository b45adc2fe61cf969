"""Puts the WebAssembly chain through good and bad programs on real nodes, and checks each verdict.

    python drill.py local BIN DIR             # seven validators on this machine, two of them liars

On separate machines, copy DIR to each after the first step:

    python drill.py setup BIN DIR --hosts a:7600 b:7600 c:7600 d:7600 --liars 1
    python drill.py serve BIN DIR 0           # on a, and so on; it runs until it is stopped
    python drill.py produce BIN DIR           # beside any one of them

BIN holds this folder's programs. Each validator's HTTP port is its UDP port, on loopback.
"""

import argparse
import json
import os
import random
import resource
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SHARDS = 40
LATE_S = 2
# Past the 30 s for which a lane tries after errors that it cannot put down to missing data.
PARKED_S = 35
PATIENCE_S = 240


@dataclass(frozen=True)
class Case:
    program: str
    seconds: float
    decision: str
    # When validators get the module: "early", "late" or "once parked".
    data: str = "early"
    # Whether the liars vouch for it.
    lie: bool = False
    # Its gas limit, as a multiple of what it needs.
    gas: float = 1


CASES = {
    "arithmetic": Case("arithmetic", 0.25, "accept"),
    "memory-bound": Case("memory", 0.25, "accept"),
    "spare gas": Case("arithmetic", 0.25, "accept", gas=1000),
    "late data": Case("arithmetic", 0.1, "accept", data="late"),
    "no data": Case("arithmetic", 0.1, "accept", data="once parked"),
    "out of gas": Case("arithmetic", 0.1, "reject", gas=0.9),
    "trapping": Case("trap", 0.1, "reject", lie=True),
    "underpriced": Case("underpriced", 8, "reject", lie=True),
    "endless": Case("endless", 0.1, "reject", lie=True),
}
GOOD = [name for name, case in CASES.items() if case.decision == "accept" and name != "no data"]


def run(*words: object, cwd: Path | None = None) -> str:
    command = [str(word) for word in words]
    return subprocess.run(command, cwd=cwd, check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def running(*words: object, cwd: Path, output: Path) -> Iterator[subprocess.Popen[bytes]]:
    with output.open("ab") as file:
        process = subprocess.Popen([str(word) for word in words], cwd=cwd, stdout=file, stderr=file)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def get(api: str, path: str) -> Json:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{api}{path}", timeout=10) as answer:
        body: Json = json.load(answer)
        return body


def is_up(api: str, after_s: float) -> bool:
    time.sleep(after_s)
    try:
        return bool(get(api, "/v1/status")["ready"])
    except OSError:
        return False


def steps_per_second(programs: Path, program: str) -> float:
    def cpu_s(steps: int) -> float:
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        run(programs / "wasm-make", program, "--steps", steps)
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before

    steps = 10_000
    while (seconds := cpu_s(steps)) < 0.4:
        steps *= 2
    return steps / seconds


def plan_blocks(programs: Path, rounds: int, good: int, lies: int) -> list[Json]:
    """Each round has every case. Cheap lies follow, since a liar must be drawn to back one. Good
    blocks come last again, when the data of all earlier ones is gone."""
    measured = ("arithmetic", "memory", "underpriced")
    speeds = {program: steps_per_second(programs, program) for program in measured}

    def block(number: int, name: str) -> Json:
        case = CASES[name]
        steps = int(case.seconds * speeds.get(case.program, speeds["arithmetic"]))
        words = [case.program, "--steps", steps, "--nonce", number]
        made: Json = json.loads(run(programs / "wasm-make", *words))
        place = {"shard": number % SHARDS, "slot": 1 + number // SHARDS}
        return made | place | {"case": name, "units": int(made["units"] * case.gas)}

    names = [*CASES, *GOOD[:2] * (good // 2)] * rounds + ["trapping"] * lies + GOOD
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        return list(pool.map(block, range(len(names)), names))


def setup(args: argparse.Namespace) -> None:
    chain, folder = args.bin / "wasm-chain", args.dir
    for index, host in enumerate(args.hosts):
        (folder / str(index) / "blocks").mkdir(parents=True)
        run(chain, "keygen", f"{index}/validator", "--address", host, cwd=folder)
    run(chain, "keygen", "producer", cwd=folder)
    validators = [f"{index}/validator.pub" for index in range(len(args.hosts))]
    members = ["--validators", *validators, "--producers", *["producer.pub"] * SHARDS]
    reference = ["--reference-probe-ns", run(chain, "probe").strip()]
    run(chain, "genesis", "--name", "wasm", *members, *reference, cwd=folder)
    blocks = plan_blocks(args.bin, args.rounds, args.good, args.lies if args.liars else 0)
    plan = {"hosts": args.hosts, "liars": args.liars, "blocks": blocks}
    (folder / "plan.json").write_text(json.dumps(plan))


def read_plan(folder: Path) -> Json:
    plan: Json = json.loads((folder / "plan.json").read_text())
    return plan


def api_of(host: str) -> str:
    return host if host.startswith("127.") else f"127.0.0.1:{host.rpartition(':')[2]}"


def read_verdicts(path: Path) -> dict[tuple[int, int], Json]:
    lines = path.read_text().split("\n")[:-1]
    verdicts = [json.loads(line) for line in lines if line.startswith("{")]
    return {(verdict["shard"], verdict["slot"]): verdict for verdict in verdicts}


def serve(args: argparse.Namespace) -> None:
    """Runs one validator. It stands in for the chain's data layer too: it hands the validator each
    module when the block's case says so, and deletes it after the verdict."""
    plan, home = read_plan(args.dir), args.dir / str(args.index)
    host = plan["hosts"][args.index]
    api = api_of(host)
    listen = host if api == host else f"0.0.0.0:{host.rpartition(':')[2]}"
    node = [args.bin / "wasm-chain", "node", "--key", "validator.key"]
    genesis = ["--genesis", "../genesis.json"]
    blocks = {(block["shard"], block["slot"]): block for block in plan["blocks"]}
    first_seen: dict[tuple[int, int], float] = {}

    def module(block: Json) -> Path:
        return Path(home, "blocks", f"{block['salt']}.wasm")

    for block in blocks.values():
        if CASES[block["case"]].data == "early":
            module(block).write_bytes(bytes.fromhex(block["module"]))
    # Here, since a signing record that is copied to another machine counts for nothing.
    if not (home / "log").exists():
        run(args.bin / "wasm-chain", "init", "--key", "validator.key", *genesis, cwd=home)
    follow = [args.bin / "wasm-follow", f"http://{api}", *genesis]
    with (
        running(
            *node, *genesis, "--listen", listen, "--api", api, cwd=home, output=home / "log"
        ) as validator,
        running(*follow, cwd=home, output=home / "verdicts.jsonl") as follower,
    ):
        while validator.poll() is None and follower.poll() is None:
            for seen in get(api, "/v1/blocks")["blocks"] if is_up(api, after_s=0.25) else []:
                place = seen["shard"], seen["slot"]
                waited = time.monotonic() - first_seen.setdefault(place, time.monotonic())
                block = blocks.get(place)
                is_parked = seen.get("waits_for") == "data" and waited > PARKED_S
                is_due = {"late": waited > LATE_S, "once parked": is_parked}
                if block and is_due.get(CASES[block["case"]].data):
                    module(block).write_bytes(bytes.fromhex(block["module"]))
                    block["case"] = "arithmetic"
            for place in read_verdicts(home / "verdicts.jsonl").keys() & blocks.keys():
                module(blocks.pop(place)).unlink(missing_ok=True)
    sys.exit(f"validator {args.index} or its follower has failed: see {home}")


def faults_of(block: Json, verdict: Json, liars: set[int]) -> Iterator[str]:
    case, slashed = CASES[block["case"]], set(verdict["slashed"])
    backers = {report["validator"] for report in verdict["reports"] if report["role"] == "backer"}
    if verdict["decision"] != case.decision:
        yield f"the decision is {verdict['decision']}"
    if wronged := slashed - (liars if case.lie else set()):
        yield f"{sorted(wronged)} told the truth and are slashed"
    if case.lie and (escaped := backers - slashed):
        yield f"the lying backers {sorted(escaped)} are not slashed"


def produce(args: argparse.Namespace) -> None:
    plan, chain = read_plan(args.dir), args.bin / "wasm-chain"
    index = len(plan["hosts"]) - 1 if args.index is None else args.index
    api, liars = api_of(plan["hosts"][index]), set(range(plan["liars"]))
    if not any(is_up(api, after_s=1) for _ in range(PATIENCE_S)):
        sys.exit(f"validator {index} is not ready")
    faults, slashed = list[str](), Counter[int]()

    def decide(block: Json) -> None:
        began, place = time.monotonic(), (block["shard"], block["slot"])
        flags = [f"--{key}={block[key]}" for key in ("shard", "slot", "units", "salt", "result")]
        submit = [chain, "submit", "--key=producer.key", "--no-wait", "--node", api]
        vouches = [
            [args.bin / "wasm-liar", f"--node=http://{api}", f"--validator={liar}"]
            + [f"--key={liar}/validator.key"]
            for liar in (liars if CASES[block["case"]].lie else [])
        ]
        # The liars are in league with the producer, so their vouches go with its block.
        with ThreadPoolExecutor() as league:
            list(league.map(lambda words: run(*words, *flags, cwd=args.dir), [*vouches, submit]))
        while not (verdict := read_verdicts(args.dir / str(index) / "verdicts.jsonl").get(place)):
            if time.monotonic() - began > PATIENCE_S:
                sys.exit(f"{block['case']} {place}: no verdict")
            time.sleep(0.1)
        faults.extend(f"{block['case']} {place}: {it}" for it in faults_of(block, verdict, liars))
        slashed.update(verdict["slashed"])
        outcome = [verdict["decision"], verdict["reason"], verdict["slashed"]]
        said = " ".join(str(part) for part in outcome if part)
        print(f"{block['case']:13} {time.monotonic() - began:5.1f} s {said}\n", end="", flush=True)

    with ThreadPoolExecutor(args.at_once) as pool:
        list(pool.map(decide, plan["blocks"]))
    lane = get(api, "/v1/status")["lane"]
    checks = lane["check_us"] / max(lane["busy_us"], 1)
    print(f"slashes {dict(slashed)}; validator {index} spent {checks:.0%} of its lane on checks")
    if lane["crashes"]:
        faults.append(f"{lane['crashes']} workers crashed")
    if liars and not slashed:
        faults.append("no liar was drawn as a backer, or none was slashed")
    sys.exit("\n".join(faults) or 0)


def local(args: argparse.Namespace) -> None:
    # A loopback address of its own, so that the ports are free.
    address = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
    args.hosts = [f"{address}:{7600 + index}" for index in range(args.validators)]
    setup(args)
    with ExitStack() as stack:
        for index in range(args.validators):
            words = [sys.executable, Path(__file__).resolve(), "serve", args.bin, args.dir, index]
            stack.enter_context(running(*words, cwd=args.dir, output=args.dir / "serve.log"))
        produce(args)


def main() -> None:
    steps = {step.__name__: step for step in (local, setup, serve, produce)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("step", choices=steps)
    parser.add_argument("bin", type=lambda path: Path(path).resolve())
    parser.add_argument("dir", type=lambda path: Path(path).resolve())
    parser.add_argument("index", type=int, nargs="?", help="this machine's validator (the last)")
    parser.add_argument("--hosts", nargs="+", default=[], help="each validator's HOST:PORT")
    parser.add_argument("--validators", type=int, default=7, help="how many, for local")
    parser.add_argument("--liars", type=int, default=2, help="the first so many validators lie")
    parser.add_argument("--rounds", type=int, default=1, help="how often to send every case")
    parser.add_argument("--good", type=int, default=0, help="further good blocks in each round")
    parser.add_argument("--lies", type=int, default=30, help="further traps that liars vouch for")
    parser.add_argument("--at-once", type=int, default=2, help="blocks that are open at a time")
    args = parser.parse_args()
    if args.step == "serve" and args.index is None:
        parser.error("serve needs the validator's index")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    steps[args.step](args)


if __name__ == "__main__":
    main()
