# An old disk beside a lost record replaced a verdict

Date: 2027-01-07 · Kind: decision · Crate: ordering · Status: replaced

**Found by** a tester (a model that wrote none of the code), 6 times of 6 on real processes. The test below then found more of its kind.

**How it showed.** Of four, one lagged and one was down. One went back to an old folder, and one had its record deleted, copied or wiped. The three decided a slot again.

**Cause.** [The rule](rejoining.md) believed a stopped node unless a rollback had shown somewhere, and then subtracted. But the witness of a rollback can be the very node that lost its disk.
With a wipe, the three disks are byte for byte those of a power cut after which one was wiped. The rule let that go on, so it could not stop this.

## The invariant

A node ends its asking only once it has heard of every final batch, unless the disks of a *whole quorum* are those that a power cut before the batch would have left.

`overlay/tests/pasts.rs` plays real overlays against it. Each node is intact or a laggard (running or restarted), rolled back to one of three moments, lost, or down.
Four nodes get every past in every order of arrival, and five to seven every past in one random order. Each is played with all starting together and 4.5 s apart, on links of up to 0.5 s.
It also demands that a power cut and `f + 1` running nodes go on. It takes 7 s.

| Validators | 4 | 5 | 6 | 7 |
|---|---|---|---|---|
| Plays that lost the batch, old rule | 857 | 107 | 173 | 394 |
| New rule | 0 | 0 | 0 | 0 |

The 857 are 32 sets of pasts. Two of them have no lost record: three machines that went back in turn beside a laggard, and four that went back to three moments.
There a node had called itself intact before its witness started, and that answer was counted after. The witness heard all at once, so it did not listen for 3 s.

## Options

| Option | Why not, or why |
|---|---|
| A lost node whose journal is older than its mark casts doubt too | A wiped one has no journal |
| Count lost records as rollbacks in the subtraction | Nearly the chosen rule, with its arithmetic kept and the stale answers too |
| Keep the limit, as "rollbacks plus lost records under `2q − n`" | One old folder of four is then enough. P2 comes before P5 |
| Let stopped nodes count once all `n` have answered | A laggard, an old disk and two lost records pass it |
| Always listen for 3 s, against stale answers | Slows every cold start, and is still a race on long links |
| Stopped nodes count only when a whole quorum backs them, pair by pair (chosen) | No arithmetic and no race |

**Fix.** A stopped node tells a peer that it has its own record only once it has heard that peer, and so has checked its record against that peer's disk.
It counts once a quorum has told it so, or counts already. Of any `f + 1` that count, one voted for the lost batch, and it is then of one moment with a whole quorum.
The standings for "rolled back" and "still listening" are gone: both are plain doubt.

A node now asks its peers in turn. It had asked the doubtful ones at random, which was fine while each answer ended their doubt. With one more step, a bare quorum of 900 had not gone on after 10 minutes;
`a_large_network_goes_on_soon_after_a_power_cut` has it at 6 s. We found that by reading the change again, after it had passed every test.

Marks are also left anew under each key. A disk that skipped eras could hold neither the key of its last mark nor a place among the ending's signers. No run had shown that.

**Tests.** The above, `an_old_disk_beside_a_lost_record_and_a_laggard_replaces_no_verdict`, and `a_node_leaves_its_mark_anew_under_a_new_key`. Seeds from 10,001,000 mix rollbacks with other losses.

## Cost

| Under `f + 1` have kept running, and | Before | Now |
|---|---|---|
| A quorum has its own records | Went on | Goes on, half a round trip later |
| `f + 1` have, and the quorum needs a wiped, moved or restored node | Went on | Waits for more nodes, or for `trust` |

So a power cut and a wipe together, with a third down, now wait. That is within the fault budget, and P5 gives way. Either alone costs nothing.
The fault simulation's judge owes no verdicts in that state, and plays `trust` there. Seeds 128 to 255 all passed, 8 of them with `trust`.
Seed 10000023 now waits for `trust`, and its longer outage makes it 6 s late on slow disks.
Three tests needed `trust` once or twice more. The one on eras still fails with its own fix taken out.

On real processes, 31 validators were ready 5 s after a kill of all, and a bare quorum of 21 after 7 s.

## The two limits, checked again

- **One moment.** The old proof was right, but the limit was wider than it: it spoke of a quorum of *disks*, and the rule let lost ones fill that quorum. The test now excuses only a quorum of laggards and disks of one moment.
  It also demands that such a quorum goes on when it is all that is up, since it cannot be told from a power cut.
- **All wiped.** To be exact, all that have ever seen a height. A node that joined and went down before the first height has the disk of a first start that was cut short.
- **Copies of 0.1.0's or 0.2.0's folders** count as own records once all `n` have answered, so backups of one moment on a whole quorum are the first case too.
  A `chown` at each start of a container leaves the same files, and those must upgrade without an operator.
