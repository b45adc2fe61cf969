# `check-executor` passed executors that hurt a network

Date: 2027-01-09 · Kind: bug · Crate: execution · Status: stands

**Found by** two testers (models that wrote none of the code). The last two rows were [known](check-executor.md).

| It passed | Cause | Now |
|---|---|---|
| A start of 35 s | Not measured | Over 30 s fails |
| A drop of 3 s | Not timed | It is a call like any other |
| A unit of 65 ms late in a block | Only the first 1,000 were timed singly | The slowest 64th is cut again and again, down to one unit |
| A probe that grows twofold | The host alone moves one that much | The used executor takes turns with an unused one, so the host's noise cancels |
| Nothing, but an exit under an unusual cut ended the command without a word | The checks ran in its own process | They run in a child |

**Tests.** The flaws `slow-start`, `long-drop`, `late-dear-unit`, `ageing-probe` and `exit-when-cut` in `tests/cli/own_executors.rs`. The last four went unnamed before the fix.

**Cost.** Up to about nine more runs of the block.

**Left.** A dear unit in a part that is not the slowest, and a probe that drifts under threefold with the clock and not with use.
