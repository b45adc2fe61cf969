# A rival's backup cannot always be told from the node's own

Date: 2027-01-10 · Kind: decision · Crate: store · Status: stands

## The problem

The log forks, and no one learns of it. Later all nodes lose old verdicts and their hashes, and are given a backup of the
other side. They take its verdicts [on its own certificate](proofs-of-a-short-backup.md), and so replace the ones that
they had served. Followers now do so too.

## What we tried

Each row is 200 seeded archives of 20 to 299 verdicts, with a shorter backup that parts from them at a random place. The
figures are the archives that served a rival's verdict.

| Lost everywhere | The rival has the same blocks in the same order | It has others |
|---|---|---|
| `verdicts` | 0 | 0 |
| And `tree` | 163 | **0** |
| And `index.redb` | 163 | 163 |

**Compare the backup with the index** (built). It gives the bold zero, and the row below shows the same case without an
index. It helps only while the index can be tied to the journal, which without `tree` means that both end at the same verdict.

**Take it back when hashes return** (built). A node used to keep a rival's verdicts for good. Now any proved hash that
contradicts the certificate drops it: the node logs the fork, stops serving and denying from those verdicts, and fetches
its own. Our first version only stopped serving them, and its index went on denying the true ones.

| Not built | Why it does not end the case |
|---|---|
| More copies of the hashes, such as a root for each snapshot | One more file to lose. In the ledger it grows without bound, and thinning it out gives the peaks again |
| Compare the certificate with the handovers around it | It bounds only the height and the count, and a rival's can lie within both |
| A list of cold starts in the ledger, as PostgreSQL keeps timelines | It would tell the sides of a fork that came from disk snapshots, for backups made from then on. Voters would have to agree on what a cold start is. A third of liars forks the log without one, and gives both sides the same list |
| Refuse old certificates, or ask the operator | It gives up the last copy in every network that never forked, and the operator knows no more than the node |

## Two truths that look the same

Let a quorum certify two histories with the same keys, the same blocks and the same order. They differ in verdict `k`.
Both go on to `n` verdicts. A backup of side A ends at `m`, with `k < m`, inside the subtree under one peak of the tree of `n`.

- In the first truth the network is side A, and has lost everything under that peak.
- In the second it is side B, and has lost the same.

The backup and its certificate are the same bytes in both. What the network still has can be the same too, but for hashes
that cover that peak, and what is derived from or signs those. Each depends on the verdicts from `m` to the peak's end.
Those are lost, and hold times and signatures that cannot be guessed. So either peak is a random value to anyone who
has only the backup, and a test that told the two apart would have to find those verdicts.

No other state that a design might keep avoids this, unless it grows with the history. A backup may end at any `m`, and
liars can show both sides the same in everything but verdict `k`. State that does grow is a copy of the hashes, and the case is
that all copies are lost.

So a rule that restores the last copy in the first truth takes the rival's in the second. We keep the first, which needs
no fork. The verdicts that it serves in the second have proofs that every client would accept from the rival anyway.

**Tests.** `known_issue_a_rivals_short_backup…` shows the second truth, and `with_no_hash_left…` the first.
`an_index_that_is_left…` and `a_rival_s_verdicts_give_way…` cover the two mends. None ran on real processes.
