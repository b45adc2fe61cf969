"""Notes the verdicts that a network serves, and later asks for them and their data again.

Run `watch` on a machine that keeps its power, cut the validators' power meanwhile, and run `check`
once they are back. It exits with 1 if a verdict or an accepted block's data is missing or changed.
"""

import argparse
import json
import random
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path
from typing import Any

from examples.client import content_of

Json = dict[str, Any]
READERS = 8
FETCHERS = 200
TRIES = 5
PATIENCE_S = 30


def get(url: str, timeout_s: float) -> bytes | None:
    try:
        with urllib.request.urlopen(url, timeout=timeout_s) as answer:
            return bytes(answer.read())
    except (OSError, HTTPException):
        return None


def page(node: str, start: int, timeout_s: float) -> list[Json]:
    body = get(f"{node}/v1/verdicts?from={start}&reports=false", timeout_s)
    return list(json.loads(body)["verdicts"]) if body else []


def watch(nodes: list[str], record: Path, seconds: float) -> None:
    """Asks many nodes without a pause, so as to see a verdict as soon as the first one has it."""
    end = time.monotonic() + seconds
    unseen = 0

    def read() -> None:
        nonlocal unseen
        while time.monotonic() < end:
            verdicts = page(random.choice(nodes), unseen, timeout_s=1)
            if verdicts:
                unseen = max(unseen, verdicts[-1]["sequence"] + 1)
                line = json.dumps({"unix_s": time.time(), "verdicts": verdicts})
                file.write(line.encode() + b"\n")
            time.sleep(0.02)

    with record.open("wb", buffering=0) as file, ThreadPoolExecutor(READERS) as pool:
        for reader in [pool.submit(read) for _ in range(READERS)]:
            reader.result()


def history(node: str, count: int) -> Iterator[Json]:
    """Ends early only if the node gives nothing for a while, since it may be catching up."""
    start, end = 0, time.monotonic() + PATIENCE_S
    while start < count and time.monotonic() < end:
        verdicts = page(node, start, timeout_s=20)
        yield from verdicts
        start += len(verdicts)
        if verdicts:
            end = time.monotonic() + PATIENCE_S
        else:
            time.sleep(1)
    if start < count:
        print(f"{node} gave nothing from verdict {start}", flush=True)


def tries_for_data(nodes: list[str], verdict: Json) -> int | None:
    """How many nodes had to be asked for the bytes that the producer signed, if any gave them."""
    path = f"/v1/blocks/{verdict['shard']}/{verdict['slot']}/data"
    for attempt in range(1, TRIES + 1):
        body = get(random.choice(nodes) + path, timeout_s=20)
        if body is not None:
            return attempt if content_of(body) == verdict["block"]["data"] else None
    return None


def check(nodes: list[str], record: Path, asked: int, until_unix_s: float) -> bool:
    lines = map(json.loads, record.read_text().splitlines())
    sightings = [it for line in lines if line["unix_s"] <= until_unix_s for it in line["verdicts"]]
    seen = {verdict["sequence"]: verdict for verdict in sightings}
    differing = sum(seen[verdict["sequence"]] != verdict for verdict in sightings)
    print(f"verdicts seen: {len(seen)}, and {differing} sightings differ", flush=True)

    def lost_by(node: str) -> int:
        served = history(node, max(seen) + 1)
        return len(seen) - sum(seen.get(verdict["sequence"]) == verdict for verdict in served)

    kept = [it for it in seen.values() if it["decision"] == "accept" and "data" in it["block"]]
    with ThreadPoolExecutor(FETCHERS) as pool:
        lost = Counter(pool.map(lost_by, random.sample(nodes, min(asked, len(nodes)))))
        print(f"nodes, by the verdicts that they lack or changed: {dict(lost)}", flush=True)
        tries = Counter(pool.map(lambda verdict: tries_for_data(nodes, verdict), kept))
        print(f"accepted blocks, by the tries for their data (None is lost): {dict(tries)}")
    return not differing and set(lost) == {0} and None not in tries


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m lab.eyewitness", description=__doc__)
    parser.add_argument("step", choices=["watch", "check"])
    parser.add_argument("urls", type=Path, help="a file with the validators' URLs")
    parser.add_argument("record", type=Path, help="what `watch` writes and `check` reads")
    parser.add_argument("--seconds", type=float, default=120, help="to watch for (120)")
    parser.add_argument("--nodes", type=int, default=30, help="whose whole history is read (30)")
    parser.add_argument(
        "--until", type=float, default=time.time(), help="leave out what came after this Unix time"
    )
    arguments = parser.parse_args()
    nodes = arguments.urls.read_text().split()
    if arguments.step == "watch":
        watch(nodes, arguments.record, arguments.seconds)
        return 0
    return int(not check(nodes, arguments.record, arguments.nodes, arguments.until))


if __name__ == "__main__":
    sys.exit(main())
