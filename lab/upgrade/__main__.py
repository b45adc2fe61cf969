"""The command line: python -m lab.upgrade OLD NEW FOLDER."""

import argparse
import json
import random
import shutil
import signal
import sys
import time
from pathlib import Path

from checker import formats
from checker.formats import Json, Place
from lab.nodes import SHARDS, BrokenError, Nodes, eventually
from lab.upgrade import motions
from lab.upgrade.traffic import Traffic

INITIAL_STAKE = 1_000_000_000
LAGGARD = 1


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(
        prog="python -m lab.upgrade",
        description="Kill a network of an old build during a dispute, and restart it on a new one.",
        epilog="Exit codes: 0 if nothing was lost or misjudged, 1 otherwise, 2 for bad input.",
    )
    top.add_argument("old", type=Path, help="the earlier release's lattice program")
    top.add_argument("new", type=Path, help="today's")
    top.add_argument(
        "folder", type=Path, help="a new folder; what the old build left is in stored/"
    )
    top.add_argument("--validators", type=int, default=4)
    top.add_argument("--seed", type=int, default=1, help="for the moments of the kills and starts")
    top.add_argument("--calm", type=float, help="seconds before the lies [default: 2 to 60]")
    top.add_argument(
        "--pace",
        type=float,
        help="upgrade the running nodes one by one, this many seconds apart [default: kill all]",
    )
    top.add_argument(
        "--pause",
        action="store_true",
        help="pause a validator during the lies, so that a dispute waits for it. Otherwise "
        "it can end as it opens, and the drill then fails for want of one",
    )
    return top


def require(holds: bool, otherwise: str) -> None:
    if not holds:
        raise BrokenError(otherwise)


def write_lines(path: Path, verdicts: list[Json]) -> None:
    path.write_text("".join(json.dumps(verdict) + "\n" for verdict in verdicts))


def without_proofs(verdicts: list[Json]) -> list[Json]:
    return [{"reason": None} | verdict | {"proof": None} for verdict in verdicts]


def await_dispute(nodes: Nodes, traffic: Traffic, rng: random.Random, pauses: bool) -> list[Json]:
    """Returns the verdicts that the old build has served."""
    listeners = list(range(nodes.count))
    if pauses:
        nodes.processes[LAGGARD].send_signal(signal.SIGSTOP)
        listeners.remove(LAGGARD)
    (nodes.folder / "blocks.json").write_text(json.dumps(traffic.lie_until_disputed(listeners)))
    time.sleep(rng.uniform(0, 0.5) ** 2 * 4)
    (nodes.folder / "motions.json").write_text(json.dumps(nodes.ask(0, "/v1/motions")))
    served = nodes.history(0)
    write_lines(nodes.folder / "verdicts.jsonl", served)
    return served


def kill_all(nodes: Nodes, rng: random.Random) -> None:
    gap_s = rng.choice([0, 0, 0.01, 1]) / nodes.count
    for validator in rng.sample(range(nodes.count), nodes.count):
        nodes.kill(validator)
        time.sleep(gap_s)
    shutil.copytree(nodes.folder, nodes.folder.parent / "stored")


def upgrade_one_by_one(nodes: Nodes, pace_s: float, rng: random.Random) -> float:
    """The first loses its data, and so needs an old snapshot. Returns the last start."""
    nodes.processes[LAGGARD].send_signal(signal.SIGCONT)
    for turn, validator in enumerate(rng.sample(range(nodes.count), nodes.count)):
        time.sleep(pace_s if turn else 0)
        nodes.kill(validator)
        if turn == 0:
            shutil.rmtree(nodes.folder / f"data{validator}")
        nodes.start(validator)
    return time.monotonic()


def upgrade_one_too_early(nodes: Nodes, new: str) -> None:
    """It waits alone, and falls behind by heights of the old protocol."""
    old, nodes.lattice = nodes.lattice, new
    nodes.kill(LAGGARD)
    nodes.start(LAGGARD)
    nodes.lattice = old


def restart(nodes: Nodes, rng: random.Random) -> float:
    """Sometimes the new build is killed too, around its first heights. Returns the last start."""
    for is_last in rng.choice([[True], [False, True]]):
        gap_s = rng.choice([0, 1, 20]) / nodes.count
        for validator in rng.sample(range(nodes.count), nodes.count):
            time.sleep(gap_s)
            nodes.start(validator)
        if not is_last:
            time.sleep(rng.uniform(0, 5))
            for validator in range(nodes.count):
                nodes.kill(validator)
    return time.monotonic()


def is_old_rejection(verdict: Json) -> bool:
    """The releases rejected good blocks when they fell behind, and gave no reason."""
    return verdict["decision"] == "reject" and verdict.get("reason") is None


def is_spared(verdict: Json, nodes: Nodes) -> bool:
    """Lanes before 0.5.0 signed plain reports, so a block that they left open has no dispute."""
    version = json.loads((nodes.folder / "genesis.json").read_text())["version"]
    return bool(version < 5 and verdict.get("reason") == "unchecked")


def check_verdicts(verdicts: list[Json], traffic: Traffic, sent_to_old: set[Place]) -> None:
    for verdict in verdicts:
        place, slashed = formats.place(verdict), verdict["slashed"]
        is_right = (verdict["decision"] == "accept") == traffic.is_good[place]
        is_left_open = place in sent_to_old and is_spared(verdict, traffic.nodes)
        is_excused = is_old_rejection(verdict) or is_left_open
        require(is_right or is_excused, f"the wrong decision on {place}")
        require(set(slashed) <= set(traffic.liars), f"{place} slashes the honest: {slashed}")
    are_new = [not is_old_rejection(own) for own in verdicts if own["decision"] == "reject"]
    require(are_new == sorted(are_new), "the protocols are out of order")


def check_stakes(nodes: Nodes, verdicts: list[Json], liars: range) -> None:
    stakes = [INITIAL_STAKE] * nodes.count
    for verdict in verdicts:
        for liar in verdict["slashed"]:
            stakes[liar] -= stakes[liar] // (10 if verdict["decision"] == "accept" else 1)
    validators = nodes.get(0, "/v1/validators")["validators"]
    require([own["stake"] for own in validators] == stakes, f"the stakes are not {stakes}")
    for own in validators[: liars.start]:
        require(not own["benched"] and not own["double_report"], f"an honest validator is {own}")


def await_verdicts(nodes: Nodes, traffic: Traffic) -> list[Json]:
    traffic.is_over.set()
    traffic.producer.join()
    time.sleep(3)
    eventually("every verdict", lambda: nodes.get(0, "/v1/blocks")["blocks"] == [] or None)
    verdicts = nodes.history(0)
    lost = traffic.logged - set(map(formats.place, verdicts))
    require(not lost, f"logged blocks have no verdict: {lost}")
    return verdicts


def check_history(nodes: Nodes, validator: int, verdicts: list[Json]) -> None:
    nodes.get(validator, "/v1/verdicts/{}/{}".format(*formats.place(verdicts[-1])))
    own = nodes.history(validator)[: len(verdicts)]
    require(without_proofs(own) == without_proofs(verdicts), f"{validator} has other verdicts")
    write_lines(nodes.folder / "proved.jsonl", own)
    nodes.run("verify proved.jsonl")


def upgrade(nodes: Nodes, traffic: Traffic, arguments: argparse.Namespace) -> Json:
    rng, everyone = random.Random(arguments.seed), range(nodes.count)
    new = str(arguments.new.absolute())
    for validator in everyone:
        nodes.start(validator)
    nodes.get(0, "/health")
    has_motions = nodes.ask(0, "/v1/motions") is not None
    if has_motions and rng.random() < 0.5:
        motions.give_a_seat_away(nodes)
    traffic.producer.start()
    time.sleep(arguments.calm or rng.uniform(2, 60))
    if has_motions:
        motions.leave_pending(nodes)
    if rng.random() < 0.3:
        upgrade_one_too_early(nodes, new)
    served = await_dispute(nodes, traffic, rng, arguments.pause)

    nodes.lattice = new
    if arguments.pace is None:
        kill_all(nodes, rng)
        sent_to_old = set(traffic.is_good)
        started = restart(nodes, rng)
    else:
        started = upgrade_one_by_one(nodes, arguments.pace, rng)
        sent_to_old = set(traffic.is_good)
    for validator in everyone:
        nodes.get(validator, "/health")
    ready_s = time.monotonic() - started
    time.sleep(5)

    verdicts = await_verdicts(nodes, traffic)
    if served:
        nodes.run("verify verdicts.jsonl")
    require(without_proofs(verdicts[: len(served)]) == without_proofs(served), "a verdict changed")
    check_verdicts(verdicts, traffic, sent_to_old)
    check_stakes(nodes, verdicts, traffic.liars)
    if has_motions:
        rules = motions.finish_pending(nodes)
        require(rules["floor_us"] == motions.FLOOR_US, "a motion that had passed was lost")
    emptied = rng.choice(everyone)
    nodes.kill(emptied)
    shutil.rmtree(nodes.folder / f"data{emptied}")
    nodes.start(emptied)
    for validator in everyone:
        check_history(nodes, validator, verdicts)

    stopped_us = json.loads((nodes.folder / "blocks.json").read_text())["time_us"]
    carried = [own for own in verdicts[len(served) :] if own["logged_us"] <= stopped_us]
    return {
        "old_verdicts": len(served),
        "blocks_carried": len(carried),
        "disputes_carried": sum(verdict["disputed"] for verdict in carried),
        "ready_s": round(ready_s, 1),
    }


def main() -> int:
    command_line = parser()
    arguments = command_line.parse_args()
    if arguments.folder.exists():
        command_line.error(f"{arguments.folder} exists")
    (arguments.folder / "live").mkdir(parents=True)
    count = arguments.validators
    nodes = Nodes(str(arguments.old.absolute()), arguments.folder / "live", count, SHARDS + 1)
    liars = range(count - (count - 1) // 3, count)
    traffic = Traffic(nodes, liars, random.Random(arguments.seed))
    try:
        print(json.dumps(upgrade(nodes, traffic, arguments)))
    except BrokenError as broken:
        print(f"broken: {broken}")
        return 1
    finally:
        traffic.is_over.set()
        for validator in list(nodes.processes):
            nodes.kill(validator)
    return 0


sys.exit(main())
