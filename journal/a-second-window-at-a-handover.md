# A handover gave silent liars a second window

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** the check `fault-seeds`, after open blocks began to go [to the new set](a-blocks-judges.md). Seeds 510, 747 and 50000008 took 62, 77 and 70 s.

**Cause.** A handover that seats a newcomer gave every open dispute a whole new window, since the newcomer may be needed for its quorum. But a dispute that has
its quorum waits for any validator that looks alive and could still save the block. Liars who withhold their reports look alive, so they got 35 s more. In
510 and 747 the dispute closed 35 s after the handover. I did not trace the third seed.

**Fix.** A dispute without a quorum still gets the whole window. One with a quorum gets at least the ledger's patience of 12 s, in which a running newcomer
reports. All three seeds pass.

**Cost.** A newcomer that takes longer cannot save a good block from a false objection. It then counts among the missing, as it always did under protocol 5.

**Test.** Only those seeds. There is no scripted story.
