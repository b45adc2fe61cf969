# A newcomer reads the manual

Date: 2027-01-08 · Kind: review · Crate: docs · Status: stands

## The problem

The manual had 47,600 words in 32 pages. Earlier cuts had squeezed its sentences, so that only their authors could follow them.
"Witness", "seat", "hold", "spare" and "seal" each meant several things.

## The rewrite

Squeezing further had already failed, so whole topics went. The link's, the log's and the planner's figures stood in the code with their reasons, and were deleted here.
About 2,000 words of formats and steps that stood nowhere else went into four crates' READMEs. The first whole draft had 25,900 words in 21 pages, with two new ones:
a block's way, and why a validator was slashed. Every rule kept its number. Some fine print now stands only in the code, such as N7's thresholds and the figures of C3 to C6.

## The check

A model that had read only the README and the docs then acted as a new operator. It finished all five of its tasks, among them starting, changing and upgrading a network and explaining a slash.
It noted 23 stumbles. These were the worst.

| Stumble | Change |
|---|---|
| **The recipes approved every open motion.** They took the id from `lattice pending`. With a hostile motion open, Bob signed away 90% of his own stake | They take it from `propose`, and the first says that an approval is final |
| `pending --wait` returned at once for a motion that lacked approvals | The page and the command say so |
| The example for rules needed the one before it, and replaced the producer's key too | Two examples, each of which works on a fresh network |
| Adding one validator had to be dug out of shell arrays that go from four to ten | Plain steps for one more and one fewer. The long script is now only a test |
| A healthy upgrade looked like a failing one | The page says what to wait for, which warning is normal, and how to see that it is done |
| `explain` gave a time as the reason on an invalid block | It says where its bounds come from |
| Most lines of `status` were not explained | A list of them |

## Wrong guesses

I copied the shell blocks unchanged, because tests run them. But those tests have only one motion open, and run a page from top to bottom.
They showed that the steps work, and not that they are safe to copy or to take out of order. The first four stumbles all came from that.

## Not changed

It found half of the pages on changes and recovery to be specification. The rules stay there, after the steps, so that each subject is told once. Each page now says where the steps end.
"Pass" and "approve" still serve both blocks and motions, since the commands and the API use them so, and the glossary says that. No second newcomer has read the mended pages.
