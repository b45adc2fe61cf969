# Votes that outlived their bytes

Date: 2027-01-10 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on four real nodes, in 3 of 3 runs.

**How it showed.** Two of four disks were full, so two validators ran a block and it was parked. It lapsed, and both
deleted its bytes two minutes later. With one of the other two down, the producer sent it again without its bytes, as the
manual says. It was never asked for them, got 200, and the block was accepted after 12 s. No node had a file.

**Cause.** An acceptance relies on its voters to keep the bytes, and they keep only those of undecided and accepted
blocks. A lapse kept the readings, on the principle that it must undo nothing that has been said. One validator that
lacked the data did not park the block, so the tie accepted it on the two old readings.

## Options

| Option | Outcome |
|---|---|
| Keep the bytes for as long as the readings | Not built. The table has no time limit, so neither would the disk |
| Keep the readings, and accept once over `f` say anew that they hold the bytes | Not built. It adds a second rule of acceptance, and among 900 it takes 301 fetches where a margin takes 35 |
| Keep only the votes against the block | Not built. A vote of 1.7 s is both, and a producer can shed such votes anyway by using a new slot |
| **A lapse keeps reports, and no vote** | Chosen. It deletes a field, and the margins stay |

A plain report stays its author's first version (P4), but is no longer its vote. The ledger already knew that state from
a leaver's seat.

## The same mistake elsewhere

- **Children.** One that waited for its parent was already judged anew. One that was still open, even with its class,
  kept its votes. It now loses them too.
- **The node's outbox** kept its own unlogged reading of a lapsed or abandoned block without a time limit, and offered it
  when the block came back. It now drops it at an age of a minute, and the bytes stay for two.
- **A lane** would have stayed silent on a block that lapsed and came back between two agendas, taking its words for
  logged. It now answers again whenever the block's time of logging changes.
- **A lying leader** could log the old signed readings again, since a reading names only its block. We first thought of
  refusing a reading that equals an old one. But a waiting child keeps none to compare with, and a simulated lane repeats
  itself exactly. So a block that has come back has a *ballot*: a digest of its own and of its new time of logging,
  which readings must name in its place. No entry changes its form. Such a line of a sheet takes its whole digest, since it has no brief form.
- **Handovers** already drop a leaver's votes on every open block. A block that has its class, or waits for its parent,
  keeps that, so its bytes rest on the rule for leavers.

A request for a block that has lapsed now gets `lacks_bytes` at once, if the node does not hold them.

**A wrong first version.** Without its vote, a liar's plain vouch no longer made it a bad block's backer, so a lapse would
have freed it. A plain vouch without a vote now counts for that. This also ended K36, whose test stopped failing.

## What it costs, and what is left

A block that comes back is run again by all whom it needs. The ledger's encoding changed.

A block that was only ever in an abandoned batch has no ballot. A lying leader who kept its readings could log it with
them, if no honest leader had logged it for two minutes. So could the old votes count on a block that came back under
protocol 7, and is still open at the switch.

## Tests

These failed before their fixes: `no_vote_from_before_a_lapse_helps_to_accept_a_block`,
`a_child_that_lapses_in_the_height_that_would_accept_it_needs_new_votes`, `readings_from_before_a_lapse_cannot_be_logged_again`,
`our_vote_on_a_block_that_has_left_the_log_does_not_outlast_its_bytes` and `a_lane_votes_again_on_a_block_that_is_logged_anew`.
No test in the repository shows the early `lacks_bytes`, since real nodes need five minutes for a lapse. In the tester's script the
producer was asked for the bytes, and all three running nodes served them.
