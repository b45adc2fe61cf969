"""What nodes said about the blocks, reports and forgeries that were posted to them."""

from collections import defaultdict
from urllib.parse import parse_qs, urlsplit

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import DOWNLOAD, History, asked_place
from checker.formats import Json, Place
from checker.record import Exchange

TRY_AGAIN = (None, 408, 429, 503)


def receipt(post: Exchange) -> str:
    """One of counted, repeat, conflicting, late, refused and unknown."""
    if post.status == 200:
        conflicting = post.answer["status"] == "repeat" and post.answer["conflicting"]
        return "conflicting" if conflicting else str(post.answer["status"])
    return "refused" if post.status and 400 <= post.status < 500 else "unknown"


def is_in(post: Exchange) -> bool:
    return receipt(post) in ("counted", "repeat")


def check(history: History, findings: Findings) -> None:
    by_reporter: defaultdict[tuple[Place, int], list[Exchange]] = defaultdict(list)
    # A copy of what was logged while its key held the seat is judged like any other copy.
    in_time = {post.body["signature"] for post in history.reports if is_in(post)}
    copies = [post for post in history.outdated if post.body["signature"] in in_time]
    for post in sorted([*history.reports, *copies], key=lambda post: post.received):
        report = post.body["message"]
        by_reporter[formats.place(report["block"]), report["validator"]].append(post)
    for (block, validator), posts in by_reporter.items():
        _check_one_version("one-version", posts, findings)
        if (verdict := history.verdicts.get(block)) and verdict["disputed"]:
            kept = [r["signature"] for r in verdict["reports"] if r["validator"] == validator]
            _check_against_verdict(posts, kept, findings)
    for post in history.outdated:
        if post.body["signature"] in in_time:
            continue
        # A node that has not seen the handover yet may give any other answer.
        verdict = history.verdicts.get(formats.place(post.body["message"]["block"]), {})
        is_kept = any(r["signature"] == post.body["signature"] for r in verdict.get("reports", []))
        findings.expect(
            "replaced-key", receipt(post) != "counted" and not is_kept, f"{post} counts"
        )
    _check_blocks(history, findings)
    _check_forgeries(history, findings)
    _check_answers(history, findings)


def _check_one_version(name: str, posts: list[Exchange], findings: Findings) -> None:
    """`posts` compete for one place in the log, and are in the order of their answers."""
    first = next(filter(is_in, posts), None)
    if first is None:
        return
    for post in posts:
        if post.body != first.body:
            holds = not is_in(post)
        else:
            # A node that lags cannot know that another has counted the same bytes.
            counted_again = receipt(post) == "counted" and any(
                is_in(told) and told.node == post.node and told.received < post.sent
                for told in posts
            )
            holds = not counted_again and receipt(post) != "conflicting" and post.status != 409
        findings.expect(name, holds, f"{first} was {receipt(first)}, yet {post} {receipt(post)}")


def _check_against_verdict(posts: list[Exchange], kept: list[str], findings: Findings) -> None:
    for post in posts:
        is_kept = post.body["signature"] in kept
        flaw = f"{post} was {receipt(post)}, and is {'' if is_kept else 'not '}in the verdict"
        match receipt(post):
            case "counted":
                findings.expect("counted-is-kept", is_kept, flaw)
            case "repeat":
                findings.expect("others-are-not", is_kept, flaw)
            case "conflicting":
                findings.expect("others-are-not", kept and not is_kept, flaw)
            case "late":
                findings.expect("others-are-not", not is_kept, flaw)
            case "refused" if all(receipt(p) == "refused" for p in posts if p.body == post.body):
                findings.expect("others-are-not", not is_kept, flaw)


def _check_blocks(history: History, findings: Findings) -> None:
    by_place: defaultdict[Place, list[Exchange]] = defaultdict(list)
    for post in history.blocks:
        by_place[formats.place(post.body["message"])].append(post)
    for block, posts in by_place.items():
        _check_one_version("one-block", posts, findings)
        seen = history.first_seen.get(block)
        for post in posts:
            if seen and (is_in(post) or post.status == 409):
                judged = seen.verdict["digest"] == formats.block_digest(post.body["message"])
                findings.expect(
                    "one-block",
                    judged == is_in(post),
                    f"{post} was {receipt(post)}, but the verdict is on {seen.verdict['digest']}",
                )


def _check_forgeries(history: History, findings: Findings) -> None:
    digests = {seen.verdict["digest"] for seen in history.first_seen.values()}
    genuine = {formats.block_digest(post.body["message"]) for post in history.blocks}
    for post in history.forgeries:
        if post.status in TRY_AGAIN:
            continue
        findings.expect("forgery", post.status in (400, 403), f"{post} got {post.status}")
        if post.path == "/v1/blocks" and isinstance(post.body, dict):
            digest = formats.block_digest(post.body["message"])
            logged = digest in digests and digest not in genuine
            findings.expect("forgery", not logged, f"{post} has a verdict")
    # A forged report in a verdict fails report-signature. This is the other place it could be kept.
    for exchange in history.answered(r"/v1/validators/\d+"):
        for offence in exchange.answer["offences"]:
            signed = filter(None, [offence["report"], offence.get("first")])
            findings.expect(
                "forgery", all(map(history.is_authentic, signed)), f"{exchange}: forged evidence"
            )


def _check_answers(history: History, findings: Findings) -> None:
    for post in history.blocks:
        block = post.body["message"]
        expected = formats.reference(block | {"digest": formats.block_digest(block)})
        _check_receipt(post, (409, 422), expected, findings)
        if post.status == 503:
            findings.expect("answers", post.retry_after, f"{post} got a 503 without Retry-After")
    for post in history.reports:
        # The node may be in another era than the key.
        has_changed = history.eras.has_changed_keys(post.body["message"]["validator"])
        _check_receipt(
            post,
            (403, 404, 422) if has_changed else (404, 422),
            post.body["message"]["block"],
            findings,
        )
    for exchange in history.exchanges:
        is_read = exchange.body is None and not DOWNLOAD.fullmatch(exchange.path)
        if is_read and exchange.status not in TRY_AGAIN:
            findings.expect("answers", _is_fitting(exchange), f"{exchange} got {exchange.status}")


def _check_receipt(post: Exchange, refusals: tuple[int, ...], block: Json, found: Findings) -> None:
    if post.status not in TRY_AGAIN:
        fitting = post.answer["block"] == block if post.status in (200, 202) else False
        found.expect("answers", fitting or post.status in refusals, f"{post} got {post.answer}")


def _is_fitting(read: Exchange) -> bool:
    block = asked_place(read)
    if read.status != 200:
        may_lack = block or read.path == "/v1/stakes" or read.path.startswith("/v1/blocks/")
        return read.status == 404 and bool(may_lack)
    if block:
        return formats.place(read.answer) == block
    if read.path.startswith("/v1/verdicts?"):
        start = int(parse_qs(urlsplit(read.path).query)["from"][0])
        sequences = [verdict["sequence"] for verdict in read.answer["verdicts"]]
        in_order = sequences == list(range(start, start + len(sequences)))
        return in_order and bool(sequences) == (start < read.answer["total"])
    return True
