# Requests that only waited kept out the one that was needed

Date: 2027-01-10 · Kind: bug · Crate: follower · Status: stands

**Found by** two testers (models that wrote none of the code), on real processes. Each figure after a fix is from one run of the tester's script, with the debug build on a crowded host.

## A chain's backlog

**How it showed.** A chain of 25 blocks a second lost its follower for 20 s. 110 s later, 2,227 to 3,174 of 3,500 blocks had no verdict. At a validator it took 50 blocks a second and 45 s.

**Cause.** A child whose parent was not logged held its request for 1 to 3 s, and each was repeated every second. So the follower's 112 places, or the validator's 384 connections, went by luck. The chain needs one particular block.

**Fix.** A block is logged from its place in the validator's line, so its request need not wait.

- A validator holds 48 of an address's requests for their ancestors. It leaves further blocks in line, and answers at once. Some are still held, since released clients repeat a 202 without a pause.
- A follower remembers `waits_for: parent`, and forwards such repeats in turn, about 100 a second. They must still go at times, since a restart loses the line.

Places of their own for each shard's lowest slots were not built. After a restart of the validators, the line would fill only by that many slots for each verdict's wait.

## Uploads

**How it showed.** After an outage, a follower started 340 copies of uploads on 100 Mbit/s. Each fell below the validators' pace and was thrown away, and up to 604 of 1,033 blocks had no verdict after 110 s.
An upstream on 2 Mbit/s set the rate of all uploads, since each kept its place until both copies had ended. The copies for a paused upstream held the producer's 32 MiB for 29 s.

**Fix.** Each upstream has a queue, with a window of 8 to 128 uploads. It grows while uploads that had to wait are answered within 2.5 s, and shrinks for each that takes over 6 s. A fixed window would have capped quick lines.
The client is answered once one upstream has the bytes. A copy that has not begun by then is dropped. One that has goes on within 64 MiB of that upstream's own, so that a quick liar cannot swallow it.
Such an answer has no hint, since one upstream alone must not decide that.

**The first try made the same mistake again.** An upload kept its turn until its receipt came, and validators held the receipts of early children. So 32 turns passed about ten uploads a second.
A follower cannot see when a body has left, since the kernel's buffer takes all of it. It now sends `Prefer: respond-async`, and the validator answers as soon as it has stored the bytes and put the block in line.

| Script | Before | With held receipts | With prompt receipts |
|---|---|---|---|
| A chain behind a follower | Never recovers | 1,551 of 3,500 open, on a host with a load of several hundred | The longest wait is 6 s |
| A chain at a validator | Never recovers | Not run | The longest wait is 22 s |
| Uploads after an outage | Up to 604 of 1,033 open | The longest wait is 21 s | 24 s |
| An upstream on 2 Mbit/s | The backlog grows | The longest wait is 53 s, on that host | 1 s |
| The block after four for a paused upstream | 29 s | 1.2 s | 1.5 s |

## Readers of bytes

**How it showed.** A follower asked one upstream by lot, and waited to the end. A paused one stopped all readers for 12 s, and one on 1 Mbit/s made a reader fall behind for good.

**Fix.** The second is asked after half a second, and a second more for each MiB. An upstream that was overtaken is asked last for 10 s. The paused upstream now costs 0.5 s, and beside the slow one all 1,597 blocks are copied in time.

## Costs

- An upload through a follower gets its hint only with the next repeat. Beyond 48 held requests, a linked block gets its 200 only with a repeat.
- A follower's `waits_for: parent` can be 10 ms old for each waiting block, and 30 s at most.
- An overdue read is fetched twice.
- A block that comes alone still waits for both upstreams, so that neither can hide a refusal or `lacks_bytes`.

## Tests

In the API, `a_crowd_of_early_children_is_not_held_and_keeps_its_places_in_line` and `a_follower_s_upload_is_answered_before_it_is_logged_and_is_logged_all_the_same`. In the follower,
`the_repeats_of_a_long_chain_s_backlog_are_forwarded_only_now_and_then`, `of_a_backlog_of_uploads_an_upstream_gets_only_some_at_once`, `an_upstream_that_holds_uploads_takes_neither_the_producer_s_time_nor_its_room`
and `a_reader_does_not_wait_for_a_hung_upstream_that_is_still_current`. No test covers the window's growing and shrinking.
