"""Prints, for each scenario, the figures of a real run beside the simulator's.

python compare.py target/release/lattice far.toml lossy.toml
"""

import json
import subprocess
import sys
import tempfile
from typing import Any

FIGURES = [
    "height_s",
    "undisputed_wait_s.p50",
    "undisputed_wait_s.p99",
    "disputed_wait_s.p50",
    "disputed_wait_s.p99",
    "entries_per_block",
    "peak_sent_mbit.leader",
    "node_received_kib_per_s.median",
    "node_cpu_ms_per_s.median",
]


def summary(*command: str) -> dict[str, Any]:
    ended = subprocess.run([*command, "--json"], capture_output=True, text=True, check=False)
    if not ended.stdout:
        sys.exit(ended.stderr)
    return dict(json.loads(ended.stdout))


def figure(summary: dict[str, Any], path: str) -> str:
    value: Any = summary
    for key in path.split("."):
        value = value and value[key]
    return "-" if value is None else f"{value:.3g}"


lattice, *scenarios = sys.argv[1:]
for scenario in scenarios:
    with tempfile.TemporaryDirectory() as out:
        real = summary(lattice, "run", scenario, "--cpu-share", "0.005", "--out", out)
    simulated = summary(lattice, "sim", scenario)
    cells = [f"{figure(real, path)} / {figure(simulated, path)}" for path in FIGURES]
    outcome = ["held" if real["promises_held"] else "BROKEN", str(real["dropped_by_uplinks"])]
    print("|", " | ".join([real["scenario"], *cells, *outcome]), "|", flush=True)
