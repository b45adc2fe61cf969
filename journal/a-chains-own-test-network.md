# A test network on a chain's own executor

Date: 2027-01-10 · Kind: decision · Crate: testnet · Status: stands

## The problem

In a trial of 0.6.0, `run` said that all promises held for a program whose data source could not even open. The scenarios, the liars and the audit were closed to a real chain.

## The decision

`run --blocks FILE` takes unsigned blocks with the labels `good`, `invalid` and `slow`. They go into the scenario's record, so each validator and a later `audit` work out the same plan. A
validator gets real confined workers, a workshop, through one trait object. The liars already wrapped a lane and never an executor, so they needed no change.

| Question | Chosen | Not chosen |
|---|---|---|
| Machines' speeds | All begin as the host, which is the reference. `hardware-change` multiplies a worker's times, and the lane waits as long | The scenario's spread. A "quick" machine would get less time for a call or for compiling than the host needs. With the host as the quickest, the median would be 2.2 times the reference, which is outside the envelope |
| Who backs a bad block | The liars of an `invalid-blocks` or `slow-blocks` event that is on | A field in the file. The scenario is where faults are written |
| The truth | The chain's label | Running each block in the supervisor. That would judge the executor by itself |
| The CPU share | None | A share cannot shrink a real block |

A lane now asks its meter for its worker's figures and for how long to rest. That deleted the wrapper which did so for nodes alone, and which a test validator would have needed too.

## Figures

The wasmtime example's scenario ran once with 20 validators, on a host whose cores were all busy with other work. It has one linked shard at 200 ms, crashes, a cut and a pause.
All 300 blocks got verdicts and every promise held. The invalid 50th block was rejected in 0.9 s, and its three backers were slashed. A client proved a head after the upgrade from the
genesis file. Twenty compilers at once made the median wait 24.9 s and the longest 45.0 s, which says more about that host than about Lattice. In CI, which keeps cores for it, the median was 0.5 s and the p99 9.4 s, with one `overloaded` alarm.

With its own 40 validators, and with Lattice carrying the data and code, it ran once on a host that other work kept 99.8% busy. All 300 blocks got the right verdicts, all four liars were
slashed, every promise held, and a client proved the head of slot 201. Forty compilers at once made the median wait 54.2 s and the longest 70.5 s, of which 59.5 s counted against the minute.
Without the upgrade and the invalid block, on a host that was 94% busy, the median was 0.6 s and the p99 8.6 s.

On an idle host of 32 cores, a dev build of `5413e0b9` ran it once with 40 validators. The median wait was 0.5 s and the p99 8.4 s. Every promise held, the invalid block's backers and one false objector were slashed, and a client proved the head of slot 225.

**The false objector** objected in neither of the first two runs. We suspected that 15 ms blocks are accepted before an objection lands, but it objected in six of seven further runs, also on such blocks. In the
seventh it had been drawn to back the invalid block, and was on the bench, from which no one opens a dispute. That happens in about one run in five among 20, so it may not explain both of the first
two, whose records are gone. The objection now comes before that block, and CI asserts its slash.

## What is left

- The blocks are fixed before the run. If a liar forces a good block's rejection, its descendants are all orphans, since no producer builds anew.
- `sim` and `sweep` cannot run real code, and say so.

## Wrong links in the file

We had let a good block with a wrong parent be an orphan. A tester (a model that wrote none of the code) changed one digest in a file of nine good blocks: eight were rejected, and the run said that all promises held. A missing parent took 70 s, and was blamed on the network. Such a file is now refused before anything starts.
