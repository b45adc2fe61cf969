# Another motion stood in for a dropped one

Date: 2027-01-10 · Kind: bug · Crate: cli · Status: stands

**Found by** two testers (models that wrote none of the code), one case each.

## How it showed

A motion that would set a head back was withdrawn. A deposit by hand was dropped when a roster paid the same amount. In both cases `approve` and `pending --wait`
exited 0 and said "in force", so no one would have repeated the deposit.

## The cause

A dropped motion counted as in force if its changes stood anywhere in a handover, and no later motion had undone them. That is meant for two operators who propose the
same thing. But a head is undone by accepted blocks, which no handover shows, and a roster's payment has the same bytes as another payment.

## The options

| Option | Why not, or why |
|---|---|
| Trust only the index of motions | The simplest. But two operators who propose one deposit would see one of the motions fail, and its author would pay again |
| Let nothing stand in for a stake or a head | The same |
| **Only a whole motion with the same changes stands in, and no earlier one for a head** | Chosen. A roster's motion also has its expiry, so it equals none by hand |

With an index, the search now tries each motion once, and no longer every run of changes. Handovers from before 0.7.0 have neither heads nor an index, and keep the old search.

## Tests

`a_head_that_was_set_once_does_not_put_a_withdrawn_motion_in_force` and `another_motion_stands_in_for_a_payment_only_if_it_is_the_same_as_a_whole`. Both testers'
scripts passed once on real processes.
