# An era that needs a newcomer loses its first term, and that stays

Date: 2027-01-10 · Kind: decision · Crate: ordering · Status: stands

**The problem.** We set out to mend fault seed 45000023 (K12), in which the power goes as an election's era ends. Its trace showed that the new era's first term was always lost if it needed a newcomer.
A node that joins sits out the present view, in case its disk has gone back and it has voted there already. It also votes to end that term. That happens at every election or growth that leaves no quorum without a newcomer, with no fault at all.

| From the heal | Seed 45000023 on `2a8ee064` |
|---|---|
| 0 to 35 s | The nodes listen and hold. Nothing can be logged |
| to 38.6 s | The last batch becomes final, one view later than it could |
| to 41.4 s | The newcomers learn of that, and start |
| to 48 s | The first term is lost, and the second notarizes a batch |
| to 51 s | The newcomers' hellos are logged, and their lanes begin |
| to 68 s | Four lanes run 28 s of blocks, several of them bad, on heights of 2.2 s |

## Options

- **Vote at once.** A process that has run since before its key had a seat knows all its votes. It is already spared the hold for that reason, so it need sit out no view either.
- **Greet early.** A newcomer signs its hello before a batch from after its start is notarized.
- **Keep the hold's last view.** If a view gets a draft certificate and then a real one, its voters finalize it, and do not treat it as a witness's news.

In the simulated story two of four are replaced, on paths of 0.8 s. It ran on eight seeds, once with no fault and once with the power cut. On real processes four grew to six beside one dead validator, on round trips of 0.6 s.
The variants ran side by side on three seeds, at a load of over 100 on 32 cores. All figures are the longest wait of a run, in seconds.

| | Simulated, no fault | Simulated, power cut | Real processes |
|---|---|---|---|
| Before | 28.1 to 32.0 | 64.4 to 69.2 | 12.7, 12.4, 11.9 |
| Vote at once | 21.7 to 24.1 | No change | 9.0, 9.4, 8.2 |
| Greet early | 25.6 to 29.2 | 60.1 to 67.9 | 11.3, 12.5, 11.6 |
| Keep the last view | Not run alone | 2.3 s less on one seed, and the same on seven | Not run |
| The first two, with the third where simulated | 19.5 to 22.0 | 57.7 to 67.7 | 8.6, 9.8, 8.4 |

With the first, the simulated log stands still for 7 to 8 s in place of 15 to 16. The second showed no gain on real processes, whose small blocks did not need the newcomers' lanes. The third changes how a witness's news is treated, for a gain in one run of eight.
So we took only the first, in `01381d68`.

**Why that was undone.** A tester (a model that wrote none of the code) found one case in which such a process does not know its votes: it voted in the first term, was wiped, and is greeted anew by over a third who have not seen the era end.
It is taken for intact anyway, but with the change it could also vote twice in that view. That is within what P2 allows for lost records. But it uses up some of P2's slack, for 3 s at a rare moment and no mended bug.
So all three options are only [a patch](a-newcomers-first-term.patch), with the tests of the first.

## K12 is not mended

With all three, seven of the eight power cuts are still late. A newcomer that has restarted cannot know that it has never voted: the era may have ended before the power went, and its disk may have gone back. So it sits the term out, and the others wait for their timeout.
Telling the leader would save about 3 s more, which is not enough either. The 35 s in which nothing is logged are the cause, and only [a change of the protocol](an-era-that-ends-in-a-hold.md) ends those.

**A wrong guess.** With the first two options seed 45000023 took 30 s, and we thought it mended. They had only moved the earlier eras, so that the power went at another height. With the first alone it took 73.8 s, since one more bad block found a backer.
So the story is now written out, where no change of timing can move it: `known_issue_k12_blocks_keep_their_minute_if_the_power_goes_as_an_election_ends`.
