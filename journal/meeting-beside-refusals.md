# A bare quorum beside one refusal could not meet

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** fault seed 69, and by a tester (a model that wrote none of the code) on seven real nodes with two kinds of processor, two of them down.

**How it showed.** Three lanes read a good block as 248, 280 and 606 ms, and the fourth validator had objected before the backing. After 20 s all three refused it. The tester saw 5 of 39 good blocks refused.

**Cause.** Common ground takes a quorum of voices with an upper end, so one refusal in a bare quorum ruled it out. The larger camp could sign only as it stood, and one outlier split that.

**Fix.** Where those who give a time are the larger camp, they meet within 1.6× of each other. Liars gain nothing that copying a hint did not give, and [L9](lured-among-four.md) covers both.
A lane among few that has waited 8 s beside far voices also runs again without credit.

The tester also had a good block refused with all four up, two of them on slower processors. Two vouches against two refusals are not the larger camp. Where only one can lie they now sign, since L9 then spares them.
Among seven a tie of three and three is still refused: two liars could fill such a camp, and get the others to approve before L9 has the reports that it needs.
A second tester showed that tie on real nodes, with no liar. [It is mended since](even-splits.md).

A simulation of such networks then still lost one good block in a hundred. Where one slow lane had hinted and the other refused, the fast ones met them at 1.3 s, and no one vouched. In such a tie they now keep their vouch.

**Tests.** `two_kinds.rs`, `three_of_a_bare_quorum_meet_though_the_fourth_gives_no_time` and `two_of_four_vouch_though_two_other_processors_refuse`. **Cost.** One more run, and 4 s.
