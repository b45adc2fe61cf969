# A follower was no witness across a long handover

Date: 2027-01-10 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** One handover's JSON had 299,614 bytes. An election of about 420 newcomers would make such a one. All validators went back to snapshots from before it, with a follower up throughout. They went on after their hold, and a block that the follower proved as accepted was rejected.

**Cause.** A follower always sent the first handover whole, and `/v1/proofs` takes 256 KiB. Without that handover it could show nothing.

**Fix.** If a proof does not get through, the follower sends the first handover without its changes, as `ending`. Its certificate is a finalization of the node's own era, which is all that a witness needs. Followers check it and pass it on, and so does a node without a seat.
The follower does not ask why the request failed, so this also covers a thin line and a proxy with a smaller limit.

**Options.** None of these was built.

| Option | Why not |
|---|---|
| A higher limit | A handover has no useful bound, any stranger may send such a body, and it must arrive in 5 s |
| Send the handover's certificate as a plain `finality` | That has no place for the view in which a batch was repeated, and an election's last batch often is |
| Write letters to the validators' UDP ports | A follower need not reach those |

**What remains.** A follower of 0.7.0 still sends only whole handovers, and one in between refuses the new key.

**Cost.** One more request after two have failed.

**Tests.** `a_handover_that_fits_no_request_is_shown_without_its_changes` never got there while the follower sent no ending. `a_handover_without_its_changes_stops_nodes_that_have_gone_back_to_before_it` runs whole nodes with and without one.
On real processes the validators now wait.
