# Review of both audits' changes in 0.5.0

Date: 2027-01-09 · Kind: review · Crate: checker · Status: stands

The reviewer is a model that wrote none of them. It read `git diff 37eef3b 9accc8ae` for `checker/checks` and `crates/testnet/src/audit`, without the tests.

| Change | Judgement |
|---|---|
| `window`, on a network born in protocol 4, counted readings towards that protocol's threshold for reports | **Looser without need. Restored** |
| `window` took a block without guarded reports for bad on half of a sample's votes | **Looser without need.** It now takes the rejecting margin or `f` |
| Neither audit saw an honest plain report unless it was slashed | **A gap. Closed in both** |
| Guarded reports are exempt from the ratio's range and from depth | By design (N5). The new check of one band covers them |
| An equivocator's marked `valid` is a lie, and false readings excuse a slip through a tiny sample | By design, and only for the scenario's liars |
| `approvals` goes by votes, and allows a tie | By design (N2) |
| Quorums and budgets follow each block's judges | The same for a fixed set: `n // 3` is `n − q` |
| `recovered` skips seats that came or went in the last minute | By design |
| Bands, stakes, shut shards, signers of certificates, the pace of resizing, one vote each, no excuse for a slashed guarded report | New or stricter |

Two false readings among twelve used to excuse a window that ended early. `test_a_few_false_readings_excuse_no_short_window` and
`test_from_protocol_5_an_honest_report_is_guarded` failed before the mends. The Rust audit has `p6_an_honest_report_has_its_guard…`.

One gap stays. `miscounted_losses` stops following a seat's stake after a slash on a block that was open while the seat changed hands.
