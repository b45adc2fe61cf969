"""Upgrades that go wrong: python -m lab.switching.mishaps OLD NEW FOLDER."""

import argparse
import itertools
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.drills.network import PROMISED_S, demand, verdict_path
from lab.nodes import FIRST_PORT, PATIENCE_S, BrokenError, eventually
from lab.switching.network import Network
from lab.switching.relapse import restore, take_snapshot

SEATS = range(4)
AT_ONCE = 6
NEW_MESSAGES = 5
LEAVES_ITS_FILES = "leaves its files as they are"
BEGAN_ANEW = "its hold began anew"
WENT_ON = "the restored nodes have gone on without a served verdict"
NO_VERDICT = f"waited {PATIENCE_S} s for the verdict on (1, 0)"
STAYED_DOWN = "the cold start took over a minute"
WATCHED_HEIGHTS = 100
"""A motion that passes has its handover within 80."""


class Scene(Network):
    def __init__(self, old: str, new: str, folder: Path, count: int) -> None:
        folder.mkdir()
        super().__init__(old, new, folder, count)
        self.numbers, self.longest_s = itertools.count(), 0.0

    def restart_without_flag(self, validator: int) -> None:
        self.plain.add(validator)
        self.reinstall(validator)
        self.plain.remove(validator)

    def spawn(self, number: int, command: list[str]) -> None:
        with (self.folder / f"log{number}").open("a") as log:
            self.processes[number] = subprocess.Popen(command, cwd=self.folder, stderr=log)

    def make_ready(self, *validators: int) -> None:
        for validator in validators:
            self.reinstall(validator)
            self.await_line(validator, "ready to switch")

    def await_line(self, validator: int, line: str) -> None:
        eventually(f"{validator} to log {line!r}", lambda: line in self.log(validator) or None)

    def await_passing(self) -> None:
        eventually("the switch to pass", lambda: self.switches_within(WATCHED_HEIGHTS) or None)

    def decide_in_time(self) -> None:
        self.longest_s = max(self.longest_s, self.decide(next(self.numbers)).wait_s)
        demand(self.longest_s <= PROMISED_S, f"a block waited for {self.longest_s:.1f} s")

    def keep_deciding(self) -> None:
        end = self.get(1, "/v1/status")["height"] + WATCHED_HEIGHTS
        while self.get(1, "/v1/status")["height"] < end:
            self.decide_in_time()

    def await_switch(self, *validators: int) -> None:
        for validator in validators:
            self.await_line(validator, "has switched to this release")
        self.decide_in_time()


def a_ready_node_dies_before_the_last_is_ready(scene: Scene) -> None:
    scene.make_ready(0, 1)
    scene.kill(0)
    scene.make_ready(2)
    scene.keep_deciding()
    demand(scene.get(1, "/v1/status")["era"] == 0, "a dead node's signal completed the switch")
    scene.start(0)
    scene.await_switch(0, 1, 2)


def a_ready_node_dies_after_the_switch_has_passed(scene: Scene) -> None:
    scene.make_ready(0, 1, 2)
    scene.await_passing()
    scene.kill(0)
    scene.keep_deciding()
    scene.await_line(1, "too few validators came")
    scene.keep_deciding()
    scene.start(0)
    scene.await_switch(0, 1, 2)


def an_operator_goes_back_after_the_switch_has_passed(scene: Scene) -> None:
    scene.make_ready(0, 1, 2)
    scene.await_passing()
    scene.reinstall(0, is_new=False)
    scene.keep_deciding()
    scene.await_line(1, "too few validators came")


def half_use_the_flag_and_half_do_not(scene: Scene) -> None:
    scene.make_ready(0, 1)
    scene.restart_without_flag(1)
    scene.restart_without_flag(2)
    scene.reinstall(3)
    scene.await_switch(0, 3)
    eventually("the signals to go", lambda: not scene.get(1, "/v1/motions")["motions"] or None)
    scene.reinstall(0)
    scene.get(0, "/health")


def the_new_program_leaves_the_way_back_open(scene: Scene) -> None:
    scene.restart_without_flag(0)
    scene.get(0, "/live")
    time.sleep(5)
    scene.kill(0)
    for command in ("trust", "reset --forget-history"):
        arguments = [scene.new, *f"{command} {scene.flags(0)}".split()]
        done = subprocess.run(arguments, cwd=scene.folder, capture_output=True, check=False)
        demand(b"still the previous release's" in done.stderr, f"`{command}` was not refused")
    scene.reinstall(0, is_new=False)
    scene.get(0, "/health")


def the_last_old_node_of_a_mixed_upgrade_dies(scene: Scene) -> None:
    scene.make_ready(0, 1)
    scene.restart_without_flag(2)
    scene.await_line(2, LEAVES_ITS_FILES)
    scene.kill(3)
    scene.decide_in_time()


def a_ready_node_restarts_after_a_failed_switch(scene: Scene) -> None:
    scene.make_ready(0, 1, 2)
    scene.await_passing()
    scene.kill(2)
    scene.await_line(0, "too few validators came")
    time.sleep(10)
    scene.reinstall(0)
    scene.decide_in_time()


def all_lose_power_while_half_have_the_flag(scene: Scene) -> None:
    scene.make_ready(0, 1)
    for validator in SEATS:
        scene.kill(validator)
    for validator in SEATS:
        scene.start(validator)
    scene.decide_in_time()


def many_start_together_without_the_flag(scene: Scene) -> None:
    early = range(scene.spare)
    for validator in early:
        scene.restart_without_flag(validator)
    scene.decide_in_time()
    # This leaves the old release without a quorum for a while.
    scene.kill(scene.spare)
    time.sleep(30)
    demand(not any(map(scene.has_taken_files, early)), "some can no longer go back")


def a_wiped_node_starts_without_the_flag(scene: Scene) -> None:
    scene.kill(3)
    shutil.rmtree(scene.folder / "data3")
    scene.restart_without_flag(3)
    scene.await_line(3, LEAVES_ITS_FILES)
    scene.get(3, "/v1/status")
    demand(not scene.ask(3, "/v1/status?current=true"), "it calls its bare status current")
    scene.reinstall(3)
    scene.get(3, "/health")


def two_with_the_flag_return_to_a_stalled_upgrade(scene: Scene) -> None:
    """Their children are shown a certificate of the new release, and fall silent."""
    for validator in (4, 5):
        scene.kill(validator)
    for validator in range(4):
        scene.restart_without_flag(validator)
    scene.decide_in_time()
    for validator in (2, 3):
        scene.kill(validator)
    time.sleep(15)
    for validator in (4, 5):
        scene.reinstall(validator)
    scene.decide_in_time()


def _switch_past_snapshots(scene: Scene, restored: range) -> None:
    for validator in restored:
        scene.kill(validator)
    for validator in restored:
        take_snapshot(scene.folder, scene.folder / "snapshot", validator)
    for validator in SEATS:
        scene.reinstall(validator)
    scene.get(0, "/health")
    scene.await_switch(*SEATS)


def restore_in_vain(scene: Scene, restored: range) -> None:
    for validator in scene.processes.keys() & restored:
        scene.kill(validator)
    for validator in restored:
        restore(scene.folder, scene.folder / "snapshot", validator)
        scene.start(validator)
    _watch_in_vain(scene, restored)


def _watch_in_vain(scene: Scene, restored: range) -> None:
    end = time.monotonic() + PROMISED_S
    while time.monotonic() < end:
        is_ready = any(scene.get(validator, "/v1/status")["ready"] for validator in restored)
        demand(not is_ready, WENT_ON)
        time.sleep(1)


def a_quorum_goes_back_to_snapshots_beside_a_witness_that_has_moved(scene: Scene) -> None:
    _switch_past_snapshots(scene, range(3))
    scene.kill(3)
    scene.spawn(3, [*scene.node_command(3), "--listen", scene.address(9)])
    restore_in_vain(scene, range(3))


def _follow_node_0(scene: Scene) -> None:
    flags = f"--data follower --api {scene.address(9)} --upstream {scene.address(0)}"
    scene.spawn(9, [scene.new, "follow", *flags.split()])
    scene.get(9, verdict_path(scene.decide(next(scene.numbers)).verdict))


def all_go_back_to_snapshots_beside_a_follower(scene: Scene) -> None:
    _switch_past_snapshots(scene, SEATS)
    _follow_node_0(scene)
    restore_in_vain(scene, SEATS)


def decide_past_snapshots(scene: Scene) -> None:
    for validator in SEATS:
        scene.kill(validator)
    for validator in SEATS:
        take_snapshot(scene.folder, scene.folder / "snapshot", validator)
        scene.start(validator)
    scene.decide_in_time()


def so_they_do_while_its_upstream_waits_without_the_flag(scene: Scene) -> None:
    decide_past_snapshots(scene)
    scene.upgraded, scene.plain = set(SEATS), {0}
    _follow_node_0(scene)
    restore_in_vain(scene, SEATS)


def _go_back_beside_a_waiting_witness(scene: Scene, *, is_wiped: bool, place: int = 3) -> None:
    decide_past_snapshots(scene)
    scene.get(3, verdict_path(scene.decide(next(scene.numbers)).verdict))
    scene.kill(3)
    if is_wiped:
        shutil.rmtree(scene.folder / "data3")
    scene.upgraded, scene.plain = {3}, {3}
    scene.spawn(3, [*scene.node_command(3), "--listen", scene.address(place)])
    scene.await_line(3, LEAVES_ITS_FILES)
    restore_in_vain(scene, range(3))
    demand(not scene.has_taken_files(3), "the witness can no longer go back")


def the_old_release_goes_back_beside_a_witness_that_waits(scene: Scene) -> None:
    _go_back_beside_a_waiting_witness(scene, is_wiped=False)


def so_it_does_beside_a_wiped_witness_that_waits(scene: Scene) -> None:
    _go_back_beside_a_waiting_witness(scene, is_wiped=True)


def so_it_does_beside_a_moved_witness_that_waits(scene: Scene) -> None:
    _go_back_beside_a_waiting_witness(scene, is_wiped=False, place=9)


def the_new_release_goes_back_beside_a_witness_of_the_other(scene: Scene) -> None:
    decide_past_snapshots(scene)
    scene.upgraded, scene.plain = set(range(3)), set(range(3))
    restore_in_vain(scene, range(3))


def the_old_release_goes_back_beside_a_moved_witness_of_the_other(scene: Scene) -> None:
    decide_past_snapshots(scene)
    for validator in SEATS:
        scene.restart_without_flag(validator)
    scene.get(3, "/health")
    scene.kill(3)
    scene.spawn(3, [*scene.node_command(3), "--listen", scene.address(9)])
    scene.upgraded = {3}
    restore_in_vain(scene, range(3))


def a_quorum_with_the_flag_goes_back_beside_a_witness_of_drafts(scene: Scene) -> None:
    """Among seven, the others alone are a quorum for each of the restored."""
    restored, witness = range(scene.count - 1), scene.count - 1
    for validator in range(scene.count):
        scene.kill(validator)
    scene.upgraded, scene.plain = set(range(scene.count)), set(range(scene.count))
    for validator in range(scene.count):
        take_snapshot(scene.folder, scene.folder / "snapshot", validator)
        scene.start(validator)
    scene.await_line(witness, "holding finality back")
    time.sleep(10)
    scene.kill(witness)
    scene.decide_in_time()
    for validator in restored:
        scene.kill(validator)
    scene.start(witness)
    scene.plain = {witness}
    restore_in_vain(scene, restored)


def _wipe(scene: Scene, validator: int) -> None:
    shutil.rmtree(scene.folder / f"data{validator}")
    for record in scene.folder.glob(f"v{validator}.*signed*"):
        record.unlink()


def a_mixed_upgrade_goes_on_beside_a_wiped_node_with_the_flag(scene: Scene) -> None:
    """The three children are a quorum, but too few of them are intact."""
    for validator in SEATS:
        scene.kill(validator)
    _wipe(scene, 2)
    scene.upgraded, scene.plain = set(SEATS), {3}
    for validator in SEATS:
        scene.start(validator)
    scene.decide_in_time()


def a_cold_start_outlasts_a_forged_stranger(scene: Scene) -> None:
    """It looks like a witness that has moved, which only the child's port hears."""
    for validator in SEATS:
        scene.kill(validator)
    scene.upgraded = {0, 1}
    for validator in range(3):
        scene.start(validator)
    scene.get(0, "/v1/status")
    forged = NEW_MESSAGES.to_bytes(2) + scene.network[:4] + (3).to_bytes(2) + bytes(1)
    with socket.socket(type=socket.SOCK_DGRAM) as forger:
        forger.sendto(forged, (scene.host, FIRST_PORT))
    scene.get(0, "/health")
    demand(scene.log(0).count("running the previous release") == 1, BEGAN_ANEW)


def _continue_from_node_3(scene: Scene, program: str) -> None:
    command = "genesis --continue genesis.json --data data3 --accept-loss --out next.json"
    subprocess.run([program, *command.split()], cwd=scene.folder, capture_output=True, check=True)


def the_new_release_goes_back_beside_an_old_witness_of_a_later_history(scene: Scene) -> None:
    decide_past_snapshots(scene)
    scene.get(3, verdict_path(scene.decide(next(scene.numbers)).verdict))
    for validator in SEATS:
        scene.kill(validator)
    _continue_from_node_3(scene, scene.lattice)
    scene.run(f"init {scene.flags(3)} --genesis next.json")
    scene.spawn(3, [*scene.node_command(3), "--genesis", "next.json"])
    scene.upgraded, scene.plain = set(range(3)), set(range(3))
    restore_in_vain(scene, range(3))


def an_old_folder_past_the_new_release_s_anchor_can_be_reset(scene: Scene) -> None:
    scene.kill(3)
    scene.get(0, verdict_path(scene.decide(next(scene.numbers)).verdict))
    for validator in range(3):
        scene.kill(validator)
    _continue_from_node_3(scene, scene.new)
    command = f"reset --forget-history {scene.flags(0)} --genesis next.json"
    arguments = [scene.new, *command.split()]
    done = subprocess.run(arguments, cwd=scene.folder, capture_output=True, check=False)
    demand(done.returncode == 0, "`reset` refuses a folder that the node refuses too")
    demand((scene.folder / "data0/set-aside-1").is_dir(), "its history was not set aside")


def a_quorum_with_the_flag_goes_back_to_first_images(scene: Scene) -> None:
    """The children would not hold, since they are to begin the log. The witness is late."""
    for validator in SEATS:
        scene.restart_without_flag(validator)
    scene.decide_in_time()
    scene.get(3, "/health")
    for validator in SEATS:
        scene.kill(validator)
    for validator in range(3):
        _wipe(scene, validator)
        scene.run(f"init {scene.flags(validator)}")
        scene.start(validator)
    time.sleep(10)
    scene.plain = {3}
    scene.start(3)
    _watch_in_vain(scene, range(3))


def first_images_with_the_flag_listen_only_beside_a_quorum(scene: Scene) -> None:
    """Two listen in vain, as in an outage, before the third makes them a quorum."""
    for validator in SEATS:
        scene.kill(validator)
    for validator in range(3):
        _wipe(scene, validator)
        scene.run(f"init {scene.flags(validator)}")
    scene.upgraded, scene.plain = {0, 1, 3}, {3}
    for validator, then_s in enumerate((0, 40, 10, 0)):
        scene.start(validator)
        time.sleep(then_s)
    _watch_in_vain(scene, range(2))


def a_late_founder_with_the_flag_completes_a_cold_start(scene: Scene) -> None:
    scene.kill(3)
    _wipe(scene, 3)
    scene.run(f"init {scene.flags(3)}")
    # No certificate that the others keep has its earlier votes after these.
    for _ in range(3):
        scene.decide_in_time()
    for validator in range(3):
        scene.kill(validator)
    for validator in (0, 1, 3):
        scene.reinstall(validator)
    end = time.monotonic() + PROMISED_S
    while not scene.ask(0, "/health"):
        demand(time.monotonic() < end, STAYED_DOWN)
        time.sleep(1)


def children_in_doubt_wait_for_an_intact_old_node(scene: Scene) -> None:
    """Six of seven have the new release, but only four of those are intact."""
    for validator in range(scene.count):
        scene.kill(validator)
    for validator in (4, 5):
        _wipe(scene, validator)
    scene.upgraded, scene.plain = set(range(6)), {5}
    for validator in range(6):
        scene.start(validator)
    time.sleep(25)
    demand(not any(map(scene.has_taken_files, range(4))), "they gave the old release up")
    scene.start(6)
    scene.decide_in_time()


def a_quorum_with_the_flag_goes_back_to_before_a_continuation(scene: Scene) -> None:
    """The snapshots reach the anchor, so only the new history's certificate stops them."""
    for validator in (0, 1):
        scene.kill(validator)
    time.sleep(3)
    for validator in (2, 3):
        scene.kill(validator)
    for validator in range(3):
        take_snapshot(scene.folder, scene.folder / "snapshot", validator)
    _continue_from_node_3(scene, scene.lattice)
    for validator in SEATS:
        init = f"init {scene.flags(validator)} --genesis next.json"
        try:
            scene.run(init)
        except BrokenError:
            # It died with a final height that it had yet to pass on.
            scene.run(f"reset --forget-history {scene.flags(validator)}")
            scene.run(init)
    for upgraded in (set(), set(SEATS)):
        scene.upgraded = scene.plain = upgraded
        for validator in SEATS:
            if validator in scene.processes:
                scene.kill(validator)
        for validator in SEATS:
            scene.spawn(validator, [*scene.node_command(validator), "--genesis", "next.json"])
        scene.get(3, "/health")
    scene.plain = set()
    restore_in_vain(scene, range(3))


STORIES = [
    a_quorum_with_the_flag_goes_back_to_before_a_continuation,
    first_images_with_the_flag_listen_only_beside_a_quorum,
    a_late_founder_with_the_flag_completes_a_cold_start,
    children_in_doubt_wait_for_an_intact_old_node,
    a_ready_node_dies_before_the_last_is_ready,
    a_ready_node_dies_after_the_switch_has_passed,
    an_operator_goes_back_after_the_switch_has_passed,
    half_use_the_flag_and_half_do_not,
    the_new_program_leaves_the_way_back_open,
    the_last_old_node_of_a_mixed_upgrade_dies,
    a_ready_node_restarts_after_a_failed_switch,
    all_lose_power_while_half_have_the_flag,
    a_quorum_goes_back_to_snapshots_beside_a_witness_that_has_moved,
    all_go_back_to_snapshots_beside_a_follower,
    so_they_do_while_its_upstream_waits_without_the_flag,
    the_old_release_goes_back_beside_a_witness_that_waits,
    so_it_does_beside_a_wiped_witness_that_waits,
    so_it_does_beside_a_moved_witness_that_waits,
    the_new_release_goes_back_beside_a_witness_of_the_other,
    the_old_release_goes_back_beside_a_moved_witness_of_the_other,
    a_quorum_with_the_flag_goes_back_beside_a_witness_of_drafts,
    a_mixed_upgrade_goes_on_beside_a_wiped_node_with_the_flag,
    a_cold_start_outlasts_a_forged_stranger,
    the_new_release_goes_back_beside_an_old_witness_of_a_later_history,
    an_old_folder_past_the_new_release_s_anchor_can_be_reset,
    a_quorum_with_the_flag_goes_back_to_first_images,
    a_wiped_node_starts_without_the_flag,
    two_with_the_flag_return_to_a_stalled_upgrade,
    many_start_together_without_the_flag,
]
KNOWN_ISSUES: dict[Callable[[Scene], None], str] = {
    a_mixed_upgrade_goes_on_beside_a_wiped_node_with_the_flag: NO_VERDICT,
    a_late_founder_with_the_flag_completes_a_cold_start: STAYED_DOWN,
    a_cold_start_outlasts_a_forged_stranger: BEGAN_ANEW,
    the_new_release_goes_back_beside_an_old_witness_of_a_later_history: WENT_ON,
}
"""These are expected to break, with this complaint and no other (docs/known-issues.md)."""
LARGER: dict[Callable[[Scene], None], int] = {
    two_with_the_flag_return_to_a_stalled_upgrade: 6,
    a_quorum_with_the_flag_goes_back_beside_a_witness_of_drafts: 7,
    children_in_doubt_wait_for_an_intact_old_node: 7,
    many_start_together_without_the_flag: 22,
}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m lab.switching.mishaps", description=__doc__)
    parser.add_argument("old", type=Path, help="the lattice program of release 0.5.0")
    parser.add_argument("new", type=Path, help="today's")
    parser.add_argument("folder", type=Path, help="an empty folder")
    parser.add_argument("--only", default="", help="a part of the names of the stories to run")
    arguments = parser.parse_args()
    old, new = str(arguments.old.resolve()), str(arguments.new.resolve())

    def ends_well(story: Callable[[Scene], None]) -> bool:
        count = LARGER.get(story, len(SEATS))
        scene = Scene(old, new, arguments.folder / story.__name__, count)
        try:
            for validator in range(count):
                scene.start(validator)
            for validator in range(count):
                scene.get(validator, "/health")
            scene.decide_in_time()
            story(scene)
        except BrokenError as broken:
            print(f"{story.__name__}: broken: {broken}", flush=True)
            return str(broken) == KNOWN_ISSUES.get(story)
        finally:
            for validator in list(scene.processes):
                scene.kill(validator)
        print(f"{story.__name__}: the longest wait was {scene.longest_s:.1f} s", flush=True)
        return story not in KNOWN_ISSUES

    with ThreadPoolExecutor(AT_ONCE) as pool:
        outcomes = list(
            pool.map(ends_well, (it for it in STORIES if arguments.only in it.__name__))
        )
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
