# Keys chosen to win terms

Date: 2027-01-06 · Kind: decision · Crate: protocol · Status: stands

A leader's ticket was a verifiable random function of the network's id and the term. An era's first terms are known in advance, and
a validator may rotate its key at will, so liars could try keys until theirs won a run of terms. About 15 of 900 could then censor
for over a minute. In the fault simulation, 7 of 22 liars who try 2,000 keys each win at least 15 terms in a row, and blocks miss P5.

A ticket now depends on a seed for each era.

| Seed | Result |
|---|---|
| The digest of the last header of the era before | Not built. Every node has it from the handover, but that header's leader chooses its time freely. By arithmetic a third needs 3^10 tries, about 700 CPU seconds, for a run of ten terms |
| The ledger's hash of all beacons, carried in the handover | Not built. A leader can only withhold a beacon, but every client's verifier would have to change |
| **That hash, read from the ledger** | Chosen. No format changes |

The price is that a node knows no leader until it holds a state of its era. It could neither lead nor judge a proposal before then
anyway, and it still follows certificates, which is how it finds the state.

Leaders who hold every term from a key's logging to the era's end know the seed in time. The old notice of 16 heights is four terms,
which a third holds at one in 81 chances. So new keys now wait 48 heights: whoever holds those 12 terms has stalled the log already.

The first era's seed is the network's id, which covers every key.

## After an upgrade

Protocol 2 used that seed in every era, and an upgraded network kept it until its next handover. So keys that had been chosen for it still won terms. We found this by reading this entry again.

| Option | Result |
|---|---|
| Set a seed at the conversion | Not built. Nodes take a seed once an era, and would switch at different views |
| Hash the present keys | Not built. Whoever rotated last could have tried keys for that too |
| **End the era** | Chosen. Nodes and clients already know how |

If the ledger has no seed, and has logged a motion that is no longer pending, the next snapshot height is a handover that repeats the rules. Chosen keys keep their tickets for at most 64 heights.
A withdrawn motion also brings it about, since the ledger cannot tell. It costs one more handover in each later proof.

The test is `an_upgrade_ends_the_era_if_keys_may_have_been_chosen_for_its_seed`. On real nodes that had rotated a key under 0.2.0 at height 64, the handover came at 128, and 0.3.0's `verify` followed it.
