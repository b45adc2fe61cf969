# A block that all find short is rejected if its camps lie too far apart

Date: 2027-01-08 · Kind: bug · Crate: planner · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real nodes with modelled processors. No one lied. **It is open.**

**How it showed.** Of six validators two were down, and the rest read 600, 600, 150 and 150 ms. All refused after 20 s, in 8 of 8 blocks.
Seven that read from 98 to 750 ms did so too. Where one vouch got in first, the rest waited for good, and the block ended `unchecked`, in 6 of 60.
A machine that is 4.5 times slow and reads 700 ms beside two at 120 ms waits too, since the common ground needs a ratio over 10.

**Cause.** A lane signs only a time that no quorum can refute. Its own camp may be all liars, and lanes meet between camps only if those are within 3.7× of each other.

| Attempt | Result |
|---|---|
| After 20 s, sign the own reading if a quorum's voices are all within `back_limit` | The block is accepted. But the two camps sign at the same moment, before L9 can hold either back. If the two who were down then object, four reports refute 150 ms, and two honest validators are slashed |
| Meet within 2.11× of both camps, in place of 1.93× | This block is accepted, and the limit only moves to 4.5×. It leaves 4% for the others' second runs, and two tests of that room fail |
| All sign the median voice (not built) | Liars can give one camp its company a height earlier, so that it signs its own time |
| Spare every low approval, whatever its company (not built) | No lying backer could be slashed, and one liar would set every block's time |

Each way that saves the block risks an honest stake. We kept the rejection, after which the producer can send the block in another slot.

**Test.** `known_issue_a_block_that_all_find_short_is_not_refused_however_far_apart_they_are`.
