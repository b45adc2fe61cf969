"""Upgrades a shard's code to 3.2 MB on four real nodes, and checks that every block is accepted.

    python upgrade_drill.py BIN DIR [--port 7600]

BIN holds this folder's programs. The nodes take four ports from --port on, on loopback.
"""

import argparse
import json
import random
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

Json = dict[str, Any]

NODES = range(4)
UPGRADE_AT = 3
AFTER = 10
# A loopback address of its own, so that the ports are free.
HOST = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"


class Network(ExitStack):
    def __init__(self, programs: Path, folder: Path, port: int) -> None:
        super().__init__()
        self.program, self.folder, self.port = programs / "wasmtime-chain", folder, port
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}

    def api(self, node: int) -> str:
        return f"{HOST}:{self.port + node}"

    def run(self, *words: object, check: bool = True) -> str:
        command = [str(word) for word in (self.program, *words)]
        done = subprocess.run(
            command, check=False, cwd=self.folder, stdout=subprocess.PIPE, text=True
        )
        if check and done.returncode:
            sys.exit(f"{words[0]} has failed: {done.stdout}")
        return done.stdout

    def found(self, head: str) -> None:
        for node in NODES:
            (self.folder / str(node)).mkdir()
            self.run("keygen", f"{node}/validator", "--address", self.api(node))
            settings = (
                f'key = "validator.key"\ngenesis = "../genesis.json"\napi = "{self.api(node)}"\n'
            )
            (self.folder / f"{node}/node.toml").write_text(settings)
        self.run("keygen", "producer")
        members = ["--validators", *(f"{node}/validator.pub" for node in NODES)]
        self.run(
            "genesis",
            "--name",
            "wasmtime",
            *members,
            "--producers",
            "producer.pub",
            f"--head=0={head}",
        )
        for node in NODES:
            self.run("init", "--config", f"{node}/node.toml")
            self.start(node, "--first-start")
        for node in NODES:
            self.run("status", "--node", self.api(node), "--wait", "2m", check=False)

    def start(self, node: int, *flags: str) -> None:
        with (self.folder / f"{node}/log").open("ab") as log:
            words = [str(self.program), "node", "--config", f"{node}/node.toml", *flags]
            self.nodes[node] = self.enter_context(
                subprocess.Popen(words, cwd=self.folder, stderr=log)
            )
        self.callback(self.nodes[node].terminate)

    def status(self, node: int) -> Json:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{self.api(node)}/v1/status", timeout=10) as answer:
            status: Json = json.load(answer)
            return status

    def is_accepted(self, block: Json) -> bool:
        began = time.monotonic()
        parent = "--parent={slot}:{digest}:{result}".format(**block["parent"])
        flags = [*flags_of(block), parent, f"--result={block['result']}", "--node", self.api(0)]
        said = self.run("submit", "--key=producer.key", *flags, check=False).partition("\n")[0]
        print(
            f"{block['code']['length']:9} bytes of code, {time.monotonic() - began:5.2f} s: {said}"
        )
        return ": accept" in said


def flags_of(block: Json) -> list[str]:
    flags = [f"--{key}={block[key]}" for key in ("slot", "units", "salt")]
    return [*flags, *(f"--{key}=bytes/{block[key]['root']}" for key in ("data", "code"))]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("bin", type=lambda path: Path(path).resolve())
    parser.add_argument("dir", type=lambda path: Path(path).resolve())
    parser.add_argument("--port", type=int, default=7600)
    args = parser.parse_args()
    make = [args.bin / "wasmtime-make", args.dir / "bytes", f"--upgrade-at={UPGRADE_AT}"]
    lines = subprocess.check_output([*make, f"--blocks={UPGRADE_AT + AFTER + 1}"], text=True)
    *blocks, last = (json.loads(line)["block"] for line in lines.splitlines())
    with Network(args.bin, args.dir, args.port) as network:
        network.found(blocks[0]["parent"]["result"])
        accepted = [network.is_accepted(block) for block in blocks]
        print(f"after the upgrade, {sum(accepted[UPGRADE_AT:])} of {AFTER} were accepted")
        lanes = [network.status(node)["lane"] for node in NODES]
        print("preparing took", *(f"{lane['prepare_us'] / 1e6:.1f} s" for lane in lanes))

        # The other two must then run the block, with the prepared code that they kept.
        for node in NODES[1:]:
            network.nodes[node].terminate()
            network.nodes[node].wait()
            if node != NODES[-1]:
                network.start(node)
                network.run("status", "--node", network.api(node), "--wait", "2m", check=False)
        accepted.append(network.is_accepted(last))
        again = sum(network.status(node)["lane"]["prepared"] for node in NODES[1:-1])
    parent = f"--parent-result={last['parent']['result']}"
    print(network.run("check-executor", "--node-config=0/node.toml", *flags_of(last), parent))
    if not all(accepted) or again or any(lane["prepared"] != 2 for lane in lanes):
        sys.exit(f"a block was rejected, or a code was not prepared exactly once: {lanes}")


if __name__ == "__main__":
    main()
