"""Sends good blocks to real nodes whose stores misbehave, and checks that all are accepted.

    python store_drill.py BIN DIR

Each shard has a store with another fault. With `--dead-s 330`, the dead stores' blocks also lapse.
"""

import argparse
import select
import signal
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import ClassVar

from data_drill import SOUND, Block, Download, Network, expect
from drill import get

STORES = ["sound", "slow", "swamped", "locked", "reordered", "failing", "hanging"]
BURST = 6
SLOW_S = 35
# What a request takes of a store that is swamped or reordered.
EACH_S = 2.0
LOCKED_S = 70
TICK_S = 0.1


class Stores(Download):
    began = 0.0
    dead_s = 0.0
    under_way: ClassVar[defaultdict[str, list[object]]] = defaultdict(list)
    lock = threading.Lock()

    def serve(self, shard: int, name: str) -> None:
        store, is_dead = STORES[shard], time.monotonic() < self.began + self.dead_s
        match store:
            case "failing" if is_dead:
                return self.send_error(503)
            case "hanging" if is_dead:
                self.rfile.read()
                return
            case "slow":
                time.sleep(SLOW_S)
            case "locked":
                with self.lock:
                    time.sleep(max(0, self.began + LOCKED_S - time.monotonic()))
            case "swamped" | "reordered":
                self.share_the_line(store)
        super().serve(SOUND, name)

    def share_the_line(self, store: str) -> None:
        """A swamped store serves all at once, and a reordered one only the newest."""
        served_s = 0.0
        with self.in_line(store) as line:
            while served_s < EACH_S and not self.is_given_up():
                time.sleep(TICK_S)
                served_s += TICK_S * (1 / len(line) if store == "swamped" else line[-1] is self)

    @contextmanager
    def in_line(self, store: str) -> Iterator[list[object]]:
        self.under_way[store].append(self)
        try:
            yield self.under_way[store]
        finally:
            self.under_way[store].remove(self)

    def is_given_up(self) -> bool:
        return bool(select.select([self.connection], [], [], 0)[0])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("bin", type=lambda path: Path(path).resolve())
    parser.add_argument("dir", type=lambda path: Path(path).resolve())
    parser.add_argument("--validators", type=int, default=7)
    parser.add_argument("--bytes", type=int, default=100_000, help="of data in a block")
    parser.add_argument("--dead-s", type=float, default=120, help="how long stores are dead")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with ExitStack() as stack:
        network = Network(args, stack, Stores)
        network.patience_s += args.dead_s
        bursts = [(shard, slot) for shard in range(1, len(STORES)) for slot in range(BURST)]
        blocks, sound = [network.make(*place) for place in bursts], list[Block]()
        Stores.began, Stores.dead_s = time.monotonic(), args.dead_s
        with ThreadPoolExecutor(len(blocks)) as pool:
            waits = [pool.submit(network.decide, block) for block in blocks]
            while not all(wait.done() for wait in waits):
                sound.append(network.decide(network.make(SOUND, len(sound))))
                time.sleep(2)
        blocks = sound + [wait.result() for wait in waits]
        for shard, store in enumerate(STORES):
            waits_s = sorted(block.wait_s for block in blocks if block.shard == shard)
            print(f"{store:10} {len(waits_s):3} blocks, {waits_s[0]:5.1f} to {waits_s[-1]:5.1f} s")
        alarms = get(network.api, "/v1/alarms")["alarms"]
        print("alarms:", *sorted({alarm["kind"] for alarm in alarms}))
    faults = [fault for block in blocks for fault in expect(block, "accept", None, [])]
    if max(block.wait_s for block in sound) >= SLOW_S:
        faults.append("sound blocks waited for other shards' data")
    sys.exit("\n".join(faults) or 0)


if __name__ == "__main__":
    main()
