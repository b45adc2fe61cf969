# Half of a small network refused a good block

Date: 2027-01-07 · Kind: bug · Crate: planner · Status: stands

**Found by** a tester (a model that wrote none of the code), on seven real nodes with one down and two kinds of processor. No one lied.

**How it showed.** Three lanes read a good block at about 0.6 s, and three refused it at 1.4 s. Neither half was company, so after 20 s all had passed. Simulated, 221 of 312 such blocks were refused.

**Cause.** Only among four did the quicker half of a tie sign. Elsewhere liars could fill that half, so it risked a slash, and a refusal gives no time at which the halves could meet.

**Fix.**

- Once over `f` voices are beyond 1.4 × `back_limit` and half of `f` hints are within it, everyone is asked, and those who refused run on as checkers.
- The quicker half signs if `f` others are within 1.93× of it, and at most `f` voices have not seen the block end. So two honest machines have found it within `overrun`, as for any long approval.
- L9 holds from the first such approval on, and also outside a dispute. It used to give way there, which let a liar's report bring the slower half to sign.
- A block teaches no length if over `f` hints are far from that. Halves that had met looked like one camp, and taught all lanes the slower one's time. The slower then read a block of 0.6 s at over 3 s.

Good blocks rejected of 312, where half of those who are up take 3.2 times as long on 0.6 s:

| Validators, and how many are down | 6, 0 | 7, 1 | 10, 0 | 13, 3 |
|---|---|---|---|---|
| Before | 251 | 221 | 57 | 256 |
| Refusers give times, and the halves meet as any camps do | 1 | 40 | 3 | 180 |
| And the quicker half signs | 0 | 1 | 5 | 4 |
| All of it | 0 | 0 | 0 | 0 to 2 |

I had expected times alone to do. But lanes that are never taught a length differ by their probes' bias, so the halves were often over 3.7 times apart.

**Not built: vouching on over `f` near voices alone.** With `f` liars and one machine that is four times too quick, that accepts an overlong block which all other honest lanes have refused.

**A wrong turn.** With the tie broken, slower lanes that passed 3 s objected, and were slashed. That was [an older bug](objections-need-company.md), which the refusals had hidden.

On seven real nodes of the WebAssembly example, three of four such blocks were refused before, and all of six are accepted now, in 8 to 22 s.

**Tests.** `two_kinds.rs`, `three_of_six_vouch_once…`, `the_slower_half_of_a_tie…`, and the planner's `in_a_tie_among_few…` and `a_block_on_which_the_hints_of_few…`.

**Cost.** Such a block takes up to 45 s, and the slower half runs it up to three times. A bad block for which some hint is run by everyone in a network of up to 96.
The lure that the README lists now needs one validator fewer to be unheard. In return its approval is spared from the moment at which it is logged.
If liars then say no more, the lanes that spare it pass after 20 s, and the block is rejected.

**What is left.** In up to one block of 100 the quicker half's own readings lie over 1.93× apart, or over `f` of the slower half take 3 s. The block is then rejected, or late.
`known_issue_an_even_split_is_broken_however_the_quicker_half_differs` shows the first. Where the slower kind is the majority of those who are up, its time counts as the block's.
