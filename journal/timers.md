# One table of timers for each crate

Date: 2027-01-06 · Kind: decision · Crate: node · Status: stands

`ordering` and `node` had 79 time constants in 36 files. Two were called `RETRY`, two `FORGOTTEN_AFTER` and two `FIRST_RETRY`,
and a bare `SECOND` stood for several unrelated waits. Nothing showed that 90, 190 and 290 ms are one, two and three ticks less 10 ms, or that a
view's timeout must stay below a step of log time. `Node` had 34 fields.

Each crate now has a `timers.rs`, grouped by job, with 46 and 30 entries. Where one duration follows from another, the table derives it.
The delays in `catch_up/flow.rs` stay there: they are terms of its formulas, in floating point.

## Retries

| Option | Result |
|---|---|
| One schedule for all, such as doubling | Changes behaviour. Every schedule would need measuring again under loss |
| An enum with a variant for each schedule | Nearly every variant would have one user |
| Two bounds, and an optional growth by tries (chosen) | Three loops grow by it: fragments, ways and certificates. Three work out their own pause within its bounds: nullify votes, entries and fetches |

A pause that never grows is a plain duration. Races between downloads double without a bound, and keep their own type.

## The node's fields

`Seat`, `Lane`, `Leading` and `Clients` take 20 fields, which leaves 18. A fifth part for the memory, the archive and their upkeep was written and
dropped: it had no logic of its own, and only made lines longer.

The aim of fewer lines failed: there are 251 more. Each file imports the durations that it used to define, and many that had no reason now have one.

## No change in behaviour

The fault simulation hashes every datagram with its time and its ends, so equal results mean equal traffic.

| Compared, before and after | Seeds | Equal |
|---|---|---|
| `ordering` | 0 to 63 | 64 |
| `node` | 32 to 95 | 64 |
| Both | 64 to 127 | 63 |

The first row proved less than it seemed to: seeds below 64 have no handover. Hence the third.

Seed 97 differed in its hash alone, and the cause is older than this change. Six runs of each build gave the same two hashes, 2 to 4 before and
1 to 5 after. Two blocks that reach a node in one millisecond leave it in either order. The likely cause is that submissions wait, in `Handle::attend`, on a Tokio
`watch` channel, which wakes its waiters in a random order. That is neither confirmed nor mended, so a failure may now and then not replay exactly.

## Twins

A search of the code added since 0.2.0 for runs of six equal lines found 14 pairs outside the frozen ledgers. None was logic written twice:
they are lists of constants, fields and flags, tests with other data, and the routes' descriptions for OpenAPI.
