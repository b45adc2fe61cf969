"""The command line: python -m lab.shaped LATTICE [SCENARIO], in a network namespace of its own.

Once the network has started, the kernel limits each uplink to the envelope's, and all of them
together to a number of packets a second, as a host or a site's router does.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

MBIT_S = 100
QUEUE_BYTES = MBIT_S * 125 * 20
# `tc` counts only bytes. Beside this surcharge on each packet, its length hardly matters.
PACKET_COST = 50_000
LONGEST_RUN_S = 240
SAMPLED_EVERY_S = 5


def shape(ports: list[int], packets_a_second: int) -> None:
    rate = PACKET_COST * packets_a_second
    shared = f"rate {rate}bps overhead {PACKET_COST} burst {rate // 100} cburst {rate // 100}"
    # A line has next to no rate of its own, so it borrows every packet from the shared one.
    own = f"rate 8bit ceil {MBIT_S}mbit"
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb {shared} quantum 60000",
    ]
    for number, port in enumerate(ports, start=2):
        line, udp = f"1:{number:x}", f"match ip protocol 17 0xff match ip sport {port} 0xffff"
        commands += [
            f"class add dev lo parent 1:1 classid {line} htb {own} quantum 60000",
            f"qdisc add dev lo parent {line} bfifo limit {QUEUE_BYTES}",
            f"filter add dev lo parent 1: protocol ip prio 1 u32 {udp} flowid {line}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def watch(run: subprocess.Popen[bytes]) -> bool:
    """Prints what the shared queue does, until the run ends. Returns whether that passed."""
    before = {"packets": 0, "drops": 0}
    for at_s in range(SAMPLED_EVERY_S, LONGEST_RUN_S + 1, SAMPLED_EVERY_S):
        with suppress(subprocess.TimeoutExpired):
            return run.wait(SAMPLED_EVERY_S) == 0
        shown = subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "lo", "root"])
        root = json.loads(shown)[0]
        passed, dropped = ((root[it] - before[it]) // SAMPLED_EVERY_S for it in before)
        before = {it: root[it] for it in before}
        print(f"Queue at {at_s} s: {passed} passed and {dropped} dropped a second, ", end="")
        print(f"{root['qlen']} waiting", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m lab.shaped", description=__doc__)
    parser.add_argument("lattice")
    parser.add_argument("scenario", nargs="?", default=Path(__file__).with_name("outage.toml"))
    parser.add_argument("--packets", type=int, default=10_000, help="a second, for all together")
    parser.add_argument("--seed", help="in place of the scenario's")
    options = parser.parse_args()
    if subprocess.check_output(["ip", "link", "show", "up"]):
        parser.error("it would shape this host's own loopback; run it under `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    folder = Path(tempfile.mkdtemp(prefix="shaped-"))
    print(f"Records go to {folder}", flush=True)
    command = [options.lattice, "run", options.scenario, "--out", folder, "--cpu-share", "0.005"]
    command += ["--seed", options.seed] if options.seed else []
    with subprocess.Popen(command) as run:
        try:
            while not (folder / "start.json").exists():
                if run.poll() is not None:
                    return 1
                time.sleep(0.1)
            nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
            # A test validator's datagrams use the number of its API's port.
            shape([int(node["api"].rsplit(":")[-1]) for node in nodes], options.packets)
            if not watch(run):
                return 1
        finally:
            run.terminate()
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
