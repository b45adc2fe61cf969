# Old heights passed for the present

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), who attacked the fix in [final-refusals.md](final-refusals.md).

## How it showed

One of four nodes was behind a link of 1.2 s. Just after a producer's key had changed, it gave a block under the new key a final 403, and `submit` exited 2. That happened in 3 of 3 runs, and in 0.3.0 too.

## Cause

Before a refusal the node waited for one more final height, and commands waited for two. On a slow link heights keep coming at the usual pace, and each is as old as the link is long.
I had written that down as a limit when I chose the wait, and underrated it: 1.2 s is inside the envelope.

## Options

| Option | Why not |
|---|---|
| Also wait for the measured round trip | A delay that has just begun is not measured yet |
| Wait for a certificate that holds this node's own later vote | A slow node's votes are never among the first `q` |
| 503 while a passed motion would make the signature right | The node may not have seen it pass, and it does nothing for motions and approvals |
| Ask a sample of 32, and believe most of them | With a third behind one slow link it is wrong about once in 60 |
| Ask all, and wait for a quorum (chosen) | Exact under P2's assumptions, and needs no new message |

## Fix

The node sends the question that it asks at a start, with a new nonce. A quorum is locked on every final batch, so one honest answer names a view at least as high. The node then waits until it serves that view.
It goes by the answers' views and not by its own when the last comes, which would be a delay newer and cost a slow network one more height. A claim counts only as far as its certificates bear it out.

Any client can cause a question. So requests share one, and a peer is asked at most every 0.3 s, or every 1.8 s among 900.
Commands use `GET /v1/status?current=true`, which waits in the same way.

## Test

`nor_does_one_whose_heights_keep_arriving_late` failed in 2 of 2 runs without the fix. My first version changed a producer's key, as the tester had, and passed without the fix: the slow node happened to lead, and so its heights stopped.

## Cost

While a client keeps sending bad signatures, its node sends up to 500 questions a second and gets as many answers. Where every round trip takes over 2.5 s, a wrong request can get 503 again and again.
