# Links that passed no fragment of a message halted the log

Date: 2027-01-07 · Kind: bug · Crate: link · Status: stands

**Found by** a model that followed up what [the first fix](narrow-links.md) had left, on real nodes.

**How it showed.** Sound links joined seven validators in a chain, and the others dropped what did not fit an MTU of 800, or of 576. The log halted at the first or second block, which had no verdict after 70 s.
The manual asks for an MTU of 1,280, but a quorum was connected by such links.

**Cause.** Only vain repairs made a node check a path with full datagrams. A peer that gets no fragment of a message asks for no repair. That is so for a small proposal, and for a large one whose last fragment is long.

| Option | Why not, or why |
|---|---|
| Check all paths in full while the log stands still | It would load thin lines just when they are fullest. Not built |
| Count repeats of one-fragment messages | Built first. Real nodes recovered, but in the simulated mesh 3,000 bytes never got through an MTU of 576 |
| **Count repeats of any message of over 512 bytes** | Chosen. The layers above already repeat what a peer lacks, so five repeats count as five vain repairs |

**Result.** On the same real nodes 20 blocks each got their verdicts, the slowest in 14 s and 20 s. In five simulated shapes a round takes at most 10 s.

**Test.** `a_narrow_link_is_got_round_though_no_fragment_of_a_message_passes`, in `crates/ordering`, failed without the fix.

**Cost.** One hash of a fragment for each long message, and full pings for a minute to a peer that needed one six times. On lines of 48 kbit/s, three heights after a cut took 8 to 44 s, with a median of 12 s.
Before this fix and [the one for movers](restored-before-a-move.md) they took 7 to 30 s, with a median of 11 s.

**What is left.** Neighbours still offer paths that they have checked only with small pings. In a simulated chain of seven, one leader took up to 104 s to reach all, and real nodes need only a quorum and take turns: among ten the slowest verdict took 30 s.
Handovers travel outside the link, so a node that lacks one needs one direct path of the MTU that the manual asks for.
