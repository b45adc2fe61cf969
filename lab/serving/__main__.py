"""Times what a network serves at 250 verdicts a second: python -m lab.serving LATTICE."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from lab.nodes import FIRST_PORT, eventually
from lab.phases import Json
from lab.serving.reads import fetch, time_reads

SCENARIO = Path(__file__).with_name("scenario.toml")
READS_FROM_S = 30
# As in the scenario. The follower starts then too, with an empty folder.
RESTART_S = 70
END_S = 100
# Half a second's verdicts.
LEVEL_WITHIN = 125


def time_to_level(api: str, ahead: str, until: float) -> float:
    """Until it holds every verdict that `ahead` does. Infinite if it never does."""
    began = time.monotonic()
    while time.monotonic() < until:
        with suppress(OSError):
            goal: Json = json.loads(fetch(f"{ahead}/v1/status"))
            own: Json = json.loads(fetch(f"{api}/v1/status"))
            held = own["verdict_count"] - own.get("missing_verdicts", 0)
            if held + LEVEL_WITHIN >= goal["verdict_count"]:
                return time.monotonic() - began
        time.sleep(0.1)
    return float("inf")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m lab.serving", description=__doc__)
    parser.add_argument("lattice", type=Path)
    lattice = parser.parse_args().lattice.resolve()
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="serving-")))
        command = [lattice, "run", SCENARIO, "--out", folder, "--cpu-share", "0.001"]
        network = cleanup.enter_context(subprocess.Popen(command))
        cleanup.callback(network.terminate)
        eventually("the run to start", lambda: (folder / "start.json").exists() or None)
        cluster, start = (
            json.loads((folder / name).read_text()) for name in ("cluster.json", "start.json")
        )
        apis = {
            name: cluster["nodes"][seats[0]]["api"] for name, seats in cluster["groups"].items()
        }
        time.sleep(max(0, start + READS_FROM_S - time.monotonic()))
        time_reads(apis["read"])

        time.sleep(max(0, start + RESTART_S - time.monotonic()))
        address = f"127.0.0.4:{FIRST_PORT}"
        command = [lattice, "follow", "--api", address, "--upstream", apis["read"]]
        follower = cleanup.enter_context(subprocess.Popen(command, cwd=folder))
        cleanup.callback(follower.terminate)
        late = {"kept": apis["kept"], "empty": apis["empty"], "follower": f"http://{address}"}
        with ThreadPoolExecutor() as pool:
            times_s = list(
                pool.map(lambda it: time_to_level(it, apis["read"], start + END_S), late.values())
            )
        print(*(f"{name}_level_s={it:.1f}" for name, it in zip(late, times_s, strict=True)))
        return int(network.wait() != 0 or float("inf") in times_s)


if __name__ == "__main__":
    sys.exit(main())
