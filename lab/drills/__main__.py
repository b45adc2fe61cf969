"""The command line: python -m lab.drills LATTICE [DRILL ...]."""

import argparse
import os
import shutil
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from lab.drills import disks, lines
from lab.drills.network import NamedNetwork, Network
from lab.nodes import passes


@dataclass(frozen=True)
class Drill:
    play: Callable[[Network], None]
    validators: int = 4
    network: type[Network] = Network


# The longest come first.
DRILLS = {
    "thin": Drill(lines.thin),
    "rot": Drill(disks.rot),
    "reset": Drill(disks.one_left_out_of_a_reset),
    "last-of-a-quorum": Drill(disks.last_of_a_quorum),
    "slow-syncs": Drill(disks.slow_syncs),
    "lost-folders": Drill(disks.lost_folders, validators=6),
    "bridged": Drill(lines.bridged, validators=9),
    "moved": Drill(lines.moved, network=NamedNetwork),
    "narrow": Drill(lines.narrow),
}


def play(lattice: str, drill: Drill, folder: Path) -> None:
    with closing(drill.network(lattice, folder, drill.validators)) as network:
        drill.play(network)


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m lab.drills",
        description="Put small networks of real processes through faults of disks and lines.",
        epilog="Exit codes: 0 if every drill passes, 1 if not, 2 for bad input.",
    )
    parser.add_argument("lattice", help="the lattice program")
    parser.add_argument("drills", nargs="*", help=f"all by default: {', '.join(DRILLS)}")
    arguments = parser.parse_args()
    if (lattice := shutil.which(arguments.lattice)) is None:
        parser.error(f"{arguments.lattice} is not a program")
    if unknown := set(arguments.drills) - set(DRILLS):
        parser.error(f"no such drill: {', '.join(unknown)}")
    lattice, names = os.path.abspath(lattice), arguments.drills or DRILLS
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(lambda it: passes(it, partial(play, lattice, DRILLS[it])), names))
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
