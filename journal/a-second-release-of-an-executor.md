# An executor's version, settings and folder

Date: 2027-01-10 · Kind: decision · Crate: execution · Status: stands

## The problem

In a trial of 0.6.0 with revm, no one could count who was ready for a fork. The executor had to take its settings from the environment. And a
validator that had missed the fork was told, after each of 12 blocks, to look for throttling.

## The version travels with the count of lanes

The plan put it into the hello. That was a wrong guess: a hello counts only after 12 s unheard, so a quick restart, which is how a chain upgrades, would never have
told its version. The statement of lanes is sent whenever the ledger's differs from the node's, and already has a limit of one in 10 s. The ledger keeps the versions in a shared map, since every height
copies the validators' records.

**Adding a field to `Lanes` would have lost old data.** Protocols 5 and 6 in `crates/frozen` decoded the live type, and so do the journals' records of a validator's own
entries from 0.3.0 on. Only a frozen test that no longer compiled showed it. The frozen crate has its own `Lanes` now, and the live one keeps the old bytes unless it names
an executor. A count of 0, which never was one, says that more follows. A new kind of entry would have been plainer to read, but needed its own limit, its own place in the pool and a line in every `match`.

## Why it said throttling

An `invalid` reading stands for an endless time, so the margin to the others' estimates was far beyond the high bound, and that warning has one remedy. Such readings are no longer part of the
margin. They are counted apart, where the block's class went the other way, so a few liars cannot cause the warning. The version is blamed only if there is such harm and at least as many
run another. Versions differ in every rolling upgrade, so a difference alone says nothing.

## Settings

| Option | Why not |
|---|---|
| An argument of the function that builds the executor | `readable`, `data_source`, `find_code` and `prepare` need them too, and have no executor. It would also break `main_with` |
| A getter in Lattice, like `env::var` | Nothing would refuse a misspelt key at the start |
| **`Executor::configure`, once in each process** | Chosen. Its default refuses any key |
| Workers read `node.toml` | It may have changed when one restarts |
| Workers get them as an argument | Every user can read those, so they go in a variable |

## The check

`tests/cli/own_executors/releases.rs` follows the trial's script on four real nodes: one is restarted on the old release, and 12 blocks follow. No status says "throttling",
and the node names its version and the others'.

## Throttling, once more

One of two runs of CI still heard of throttling. The ledger flags a validator as often outvoted whatever the cause, and `status` blamed its CPU. It no longer does while the executor gets other results.
The validator's page cannot see the executor's results, so it names an outdated one as a third cause of that flag.
