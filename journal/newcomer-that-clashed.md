# One newcomer's address stopped a whole roster

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** A newcomer gave an IPv6 address in an IPv4 network. Every node refused the roster, so a listed deposit was never made.

**Cause.** An entry's own faults were its flaw, but a clash between two entries was an error of the file. One operator can cause either.

**Fix.** A clash of family, address or key is the flaw of one entry. Seated entries go first, and then the order of signing keys, so that all nodes agree. The family is that of most seated entries.

**Test.** Three more cases in `an_operator_with_bad_keys_is_named_and_keeps_only_one_leaver_in`, which failed before.

**Cost.** An entry that is listed twice by mistake keeps one leaver in, with a warning, where it stopped everything. Of two newcomers with one address, the copier may be the one that counts as sound.
