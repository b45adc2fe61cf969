# Blocks that no one answers while lanes stand idle

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

In both cases below, nothing in the plan moved the block on before the safety net (W9), at an age of 35 s.

## The plan counted on the dead

The planner writes off at most `f` late validators, and blames silence only on a block that most others have answered. So the dead go unblamed in two cases:

- more than `f` look late, as when an honest objection is held back beside a dead third;
- the node has just started, and has seen no one answer.

Idle lanes would have stood in, but slow heights turn their invitations off to save entries. Disputes then ended without their quorum.

Since `fe16350`, a block with no new answer for 10 s goes to every idle lane, however slow heights are. At most three blocks do at once, at the lowest priority, so it adds nothing to an overload.
The cap on write-offs stays, because without it lateness feeds itself (W3). We have no figures for this change alone.

## Checkers and backers waited for each other

A checker holds its objection until the block is backed. A block that liars vouch for and others oppose needs more answers before it is backed, and the plan counted on those same checkers for them.
In seed 41156, four of the eleven who were up sat on an invalid block for 30 s.

Since `8cb8928`, once an opposed block has had no answer for 10 s, its checkers are asked to back it, and so can pass. That block's wait fell from 53 to 18 s.
Blocks that no one opposes are left alone, since a lone backer often runs twice.
