"""Ways to spoil the sample record, each with the check that must notice."""

from collections.abc import Callable
from dataclasses import replace
from typing import cast

from checker import formats
from checker.formats import Json
from checker.tests.sample import (
    CLAIMS_US,
    PENALTY,
    VOUCH_US,
    Sample,
    block,
    change_of_era,
    evidence,
    finalized,
    get,
    identity,
    post,
    proved,
    report,
    status,
    verdicts,
)

Doctor = Callable[[Sample], object]

GENERAL_ALARM: Json = {"kind": "overloaded", "at_us": 5, "block": None, "shard": None}


def quorum_signs(sequence: int, /, **changes: Json) -> Doctor:
    """A wrong verdict that every node serves with a good proof."""

    def doctor(sample: Sample) -> None:
        final = verdicts()
        final[sequence] |= changes
        vars(sample).update(vars(Sample(final)))

    return doctor


def answers(name: str, **changes: Json) -> Doctor:
    return lambda sample: sample.exchanges[name].answer.update(changes)


def becomes(name: str, **changes: Json) -> Doctor:
    return lambda sample: vars(sample.exchanges[name]).update(changes)


def certificate(**changes: Json) -> Doctor:
    return lambda sample: (
        sample.exchanges["read"].answer["proof"]["finality"]["certificate"].update(changes)
    )


def adds(*extra: Json) -> Doctor:
    return lambda sample: sample.exchanges.update({str(i): e for i, e in enumerate(extra)})


def _quiet_end(last: Json) -> list[Json]:
    """The record goes on for over a minute after the outage, and node 3 is well."""
    return [status(3, 200, 4, uptime_s=300), last]


def feed(sample: Sample) -> list[Json]:
    """The approvals behind the undisputed block."""
    return cast(list[Json], sample.exchanges["feed"].answer["reports"])


def stake(validator: int, left: int) -> Doctor:
    return lambda s: s.exchanges["stakes"].answer["validators"][validator].update(stake=left)


def fork(**changes: Json) -> Doctor:
    """One node serves another verdict, well proved at a height of its own."""
    first, second = verdicts()[:2]
    return becomes("read", answer=proved([first, second | changes], 1))


def later_proof(sample: Sample) -> Json:
    return sample.exchanges["later read"].answer["proof"]


def handover(**changes: Json) -> Doctor:
    return lambda sample: later_proof(sample)["handovers"][0].update(changes)


def quorum_seats(new: Json) -> Doctor:
    change = {"seat": {"validator": 0, "identity": new, "address": "new:1"}}
    return lambda sample: sample.exchanges.update(change_of_era(sample.final, [change]))


def rival_handover(sample: Sample) -> None:
    rival = change_of_era(sample.final, [{"address": {"validator": 1, "address": "new:1"}}])
    sample.exchanges["rival"] = rival["later read"]


def replaced_keys_sign(**header: Json) -> Doctor:
    def doctor(sample: Sample) -> None:
        proof = later_proof(sample)
        proof["finality"] = finalized(proof["finality"]["header"] | header)
        proof["handovers"] = [] if header else proof["handovers"]

    return doctor


def guarded_times(*times_us: int) -> Doctor:
    reports = [report(by, "valid", time_us, guarded=True) for by, time_us in enumerate(times_us)]
    return quorum_signs(1, reports=[evidence("checker", each) for each in reports])


def vote(validator: int, estimate_us: int, finding: str = "valid") -> Json:
    """On the undisputed block."""
    about = {"height": 1, "shard": 0, "slot": 0, "validator": validator}
    return about | {"finding": finding, "estimate_us": estimate_us, "ratio_ppm": 10**6}


def votes(*estimates_us: int) -> Doctor:
    readings = [vote(by, estimate_us) for by, estimate_us in enumerate(estimates_us)]
    return answers("feed", reports=[], readings=readings)


def rogue_key(sample: Sample) -> None:
    validators = sample.setup.genesis["validators"]
    validators[2]["identity"]["possession"] = validators[1]["identity"]["possession"]


def stalls(sample: Sample) -> None:
    del sample.events[1:]


FINAL = verdicts()
REPORTS = FINAL[1]["reports"]
FORGED_REPORT = report(3, "valid") | {"signature": "00" * 64}
OBJECTION = {"height": 2, "shard": 0, "slot": 0} | evidence("checker", report(2, "timeout"))
OTHER_SIGNATURE = proved(FINAL, 0)["proof"]["finality"]["certificate"]["signature"]


def _rejects_without_data(sample: Sample) -> None:
    quorum_signs(0, decision="reject", reason="unavailable", penalties=[])(sample)
    sample.setup.groups["all"] = [0, 1, 2, 3]
    outage = {"at": {"secs": 0, "nanos": 0}, "until": None, "group": "all", "kind": "no-data"}
    sample.setup.scenario["events"].append(outage)


DOCTORS: dict[str, dict[str, Doctor]] = {
    "within-factor": {
        "one of the majority": quorum_signs(1, slashed=[0, 2]),
        "a silent validator": quorum_signs(1, reports=REPORTS[1:]),
    },
    "genesis": {
        "a borrowed proof of possession": rogue_key,
        "another network": answers("status", network="00" * 32),
    },
    "handover": {
        "other changes": handover(changes=[{"producer": {"shard": 0, "key": "00" * 32}}]),
        "another view": handover(view=5),
        "a key used before": quorum_seats(identity(1)),
        "an unproved key": quorum_seats(identity(0, 1) | {"link_key": "03" * 32}),
        "two ends of an era": rival_handover,
    },
    "stake-proof": {"a stake misstated": answers("stake proof", stakes=[5] * 4)},
    "replaced-key": {"counted": adds(post(109, report(0, "valid", slot=3), "counted"))},
    "certificate": {
        "a handover left out": lambda sample: later_proof(sample).pop("handovers"),
        "by a replaced key": replaced_keys_sign(),
        "by an era that is over": replaced_keys_sign(view=70),
        "one signer short": becomes("read", answer=proved(FINAL[:3], 1, signers=(0, 1))),
        "a phantom signer": certificate(signers="13"),
        "a signer who did not sign": certificate(signers="0f"),
        "another header's signature": certificate(signature=OTHER_SIGNATURE),
        "the old protocol's header": lambda s: (
            s.exchanges["read"].answer["proof"]["finality"]["header"].pop("version")
        ),
        "not a point": certificate(signature="11" * 48),
    },
    "merkle-path": {
        "an altered verdict": answers("read", closed_us=4),
        "a short path": lambda s: s.exchanges["read"].answer["proof"]["path"].pop(),
        "another reason": answers("read", reason="unavailable"),
        "another loss": answers("read", penalties=[PENALTY | {"lost": 1}]),
        "another version": lambda s: s.exchanges["read"].answer.pop("penalties"),
        "no proof": lambda s: s.exchanges["read"].answer.pop("proof"),
    },
    "statement": {
        "another block's": quorum_signs(
            3, extension="00" + formats.block_bytes(block(2)["message"]).hex()
        ),
        "none after the first": quorum_signs(
            2, extension="00" + formats.block_bytes(block(2)["message"]).hex()
        ),
    },
    "same-verdict": {
        "another closing time": fork(closed_us=4),
        "reordered evidence": fork(reports=REPORTS[::-1]),
        "a reused sequence": fork(slot=7),
        "an event that differs": lambda s: s.events[0].data.update(decision="reject"),
        "an event without its penalties": lambda s: s.events[2].data.update(penalties=[]),
    },
    "same-height": {"two states": answers("status", time_us=9)},
    "never-lost": {
        "200 and then 404": becomes("read again", status=404),
        "a count that falls": adds(status(1, 14, 2, uptime_s=22)),
    },
    "rejoined": {"ready too soon": adds(status(3, 102, 1, uptime_s=2))},
    "rule": {
        "a liar spared": quorum_signs(1, slashed=[]),
        "the wrong side": quorum_signs(1, penalties=[PENALTY | {"side": "too-high"}]),
        "a penalty left out": quorum_signs(1, penalties=[]),
        "the old rule after the upgrade": quorum_signs(3, penalties=None),
        "no reason after the upgrade": quorum_signs(2, reason=None),
        "unchecked without an alarm": quorum_signs(3, decision="reject", reason="unchecked"),
        "no alarm": quorum_signs(2, alarm=None),
        "a slash without a dispute": quorum_signs(0, slashed=[1]),
        "an alarm not listed": answers("alarms", alarms=[]),
        "an alarm made up": lambda s: (
            s.exchanges["alarms"]
            .answer["alarms"]
            .append({"kind": "inconclusive", "block": formats.reference(FINAL[1]), "at_us": 3})
        ),
    },
    "approvals": {
        "one vote too few": votes(300_000, 300_000),
        "a vote past twice the limit": votes(300_000, 300_000, 2_000_001),
        "no vote that vouches": votes(1_000_001, 1_000_001, 1_000_001),
        "a tie that is lost": votes(1_500_000, 1_500_000, 3_000_001, 3_000_001),
        "one too few": lambda s: feed(s).pop(1),
        "no vouch": lambda s: [each.update(estimate_us=1_000_001) for each in feed(s)],
    },
    "reason": {
        "on an acceptance": quorum_signs(3, reason="refused"),
        "a dispute refused": quorum_signs(2, reason="refused"),
        "unavailable with a quorum": quorum_signs(1, reason="unavailable"),
    },
    "window": {
        "closed early": quorum_signs(2, closed_us=35_000_001),
        "cut short too soon": quorum_signs(2, disputed_us=30_000_000, closed_us=55_000_000),
        "cut short when late already": quorum_signs(
            2, disputed_us=56_000_000, closed_us=90_000_000
        ),
    },
    "admission": {
        "an escalation without a dispute": lambda s: feed(s)[1].update(role="escalation"),
        "unfinished without a dispute": lambda s: feed(s)[1].update(finding="unfinished"),
        "a vouch over the limit": quorum_signs(
            1, reports=[evidence("backer", report(0, "valid", 1_000_001)), *REPORTS[1:]]
        ),
        "guarded without a dispute": lambda s: feed(s)[1].update(probe_ns=formats.GUARD),
        "a wild ratio": lambda s: feed(s)[1].update(ratio_ppm=99_999),
        "stopped too soon": quorum_signs(
            1, reports=[*REPORTS[:3], evidence("escalation", report(3, "unfinished", 2 * VOUCH_US))]
        ),
    },
    "acceptance": {
        "with a slashed backer": quorum_signs(1, decision="accept"),
        "over an objection": answers("feed", reports=[OBJECTION]),
    },
    "report-signature": {
        "forged": quorum_signs(1, reports=[*REPORTS[:3], evidence("escalation", FORGED_REPORT)]),
        "a wrong estimate": quorum_signs(1, reports=[REPORTS[0] | {"estimate_us": 1}]),
    },
    "counted-once": {
        "a checker escalates": quorum_signs(
            1, reports=[*REPORTS, evidence("escalation", report(1, "timeout"))]
        ),
        "two votes": answers("feed", readings=[vote(3, 300_000), vote(3, 300_001)]),
        "replaced": answers("feed", reports=[OBJECTION | {"slot": 1, "validator": 1}]),
    },
    "one-version": {
        "both counted": adds(post(5, report(3, "invalid", 310_000), "counted")),
        "counted again later": answers("report again", status="counted"),
    },
    "counted-is-kept": {"dropped": quorum_signs(1, reports=REPORTS[:3])},
    "others-are-not": {
        "refused but counted": adds(post(6, report(2, "invalid"), 422)),
        "late but counted": adds(post(6, report(2, "invalid"), "late")),
        "in conflict with itself": adds(post(6, report(2, "invalid"), "conflicting")),
        "a repeat of nothing": answers("backer again", conflicting=False),
    },
    "deadline": {
        "late": becomes("last read", sent=160.0, received=160.1),
        "never": lambda s: s.blocks.append(s.blocks[0] | {"slot": 8, "submitted_s": -40}),
        "kept at the door": adds(post(-45, block(3), 503)),
        "no outage to excuse it": lambda s: s.setup.groups["down"].pop(),
    },
    "needs-data": {"rejected during an outage of the store": _rejects_without_data},
    "needs-quorum": {
        "a verdict": becomes("last read", sent=50.0, received=50.1),
        "a receipt": adds(post(50, block(3), "counted")),
    },
    "recovered": {
        "a node that stays silent": adds(*_quiet_end(get(1, 200, "/v1/status", "", status=None))),
        "a node that stays behind": adds(*_quiet_end(status(1, 200, 3, uptime_s=300))),
    },
    "honest-spared": {
        "the block was good": lambda s: s.blocks[0].update(truth="good"),
        "a guarded vouch": quorum_signs(
            1,
            reports=[evidence("backer", report(0, "valid", VOUCH_US, guarded=True)), *REPORTS[1:]],
        ),
        "no claim to make": lambda s: s.claims[0].update(claims_us=[None] * 4),
        "another validator's claim": lambda s: s.claims[0].update(claims_us=CLAIMS_US[::-1]),
    },
    "one-band": {
        "too far apart": guarded_times(300_000, 600_001),
        "past overrun": guarded_times(2_900_000, 3_000_001),
        "both classes": quorum_signs(
            1, reports=[*REPORTS[:3], evidence("escalation", report(3, "valid", guarded=True))]
        ),
    },
    "right-answer": {
        "a good block unbacked": quorum_signs(0, decision="reject"),
        "a bad block unnoticed": quorum_signs(
            1, **FINAL[0] | formats.reference(FINAL[1]) | {"sequence": 1}
        ),
    },
    "stakes": {
        "a loss misstated": quorum_signs(1, penalties=[PENALTY | {"lost": 5}]),
        "a newcomer without stake": lambda s: (
            s.exchanges["later stakes"].answer["validators"][0].update(stake=0)
        ),
        "lost without a verdict": stake(2, 5),
        "kept through a slash": stake(0, 1_000_000_000),
        "the other side's penalty": stake(0, 900_000_000),
    },
    "one-chain": {
        "a child without a head": quorum_signs(3, extension="00" + "00" * 78 + "01" + "00" * 68),
        "an orphan that was next": quorum_signs(3, decision="reject", extension=b"orphan".hex()),
    },
    "open-shard": {"a shard that was never added": quorum_signs(0, shard=7)},
    "kept-bytes": {
        "bytes that it does not name": becomes("no data", status=200, answer={"length": 1}),
    },
    "one-block": {
        "both counted": adds(post(1, block(0, "ff"), "counted")),
        "the winner was refused": adds(post(3, block(1), 409)),
    },
    "forgery": {
        "accepted": becomes("forged block", status=200),
        "refused but judged": quorum_signs(2, digest=formats.block_digest(block(9)["message"])),
        "kept as evidence": answers("offences", offences=[{"report": FORGED_REPORT}]),
    },
    "answers": {
        "a door that names no time": adds(post(3, block(0), 503)),
        "an internal error": becomes("offences", status=500),
        "a good signature refused": adds(post(3, block(5), 403)),
        "another block's verdict": adds(get(0, 15, "/v1/verdicts/0/2", proved(FINAL[:3], 1))),
        "a gap in a page": lambda s: s.exchanges["page"].answer["verdicts"].pop(1),
    },
    "events": {
        "a verdict skipped": lambda s: s.events.pop(0),
        "a dispute skipped": lambda s: s.events.pop(1),
        "a dispute repeated": lambda s: s.events.insert(1, s.events[1]),
        "a verdict repeated": lambda s: s.events.insert(0, s.events[0]),
        "an alarm skipped": lambda s: vars(s.events[-1]).update(
            data=FINAL[3] | {"type": "verdict"}
        ),
        "an alarm repeated": lambda s: s.events.append(s.events[-1]),
        "an alarm without a block skipped": lambda s: (
            s.exchanges["alarms"].answer["alarms"].insert(0, GENERAL_ALARM)
        ),
        "an alarm without a block made up": lambda s: s.events.append(
            replace(s.events[-1], data=GENERAL_ALARM | {"type": "alarm"})
        ),
        "stalled": stalls,
    },
}
