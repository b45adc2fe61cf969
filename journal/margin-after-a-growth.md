# An open block kept a margin that the larger set's liars could fill

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), by reading.

**How it showed.** In a test of the ledger, 20 seats grew to 30 under an open block. It kept its margin of 7, and ten liars at the front of its new order accepted it.

**Cause.** A growth must raise `checkers` (G11), but an open block took only the new `n`.

**Fix.** A block that is drawn again gets at least the present `backers + checkers`.

**Test.** `liars_cannot_fill_the_sample_of_a_block_that_was_open_at_a_growth`, which failed before.

**Cost.** Such a block takes as many runs as a new one.
