"""Changes that an upgrade must carry: one in force, one that has passed and one that is open."""

import json
import shutil

from checker import formats
from checker.formats import Json
from lab.nodes import SHARDS, Nodes

IDLE_SHARD = SHARDS
"""The traffic leaves it alone, so its producer can be replaced."""
FLOOR_US = 90_000


def propose(nodes: Nodes, author: int, change: str, approvals: int) -> None:
    """`approvals` counts the author's, and they come from the lowest seats."""
    nodes.run(f"propose --key v{author}.key {change} --node {nodes.address(0)}")
    motions = nodes.get(0, "/v1/motions")["motions"]
    [motion] = [each["id"] for each in motions if each["motion"]["validator"] == author]
    for validator in set(range(approvals)) - {author}:
        nodes.run(f"approve {motion} --key v{validator}.key --node {nodes.address(0)}")


def quorum(nodes: Nodes) -> int:
    return formats.quorum({"validators": nodes.count})


def give_a_seat_away(nodes: Nodes) -> None:
    seat = nodes.count - 1
    nodes.run(f"keygen newcomer --address {nodes.peer_address(seat)}")
    propose(nodes, 0, f"--seat {seat}=newcomer.pub", quorum(nodes))
    nodes.kill(seat)
    shutil.rmtree(nodes.folder / f"data{seat}")
    for record in nodes.folder.glob(f"v{seat}.key.*"):
        record.unlink()
    (nodes.folder / "newcomer.key").replace(nodes.folder / f"v{seat}.key")
    nodes.newcomers.add(seat)
    # From 0.3.0 on, the seat changes hands only once the newcomer has answered.
    nodes.start(seat)
    nodes.run(f"pending --wait --node {nodes.address(0)}")
    nodes.get(seat, "/health")


def leave_pending(nodes: Nodes) -> None:
    nodes.run("keygen successor")
    propose(nodes, 0, f"--producer {IDLE_SHARD}=successor.pub", quorum(nodes) - 1)
    propose(nodes, 1, f"--rule floor={FLOOR_US}us", quorum(nodes))


def finish_pending(nodes: Nodes) -> Json:
    """One more approval must pass the open motion. Returns the rules then in force."""
    motions = json.loads((nodes.folder / "motions.json").read_text())["motions"]
    [motion] = [each["id"] for each in motions if each["stage"] == "open"]
    via = f"--node {nodes.address(0)}"
    nodes.run(f"approve {motion} --key v{quorum(nodes) - 1}.key {via}")
    nodes.run(f"pending --wait {via}")
    nodes.run(f"submit --key successor.key --slot 0 --units 1000 {via}")
    return nodes.get(0, "/v1/motions")["coming_rules"]
