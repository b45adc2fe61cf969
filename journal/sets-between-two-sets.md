# The sets between two sets

Date: 2027-01-08 · Kind: decision · Crate: ledger · Status: stands

## The find

A tester (a model that wrote none of the code) ran eight real validators, of which two lied. One handover added two seats, and gave an honest operator's seat to a newcomer who lied too.
So two of eight lied before it, and three of ten after. Four good blocks were open at the handover, and all four were rejected as `unavailable`.

An open block keeps the seats of its logging, and a new operator takes over its seat's say ([the reasons](adding-and-vacating-seats.md#which-set-judges-an-open-block)). These blocks were thus judged by the old eight seats with their new operators, and three of eight is over `f`.
The promises already counted `f` in each block's own set. But a reader would take "under a third in every era" to be enough, and it is not. Pure growth and pure shrinking were right in the tester's controls.

## Options

I first set out to keep additions and changes of operator out of one handover, as G12 does for vacatings, by a rule for voters outside the hashed ledger. Working out the order showed that this only moves the danger.
Take 600 validators with 199 liars, and an elected set of 750 with 249, which differ by 150 added seats and 100 new operators.

| Way from one to the other | The worst set on the way | What it can harm |
|---|---|---|
| New operators first | 249 liars of 600, if all 50 new liars take honest seats | Every block of an era, and the log itself |
| Added seats first | 349 of 750, if 100 liars are to leave and 150 are added | The same |
| Both at one handover, as today | 249 of 600 | Only the blocks that are open at the handover |
| The new set judges open blocks | None | Liars get a second try at every sample, and disputes wait for newcomers. It changes the hashed ledger |

No order is safe if only the first and the last set are known to be. A large election takes several handovers in any case, and each of those has a set of its own.
Splitting would have made the case fall outside "under a third in every era", and made its effect worse. None of these was built or measured.

## Choice

The code stays, and the case is open. The docs now say that every set on the way must have under a third of liars, and name this one.
`known_issue_a_growth_that_gives_a_seat_to_a_liar_spares_the_open_blocks` shows it beside its control. Only the last option would close it.

Protocol 6 [took that option](a-blocks-judges.md).
