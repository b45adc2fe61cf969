# One upstream without an uplink made a follower answer 503

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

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

## What stays

**A refusal still gets 503.** The follower sees one refusal and one upstream that is unsure. It sees the same if the first lies, and the second has passed the request on just before it was cut off. Passing the refusal on would then give a 4xx for a request that counted.
`known_issue_a_refusal_is_passed_on_beside…` shows the first case, and `a_refusal_is_not_passed_on_while…` guards the second.

**So does a read, one follower further down.** A later tester gave a follower that validator and a follower of a sound one. A follower behind it answered 503 to 17 of 85 reads. Followers share their questions, so a question cannot list where it has been, and goes only to nearer upstreams.

| Option | Why it was not built |
|---|---|
| Ask the others too once the nearer ones fail | In a halt all fail, and questions would circle for good |
| Always ask one that is as near, marked so that it goes on downward | It ends, but each tier then waits up to 2.5 s for a slow neighbour, and two such tiers use up a client's 5 s |

`known_issue_a_follower_behind_one_with_a_mute…` shows it.
