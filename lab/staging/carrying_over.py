"""Stories of what one release leaves to the next: open work, its clients, folders and backups."""

import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from checker.formats import Json
from lab.drills.network import demand, verdict_path
from lab.nodes import eventually
from lab.staging.clients import without_proof
from lab.staging.network import SHARDS, Network
from lab.staging.open_work import OpenWork
from lab.staging.stories import LONGEST_PAUSE_S, follow, load

SNAPSHOT_HEIGHTS = 64
CLIENTS_SHARD = SHARDS + 2


def _run_client(network: Network, slot: int, via: int) -> Json:
    """The example sends a block with data, and checks its proof. Returns that verdict."""
    block = f"--key shard{CLIENTS_SHARD}.key --shard {CLIENTS_SHARD} --slot {slot}"
    arguments = f"{block} --data block1.bin --node http://{network.address(via)}".split()
    command = [sys.executable, str(network.client), *arguments]
    done = subprocess.run(command, cwd=network.folder, capture_output=True, text=True, check=False)
    is_served = "accept, and the proof holds" in done.stdout and "gives back" in done.stdout
    demand(is_served, f"the example client fails: {done.stdout}{done.stderr}")
    return network.get(0, f"/v1/verdicts/{CLIENTS_SHARD}/{slot}")


def open_work(network: Network, cleanup: ExitStack) -> Json:
    """A switch under load, with work open. Commands and clients stay the installed release's."""
    clients, follower = load(network, cleanup), follow(network, cleanup)
    work = OpenWork(network, SHARDS)
    work.begin()
    network.await_health([follower])
    verdicts = [_run_client(network, 1, follower)]
    network.kill(work.liar)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(network.run, f"{work.submitting(work.last)} --timeout 5m")
        network.stage(work.honest)
        network.await_agreement()
        agreed_s = time.monotonic()
        network.await_next(work.honest)
        clients.await_verdicts()
        pause_s = clients.longest_pause_s(agreed_s)
        verdicts += work.finish()
        waiting.result()
    work.check_data(follower, work.blocks)
    verdicts += [_run_client(network, 2, follower), _run_client(network, 3, 1)]
    figures = clients.check([*work.honest, follower], verdicts)
    demand(pause_s < LONGEST_PAUSE_S, f"the switch paused verdicts for {pause_s} s")
    return figures | {"pause_s": pause_s}


def _await_verdicts_past_a_snapshot(network: Network) -> None:
    """Only their batches give those, so the next release must execute them."""

    def attempt() -> bool | None:
        height = network.status(0)["height"]
        return (height > SNAPSHOT_HEIGHTS and 16 <= height % SNAPSHOT_HEIGHTS < 32) or None

    eventually("a height between two snapshots", attempt)


def _check_alone(network: Network, served: list[Json]) -> None:
    """No peer is up that could give validator 0 anything. Without a quorum it only counts them."""
    network.await_next([0])
    held = network.status(0)["verdict_count"]
    demand(held >= len(served), f"the folder has come back with {held} of {len(served)} verdicts")


def _finish(network: Network, work: OpenWork) -> list[Json]:
    network.await_health(network.everyone)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(network.run, work.submitting(work.last))
        verdicts = work.finish()
        waiting.result()
    return verdicts


def stopped(network: Network, cleanup: ExitStack) -> Json:
    """All are killed with work open and nothing staged, and come back on the next program."""
    clients, work = load(network, cleanup), OpenWork(network, SHARDS)
    work.begin()
    _await_verdicts_past_a_snapshot(network)
    served = network.history(0)
    network.close()
    network.start_next(0)
    _check_alone(network, served)
    for validator in network.everyone[1:]:
        network.start_next(validator)
    return clients.check(network.everyone, _finish(network, work))


def backup(network: Network, cleanup: ExitStack) -> Json:
    """After the switch, only one backup from before it is left. The network goes on from that."""
    clients, work, folder = load(network, cleanup), OpenWork(network, SHARDS), network.folder
    work.begin()
    _await_verdicts_past_a_snapshot(network)
    served = network.history(0)
    network.kill(0)
    shutil.copytree(folder / "home0/data", folder / "backup")
    network.start(0)
    network.await_health([0])
    network.kill(work.liar)
    network.stage(network.everyone)
    network.await_next(work.honest)
    clients.await_verdicts()
    clients.abandon()

    network.close()
    for validator in network.everyone:
        shutil.rmtree(folder / f"home{validator}/data")
    shutil.copytree(folder / "backup", folder / "home0/data")
    network.start(0)
    _check_alone(network, served)

    network.lattice = str(network.next)
    asking = f"--ask {network.address(0)} --accept-loss"
    network.run(f"genesis --continue genesis.json --data home0/data {asking} --out next.json")
    network.close()
    (folder / "next.json").replace(folder / "genesis.json")
    for validator in network.everyone:
        network.run(f"init {network.flags(validator)}")
        network.start(validator)
    last = _finish(network, work)[-1]
    for validator in network.everyone:
        network.get(validator, verdict_path(last))
        held = network.history(validator)
        network.verify(held)
        is_whole = [*map(without_proof, held[: len(served)])] == [*map(without_proof, served)]
        demand(is_whole, f"validator {validator} lacks the backup's verdicts")
    return {"verdicts": len(served)}
