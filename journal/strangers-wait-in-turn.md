# A flood delays a hold, and no longer hides a witness

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

**The problem.** Only a pairing tells a witness's letter from a forgery, and strangers share 128 of those a second. A witness that could show no credential lost that race
to about 2,000 hosts, the hold ended, and a served verdict was replaced. The letter had arrived, and was dropped unread. So the two truths did not look the same.

We argued through the first five of these, and built the last.

| Option | Outcome |
|---|---|
| More checks, or no limit in a hold | It moves the number of hosts. Past the core's rate the socket drops letters, and no one notices |
| Checking in batches | That shows that all are true, not that one is |
| Proof of work | Earlier releases do none, and hosts are what the flood has |
| The hold's clock stops while anyone is turned away | A host gets four checks a minute, so 1,920 halt a cold start for as long as they like |
| Note the address, and call back in turn | Small, but a witness that is up only briefly is gone by then |
| Keep the letters in turn, admit none once the 30 s are over, and end the hold after the last | Taken |

The cutoff is what the earlier ideas lacked. The delay follows from the number of hosts, and not from how long they keep on.

**Details that matter.**

- A letter waits as the bytes that came, so those under 0.5.0's seal wait too. Only a sender that has returned its token gets a place.
- While any wait, no other stranger is read first. A supplier of true handovers is, and so is a seat or a credential's holder.
- Drafts are checked later in the tick, so each has a check set aside. Otherwise the next forgery would take it.
- A node that lies dormant reads the queue too, or it would never get its handovers.
- A letter that finds no room among 65,536 opens the queue for another 30 s. So P2 holds there too, and 5,462 hosts or more can then halt a cold start while they last.

**Measured.**

| Run | Without | With |
|---|---|---|
| Real processes: three restored of four, 2,000 loopback hosts, and a witness with no key that writes once | 0.6.0 goes on without the verdict | They stop |
| Whole nodes: 1,000 hosts in the hold's last seconds | They go on | They stop |
| The same with no witness | | Ready within 12 s of the flood |

Our first real flood was too even: 0.6.0 stopped too, most likely since one of three nodes had a check left by luck. In bursts of 50 it goes on.

**Cost.** A cold start under a flood is late by one second for every 128 letters that take a check, and 3 s more. A host has up to 12 such letters, so by arithmetic 2,000 hosts
can add about three minutes, and blocks then miss their minute. Strangers cannot cause a cold start. The queue takes about 80 MB at worst.

## A hold that was skipped

A slow joining counts toward the 30 s. So a node that took over 33 s to join had no hold at all, and with it no wait for its queue. That was found by reading.
With a tap that keeps three restored nodes from joining for 40 s, they went on past a witness whose letter lay in their queues.

| Option | Outcome |
|---|---|
| Hold for at least a tick after every cold start | It also waits 3 s for the listening, in starts that no one floods |
| Hold whenever letters wait | A flood could then hold up the restart of a single node, and with it a bare quorum |
| Peers say that they are still cold after their hold | Their word also settles 404s and rollbacks, which would change too |
| **Hold if letters wait and under `f + 1` peers have been sure ever since this run first heard them** | Taken. Nothing changes without a flood |

The queue is now also open while a node in doubt asks its second round.

## What no design can do

- **Forgers on the witness's own host,** or in its IPv6 /48, use up that host's four checks. It is now asked for its credential then too, which it was not. Without one, its letter is one of
  any number from that host, alike until each is checked. A node that checks them all lets one host hold it for ever, and one that checks any fixed number misses the next
  (`known_issue_nor_do_they_if_its_key_is_new…`).
- **A flood holds only the nodes that it hits.** In a first real run we flooded one node. The other two ended their holds, and only lacked a quorum. If a witness's letters have reached at most `f` nodes, all
  flooded, the rest see what they would see of `f` slow nodes, and must go on. A witness calls ten seats a second, so that matters only in a large network.
