# New operators counted as wiped, and halted a quorum

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** the fault simulation, whose check was then loosened. A tester (a model that wrote none of the code) showed it on real processes.

**How it showed.** Two of six were down, and two of the rest handed their seats over. No one had lost anything, and no verdict came.

**Cause.** A newcomer's record is new, as a wiped node's is, so only two of the needed three were intact.

| Option | Why not, or why |
|---|---|
| Believe keys that are new in an era while no one knows a height of it | Wiped newcomers and two laggards would begin the era again |
| Believe a node that signed its arrival in this run | One laggard or liar can ask a wiped node for that again |
| Sign the arrival only after `f + 1` validators have asked for it (chosen) | One of them is in the quorum that ends the era, so it has not ended |

**Fix.** A validator welcomes only while it is ready, and by its newest batch. Each gets its own nonce, which is new with each record, so none can speak for another and no old welcome counts. The newcomer then starts intact.
The fault simulation now runs the newcomer's machine from the motion on, and verdicts that are owed stay owed through a handover, as they first did.

**Test.** `exactly_a_quorum_goes_on_when_half_of_its_seats_change_hands`.

**Cost.** A newcomer must reach `f + 1` validators, where one did. One whose arrival is posted to the API starts in doubt as before. So did one that [restarted before its handover](newcomers-that-restarted.md).
