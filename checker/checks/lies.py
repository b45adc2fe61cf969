"""Which counted reports the scenario made lies. A made-up one must be the very one planned."""

from checker import formats
from checker.checks.history import History
from checker.formats import Json

MADE_UP_MARK_US = 777


class Lies:
    def __init__(self, history: History) -> None:
        end = history.record.end
        self._rules = history.rules
        self._faults = [fault for fault in history.faults if not fault.unstaked]
        self._blocks = {formats.place(block): block for block in end.blocks}
        self._claims = {formats.place(line): line["claims_us"] for line in end.claims}

    def is_lie(self, verdict: Json, report: Json) -> bool:
        block = self._blocks.get(formats.place(verdict))
        if block is None or formats.is_guarded(report):
            return False
        good = block["truth"] == "good"
        if not good and self._is_made_up_vouch(block, report):
            return True
        says_timeout = _says(report, "timeout", self._rules["check_limit_us"])
        fits = {
            "false-timeouts": good and says_timeout,
            "false-invalid": good and _says(report, "invalid", round(block["work_ms"] * 1000)),
            "rubber-stamp": good
            and report["finding"] == "valid"
            and report["time_us"] == _marked(_time_us(report, self._rules["floor_us"])),
            "equivocate": says_timeout
            or _says(report, "valid", self._rules["back_limit_us"] // 2)
            or (report["finding"] == "valid" and report["time_us"] % 1000 == MADE_UP_MARK_US),
        }
        return any(
            (fits.get(fault.kind) or (fault.kind == "misreport" and fault.factor != 1))
            and report["validator"] in fault.members
            and fault.covers(block["submitted_s"])
            for fault in self._faults
        )

    def _is_made_up_vouch(self, block: Json, report: Json) -> bool:
        if claims := self._claims.get(formats.place(block)):
            least = most = claims[report["validator"]]
            if least is None:
                return False
        else:
            # A run that wrote no claims leaves only their range to go by.
            least, most = self._rules["back_limit_us"] // 2, self._rules["back_limit_us"]
        shortest, longest = (_marked(_time_us(report, claim)) for claim in (least, most))
        return bool(
            report["finding"] == "valid"
            and shortest <= report["time_us"] <= longest
            and report["time_us"] % 1000 == MADE_UP_MARK_US
        )


def _time_us(report: Json, estimate_us: int) -> int:
    return int(estimate_us * report["ratio_ppm"] // 1_000_000)


def _says(report: Json, finding: str, estimate_us: int) -> bool:
    return bool(report["finding"] == finding and report["time_us"] == _time_us(report, estimate_us))


def _marked(time_us: int) -> int:
    """The longest time up to this one that ends in the mark."""
    return max(time_us - MADE_UP_MARK_US, 0) // 1000 * 1000 + MADE_UP_MARK_US
