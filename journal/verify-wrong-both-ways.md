# `verify` refused true pages, and passed a file that lacked one

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** testers (models that wrote none of the code). After 2,064 changes, the manual's own pipe into `verify` said NOT PROVED. By the code, a missing page went unnoticed.

**Cause.** Past 2,048 parts a proof carries no handovers, and `verify` took "I lack the keys" for "it is false". Gaps were sought only within a page.

**Fix.** `verify` and `explain` fetch and check the handovers that saved verdicts, stakes or work lack. If they cannot, they exit 3. The verdicts of all pages together must have no gap, unless every page is of one shard.

**Tests.** `handovers_that_were_too_many_for_a_saved_proof_are_fetched` and `a_file_may_lack_no_page_between_two_others`.

**Cost.** Such a file cannot be checked offline. A forgery that claims an unknown era now exits 3, and not 1. Pages before the first and after the last are not missed, since a file may be any stretch.
