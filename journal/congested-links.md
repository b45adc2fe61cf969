# A congested link hid a quick detour

Date: 2027-01-07 · Kind: bug · Crate: link · Status: stands

**Found by** a tester (a model that wrote none of the code), on `86d7852`.

**How it showed.** Ten validators had 10 ms links to one of them, and links of 5 s otherwise. The log made 27 heights in 100 s, and 10 of 25 blocks missed their minute. With those links cut it made 241. Links that lost 90% did the like.

**Cause.** Any direct echo, however late or rare, ended the detours. Late echoes also became the usual round trip, after which the slow path passed its checks and stretched every timeout. Among detours, too, one echo made a path as good as any.

**Fix.** Paths are compared by their echoes (`routes/slow.rs`).

1. A detour ends after three direct echoes in a row that take at most twice as long, plus 1 s.
2. A slow path that passes its checks is raced against a quick relay, within the budget for checks. This finds links that stay slow when the rest recover.
3. A detour that is far slower than another is dropped. So is one that needed three tries, if another is sound.

| Option | Result |
|---|---|
| Keep a slow peer silent | Not built. Two far sites would report each other out of reach and send second copies for ever. A starved network would [eat itself](detours.md#the-checks-ate-the-network) again |
| Rule 1, rule 2 and dropping slow detours | Mends delay. With 90% loss one way, rounds still took 0.7 to 1.0 s on average |
| Also count lost tries as delay | Still 0.9 s, and checks under 30% loss everywhere rose from 2.6 to 18.6 datagrams a second. Undone |
| **Also drop lossy detours** | 0.37 s |

The wrong guess was that the lossy direct link kept coming back. A dump of the routes showed that it did not: detours with a lossy hop had got in by a lucky echo, and pushed out the good one.

| Simulated, with links of 20 ms | Before | After |
|---|---|---|
| A round among ten round a hub, other links 2 s | 4.04 s | 0.08 s |
| The same with 3 s, after all links had been slow | 3.62 s | 0.08 s |
| All links 2 s: datagrams relayed | 0 | 0 |
| Hosts late by up to 2 s at random: datagrams a second from each of 10, 90 and 900 | 6.9, 15.2, 14.8 | 8.8, 19.6, 15.7 |
| Peers detoured at the end of that minute | 0 | 0 |

The figure for 900 is from before lossy detours were dropped. In the simulation a datagram costs no CPU time, so it shows that no detours start, and not that real hosts bear the races.

On real nodes the tester's case now makes 245 heights, and no block waits over 3 s. In a one-way ring whose other links lose 90%, the longest wait is 12 s, for 61.

**Tests.** `a_slow_or_lossy_link_does_not_hide_a_quick_detour` and `links_that_stay_slow_when_others_recover_are_got_round_until_they_recover_too`, in `crates/ordering`, failed before the fix.
`starved_hosts_do_not_take_to_detours` and `nothing_goes_on_being_relayed_where_no_detour_is_quicker` guard the other side.

**Cost.** Two more pings to end a detour, and the races above. The format is unchanged.
