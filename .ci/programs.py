"""Usage: python .ci/programs.py GROUP

Runs one group of the workspace's test programs side by side, where `cargo test` would run one after
another. Every test program is in exactly one group.
"""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

BUILD = (
    "cargo test --workspace --tests --examples --no-run --message-format=json-render-diagnostics"
)
CRATES_WITHOUT_A_CLOCK = {"carrier", "ledger", "node", "planner", "protocol", "rules", "testnet"}


@dataclass(frozen=True)
class Program:
    name: str
    kind: str
    package: Path
    path: str

    @property
    def group(self) -> str:
        if self.kind != "test":
            return "unit"
        if self.name in ("cli", "network"):
            return self.name
        return "virtual" if self.package.name in CRATES_WITHOUT_A_CLOCK else "real"


def programs() -> list[Program]:
    lines = subprocess.run(BUILD.split(), stdout=subprocess.PIPE, check=True).stdout.splitlines()
    return [
        Program(
            built["target"]["name"],
            built["target"]["kind"][0],
            Path(built["manifest_path"]).parent,
            built["executable"],
        )
        for built in map(json.loads, lines)
        if built.get("executable") and built["profile"]["test"]
    ]


def passes(program: Program) -> bool:
    started = time.monotonic()
    run = subprocess.run(
        [program.path],
        check=False,
        cwd=program.package,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    lines = run.stdout.decode(errors="replace").splitlines()
    outcome = "FAILED" if run.returncode else "ok"
    title = f"{outcome} {program.kind} {program.name}, in {time.monotonic() - started:.0f} s"
    said = [line for line in lines if line and not line.endswith(" ... ok")]
    print("\n".join([title, *said]) + "\n", flush=True)
    return run.returncode == 0


def main(group: str) -> int:
    chosen = [program for program in programs() if program.group == group]
    if not chosen:
        sys.exit(f"no test program is in the group {group}")
    with ThreadPoolExecutor((len(os.sched_getaffinity(0)) + 1) // 2) as pool:
        return int(not all(list(pool.map(passes, chosen))))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
