# A newcomer of another release took a seat that it could not use

Date: 2027-01-07 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code). A newcomer on 0.4.0 joined a network on 0.3.0, or the reverse. Its arrival put the leaver out, and then every link was refused. With one other validator down, the log halted.

**Cause.** The call, the welcome and the arrival travel outside the link, and carried no version. The arrival is meant to show that the newcomer can take part.

**Fix.** Their mark includes the version of the link's messages, behind a byte that 0.3.0 cannot read as a note. A newcomer is welcomed only by nodes that it can link with, so the seat stays with its holder. The line in which it says that it waits names this cause.

A refusal that names the other's version was left out: 0.3.0 cannot send or read one, and a stranger's call must get no answer.

**Test.** `notes_pass_only_between_nodes_that_can_link`, which failed before.

**Cost.** During an upgrade, a newcomer waits until over a third of the validators run its release.
