# A newcomer was never seated once validators had moved

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 5 times of 5. It came with [the need for `f + 1` welcomes](newcomers-in-doubt.md); 0.3.0 needed one.

**How it showed.** Three of four had moved. The newcomer fetched the handovers from the fourth, and then waited for ever.

**Cause.** Its calls went to the addresses of the genesis file, though it knew the present ones.

**Fix.** Calls and arrivals go to a seat's addresses by the latest handover, as letters do.

**Test.** `a_newcomer_is_seated_though_only_one_validator_is_where_the_genesis_says`.

**Cost.** None.
