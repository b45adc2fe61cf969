"""What a release can leave unfinished: a chain, kept bytes, a parked block, a dispute, a motion."""

import json
import random
import urllib.request
from functools import partial

from checker import formats
from checker.formats import Json
from lab.drills.network import demand, verdict_path
from lab.nodes import Nodes, eventually

FIRST_HEAD = {"slot": 0, "digest": bytes(32).hex(), "result": bytes(32).hex()}
DATA_BYTES = 70_000
"""More than one part."""
INITIAL_STAKE = 1_000_000_000


def genesis_options(chain: int) -> str:
    return f"--head {chain}={FIRST_HEAD['result']}"


def _as_parent(block: Json) -> Json:
    return {"slot": block["slot"], "digest": formats.block_digest(block), "result": block["result"]}


class OpenWork:
    """It takes the shard `chain`, which has `FIRST_HEAD`, and the next. The last validator lies."""

    def __init__(self, nodes: Nodes, chain: int) -> None:
        self.nodes, self.chain, self.liar = nodes, chain, nodes.count - 1
        self.honest = range(self.liar)
        self.blocks: list[Json] = []
        self.accepted = [self._extend(), self._extend()]
        self.parked, self.disputed = self._extend(), self._extend()
        self.last = self._extend()
        """It is left to the story, which has a program send it."""

    def _extend(self) -> Json:
        slot = len(self.blocks) + 1
        salt, data = formats.sha256(bytes([slot])), random.Random(slot).randbytes(DATA_BYTES)
        (self.nodes.folder / f"block{slot}.bin").write_bytes(data)
        block = {"shard": self.chain, "slot": slot, "units": 1, "salt": salt.hex()}
        block["result"] = formats.workload_result(1, salt).hex()
        block["parent"] = _as_parent(self.blocks[-1]) if self.blocks else FIRST_HEAD
        self.blocks.append(block | {"data": formats.content_of(data)})
        return self.blocks[-1]

    def data_of(self, block: Json) -> bytes:
        return (self.nodes.folder / f"block{block['slot']}.bin").read_bytes()

    def submitting(self, block: Json) -> str:
        """The arguments with which the command line makes this very block."""
        parent = "{slot}:{digest}:{result}".format(**block["parent"])
        parts = f"--parent {parent} --data block{block['slot']}.bin"
        own = f"--slot {block['slot']} --units 1 --salt {block['salt']} {parts}"
        return f"submit --key shard{self.chain}.key {own} --node {self.nodes.address(0)}"

    def _exchange(self, validator: int, path: str, block: Json = None) -> bytes | None:
        """Uploads the block's data, or downloads without a block."""
        request = urllib.request.Request(f"http://{self.nodes.address(validator)}{path}")
        if block:
            signed = self.nodes.sign(f"shard{self.chain}", block)
            request.add_header("Lattice-Block", json.dumps(signed))
            request.data = self.data_of(block)
        try:
            with urllib.request.urlopen(request, timeout=30) as response:
                return bytes(response.read())
        except OSError:
            return None

    def _upload(self, block: Json) -> None:
        eventually("an upload", lambda: self._exchange(0, "/v1/blocks", block))

    def _open(self, block: Json) -> Json:
        listed = self.nodes.get(0, "/v1/blocks")["blocks"]
        return next((it for it in listed if formats.place(it) == formats.place(block)), None)

    def _log_without_data(self, block: Json) -> None:
        def attempt() -> Json:
            self.nodes.request(0, "/v1/blocks", self.nodes.sign(f"shard{self.chain}", block))
            return self._open(block)

        eventually(f"slot {block['slot']} to be logged", attempt)

    def begin(self) -> None:
        """The dispute is won, and stays open behind the parked block."""
        nodes = self.nodes
        for block in self.accepted:
            nodes.run(self.submitting(block))
        self._log_without_data(self.parked)
        self._log_without_data(self.disputed)
        reading = {"finding": "invalid", "time_us": 250_000, "ratio_ppm": 10**6, "probe_ns": 20_000}
        block = formats.reference(self._open(self.disputed))
        lie = {"validator": self.liar, "block": block, "reading": reading}
        nodes.request(0, "/v1/reports", nodes.sign(f"v{self.liar}", lie))
        self._upload(self.disputed)
        eventually("the dispute", lambda: self.is_disputed() or None)
        nodes.run("keygen successor")
        producer = f"--producer {self.chain + 1}=successor.pub"
        nodes.run(f"propose --key v{self.liar}.key {producer} --node {nodes.address(0)}")

    def is_disputed(self) -> bool:
        listed = self._open(self.disputed)
        return bool(listed) and listed["phase"] == "disputed"

    def check_data(self, validator: int, blocks: list[Json]) -> None:
        for block in blocks:
            path = "/v1/blocks/{}/{}/data".format(*formats.place(block))
            data = eventually(path, partial(self._exchange, validator, path))
            demand(data == self.data_of(block), f"{validator} serves other bytes at {path}")

    def finish(self) -> list[Json]:
        """Returns the verdicts on its blocks. The story has sent the last by now."""
        nodes, via = self.nodes, f"--node {self.nodes.address(0)}"
        demand(self.is_disputed(), "the dispute has not stayed open")
        self._upload(self.parked)
        verdicts = [nodes.get(0, verdict_path(block)) for block in self.blocks]
        for block, verdict in zip(self.blocks, verdicts, strict=True):
            slashed = [self.liar] if block is self.disputed else []
            is_right = (verdict["decision"], verdict["slashed"]) == ("accept", slashed)
            demand(is_right, f"the verdict on slot {block['slot']} is {verdict}")
        for validator in self.honest:
            self.check_data(validator, self.blocks)
        stakes = [int(it["stake"]) for it in nodes.get(0, "/v1/validators")["validators"]]
        expected = [INITIAL_STAKE] * self.liar + [INITIAL_STAKE // 10 * 9]
        demand(stakes == expected, f"the stakes are {stakes}")

        motions = nodes.get(0, "/v1/motions")["motions"]
        [motion] = [it["id"] for it in motions if it["motion"]["validator"] == self.liar]
        for validator in range(formats.quorum({"validators": nodes.count}) - 1):
            nodes.run(f"approve {motion} --key v{validator}.key {via}")
        nodes.run(f"pending --wait {via}")
        printed = nodes.run(f"submit --key successor.key --slot 0 --units 9 --json {via}")
        heads = nodes.run(f"verify --heads {via} --json")
        demand(formats.block_digest(self.last) in heads, f"the proved heads are {heads}")
        return [*verdicts, json.loads(printed)]
