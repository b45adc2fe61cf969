"""Finds a running test network, and drives the readers and senders until the run ends."""

import json
import random
import re
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import cycle
from pathlib import Path

from checker import formats, scenario
from checker.formats import Json
from checker.record import BadInput, End, Setup, Writer
from checker.recording.client import Client
from checker.recording.readers import Readers
from checker.recording.senders import Senders

STREAMS = 3
VISITS_PER_S = 20
BLOCK_PERIOD_S = 3.0
# The run stops its nodes once its own blocks are final, and does not wait for ours.
LAST_BLOCK_BEFORE_END_S = 5.0
# The drain, the reading of every node, and slack.
LONGEST_ENDING_S = 300.0
MOST_TASKS = 128


def check_addresses(apis: list[str], source: str) -> None:
    """They go into the record, which is made to be shown to others."""
    for api in apis:
        if "@" in api:
            raise BadInput(f"an address in {source} has a login, which the checker cannot use")
        if not re.fullmatch(r"http://[^/]+:\d{1,5}/?", api):
            raise BadInput(f"{api} in {source} is not of the form http://HOST:PORT")


def record(folder: Path, target: Path, wait_s: float, followers: list[str]) -> None:
    check_addresses(followers, "--followers")
    setup, start = _find_run(folder, wait_s)
    if followers:
        setup = replace(setup, apis=followers, are_followers=True)
    with target.open("w", encoding="utf-8") as file:
        writer = Writer(file)
        writer.write(setup)
        client = Client(setup, start, writer)
        readers = Readers(client)
        senders = Senders(client, readers, partial(formats.seeded_key_for, setup.scenario["seed"]))
        drive(client, readers, senders, partial(_has_ended, folder), [])
        end = End(client.now(), [])
        if _has_ended(folder):
            end.blocks = _read_lines(folder / "blocks.jsonl")
            if (claims := folder / "claims.jsonl").exists():
                end.claims = _read_lines(claims)
        writer.write(end)


def _read_lines(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def _has_ended(folder: Path) -> bool:
    return (folder / "summary.json").exists()


def _find_run(folder: Path, wait_s: float) -> tuple[Setup, float]:
    """The setup, and the scenario's start on this machine's monotonic clock."""

    def load(name: str) -> Json:
        return json.loads((folder / name).read_text())

    deadline = time.monotonic() + wait_s
    needed = ("cluster.json", "start.json")
    while _has_ended(folder) or not all((folder / name).exists() for name in needed):
        if time.monotonic() > deadline:
            raise BadInput(f"no test network is running in {folder}, after {wait_s:g} s")
        time.sleep(0.2)
    cluster, start = load("cluster.json"), float(load("start.json"))
    apis = [node["api"] for node in sorted(cluster["nodes"], key=lambda node: node["validator"])]
    setup = Setup(load("genesis.json"), load("scenario.json")["scenario"], cluster["groups"], apis)
    traffic = setup.scenario["traffic"]
    if traffic.get("idle_shards") and traffic["workload"] != "chain":
        raise BadInput('the checker can make blocks only for the workload "chain"')
    longest = scenario.seconds(setup.scenario["duration"]) + LONGEST_ENDING_S
    if not -60 < time.monotonic() - start < longest:
        raise BadInput(f"the run in {folder} was abandoned, or its first host is another machine")
    return setup, start


def drive(
    client: Client,
    readers: Readers,
    senders: Senders,
    has_ended: Callable[[], bool],
    other_tasks: list[Callable[[], None]],
) -> None:
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: client.stopping.set())
    duration = scenario.seconds(client.setup.scenario["duration"])
    shards = client.setup.genesis["rules"]["shards"]
    own_shards = range(shards - client.setup.scenario["traffic"].get("idle_shards", 0), shards)
    if not own_shards:
        print("note: the checker sends blocks only to a scenario's idle_shards", file=sys.stderr)
    count = len(client.setup.apis)
    nodes = cycle(random.sample(range(count), count))
    running: set[Future[None]] = set()

    with ThreadPoolExecutor(MOST_TASKS) as pool:

        def start(task: Callable[[], None]) -> None:
            if len(running) < MOST_TASKS:
                running.add(pool.submit(task))

        try:
            start(readers.follow_verdicts)
            if not client.setup.are_followers:
                start(readers.follow_reports)
            start(readers.follow_handovers)
            for stream in range(STREAMS):
                start(partial(readers.follow_events, stream))
            start(senders.join_disputes)
            start(senders.join_disputes)
            for other in other_tasks:
                start(other)
            last_block = -1
            for _ in client.every(1 / min(VISITS_PER_S, count)):
                for task in [task for task in running if task.done()]:
                    running.remove(task)
                    task.result()
                now = client.now()
                if has_ended() or now > duration + LONGEST_ENDING_S:
                    break
                start(partial(readers.visit, next(nodes)))
                due = int(now // BLOCK_PERIOD_S)
                if own_shards and due > last_block and now < duration - LAST_BLOCK_BEFORE_END_S:
                    last_block = due
                    start(partial(senders.submit, own_shards[due % len(own_shards)]))
        finally:
            client.stopping.set()
