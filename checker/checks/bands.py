"""What P6 rests on: a verdict's guarded reports lie in one band, so none can refute another."""

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.checks.rule import span
from checker.formats import Json


def check(history: History, findings: Findings) -> None:
    for verdict in history.disputes():
        if guarded := [report for report in verdict["reports"] if formats.is_guarded(report)]:
            rules = history.eras.rules_of(verdict)
            spans = [span(rules, report) for report in guarded]
            findings.expect(
                "one-band",
                _is_one_band(rules, guarded),
                f"{formats.place(verdict)} counts guarded reports from "
                f"{min(each.upper for each in spans)} to {max(each.lower for each in spans)} us",
            )


def _is_one_band(rules: Json, reports: list[Json]) -> bool:
    """Either none has an upper end, or all approve within the slashing factor of each other."""
    if all(report["finding"] != "valid" for report in reports):
        return True
    spans = [span(rules, report) for report in reports]
    least, most = min(each.lower for each in spans), max(each.upper for each in spans)
    is_narrow = most * 1000 <= least * formats.factor_thousandths(rules)
    return bool(is_narrow and most <= rules["overrun_us"])
