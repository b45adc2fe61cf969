"""The command line: python -m checker record|load|check."""

import argparse
import json
import math
import sys
from pathlib import Path

from checker import record
from checker.recording import real_nodes, session
from checker.recording.load import Traffic
from checker.scenario import Fault


def outage(text: str) -> tuple[float, float]:
    start, end = map(float, text.split(":"))
    if not start < end:
        raise argparse.ArgumentTypeError(f"{text} does not end after it starts")
    return start, end


def downtime(text: str) -> Fault:
    period, _, validators = text.rpartition(":")
    return Fault("crash", *outage(period), frozenset(map(int, validators.split(","))))


def seconds(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a positive number of seconds")
    return float(text)


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(
        prog="python -m checker",
        description="Check a network's promises from outside.",
        epilog="Exit codes: 0 if the promises held, 1 if one broke, 2 for bad input.",
    )
    commands = top.add_subparsers(dest="command", required=True)
    recording = commands.add_parser("record", help="act as a client until the run ends")
    recording.add_argument("folder", type=Path, help="the --out folder of `lattice run`")
    recording.add_argument("file", type=Path, help="where to write the record")
    recording.add_argument(
        "--wait", type=float, default=300, metavar="SECONDS", help="for the run to start (300)"
    )
    recording.add_argument(
        "--followers", nargs="+", default=[], metavar="URL", help="talk only to these followers"
    )
    loading = commands.add_parser(
        "load", help="record a new network of real nodes, and send it blocks and lies"
    )
    loading.add_argument("genesis", type=Path, help="the network's first genesis file")
    loading.add_argument("keys", type=Path, help="a folder with all its secret .key files")
    loading.add_argument("urls", type=Path, help="a file with each validator's URL, in order")
    loading.add_argument("file", type=Path, help="where to write the record")
    loading.add_argument(
        "--duration", type=seconds, default=300, metavar="SECONDS", help="of the record (300)"
    )
    loading.add_argument(
        "--period",
        type=seconds,
        metavar="SECONDS",
        help="between blocks (each lane gets as many as with 900 validators and 40 shards)",
    )
    loading.add_argument(
        "--work", type=seconds, default=0.3, metavar="SECONDS", help="of the median block (0.3)"
    )
    loading.add_argument(
        "--hot-shards",
        type=int,
        default=0,
        metavar="COUNT",
        help="the first so many shards get three times the blocks (0)",
    )
    loading.add_argument(
        "--back-every",
        type=int,
        default=0,
        metavar="COUNT",
        help="the backers of one bad block in so many lie for it (0: of none)",
    )
    loading.add_argument(
        "--dispute-handovers",
        action="store_true",
        help="backers lie for invalid blocks just before each era ends",
    )
    loading.add_argument(
        "--added-seats",
        type=int,
        default=0,
        metavar="COUNT",
        help="so many more URLs are those of seats that will be added (0)",
    )
    loading.add_argument(
        "--liars",
        type=int,
        nargs="+",
        default=[],
        metavar="VALIDATOR",
        help="each objects to one good block, and is slashed for it",
    )
    checking = commands.add_parser("check", help="check a record against the promises")
    checking.add_argument("file", type=Path, help="a record")
    checking.add_argument(
        "--outage",
        type=outage,
        action="append",
        default=[],
        metavar="FROM:TO",
        help="seconds of the scenario in which a fault from outside it left no quorum",
    )
    checking.add_argument(
        "--down",
        type=downtime,
        action="append",
        default=[],
        metavar="FROM:TO:V,V",
        help="seconds in which a fault from outside the scenario kept these validators down",
    )
    checking.add_argument(
        "--strict", action="store_true", help="also fail if a check had no case to examine"
    )
    checking.add_argument("--json", action="store_true", help="print the result as JSON")
    return top


def check(arguments: argparse.Namespace) -> int:
    # Imported here so that a machine that only records needs no BLS library.
    from checker.checks.suite import check_record

    findings = check_record(record.read(arguments.file), arguments.outage, arguments.down)
    print(json.dumps(findings.as_json()) if arguments.json else findings.as_text())
    return int(bool(findings.broken() or (arguments.strict and findings.unexercised())))


def main() -> int:
    arguments = parser().parse_args()
    try:
        if arguments.command == "check":
            return check(arguments)
        if arguments.command == "load":
            traffic = Traffic(
                arguments.duration,
                arguments.period,
                arguments.liars,
                arguments.work,
                arguments.hot_shards,
                arguments.back_every,
                arguments.dispute_handovers,
                arguments.added_seats,
            )
            real_nodes.record(
                arguments.genesis, arguments.keys, arguments.urls, arguments.file, traffic
            )
        else:
            session.record(arguments.folder, arguments.file, arguments.wait, arguments.followers)
        return 0
    except (record.BadInput, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
