# A newcomer to a network that has had many handovers

Date: 2027-01-06 · Kind: decision · Crate: store · Status: stands

## The problem

`turnover` ends 3,000 eras a day, with six new operators in each. A node with only the genesis file needed 7 s to vote after a day of that, and 52 s after ten.
The target is 15 s at any age. It paid 1.7 ms for each handover: a pairing check, twelve keys to decode and 24 to index. It asked for 32 datagrams
a round trip, so on a path of 80 ms the fetching alone would take three minutes. A new operator could not even begin until the seat was its own, and the seat stood empty meanwhile.

## The options

The first three were judged by argument.

| Option | Why, or why not |
|---|---|
| Skip handovers while the known keys still sign | A certificate has about `q` signers, some of them new, so fewer than `q` are known. Any lower bar trusts fewer old keys than P2 does. No header commits to the skipped changes either |
| Ask `q` holders of known keys to sign the present committee | It trusts nothing new, and its cost is constant. But it needs a quorum up without this node, which is when its vote is not needed, and it stops working once a third have rotated their keys. The node would also lack the used keys, and could not vote on a motion |
| Log such signatures, with a digest of the used keys | The one design that could be quick at any age, as long as the same few seats keep changing. It needs a new entry, a new commitment and proofs that a key is unused. Where all keys change, a client must still see each generation |
| **Fetch before arriving** | Chosen for new operators |
| **Check on several cores, and in one product** | Chosen for all, and for the Rust client |

A validator's welcome now gives its era, and lets that key fetch at the address in its motion. The newcomer signs its arrival only once it has that era, so the old operator
keeps the seat meanwhile. On real nodes it voted 2.3 s after the seat changed hands, whatever the age.

For the checks, the first handover from a peer is still checked alone, so a liar can waste no more than before unless the node really is behind. The rest of its burst is
checked together, and kept up to the first that is false. Each signature has a random weight, since two swapped ones would cancel out in a plain sum.

| Ten days, on a 32-core AMD EPYC that others kept busy | Votes after | CPU | Peak |
|---|---|---|---|
| Before, on a quiet machine | 52 s | | 20 MiB |
| Bursts that double, and eight threads | 21 s | 66 s | 93 MiB |
| One product for each thread, and lighter copies of the committee | 16 to 18 s | 37 to 43 s | 31 MiB |
| The index committed a quarter as often (not kept) | 14 s | 36 s | 41 MiB, and up to 60 at 900 validators |

Of 17 s, the checks now take 7 and the index 6. Keys land at random in the index, so a commit's cost grows with it, and 100 days take 330 s.
Larger commits came too near the limit of 64 MiB; as it is, a node of 900 peaks at 45.

**So an emptied node still misses 15 s from about the ninth day of turnover.** That is 160,000 new keys, which 900 operators who rotate as often as the rules allow need over three years for.

## Wrong guesses

- I expected the pairings to be nearly all of it. With them spread over eight cores, the gain was 2.5-fold.
- The node then outran one peer's budget, and waited for a random call to find that peer again. With one peer of 900 up, two days took 9.7 s, as before. It now calls that peer again, and takes 5 s.
- Each thread's copy of the committee held every key ever used. A node keeps few of them in memory, but a client keeps all, so a command took about 110 s at 30 days. The copies now leave them out.
  A command still reads every handover each time that it runs, which is 15 s at ten days.
