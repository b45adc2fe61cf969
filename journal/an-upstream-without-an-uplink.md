# One upstream without an uplink made a follower answer 503

**Found by** a tester (a model that wrote none of the code). One of two upstreams lost 97% of its outgoing datagrams. Of 90 reads of a missing verdict, 35 got 503, while the other upstream gave 404 at once.

**Cause.** That validator still heard its peers, so it stayed `current`. It could not ask a quorum, and said so after 5 s. The follower gave up only on a silent upstream, and its client's 5 s were then over.

| Option | Outcome |
|---|---|
| Take the first claim | Not built. A quick liar would always have the only say |
| Skip an upstream that was slow last time | Not built. One slow answer would give a liar the next question |
| Beside a claim that is proved, wait 2.5 s for the other | Taken. It is the bound that a hung upstream has |

A block's account gets the same bound. Receipts do not: there the slow upstream says `pending`, and the repeat succeeds. A refusal, and the 404 for an account, still need both upstreams.

**Cost.** Such a read takes 2.5 s. An honest upstream that needs longer has no say beside a liar, though the follower still gets its heights meanwhile.

**Tests.** `a_verdict_is_denied_beside_an_upstream_that_hears…` fails without the bound. `a_height_that_no_one_has…` guards its condition. The tester's case now gives 0 of 90, and 0 of 30 with total loss.
