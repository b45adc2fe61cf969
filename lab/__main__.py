"""The command line: python -m lab LATTICE FOLDER."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from lab.faults import steps
from lab.network import HOSTS, Network

CPU_SHARE = "0.01"


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(
        prog="python -m lab",
        description="Run a scenario on ten network namespaces while links, power and clocks fail.",
        epilog="Exit codes: 0 if the audit and the checker pass, 1 if not, 2 for bad input.",
    )
    top.add_argument("lattice", help="the lattice program")
    top.add_argument("folder", type=Path, help="a new folder for the records")
    top.add_argument("--scenario", default="outside-faults", help="of at least seven minutes")
    return top


def inflict(network: Network) -> list[str]:
    """Takes every step on time, and returns the checker's options for the outages."""
    start, outages = network.wait_for_start(), []
    outage_began: float | None = None
    for step in steps(network):
        time.sleep(max(start + step.at_s - time.monotonic(), 0))
        if outage_began is not None:
            outages += ["--outage", f"{outage_began:.2f}:{time.monotonic() - start:.2f}"]
        step.act()
        now = time.monotonic() - start
        outage_began = now if step.leaves_no_quorum else None
        print(f"{now:5.0f} s  {step.name}", flush=True)
    return outages


def has_recovered(summary_file: Path) -> bool:
    """The audit excuses a silent node, but here every fault ends, so none may stay silent."""
    summary = json.loads(summary_file.read_text())
    has_verdicts = summary["verdicts"] == summary["blocks"]
    return bool(has_verdicts and summary["nodes_checked"] == summary["validators"])


def main() -> int:
    command_line = parser()
    arguments = command_line.parse_args()
    folder = arguments.folder.absolute()
    if os.geteuid() != 0:
        command_line.error("network namespaces and mounts need root")
    if shutil.which(arguments.lattice) is None:
        command_line.error(f"{arguments.lattice} is not a program")
    if folder.exists():
        command_line.error(f"{folder} exists already")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    record = folder / "record.jsonl"
    with ExitStack() as cleanup:
        run = [arguments.lattice, "run", arguments.scenario, "--cpu-share", CPU_SHARE]
        network = Network(run, folder, cleanup)
        network.power_on(HOSTS)
        recorder = network.record(record)
        outages = inflict(network)
        audit = network.supervisors[0].wait()
        recorder.wait()
    print((network.records.parent / "output.log").read_text(), *outages, flush=True)
    check = subprocess.run(
        [sys.executable, "-m", "checker", "check", record, *outages], check=False
    )
    recovered = has_recovered(network.records / "summary.json")
    print(f"Every node came back and every block has a verdict: {'yes' if recovered else 'NO'}")
    return int(audit != 0 or check.returncode != 0 or not recovered)


if __name__ == "__main__":
    sys.exit(main())
