"""The command line: python -m lab.staging LATTICE NEXT FOLDER."""

import argparse
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from lab.nodes import BrokenError
from lab.staging import carrying_over, stories
from lab.staging.network import Network, Programs

STORIES = {
    "smooth": (stories.smooth, 7),
    "liars": (stories.liars, 7),
    "kills": (stories.kills, 7),
    "all-killed": (stories.all_killed, 4),
    "restored": (stories.restored, 4),
    "newcomer": (stories.newcomer, 4),
    "too-early": (stories.too_early, 4),
    "open-work": (carrying_over.open_work, 7),
    "stopped": (carrying_over.stopped, 4),
    "backup": (carrying_over.backup, 4),
    "own-chain": (stories.own_chain, 4),
}


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(
        prog="python -m lab.staging",
        description="Switch networks to a staged program, under load and beside faults.",
        epilog="Exit codes: 0 if every promise was kept, 1 otherwise, 2 for bad input.",
    )
    top.add_argument("lattice", type=Path, help="the installed program")
    top.add_argument("next", type=Path, help="that of the next release, or its stand-in")
    top.add_argument("folder", type=Path, help="an empty folder that no other user can write")
    top.add_argument("--chain", type=Path, nargs=2, help="the same two of a chain's own program")
    top.add_argument(
        "--client",
        type=Path,
        default=Path(__file__).parents[2] / "examples/client.py",
        help="the installed release's examples/client.py [default: today's]",
    )
    top.add_argument("--only", choices=STORIES, nargs="+", help="[default: all, side by side]")
    top.add_argument("--validators", type=int, default=7, help="of the story `smooth` [default: 7]")
    return top


def is_kept(name: str, arguments: argparse.Namespace) -> bool:
    story, count = STORIES[name]
    paths = arguments.chain if name == "own-chain" else [arguments.lattice, arguments.next]
    programs = Programs(*(path.resolve() for path in [*paths, arguments.client]))
    count = arguments.validators if name == "smooth" else count
    try:
        with ExitStack() as cleanup:
            network = Network(programs, arguments.folder.resolve() / name, count)
            cleanup.callback(network.close)
            network.launch()
            print(f"{name}: {json.dumps(story(network, cleanup))}", flush=True)
    except BrokenError as broken:
        print(f"{name} is broken: {broken}", flush=True)
        return False
    return True


def main() -> int:
    command_line = parser()
    arguments = command_line.parse_args()
    names = arguments.only or [it for it in STORIES if arguments.chain or it != "own-chain"]
    if "own-chain" in names and not arguments.chain:
        command_line.error("the story own-chain needs --chain")
    if arguments.validators < STORIES["smooth"][1]:
        command_line.error("the story smooth needs seven validators or more")
    # A node runs no program from a folder that others can write, and only a first start says so.
    os.umask(0o022)
    os.environ.pop("LATTICE_FIRST_START", None)
    with ThreadPoolExecutor(len(names)) as pool:
        return int(not all(list(pool.map(lambda name: is_kept(name, arguments), names))))


sys.exit(main())
