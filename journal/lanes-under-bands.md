# What a lane says under protocol 5

Date: 2027-01-08 · Kind: decision · Crate: execution · Status: stands

[One band](one-band.md) took the decision to stake away from the lane. This entry is about what was left to decide. L2 to L9 went, with about 2,400 lines in the lanes and the planner and 1,600 of their tests.

## A lane's words follow from the log

The prototype kept one pledge for each block and sent it again when the band moved. Readings and guarded reports are now apart, so a lane may owe up to three words, in any order that lost batches bring.
I made that a function of the duty, the runs and what the lane has said (`stance.rs`), with no state machine.

- **The duty carries the lane's own logged reading.** So a restarted lane, or any of a validator's lanes, makes the guarded report with no run. The other way was for the node to derive it from its outbox.
  That would have hidden the report from the simulator and from the count of corrections. The lanes' cache of past readings became needless, and went.
- **A witness that finds the band fixed sends only its report.** A reading as well would double a dispute's entries.
- **The node signs any guarded report that differs from those it holds.** I first let it skip one if an earlier report was admissible on the newest branch. But the lane may have made it for another branch, and says each thing only once.
  If that branch came back, no report would be on its way. Two versions are no offence, so the simple rule is also the safe one.
- **The pass for a stranded report went.** A lane whose dispute is lost now gives a reading.

## Passing early

Only a validator's first reading counts. So a lane passes while more work could change it: at 1.4 × `back_limit`, and after one wrong result. It goes on only if the block is still open.
The prototype sent `invalid` after one run, which makes one flipped bit a final vote. Among four with a liar, that rejects a good block. Two runs before any word would double the cost of a flood of invalid blocks. A pass costs neither.

There is one exception. If readings alone have backed a block, lanes run on to `overrun` without passing. Passes at 1.4 s cannot refute a false reading of 0.9 s, so its author would never be flagged.

A lane that does not approve a short block runs it once more before it abstains, since a bare quorum needs every lane. The prototype ran it three times, and then passed as unable, which counts toward `unavailable`.

## What got worse

0.4.0 ran a block again when others' voices showed its reading to be off. A lane now never looks at others. A machine that becomes four times quicker in mid-run reads 0.8 s as 0.5 s, where a second run gave 0.8 s.
I considered a second run after a jump in the probe. Lanes that share a core cause such jumps all the time, and the vote is the same either way, so I left it.

The lanes also no longer learn their bias, or which blocks were accepted. An outdated executor would then have been silently outvoted. The planner counts accepted blocks in a row that a validator voted against, and at five its lane shows `contradicted` or `unsteady`.

## The README's rows

Ten known issues tested one lane against made-up voices. Their successors, in `disagreements.rs`, run the real ledger, planner and lanes, with the liars placed along the order. They passed at the first try, and needed no rule of their own.
One case stays impossible, and its test shows why: a good block that half of four overrun leaves the same votes as an overlong one with a liar.
