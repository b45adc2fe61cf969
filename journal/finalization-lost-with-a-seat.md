# A node that learnt its seat from a proof dropped the rest of it

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), by reading. A follower repeats its proof, so this mattered only
if it stopped at that moment.

**Cause.** The search for a seat had its own courier, and passed on only handovers. Reading showed the same loss twice more.
A node's first tick took a proof before it heeded any, and a finalization that came with its era's handover was checked under
the era before.

**Fix.** The search hands the finalization to the node, which keeps it until it has entered its era.

**Test.** `a_node_that_learns_its_seat_from_a_client_keeps_the_rest_of_the_proof` fails without the fix. **Cost.** None.
