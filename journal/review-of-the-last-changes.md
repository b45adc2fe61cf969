# Review of the last changes to protocol 5 and recovery

Date: 2027-01-08 · Kind: review · Crate: ci · Status: stands

A model that wrote none of the changes read them at `b18fc317`, and ran nothing.

| Change | Finding |
|---|---|
| `planted-bugs` takes the audit's P6 as finding a guarded report outside its band | Slightly looser, since the guard's own check need not fire. The message still shows this very bug |
| `fault-seeds` expects seed 614 to be late | Looser. It excuses an untraced regression, and is an open bug. Every check of safety still applies |
| A newcomer's first hold covers only its own era | It found no way to lose data. Votes of the present era still expose a rollback, and earlier eras are final |
| `init`'s advice on a forked folder | As strict. `reset` may also demand `--undo-changes` |
| The margin's unit test | Looser without need: it had lost its five lying backers. They are back |
| The tests of recent reports, of a dispute's story, of the frozen ledgers, of the alerts and of `wasm-follow` | As strict, or stricter |
