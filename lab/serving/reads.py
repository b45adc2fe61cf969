"""Times each route and page of one node."""

import time
from urllib.request import Request, urlopen

from lab.phases import quantile

READS = 20
PATHS = [
    *("/v1/status", "/metrics", "/v1/blocks", "/v1/blocks/7/9", "/v1/verdicts/7/9"),
    *("/v1/verdicts?limit=1000", "/v1/reports", "/v1/shards", "/v1/validators"),
    *("/", "/blocks", "/blocks/7/9", "/history", "/disputes", "/shards", "/shards/7"),
    *("/validators", "/validators/0"),
]


def fetch(url: str) -> bytes:
    with urlopen(Request(url, headers={"Accept": "text/html, */*"}), timeout=10) as answer:
        return bytes(answer.read())


def time_reads(api: str) -> None:
    print("| Path | Median, ms | Slowest, ms | kB |\n|---|---|---|---|")
    for path in PATHS:
        times_ms = []
        for _ in range(READS):
            began = time.monotonic()
            size = len(fetch(api + path))
            times_ms.append(1e3 * (time.monotonic() - began))
        print(
            f"| `{path}` | {quantile(times_ms, 0.5):.1f} | {max(times_ms):.1f} | {size // 1000} |"
        )
