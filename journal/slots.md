# Slots after a stolen key

Date: 2027-01-06 · Kind: bug · Crate: ledger · Status: stands

The ledger remembered a shard's 128 highest slots and refused all lower ones. A stolen or buggy key that signed the 129 highest left
the shard dead for good, even under a new key. No slot may get a second verdict, and the state must stay small.

| Option | Result |
|---|---|
| A new key frees all slots | A slot gets a second verdict |
| A slot may be only so far above the last | Refuses producers whose slots are timestamps, and those back from a long pause |
| Keep runs of free slots, and give up the narrowest | By arithmetic, a thief who scatters slots uses up all 2^32 with about 17 blocks for each run kept. And once the table is full of wide old runs, a block that arrives just after its successor is refused |
| **Keep 1,024 runs, give up the least recently used, and make each key leave a sixteenth** | Chosen |

A producer that counts upward has one run. One that skips slots fills the table, which is then about 7 kB. A backlog is taken in any
order while it leaves under 1,024 gaps: about 4,000 consecutive slots, or about 900 that are apart. In order, it may have any length.

After a thief has done its worst, the next key has 2^28 slots, with a run of at least 2^18, and a refusal names that run's start.
Each further theft can divide them by 16.

A shard that was already dead under protocol 2 stays so: that ledger did not record which lower slots had been used.
