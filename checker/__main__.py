"""The command line: python -m checker record|check."""

import argparse
import json
import sys
from pathlib import Path

from checker import record
from checker.recording import session


def outage(text: str) -> tuple[float, float]:
    start, end = map(float, text.split(":"))
    if not start < end:
        raise argparse.ArgumentTypeError(f"{text} does not end after it starts")
    return start, end


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(
        prog="python -m checker",
        description="Check a test network's promises from outside.",
        epilog="Exit codes: 0 if the promises held, 1 if one broke, 2 for bad input.",
    )
    commands = top.add_subparsers(dest="command", required=True)
    recording = commands.add_parser("record", help="act as a client until the run ends")
    recording.add_argument("folder", type=Path, help="the --out folder of `lattice run`")
    recording.add_argument("file", type=Path, help="where to write the record")
    recording.add_argument(
        "--wait", type=float, default=300, metavar="SECONDS", help="for the run to start (300)"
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
        "--strict", action="store_true", help="also fail if a check had no case to examine"
    )
    checking.add_argument("--json", action="store_true", help="print the result as JSON")
    return top


def check(arguments: argparse.Namespace) -> int:
    # Imported here so that a machine that only records needs no BLS library.
    from checker.checks.suite import check_record

    findings = check_record(record.read(arguments.file), arguments.outage)
    print(json.dumps(findings.as_json()) if arguments.json else findings.as_text())
    return int(bool(findings.broken() or (arguments.strict and findings.unexercised())))


def main() -> int:
    arguments = parser().parse_args()
    try:
        if arguments.command == "check":
            return check(arguments)
        session.record(arguments.folder, arguments.file, arguments.wait)
        return 0
    except (record.BadInput, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
