"""Each story takes a network that is up, and returns its figures."""

import itertools
import json
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from checker.formats import Json
from lab.drills.network import demand, verdict_path
from lab.nodes import PATIENCE_S, BrokenError, eventually
from lab.staging.clients import Clients, without_proof
from lab.staging.network import HOLDING, Network

LONGEST_PAUSE_S = 5
MOST_NODES_COMPARED = 12
HOLD_S = 30


def load(network: Network, cleanup: ExitStack) -> Clients:
    clients = Clients(network)
    cleanup.callback(clients.abandon)
    clients.await_verdicts()
    return clients


def follow(network: Network, cleanup: ExitStack) -> int:
    """Starts a follower of the installed release, and returns the number that it answers under."""
    number = network.count
    command = [network.lattice, "follow", "--data", "follower", "--api", network.address(number)]
    command += ["--upstream", network.address(0)]
    log = cleanup.enter_context((network.folder / "follower.log").open("w"))
    follower = cleanup.enter_context(subprocess.Popen(command, cwd=network.folder, stderr=log))
    cleanup.callback(follower.kill)
    return number


def smooth(network: Network, cleanup: ExitStack) -> Json:
    """All who are up have staged. Then come those who were down, and starts after the switch."""
    network.piping.add(1)
    network.kill(1)
    network.start(1)
    network.await_health([1])
    clients, follower = load(network, cleanup), follow(network, cleanup)
    first_down = network.count - max(1, network.count * 3 // 100)
    up, down = range(first_down), range(first_down, network.count)
    for validator in down:
        network.kill(validator)
    network.snapshot(first_down)
    network.stage(network.everyone)
    staged_s = time.monotonic()
    network.await_agreement()
    agreed_s, logs = time.monotonic(), [len(network.log(validator)) for validator in up]
    network.await_next(up)
    clients.await_verdicts()
    pause_s = clients.longest_pause_s(agreed_s)
    print(f"the switch paused verdicts for {pause_s} s", flush=True)
    holders = [it for it in up if HOLDING in network.log(it)[logs[it] :]]
    demand(not holders, f"validators {holders} ran through the switch, and yet held")

    for validator in down:
        network.start(validator)
    network.await_next(down)
    network.await_health(down)
    mishaps: list[tuple[int, Callable[[], object]]] = [
        (1, lambda: None),
        (2, lambda: shutil.rmtree(network.folder / "home2/data")),
        (first_down, lambda: network.restore(first_down)),
    ]
    for validator, mishap in mishaps:
        network.kill(validator)
        mishap()
        network.start(validator)
        network.await_next([validator])
        network.await_health([validator])
    eventually("the signals to go", lambda: not network.motions(0) or None)
    compared = {*network.everyone[:MOST_NODES_COMPARED], first_down, follower}
    figures = clients.check(compared)
    demand(pause_s < LONGEST_PAUSE_S, f"the switch paused verdicts for {pause_s} s")
    return figures | {"pause_s": pause_s, "agreed_in_s": round(agreed_s - staged_s, 1)}


def liars(network: Network, cleanup: ExitStack) -> Json:
    """Of seven, one has staged nothing, and two signal and stay away. The log waits for the one."""
    clients, (*honest, unready), liars = load(network, cleanup), [0, 1, 2, 3, 4], [5, 6]
    network.stage([*honest, *liars])
    eventually("six signals", lambda: len(network.motions(0)) == len([*honest, *liars]) or None)
    time.sleep(5)
    demand(not network.has_agreed(0), "the switch has not waited for a validator that is present")
    is_told = any("stage it" in it for it in network.status(unready)["warnings"])
    demand(is_told, "the one that holds the switch up is not told")

    network.approve_by_hand([1, 2, *liars])
    network.await_agreement()
    for liar in liars:
        network.kill(liar)
    network.await_next(honest)
    eventually("it to say so", lambda: network.status(unready).get("outdated"))
    height = network.status(0)["height"]
    time.sleep(12)
    demand(network.status(0)["height"] == height, "the log has gone on without a quorum")
    last = clients.served()[0].verdict
    demand(network.ask(unready, verdict_path(last)), "a node without the program serves nothing")

    network.stage([unready])
    staged_s = time.monotonic()
    network.await_next([unready])
    network.await_health([*honest, unready])
    resumed_s = round(time.monotonic() - staged_s, 1)
    clients.await_verdicts()
    return clients.check([*honest, unready]) | {"resumed_in_s": resumed_s}


def _stage_one_that_dies(network: Network, validator: int) -> None:
    """It is killed once, between the installed program's end and the next one's first step."""
    network.stage([validator])
    staged, died = network.staged_file(validator), f"died{validator}"
    real = staged.resolve()
    draft = staged.with_name(".draft")
    draft.write_text(
        "#!/bin/sh\n"
        f'case "$*" in *--staging-trial) ;; *) mkdir {died} 2> /dev/null && kill -9 $$;; esac\n'
        f'exec {real} "$@"\n'
    )
    draft.chmod(0o755)
    draft.replace(staged)


def kills(network: Network, cleanup: ExitStack) -> Json:
    """Each of seven is killed at another step, and started again on the installed program."""
    clients, is_over = load(network, cleanup), threading.Event()

    def has_logged(validator: int, line: str, after: str = "") -> Callable[[], object]:
        return lambda: line in network.log(validator).partition(after or "started")[2]

    def has_marked(validator: int) -> Callable[[], object]:
        return lambda: len([*network.folder.glob(f"home{validator}/data/protocol-*")]) > 1

    executing = "executing the staged program"
    steps: list[list[Callable[[], object]]] = [
        [has_logged(0, "has passed its trial"), has_logged(0, "caught up", executing)],
        [lambda: network.has_agreed(1), has_marked(1)],
        [has_logged(2, "a new era has begun")],
        [has_logged(3, executing)],
        [(network.folder / "died4").exists],
        [has_marked(5)],
        [has_logged(6, "recovered", executing)],
    ]

    def kill_at_its_steps(validator: int) -> None:
        deadline = time.monotonic() + PATIENCE_S
        for has_come in steps[validator]:
            while not has_come() and not is_over.wait(0.002):
                demand(time.monotonic() < deadline, f"validator {validator} never got to its step")
            network.kill(validator)
            network.start(validator)

    _stage_one_that_dies(network, 4)
    network.stage(it for it in network.everyone if not network.staged_file(it).exists())
    with ThreadPoolExecutor(network.count) as pool:
        try:
            list(pool.map(kill_at_its_steps, network.everyone))
        finally:
            is_over.set()
    network.await_next(network.everyone)
    clients.await_verdicts()
    return clients.check(network.everyone)


def all_killed(network: Network, cleanup: ExitStack) -> Json:
    """The power fails everywhere just as the programs change."""
    clients = load(network, cleanup)
    for validator in network.everyone:
        _stage_one_that_dies(network, validator)
    for process in network.processes.values():
        eventually("the switch", process.poll)
    for validator in network.everyone:
        network.start(validator)
    network.await_next(network.everyone)
    clients.await_verdicts()
    is_held = all(HOLDING in network.log(it).split("executing")[-1] for it in network.everyone)
    demand(is_held, "a cold start was not held for witnesses")
    return clients.check(network.everyone)


def restored(network: Network, cleanup: ExitStack) -> Json:
    """A quorum goes back to before the switch. The one witness has switched, and is late."""
    clients, (*quorum, witness) = load(network, cleanup), network.everyone
    for validator in quorum:
        network.kill(validator)
        network.snapshot(validator)
        network.start(validator)
        network.await_health([validator])
    network.stage(network.everyone)
    network.await_next(network.everyone)
    clients.await_verdicts()
    figures = clients.check(network.everyone)
    served = [without_proof(it.verdict) for it in clients.served()]

    network.close()
    for validator in quorum:
        network.restore(validator)
        network.start(validator)
    rivals = Clients(network, salt=b"rival", first=len(served) - 8)
    cleanup.callback(rivals.abandon)
    time.sleep(12)
    network.start(witness)
    network.await_next(network.everyone)
    time.sleep(HOLD_S + 10)
    for each in rivals.served():
        is_new = each.verdict["sequence"] >= len(served)
        demand(is_new or without_proof(each.verdict) in served, "a verdict was replaced")
    for validator in network.everyone:
        for verdict in served[-8:]:
            status, held = network.request(validator, verdict_path(verdict))
            is_kept = without_proof(held) == verdict if status == 200 else status == 503
            demand(is_kept, f"validator {validator} denies a verdict, with {status}")
    return figures


def newcomer(network: Network, cleanup: ExitStack) -> Json:
    """It is elected after the switch, and has installed and staged what every validator has."""
    network.options += ["--roster", "roster.json"]
    for validator in network.everyone:
        network.kill(validator)
        network.start(validator)
        network.await_health([validator])
    clients, seat = load(network, cleanup), network.count
    network.stage(network.everyone)
    network.await_next(network.everyone)
    network.run(f"keygen v{seat} --address {network.peer_address(seat)}")
    for folder in f"home{seat}", f"staged{seat}":
        (network.folder / folder).mkdir()
    network.stage([seat])
    network.newcomers.add(seat)
    network.start(seat)
    entries = [json.loads((network.folder / f"v{it}.pub").read_text()) for it in range(seat + 1)]
    draft = network.folder / "roster.draft"
    draft.write_text(json.dumps({"network": network.network.hex(), "validators": entries}))
    draft.replace(network.folder / "roster.json")
    network.await_next([seat])
    network.await_health([seat])
    clients.await_verdicts()
    return clients.check([*network.everyone, seat])


def too_early(network: Network, cleanup: ExitStack) -> Json:
    """Operators install the next program and start it by hand: two too early, and one in time."""
    clients = load(network, cleanup)
    for hasty, has_lost_its_disk in (0, False), (1, True):
        network.kill(hasty)
        if has_lost_its_disk:
            shutil.rmtree(network.folder / f"home{hasty}")
            (network.folder / f"home{hasty}").mkdir()
        logged = len(network.log(hasty))
        network.start_next(hasty)
        eventually("the next program to refuse", network.processes[hasty].poll)
        demand("has not switched" in network.log(hasty)[logged:], "it does not say why it stops")
        network.start(hasty)
        network.await_health([hasty])
        clients.await_verdicts()

    *prompt, late = network.everyone
    network.kill(late)
    network.stage(prompt)
    network.await_next(prompt)
    network.start_next(late)
    network.await_next([late])
    network.await_health([late])
    clients.await_verdicts()
    return clients.check(network.everyone)


def own_chain(network: Network, _: ExitStack) -> Json:
    """A chain's program has worker processes, which must end with the release that started them."""

    def decide(slot: int) -> None:
        def attempt() -> str | None:
            """A producer whose node goes away sends its block again."""
            block = f"--key shard0.key --slot {slot} --units 9 --salt {bytes(32).hex()}"
            with suppress(BrokenError):
                return network.run(f"submit {block} --node {network.address(0)}")
            return None

        eventually(f"slot {slot} to be accepted", attempt)

    def children() -> set[str]:
        lists = Path(f"/proc/{network.processes[0].pid}/task").glob("*/children")
        return {child for listed in lists for child in listed.read_text().split()}

    decide(0)
    workers = children()
    network.stage(network.everyone)
    network.await_agreement()
    seen_s = [time.monotonic()]
    while not all(map(network.runs_next, network.everyone)):
        decide(len(seen_s))
        seen_s.append(time.monotonic())
        demand(seen_s[-1] < seen_s[0] + PATIENCE_S, "the switch never came")
    decide(len(seen_s))
    seen_s.append(time.monotonic())
    pause_s = round(max(later - earlier for earlier, later in itertools.pairwise(seen_s)), 2)
    demand(pause_s < LONGEST_PAUSE_S, f"the switch paused verdicts for {pause_s} s")
    demand(workers and not workers & children(), "a worker of the earlier release is left")
    return {"pause_s": pause_s}
