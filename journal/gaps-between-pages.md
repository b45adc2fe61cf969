# `verify` misjudged gaps between pages

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). A file that lacked a page passed if the next page was empty. One shard's page beside a later whole page was refused.

**Cause.** The check compared the verdicts' numbers, and not what the pages claim to cover.

**Fix.** The whole pages, empty ones too, span a range, and every verdict in it must be given. It costs nothing.

**Test.** `gaps_lie_between_whole_pages_even_empty_ones_and_not_beside_a_shard_s` failed first.
