# Upgrades by both ways at once

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** two testers (models that wrote none of the code), on real processes. The manual allows a plain restart and `--previous`, and each assumed that all nodes had chosen the same.
The conditions below have since given way to [one rule](one-rule-for-the-release.md).

## A node with the flag never joined

Three of four had restarted without the flag, and the fourth stayed on the old release for good. With two and two, the log stood still.
The node waited for a handover that names the release, and a plain restart makes none.

It now also goes on when its child makes no height, hears another release, and over a third of the seats answer as the new one. The old release can then never have a quorum, and liars alone are too few to claim it.
A refusal on the link could not serve as the answer, since anyone can forge one. The question is the courier's call with an era that no node is in. Each seat gets its own token, which its answer must echo. That needed no new message.

A folder with this release's mark now never gets a child. A node also withdraws its signal after a plain restart.

## The new program locked the old one out

One start of 5 s without the flag, or the new program's `trust`, rewrote the signing record. Neither the old program nor `--previous` could then start.

Writing the old layout until the first signature would mend the start only, and would keep a writer for each old format. Instead, a node on an earlier release's files waits while a quorum of others answers as that release, when it could take no part anyway.
Waiting for as long as over a third are old would be steadier, but two such nodes and two with the flag would wait for each other.
`trust` and `reset` refuse a folder whose latest mark is an earlier release's. 0.4.0 leaves no mark, so a node with `--previous` leaves one for it.

## Tests and cost

`half_use_the_flag_and_half_do_not` and `the_new_program_leaves_the_way_back_open`, in `lab/switching/mishaps.py`, failed before and pass now. In the testers' own cases the late node joined after 42 s, and the way back stayed open.
The case of `trust` did not show from 0.5.0 before the fix. It passes now from both 0.4.0 and 0.5.0.

The first start of an upgrade takes 3 s longer, and the early nodes of a plain upgrade start up to 15 s after the old quorum has ended. A plain start still ends the way back if it finds no old quorum without itself.
