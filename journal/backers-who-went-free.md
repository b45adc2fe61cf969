# Lying backers who went free

Date: 2027-01-08 · Kind: decision · Crate: ledger · Status: stands

## The problem

On real processes some bad blocks were rejected without a dispute: 2 of 51 and 1 of 153 in `peak-failure`, 5 of 50 in `cheap-storm`, and 2 of 53 in `large-peak`.
The records of those runs do not say why. So I [traced](the-slowest-blocks.md) every vote in a `peak-failure` of 90 s, on a host so busy that heights took 1 to 3 s. There 6 of 31 went unpunished.

A bad block is disputed only if it has backers at the moment of its class (N3). There are four ways to miss that.

| Cause | What the log shows |
|---|---|
| The block's batch was lost, and it was logged again with a new order. This happened to five of the six | Up to three plain vouches, far down the order, where leaders thought them needless. They back it only once a quorum has voted, and a margin of 35 refuses it first |
| Honest votes at the front broke a doubted shard's margin of 6. That was the sixth | Seven plain vouches, and no backing |
| Honest votes came before the last vouch | A margin against the block, behind a front that is still silent |
| Too few liars vouched, as when one had just crashed | One or two plain vouches. The block never had backers, and no rule slashes those |

The two blocks of the first run came in the same second, just after the restart, which fits a lost batch. That is an inference.

## What was built

The ledger is unchanged. A leader holds back the votes that would complete a refusal (`hearing.rs`):

- for 4 s and six heights, if someone has staked on the block or its silent front could still back it;
- until a quorum has voted, if three have staked on it. The block then gets a dispute's crew, whose runs also serve the dispute.

Any such wait ends when the block is 30 s old, less nine heights. There is none in a storm, and only three blocks at a time get a quorum's votes, since three liars could vouch for any number.

| Simulated | Bad blocks unpunished before | Now |
|---|---|---|
| `peak-failure` of 90 s on slow heights, 18 seeds, the first version alone | 7 of 558 | 2 |
| `peak-failure`, 12 new seeds, with the other changes of that entry | 3 of 948, of which 2 had three vouches | 2, and neither had |
| `third-down`, the same | 2 had no dispute, of which 1 had three vouches | 1, and it had not |

In [three real peaks on a quiet host](the-slowest-blocks.md#real-processes-showed-no-gain), 91 of 93 bad blocks were punished before, and all 93 now. The two came just after the restart, and had eight and nine plain vouches but no backing.

The simulator loses no batch that lanes have seen, so the first cause is covered by the planner's tests in `hearing.rs`. `waits` counts both kinds, as `unbacked` and `let_off`.

## What failed

- **Asking everyone, behind all disputes.** In `large-peak` that quorum did not come in time for up to 2 of 90 blocks. A crew that takes a dispute's place in the order left none in the same three seeds.
- **Holding back every vote against the block.** If they all came in one height, no planner saw that the block was opposed, and no crew was called. The leader now logs as many as can make no margin. I made both changes at once.

## What is left

- A lying leader can log the refusal at once.
- One or two liars who vouch risk nothing. A quorum's votes would not help, and would let a lone liar make everyone run a block for free.
