# `trust` took a leaver's votes for the newcomer's own

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, in 2 of 2 runs. Newcomers on added seats were trusted.

**How it showed.** An elected newcomer had taken over a seat, and had yet to vote. `lattice trust` refused her untouched record, since "a later vote is known". Only a continuation was left.

**Cause.** The command looks in the folder for a certificate that the seat has signed and the record does not cover. An elected newcomer has fetched the earlier era's certificates, which the seat's last operator signed.

**Fix.** It counts only the eras since the seat went to the operator of the given keys. That includes the eras of keys that the operator has since replaced. If the folder's handovers name none of the keys, every certificate counts, as before.

**Options.** We built only this one, and ruled these out by reasoning.

| Option | Why not |
|---|---|
| Only the eras of the keys in the files | An operator who has rotated and deleted a key could trust a record from before its votes |
| Only the eras since the seat last changed hands, whoever asks | A leaver's own votes would no longer count against its record |

**Cost.** The command reads the handovers once more.

**Test.** `trust_counts_the_votes_of_a_seat_only_against_the_operator_who_cast_them` fails without the fix. It also shows that a blank record is refused with the leaver's key, and with the newcomer's once she has voted.

On real processes, the tester's script then had both records trusted, in one run.
