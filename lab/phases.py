"""Says where a run's waits went: python -m lab.phases RUN [OTHER HOSTS' FOLDERS...].

RUN is the --out folder of `lattice run`. Each block is first summed up over the machines that took
part, and each cell then gives the median block and the 99th percentile.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

Json = dict[str, Any]
# One machine's times for a block, in seconds from its submission.
Marks = dict[str, float]

# To everyone, to the leader, and two rounds of votes.
LEAST_HOPS = 6
STEPS = {
    "logged": "It sees the block in the log",
    "asked": "It is asked to run it",
    "fetched": "It has the data",
    "begun": "A lane begins",
    "answered": "The lane answers",
    "counted": "It sees its answer in the log",
    "classed": "It sees the class",
    "disputed": "It sees the dispute",
    "reported": "It reports",
    "report_counted": "It sees its report in the log",
    "decided": "It sees the verdict in the log",
}
# What a machine does until each mark. Its answer is the report if the block is disputed.
STATES = {
    "logged": "Waiting for the log to bring the block",
    "asked": "Waiting to be asked",
    "fetched": "Fetching data",
    "begun": "Waiting for a lane",
    "answered": "Running, or sharing its lane",
    "reported": "Waiting to be allowed to report, or running on",
}


@dataclass
class Block:
    wait_s: float
    work_s: float
    is_disputed: bool
    machines: dict[int, Marks]

    def answers(self) -> list[tuple[float, int]]:
        """When each machine answered, if that was before the verdict. The earliest is first."""
        mark = "reported" if self.is_disputed else "answered"
        end_s = quantile((it["decided"] for it in self.machines.values()), 0.5)
        answers = ((it.get(mark, math.inf), who) for who, it in self.machines.items())
        return sorted(answer for answer in answers if answer[0] <= end_s)


def quantile(values: Iterable[float], share: float) -> float:
    """Nearest-rank, as in summary.json."""
    ranked = sorted(values)
    return ranked[max(math.ceil(share * len(ranked)), 1) - 1] if ranked else math.nan


def typical_and_slow(values: Iterable[float]) -> str:
    known = [value for value in values if not math.isnan(value)]
    return f"{quantile(known, 0.5):.2f} / {quantile(known, 0.99):.2f}"


def lines(path: Path) -> Iterator[Json]:
    """A validator that was killed may have left half a line."""
    for line in path.read_text().splitlines():
        try:
            yield json.loads(line)
        except json.JSONDecodeError:
            continue


def read(run: Path, others: list[Path]) -> tuple[list[Block], dict[int, Json]]:
    machines: dict[int, Json] = {}
    traces: dict[tuple[int, int], list[Json]] = defaultdict(list)
    for folder in [run, *others]:
        for line in lines(folder / "traces.jsonl"):
            if "slowness" in line:
                machines[line["validator"]] = line
            else:
                traces[line["shard"], line["slot"]].append(line)
    blocks = []
    for record in lines(run / "blocks.jsonl"):
        traced, start_s = traces.get((record["shard"], record["slot"])), record["submitted_s"]
        if traced and record["final_s"] is not None:
            marks = {
                line["validator"]: {it: line[it] / 1e3 - start_s for it in STEPS if it in line}
                for line in traced
            }
            is_disputed = any("disputed" in it for it in marks.values())
            if is_disputed or record["truth"] == "good":
                wait_s, work_s = record["final_s"] - start_s, record["work_ms"] / 1e3
                blocks.append(Block(wait_s, work_s, is_disputed, marks))
    return blocks, machines


def states(marks: Marks, until_s: float) -> Counter[str]:
    """How one machine spent a block's time until then."""
    spent: Counter[str] = Counter()
    now_s = 0.0
    for mark, state in STATES.items():
        if mark in marks:
            end_s = max(now_s, min(marks[mark], until_s))
            spent[state] += round(1e3 * (end_s - now_s))
            now_s = end_s
    spent["Done, and waiting for others"] += round(1e3 * (until_s - now_s))
    return spent


def least_wait_s(block: Block, machines: dict[int, Json], rules: Json) -> float:
    """As if every machine began on hearing of the block, and nothing queued or was late."""
    count = len(machines)
    needed = math.ceil(2 * count / 3) if block.is_disputed else len(block.answers())
    takers = machines if block.is_disputed else [who for _, who in block.answers()]
    work_s = min(block.work_s, rules["depth_us"] / 1e6)
    fetches = [it["fetched"] - it["asked"] for it in block.machines.values() if "fetched" in it]
    runs_s = sorted(work_s * machines[who]["slowness"] for who in takers)
    hop_s = quantile((it["quorum_delay_ms"] / 1e3 for it in machines.values()), 0.5)
    return LEAST_HOPS * hop_s + quantile(fetches, 0.5) + float(runs_s[needed - 1])


def print_steps(blocks: list[Block]) -> None:
    print("| A machine's step, s from submission | Machines | Half | 90% | The last |")
    print("|---|---|---|---|---|")
    for step, name in STEPS.items():
        times = [[it[step] for it in block.machines.values() if step in it] for block in blocks]
        if count := quantile(map(len, times), 0.5):
            cells = (
                typical_and_slow(quantile(it, share) for it in times) for share in (0.5, 0.9, 1)
            )
            print(f"| {name} | {count} | {' | '.join(cells)} |")
    print(
        f"| The client has the verdict | | | | {typical_and_slow(it.wait_s for it in blocks)} |\n"
    )


def print_states(blocks: list[Block], machines: dict[int, Json]) -> None:
    """Of the machines that answered in time: all until 90% of them had, and the last tenth."""
    early: list[Counter[str]] = []
    late: list[Counter[str]] = []
    slowness: tuple[list[float], list[float]] = ([], [])
    for block in blocks:
        answers = block.answers()
        most_s = quantile((at_s for at_s, _ in answers), 0.9)
        for at_s, who in answers:
            early.append(states(block.machines[who], most_s))
            slowness[0].append(machines[who]["slowness"])
            if at_s > most_s:
                late.append(states(block.machines[who], at_s))
                slowness[1].append(machines[who]["slowness"])
    print(
        "| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |"
    )
    print("|---|---|---|")
    for state in [*STATES.values(), "Done, and waiting for others"]:
        means = (
            sum(it[state] for it in group) / max(len(group), 1) / 1e3 for group in (early, late)
        )
        print(f"| {state} | {' | '.join(f'{mean:.2f}' for mean in means)} |")
    medians = " | ".join(f"{quantile(it, 0.5):.2f}" for it in slowness)
    print(f"| Their median slowness, where 1 is the median machine's | {medians} |\n")


def print_resources(run: Path, machines: dict[int, Json]) -> None:
    measured = json.loads((run / "measurements.json").read_text())
    used = [(it, machines[who]) for who, it in enumerate(measured["usage"]) if who in machines]
    used = [(it, machine) for it, machine in used if it["cpu_us"]]
    busy_s = {
        "Lanes running blocks": [it["busy_us"] / 1e6 / machine["lanes"] for it, machine in used],
        "A core, beside the lanes": [(it["cpu_us"] - it["lane_cpu_us"]) / 1e6 for it, _ in used],
        "The uplink sending": [
            it["sent_bytes"] / (machine["uplink_bytes_per_s"] or math.inf) for it, machine in used
        ],
        "The disk syncing": [it["sync_us"] / 1e6 for it, _ in used],
    }
    print("| Busy, % of the run | The mean machine | The 90th percentile | The busiest |")
    print("|---|---|---|---|")
    for name, times_s in busy_s.items():
        figures = (fmean(times_s), quantile(times_s, 0.9), max(times_s))
        cells = " | ".join(f"{100 * it / measured['end_s']:.1f}" for it in figures)
        print(f"| {name} | {cells} |")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m lab.phases", description=__doc__)
    parser.add_argument("run", type=Path, help="the first host's --out folder")
    parser.add_argument("others", type=Path, nargs="*", help="folders with other hosts' traces")
    args = parser.parse_args()
    try:
        blocks, machines = read(args.run, args.others)
        rules = json.loads((args.run / "cluster.json").read_text())["rules"]
    except OSError as error:
        parser.error(f"cannot read {error.filename}: {error.strerror}")
    for name, is_disputed in [("Disputed", True), ("Undisputed", False)]:
        if kind := [it for it in blocks if it.is_disputed == is_disputed and it.answers()]:
            waits = typical_and_slow(it.wait_s for it in kind)
            limits = typical_and_slow(least_wait_s(it, machines, rules) for it in kind)
            print(f"{name} blocks, {len(kind)} traced: waits of {waits} s, limits of {limits} s.\n")
            print_steps(kind)
            print_states(kind, machines)
    print_resources(args.run, machines)


if __name__ == "__main__":
    main()
