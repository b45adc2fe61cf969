# Verdicts that only an elected newcomer held were given up

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** An election waited for absent newcomers, and one had fetched the whole history. All validators went back to backups. `genesis --continue` kept 14 of 60 served verdicts with no `--accept-loss`, while she ran and had them all. Her status said height 0.

**Cause.** Since 0.7.0 a newcomer holds history, and nothing else had been told. Her status was blank, the runbook left her out of `--ask`, and she showed certificates only from the start of her process.
Our test found worse. If the validators go back to snapshots that look like a power cut, they need no continuation: they went on after the hold, and replaced her verdicts.

**Fix.** She shows her newest certificates with each call, as any witness does. Restored validators then find their own votes and stop, and their folders name a batch that they lack. So the command refuses even if no one asks her.
Her status has her height and verdicts, and the survey tells what to do with them. She opens her folder at her start, since restored validators do not know that she is elected. She syncs her journal every 6 s, so that a copy has what she shows.

**Options.** The status and the runbook alone, as the tester suggested, would rest on operators knowing of a node that their restored ledgers do not name. Validators could also fetch from her, but she has no link. A validator already starts on a copy of her folder, so the runbook says that.

**Cost.** A letter or two with each of her calls, and a sync every 6 s.

**Tests.** `a_newcomer_is_a_witness_and_a_founder_can_go_on_from_its_folder` failed with "they have gone on without its verdicts" while she showed no certificates. `a_newcomer_that_holds_more_is_a_doubt_and_no_supplier` covers the survey.
On real processes the command now refuses, whether or not she is asked. With a validator on a copy of her folder it kept 54 of 54 verdicts. A second tester's script, in which the validators went on from snapshots, now sees them wait.
