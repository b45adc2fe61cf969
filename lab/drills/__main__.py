"""The command line: python -m lab.drills LATTICE [DRILL ...]."""

import argparse
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from lab.drills import disks, lines
from lab.drills.network import NamedNetwork, Network
from lab.nodes import BrokenError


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


def passes(lattice: str, name: str) -> bool:
    drill, started = DRILLS[name], time.monotonic()
    folder = Path(tempfile.mkdtemp(prefix=f"drill-{name}-"))
    try:
        with closing(drill.network(lattice, folder, drill.validators)) as network:
            drill.play(network)
    except BrokenError as error:
        print(f"{name} FAILED: {error}\n  its logs are in {folder}", flush=True)
        return False
    shutil.rmtree(folder)
    print(f"{name} passed in {time.monotonic() - started:.0f} s", flush=True)
    return True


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
        results = list(pool.map(lambda name: passes(lattice, name), names))
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
