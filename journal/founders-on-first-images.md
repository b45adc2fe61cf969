# A handover did not expose founders on images from just after `init`

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, in 4 of 4 runs.

**How it showed.** Seat 3 changed hands, and the other three went back to images from before their first votes. The leaver gave them the handover with their own votes. They stayed intact, and replaced a served verdict.

**Cause.** A record without a vote was taken for a new operator's, whose seat's signature on the handover is its predecessor's. A founder's first record looks the same.

**Fix.** The handover itself says whether it gave the seat away. If it did not, its votes count against any record that claims to be whole.

**Test.** `a_handover_exposes_founders_on_images_from_before_their_first_votes` failed without the fix. The tester's script now holds, also with images from after a continuation's `init`.

**Cost.** One more reading of a handover as an era begins.

## With `--previous`

The same tester found that images from just after 0.5.0's `init` got no hold at all. The parent leaves witnesses to its child's hold, and 0.5.0 has none at a history's first start.
Such a start now listens for 33 s first, as it does for 0.4.0, unless the others are a quorum. Our first try changed nothing, since a view of the record reads as a copy and so lost its claim.
`a_quorum_with_the_flag_goes_back_to_first_images` forked without the fix, and with that try.
