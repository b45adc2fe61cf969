# One client could make a follower refuse others' blocks

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** testers (models that wrote none of the code). 600 requests a second for `/v1/status?current=true`, an eighth of one address's allowance, used up the follower's points at its validator, which it then called `down`. Under a flood of badly signed blocks, 51 of 69 good ones got 503. And CORS preflights met no limit at all: 800,000 were answered in 8 s.

**Cause.** Everything that was forwarded shared 320 places, which were sized as if each request cost one point. A status costs four. Preflights were answered outside the layer that charges.

**Fix.** Clients share the question how far the log is: one begins at most every 250 ms, and each client waits for one that began after it came. They overlap, since questions in turn would double the wait with each follower of a chain.
Signed entries, signed petitions and all else have places of their own. Badly signed blocks are still forwarded, since one under a former key may be a `repeat`. Failed fetches of stakes or work rest for 500 ms. Preflights are charged.

**Tests.** `clients_share_the_question_how_far_the_log_is`, `requests_that_anyone_can_make_leave_room_for_a_producer_s_block` and `a_preflight_costs_points_as_any_request_does`. All failed before.

**Cost.** One address has 112 entries under way, where it had 160. A flood can still turn other unsigned requests into 503s: arrivals, and accounts of open blocks.
