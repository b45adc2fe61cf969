"""Seeded rolling upgrades from 0.5.0 under load: python -m lab.switching.rolling OLD NEW FOLDER.

Operators upgrade with and without `--previous`, go back, lose nodes and change seats. The seed
draws their steps, and the nodes' timing decides which are possible.
"""

import argparse
import itertools
import json
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from lab.drills.network import demand
from lab.nodes import BrokenError, eventually
from lab.switching.fleet import Fleet

BLOCK_GAP_S = 1.0
STEPS_PER_SEAT = 2
LONGEST_PAUSE_S = 15


class Upgrade:
    def __init__(self, old: str, new: str, folder: Path, seed: int) -> None:
        self.dice = random.Random(seed)
        self.fleet = Fleet(old, new, folder, self.dice.randint(4, 7))
        self.plain_share = self.dice.choice([0, 0.3, 0.3, 0.6])
        self.numbers, self.is_over = itertools.count(), threading.Event()
        self.clients: list[Future[None]] = []
        self.watchers: list[Future[None]] = []
        self.story: list[str] = []
        self.has_changed_seats = False

    def tell(self, step: str) -> None:
        self.story.append(step)
        with (self.fleet.folder / "steps").open("a") as steps:
            print(time.strftime("%T", time.gmtime()), step, self.fleet.prospects(), file=steps)

    def command(self, seat: int, arguments: str) -> str:
        """Its output, if it succeeds. A switch may come in its way."""
        fleet = self.fleet
        program = fleet.new if fleet.has_taken_files(seat) else fleet.lattice
        flags = f"--key v{seat}.key --node {fleet.address(seat)} --timeout 10s --json"
        command = [program, *arguments.split(), *flags.split()]
        done = subprocess.run(command, cwd=fleet.folder, capture_output=True, check=False)
        return "" if done.returncode else done.stdout.decode()

    def install(self, seat: int) -> None:
        is_plain = self.dice.random() < self.plain_share
        (self.fleet.plain.add if is_plain else self.fleet.plain.discard)(seat)
        self.fleet.reinstall(seat)
        self.tell(f"{'plain' if is_plain else 'flag'} {seat}")

    def upgrade_one(self) -> None:
        behind = [seat for seat in range(self.fleet.count) if seat not in self.fleet.upgraded]
        self.install(self.dice.choice(behind or range(self.fleet.count)))

    def go_back(self) -> None:
        fleet = self.fleet
        able = [it for it in fleet.up() if it in fleet.upgraded and not fleet.has_taken_files(it)]
        if not able:
            self.upgrade_one()
            return
        seat = self.dice.choice(able)
        fleet.processes[seat].terminate()
        fleet.processes[seat].wait()
        is_too_late = fleet.has_taken_files(seat)
        fleet.plain.discard(seat)
        fleet.reinstall(seat, is_new=is_too_late)
        self.tell(f"back {seat}")
        self.command(seat, "propose --withdraw")

    def kill_one(self) -> None:
        seat = self.dice.choice(self.fleet.up())
        self.fleet.kill(seat)
        self.tell(f"kill {seat}")

    def cut_power(self) -> None:
        for seat in self.fleet.up():
            self.fleet.kill(seat)
        self.tell("power cut")
        self.revive()

    def revive(self) -> None:
        if down := sorted(set(range(self.fleet.count)) - set(self.fleet.up())):
            for seat in down:
                self.fleet.start(seat)
            self.tell(f"start {' '.join(map(str, down))}")

    def change_seats(self) -> None:
        """Adds a seat or vacates the last, and does not wait for that to take effect."""
        fleet, count = self.fleet, self.fleet.count
        voters = [seat for seat in fleet.up() if fleet.ask(seat, "/health")]
        if self.has_changed_seats or len(voters) < fleet.prospects().quorum:
            self.upgrade_one()
            return
        self.has_changed_seats = True
        if count > 4 and self.dice.random() < 0.5:
            change = f"--vacate-seat {count - 1}"
        else:
            change = f"--add-seat {count}=v{count}.pub"
            fleet.run(f"keygen v{count} --address {fleet.address(count)}")
            fleet.newcomers.add(count)
            fleet.reinstall(count, is_new=self.dice.random() < 0.7)
        if motion := self.command(voters[0], f"propose {change} --replace"):
            for seat in voters[1:]:
                self.command(seat, f"approve {json.loads(motion.splitlines()[0])['id']}")
            self.tell(change.removeprefix("--").split("=")[0])

    def await_verdict(self) -> None:
        """Operators restore a quorum, and follow the statuses' advice, until one comes."""
        fleet, wanted = self.fleet, len(self.clients) + 1
        while len(fleet.served) < wanted:
            time.sleep(0.5)
            self.raise_failures()
            prospects = fleet.prospects()
            if prospects.up < prospects.quorum:
                time.sleep(self.dice.uniform(0, 2 * LONGEST_PAUSE_S))
                self.revive()
            elif not prospects.can_go_on:
                eventually("advice in each status", self.is_split_explained)
                self.tell("split")
                self.dice.choice([self.upgrade_one, self.go_back, self.revive])()

    def is_split_explained(self) -> bool | None:
        prospects = self.fleet.prospects()
        is_split = prospects.up >= prospects.quorum and not prospects.can_go_on
        return not is_split or self.fleet.all_give_advice() or None

    def raise_failures(self) -> None:
        for task in [*self.watchers, *self.clients]:
            if task.done():
                task.result()
        for seat in self.fleet.up():
            demand(self.fleet.processes[seat].poll() is None, f"node {seat} has exited")

    def operate(self) -> None:
        fleet = self.fleet
        weights = {
            self.upgrade_one: 8,
            self.go_back: 2,
            self.kill_one: 4,
            self.revive: 2,
            self.cut_power: 1,
            self.change_seats: 3,
        }
        count = STEPS_PER_SEAT * fleet.count
        for step in self.dice.choices(list(weights), list(weights.values()), k=count):
            step()
            self.await_verdict()
            time.sleep(self.dice.uniform(0, LONGEST_PAUSE_S))
            self.await_verdict()

    def finish(self) -> None:
        fleet = self.fleet
        self.revive()
        for seat in sorted(set(fleet.processes) - fleet.upgraded):
            self.install(seat)
            self.await_verdict()
        # Nodes without the flag cannot signal. Others rest after a failed switch, until a restart.
        self.plain_share = 0
        for seat in fleet.up():
            is_idle = seat in fleet.plain or "too few validators came" in fleet.log(seat)
            if is_idle and not fleet.has_taken_files(seat):
                self.install(seat)
                self.await_verdict()
        eventually("the switch", lambda: all(map(fleet.has_taken_files, fleet.up())) or None)
        self.await_verdict()
        self.settle_motions()

    def settle_motions(self) -> None:
        def is_settled() -> bool | None:
            page = self.fleet.ask_any("/v1/motions")
            is_pending = not page or any("seat" in str(it["motion"]) for it in page["motions"])
            return (not is_pending and page["era"] == self.fleet.era) or None

        for seat in self.fleet.up():
            page = self.fleet.get(0, "/v1/motions")
            for each in page["motions"]:
                if "seat" in str(each["motion"]):
                    self.command(seat, f"approve {each['id']}")
        eventually("the change of seats", is_settled)

    def produce(self, pool: ThreadPoolExecutor) -> None:
        while not self.is_over.wait(BLOCK_GAP_S):
            self.clients.append(pool.submit(self.fleet.decide_in_time, next(self.numbers)))

    def inspect(self) -> None:
        while not self.is_over.wait(0.5):
            self.fleet.inspect()

    def run(self) -> None:
        fleet = self.fleet
        for seat in range(fleet.count):
            fleet.start(seat)
        for seat in range(fleet.count):
            fleet.get(seat, "/health")
        with ThreadPoolExecutor(256) as pool:
            self.watchers = [pool.submit(self.produce, pool), pool.submit(self.inspect)]
            try:
                self.operate()
                self.finish()
                self.is_over.set()
                for task in itertools.chain(self.watchers, self.clients):
                    task.result()
            finally:
                self.is_over.set()
                fleet.is_abandoned = True
        fleet.check_verdicts()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m lab.switching.rolling", description=__doc__)
    parser.add_argument("old", type=Path, help="the lattice program of release 0.5.0")
    parser.add_argument("new", type=Path, help="today's")
    parser.add_argument("folder", type=Path, help="an empty folder")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="(1 2 3)")
    parser.add_argument("--jobs", type=int, default=3, help="networks at once (3)")
    arguments = parser.parse_args()
    old, new = str(arguments.old.resolve()), str(arguments.new.resolve())

    def ends_well(seed: int) -> bool:
        upgrade, failure = Upgrade(old, new, arguments.folder / str(seed), seed), ""
        try:
            upgrade.run()
        except BrokenError as broken:
            failure = f"broken: {broken}"
        finally:
            for seat in list(upgrade.fleet.processes):
                upgrade.fleet.kill(seat)
        figures = f"{len(upgrade.clients)} blocks waited up to {upgrade.fleet.longest_s:.1f} s"
        print(f"seed {seed}: {failure or figures} ({', '.join(upgrade.story)})", flush=True)
        return not failure

    with ThreadPoolExecutor(arguments.jobs) as pool:
        outcomes = list(pool.map(ends_well, arguments.seeds))
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
