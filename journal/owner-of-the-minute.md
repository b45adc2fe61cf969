# One owner for a block's minute

Date: 2027-01-09 · Kind: decision · Crate: ledger · Status: stands

**Found by** a reviewer: the ledger, the planner and the lanes each took a share of the 60 s by constants of their own, and no one added them up.

`Wait::time_left_us` now holds all eleven shares. It replaced six constants, and the settings `longest_hearing_us`, `last_heights` and `rescue_from_us`.
`the_worst_cases_add_up…` adds nine stories up, and `docs/protocol.md` has its table.

## What the sum showed

| Finding | Outcome |
|---|---|
| A bad block waited 12 s for an objection, however old it was, and up to 50 s however slow the heights. Classed at 50 s, it was refused at 62 s | Mended: `a_bad_block_whose_class_comes_late_awaits_no_objection_beyond_its_minute`. The backers of one that is classed after 50 s go free, unless an objection is already held |
| A bad block's dispute without a quorum lasts until 55 s, if it opened after 20 s. Six heights of over 0.8 s then make it late | Left. That wait is P3's window, and the outside audit holds the ledger to it, without knowing the heights. On heights of 2 s, `runaway-flood` and `overload` took 58.2 and 56.4 s on one seed each |
| 24 s for a dead validator and a hold of 30 s leave 6 s for heights | Left. P7 needs the one, and P2 the other |

## What it does not own

- **The time at the door.** P5 counts from the submission, but only peers' words tell when that was. A ledger that believed them would let liars cut its waits short.
- **A canvass's refusals and the hold,** which are for safety.
- **Memories and orders of work,** such as the loan. They delay no block by themselves.

I first wanted a single deadline with no kinds of wait. But each wait must leave room for what follows it, and that differs from 5 to 38 s.

**Later.** `c4475039` was [undone](backers-far-down.md#undone), and with it the order of disputes by their blocks' ages, the end of a tie at 40 s, and its change to the wait for an objection.
All three are back, and [a late dispute](late-dispute-without-a-quorum.md) now ends sooner too.
