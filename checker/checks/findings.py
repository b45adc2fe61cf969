"""The list of checks, and the tally of what each examined and found."""

from collections import Counter, defaultdict

from checker.formats import Json

CHECKS = {
    "within-factor": ("P1", "no slash of an estimate within the factor of a quorum's"),
    "genesis": ("P2", "keys are distinct and proved, and nodes name this network"),
    "certificate": ("P2", "a quorum signed each header"),
    "handover": ("P2", "each era ends once, with changes that its own quorum signed"),
    "stake-proof": ("P2", "served stakes are those that a final header commits to"),
    "merkle-path": ("P2", "each verdict is under its header's root"),
    "statement": ("P2", "from protocol 7 on, each verdict carries its block's statement"),
    "same-verdict": ("P2", "one verdict for each block and each sequence"),
    "same-height": ("P2", "one header and one state for each height"),
    "never-lost": ("P2", "a node that has shown a verdict goes on serving it"),
    "rejoined": ("P2", "a ready node has all that was shown before it started"),
    "rule": ("P3", "decision, slashes, sides and alarm follow from the reports"),
    "reason": ("P3", "each rejection gives a reason that fits it"),
    "acceptance": ("P3", "accepted only with backers cleared and objectors slashed"),
    "approvals": ("P3", "an undisputed acceptance has its vouches and its votes"),
    "window": ("P3", "a dispute without a quorum stays open until its deadline"),
    "admission": ("P4", "each counted report is one that its role allows"),
    "report-signature": ("P4", "each counted report is signed, with its true estimate"),
    "replaced-key": ("P4", "a key that has been replaced gets no report counted"),
    "counted-once": ("P4", "one counted report and one vote for each validator and block"),
    "one-version": ("P4", "receipts name one version of a report as the one that counts"),
    "counted-is-kept": ("P4", "a report told `counted` is in its dispute's verdict"),
    "others-are-not": ("P4", "other receipts agree with the verdict"),
    "deadline": ("P5", "final within 60 s of time with a quorum and the data"),
    "needs-data": ("P5", "no verdict is given for lack of data, but to end an open dispute"),
    "needs-quorum": ("P5", "nothing new is final without a quorum"),
    "recovered": ("P5", "each node that is left alone for the last 60 s catches up"),
    "honest-spared": ("P6", "only the scenario's lies are slashed, and never a guarded report"),
    "one-band": ("P6", "the guarded reports of a dispute cannot refute each other"),
    "stakes": ("P6", "a stake changes only by verdicts' penalties and handovers' amounts"),
    "right-answer": ("P7", "no bad block is accepted, and no good one rejected unless forced"),
    "one-chain": ("P7", "an accepted block names its shard's head, and an orphan never could"),
    "open-shard": ("P7", "only blocks that came while their shard was open get verdicts"),
    "kept-bytes": ("P8", "an accepted block's bytes are served for their time, and no others"),
    "one-block": ("API", "one block holds a slot, and its receipts say which"),
    "forgery": ("API", "forged and malformed requests get a 4xx and leave no trace"),
    "answers": ("API", "answers have a documented status, and are about what was asked"),
    "events": ("API", "resumed streams skip nothing and repeat nothing"),
}
SHOWN = 5


class Findings:
    def __init__(self) -> None:
        self.cases: Counter[str] = Counter()
        self.failures: defaultdict[str, list[str]] = defaultdict(list)

    def expect(self, check: str, holds: object, otherwise: str) -> None:
        if check not in CHECKS:
            raise KeyError(check)
        self.cases[check] += 1
        if not holds:
            self.failures[check].append(otherwise)

    def broken(self) -> list[str]:
        return [check for check in CHECKS if check in self.failures]

    def unexercised(self) -> list[str]:
        return [check for check in CHECKS if not self.cases[check]]

    def as_json(self) -> Json:
        return {
            check: {
                "promise": promise,
                "cases": self.cases[check],
                "failures": self.failures.get(check, []),
            }
            for check, (promise, _) in CHECKS.items()
        }

    def as_text(self) -> str:
        lines = []
        for check, (promise, meaning) in CHECKS.items():
            failures = self.failures.get(check, [])
            state = "BROKEN" if failures else "held" if self.cases[check] else "no case"
            lines.append(f"{promise:4}{check:18}{state:8}{self.cases[check]:8}  {meaning}")
            lines += [f"      {failure}" for failure in failures[:SHOWN]]
            if len(failures) > SHOWN:
                lines.append(f"      and {len(failures) - SHOWN} more")
        lines.append(f"broken={len(self.broken())} unexercised={len(self.unexercised())}")
        return "\n".join(lines)
