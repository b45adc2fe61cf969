"""Measures the wasm example of the checkout that it is started in, which may be 0.6.0's.

    unshare --map-root-user --net python PATH/example.py examples/wasm_chain/target/release FOLDER

It needs a network namespace of its own, in which the kernel limits each validator's uplink and the
producer's. The lines have no delay, and the blocks are sent one at a time.
"""

import argparse
import importlib
import re
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from statistics import fmean, median
from typing import Any

MBIT_S = 500
QUEUE_BYTES = MBIT_S * 125 * 20
PRODUCER = 1
# The drills' own. In 0.6.0 each validator also has a server for the data that it has fetched.
FIRST_PORT, FIRST_SERVER_PORT = 7600, 8600
WARM_BLOCKS = 10
# The checkout's own `data_drill.Network`, which differs between releases.
Network = Any


def shape(network: Network, validators: int) -> None:
    tcp, udp = "protocol 6 0xff match ip", "protocol 17 0xff match ip"
    if hasattr(network, "producers"):
        lines = [[f"{tcp} sport {network.producers.server_port}"]]
    else:
        lines = [[f"{tcp} dport {network.api.rpartition(':')[2]}"]]
    for index in range(validators):
        lines.append(
            [f"{udp} sport {FIRST_PORT + index}", f"{tcp} sport {FIRST_SERVER_PORT + index}"]
        )
    commands = ["qdisc add dev lo root handle 1: htb"]
    for number, matches in enumerate(lines, start=PRODUCER):
        line = f"1:{number:x}"
        commands += [
            f"class add dev lo parent 1: classid {line} htb rate {MBIT_S}mbit quantum 60000",
            f"qdisc add dev lo parent {line} bfifo limit {QUEUE_BYTES}",
        ]
        filters = "filter add dev lo parent 1: protocol ip prio 1 u32 match ip"
        commands += [f"{filters} {match} 0xffff flowid {line}" for match in matches]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def producers_bytes() -> int:
    command = ["tc", "-s", "class", "show", "dev", "lo", "classid", f"1:{PRODUCER}"]
    return int(re.findall(r"Sent (\d+) bytes", subprocess.check_output(command, text=True))[0])


def measure(network: Network, slots: range) -> str:
    """A validator fetches each block once at most, so its totals give each wait."""
    waits_ms, verdicts_s = list[float](), list[float]()
    sent_before, before = producers_bytes(), network.lanes()
    for slot in slots:
        block = network.decide(network.make(0, slot))
        if block.verdict["decision"] != "accept":
            sys.exit(f"a good block was not accepted: {block}")
        verdicts_s.append(block.wait_s)
        after = network.lanes()
        for old, new in zip(before, after, strict=True):
            if count := new["fetched"] - old["fetched"]:
                waits_ms += [(new["fetch_us"] - old["fetch_us"]) / count / 1000] * count
        before = after
    copies = (producers_bytes() - sent_before) / network.bytes / len(slots)
    p99_ms = sorted(waits_ms)[len(waits_ms) * 99 // 100]
    return (
        f"{network.bytes} bytes: the producer sends {copies:.1f} copies, and"
        f" {len(waits_ms) / len(slots):.1f} validators wait {median(waits_ms):.0f} ms at the median"
        f" and {p99_ms:.0f} at p99. A verdict takes {fmean(verdicts_s):.2f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("bin", type=lambda path: Path(path).resolve())
    parser.add_argument("dir", type=lambda path: Path(path).resolve())
    parser.add_argument("--validators", type=int, default=100)
    parser.add_argument("--blocks", type=int, default=20, help="of each length")
    args = parser.parse_args()
    args.bytes = 5_000_000
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    sys.path.insert(0, "examples/wasm_chain")
    with ExitStack() as stack:
        network = importlib.import_module("data_drill").Network(args, stack)
        shape(network, args.validators)
        # The links measure their uplinks when data first moves.
        measure(network, range(WARM_BLOCKS))
        for nth, network.bytes in enumerate([1_000_000, 5_000_000]):
            first = WARM_BLOCKS + nth * args.blocks
            print(measure(network, range(first, first + args.blocks)), flush=True)


if __name__ == "__main__":
    main()
