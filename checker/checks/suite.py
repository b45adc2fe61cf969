"""Runs every check on a record."""

from checker.checks import (
    agreement,
    answers,
    events,
    honesty,
    procedure,
    proofs,
    receipts,
    rule,
    timing,
)
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.record import BadInput, Record


def check_record(record: Record, outside_outages: list[timing.Period]) -> Findings:
    history = History(record)
    if not history.sightings:
        raise BadInput("no node served a verdict in this record, so it shows no promise to hold")
    findings = Findings()
    for module in (proofs, agreement, rule, procedure, receipts, events, honesty, answers):
        module.check(history, findings)
    timing.check(history, outside_outages, findings)
    return findings
