"""Data folders that are lost, damaged or slow."""

import random
import shutil
import time

from lab.drills.network import Network, demand, verdict_path
from lab.nodes import eventually

WATCHED_S = 15
PAST_TWO_SNAPSHOTS = 135


def lost_folders(network: Network) -> None:
    """Of six, two lag, one loses its folder and one has it restored. The four must wait."""
    network.bring_up()
    network.kill_all([0, 1, 2])
    shutil.copytree(network.data(2), backup := network.folder / "backup")
    network.start(2)
    verdict = network.verdict(via=5)
    network.kill_all([2, 3, 4, 5])
    shutil.rmtree(network.data(2))
    shutil.rmtree(network.data(3))
    backup.rename(network.data(2))
    network.start_all(range(4))
    until = time.monotonic() + WATCHED_S
    while time.monotonic() < until:
        answers = [network.request(node, verdict_path(verdict))[0] for node in range(4)]
        demand(set(answers) <= {0, 503}, f"a final verdict was answered with {answers}")
        time.sleep(0.2)
    status = network.status_text(3)
    demand("waits for a node that holds" in status, f"status does not say why:\n{status}")
    network.start(4)
    for node in range(5):
        served = network.get(node, verdict_path(verdict))
        demand(served["digest"] == verdict["digest"], "a final verdict was replaced")
    network.verdict()


def last_of_a_quorum(network: Network) -> None:
    """Round trips take 500 ms. The leader is cut off, and one of the rest loses its folder."""
    away: set[int] = set()
    network.relay.rule = lambda sender, receiver, _: None if {sender, receiver} & away else 0.25
    network.bring_up()
    for _ in range(4):
        time.sleep(random.uniform(2, 4))
        away.add(network.get(0, "/v1/status")["node"]["leader"])
        victim, witness, _other = random.sample(sorted(set(range(4)) - away), 3)
        while network.get(witness, "/v1/status")["node"]["leader"] in away:
            time.sleep(0.02)
        network.restart_empty(victim)
        network.verdict(via=witness)
        away.clear()
        network.await_health(range(4))


def slow_syncs(network: Network) -> None:
    """Every sync takes 1.6 s."""
    network.bring_up()
    network.verdict()
    network.set_shim("sync_ms", 1600)
    network.verdict()
    status = network.status_text(3)
    demand("disk" in status, f"status does not name the disk:\n{status}")


def rot(network: Network) -> None:
    """A bit of an old verdict flips on one node, and another must fetch the history."""
    network.bring_up()
    verdict = network.verdict()
    network.verdict()
    network.await_height(PAST_TWO_SNAPSHOTS)
    with (network.data(0) / "verdicts").open("r+b") as file:
        file.seek(40)
        flipped = bytes([file.read(1)[0] ^ 1])
        file.seek(40)
        file.write(flipped)
    status = network.request(0, verdict_path(verdict))[0]
    demand(status == 503, f"a damaged verdict was answered with {status}")
    network.restart_empty(3)
    network.await_health([3])
    network.kill(1)
    network.verdict()
    for node in (0, 3):
        served = network.get(node, verdict_path(verdict))
        demand(served["digest"] == verdict["digest"], "a final verdict was replaced")


def one_left_out_of_a_reset(network: Network) -> None:
    """Three of four are wiped and begin again. The fourth must say so, and lose nothing."""
    network.bring_up()
    old = network.verdict(via=3)
    network.await_height(30)
    network.kill_all(range(4))
    for node in range(3):
        shutil.rmtree(network.data(node))
        for file in network.folder.glob(f"v{node}.key.*"):
            file.unlink()
        network.run(f"init {network.flags(node)}")
    network.start_all(range(3))
    new = network.verdict()
    network.start(3)

    def fork() -> object:
        return network.get(3, "/v1/status").get("fork")

    eventually("the fourth to report the fork", fork)
    network.verdict()
    demand(network.history(0)[0]["digest"] == new["digest"], "the new history was harmed")
    demand(network.request(3, verdict_path(old))[0] != 404, "a served verdict was dropped")
