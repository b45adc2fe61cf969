# The history left with the seats

Date: 2027-01-08 · Kind: decision · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on 0.4.0.

**How it showed.** Four seats were given away 30 s apart, with no fault. Each newcomer voted from a snapshot and began to fetch the old verdicts, which takes 80 s for a day of them. When the last
leaver lost its seat, 1.3 million of 1.7 million verdicts were out of every validator's reach. The leavers still ran and held them all.

**Cause.** Fetching went over the link, whose keys are those of the era's seats. A leaver has none, so it dropped every request. And nothing told its operator that the folder was still needed.

The ledger now also paces seats by their newcomers' custody. This entry is about the node's half, which is still needed: for networks that were stranded before, for novices whose sources fail, and for an era's last batches.

## How a leaver serves

| Option | Why not, or why |
|---|---|
| Keep a link for each earlier era | A newcomer has no key of those eras, and each link has its own routes and timers |
| Fetch over the leaver's HTTP API | It binds to loopback, the log has no address for it, and it would be a second bulk transfer outside the fault simulation |
| **Carry the existing `Fetch` and `Fetched` in the courier's letters** | Chosen. Every item already proves itself against a certified header, so the link added only an address. `Downloads` and `Uploads` are unchanged but for the type of a peer |

## How it is found

| Option | Why not, or why |
|---|---|
| A table of each seat's last six addresses | It misses a leaver whose folder is started elsewhere, and a seat's seventh address. A large network would ask thousands of dead ones |
| **The leaver announces itself to each seat in turn** | Chosen. It follows the handovers, so it knows where the seats are, and a restarted validator hears from it again within one round |
| **A node that no one supplies asks at an address drawn from a random handover** | Also chosen, in ten lines and with no state. It finds a leaver that was down while every address that it knew changed |

An offer is signed with a key that has had a seat. Otherwise strangers could fill the list of sources.

## When it may go

| Option | Why not, or why |
|---|---|
| When its own successor has stated custody | That is one operator's word, and the leaver would need the ledger of a later era to read it |
| When `f + 1` seats say so | One honest copy is less than the quorum for which a verdict was stored |
| **When a quorum of the present seats sign for the leaver's own tree** | Chosen. The statement names the size and root, so a leaver of a rival history is never released. It has a nonce of the leaver's run, and a later "no" takes it back |

## What was measured

| | |
|---|---|
| The tester's script on real nodes, with this change alone and no pacing | Right: all four newcomers served all 4,000 verdicts |
| The same script run on 0.4.0 until all four newcomers lacked all 4,000 verdicts, and then all eight nodes upgraded | All four were whole after 30 s, which is the hold, and each leaver had four confirmations |
| The script with the ledger's pacing too | It cannot reach its state. The first newcomer was still behind the script's limit of one datagram a second after 300 s, so the other three seats stayed with their holders. With the limit lifted after 120 s, they changed hands one by one, each after the last newcomer was whole, and the outcome was right |
| 48 fault seeds from 20000000, 8 apart, which give most seats away beside slow fetching | All passed, and 200 leavers deleted their folders when told |
| Seven whole-node tests, with the leaver's answer to a fetch taken out | Five fail, among them the one in which only the leaver holds an era's last batches. So the tester's untried lead was a true halt |
| The same, with a hole not counted against custody and no search of old addresses | The three tests of those fail |
| Real nodes: a leaver beside two stopped seats | It said "keep this node running". It said "safe" 3 s after they were started |

## Wrong guesses

- My first plan let a leaver only serve. But a page of verdicts is proved in the tree that ends the asker's hole, and a leaver cannot prove anything in a larger tree than its own. After two generations, the first holds the verdicts and the second the hashes.
  So a dormant node goes on filling its own holes from other leavers. That case was argued, and has no test.
- The first version still compared eras only at logged addresses. A leaver elsewhere then served its verdicts but never learnt the later handovers, and so could not check the confirmations: 3 of 4 in one test, and 0 of 4 in another. [Answers at the source](calls-at-the-source.md) mended both.

**What is left.** A leaver on a thin line serves slowly, and a validator among 900 asks the other seats first, which by the search's own test takes up to 7 s. Nothing was run with leavers at that size.
