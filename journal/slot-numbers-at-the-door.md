# Slot numbers decided who got in

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** a tester (a model that wrote none of the code), on four healthy real nodes. A second tester showed the stray slot.

| Producer | Before | After |
|---|---|---|
| Even slots, ten blocks in flight | Three good blocks got 503 for 97 s, and then a final 422 | 1,227 blocks, none over 1.5 s |
| Slots by the millisecond, a block every 1.5 s, heights of 3.8 s | 4 of 8 places used; 84 s | 6 places; 20 s |
| One block in slot 1,000,000, then 1, 2, 3 | 4 places; 61 of 100 blocks late | 6 places; none over 20 s |

**Cause.** A leader saw only which blocks were offered, so the door took a distance in slots for an age. Anything over 15 behind the highest slot ever logged was a backlog, which got four places, and one sure turn.
With gaps, ordinary open blocks counted as that turn. After 1,024 more gaps the ledger gave the starved slot up.

There was a second cause under the first. A node forgot a block when it answered 503, and a leader dropped those of a full shard. So a freed place went to whichever client happened to be asking.

**Fix.** Nodes keep such blocks in line, and tell leaders their waits. [One rule](one-door-rule.md) orders them. A slot's number now only breaks ties, and gets one turn in 32.

**Tests.** `crates/node/tests/whole/door.rs` runs whole nodes with sparse and with falling slots. `crates/planner/tests/planner/door.rs` tries five numberings.

**Cost.** A new message between validators, sent only for blocks that have waited 2 s. A block that got a 503 is now usually logged later even if its client gives up; before, that happened only when a leader already held it.

**Left.** The ledger still forgets the oldest of 1,024 gaps. A block loses its slot that way only if its shard logs 1,024 later ones with gaps while no node holds it, or while it is in a backlog that is being overtaken and has gaps of its own.
