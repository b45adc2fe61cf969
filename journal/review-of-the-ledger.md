# Review of protocol 5's ledger

Date: 2027-01-08 · Kind: review · Crate: ledger · Status: stands

A model that wrote none of the change read `crates/ledger`, its tests, and the tests of the API, the pages and `examples/wasm_chain`, at 971327d8 against 37eef3be.
It ran nothing for this review. Its simulated attacks on the same ledger are in `liars-under-bands.md`.

## The logic

I found no way to slash or bench a lane that signs only readings and guarded reports. The band is written once, and is checked under the block's own rules. The mark is in the signed bytes,
and the only parties who are benched have signed plain reports. These are the finds.

| Find | Effect |
|---|---|
| The conversion makes a vote *against* of every inherited `unfinished`. A witness of protocol 4 stopped at 2.2 times the backers' claim, which can be far under 1.4 × `back_limit` | Beside a third that votes against, such votes can make a good block's inherited dispute bad. The conversion already drops old refusals for this reason |
| An inherited dispute benches by class, and its parties may be honest lanes of protocol 4 | They lose no stake, but "never benched" does not hold for blocks that were open at the upgrade |
| Where `n = 3f`, a block that `f` read within twice the limit and `f` beyond it has no class while the silent third is heard elsewhere | It waits five minutes. Three of 6,000 drawn attacks met this, all among six validators. The known issue names only withheld data |
| A bad band has no upper end, so it slashes no false objector | A block of about 2 s gives a dispute that benches its backers and slashes no one |

## Changed and deleted tests

| Tests | Judgement |
|---|---|
| Those that changed only with the harness, in `admission`, `calibration`, `orders`, `roster` and `disputes` | As strict |
| `hostile`, `attacks`, `a_lying_backer_forces_no_rejection`, `a_false_opener_is_benched…`, `a_damaged_verdict…` | Stricter |
| The tests of hints, of B4's and B5's ties, of D2's third case and of D3's wait for a first bench | Their mechanisms are gone. Each replacement tests both sides of the new rule's edge |
| The margin of passes, `no_length_of_block…`, `an_overlong_block_is_rejected_with_exactly…`, and the two on data that some lack | Another expectation, by design |
| `only_more_passes_than_liars…` | Its half on backers is covered by `late_passes_do_not_free_backers…` |
| `a_producer_that_starves_an_openers_fellows…` | **Looser without need.** Its limit rose from 35 to 300 s for both cases. In the shed case no dispute opens, so it shows nothing about an opener. The other case has a class, and should keep its limit |
| `the_unconfirmed_return_once…` | **Deleted while its code stays.** The roster still makes and releases the unconfirmed, and an upgrade inherits them. No test of the ledger names them |
| `guard.rs` | Sound: it demands that each case occurs 100 times. It draws changes of rules, but none of seats |
| The API's harness and pages | As strict. `back` adds a reading for the larger margin, and the captions' test builds a bad block in the new way |
| `wasm_chain`: books of 0.3.0 | Stricter. The default now refuses, and `--adopt` needs an upgrade step in the changelog |

## Later, at 58a34ff5

The first find and both tests are mended, and the docs name the second. The wait for the dead fell from 28 to 24 s, and on slow heights the wait for a rescue ends two heights early.
The changed tests follow those rules. Both spend some of a good block's chance on its minute, which is against the order in which promises give way. I could measure no loss:
of 405 attacks with censors on heights of 2 to 4 s, four rejected a good block before the change, and four after.

## At 25f49afd

The wait through censors (1413d7cc) only lengthens disputes that are not discredited, and is bounded by twelve terms. I found no way in which it changes a right verdict.

`planted-bugs` now also takes `no progress` as finding the signing record that is not read (556774c4). That is looser: the check no longer shows that this bug is caught as a breach of safety, only that it is caught.
I think it is acceptable. The hold stops such nodes before they can vote twice, `fault-seeds` runs the same seeds without the bug, and two other planted bugs must still be found as conflicting votes, a disappearance or a fork.

At 1b762bbb, `a_dispute_and_motions_of_the_fourth_release_carry_on` no longer demands that the liar's second block is disputed. That is looser by design, since V2 bars a vouch from the height after its author is benched.
Both blocks must still be rejected, the first must slash the liar, and the stakes are still exact.
