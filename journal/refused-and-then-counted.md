# A report was refused, and then counted

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** two testers (models that wrote none of the code), each alone. It needs no fault.

## How it showed

A client objected to a block that was not backed yet. It got 202, sent the report again as the documents say, got 422 and stopped. Once the block was backed the objection opened a dispute, and its signer lost 10%. That happened in 3 of 3 runs.

## Cause

The node keeps a report for 60 s after a 202, and offers it when the ledger wants it. It withheld a refusal only from a request whose own copy had gone to a leader, and the second request's had not.

## Fix

A report that may still count is never refused: it gets 202 until it has counted or is late. The tester proposed looking for an equal entry in the outbox. That would leave the same wrong answer to a client that sends its second request to another node.

Motions and approvals do not have the mistake, since a node drops them when their client leaves. Blocks have only lasting refusals, and a 503.

## Test

`an_objection_that_may_yet_open_a_dispute_is_not_answered_as_refused`, with the same node and with another. It failed without the fix.

## Cost

A report that only a dispute would take gets 202 and then `late`, where it got a 422 that said why.
