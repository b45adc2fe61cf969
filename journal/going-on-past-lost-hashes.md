# Going on past lost hashes

Date: 2027-01-10 · Kind: decision · Crate: node · Status: stands

## The problem

Before a node or a follower skips ahead, it checks that the later tree begins with its own verdicts. If everyone had lost
the hashes after those, it stayed behind for good, and the remedy was to give up a folder that might be the last copy.
A follower also took no verdict on a backup's certificate, though validators did.

We ran four real nodes to 11 verdicts, and deleted `verdicts` and `tree` on three. The fourth went back to a backup
with five. One follower had stopped at five, and another was new.

| Once the three were ready | 0.6.0 | Now |
|---|---|---|
| The backup's node | Behind after 60 s | Ready at once |
| The old follower | Behind after 60 s | Ready after 0.2 s |
| The new follower | Had nothing after 60 s | Had the five, with proofs, after 4.4 s |

## The decision

[Earlier](salvaging-old-verdicts.md) we refused this, since nothing then tells the later tree from a rival's. But a rival
needs a fork, which is outside what P2 assumes, and the halt needs none. So a certificate of the node's own history is
believed. The node keeps its last one as the proof of its own verdicts, and takes the later tree.

These guards are the same for both.

| Guard | A validator | A follower |
|---|---|---|
| The hashes are lost, and not withheld or slow | All were asked, and a quorum with itself has said so | Two-thirds of its upstreams have said so |
| No fork is known | By itself | By itself, or in any upstream's status |
| Every hash that is left agrees | The snapshot's peaks | The peaks before the next verdict |

Silence does not count. Otherwise a full line, or one lying upstream beside a cut, would carry a witness across a fork
that an honest peer could have shown it. The price is that a follower with one of two upstreams down waits for it, and
that an upstream can keep a follower waiting by claiming a fork. Both need the hashes to be lost everywhere first.

## A wrong guess

A follower passed a gap by way of the first verdict after it. In an idle network there is none, so it would have
stayed behind until the next block, and never asked for the backup's verdicts. It now asks for the tree's peaks
(`/v1/history?peaks=true`). It gets old verdicts as a validator does, as remnants, in place of its own kind of page.

## What stays

Verdicts that a folder has beyond its last certificate are kept, but not served until hashes come back. Those that only its
unsettled batches would give are dropped with the batches. After a fork that no one knows of, the node
[may serve both sides](a-rivals-backup.md).

**Tests.** `a_backup_s_node_catches_up_though_all_hashes…`, `a_follower_passes_a_gap_whose_hashes…` and
`a_follower_gets_what_only…` were expected to fail before. The follower's guards have `a_hash_that_is_left…`,
`nor_does_it_pass_on_one_upstream_s_word…` and `but_not_while_an_upstream_knows…`. Of the validator's, only the first has one:
`but_not_on_the_word_of_fewer_than_a_quorum`.
