# An attack that fits the bench

Date: 2027-01-10 · Kind: decision · Crate: testnet · Status: stands

**The problem.** `lattice run small --validators 10` is a newcomer's first network. It slashed six of ten, and its page said that the bench was full until new operators came. Each bad block
makes liars of whoever is at the front of its order, so the liars of a run add up, whatever the network's size.

| Option | Why not, or why |
|---|---|
| Replace the slashed | Built first. A handover takes a minute or more, and the bench is full until then |
| Fewer `backers` when a scenario is resized | It changes every resized test, and a shard that has just had a bad block needs three more anyway |
| Only the group `liars` lies | Among ten that is one validator, and only one kind of dispute would show |
| No liar is found once the bench is full | The storms rely on more |
| **`few_liars` shares a third among the run's bad blocks** | Taken. In a calm network one vouch backs a bad block |

In the simulator, all three disputes still come and both bad blocks are punished. Three of 10 are slashed, 5 of 16 and 8 of 40, with no alarm. Among 4 or 7, three liars are more than a third,
and the bench is still full for a while.
