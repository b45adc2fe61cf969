"""Loads seven real nodes with the Python audit, while one is wiped and another rotates its key.

    python -m lab.by_hand LATTICE FOLDER

The audit must find nothing wrong. Its load must get an invalid block rejected and a liar slashed.
"""

import argparse
import re
import subprocess
import sys
from contextlib import closing
from pathlib import Path

from lab.nodes import BrokenError, Nodes

VALIDATORS = 7
SHARDS = 4
LOAD = "--duration 40 --period 0.5 --work 0.03 --hot-shards 1 --liars 5 6 --back-every 3"


class Homes(Nodes):
    """The audit must find each key in a folder of its own."""

    genesis_options = "--checkers 4"

    def key_name(self, validator: int) -> str:
        (self.folder / str(validator)).mkdir(exist_ok=True)
        return f"{validator}/v"


def play(nodes: Homes, record: Path) -> None:
    for validator in range(VALIDATORS):
        nodes.start(validator)
    for validator in range(VALIDATORS):
        nodes.run(f"status --node {nodes.address(validator)} --wait 1m")
    with nodes.loaded(record, range(VALIDATORS), LOAD):
        nodes.get(0, "/v1/verdicts/0/1")
        nodes.run(f"verify 0/1 --node {nodes.address(0)}")
        nodes.kill(1)
        nodes.wipe(1)
        nodes.start(1)
        nodes.run(f"rotate --key 0/v.key --node {nodes.address(0)}")
    if any(process.poll() is not None for process in nodes.processes.values()):
        raise BrokenError("a node has stopped")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m lab.by_hand", description=__doc__)
    parser.add_argument("lattice", type=Path)
    parser.add_argument("folder", type=Path, help="an empty folder")
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    record = folder / "record.jsonl"
    with closing(Homes(str(arguments.lattice.resolve()), folder, VALIDATORS, SHARDS)) as nodes:
        play(nodes, record)
    for seen in '"decision":"reject"', r'"slashed":\[[56]\]':
        if not re.search(seen, record.read_text()):
            raise BrokenError(f"the record has no {seen}")
    check = [sys.executable, "-m", "checker", "check", str(record)]
    return subprocess.run(check, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
