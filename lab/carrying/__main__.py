"""Measures the carrying of blocks' data on real processes: python -m lab.carrying LATTICE FOLDER.

The scenarios are the files beside this one. `steady` and `dispute` need 32 cores and write 700 MB a
second, so FOLDER should lie in memory. `cost` is run with and without its bytes.
"""

import argparse
import json
import math
import os
import re
import shutil
import subprocess
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import fmean

from lab.phases import lines, quantile

# The links measure their uplinks when data first moves.
WARM_S = 15
SCENARIOS = ["steady", "dispute", "cost"]


def cpu_seconds(pid: int) -> dict[str, float]:
    """Of the run's validators by thread, and under `all` with the threads that have ended."""

    def read(folder: Path) -> tuple[str, float]:
        name, _, fields = (folder / "stat").read_text().partition("(")[2].rpartition(")")
        return name, sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")

    seconds: dict[str, float] = defaultdict(float)
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in children.read_text().split():
            with suppress(OSError):
                seconds["all"] += read(Path("/proc", child))[1]
            for thread in Path("/proc", child).glob("task/*"):
                with suppress(OSError):
                    name, used = read(thread)
                    if thread.name == child or name in ("carrier", "http", "lines"):
                        seconds["loop" if thread.name == child else name] += used
    return seconds


def play(lattice: str, text: str, run: Path, options: list[str]) -> dict[str, float]:
    """Returns the cores that a validator has used since the warm-up."""
    scenario = run.with_suffix(".toml")
    scenario.write_text(text)
    with run.with_suffix(".log").open("w") as log:
        command = [lattice, "run", str(scenario), "--out", str(run), *options]
        process = subprocess.Popen(command, stdout=log, stderr=log)
    while not (run / "start.json").exists():
        if process.poll() is not None:
            raise SystemExit(run.with_suffix(".log").read_text())
        time.sleep(0.2)
    settings = json.loads((run / "scenario.json").read_text())
    time.sleep(WARM_S)
    before, began = cpu_seconds(process.pid), time.monotonic()
    time.sleep(WARM_S)
    after, span_s = cpu_seconds(process.pid), time.monotonic() - began
    print(f"{run.name}: the audit exits with {process.wait()}")
    shutil.rmtree(run / "data", ignore_errors=True)
    validators = settings["scenario"]["rules"]["validators"]
    return {it: round((after[it] - before.get(it, 0)) / span_s / validators, 3) for it in after}


def print_waits(run: Path) -> None:
    """A fetch that the verdict overtakes counts as lasting until then."""
    waits: dict[str, list[float]] = defaultdict(list)
    overtaken: Counter[str] = Counter()
    for line in lines(run / "traces.jsonl"):
        if "asked" in line:
            kind = "disputed" if "disputed" in line else "undisputed"
            kind = kind if line["asked"] >= WARM_S * 1000 else "warming up"
            waits[kind].append(line.get("fetched", line["decided"]) - line["asked"])
            overtaken[kind] += "fetched" not in line
    for kind, of_kind in sorted(waits.items()):
        median, p99, most = (quantile(of_kind, share) for share in (0.5, 0.99, 1))
        print(
            f"  {kind}: {len(of_kind)} fetches ({overtaken[kind]} overtaken), "
            f"median {median} ms, p99 {p99} ms, longest {most} ms"
        )


def print_lines(run: Path) -> None:
    sent: Counter[int] = Counter()
    received = dropped = 0
    for line in lines(run / "traffic.jsonl"):
        if WARM_S <= line["second"] < 2 * WARM_S:
            sent[line["validator"]] += line["sent"]
            received, dropped = received + line["received"], dropped + line["dropped"]
    mean, mbit_s = fmean(sent.values() or [math.nan]), 8e-6 / WARM_S
    print(
        f"  lines: {mean * mbit_s:.1f} Mbit/s out and {received / len(sent) * mbit_s:.1f} in, "
        f"the busiest uplink {max(sent.values()) / mean:.2f} times the mean, {dropped} dropped"
    )


def print_verdicts(run: Path) -> None:
    summary = json.loads((run / "summary.json").read_text())
    for name in ("undisputed_wait_s", "disputed_wait_s"):
        print(f"  {name}: {summary[name]}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m lab.carrying", description=__doc__)
    parser.add_argument("lattice", help="the lattice program")
    parser.add_argument("folder", type=Path, help="a new folder for the records")
    parser.add_argument("--only", choices=SCENARIOS, action="append", help="skip the others")
    parser.add_argument("--validators", help="resize `steady` and `dispute`")
    parser.add_argument("--seed", help="replace the scenarios' seeds")
    args = parser.parse_args()
    args.folder.mkdir(parents=True)
    for name in args.only or SCENARIOS:
        text, run = Path(__file__).with_name(f"{name}.toml").read_text(), args.folder / name
        options = ["--seed", args.seed] if args.seed else []
        if args.validators and name != "cost":
            options += ["--validators", args.validators]
        print(f"  cores: {play(args.lattice, text, run, options)}")
        print_waits(run)
        print_lines(run)
        print_verdicts(run)
        if name == "cost":
            bare = re.sub(r"bytes = \w+, ", "", text)
            print(f"  cores: {play(args.lattice, bare, run.with_name('cost-bare'), options)}")


if __name__ == "__main__":
    main()
