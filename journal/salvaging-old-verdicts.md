# One lost verdict kept all others from coming back

Date: 2027-01-09 · Kind: decision · Crate: store · Status: stands

**Found by** two testers (models that wrote none of the code), and by an earlier fix's own test.

- All four nodes lost `verdicts` and `tree`. A backup with 200 of the 220 verdicts restored none that could be served, and new ones had no proofs.
- A node on a backup never caught up, if the verdict after its last was lost everywhere.
- A network was continued from a folder without its old verdicts. A whole folder came back, a few heights past the anchor, and could give none.

**Cause.** Old verdicts had one way back: from the start of a hole or of damage, sent by a running peer that could prove them in the asker's tree.
And a hash lived only in the listing of its last verdict. The checkpoint had the peaks, but no proof read them, and the next flush dropped them.

**Fix.**

- The checkpoint keeps each peak or proved hash whose listing is lost. That alone gives new verdicts their proofs.
- While the ordinary fetch is refused, a node goes through all that it lacks, and asks for any run of it, a *remnant*. Holes can split.
- A peer proves its remnant in whatever tree it has, and also reads the folders that `reset` has set aside. The asker ties it to its own root. This replaces the earlier search for a backup's length by halving.
- A node that catches up ties its tree to the network's by a hash, if no one has the verdict. It supplies that verdict itself if its own unsettled batches gave it.

## What hashes cannot tie

With both files gone, 220 verdicts leave peaks of 128, 64, 16, 8 and 4. A backup of 200 reaches two. Verdicts 192 to 199 can never be proved under a later header.

| Option | Verdict |
|---|---|
| Give them up | A backup that ends within the first peak, which is over half of the history, would give nothing |
| Take them on the backup's own certificate, and serve that as their proof | Chosen. It must agree with every hash that is left, and is refused once a fork is known. After a fork that no one knows of, it could be the other side's |
| Let the backup's node catch up on that ground too | No. It could not tell that the network has its verdicts. It stays behind until it is started on an empty folder |

| How a peer finds its first verdict of a range | Verdict |
|---|---|
| Probes at doubling distances, and a bisection | It misses a short run between two losses, every time |
| It reads up to 2,000 | Chosen. A search in vain is charged as a page, and the asker then rests 100 ms for each peer |

**Tests.** `lost_verdicts.rs` of the node, two of whose tests were expected to fail before; `remnants.rs` of the store; and `a_folder_that_is_set_aside_gives_back…`.

**Cost.** Two more kinds of request, two more fields in the checkpoint, and a read of each peak's listing at a flush. Not measured. Nothing was run among more than four nodes.

Followers and rebuilt indexes were [mended later](past-a-lost-verdict.md).
