"""Runs every check on a record."""

from collections.abc import Sequence

from checker.checks import (
    agreement,
    answers,
    bands,
    chains,
    data,
    events,
    honesty,
    keeping,
    procedure,
    proofs,
    receipts,
    rule,
    timing,
)
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.formats import MOST_SEATS
from checker.record import BadInput, Record
from checker.scenario import Fault


def check_record(
    record: Record, outages: Sequence[timing.Period], downtimes: Sequence[Fault] = ()
) -> Findings:
    """Only declared faults excuse anything: a node's silence may be its own failure."""
    everyone = frozenset(range(MOST_SEATS))
    history = History(record, [*downtimes, *(Fault("crash", *span, everyone) for span in outages)])
    if not history.sightings:
        raise BadInput("no node served a verdict in this record, so it shows no promise to hold")
    findings = Findings()
    for module in (proofs, agreement, rule, procedure, receipts, events, honesty, bands, answers):
        module.check(history, findings)
    chains.check(history, findings)
    data.check(history, findings)
    keeping.check(history, findings)
    timing.check(history, findings)
    return findings
