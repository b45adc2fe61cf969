# A flood kept a witness at an unknown address unheard

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** [a review](review-of-the-courier.md), and [left](drafts-or-silence.md) as having no fix.

**Cause.** All strangers share 128 checks of a certificate a second, which about 2,000 hosts can use up. A witness that has moved is a stranger.

**Fix.** A node whose checks are used up asks the sender for a credential: a hash of its token under the two seats' link keys. Refusing a false one costs a hash.
A true one gives that address its seat's own checks. Nothing is sent without a flood.

A signature would need only the witness's key. But it takes tens of microseconds to refuse, so it would need a limit too, and only raise the number of hosts.

**Test.** `a_flood_from_many_hosts_keeps_no_witness_out` was an expected failure. It now has locks, handovers and a later era's votes. The witness calls twice, as it does every 0.3 s, and the flood
comes before each call. It was not run on real processes.

**Cost.** Two small datagrams for each piece of testimony in a flood, and one key agreement for each seat that is named.

**Open.** Both must know each other's present keys, and the witness must be a started validator of this release (`known_issue_nor_does_that_flood…`).
