# A node took back a word that had not proved false

Date: 2027-01-10 · Kind: bug · Crate: ordering · Status: stands

**Found by** fault seed 10810139 on `2a8ee064`, in which the log stood still for good.

**How it showed.** Three of nine validators had lost their signing records, and had joined a hold. Three others then died, and a fourth came back from a copy. It joined the hold too, and at once all six were waiting for nodes whose memory is intact.
Only two of them were, of the four that are needed. Starting the dead would have ended the wait, and no verdict was at risk.

**Cause.** By rule H7, a node that has vouched for its record and is then shown to be rolled back takes its word back, and the holders join anew. The code did not ask which came first.
The fourth node knew of its rollback before it joined. As a holder it told a peer how long its hold would last, which counts as vouching, and its next question took that back. The three that were still in doubt then counted for nothing.

**Fix.** A node's answers count as vouching only while it does not know of a rollback. One that does has joined on its peers' word, as a wiped node has, and those peers take their own word back if it proves false.
No later evidence can change what such a node knows of its record, so its withdrawal told no one anything.

**What else we weighed.** The needless withdrawal made holders ask once more, so it might have protected a witness by accident. We found no such case: a node that was exposed by a certificate passes that on, and holders that are a quorum without it join again on the same answers.
The model of holds, the written stories and [the sweep's](the-sweep-before-0.7.0.md) rollbacks are the evidence, and there is no proof.

**Test.** `a_holder_that_knew_of_its_rollback_before_it_joined_takes_no_word_back`. The seed's longest wait is now 25 s.
