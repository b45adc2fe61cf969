"""A quorum goes back to disk snapshots from before a switch, and starts the old program by itself.

    python -m lab.switching.relapse OLD NEW FOLDER

The fourth validator stays up, on the new release, and must stop them.
"""

import argparse
import shutil
import sys
import time
from pathlib import Path

from lab.nodes import BrokenError, eventually
from lab.switching.network import Network

QUORUM, WITNESS = range(3), 3
# Longer than a hold.
WATCHED_SECONDS = 40
# Which it is depends on whether the witness is heard before the hold or in it.
IN_DOUBT = ("intact", "strayed")


def evidence(folder: Path, validator: int) -> list[Path]:
    return [it for kind in ("stamp", "seal") for it in folder.glob(f"v{validator}.*signed.{kind}")]


def take_snapshot(live: Path, snapshot: Path, validator: int) -> None:
    """The very same files are to come back, so the record's stamp and seal are linked."""
    shutil.copytree(live / f"data{validator}", snapshot / f"data{validator}")
    [record] = live.glob(f"v{validator}.*signed")
    shutil.copy(record, snapshot)
    for path in evidence(live, validator):
        (snapshot / path.name).hardlink_to(path)


def restore(live: Path, snapshot: Path, validator: int) -> None:
    shutil.rmtree(live / f"data{validator}")
    for later in live.glob(f"v{validator}.*signed.*"):
        later.unlink()
    take_snapshot(snapshot, live, validator)


def check_relapse(nodes: Network, snapshot: Path) -> None:
    for validator in range(nodes.count):
        nodes.start(validator)
    nodes.decide(0)
    for validator in QUORUM:
        nodes.kill(validator)
    for validator in QUORUM:
        take_snapshot(nodes.folder, snapshot, validator)
    for validator in range(nodes.count):
        nodes.reinstall(validator)
    eventually("the switch", lambda: nodes.get(WITNESS, "/v1/status")["era"] or None)
    old, nodes.lattice = nodes.lattice, nodes.new
    nodes.get(WITNESS, "/health")
    block = "--key shard0.key --slot 1 --units 1"
    nodes.run(f"submit {block} --no-wait --node {nodes.address(WITNESS)}")
    nodes.get(WITNESS, "/v1/verdicts/0/1")

    nodes.lattice = old
    for validator in QUORUM:
        nodes.kill(validator)
    for validator in QUORUM:
        restore(nodes.folder, snapshot, validator)
        nodes.reinstall(validator, is_new=False)

    def stopped() -> int:
        statuses = [nodes.get(validator, "/v1/status") for validator in QUORUM]
        if any(status["ready"] for status in statuses):
            raise BrokenError("the restored nodes have gone on without a served verdict")
        return sum((status["wait"] or {}).get("for") in IN_DOUBT for status in statuses)

    eventually("over a third to stop", lambda: stopped() > 1 or None)
    time.sleep(WATCHED_SECONDS)
    if stopped() < 2:
        raise BrokenError("the restored nodes no longer wait")


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m lab.switching.relapse",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("old", type=Path, help="the previous release's lattice program")
    parser.add_argument("new", type=Path, help="today's")
    parser.add_argument("folder", type=Path, help="a new folder")
    arguments = parser.parse_args()
    live = arguments.folder / "live"
    live.mkdir(parents=True)
    nodes = Network(str(arguments.old.resolve()), str(arguments.new.resolve()), live, WITNESS + 1)
    try:
        check_relapse(nodes, arguments.folder / "snapshot")
    except BrokenError as broken:
        print(broken)
        return 1
    finally:
        for validator in list(nodes.processes):
            nodes.kill(validator)
    print("the witness stopped them")
    return 0


if __name__ == "__main__":
    sys.exit(main())
